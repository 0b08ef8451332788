//! How large a transaction is, which the journal limits to [`MAX_TRANSACTION_BLOCKS`].
//!
//! A transaction holds each edit's inode, its changed tree nodes, and the ledger pages and quota counters that change. A user can
//! arrange for every extent that is taken or freed to change three pages of its own. So there are two rules:
//!
//! - Long work asks [`Edit::is_full`] before each *step*, which is one data extent and at most three changes to the
//!   tree. That leaves room for the worst step, so such work is never too large in a tree of up to four levels below
//!   its root. A fifth takes hundreds of millions of splits.
//! - Every transaction is measured before it changes anything, and refused if it is too large. The largest that cannot
//!   take steps sets the longest extended attribute. That fills about 20 nodes, and takes over those of the old value.

use allmend_format::ledger::PAGE_CELLS;
use allmend_journal::{MAX_TRANSACTION_BLOCKS, MAX_TRANSACTION_FORGETS};

use super::{Edit, Fate};
use crate::inode::InodeCache;
use crate::{Error, Lack, Result};

/// How many extents an edit may take and free before it counts as full.
pub(crate) const EXTENTS_MAX: usize = 128;

/// Taking an extent empties one cell and fills two. Freeing one empties two and fills one.
const PAGES_PER_EXTENT: usize = 3;

/// The inode, the ledger's first page, the page that lists the file, and those for freeing the inode's block.
const FIXED_BLOCKS: usize = 3 + PAGES_PER_EXTENT;

/// The most blocks that a step adds, in a tree that has so many `levels` below its root when the step ends.
const fn step_blocks_max(levels: usize) -> usize {
    // It changes two nodes of each level. One of them is new, or both if the root has split.
    let insertion = 2 * levels + (levels + 1) * PAGES_PER_EXTENT;
    // It changes one node of each level, frees one, and frees another as the root sinks.
    let removal = levels + 2 * levels * PAGES_PER_EXTENT;
    3 * if insertion > removal { insertion } else { removal } + PAGES_PER_EXTENT
}

/// The pages of quota counters that an edit changes: that of its old label, and that of its new one.
const COUNTER_PAGES: usize = 2;

/// A copy, and a path of the deadlist that splits. It is not their worst case, but nor can all parts of a step be at once.
const KEEPING_BLOCKS: usize = 16;

const _: () = assert!(FIXED_BLOCKS + COUNTER_PAGES + step_blocks_max(4 + 1) <= MAX_TRANSACTION_BLOCKS);

impl Edit<'_> {
    /// Whether long work must commit now and go on in another transaction. Never before its first step.
    pub fn is_full(&self) -> bool {
        let is_untouched = self.tree.changed.is_empty() && self.extents() == 0;
        let step = step_blocks_max(usize::from(self.tree.root.node().level()) + 1);
        self.extents() >= EXTENTS_MAX
            || !is_untouched && self.blocks_max() + step + self.keeping_blocks_max() > MAX_TRANSACTION_BLOCKS
    }

    /// What its commit may add for snapshots: a copy, items of the deadlist, and a claim for each node that moves.
    fn keeping_blocks_max(&self) -> usize {
        match self.tree.cache.history.deadlist.get() {
            Some(_) => KEEPING_BLOCKS + self.tree.changed.len(),
            None => 0,
        }
    }

    fn counter_pages(&self) -> usize {
        let had_label = self.locked.is_some_and(|locked| locked.block().inode().quota.get().is_some());
        if had_label || self.tree.root.inode().quota.get().is_some() { COUNTER_PAGES } else { 0 }
    }

    fn extents(&self) -> usize {
        self.claims.len() + self.freed.len()
    }

    /// The most blocks that it could take as it stands.
    fn blocks_max(&self) -> usize {
        // A small ledger has few pages to change. But it may grow before this commits, and only an edit that
        // can be turned back may count on it.
        let pages_max = if self.is_owed { usize::MAX } else { self.tree.cache.ledger.borrow().pages() + 1 };
        FIXED_BLOCKS
            + self.counter_pages()
            + self.tree.changed.len()
            + pages_max.min(PAGES_PER_EXTENT * self.extents())
    }
}

impl InodeCache {
    /// Fails if `edits` are too large for the journal. The ledger must have the cells for them.
    pub(super) fn expect_to_fit(&self, edits: &[Edit<'_>]) -> Result<()> {
        let ledger = self.ledger.borrow();
        let sum = |of: fn(&Edit<'_>) -> usize| edits.iter().map(of).sum::<usize>();
        let nodes = sum(|edit| {
            1 + edit.tree.changed.len()
                + edit.counter_pages()
                + edit.past.copies.len()
                + edit.past.stub.iter().len()
        });
        let pages_max = sum(|edit| FIXED_BLOCKS - 1 + PAGES_PER_EXTENT * edit.extents());
        let pages = || {
            let mut trial = ledger.clone();
            edits.iter().for_each(|edit| edit.enter_in(&mut trial));
            trial.changed_pages()
        };
        let fits = |pages| nodes + pages <= MAX_TRANSACTION_BLOCKS;
        let forgets = sum(|edit| edit.freed_nodes.len() + usize::from(edit.fate == Fate::Deleted));
        // The copy is dear, and seldom needed.
        let new_pages = pages_max.div_ceil(PAGE_CELLS);
        if forgets <= MAX_TRANSACTION_FORGETS
            && (fits(pages_max.min(ledger.pages() + new_pages)) || fits(pages()))
        {
            return Ok(());
        }
        if edits.iter().any(|edit| !edit.is_owed && edit.ledger_pages < ledger.pages()) {
            // It counted on a smaller ledger.
            return Err(Error::Crowded(Lack::Cells));
        }
        tracing::warn!(
            "a change to inode {} is too large for one transaction, and is refused",
            edits[0].file()
        );
        Err(Error::NoSpace)
    }
}
