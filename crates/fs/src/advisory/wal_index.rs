//! Nodes take turns at a SQLite database in WAL mode.
//!
//! SQLite publishes a commit by stores to an index in shared memory, the file `NAME-shm`. It never syncs that file, and
//! rebuilds it from the log only if it finds nobody using it. If a node died with those stores while another used the index,
//! that other would write over a confirmed commit.
//!
//! So the read lock by which a connection says that it uses the index is shared only within one node. Toward other nodes it
//! counts as a write lock, which SQLite takes for "busy". The next node then finds the index unused, and rebuilds it.
//!
//! Both the node that asks and the one that answers apply the rule, so it holds if either of them knows it.
//!
//! Short connections that overlap would keep the index on one node for ever. So a node that keeps refusing others *gives way*:
//! its own new connections wait a moment, in which the old ones can end and another node's can begin.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use allmend_env::{Instant, now, sleep_until};
use allmend_format::FileId;
use allmend_locks::Mode;
use rustc_hash::FxHashMap;

use super::Claim;
use crate::Fs;

/// The byte that a connection locks for as long as it uses the index (`UNIX_SHM_DMS` in SQLite).
pub(super) const IN_USE: Range<u64> = 128..129;

const SUFFIX: &[u8] = b"-shm";

/// How long a node refuses others before it gives way.
const TURN: Duration = Duration::from_millis(100);

/// How long it gives way. SQLite sleeps up to 0.33 s between its tries (`walTryBeginRead`).
const GIVING_WAY: Duration = Duration::from_millis(500);

/// The indexes that other nodes have lately been refused.
#[derive(Default)]
pub(super) struct Contested(RefCell<FxHashMap<FileId, Contest>>);

struct Contest {
    /// When the first was refused, or this node began to give way.
    since: Instant,
    gives_way: bool,
}

impl Contested {
    /// Notes that another node has found the index `file` in use here.
    pub fn note_refusal(&self, file: FileId) {
        let mut all = self.0.borrow_mut();
        all.retain(|_, contest| contest.since.elapsed() < GIVING_WAY);
        let contest = all.entry(file).or_insert(Contest { since: now(), gives_way: false });
        if !contest.gives_way && contest.since.elapsed() >= TURN {
            *contest = Contest { since: now(), gives_way: true };
        }
    }

    /// Waits until a new connection of this node may try to use the index `file`.
    pub async fn give_way(&self, file: FileId) {
        let since = self.0.borrow().get(&file).filter(|it| it.gives_way).map(|it| it.since);
        if let Some(since) = since {
            sleep_until(since + GIVING_WAY).await;
        }
    }
}

impl Claim {
    pub(super) fn exclusive(&self) -> Self {
        Self { mode: Mode::Exclusive, ..self.clone() }
    }
}

impl Fs {
    /// Whether `claim` says that `file` is such an index, and in use. A file whose path is unknown counts as one, as
    /// just after another node has moved its directory: a needless refusal is better than a lost commit.
    pub(super) fn marks_wal_index(&self, file: FileId, claim: &Claim) -> bool {
        claim.bytes == IN_USE
            && self.kernel_cache().and_then(|kernel| kernel.path(file)).is_none_or(|it| it.ends_with(SUFFIX))
    }

    /// What `claim` counts as between nodes.
    pub(super) fn toward_other_nodes(&self, file: FileId, claim: &Claim) -> Claim {
        if self.marks_wal_index(file, claim) { claim.exclusive() } else { claim.clone() }
    }
}
