//! Orphans: files that are still to be deleted or trimmed to their size, or that have a prepared link.
//!
//! Unlinking only lists the file in the slot list, so it returns at once however large the file is.
//! A sweep frees it later, once no node has it open, in a chain of small transactions. The listing
//! goes in the last of them, so a crash anywhere leaves the rest of the work on the disk.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use futures::StreamExt;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use super::{Allocator, SlotList};
use crate::volume::Busy;
use crate::volume::order::Held;
use crate::{Error, Interrupt, Lock, Result};

/// How long an unlinked file stays. A program that has just looked its name up can still open it.
const GRACE: Duration = Duration::from_secs(1);

/// The longest pause between two tries at a file that is open somewhere.
const RETRY_MAX: Duration = Duration::from_secs(4);

/// Sweeps are this far apart, so that each finds a batch.
const ROUND: Duration = Duration::from_millis(50);

/// How many files are worked on side by side.
const SWEEP_WIDTH: usize = 32;

/// When each orphan in this node's slot list is next looked at, and how long it waited for that.
#[derive(Default)]
pub(super) struct Orphans {
    queue: RefCell<BTreeMap<(Instant, FileId), Duration>>,
    /// Signalled when an orphan becomes the first one due.
    listed: Notify,
    /// Held through a sweep, so that whoever starts the next knows that the last has ended.
    turn: tokio::sync::Mutex<()>,
    /// How many orphans the last sweep of everything could not work off.
    left: Cell<usize>,
}

impl Orphans {
    /// Lists `file` in the transaction being appended.
    pub fn list(&self, slot_list: &mut SlotList, file: FileId, unlinked: bool) {
        slot_list.list(file);
        self.schedule(file, if unlinked { GRACE } else { ROUND });
    }

    /// Has the sweep look at `file` after `wait`.
    pub fn schedule(&self, file: FileId, wait: Duration) {
        let (key, mut queue) = ((env::now() + wait, file), self.queue.borrow_mut());
        if queue.first_key_value().is_none_or(|(first, _)| key < *first) {
            self.listed.notify_one();
        }
        queue.insert(key, wait);
    }

    pub(super) fn left_by_last_sweep(&self) -> usize {
        self.left.get()
    }

    fn pop(&self, due_by: Instant) -> Option<(FileId, Duration)> {
        let mut queue = self.queue.borrow_mut();
        let ((_, file), waited) = queue.first_entry().filter(|first| first.key().0 <= due_by)?.remove_entry();
        Some((file, waited))
    }
}

/// How a look at an orphan ended.
pub(crate) enum Swept {
    /// It is no longer listed.
    Done,
    /// One transaction's worth of work was done, and more may be left.
    Progress,
    /// It is open somewhere, or its lock was not to be had.
    InUse,
}

impl Allocator {
    /// Notes that a directory's owner may take the last name of `file` at any moment, before this node
    /// hears of it. A sweep of everything then waits for the file's lock, and so for the outcome. An
    /// ordinary sweep leaves the file alone for as long as it can.
    pub fn expect_orphan(&self, file: FileId) {
        self.orphans.schedule(file, RETRY_MAX);
    }

    /// Has the sweep look at `file`, which is listed, after `wait`.
    pub fn schedule_orphan(&self, file: FileId, wait: Duration) {
        self.orphans.schedule(file, wait);
    }

    /// Whether this node's slot list has `file` as an orphan.
    pub fn is_orphan(&self, file: FileId) -> bool {
        self.slot_list.borrow().lists(file)
    }

    /// Works off each orphan when it is due. Runs for as long as the node does.
    pub(super) async fn sweep_orphans(self: Rc<Self>) {
        loop {
            let first = self.orphans.queue.borrow().first_key_value().map(|((due, _), _)| *due);
            match first.map(|due| due.saturating_duration_since(env::now())) {
                None => self.orphans.listed.notified().await,
                Some(Duration::ZERO) => {
                    let Some(turn) = self.volume.background_turn() else { return };
                    self.sweep(Duration::ZERO, Busy::Skip).await;
                    drop(turn);
                    env::sleep(ROUND).await;
                }
                Some(wait) => _ = env::timeout(wait, self.orphans.listed.notified()).await,
            }
        }
    }

    /// Works off every orphan now, without grace, and says how many it had to leave.
    pub(super) async fn sweep_all(&self, busy: Busy) -> usize {
        // The sweep gets an `Interrupt` of its own, so that it goes on if the caller who began it is killed.
        let left = Interrupt::default().scope(self.sweep(RETRY_MAX, busy)).await;
        self.orphans.left.set(left);
        left
    }

    /// Frees what can be freed at once, before an unmount.
    pub async fn sweep_last(&self) {
        self.sweep_all(Busy::Skip).await;
    }

    /// Looks at the orphans that are due within `horizon`, and says how many it had to leave.
    async fn sweep(&self, horizon: Duration, busy: Busy) -> usize {
        let _turn = self.orphans.turn.lock().await;
        let due_by = env::now() + horizon;
        let mut seen = FxHashSet::default();
        let due: Vec<_> =
            std::iter::from_fn(|| self.orphans.pop(due_by)).filter(|(file, _)| seen.insert(*file)).collect();
        let work = futures::stream::iter(due).map(async |(file, waited)| {
            let is_left = !matches!(self.work_off(file, busy).await, Ok(Swept::Done));
            self.quotas.swept(file);
            if is_left {
                self.orphans.schedule(file, (2 * waited).clamp(ROUND, RETRY_MAX));
            }
            usize::from(is_left)
        });
        work.buffer_unordered(SWEEP_WIDTH).fold(0, async |sum, left| sum + left).await
    }

    /// Does all that is left to do for one orphan, taking its lock afresh for each transaction.
    async fn work_off(&self, file: FileId, busy: Busy) -> Result<Swept> {
        while self.slot_list.borrow().lists(file) {
            self.room_to_free().await?;
            let Some(guard) = self.volume.lock_unless(busy, Lock::File(file)).await? else {
                return Ok(Swept::InUse);
            };
            match Held::Inodes.during(self.files()?.work_off(file, guard)).await {
                Ok(Swept::Progress) | Err(Error::SlotListFull(_)) => env::yield_now().await,
                // Either another slot listed it too and has deleted it, or it is damaged and is left to
                // fsck.
                Err(Error::Stale | Error::Corrupt { .. }) => self.drop_listing(file).await?,
                other => return other,
            }
        }
        Ok(Swept::Done)
    }

    /// Takes `file` off this node's list of orphans, without touching the file.
    async fn drop_listing(&self, file: FileId) -> Result<()> {
        let room = self.volume.journal.room().await?;
        let (mut slot_list, mut changes) = (self.slot_list.borrow_mut(), Vec::new());
        slot_list.unlist(file);
        slot_list.drain_changes(&mut changes);
        if !changes.is_empty() {
            self.volume.journal.append(room, changes);
        }
        Ok(())
    }
}
