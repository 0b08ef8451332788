//! The file system: one node's view of a volume, as plain `async` calls.
//!
//! Every call takes the cluster locks of the inodes that it touches ([`keys`](Lock)), changes them
//! in one transaction (`inode::txn`) and leaves the locks cached. When another node wants one, `handoff`
//! makes the changes durable first. A dead node's locks stay withheld until its journal has been replayed,
//! which leaves two things to do here: adopting its slot list, and resolving the links that it had prepared.
//!
//! A call whose name ends in `_for` checks the rights of its [`Caller`]. The others act as root.
//!
//! A call's future must be polled to its end, which an [`Interrupt`] hastens.
//! An answer that may be cached is returned in the turn in which
//! it was fixed, so no recall comes between. One that had to wait after that carries no validity.

mod acl;
mod advisory;
mod attr;
mod contents;
mod data;
mod error;
mod export;
mod grow;
mod handoff;
mod inode;
mod interrupt;
mod kernel_cache;
mod keys;
mod mkfs;
mod mount;
mod names;
mod namespace;
mod occupant;
mod peers;
mod permissions;
mod quota;
mod silent;
mod space;
mod stats;
mod sweep;
mod types;
mod volume;
mod xattr;

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use allmend_cluster::Cluster;
use allmend_locks::Locks;

pub use advisory::{AdvisoryLock, LOCKS_PER_USER_MAX, Locker};
pub use allmend_format::inode::{FileKind, Time};
pub use allmend_format::{FileId, Plan};
pub use allmend_locks::Mode;
pub use data::{Handle, Streaming};
pub use error::{Error, NoRoomFor, Result, VolumeError};
pub use export::FileHandles;
pub use grow::order_growth;
pub use interrupt::Interrupt;
pub use kernel_cache::{KernelCache, Recall};
pub use keys::Lock;
pub use mkfs::{mkfs, mkfs_for, read_superblock};
pub use mount::Config;
pub use permissions::{Caller, Capability, EXECUTE, Permissions, READ, Root, User, WRITE};
pub use quota::{LimitChange, NewLimit, QuotaReport, Statfs};
pub use space::Unmapping;
pub use space::read_usage;
pub use stats::{FsStats, Stats};
pub use types::*;

/// A mounted volume.
pub struct Fs {
    this: Weak<Fs>,
    volume: Rc<volume::Volume>,
    quotas: Rc<quota::Quotas>,
    allocator: Rc<space::Allocator>,
    inodes: Rc<inode::InodeCache>,
    /// The background tasks, which an unmount ends.
    tasks: RefCell<Vec<allmend_env::Task<()>>>,

    data: Rc<data::FileData>,
    directories: Rc<names::Directories>,
    advisory: advisory::Advisory,
}

impl Fs {
    /// The root directory.
    pub fn root(&self) -> FileId {
        self.volume.superblock.root()
    }

    /// This node's membership.
    pub fn cluster(&self) -> &Cluster {
        &self.volume.cluster
    }

    /// This node's locks. [`Lock::from_key`] says what a key stands for.
    pub fn locks(&self) -> &Locks {
        &self.volume.locks
    }

    /// Has `kernel` forget what a lock covers, before the lock is given up.
    pub fn set_kernel_cache(&self, kernel: Rc<dyn KernelCache>) {
        self.inodes.set_kernel_cache(Some(kernel));
    }

    /// How full the volume is. Other nodes' changes show within a tenth of a second, and a deleted file's
    /// blocks when they have been freed.
    pub async fn statfs(&self) -> Result<Usage> {
        self.allocator.usage().await
    }
}
