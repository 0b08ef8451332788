//! Writes of pages that were dirtied through a shared mapping.
//!
//! Dropping such a page makes the kernel write it and wait for the answer, just when the file's
//! lock is on its way out and no write can be served. So during a recall these writes are
//! acknowledged at once, and carried out, in order, when the lock is back. Until then every other
//! transfer on the file waits, and an error is kept for `msync`, `fsync` and `close`.
//!
//! The kernel does not say whose store a page holds. So every writable descriptor hears of an error,
//! unless it was opened after another had heard.

use std::cell::Cell;
use std::pin::pin;

use rustix::io::Errno;
use tokio::sync::{Mutex, Notify};

#[derive(Default)]
pub struct WriteBack {
    turn: Mutex<()>,
    recalling: Cell<bool>,
    recall_began: Notify,
    /// How many writes have failed, and the last one's reason.
    failures: Cell<(u64, Option<Errno>)>,
    /// How many of those some descriptor has heard of.
    reported: Cell<u64>,
}

impl WriteBack {
    /// Carries out `write`, and calls `answer` when it is done or a recall cannot wait for it.
    pub async fn run(
        &self,
        write: impl Future<Output = Result<(), Errno>>,
        answer: impl FnOnce(Result<(), Errno>),
    ) {
        let mut write = pin!(async {
            let _turn = self.turn.lock().await;
            write.await.inspect_err(|&errno| self.failures.update(|(count, _)| (count + 1, Some(errno))))
        });
        let recall = async {
            if !self.recalling.get() {
                self.recall_began.notified().await;
            }
        };
        tokio::select! {
            biased;
            result = &mut write => answer(result),
            () = recall => {
                answer(Ok(()));
                let _ = write.await;
            }
        }
    }

    /// Waits for the writes that have arrived so far.
    pub async fn settled(&self) {
        if self.turn.try_lock().is_err() {
            drop(self.turn.lock().await);
        }
    }

    /// How many failures a descriptor that is opened now need not hear of.
    pub fn reported(&self) -> u64 {
        self.reported.get()
    }

    /// The error for a descriptor that has `seen` so many failures, and how many there are by now.
    pub fn report(&self, seen: u64) -> Option<(Errno, u64)> {
        let (count, reason) = self.failures.get();
        self.reported.set(count);
        reason.filter(|_| count > seen).map(|errno| (errno, count))
    }

    pub async fn during_recall(&self, drop_pages: impl Future<Output = ()>) {
        self.recalling.set(true);
        self.recall_began.notify_waiters();
        drop_pages.await;
        self.recalling.set(false);
    }
}
