//! What the owner of a directory keeps with its inode. `names/owner/ownership.rs` begins and ends each term.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use allmend_journal::Lsn;

use super::ChangeLog;

/// With more questions than this for each change, they cost as much as giving every reader a copy.
const QUESTIONS_PER_CHANGE: u32 = 128;

/// Questions come in bursts, so the questions that changes have earned can be saved up, to this many.
const ALLOWANCE_MAX: u32 = 32 * QUESTIONS_PER_CHANGE;

/// A node that makes this many changes in a row is better off with the lock.
const MONOPOLY_CHANGES: u32 = 32;

/// What a node keeps with the inode of a directory that it owns.
#[derive(Default)]
pub(crate) struct Ownership {
    /// Until when more changes for other nodes are expected. The kernel may cache no answer meanwhile.
    serving_until: Cell<Option<Instant>>,
    term: RefCell<Option<Box<Term>>>,
}

struct Term {
    log: ChangeLog,
    /// How many more questions it will answer, unless it changes.
    allowance: u32,
    /// The latest changes for other nodes, as far back as one node asked for them all.
    streak: Option<Streak>,
    /// About how long the lock takes to leave and to come back. Calls arrive in bursts, and changes later than the questions
    /// that precede them, so what has lasted less than this says nothing about the load.
    round_trip: Duration,
    /// When a change was last made or asked for.
    wanted_at: Instant,
}

/// Changes that one node has had made in a row.
struct Streak {
    node: NodeId,
    /// The directory's version after the last of them.
    version: u64,
    changes: u32,
    began: Instant,
}

impl Ownership {
    /// Notes a transaction, which has changed the entries under `keys`.
    pub fn record(&self, keys: &[u64], version: u64, lsn: Lsn) {
        if let Some(term) = &mut *self.term.borrow_mut() {
            term.log.record(keys, version, lsn);
            term.allowance = ALLOWANCE_MAX.min(term.allowance + QUESTIONS_PER_CHANGE);
            term.wanted_at = env::now();
        }
    }

    /// Notes that another node has asked for a change, which may have to wait.
    pub fn note_request(&self) {
        if let Some(term) = &mut *self.term.borrow_mut() {
            term.wanted_at = env::now();
        }
    }

    /// Renews the estimate of how long the lock takes to leave and to come back.
    pub fn set_round_trip(&self, round_trip: Duration) {
        if let Some(term) = &mut *self.term.borrow_mut() {
            term.round_trip = round_trip;
        }
    }

    /// Reads the log of changes, if one is being kept.
    pub fn log<T>(&self, read: impl FnOnce(&ChangeLog) -> T) -> Option<T> {
        self.term.borrow().as_ref().map(|term| read(&term.log))
    }

    /// Whether other nodes have lately had the directory changed.
    pub fn is_serving(&self) -> bool {
        self.serving_until.get().is_some_and(|until| env::now() < until)
    }

    /// Counts a question, and says whether to stay the owner.
    pub fn is_worth_a_question(&self) -> bool {
        self.term.borrow_mut().as_mut().is_some_and(|term| {
            term.allowance = term.allowance.saturating_sub(1);
            term.allowance > 0 || term.wanted_at.elapsed() < term.round_trip
        })
    }

    /// Counts a change that `asker` has had made, which gave this `version`. True if nobody else makes any.
    pub fn is_monopolised_by(&self, asker: NodeId, version: u64) -> bool {
        let Some(term) = &mut *self.term.borrow_mut() else { return false };
        let streak = term.streak.take().filter(|last| last.node == asker && last.version + 1 == version);
        let (changes, began) = streak.map_or((1, env::now()), |last| (last.changes + 1, last.began));
        term.streak = Some(Streak { node: asker, version, changes, began });
        changes >= MONOPOLY_CHANGES && began.elapsed() >= term.round_trip
    }

    /// Expects more changes for other nodes `until` then.
    pub fn serve_until(&self, until: Instant) {
        self.serving_until.set(Some(until));
    }

    /// Begins a term at the `version` that the transaction `lsn` made. False if it replaces one that had not ended.
    pub fn begin_term(&self, version: u64, lsn: Lsn, round_trip: Duration) -> bool {
        let log = ChangeLog::starting_at(version, lsn);
        let term =
            Term { log, allowance: QUESTIONS_PER_CHANGE, streak: None, round_trip, wanted_at: env::now() };
        self.term.replace(Some(Box::new(term))).is_none()
    }

    pub fn end_term(&self) {
        self.term.take();
    }
}
