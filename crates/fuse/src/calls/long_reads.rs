//! Reads past the page cache that the kernel cuts into several requests (`fuse_direct_io`).
//!
//! **The file stays locked from one piece to the next,** so the call sees all of a write or none. A request does not say that more
//! will follow, but its length nearly always does: [`READ_BYTES_MAX`] is one that programs do not ask for, and so is what is left of
//! the last page when a request has run out of pages. Only whole pages are in doubt, where the kernel allows just 256.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{reached, sleep, spawn};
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
    serial: u64,
}

/// The requests of one thread that have followed each other through a file.
#[derive(Clone, Copy)]
struct Run {
    pieces: u32,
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
        calls.borrow_mut().insert(thread, Call { next, run, lock, serial });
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
    /// The most that a request with all the pages that it can have is for, if it may run out of those first.
    fn bytes_of_all_pages(&self) -> Option<u64> {
        self.cache
            .features
            .cuts_writes_at_pages
            .map(|pages| u64::from(pages) * self.cache.kernel.page_bytes())
    }

    /// A shorter read is the last piece of its call, unless that has many segments.
    pub(super) fn piece_bytes_min(&self) -> u64 {
        let by_pages = self.bytes_of_all_pages().map(|bytes| bytes - self.cache.kernel.page_bytes() + 1);
        by_pages.unwrap_or(u64::MAX).min(READ_BYTES_MAX as u64)
    }

    /// Reads what was `asked`, from the same state of the file as the earlier pieces of its call.
    pub(super) async fn read_piece(&self, asked: Asked<'_>) -> Result<Vec<Bytes>, Errno> {
        let Asked { open, thread, transfer: TransferIn { handle, offset, size, .. }, .. } = asked;
        let size = u64::from(size);
        let (is_full, is_whole_pages) =
            (size >= self.piece_bytes_min(), Some(size) == self.bytes_of_all_pages());
        let earlier =
            self.long_reads.calls.borrow_mut().remove(&thread).filter(|call| call.next == (handle, offset));
        // One that ends within a page is a call's first piece, or else may be its last.
        let is_sure = size == READ_BYTES_MAX as u64
            || earlier.as_ref().map_or(!is_whole_pages, |call| call.run.is_sure && is_whole_pages);
        let run = Run { pieces: earlier.as_ref().map_or(0, |call| call.run.pieces) + 1, is_sure };

        // The write-backs of a mapped file's pages need the lock, and the next piece may wait for those.
        let may_go_on = is_full && (is_sure || run.pieces < PIECES_IN_DOUBT_MAX) && !open.file().is_mapped();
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
