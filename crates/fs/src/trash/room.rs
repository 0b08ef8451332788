//! Giving up the trash early, for space. The oldest records of all bins go first, and one node at a time takes them.
//!
//! A call that has been refused has a bounded part freed, and tries again. Nothing goes on what another node has said of the
//! disk, nor on an estimate of how full the volume is, nor for a thin disk that free space has filled,
//! nor for the space of deleted files that are spared for a successor.

use std::time::Duration;

use allmend_env as env;
use allmend_format::trash::{Record, Stamp};
use allmend_locks::Mode;
use futures::future::join_all;

use super::expiry::{BATCH_RECORDS, LOOK_EVERY, PAUSE};
use crate::space::is_stalled;
use crate::{Error, Fs, Interrupt, Lock, Result, TRASH_FULL_PERCENT, Usage};

/// A call that lacks space has at least this part of the volume freed, so that the next ones need not come here.
const CALL_IN_SHARE: u64 = 1000;

/// A file that expires before it was trashed is left to its remover's sweep, which comes within this time.
const SWEPT_WITHIN: Duration = Duration::from_secs(3);

/// The same for one that is no longer spared.
const SPARED_ARE_SWEPT_WITHIN: Duration = Duration::from_secs(15);

/// Nothing tells how much a thin disk lacks. It gets 16 MiB, and twice as much each time that it is soon full again.
const PORTION_BLOCKS_MIN: u64 = 1 << 12;
const PORTION_BLOCKS_MAX: u64 = 1 << 18;
const SOON_FULL_AGAIN: Duration = Duration::from_secs(5);

/// The time for a portion to be unmapped, and for the journal to try the disk again.
const PORTION_PAUSE: Duration = Duration::from_secs(1);

impl Fs {
    /// Gives up some of the trash for a call that has been refused `blocks`, or that a thin disk has refused. False if it
    /// has nothing to give.
    pub(crate) async fn call_in_trash(&self, blocks: Option<u64>) -> Result<bool> {
        let _turn = self.trading_turn().ok_or(Error::Stopped)?;
        let give = async {
            let Some(blocks) = blocks else { return self.give_to_thin_disk().await };
            let freed =
                self.expire_oldest(blocks.max(self.superblock.space_blocks() / CALL_IN_SHARE)).await?;
            if freed.is_none() {
                env::sleep(PAUSE).await;
            }
            Ok(freed != Some(0))
        };
        // The work is the node's, though a call has begun it.
        Interrupt::default().scope(give).await
    }

    /// Whether the trash has nothing to give just now.
    pub(crate) async fn finds_trash_empty(&self) -> bool {
        !self.superblock.features.may_have_trash()
            || self.look_whether_empty().await.is_ok() && self.trash.found_empty_at.get().is_some()
    }

    /// Whether calls lack space although the trash has nothing to give, so that whatever it took in would have to go at once.
    pub(crate) fn has_no_room_for_trash(&self) -> bool {
        self.is_out_of_space()
            && self.trash.found_empty_at.get().is_some_and(|at| at.elapsed() < 2 * LOOK_EVERY)
    }

    /// Makes the room that no call is asking for. The first member `watches_volume`. False if there is no more to do now.
    pub(super) async fn make_room_unasked(&self, watches_volume: bool) -> Result<bool> {
        if self.journal.is_disk_full() {
            self.give_to_thin_disk().await?;
        } else if self.is_room_wanted() || self.is_out_of_space() && self.is_surely_short_of(0).await? {
            self.look_whether_empty().await?;
        }
        let view = self.cluster.view();
        // Deleted files that are spared for a successor look like used space, and the trash is not to go for that unasked.
        if self.others_if_calm().is_none() {
            self.trash.spared_until.set(env::now() + SPARED_ARE_SWEPT_WITHIN);
        }
        if !watches_volume || is_stalled(&view) || env::now() < self.trash.spared_until.get() {
            return Ok(false);
        }
        let lacking = |usage: Usage| {
            self.blocks_kept_from_trash()
                .saturating_sub(usage.free_blocks)
                .saturating_sub(self.blocks_being_freed())
        };
        // The estimate only says whether to count.
        if lacking(self.statfs().await?) == 0 {
            return Ok(false);
        }
        match self.count_usage().await?.exact().map(lacking) {
            Some(blocks @ 1..) => Ok(self.expire_oldest(blocks).await? > Some(0)),
            _ => Ok(false),
        }
    }

    /// Frees one portion, unless the disk has not been tried since the last. False if the trash has nothing to give.
    async fn give_to_thin_disk(&self) -> Result<bool> {
        let (refused_at, mut last) = (env::now(), self.trash.last_portion.lock().await);
        let portion = match *last {
            Some((_, at)) if at.elapsed() < PORTION_PAUSE => return Ok(true),
            Some((blocks, at)) if at.elapsed() < SOON_FULL_AGAIN => PORTION_BLOCKS_MAX.min(2 * blocks),
            _ => PORTION_BLOCKS_MIN,
        };
        if !self.finds_trash_empty().await && !self.stays_full(refused_at, PORTION_BLOCKS_MIN).await {
            return Ok(true);
        }
        let mut given = 0;
        while given < portion {
            // If another node is making room, the disk is tried again first.
            match self.expire_oldest(portion - given).await?.unwrap_or(portion) {
                0 => break,
                blocks => given = given.saturating_add(blocks),
            }
        }
        *last = (given > 0).then(|| (portion, env::now()));
        Ok(given > 0)
    }

    /// Without counting these, the whole trash would be emptied for want of the space of one file.
    pub(super) fn blocks_being_freed(&self) -> u64 {
        self.trash
            .being_freed
            .get()
            .filter(|(_, since)| since.elapsed() < SWEPT_WITHIN)
            .map_or(0, |(blocks, _)| blocks)
    }

    /// Reads the first records of all bins, and remembers if there is none that could give way. What the disk cannot read
    /// gives no space, and loses nothing by it.
    async fn look_whether_empty(&self) -> Result<Vec<Record>> {
        let firsts = self.all_first_records().await?.found;
        let are_stuck = |records: &[Record]| records.iter().all(|it| self.is_stuck(it));
        let is_empty = are_stuck(&firsts) && are_stuck(&self.batches_from(&firsts).await?.concat());
        self.trash.found_empty_at.set(is_empty.then(env::now));
        Ok(firsts)
    }

    async fn batches_from(&self, firsts: &[Record]) -> Result<Vec<Vec<Record>>> {
        join_all(firsts.iter().map(|first| self.batch_from(first))).await.into_iter().collect()
    }

    /// Expires one batch of the volume's oldest records, or as few as hold so many `blocks`. Says how many they held,
    /// which is zero only if none has expired. `None` if another node is in the way, or others must be tried.
    async fn expire_oldest(&self, blocks: u64) -> Result<Option<u64>> {
        let runs = self.batches_from(&self.look_whether_empty().await?).await?;
        if runs.is_empty() {
            return Ok(Some(0));
        }
        let Some(_turn) = self.locks.try_lock(Lock::Trash.key(), Mode::Exclusive).await? else {
            return Ok(None);
        };
        // Past the end of a run that was cut short, older records than those read may be missing.
        let stamp = |record: &Record| Stamp::in_key(record.key);
        let horizon = runs
            .iter()
            .filter_map(|run| run.iter().filter(|it| !self.is_stuck(it)).nth(BATCH_RECORDS - 1))
            .map(stamp)
            .min()
            .unwrap_or(Stamp::MAX);
        let (mut records, mut wanted) = (runs.concat(), blocks);
        records.sort_by_key(|record| (self.is_stuck(record), stamp(record)));
        records.retain(|record| {
            let is_wanted = wanted > 0 && stamp(record) <= horizon;
            wanted = wanted.saturating_sub(record.removal.blocks);
            is_wanted
        });
        env::reached("the trash gave way");
        self.warn_of_early_expiry();
        let view = self.cluster.view();
        let held = records.iter().fold(0u64, |sum, it| sum.saturating_add(it.removal.blocks));
        let untried = Vec::from_iter(records.iter().filter(|it| !self.is_stuck(it)).cloned());
        let has_expired = self.expire(records).await?.found;
        let was_held_up = is_stalled(&view)
            || view.number != self.cluster.view().number
            || untried.iter().any(|it| self.is_stuck(it));
        Ok((has_expired || !was_held_up).then_some(if has_expired { held.max(1) } else { 0 }))
    }

    fn warn_of_early_expiry(&self) {
        if self.trash.warned_at.get().is_none_or(|at| at.elapsed() > Duration::from_secs(3600)) {
            self.trash.warned_at.set(Some(env::now()));
            tracing::warn!(
                "the volume is over {TRASH_FULL_PERCENT}% full, or its thin disk is full, so the trash is emptied early; \
                 delete files or grow the volume"
            );
        }
    }
}
