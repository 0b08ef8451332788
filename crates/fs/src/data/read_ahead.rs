//! How much to fetch for a read: its surroundings if reads are scattered, and what comes next if they are in order.
//!
//! Nothing here bears on an answer, only on how long it takes.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::BLOCK;
use crate::inode::RUN_BYTES_MAX;

/// A disk takes about as long to send this much as to find it.
const TILE_BYTES_MAX: u64 = 64 << 10;

/// Twice what a link of 4 GiB/s carries while a command takes a millisecond.
const AHEAD_RUNS_MAX: u64 = 8;

/// The sizes of fetches, which a small cache scales down.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    /// No run crosses a multiple of this.
    pub run: u64,
    pub tile: u64,
}

/// The reads through one handle. Threads that share it may lose each other's updates, which only ends a stream.
#[derive(Default)]
pub(crate) struct Stream {
    /// Where the last read ended.
    next: AtomicU64,
    /// How many bytes had been read in order by then.
    length: AtomicU64,
}

impl Sizes {
    pub fn for_cache(total_bytes: u64) -> Self {
        let run = (total_bytes / 256).next_power_of_two().clamp(BLOCK, RUN_BYTES_MAX);
        Self { run, tile: run.min(TILE_BYTES_MAX) }
    }

    /// The whole tiles that hold `bytes`.
    pub fn around(&self, bytes: &Range<u64>) -> Range<u64> {
        bytes.start / self.tile * self.tile..bytes.end.next_multiple_of(self.tile)
    }

    /// Up to where to fetch for a stream of this `length` that has come to `end`. It moves in steps, so that commands are large.
    pub fn ahead_of(&self, end: u64, length: u64) -> u64 {
        let ahead = length.saturating_mul(4).min(AHEAD_RUNS_MAX * self.run);
        (end + ahead).next_multiple_of((ahead / 2).next_power_of_two().clamp(self.tile, self.run))
    }
}

impl Stream {
    /// The length of the stream with `bytes`, or zero if they do not go on with it.
    pub(super) fn length_with(&self, bytes: &Range<u64>) -> u64 {
        match self.next.load(Relaxed) == bytes.start {
            true => self.length.load(Relaxed) + (bytes.end - bytes.start),
            false => 0,
        }
    }

    pub(super) fn advance(&self, end: u64, length: u64) {
        self.next.store(end, Relaxed);
        self.length.store(length, Relaxed);
    }
}
