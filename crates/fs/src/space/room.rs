//! Room in the slot list, which has a fixed number of cells.
//!
//! Every transaction counts the cells that it needs, with no yield between that and filling them. So none can
//! overflow the slot list, however many are under way. Well before it is full, calls are *restarted*: their
//! transaction is refused, and they drop their locks and their reservation, make room and start again
//! (`with_space`). They cannot wait where they are, since room is made by giving blocks back to the groups,
//! and those may be reserved by the calls that queue for their locks.
//!
//! The last cells are reserved for non-restartable work, such as a write-back.

use std::time::Duration;

use allmend_env as env;

use super::rebalance::LOCAL_EXTENTS_MAX;
use super::{Allocator, Orphans, SlotList};
use crate::volume::Busy;
use crate::{Error, NoRoomFor, Result};

// Each limit is in 32nds of the slot list's cells.

/// Unlinked files that are still open. Only their users can lower this count.
const OPEN_ORPHANS_MAX: usize = 8;
/// What other orphans have for themselves, however many are open.
const PASSING_ORPHANS_MIN: usize = 1;
/// All orphans. Adoption can bring in more open ones than a node would list itself.
const ORPHANS_MAX: usize = 20;
/// With more extents than this, or more entries than the next, a call makes room before it starts.
const EXTENTS_AT_START_MAX: usize = 16;
const ENTRIES_AT_START_MAX: usize = 26;
/// With more extents than this, or more entries than the next, nothing is taken from the groups.
const EXTENTS_TO_REFILL_MAX: usize = 20;
const ENTRIES_TO_REFILL_MAX: usize = 29;
/// With more entries than this, calls are restarted.
const ENTRIES_MAX: usize = 30;

/// How long to wait when no room could be made.
const PAUSE: Duration = Duration::from_millis(20);

impl SlotList {
    fn share(&self, thirty_seconds: usize) -> usize {
        self.capacity() * thirty_seconds / 32
    }

    /// Whether a transfer may bring more extents, and still leave the calls that wanted them room to commit.
    pub(super) fn may_refill(&self) -> bool {
        self.extents() <= self.share(EXTENTS_TO_REFILL_MAX) && self.len() <= self.share(ENTRIES_TO_REFILL_MAX)
    }

    /// How many orphans it takes to restart a call that would list another.
    fn orphans_max(&self, orphans: &Orphans, is_open: bool) -> usize {
        let open_max = self.share(OPEN_ORPHANS_MAX);
        let beside_the_rest = orphans.left_by_last_sweep() + self.share(PASSING_ORPHANS_MIN);
        if is_open { open_max } else { beside_the_rest.clamp(open_max, self.share(ORPHANS_MAX)) }
    }
}

impl Allocator {
    /// Restarts a call whose transaction would fill cells, and list an orphan if it `lists`, unless there is
    /// room to spare.
    pub fn expect_room(&self, lists: bool) -> Result<()> {
        let slot_list = self.slot_list.borrow();
        if lists && slot_list.orphans() >= slot_list.orphans_max(&self.orphans, false) {
            return Err(Error::SlotListFull(NoRoomFor::Orphan { is_open: false }));
        }
        if slot_list.len() > slot_list.share(ENTRIES_MAX) {
            Err(Error::SlotListFull(NoRoomFor::Cells))
        } else {
            Ok(())
        }
    }

    /// The same for a call that would make a file that is open and has no name.
    pub fn expect_room_for_open_orphan(&self) -> Result<()> {
        let slot_list = self.slot_list.borrow();
        match slot_list.orphans() >= slot_list.orphans_max(&self.orphans, true) {
            true => Err(Error::SlotListFull(NoRoomFor::Orphan { is_open: true })),
            false => Ok(()),
        }
    }

    /// Makes room for a call that is being restarted. It holds no lock and no reservation.
    pub(super) async fn make_room(&self, lack: NoRoomFor) -> Result<()> {
        if let NoRoomFor::Orphan { is_open } = lack {
            env::reached("the slot list was full of orphans");
            let limit = || self.slot_list.borrow().orphans_max(&self.orphans, is_open);
            let is_full = || self.slot_list.borrow().orphans() >= limit();
            self.sweep_all(Busy::Skip).await;
            if is_full() && self.sweep_all(Busy::Wait).await >= limit() {
                self.volume.cluster.lease().await?;
                tracing::warn!(
                    "too many deleted files are still open; close some, or delete from another node"
                );
                return Err(Error::NoSpace);
            }
            // The rest are prepared links, which their own calls will resolve.
            if is_full() {
                env::sleep(PAUSE).await;
            }
        }
        self.room_to_free().await
    }

    /// Waits until the slot list is far from full, so that calls are seldom restarted. The caller holds no
    /// lock.
    pub async fn room_to_free(&self) -> Result<()> {
        let is_full = || {
            let slot_list = self.slot_list.borrow();
            slot_list.extents().max(self.local_alloc.extent_count()) > slot_list.share(EXTENTS_AT_START_MAX)
                || slot_list.len() > slot_list.share(ENTRIES_AT_START_MAX)
        };
        while is_full() {
            env::reached("the slot list was full of extents");
            Box::pin(self.shed_fragments()).await?;
        }
        Ok(())
    }

    /// Gives the local allocation's smallest pieces back, or else lets a little time pass. It waits for no
    /// cluster lock.
    pub async fn shed_fragments(&self) -> Result<()> {
        self.end_quarantine().await?;
        if self.give_back(Busy::Skip, self.local_alloc.surplus(u64::MAX, LOCAL_EXTENTS_MAX / 2)).await? == 0 {
            env::sleep(PAUSE).await;
            self.volume.cluster.lease().await?;
        }
        Ok(())
    }
}
