//! The file system: one node's view of a volume, as plain `async` calls.
//!
//! Every call takes the cluster locks of the inodes that it touches ([`keys`](Lock)), changes them
//! in one transaction (`inode/txn.rs`) and leaves the locks cached. When another node wants one, `handoff`
//! makes the changes durable first. A dead node's locks stay withheld until its journal has been replayed,
//! which leaves two things to do here: adopting its ledger, and resolving the links that it had prepared.
//!
//! The file system is built in parts. Each dereferences to the one before it, so it can use all that is below and
//! nothing that is above. The few calls upward are the methods of two traits, `space::Files` and `inode::Namespace`.
//!
//! | Part | Folder | What it adds |
//! |---|---|---|
//! | `Volume` | `volume` | verified reads, questions to other nodes, turns for background work |
//! | `Allocator` | `space` | free space and orphans, and the allowances of `quota` |
//! | `InodeCache` | `inode` | locked inodes, their trees, and transactions |
//! | [`Fs`] | `blocks`, `data`, `names`, `advisory`, `trash`, `snapshots`, `admin` | the calls |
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
mod blocks;
mod certainty;
mod chown_notice;
mod data;
mod durability;
mod enlist;
mod error;
mod export;
mod flags;
mod freed;
mod handoff;
mod held;
mod inode;
mod intent;
mod interrupt;
mod kernel_cache;
mod keys;
mod mkfs;
mod mount;
mod names;
mod new_users;
mod occupant;
mod peers;
mod permissions;
mod quota;
mod replay;
mod silent;
mod snapshots;
mod space;
mod stats;
mod sweep;
mod trash;
mod types;
mod volume;
mod xattr;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use allmend_cluster::Cluster;
use allmend_format::NodeId;
use allmend_locks::Locks;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use acl::acl_of_mode;
pub use admin::{
    FileAtRest, GroupAtRest, LimitChange, NewLimit, PolicyChange, QuotaReport, Statfs, order_features,
    order_growth,
};
pub use admin::{Move, Newcomer, locate_luns, move_lun, order_lun, prepare_lun};
pub use advisory::{
    Bequest, Claim, EXTENDER_WAIT_MAX, LOCKS_PER_USER_MAX, LockObserver, LockedFile, Locker, TRUST_TIME,
};
pub use allmend_format::inode::{FileFlags, FileKind, Time};
pub use allmend_format::{FileId, Plan};
pub use allmend_journal::Ticket;
pub use allmend_locks::{Mode, Pin};
pub use certainty::Partial;
pub use data::{CachedReader, Filled, Growth, Handle, Presence, ReadLock, joined};
pub use durability::{Commit, Unconfirmed};
pub use error::{Error, Lack, Result, VolumeError};
pub use export::FileHandles;
pub use intent::Intent;
pub use interrupt::Interrupt;
pub use kernel_cache::{KernelCache, Recall};
pub use keys::Lock;
pub use mkfs::{
    find_occupant, mkfs, mkfs_for, mkfs_on, read_either_place, read_superblock, refuse_silent_nodes,
};
pub use mount::Config;
pub use names::{Bookmark, CREATE_TRIES_MAX, FileRename, Followers, LINKS_MAX, NewName, Place, Turn};
pub use permissions::{
    ANY_GROUP, Caller, Capability, EXECUTE, Permissions, READ, Root, TO_APPEND, User, WRITE,
};
pub use silent::ListPin;
pub use snapshots::{
    DeadlistPlace, Inventory, SNAPSHOTS_DIRECTORY, Snapshot, SnapshotError, SnapshotFile, SnapshotList,
};
pub use space::Reprieve;
pub use space::TRASH_FULL_PERCENT;
pub use space::Unmapping;
pub use space::read_usage;
pub use stats::{FsStats, Stats};
pub use trash::{Obstacle, TrashAction, TrashEvent, TrashItem, TrashJob, TrashPlace, TrashQuery};
pub use types::*;

/// A mounted volume.
pub struct Fs {
    this: Weak<Fs>,
    cache: inode::InodeCache,
    store: Rc<blocks::BlockStore>,
    life: mount::Life,
    /// See [`Fs::files_untold`].
    untold: RefCell<Vec<Weak<FileId>>>,
    /// See [`Fs::is_telling_of_shrinking`].
    shrinking: RefCell<Vec<Weak<FileId>>>,
    catching_up: data::CatchingUp,
    cut_warnings: data::Warnings,

    open_files: RefCell<FxHashMap<FileId, Weak<data::OpenFile>>>,
    buffered: data::Buffered,
    directories: names::Directories,
    advisory: advisory::Advisory,
    /// The serial numbers for the ids of new files: even ones for directories, odd ones for the rest.
    serials: [Cell<u32>; 2],
    freed: freed::Freed,
    held: held::Held,
    trash: trash::Trash,
    snapshots: snapshots::Snapshots,
    new_users: new_users::NewUsers,
    arrivals: data::Arrivals,
    unregistered: data::Unregistered,
    pageless: silent::Unlisted,
    untailed: silent::Unlisted,
}

impl std::ops::Deref for Fs {
    type Target = inode::InodeCache;

    fn deref(&self) -> &Self::Target {
        &self.cache
    }
}

impl Fs {
    /// The root directory.
    pub fn root(&self) -> FileId {
        self.superblock.root()
    }

    /// See [`allmend_journal::Journal::on_commit`].
    pub fn on_commit(&self, tell: impl Fn(Ticket) + 'static) {
        self.journal.on_commit(tell);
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

    /// Has `answer` answer every such `question`.
    fn serve<Q: DeserializeOwned + 'static, A: Serialize>(
        &self,
        question: peers::Question<Q, A>,
        answer: impl AsyncFn(Rc<Fs>, NodeId, Q) -> A + Copy + 'static,
    ) {
        self.serve_from(self.this.clone(), question, answer);
    }

    /// An owning reference, for a task that outlives the call which starts it.
    fn strong(&self) -> Rc<Self> {
        self.this.upgrade().expect("a call is running on it")
    }
}
