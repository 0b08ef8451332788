//! Reading a write back in the same round trip.
//!
//! A target that restricts its reordering (SPC's default) runs a READ after the WRITE of the same sectors that came just
//! before it. Nothing relies on that: a read that overtakes finds other bytes, and its caller reads again. On a target where
//! that is the rule, the early reads are soon left out. See `journal/decisions/round-trips-of-a-write.md`.

use std::cell::Cell;

use bytes::Bytes;

use crate::Result;
use crate::disk::Initiator;
use crate::probe::Durability;

/// A larger write may have to be asked for its data, or be sent on another lane.
const BYTES_MAX: usize = 32 << 10;

/// An early read that finds its write earns two, and one that does not spends one. So a third of them must.
const CREDIT_AT_FIRST: u32 = 12;
const CREDIT_MAX: u32 = 64;

/// With no credit left, so many writes go without one.
const REST_WRITES: u32 = 4096;

/// Whether early reads pay on this disk.
pub(crate) struct EarlyReads {
    credit: Cell<u32>,
    rest: Cell<u32>,
}

impl Default for EarlyReads {
    fn default() -> Self {
        Self { credit: CREDIT_AT_FIRST.into(), rest: 0.into() }
    }
}

impl EarlyReads {
    fn is_worth_trying(&self) -> bool {
        self.rest.replace(self.rest.get().saturating_sub(1)) == 0
    }

    fn note(&self, has_found: bool) {
        self.credit.update(|credit| if has_found { CREDIT_MAX.min(credit + 2) } else { credit - 1 });
        if self.credit.get() == 0 {
            self.credit.set(CREDIT_AT_FIRST);
            self.rest.set(REST_WRITES);
        }
    }
}

impl Initiator {
    /// Whether a write of so many `bytes` is to take a read along. One that needs a flush may yet be lost and made again.
    pub(crate) fn wants_early_read(&self, bytes: usize) -> bool {
        let unit = &self.shared.unit;
        (1..=BYTES_MAX.min(unit.transfer_bytes_max)).contains(&bytes)
            && unit.durability != Durability::Flush
            && self.shared.early_reads.is_worth_trying()
    }

    /// Sends a write and a read of its sectors together. True if the read has shown the very attempt that was confirmed.
    pub(crate) async fn write_with_read(&self, offset: u64, data: Bytes) -> Result<bool> {
        let (began, write) = (allmend_env::now(), self.submit(self.counted_write(offset, data.clone())));
        self.count_read(data.len());
        let read = self.parts_of_read(offset, data.len()).map(|part| self.submit(part)).next();
        let written = write.await;
        written.result?;
        self.count(|stats| stats.write_latency.add(data.len(), began.elapsed()));
        if written.reissued {
            return Ok(false);
        }
        let has_found = read.expect("it is one command").await.result.is_ok_and(|found| found == data);
        self.shared.early_reads.note(has_found);
        Ok(has_found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_reads_go_on_only_where_enough_of_them_find_their_writes() {
        let tries_with_one_find_in = |period: u32| {
            let (reads, mut tries) = (EarlyReads::default(), 0);
            for _ in (0..100_000).filter(|_| reads.is_worth_trying()) {
                tries += 1;
                reads.note(tries % period == 0);
            }
            tries
        };
        assert_eq!([1, 2].map(tries_with_one_find_in), [100_000; 2]);
        assert!(tries_with_one_find_in(u32::MAX) < 400);
    }
}
