//! Reads and writes by `io_uring`, whose position the kernel can lose.
//!
//! On most kernels `fuse_direct_IO` moves only a copy of an asynchronous transfer's position. Older ones use it for
//! `O_DIRECT`, and newer ones for every descriptor that bypasses the page cache. Whatever goes on from that position then
//! goes over the same bytes again. No reply can move it, so **a transfer fails if it may begin at a position that was
//! left behind.** That is the rest of a short transfer (`continuations`), or a descriptor's next call (`positions`).

mod continuations;
mod positions;
pub mod rings;

use std::cell::Cell;

use rustix::io::Errno;

use self::continuations::Tries;
use self::positions::Doubt;
use crate::calls::Adapter;
use crate::calls::handles::OpenFile;
use crate::protocol::abi::TransferIn;

/// What rings have done with one descriptor.
#[derive(Default)]
pub struct RingUse {
    /// Whether one has polled it.
    is_announced: Cell<bool>,
    tries: Tries,
    doubt: Doubt,
}

/// As much of that as a successor must know.
#[derive(Clone, Copy)]
pub struct RingRecord {
    pub may_be_continued: bool,
    pub is_position_in_doubt: bool,
}

impl RingUse {
    pub fn record(&self) -> RingRecord {
        RingRecord {
            may_be_continued: self.tries.may_any_continue(),
            is_position_in_doubt: self.doubt.exists(),
        }
    }

    pub fn inherit(&self, record: RingRecord) {
        self.tries.inherit(record.may_be_continued);
        if record.is_position_in_doubt {
            self.doubt.add(0..u64::MAX);
        }
    }

    pub fn is_position_in_doubt(&self) -> bool {
        self.doubt.exists()
    }
}

/// A `READ` or a `WRITE` that bypasses the page cache.
#[derive(Clone, Copy)]
pub struct Asked<'a> {
    pub open: &'a OpenFile,
    pub thread: u32,
    pub transfer: TransferIn,
    pub is_write: bool,
}

impl Asked<'_> {
    fn has(&self, file_flags: libc::c_int) -> bool {
        self.transfer.file_flags & file_flags as u32 != 0
    }

    /// A ring leaves any other write to a worker, which makes one try.
    fn can_be_continued(&self) -> bool {
        !self.is_write || self.has(libc::O_DIRECT)
    }
}

impl Adapter {
    /// Whether a ring's transfer through a descriptor with these flags may leave its position behind.
    pub(in crate::calls) fn may_lose_position(&self, file_flags: u32) -> bool {
        let habits = &self.cache.features.habits;
        !if file_flags & libc::O_DIRECT as u32 == 0 {
            habits.rings_move_position
        } else {
            habits.direct_rings_move_position
        }
    }

    /// Whether what is `asked` must go through [`Adapter::guard_transfer`].
    pub(in crate::calls) fn must_guard(&self, asked: Asked<'_>) -> bool {
        let Asked { open, thread, .. } = asked;
        // Not every kernel polls a descriptor with these flags, and an earlier node may have had the poll.
        let may_be_unannounced =
            || asked.has(libc::O_DIRECT | libc::O_NONBLOCK) || open.ring.tries.may_have_missed(thread);
        open.ring.doubt.exists()
            || self.may_lose_position(asked.transfer.file_flags)
                && (asked.can_be_continued() && (open.ring.is_announced.get() || may_be_unannounced())
                    || self.is_by_ring_worker(open, thread))
    }

    /// Makes the `transfer` unless it may be at the wrong place. `length` says how many bytes its result stands for.
    pub(in crate::calls) async fn guard_transfer<T>(
        &self,
        asked: Asked<'_>,
        transfer: impl Future<Output = Result<T, Errno>>,
        length: impl FnOnce(&T) -> u64,
    ) -> Result<T, Errno> {
        self.refuse_continuation(asked).await?;
        let may_leave_position = self.refuse_lost_position(asked).await?;
        let outcome = transfer.await;
        let (start, moved) = (asked.transfer.offset, outcome.as_ref().map(length).map_err(|errno| *errno));
        asked.open.ring.tries.note_transfer(asked, moved);
        if let (true, Ok(length @ 1..)) = (may_leave_position, moved) {
            asked.open.ring.doubt.add(start..start + length);
            asked.open.offer.take();
            self.record_ring_use(asked.transfer.handle);
        }
        outcome
    }
}
