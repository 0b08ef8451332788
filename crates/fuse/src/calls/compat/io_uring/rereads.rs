//! Reads by `io_uring` that the kernel continues at the wrong place.
//!
//! A ring goes on with a short read until it gets no more (`io_read`). But in Linux 6.18 and the releases around it
//! `fuse_direct_IO` does not move the read's position, so the rest is asked for at the offset where the read *began*.
//! Answered as asked, a read across a file's end would fill its buffer with the same bytes again and again.
//!
//! A ring polls the file before each try (`io_file_supports_nowait`), and again, for other events, when it will make
//! another (`io_arm_poll_handler`). So a `POLL` tells us that a thread's last read is unfinished, and its next try
//! is answered from where that one ended. Other reads can come between the two. A look at the caller tells those apart,
//! and is made only while a read is unfinished (`journal/bugs/a-ring-read-on-from-its-start.md`).
//!
//! A short write with `O_DIRECT` is continued in the same way, over its own first bytes. It is ended short instead.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;
use rustix::io::Errno;

use crate::calls::compat::io_uring::positions::{By, Run};
use crate::calls::handles::OpenFile;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::{PollIn, TransferIn};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// What a ring asks before a read, and when it will try that read again. Every other poll asks for `POLLHUP` too.
const BEFORE_A_TRY: u32 = libc::POLLIN as u32;
const BEFORE_ANOTHER: u32 = (libc::POLLIN | libc::POLLRDNORM | libc::POLLPRI | libc::POLLERR) as u32;
const BEFORE_ANOTHER_WRITE: u32 = (libc::POLLOUT | libc::POLLWRNORM | libc::POLLPRI | libc::POLLERR) as u32;
/// `DEFAULT_POLLMASK`.
const READY: u32 = (libc::POLLIN | libc::POLLRDNORM | libc::POLLOUT | libc::POLLWRNORM) as u32;

/// After 128 tries a worker takes the read over, unannounced (`APOLL_MAX_RETRY`). So it is ended short before that.
const TRIES_MAX: u32 = 100;

/// Each page gives a request at least one byte, so the kernel follows no shorter one with another in the same try.
const CUT_BYTES_MIN: u32 = 256;

/// How many of a thread's first reads after a takeover may be the rest of earlier ones.
const DOUBTED_MAX: u32 = 128;

/// The reads through one descriptor, by their threads.
#[derive(Default)]
pub struct Rereads {
    is_used_by_ring: Cell<bool>,
    /// Whether an earlier node has served it, and may have left reads unfinished.
    pub is_inherited: Cell<bool>,
    threads: RefCell<FxHashMap<u32, Reader>>,
    /// These three serve `calls/compat/io_uring/positions.rs`.
    pub read: Run,
    pub written: Run,
    pub has_warned: Cell<bool>,
}

#[derive(Default)]
struct Reader {
    last: Option<Progress>,
    /// In the order in which the kernel takes them up again.
    unfinished: VecDeque<Progress>,
    /// Whether it has begun another try, which has sent no `READ` so far. None comes if that begins at the file's end.
    is_silent: bool,
    /// Whether its last request was a write with `O_DIRECT`.
    has_written: bool,
    unfinished_writes: u32,
    /// How many of its requests have been looked at, since they might continue an earlier node's read.
    doubted: u32,
}

/// How far a read has come.
#[derive(Clone)]
struct Progress {
    /// From its first byte to the first that it has yet to get.
    offsets: RangeInclusive<u64>,
    tries: u32,
}

impl Reader {
    fn begin_try(&mut self, is_another: bool) {
        if std::mem::replace(&mut self.is_silent, is_another) {
            self.unfinished.pop_front();
        }
        self.last = None;
    }

    /// Notes a `READ` at `offset`. Returns the read that it continues, if it `is_another` try of one.
    fn begin_request(&mut self, offset: u64, is_another: bool) -> Option<Progress> {
        if std::mem::take(&mut self.is_silent) && !is_another {
            self.unfinished.pop_front();
        }
        let index = self.unfinished.iter().position(|it| is_another && it.offsets.contains(&offset))?;
        self.unfinished.remove(index)
    }

    /// Notes that a request has been given `length` bytes from `offset`.
    fn end_request(&mut self, continued: Option<Progress>, offset: u64, length: u64) {
        let before = continued.or(self.last.take().filter(|it| *it.offsets.end() == offset));
        let (start, tries) = before.map_or((offset, 0), |it| (*it.offsets.start(), it.tries));
        self.last = Some(Progress { offsets: start..=offset + length, tries });
    }

    fn expect_another_try(&mut self) {
        self.unfinished.extend(self.last.take().map(|it| Progress { tries: it.tries + 1, ..it }));
    }
}

impl Rereads {
    /// Whether a `READ` with these flags must be answered by [`Adapter::read_for_ring`]. A ring does not poll a
    /// descriptor with `O_NONBLOCK` before its first try.
    pub fn concern(&self, file_flags: u32) -> bool {
        self.is_used_by_ring.get() || file_flags & libc::O_NONBLOCK as u32 != 0
    }

    fn with<T>(&self, thread: u32, act: impl FnOnce(&mut Reader) -> T) -> T {
        act(self.threads.borrow_mut().entry(thread).or_default())
    }
}

impl Adapter {
    /// A regular file is always ready. After `ENOSYS` the kernel says so by itself.
    pub(in crate::calls) async fn poll(&self, request: &mut Request) -> Answer {
        if !self.cache.features.rereads_from_start {
            return Err(Errno::NOSYS);
        }
        let (PollIn { handle, events, .. }, thread) = (request.take()?, request.header.thread);
        let open = self.handle(handle)?;
        let rereads = &open.rereads;
        if events == BEFORE_A_TRY {
            rereads.is_used_by_ring.set(true);
            open.offer.take();
            let is_another = self.is_in_another_try(rereads, thread).await;
            rereads.with(thread, |reader| reader.begin_try(is_another));
        } else if events == BEFORE_ANOTHER {
            rereads.with(thread, Reader::expect_another_try);
        } else if events == BEFORE_ANOTHER_WRITE {
            rereads.with(thread, |it| it.unfinished_writes += u32::from(std::mem::take(&mut it.has_written)));
        }
        Ok(Reply::small([READY, 0]))
    }

    /// Must come before each write with `O_DIRECT`. The ring returns the count of its first try in place of the error.
    pub(in crate::calls) async fn refuse_rewrite(&self, rereads: &Rereads, thread: u32) -> Result<(), Errno> {
        let is_rewrite = rereads.with(thread, |it| it.unfinished_writes > 0)
            && self.cache.kernel.is_in_queued_try(thread).await;
        rereads.with(thread, |it| {
            it.has_written = !is_rewrite;
            it.unfinished_writes -= u32::from(is_rewrite);
        });
        if is_rewrite { Err(Errno::INTR) } else { Ok(()) }
    }

    /// Ends a read short if an earlier node has answered its first try, since nothing tells how far that came.
    pub(in crate::calls) async fn refuse_inherited_try(
        &self,
        rereads: &Rereads,
        thread: u32,
        offset: u64,
    ) -> Result<(), Errno> {
        let is_in_doubt = rereads.with(thread, |reader| {
            let is_early = reader.doubted < if rereads.is_used_by_ring.get() { DOUBTED_MAX } else { 1 };
            reader.doubted += u32::from(is_early);
            is_early && !reader.unfinished.iter().any(|it| it.offsets.contains(&offset))
        });
        let kernel = &self.cache.kernel;
        let is_another = is_in_doubt
            && kernel.is_within(thread, "io_issue_sqe").await
            && kernel.is_in_queued_try(thread).await;
        if is_another { Err(Errno::INTR) } else { Ok(()) }
    }

    async fn is_in_another_try(&self, rereads: &Rereads, thread: u32) -> bool {
        rereads.with(thread, |reader| !reader.unfinished.is_empty())
            && self.cache.kernel.is_in_queued_try(thread).await
    }

    /// Answers what is `asked` by having `read` fetch so many bytes from the place that is meant.
    pub(in crate::calls) async fn read_for_ring(
        &self,
        open: &OpenFile,
        thread: u32,
        asked: TransferIn,
        read: impl AsyncFnOnce(u64, u32) -> Answer,
    ) -> Answer {
        let rereads = &open.rereads;
        let is_another = self.is_in_another_try(rereads, thread).await;
        let continued = rereads.with(thread, |reader| reader.begin_request(asked.offset, is_another));
        let by = match continued {
            None => {
                self.refuse_if_by_position(open, (thread, true), (asked.offset, asked.size), false).await?
            }
            Some(_) => By::Ring,
        };
        let offset = continued.as_ref().map_or(asked.offset, |it| *it.offsets.end());
        let answer = if offset == asked.offset {
            read(offset, asked.size).await
        } else if continued.as_ref().is_some_and(|it| it.tries >= TRIES_MAX) {
            // The ring returns the count of the earlier tries in its place (`io_fixup_rw_res`).
            Err(Errno::INTR)
        } else {
            // A further request of this try could not be told from a new call. After a short answer there is none.
            read(offset, asked.size - u32::from(asked.size >= CUT_BYTES_MIN)).await
        };
        let length = match &answer {
            Ok(Reply::Data(data)) => data.len(),
            Ok(Reply::Pieces(pieces)) => pieces.iter().map(|it| it.len()).sum(),
            Ok(_) => unreachable!("a read is answered with bytes"),
            Err(_) => 0,
        };
        if length > 0 {
            rereads.read.note(offset, length as u64, by);
        }
        rereads.with(thread, |reader| reader.end_request(continued, offset, length as u64));
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One try of one request, which gets `length` bytes. Returns where they come from.
    fn try_read(reader: &mut Reader, offset: u64, length: u64, is_another: bool) -> u64 {
        reader.begin_try(is_another);
        let continued = reader.begin_request(offset, is_another);
        let from = continued.as_ref().map_or(offset, |it| *it.offsets.end());
        reader.end_request(continued, from, length);
        from
    }

    #[test]
    fn short_reads_go_on_where_they_ended_though_others_come_between() {
        let reader = &mut Reader::default();
        for (offset, length) in [(0, 100), (50, 20)] {
            assert_eq!(try_read(reader, offset, length, false), offset);
            reader.expect_another_try();
        }
        assert_eq!(try_read(reader, 0, 10, false), 0);
        assert_eq!(try_read(reader, 0, 5, true), 100);
        reader.expect_another_try();
        assert_eq!(try_read(reader, 50, 0, true), 70);
        assert_eq!(try_read(reader, 0, 0, true), 105);
        assert!(reader.unfinished.is_empty());
    }

    #[test]
    fn a_mended_kernels_try_at_the_end_of_the_file_ends_the_read_without_a_request() {
        let reader = &mut Reader::default();
        try_read(reader, 0, 100, false);
        reader.expect_another_try();
        reader.begin_try(true);
        assert_eq!(try_read(reader, 0, 100, true), 0);
    }
}
