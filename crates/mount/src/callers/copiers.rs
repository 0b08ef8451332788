//! Finding the calls that have pinned pages of a mount, and of which it has had no request.

use std::fs;
use std::ops::Range;

use allmend_fuse::FileBytes;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::callers::descriptors::flags_of;
use crate::callers::procfs::numbers_in;
use crate::callers::submissions::{Operation, RING_NAME, of_rings};
use crate::callers::syscall::{Memory, READS, maps, parts, registers_at_once, shared_mapping, stack};
use crate::mountpoint::Connection;

/// See [`Kernel::copies_under_way`](allmend_fuse::Kernel::copies_under_way).
pub fn copies_under_way(connection: Connection, ring_users: &[u32]) -> Vec<FileBytes> {
    let threads = numbers_in("/proc").flat_map(|process| numbers_in(&format!("/proc/{process}/task")));
    let by_rings = ring_users.iter().filter_map(|thread| pinned_by_rings(*thread, connection));
    threads.filter_map(|thread| pinned_by_call(thread, connection)).chain(by_rings).flatten().collect()
}

/// A ring that is at work also shows reads that have ended.
fn pinned_by_rings(thread: u32, connection: Connection) -> Option<Vec<FileBytes>> {
    // Unlike its mappings, its descriptors can be read without waiting for any request.
    let is_ring =
        |fd| fs::read_link(format!("/proc/{thread}/fd/{fd}")).is_ok_and(|it| it.as_os_str() == RING_NAME);
    numbers_in(&format!("/proc/{thread}/fd")).any(is_ring).then_some(())?;
    let memory = Memory::of(thread);
    let mut reads = of_rings(thread, false, &memory)?.all;
    reads.retain(|it| {
        it.operation == Operation::Read && it.fd.is_some_and(|fd| pins_unheard(thread, fd, connection))
    });
    Some(mapped_at(&Vec::from_iter(reads.iter().flat_map(|it| it.segments(&memory))), thread, connection))
}

fn pinned_by_call(thread: u32, connection: Connection) -> Option<Vec<FileBytes>> {
    let (owner, is_scattered, address, count) = match registers_at_once(thread)? {
        (libc::SYS_process_vm_writev, [pid, _, _, address, count, _]) => (pid as u32, true, address, count),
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
    let has_o_direct = flags_of(thread, fd).is_some_and(|it| it & libc::O_DIRECT as u64 != 0);
    let source =
        || statx(CWD, format!("/proc/{thread}/fd/{fd}"), AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
    (has_o_direct || stack(thread).is_some_and(|it| it.contains("fuse_direct_io")))
        && !source().is_ok_and(|it| Connection::of(&it) == connection)
}
