//! The operations that a caller has handed to AIO or `io_uring`, which its registers do not show.
//!
//! They are read from its memory, and nothing there says which of them a request belongs to. A ring also holds those
//! that have long ended, and may have lost the one that is under way. So these are only candidates.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::callers::syscall::{Memory, hex, maps};
use crate::looks;

pub(super) const RING_NAME: &str = "anon_inode:[io_uring]";
/// `IORING_OFF_SQES`.
const ENTRIES_OFFSET: u64 = 0x1000_0000;
/// The size of an `iocb`, and of a ring's entry. A ring with entries of twice that shows some that make no sense.
const ENTRY_BYTES: usize = 64;
const BLOCKS_MAX: u64 = 1 << 16;

/// `IOSQE_FIXED_FILE`, `IOSQE_ASYNC` and `IOSQE_BUFFER_SELECT`.
const FIXED_FILE: u8 = 1;
const BY_WORKER: u8 = 1 << 4;
const BUFFER_SELECT: u8 = 1 << 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Read,
    Write,
    Truncate,
}

pub struct Submission {
    pub operation: Operation,
    /// `None` if the file is registered with the ring.
    pub fd: Option<i32>,
    /// `None` stands for the descriptor's position. A truncate has its size here.
    pub offset: Option<u64>,
    /// Those of `pwritev2`.
    pub flags: u32,
    /// False if the program may have reused its list of segments, or has left the choice of a buffer to the kernel.
    pub is_buffer_certain: bool,
    /// Whether a worker answers `EAGAIN` by trying again, and does not pass it to the program (`io_wq_submit_work`).
    pub is_repeated_by_worker: bool,
    is_scattered: bool,
    address: u64,
    count: u64,
}

impl Submission {
    /// The addresses of its buffer.
    pub fn segments(&self, memory: &Memory) -> Vec<Range<u64>> {
        memory.buffer(self.is_scattered, self.address, self.count)
    }
}

/// What can be seen of a caller's operations.
#[derive(Default)]
pub struct Submissions {
    pub all: Vec<Submission>,
    /// Those of rings that look idle. That proves nothing: a message or a multishot operation adds completions.
    pub ended: Vec<Submission>,
    /// Whether there may be more: too many to read, or in a ring that cannot be read.
    pub has_hidden: bool,
}

/// Those of an `io_submit` with this `count` and `address`.
pub fn of_aio(memory: &Memory, count: u64, address: u64) -> Option<Submissions> {
    let pointers = memory.words(address, count.min(BLOCKS_MAX) as usize)?;
    let all = pointers.into_iter().filter_map(|block| from_block(&memory.read(block, ENTRY_BYTES)?));
    Some(Submissions { all: all.collect(), has_hidden: count > BLOCKS_MAX, ..Default::default() })
}

/// Those in the rings of `thread`. `None` if it may not be looked at, or shows no sign of a ring.
///
/// One that `is_in_a_ring` has one even if none is mapped: it may be in the program's own memory, or have been closed.
pub fn of_rings(thread: u32, is_in_a_ring: bool, memory: &Memory) -> Option<Submissions> {
    let maps = maps(thread);
    let rings = Vec::from_iter(parts_at(&maps, ENTRIES_OFFSET));
    // A thread of the kernel's own has no maps.
    if maps.is_empty() || !memory.is_open() || rings.is_empty() && !is_in_a_ring {
        return None;
    }
    let mut found = Submissions { has_hidden: rings.is_empty(), ..Default::default() };
    let mut all_look_idle = true;
    for (ring, addresses) in rings {
        let read = |address, offset, length| {
            memory
                .read(address, length)
                .or_else(|| read_by_descriptor(thread, ring.parse().ok()?, offset, length))
        };
        let entries = read(addresses.start, ENTRIES_OFFSET, (addresses.end - addresses.start) as usize);
        let counters = parts_at(&maps, 0).find(|it| it.0 == ring).and_then(|it| read(it.1.start, 0, 16));
        let looks_idle = counters.is_some_and(|it| looks_idle(&it));
        let list = if looks_idle { &mut found.ended } else { &mut found.all };
        list.extend(entries.iter().flat_map(|it| it.chunks_exact(ENTRY_BYTES)).filter_map(from_entry));
        found.has_hidden |= entries.is_none() && !looks_idle;
        all_look_idle &= looks_idle;
    }
    if is_in_a_ring && all_look_idle {
        // One of them is not.
        found.all = std::mem::take(&mut found.ended);
    }
    Some(found)
}

/// Reads the part at `offset` of the ring with the inode `ino` by mapping it here. Before Linux 6.10 `/proc` shows none of it.
#[allow(unsafe_code)]
fn read_by_descriptor(thread: u32, ino: u64, offset: u64, length: usize) -> Option<Vec<u8>> {
    // Only a ring is asked for its attributes: any other file may be one of ours.
    let is_the_ring = |link: String| {
        looks::target_of(&link).is_some_and(|it| it.as_os_str() == RING_NAME)
            && looks::attributes_of(&link).is_some_and(|it| it.stx_ino == ino)
    };
    let list = format!("/proc/{thread}/fd");
    let number = looks::numbers_in(&list).find(|fd| is_the_ring(format!("{list}/{fd}")))?;
    let process = Pid::from_raw(crate::callers::procfs::process_of(thread)? as i32)?;
    // SAFETY: it closes what it opens, and uses nothing else.
    unsafe { looks::insist(|| copy_from_ring(process, number as i32, offset, length)) }
}

#[allow(unsafe_code)]
fn copy_from_ring(process: Pid, fd: i32, offset: u64, length: usize) -> std::io::Result<Vec<u8>> {
    let ring = pidfd_getfd(pidfd_open(process, PidfdFlags::empty())?, fd, PidfdGetfdFlags::empty())?;
    // The program may have given that number to another file meanwhile.
    if std::fs::read_link(format!("/proc/thread-self/fd/{}", ring.as_raw_fd()))?.as_os_str() != RING_NAME {
        return Err(std::io::ErrorKind::NotFound.into());
    }
    let copy = std::fs::File::from(rustix::fs::memfd_create("ring", rustix::fs::MemfdFlags::CLOEXEC)?);
    // SAFETY: the kernel chooses the address. Only it reads there, so a missing page gives an error and no signal.
    unsafe {
        let start = mmap(std::ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, &ring, offset)
            // The kernel says `ENOMEM` of a part that the ring lacks.
            .map_err(std::io::Error::other)?;
        libc::write(copy.as_raw_fd(), start, length);
        munmap(start, length)?;
    }
    let mut bytes = vec![0; length];
    copy.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

fn parts_at(maps: &str, offset: u64) -> impl Iterator<Item = (&str, Range<u64>)> {
    maps.lines().filter_map(move |line| ring_mapped_by(line, offset))
}

/// Whether a ring has completed as much as was submitted. `struct io_rings` begins with the head and tail of each queue.
fn looks_idle(counters: &[u8]) -> bool {
    let (submitted, completed) = (field::<4>(counters, 4), field(counters, 12));
    submitted == completed && submitted != [0; 4]
}

/// The inode of the ring whose part at `wanted` this line of `maps` shows, and the addresses of that.
fn ring_mapped_by(line: &str, wanted: u64) -> Option<(&str, Range<u64>)> {
    let [addresses, _, offset, _, ino, name] = Vec::from_iter(line.split_ascii_whitespace())[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    (name == RING_NAME && hex(offset)? == wanted).then_some((ino, hex(start)?..hex(end)?))
}

fn field<const N: usize>(entry: &[u8], at: usize) -> [u8; N] {
    entry[at..at + N].try_into().expect("it has that length")
}

/// Parses a `struct iocb`.
fn from_block(block: &[u8]) -> Option<Submission> {
    let (operation, is_scattered) = match u16::from_ne_bytes(field(block, 16)) {
        0 => (Operation::Read, false),
        1 => (Operation::Write, false),
        7 => (Operation::Read, true),
        8 => (Operation::Write, true),
        _ => return None,
    };
    Some(Submission {
        operation,
        fd: Some(i32::from_ne_bytes(field(block, 20))),
        offset: Some(u64::from_ne_bytes(field(block, 40))),
        flags: (u64::from_ne_bytes(field(block, 8)) >> 32) as u32,
        is_buffer_certain: true,
        is_repeated_by_worker: false,
        is_scattered,
        address: u64::from_ne_bytes(field(block, 24)),
        count: u64::from_ne_bytes(field(block, 32)),
    })
}

/// Parses a `struct io_uring_sqe`.
fn from_entry(entry: &[u8]) -> Option<Submission> {
    let (operation, is_scattered) = match entry[0] {
        4 | 22 => (Operation::Read, false),
        5 | 23 => (Operation::Write, false),
        1 | 60 => (Operation::Read, true),
        2 | 61 => (Operation::Write, true),
        55 => (Operation::Truncate, false),
        _ => return None,
    };
    Some(Submission {
        operation,
        fd: (entry[1] & FIXED_FILE == 0).then(|| i32::from_ne_bytes(field(entry, 4))),
        offset: Some(u64::from_ne_bytes(field(entry, 8))).filter(|offset| *offset != u64::MAX),
        flags: u32::from_ne_bytes(field(entry, 28)),
        is_buffer_certain: !is_scattered && entry[1] & BUFFER_SELECT == 0,
        is_repeated_by_worker: entry[1] & BY_WORKER != 0,
        is_scattered,
        address: u64::from_ne_bytes(field(entry, 16)),
        count: u32::from_ne_bytes(field(entry, 24)).into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn a_ring_is_read_through_its_descriptor() {
        // A `struct io_uring_params`.
        let mut layout = [0u32; 30];
        // SAFETY: the kernel stores only to `layout`.
        let ring = unsafe { libc::syscall(libc::SYS_io_uring_setup, 8, &raw mut layout) };
        if ring < 0 {
            return allmend_env::skipped("there is no io_uring here");
        }
        let ino = looks::attributes_of(format!("/proc/self/fd/{ring}")).unwrap().stx_ino;
        let (queues, place_of_its_size) =
            (read_by_descriptor(std::process::id(), ino, 0, 512).unwrap(), layout[13]);
        assert_eq!(u32::from_ne_bytes(field(&queues, place_of_its_size as usize)), 8);
        assert_eq!(read_by_descriptor(std::process::id(), ino, ENTRIES_OFFSET, 512), Some(vec![0; 512]));
    }
}
