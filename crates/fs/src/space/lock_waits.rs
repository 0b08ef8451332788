//! Space that lies behind a file's lock.
//!
//! **A round of calling in space waits for no file's lock.** To give a lock up, a node writes its mapped pages back, and
//! those may be waiting for that very round. So a round works only on the files whose locks it can have at once. It
//! leaves each of the others to a task of its own, as it does a file that takes long to free, and reports how many rounds the oldest of those has lasted. No call
//! is refused while a wait that it has seen begin may still bring space.
//!
//! The exception is a call that may itself be what those tasks wait for: its node has been trying to get a file back
//! from the kernel for [`STUCK_ROUNDS`]. Its refusal lets that lock go.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_locks::Key;
use tokio::sync::Notify;

use super::Allocator;
use crate::Lock;

/// A recall that has outlasted this many rounds is taken to be waiting for space. That is a second at the least.
pub(super) const STUCK_ROUNDS: u32 = 40;

/// What a task will free once it has a file's lock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Prize {
    Orphan,
    /// What the buffer has reserved for the worst case.
    Buffer,
    /// The orphans that are kept for a successor. It goes by the root's id, and waits for the locks of the trash.
    Spared,
}

/// This node's waits for files' locks, and its recalls from the kernel. Each is dated by the round in which it began.
#[derive(Default)]
pub(crate) struct LockWaits {
    /// How many rounds this node has reported to.
    round: Cell<u64>,
    waits: RefCell<BTreeMap<(FileId, Prize), u64>>,
    recalls: RefCell<BTreeMap<FileId, Recall>>,
    ended: Notify,
}

struct Recall {
    round: u64,
    began: Instant,
    /// Whether a page of the file has been refused since.
    was_refused: bool,
}

impl LockWaits {
    pub(super) fn begin_round(&self) {
        self.round.update(|round| round + 1);
    }

    pub(super) fn round(&self) -> u64 {
        self.round.get()
    }

    /// How many rounds have begun since the oldest wait did.
    pub(super) fn oldest_wait_rounds(&self) -> Option<u32> {
        self.waits.borrow().values().min().map(|began| self.rounds_since(*began))
    }

    pub(super) fn has_stuck_recall(&self) -> bool {
        self.recalls.borrow().values().any(|recall| self.rounds_since(recall.round) >= STUCK_ROUNDS)
    }

    pub(super) fn longest_recall(&self) -> Duration {
        self.recalls.borrow().values().map(|recall| recall.began.elapsed()).max().unwrap_or_default()
    }

    fn rounds_since(&self, round: u64) -> u32 {
        (self.round.get() - round).try_into().unwrap_or(u32::MAX)
    }

    pub(super) fn is_awaited(&self, file: FileId, prize: Prize) -> bool {
        self.waits.borrow().contains_key(&(file, prize))
    }

    /// Returns once no task is out for this `prize`.
    pub(super) async fn outlast(&self, file: FileId, prize: Prize) {
        while self.is_awaited(file, prize) {
            self.ended.notified().await;
        }
    }

    /// The files for which a task is out for this `prize`.
    pub(super) fn awaited(&self, prize: Prize) -> Vec<FileId> {
        self.waits.borrow().keys().filter(|(_, awaited)| *awaited == prize).map(|(file, _)| *file).collect()
    }

    /// Returns once the waits that are under way now have ended.
    pub(super) async fn outlast_current(&self) {
        let current: Vec<_> = self.waits.borrow().clone().into_iter().collect();
        for (wait, began) in current {
            while self.waits.borrow().get(&wait) == Some(&began) {
                self.ended.notified().await;
            }
        }
    }

    /// Returns in a turn of the event loop in which there is no wait.
    pub async fn outlast_all(&self) {
        while !self.waits.borrow().is_empty() {
            self.ended.notified().await;
        }
    }

    /// Runs `recall`, which takes `file` back from the kernel.
    pub async fn recalling(&self, file: FileId, recall: impl Future<Output = ()>) {
        self.recalls
            .borrow_mut()
            .insert(file, Recall { round: self.round.get(), began: env::now(), was_refused: false });
        recall.await;
        self.recalls.borrow_mut().remove(&file);
    }

    /// Notes that the volume had no room for a mapped page of `file`.
    pub fn note_refused_page(&self, file: FileId) {
        self.recalls.borrow_mut().entry(file).and_modify(|recall| {
            env::reached("a full volume refused a page of a file that was being recalled");
            recall.was_refused = true;
        });
    }

    /// Whether `file` is being recalled, and has already had a page refused in that.
    pub fn has_refused_page(&self, file: FileId) -> bool {
        self.recalls.borrow().get(&file).is_some_and(|recall| recall.was_refused)
    }
}

/// Runs `work`, which a round waits for. The node stops if that ever waits for a file's lock.
pub(super) async fn without_file_locks<T>(work: impl Future<Output = T>) -> T {
    let is_file = |key: Key| matches!(Lock::from_key(key), Some(Lock::File(_)));
    allmend_locks::never_waiting_for(is_file, work).await
}

impl Allocator {
    /// Has a task do `work`, which waits for the lock of `file`, unless one is already out for that `prize`.
    pub(crate) fn leave_to_task(&self, file: FileId, prize: Prize, work: impl Future<Output = ()> + 'static) {
        let waits = &self.lock_waits;
        if waits.is_awaited(file, prize) || !self.is_trading() {
            return;
        }
        waits.waits.borrow_mut().insert((file, prize), waits.round.get());
        let allocator = self.strong();
        env::spawn(async move {
            work.await;
            allocator.lock_waits.waits.borrow_mut().remove(&(file, prize));
            allocator.lock_waits.ended.notify_waiters();
        });
    }
}
