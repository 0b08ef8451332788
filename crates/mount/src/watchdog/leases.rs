//! Finding the write leases (`F_SETLEASE`) that the [gate](super::gate) could break. FUSE hears of none, so `/proc` is asked.
//!
//! Nothing here sends a request, and nothing opens a file but by `O_PATH`, which breaks no lease.

use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;

use crate::callers::descriptors::{leased_by, write_lease_in};
use crate::looks::{Look, numbers_in, whole_list_of_locks};

/// Tags the mark of a mount that is as old as its group. One that was made later may have reads waiting behind it.
/// It is an event that no group of ours asks for.
pub const NEVER_SHUT: u64 = libc::FAN_OPEN_EXEC;

/// Files that are held with a write lease, one for each mount of the file system that `group` guards. It is empty if the
/// group has always been open for all those mounts, since no read of theirs can then be waiting there.
pub fn behind(group: &OwnedFd) -> Result<Vec<OwnedFd>, Errno> {
    let Some(device) = number_in(&info_of(group)?, "sdev:").map(|it| (it >> 20, it & 0xf_ffff)) else {
        return Ok(Vec::new());
    };
    let mut files = Vec::new();
    for (pid, fd, _) in descriptors_with_leases(device) {
        files.extend(reach(pid, fd, device)?);
    }
    files.sort_unstable_by_key(|(mount, _)| *mount);
    files.dedup_by_key(|(mount, _)| *mount);
    // These are read last, since the gate may have been shut during the search.
    let marks = info_of(group)?;
    let is_tagged =
        |mark: &&str| number_in(mark, "ignored_mask:").is_some_and(|it| u64::from(it) & NEVER_SHUT != 0);
    let open = Vec::from_iter(marks.lines().filter(is_tagged).filter_map(|mark| number_in(mark, "mnt_id:")));
    if files.iter().all(|(mount, _)| open.contains(mount)) {
        files.clear();
    }
    Ok(files.into_iter().map(|(_, file)| file).collect())
}

/// The process, the descriptor and the file of each write lease on a `device`.
fn descriptors_with_leases(device: (u32, u32)) -> Vec<(u32, u32, u64)> {
    let of = |pid| leased_by(pid, device).map(move |(fd, ino)| (pid, fd, ino));
    let by_the_list = |locks: String| {
        let listed = Vec::from_iter(locks.lines().filter_map(|line| write_lease_in(line, device)));
        let takers = std::collections::BTreeSet::from_iter(listed.iter().map(|(pid, _)| *pid));
        let found = Vec::from_iter(takers.into_iter().flat_map(of));
        // The list names whoever took a lease, which goes wherever its descriptor does.
        listed.iter().all(|(_, ino)| found.iter().any(|it| it.2 == *ino)).then_some(found)
    };
    whole_list_of_locks().and_then(by_the_list).unwrap_or_else(|| numbers_in("/proc").flat_map(of).collect())
}

/// The first field of that `name` in some `fdinfo` of fanotify.
fn number_in(info: &str, name: &str) -> Option<u32> {
    info.split_ascii_whitespace().find_map(|word| u32::from_str_radix(word.strip_prefix(name)?, 16).ok())
}

/// The file that a process has open as `fd`, with the number of its mount.
fn reach(pid: u32, fd: u32, device: (u32, u32)) -> Result<Option<(u32, OwnedFd)>, Errno> {
    let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let look =
        rustix::fs::open(format!("/proc/{pid}/fd/{fd}"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
            .and_then(|file| Ok((rustix::fs::statx(&file, c"", how, StatxFlags::MNT_ID)?, file)));
    // The number may stand for another file by now, and no other file system must get a mark.
    let ours = Look::of(look).answer()?.filter(|(it, _)| (it.stx_dev_major, it.stx_dev_minor) == device);
    Ok(ours.map(|(seen, file)| (seen.stx_mnt_id as u32, file)))
}

/// Whether `group` is of the class that the kernel asks first.
pub fn is_early(group: &OwnedFd) -> Result<bool, Errno> {
    let info = info_of(group)?;
    let flags = info
        .split_ascii_whitespace()
        .find_map(|word| word.strip_prefix("flags:").filter(|it| !it.is_empty()));
    let flags = flags.and_then(|it| u32::from_str_radix(it, 16).ok());
    Ok(flags.is_some_and(|it| it & libc::FAN_CLASS_PRE_CONTENT != 0))
}

fn info_of(file: &OwnedFd) -> Result<String, Errno> {
    let info = std::fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", file.as_raw_fd()));
    Ok(Look::of(info).answer()?.unwrap_or_default())
}
