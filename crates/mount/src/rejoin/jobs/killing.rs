//! Killing a job: a process group, and all that its processes have started.
//!
//! All are stopped before any is killed. So none starts a step when it sees another die, and no child loses its parent
//! before it has been found. Signals go through descriptors, which cannot come to mean another process.
//!
//! `init` is never killed, nor is a supervisor, a node or a helper of any mount, even if a job has started it. Nor are
//! this node's ancestors, since the mount may end with them.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::rejoin::processes::Process;

/// Processes that cannot be stopped may fork for ever.
const ROUNDS_MAX: usize = 16;

/// Whom to kill.
#[derive(Default)]
pub struct Targets {
    pub groups: BTreeSet<u32>,
    pub processes: BTreeSet<u32>,
}

impl Targets {
    /// Whoever is in the session of a target descends from it, though the processes between them may have ended.
    fn takes_in(&self, process: &Process) -> bool {
        self.groups.contains(&process.group)
            || [process.id, process.parent, process.session].iter().any(|id| self.processes.contains(id))
    }

    /// Kills them and their descendants, and returns all of those, with the groups that they lead.
    pub fn kill_with_descendants(mut self) -> Self {
        let mut victims = BTreeMap::new();
        // A `fork` that is under way outlasts a stop, but not a kill.
        for signal in [Signal::STOP, Signal::KILL] {
            victims.values().for_each(|victim: &Victim| victim.send(signal));
            for _ in 0..ROUNDS_MAX {
                let (all, before) = (mortals(), victims.len());
                let mut tried = BTreeSet::from_iter(victims.keys().copied());
                while let Some(next) = all.iter().find(|it| self.takes_in(it) && tried.insert(it.id)) {
                    let Some(victim) = Victim::find(next.id, |it| self.takes_in(it)) else { continue };
                    victim.send(signal);
                    self.processes.insert(next.id);
                    self.groups.insert(next.id);
                    victims.insert(next.id, victim);
                }
                if victims.len() == before {
                    break;
                }
            }
        }
        self
    }

    /// Kills only the processes.
    pub fn kill_alone(self) -> Self {
        self.processes
            .iter()
            .filter_map(|id| Victim::find(*id, |_| true))
            .for_each(|it| it.send(Signal::KILL));
        self
    }
}

/// The processes that may be killed.
pub fn mortals() -> Vec<Process> {
    let mut all = Process::all();
    let ours = all.iter().filter(|it| it.is_ours || it.id == std::process::id());
    let ancestors = Process::of(std::process::id()).into_iter().flat_map(|it| it.family()).map(|it| it.id);
    let spared = BTreeSet::from_iter(ours.flat_map(|it| [it.id, it.parent]).chain(ancestors).chain([1]));
    // A child of ours has its parent's name at first.
    let is_spared = |it: &Process| {
        spared.contains(&it.id) || it.parent == std::os::unix::process::parent_id() && it.parent > 1
    };
    all.retain(|it| !it.is_kernels && !is_spared(it));
    all
}

struct Victim {
    id: u32,
    descriptor: Result<OwnedFd, Errno>,
}

impl Victim {
    /// The process with this `id`, if it still `is_meant` once its descriptor is open.
    fn find(id: u32, is_meant: impl Fn(&Process) -> bool) -> Option<Self> {
        let descriptor = pidfd_open(Pid::from_raw(id as i32)?, PidfdFlags::empty());
        Process::of(id).filter(is_meant).map(|_| Self { id, descriptor })
    }

    fn send(&self, signal: Signal) {
        let sent =
            self.descriptor.as_ref().map_err(|error| *error).and_then(|it| pidfd_send_signal(it, signal));
        if let Some(error) = sent.err().filter(|error| *error != Errno::SRCH && signal == Signal::KILL) {
            tracing::warn!("process {} cannot be killed ({error}), so all its calls fail; end it", self.id);
        }
    }
}
