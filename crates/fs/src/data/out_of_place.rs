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

use super::blocks_of;
use super::write::{MAPPINGS_PER_SPLIT, split_blocks};
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Moving};
use crate::{Fs, Result, interrupt};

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
