//! Those who wait for a change in one file's locks.
//!
//! They look at the table one at a time, in the order in which they came, and each wakes the next. So
//! however many wait, a change makes one task ready, and other work never queues behind a crowd.

use std::cell::Cell;

use tokio::sync::{Mutex, Notify};
use tokio::task::coop::unconstrained;

#[derive(Default)]
pub(super) struct Queue {
    changes: Cell<u64>,
    /// Held by the waiter at the front. It is fair, so those behind have seen all that this one has.
    front: Mutex<()>,
    changed: Notify,
}

impl Queue {
    pub fn note_change(&self) {
        self.changes.update(|changes| changes + 1);
        self.changed.notify_waiters();
    }

    /// Returns once there has been a change, and those who came earlier have had their look at it.
    pub async fn next_change(&self) {
        let seen = self.changes.get();
        // If tokio made this task yield before it had queued, one who has seen more could get ahead of it.
        let _front = unconstrained(self.front.lock()).await;
        if self.changes.get() == seen {
            self.changed.notified().await;
        }
    }
}
