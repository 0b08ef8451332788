//! Punching holes.
//!
//! A hole takes effect in one transaction, so a crash or an interrupt leaves all of it or none. But it may have more extents
//! than that can free, and the blocks at its edges are zeroed in place. So the inode records it as *unfinished*. Readers
//! then see zeros there, and whoever would change the contents finishes it first, which needs no space. A ledger lists the
//! file, so that the blocks come back even if nobody does.
//!
//! A hole that cannot be finished would stop every write to its file. So none is recorded before the disk has taken a write
//! to its edges, and a truncate that cuts off all of a hole drops the record instead of finishing it. An edge that
//! goes bad later is moved to another block (see `relocate`), which takes space. So is one that a snapshot has. If that cannot be
//! done, a write that lies wholly past the hole goes on beside the record.
//!
//! A volume may also have an unfinished hole that keeps its blocks, which an earlier release made for `FALLOC_FL_ZERO_RANGE`.

use std::ops::{ControlFlow, Range};

use allmend_device::Error::{Medium, NoSpace};
use allmend_format::inode::{Flag, Hole};
use allmend_format::item::Mapping;
use bytes::Bytes;

use super::BLOCK;
use crate::blocks::Writable;
use crate::inode::tree::Tree;
use crate::inode::txn::{Edit, Fate};
use crate::inode::{Exclusive, Pledge, now};
use crate::space::Reservation;
use crate::{Error, Fs, Renamed, Result};

/// A block, and what it reads as.
type Edge = (Mapping, Bytes);

impl Fs {
    /// Makes a hole of `bytes`, which may be left unfinished.
    pub(super) async fn punch(
        &self,
        locked: &Exclusive,
        bytes: Range<u64>,
        space: &Reservation,
    ) -> Result<()> {
        if locked.fields().has(Flag::Inline) {
            let stored = bytes.start..bytes.end.min(locked.size());
            if self.has_data(locked, stored.clone()).await? {
                self.stage(
                    locked,
                    stored.start,
                    &vec![0; (stored.end - stored.start) as usize].into(),
                    space,
                    false,
                )
                .await?;
            }
            return self.write_back(locked).await;
        }
        self.regain_spare(locked, space).await?;
        // One transaction has as much of the hole as fits, and a record of the rest.
        let mut edit = Edit::new(self, locked, space);
        let mut has_edge = false;
        for edge in edges(&bytes) {
            if self.has_data(locked, edge.clone()).await? {
                Box::pin(self.lift_sum_of_edge(&mut edit, locked, edge)).await?;
                has_edge = true;
            }
        }
        let is_cleared = edit.clear_blocks(inner_blocks(&bytes), false).await?;
        let is_unfinished = has_edge || !is_cleared;
        if is_unfinished {
            self.expect_writable_edges(locked, &bytes).await?;
        }
        edit.touch(now());
        edit.decide(Renamed::only(locked.id));
        let fields = edit.fields();
        if is_unfinished {
            let (start, end) = (bytes.start.into(), bytes.end.into());
            fields.hole = Hole { start, end, content_version: fields.content_version, keeps_blocks: 0 };
            edit.fate = Fate::Listed;
        }
        self.commit([edit]).await.map(drop)
    }

    /// Finishes the unfinished hole of `bytes` in the file that is `locked`, as far as one transaction goes.
    pub(crate) async fn finish_hole(
        &self,
        edit: &mut Edit<'_>,
        locked: &Exclusive,
        bytes: Range<u64>,
    ) -> Result<()> {
        if !edit.clear_blocks(inner_blocks(&bytes), locked.fields().hole.keeps_blocks != 0).await? {
            return Ok(());
        }
        let pledge = self.pledge();
        let (frozen, own) = self.read_edges(locked, &bytes, &pledge).await?;
        if !frozen.is_empty() && edit.is_full() {
            return Ok(());
        }
        match self.store_as_read(locked, &own, &pledge).await {
            Err(Error::Disk(Medium(_))) if self.can_relocate() => {
                if let Some((bad, data)) = self.store_until_refused(locked, own, &pledge).await? {
                    return if edit.is_full() {
                        Ok(())
                    } else {
                        Box::pin(self.relocate(edit, locked, bad, data)).await
                    };
                }
            }
            stored => {
                stored?;
                for (block, data) in &frozen {
                    Box::pin(self.move_block(edit, locked, *block, data.clone())).await?;
                }
                for (block, data) in own.into_iter().chain(frozen) {
                    edit.forget_sum(block.index).await?;
                    edit.add_sums(&self.start_summing(block.index, &data).await).await?;
                }
            }
        }
        edit.fields().hole = Hole::default();
        // If a crash brought the record back, it would hide a part of a later write.
        edit.precedes_data = true;
        edit.unlist_if_done();
        Ok(())
    }

    /// Fails if the disk will not write the blocks at the edges of `bytes`. They are written with what they hold, so
    /// even a write that fails changes nothing.
    async fn expect_writable_edges(&self, locked: &Exclusive, bytes: &Range<u64>) -> Result<()> {
        let pledge = self.pledge();
        let (_, own) = self.read_edges(locked, bytes, &pledge).await?;
        match self.store_as_read(locked, &own, &pledge).await {
            // That passes, and the hole may be what makes room.
            Err(Error::Disk(NoSpace)) => Ok(()),
            stored => stored,
        }
    }

    async fn has_data(&self, locked: &Exclusive, bytes: Range<u64>) -> Result<bool> {
        Ok(!bytes.is_empty() && self.read_stored(locked, bytes).await?.iter().any(|byte| *byte != 0))
    }

    /// Overwrites `blocks` with what they read as, and so stores the zeros that stand in for some of their bytes.
    async fn store_as_read(&self, locked: &Exclusive, blocks: &[Edge], pledge: &Pledge) -> Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        let write = |(block, data): &Edge| (Writable::in_place(locked, *block, pledge), data.clone());
        // Otherwise a crash could leave the zeros and take back their cause.
        self.journal.durable(locked.last_change.get()).await?;
        self.store.write(locked, &Vec::from_iter(blocks.iter().map(write)), None).await
    }

    /// Like [`Fs::store_as_read`], one block at a time. Returns the first that the disk refuses.
    async fn store_until_refused(
        &self,
        locked: &Exclusive,
        blocks: Vec<Edge>,
        pledge: &Pledge,
    ) -> Result<Option<Edge>> {
        for edge in blocks {
            match self.store_as_read(locked, std::slice::from_ref(&edge), pledge).await {
                Err(Error::Disk(Medium(_))) => return Ok(Some(edge)),
                written => written?,
            }
        }
        Ok(None)
    }

    /// The written blocks at the edges of `bytes`: those that a snapshot has, and the others.
    async fn read_edges(
        &self,
        locked: &Exclusive,
        bytes: &Range<u64>,
        pledge: &Pledge,
    ) -> Result<(Vec<Edge>, Vec<Edge>)> {
        let mut found = Vec::new();
        for index in edges(bytes).map(|edge| edge.start / BLOCK) {
            let mapping = Tree::of(self, locked).mappings(index..index + 1).await?.pop();
            if let Some(mapping) = mapping.filter(|mapping| mapping.written) {
                found.push((mapping, self.read_stored(locked, index * BLOCK..(index + 1) * BLOCK).await?));
            }
        }
        Ok(found.into_iter().partition(|(mapping, _)| pledge.freezes(*mapping)))
    }

    /// Writes `data` to a new block, which takes the place of the `old` one.
    async fn move_block(
        &self,
        edit: &mut Edit<'_>,
        locked: &Exclusive,
        old: Mapping,
        data: Bytes,
    ) -> Result<()> {
        self.expect_room_on_disk()?;
        let claim = edit.space.claim_run(1, None)?;
        self.write_new(locked, &claim, data).await?;
        edit.unmap_next(old.index..old.end()).await?;
        edit.free(old);
        edit.map(Mapping { extent: claim.extent(), ..old }).await?;
        edit.take(claim);
        Ok(())
    }
}

impl Edit<'_> {
    /// Frees `blocks`, or keeps them as unwritten, as far as one transaction goes. True if that was all.
    async fn clear_blocks(&mut self, blocks: Range<u64>, keeps: bool) -> Result<bool> {
        if blocks.is_empty() {
            return Ok(true);
        }
        self.fields().set(Flag::Sparse, true);
        if keeps { self.unwrite_blocks(blocks).await } else { self.free_blocks(blocks).await }
    }

    /// Makes `blocks` unwritten, as far as one transaction goes. True if that was all.
    pub(super) async fn unwrite_blocks(&mut self, blocks: Range<u64>) -> Result<bool> {
        let mut from = blocks.start;
        while !self.is_full() {
            let first_written = |mapping: Mapping| match mapping.written || mapping.index >= blocks.end {
                true => ControlFlow::Break(mapping),
                false => ControlFlow::Continue(()),
            };
            let next = self.tree.scan_mappings(from, first_written).await?;
            let Some(mapping) = next.filter(|mapping| mapping.index < blocks.end && from < blocks.end) else {
                return Box::pin(self.drop_sums(blocks)).await;
            };
            self.unwrite(mapping, blocks.clone()).await?;
            from = mapping.end();
        }
        Ok(false)
    }

    /// Makes what `mapping` has of `blocks` unwritten. This needs space only to cut it.
    async fn unwrite(&mut self, mapping: Mapping, blocks: Range<u64>) -> Result<()> {
        let Some(part) = mapping.clip(blocks.start, blocks.end).filter(|_| mapping.written) else {
            return Ok(());
        };
        let unwritten = Mapping { written: false, ..part };
        if part == mapping {
            return self.rewrite(mapping.key(), mapping.key(), &unwritten.encode()).await;
        }
        if self.fields().has(Flag::Trimming) {
            allmend_env::failpoint("fs.trimming.cut").await;
        }
        self.unmap_next(part.index..part.end()).await?;
        self.map(unwritten).await
    }
}

impl Exclusive {
    /// Whether a truncate to `size` would shorten the file and leave nothing of its unfinished hole.
    pub(super) fn is_hole_cut_off_at(&self, size: u64) -> bool {
        size < self.size() && self.fields().unfinished_hole().is_some_and(|hole| size <= hole.start)
    }
}

/// The blocks that lie wholly within `bytes`.
fn inner_blocks(bytes: &Range<u64>) -> Range<u64> {
    bytes.start.div_ceil(BLOCK)..bytes.end / BLOCK
}

/// The rest of `bytes`. Each piece lies within one block.
fn edges(bytes: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
    let first_end = bytes.end.min(bytes.start.next_multiple_of(BLOCK));
    let last_start = first_end.max(bytes.end / BLOCK * BLOCK);
    [bytes.start..first_end, last_start..bytes.end].into_iter().filter(|edge| !edge.is_empty())
}
