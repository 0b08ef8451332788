//! Which descriptors a caller has of a file.

use std::collections::BTreeSet;

use crate::callers::syscall::registers;
use crate::looks::{numbers_in, read, whole_list_of_locks};
use crate::mountpoint::Connection;

/// To look at more descriptors would take longer than to read the machine's list of locks, which can wait for milliseconds.
const SEARCHED_MAX: usize = 64;

/// See [`Callers::kept_open`](allmend_fuse::Callers::kept_open). To list descriptors takes less than to see the call.
pub fn kept_open(thread: u32, among: &BTreeSet<u64>) -> BTreeSet<u64> {
    let sought = |fd: &str| file_of(thread, fd).filter(|ino| among.contains(ino));
    if let Some((libc::SYS_fcntl, [fd, ..])) = registers(thread) {
        return BTreeSet::from_iter(sought(&(fd as u32).to_string()));
    }
    let mut all = numbers_in(&format!("/proc/{thread}/fdinfo"));
    let mut found = BTreeSet::new();
    while found.len() < among.len()
        && let Some(fd) = all.next()
    {
        found.extend(sought(&fd.to_string()));
    }
    found
}

/// See [`Callers::has_as_output`](allmend_fuse::Callers::has_as_output).
pub fn has_as_output(thread: u32, ino: u64) -> bool {
    ["1", "2"].iter().any(|fd| is_open_on(thread, fd, ino))
}

/// Whether a file that is open only once, by the process of `thread`, has a write lease (`F_SETLEASE`). FUSE hears of none.
pub fn has_write_lease(thread: u32, Connection { major, minor }: Connection, ino: u64) -> bool {
    let is_it = |line: &str| write_lease_in(line, (major, minor)).is_some_and(|(_, leased)| leased == ino);
    let is_held_by = |thread| leased_by(thread, (major, minor)).any(|(_, leased)| leased == ino);
    let count = numbers_in(&format!("/proc/{thread}/fdinfo")).len();
    match (count == 0 || count >= SEARCHED_MAX).then(whole_list_of_locks).flatten() {
        Some(locks) => locks.lines().any(is_it),
        // It has passed its descriptor on, and ended.
        None if count == 0 => numbers_in("/proc").any(is_held_by),
        None => is_held_by(thread),
    }
}

/// The descriptors of `thread` that have a write lease on a `device`, each with the number of its file.
pub fn leased_by(thread: u32, device: (u32, u32)) -> impl Iterator<Item = (u32, u64)> {
    numbers_in(&format!("/proc/{thread}/fdinfo")).filter_map(move |fd| {
        let info = read(thread, &format!("fdinfo/{fd}"))?;
        Some((fd, String::from_utf8_lossy(&info).lines().find_map(|line| write_lease_in(line, device))?.1))
    })
}

/// The process and the file of a write lease on a device, by this line of `/proc/locks` or of `fdinfo`.
pub fn write_lease_in(line: &str, (major, minor): (u32, u32)) -> Option<(u32, u64)> {
    let mut words = line.split_ascii_whitespace().skip_while(|word| *word != "LEASE").skip(1);
    let [state, kind, pid, file] = [words.next()?, words.next()?, words.next()?, words.next()?];
    let ino = file.strip_prefix(&format!("{major:02x}:{minor:02x}:"))?.parse().ok()?;
    // One that is being broken shows what it is to become.
    (kind == "WRITE" || state == "BREAKING").then_some((pid.parse().ok()?, ino))
}

/// This makes no call on the file. A descriptor that only holds a path does not count, since its close ends no lock.
fn is_open_on(thread: u32, fd: &str, ino: u64) -> bool {
    file_of(thread, fd) == Some(ino)
}

/// The number of the file that a descriptor has open.
fn file_of(thread: u32, fd: &str) -> Option<u64> {
    let number = numbers_of(thread, fd);
    number("ino:", 10).filter(|_| number("flags:", 8).is_some_and(|it| it & libc::O_PATH as u64 == 0))
}

/// The flags of an open file, as `F_GETFL` gives them.
pub fn flags_of(thread: u32, fd: i32) -> Option<u64> {
    numbers_of(thread, &fd.to_string())("flags:", 8)
}

/// Gives the fields of a descriptor's `fdinfo`, by name and radix.
fn numbers_of(thread: u32, fd: &str) -> impl Fn(&str, u32) -> Option<u64> + use<> {
    let info =
        String::from_utf8_lossy(&read(thread, &format!("fdinfo/{fd}")).unwrap_or_default()).into_owned();
    move |name, radix| {
        u64::from_str_radix(info.lines().find_map(|line| line.strip_prefix(name))?.trim(), radix).ok()
    }
}
