//! Keeping the pool fit for use: near its target size, and in few pieces.
//!
//! To let blocks out of quarantine can take as long as the disk's slowest write. So that has a task of its own, and
//! nobody waits for it who can get blocks from the groups.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, failpoint};
use futures::future::{OptionFuture, try_join_all};

use super::Allocator;
use super::groups::Busy;
use super::runs::CALM;
use crate::Result;

/// A pool in more pieces than this gives back the smallest, down to half as many.
pub(super) const FRAGMENTS_MAX: usize = 1024;

/// How long frees gather between two rounds.
const ROUND: Duration = Duration::from_millis(20);

/// How long to leave the groups alone after a search that came up short.
const BARREN: Duration = Duration::from_secs(5);

impl Allocator {
    /// Tends the pool whenever it has been stirred. Runs for as long as the node does.
    pub(crate) async fn tend_pool(self: Rc<Self>) {
        let mut is_enlarged = false;
        loop {
            match is_enlarged {
                // What was fetched for a stream goes back when that has ended.
                true => env::pause_for(CALM, self.pool.stirred.notified()).await,
                false => self.pool.stirred.notified().await,
            }
            is_enlarged = self.pool.target_in_runs() > self.pool.target_blocks;
            let Some(turn) = self.background_turn() else { return };
            if let Err(error) = self.tend_once().await {
                tracing::debug!("tending the pool: {error}");
            }
            drop(turn);
            is_enlarged |= self.pool.target_in_runs() > self.pool.target_blocks;
            env::sleep(ROUND).await;
        }
    }

    /// Lets freed blocks out of quarantine as soon as they may be used. Runs for as long as the node does.
    pub(crate) async fn tend_quarantine(self: Rc<Self>) {
        loop {
            let first = self.pool.data_in_quarantine().map(|(first, _)| self.journal.checkpointed(first));
            let due = self.pool.vacated.due.get().map(env::sleep_until);
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(due) => self.pool.release_vacated(),
                () = self.pool.quarantine_grew.notified() => {}
                Some(Ok(())) = OptionFuture::from(first) => {}
            }
            let Some(turn) = self.background_turn() else { return };
            if let Err(error) = self.ease_quarantine().await {
                tracing::debug!("easing the quarantine: {error}");
            }
            drop(turn);
            self.pool.stirred.notify_one();
            env::sleep(ROUND).await;
        }
    }

    async fn tend_once(&self) -> Result<()> {
        let _tending = self.pool.tending.lock().await;
        // Blocks from the groups are of no use then. Only what is freed and unmapped makes room.
        if self.is_room_wanted() {
            self.end_quarantine().await?;
        }
        self.tend_margin();
        self.shed_surplus().await?;
        let (pool, target) = (&self.pool, self.pool.target_blocks);
        if self.lacks_runs(pool.target_in_runs() / 2) {
            self.fetch_runs().await?;
        }
        if pool.spare_blocks() < target / 2 {
            let goal = pool.spare_blocks() + target;
            let is_content = || pool.is_frugal() || pool.fragments_at_hand() > FRAGMENTS_MAX;
            let wanted = || if is_content() { 0 } else { goal.saturating_sub(pool.spare_blocks()) };
            self.borrow_any(wanted).await?;
            if wanted() > 0 {
                pool.frugal_until.set(env::now() + BARREN);
            }
        }
        pool.fill_margin();
        Ok(())
    }

    /// Gives back what the pool has too much of. Runs and crumbs are judged apart, so that neither is given
    /// away because the other has grown.
    async fn shed_surplus(&self) -> Result<()> {
        let (pool, target) = (&self.pool, self.pool.target_blocks);
        let surplus = || {
            if pool.fragments_at_hand() > FRAGMENTS_MAX {
                pool.surplus(u64::MAX, FRAGMENTS_MAX / 2)
            } else if pool.spare_in_runs() > 2 * pool.target_in_runs() {
                pool.surplus_runs(pool.target_in_runs())
            } else if pool.blocks_in_crumbs().min(pool.spare_blocks()) > 2 * target {
                pool.surplus_crumbs(target)
            } else {
                Vec::new()
            }
        };
        // A damaged group will refuse its blocks next time too.
        let is_in_vain =
            self.give_back(Busy::Skip, surplus()).await? == 0 && !pool.damaged_groups.borrow().is_empty();
        if !surplus().is_empty() && !is_in_vain {
            pool.stirred.notify_one();
        }
        Ok(())
    }

    /// Makes everything that has been freed so far available.
    pub(crate) async fn end_quarantine(&self) -> Result<()> {
        if let Some((_, last)) = self.pool.data_in_quarantine() {
            self.journal.checkpoint(last).await?;
        }
        self.pool.end_data_quarantine(|lsn| self.journal.is_checkpointed(lsn));
        self.pool.release_vacated();
        self.ease_quarantine().await
    }

    /// The same, but for the data that no checkpoint has passed yet, and for vacated blocks.
    pub(super) async fn ease_quarantine(&self) -> Result<()> {
        self.pool.end_data_quarantine(|lsn| self.journal.is_checkpointed(lsn));
        let _turn = self.pool.quarantine_turn.lock().await;
        let freed = self.pool.take_quarantine();
        if freed.is_empty() {
            return Ok(());
        }
        self.journal.settled(self.journal.last()).await?;
        try_join_all(
            freed.iter().filter_map(|freed| freed.tombstone).map(|owner| self.journal.release(owner)),
        )
        .await?;
        failpoint("fs.quarantine.before_end").await;
        freed.into_iter().for_each(|freed| self.pool.end_quarantine(freed));
        Ok(())
    }
}
