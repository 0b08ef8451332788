//! Killing a job: a process group, and all that its processes have started.
//!
//! All are found before any is killed, and parents die first, so none starts a step when it sees its child die. None is
//! stopped: `su` and `sudo` would stop with their child, for good. Signals go through descriptors, which cannot come to
//! mean another process.
//!
//! `init` is never killed, nor is a supervisor, a node or a helper of any mount, even if a job has started it. Nor are
//! this node's ancestors, since the mount may end with them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::looks::{Look, insist};
use crate::rejoin::processes::{Process, children_of};

/// Processes that cannot be killed may fork for ever.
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
        let mut found = BTreeSet::new();
        for _ in 0..ROUNDS_MAX {
            let all = Process::all();
            let (spared, before) = (spared_among(&all), found.len());
            let mut victims = Vec::new();
            let is_mortal = |it: &Process| !(it.is_kernels || it.is_ours || spared.contains(&it.id));
            // Whatever else one of those has started is no part of the job that it happens to be in.
            self.processes.retain(|id| !spared.contains(id));
            while let Some(next) =
                all.iter().find(|it| self.takes_in(it) && is_mortal(it) && found.insert(it.id))
            {
                victims.extend(self.take_in(next.id));
            }
            victims.sort_by_cached_key(|it| Reverse(Process::of(it.id).map_or(0, |it| it.family().count())));
            while let Some(victim) = victims.pop() {
                // It may have forked since the list was made. No `fork` ends after the kill.
                let mut adopt_children = || {
                    let children = children_of(victim.id).into_iter().filter_map(Process::of);
                    let late = children.filter(|it| is_mortal(it) && found.insert(it.id));
                    victims.extend(late.filter_map(|it| self.take_in(it.id)));
                };
                adopt_children();
                victim.kill();
                adopt_children();
            }
            if found.len() == before {
                break;
            }
        }
        self
    }

    fn take_in(&mut self, id: u32) -> Option<Victim> {
        let victim = Victim::find(id, |it| self.takes_in(it))?;
        self.processes.insert(id);
        self.groups.insert(id);
        Some(victim)
    }

    /// Kills only the processes.
    pub fn kill_alone(self) -> Self {
        self.processes.iter().filter_map(|id| Victim::find(*id, |_| true)).for_each(|it| it.kill());
        self
    }
}

/// Those of `all` that are never killed.
pub fn spared_among(all: &[Process]) -> BTreeSet<u32> {
    let ours = all.iter().filter(|it| it.is_ours || it.id == std::process::id());
    let ancestors = Process::of(std::process::id()).into_iter().flat_map(|it| it.family()).map(|it| it.id);
    // A child of the supervisor has that one's name at first.
    let supervisor = Process::of(std::process::id()).filter(|it| it.is_ours).map(|it| it.parent);
    let siblings = all.iter().filter(|it| Some(it.parent) == supervisor && it.parent > 1);
    ours.flat_map(|it| [it.id, it.parent])
        .chain(ancestors)
        .chain(siblings.map(|it| it.id))
        .chain([1])
        .collect()
}

struct Victim {
    id: u32,
    session: u32,
    /// A job can have more processes than the node has descriptors.
    descriptor: Result<OwnedFd, Errno>,
}

impl Victim {
    /// The process with this `id`, if it still `is_meant` once its descriptor is open.
    fn find(id: u32, is_meant: impl Fn(&Process) -> bool) -> Option<Self> {
        let descriptor = pidfd_open(Pid::from_raw(id as i32)?, PidfdFlags::empty());
        Process::of(id).filter(is_meant).map(|it| Self { id, session: it.session, descriptor })
    }

    fn kill(&self) {
        let sent = match Look::of(self.descriptor.as_ref().map_err(|error| *error)) {
            Look::Failed(_) => self.kill_by_new_descriptor(),
            _ => self.send_signal(),
        };
        if let Some(error) = sent.err().filter(|error| *error != Errno::SRCH) {
            tracing::warn!("process {} cannot be killed ({error}), so all its calls fail; end it", self.id);
        }
    }

    fn send_signal(&self) -> Result<(), Errno> {
        pidfd_send_signal(self.descriptor.as_ref().map_err(|error| *error)?, Signal::KILL)
    }

    /// Its parent may have been killed by now, so it is known by its session. If it has left that, it is only barred.
    #[allow(unsafe_code)]
    fn kill_by_new_descriptor(&self) -> Result<(), Errno> {
        let is_same = |it: &Process| it.session == self.session;
        let kill = || {
            let Some(anew) = Self::find(self.id, is_same) else { return Ok(Ok(())) };
            anew.descriptor.as_ref().map_err(|error| *error)?;
            Ok(anew.send_signal())
        };
        // SAFETY: it closes what it opens, and uses nothing else.
        unsafe { insist(kill) }.unwrap_or(Ok(()))
    }
}
