//! Orphans: files that are still to be deleted or trimmed to their size, or that have a prepared link or an unfinished hole.
//!
//! Unlinking only lists the file in the ledger, so it returns at once however large the file is.
//! A sweep frees it later, once no node has it open, in a chain of small transactions. The listing
//! goes in the last of them, so a crash anywhere leaves the rest of the work on the disk.
//!
//! Rounds of calling in space wait for sweeps, so a sweep waits for no file's lock (see `lock_waits`). Nor does it
//! do more than a *slice* of any file's work. It leaves the rest to a task, as it leaves a file whose lock is away.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Instant, Pace};
use allmend_format::FileId;
use allmend_format::inode::{Flag, Inode};
use allmend_format::ledger::Entry;
use allmend_locks::Guard;
use futures::StreamExt;
use rustc_hash::FxHashSet;
use tokio::sync::{Notify, Semaphore};

use super::Allocator;
use super::groups::{Busy, is_stalled};
use super::leftovers::Leftovers;
use super::lock_waits::without_file_locks;
use super::reprieve::Reprieves;
use super::spared::Spared;
use super::unanswered::Unanswered;
use super::{Ledger, Prize};
use crate::held::Answers;
use crate::quota::Sweep;
use crate::{Error, Interrupt, Lock, Result};

/// How long an unlinked file stays. A program that has just looked its name up can still open it, unless
/// its remover is at his limit (see `room`).
const GRACE: Duration = Duration::from_secs(1);

/// The longest pause between two tries at a file that is open somewhere.
const RETRY_MAX: Duration = Duration::from_secs(4);

/// Sweeps are this far apart, so that each finds a batch.
const ROUND: Duration = Duration::from_millis(50);

/// How many files are worked on side by side.
const SWEEP_WIDTH: usize = 32;

/// How many transactions a file gets before others have their turn.
const SLICE_STEPS: usize = 4;

/// How many files an ordinary sweep takes, so that one which is hurried soon has its turn.
const SWEEP_FILES_MAX: usize = 2048;

/// For how long a node that leaves goes on freeing. Its jobs may be waiting for a successor, and the ledger keeps the rest.
const LAST_SWEEP_MAX: Duration = Duration::from_secs(1);

/// When each orphan in this node's ledger is next looked at, and how long it waited for that.
pub(crate) struct Orphans {
    queue: RefCell<BTreeMap<(Instant, FileId), Duration>>,
    /// Signalled when an orphan becomes the first one due.
    listed: Notify,
    /// Held through a sweep, so that whoever starts the next knows that the last has ended. It counts the sweeps.
    turn: tokio::sync::Mutex<u64>,
    /// When the next ordinary sweep may begin.
    pause_until: Cell<Instant>,
    /// When this node leaves off freeing, once it is leaving.
    ends_at: Cell<Option<Instant>>,
    /// How many orphans the last sweep of everything could not work off.
    left: Cell<usize>,
    /// Those that have nothing to free for as long as they are open. There is no need to fetch their locks to see that.
    nameless: RefCell<FxHashSet<FileId>>,
    /// Those that are kept only because some node may have them open, though none has said so.
    in_doubt: RefCell<FxHashSet<FileId>>,
    /// Those that have come with a ledger. They take none of the room of this node's own calls.
    inherited: RefCell<FxHashSet<FileId>>,
    /// See `overfull`.
    pub(super) crowded_out: RefCell<Vec<FileId>>,
    /// Admits the tasks that do what a sweep has left to them, for a slice each.
    fetches: Semaphore,
    pub leftovers: Leftovers,
    pub spared: Spared,
    pub unanswered: Unanswered,
    pub reprieves: Rc<Reprieves>,
}

impl Default for Orphans {
    fn default() -> Self {
        let (queue, listed, turn, pause_until, left, nameless, in_doubt, spared, reprieves) =
            Default::default();
        Self {
            queue,
            listed,
            turn,
            pause_until,
            left,
            nameless,
            in_doubt,
            ends_at: Cell::default(),
            inherited: RefCell::default(),
            crowded_out: RefCell::default(),
            leftovers: Leftovers::default(),
            spared,
            unanswered: Unanswered::default(),
            reprieves,
            fetches: Semaphore::new(SWEEP_WIDTH),
        }
    }
}

impl Orphans {
    /// Lists `file` in the transaction being appended. `fields` are what that leaves in its inode, if it changes it.
    pub fn list(&self, ledger: &mut Ledger, file: FileId, fields: Option<&Inode>) {
        ledger.list(file);
        match fields.is_some_and(is_only_nameless) {
            true => self.nameless.borrow_mut().insert(file),
            false => self.nameless.borrow_mut().remove(&file),
        };
        self.schedule(file, if fields.is_some_and(|fields| fields.links == 0) { GRACE } else { ROUND });
    }

    /// Has the sweep look at `file` after `wait`.
    pub fn schedule(&self, file: FileId, wait: Duration) {
        self.schedule_at(file, env::now() + wait, wait);
    }

    fn schedule_at(&self, file: FileId, due: Instant, wait: Duration) {
        let (key, mut queue) = ((due, file), self.queue.borrow_mut());
        if queue.first_key_value().is_none_or(|(first, _)| key < *first) {
            self.listed.notify_one();
        }
        queue.insert(key, wait);
    }

    /// Notes that a directory's owner may take the last name of `file` at any moment, before this node
    /// hears of it. A sweep of everything then has a task wait for the file's lock, and so for the outcome.
    /// An ordinary sweep leaves the file alone for as long as it can.
    pub fn expect(&self, file: FileId) {
        self.schedule(file, RETRY_MAX);
    }

    /// Has the next sweep look at `file`, if that is only waiting out its grace.
    pub fn end_grace(&self, file: FileId) {
        if self.nameless.borrow().contains(&file) {
            self.schedule(file, ROUND);
        }
    }

    /// Notes that `file` has nothing to free for as long as it is open.
    pub fn note_nameless(&self, file: FileId) {
        self.nameless.borrow_mut().insert(file);
    }

    /// Notes that something other than the sweep has done work for `file`, and left these `fields` in its inode.
    pub fn note_work_done(&self, file: FileId, fields: &Inode) {
        if is_only_nameless(fields) {
            self.note_nameless(file);
        }
    }

    /// Notes that `file` comes from another owner's ledger.
    pub(super) fn inherit(&self, file: FileId) {
        self.spared.note_open(file);
        self.inherited.borrow_mut().insert(file);
        self.leftovers.add(file);
    }

    pub(super) fn inherited(&self) -> usize {
        self.inherited.borrow().len()
    }

    /// Whether this node leaves the rest to whoever takes up its ledger.
    pub(super) fn are_given_up(&self) -> bool {
        self.ends_at.get().is_some_and(|end| end <= env::now())
    }

    pub(super) fn left_by_last_sweep(&self) -> usize {
        self.left.get()
    }

    /// Whether the last look at `file` could not learn if it is open. A silent node may have open whatever it had
    /// cached, and that is not known before it has been fenced, or has woken and given up its void locks.
    pub(super) fn is_in_doubt(&self, file: FileId) -> bool {
        self.in_doubt.borrow().contains(&file)
    }

    /// Whether `file` is kept for a reason that a full quota would end.
    pub(crate) fn would_yield_to_quota(&self, file: FileId) -> bool {
        self.spared.would_yield(file) || self.unanswered.keeps(file)
    }

    /// Whether `file` is spared only since its ledger does not say if it was open. A quota must neither take it nor refuse for it.
    pub(crate) fn is_spared_unseen(&self, file: FileId) -> bool {
        self.inherited.borrow().contains(&file) && self.spared.keeps(file)
    }

    /// Whether a quota is waiting for some orphan.
    fn has_hurried(&self) -> bool {
        self.queue.borrow().first_key_value().is_some_and(|((due, _), _)| *due == Instant::ZERO)
    }

    /// Those that an ordinary sweep would take now.
    fn due(&self) -> Vec<FileId> {
        let (queue, now) = (self.queue.borrow(), env::now());
        queue.keys().take_while(|(due, _)| *due <= now).take(SWEEP_FILES_MAX).map(|(_, file)| *file).collect()
    }

    fn pop(&self, due_by: Instant) -> Option<(FileId, Duration)> {
        let mut queue = self.queue.borrow_mut();
        let ((_, file), waited) = queue.first_entry().filter(|first| first.key().0 <= due_by)?.remove_entry();
        Some((file, waited))
    }
}

/// Whether all that is left to do for a file is to delete it once it is closed.
pub(super) fn is_only_nameless(fields: &Inode) -> bool {
    fields.links == 0 && !has_unfinished_work(fields)
}

/// Whether a change of several transactions is under way in a file. A ledger must list it until that has ended.
pub(crate) fn has_unfinished_work(fields: &Inode) -> bool {
    [Flag::Trimming, Flag::PreparedLink, Flag::Deleting, Flag::Noted].iter().any(|it| fields.has(*it))
        || fields.unfinished_hole().is_some()
}

/// How a look at an orphan ended.
pub(crate) enum Outcome {
    /// It is no longer listed.
    Done,
    /// One transaction's worth of work was done, and more may be left.
    Progress,
    /// It is open somewhere.
    InUse,
    /// It may be (see [`Orphans::is_in_doubt`]), or may be again soon (see `spared`), or be held unopened (see `unanswered`).
    InDoubt,
    /// Its notes for the trash are about to be filed.
    Unfiled,
    /// It is not yet known whether the kernel still uses it.
    Reprieved,
    /// Its lock was not to be had.
    Away,
}

/// What a sweep is told before its work.
pub(crate) struct Prepared {
    /// The orphans that it must leave to the next.
    pub put_off: Vec<FileId>,
    /// When that should begin, unless space is short.
    pub pause_until: Instant,
}

/// What was asked ahead of an ordinary sweep, and how many sweeps there had been by then.
struct Ahead {
    answers: Answers,
    sweeps: u64,
}

/// How a sweep ended.
struct Swept {
    /// The orphans that it had to leave.
    left: Vec<FileId>,
    /// Those that it has handed to tasks.
    away: Vec<FileId>,
    /// Whether more may be due.
    is_cut_short: bool,
}

impl Sweep for Allocator {
    fn hurry(&self, mut files: Vec<FileId>) -> Vec<FileId> {
        let put_off = self.orphans.spared.yield_to_quota(&files);
        for file in files.extract_if(.., |file| !put_off.contains(file)) {
            self.orphans.unanswered.give_up(file);
            self.orphans.schedule_at(file, Instant::ZERO, Duration::ZERO);
        }
        files
    }

    fn has_leftovers(&self) -> bool {
        self.is_behind_with_adoption() || self.has_unexamined_orphans()
    }

    fn hurry_leftovers(&self) {
        if self.is_behind_with_adoption() {
            self.orphans.leftovers.wanted.notify_waiters();
        }
    }

    fn longest_recall(&self) -> Duration {
        self.lock_waits.longest_recall()
    }
}

impl Allocator {
    /// Works off each orphan when it is due. Runs for as long as the node does.
    pub(crate) async fn sweep_orphans(self: Rc<Self>) {
        loop {
            let first = self.orphans.queue.borrow().first_key_value().map(|((due, _), _)| *due);
            match first.map(|due| due.saturating_duration_since(env::now())) {
                None => self.orphans.listed.notified().await,
                Some(Duration::ZERO) => {
                    let ahead = self.ask_ahead().await;
                    let Some(turn) = self.background_turn() else { return };
                    let is_cut_short = self.sweep(Duration::ZERO, SWEEP_FILES_MAX, ahead).await.is_cut_short;
                    drop(turn);
                    if !is_cut_short {
                        env::sleep_until(self.orphans.pause_until.get().max(env::now() + ROUND)).await;
                    }
                }
                Some(wait) => env::pause_for(wait, self.orphans.listed.notified()).await,
            }
        }
    }

    /// Asks about the orphans that are due. It holds no turn meanwhile, so neither a call nor an unmount waits for it.
    async fn ask_ahead(&self) -> Option<Ahead> {
        let sweeps = *self.orphans.turn.lock().await;
        let files = self.files().ok().filter(|_| !self.orphans.has_hurried())?;
        Some(Ahead { answers: files.ask_ahead(self.orphans.due()).await?, sweeps })
    }

    /// Works off every orphan now, without grace, and says which it had to leave. Unless `busy` says to skip
    /// them, it waits for the tasks that it leaves work to.
    pub(super) async fn sweep_all(&self, busy: Busy) -> Vec<FileId> {
        // The work is the node's, though a call may have begun it.
        let Swept { mut left, away, .. } =
            Interrupt::default().scope(self.sweep(RETRY_MAX, usize::MAX, None)).await;
        if busy != Busy::Skip {
            // An earlier sweep's tasks count too. If all locks are away, those have every orphan that this one has not seen.
            let away = FxHashSet::from_iter(away.into_iter().chain(self.lock_waits.awaited(Prize::Orphan)));
            self.lock_waits.outlast_current().await;
            // A task gives up on a silent node's lock, but that will come.
            if !is_stalled(&self.cluster.view()) {
                left.extend(away.into_iter().filter(|file| self.ledger.borrow().lists(*file)));
                left.sort_unstable();
                left.dedup();
            }
        }
        self.orphans.left.set(left.len());
        left
    }

    /// Works off the orphans that are due, without waiting for the next sweep.
    pub(crate) async fn sweep_due(&self) {
        self.sweep(Duration::ZERO, usize::MAX, None).await;
    }

    /// Waits for the task to which a sweep has left `file`, if there is one.
    pub(crate) async fn outlast_freeing(&self, file: FileId) {
        self.lock_waits.outlast(file, Prize::Orphan).await;
    }

    /// The orphans that may be waiting for more than to be closed.
    pub(crate) fn orphans_with_work(&self) -> Vec<FileId> {
        let nameless = self.orphans.nameless.borrow();
        let with_work = |entry| match entry {
            Entry::Orphan(file) if !nameless.contains(&file) => Some(file),
            _ => None,
        };
        self.ledger.borrow().entries().filter_map(with_work).collect()
    }

    /// Frees what can soon be freed, before an unmount. Nothing else on this node may still need space.
    pub(crate) async fn sweep_last(&self) {
        self.orphans.ends_at.set(Some(env::now() + LAST_SWEEP_MAX));
        self.sweep_all(Busy::Skip).await;
    }

    /// Looks at the orphans that are due within `horizon`, up to `files_max`.
    async fn sweep(&self, horizon: Duration, files_max: usize, ahead: Option<Ahead>) -> Swept {
        let mut turn = self.orphans.turn.lock().await;
        // A sweep that has come between has newer answers, which these must not undo.
        let answers =
            ahead.filter(|_| !self.orphans.has_hurried()).map(|ahead| match ahead.sweeps == *turn {
                true => ahead.answers,
                false => Answers::default(),
            });
        *turn += 1;
        let due_by = env::now() + horizon;
        let mut seen = FxHashSet::default();
        let mut due: Vec<_> = std::iter::from_fn(|| self.orphans.pop(due_by))
            .filter(|(file, _)| seen.insert(*file))
            .take(files_max)
            .collect();
        if let Some(files) = self.files().ok().filter(|_| !due.is_empty()) {
            let Prepared { put_off, pause_until } =
                files.prepare_sweep(due.iter().map(|it| it.0).collect(), answers).await;
            self.orphans.pause_until.set(pause_until);
            let put_off = FxHashSet::from_iter(put_off);
            for (file, waited) in due.extract_if(.., |(file, _)| put_off.contains(file)) {
                self.orphans.schedule_at(file, due_by, waited);
            }
        }
        let is_cut_short = due.len() == files_max;
        let away = RefCell::new(Vec::new());
        let work = futures::stream::iter(due).map(async |(file, waited)| match self.look_at(file).await {
            Ok(Outcome::Away | Outcome::Progress) => {
                self.fetch_and_work_off(file, waited);
                away.borrow_mut().push(file);
                None
            }
            outcome => self.note_outcome(file, waited, outcome).then_some(file),
        });
        // Users decide how many are open, and a look at such a one waits for nothing.
        let pace = Pace::default();
        let gather = async |mut all: Vec<FileId>, left: Option<FileId>| {
            pace.step().await;
            all.extend(left);
            all
        };
        let left = without_file_locks(work.buffer_unordered(SWEEP_WIDTH).fold(Vec::new(), gather)).await;
        // It fails only if the node has stopped.
        _ = self.list_crowded_out().await;
        Swept { left, away: away.take(), is_cut_short }
    }

    /// Does what can be done for an orphan without waiting for its lock.
    async fn look_at(&self, file: FileId) -> Result<Outcome> {
        let outcome = self.work_off(file, async || Ok(self.files()?.try_lock(file))).await?;
        let may_skip = matches!(outcome, Outcome::Away)
            && !self.orphans.are_given_up()
            && self.orphans.nameless.borrow().contains(&file);
        // A recall would have that node write back its mapped pages, to no purpose.
        Ok(if may_skip && self.seems_open(file).await? { Outcome::InUse } else { outcome })
    }

    fn fetch_and_work_off(&self, file: FileId, waited: Duration) {
        // A task that is already out may have looked before the file was listed again, or closed.
        if self.lock_waits.is_awaited(file, Prize::Orphan) || self.orphans.are_given_up() {
            return self.orphans.schedule(file, (2 * waited).clamp(ROUND, RETRY_MAX));
        }
        let allocator = self.strong();
        self.leave_to_task(file, Prize::Orphan, async move {
            let lock = || allocator.lock_unless(Busy::WaitForLiving, Lock::File(file));
            let mut outcome = Ok(Outcome::Progress);
            while let Ok(Outcome::Progress) = outcome {
                let _permit = allocator.orphans.fetches.acquire().await;
                outcome = allocator.work_off(file, lock).await;
            }
            allocator.note_outcome(file, waited, outcome);
        });
    }

    /// Has an orphan that is left looked at again, after a longer wait. Says whether it is left.
    fn note_outcome(&self, file: FileId, waited: Duration, outcome: Result<Outcome>) -> bool {
        let is_left = !matches!(outcome, Ok(Outcome::Done));
        // Whoever waits for its part of a quota is about to get that.
        if !matches!(outcome, Ok(Outcome::Unfiled | Outcome::Reprieved | Outcome::Away)) {
            self.orphans.leftovers.examine(file);
            match outcome {
                Ok(Outcome::InDoubt) if self.orphans.would_yield_to_quota(file) => {
                    self.quotas.left_until_hurried(file)
                }
                Ok(Outcome::InDoubt) if self.orphans.is_spared_unseen(file) => {}
                _ => self.quotas.swept(file),
            }
        }
        match outcome {
            Ok(Outcome::InDoubt | Outcome::Unfiled | Outcome::Reprieved | Outcome::Away) => {
                self.orphans.in_doubt.borrow_mut().insert(file)
            }
            _ => self.orphans.in_doubt.borrow_mut().remove(&file),
        };
        if matches!(outcome, Ok(Outcome::InUse | Outcome::Done) | Err(_)) {
            self.orphans.spared.forget_blocks(file);
        }
        match outcome {
            Ok(Outcome::InUse) => self.orphans.spared.note_open(file),
            Ok(Outcome::Done) => {
                self.orphans.inherited.borrow_mut().remove(&file);
                self.orphans.spared.forget(file);
                self.orphans.unanswered.forget(file);
            }
            _ => {}
        }
        match is_left {
            true => self.orphans.schedule(file, (2 * waited).clamp(ROUND, RETRY_MAX)),
            false => _ = self.orphans.nameless.borrow_mut().remove(&file),
        }
        is_left
    }

    /// Does a slice of what is left to do for one orphan, taking its `lock` afresh for each transaction.
    async fn work_off(&self, file: FileId, lock: impl AsyncFn() -> Result<Option<Guard>>) -> Result<Outcome> {
        let mut steps = 0..SLICE_STEPS;
        while self.ledger.borrow().lists(file) {
            if self.orphans.are_given_up() {
                return Ok(Outcome::Away);
            } else if steps.next().is_none() {
                return Ok(Outcome::Progress);
            }
            if !self.ledger.borrow().is_overfull() {
                self.room_to_free().await?;
            }
            let Some(guard) = lock().await? else { return Ok(Outcome::Away) };
            match self.files()?.work_off(file, guard).await {
                Ok(Outcome::Progress) | Err(Error::Crowded(_)) => env::yield_now().await,
                Ok(Outcome::Reprieved) if self.orphans.reprieves.outlast(file).await => {}
                // Either another slot listed it too and has deleted it, or it is damaged and is left to
                // fsck.
                Err(Error::Stale | Error::Corrupt { .. }) => {
                    self.change_listing(|ledger| ledger.unlist(file)).await?
                }
                other => return other,
            }
        }
        Ok(Outcome::Done)
    }

    /// A guess, which needs no lock, at whether any node has `file` open.
    pub(crate) async fn seems_open(&self, file: FileId) -> Result<bool> {
        Ok(self.files()?.is_open(file) || self.locks.seems_pinned_elsewhere(Lock::File(file).key()).await?)
    }

    /// Changes this node's list of orphans, without touching any file.
    pub(super) async fn change_listing(&self, change: impl FnOnce(&mut Ledger)) -> Result<()> {
        let room = self.journal.room().await?;
        let (mut ledger, mut changes) = (self.ledger.borrow_mut(), Vec::new());
        change(&mut ledger);
        ledger.drain_changes(&mut changes);
        if !changes.is_empty() {
            self.journal.append(room, changes);
        }
        Ok(())
    }
}
