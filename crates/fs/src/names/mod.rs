//! Directories, and the calls that read and change their names.
//!
//! Each change is one transaction over every inode that it touches, unless another node is the directory's
//! `owner`. Whatever the kernel has found by its lookups is checked again here under the locks, since another
//! node may have been quicker.
//!
//! - `lookup`, `list`: reading a directory.
//! - `make`, `remove`, `rename`: changing it. `unnamed` and `damaged` are special cases.
//! - `locking`, `hints`, `ancestors`: finding and taking the locks of a change.
//! - `entries`: a directory's items in its tree.
//! - `owner`: directories that several nodes change.
//! - `prefetch`: fetching what a program is about to look up.

mod ancestors;
mod damaged;
mod entries;
mod hints;
mod list;
mod locking;
mod lookup;
mod make;
mod owner;
mod prefetch;
mod remove;
mod rename;
mod unnamed;

use std::rc::{Rc, Weak};

use allmend_format::{BlockAddr, FileId};

pub(crate) use self::owner::{DirQuery, KnownNames, Name, Ownership};
use crate::data::FileData;
use crate::inode::InodeCache;
use crate::space::Allocator;
use crate::volume::Volume;

/// The directory service: the only part that reads or changes directory entries, here or through their
/// owners.
pub(crate) struct Directories {
    this: Weak<Self>,
    volume: Rc<Volume>,
    allocator: Rc<Allocator>,
    inodes: Rc<InodeCache>,
    data: Rc<FileData>,

    hints: hints::Hints,
    damaged: damaged::Damaged,
    routes: owner::Routes,
    accesses: owner::Accesses,
    listings: owner::Listings,
    tags: owner::Tags,
    spares: owner::Spares,
    sequences: prefetch::Sequences,
    walks: prefetch::Walks,
}

impl Directories {
    pub fn new(
        volume: Rc<Volume>,
        allocator: Rc<Allocator>,
        inodes: Rc<InodeCache>,
        data: Rc<FileData>,
    ) -> Rc<Self> {
        Rc::new_cyclic(|this| Self {
            this: this.clone(),
            volume,
            allocator,
            inodes,
            data,
            hints: Default::default(),
            damaged: Default::default(),
            routes: Default::default(),
            accesses: Default::default(),
            listings: Default::default(),
            tags: Default::default(),
            spares: Default::default(),
            sequences: Default::default(),
            walks: Default::default(),
        })
    }

    /// Forgets what the access lock of the directory with this `inode` covers, before that lock leaves the
    /// node.
    pub fn forget_access(&self, inode: BlockAddr) {
        self.accesses.forget(inode);
    }

    /// Whether root has been shown `file` although its inode is damaged.
    pub fn is_damaged(&self, file: FileId) -> bool {
        self.damaged.contains(file)
    }

    /// Notes that `file` is being read from its start, which tells what is worth prefetching.
    pub fn note_read(&self, file: FileId) {
        self.walks.read(file);
    }

    /// An owning reference, for a task that outlives the call which starts it.
    fn strong(&self) -> Rc<Self> {
        self.this.upgrade().expect("a call is running on it")
    }
}
