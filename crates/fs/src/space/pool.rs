//! Which of the blocks in this node's ledger can be handed out now.
//!
//! A block in the ledger is *available*, or *claimed* by work that has not committed yet, or in
//! *quarantine*: freed, but not to be written until the freeing is durable and no replay could
//! write over it. A [`Reservation`] promises a number of available blocks without choosing them.
//! None of this is on the disk, so a crash leaves it all simply free.
//!
//! A block of *data* stays in quarantine until a checkpoint has passed its freeing. If the journal were damaged before
//! that, a repair would give the file its old map back, and nothing in such a block says whose bytes it holds.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use allmend_env::{self as env, Instant};
use allmend_format::{BlockAddr, Extent, GroupId, Owner};
use allmend_journal::Lsn;
use tokio::sync::{Mutex, Notify};

use super::extent_set::ExtentSet;
use super::mapped::{Mapped, Places};
use super::margin::Margin;
use super::runs::Runs;
use super::thin::FullElsewhere;
use super::vacated::Vacated;
use super::waiters::Waiters;
use crate::{Error, Result};

/// This node's stock of free blocks.
pub(crate) struct Pool {
    available: RefCell<ExtentSet>,
    /// How many of the available blocks are promised to reservations.
    reserved_blocks: Cell<u64>,
    quarantine: RefCell<Vec<Freed>>,
    /// The extents of data in quarantine, each with the transaction that freed it and whether it is [`Vacated`], oldest first.
    data_quarantine: RefCell<VecDeque<(Lsn, Extent, bool)>>,
    pub(super) vacated: Vacated,
    pub(super) margin: Margin,
    /// How many extents are in quarantine, those being let out included.
    quarantined: Cell<usize>,
    /// Signalled when an extent goes into quarantine.
    pub(super) quarantine_grew: Notify,
    /// Held while metadata is being let out of quarantine.
    pub(super) quarantine_turn: Mutex<()>,
    /// Held while the pool is tended. Blocks may then be on their way to or from a group.
    pub(super) tending: Mutex<()>,
    /// How many blocks to keep in runs, and the most to keep in crumbs (see `runs`). Either stock may grow
    /// to twice this before it is cut back.
    pub(super) target_blocks: u64,
    /// Until when it is not refilled ahead of need, because space is short.
    pub(super) frugal_until: Cell<Instant>,
    /// Until when the groups are not searched at all, because what they have is being rationed.
    /// Zero unless the last round has found too little.
    pub(super) scarce_until: Cell<Instant>,
    /// Held while runs, or blocks for the waiters, are on their way from the groups.
    pub(super) gathering: Mutex<()>,
    /// Groups that were found corrupt. What their headers offer may not be there to be had.
    pub(super) damaged_groups: RefCell<BTreeSet<GroupId>>,
    /// Where the search for a group with room starts.
    pub(super) home_group: Cell<GroupId>,
    pub(super) runs: Runs,
    pub(super) mapped: RefCell<Mapped>,
    pub(super) full_elsewhere: FullElsewhere,
    /// Signalled when the pool may need tending.
    pub(super) stirred: Notify,
    pub(super) waiters: Waiters,
}

/// Metadata blocks in quarantine.
pub(super) struct Freed {
    pub extent: Extent,
    /// For an inode's block, the deleted file. Its tombstone must reach the disk before the block is
    /// reused.
    pub tombstone: Option<Owner>,
}

impl Pool {
    pub fn new(target_blocks: u64, home_group: GroupId) -> Rc<Self> {
        let runs = Runs::new(target_blocks);
        Rc::new(Self {
            available: ExtentSet::with_runs_from(runs.short_blocks).into(),
            reserved_blocks: Cell::new(0),
            quarantine: RefCell::default(),
            data_quarantine: RefCell::default(),
            vacated: Vacated::default(),
            margin: Margin::default(),
            quarantined: Cell::new(0),
            quarantine_grew: Notify::new(),
            quarantine_turn: Mutex::new(()),
            tending: Mutex::new(()),
            target_blocks,
            frugal_until: Cell::new(Instant::ZERO),
            scarce_until: Cell::new(Instant::ZERO),
            gathering: Mutex::new(()),
            damaged_groups: RefCell::default(),
            home_group: Cell::new(home_group),
            runs,
            mapped: RefCell::default(),
            full_elsewhere: FullElsewhere::default(),
            stirred: Notify::new(),
            waiters: Waiters::default(),
        })
    }

    /// The blocks that are available and promised to nobody.
    pub fn spare_blocks(&self) -> u64 {
        self.available.borrow().blocks().saturating_sub(self.reserved_blocks.get())
    }

    /// Whether space is so short that the pool must not be refilled ahead of need.
    pub(super) fn is_frugal(&self) -> bool {
        env::now() < self.frugal_until.get()
    }

    /// How many blocks in runs would be left even if every reservation were filled from runs.
    pub fn spare_in_runs(&self) -> u64 {
        self.available.borrow().blocks_in_runs().saturating_sub(self.reserved_blocks.get())
    }

    pub(super) fn blocks_in_crumbs(&self) -> u64 {
        let available = self.available.borrow();
        available.blocks() - available.blocks_in_runs()
    }

    /// The most cells that the pool could come to need in the ledger without gaining a block.
    pub fn fragments(&self) -> usize {
        self.available.borrow().len() + self.quarantined.get() + self.vacated.ready.borrow().len()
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

    /// Holds back `extent`, which the transaction being appended frees.
    pub fn quarantine(&self, extent: Extent, tombstone: Option<Owner>) {
        self.quarantine.borrow_mut().push(Freed { extent, tombstone });
        self.quarantined.update(|count| count + 1);
        self.quarantine_grew.notify_one();
    }

    /// The same for blocks of data, which transaction `lsn` frees.
    pub fn quarantine_data(&self, extent: Extent, lsn: Lsn, is_vacated: bool) {
        self.data_quarantine.borrow_mut().push_back((lsn, extent, is_vacated));
        self.vacated.waiting_blocks.update(|blocks| blocks + u64::from(is_vacated) * extent.blocks);
        self.quarantined.update(|count| count + 1);
        self.stirred.notify_one();
        self.quarantine_grew.notify_one();
    }

    /// The first and the last transaction whose data is in quarantine.
    pub(super) fn data_in_quarantine(&self) -> Option<(Lsn, Lsn)> {
        let data = self.data_quarantine.borrow();
        Some((data.front()?.0, data.back()?.0))
    }

    /// [`Pool::fragments`], but for those that wait for a checkpoint or are kept apart.
    pub(super) fn fragments_at_hand(&self) -> usize {
        self.fragments() - self.data_quarantine.borrow().len() - self.vacated.ready.borrow().len()
    }

    /// Lets out the data of the transactions that are `checkpointed`.
    pub(super) fn end_data_quarantine(&self, checkpointed: impl Fn(Lsn) -> bool) {
        while let Some((_, extent, is_vacated)) =
            self.data_quarantine.borrow_mut().pop_front_if(|(lsn, ..)| checkpointed(*lsn))
        {
            if is_vacated {
                self.quarantined.update(|count| count - 1);
                self.vacated.end_quarantine(extent);
            } else {
                self.end_quarantine(Freed { extent, tombstone: None });
            }
        }
    }

    pub(super) fn take_quarantine(&self) -> Vec<Freed> {
        self.quarantine.take()
    }

    pub(super) fn end_quarantine(&self, freed: Freed) {
        self.quarantined.update(|count| count - 1);
        self.add(freed.extent);
        self.fill_margin();
    }

    pub(super) fn resize_margin(&self, blocks: u64) {
        self.reserved_blocks.update(|reserved| reserved + blocks - self.margin.blocks.replace(blocks));
    }

    /// Claims between one and `blocks` consecutive vacated blocks, if any are ready.
    pub(super) fn claim_vacated(self: &Rc<Self>, blocks: u64) -> Option<Claim> {
        let mut ready = self.vacated.ready.borrow_mut();
        let fit = ready.best_fit(blocks).filter(|_| blocks > 0)?;
        let extent = Extent { blocks: fit.blocks.min(blocks), ..fit };
        ready.remove(extent, |_| {});
        Some(Claim { pool: self.clone(), extent: Some(extent) })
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

    /// The runs to give away, shortest first, so as to keep about `keep_blocks` in runs. It makes no crumb.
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

    /// The crumbs to give away, the longest, so as to keep at most `keep_blocks` in crumbs.
    pub(super) fn surplus_crumbs(&self, keep_blocks: u64) -> Vec<Extent> {
        let (available, mut kept_blocks) = (self.available.borrow(), 0);
        let crumbs = available.by_length().take_while(|extent| extent.blocks < self.runs.short_blocks);
        let is_kept = |crumb: &Extent| {
            kept_blocks += crumb.blocks;
            kept_blocks <= keep_blocks
        };
        crumbs.skip_while(is_kept).collect()
    }

    /// Claims as much of `extent` as is still available and spare.
    pub(super) fn claim_spare(self: &Rc<Self>, extent: Extent) -> Option<Claim> {
        let found = self.available.borrow().overlap(extent)?.intersect(extent);
        let blocks = found.blocks.min(self.spare_blocks());
        (blocks > 0).then(|| self.claim(Extent { blocks, ..found }))
    }

    fn claim(self: &Rc<Self>, extent: Extent) -> Claim {
        self.available.borrow_mut().remove(extent, |_| {});
        Claim { pool: self.clone(), extent: Some(extent) }
    }
}

/// A promise of some of the pool's blocks. What is left of it goes back when it is dropped.
pub(crate) struct Reservation {
    pool: Rc<Pool>,
    blocks: Cell<u64>,
    /// What was asked for when the pool last could not give it.
    refused_blocks: Cell<u64>,
    extras: Cell<Extras>,
    /// What [`Reservation::wish_for`] has asked for in vain. `None` once the call has given up its wishes.
    pub(super) wished_blocks: Cell<Option<u64>>,
    /// Set if some of it has come from the [`Margin`].
    loan: RefCell<Option<Rc<()>>>,
}

/// Whether a call uses space for something that it could do without.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Extras {
    None,
    Some,
    /// It has been refused space, and is trying again without.
    Forgone,
}

impl Reservation {
    pub fn empty(pool: &Rc<Pool>) -> Self {
        Self {
            pool: pool.clone(),
            blocks: Cell::new(0),
            refused_blocks: Cell::new(0),
            extras: Cell::new(Extras::None),
            wished_blocks: Cell::new(Some(0)),
            loan: RefCell::default(),
        }
    }

    /// Notes that the call wants space for something that it could do without.
    pub fn note_extra(&self) {
        self.extras.set(Extras::Some);
    }

    /// Whether it must do without.
    pub fn is_without_extras(&self) -> bool {
        self.extras.get() == Extras::Forgone
    }

    /// Has it do without from now on. False if that changes nothing.
    pub(super) fn forgo_extras(&self) -> bool {
        self.extras.replace(Extras::Forgone) == Extras::Some
    }

    pub fn blocks(&self) -> u64 {
        self.blocks.get()
    }

    pub(super) fn refused_blocks(&self) -> u64 {
        self.refused_blocks.get()
    }

    /// Grows the reservation to at least `blocks`. `NoSpace` here only means that the pool is short.
    pub fn ensure(&self, blocks: u64) -> Result<()> {
        let more = blocks.saturating_sub(self.blocks.get());
        let spare = self.pool.spare_blocks();
        if more > 0 && self.pool.spare_in_runs().saturating_sub(more) < self.pool.target_in_runs() / 2 {
            self.pool.stirred.notify_one();
        }
        if more > spare {
            self.refused_blocks.set(blocks);
            return Err(Error::NoSpace);
        }
        self.resize(self.blocks.get() + more);
        Ok(())
    }

    /// The same for blocks that the caller can do without, so that nobody goes to find them. False if the pool is short.
    pub fn try_ensure(&self, blocks: u64) -> bool {
        blocks <= self.blocks.get() + self.pool.spare_blocks() && self.ensure(blocks).is_ok()
    }

    /// The same, with the margin for what the spare blocks lack.
    pub(super) fn ensure_with_margin(&self, blocks: u64) -> bool {
        let (lacking, margin) =
            (blocks.saturating_sub(self.blocks.get() + self.pool.spare_blocks()), &self.pool.margin);
        let Some(left) = margin.blocks.get().checked_sub(lacking) else { return false };
        if lacking > 0 {
            env::reached("a wish was met from the margin");
            self.pool.resize_margin(left);
            self.loan.replace(Some(margin.loan.clone()));
        }
        self.try_ensure(blocks)
    }

    /// Empties it if some of it has come from the margin.
    pub(super) fn end_loan(&self) {
        if self.loan.take().is_some() {
            self.resize(0);
            self.pool.fill_margin();
        }
    }

    /// Brings it as near to `blocks` as the pool allows.
    pub fn approach(&self, blocks: u64) {
        self.resize(blocks.min(self.blocks.get() + self.pool.spare_blocks()));
    }

    /// Moves `blocks`, which this must have, to a new reservation.
    pub fn split_off(&self, blocks: u64) -> Self {
        let part = Self::empty(&self.pool);
        self.transfer(blocks, &part);
        part
    }

    /// Moves `blocks`, which this must have, to `other`.
    pub fn transfer(&self, blocks: u64, other: &Self) {
        self.resize(self.blocks.get() - blocks);
        other.resize(other.blocks.get() + blocks);
    }

    /// The same, if `other` ends with the next write-back. Whoever wants the margin then waits for that.
    pub fn transfer_with_loan(&self, blocks: u64, other: &Self) {
        self.transfer(blocks, other);
        self.loan.borrow().iter().for_each(|loan| _ = other.loan.replace(Some(loan.clone())));
    }

    /// Claims a block for metadata. It comes from the back of an extent, leaving the front to a
    /// file that is growing into it.
    pub fn claim_block(&self) -> Result<Claim> {
        self.ensure(1)?;
        let fit = self.pool.available.borrow().best_fit(1).ok_or(Error::NoSpace)?;
        Ok(self.spend((fit.start + (fit.blocks - 1)).into()))
    }

    /// Claims between one and `blocks` consecutive blocks for data, from `goal` on if any are there. A file
    /// that uses up its run to the end leaves no crumb of it.
    pub fn claim_run(&self, blocks: u64, goal: Option<BlockAddr>) -> Result<Claim> {
        self.ensure(blocks)?;
        let available = self.pool.available.borrow();
        let at_goal =
            goal.and_then(|goal| Some(Extent::between(goal, available.overlap(goal.into())?.end())));
        let fit = at_goal.or_else(|| available.best_fit(blocks)).ok_or(Error::NoSpace)?;
        drop(available);
        Ok(self.spend(Extent { start: fit.start, blocks: fit.blocks.min(blocks) }))
    }

    fn spend(&self, extent: Extent) -> Claim {
        self.resize(self.blocks.get() - extent.blocks);
        self.pool.claim(extent)
    }

    fn resize(&self, blocks: u64) {
        self.pool.reserved_blocks.update(|reserved| reserved + blocks - self.blocks.replace(blocks));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
        self.pool.fill_margin();
    }
}

/// Particular blocks, taken out of the pool. They go back unless a transaction keeps them.
pub(crate) struct Claim {
    pool: Rc<Pool>,
    extent: Option<Extent>,
}

impl Claim {
    pub fn extent(&self) -> Extent {
        self.extent.expect("only `keep` empties a claim")
    }

    /// Takes off its first so many `blocks`, which must be fewer than it has.
    pub fn split_to(&mut self, blocks: u64) -> Self {
        let whole = self.extent();
        self.extent = Some(Extent::between(whole.start + blocks, whole.end()));
        Self { pool: self.pool.clone(), extent: Some(Extent { blocks, ..whole }) }
    }

    /// Keeps the blocks from going back. The caller's transaction must take them out of the ledger.
    pub fn keep(mut self) -> Extent {
        self.extent.take().expect("only `keep` empties a claim")
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(extent) = self.extent {
            self.pool.add(extent);
        }
    }
}
