//! Whether the [`watchdog`](crate::watchdog)'s node is lost: fenced, handed over or ended. Nothing here allocates.
//!
//! A notice of a fence proves nothing. Whoever mounts a copy of the disk fences the copies of all nodes, and tells their real
//! watchdogs. So **a notice holds only until a later heartbeat succeeds.**

use std::cell::Cell;

use allmend_env::{Instant, now};

use crate::device::board::Notices;

/// The first renewal after a fence may be for a heartbeat that was in flight. Only one ever is.
const REFUTING_RENEWALS: u64 = 2;

/// When it was found to be, and how many renewals it had had by then.
#[derive(Default)]
pub struct Loss(Cell<Option<(Instant, u64)>>);

impl Loss {
    pub fn note(&self, notices: &Notices) {
        if self.since(notices).is_none() {
            self.0.set(Some((now(), notices.renewals())));
        }
    }

    pub fn since(&self, notices: &Notices) -> Option<Instant> {
        let (since, renewals) = self.0.get()?;
        (notices.renewals() < renewals + REFUTING_RENEWALS).then_some(since)
    }
}
