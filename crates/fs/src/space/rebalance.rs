//! Keeping the local allocation fit for use: near its target size, and in few pieces.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, failpoint};
use futures::future::try_join_all;

use super::Allocator;
use crate::Result;
use crate::volume::Busy;

/// A local allocation in more pieces than this gives back the smallest, down to half as many.
pub(super) const LOCAL_EXTENTS_MAX: usize = 1024;

/// How long frees gather between two rounds.
const ROUND: Duration = Duration::from_millis(20);

/// How long to leave the groups alone after a search that came up short.
const BARREN: Duration = Duration::from_secs(5);

impl Allocator {
    /// Rebalances the local allocation whenever it may have left its bounds. Runs for as long as the node
    /// does.
    pub(super) async fn rebalance_local_alloc(self: Rc<Self>) {
        loop {
            self.local_alloc.needs_rebalance.notified().await;
            let Some(turn) = self.volume.background_turn() else { return };
            if let Err(error) = self.rebalance_once().await {
                tracing::debug!("rebalancing the local allocation: {error}");
            }
            drop(turn);
            env::sleep(ROUND).await;
        }
    }

    async fn rebalance_once(&self) -> Result<()> {
        let _rebalancing = self.local_alloc.rebalancing.lock().await;
        self.end_quarantine().await?;
        debug_assert!(self.local_alloc.lies_within(&self.slot_list.borrow()), "a file's block is available");
        self.shed_surplus().await?;
        let (local_alloc, target) = (&self.local_alloc, self.local_alloc.target_blocks);
        if self.lacks_runs(target / 2) {
            self.fetch_runs().await?;
        }
        if local_alloc.spare_blocks() < target / 2 {
            let goal = local_alloc.spare_blocks() + target;
            let is_content = || local_alloc.is_frugal() || local_alloc.extent_count() > LOCAL_EXTENTS_MAX;
            let wanted = || if is_content() { 0 } else { goal.saturating_sub(local_alloc.spare_blocks()) };
            self.refill_with_any(wanted).await?;
            if wanted() > 0 {
                local_alloc.frugal_until.set(env::now() + BARREN);
            }
        }
        Ok(())
    }

    /// Gives back what the local allocation has too much of. Runs and fragments are judged apart, so that
    /// neither is given away because the other has grown.
    async fn shed_surplus(&self) -> Result<()> {
        let (local_alloc, target) = (&self.local_alloc, self.local_alloc.target_blocks);
        let surplus = || {
            if local_alloc.extent_count() > LOCAL_EXTENTS_MAX {
                local_alloc.surplus(u64::MAX, LOCAL_EXTENTS_MAX / 2)
            } else if local_alloc.spare_in_runs() > 2 * target {
                local_alloc.surplus_runs(target)
            } else if local_alloc.blocks_in_fragments().min(local_alloc.spare_blocks()) > 2 * target {
                local_alloc.surplus_fragments(target)
            } else {
                Vec::new()
            }
        };
        self.give_back(Busy::Skip, surplus()).await?;
        if !surplus().is_empty() {
            local_alloc.needs_rebalance.notify_one();
        }
        Ok(())
    }

    /// Makes everything that has been freed so far available.
    pub(super) async fn end_quarantine(&self) -> Result<()> {
        let _turn = self.local_alloc.quarantine_turn.lock().await;
        let freed = self.local_alloc.take_quarantine();
        if freed.is_empty() {
            return Ok(());
        }
        let settled = self.volume.journal.settled(self.volume.journal.last()).await?;
        try_join_all(
            freed.iter().filter_map(|freed| freed.tombstone).map(|owner| self.volume.journal.revoke(owner)),
        )
        .await?;
        failpoint("fs.quarantine.before_end").await;
        freed.into_iter().for_each(|freed| self.local_alloc.end_quarantine(freed, &settled));
        Ok(())
    }
}
