//! What a cluster's processes cost while the bench measures. Those that end meanwhile are left out.

use std::collections::BTreeMap;
use std::fs;
use std::time::Instant;

use allmend_torture::Process;

use crate::cluster::Cluster;

/// Where user and system time are in `/proc/PID/stat`, counted from the field after the name.
const CPU_FIELDS: std::ops::Range<usize> = 11..13;

pub struct Meter {
    began: Instant,
    ticks_by_id: BTreeMap<u32, u64>,
}

impl Meter {
    pub fn start(cluster: &Cluster) -> Meter {
        let processes = cluster.nodes.iter().chain([&cluster.disk]);
        Meter { began: Instant::now(), ticks_by_id: processes.map(|p| (p.id(), cpu_ticks(p))).collect() }
    }

    pub fn read(&self, cluster: &Cluster) -> String {
        let ticks_per_core =
            rustix::param::clock_ticks_per_second() as f64 * self.began.elapsed().as_secs_f64();
        let cores = |process: &Process| {
            let before = self.ticks_by_id.get(&process.id()).copied().unwrap_or(0);
            cpu_ticks(process).saturating_sub(before) as f64 / ticks_per_core
        };
        let (nodes, disk) = (cluster.nodes.iter().map(cores).sum::<f64>(), cores(&cluster.disk));
        let mib = cluster.nodes.iter().filter_map(peak_kib).max().unwrap_or(0) >> 10;
        format!("nodes {nodes:.1} cores and {mib} MiB at most each, disk {disk:.1} cores")
    }
}

fn cpu_ticks(process: &Process) -> u64 {
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.id())).unwrap_or_default();
    let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ');
    fields.take(CPU_FIELDS.end).skip(CPU_FIELDS.start).filter_map(|field| field.parse::<u64>().ok()).sum()
}

fn peak_kib(process: &Process) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", process.id())).ok()?;
    status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1)?.parse().ok()
}
