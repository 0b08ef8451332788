//! What a call does when its node's local allocation is short.
//!
//! The call has dropped all its locks by then, so whatever it waits for here cannot be waiting for it. It
//! joins the node's waiters, and one task looks for space for them all: among the node's own frees, and in
//! the groups that are to be had at once. Those that are left are for `reclaim` to serve or refuse.

use std::rc::Rc;
use std::time::Duration;

use allmend_env as env;

use super::{Allocator, Reservation};
use crate::volume::is_stalled;
use crate::volume::order::{Held, assert_may_wait_for_space};
use crate::{Error, Result};

/// How soon the groups are searched again while a dead node holds up the rounds. Each pause doubles the last.
const POLL_MIN: Duration = Duration::from_millis(50);
const POLL_MAX: Duration = Duration::from_millis(800);

/// Each further try asks for at least this much more than the last. A tree asks for one node at a time, so
/// a refusal does not tell all that it needs.
const TREE_SLACK_BLOCKS: u64 = 2;

impl Allocator {
    /// Runs `attempt` until it no longer fails for want of space, of room in the slot list or of a quota's
    /// allowance, or there is none to be had.
    ///
    /// An attempt takes its own locks and has dropped them when it returns. That is what keeps
    /// space out of the lock order.
    pub async fn with_space<T>(&self, mut attempt: impl AsyncFnMut(&Reservation) -> Result<T>) -> Result<T> {
        assert_may_wait_for_space();
        let mut space = Reservation::empty(&self.local_alloc);
        let mut wanted = 0;
        // This is not done after a wait for space. Making room means giving blocks back, and the reservation
        // would stand in the way of that.
        self.room_to_free().await?;
        loop {
            match Held::Inodes.during(attempt(&space)).await {
                Err(Error::NoSpace) if space.refused_blocks() > 0 => {}
                Err(Error::SlotListFull(lack)) => {
                    space = Reservation::empty(&self.local_alloc);
                    Box::pin(self.make_room(lack)).await?;
                    continue;
                }
                Err(Error::NoAllowance { quota, need }) => {
                    Box::pin(self.quotas.raise_allowance(quota, need)).await?;
                    continue;
                }
                other => return other,
            }
            env::reached("a writer backed off for space");
            wanted = space.refused_blocks().max(wanted + TREE_SLACK_BLOCKS);
            drop(space);
            space = Box::pin(self.wait_for_space(wanted)).await?;
        }
    }

    async fn wait_for_space(&self, blocks: u64) -> Result<Reservation> {
        tokio::select! {
            biased;
            answer = self.local_alloc.waiters.join(blocks) => answer.unwrap_or(Err(Error::Stopped)),
            _ = self.volume.cluster.stopped() => Err(Error::Stopped),
        }
    }

    /// Looks for space for this node's waiters, and starts a reclaim for those that are left. Runs for as
    /// long as the node does.
    pub(super) async fn feed_waiters(self: Rc<Self>) {
        let (waiters, mut pause) = (&self.local_alloc.waiters, POLL_MIN);
        loop {
            let has_newcomer = if waiters.is_empty() {
                waiters.came.notified().await;
                true
            } else {
                env::timeout(pause, waiters.came.notified()).await.is_ok()
            };
            // A reclaim round waits for a dead node's recovery. Meanwhile the groups are polled, for
            // what the living nodes return to them.
            let searches = if is_stalled(&self.volume.cluster.view()) {
                pause = POLL_MAX.min(2 * pause);
                true
            } else {
                pause = POLL_MIN;
                has_newcomer && env::now() >= self.local_alloc.scarce_until.get()
            };
            let first_latecomer = waiters.next_ticket();
            if let Err(error) = self.gather_nearby(searches).await {
                waiters.fail_all(&error);
            }
            if has_newcomer && waiters.searched_below(first_latecomer) {
                env::reached("space was reclaimed");
                self.volume.counters.reclaims.update(|count| count + 1);
                waiters.starving.notify_one();
            }
        }
    }

    /// Serves the waiters from this node's own frees and, if it `searches`, from the groups.
    async fn gather_nearby(&self, searches: bool) -> Result<()> {
        let _turn = self.volume.background_turn().ok_or(Error::Stopped)?;
        let _refilling = self.local_alloc.refilling.lock().await;
        let gathered = Reservation::empty(&self.local_alloc);
        let wanted = || self.local_alloc.waiters.serve(&gathered, |_| true);
        if wanted() > 0 {
            self.end_quarantine().await?;
        }
        if wanted() > 0 && searches {
            self.refill_with_any(wanted).await?;
        }
        Ok(())
    }
}
