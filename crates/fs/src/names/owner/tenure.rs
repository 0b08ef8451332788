//! When a node becomes a directory's owner, and when it stops.
//!
//! Nothing here bears on what a call answers. Any node may own any directory whose lock it has, and stop at any
//! moment.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::NodeId;

use crate::inode::{Exclusive, Inode, Shared};
use crate::{Fs, Recall, Result};

/// A directory is in demand if a node has to fetch its lock, in order to change it, this soon after the
/// last change. It is also in demand if others are queued for the lock, which covers the cases in which a
/// handoff takes longer than this or the clocks disagree.
const DEMAND: Duration = Duration::from_millis(20);

/// An owner gives up a directory that has not changed for this long. Its readers are then better off with a
/// copy each.
const LULL: Duration = Duration::from_millis(250);

/// An owner also gives up a directory that draws more questions than this for each change. By then the
/// questions cost as much as giving every reader a copy.
const QUESTIONS_PER_CHANGE: u32 = 128;

/// Questions come in bursts, so the questions that changes have earned can be saved up, to this many.
const ALLOWANCE_MAX: u32 = 16 * QUESTIONS_PER_CHANGE;

/// A node that makes this many changes in a row is better off with the lock.
const MONOPOLY_CHANGES: u32 = 16;

/// What an owner keeps with a directory's inode.
#[derive(Default)]
pub(crate) struct Tenure {
    /// Until when more changes for other nodes are expected. The kernel may cache no answer meanwhile.
    serving_until: Cell<Option<Instant>>,
    /// The latest changes for other nodes, as far back as one node asked for them all.
    streak: Cell<Option<Streak>>,
    /// How many more questions it will answer, unless it changes.
    allowance: Cell<u32>,
}

/// Changes that one node has had made in a row.
#[derive(Clone, Copy)]
struct Streak {
    node: NodeId,
    /// The directory's version after the last of them.
    version: u64,
    changes: u32,
}

impl Tenure {
    pub fn note_change(&self) {
        self.allowance.update(|allowance| ALLOWANCE_MAX.min(allowance + QUESTIONS_PER_CHANGE));
    }

    /// Whether other nodes have lately had the directory changed.
    pub fn is_serving(&self) -> bool {
        self.serving_until.get().is_some_and(|until| env::now() < until)
    }

    /// Counts a question, and says whether to stay the owner.
    pub(super) fn is_worth_a_question(&self, dir: &Inode) -> bool {
        self.allowance.update(|allowance| allowance.saturating_sub(1));
        self.allowance.get() > 0 && dir.unchanged_for() <= LULL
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
        let version = self.block().version();
        let streak =
            self.tenure.streak.get().filter(|last| last.node == asker && last.version + 1 == version);
        let changes = streak.map_or(1, |last| last.changes + 1);
        self.tenure.streak.set(Some(Streak { node: asker, version, changes }));
        if changes >= MONOPOLY_CHANGES {
            self.disown();
        }
    }
}

impl Fs {
    /// Makes this node the owner of `dir` if that is in demand. Its lock has just been fetched in order to
    /// change it.
    pub(crate) async fn own_if_in_demand(&self, dir: &Exclusive) -> Result<()> {
        let is_in_demand = dir.guard().is_wanted() || dir.unchanged_for() < DEMAND;
        if is_in_demand && dir.expect_directory().is_ok() && !dir.is_prepared() {
            env::reached("a directory got an owner");
            self.counters.ownerships.update(|count| count + 1);
            dir.tenure.note_change();
            dir.guard().set_sticky(true);
        }
        Ok(())
    }

    /// Has this node's kernel forget `file`, which is about to be changed for another node. A directory is then
    /// not cached for a while.
    pub(super) async fn stop_caching(&self, file: &Exclusive) {
        if file.id.is_directory() {
            file.tenure.serving_until.set(Some(env::now() + LULL));
        }
        if let Some(kernel) = self.kernel_cache().filter(|_| file.is_cached_above.take()) {
            kernel.recall(file.id, Recall::in_place()).await;
        }
    }
}
