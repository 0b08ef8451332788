//! What a node has done since it mounted.

use std::cell::Cell;

use serde::Serialize;

use crate::Fs;
use crate::space::Holdings;

#[derive(Clone, Default, Serialize)]
pub(crate) struct Counters {
    pub transactions: Cell<u64>,
    /// Transactions that moved space between the local allocation and a group.
    pub transfers: Cell<u64>,
    /// What this node has told a thin disk that it may have back.
    pub unmapped_bytes: Cell<u64>,
    /// Times that the groups had too little for the calls here, and reclaim rounds that this node led.
    pub reclaims: Cell<u64>,
    pub reclaim_rounds: Cell<u64>,
    /// Times that this node asked the others what they use of a quota.
    pub quota_polls: Cell<u64>,
    /// Calls that failed because a quota was used up.
    pub quota_refusals: Cell<u64>,
    /// Times that this node became a directory's owner, and what it did for others as one.
    pub ownerships: Cell<u64>,
    pub questions_answered: Cell<u64>,
    pub changes_served: Cell<u64>,
    pub entries_sent: Cell<u64>,
}

/// The counters of every layer of a node.
#[derive(Serialize)]
pub struct Stats {
    /// The file system's own.
    pub fs: FsStats,
    /// The cluster locks'.
    pub locks: allmend_locks::Stats,
    /// The journal's.
    pub journal: allmend_journal::Stats,
    /// The membership's and the peer connections'.
    pub cluster: allmend_cluster::Stats,
    /// The disk session's.
    pub disk: allmend_device::Stats,
}

/// The file system's counters, and what it holds now.
#[derive(Serialize)]
pub struct FsStats {
    #[serde(flatten)]
    counters: Counters,
    cached_inodes: usize,
    cached_tree_nodes: usize,
    open_files: usize,
    buffered_blocks: u64,
    #[serde(flatten)]
    allocator: Holdings,
}

impl Fs {
    /// The counters of every layer.
    pub fn stats(&self) -> Stats {
        let fs = FsStats {
            counters: self.volume.counters.clone(),
            cached_inodes: self.inodes.len(),
            cached_tree_nodes: self.volume.cached_tree_nodes(),
            open_files: self.data.open_files(),
            buffered_blocks: self.data.buffered_blocks(),
            allocator: self.allocator.holdings(),
        };
        let (locks, journal) = (self.volume.locks.stats(), self.volume.journal.stats());
        Stats {
            fs,
            locks,
            journal,
            cluster: self.volume.cluster.stats(),
            disk: self.volume.disk.raw().stats(),
        }
    }
}
