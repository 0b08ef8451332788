//! Dropping pages and ACLs after `umount -f`, when the kernel takes no notification and opens no file.
//!
//! One way is left. To map a descriptor that bypasses the page cache drops all its file's pages, and sends no request
//! (`fuse_file_mmap`). So the node borrows the descriptors that programs have. That takes the right to trace them.
//!
//! Likewise, to remove a directory's ACL makes the kernel forget the one that it has, though that fails (`fuse_set_acl`).

#![allow(unsafe_code)]

use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::mountpoint::{Connection, is_dead};

/// Drops the pages of every file of this `connection` that some process has open for reading, and the ACL of every such
/// directory.
pub fn drop_pages(connection: Connection) {
    for process in numbers_in(Path::new("/proc")) {
        let list = format!("/proc/{process}/fd");
        for fd in numbers_in(Path::new(&list)) {
            if is_file_of(connection, CWD, &format!("{list}/{fd}")) {
                map_copy(connection, process, fd);
            } else {
                drop_acl(connection, Path::new(&format!("{list}/{fd}")));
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

fn numbers_in(dir: &Path) -> impl Iterator<Item = i32> + use<> {
    let number = |name: &OsStr| name.to_str()?.parse().ok();
    std::fs::read_dir(dir).into_iter().flatten().filter_map(move |entry| number(&entry.ok()?.file_name()))
}

fn is_file_of(connection: Connection, dir: impl AsFd, path: &str) -> bool {
    statx(dir, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).is_ok_and(|it| {
        Connection::of(&it) == connection
            && FileType::from_raw_mode(it.stx_mode.into()) == FileType::RegularFile
    })
}

fn map_copy(connection: Connection, process: i32, fd: i32) -> Option<()> {
    let process = pidfd_open(Pid::from_raw(process)?, PidfdFlags::empty()).ok()?;
    let copy = pidfd_getfd(process, fd, PidfdGetfdFlags::empty()).ok();
    // The number may have gone to another file meanwhile.
    let file = copy.filter(|file| is_file_of(connection, file, ""))?;
    // SAFETY: the kernel chooses the address, and nothing touches it.
    unsafe {
        munmap(mmap(std::ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE, file, 0).ok()?, 1).ok()
    }
}
