//! Which of the blocks in this node's slot list can be handed out now.
//!
//! A block in the slot list is *available*, or *claimed* by work that has not committed yet, or in
//! *quarantine*: freed, but not to be written until the freeing is durable and no replay could
//! write over it. A [`Reservation`] promises a number of available blocks without choosing them.
//! None of this is on the disk, so a crash leaves it all simply free.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use allmend_env::{self as env, Instant};
use allmend_format::{BlockAddr, BlockOwner, Extent, GroupId};
use allmend_journal::{Lsn, Settled};
use tokio::sync::{Mutex, Notify};

use super::extent_set::ExtentSet;
use super::mapped::{Mapped, Places};
use super::runs::Runs;
use super::slot_list::SlotList;
use super::waiters::Waiters;
use crate::{Error, Result};

/// This node's stock of free blocks.
pub(super) struct LocalAlloc {
    available: RefCell<ExtentSet>,
    /// How many of the available blocks are promised to reservations.
    reserved_blocks: Cell<u64>,
    quarantine: RefCell<Vec<Freed>>,
    /// How many extents are in quarantine, those being let out included.
    quarantined: Cell<usize>,
    /// Held while extents are being let out of quarantine.
    pub(super) quarantine_turn: Mutex<()>,
    /// Held while the local allocation is rebalanced. Blocks may then be on their way to or from a group.
    pub(super) rebalancing: Mutex<()>,
    /// How many blocks to keep in runs, and the most to keep in fragments (see `runs`). Either stock may grow
    /// to twice this before it is cut back.
    pub(super) target_blocks: u64,
    /// Until when it is not refilled ahead of need, because space is short.
    pub(super) frugal_until: Cell<Instant>,
    /// Until when the groups are not searched at all, because what they have is being rationed.
    pub(super) scarce_until: Cell<Instant>,
    /// Held while runs, or blocks for the waiters, are on their way from the groups.
    pub(super) refilling: Mutex<()>,
    /// Groups that were found corrupt. What their headers offer may not be there to be had.
    pub(super) damaged_groups: RefCell<BTreeSet<GroupId>>,
    /// Where the search for a group with room starts.
    pub(super) home_group: Cell<GroupId>,
    pub(super) runs: Runs,
    pub(super) mapped: RefCell<Mapped>,
    /// Signalled when the local allocation may need rebalancing.
    pub(super) needs_rebalance: Notify,
    pub(super) waiters: Waiters,
}

/// Blocks in quarantine.
pub(super) struct Freed {
    pub extent: Extent,
    /// The transaction that freed them.
    lsn: Lsn,
    /// For an inode's block, the deleted file. Its tombstone must reach the disk before the block is
    /// reused.
    pub tombstone: Option<BlockOwner>,
}

impl LocalAlloc {
    pub fn new(target_blocks: u64, home_group: GroupId) -> Rc<Self> {
        let runs = Runs::new(target_blocks);
        Rc::new(Self {
            available: ExtentSet::with_runs_from(runs.short_blocks).into(),
            reserved_blocks: Cell::new(0),
            quarantine: RefCell::default(),
            quarantined: Cell::new(0),
            quarantine_turn: Mutex::new(()),
            rebalancing: Mutex::new(()),
            target_blocks,
            frugal_until: Cell::new(Instant::ZERO),
            scarce_until: Cell::new(Instant::ZERO),
            refilling: Mutex::new(()),
            damaged_groups: RefCell::default(),
            home_group: Cell::new(home_group),
            runs,
            mapped: RefCell::default(),
            needs_rebalance: Notify::new(),
            waiters: Waiters::default(),
        })
    }

    /// The blocks that are available and promised to nobody.
    pub fn spare_blocks(&self) -> u64 {
        self.available.borrow().blocks().saturating_sub(self.reserved_blocks.get())
    }

    /// Whether space is so short that the local allocation must not be refilled ahead of need.
    pub(super) fn is_frugal(&self) -> bool {
        env::now() < self.frugal_until.get()
    }

    /// How many blocks in runs would be left even if every reservation were filled from runs.
    pub(super) fn spare_in_runs(&self) -> u64 {
        self.available.borrow().blocks_in_runs().saturating_sub(self.reserved_blocks.get())
    }

    pub(super) fn blocks_in_fragments(&self) -> u64 {
        let available = self.available.borrow();
        available.blocks() - available.blocks_in_runs()
    }

    /// The most cells that the local allocation could come to need in the slot list without gaining a block.
    pub fn extent_count(&self) -> usize {
        self.available.borrow().len() + self.quarantined.get()
    }

    pub(super) fn add(&self, extent: Extent) {
        self.mapped.borrow_mut().note_extent(extent);
        self.add_unmapped(extent);
    }

    /// Adds blocks that a thin disk has been told are free.
    pub(super) fn add_unmapped(&self, extent: Extent) {
        self.available.borrow_mut().insert(extent, |_| {});
    }

    /// See [`Mapped::age`].
    pub(super) fn age_mapped(&self) -> Places {
        self.mapped.borrow_mut().age(&self.available.borrow())
    }

    /// Holds back `extent`, which the transaction `lsn` frees.
    pub fn quarantine(&self, extent: Extent, lsn: Lsn, tombstone: Option<BlockOwner>) {
        self.quarantine.borrow_mut().push(Freed { extent, lsn, tombstone });
        self.quarantined.update(|count| count + 1);
        self.needs_rebalance.notify_one();
    }

    pub(super) fn take_quarantine(&self) -> Vec<Freed> {
        self.quarantine.take()
    }

    pub(super) fn end_quarantine(&self, freed: Freed, settled: &Settled) {
        assert!(settled.covers(freed.lsn), "a crash could still undo the freeing of {:?}", freed.extent);
        self.quarantined.update(|count| count - 1);
        self.add(freed.extent);
    }

    /// The extents to give away, shortest first, so as to keep at most so many blocks and extents.
    pub(super) fn surplus(&self, keep_blocks: u64, keep_extents: usize) -> Vec<Extent> {
        let available = self.available.borrow();
        let mut excess_blocks = self.spare_blocks().saturating_sub(keep_blocks);
        let excess_extents = available.len().saturating_sub(keep_extents);
        let surplus = available.by_length().enumerate().map_while(|(rank, extent)| {
            let blocks = if rank < excess_extents { extent.blocks } else { extent.blocks.min(excess_blocks) };
            excess_blocks = excess_blocks.saturating_sub(blocks);
            (blocks > 0).then(|| Extent::between(extent.start + (extent.blocks - blocks), extent.end()))
        });
        surplus.collect()
    }

    /// The runs to give away, shortest first, so as to keep about `keep_blocks` in runs. It makes no
    /// fragment.
    pub(super) fn surplus_runs(&self, keep_blocks: u64) -> Vec<Extent> {
        let mut excess_blocks = self.spare_in_runs().saturating_sub(keep_blocks);
        let available = self.available.borrow();
        let runs = available.by_length().skip_while(|extent| extent.blocks < self.runs.short_blocks);
        let surplus = runs.map_while(|run| {
            let blocks = if run.blocks <= excess_blocks {
                run.blocks
            } else {
                excess_blocks.min(run.blocks - self.runs.short_blocks)
            };
            excess_blocks -= blocks;
            (blocks >= self.runs.short_blocks)
                .then(|| Extent::between(run.start + (run.blocks - blocks), run.end()))
        });
        surplus.collect()
    }

    /// The fragments to give away, the longest, so as to keep at most `keep_blocks` in fragments.
    pub(super) fn surplus_fragments(&self, keep_blocks: u64) -> Vec<Extent> {
        let (available, mut kept_blocks) = (self.available.borrow(), 0);
        let fragments = available.by_length().take_while(|extent| extent.blocks < self.runs.short_blocks);
        let is_kept = |fragment: &Extent| {
            kept_blocks += fragment.blocks;
            kept_blocks <= keep_blocks
        };
        fragments.skip_while(is_kept).collect()
    }

    /// Whether `slot_list` has every block that is available. This is costly.
    pub(super) fn lies_within(&self, slot_list: &SlotList) -> bool {
        self.available.borrow().by_length().all(|extent| slot_list.contains(extent))
    }

    /// Claims as much of `extent` as is still available and spare.
    pub(super) fn claim_spare(self: &Rc<Self>, extent: Extent) -> Option<ClaimedExtent> {
        let found = self.available.borrow().overlap(extent)?.intersect(extent);
        let blocks = found.blocks.min(self.spare_blocks());
        (blocks > 0).then(|| self.claim(Extent { blocks, ..found }))
    }

    fn claim(self: &Rc<Self>, extent: Extent) -> ClaimedExtent {
        self.available.borrow_mut().remove(extent, |_| {});
        ClaimedExtent { local_alloc: self.clone(), extent: Some(extent) }
    }
}

/// A promise of some of the local allocation's blocks. What is left of it goes back when it is dropped.
pub(crate) struct Reservation {
    local_alloc: Rc<LocalAlloc>,
    blocks: Cell<u64>,
    /// What was asked for when the local allocation last could not give it.
    refused_blocks: Cell<u64>,
}

impl Reservation {
    pub(super) fn empty(local_alloc: &Rc<LocalAlloc>) -> Self {
        Self { local_alloc: local_alloc.clone(), blocks: Cell::new(0), refused_blocks: Cell::new(0) }
    }

    pub fn blocks(&self) -> u64 {
        self.blocks.get()
    }

    pub(super) fn refused_blocks(&self) -> u64 {
        self.refused_blocks.get()
    }

    /// Grows the reservation to at least `blocks`. `NoSpace` here only means that the local allocation is
    /// short.
    pub fn ensure(&self, blocks: u64) -> Result<()> {
        let more = blocks.saturating_sub(self.blocks.get());
        let spare = self.local_alloc.spare_blocks();
        if more > 0
            && self.local_alloc.spare_in_runs().saturating_sub(more) < self.local_alloc.target_blocks / 2
        {
            self.local_alloc.needs_rebalance.notify_one();
        }
        if more > spare {
            self.refused_blocks.set(blocks);
            return Err(Error::NoSpace);
        }
        self.resize(self.blocks.get() + more);
        Ok(())
    }

    /// Brings it as near to `blocks` as the local allocation allows.
    pub(super) fn approach(&self, blocks: u64) {
        self.resize(blocks.min(self.blocks.get() + self.local_alloc.spare_blocks()));
    }

    /// Moves `blocks`, which this must have, to a new reservation.
    pub(super) fn split_off(&self, blocks: u64) -> Self {
        let part = Self::empty(&self.local_alloc);
        self.transfer(blocks, &part);
        part
    }

    /// Moves `blocks`, which this must have, to `other`.
    pub fn transfer(&self, blocks: u64, other: &Self) {
        self.resize(self.blocks.get() - blocks);
        other.resize(other.blocks.get() + blocks);
    }

    /// Claims a block for metadata. It comes from the back of an extent, leaving the front to a
    /// file that is growing into it.
    pub fn claim_block(&self) -> Result<ClaimedExtent> {
        self.ensure(1)?;
        let fit = self.local_alloc.available.borrow().best_fit(1).ok_or(Error::NoSpace)?;
        Ok(self.spend((fit.start + (fit.blocks - 1)).into()))
    }

    /// Claims between one and `blocks` consecutive blocks for data, from `goal` on if any are there. A file
    /// that uses up its run to the end leaves no fragment of it.
    pub fn claim_run(&self, blocks: u64, goal: Option<BlockAddr>) -> Result<ClaimedExtent> {
        self.ensure(blocks)?;
        let available = self.local_alloc.available.borrow();
        let at_goal =
            goal.and_then(|goal| Some(Extent::between(goal, available.overlap(goal.into())?.end())));
        let fit = at_goal.or_else(|| available.best_fit(blocks)).ok_or(Error::NoSpace)?;
        drop(available);
        Ok(self.spend(Extent { start: fit.start, blocks: fit.blocks.min(blocks) }))
    }

    /// So many of the reserved blocks in one run, if there is one.
    pub fn claim_whole(&self, blocks: u64) -> Option<ClaimedExtent> {
        let fit = self.local_alloc.available.borrow().best_fit(blocks)?;
        (blocks <= fit.blocks.min(self.blocks.get())).then(|| self.spend(Extent { blocks, ..fit }))
    }

    fn spend(&self, extent: Extent) -> ClaimedExtent {
        self.resize(self.blocks.get() - extent.blocks);
        self.local_alloc.claim(extent)
    }

    fn resize(&self, blocks: u64) {
        self.local_alloc.reserved_blocks.update(|reserved| reserved + blocks - self.blocks.replace(blocks));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Particular blocks, taken out of the local allocation. They go back unless a transaction keeps them.
pub(crate) struct ClaimedExtent {
    local_alloc: Rc<LocalAlloc>,
    extent: Option<Extent>,
}

impl ClaimedExtent {
    pub fn extent(&self) -> Extent {
        self.extent.expect("only `keep` empties a claim")
    }

    /// Keeps the blocks from going back. The caller's transaction must take them out of the slot list.
    pub(super) fn keep(mut self) -> Extent {
        self.extent.take().expect("only `keep` empties a claim")
    }
}

impl Drop for ClaimedExtent {
    fn drop(&mut self) {
        if let Some(extent) = self.extent {
            self.local_alloc.add(extent);
        }
    }
}
