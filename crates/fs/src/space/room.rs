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
use allmend_format::FileId;

use super::Allocator;
use super::groups::{Busy, is_stalled};
use super::spared::Sacrifice;
use super::tend::FRAGMENTS_MAX;
use super::{Ledger, Orphans};
use crate::{Error, Lack, Result};

// Each limit is in 32nds of the ledger's cells.

/// Unlinked files that are still open: one user's, and everybody's. Only their users can lower these counts.
const OPEN_ORPHANS_MAX: usize = 8;
const ALL_OPEN_ORPHANS_MAX: usize = 18;
/// Up to this, a user may have [`FEW_OPEN_ORPHANS`] whatever the others have.
const FEW_OPEN_ORPHANS_MAX: usize = 19;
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

/// A number of files.
const FEW_OPEN_ORPHANS: usize = 8;

/// How long to wait when no room could be made.
const PAUSE: Duration = Duration::from_millis(20);
/// And how much longer while a member is silent. Files that are closed meanwhile make room too.
const STALLED_PAUSE: Duration = Duration::from_millis(500);

impl Ledger {
    fn share(&self, thirty_seconds: usize) -> usize {
        self.capacity() * thirty_seconds / 32
    }

    /// Whether calls must make room before they start, with a pool in so many `fragments`.
    pub(super) fn is_crowded(&self, fragments: usize) -> bool {
        self.extents().max(fragments) > self.share(EXTENTS_AT_START_MAX)
            || self.len() > self.share(ENTRIES_AT_START_MAX)
    }

    /// Whether it has so many orphans that only a sweep can make room (see `overfull`).
    pub(crate) fn is_overfull(&self) -> bool {
        self.orphans() > self.share(ORPHANS_MAX)
    }

    /// Whether a trade may bring more extents, and still leave the calls that wanted them room to commit.
    pub(super) fn may_borrow(&self) -> bool {
        self.extents() <= self.share(EXTENTS_TO_BORROW_MAX) && self.len() <= self.share(ENTRIES_TO_BORROW_MAX)
    }

    /// How many orphans it takes to turn back a call that would list another.
    fn orphans_max(&self, orphans: &Orphans) -> usize {
        let beside_the_rest = orphans.left_by_last_sweep() + self.share(PASSING_ORPHANS_MIN);
        (beside_the_rest.max(self.share(OPEN_ORPHANS_MAX)) + orphans.inherited()).min(self.share(ORPHANS_MAX))
    }

    /// Whether a call is to be turned back, if so many `orphans` are listed. A user never gets more open ones than he
    /// leaves room for. So however many he takes, others can have some.
    fn is_full_with(&self, orphans: usize, sweeps: &Orphans, open_for: Option<u32>) -> bool {
        let Some(uid) = open_for else { return orphans >= self.orphans_max(sweeps) };
        let room = self.share(ALL_OPEN_ORPHANS_MAX).saturating_sub(orphans);
        let few = self.share(FEW_OPEN_ORPHANS_MAX).saturating_sub(orphans).min(FEW_OPEN_ORPHANS);
        self.orphans_of(uid).min(orphans) >= room.min(self.share(OPEN_ORPHANS_MAX)).max(few)
    }
}

impl Allocator {
    /// Turns back a call whose transaction would fill cells, and list an orphan if it `lists`, unless there is
    /// room to spare.
    pub(crate) fn expect_room(&self, lists: bool) -> Result<()> {
        let ledger = self.ledger.borrow();
        if lists && ledger.is_full_with(ledger.orphans(), &self.orphans, None) {
            return Err(Error::Crowded(Lack::Orphan { open_for: None }));
        }
        if ledger.len() > ledger.share(ENTRIES_MAX) { Err(Error::Crowded(Lack::Cells)) } else { Ok(()) }
    }

    /// The same for a call that would make a file that is open and has no name.
    pub(crate) fn expect_room_for_open_orphan(&self, uid: u32) -> Result<()> {
        let ledger = self.ledger.borrow();
        match ledger.is_full_with(ledger.orphans(), &self.orphans, Some(uid)) {
            true => Err(Error::Crowded(Lack::Orphan { open_for: Some(uid) })),
            false => Ok(()),
        }
    }

    /// Makes room for a call that was turned back. It holds no lock and no reservation.
    pub(super) async fn make_room(&self, lack: Lack) -> Result<()> {
        if let Lack::Orphan { open_for } = lack {
            env::reached("the ledger was full of orphans");
            let is_full_with = |orphans| self.ledger.borrow().is_full_with(orphans, &self.orphans, open_for);
            let is_full = || is_full_with(self.ledger.borrow().orphans());
            self.sacrifice(Sacrifice::Unpinned);
            self.sweep_all(Busy::Skip).await;
            self.thin_out_unanswered().await;
            let mut left = if is_full() { self.sweep_all(Busy::Wait).await } else { Vec::new() };
            let kept = self.ledger.borrow().share(OPEN_ORPHANS_MAX / 2);
            for which in [Sacrifice::PinnedBeyond(kept), Sacrifice::All] {
                // Other calls may have filled it again, and that is no reason.
                let missed = left.iter().filter(|file| self.orphans.spared.may_be_missed(**file)).count();
                let is_due = if which == Sacrifice::All { is_full_with(missed) } else { missed > kept };
                if is_due && self.sacrifice(which) {
                    left = self.sweep_all(Busy::Wait).await;
                }
            }
            // Only what is known to be open is a reason to refuse. For the rest the call waits.
            left.retain(|file| self.ledger.borrow().lists(*file) && !self.orphans.is_in_doubt(*file));
            if !left.is_empty() && is_full_with(left.len()) {
                self.cluster.lease().await?;
                tracing::warn!(
                    uid = open_for,
                    "too many deleted files are still open; close some, or delete from another node"
                );
                return Err(Error::NoSpace);
            }
            // The rest are in doubt, or are prepared links, which their own calls will resolve.
            if is_full() {
                self.pause_for_orphans().await?;
            }
        }
        self.room_to_free().await
    }

    /// Keeps the files that a silent node may hold from bringing their remover to his limit, where his next ones would lose
    /// their grace. A directory is far likelier to be held unopened than any other file, so those go last.
    async fn thin_out_unanswered(&self) {
        for wanted in [|file: FileId| !file.is_directory(), |_| true] {
            let is_tight = self.ledger.borrow().orphans() > self.ledger.borrow().share(OPEN_ORPHANS_MAX / 2);
            if is_tight && self.orphans.unanswered.give_up_all(wanted) {
                self.sweep_all(Busy::Skip).await;
            }
        }
    }

    /// Lets time pass before the next sweep, and more of it while a member is silent. Fails if one cannot be recovered.
    async fn pause_for_orphans(&self) -> Result<()> {
        env::sleep(PAUSE).await;
        env::pause_for(STALLED_PAUSE, self.cluster.views().wait_for(|view| !is_stalled(view))).await;
        if self.has_unrecoverable_member() { Err(Error::Blocked) } else { Ok(()) }
    }

    /// Waits until the ledger is far from full, so that calls are seldom turned back. The caller holds no lock.
    pub(crate) async fn room_to_free(&self) -> Result<()> {
        while self.ledger.borrow().is_crowded(self.pool.fragments()) {
            env::reached("the ledger was full of extents");
            Box::pin(self.shed_fragments()).await?;
        }
        Ok(())
    }

    /// Gives the pool's smallest pieces back, or else lets a little time pass. It waits for no cluster lock.
    pub(crate) async fn shed_fragments(&self) -> Result<()> {
        self.end_quarantine().await?;
        let kept = if self.ledger.borrow().is_overfull() { 0 } else { FRAGMENTS_MAX / 2 };
        if self.give_back(Busy::Skip, self.pool.surplus(u64::MAX, kept)).await? == 0 {
            env::sleep(PAUSE).await;
            self.cluster.lease().await?;
        }
        Ok(())
    }
}
