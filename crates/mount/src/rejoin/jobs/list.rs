//! Which processes are barred: those of a killed job until they are gone, and those that could not be killed.
//!
//! Ids are forgotten within a second of their process's end. If one is used again sooner, a job's calls fail for nothing.

use std::collections::BTreeSet;

use allmend_fuse::Member;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process, test_kill_process_group};
use serde::{Deserialize, Serialize};

use super::killing::Targets;
use crate::rejoin::processes::Process;

/// What a successor must know too.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct List {
    pub process_groups: BTreeSet<u32>,
    pub processes: BTreeSet<u32>,
    /// The groups that have yet to get an error for a [child's loss](allmend_fuse::Loss::Child).
    pub untold: BTreeSet<u32>,
    /// The processes that existed when a write was last lost.
    pub elders: BTreeSet<u32>,
}

/// The process of `member`. One in another group has only been given the same id, or has left and counts as a child.
pub fn process_of(member: Member) -> Option<Process> {
    Process::of(member.thread).filter(|it| it.group == member.group)
}

fn exists(id: u32, test: fn(Pid) -> Result<(), Errno>) -> bool {
    Pid::from_raw(id as i32).is_some_and(|id| test(id) != Err(Errno::SRCH))
}

/// Those with the ids 0 and 1 cannot be asked for, and count as existing.
pub fn group_exists(id: u32) -> bool {
    id <= 1 || exists(id, test_kill_process_group)
}

/// `process` and its ancestors, but for `init`, which adopts anybody.
fn line_of(process: &Process) -> impl Iterator<Item = Process> {
    process.family().filter(|it| it.id != 1 || process.id == 1)
}

impl List {
    /// Bars those that have been killed, until they are gone.
    pub fn add(&mut self, ended: Targets) {
        self.processes.extend(ended.processes);
        self.process_groups.extend(ended.groups);
    }

    pub fn bars_anyone(&self) -> bool {
        !(self.process_groups.is_empty() && self.processes.is_empty() && self.untold.is_empty())
    }

    pub fn bars(&self, process: &Process) -> bool {
        line_of(process).any(|it| self.processes.contains(&it.id) || self.process_groups.contains(&it.group))
    }

    /// The group that has yet to be told, if `process` is of one or descends from one.
    pub fn untold_above(&self, process: &Process) -> Option<u32> {
        self.untold.first()?;
        line_of(process).map(|it| it.group).find(|group| self.untold.contains(group))
    }

    pub fn forget_ended(&mut self) {
        for ids in [&mut self.processes, &mut self.elders] {
            ids.retain(|id| exists(*id, test_kill_process));
        }
        self.untold.retain(|id| group_exists(*id));
        self.process_groups
            .retain(|id| if *id == 0 { !self.processes.is_empty() } else { group_exists(*id) });
    }
}
