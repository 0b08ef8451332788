//! Dropping pages and ACLs after `umount -f`, on a kernel that then takes no notification. None opens a file then.
//!
//! One way is left. To map a descriptor that bypasses the page cache drops all its file's pages, and sends no request
//! (`fuse_file_mmap`). So the node borrows the descriptors that programs have. That takes the right to trace them.
//!
//! Through a descriptor that uses the page cache, no page goes that is in use. Its holder is then killed, since it could load old
//! bytes for ever. So is whoever has mapped such a file, or one that has no descriptor left (`rejoin/jobs/mappers.rs`).
//!
//! Likewise, to remove a directory's ACL makes the kernel forget the one that it has, though that fails (`fuse_set_acl`).

#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Advice, AtFlags, CWD, FileType, StatxFlags, fadvise, statx};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, pidfd_getfd, pidfd_open, pidfd_send_signal};

use crate::cachestat::count_pages;
use crate::looks::numbers_in;
use crate::mountpoint::{Connection, is_dead};

/// A process that has not ended by then sleeps in the kernel, and runs none of its program again.
const ENDING_MAX: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Drops the pages of every file of this `connection` that some process has open for reading, and the ACL of every such
/// directory. The files are left alone if their pages `are_gone`. Otherwise `is_emptied` hears of each that has none left.
pub fn drop_pages(connection: Connection, are_gone: bool, mut is_emptied: impl FnMut(OwnedFd)) {
    for process in numbers_in("/proc") {
        let list = format!("/proc/{process}/fd");
        for fd in numbers_in(&list) {
            if !is_file_of(connection, CWD, &format!("{list}/{fd}")) {
                drop_acl(connection, Path::new(&format!("{list}/{fd}")));
            } else if !are_gone {
                drop_through_copy(connection, process as i32, fd as i32)
                    .into_iter()
                    .for_each(&mut is_emptied);
            }
        }
    }
}

/// Drops the ACL of what `path` leads to, if that is a directory of this `connection`.
pub fn drop_acl(connection: Connection, path: &Path) -> Option<()> {
    let dir = connection.directory_at(path)?;
    let held = format!("/proc/self/fd/{}", dir.as_raw_fd());
    // On a mount that answers, the removal would succeed.
    is_dead(Path::new(&held)).then(|| _ = rustix::fs::removexattr(&held, "system.posix_acl_access"))
}

fn is_file_of(connection: Connection, dir: impl AsFd, path: &str) -> bool {
    statx(dir, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).is_ok_and(|it| {
        Connection::of(&it) == connection
            && FileType::from_raw_mode(it.stx_mode.into()) == FileType::RegularFile
    })
}

/// Gives the copy if no page is left.
fn drop_through_copy(connection: Connection, pid: i32, fd: i32) -> Option<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
    let copy = pidfd_getfd(&process, fd, PidfdGetfdFlags::empty()).ok();
    // The number may have gone to another file meanwhile.
    let file = copy.filter(|file| is_file_of(connection, file, ""))?;
    // SAFETY: the kernel chooses the address, and nothing touches it.
    unsafe {
        munmap(mmap(std::ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE, &file, 0).ok()?, 1)
            .ok()?;
    }
    _ = fadvise(&file, 0, None, Advice::DontNeed);
    if count_pages(&file).is_none_or(|[cached, ..]| cached > 0) {
        tracing::warn!(
            "process {pid} is killed: after `umount -f` it has a file open whose pages cannot be dropped"
        );
        pidfd_send_signal(&process, Signal::KILL).ok()?;
        // It can load until it has ended.
        _ = poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&ENDING_MAX));
        return None;
    }
    Some(file)
}
