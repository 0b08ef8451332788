//! Dropping pages after `umount -f`, when the kernel takes no notification and opens no file.
//!
//! One way is left. To map a descriptor that bypasses the page cache drops all its file's pages, and sends no request
//! (`fuse_file_mmap`). So the node borrows the descriptors that programs have. That takes the right to trace them.

#![allow(unsafe_code)]

use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::abi::NodeId;
use super::mountpoint::is_dead;
use super::own_calls::open_handle;

/// Drops the pages of every file of this `connection` that some process has open for reading.
pub fn drop_pages(connection: u32) {
    for process in numbers_in(Path::new("/proc")) {
        let list = format!("/proc/{process}/fd");
        for fd in numbers_in(Path::new(&list)) {
            if is_file_of(connection, CWD, &format!("{list}/{fd}")) {
                map_copy(connection, process, fd);
            }
        }
    }
}

/// Expires the attributes of `inodes`, if a program can still reach them from `path` or from what it holds. The removal
/// of an ACL does that even though it fails (`fuse_set_acl`). The connection must have ended, or it would not fail.
pub fn expire_attributes(connection: u32, path: &Path, inodes: &[NodeId]) {
    let held_by = |process| {
        let descriptors = numbers_in(Path::new(&format!("/proc/{process}/fd"))).map(|fd| format!("fd/{fd}"));
        descriptors.chain(["cwd".into(), "root".into()]).map(move |it| format!("/proc/{process}/{it}"))
    };
    let mut places =
        [path.display().to_string()].into_iter().chain(numbers_in(Path::new("/proc")).flat_map(held_by));
    let is_ours = |path: &str| kind_in(connection, CWD, path) == Some(FileType::Directory);
    let expire = move || {
        // SAFETY: only the working directory is unshared, which is the one way left to name the mount for a handle.
        let has_own_place = unsafe { libc::unshare(libc::CLONE_FS) } == 0;
        let enter = |it: String| is_ours(&it) && rustix::process::chdir(it).is_ok() && is_ours("");
        if has_own_place && places.any(enter) && is_dead(Path::new("/proc/thread-self/cwd")) {
            for file in inodes.iter().filter_map(|inode| open_handle(CWD, *inode)) {
                _ = rustix::fs::removexattr(
                    format!("/proc/self/fd/{}", file.as_raw_fd()),
                    "system.posix_acl_access",
                );
            }
        }
    };
    std::thread::scope(|scope| drop(scope.spawn(expire)));
}

fn numbers_in(dir: &Path) -> impl Iterator<Item = i32> + use<> {
    let number = |name: &OsStr| name.to_str()?.parse().ok();
    std::fs::read_dir(dir).into_iter().flatten().filter_map(move |entry| number(&entry.ok()?.file_name()))
}

fn is_file_of(connection: u32, dir: impl AsFd, path: &str) -> bool {
    kind_in(connection, dir, path) == Some(FileType::RegularFile)
}

fn kind_in(connection: u32, dir: impl AsFd, path: &str) -> Option<FileType> {
    let it = statx(dir, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    ((it.stx_dev_major, it.stx_dev_minor) == (0, connection))
        .then(|| FileType::from_raw_mode(it.stx_mode.into()))
}

fn map_copy(connection: u32, process: i32, fd: i32) -> Option<()> {
    let process = pidfd_open(Pid::from_raw(process)?, PidfdFlags::empty()).ok()?;
    let copy = pidfd_getfd(process, fd, PidfdGetfdFlags::empty()).ok();
    // The number may have gone to another file meanwhile.
    let file = copy.filter(|file| is_file_of(connection, file, ""))?;
    // SAFETY: the kernel chooses the address, and nothing touches it.
    unsafe {
        munmap(mmap(std::ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE, file, 0).ok()?, 1).ok()
    }
}
