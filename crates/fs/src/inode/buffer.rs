//! Writes that have returned but are not on the disk yet.
//!
//! A file has a buffer only while this node holds its lock exclusively. The buffer holds whole
//! blocks, zero past the file's size, and the space that writing them back can take at worst.

use std::collections::BTreeMap;
use std::ops::Range;

use allmend_format::BLOCK_BYTES;
use allmend_format::inode::Time;
use allmend_journal::Promise;

use crate::space::Reservation;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// One file's buffered writes.
pub(crate) struct Buffer {
    /// Runs of consecutive blocks, by the number of the first.
    pub runs: BTreeMap<u64, Vec<u8>>,
    /// Enough space to write all of it back.
    pub space: Reservation,
    /// The same of a thin disk's storage.
    pub promise: Option<Promise>,
    /// The size that the file will have.
    pub size: u64,
    pub modified: Time,
    /// How many blocks it holds.
    pub blocks: u64,
    /// How many of them have no place on the disk yet.
    pub new_blocks: u64,
}

impl Buffer {
    pub fn has(&self, block: u64) -> bool {
        self.run_before(block).is_some_and(|run| run.contains(&block))
    }

    /// Whether none of its blocks has a place on the disk yet.
    pub fn is_all_new(&self) -> bool {
        self.new_blocks == self.blocks
    }

    /// Whether `block` would join a run and not start one.
    pub fn adjoins(&self, block: u64) -> bool {
        self.run_before(block).is_some_and(|run| block <= run.end)
    }

    /// Lays what the buffer has over `bytes`, which were read at `offset`.
    pub fn overlay(&self, bytes: &mut [u8], offset: u64) {
        let first = self.run_before(offset / BLOCK).map_or(0, |run| run.start);
        for (start, run) in self.runs.range(first..(offset + bytes.len() as u64).div_ceil(BLOCK).max(first)) {
            overlay(bytes, offset, run, start * BLOCK);
        }
    }

    /// Stores `data`. The rest of any block that it did not have yet becomes zeros.
    pub fn put(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let block = offset / BLOCK;
            let start = self.run_before(block).filter(|run| block <= run.end).map_or(block, |run| run.start);
            let next = self.runs.range(block + 1..).next().map_or(u64::MAX, |(next, _)| next * BLOCK);
            let (piece, rest) =
                data.split_at(data.len().min((next - offset).try_into().unwrap_or(usize::MAX)));
            let run = self.runs.entry(start).or_default();
            let (at, before) = ((offset - start * BLOCK) as usize, run.len());
            run.reserve((at + piece.len()).next_multiple_of(BLOCK as usize).saturating_sub(before));
            run.resize(before.max(at), 0);
            let (over, past) = piece.split_at(piece.len().min(run.len() - at));
            run[at..][..over.len()].copy_from_slice(over);
            run.extend_from_slice(past);
            run.resize(run.len().next_multiple_of(BLOCK as usize), 0);
            self.blocks += (run.len() - before) as u64 / BLOCK;
            (offset, data) = (offset + piece.len() as u64, rest);
        }
    }

    /// The blocks of the last run that starts at or below `block`.
    fn run_before(&self, block: u64) -> Option<Range<u64>> {
        self.runs.range(..=block).next_back().map(|(start, run)| *start..start + run.len() as u64 / BLOCK)
    }
}

/// Copies what `source`, which lies at `source_offset` in a file, has of `target` at `target_offset`.
pub(crate) fn overlay(target: &mut [u8], target_offset: u64, source: &[u8], source_offset: u64) {
    let start = target_offset.max(source_offset);
    let end = (target_offset + target.len() as u64).min(source_offset + source.len() as u64);
    if start < end {
        let within = |offset: u64| (start - offset) as usize..(end - offset) as usize;
        target[within(target_offset)].copy_from_slice(&source[within(source_offset)]);
    }
}
