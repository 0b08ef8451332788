//! Overwriting by giving the file new blocks, for a call that a successor may have to finish.
//!
//! **Such a write shows with its commit, whole, or never.** So its receipt says all, and no other node reads a part of it while
//! its mount has no node. The old blocks are freed by the same transaction.
//!
//! An overwrite must not fail for want of space, nor cost anybody his trash. So where there is none to be had nearby, it goes in
//! place (see `resumed`).

use std::collections::BTreeSet;
use std::ops::Range;

use allmend_env::{Bug, is_skipped, planted};
use allmend_format::item::Mapping;

use super::blocks_of;
use super::write::{MAPPINGS_PER_SPLIT, split_blocks};
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::{Fs, Result, interrupt};

/// The blocks of a buffer that have space reserved for a new place.
#[derive(Default)]
pub(crate) struct Moving(BTreeSet<u64>);

impl Moving {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn join(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Whether the first block of `mapping` gets a new place.
    pub(super) fn takes(&self, mapping: Mapping) -> bool {
        mapping.written && self.0.contains(&mapping.index)
    }

    /// The start of `mapping`, as far as its blocks fare alike.
    pub(super) fn uniform_start(&self, mapping: Mapping) -> Mapping {
        let blocks = mapping.index..mapping.end();
        let end = match self.takes(mapping) {
            true => blocks.into_iter().find(|block| !self.0.contains(block)),
            false => self.0.range(blocks).next().copied().filter(|_| mapping.written),
        };
        end.and_then(|end| mapping.clip(mapping.index, end)).unwrap_or(mapping)
    }
}

impl Fs {
    /// The blocks that the running call should move in order to write `bytes`, and the most space that this takes.
    pub(super) async fn plan_move(
        &self,
        locked: &Exclusive,
        tree: &Tree<'_>,
        bytes: Range<u64>,
    ) -> Result<(Moving, u64)> {
        // What lies past the size shows only with the commit anyway, so a log's last block stays where it is.
        let stored = bytes.start..bytes.end.min(locked.fields().size.get());
        if stored.is_empty()
            || interrupt::intent().is_none()
            || self.is_out_of_space()
            || self.journal.is_disk_full()
            || planted(Bug::OverwriteShowsEarly)
            || is_skipped("fs.write.move")
        {
            return Ok(Default::default());
        }
        let (mappings, buffer) = (tree.mappings(blocks_of(stored)).await?, locked.buffer.borrow());
        let is_unpaid = |block: &u64| buffer.as_ref().is_none_or(|it| !it.moving.0.contains(block));
        let written = || mappings.iter().filter(|it| it.written);
        let blocks = BTreeSet::from_iter(written().flat_map(|it| it.index..it.end()).filter(is_unpaid));
        // Each mapping may lie in a leaf of its own, and be cut at both ends. The new blocks may all lie apart.
        let count = blocks.len() as u64;
        let splits = 2 * count.min(written().count() as u64) + count / MAPPINGS_PER_SPLIT;
        Ok((Moving(blocks), count + splits * split_blocks(tree)))
    }
}
