//! Room in the ledger, which has a fixed number of cells.
//!
//! Every transaction counts the cells that it needs, with no yield between that and filling them. So none
//! can overflow the ledger, however many are under way. Well before it is full, calls are *turned back*: their
//! transaction is refused, and they drop their locks and their reservation, make room and start again
//! (`with_space`). They cannot wait where they are, since room is made by giving blocks back to the groups,
//! and those may be reserved by the calls that queue for their locks.
//!
//! The last cells are for work that cannot start again, such as a write-back.

use std::time::Duration;

use allmend_env as env;

use super::groups::Busy;
use super::tend::FRAGMENTS_MAX;
use super::{Ledger, Orphans};
use crate::inode::Exclusive;
use crate::{Error, Fs, Lack, Result};

// Each limit is in 32nds of the ledger's cells.

/// Unlinked files that are still open. Only their users can lower this count.
const OPEN_ORPHANS_MAX: usize = 8;
/// What other orphans have for themselves, however many are open.
const PASSING_ORPHANS_MIN: usize = 1;
/// All orphans. Adoption can bring in more open ones than a node would list itself.
const ORPHANS_MAX: usize = 20;
/// With more extents than this, or more entries than the next, a call makes room before it starts.
const EXTENTS_AT_START_MAX: usize = 16;
const ENTRIES_AT_START_MAX: usize = 26;
/// With more extents than this, or more entries than the next, nothing is borrowed from the groups.
const EXTENTS_TO_BORROW_MAX: usize = 20;
const ENTRIES_TO_BORROW_MAX: usize = 29;
/// With more entries than this, calls are turned back.
const ENTRIES_MAX: usize = 30;

/// How long to wait when no room could be made.
const PAUSE: Duration = Duration::from_millis(20);

impl Ledger {
    fn share(&self, thirty_seconds: usize) -> usize {
        self.capacity() * thirty_seconds / 32
    }

    /// Whether a trade may bring more extents, and still leave the calls that wanted them room to commit.
    pub(super) fn may_borrow(&self) -> bool {
        self.extents() <= self.share(EXTENTS_TO_BORROW_MAX) && self.len() <= self.share(ENTRIES_TO_BORROW_MAX)
    }

    /// How many orphans it takes to turn back a call that would list another.
    fn orphans_max(&self, orphans: &Orphans, is_open: bool) -> usize {
        let open_max = self.share(OPEN_ORPHANS_MAX);
        let beside_the_rest = orphans.left_by_last_sweep() + self.share(PASSING_ORPHANS_MIN);
        if is_open { open_max } else { beside_the_rest.clamp(open_max, self.share(ORPHANS_MAX)) }
    }
}

impl Fs {
    /// Turns back a call whose transaction would fill cells, and list an orphan if it `lists`, unless there is
    /// room to spare.
    pub(crate) fn expect_room(&self, lists: bool) -> Result<()> {
        let ledger = self.ledger.borrow();
        if lists && ledger.orphans() >= ledger.orphans_max(&self.orphans, false) {
            return Err(Error::Crowded(Lack::Orphan { is_open: false }));
        }
        if ledger.len() > ledger.share(ENTRIES_MAX) { Err(Error::Crowded(Lack::Cells)) } else { Ok(()) }
    }

    /// Turns back a call that would take the last name of `file`, if that is open and there may be too many
    /// such orphans.
    pub(crate) async fn expect_room_for_orphan(&self, file: &Exclusive) -> Result<()> {
        let room = self.expect_room_for_open_orphan();
        if room.is_err() && Box::pin(self.is_open_anywhere(file)).await? { room } else { Ok(()) }
    }

    /// The same for a call that would make a file that is open and has no name.
    pub(crate) fn expect_room_for_open_orphan(&self) -> Result<()> {
        let ledger = self.ledger.borrow();
        match ledger.orphans() >= ledger.orphans_max(&self.orphans, true) {
            true => Err(Error::Crowded(Lack::Orphan { is_open: true })),
            false => Ok(()),
        }
    }

    /// Makes room for a call that was turned back. It holds no lock and no reservation.
    pub(super) async fn make_room(&self, lack: Lack) -> Result<()> {
        if let Lack::Orphan { is_open } = lack {
            env::reached("the ledger was full of orphans");
            let limit = || self.ledger.borrow().orphans_max(&self.orphans, is_open);
            let is_full = || self.ledger.borrow().orphans() >= limit();
            self.sweep_all(Busy::Skip).await;
            if is_full() && self.sweep_all(Busy::Wait).await >= limit() {
                self.cluster.lease().await?;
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

    /// Waits until the ledger is far from full, so that calls are seldom turned back. The caller holds no lock.
    pub(crate) async fn room_to_free(&self) -> Result<()> {
        let is_full = || {
            let ledger = self.ledger.borrow();
            ledger.extents().max(self.pool.fragments()) > ledger.share(EXTENTS_AT_START_MAX)
                || ledger.len() > ledger.share(ENTRIES_AT_START_MAX)
        };
        while is_full() {
            env::reached("the ledger was full of extents");
            Box::pin(self.shed_fragments()).await?;
        }
        Ok(())
    }

    /// Gives the pool's smallest pieces back, or else lets a little time pass. It waits for no cluster lock.
    pub(crate) async fn shed_fragments(&self) -> Result<()> {
        self.end_quarantine().await?;
        if self.give_back(Busy::Skip, self.pool.surplus(u64::MAX, FRAGMENTS_MAX / 2)).await? == 0 {
            env::sleep(PAUSE).await;
            self.cluster.lease().await?;
        }
        Ok(())
    }
}
