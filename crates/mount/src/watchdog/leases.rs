//! Finding the write leases (`F_SETLEASE`) that the [gate](super::gate) could break. FUSE hears of none, so `/proc` is asked.
//!
//! Nothing here sends a request, and nothing opens a file but by `O_PATH`, which breaks no lease.

use std::fs;
use std::io::Read;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags};

use crate::callers::descriptors::write_lease_in;
use crate::callers::procfs::numbers_in;

/// Tags the mark of a mount that is as old as its group. One that was made later may have reads waiting behind it.
/// It is an event that no group of ours asks for.
pub const NEVER_SHUT: u64 = libc::FAN_OPEN_EXEC;

/// Files that are held with a write lease, one for each mount of the file system that `group` guards. It is empty if the
/// group has always been open for all those mounts, since no read of theirs can then be waiting there.
pub fn behind(group: &OwnedFd) -> Vec<OwnedFd> {
    let Some(device) = number_in(&info_of(group), "sdev:").map(|it| (it >> 20, it & 0xf_ffff)) else {
        return Vec::new();
    };
    let (locks, is_whole) = list_of_locks().unwrap_or_default();
    let mut holders = Vec::from_iter(locks.lines().filter_map(|line| Some(write_lease_in(line, device)?.0)));
    holders.sort_unstable();
    holders.dedup();
    let mut files = Vec::from_iter(holders.into_iter().flat_map(|pid| leased_by(pid, device)));
    let found = Vec::from_iter(files.iter().filter_map(|(_, file)| Some(seen_of(file)?.stx_ino)));
    if !is_whole
        || locks.lines().filter_map(|line| write_lease_in(line, device)).any(|(_, ino)| !found.contains(&ino))
    {
        // The list names whoever took a lease, which goes wherever its descriptor does.
        files.extend(numbers_in("/proc").flat_map(|pid| leased_by(pid, device)));
    }
    files.sort_unstable_by_key(|(mount, _)| *mount);
    files.dedup_by_key(|(mount, _)| *mount);
    // These are read last, since the gate may have been shut during the search.
    let marks = info_of(group);
    let is_tagged =
        |mark: &&str| number_in(mark, "ignored_mask:").is_some_and(|it| u64::from(it) & NEVER_SHUT != 0);
    let open = Vec::from_iter(marks.lines().filter(is_tagged).filter_map(|mark| number_in(mark, "mnt_id:")));
    if files.iter().all(|(mount, _)| open.contains(mount)) {
        files.clear();
    }
    files.into_iter().map(|(_, file)| file).collect()
}

/// The start of `/proc/locks`, and whether that is surely all of it.
///
/// Each `read` gives a page at most, and finds its place by counting. So it passes over a lock if an earlier one has ended.
fn list_of_locks() -> Option<(String, bool)> {
    let (mut file, mut page) = (fs::File::open("/proc/locks").ok()?, vec![0; rustix::param::page_size()]);
    let length = file.read(&mut page).ok()?;
    let is_whole = length < page.len() * 3 / 4 && file.read(&mut [0]).ok()? == 0;
    Some((String::from_utf8_lossy(&page[..length]).into_owned(), is_whole))
}

/// The first field of that `name` in some `fdinfo` of fanotify.
fn number_in(info: &str, name: &str) -> Option<u32> {
    info.split_ascii_whitespace().find_map(|word| u32::from_str_radix(word.strip_prefix(name)?, 16).ok())
}

/// Those files of a process, each with the number of its mount.
fn leased_by(pid: u32, device: (u32, u32)) -> impl Iterator<Item = (u32, OwnedFd)> {
    fs::read_dir(format!("/proc/{pid}/fdinfo")).into_iter().flatten().filter_map(move |entry| {
        let entry = entry.ok()?;
        fs::read_to_string(entry.path()).ok()?.lines().find_map(|line| write_lease_in(line, device))?;
        let path = format!("/proc/{pid}/fd/{}", entry.file_name().to_str()?);
        let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        // The number may stand for another file by now, and no other file system must get a mark.
        let seen = seen_of(&file)?;
        ((seen.stx_dev_major, seen.stx_dev_minor) == device).then_some((seen.stx_mnt_id as u32, file))
    })
}

fn seen_of(file: &OwnedFd) -> Option<Statx> {
    rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID).ok()
}

/// Whether `group` is of the class that the kernel asks first.
pub fn is_early(group: &OwnedFd) -> bool {
    let info = info_of(group);
    let flags = info
        .split_ascii_whitespace()
        .find_map(|word| word.strip_prefix("flags:").filter(|it| !it.is_empty()));
    flags
        .and_then(|it| u32::from_str_radix(it, 16).ok())
        .is_some_and(|it| it & libc::FAN_CLASS_PRE_CONTENT != 0)
}

fn info_of(file: &OwnedFd) -> String {
    fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", file.as_raw_fd())).unwrap_or_default()
}
