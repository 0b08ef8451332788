//! Threads that may have pinned a mapped file's pages, and have yet to store to them.
//!
//! A drop ignores pins, and what is then stored belongs to no file. No request says that a page is pinned. But if a ring
//! keeps making a read again, because its buffer keeps losing pages (`calls/mmap/pinned.rs`), a recall waits for the next try.
//! So does a write-back for another node's reader: it drops nothing, but it looks the same, and would spoil every try.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{Instant, now, sleep};

/// How long a recall or a reader waits for all of them.
const WAIT_MAX: Duration = Duration::from_secs(3);

const POLL: Duration = Duration::from_millis(1);

/// Those of one file, each with the time until which it is waited for.
#[derive(Default)]
pub struct Pinners(RefCell<Vec<(u32, Instant)>>);

impl Pinners {
    /// Keeps the pages for this `time`, or until [`Pinners::end_read`].
    pub fn expect_read(&self, thread: u32, time: Duration) {
        self.end_read(thread);
        self.0.borrow_mut().push((thread, now() + time));
    }

    pub fn end_read(&self, thread: u32) {
        self.0.borrow_mut().retain(|(other, until)| *other != thread && now() < *until);
    }

    /// Whether a recall that `began` then has any to wait for.
    pub(super) fn hold_up(&self, began: Instant) -> bool {
        self.0.borrow().iter().any(|(_, until)| now() < *until) && began.elapsed() < WAIT_MAX
    }

    pub(super) async fn outlast(&self, began: Instant) {
        while self.hold_up(began) {
            sleep(POLL).await;
        }
    }
}
