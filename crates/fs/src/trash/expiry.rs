//! Emptying the trash when its time is up. `room` does so earlier, for space.
//!
//! Each node expires its own bin, and the first active member those of the slots that nobody has. A record is due only by a
//! policy and a clock that were read after it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Pace, failpoint};
use allmend_format::FileId;
use allmend_format::inode::Flag;
use allmend_format::quota::QuotaId;
use allmend_format::trash::{Policy, Record, Stamp};
use allmend_locks::Mode;
use futures::{StreamExt, stream};

use crate::inode::txn::{Edit, Fate};
use crate::quota::QuotaTable;
use crate::space::Reservation;
use crate::{Error, Fs, Interrupt, Lock, Result, interrupt};

/// How often a node looks for records that are due.
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How many records of one tree in one bin are read at a time, and how many are expired side by side.
pub(super) const BATCH_RECORDS: usize = 128;
const WIDTH: usize = 32;

/// A file that has a record may also have a name, and be mapped on a node that is waiting for this very space.
const PATIENCE: Duration = Duration::from_secs(2);

/// A bin's clock is stored this many times within the shortest `keep`, and at least this often. The time since then does
/// not count if another node takes the bin over.
const CLOCK_STORES: u32 = 16;
const CLOCK_STORE_SECONDS_MAX: u32 = 60;

/// How long a call waits while another node is in the way.
pub(super) const PAUSE: Duration = Duration::from_millis(25);

impl Fs {
    /// Expires what is due, and what the volume has no room for. Runs for as long as the node does.
    pub(crate) async fn tend_trash(self: Rc<Self>) {
        while !self.superblock.features.may_have_trash() {
            self.trash.may_have_begun.notified().await;
        }
        loop {
            let Some(turn) = self.background_turn() else { return };
            self.trash.vacated.forget_old();
            self.forget_vanished_notes();
            self.trash.clocks.own();
            let has_expired =
                self.expire_some().await.inspect_err(|error| tracing::debug!("tending the trash: {error}"));
            drop(turn);
            if !has_expired.unwrap_or(false) {
                env::sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Deletes what is left in the trash that `tree` has given up, so that it does not come back with a new one.
    pub(crate) async fn finish_emptying(&self, tree: QuotaId) -> Result<()> {
        self.settle_trash().await?;
        loop {
            let mut records = Vec::new();
            for first in
                self.all_first_records().await?.whole()?.iter().filter(|first| first.removal.tree == tree)
            {
                records.extend(self.batch_from(first).await?);
            }
            if records.is_empty() || !self.read_quotas().await?.has_given_up_trash(tree) {
                return Ok(());
            }
            interrupt::between_steps().await?;
            let _turn = self.background_turn().ok_or(Error::Stopped)?;
            if !Interrupt::default().scope(self.expire(records)).await? {
                env::sleep(PAUSE).await;
            }
        }
    }

    pub(super) fn is_first_member(&self) -> bool {
        self.cluster.view().active().next() == Some(self.cluster.me())
    }

    /// The bins that fall to this node.
    pub(super) async fn tended_bins(&self) -> Result<Vec<FileId>> {
        let mut bins = self.bins().await?;
        bins.retain(|(slot, _)| {
            *slot == self.cluster.me().slot || self.is_first_member() && !self.is_owned(*slot)
        });
        Ok(bins.into_iter().map(|(_, bin)| bin).collect())
    }

    /// Does one batch of the work that falls to this node. False if there was none.
    async fn expire_some(&self) -> Result<bool> {
        let (is_first, bins) = (self.is_first_member(), self.tended_bins().await?);
        let (table, mut has_expired) = (self.read_quotas().await?, false);
        for bin in bins {
            has_expired |= self.expire(self.due_records(bin, &table).await?).await?;
        }
        let is_in_use = table.policies().next().is_some();
        Ok(self.make_room_unasked(is_first && is_in_use).await? || has_expired)
    }

    /// A batch of the records in `bin` whose time is up. The `table` only tells where to look.
    async fn due_records(&self, bin: FileId, table: &QuotaTable) -> Result<Vec<Record>> {
        let (firsts, mut records) = (self.first_records(bin).await?.found, Vec::new());
        if firsts.is_empty() {
            return Ok(records);
        }
        let (present, stored) = self.bin_clock(bin).await?;
        let shortest = table.policies().map(|it| it.keep_seconds).min().unwrap_or(u32::MAX);
        let is_stale =
            stored < Some(present.earlier_by((shortest / CLOCK_STORES).clamp(1, CLOCK_STORE_SECONDS_MAX)));
        if is_stale && !self.is_room_wanted() {
            self.store_bin_clock(bin).await?;
        }
        for first in firsts.iter().filter(|first| is_due(first, table, present)) {
            records.extend(self.batch_from(first).await?);
        }
        let ((present, _), table) = (self.bin_clock(bin).await?, self.read_quotas().await?);
        records.retain(|record| is_due(record, &table, present));
        Ok(records)
    }

    /// A batch of the records of one tree in one bin, from the `first` on.
    pub(super) async fn batch_from(&self, first: &Record) -> Result<Vec<Record>> {
        match self.records(first.bin, first.key..=Stamp::last_key_beside(first.key), BATCH_RECORDS).await {
            Err(error) if error.is_damage() => Ok(vec![first.clone()]),
            batch => batch,
        }
    }

    /// Expires those of `records` that it can, and frees their files. False if that was none.
    pub(super) async fn expire(&self, records: Vec<Record>) -> Result<bool> {
        let (pace, listed) = (Pace::default(), RefCell::default());
        let expire = async |record: Record| {
            pace.step().await;
            let mut outcome = self.expire_record(&record, &listed).await;
            if let Err(Error::Crowded(_)) = outcome {
                self.sweep_due().await;
                outcome = self.expire_record(&record, &listed).await;
            }
            match outcome {
                Err(error) if error.is_damage() || matches!(error, Error::Crowded(_)) => Ok(false),
                outcome => outcome,
            }
        };
        // No call's future may be dropped half way, so a failure waits for the others.
        let outcomes: Vec<_> = stream::iter(records).map(expire).buffer_unordered(WIDTH).collect().await;
        let has_expired = outcomes.into_iter().collect::<Result<Vec<_>>>()?.contains(&true);
        if has_expired {
            self.sweep_due().await;
        }
        // Until then their space would be missed, and more would give way for it.
        for file in listed.take() {
            self.outlast_freeing(file).await;
        }
        Ok(has_expired)
    }

    /// False if the record stays, because its file is not to be had. A file that is now to be freed is added to `listed`.
    async fn expire_record(&self, record: &Record, listed: &RefCell<Vec<FileId>>) -> Result<bool> {
        self.room_to_free().await?;
        self.fetch_bin(record.bin).await?;
        let file = record.removal.file;
        let lock = self.take_lock(Lock::File(file).key(), Mode::Exclusive);
        let Ok(guard) = env::timeout(PATIENCE, lock).await else { return Ok(false) };
        let locked = match self.load_orphan(file, guard?).await {
            // The record of a file that is only unreadable stays. Nothing else would ever free it.
            Err(Error::Stale | Error::Corrupt { .. }) => None,
            locked => Some(locked?),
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
            listed.borrow_mut().push(file);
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

/// Whether the time of `record` is up when its bin's clock shows `present`. If a repair has lost its policy, it waits until
/// some tree has a trash again, and then goes by the longest that there is, and the default.
fn is_due(record: &Record, table: &QuotaTable, present: Stamp) -> bool {
    let keep_seconds = match table.quotas.get(&record.removal.tree).map(|quota| quota.trash) {
        Some(None) => return true,
        Some(Some(policy)) => Some(policy.keep_seconds),
        None => table.policies().map(|it| it.keep_seconds.max(Policy::default().keep_seconds)).max(),
    };
    keep_seconds.is_some_and(|keep| Stamp::in_key(record.key) <= present.earlier_by(keep))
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
