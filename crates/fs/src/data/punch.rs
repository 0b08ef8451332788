//! Punching holes.
//!
//! A hole is one transaction, so a crash or an interrupt leaves all of it or none. The blocks at its edges are copied for
//! that. But a punch must work on a full volume, and over any number of extents. It then takes steps: the whole blocks are
//! freed, and last the edges are zeroed in place.

use std::ops::Range;

use allmend_device::Error as DiskError;
use allmend_format::inode::Flag;
use allmend_format::item::Mapping;

use super::{BLOCK, overlay};
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Error, Fs, Result};

impl Fs {
    /// Makes a hole of `bytes`, or of some of them. Returns where to go on, if there is more.
    pub(super) async fn punch_step(
        &self,
        locked: &Exclusive,
        bytes: Range<u64>,
        space: &Reservation,
    ) -> Result<Option<u64>> {
        self.regain_spare(locked, space).await?;
        let inner = bytes.start.div_ceil(BLOCK)..bytes.end / BLOCK;
        let is_inline = locked.fields().has(Flag::Inline);
        // No edge spans two blocks, of which one may be a hole that zeros would have to fill.
        let edges = match inner.start > inner.end || is_inline {
            true => [bytes.clone(), 0..0],
            false => [bytes.start..inner.start * BLOCK, inner.end * BLOCK..bytes.end],
        };
        let mut to_zero = Vec::new();
        for edge in edges.map(|edge| edge.start..edge.end.min(locked.size())) {
            if !edge.is_empty() && self.read_stored(locked, edge.clone()).await?.iter().any(|byte| *byte != 0)
            {
                to_zero.push(edge);
            }
        }
        if !is_inline && !to_zero.is_empty() {
            match Box::pin(self.punch_at_once(locked, inner.clone(), &to_zero)).await {
                Ok(true) => return Ok(None),
                Ok(false) | Err(Error::NoSpace | Error::Disk(DiskError::NoSpace)) => {}
                Err(error) => return Err(error),
            }
        }
        if !inner.is_empty() && !is_inline {
            let mut edit = Edit::new(self, locked, space);
            let done = edit.free_blocks(inner.clone()).await?;
            edit.fields().set(Flag::Sparse, true);
            edit.touch(now());
            self.commit([edit]).await?;
            if !done {
                return Ok(Some(bytes.start));
            }
        }
        for edge in to_zero {
            self.stage(locked, edge.start, &vec![0; (edge.end - edge.start) as usize], space).await?;
        }
        self.write_back(locked).await?;
        Ok(None)
    }

    /// Frees the `inner` blocks and zeroes the `edges`. False, with nothing changed, if that is too much for one transaction.
    async fn punch_at_once(
        &self,
        locked: &Exclusive,
        inner: Range<u64>,
        edges: &[Range<u64>],
    ) -> Result<bool> {
        self.expect_room_on_disk()?;
        // Not the call's reservation, for whose needs it would wait.
        let space = Reservation::empty(&self.pool);
        let (mut edit, mut copies) = (Edit::new(self, locked, &space), Vec::new());
        for edge in edges {
            let index = edge.start / BLOCK;
            let mut bytes = Vec::from(self.read_stored(locked, index * BLOCK..(index + 1) * BLOCK).await?);
            if edit.is_full() {
                return Ok(false);
            }
            overlay(&mut bytes, index * BLOCK, &vec![0; (edge.end - edge.start) as usize], edge.start);
            let claim = space.claim_block()?;
            let extent = claim.extent();
            edit.take(claim);
            if let Some(old) = edit.unmap_next(index..index + 1).await? {
                edit.free(old.extent);
            }
            edit.map(Mapping { index, extent, written: true }).await?;
            copies.push((extent.start.offset(), bytes.into()));
        }
        if !inner.is_empty() {
            if !edit.free_blocks(inner).await? {
                return Ok(false);
            }
            edit.fields().set(Flag::Sparse, true);
        }
        self.write_data(locked, &copies, None).await?;
        edit.touch(now());
        self.commit([edit]).await.map(|_| true)
    }
}
