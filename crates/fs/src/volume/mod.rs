//! The mounted volume, as the crates below present it: the superblock, the disk, and this node's membership, journal
//! and locks. Every other part of the file system is built on this one, and it knows none of them.

mod blocked;
mod geometry;
mod questions;
mod store;
mod sums;
mod turns;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use allmend_cluster::{Cluster, RemappedDisk};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, FileId, Superblock};
use allmend_journal::Journal;
use allmend_locks::Locks;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

pub(crate) use self::geometry::read_durable;
pub(crate) use self::questions::{NoAnswer, unless_gone};
pub(crate) use self::store::READS_MAX;
pub(crate) use self::sums::Verified;
use crate::stats::Counters;
use crate::{Error, Lock, Result};

/// One node's access to the volume.
pub struct Volume {
    pub(crate) superblock: geometry::Geometry,
    pub(crate) disk: RemappedDisk,
    pub(crate) cluster: Cluster,
    pub(crate) journal: Journal,
    pub(crate) locks: Locks,
    pub(crate) counters: Counters,
    pub(crate) turns: turns::Turns,
    /// Set once a buffer was lost because this node had been fenced.
    pub(crate) met_fence: Cell<bool>,
    /// The cache of B+tree nodes.
    pub(crate) nodes: RefCell<LruCache<BlockAddr, Block, FxBuildHasher>>,
    /// The metadata blocks that have been waited for in vain, and have not been read since.
    unreadable: RefCell<BTreeSet<BlockAddr>>,
}

impl Volume {
    pub(crate) fn new(
        superblock: Superblock,
        disk: RemappedDisk,
        cluster: Cluster,
        journal: Journal,
        locks: Locks,
        node_cache_bytes: usize,
    ) -> Self {
        Self {
            superblock: superblock.into(),
            disk,
            cluster,
            journal,
            locks,
            counters: Counters::default(),
            turns: turns::Turns::default(),
            met_fence: Cell::new(false),
            nodes: LruCache::with_hasher((node_cache_bytes / BLOCK_BYTES).max(16), FxBuildHasher).into(),
            unreadable: RefCell::default(),
        }
    }

    /// Whether an id from the disk could be a file's at all.
    pub(crate) fn is_plausible(&self, file: FileId) -> bool {
        self.superblock.group_of(file.block().into()).is_some()
            && (file.creator().is_some() || file == FileId::offline(file.block()))
    }

    /// Fails if this node has lost the lock of `file` with its lease. The lease must be valid now.
    pub(crate) fn expect_not_void(&self, file: FileId) -> Result<()> {
        if self.locks.is_void(Lock::File(file).key()) { Err(Error::LeaseVoid) } else { Ok(()) }
    }

    /// Fails once the fence has cost this node a buffer. Its files then lack writes that have returned, and it
    /// may be a moment before the cluster's layer hears of the fence and stops the node.
    /// It fails after that too, since the stop drops a handoff along with the buffer that it was writing back.
    pub(crate) fn expect_unfenced(&self) -> Result<()> {
        if self.met_fence.get() || self.cluster.why_stopped().is_some() {
            Err(Error::Stopped)
        } else {
            Ok(())
        }
    }
}
