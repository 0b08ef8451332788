//! What `/proc` shows of a caller's system call, where its request leaves out something that matters.
//!
//! The thread is asleep in that call until we answer. To read which it is takes the right to trace it, which root has,
//! and an ordinary user may lack even for his own processes. Each of these blocks, as `procfs::state` does.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use super::procfs::read;
use super::{Buffer, MappedPart, SystemCall};

/// A thread that has sent its request may not have gone to sleep yet. It is given this many times [`SLEEP_POLL`].
const SLEEP_POLLS_MAX: u32 = 50_000;
const SLEEP_POLL: Duration = Duration::from_micros(100);

/// From Linux 6.13.
const SYS_GETXATTRAT: libc::c_long = 464;

/// `UIO_MAXIOV`.
const SEGMENTS_MAX: u64 = 1024;

/// The number of the call that `thread` is in, and its arguments. `None` for a worker of `io_uring` too.
fn registers(thread: u32) -> Option<(libc::c_long, [u64; 6])> {
    for _ in 0..SLEEP_POLLS_MAX {
        let line = String::from_utf8(read(thread, "syscall")?).ok()?;
        if line.trim() != "running" {
            return parse_registers(&line);
        }
        std::thread::sleep(SLEEP_POLL);
    }
    None
}

fn parse_registers(line: &str) -> Option<(libc::c_long, [u64; 6])> {
    let mut fields = line.split_ascii_whitespace();
    let number = fields.next()?.parse().ok()?;
    let words: Vec<_> = fields.map(hex).collect::<Option<_>>()?;
    // A worker has a copy of its maker's registers, but no place in the program.
    let [arguments @ .., _stack, place] = <[u64; 8]>::try_from(words).ok()?;
    (place != 0).then_some((number, arguments))
}

fn hex(word: &str) -> Option<u64> {
    u64::from_str_radix(word.trim_start_matches("0x"), 16).ok()
}

/// See [`Kernel::system_call`](super::Kernel::system_call).
pub fn system_call(thread: u32) -> SystemCall {
    match registers(thread) {
        Some((libc::SYS_pwritev2, [.., flags])) if flags & libc::RWF_APPEND as u64 != 0 => SystemCall::Append,
        Some((libc::SYS_pwritev2, [.., flags])) if flags & libc::RWF_NOAPPEND as u64 != 0 => {
            SystemCall::NoAppend
        }
        Some((libc::SYS_io_submit, _)) => SystemCall::Submit,
        Some((libc::SYS_io_uring_enter, _)) | None => SystemCall::Unknown,
        Some(_) => SystemCall::Other,
    }
}

/// See [`Kernel::is_reading_xattr`](super::Kernel::is_reading_xattr).
pub fn is_reading_xattr(thread: u32, name: &[u8]) -> Option<bool> {
    let address = match registers(thread)? {
        (libc::SYS_getxattr | libc::SYS_lgetxattr | libc::SYS_fgetxattr, [_, address, ..]) => address,
        (SYS_GETXATTRAT, [_, _, _, address, ..]) => address,
        (libc::SYS_io_uring_enter, _) => return None,
        _ => return Some(false),
    };
    let mut bytes = vec![0; name.len() + 1];
    File::open(format!("/proc/{thread}/mem")).and_then(|it| it.read_exact_at(&mut bytes, address)).ok()?;
    Some(bytes.strip_suffix(b"\0") == Some(name))
}

/// See [`Kernel::buffer_of`](super::Kernel::buffer_of).
pub fn buffer_of(thread: u32, connection: u32, ino: u64, bytes: Range<u64>) -> Buffer {
    let Some((number, [fd, address, count, offset, ..])) = registers(thread) else {
        return Buffer::Elsewhere;
    };
    let segments = match number {
        libc::SYS_read | libc::SYS_pread64 => {
            std::iter::once(address..address.saturating_add(count)).collect()
        }
        libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => segments(thread, address, count),
        _ => return Buffer::Elsewhere,
    };
    let maps = std::fs::read(format!("/proc/{thread}/maps")).unwrap_or_default();
    let mappings: Vec<_> =
        String::from_utf8_lossy(&maps).lines().filter_map(|line| shared_mapping(line, connection)).collect();
    let info = String::from_utf8(read(thread, &format!("fdinfo/{}", fd as i32)).unwrap_or_default());
    let field = |name| info.as_ref().ok()?.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok());
    // The descriptor's position moves only when the whole call ends.
    let has_offset = !matches!(number, libc::SYS_read | libc::SYS_readv) && offset != u64::MAX;
    let start = if has_offset { Some(offset) } else { field("pos:") };
    match start.filter(|start| *start <= bytes.start && field("ino:") == Some(ino)) {
        Some(start) => Buffer::Mapped(parts(&segments, &mappings, bytes.start - start..bytes.end - start)),
        // It has come through a file system that lies on ours.
        None if !parts(&segments, &mappings, 0..u64::MAX).is_empty() => Buffer::MappedSomewhere,
        None => Buffer::Elsewhere,
    }
}

/// The `count` instances of `iovec` at `address`.
fn segments(thread: u32, address: u64, count: u64) -> Vec<Range<u64>> {
    let mut bytes = vec![0; count.min(SEGMENTS_MAX) as usize * size_of::<libc::iovec>()];
    if File::open(format!("/proc/{thread}/mem")).and_then(|it| it.read_exact_at(&mut bytes, address)).is_err()
    {
        return Vec::new();
    }
    let words: Vec<_> = bytes.as_chunks().0.iter().map(|word| usize::from_ne_bytes(*word) as u64).collect();
    words.chunks(2).map(|pair| pair[0]..pair[0].saturating_add(pair[1])).collect()
}

/// A shared writable mapping of one of our files.
struct Mapping {
    addresses: Range<u64>,
    ino: u64,
    offset: u64,
}

fn shared_mapping(line: &str, connection: u32) -> Option<Mapping> {
    let mut fields = line.split_ascii_whitespace();
    let ((start, end), rights) = (fields.next()?.split_once('-')?, fields.next()?);
    let (offset, (major, minor), ino) = (fields.next()?, fields.next()?.split_once(':')?, fields.next()?);
    let is_ours = (hex(major)?, hex(minor)?) == (0, connection.into());
    let mapping = Mapping { addresses: hex(start)?..hex(end)?, ino: ino.parse().ok()?, offset: hex(offset)? };
    (is_ours && rights.contains('w') && rights.ends_with('s')).then_some(mapping)
}

/// Where the `wanted` bytes of a buffer that is made of `segments` lie in `mappings`.
fn parts(segments: &[Range<u64>], mappings: &[Mapping], wanted: Range<u64>) -> Vec<MappedPart> {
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
        let mappings = Vec::from_iter(lines.iter().filter_map(|line| shared_mapping(line, 0x2a)));
        let found = parts(&[0x9000..0x9100, 0x2f00..0x3100, 0x1000..0x2000], &mappings, 0x180..0x400);
        let part = |bytes, offset| MappedPart { bytes, ino: 7, offset };
        assert_eq!(found, [part(0..0x80, 0x9f80), part(0x180..0x280, 0x8000)]);
    }

    #[test]
    fn a_worker_of_io_uring_is_in_no_call() {
        assert_eq!(parse_registers("17 0x3 0x1 0x2 0x0 0x0 0x0 0x7f 0x40\n"), Some((17, [3, 1, 2, 0, 0, 0])));
        assert_eq!(parse_registers("17 0x3 0x1 0x2 0x0 0x0 0x0 0x0 0x0\n"), None);
        assert_eq!(parse_registers("-1 0x7f 0x40\n"), None);
    }
}
