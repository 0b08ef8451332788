//! What a `WRITE` or a truncate leaves out of the call that it belongs to. It is found as in [`callers`](crate::callers::syscall).

use std::ops::Range;
use std::time::Duration;

use allmend_env::timeout;
use allmend_fuse::protocol::abi::TRANSFER_BYTES_MAX;
use allmend_fuse::{Place, Transfer, Write, WriteCall};

use crate::callers::dialects::FOREIGN;
use crate::callers::procfs::is_ring_worker;
use crate::callers::submissions::{Operation, Submission, Submissions};
use crate::callers::syscall::{
    Call, Descriptors, Memory, hex, is_worker, maps, registers, registers_of_waiter, stack, submissions,
};
use crate::looks::read;
use crate::mountpoint::Connection;
use crate::threads::spawn_blocking;

/// See [`Callers::write_call`](allmend_fuse::Callers::write_call).
pub fn write_call(write: &Write, needs_place: bool, connection: Connection) -> WriteCall {
    let call = if write.is_answered { registers(write.thread) } else { registers_of_waiter(write.thread) };
    let memory = Memory::of(write.thread);
    // None of these is written ahead, so none leaves its descriptor's next request in doubt.
    let placed = |place| WriteCall { may_go_on: false, ..WriteCall::at(place) };
    let (segments, flags) = match call {
        Some((libc::SYS_write | libc::SYS_pwrite64, [_, address, count, ..])) => {
            (memory.buffer(false, address, count), 0)
        }
        Some((
            number @ (libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2),
            [_, address, count, .., flags],
        )) => {
            (memory.buffer(true, address, count), if number == libc::SYS_pwritev2 { flags as u32 } else { 0 })
        }
        Some((libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range, _)) => {
            return placed(place_by(write, 0));
        }
        Some((FOREIGN, _)) if !write.is_appender => return placed(Place::Doubtful),
        _ if write.is_answered => return WriteCall::at(Place::Unknown),
        _ => {
            let Some(seen) = submissions(write.thread, call, &memory) else {
                return WriteCall::at(Place::Unknown);
            };
            let entries = writes_among(write, &seen);
            let place = if needs_place {
                place_among(write, &entries, seen.has_hidden, &memory)
            } else {
                Place::Unknown
            };
            return WriteCall { is_scattered: is_scattered_among(write, &entries, &memory), ..placed(place) };
        }
    };
    let is_short = total(&segments) <= TRANSFER_BYTES_MAX as u64;
    let mut before_last = if is_short { request_lengths(&segments, write.cut_at_pages) } else { Vec::new() };
    before_last.pop();
    let is_first = before_last.first() == Some(&write.data.len());
    let length = if is_first { total(&segments).min(room_for(write)) } else { 0 };
    let bytes_to_come = length.saturating_sub(write.data.len() as u64);
    let is_wanted =
        bytes_to_come > 0 && !write.is_answered && can_be_fetched(write.thread, &segments, connection);
    let mut whole =
        is_wanted.then(|| memory.gather(&segments)).flatten().filter(|it| it.starts_with(&write.data));
    whole.iter_mut().for_each(|it| it.truncate(length as usize));
    WriteCall {
        place: place_by(write, flags),
        bytes_to_come,
        whole: whole.map(Into::into),
        is_scattered: is_scattered(&segments, write.cut_at_pages)
            && room_for(write) > write.data.len() as u64,
        may_go_on: segments.is_empty() || before_last.contains(&write.data.len()),
        serial: before_last.first().and_then(|_| Some((write.thread, writes_finished(write.thread)?))),
    }
}

fn writes_finished(thread: u32) -> Option<u64> {
    let counts = String::from_utf8(read(thread, &format!("task/{thread}/io"))?).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("syscw:")?.trim().parse().ok())
}

/// See [`WriteCall::is_scattered`].
fn is_scattered(segments: &[Range<u64>], pages: Option<u16>) -> bool {
    total(segments) <= TRANSFER_BYTES_MAX as u64
        && matches!(request_lengths(segments, pages)[..], [first, _, ..]
            if first < TRANSFER_BYTES_MAX / 2 || pages.is_some_and(|it| segments.len() > it.into()))
}

/// Whether a scattered one of these `entries` begins with a request like `write`, and none is all of it.
fn is_scattered_among(write: &Write, entries: &[&Submission], memory: &Memory) -> bool {
    let (buffers, length) = (Vec::from_iter(entries.iter().map(|it| it.segments(memory))), write.data.len());
    buffers.iter().any(|it| {
        is_scattered(it, write.cut_at_pages) && request_lengths(it, write.cut_at_pages)[0] == length
    }) && buffers.iter().all(|it| total(it) != length as u64)
}

/// Whether these `segments` lie in no mapping of the mount with this `connection`, for which the node would wait for itself.
fn can_be_fetched(thread: u32, segments: &[Range<u64>], connection: Connection) -> bool {
    let our_device = format!("{:02x}:{:02x}", connection.major, connection.minor);
    let ours = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        let ((start, end), device) = (fields.next()?.split_once('-')?, fields.nth(2)?);
        (device == our_device).then_some(hex(start)?..hex(end)?)
    };
    let (maps, is_used) = (maps(thread), |it: Range<u64>| {
        segments.iter().any(|part| part.start.max(it.start) < part.end.min(it.end))
    });
    !maps.is_empty() && !maps.lines().filter_map(ours).any(is_used)
}

fn place_by(write: &Write, flags: u32) -> Place {
    let has = |flag| flags & flag as u32 != 0;
    if has(libc::RWF_APPEND) || write.is_appender && !has(libc::RWF_NOAPPEND) {
        Place::End
    } else {
        Place::Offset
    }
}

/// Those that may be writes to the file of `write`.
fn writes_among<'a>(write: &Write, seen: &'a Submissions) -> Vec<&'a Submission> {
    let mut descriptors = Descriptors::of(write.thread);
    let writes = seen.all.iter().filter(|it| it.operation == Operation::Write);
    writes
        .filter(|it| it.fd.and_then(|fd| descriptors.field(fd, "ino:")).is_none_or(|ino| ino == write.ino))
        .collect()
}

/// A write is moved to the end only if an append has its very bytes, and nothing else that could be it has.
fn place_among(write: &Write, entries: &[&Submission], has_hidden: bool, memory: &Memory) -> Place {
    let (appends, mut plain): (Vec<_>, Vec<_>) =
        entries.iter().copied().partition(|it| place_by(write, it.flags) == Place::End);
    let is_long = |it: &Submission| request_lengths(&it.segments(memory), write.cut_at_pages).len() > 1;
    let reaches = |it: &Submission, start| {
        write.offset.checked_sub(start).is_some_and(|skipped| skipped < total(&it.segments(memory)))
            && is_long(it)
    };
    plain.retain(|it| it.offset.is_none_or(|start| start == write.offset || reaches(it, start)));
    if write.is_appender && plain.is_empty() {
        return Place::End;
    }
    let fits = |it: &&Submission| {
        let segments = it.segments(memory);
        total(&segments) == write.data.len() as u64
            && memory.gather(&segments).is_some_and(|it| it == write.data)
            || is_long(it)
    };
    let has_no_append = appends.is_empty() && !has_hidden;
    match (appends.iter().any(fits), plain.iter().any(|it| has_no_append || fits(it))) {
        (true, false) => Place::End,
        (false, true) => Place::Offset,
        _ => Place::Doubtful,
    }
}

fn total(segments: &[Range<u64>]) -> u64 {
    segments.iter().fold(0, |sum, it| sum.saturating_add(it.end - it.start))
}

/// The requests that `fuse_direct_io` makes of a buffer, if each has so many places for `pages`. A segment takes one for
/// every page that it touches.
fn request_lengths(segments: &[Range<u64>], pages: Option<u16>) -> Vec<usize> {
    let page = rustix::param::page_size() as u64;
    let (mut lengths, mut places, mut room) = (Vec::new(), 0, 0);
    // The kernel cuts a call short at 2 GiB.
    let mut left = i32::MAX as u64 / page * page;
    for segment in segments {
        let mut start = segment.start;
        while start < segment.end && left > 0 {
            if places == 0 || room == 0 {
                lengths.push(0);
                (places, room) = (u64::from(pages.unwrap_or(u16::MAX)), TRANSFER_BYTES_MAX as u64);
            }
            let length = (segment.end - start).min(places * page - start % page).min(left).min(room);
            places -= (start % page + length).div_ceil(page);
            *lengths.last_mut().expect("one was pushed") += length as usize;
            (start, left, room) = (start + length, left - length, room - length);
        }
    }
    lengths
}

/// How much of its call the kernel will send, from `write` on. It stops at `RLIMIT_FSIZE` (`generic_write_check_limits`).
fn room_for(write: &Write) -> u64 {
    let limits = String::from_utf8(read(write.thread, "limits").unwrap_or_default()).unwrap_or_default();
    let limit = |line: &str| line.strip_prefix("Max file size")?.split_whitespace().next()?.parse().ok();
    limits.lines().find_map(limit).unwrap_or(u64::MAX).saturating_sub(write.offset)
}

/// See [`Callers::may_be_in_a_ring`](allmend_fuse::Callers::may_be_in_a_ring). So may any caller that cannot be traced.
pub fn may_be_in_a_ring(thread: u32) -> bool {
    let call = registers_of_waiter(thread);
    is_in_a_ring(thread, call) || call.is_none() && read(thread, "syscall").is_none()
}

fn is_in_a_ring(thread: u32, call: Option<Call>) -> bool {
    // Of a worker that may not be traced, only the name shows.
    call.map_or_else(|| is_ring_worker(thread) || is_worker(thread), |it| it.0 == libc::SYS_io_uring_enter)
}

/// See [`Callers::goes_by_position`](allmend_fuse::Callers::goes_by_position). A ring's request does not if an entry has
/// its offset and none lacks one, or if no descriptor of the file is at that offset. It does if only one without an offset fits.
pub fn goes_by_position(transfer: Transfer) -> Option<bool> {
    let Transfer { thread, ino, offset, is_write, is_append, is_in_doubt } = transfer;
    let (call, memory) = (registers_of_waiter(thread), Memory::of(thread));
    if !is_in_a_ring(thread, call) {
        return Some(is_in_doubt && !call.is_some_and(has_offset));
    }
    let seen =
        submissions(thread, call, &memory).unwrap_or(Submissions { has_hidden: true, ..Default::default() });
    let (operation, mut descriptors) =
        (if is_write { Operation::Write } else { Operation::Read }, Descriptors::of(thread));
    let (at_position, at_offsets): (Vec<_>, Vec<_>) = seen
        .all
        .iter()
        .filter(|it| {
            it.operation == operation && it.fd.is_none_or(|fd| descriptors.field(fd, "ino:") == Some(ino))
        })
        .partition(|it| it.offset.is_none());
    let begins_here = |it: &&Submission| it.offset == Some(offset);
    if !seen.has_hidden && at_position.is_empty() && at_offsets.iter().any(begins_here) {
        return Some(false);
    }
    // An append does not begin at the position.
    if at_position.iter().any(|it| is_append || it.flags & libc::RWF_APPEND as u32 != 0) {
        return None;
    }
    let all = descriptors.list().into_iter();
    let positions = Vec::from_iter(all.filter_map(|fd| {
        descriptors.field(fd, "ino:").filter(|it| *it == ino).and_then(|_| descriptors.field(fd, "pos:"))
    }));
    let covers = |it: &&Submission| {
        it.offset
            .and_then(|start| offset.checked_sub(start))
            .is_some_and(|before| before < total(&it.segments(&memory)))
    };
    let is_covered = || at_offsets.iter().any(covers);
    if positions.contains(&offset) {
        return (!at_position.is_empty() && !is_covered()).then_some(true);
    }
    // The position of a registered file may show nowhere.
    let may_be_unseen = at_position.iter().any(|it| it.fd.is_none()) || positions.is_empty() && !is_covered();
    (!may_be_unseen).then_some(false)
}

fn has_offset((number, [_, _, _, offset, ..]): Call) -> bool {
    use libc::{SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2};
    let takes_one =
        [SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2].contains(&number);
    number == libc::SYS_io_submit || takes_one && offset != u64::MAX
}

/// See [`Callers::asks_to_truncate`](allmend_fuse::Callers::asks_to_truncate).
pub async fn asks_to_truncate(thread: u32, size: u64, patience: Duration) -> Option<bool> {
    // The kernel's own truncate does not pass through the VFS.
    let look =
        move || (registers_of_waiter(thread), stack(thread).is_some_and(|it| it.contains("notify_change")));
    let call = match spawn_blocking(look).await.ok()? {
        (_, true) | (Some((libc::SYS_ftruncate, _)), _) => return Some(true),
        (Some((FOREIGN, _)), _) => return None,
        // A ring's own truncate is always left to a worker.
        (Some((libc::SYS_io_submit | libc::SYS_io_uring_enter, _)), _) => return Some(false),
        (call, _) => call,
    };
    let look = move || match submissions(thread, call, &Memory::of(thread)) {
        Some(Submissions { all, .. }) if call.is_none() => {
            let is_there =
                all.iter().any(|it| it.operation == Operation::Truncate && it.offset == Some(size));
            (!is_there).then_some(false)
        }
        // A ring does some of its work as its thread returns from any call.
        Some(_) => None,
        None => call.map(|_| true),
    };
    // An `mmap` can hold the program's memory while it waits for a write-back, which waits for this truncate.
    match timeout(patience, spawn_blocking(look)).await {
        Ok(asks) => asks.ok()?,
        Err(_) => call.is_none().then_some(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_ends_when_its_places_for_pages_are_used_up() {
        let page = rustix::param::page_size();
        let (lengths, most) = (|segments: &[_]| request_lengths(segments, Some(16)), 16 * page);
        assert_eq!(lengths(&[0..0, 0..most as u64]), [most]);
        assert_eq!(lengths(&[0..0, 1..most as u64 + 1]), [most - 1, 1]);
        let straddling = page as u64 - 1..page as u64 + 1;
        assert_eq!(lengths(&vec![straddling; 9]), [16, 2]);
    }

    #[test]
    fn under_the_limit_that_the_packages_set_only_its_length_cuts_a_write() {
        let setting = include_str!("../../../../packaging/sysctl.conf").lines().last().unwrap();
        let pages = setting.strip_prefix("-fs.fuse.max_pages_limit = ").unwrap().parse().unwrap();
        assert_eq!(pages, allmend_fuse::pages_for_any_write(4096));
        // The worst buffer: each segment lies across the edge of a page.
        let edge = rustix::param::page_size() as u64;
        let mut segments = vec![edge - 1..edge + 1; 1024];
        segments[0].end += TRANSFER_BYTES_MAX as u64 - total(&segments);
        assert_eq!(request_lengths(&segments, Some(pages)), [TRANSFER_BYTES_MAX]);
        segments[0].end += 1;
        assert_eq!(request_lengths(&segments, Some(pages)), [TRANSFER_BYTES_MAX, 1]);
    }
}
