//! When a node becomes a directory's owner, and when it stops.
//!
//! An owner stays until the directory is idle, or until its load would be better served otherwise: by the one node
//! that makes all the changes, or by a copy for each reader. Nothing here bears on what a call answers. Any node may
//! own any directory whose lock it has, and stop at any moment.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::NodeId;
use allmend_format::inode::Flag;
use allmend_journal::Lsn;
use allmend_locks::Mode;

use super::changes::ChangeLog;
use crate::inode::{Exclusive, Inode, Shared, age};
use crate::space::Reservation;
use crate::txn::Edit;
use crate::{Fs, Lock, Recall, Result};

/// A directory that has not changed for this long is idle. Its owner looks four times as often.
pub(super) const LULL: Duration = Duration::from_millis(1500);

/// A change this soon after another node's shows demand, even in a directory that is new.
const AT_ONCE: Duration = Duration::from_millis(20);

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
}

/// Changes that one node has had made in a row.
struct Streak {
    node: NodeId,
    /// The directory's version after the last of them.
    version: u64,
    changes: u32,
}

impl Ownership {
    /// Notes a transaction, which has changed the entries under `keys`.
    pub fn record(&self, keys: &[u64], version: u64, lsn: Lsn) {
        if let Some(term) = &mut *self.term.borrow_mut() {
            term.log.record(keys, version, lsn);
            term.allowance = ALLOWANCE_MAX.min(term.allowance + QUESTIONS_PER_CHANGE);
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
    pub(super) fn is_worth_a_question(&self) -> bool {
        self.term.borrow_mut().as_mut().is_some_and(|term| {
            term.allowance = term.allowance.saturating_sub(1);
            term.allowance > 0
        })
    }
}

impl Shared {
    /// Stops being the directory's owner. The lock stays until somebody asks for it.
    pub(super) fn disown(&self) {
        self.guard().set_sticky(false);
    }
}

impl Exclusive {
    /// Counts the change that `asker` has just had made. If nobody else makes any, it may have the directory.
    pub(super) fn note_served(&self, asker: NodeId) {
        let (version, mut term) = (self.block().version(), self.ownership.term.borrow_mut());
        let Some(term) = &mut *term else { return };
        let streak = term.streak.take().filter(|last| last.node == asker && last.version + 1 == version);
        let changes = streak.map_or(1, |last| last.changes + 1);
        term.streak = Some(Streak { node: asker, version, changes });
        if changes >= MONOPOLY_CHANGES {
            self.disown();
        }
    }

    /// Whether to own this directory, whose lock has just been fetched in order to change it.
    ///
    /// Others may be queued for it. Or its last change is recent, also for its age: a tree that one node has built
    /// and another takes over has changed only in its first moments.
    fn is_in_demand(&self) -> bool {
        let recent = (age(self.fields().born) / 2).clamp(AT_ONCE, LULL);
        self.guard().is_wanted() || self.unchanged_for() < recent
    }
}

impl Fs {
    /// Makes this node the owner of `dir` if that is in demand.
    pub(crate) async fn own_if_in_demand(&self, dir: &Exclusive) -> Result<()> {
        if !dir.is_in_demand() || dir.expect_directory().is_err() || dir.is_prepared() {
            return Ok(());
        }
        if !dir.fields().has(Flag::Described) {
            let space = Reservation::empty(&self.pool);
            let mut edit = Edit::new(self, dir, &space).owed();
            edit.fields().set(Flag::Described, true);
            self.commit([edit]).await?;
        }
        env::reached("a directory got an owner");
        self.counters.ownerships.update(|count| count + 1);
        // Other nodes may have read it until now.
        self.directories.shown.note_all(dir.id);
        let log = ChangeLog::starting_at(dir.block().version(), dir.last_change.get());
        let term = Term { log, allowance: QUESTIONS_PER_CHANGE, streak: None };
        if dir.ownership.term.replace(Some(Box::new(term))).is_none() {
            env::spawn(own_until_idle(self.this.clone(), Rc::downgrade(&dir.inode)));
        }
        dir.guard().set_sticky(true);
        Ok(())
    }

    /// Has this node's kernel forget `file`, which is about to be changed for another node. A directory is then
    /// not cached for a while.
    pub(super) async fn stop_caching(&self, file: &Exclusive) {
        if file.id.is_directory() {
            file.ownership.serving_until.set(Some(env::now() + LULL));
        }
        if let Some(kernel) = self.kernel_cache().filter(|_| file.is_cached_above.take()) {
            kernel.recall(file.id, Recall::in_place()).await;
        }
    }
}

/// Ends a term once the directory is idle, so that this node's death no longer holds up its readers.
async fn own_until_idle(fs: Weak<Fs>, dir: Weak<Inode>) {
    let (mut seen, mut since) = (None, env::now());
    loop {
        env::sleep(LULL / 4).await;
        let Some((fs, dir)) = fs.upgrade().zip(dir.upgrade()).filter(|(_, dir)| !dir.evicted.get()) else {
            return;
        };
        let (key, version) = (Lock::File(dir.id).key(), dir.block().version());
        if seen.replace(version) != Some(version) {
            since = env::now();
        } else if since.elapsed() >= LULL - LULL / 8
            && let Some(guard) = fs.locks.lock_cached(key, Mode::Shared)
        {
            guard.set_sticky(false);
            dir.ownership.term.take();
            return;
        }
    }
}
