//! Writes that have returned but are not on the disk yet.
//!
//! A file has a buffer only while this node holds its lock exclusively. The buffer holds whole
//! blocks, zero past the file's size, and the space that writing them back can take at worst.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, Range};
use std::rc::Rc;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::inode::Time;
use bytes::Bytes;
use tokio::sync::Notify;

use super::placement::Pieces;
use super::write_behind::EarlyWrites;
use super::{BLOCK, FileData, overlay};
use crate::inode::{Exclusive, now};
use crate::quota::Charge;
use crate::space::Reservation;

/// One file's buffered writes.
pub(crate) struct Buffer {
    /// Runs of consecutive blocks, by the number of the first.
    pub(super) runs: BTreeMap<u64, Run>,
    /// The blocks that have been written behind. No run has them any more.
    pub(super) sent: Pieces,
    sent_blocks: u64,
    pub(super) early_writes: Option<Rc<EarlyWrites>>,
    /// Enough space to write all of it back.
    pub(super) space: Reservation,
    /// What its new blocks count against the file's quotas, until they are mapped.
    pub(super) charge: Charge,
    /// The size that the file will have.
    pub size: u64,
    pub modified: Time,
    /// How many blocks its runs hold.
    pub(super) blocks: u64,
    /// How many of those, and of the ones that were sent, the file does not have yet.
    pub new_blocks: u64,
}

/// The bytes of consecutive blocks.
pub(super) enum Run {
    Copied(Vec<u8>),
    /// A part of the writer's own buffer.
    Kept(Bytes),
}

impl Run {
    fn split_off(&mut self, at: usize) -> Self {
        match self {
            Self::Copied(bytes) => Self::Copied(bytes.split_off(at)),
            Self::Kept(bytes) => Self::Kept(bytes.split_off(at)),
        }
    }

    fn to_mut(&mut self) -> &mut Vec<u8> {
        match self {
            Self::Copied(bytes) => bytes,
            Self::Kept(bytes) => {
                *self = Self::Copied(bytes.to_vec());
                self.to_mut()
            }
        }
    }
}

impl Deref for Run {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Copied(bytes) => bytes,
            Self::Kept(bytes) => bytes,
        }
    }
}

impl From<Run> for Bytes {
    fn from(run: Run) -> Self {
        match run {
            Run::Copied(bytes) => bytes.into(),
            Run::Kept(bytes) => bytes,
        }
    }
}

/// All of this node's buffers.
#[derive(Default)]
pub(crate) struct Buffered {
    pub blocks: Cell<u64>,
    pub new_blocks: Cell<u64>,
    /// When each buffer was started, oldest first. Most are written back by a `close` before they grow old.
    pub(super) started: RefCell<VecDeque<(Instant, FileId)>>,
    /// The buffers that have grown old, and whose write-back has not ended yet.
    pub(super) due: RefCell<BTreeSet<(Instant, FileId)>>,
    /// Signalled when `started` stops being empty.
    pub(super) first_started: Notify,
}

impl Buffer {
    pub(super) fn has(&self, block: u64) -> bool {
        self.run_before(block).is_some_and(|run| run.contains(&block))
            || self.sent.within(block..block + 1).next().is_some()
    }

    /// Whether none of its blocks has a place on the disk yet.
    pub(super) fn is_all_new(&self) -> bool {
        self.new_blocks == self.blocks + self.sent_blocks
    }

    /// Whether `block` would join a run and not start one.
    pub(super) fn adjoins(&self, block: u64) -> bool {
        self.run_before(block).is_some_and(|run| block <= run.end)
    }

    /// Lays what its runs have over `bytes`, which were read at `offset`.
    pub(super) fn overlay(&self, bytes: &mut [u8], offset: u64) {
        let first = self.run_before(offset / BLOCK).map_or(0, |run| run.start);
        for (start, run) in self.runs.range(first..(offset + bytes.len() as u64).div_ceil(BLOCK).max(first)) {
            overlay(bytes, offset, run, start * BLOCK);
        }
    }

    /// The blocks of its runs, with neighbours joined.
    pub(super) fn stretches(&self) -> Vec<Range<u64>> {
        let mut stretches = Vec::<Range<u64>>::new();
        for (&start, run) in &self.runs {
            let first = stretches.pop_if(|last| last.end == start).map_or(start, |last| last.start);
            stretches.push(first..start + run.len() as u64 / BLOCK);
        }
        stretches
    }

    /// Takes out all that its runs have below `block`, which must have been placed.
    pub(super) fn take_runs_below(&mut self, block: u64) -> BTreeMap<u64, Run> {
        let mut rest = self.runs.split_off(&block);
        if let Some((start, last)) = self.runs.iter_mut().next_back()
            && start + last.len() as u64 / BLOCK > block
        {
            rest.insert(block, last.split_off(((block - start) * BLOCK) as usize));
        }
        let taken = std::mem::replace(&mut self.runs, rest);
        let blocks = taken.values().map(|run| run.len() as u64 / BLOCK).sum::<u64>();
        (self.blocks, self.sent_blocks) = (self.blocks - blocks, self.sent_blocks + blocks);
        taken
    }

    /// Like [`Self::put`], but the whole blocks are not copied, unless it has some of them already.
    pub(super) fn keep(&mut self, offset: u64, data: &Bytes) {
        let whole = offset.div_ceil(BLOCK)..(offset + data.len() as u64) / BLOCK;
        if whole.is_empty() || self.run_before(whole.end - 1).is_some_and(|run| run.end > whole.start) {
            return self.put(offset, data);
        }
        let [start, end] = [whole.start, whole.end].map(|block| (block * BLOCK - offset) as usize);
        self.runs.insert(whole.start, Run::Kept(data.slice(start..end)));
        self.blocks += whole.end - whole.start;
        self.put(offset, &data[..start]);
        self.put(whole.end * BLOCK, &data[end..]);
    }

    /// Stores `data`. The rest of any block that it did not have yet becomes zeros.
    pub(super) fn put(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let block = offset / BLOCK;
            let takes_it = |run: &Range<u64>| {
                block < run.end || block == run.end && matches!(self.runs[&run.start], Run::Copied(_))
            };
            let start = self.run_before(block).filter(takes_it).map_or(block, |run| run.start);
            let next = self.runs.range(block + 1..).next().map_or(u64::MAX, |(next, _)| next * BLOCK);
            let (piece, rest) =
                data.split_at(data.len().min((next - offset).try_into().unwrap_or(usize::MAX)));
            let run = self.runs.entry(start).or_insert(Run::Copied(Vec::new())).to_mut();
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

impl FileData {
    /// Lets `change` work on the file's buffer, which is started if need be.
    pub(super) fn change_buffer<T>(&self, locked: &Exclusive, change: impl FnOnce(&mut Buffer) -> T) -> T {
        let (all, mut buffer) = (&self.buffered, locked.buffer.borrow_mut());
        let buffer = buffer.get_or_insert_with(|| {
            let mut started = all.started.borrow_mut();
            if started.is_empty() {
                all.first_started.notify_one();
            }
            started.push_back((env::now(), locked.id));
            let (space, size) = (self.allocator.empty_reservation(), locked.fields().size.get());
            Box::new(Buffer {
                runs: BTreeMap::new(),
                sent: Pieces::default(),
                sent_blocks: 0,
                early_writes: None,
                space,
                charge: Charge::default(),
                size,
                modified: now(),
                blocks: 0,
                new_blocks: 0,
            })
        });
        let (blocks, new_blocks) = (buffer.blocks, buffer.new_blocks);
        let changed = change(buffer);
        all.blocks.update(|sum| sum + buffer.blocks - blocks);
        all.new_blocks.update(|sum| sum + buffer.new_blocks - new_blocks);
        changed
    }

    /// Takes the buffer off the file, to be written back or dropped.
    pub(crate) fn take_buffer(&self, locked: &Exclusive) -> Option<Box<Buffer>> {
        let buffer = locked.buffer.take()?;
        self.buffered.blocks.update(|sum| sum - buffer.blocks);
        self.buffered.new_blocks.update(|sum| sum - buffer.new_blocks);
        Some(buffer)
    }
}
