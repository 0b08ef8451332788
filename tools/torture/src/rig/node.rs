//! One life of one node: its process, its mount, and whether its end was deserved.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use allmend_rig::Process;

use crate::load::Mount;
use crate::promise::Promise;
use crate::timeline::Micros;

const FUSE_MAGIC: u64 = 0x6573_5546;
/// What a Rust program exits with when it panics and unwinds.
const PANICKED: i32 = 101;

/// What has been done to a node that may end it.
#[derive(Clone, Copy, PartialEq)]
pub enum Threat {
    Killed,
    AskedToLeave,
    /// It was stopped or cut off, so the others may fence it.
    Fenceable,
}

pub struct Node {
    pub mount: Mount,
    pub process: Arc<Process>,
    /// The threat, and since when.
    pub threat: Option<(Threat, Micros)>,
    probe: Option<JoinHandle<bool>>,
}

impl Node {
    pub fn new(mount: Mount, process: Arc<Process>) -> Self {
        Self { mount, process, threat: None, probe: None }
    }

    /// Whether the mount has answered. It asks from another thread, as a mount may exist long before it answers.
    pub fn answers(&mut self) -> bool {
        if self.probe.as_ref().is_some_and(|probe| !probe.is_finished()) {
            return false;
        }
        if self.probe.take().is_some_and(|probe| probe.join().unwrap_or(false)) {
            return true;
        }
        let dir = self.mount.dir.clone();
        self.probe = Some(thread::spawn(move || {
            rustix::fs::statfs(&dir).is_ok_and(|fs| fs.f_type as u64 == FUSE_MAGIC)
        }));
        false
    }

    /// The promise that this exit bears on, and whether it was kept.
    pub fn judge_exit(&self, status: ExitStatus) -> Option<(Promise, bool)> {
        let crashed_by_itself = status.code().is_none_or(|code| code == PANICKED);
        match self.threat.map(|(threat, _)| threat) {
            Some(Threat::Killed) if status.signal() == Some(libc::SIGKILL) => None,
            Some(Threat::AskedToLeave) => Some((Promise::Rejoins, status.success())),
            Some(Threat::Fenceable) if !crashed_by_itself => Some((Promise::FencedStops, !status.success())),
            _ => Some((Promise::NoNeedlessDeath, false)),
        }
    }
}
