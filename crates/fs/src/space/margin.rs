//! The space that a node with `--rejoin` keeps for [wishes](super::wishes), so that it can move an overwrite on a full volume.
//!
//! It is a count of the pool's blocks, which no reservation gets and no round calls in. A move frees about as much as it takes,
//! and whatever the pool gains fills the margin first.

use std::cell::Cell;
use std::rc::Rc;

use allmend_env::Instant;
use tokio::sync::Mutex;

use super::{Allocator, Pool};

/// Enough to move a write of 1 MiB, and for what that can add to its tree.
const BLOCKS_MAX: u64 = 512;

/// All margins together are at most this part of the volume, which counts as full within 0.5%.
const SHARE: u64 = 512;

#[derive(Default)]
pub(super) struct Margin {
    /// The pool counts these as reserved.
    pub blocks: Cell<u64>,
    pub is_kept: Cell<bool>,
    target_blocks: Cell<u64>,
    /// Each reservation that has some of it has a copy of this.
    pub loan: Rc<()>,
    /// Held by the call that is next to have some.
    pub turn: Mutex<()>,
    /// Until when other nodes are not asked to make up for it.
    pub resting_until: Cell<Instant>,
}

impl Margin {
    pub fn is_lent(&self) -> bool {
        Rc::strong_count(&self.loan) > 1
    }
}

impl Pool {
    /// Brings the margin as near to its target as the spare blocks allow.
    pub(super) fn fill_margin(&self) {
        self.resize_margin(
            self.margin.target_blocks.get().min(self.margin.blocks.get() + self.spare_blocks()),
        );
    }
}

impl Allocator {
    /// Has this node keep a margin. Only one whose calls keep [notes](crate::Intent) has any use for it.
    pub fn keep_margin(&self) {
        self.pool.margin.is_kept.set(true);
        self.tend_margin();
        self.pool.stirred.notify_one();
    }

    /// Sizes the margin for the present number of nodes, and fills it.
    pub(super) fn tend_margin(&self) {
        if self.pool.margin.is_kept.get() {
            let nodes = self.cluster.view().members.len().max(1) as u64;
            self.pool
                .margin
                .target_blocks
                .set(BLOCKS_MAX.min(self.superblock.space_blocks() / SHARE / nodes));
            self.pool.fill_margin();
        }
    }
}
