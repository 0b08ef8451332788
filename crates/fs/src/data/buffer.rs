//! Writes that have returned but are not on the disk yet.
//!
//! A file has a buffer only while this node holds its lock exclusively. The buffer holds whole
//! blocks, zero past the file's size, and the space that writing them back can take at worst.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Deref, Range};
use std::rc::Rc;

use allmend_env::{self as env, Instant, Part, uses};
use allmend_format::FileId;
use allmend_format::inode::Time;
use allmend_journal::Promise;
use bytes::Bytes;
use tokio::sync::Notify;

use super::write_behind::Early;
use super::{BLOCK, overlay};
use crate::Fs;
use crate::inode::{Exclusive, now};
use crate::space::{Claim, Reservation};

/// A run of this many blocks is not added to. A write of half as many is not copied.
pub(super) fn run_blocks() -> u64 {
    // A simulation's files are small.
    if env::is_simulated() { 4 } else { 256 }
}

/// Consecutive blocks in a buffer.
pub(super) enum Run {
    Open(Vec<u8>),
    /// The memory of a write, which others may share.
    Frozen(Bytes),
    Sent(Bytes, Rc<Early>),
}

impl Deref for Run {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Open(bytes) => bytes,
            Self::Frozen(bytes) | Self::Sent(bytes, _) => bytes,
        }
    }
}

impl Run {
    pub fn freeze(&mut self) -> Bytes {
        match self {
            Self::Open(bytes) => {
                *self = Self::Frozen(std::mem::take(bytes).into());
                self.freeze()
            }
            Self::Frozen(bytes) | Self::Sent(bytes, _) => bytes.clone(),
        }
    }

    fn thaw(&mut self) -> &mut Vec<u8> {
        if let Self::Frozen(bytes) = self {
            *self = Self::Open(bytes.to_vec());
        }
        let Self::Open(bytes) = self else {
            unreachable!("a run that was sent is written back before it changes")
        };
        bytes
    }

    fn can_grow(&self) -> bool {
        matches!(self, Self::Open(bytes) if (bytes.len() as u64) < run_blocks() * BLOCK || !uses(Part::Behind))
    }
}

/// One file's buffered writes.
pub(crate) struct Buffer {
    /// Runs of consecutive blocks, by the number of the first.
    pub(super) runs: BTreeMap<u64, Run>,
    /// How many of their blocks have been sent early, and the free ones that follow those.
    pub(super) sent_blocks: u64,
    pub(super) runway: Option<Claim>,
    /// Enough space to write all of it back.
    pub(super) space: Reservation,
    /// The same of a thin disk's storage.
    pub(super) promise: Option<Promise>,
    /// The size that the file will have.
    pub size: u64,
    pub modified: Time,
    /// How many blocks it holds.
    pub(super) blocks: u64,
    /// How many of them have no place on the disk yet.
    pub new_blocks: u64,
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
    /// Set once a buffer was lost because this node had been fenced.
    pub(super) met_fence: Cell<bool>,
    /// Signalled when `started` stops being empty.
    pub(super) stirred: Notify,
}

impl Buffer {
    pub(super) fn has(&self, block: u64) -> bool {
        self.run_before(block).is_some_and(|run| run.contains(&block))
    }

    /// Whether none of its blocks has a place on the disk yet.
    pub(super) fn is_all_new(&self) -> bool {
        self.new_blocks == self.blocks
    }

    /// Whether `block` would join a run and not start one.
    pub(super) fn adjoins(&self, block: u64) -> bool {
        self.run_before(block).is_some_and(|run| block <= run.end)
    }

    /// Lays what the buffer has over `bytes`, which were read at `offset`.
    pub(super) fn overlay(&self, bytes: &mut [u8], offset: u64) {
        let first = self.run_before(offset / BLOCK).map_or(0, |run| run.start);
        for (start, run) in self.runs.range(first..(offset + bytes.len() as u64).div_ceil(BLOCK).max(first)) {
            overlay(bytes, offset, run, start * BLOCK);
        }
    }

    /// Stores `data`. The rest of any block that it did not have yet becomes zeros.
    pub(super) fn put(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let block = offset / BLOCK;
            let takes =
                |run: &Range<u64>| block < run.end || block == run.end && self.runs[&run.start].can_grow();
            let start = self.run_before(block).filter(takes).map_or(block, |run| run.start);
            let next = self.runs.range(block + 1..).next().map_or(u64::MAX, |(next, _)| next * BLOCK);
            let (piece, rest) =
                data.split_at(data.len().min((next - offset).try_into().unwrap_or(usize::MAX)));
            let follows_stream = start == block && self.early_write_of(block.saturating_sub(1)).is_some();
            let room = if follows_stream { (run_blocks() * BLOCK) as usize + piece.len() } else { 0 };
            let run = self.runs.entry(start).or_insert_with(|| Run::Open(Vec::with_capacity(room))).thaw();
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

    /// [`Buffer::put`], but many whole blocks that it did not have stay where they are.
    pub(super) fn adopt(&mut self, offset: u64, data: &Bytes) {
        let whole = offset.div_ceil(BLOCK)..(offset + data.len() as u64) / BLOCK;
        if whole.end < whole.start + run_blocks() / 2 || self.runs_within(whole.clone()).next().is_some() {
            return self.put(offset, data);
        }
        let [start, end] = [whole.start, whole.end].map(|block| (block * BLOCK - offset) as usize);
        self.runs.insert(whole.start, Run::Frozen(data.slice(start..end)));
        self.blocks += whole.end - whole.start;
        self.put(offset, &data[..start]);
        self.put(whole.end * BLOCK, &data[end..]);
    }

    /// The runs that have any of `blocks`, the last first.
    fn runs_within(&self, blocks: Range<u64>) -> impl Iterator<Item = (Range<u64>, &Run)> {
        let runs = self.runs.range(..blocks.end).rev();
        runs.map(|(start, run)| (*start..start + run.len() as u64 / BLOCK, run))
            .take_while(move |(run, _)| blocks.start < run.end)
    }

    pub(super) fn has_sent(&self, blocks: Range<u64>) -> bool {
        self.sent_blocks > 0 && self.runs_within(blocks).any(|(_, run)| matches!(run, Run::Sent(..)))
    }

    /// The first run that a write up to block `end` has completed, and the early write that it follows.
    pub(super) fn finished_run(&self, start: u64, end: u64) -> Option<(Range<u64>, Option<Rc<Early>>)> {
        // The stub before an adopted run goes first, so that the file lies in order.
        let is_over = |blocks: &Range<u64>, run: &Run| {
            !run.can_grow() || matches!(self.runs.get(&blocks.end), Some(Run::Frozen(_)))
        };
        let is_due = |(blocks, run): &(Range<u64>, &Run)| {
            blocks.end <= end && !matches!(run, Run::Sent(..)) && is_over(blocks, run)
        };
        let (blocks, _) = self.runs_within(start.saturating_sub(1)..end).filter(is_due).last()?;
        let before = blocks.start.checked_sub(1).and_then(|block| self.early_write_of(block));
        Some((blocks, before))
    }

    pub(super) fn early_write_of(&self, block: u64) -> Option<Rc<Early>> {
        match self.runs_within(block..block + 1).next()? {
            (_, Run::Sent(_, early)) => Some(early.clone()),
            _ => None,
        }
    }

    /// The blocks of the last run that starts at or below `block`.
    fn run_before(&self, block: u64) -> Option<Range<u64>> {
        self.runs.range(..=block).next_back().map(|(start, run)| *start..start + run.len() as u64 / BLOCK)
    }
}

impl Fs {
    /// Lets `change` work on the file's buffer, which is started if need be.
    pub(super) fn change_buffer(&self, locked: &Exclusive, change: impl FnOnce(&mut Buffer)) {
        let (all, mut buffer) = (&self.buffered, locked.buffer.borrow_mut());
        let buffer = buffer.get_or_insert_with(|| {
            let mut started = all.started.borrow_mut();
            if started.is_empty() {
                all.stirred.notify_one();
            }
            started.push_back((env::now(), locked.id));
            let (space, size) = (Reservation::empty(&self.pool), locked.fields().size.get());
            Box::new(Buffer {
                runs: BTreeMap::new(),
                sent_blocks: 0,
                runway: None,
                space,
                promise: None,
                size,
                modified: now(),
                blocks: 0,
                new_blocks: 0,
            })
        });
        let (blocks, new_blocks) = (buffer.blocks, buffer.new_blocks);
        change(buffer);
        all.blocks.update(|sum| sum + buffer.blocks - blocks);
        all.new_blocks.update(|sum| sum + buffer.new_blocks - new_blocks);
    }

    /// Takes the buffer off the file, to be written back or dropped.
    pub(crate) fn take_buffer(&self, locked: &Exclusive) -> Option<Box<Buffer>> {
        let buffer = locked.buffer.take()?;
        self.buffered.blocks.update(|sum| sum - buffer.blocks);
        self.buffered.new_blocks.update(|sum| sum - buffer.new_blocks);
        Some(buffer)
    }
}
