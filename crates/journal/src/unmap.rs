//! Letting a thin disk have back the part of the ring that lies behind the tail, but for its reserve.
//!
//! While a range is being unmapped or mapped, the ring has no room for a commit that could reach it.

use crate::Result;
use crate::state::{Shared, State};

/// Less is not worth a command.
const BYTES_MIN: u64 = 128 << 10;
/// A commit may have to wait for one command.
const BYTES_MAX: u64 = 32 << 20;

/// What the disk may have mapped of the free part of the ring. The positions are those of the next lap.
#[derive(Default)]
pub(crate) struct Spent {
    /// Nothing from the open commit to here is mapped.
    pub mapped_from: u64,
    /// Where the command that is under way begins, if there is one. If its caller is cancelled, that stays so.
    pub busy_from: Option<u64>,
}

impl State {
    /// Counts nothing before `end` to the reserve any more.
    fn end_reserve_at(&mut self, end: u64) {
        self.reserve.from = self.reserve.from.map(|from| from.max(end));
    }

    /// Whether an UNMAP that is under way could land on the open commit, if that grew by a transaction.
    pub fn would_meet_unmap(&self) -> bool {
        let end = self.open + self.batch.bytes_after_next_max() as u64;
        self.spent.busy_from.is_some_and(|from| end > from)
    }
}

impl Shared {
    /// How many bytes the next UNMAP would cover.
    pub(crate) fn spent_bytes(&self, state: &State) -> u64 {
        let end = self
            .ring
            .sector_at_or_after(state.tail + self.ring.capacity_bytes() - self.wanted_reserve_bytes(state));
        let bytes = end.saturating_sub(state.spent.mapped_from.max(state.open));
        let is_ready = bytes >= BYTES_MIN && state.batch.is_empty() && state.spent.busy_from.is_none();
        if is_ready { bytes.min(BYTES_MAX) } else { 0 }
    }

    pub(crate) async fn unmap_spent(&self) -> Result<u64> {
        let (from, bytes) = {
            let state = &mut *self.state.borrow_mut();
            let bytes @ 1.. = self.spent_bytes(state) else { return Ok(0) };
            (*state.spent.busy_from.insert(state.spent.mapped_from.max(state.open)), bytes)
        };
        let (bytes, unmap) = self.ring.unmap(from, bytes as usize);
        self.state.borrow_mut().end_reserve_at(from + bytes as u64);
        let outcome = unmap.await;
        self.note_unmapped(from + bytes as u64);
        outcome.map(|()| bytes as u64)
    }

    /// Ends the UNMAP that was under way, which reached as far as `end`.
    pub(crate) fn note_unmapped(&self, end: u64) {
        let state = &mut *self.state.borrow_mut();
        state.spent = Spent { mapped_from: end, busy_from: None };
        state.end_reserve_at(end);
        self.made_room.notify_waiters();
    }
}
