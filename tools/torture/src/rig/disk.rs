//! The shared disk: starting it, crashing it, and asking what it accepted.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::Duration;

use allmend_rig::Cluster;
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Deserialize;

use super::{Forkless, PATIENCE, Rig, network};
use crate::timeline::Condition;

#[derive(Deserialize)]
struct Stats {
    initiators: Vec<Session>,
}

#[derive(Deserialize)]
struct Session {
    isid: u64,
    address: SocketAddr,
    counters: Counters,
}

#[derive(Deserialize)]
struct Counters {
    admitted: u64,
}

fn first_port(lun: u16) -> u16 {
    3260 + 10 * lun
}

impl Rig {
    /// The disk as an administrator reaches it.
    pub fn url(&self) -> String {
        self.url_of_lun(0)
    }

    /// Any LUN, likewise. The nodes reach the further ones in the same way.
    pub fn url_of_lun(&self, lun: u16) -> String {
        self.url_at(Ipv4Addr::LOCALHOST, lun)
    }

    /// The disk as `node` reaches it.
    pub fn url_for(&self, node: usize) -> String {
        self.url_at(network::disk_path(node), 0)
    }

    fn url_at(&self, ip: Ipv4Addr, lun: u16) -> String {
        let portals: Vec<_> = (0..self.options.controllers)
            .map(|number| format!("{ip}:{}", first_port(lun) + number))
            .collect();
        format!("iscsi://{}", portals.join(","))
    }

    fn array(&self) -> &Cluster<Forkless> {
        self.lun.checked_sub(1).map_or(&self.cluster, |further| &self.further[usize::from(further)])
    }

    /// Starts the disk of each LUN.
    pub fn start_disks(&mut self) -> Result<()> {
        for lun in (0..self.options.luns).rev() {
            self.lun = lun;
            self.start_disk()?;
        }
        Ok(())
    }

    /// Starts the disk, or restarts it on what it had made durable.
    pub fn start_disk(&mut self) -> Result<()> {
        let (mut command, port) = (self.array().disk_command("serve"), first_port(self.lun));
        command.args(["--size", &self.options.lun_bytes().to_string()]);
        for port in port..port + self.options.controllers {
            command.args(["--listen", &format!("0.0.0.0:{port}")]);
        }
        let seed = self.options.seed.wrapping_add(self.timeline.faults.len() as u64);
        command.args(["--preset", &self.options.disk_preset, "--seed", &seed.to_string()]);
        command
            .args(matches!(self.options.seed % 8, 4 | 5).then(|| format!("--quirks={}", self.options.seed)));
        command.args(self.weak_fence().iter().map(|fault| format!("--fault={fault}=true")));
        command.args(&self.options.disk_args);
        self.array().start_disk(command)?;
        ensure!(
            self.wait(PATIENCE, |_| TcpStream::connect(("127.0.0.1", port)).is_ok())?,
            "the disk does not listen"
        );
        Ok(())
    }

    /// The faults that weaken the disk's fence, for three seeds in 32.
    fn weak_fence(&self) -> &'static [&'static str] {
        match (self.options.seed % 32, self.options.controllers) {
            (7 | 9, 1) => &["preempts_like_lio", "restarts_like_lio", "swaps_like_lio", "logs_in_like_lio"],
            (7, _) => &["restores_older_keys"],
            (9 | 13, _) => &["preempts_without_waiting"],
            _ => &[],
        }
    }

    pub fn kill_disk(&mut self) {
        self.array().kill_disk();
    }

    /// Kills the disk, and starts it again after `outage`.
    pub fn crash_disk(&mut self, outage: Duration) -> Result<()> {
        self.during(Condition::DiskDown, |rig| {
            rig.kill_disk();
            rig.idle(outage)?;
            rig.start_disk()
        })
    }

    /// Runs `allmend disk` with these arguments.
    pub fn tell_disk(&mut self, order: &[&str]) -> Result<()> {
        let mut command = self.array().disk_command(order[0]);
        command.args(&order[1..]);
        let (status, output) = self.cluster.run("disk-order", command, PATIENCE)?;
        ensure!(status.success(), "`disk {}` said: {output}", order.join(" "));
        Ok(())
    }

    pub fn signal_disk(&mut self, signal: Signal) {
        self.array().disk().inspect(|disk| disk.signal(signal));
    }

    /// How many changes of the medium the disk has accepted in each of `node`'s sessions, by ISID.
    pub fn accepted_writes(&mut self, node: usize) -> Result<BTreeMap<u64, u64>> {
        let mut command = self.cluster.disk_command("stats");
        command.arg("--json");
        let (_, output) = self.cluster.run("disk-stats", command, PATIENCE)?;
        let stats: Stats =
            serde_json::from_str(&output).with_context(|| format!("disk stats said: {output}"))?;
        let sessions =
            stats.initiators.into_iter().filter(|session| session.address.ip() == network::disk_path(node));
        Ok(sessions.map(|session| (session.isid, session.counters.admitted)).collect())
    }
}
