//! Keeping writers out of their calls while a file is cut through another inode.
//!
//! A writer raises `i_size` to its own end when it has dropped the pages that it wrote, and an append takes its place from `i_size`.
//! After a cut that end can lie past the file's. A page there cannot be filled until the writer has left (`truncators`), and
//! if the writer sleeps on that very page, the fill fails.
//!
//! So **from before a cut until the size has been lowered, each inode that is open for writing is kept locked** by a call that is
//! no write: a seek of the node's own, or a truncate. That only spares errors, so every wait here may be given up.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, pause_for, reached, spawn, timeout};
use futures::future::join_all;
use tokio::sync::Notify;

use super::Cache;
use super::inodes::{File, Inode};

/// How long a cut waits for the writers that are in their calls.
const DRAINING_MAX: Duration = Duration::from_secs(5);

/// How long a call keeps an inode locked for cuts, however many of them follow each other.
const KEEPING_MAX: Duration = Duration::from_secs(10);

/// How often such a call looks whether it must give up.
const POLL: Duration = Duration::from_millis(10);

/// The cuts of one file that are about to come, or whose size the kernel has yet to take.
#[derive(Default)]
pub struct Cuts {
    expected: Cell<u32>,
    change: Notify,
}

/// Held for as long as one of those is.
pub struct ExpectedCut(Rc<File>);

impl ExpectedCut {
    pub fn of(file: &Rc<File>) -> Self {
        file.pages().cuts.expected.update(|count| count + 1);
        Self(file.clone())
    }
}

impl Drop for ExpectedCut {
    fn drop(&mut self) {
        let cuts = &self.0.pages().cuts;
        cuts.expected.update(|count| count - 1);
        cuts.change.notify_waiters();
    }
}

/// Held for a request whose call has an inode's lock, and that will wait for the cuts before its reply.
pub struct KeptLocked<'a>(&'a Inode);

impl Drop for KeptLocked<'_> {
    fn drop(&mut self) {
        self.0.size.is_kept_locked.set(false);
    }
}

impl Inode {
    pub fn keep_locked(&self) -> KeptLocked<'_> {
        self.size.is_kept_locked.set(true);
        self.wake_lock_keepers();
        KeptLocked(self)
    }

    pub(super) fn wake_lock_keepers(&self) {
        self.file.pages.get().inspect(|pages| pages.cuts.change.notify_waiters());
    }

    /// For the node's own seek. It keeps the lock for the cuts, unless it `must_not_wait`, and lends it to whoever lowers the size.
    pub async fn keep_for_cuts(&self, must_not_wait: impl Fn() -> bool) {
        self.locked_anew();
        let (_locked, lowering, began) = (self.keep_locked(), &self.size.lowering, now());
        loop {
            lowering.lend_lock().await;
            self.file.outlast_cuts(|| lowering.wants_lock() || must_not_wait()).await;
            if !lowering.wants_lock() || !self.file.expects_cut() || began.elapsed() >= KEEPING_MAX {
                return lowering.lend_lock().await;
            }
        }
    }
}

impl File {
    pub fn expects_cut(&self) -> bool {
        self.pages.get().is_some_and(|pages| pages.cuts.expected.get() > 0)
    }

    /// Waits until no cut is expected, unless it `must_not_wait`.
    pub async fn outlast_cuts(&self, must_not_wait: impl Fn() -> bool) {
        let wait = async {
            while self.expects_cut() && !must_not_wait() {
                pause_for(POLL, self.pages().cuts.change.notified()).await;
            }
        };
        if self.expects_cut() {
            Box::pin(pause_for(KEEPING_MAX, wait)).await;
        }
    }
}

impl Cache {
    /// Waits until each inode of `file` that is open for writing is kept locked. A cut must be expected.
    pub async fn keep_writers_out(&self, file: &File) {
        let keep_out = async |inode: Rc<Inode>| {
            // It goes on though this stops waiting for it. Behind a rename, or a truncate that fails, it is next in line.
            let mut seek = spawn(self.kernel.outlast_lock_holder(inode.id));
            let is_kept = async {
                while !(inode.size.is_kept_locked.get() || inode.size.lowering.is_behind_rename()) {
                    file.pages().cuts.change.notified().await;
                }
            };
            tokio::select! {
                biased;
                () = is_kept => {}
                _ = &mut seek => {}
            }
        };
        let is_free = |it: &Rc<Inode>| it.writers.get() > 0 && !it.size.is_kept_locked.get();
        let all = join_all(file.inodes().into_iter().filter(is_free).map(keep_out));
        if timeout(DRAINING_MAX, all).await.is_err() {
            reached("a cut went ahead of a writer");
        }
    }
}
