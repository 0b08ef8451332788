//! What `/proc` shows of a caller's system call, where its request leaves out something that matters.
//!
//! The thread is asleep in that call until we answer. To read which it is takes the right to trace it.
//! Each of these blocks, as `procfs::state` does.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use crate::callers::dialects::{self, FOREIGN};
use crate::callers::kept::Kept;
use crate::callers::submissions::{self, Operation, Submission, Submissions};
use crate::looks::{self, Look, numbers_in, read, target_of};
use allmend_fuse::{Buffer, MappedPart};

use crate::mountpoint::Connection;

/// A thread that has sent its request may not have gone to sleep yet. One that has had this many ticks of a processor
/// since, which is a second, is not waiting for the reply.
const AWAKE_TICKS_MAX: u64 = 100;
const SLEEP_POLL: Duration = Duration::from_micros(100);

/// A buffer may be a mapping of a file system that does not answer, and must not keep the node from leaving.
const GATHER_MAX: Duration = Duration::from_secs(5);

/// From Linux 6.13.
const SYS_GETXATTRAT: libc::c_long = 464;

pub(super) const READS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];

/// `UIO_MAXIOV`.
const SEGMENTS_MAX: u64 = 1024;

static CALLS: Kept = Kept::new("syscall");

/// The number of a system call, and its arguments.
pub(crate) type Call = (libc::c_long, [u64; 6]);

/// The call that `thread` is in, in our own numbers (see [`dialects`]). `None` for a worker of `io_uring` too.
///
/// A ring also starts operations as its thread returns from any call, whose registers still show. That counts as
/// `io_uring_enter`, and so does the work of a ring's polling thread.
pub(crate) fn registers(thread: u32) -> Option<Call> {
    let call = bare_registers(thread)?;
    let is_working_for_a_ring = match stack(thread) {
        Some(stack) => stack.contains("io_issue_sqe") && !stack.contains("io_wq_"),
        None => call.is_some_and(|call| moves_no_files_bytes(thread, call)),
    };
    if is_working_for_a_ring { Some((libc::SYS_io_uring_enter, [0; 6])) } else { call }
}

/// The same without the look at its stack, which takes ten times as long. The outer `None` says that it keeps running.
pub(super) fn bare_registers(thread: u32) -> Option<Option<Call>> {
    Some(parse_registers(&call_line(thread)?).map(|(call, place)| dialects::translate(thread, call, place)))
}

/// The same if it sleeps already, and none of its memory need be read.
pub(super) fn registers_at_once(thread: u32) -> Option<Call> {
    let (call, place) = parse_registers(str::from_utf8(CALLS.read(thread, &mut [0; 256])?).ok()?)?;
    dialects::is_plainly_native(call, place).then_some(call)
}

/// [`registers`], for a thread that is waiting for our reply. It must go to sleep, however long it is kept from a processor, so
/// this never gives up.
pub(crate) fn registers_of_waiter(thread: u32) -> Option<Call> {
    while call_line(thread).is_none() {}
    registers(thread)
}

/// The registers of `thread`, taken for those of a 64-bit program. None of its memory is read, so this waits for no request.
pub(super) fn raw_registers(thread: u32) -> Option<Call> {
    Some(parse_registers(&call_line(thread)?)?.0)
}

/// Whether `call` reads or writes a pipe, a socket or the like, and so cannot have sent a request.
fn moves_no_files_bytes(thread: u32, (number, [fd, ..]): Call) -> bool {
    [libc::SYS_read, libc::SYS_readv, libc::SYS_write, libc::SYS_writev].contains(&number)
        && target_of(format!("/proc/{thread}/fd/{}", fd as i32)).is_some_and(|it| it.is_relative())
}

/// What `/proc` says of the call in which `thread` sleeps: nothing if it may not be looked at. `None` if it keeps running.
fn call_line(thread: u32) -> Option<String> {
    let line = || String::from_utf8_lossy(CALLS.read(thread, &mut [0; 256]).unwrap_or_default()).into_owned();
    once_asleep(line, || super::procfs::ticks_of(thread))
}

/// Polls `line` until its thread sleeps. Only the thread's own `ticks` end that, since it may be starved for any time.
fn once_asleep(mut line: impl FnMut() -> String, mut ticks: impl FnMut() -> Option<u64>) -> Option<String> {
    let mut first_ticks = None;
    for polls in 1u64.. {
        let line = line();
        if line.trim() != "running" {
            return Some(line);
        }
        if polls % 100 == 0
            && ticks().is_some_and(|it| it >= *first_ticks.get_or_insert(it) + AWAKE_TICKS_MAX)
        {
            break;
        }
        std::thread::sleep(SLEEP_POLL);
    }
    None
}

/// The kernel's functions in which `thread` sleeps. To read them takes `CAP_SYS_ADMIN` on the host.
pub(crate) fn stack(thread: u32) -> Option<String> {
    String::from_utf8(read(thread, "stack")?).ok()
}

/// Whether `thread` has no place in its program, as a worker of `io_uring` has none.
pub(crate) fn is_worker(thread: u32) -> bool {
    call_line(thread).is_some_and(|line| line.trim_end().ends_with(" 0x0"))
}

/// The call, and its place in the program.
pub(super) fn parse_registers(line: &str) -> Option<(Call, u64)> {
    let mut fields = line.split_ascii_whitespace();
    let number = fields.next()?.parse().ok()?;
    let words: Vec<_> = fields.map(hex).collect::<Option<_>>()?;
    // A worker has a copy of its maker's registers, but no place in the program.
    let [arguments @ .., _stack, place] = <[u64; 8]>::try_from(words).ok()?;
    (place != 0).then_some(((number, arguments), place))
}

pub(crate) fn hex(word: &str) -> Option<u64> {
    u64::from_str_radix(word.trim_start_matches("0x"), 16).ok()
}

/// The asynchronous operations that `thread` may be carrying out in `call`. `None` if there are none to be seen.
pub(crate) fn submissions(thread: u32, call: Option<Call>, memory: &Memory) -> Option<Submissions> {
    match call {
        Some((libc::SYS_io_submit, [_, count, address, ..])) => submissions::of_aio(memory, count, address),
        _ => submissions::of_rings(thread, call.is_none_or(|it| it.0 == libc::SYS_io_uring_enter), memory),
    }
}

/// See [`Callers::is_reading_xattr`](allmend_fuse::Callers::is_reading_xattr).
pub fn is_reading_xattr(thread: u32, name: &[u8]) -> Option<bool> {
    let address = match registers(thread)? {
        (libc::SYS_getxattr | libc::SYS_lgetxattr | libc::SYS_fgetxattr, [_, address, ..]) => address,
        (SYS_GETXATTRAT, [_, _, _, address, ..]) => address,
        (libc::SYS_io_uring_enter | FOREIGN, _) => return None,
        _ => return Some(false),
    };
    let bytes = looks::read_memory(thread, address, name.len() + 1)?;
    Some(bytes.strip_suffix(b"\0") == Some(name))
}

/// See [`Callers::may_wait_for_page`](allmend_fuse::Callers::may_wait_for_page). `wchan` names the function in which it sleeps, or says 0.
pub fn may_wait_for_page(thread: u32) -> bool {
    let place = read(thread, "wchan").and_then(|it| String::from_utf8(it).ok());
    place.is_none_or(|it| it == "0" || it.contains("folio") || it.contains("page")) && !has_gone_on(thread)
}

/// See [`Callers::has_gone_on`](allmend_fuse::Callers::has_gone_on): it sleeps outside FUSE, or on a page that it wants to use.
/// Without its stack, that shows only if it is outside any call. A ring's worker shows the same, but has no address in the program.
pub fn has_gone_on(thread: u32) -> bool {
    let clears = |stack: &str| stack.contains("truncate_") || stack.contains("invalidate_inode_pages");
    // The stack of a thread that runs meanwhile is empty or torn. One that is whole reaches down to its system call.
    let is_outside_fuse = |stack: &str| stack.contains("_sys_") && !stack.contains("fuse_");
    stack(thread).is_some_and(|it| (it.contains("folio_wait") || is_outside_fuse(&it)) && !clears(&it))
        || read(thread, "syscall").is_some_and(|line| line.starts_with(b"-1 ") && !line.ends_with(b" 0x0\n"))
}

/// The mappings of `thread`, without their paths: a user can have gigabytes of those.
pub(crate) fn maps(thread: u32) -> String {
    let without_path = |line: &[u8]| {
        let before_path = line.iter().position(|byte| *byte == b'/').unwrap_or(line.len());
        let name = if line[before_path.saturating_sub(1)..] == *AIO_NAME.as_bytes() { AIO_NAME } else { "" };
        format!("{}{name}\n", String::from_utf8_lossy(&line[..before_path]).trim_end())
    };
    looks::read_lines(format!("/proc/{thread}/maps"), without_path).unwrap_or_default()
}

/// How a context of AIO ends its line. That is the only path which [`maps`] keeps.
pub(super) const AIO_NAME: &str = " /[aio] (deleted)";

/// See [`Callers::buffer_of`](allmend_fuse::Callers::buffer_of).
pub fn buffer_of(
    thread: u32,
    connection: Connection,
    ino: u64,
    bytes: Range<u64>,
    may_repeat: bool,
) -> Buffer {
    let mappings = Vec::from_iter(maps(thread).lines().filter_map(|line| shared_mapping(line, connection)));
    if mappings.is_empty() {
        return Buffer::Elsewhere;
    }
    let (call, memory, mut descriptors) =
        (registers_of_waiter(thread), Memory::of(thread), Descriptors::of(thread));
    let Some((number, [fd, address, count, offset, ..])) = call.filter(|call| READS.contains(&call.0)) else {
        let Submissions { all, ended, has_hidden } = match call.map(|call| call.0) {
            Some(FOREIGN) => return Buffer::PerhapsMapped,
            Some(libc::SYS_io_uring_enter) if may_repeat => return Buffer::Repeatable,
            _ => submissions(thread, call, &memory).unwrap_or_default(),
        };
        let mut among =
            |all: &[_]| buffer_among(all, &memory, &mut descriptors, &mappings, ino, bytes.clone());
        if let Some((libc::SYS_io_submit, _)) = call {
            // These are the arguments of the call in which the thread is asleep.
            return if has_hidden { Buffer::PerhapsMapped } else { among(&all).unwrap_or(Buffer::Elsewhere) };
        }
        let candidates = if among(&all).is_some() { all } else { ended };
        // A ring's entry may have ended long ago, so nothing is written on its word.
        let may_be_mapped =
            |it: &Submission| !matches!(among(std::slice::from_ref(it)), None | Some(Buffer::Elsewhere));
        let suspects: Vec<_> = candidates.into_iter().filter(may_be_mapped).collect();
        return match () {
            () if suspects.is_empty() => Buffer::Elsewhere,
            () if may_repeat && suspects.iter().all(|it| it.is_repeated_by_worker) => Buffer::Repeatable,
            () => Buffer::PerhapsMapped,
        };
    };
    let segments = memory.buffer(!matches!(number, libc::SYS_read | libc::SYS_pread64), address, count);
    let mut field = |name| descriptors.field(fd as i32, name);
    // The descriptor's position moves only when the whole call ends.
    let has_offset = !matches!(number, libc::SYS_read | libc::SYS_readv) && offset != u64::MAX;
    let start = if has_offset { Some(offset) } else { field("pos:") };
    let is_source = field("ino:") == Some(ino);
    match start.filter(|start| *start <= bytes.start && is_source) {
        Some(start) => Buffer::Mapped(parts(&segments, &mappings, bytes.start - start..bytes.end - start)),
        // It has come through a file system that lies on ours.
        None if !parts(&segments, &mappings, 0..u64::MAX).is_empty() => Buffer::MappedSomewhere,
        None => Buffer::Elsewhere,
    }
}

/// The buffer is known if all the reads that could have asked for `bytes` agree on it. `None` if there is no such read.
fn buffer_among(
    all: &[Submission],
    memory: &Memory,
    descriptors: &mut Descriptors,
    mappings: &[Mapping],
    ino: u64,
    bytes: Range<u64>,
) -> Option<Buffer> {
    let (mut places, mut is_certain) = (Vec::new(), true);
    for read in all.iter().filter(|it| it.operation == Operation::Read) {
        let its_ino = read.fd.and_then(|fd| descriptors.field(fd, "ino:"));
        let start = read.offset.or_else(|| descriptors.field(read.fd?, "pos:")).unwrap_or(bytes.start);
        if its_ino.is_some_and(|it| it != ino) || start > bytes.start {
            continue;
        }
        let (segments, wanted) = (read.segments(memory), bytes.start - start..bytes.end - start);
        let length = segments.iter().fold(0u64, |sum, it| sum.saturating_add(it.end - it.start));
        if wanted.start == 0 && !read.is_buffer_certain || wanted.end <= length {
            // Several reads may be under way from one position.
            is_certain &= read.is_buffer_certain && its_ino.is_some() && read.offset.is_some();
            places.push(parts(&segments, mappings, wanted));
        }
    }
    places.dedup();
    Some(match places.len() {
        0 => return None,
        _ if places.iter().all(Vec::is_empty) => Buffer::Elsewhere,
        1 if is_certain => Buffer::Mapped(places.remove(0)),
        _ => Buffer::PerhapsMapped,
    })
}

/// A caller's memory.
pub(crate) struct Memory(u32, std::cell::OnceCell<Look<File>>);

impl Memory {
    pub fn of(thread: u32) -> Self {
        Self(thread, Default::default())
    }

    fn file(&self) -> &Look<File> {
        self.1.get_or_init(|| Look::of(File::open(format!("/proc/{}/mem", self.0))))
    }

    /// Whether the node may look at it.
    pub fn is_open(&self) -> bool {
        self.read(0, 0).is_some()
    }

    pub fn read(&self, address: u64, length: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length];
        let look = match self.file() {
            Look::Seen(file) => Look::of(file.read_exact_at(&mut bytes, address).map(|()| bytes)),
            Look::Gone => Look::Gone,
            Look::Failed(error) => Look::Failed(*error),
        };
        look.answer().unwrap_or_else(|_| looks::read_memory(self.0, address, length))
    }

    /// So many numbers of the size of its pointers.
    pub fn words(&self, address: u64, count: usize) -> Option<Vec<u64>> {
        if dialects::has_short_words(self.0) {
            let bytes = self.read(address, count * size_of::<u32>())?;
            return Some(bytes.as_chunks().0.iter().map(|word| u32::from_ne_bytes(*word).into()).collect());
        }
        let bytes = self.read(address, count * size_of::<usize>())?;
        Some(bytes.as_chunks().0.iter().map(|word| usize::from_ne_bytes(*word) as u64).collect())
    }

    /// The addresses of `count` bytes at `address`, or if it `is_scattered` of so many instances of `iovec` there.
    pub fn buffer(&self, is_scattered: bool, address: u64, count: u64) -> Vec<Range<u64>> {
        let words = match is_scattered {
            true => self.words(address, 2 * count.min(SEGMENTS_MAX) as usize).unwrap_or_default(),
            false => vec![address, count],
        };
        words.chunks(2).map(|pair| pair[0]..pair[0].saturating_add(pair[1])).collect()
    }

    /// The bytes in `segments`, which the caller has found to be few enough. Unlike `/proc`, this heeds `PROT_NONE`.
    pub fn gather(&self, segments: &[Range<u64>]) -> Option<Vec<u8>> {
        let (thread, segments, (done, gathered)) = (self.0, segments.to_vec(), std::sync::mpsc::channel());
        std::thread::Builder::new().spawn(move || done.send(copy_from(thread, &segments))).ok()?;
        gathered.recv_timeout(GATHER_MAX).ok()?
    }
}

#[allow(unsafe_code)]
fn copy_from(thread: u32, segments: &[Range<u64>]) -> Option<Vec<u8>> {
    let part = |it: &Range<u64>| libc::iovec { iov_base: it.start as _, iov_len: (it.end - it.start) as _ };
    let theirs: Vec<_> = segments.iter().map(part).collect();
    let mut bytes = vec![0u8; theirs.iter().map(|it| it.iov_len).sum()];
    let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    // SAFETY: the kernel stores only to `bytes`, and the other addresses are not ours.
    let count =
        unsafe { libc::process_vm_readv(thread as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0) };
    (count == bytes.len() as isize).then_some(bytes)
}

/// A caller's descriptors.
pub(crate) struct Descriptors(u32, HashMap<i32, String>);

impl Descriptors {
    pub fn of(thread: u32) -> Self {
        Self(thread, HashMap::new())
    }

    /// The numbers of them all.
    pub fn list(&self) -> Vec<i32> {
        numbers_in(&format!("/proc/{}/fd", self.0)).map(|fd| fd as i32).collect()
    }

    /// A number from the descriptor's `fdinfo`.
    pub fn field(&mut self, fd: i32, name: &str) -> Option<u64> {
        let info = || String::from_utf8(read(self.0, &format!("fdinfo/{fd}"))?).ok();
        let info = self.1.entry(fd).or_insert_with(|| info().unwrap_or_default());
        info.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok())
    }
}

/// A shared writable mapping of one of our files.
pub(super) struct Mapping {
    addresses: Range<u64>,
    ino: u64,
    offset: u64,
}

impl Mapping {
    /// The file's number and the offset that `address` stands for, if it lies here.
    pub fn place_of(&self, address: u64) -> Option<(u64, u64)> {
        let offset = || self.offset.saturating_add(address - self.addresses.start);
        self.addresses.contains(&address).then(|| (self.ino, offset()))
    }
}

pub(super) fn shared_mapping(line: &str, connection: Connection) -> Option<Mapping> {
    any_shared_mapping(line).and_then(|(device, mapping)| (device == connection).then_some(mapping))
}

fn any_shared_mapping(line: &str) -> Option<(Connection, Mapping)> {
    let mut fields = line.split_ascii_whitespace();
    let ((start, end), rights) = (fields.next()?.split_once('-')?, fields.next()?);
    let (offset, (major, minor), ino) = (fields.next()?, fields.next()?.split_once(':')?, fields.next()?);
    let mapping = Mapping { addresses: hex(start)?..hex(end)?, ino: ino.parse().ok()?, offset: hex(offset)? };
    let device = Connection { major: hex(major)? as u32, minor: hex(minor)? as u32 };
    (rights.contains('w') && rights.ends_with('s')).then_some((device, mapping))
}

/// Where the `wanted` bytes of a buffer that is made of `segments` lie in `mappings`.
pub(super) fn parts(segments: &[Range<u64>], mappings: &[Mapping], wanted: Range<u64>) -> Vec<MappedPart> {
    let (mut parts, mut before) = (Vec::new(), 0u64);
    for segment in segments {
        let address_of =
            |byte: u64| segment.start.saturating_add(byte.saturating_sub(before)).min(segment.end);
        for mapping in mappings {
            let start = address_of(wanted.start).max(mapping.addresses.start);
            let end = address_of(wanted.end).min(mapping.addresses.end);
            if start < end {
                let index = |address: u64| (before + (address - segment.start) - wanted.start) as usize;
                let offset = mapping.offset + (start - mapping.addresses.start);
                parts.push(MappedPart { bytes: index(start)..index(end), ino: mapping.ino, offset });
            }
        }
        before = before.saturating_add(segment.end - segment.start);
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_request_of_a_scattered_read_is_placed_in_its_mappings() {
        let lines = [
            "1000-3000 rw-s 00008000 00:2a 7 /a b",
            "3000-4000 rw-p 0 00:2a 7 /a",
            "9000-a000 rw-s 0 00:2b 7 /c",
        ];
        let mappings = Vec::from_iter(
            lines.iter().filter_map(|line| shared_mapping(line, Connection { major: 0, minor: 0x2a })),
        );
        let found = parts(&[0x9000..0x9100, 0x2f00..0x3100, 0x1000..0x2000], &mappings, 0x180..0x400);
        let part = |bytes, offset| MappedPart { bytes, ino: 7, offset };
        assert_eq!(found, [part(0..0x80, 0x9f80), part(0x180..0x280, 0x8000)]);
    }

    #[test]
    fn a_running_thread_is_waited_for_until_it_sleeps_or_has_had_its_processor() {
        let lines = || (0..1000).map(|_| "running".to_owned()).chain(["asleep".to_owned()]);
        let (mut starved, mut busy, mut ticks) = (lines(), lines(), (0..).step_by(50));
        assert_eq!(once_asleep(|| starved.next().unwrap(), || Some(7)).unwrap(), "asleep");
        assert_eq!(once_asleep(|| busy.next().unwrap(), || ticks.next()), None);
    }

    #[test]
    fn a_read_of_a_pipe_has_sent_no_request() {
        use std::os::fd::AsRawFd;
        let (pipe, file) = (std::io::pipe().unwrap().0, File::open("/proc/self/exe").unwrap());
        let is_innocent = |fd| moves_no_files_bytes(std::process::id(), (libc::SYS_read, [fd as u64; 6]));
        assert_eq!([pipe.as_raw_fd(), file.as_raw_fd(), -1].map(is_innocent), [true, false, false]);
    }

    #[test]
    fn a_worker_of_io_uring_is_in_no_call() {
        assert_eq!(
            parse_registers("17 0x3 0x1 0x2 0x0 0x0 0x0 0x7f 0x40\n"),
            Some(((17, [3, 1, 2, 0, 0, 0]), 0x40))
        );
        assert_eq!(parse_registers("17 0x3 0x1 0x2 0x0 0x0 0x0 0x0 0x0\n"), None);
        assert_eq!(parse_registers("-1 0x7f 0x40\n"), None);
    }
}
