//! Space: where blocks come from and where they go.
//!
//! Files take blocks from their node's *local allocation*, and freed blocks go back to the local allocation
//! of whichever node frees them. Neither takes a lock, so no call ever waits for space while it holds an
//! inode, and freeing can never be stuck behind those who starve. The local allocation is durable in the
//! *slot list*, beside the *orphans*. In the background a node transfers space to and from the allocation
//! *groups* to keep its local allocation near a target size, and *adopts* the lists of slots that nobody
//! owns. What stays free goes back to a thin disk (`unmap`).

mod adopt;
mod extent_set;
mod groups;
mod local_alloc;
mod mapped;
mod orphan;
mod ration;
mod rebalance;
mod reclaim;
mod room;
mod runs;
mod shortage;
mod slot_list;
mod transfer;
mod unmap;
mod update;
mod usage;
mod waiters;

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use allmend_env::{self as env, Task};
use allmend_format::group::BITMAP_BLOCKS;
use allmend_format::{FileId, GroupId};
use allmend_locks::{Guard, Mode};
use futures::future::LocalBoxFuture;

use self::local_alloc::LocalAlloc;
pub(crate) use self::local_alloc::{ClaimedExtent, Reservation};
use self::orphan::Orphans;
pub(crate) use self::orphan::Swept;
use self::slot_list::SlotList;
pub use self::unmap::Unmapping;
pub(crate) use self::update::SpaceUpdate;
use self::usage::UsageCache;
pub use self::usage::read_usage;
use crate::quota::Quotas;
use crate::volume::Volume;
use crate::{Error, Lock, Result};

/// This node's free space and orphans.
///
/// A call gets a [`Reservation`] from [`Allocator::with_space`] and claims blocks from that. Its transaction
/// records what it took and freed through a [`SpaceUpdate`]. All the rest happens in the background.
pub(crate) struct Allocator {
    volume: Rc<Volume>,
    pub quotas: Rc<Quotas>,
    files: Weak<dyn Files>,
    slot_list: RefCell<SlotList>,
    /// The lock on the slot list, which a node holds while it is mounted.
    slot_list_guard: RefCell<Option<Guard>>,
    local_alloc: Rc<LocalAlloc>,
    orphans: Orphans,
    usage_cache: UsageCache,
}

/// What the allocator needs of the files that use its space.
pub(crate) trait Files {
    /// How many blocks buffered writes have reserved for their data, and not allocated yet.
    fn delayed_blocks(&self) -> u64;

    /// Writes back every buffer, which ends its reservation.
    fn flush_buffers(self: Rc<Self>) -> LocalBoxFuture<'static, ()>;

    /// Does one transaction's worth of what is left to do for the orphan `file`, which `guard` locks
    /// exclusively.
    fn work_off(self: Rc<Self>, file: FileId, guard: Guard) -> LocalBoxFuture<'static, Result<Swept>>;
}

/// What the allocator holds now.
#[derive(serde::Serialize)]
pub(crate) struct Holdings {
    local_alloc_blocks: u64,
    local_alloc_extents: usize,
    orphans: usize,
}

impl Allocator {
    pub fn new(volume: Rc<Volume>, quotas: Rc<Quotas>, files: Weak<dyn Files>) -> Self {
        let (superblock, slot) = (&volume.superblock, volume.cluster.me().slot);
        // All local allocations together hold a small part of the volume, and each slot starts in groups of
        // its own.
        let target_blocks =
            (superblock.space_blocks() / u64::from(superblock.slots) / 64).clamp(64, 2 * BITMAP_BLOCKS);
        let home_group = GroupId(superblock.open_groups * u32::from(slot.0) / u32::from(superblock.slots));
        Self {
            slot_list: SlotList::unread(superblock, slot).into(),
            slot_list_guard: RefCell::default(),
            local_alloc: LocalAlloc::new(target_blocks, home_group),
            orphans: Orphans::default(),
            usage_cache: UsageCache::default(),
            volume,
            quotas,
            files,
        }
    }

    /// Locks and reads this slot's list, and starts the background tasks, which it returns.
    pub async fn start(self: &Rc<Self>, unmapping: Unmapping) -> Result<Vec<Task<()>>> {
        self.serve_totals();
        let key = Lock::SlotList(self.volume.cluster.me().slot).key();
        self.slot_list_guard.replace(Some(self.volume.locks.lock(key, Mode::Exclusive).await?));
        self.open_slot_list().await?;
        self.serve_reclaims();
        Ok(vec![
            env::spawn(self.clone().rebalance_local_alloc()),
            env::spawn(self.clone().feed_waiters()),
            env::spawn(self.clone().lead_reclaims()),
            env::spawn(self.clone().sweep_orphans()),
            env::spawn(self.clone().adopt_slot_lists()),
            env::spawn(self.clone().unmap_free_space(unmapping)),
        ])
    }

    /// Lets the slot list's lock go with the others, as the node leaves.
    pub fn unlock_slot_list(&self) {
        self.slot_list_guard.take();
    }

    /// A reservation of no blocks, for work that needs none or takes its chance.
    pub fn empty_reservation(&self) -> Reservation {
        Reservation::empty(&self.local_alloc)
    }

    pub fn holdings(&self) -> Holdings {
        Holdings {
            local_alloc_blocks: self.local_alloc.spare_blocks(),
            local_alloc_extents: self.local_alloc.extent_count(),
            orphans: self.slot_list.borrow().orphans(),
        }
    }

    fn files(&self) -> Result<Rc<dyn Files>> {
        self.files.upgrade().ok_or(Error::Stopped)
    }
}
