//! Emptying the trash: when its time is up, when the volume is nearly full, and before any call is refused space.
//!
//! Each node expires its own bin by time. The first active member does so for the slots that nobody has, and watches
//! how full the volume is. Space is taken from the oldest records of all bins together, by one node at a time.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Pace, failpoint};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::item::CONTENT;
use allmend_format::quota::QuotaId;
use allmend_format::trash::{Record, Stamp};
use allmend_locks::Mode;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::bins::unless_damaged;
use crate::inode::now;
use crate::inode::txn::{Edit, Fate};
use crate::space::{Reservation, is_stalled};
use crate::{Error, Fs, Interrupt, Lock, Result};

/// The trash gives way so that the volume is no fuller than this.
pub const TRASH_FULL_PERCENT: u64 = 85;

/// How often a node looks for records that are due.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How many records of one tree in one bin are read at a time, and how many are expired side by side.
const BATCH_RECORDS: usize = 128;
const WIDTH: usize = 32;

/// A call that lacks space has at least this part of the volume freed, so that the next ones need not come here.
const CALL_IN_SHARE: u64 = 1000;

/// A file that has a record may also have a name, and be mapped on a node that is waiting for this very space.
const PATIENCE: Duration = Duration::from_secs(2);

/// A file that expires before it was trashed is left to its remover's sweep, which comes within this time.
const SWEPT_WITHIN: Duration = Duration::from_secs(3);

/// How long a call waits while another node is making room.
const PAUSE: Duration = Duration::from_millis(25);

impl Fs {
    /// Expires what is due, and what the volume has no room for. Runs for as long as the node does.
    pub(crate) async fn tend_trash(self: Rc<Self>) {
        while !self.superblock.features.may_have_trash() {
            self.trash.may_have_begun.notified().await;
        }
        loop {
            let Some(turn) = self.background_turn() else { return };
            let has_expired =
                self.expire_some().await.inspect_err(|error| tracing::debug!("tending the trash: {error}"));
            drop(turn);
            if !has_expired.unwrap_or(false) {
                env::sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Gives up some of the trash for a call that has been refused `blocks`. False if it has nothing to give.
    pub(crate) async fn call_in_trash(&self, blocks: u64) -> Result<bool> {
        let _turn = self.trading_turn().ok_or(Error::Stopped)?;
        let blocks = blocks.max(self.superblock.space_blocks() / CALL_IN_SHARE);
        // The work is the node's, though a call has begun it.
        match Interrupt::default().scope(self.expire_oldest(blocks)).await? {
            Some(has_expired) => Ok(has_expired),
            None => {
                env::sleep(PAUSE).await;
                Ok(true)
            }
        }
    }

    /// Does one batch of the work that falls to this node. False if there was none.
    async fn expire_some(&self) -> Result<bool> {
        let me = self.cluster.me();
        let is_first = self.cluster.view().active().next() == Some(me);
        let mut bins = self.bins().await?;
        bins.retain(|(slot, _)| *slot == me.slot || is_first && !self.is_owned(*slot));
        // The time is taken first, so a tree that has just got its trash has no record that seems due for lack of one.
        let (present, table) = (Stamp::at(now()), self.read_quotas().await?);
        let policy = |tree| table.quotas.get(&tree).and_then(|quota| quota.trash);
        let due = |tree| present.earlier_by(policy(tree).map_or(0, |it| it.keep_seconds));
        let mut has_expired = false;
        for (_, bin) in bins {
            has_expired |= self.expire(self.oldest_records(bin, due).await?.concat()).await?;
        }
        let is_in_use = table.quotas.values().any(|quota| quota.trash.is_some());
        if is_first
            && is_in_use
            && let blocks @ 1.. = self.blocks_too_many().await?
        {
            has_expired |= self.expire_oldest(blocks).await? == Some(true);
        }
        Ok(has_expired)
    }

    async fn blocks_too_many(&self) -> Result<u64> {
        // Nothing tells how much a thin disk lacks. So it gets one batch after another, for as long as it is found full.
        if self.is_room_wanted() {
            return Ok(u64::MAX);
        }
        let usage = self.statfs().await?;
        Ok((usage.blocks * (100 - TRASH_FULL_PERCENT) / 100)
            .saturating_sub(usage.free_blocks)
            .saturating_sub(self.blocks_being_freed()))
    }

    /// Without counting these, the whole trash would be emptied for want of the space of one file.
    fn blocks_being_freed(&self) -> u64 {
        self.trash
            .being_freed
            .get()
            .filter(|(_, since)| since.elapsed() < SWEPT_WITHIN)
            .map_or(0, |(blocks, _)| blocks)
    }

    /// Expires one batch of the volume's oldest records, or as few as hold so many `blocks`. Says whether any has
    /// expired, unless another node is in the way.
    async fn expire_oldest(&self, blocks: u64) -> Result<Option<bool>> {
        let bins = unless_damaged(self.bins().await)?;
        let read = join_all(bins.iter().map(|(_, bin)| self.oldest_records(*bin, |_| Stamp::MAX))).await;
        let runs = read.into_iter().collect::<Result<Vec<_>>>()?.concat();
        if runs.is_empty() {
            return Ok(Some(false));
        }
        let Some(_turn) = self.locks.try_lock(Lock::Trash.key(), Mode::Exclusive).await? else {
            return Ok(None);
        };
        // Past the end of a run that was cut short, older records than those read may be missing.
        let stamp = |record: &Record| Stamp::in_key(record.key);
        let horizon =
            runs.iter().filter_map(|run| run.get(BATCH_RECORDS - 1)).map(stamp).min().unwrap_or(Stamp::MAX);
        let (mut records, mut wanted) = (runs.concat(), blocks);
        records.sort_by_key(stamp);
        records.retain(|record| {
            let is_wanted = wanted > 0 && stamp(record) <= horizon;
            wanted = wanted.saturating_sub(record.removal.blocks);
            is_wanted
        });
        env::reached("the trash gave way");
        self.warn_of_early_expiry();
        let view = self.cluster.view();
        let has_expired = self.expire(records).await?;
        let was_held_up = is_stalled(&view) || view.number != self.cluster.view().number;
        Ok((has_expired || !was_held_up).then_some(has_expired))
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

    /// For each tree that has any in `bin`, a run of its oldest records that are no later than `due` says.
    async fn oldest_records(&self, bin: FileId, due: impl Fn(QuotaId) -> Stamp) -> Result<Vec<Vec<Record>>> {
        let (mut runs, mut from) = (Vec::new(), 0);
        while let [first] = &unless_damaged(self.records(bin, from..=*CONTENT.end(), 1).await)?[..] {
            let last = due(first.removal.tree).key(first.removal.tree);
            if first.key <= last {
                runs.push(unless_damaged(self.records(bin, first.key..=last, BATCH_RECORDS).await)?);
            }
            from = Stamp::last_key_beside(first.key) + 1;
        }
        Ok(runs)
    }

    /// Expires those of `records` that it can, and frees their files. False if that was none.
    async fn expire(&self, records: Vec<Record>) -> Result<bool> {
        let pace = Pace::default();
        let expire = async |record: Record| {
            pace.step().await;
            match self.expire_record(&record).await {
                Err(Error::Crowded(_)) => self.sweep_due().await,
                outcome => return unless_damaged(outcome),
            }
            match self.expire_record(&record).await {
                Err(Error::Crowded(_)) => Ok(false),
                outcome => unless_damaged(outcome),
            }
        };
        // No call's future may be dropped half way, so a failure waits for the others.
        let outcomes: Vec<_> = stream::iter(records).map(expire).buffer_unordered(WIDTH).collect().await;
        let has_expired = outcomes.into_iter().collect::<Result<Vec<_>>>()?.contains(&true);
        if has_expired {
            self.sweep_due().await;
        }
        Ok(has_expired)
    }

    /// False if the record stays, because its file is not to be had.
    async fn expire_record(&self, record: &Record) -> Result<bool> {
        self.room_to_free().await?;
        self.fetch_bin(record.bin).await?;
        let file = record.removal.file;
        let lock = self.take_lock(Lock::File(file).key(), Mode::Exclusive);
        let Ok(guard) = env::timeout(PATIENCE, lock).await else { return Ok(false) };
        let locked = match self.load_orphan(file, guard?).await {
            Err(Error::Stale) => None,
            locked => unless_damaged(locked.map(Some))?,
        };
        let (bin, space) = (self.lock_bin(record.bin).await?, Reservation::empty(&self.pool));
        let mut edits = vec![Edit::new(self, &bin, &space)];
        if !edits[0].take_record(record).await? {
            return Ok(true);
        }
        edits.extend(locked.as_ref().map(|locked| Edit::new(self, locked, &space).without_record()));
        let is_listed = edits.iter().any(|edit| edit.fate == Fate::Listed);
        failpoint("fs.trash.before_expiry").await;
        self.commit(edits).await?;
        if is_listed {
            self.orphans.schedule(file, Duration::ZERO);
        } else if record.removal.blocks > 0 {
            self.trash
                .being_freed
                .set(Some((self.blocks_being_freed().saturating_add(record.removal.blocks), env::now())));
        }
        env::reached("a record in the trash expired");
        failpoint("fs.trash.after_expiry").await;
        Ok(true)
    }
}

impl Edit<'_> {
    /// Counts one record less. A file that is not trashed yet is still in some ledger, whose sweep will see to it.
    fn without_record(mut self) -> Self {
        self.add_records(-1);
        let fields = self.fields();
        if fields.records == 0 && fields.has(Flag::Trashed) {
            fields.set(Flag::Trashed, false);
            fields.set(Flag::Deleting, true);
            self.fate = Fate::Listed;
        }
        self
    }

    /// Leaves to its records a file that has no name, and that nobody has open.
    pub fn leave_in_trash(&mut self) {
        env::reached("a file was left in the trash");
        let fields = self.fields();
        fields.quota = None.into();
        fields.set(Flag::Trashed, true);
        // Its removal may have set this, to keep it from being opened. Nothing of it has been freed.
        fields.set(Flag::Deleting, false);
        self.fate = Fate::Unlisted;
    }
}
