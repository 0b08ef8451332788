//! Writes of pages that were dirtied through a shared mapping.
//!
//! Dropping such a page makes the kernel write it and wait for the answer, just when the file's
//! lock is on its way out and no write can be served. So during a recall these writes are
//! acknowledged at once, and carried out, in order, when the lock is back. Until then every other
//! transfer on the file waits, and an error is kept for the next `msync`, `fsync` or `close`.

use std::cell::Cell;
use std::pin::pin;

use rustix::io::Errno;
use tokio::sync::{Mutex, Notify};

#[derive(Default)]
pub struct WriteBack {
    turn: Mutex<()>,
    recalling: Cell<bool>,
    recall_began: Notify,
    error: Cell<Option<Errno>>,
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
            write.await.inspect_err(|&errno| self.error.set(Some(errno)))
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

    pub fn take_error(&self) -> Option<Errno> {
        self.error.take()
    }

    pub async fn during_recall(&self, drop_pages: impl Future<Output = ()>) {
        self.recalling.set(true);
        self.recall_began.notify_waiters();
        drop_pages.await;
        self.recalling.set(false);
    }
}
