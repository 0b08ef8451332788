//! The shared disk: starting it, crashing it, and asking what it accepted.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Deserialize;

use super::{PATIENCE, Rig, network};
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

const PORT: u16 = 3260;

impl Rig {
    /// The disk as an administrator reaches it.
    pub fn url(&self) -> String {
        self.url_at(Ipv4Addr::LOCALHOST)
    }

    /// The disk as `node` reaches it.
    pub fn url_for(&self, node: usize) -> String {
        self.url_at(network::disk_path(node))
    }

    fn url_at(&self, ip: Ipv4Addr) -> String {
        let portals: Vec<_> =
            (0..self.options.controllers).map(|number| format!("{ip}:{}", PORT + number)).collect();
        format!("iscsi://{}", portals.join(","))
    }

    /// Starts the disk, or restarts it on what it had made durable.
    pub fn start_disk(&mut self) -> Result<()> {
        let mut command = self.cluster.disk_command("serve");
        command.args(["--size", &self.options.size_bytes().to_string()]);
        for port in PORT..PORT + self.options.controllers {
            command.args(["--listen", &format!("0.0.0.0:{port}")]);
        }
        let seed = self.options.seed.wrapping_add(self.timeline.faults.len() as u64);
        command.args(["--preset", &self.options.disk_preset, "--seed", &seed.to_string()]);
        command
            .args(matches!(self.options.seed % 8, 4 | 5).then(|| format!("--quirks={}", self.options.seed)));
        command.args(self.weak_fence().iter().map(|fault| format!("--fault={fault}=true")));
        command.args(&self.options.disk_args);
        self.cluster.start_disk(command)?;
        ensure!(
            self.wait(PATIENCE, |_| TcpStream::connect(("127.0.0.1", PORT)).is_ok())?,
            "the disk does not listen"
        );
        Ok(())
    }

    /// The faults that weaken the disk's fence, for three seeds in 32.
    fn weak_fence(&self) -> &'static [&'static str] {
        match (self.options.seed % 32, self.options.controllers) {
            (7 | 9, 1) => &["preempts_like_lio", "restarts_like_lio"],
            (7, _) => &["restores_older_keys"],
            (9 | 13, _) => &["preempts_without_waiting"],
            _ => &[],
        }
    }

    pub fn kill_disk(&mut self) {
        self.cluster.kill_disk();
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
        let mut command = self.cluster.disk_command(order[0]);
        command.args(&order[1..]);
        let (status, output) = self.cluster.run("disk-order", command, PATIENCE)?;
        ensure!(status.success(), "`disk {}` said: {output}", order.join(" "));
        Ok(())
    }

    pub fn signal_disk(&mut self, signal: Signal) {
        self.cluster.disk().inspect(|disk| disk.signal(signal));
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
