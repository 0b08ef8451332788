//! What a journal's handle and its two background tasks share, and how they wait for each other.
//!
//! Along the ring, `tail <= durable <= open`. Commits from `durable` to `open` are on their way to the disk,
//! and the one at `open` still gathers changes.

use std::cell::{Cell, RefCell};

use allmend_env::Instant;
use allmend_format::record::{Ends, Stamp};
use serde::Serialize;
use tokio::sync::Notify;

use crate::commit::Batch;
use crate::dirty::Dirty;
use crate::reserve::Reserve;
use crate::ring::Ring;
use crate::unmap::Spent;
use crate::{Config, Error, Lsn, Result};

/// What a journal has done since it was opened, and how full it is.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stats {
    /// Transactions appended.
    pub transactions: u64,
    /// Commits written.
    pub commits: u64,
    /// Their size, padding included.
    pub committed_bytes: u64,
    /// Checkpoints finished.
    pub checkpoints: u64,
    /// Writes to homes, each of one or more adjacent blocks.
    pub home_writes: u64,
    /// Blocks written home.
    pub home_blocks: u64,
    /// Release records logged.
    pub releases: u64,
    /// Releases that needed no I/O.
    pub free_releases: u64,
    /// Transactions that had to wait for room.
    pub waits_for_room: u64,
    /// How much of the ring a replay would read now.
    pub used_bytes: u64,
    /// The size of the ring.
    pub capacity_bytes: u64,
    /// Blocks whose homes are out of date now.
    pub dirty_blocks: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Phase {
    #[default]
    Open,
    Closing,
    Closed,
}

#[derive(Default)]
pub(crate) struct State {
    /// Where a replay would begin, as the head on the disk says.
    pub tail: u64,
    /// The end of the commits that the disk has acknowledged.
    pub durable: u64,
    /// The position that the next commit will have.
    pub open: u64,
    pub batch: Batch,
    pub dirty: Dirty,
    pub spent: Spent,
    pub reserve: Reserve,
    /// The last transaction that was appended.
    pub last_lsn: Lsn,
    /// The last transaction in a commit that has been sent.
    pub sealed_lsn: Lsn,
    /// The last transaction in a commit that has been acknowledged.
    pub durable_lsn: Lsn,
    /// The last transaction that lies before the tail.
    pub checkpointed_lsn: Lsn,
    /// The last transaction for which somebody wants that at once.
    pub checkpoint_due_lsn: Lsn,
    /// When the oldest record was added that no checkpoint has set out to cover.
    pub unchecked_since: Option<Instant>,
    pub phase: Phase,
    pub failure: Option<Error>,
    pub stats: Stats,
}

impl State {
    /// The bound that covers every record so far (see `dirty`).
    pub fn end(&self) -> u64 {
        self.open + u64::from(!self.batch.is_empty())
    }
}

pub(crate) struct Shared {
    pub ring: Ring,
    pub stamp: Stamp,
    /// What each write of the head hands on.
    pub ends: Ends,
    pub config: Config,
    pub state: RefCell<State>,
    /// Wakes the task that commits.
    pub commit_wanted: Notify,
    /// Wakes the task that checkpoints.
    pub checkpoint_wanted: Notify,
    /// Signalled when `durable` has moved.
    pub committed: Notify,
    /// Signalled when a write to a home has ended.
    pub went_home: Notify,
    /// Signalled when there may be more room, or the phase has changed.
    pub made_room: Notify,
    pub failed: Notify,
    /// Wakes the task that keeps the reserve.
    pub reserve_wanted: Notify,
    /// Signalled when a thin disk is first found full.
    pub found_full: Notify,
    /// Signalled when a write finds it full, and no reserve is left.
    pub starved: Notify,
    /// When such a write last came to be logged.
    pub warned_at: Cell<Option<Instant>>,
    /// The sum of all promises.
    pub promised_bytes: Cell<u64>,
    /// Hears of each commit that the disk has confirmed.
    pub observer: RefCell<Option<Observer>>,
}

type Observer = Box<dyn Fn(crate::Ticket)>;

impl Shared {
    pub fn new(ring: Ring, stamp: Stamp, ends: Ends, config: Config) -> Self {
        Self {
            ring,
            stamp,
            ends,
            config,
            state: RefCell::default(),
            observer: RefCell::default(),
            commit_wanted: Notify::new(),
            checkpoint_wanted: Notify::new(),
            committed: Notify::new(),
            went_home: Notify::new(),
            made_room: Notify::new(),
            failed: Notify::new(),
            reserve_wanted: Notify::new(),
            found_full: Notify::new(),
            starved: Notify::new(),
            warned_at: Cell::new(None),
            promised_bytes: Cell::new(0),
        }
    }

    /// Fails if the journal has.
    pub fn check(&self) -> Result<()> {
        self.state.borrow().failure.clone().map_or(Ok(()), Err)
    }

    /// Returns, without yielding again, as soon as `done` holds. It is asked now and after each `event`.
    pub async fn until(&self, event: &Notify, mut done: impl FnMut(&mut State) -> bool) -> Result<()> {
        loop {
            self.check()?;
            if done(&mut self.state.borrow_mut()) {
                return Ok(());
            }
            event.notified().await;
        }
    }

    /// Stops the journal for good. What is durable will be replayed.
    pub fn fail(&self, error: Error) {
        self.state.borrow_mut().failure.get_or_insert(error);
        self.commit_wanted.notify_one();
        self.checkpoint_wanted.notify_one();
        self.reserve_wanted.notify_one();
        for event in [&self.committed, &self.went_home, &self.made_room, &self.failed] {
            event.notify_waiters();
        }
    }
}

/// Waits for `deadline`, or for ever if there is none.
pub(crate) async fn alarm(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => allmend_env::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
