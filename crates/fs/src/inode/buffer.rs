//! Writes that have returned but are not on the disk yet.
//!
//! A file has a buffer only while this node holds its lock exclusively. The buffer holds whole
//! blocks, zero past the file's size, and the space that writing them back can take at worst.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use allmend_format::BLOCK_BYTES;
use allmend_format::inode::Time;
use allmend_format::item::Mapping;
use allmend_format::sums::Sums;
use allmend_journal::Promise;
use bytes::Bytes;

use super::{Early, Moving, Pledge};
use crate::intent::Due;
use crate::quota::Charge;
use crate::space::{Claim, Reservation};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Consecutive blocks of a buffer.
pub(crate) enum Run {
    /// It may grow.
    Open(Vec<u8>),
    /// Memory that others may share, such as that of a large write.
    Adopted(Bytes),
    /// It is part of an early write, and must not change.
    Sent(Bytes),
    /// That write has landed, and only the disk has these so many bytes.
    Landed(usize),
}

impl Run {
    pub fn len(&self) -> usize {
        match self {
            Self::Landed(len) => *len,
            _ => self.bytes().len(),
        }
    }

    /// What it has in memory.
    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Open(bytes) => bytes,
            Self::Adopted(bytes) | Self::Sent(bytes) => bytes,
            Self::Landed(_) => &[],
        }
    }

    pub fn into_bytes(self) -> Bytes {
        match self {
            Self::Open(bytes) => bytes.into(),
            Self::Adopted(bytes) => bytes,
            Self::Sent(_) | Self::Landed(_) => unreachable!("no run is sent twice"),
        }
    }

    pub fn is_sent(&self) -> bool {
        matches!(self, Self::Sent(_) | Self::Landed(_))
    }

    fn open(&mut self) -> &mut Vec<u8> {
        if let Self::Adopted(bytes) = self {
            *self = Self::Open(bytes.to_vec());
        }
        let Self::Open(bytes) = self else { unreachable!("what was sent is written back before it changes") };
        bytes
    }
}

/// One file's buffered writes.
pub(crate) struct Buffer {
    /// Runs of consecutive blocks, by the number of the first.
    pub runs: BTreeMap<u64, Run>,
    /// What has been sent ahead of the write-back, oldest first, and how many blocks that is.
    pub early: Vec<Rc<Early>>,
    pub sent_blocks: u64,
    /// Where those of them lie that it no longer has in memory, with their checksums, and how many they are.
    pub landed: Vec<(Mapping, Sums)>,
    pub landed_blocks: u64,
    /// The free blocks that follow the last of those on the disk.
    pub runway: Option<Claim>,
    /// Enough space to write all of it back.
    pub space: Reservation,
    /// What its new blocks count against the file's quotas, until they are mapped.
    pub charge: Charge,
    /// Enough of a thin disk's storage.
    pub promise: Option<Promise>,
    /// The epoch by which it decides what may be overwritten in place.
    pub pledge: Pledge,
    /// The size that the file will have.
    pub size: u64,
    pub modified: Time,
    /// Up to where it changes bytes that the file had. A block past that is at most appended to.
    pub overwrites_to: u64,
    /// The writes in it that a successor may have to answer.
    pub dues: Vec<Due>,
    /// The blocks that those have overwritten, and that get new places.
    pub moving: Moving,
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

    /// Lays what the buffer has in memory over `bytes`, which were read at `offset`.
    pub fn overlay(&self, bytes: &mut [u8], offset: u64) {
        let first = self.run_before(offset / BLOCK).map_or(0, |run| run.start);
        for (start, run) in self.runs.range(first..(offset + bytes.len() as u64).div_ceil(BLOCK).max(first)) {
            overlay(bytes, offset, run.bytes(), start * BLOCK);
        }
    }

    /// Stores `data`. The rest of any block that it did not have yet becomes zeros.
    pub fn put(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let block = offset / BLOCK;
            let grows = |run: &Range<u64>| block == run.end && matches!(self.runs[&run.start], Run::Open(_));
            let start = self.run_before(block).filter(|run| block < run.end || grows(run));
            let start = start.map_or(block, |run| run.start);
            let next = self.runs.range(block + 1..).next().map_or(u64::MAX, |(next, _)| next * BLOCK);
            let (piece, rest) =
                data.split_at(data.len().min((next - offset).try_into().unwrap_or(usize::MAX)));
            let likely =
                if block > start || piece.len() as u64 > BLOCK { likely_bytes(&self.runs, start) } else { 0 };
            let run = self.runs.entry(start).or_insert(Run::Open(Vec::new())).open();
            run.reserve_exact(likely.saturating_sub(run.len()));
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

    /// [`Buffer::put`], but `blocks_min` or more whole blocks, of which it has none, stay in the memory where they are.
    pub fn adopt(&mut self, offset: u64, data: &Bytes, blocks_min: u64) {
        let whole = offset.div_ceil(BLOCK)..(offset + data.len() as u64) / BLOCK;
        if whole.end < whole.start + blocks_min || self.runs_within(whole.clone()).next().is_some() {
            return self.put(offset, data);
        }
        let [start, end] = [whole.start, whole.end].map(|block| (block * BLOCK - offset) as usize);
        self.runs.insert(whole.start, Run::Adopted(data.slice(start..end)));
        self.blocks += whole.end - whole.start;
        self.put(offset, &data[..start]);
        self.put(whole.end * BLOCK, &data[end..]);
    }

    /// Whether any of `blocks` is part of an early write.
    pub fn has_sent(&self, blocks: Range<u64>) -> bool {
        self.sent_blocks > 0 && self.runs_within(blocks).any(|(_, run)| run.is_sent())
    }

    /// Where the unsent blocks begin that lead without a gap up to `end`, if a run ends there.
    pub fn unsent_up_to(&self, end: u64) -> Option<u64> {
        let mut start = end;
        for (blocks, run) in self.runs_within(0..end) {
            if blocks.end != start || run.is_sent() {
                break;
            }
            start = blocks.start;
        }
        (start < end).then_some(start)
    }

    /// The bytes of `blocks`, with which a run begins. From now on one ends with them too.
    pub fn freeze(&mut self, blocks: Range<u64>) -> Vec<Bytes> {
        let (mut at, mut frozen) = (blocks.start, Vec::new());
        while at < blocks.end {
            let mut bytes = self.runs.remove(&at).expect("the blocks have no gap").into_bytes();
            let wanted = ((blocks.end - at) * BLOCK) as usize;
            if bytes.len() > wanted {
                self.runs.insert(blocks.end, Run::Open(bytes.split_off(wanted).to_vec()));
            }
            self.runs.insert(at, Run::Adopted(bytes.clone()));
            at += bytes.len() as u64 / BLOCK;
            frozen.push(bytes);
        }
        frozen
    }

    /// Notes that `early` has those same `blocks`.
    pub fn note_sent(&mut self, blocks: Range<u64>, early: Rc<Early>) {
        self.sent_blocks += blocks.end - blocks.start;
        self.early.push(early);
        for (_, run) in self.runs.range_mut(blocks) {
            *run = Run::Sent(std::mem::replace(run, Run::Open(Vec::new())).into_bytes());
        }
    }

    /// Lets go of the bytes of an early write, all of whose `pieces` have landed.
    pub fn note_landed(&mut self, pieces: Vec<(Mapping, Sums)>) {
        for (mapping, sums) in pieces {
            self.runs
                .range_mut(mapping.index..mapping.end())
                .for_each(|(_, run)| *run = Run::Landed(run.len()));
            self.landed_blocks += mapping.extent.blocks;
            self.landed.push((mapping, sums));
        }
    }

    /// Where the disk has those of `blocks` that have been let go of.
    pub fn landed_within(&self, blocks: Range<u64>) -> Vec<(Mapping, Sums)> {
        let clip =
            |(mapping, sums): &(Mapping, Sums)| Some((mapping.clip(blocks.start, blocks.end)?, sums.clone()));
        self.landed.iter().filter_map(clip).collect()
    }

    pub fn blocks_in_memory(&self) -> u64 {
        self.blocks - self.landed_blocks
    }

    /// The runs that have any of `blocks`, the last first.
    fn runs_within(&self, blocks: Range<u64>) -> impl Iterator<Item = (Range<u64>, &Run)> {
        let runs = self.runs.range(..blocks.end).rev();
        runs.map(|(start, run)| (*start..start + run.len() as u64 / BLOCK, run))
            .take_while(move |(run, _)| blocks.start < run.end)
    }

    /// The blocks of the last run that starts at or below `block`.
    fn run_before(&self, block: u64) -> Option<Range<u64>> {
        self.runs.range(..=block).next_back().map(|(start, run)| *start..start + run.len() as u64 / BLOCK)
    }
}

/// The room for a run at `start`. A stream's next stride is likely to be like its last, and to grow into it would copy it.
fn likely_bytes(runs: &BTreeMap<u64, Run>, start: u64) -> usize {
    match runs.range(..start).next_back() {
        Some((at, last)) if last.is_sent() && at + last.len() as u64 / BLOCK == start => last.len(),
        _ => 0,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_that_goes_on_from_a_sent_one_gets_as_much_room() {
        let runs = BTreeMap::from([(0, Run::Landed(1 << 20))]);
        assert_eq!([256, 258, 1000].map(|start| likely_bytes(&runs, start)), [1 << 20, 0, 0]);
    }
}
