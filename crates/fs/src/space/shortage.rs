//! What a call does when its node's pool is short.
//!
//! The call has dropped all its locks by then, so whatever it waits for here cannot be waiting for it. It
//! joins the node's waiters, and one task looks for space for them all: in the groups that are to be had at
//! once, and then among the node's own frees. Those that are left are for `reclaim` to serve or refuse.

use std::rc::Rc;
use std::time::Duration;

use allmend_device::Error as DiskError;
use allmend_env as env;

use super::Allocator;
use super::Reservation;
use super::groups::is_stalled;
use super::ration::Ticket;
use crate::{Error, Result};

/// The trash gives way so that the volume is no fuller than this. With no free space, every writer would wait for the
/// recovery of every node that dies.
pub const TRASH_FULL_PERCENT: u64 = 99;

/// How soon the groups are searched again while a dead node holds up the rounds. Each pause doubles the last.
const POLL_MIN: Duration = Duration::from_millis(50);
const POLL_MAX: Duration = Duration::from_millis(800);

/// Each further try asks for at least this much more than the last. A tree asks for one node at a time, so
/// a refusal does not tell all that it needs.
const TREE_SLACK_BLOCKS: u64 = 2;

/// A call gives up if it is refused this often in a row beside free space. That space is in damaged groups.
const REFUSALS_BESIDE_ROOM_MAX: u32 = 8;

impl Allocator {
    /// Runs `attempt` until it no longer fails for want of space, of room in the ledger or of a quota's allowance, or
    /// there is none to be had.
    ///
    /// An attempt takes its own locks and has dropped them when it returns. That is what keeps
    /// space out of the lock order.
    pub(crate) async fn with_space<T>(
        &self,
        mut attempt: impl AsyncFnMut(&Reservation) -> Result<T>,
    ) -> Result<T> {
        let mut space = Reservation::empty(&self.pool);
        let (mut wanted, mut was_refused) = (0, false);
        // This is not done after a wait for space. Making room means giving blocks back, and the reservation
        // would stand in the way of that.
        self.room_to_free().await?;
        loop {
            let losses = self.refusals.losses.get();
            match attempt(&space).await {
                Err(Error::NoSpace) if space.has_open_wish() => {
                    Box::pin(self.grant_or_deny(&space)).await?;
                    continue;
                }
                Err(Error::NoSpace) if space.refused_blocks() > 0 => {}
                Err(Error::Crowded(lack)) => {
                    space = Reservation::empty(&self.pool);
                    Box::pin(self.make_room(lack)).await?;
                    continue;
                }
                Err(Error::NoAllowance { quota, need }) => {
                    Box::pin(self.quotas.raise_allowance(quota, need)).await?;
                    continue;
                }
                Err(Error::NoPolicy) => {
                    if !self.files()?.has_read_quotas().await {
                        return Err(Error::NoPolicy);
                    }
                    continue;
                }
                Err(Error::Disk(DiskError::NoSpace)) if self.refusals.losses.get() == losses => {
                    was_refused = true;
                    if !Box::pin(self.may_get_room_from_trash()).await? && !space.forgo_extras() {
                        return Err(DiskError::NoSpace.into());
                    }
                    continue;
                }
                Err(Error::Disk(DiskError::NoSpace)) if space.forgo_extras() => continue,
                Ok(done) if was_refused => {
                    self.note_room_from_trash();
                    return Ok(done);
                }
                other => return other,
            }
            env::reached("a writer backed off for space");
            wanted = space.refused_blocks().max(wanted + TREE_SLACK_BLOCKS);
            let had_extras = space.forgo_extras();
            drop(space);
            space = match Box::pin(self.wait_for_space_or_trash(wanted)).await {
                Err(Error::NoSpace) if had_extras => {
                    let bare = Reservation::empty(&self.pool);
                    bare.forgo_extras();
                    bare
                }
                space => space?,
            };
        }
    }

    /// Whether some call has lately gone without space, on the volume or on a thin disk.
    pub(crate) fn is_out_of_space(&self) -> bool {
        env::now() < self.pool.scarce_until.get() || self.is_room_wanted()
    }

    /// Whether the volume has no room for `blocks` below the mark at which the trash gives way. For a caller that has found
    /// the pools empty. A refusal does not show this, since it passes over the groups that cannot be read.
    pub(crate) async fn is_surely_short_of(&self, blocks: u64) -> Result<bool> {
        let enough = blocks.saturating_add(self.blocks_kept_from_trash());
        Ok(self.free_in_groups_max().await? < enough
            || self.count_usage().await?.exact().is_some_and(|usage| usage.free_blocks < enough))
    }

    /// The trash gives way while fewer than these are free.
    pub(crate) fn blocks_kept_from_trash(&self) -> u64 {
        self.superblock.space_blocks() * (100 - TRASH_FULL_PERCENT) / 100
    }

    /// A refusal stands only if the trash was empty both before it and after it. Otherwise what another call has just had
    /// freed, or another node has just removed, could be missed.
    async fn wait_for_space_or_trash(&self, blocks: u64) -> Result<Reservation> {
        let (mut was_empty, mut refusals_beside_room) = (false, 0);
        loop {
            match self.wait_for_space(blocks).await {
                Err(Error::NoSpace) if self.superblock.features.may_have_trash() => {}
                outcome => return outcome,
            }
            refusals_beside_room =
                if self.is_surely_short_of(blocks).await? { 0 } else { refusals_beside_room + 1 };
            match refusals_beside_room {
                0 => {}
                REFUSALS_BESIDE_ROOM_MAX => return Err(Error::NoSpace),
                _ => continue,
            }
            let is_empty = !self.files()?.give_up_trash(Some(blocks)).await?;
            if std::mem::replace(&mut was_empty, is_empty) && is_empty {
                return Err(Error::NoSpace);
            }
        }
    }

    async fn wait_for_space(&self, blocks: u64) -> Result<Reservation> {
        tokio::select! {
            biased;
            answer = self.pool.waiters.join(blocks) => answer.unwrap_or(Err(Error::Stopped)),
            _ = self.cluster.stopped() => Err(Error::Stopped),
        }
    }

    /// Looks for space for this node's waiters, and starts a call-in for those that are left. Runs for as
    /// long as the node does.
    pub(crate) async fn feed_waiters(self: Rc<Self>) {
        let (waiters, mut pause) = (&self.pool.waiters, POLL_MIN);
        loop {
            let is_news = if waiters.is_empty() {
                waiters.came.notified().await;
                true
            } else {
                env::timeout(pause, waiters.came.notified()).await.is_ok()
            };
            // A round of calling in waits for a dead node's recovery. Meanwhile the groups are polled, for
            // what the living nodes return to them.
            let searches = if is_stalled(&self.cluster.view()) {
                pause = POLL_MAX.min(2 * pause);
                true
            } else {
                pause = POLL_MIN;
                is_news && env::now() >= self.pool.scarce_until.get()
            };
            let first_latecomer = waiters.next_ticket();
            if let Err(error) = self.gather_nearby(searches, first_latecomer).await {
                waiters.fail_all(&error);
            }
            if is_news && waiters.searched_below(first_latecomer) {
                env::reached("space was called in");
                self.counters.reclaims.update(|count| count + 1);
                waiters.starving.notify_one();
            }
        }
    }

    /// Serves the waiters from the groups, if it `searches`, and then from this node's own frees.
    ///
    /// Those from `first_latecomer` on are left to the next search. This one tries each group only once, so a stream of
    /// them would make it come up short on an empty volume, and would keep the pool from being refilled meanwhile.
    async fn gather_nearby(&self, searches: bool, first_latecomer: Ticket) -> Result<()> {
        let _turn = self.trading_turn().ok_or(Error::Stopped)?;
        let _gathering = self.pool.gathering.lock().await;
        let basket = Reservation::empty(&self.pool);
        let wanted = || self.pool.waiters.serve(&basket, |ticket| ticket < first_latecomer);
        if wanted() > 0 && searches {
            self.borrow_any(wanted).await?;
        }
        if wanted() > 0 {
            self.ease_quarantine().await?;
        }
        // This comes last, since it takes a checkpoint.
        if wanted() > 0 && self.pool.data_in_quarantine().is_some() {
            self.end_quarantine().await?;
            wanted();
        }
        Ok(())
    }
}
