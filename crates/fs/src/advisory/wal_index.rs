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

use std::ops::Range;

use allmend_format::FileId;
use allmend_locks::Mode;

use super::Claim;
use crate::Fs;

/// The byte that a connection locks for as long as it uses the index (`UNIX_SHM_DMS` in SQLite).
pub(super) const IN_USE: Range<u64> = 128..129;

const SUFFIX: &[u8] = b"-shm";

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
