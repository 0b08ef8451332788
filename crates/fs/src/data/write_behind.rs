//! Write-behind: a stream's blocks start for the disk while its calls return.
//!
//! It is the first half of a write-back, begun early. The commit stays with the write-back, which waits for every such
//! write and reports its failure. So a crash leaves new blocks free, and a recall waits for all that is in flight.
//!
//! - A block is sent once. A write that touches it again has the buffer written back first.
//! - A read of it waits for the disk, and goes there.
//! - Whoever drops the buffer waits first, since its blocks may go to another file next.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use allmend_env::{self as env, reached};
use tokio::sync::Notify;

use super::placement::survey;
use super::{BLOCK, Buffer, FileData, blocks_of, overlay};
use crate::inode::{Exclusive, Inode, Shared, Tree};
use crate::{Error, Result};

/// A buffer in more stretches than this is no stream's, and is likely to be written to again.
const STRETCHES_MAX: usize = 4;

/// Each piece may come to need a cell of the slot list until it is committed.
const PIECES_MAX: usize = 64;

/// How one buffer's early writes are doing.
#[derive(Default)]
pub(super) struct EarlyWrites {
    blocks_in_flight: Cell<u64>,
    failure: RefCell<Option<Error>>,
    landing: Notify,
}

impl EarlyWrites {
    /// Waits until none is in flight.
    pub async fn landed(&self) -> Result<()> {
        self.until(|_| false).await
    }

    /// The same, or until the bytes that are in flight are `few_enough`.
    async fn until(&self, few_enough: impl Fn(u64) -> bool) -> Result<()> {
        while self.blocks_in_flight.get() > 0 && !few_enough(self.blocks_in_flight.get() * BLOCK) {
            self.landing.notified().await;
        }
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }
}

impl Inode {
    fn early_writes(&self) -> Option<Rc<EarlyWrites>> {
        self.buffer.borrow().as_ref()?.early_writes.clone()
    }
}

impl FileData {
    /// Whether a writer that has added to `buffer` must see to [`Self::write_behind`].
    pub(super) fn is_due(&self, buffer: &Buffer) -> bool {
        self.has_run(buffer) || self.is_half_full()
    }

    /// Whether it holds a whole run, apart from a block that may be unfinished.
    fn has_run(&self, buffer: &Buffer) -> bool {
        buffer.blocks * BLOCK > self.streaming.run_bytes
    }

    fn is_half_full(&self) -> bool {
        self.buffered.blocks.get() * BLOCK >= self.streaming.node_bytes_max / 2
    }

    /// Follows a write that has ended at `end`. It starts the buffer's blocks for the disk, and waits until the file and
    /// the node are within their bounds, or the file has nothing left to wait for.
    pub(super) async fn write_behind(&self, locked: &Exclusive, end: u64) -> Result<()> {
        let mut stretches =
            locked.buffer.borrow().as_ref().map(|buffer| buffer.stretches()).unwrap_or_default();
        // The chunk in which the stream has stopped stays, since it will go on there.
        let limit = (end - end % self.streaming.chunk_bytes()) / BLOCK;
        stretches.retain_mut(|stretch| {
            stretch.end = stretch.end.min(limit);
            !stretch.is_empty()
        });
        let blocks: u64 = stretches.iter().map(|stretch| stretch.end - stretch.start).sum();
        let is_sent = blocks * BLOCK >= self.streaming.kept_bytes_min().max(2 * BLOCK)
            && stretches.len() <= STRETCHES_MAX;
        let mut is_well = !is_sent || self.start_early_writes(locked, stretches, limit).await.is_ok();
        if let Some(early) = locked.early_writes() {
            is_well &= early
                .until(|bytes| bytes <= self.streaming.window_bytes && !self.is_half_full())
                .await
                .is_ok();
        }
        let is_too_large = |buffer: &Buffer| self.has_run(buffer) || buffer.sent.0.len() > PIECES_MAX;
        let is_full = self.buffered.blocks.get() * BLOCK >= self.streaming.node_bytes_max;
        if !is_well || is_full || locked.buffer.borrow().as_deref().is_some_and(is_too_large) {
            self.write_back(locked).await?;
        }
        Ok(())
    }

    /// Sends the `stretches`, which are all that the buffer has below block `limit`. If it fails, none is sent.
    async fn start_early_writes(
        &self,
        locked: &Exclusive,
        stretches: Vec<Range<u64>>,
        limit: u64,
    ) -> Result<()> {
        let data = self.this.upgrade().ok_or(Error::Stopped)?;
        let blocks: u64 = stretches.iter().map(|stretch| stretch.end - stretch.start).sum();
        self.prepare_to_write(locked).await?;
        let stretches = survey(&Tree::of(&self.volume, locked), stretches).await?;
        let (writes, early) = self.change_buffer(locked, |buffer| {
            buffer.sent.place(stretches, &buffer.space).expect("a write reserves what it needs");
            let runs = buffer.take_runs_below(limit);
            (buffer.sent.writes_for(runs), buffer.early_writes.get_or_insert_default().clone())
        });
        reached("a stream was written behind");
        early.blocks_in_flight.update(|sum| sum + blocks);
        self.buffered.blocks.update(|sum| sum + blocks);
        env::spawn(async move {
            if let Err(error) = data.write_all(&writes).await {
                early.failure.replace(Some(error));
            }
            data.buffered.blocks.update(|sum| sum - blocks);
            early.blocks_in_flight.update(|sum| sum - blocks);
            early.landing.notify_waiters();
        });
        Ok(())
    }

    /// Must precede a write to `blocks`.
    pub(super) async fn write_back_if_sent(&self, locked: &Exclusive, blocks: Range<u64>) -> Result<()> {
        if locked.buffer.borrow().as_ref().is_some_and(|buffer| buffer.sent.within(blocks).next().is_some()) {
            reached("a write touched a block that had been written behind");
            Box::pin(self.write_back(locked)).await?;
        }
        Ok(())
    }

    /// Must precede the freeing of a file's blocks, unless its buffer is written back.
    pub(crate) async fn outlast_early_writes(&self, locked: &Exclusive) {
        if let Some(early) = locked.early_writes() {
            early.landed().await.ok();
        }
    }

    /// Lays what has been written behind over `bytes`, which were read at `offset`.
    pub(super) async fn overlay_sent(&self, locked: &Shared, bytes: &mut [u8], offset: u64) -> Result<()> {
        let blocks = blocks_of(offset..offset + bytes.len() as u64);
        let sent: Vec<_> =
            locked.buffer.borrow().iter().flat_map(|it| it.sent.within(blocks.clone())).collect();
        if let Some(early) = locked.early_writes().filter(|_| !sent.is_empty()) {
            reached("a read found blocks that had been written behind");
            early.landed().await?;
            for mapping in sent {
                overlay(
                    bytes,
                    offset,
                    &self.volume.read_extent(mapping.extent).await?,
                    mapping.index * BLOCK,
                );
            }
        }
        Ok(())
    }
}
