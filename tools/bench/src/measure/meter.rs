//! What a cluster's processes cost while the bench measures. Those that end meanwhile are left out.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use allmend_rig::{Process, find_nodes};

use super::cluster::Cluster;

pub struct Meter {
    began: Instant,
    used_by_pid: BTreeMap<u32, Duration>,
}

impl Meter {
    pub fn start(cluster: &Cluster) -> Meter {
        find_nodes(&cluster.nodes);
        let processes = cluster.nodes.iter().chain([&cluster.disk]);
        let used = processes.filter_map(|process| Some((process.worker(), process.processor_time()?)));
        Meter { began: Instant::now(), used_by_pid: used.collect() }
    }

    pub fn read(&self, cluster: &Cluster) -> String {
        let elapsed = self.began.elapsed();
        find_nodes(&cluster.nodes);
        let cores = |process: &Process| {
            let before = self.used_by_pid.get(&process.worker()).copied().unwrap_or_default();
            process.processor_time().unwrap_or_default().saturating_sub(before).div_duration_f64(elapsed)
        };
        let (nodes, disk) = (cluster.nodes.iter().map(|node| cores(node)).sum::<f64>(), cores(&cluster.disk));
        let mib = cluster.nodes.iter().filter_map(|node| node.peak_resident_bytes()).max().unwrap_or(0) >> 20;
        format!("nodes {nodes:.1} cores and {mib} MiB at most each, disk {disk:.1} cores")
    }
}
