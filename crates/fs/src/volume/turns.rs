//! An orderly end to background work. Each piece runs in a *turn*, which an unmount waits for.

use std::cell::Cell;
use std::time::Duration;

use allmend_env as env;
use tokio::sync::{Notify, RwLock, RwLockReadGuard};

use super::Volume;

/// How long the news of a fence or of a failed journal may take to stop the node.
const STOPPING_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Turns {
    /// Read-locked by background work while it runs.
    background: RwLock<()>,
    is_leaving: Cell<bool>,
    leaving: Notify,
    /// Read-locked by the work that finds space, for this node or in another's round.
    trading: RwLock<()>,
    has_left_off_trading: Cell<bool>,
}

impl Turns {
    /// Gives out no more turns for background work.
    pub fn begin_leaving(&self) {
        self.is_leaving.set(true);
        self.leaving.notify_waiters();
    }

    /// Runs background `work` that only reads, and gives it up when the node begins to leave.
    pub async fn unless_leaving<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = work => Some(output),
            () = async { if !self.is_leaving.get() { self.leaving.notified().await } } => None,
        }
    }

    /// Returns once those that were given out have ended.
    pub async fn outlast_background(&self) {
        drop(self.background.write().await);
    }

    /// Does both for the work that finds space.
    pub async fn end_trading(&self) {
        self.has_left_off_trading.set(true);
        drop(self.trading.write().await);
    }
}

impl Volume {
    /// Permission for a piece of background work, which an unmount waits for. `None` once the node is going.
    pub(crate) fn background_turn(&self) -> Option<RwLockReadGuard<'_, ()>> {
        let is_going = self.turns.is_leaving.get() || self.cluster.why_stopped().is_some();
        if is_going { None } else { self.turns.background.try_read().ok() }
    }

    /// The same for the work that finds space. That goes on until all other work has ended, which may be waiting for
    /// space, or for a lock whose holder is. It must itself wait for no file's lock.
    pub(crate) fn trading_turn(&self) -> Option<RwLockReadGuard<'_, ()>> {
        if self.is_trading() { self.turns.trading.try_read().ok() } else { None }
    }

    pub(crate) fn is_trading(&self) -> bool {
        !self.turns.has_left_off_trading.get() && self.cluster.why_stopped().is_none()
    }

    /// Never returns. It is for a node that is stopping, and must not say what its replay could prove wrong. Whoever
    /// waits for the answer, or for a turn or a lock that the caller has, is released when the node has gone. So if
    /// the node is not going after all, this stops it.
    pub(crate) async fn fall_silent<T>(&self) -> T {
        let is_stopped = env::timeout(STOPPING_MAX, self.cluster.stopped()).await.is_ok();
        if !is_stopped && !self.turns.has_left_off_trading.get() {
            self.cluster.stop("this node can no longer answer the others");
        }
        std::future::pending().await
    }
}
