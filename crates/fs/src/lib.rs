//! The file system: one node's view of a volume, as plain `async` calls.
//!
//! Every call takes the cluster locks of the inodes that it touches ([`keys`](Lock)), changes them
//! in one transaction (`txn`) and leaves the locks cached. When another node wants one, `handoff`
//! makes the changes durable first. A dead node's locks stay withheld until its journal has been replayed,
//! which leaves two things to do here: adopting its ledger, and resolving the links that it had prepared.
//!
//! A call whose name ends in `_for` checks the rights of its [`Caller`]. The others act as root.
//!
//! A call's future must be polled to its end, which an [`Interrupt`] hastens.
//! An answer that may be cached is returned in the turn in which
//! it was fixed, so no recall comes between. One that had to wait after that carries no validity.

mod acl;
mod admin;
mod advisory;
mod attr;
mod blocked;
mod chown_notice;
mod data;
mod error;
mod geometry;
mod handoff;
mod inode;
mod interrupt;
mod kernel_cache;
mod keys;
mod mkfs;
mod mount;
mod names;
mod occupant;
mod peers;
mod permissions;
mod silent;
mod space;
mod stats;
mod store;
mod tree;
mod txn;
mod types;
mod xattr;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use allmend_cluster::{Cluster, RemappedDisk};
use allmend_format::{Block, BlockAddr};
use allmend_journal::Journal;
use allmend_locks::Locks;
use hashlink::LruCache;
use rustc_hash::{FxBuildHasher, FxHashMap};

pub use acl::acl_of_mode;
pub use admin::{order_features, order_growth};
pub use advisory::{Claim, LOCKS_PER_USER_MAX, Locker};
pub use allmend_format::inode::{FileKind, Time};
pub use allmend_format::{FileId, Plan};
pub use allmend_locks::Mode;
pub use data::{Growth, Handle};
pub use error::{Error, Lack, Result, VolumeError};
pub use interrupt::Interrupt;
pub use kernel_cache::{KernelCache, Recall};
pub use keys::Lock;
pub use mkfs::{mkfs, mkfs_for, read_either_place, read_superblock};
pub use mount::Config;
pub use names::{LINKS_MAX, Place, Presence};
pub use permissions::{ANY_GROUP, Caller, Capability, EXECUTE, Permissions, READ, Root, User, WRITE};
pub use space::Unmapping;
pub use space::read_usage;
pub use stats::{FsStats, Stats};
pub use types::*;

/// A mounted volume.
pub struct Fs {
    this: Weak<Fs>,
    superblock: geometry::Geometry,
    disk: RemappedDisk,
    cluster: Cluster,
    journal: Journal,
    locks: Locks,
    kernel: RefCell<Option<Rc<dyn KernelCache>>>,
    life: mount::Life,
    /// See [`Fs::files_untold`].
    untold: RefCell<Vec<Weak<FileId>>>,

    /// The files whose locks are here, and that have been used since.
    inodes: RefCell<FxHashMap<FileId, Rc<inode::Inode>>>,
    /// The cache of B+tree nodes.
    nodes: RefCell<LruCache<BlockAddr, Block, FxBuildHasher>>,
    /// The metadata blocks that have been waited for in vain, and have not been read since.
    unreadable: RefCell<BTreeSet<BlockAddr>>,

    open_files: RefCell<FxHashMap<FileId, Weak<data::OpenFile>>>,
    buffered: data::Buffered,
    prefetched: data::Prefetched,
    directories: names::Directories,
    advisory: advisory::Advisory,
    /// The serial numbers for the ids of new files: even ones for directories, odd ones for the rest.
    serials: [Cell<u32>; 2],

    ledger: RefCell<space::Ledger>,
    pool: Rc<space::Pool>,
    orphans: space::Orphans,
    freed: space::Freed,
    lock_waits: space::LockWaits,
    census: space::Census,

    counters: stats::Counters,
}

impl Fs {
    /// The root directory.
    pub fn root(&self) -> FileId {
        self.superblock.root()
    }

    /// This node's membership.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// This node's locks. [`Lock::from_key`] says what a key stands for.
    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    /// Has `kernel` forget what a lock covers, before the lock is given up.
    pub fn set_kernel_cache(&self, kernel: Rc<dyn KernelCache>) {
        self.kernel.replace(Some(kernel));
    }

    /// An owning reference, for a task that outlives the call which starts it.
    fn strong(&self) -> Rc<Self> {
        self.this.upgrade().expect("a call is running on it")
    }
}
