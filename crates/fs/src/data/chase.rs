//! Letting a reader catch up with appenders.
//!
//! `cat` ends only at a read that finds nothing new. If appenders are queued for the lock, one of them gets it between any two
//! reads. So **a reader that keeps finding a new end, and asks again at once each time, keeps the lock until its next read.**

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, reached, sleep, spawn};

use crate::inode::Shared;
use crate::{Fs, Handle, Result};

/// How soon the next read must follow, and so how long the appenders wait for it at most.
const GAP_MAX: Duration = Duration::from_millis(10);

/// How many ends in a row make a chase.
const ENDS_MIN: u32 = 8;

/// The reads through one handle that have come to the file's end.
#[derive(Default)]
pub(super) struct Chase {
    last_end: Cell<u64>,
    ends: Cell<u32>,
    /// When the last came there, until the next begins.
    reached_at: Cell<Option<Instant>>,
    /// It belongs to the task that ends it.
    kept: RefCell<Weak<Cell<Option<Shared>>>>,
}

impl Chase {
    /// Must end each read, which has asked for `length` bytes at `offset`.
    pub fn end_read(&self, locked: Shared, offset: u64, length: usize) {
        if locked.size().saturating_sub(offset) >= length as u64 {
            return;
        }
        let is_new = self.last_end.replace(locked.size()) < locked.size();
        self.ends.update(|ends| if is_new { ends.saturating_add(1) } else { 0 });
        self.reached_at.set(Some(now()));
        if self.ends.get() >= ENDS_MIN {
            reached("a reader kept the lock to catch up with appenders");
            let kept = Rc::new(Cell::new(Some(locked)));
            self.kept.replace(Rc::downgrade(&kept));
            spawn(async move {
                sleep(GAP_MAX).await;
                drop(kept);
            });
        }
    }
}

impl Handle {
    /// Notes that a read has been asked for. True if the lock is being kept for it, so that it should wait for nothing else.
    pub fn begin_read(&self) -> bool {
        let chase = &self.chase;
        if chase.reached_at.take().is_some_and(|it| it.elapsed() >= GAP_MAX) {
            chase.ends.set(0);
        }
        chase.kept.borrow().strong_count() > 0
    }
}

impl Fs {
    /// Must begin each read through `handle`. Returns the lock if the last one has kept it.
    pub(super) fn resume_chase(&self, handle: &Handle) -> Option<Shared> {
        let kept = handle.begin_read().then(|| handle.chase.kept.take().upgrade()?.take())??;
        handle.chase.ends.set(0);
        self.is_still_locked(&kept).then_some(kept)
    }

    /// Whether a lock that has been `kept` from an earlier read is as good as a new one.
    pub(super) fn is_still_locked(&self, kept: &Shared) -> bool {
        now() < self.cluster.lease_end() && self.expect_unfenced().and(self.expect_not_void(kept.id)).is_ok()
    }

    /// Locks the file of `handle` for a read.
    pub(crate) async fn shared_for(&self, handle: &Handle) -> Result<Shared> {
        match self.resume_chase(handle) {
            Some(locked) => Ok(locked),
            None => self.shared(handle.file()).await,
        }
    }
}
