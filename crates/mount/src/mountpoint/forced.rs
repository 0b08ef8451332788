//! Dropping pages after `umount -f`, when the kernel takes no notification and opens no file.
//!
//! One way is left. To map a descriptor that bypasses the page cache drops all its file's pages, and sends no request
//! (`fuse_file_mmap`). So the node borrows the descriptors that programs have. That takes the right to trace them.

#![allow(unsafe_code)]

use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::mountpoint::Connection;

/// Drops the pages of every file of this `connection` that some process has open for reading.
pub fn drop_pages(connection: Connection) {
    for process in numbers_in(Path::new("/proc")) {
        let list = format!("/proc/{process}/fd");
        for fd in numbers_in(Path::new(&list)) {
            if is_file_of(connection, CWD, &format!("{list}/{fd}")) {
                map_copy(connection, process, fd);
            }
        }
    }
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
