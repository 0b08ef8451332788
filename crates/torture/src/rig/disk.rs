//! The shared disk: starting it, crashing it, and asking what it accepted.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::Deserialize;

use super::process::Process;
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

/// The disk as an administrator reaches it.
pub fn url() -> String {
    format!("iscsi://127.0.0.1:{PORT}")
}

/// The disk as `node` reaches it.
pub fn url_for(node: usize) -> String {
    format!("iscsi://{}:{PORT}", network::disk_path(node))
}

impl Rig {
    /// Starts the disk, or restarts it on what it had made durable.
    pub fn start_disk(&mut self) -> Result<()> {
        let mut command = self.allmend();
        command.args(["disk", "serve", "--dir"]).arg(self.dir.join("disk"));
        command.args([
            "--size",
            &self.options.size_bytes().to_string(),
            "--listen",
            &format!("0.0.0.0:{PORT}"),
        ]);
        let seed = self.options.seed.wrapping_add(self.timeline.faults.len() as u64);
        command.args(["--preset", &self.options.disk_preset, "--seed", &seed.to_string()]);
        self.disk = Some(Process::start(command.args(&self.options.disk_args), &self.log("disk"))?);
        ensure!(
            self.wait(PATIENCE, |_| TcpStream::connect(("127.0.0.1", PORT)).is_ok())?,
            "the disk does not listen"
        );
        Ok(())
    }

    pub fn kill_disk(&mut self) {
        self.disk = None;
    }

    /// Kills the disk, and starts it again after `outage`.
    pub fn crash_disk(&mut self, outage: Duration) -> Result<()> {
        self.during(Condition::DiskDown, |rig| {
            rig.kill_disk();
            rig.idle(outage)?;
            rig.start_disk()
        })
    }

    pub fn signal_disk(&mut self, signal: Signal) {
        self.disk.iter_mut().for_each(|disk| disk.signal(signal));
    }

    /// How many changes of the medium the disk has accepted in each of `node`'s sessions, by ISID.
    pub fn accepted_writes(&mut self, node: usize) -> Result<BTreeMap<u64, u64>> {
        let mut command = self.allmend();
        command.args(["disk", "stats", "--json", "--dir"]).arg(self.dir.join("disk"));
        let (_, output) = Process::run(&mut command, &self.log("disk-stats"), PATIENCE)?;
        let stats: Stats =
            serde_json::from_str(&output).with_context(|| format!("disk stats said: {output}"))?;
        let sessions =
            stats.initiators.into_iter().filter(|session| session.address.ip() == network::disk_path(node));
        Ok(sessions.map(|session| (session.isid, session.counters.admitted)).collect())
    }
}
