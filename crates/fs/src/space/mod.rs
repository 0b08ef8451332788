//! Space: where blocks come from and where they go.
//!
//! Files take blocks from their node's *pool*, and freed blocks go back to the pool of whichever
//! node frees them. Neither takes a lock, so no call ever waits for space while it holds an inode,
//! and freeing can never be stuck behind those who starve. The pool is durable in the slot's
//! *ledger*, beside the slot's *orphans*. In the background a node trades with the *groups* to keep
//! its pool near a target size, and *adopts* the ledgers of slots that nobody owns. What stays free
//! goes back to a thin disk (`unmap`).

mod adopt;
mod extent_set;
mod groups;
mod ledger;
mod leftovers;
mod lock_waits;
mod mapped;
mod margin;
mod orphan;
mod overfull;
mod pool;
mod ration;
mod reclaim;
mod reprieve;
mod room;
mod runs;
mod shortage;
mod spared;
mod tend;
mod thin;
mod trade;
mod treasurer;
mod unanswered;
mod unmap;
mod usage;
mod vacated;
mod waiters;
mod wishes;

use std::cell::RefCell;
use std::ops::Deref;
use std::rc::{Rc, Weak};

use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::{FileId, GroupId};
use allmend_locks::Guard;
use futures::future::LocalBoxFuture;

pub(crate) use self::groups::is_stalled;
pub(crate) use self::ledger::Ledger;
pub(crate) use self::lock_waits::{LockWaits, Prize};
pub(crate) use self::orphan::{Orphans, Outcome, Prepared, has_unfinished_work};
pub(crate) use self::pool::{Claim, Pool, Reservation};
pub use self::reprieve::Reprieve;
pub use self::shortage::TRASH_FULL_PERCENT;
pub use self::unmap::Unmapping;
pub use self::usage::read_usage;
use crate::held::Answers;
use crate::quota::Quotas;
use crate::volume::Volume;
use crate::{Error, Result};

/// This node's free space and orphans. It cannot load an inode: it reaches files only through [`Files`].
pub struct Allocator {
    this: Weak<Self>,
    volume: Rc<Volume>,
    pub(crate) quotas: Rc<Quotas>,
    files: Weak<dyn Files>,
    pub(crate) ledger: RefCell<Ledger>,
    pub(crate) pool: Rc<Pool>,
    pub(crate) orphans: Orphans,
    pub(crate) lock_waits: LockWaits,
    census: usage::Census,
    pub(crate) refusals: thin::Refusals,
}

/// What the allocator needs of the files that use its space. Nothing that a round uses waits for a file's lock.
pub(crate) trait Files {
    /// Whether this node has `file` open.
    fn is_open(&self, file: FileId) -> bool;

    /// How many blocks of buffered writes have no place on the disk yet.
    fn unplaced_blocks(&self) -> u64;

    /// Writes back every buffer, which ends its reservation.
    fn empty_buffers(&self) -> LocalBoxFuture<'_, ()>;

    /// Frees some of the trash for a call that has been refused `blocks`. False if it has nothing to give. Not for rounds.
    fn give_up_trash(&self, blocks: Option<u64>) -> LocalBoxFuture<'_, Result<bool>>;

    /// Whether the trash is known to have nothing to give. Not for rounds.
    fn is_trash_empty(&self) -> LocalBoxFuture<'_, bool>;

    /// Tries again to read the quota file. False if this node still has no copy. Not for rounds.
    fn has_read_quotas(&self) -> LocalBoxFuture<'_, bool>;

    /// Asks about the `orphans` of a sweep that no call waits for. That is cheap, but takes up to seconds.
    fn ask_ahead(&self, orphans: Vec<FileId>) -> LocalBoxFuture<'_, Option<Answers>>;

    /// Must precede work on these `orphans`. Any `answers` must be newer than the last sweep.
    fn prepare_sweep(&self, orphans: Vec<FileId>, answers: Option<Answers>) -> LocalBoxFuture<'_, Prepared>;

    /// The exclusive lock of `file`, if it can be had and used without a wait.
    fn try_lock(&self, file: FileId) -> Option<Guard>;

    /// Does one transaction's worth of what is left to do for the orphan `file`, which `guard` locks exclusively.
    fn work_off(&self, file: FileId, guard: Guard) -> LocalBoxFuture<'_, Result<Outcome>>;
}

impl Allocator {
    pub(crate) fn new(volume: Rc<Volume>, files: Weak<dyn Files>) -> Rc<Self> {
        let (superblock, slot) = (&volume.superblock, volume.cluster.me().slot);
        // All pools together hold a small part of the volume, and each slot starts in groups of its own.
        let pool_blocks =
            (superblock.space_blocks() / u64::from(superblock.slots) / 64).clamp(64, 2 * BITMAP_BLOCKS);
        let home_group = GroupId(superblock.open_groups * u32::from(slot.0) / u32::from(superblock.slots));
        let ledger = RefCell::new(Ledger::unread(superblock, slot));
        Rc::new_cyclic(|this: &Weak<Self>| Self {
            quotas: Quotas::new(volume.clone(), this.clone()),
            this: this.clone(),
            volume,
            files,
            ledger,
            pool: Pool::new(pool_blocks, home_group),
            orphans: Orphans::default(),
            lock_waits: LockWaits::default(),
            census: usage::Census::default(),
            refusals: Default::default(),
        })
    }

    fn files(&self) -> Result<Rc<dyn Files>> {
        self.files.upgrade().ok_or(Error::Stopped)
    }

    fn strong(&self) -> Rc<Self> {
        self.this.upgrade().expect("a call is running on it")
    }
}

impl Deref for Allocator {
    type Target = Volume;

    fn deref(&self) -> &Volume {
        &self.volume
    }
}
