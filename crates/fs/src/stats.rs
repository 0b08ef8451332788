//! What a node has done since it mounted.

use std::cell::Cell;

use serde::Serialize;

use crate::Fs;

#[derive(Clone, Default, Serialize)]
pub(crate) struct Counters {
    pub transactions: Cell<u64>,
    /// Transactions that moved space between the pool and a group.
    pub trades: Cell<u64>,
    /// What this node has told a thin disk that it may have back.
    pub unmapped_bytes: Cell<u64>,
    /// Times that the groups had too little for the calls here, and rounds of calling in that this node led.
    #[serde(rename = "call_ins")]
    pub reclaims: Cell<u64>,
    pub call_in_rounds: Cell<u64>,
    /// Times that this node became a directory's owner, and what it did for others as one.
    pub ownerships: Cell<u64>,
    pub questions_answered: Cell<u64>,
    pub changes_served: Cell<u64>,
    pub entries_sent: Cell<u64>,
    pub confirmations: Cell<u64>,
    /// Times that this node asked the others what they use of a quota, and calls that failed because one was used up.
    pub quota_polls: Cell<u64>,
    pub quota_refusals: Cell<u64>,
    pub scrub_findings: Cell<u64>,
    /// Reads of data that failed by a checksum.
    pub checksum_failures: Cell<u64>,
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
    /// The unsafe settings that it runs with.
    pub alerts: Vec<String>,
}

/// The file system's counters, and what it holds now.
#[derive(Serialize)]
pub struct FsStats {
    #[serde(flatten)]
    counters: Counters,
    /// Times that either the volume or the storage behind a thin disk had too little.
    pub space_shortages: u64,
    cached_inodes: usize,
    cached_nodes: usize,
    /// Of the contents of files.
    cached_bytes: u64,
    open_files: usize,
    buffered_blocks: u64,
    pool_blocks: u64,
    pool_extents: usize,
    orphans: usize,
}

impl Fs {
    /// The counters of every layer.
    pub fn stats(&self) -> Stats {
        let disk = self.disk.raw().stats();
        let fs = FsStats {
            space_shortages: self.counters.reclaims.get() + disk.refusals_for_space,
            counters: self.counters.clone(),
            cached_inodes: self.inodes.borrow().len(),
            cached_nodes: self.nodes.borrow().len(),
            cached_bytes: self.byte_cache.bytes(),
            open_files: self.open_files.borrow().len(),
            buffered_blocks: self.buffered.blocks.get(),
            pool_blocks: self.pool.spare_blocks(),
            pool_extents: self.pool.fragments(),
            orphans: self.ledger.borrow().orphans(),
        };
        let (locks, journal) = (self.locks.stats(), self.journal.stats());
        Stats { fs, locks, journal, cluster: self.cluster.stats(), disk, alerts: allmend_env::alerts() }
    }
}
