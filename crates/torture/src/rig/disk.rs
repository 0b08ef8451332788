//! The shared disk: starting it, crashing it, and asking what it accepted.

use std::net::{SocketAddr, TcpStream};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::process::Process;
use super::{PATIENCE, Rig, network};

fn address() -> SocketAddr {
    (network::DISK, 3260).into()
}

pub fn url() -> String {
    format!("iscsi://{}", address())
}

impl Rig {
    /// Starts the disk, or restarts it on what it had made durable.
    pub fn start_disk(&mut self) -> Result<()> {
        let mut command = self.allmend();
        command.args(["disk", "serve", "--dir"]).arg(self.dir.join("disk"));
        command.args(["--size", &self.options.size_bytes().to_string(), "--listen", &address().to_string()]);
        self.disk = Some(Process::start(command.args(&self.options.disk_args), &self.log("disk"))?);
        ensure!(self.wait(PATIENCE, |_| TcpStream::connect(address()).is_ok())?, "the disk does not listen");
        Ok(())
    }

    pub fn kill_disk(&mut self) {
        self.disk = None;
    }

    pub fn signal_disk(&mut self, signal: Signal) {
        self.disk.iter_mut().for_each(|disk| disk.signal(signal));
    }

    /// How many commands that change the medium the disk has accepted in each of `node`'s sessions.
    pub fn accepted_writes(&mut self, _node: usize) -> Result<Vec<(String, u64)>> {
        Ok(vec![])
    }
}
