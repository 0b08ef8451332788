//! The family of a process, from those files of `/proc` that wait for nothing. `stat` can wait for an `execve`, which in
//! turn may be waiting for this mount.

use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::callers::procfs::{field, numbers, read};
use crate::mountpoint::Connection;

/// The kernel's own threads are children of this one.
const KTHREADD: u32 = 2;

#[derive(Clone, Debug, Default)]
pub struct Process {
    pub id: u32,
    pub parent: u32,
    pub group: u32,
    pub user: u32,
    /// False for a thread of the kernel, and for one that is exiting.
    pub has_memory: bool,
    pub is_kernels: bool,
}

impl Process {
    /// The process to which `thread` belongs, unless that has gone.
    pub fn of(thread: u32) -> Option<Self> {
        let status = read(thread, "status")?;
        let first = |name| numbers(&status, name)?.first().copied();
        let (parent, has_memory) = (first("PPid:")?, field(&status, "VmSize:").is_some());
        let is_kernels = first("Kthread:").map_or(parent == KTHREADD && !has_memory, |is| is != 0);
        Some(Self {
            id: first("Tgid:")?,
            parent,
            group: first("NSpgid:")?,
            user: first("Uid:")?,
            has_memory,
            is_kernels,
        })
    }

    pub fn all() -> Vec<Self> {
        numbers_in("/proc").filter_map(Self::of).collect()
    }
}

pub fn control_groups(process: u32) -> Option<Vec<u8>> {
    read(process, "cgroup")
}

/// Whether `process` can do nothing more. Some of its threads may be left, asleep in the kernel until it answers them.
pub fn has_ended(process: u32) -> bool {
    let state = |thread| field(&read(thread, "status")?, "State:")?.trim().chars().next();
    matches!(state(process), None | Some('Z' | 'X'))
        && numbers_in(format!("/proc/{process}/task")).all(|thread| state(thread) != Some('R'))
}

/// A file of the mount that a process has open or mapped.
pub struct Held {
    pub ino: u64,
    /// Whether that lets it dirty pages.
    pub can_store: bool,
}

/// What `process` has of the mount with this `connection`. It can wait for a call that the process has under way.
pub fn files_held(process: u32, connection: Connection) -> Vec<Held> {
    let open = |descriptor| {
        number_of(&format!("/proc/{process}/fd/{descriptor}"), connection)?;
        let info = read(process, &format!("fdinfo/{descriptor}"))?;
        let flags = i32::from_str_radix(field(&info, "flags:")?.trim(), 8).ok()?;
        Some(Held {
            ino: field(&info, "ino:")?.trim().parse().ok()?,
            can_store: flags & libc::O_ACCMODE == libc::O_RDWR,
        })
    };
    let device = format!("{:02x}:{:02x}", connection.major, connection.minor);
    let mapped = |line: &str| {
        let mut words = line.split_ascii_whitespace();
        let can_store = words.nth(1)?.ends_with('s');
        words.nth(1).filter(|word| *word == device)?;
        Some(Held { ino: words.next()?.parse().ok()?, can_store })
    };
    let mut files = Vec::from_iter(numbers_in(format!("/proc/{process}/fd")).filter_map(open));
    files.extend(
        String::from_utf8_lossy(&read(process, "maps").unwrap_or_default()).lines().filter_map(mapped),
    );
    files
}

/// The numbers of the directories of the mount with this `connection` in which processes work.
pub fn working_directories(connection: Connection) -> Vec<u64> {
    numbers_in("/proc").filter_map(|process| number_of(&format!("/proc/{process}/cwd"), connection)).collect()
}

/// The number of the file at `path`, if that is on the mount with this `connection`. The mount is not asked.
fn number_of(path: &str, connection: Connection) -> Option<u64> {
    let file = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    (Connection::of(&file) == connection).then_some(file.stx_ino)
}

fn numbers_in(dir: impl AsRef<Path>) -> impl Iterator<Item = u32> {
    let entries = std::fs::read_dir(dir).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}
