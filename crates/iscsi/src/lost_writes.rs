//! Hearing of writes that the disk has acknowledged and then lost.
//!
//! A disk without FUA tells of such a write once: by failing a flush, or by a deferred error for any command. It does not say
//! which write it was, and the next flush succeeds. So **a write is durable only if no loss was reported between its sending and
//! the answer to every flush that overlaps its own.** Otherwise it is made again, and fails if that keeps happening.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env::{Instant, now};
use tokio::sync::{Mutex, MutexGuard, watch};

use crate::session::Session;
use crate::wire::scsi::Sense;
use crate::{Error, Result};

/// Writes that have met so many losses take turns, so that one bad sector does not fail the writes beside it.
const SHARED_LOSSES_MAX: u32 = 2;
const LOSSES_MAX: u32 = 9;
const COMPLAINT_PERIOD: Duration = Duration::from_secs(60);

/// What one session has heard.
#[derive(Default)]
pub(crate) struct LostWrites {
    pub reports: Cell<u64>,
    /// What the last report means for a write.
    error: RefCell<Option<Error>>,
    quiet_until: Cell<Instant>,
    /// Each is closed once its flush has been answered.
    flushes: RefCell<Vec<watch::Sender<()>>>,
    turn: Mutex<()>,
}

impl LostWrites {
    /// Lists a flush until the result is dropped.
    pub fn list_flush(&self) -> watch::Receiver<()> {
        let (mut flushes, (flush, listing)) = (self.flushes.borrow_mut(), watch::channel(()));
        flushes.retain(|flush| !flush.is_closed());
        flushes.push(flush);
        listing
    }

    /// Waits for the flushes that are under way now.
    pub async fn outlast_flushes(&self) {
        let flushes = self.flushes.borrow().clone();
        for flush in flushes {
            flush.closed().await;
        }
    }
}

impl Session {
    pub fn note_lost_write(&self, sense: Sense) {
        let lost = &self.lost_writes;
        self.epoch.update(|epoch| epoch + 1);
        lost.reports.update(|reports| reports + 1);
        let error = if sense == Sense::NO_SPACE { Error::NoSpace } else { Error::Medium(sense.to_string()) };
        if lost.quiet_until.get() <= now() {
            lost.quiet_until.set(now() + COMPLAINT_PERIOD);
            tracing::warn!("the disk could not write out its cache: {error}");
        }
        lost.error.replace(Some(error));
    }
}

/// The attempts at one write.
pub(crate) struct Attempts<'a> {
    lost: &'a LostWrites,
    /// How many reports there had been when the present attempt began.
    reports: u64,
    losses: u32,
    turn: Option<MutexGuard<'a, ()>>,
}

impl<'a> Attempts<'a> {
    pub fn begin(lost: &'a LostWrites) -> Self {
        Self { lost, reports: lost.reports.get(), losses: 0, turn: None }
    }

    pub fn has_met_a_loss(&self) -> bool {
        self.reports != self.lost.reports.get()
    }

    /// Returns when the write may be made again, or fails it.
    pub async fn again(&mut self) -> Result<()> {
        if let Some(error) = self.lost.error.borrow().clone().filter(|_| self.has_met_a_loss()) {
            self.losses += 1;
            if self.losses == LOSSES_MAX {
                return Err(error);
            }
        }
        self.turn = None;
        if self.losses >= SHARED_LOSSES_MAX {
            self.turn = Some(self.lost.turn.lock().await);
        }
        self.reports = self.lost.reports.get();
        Ok(())
    }
}
