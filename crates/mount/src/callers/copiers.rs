//! Finding the calls that have pinned pages of a mount, and of which it has had no request.

use std::fs;
use std::ops::Range;

use allmend_fuse::{Copies, FileBytes};
use rustix::fs::{FileType, Statx};

use crate::callers::descriptors::flags_of;
use crate::callers::submissions::{Operation, RING_NAME, Submissions, of_aio, of_rings};
use crate::callers::syscall::{
    AIO_NAME, Memory, READS, maps, parts, registers_at_once, shared_mapping, stack,
};
use crate::looks::{self, numbers_in, target_of};
use crate::mountpoint::Connection;

/// How often the machine's pins are counted, in search of a moment without any.
const COUNTS_MAX: usize = 10;

/// See [`Callers::copies_under_way`](allmend_fuse::Callers::copies_under_way).
pub fn copies_under_way(connection: Connection, mappers: &[u32], which: Copies) -> Vec<FileBytes> {
    let threads = numbers_in("/proc").flat_map(|process| numbers_in(&format!("/proc/{process}/task")));
    let unseen = |thread| pinned_unseen(thread, connection, which);
    let (counted, uncounted): (Vec<u32>, Vec<u32>) =
        mappers.iter().partition(|thread| which == Copies::Likely && are_pins_counted(**thread, connection));
    let mut found = Vec::from_iter(counted.into_iter().flat_map(unseen));
    if !found.is_empty() && is_nothing_pinned() {
        found.clear();
    }
    found.extend(uncounted.into_iter().flat_map(unseen));
    found.extend(threads.filter_map(|thread| pinned_by_call(thread, connection)).flatten());
    found.extend(mappers.iter().filter_map(|thread| pinned_by_rings(*thread, connection)).flatten());
    found
}

/// Where reads by the program of `thread` may be going, of which only the source or only the buffer can be seen. Nothing
/// shows what AIO has been given, what a ring's entries were before, or the call of a thread that is running.
fn pinned_unseen(thread: u32, connection: Connection, which: Copies) -> Vec<FileBytes> {
    let in_rings = in_rings(thread).unwrap_or_default();
    let is_asynchronous =
        || in_rings.has_hidden || !in_rings.all.is_empty() || maps(thread).contains(AIO_NAME);
    if direct_sources(thread, connection).next().is_some() && (which == Copies::Possible || is_asynchronous())
    {
        return mapped_at(std::slice::from_ref(&(0..u64::MAX)), thread, connection);
    }
    targets_of(in_rings, |fd| fd.is_none(), thread, connection)
}

/// The descriptors through which `thread` can read directly from another file system.
fn direct_sources(thread: u32, connection: Connection) -> impl Iterator<Item = i32> {
    let all = numbers_in(&format!("/proc/{thread}/fd")).map(|fd| fd as i32);
    all.filter(move |fd| reads_directly(thread, *fd) && !is_on(connection, thread, *fd))
}

/// Only reads from a block device are sure to show in the machine's counts. NFS and CephFS take plain references to pages.
fn are_pins_counted(thread: u32, connection: Connection) -> bool {
    let is_device = |it: &Statx| FileType::from_raw_mode(it.stx_mode.into()) == FileType::BlockDevice;
    direct_sources(thread, connection)
        .all(|fd| attributes_of(thread, fd).is_some_and(|it| it.stx_dev_major != 0 || is_device(&it)))
}

/// Each processor keeps a part of the two counts. So they are gathered, and prove something only if they then stand still.
fn is_nothing_pinned() -> bool {
    let counts = || {
        // Only root may ask for that. The kernel does it each second in any case.
        drop(fs::read("/proc/sys/vm/stat_refresh"));
        let all = fs::read_to_string("/proc/vmstat").ok()?;
        let count = |name| all.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok());
        count("nr_foll_pin_acquired ").zip(count("nr_foll_pin_released "))
    };
    (0..COUNTS_MAX).any(|_| counts().is_some_and(|first| first.0 == first.1 && counts() == Some(first)))
}

fn pinned_by_rings(thread: u32, connection: Connection) -> Option<Vec<FileBytes>> {
    Some(unheard_targets_of(in_rings(thread)?, thread, connection))
}

/// A ring that is at work also shows reads that have ended.
fn in_rings(thread: u32) -> Option<Submissions> {
    // Unlike its mappings, its descriptors can be read without waiting for any request.
    let is_ring =
        |fd| target_of(format!("/proc/{thread}/fd/{fd}")).is_some_and(|it| it.as_os_str() == RING_NAME);
    numbers_in(&format!("/proc/{thread}/fd")).any(is_ring).then_some(())?;
    of_rings(thread, false, &Memory::of(thread))
}

fn unheard_targets_of(given: Submissions, thread: u32, connection: Connection) -> Vec<FileBytes> {
    targets_of(given, |fd| fd.is_some_and(|fd| pins_unheard(thread, fd, connection)), thread, connection)
}

/// The mapped buffers of those reads whose descriptor `counts`.
fn targets_of(
    given: Submissions,
    counts: impl Fn(Option<i32>) -> bool,
    thread: u32,
    connection: Connection,
) -> Vec<FileBytes> {
    let reads =
        Vec::from_iter(given.all.iter().filter(|it| it.operation == Operation::Read && counts(it.fd)));
    if reads.is_empty() {
        return Vec::new();
    }
    let memory = Memory::of(thread);
    mapped_at(&Vec::from_iter(reads.iter().flat_map(|it| it.segments(&memory))), thread, connection)
}

fn pinned_by_call(thread: u32, connection: Connection) -> Option<Vec<FileBytes>> {
    let (owner, is_scattered, address, count) = match registers_at_once(thread)? {
        (libc::SYS_process_vm_writev, [pid, _, _, address, count, _]) => (pid as u32, true, address, count),
        (libc::SYS_io_submit, [_, count, address, ..]) => {
            return Some(unheard_targets_of(
                of_aio(&Memory::of(thread), count, address)?,
                thread,
                connection,
            ));
        }
        (number, [fd, address, count, ..])
            if READS.contains(&number) && pins_unheard(thread, fd as i32, connection) =>
        {
            (thread, !matches!(number, libc::SYS_read | libc::SYS_pread64), address, count)
        }
        _ => return None,
    };
    Some(mapped_at(&Memory::of(thread).buffer(is_scattered, address, count), owner, connection))
}

/// What `owner` has mapped for stores at these `addresses`.
fn mapped_at(addresses: &[Range<u64>], owner: u32, connection: Connection) -> Vec<FileBytes> {
    let mappings = Vec::from_iter(maps(owner).lines().filter_map(|line| shared_mapping(line, connection)));
    let found = parts(addresses, &mappings, 0..u64::MAX);
    found.iter().map(|part| (part.ino, part.offset..part.offset + part.bytes.len() as u64)).collect()
}

/// A read through a page cache pins nothing, and the node hears of one from its own mount.
fn pins_unheard(thread: u32, fd: i32, connection: Connection) -> bool {
    (reads_directly(thread, fd) || stack(thread).is_some_and(|it| it.contains("fuse_direct_io")))
        && !is_on(connection, thread, fd)
}

fn reads_directly(thread: u32, fd: i32) -> bool {
    flags_of(thread, fd).is_some_and(|it| it as i32 & (libc::O_DIRECT | libc::O_WRONLY) == libc::O_DIRECT)
}

fn is_on(connection: Connection, thread: u32, fd: i32) -> bool {
    attributes_of(thread, fd).is_some_and(|it| Connection::of(&it) == connection)
}

fn attributes_of(thread: u32, fd: i32) -> Option<Statx> {
    looks::attributes_of(format!("/proc/{thread}/fd/{fd}"))
}

#[cfg(test)]
mod tests {
    use rustix::fs::{AtFlags, MemfdFlags, OFlags, StatxFlags, fcntl_setfl, ftruncate, memfd_create, statx};
    use rustix::mm::{MapFlags, ProtFlags, mmap};

    use super::*;

    /// A pipe stands in for NFS: it takes `O_DIRECT`, and lies on no block device.
    #[test]
    #[allow(unsafe_code)]
    fn the_counts_of_pins_clear_no_program_that_may_be_reading_from_a_network() {
        let (target, (source, _inlet)) =
            (memfd_create("target", MemfdFlags::CLOEXEC).unwrap(), std::io::pipe().unwrap());
        ftruncate(&target, 1).unwrap();
        // SAFETY: the kernel chooses the address, and writes one number.
        unsafe {
            mmap(std::ptr::null_mut(), 1, ProtFlags::WRITE, MapFlags::SHARED, &target, 0).unwrap();
            assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &mut 0u64), 0);
        }
        let seen = statx(&target, c"", AtFlags::EMPTY_PATH, StatxFlags::INO).unwrap();
        let is_aimed_at = || {
            let found = copies_under_way(Connection::of(&seen), &[std::process::id()], Copies::Likely);
            found.iter().any(|it| it.0 == seen.stx_ino)
        };
        assert!(!is_aimed_at());
        fcntl_setfl(&source, OFlags::DIRECT).unwrap();
        assert!(is_aimed_at());
    }
}
