//! The family of a process, from those files of `/proc` that wait for nothing. `stat` can wait for an `execve`, which in
//! turn may be waiting for this mount.

use crate::callers::holders::number_of;
use crate::callers::procfs::{field, numbers};
use crate::looks::{numbers_in, read, read_list};
use crate::mountpoint::Connection;

/// The kernel's own threads are children of this one.
const KTHREADD: u32 = 2;

/// No family is followed further up.
const GENERATIONS_MAX: usize = 4096;

#[derive(Clone, Debug, Default)]
pub struct Process {
    pub id: u32,
    pub parent: u32,
    pub group: u32,
    pub session: u32,
    pub user: u32,
    /// That of its command.
    pub name: String,
    /// False for a thread of the kernel, and for one that is exiting.
    pub has_memory: bool,
    pub is_kernels: bool,
    /// Whether it is a node, a watchdog or a waker of futexes.
    pub is_ours: bool,
}

impl Process {
    /// The process to which `thread` belongs, unless that has gone.
    pub fn of(thread: u32) -> Option<Self> {
        let status = read(thread, "status")?;
        let first = |name| numbers(&status, name)?.first().copied();
        let (parent, has_memory) = (first("PPid:")?, field(&status, "VmSize:").is_some());
        let is_kernels = first("Kthread:").map_or(parent == KTHREADD && !has_memory, |is| is != 0);
        let name = field(&status, "Name:").unwrap_or_default().trim();
        Some(Self {
            id: first("Tgid:")?,
            parent,
            group: first("NSpgid:")?,
            user: first("Uid:")?,
            has_memory,
            is_kernels,
            session: first("NSsid:")?,
            is_ours: matches!(name, "allmend-node" | "fuse-watchdog" | "allmend-waker"),
            name: name.into(),
        })
    }

    pub fn all() -> Vec<Self> {
        numbers_in("/proc").filter_map(Self::of).collect()
    }

    /// This process, and then its ancestors.
    pub fn family(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::successors(Some(self.clone()), |it| Self::of(it.parent)).take(GENERATIONS_MAX)
    }

    /// Its highest ancestor within its group and that one's parent, if the group is a step of the parent's job: if it has no
    /// session of its own, or the parent does nothing but wait for it, as `su` does.
    pub fn as_step(&self) -> Option<(Self, Self)> {
        let top = self.family().take_while(|it| it.group == self.group).last().filter(|it| !it.is_ours)?;
        let starter = Self::of(top.parent).filter(|it| it.id != 1 && !it.is_kernels)?;
        (starter.session == top.session || starter.only_waits()).then_some((top, starter))
    }

    pub fn has_one_thread(&self) -> bool {
        numbers_in(&format!("/proc/{}/task", self.id)).count() == 1
    }

    /// Whether it has one thread, which waits for its only child.
    fn only_waits(&self) -> bool {
        let function = String::from_utf8_lossy(&read(self.id, "wchan").unwrap_or_default()).into_owned();
        ["do_wait", "kernel_wait"].iter().any(|it| function.starts_with(it))
            && self.has_one_thread()
            && children_of(self.id).len() <= 1
    }
}

/// The children of all threads of `process`.
pub fn children_of(process: u32) -> Vec<u32> {
    let list = |thread| read_list(format!("/proc/{process}/task/{thread}/children"));
    let lists = Vec::from_iter(numbers_in(&format!("/proc/{process}/task")).filter_map(list)).concat();
    String::from_utf8_lossy(&lists).split_whitespace().filter_map(|id| id.parse().ok()).collect()
}

/// Whether `process` can do nothing more. Some of its threads may be left, asleep in the kernel until it answers them.
pub fn has_ended(process: u32) -> bool {
    let state = |thread| field(&read(thread, "status")?, "State:")?.trim().chars().next();
    matches!(state(process), None | Some('Z' | 'X'))
        && numbers_in(&format!("/proc/{process}/task")).all(|thread| state(thread) != Some('R'))
}

/// The numbers of the directories of the mount with this `connection` in which processes work.
pub fn working_directories(connection: Connection) -> Vec<u64> {
    numbers_in("/proc").filter_map(|process| number_of(format!("/proc/{process}/cwd"), connection)).collect()
}
