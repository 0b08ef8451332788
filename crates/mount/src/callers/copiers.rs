//! Finding the calls that have pinned pages of a mount, and of which it has had no request.

use std::fs;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::callers::descriptors::flags_of;
use crate::callers::syscall::{Memory, READS, maps, parts, registers_at_once, shared_mapping, stack};
use crate::mountpoint::Connection;

/// See [`Kernel::files_being_copied_into`](allmend_fuse::Kernel::files_being_copied_into).
pub fn files_being_copied_into(connection: Connection) -> Vec<u64> {
    let threads = numbers_in("/proc".into()).flat_map(|process| numbers_in(format!("/proc/{process}/task")));
    threads.filter_map(|thread| files_pinned_by(thread, connection)).flatten().collect()
}

fn numbers_in(directory: String) -> impl Iterator<Item = u32> {
    fs::read_dir(directory).into_iter().flatten().filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok())
}

fn files_pinned_by(thread: u32, connection: Connection) -> Option<Vec<u64>> {
    let (owner, is_scattered, address, count) = match registers_at_once(thread)? {
        (libc::SYS_process_vm_writev, [pid, _, _, address, count, _]) => (pid as u32, true, address, count),
        (number, [fd, address, count, ..])
            if READS.contains(&number) && pins_unheard(thread, fd as i32, connection) =>
        {
            (thread, !matches!(number, libc::SYS_read | libc::SYS_pread64), address, count)
        }
        _ => return None,
    };
    let mappings = Vec::from_iter(maps(owner).lines().filter_map(|line| shared_mapping(line, connection)));
    let segments = Memory::of(thread).buffer(is_scattered, address, count);
    Some(parts(&segments, &mappings, 0..u64::MAX).iter().map(|part| part.ino).collect())
}

/// A read through a page cache pins nothing, and the node hears of one from its own mount.
fn pins_unheard(thread: u32, fd: i32, connection: Connection) -> bool {
    let has_o_direct = flags_of(thread, fd).is_some_and(|it| it & libc::O_DIRECT as u64 != 0);
    let source =
        || statx(CWD, format!("/proc/{thread}/fd/{fd}"), AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
    (has_o_direct || stack(thread).is_some_and(|it| it.contains("fuse_direct_io")))
        && !source().is_ok_and(|it| Connection::of(&it) == connection)
}
