//! The table of the inodes whose locks are on this node.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::rc::{Rc, Weak};

use allmend_env::{Bug, Task, planted};
use allmend_format::FileId;
use allmend_journal::Lsn;
use allmend_locks::{Guard, Mode};
use futures::future::LocalBoxFuture;
use rustc_hash::FxHashMap;

use super::eviction::ByteCache;
use super::fetch::Fetches;
use super::history::History;
use super::unanswered::Unanswered;
use super::{Exclusive, Inode, Shared};
use crate::space::Allocator;
use crate::{KernelCache, Lock, Result};

/// Locks and loads inodes (`load`), and commits changes to them (`txn`). There is no other way to either.
pub struct InodeCache {
    allocator: Rc<Allocator>,
    namespace: Weak<dyn Namespace>,
    /// The files whose locks are here, and that have been used since.
    pub(crate) inodes: RefCell<FxHashMap<FileId, Rc<Inode>>>,
    pub(crate) byte_cache: Rc<ByteCache>,
    /// The cache above this one, which must forget a file before this one does.
    pub(crate) kernel: RefCell<Option<Rc<dyn KernelCache>>>,
    pub(crate) unanswered: Unanswered,
    pub(super) fetches: Rc<Fetches>,
    pub(crate) history: Rc<History>,
    /// The last transaction that has given a name to a directory or a symbolic link, and so a path to files that it did not change.
    pub(crate) last_new_path: Cell<Lsn>,
    /// The last transaction that is not [implied](super::txn::Edit::is_implied).
    pub(crate) last_essential: Cell<Lsn>,
    /// See [`Fs::show_only_durable_changes`](crate::Fs::show_only_durable_changes).
    pub(crate) shows_only_durable: Cell<bool>,
}

/// What the cache needs of the names and handles that lead to its files. Their owner owns the cache too.
pub(crate) trait Namespace: Deref<Target = InodeCache> {
    /// Resolves what `locked` was found to have prepared. `None` if that meant letting go of it.
    fn resolve(&self, locked: Exclusive) -> LocalBoxFuture<'_, Result<Option<Exclusive>>>;

    /// Whether `file` cannot have been deleted, so that anything but its inode in its block is damage.
    fn is_known_to_exist(&self, file: FileId) -> bool;

    /// Whether some kernel may have yet to get a size that a dead node has given the file whose lock is `held`.
    fn may_lack_size(&self, held: &Guard) -> bool;

    /// Returns once every kernel that has `file` open has its size.
    fn spread_size_of<'a>(&'a self, file: &'a Inode) -> LocalBoxFuture<'a, Result<()>>;

    /// Empties the buffer of a file that a reader has `locked`. That goes on if the result is dropped.
    fn write_back_for_reader(&self, locked: Shared) -> Task<Shared>;

    /// Hears that the entry `name` of `dir` is being read.
    fn note_read(&self, dir: FileId, name: &[u8]);

    /// Starts to fetch the directories that a path is likely to lead through next.
    fn prefetch_trail(&self, trail: Vec<FileId>);
}

impl InodeCache {
    pub(crate) fn new(allocator: Rc<Allocator>, namespace: Weak<dyn Namespace>, cache_bytes: usize) -> Self {
        Self {
            history: History::new(&allocator.pool),
            allocator,
            namespace,
            inodes: RefCell::default(),
            byte_cache: ByteCache::new(cache_bytes),
            kernel: RefCell::default(),
            unanswered: Unanswered::default(),
            fetches: Rc::default(),
            last_new_path: Cell::default(),
            last_essential: Cell::default(),
            shows_only_durable: Cell::default(),
        }
    }

    /// An owning reference, for the allocator's tasks.
    pub(crate) fn allocator(&self) -> Rc<Allocator> {
        self.allocator.clone()
    }

    pub(crate) fn namespace(&self) -> Rc<dyn Namespace> {
        self.namespace.upgrade().expect("it owns this cache")
    }

    pub(crate) fn kernel_cache(&self) -> Option<Rc<dyn KernelCache>> {
        self.kernel.borrow().clone().filter(|_| !planted(Bug::NoInvalidation))
    }

    /// The exclusive lock of `file`, if neither taking it nor resolving a prepared link means a wait.
    pub(crate) fn lock_at_once(&self, file: FileId) -> Option<Guard> {
        let is_ready = self.inodes.borrow().get(&file).is_some_and(|inode| !inode.is_prepared());
        is_ready.then(|| self.locks.lock_cached(Lock::File(file).key(), Mode::Exclusive))?
    }
}

impl Deref for InodeCache {
    type Target = Allocator;

    fn deref(&self) -> &Allocator {
        &self.allocator
    }
}
