//! Reads past the page cache that the kernel cuts into several requests (`fuse_direct_io`).
//!
//! **The file stays locked from one piece to the next,** so the call sees all of a write or none. A request does not say that more
//! will follow, but its length nearly always does: [`READ_BYTES_MAX`] is one that programs do not ask for, and so is what is left of
//! the last page when a request has run out of pages. Where the kernel allows just 256, whole pages are in doubt. So are
//! shorter requests, since each segment of a `readv` can waste two pages.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, reached, sleep, spawn};
use allmend_fs::ReadLock;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::compat::io_uring::Asked;
use super::dispatch::meters::bytes_in;
use super::{Adapter, errno};
use crate::protocol::abi::{READ_BYTES_MAX, TransferIn};

/// How long the lock is kept for the next piece, and how long if the call may have ended.
const GAP_MAX: Duration = Duration::from_secs(1);
const GAP_IN_DOUBT_MAX: Duration = Duration::from_millis(100);

/// Writers get their turn after so many pieces that may each have been a call. Otherwise a scan would keep them out to its end.
const PIECES_IN_DOUBT_MAX: u32 = 32;

/// They get it after any run that has more pieces than a call of 2 GiB, which is the longest, or has stood still for this long in all.
const PIECES_MAX: u32 = 2049;
const IDLE_MAX: Duration = Duration::from_secs(3);

/// So much of a gap is the kernel's work on the buffer.
const GAP_USUAL: Duration = Duration::from_millis(2);

/// Where the kernel cuts reads.
#[derive(Clone, Copy)]
pub(super) struct Cuts {
    page_bytes: u64,
    /// The most that a request with all the pages that it can have is for, if it may run out of those first.
    bytes_of_all_pages: Option<u64>,
}

impl Cuts {
    /// Whether more may follow a request of this `size`. That holds for every piece of a call with under 64 segments.
    /// Of the shorter pieces, it takes those for whole calls that look like a program's usual reads.
    pub fn may_follow(self, size: u64) -> bool {
        let may_lack_pages = |all| size > all / 2 || size >= all / 8 && !size.is_multiple_of(self.page_bytes);
        size >= READ_BYTES_MAX as u64 || self.bytes_of_all_pages.is_some_and(may_lack_pages)
    }

    /// Whether more surely follows it, if it has come after `earlier` pieces.
    fn must_follow(self, size: u64, earlier: Option<Run>) -> bool {
        let unused = self.bytes_of_all_pages.and_then(|all| all.checked_sub(size));
        // One that ends within a page is a call's first piece, or else may be its last.
        size == READ_BYTES_MAX as u64
            || unused.is_some_and(|unused| match earlier {
                None => (1..self.page_bytes).contains(&unused),
                Some(run) => run.is_sure && unused == 0,
            })
    }
}

/// The calls that may go on, by thread.
#[derive(Default)]
pub(super) struct LongReads {
    calls: Rc<RefCell<FxHashMap<u32, Call>>>,
    serials: Cell<u64>,
}

struct Call {
    /// The descriptor and the offset of its next piece.
    next: (u64, u64),
    run: Run,
    lock: ReadLock,
    answered: Instant,
    serial: u64,
}

/// The requests of one thread that have followed each other through a file.
#[derive(Clone, Copy, Default)]
struct Run {
    pieces: u32,
    idle: Duration,
    /// Whether the last of them surely was not the end of its call.
    is_sure: bool,
}

impl LongReads {
    /// Notes that `thread` is in no read any more.
    pub fn end(&self, thread: u32) {
        let ended = self.calls.borrow_mut().remove(&thread);
        drop(ended);
    }

    pub fn go_on_through(&self, handle: u64) -> bool {
        self.calls.borrow().values().any(|call| call.next.0 == handle)
    }

    fn keep(&self, thread: u32, next: (u64, u64), run: Run, lock: ReadLock) {
        reached("a long read kept its lock");
        let (serial, calls) = (self.serials.replace(self.serials.get() + 1), self.calls.clone());
        calls.borrow_mut().insert(thread, Call { next, run, lock, answered: now(), serial });
        spawn(async move {
            sleep(if run.is_sure { GAP_MAX } else { GAP_IN_DOUBT_MAX }).await;
            let mut calls = calls.borrow_mut();
            if calls.get(&thread).is_some_and(|call| call.serial == serial) {
                calls.remove(&thread);
            }
        });
    }
}

impl Adapter {
    pub(super) fn cuts(&self) -> Cuts {
        let (page_bytes, pages) = (self.cache.kernel.page_bytes(), self.cache.features.cuts_writes_at_pages);
        Cuts { page_bytes, bytes_of_all_pages: pages.map(|pages| u64::from(pages) * page_bytes) }
    }

    /// Reads what was `asked`, from the same state of the file as the earlier pieces of its call.
    pub(super) async fn read_piece(&self, asked: Asked<'_>) -> Result<Vec<Bytes>, Errno> {
        let Asked { open, thread, transfer: TransferIn { handle, offset, size, .. }, .. } = asked;
        let (size, cuts) = (u64::from(size), self.cuts());
        let earlier =
            self.long_reads.calls.borrow_mut().remove(&thread).filter(|call| call.next == (handle, offset));
        let before = earlier.as_ref().map(|call| call.run);
        let gap = earlier.as_ref().map_or(Duration::ZERO, |call| call.answered.elapsed());
        let run = Run {
            pieces: before.unwrap_or_default().pieces + 1,
            idle: before.unwrap_or_default().idle + gap.saturating_sub(GAP_USUAL),
            is_sure: cuts.must_follow(size, before),
        };
        let has_had_its_turn =
            run.pieces >= if run.is_sure { PIECES_MAX } else { PIECES_IN_DOUBT_MAX } || run.idle >= IDLE_MAX;

        // The write-backs of a mapped file's pages need the lock, and the next piece may wait for those.
        let may_go_on = cuts.may_follow(size) && !has_had_its_turn && !open.file().is_mapped();
        let is_later_piece = earlier.is_some();
        if !is_later_piece {
            open.short_read.begin();
        }
        let read = self.fs.read_on(&open.handle, offset, size as usize, earlier.map(|it| it.lock), may_go_on);
        let (data, lock) = read.await.map_err(errno).inspect_err(|error| {
            if is_later_piece && *error == Errno::IO {
                open.short_read.cut_at(offset);
            }
        })?;
        if let Some(lock) = lock {
            // Another thread would answer the last piece, and leave the lock where it is.
            open.offer.take();
            self.long_reads.keep(thread, (handle, offset + bytes_in(&data)), run, lock);
        }
        Ok(data)
    }
}
