//! What a node knows of snapshots while it changes files: which epochs may have one, and what it has promised in which.
//!
//! It never waits to find out. An epoch about which it has not read the catalogue is taken to have a snapshot, and so is one
//! whose deletion it has not heard of. That may keep a block for nothing, which `snapshots::pruning` then frees.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;

use allmend_env::{Bug, planted};
use allmend_format::item::Mapping;
use allmend_format::snapshot::Epoch;
use allmend_format::{Block, FileId};
use tokio::sync::Notify;

use super::InodeCache;
use crate::Result;
use crate::space::{Pool, Reservation};

/// What a node keeps back for the copies that changes must make. Half of it is only for those that cannot be refused.
const RESERVE_BLOCKS: u64 = 64;

pub(crate) struct History {
    /// The epochs of the snapshots, in order, as of the last reading of the catalogue.
    snapshots: RefCell<Vec<Epoch>>,
    /// No epoch up to this gets a snapshot that the list lacks.
    known_to: Cell<Epoch>,
    /// Where this node lists the blocks that it keeps. It is known before any epoch ends that has a snapshot.
    pub deadlist: Cell<Option<FileId>>,
    /// How many pledges there are in the even epoch, and in the odd one.
    pledges: [Cell<usize>; 2],
    reserve: Reservation,
    /// How much more than [`RESERVE_BLOCKS`] that holds, for work under way.
    pledged_blocks: Cell<u64>,
    /// Signalled when a deadlist may have blocks that no snapshot has.
    pub may_prune: Notify,
}

/// Keeps the next epoch from ending, so that work which has begun in this one can go by it.
pub(crate) struct Pledge {
    epoch: Epoch,
    backing: Backing,
}

/// A share of the reserve, for commits that must not fail.
pub(crate) struct Backing {
    history: Rc<History>,
    blocks: u64,
}

impl History {
    pub fn new(pool: &Rc<Pool>) -> Rc<Self> {
        let (snapshots, known_to, deadlist, pledges, pledged_blocks, may_prune) = Default::default();
        let reserve = Reservation::empty(pool);
        Rc::new(Self { snapshots, known_to, deadlist, pledges, reserve, pledged_blocks, may_prune })
    }

    /// Whether any of these `epochs` may have a snapshot, now or later.
    pub fn may_have_snapshot(&self, epochs: RangeInclusive<Epoch>) -> bool {
        let (snapshots, first_unknown) =
            (self.snapshots.borrow(), self.known_to.get().next().max(*epochs.start()));
        let next = snapshots.get(snapshots.partition_point(|epoch| epoch < epochs.start()));
        next.is_some_and(|epoch| epochs.contains(epoch)) || epochs.contains(&Epoch(first_unknown.0 | 1))
    }

    /// Takes in the `snapshots` of a catalogue that was read, durably, after the view had reached `epoch`.
    pub fn learn(&self, epoch: Epoch, snapshots: Vec<Epoch>) {
        let (known_to, old) =
            (self.known_to.replace(epoch.max(self.known_to.get())), self.snapshots.replace(snapshots));
        let unknown = (known_to.next().0..=epoch.0).map(Epoch).filter(|epoch| epoch.is_odd());
        if old.into_iter().chain(unknown).any(|epoch| !self.may_have_snapshot(epoch..=epoch)) {
            self.may_prune.notify_one();
        }
        self.fill_reserve(0);
    }

    /// Whether any pledge from before `epoch`, which is the current one, is left.
    pub fn has_pledges_before(&self, epoch: Epoch) -> bool {
        self.pledges[usize::from(!epoch.is_odd())].get() > 0
    }

    /// Brings the reserve as near to its size, and to `more`, as the pool allows.
    pub fn fill_reserve(&self, more: u64) {
        let has_snapshots = !self.snapshots.borrow().is_empty();
        let blocks = more + if has_snapshots { RESERVE_BLOCKS + self.pledged_blocks.get() } else { 0 };
        if blocks != self.reserve.blocks() {
            // The first has the pool refilled.
            self.reserve.try_ensure(blocks);
            self.reserve.approach(blocks);
        }
    }

    /// Up to so many `blocks` for a transaction. If it has a `caller` that can be refused, it gets them all or `NoSpace`.
    pub fn provide(&self, blocks: u64, caller: Option<&Reservation>) -> Result<Reservation> {
        self.fill_reserve(blocks);
        if let Some(caller) = caller {
            let needed = blocks + self.pledged_blocks.get() + RESERVE_BLOCKS / 2;
            let lacking = needed.saturating_sub(self.reserve.blocks());
            caller.ensure(lacking)?;
            caller.transfer(lacking, &self.reserve);
        }
        Ok(self.reserve.split_off(blocks.min(self.reserve.blocks())))
    }

    /// Sees to it that the reserve, if there is one, has what commits that cannot be refused may need, and so many more `blocks`.
    /// If there is none yet, the next snapshot is not taken without those.
    pub fn back(self: &Rc<Self>, blocks: u64, caller: &Reservation) -> Result<Backing> {
        self.pledged_blocks.update(|sum| sum + blocks);
        let backing = Backing { history: self.clone(), blocks };
        if !self.snapshots.borrow().is_empty() {
            self.provide(0, Some(caller))?;
        }
        Ok(backing)
    }

    fn pledge(self: &Rc<Self>, epoch: Epoch) -> Pledge {
        self.pledges[usize::from(epoch.is_odd())].update(|count| count + 1);
        Pledge { epoch, backing: Backing { history: self.clone(), blocks: 0 } }
    }
}

impl InodeCache {
    /// The current epoch, as far as this node knows.
    pub(crate) fn epoch(&self) -> Epoch {
        self.cluster.view().epoch
    }

    pub(crate) fn pledge(&self) -> Pledge {
        self.history.pledge(self.epoch())
    }
}

impl Pledge {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Another in the same epoch.
    pub fn renewed(&self) -> Self {
        self.backing.history.pledge(self.epoch)
    }

    /// Whether the blocks of `mapping` must stay as they are. While a snapshot is being taken, all written ones must.
    pub fn freezes(&self, mapping: Mapping) -> bool {
        mapping.written
            && self.backing.history.may_have_snapshot(mapping.born..=self.epoch)
            && !planted(Bug::SnapshotOverwritten)
    }

    /// Whether a snapshot may have any block of the file with this `inode`.
    pub fn concerns(&self, inode: &Block) -> bool {
        inode.inode().previous().is_some()
            || inode.inode().links != 0 && self.backing.history.may_have_snapshot(inode.born()..=self.epoch)
    }

    /// How many blocks it holds in the reserve.
    pub fn blocks(&self) -> u64 {
        self.backing.blocks
    }

    /// Moves `blocks` from `space` to the reserve, for the transactions that fulfil it.
    pub fn back_with(&mut self, blocks: u64, space: &Reservation) {
        space.transfer(blocks, &self.backing.history.reserve);
        self.backing.history.pledged_blocks.update(|sum| sum + blocks);
        self.backing.blocks += blocks;
    }

    /// Goes back to the epoch of an `earlier` one.
    pub fn join(&mut self, mut earlier: Self) {
        std::mem::swap(&mut self.epoch, &mut earlier.epoch);
        self.backing.blocks += std::mem::take(&mut earlier.backing.blocks);
    }
}

impl Drop for Pledge {
    fn drop(&mut self) {
        self.backing.history.pledges[usize::from(self.epoch.is_odd())].update(|count| count - 1);
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        if self.blocks > 0 {
            self.history.pledged_blocks.update(|sum| sum - self.blocks);
            self.history.fill_reserve(0);
        }
    }
}
