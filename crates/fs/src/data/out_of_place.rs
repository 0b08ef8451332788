//! Overwriting by giving the file new blocks, for a call that a successor may have to finish.
//!
//! **Such a write shows with its commit, whole, or never.** So its receipt says all, and no other node reads a part of it while
//! its mount has no node. The old blocks are freed by the same transaction.
//!
//! An overwrite must not fail for want of space, nor cost anybody his trash. So a node keeps a margin for it (`space/margin.rs`),
//! and on a thin disk it reuses the storage that earlier ones have left (`space/vacated.rs`). If it finds no space even so, it goes
//! in place (see `resumed`).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use allmend_env::{Bug, is_skipped, planted};

use super::blocks_of;
use super::write::{MAPPINGS_PER_SPLIT, split_blocks};
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Moving};
use crate::space::Reservation;
use crate::{Fs, Result, interrupt};

impl Fs {
    /// The blocks that the running call should move in order to write `bytes`, and how much `space` has grown for that. The write
    /// takes `other_blocks` besides, of which `new_blocks` are for new data.
    pub(super) async fn plan_move(
        &self,
        locked: &Exclusive,
        tree: &Tree<'_>,
        bytes: Range<u64>,
        space: &Reservation,
        (new_blocks, other_blocks): (u64, u64),
    ) -> Result<(Moving, u64)> {
        // What lies past the size shows only with the commit anyway, so a log's last block stays where it is.
        let stored = bytes.start..bytes.end.min(locked.fields().size.get());
        if stored.is_empty()
            || interrupt::intent().is_none()
            || self.is_room_wanted()
            || planted(Bug::OverwriteShowsEarly)
            || is_skipped("fs.write.move")
        {
            return Ok(Default::default());
        }
        let mappings = tree.mappings(blocks_of(stored)).await?;
        let is_unpaid =
            |block: &u64| locked.buffer.borrow().as_ref().is_none_or(|it| !it.moving.blocks.contains(block));
        let written = || mappings.iter().filter(|it| it.written);
        let blocks = BTreeSet::from_iter(written().flat_map(|it| it.index..it.end()).filter(is_unpaid));
        let count = blocks.len() as u64;
        // Each mapping may lie in a leaf of its own, and be cut at both ends. The new blocks may all lie apart.
        let tree_blocks =
            (2 * count.min(written().count() as u64) + count / MAPPINGS_PER_SPLIT) * split_blocks(tree);
        // New data gets nothing from the margin.
        if count == 0
            || !space.ensure(new_blocks).and_then(|()| space.wish_for(other_blocks + tree_blocks + count))?
        {
            return Ok(Default::default());
        }
        let places = Box::pin(self.reuse_vacated(count)).await?;
        let unplaced = count - places.iter().map(|it| it.extent().blocks).sum::<u64>();
        Ok((Moving { blocks, places: RefCell::new(places.into()) }, unplaced + tree_blocks))
    }
}
