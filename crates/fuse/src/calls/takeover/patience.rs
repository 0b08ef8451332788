//! Giving up the early fence while jobs have something to lose by one.
//!
//! A fence costs a job its stores to a mapping, and the changes that have returned before they were durable. So while any job
//! has such a mapping, or keeps making such changes, the node asks for as much patience as one that cannot rejoin.
//!
//! If the volume lacks [retained locks](allmend_format::Feature::RetainedLocks), so it does for any lock and any changes: the
//! other members may then be too old to keep the one, or to leave receipts of the other.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, spawn};

use super::admission::Kind;
use super::descriptors::Descriptor;
use crate::calls::Adapter;
use crate::protocol::abi::NodeId;

/// How long after the last cause the patience is kept, so that a job which maps file after file waits for one heartbeat only.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// Jobs keep making changes if there have been so many, over this long, and no pause of [`KEPT_FOR`].
const RUN_MIN: (u32, Duration) = (4, Duration::from_millis(100));

#[derive(Default)]
pub struct Patience {
    state: Cell<State>,
    last_cause: Cell<Instant>,
    /// How many changes the present run has had, and when its first and its last came.
    run: Cell<(u32, Instant, Instant)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unasked,
    Asked,
    /// The heartbeat on the disk says so.
    Stated,
}

impl Patience {
    /// Counts a change, and says whether jobs keep making them.
    fn count_change(&self) -> bool {
        let (count, first) = match self.run.get() {
            (count, first, last) if count > 0 && last.elapsed() < KEPT_FOR => {
                (count.saturating_add(1), first)
            }
            _ => (1, now()),
        };
        self.run.set((count, first, now()));
        count >= RUN_MIN.0 && first.elapsed() >= RUN_MIN.1
    }
}

impl Adapter {
    /// Must come before a call on `inode` is carried out.
    pub(super) async fn ask_patience_for(&self, kind: Kind, inode: NodeId) {
        if kind == Kind::Fill && self.inode(inode).is_ok_and(|it| it.file.is_mapped()) {
            self.await_patience().await;
        } else if kind == Kind::Change && self.may_lose_changes() && self.succession().patience.count_change()
        {
            self.ask_for_patience();
        }
    }

    /// Must come before a job is told that it has a lock.
    pub(super) async fn ask_patience_for_lock(&self) {
        if !self.fs.cluster().retains() {
            self.await_patience().await;
        }
    }

    fn may_lose_changes(&self) -> bool {
        !(self.confirms_at_once() && self.fs.cluster().retains())
    }

    /// Returns once the heartbeat asks for it.
    async fn await_patience(&self) {
        self.ask_for_patience();
        let succession = self.succession();
        succession.until(|| succession.patience.state.get() != State::Asked).await;
    }

    pub(super) fn ask_for_patience(&self) {
        let patience = &self.succession().patience;
        patience.last_cause.set(now());
        if patience.state.get() == State::Unasked {
            patience.state.set(State::Asked);
            spawn(self.this.upgrade().expect("it is in use").keep_patience());
        }
    }

    /// Whether a fence would bar some job, however long that has been idle.
    pub(super) fn has_something_to_lose(&self) -> bool {
        let has_pages = |id| self.inode(id).is_ok_and(|it| it.record.is_some_and(|it| it.may_have_pages()));
        let descriptors = self.succession().descriptors.borrow();
        let has_stores = |it: &Descriptor| self.can_store(*it) && has_pages(it.inode());
        let may_lose_locks = !self.fs.cluster().retains();
        descriptors.values().any(|it| may_lose_locks && it.locker().is_some() || has_stores(it))
    }

    async fn keep_patience(self: Rc<Self>) {
        let (succession, cluster) = (self.succession(), self.fs.cluster());
        let (patience, _asked) = (&succession.patience, cluster.ask_for_patience().await);
        patience.state.set(State::Stated);
        succession.change.notify_waiters();
        loop {
            sleep(KEPT_FOR).await;
            let is_needed = patience.last_cause.get().elapsed() < KEPT_FOR || self.has_something_to_lose();
            if !is_needed || cluster.why_stopped().is_some() {
                return patience.state.set(State::Unasked);
            }
        }
    }
}
