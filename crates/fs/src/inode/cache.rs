//! The table of inodes whose locks are on this node.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use allmend_env::{Bug, Instant, planted};
use allmend_format::FileId;
use allmend_journal::Lsn;
use futures::future::LocalBoxFuture;
use rustc_hash::FxHashMap;

use super::brief::Followed;
use super::{Exclusive, Inode, fleeting_attr};
use crate::space::Allocator;
use crate::volume::Volume;
use crate::{Attr, Error, KernelCache, Result};

/// Locks and loads inodes (`load`), and commits changes to them (`txn`). There is no other way to either.
pub(crate) struct InodeCache {
    pub(super) this: Weak<Self>,
    pub(super) volume: Rc<Volume>,
    pub(super) allocator: Rc<Allocator>,
    /// The files whose locks are here, and that have been used since.
    pub(super) table: RefCell<FxHashMap<FileId, Rc<Inode>>>,
    /// The serial numbers for the ids of new files: even ones for directories, odd ones for the rest.
    pub(super) serials: [Cell<u32>; 2],
    /// The last transaction with a restartable edit.
    pub(super) last_for_call: Cell<Lsn>,
    pub(super) followed: Followed,
    namespace: Weak<dyn Namespace>,
    kernel: RefCell<Option<Rc<dyn KernelCache>>>,
}

/// What the inode cache needs to know of the names and handles that lead to its files.
pub(crate) trait Namespace {
    /// Resolves the prepared link that `locked` was found with. If that means letting go of it, returns
    /// `None`.
    fn resolve_left_behind(
        self: Rc<Self>,
        locked: Exclusive,
    ) -> LocalBoxFuture<'static, Result<Option<Exclusive>>>;

    /// Whether `file` cannot have been deleted, so that anything but its inode in its block is damage.
    fn is_known_to_exist(&self, file: FileId) -> bool;
}

impl InodeCache {
    pub fn new(volume: Rc<Volume>, allocator: Rc<Allocator>, namespace: Weak<dyn Namespace>) -> Rc<Self> {
        Rc::new_cyclic(|this| Self {
            this: this.clone(),
            volume,
            allocator,
            table: RefCell::default(),
            serials: [0, 1].map(Cell::new),
            last_for_call: Cell::default(),
            followed: Followed::default(),
            namespace,
            kernel: RefCell::default(),
        })
    }

    /// The inode of `file`, if it is cached. It is not locked, so it is good only until the next `await`.
    pub fn get(&self, file: FileId) -> Option<Rc<Inode>> {
        self.table.borrow().get(&file).cloned()
    }

    /// The last transaction that a call has made. Later ones only tidy up, or write back what was buffered, and no
    /// program can tell when those were made. So a change that another journal is to decide keeps its place among
    /// this node's changes, through any crash, if it waits for this one.
    pub fn last_for_call(&self) -> Lsn {
        self.last_for_call.get()
    }

    pub fn len(&self) -> usize {
        self.table.borrow().len()
    }

    /// Forgets `file`, which is being deleted or whose lock is leaving the node.
    pub fn evict(&self, file: FileId) {
        if let Some(inode) = self.table.borrow_mut().remove(&file) {
            inode.evicted.set(true);
        }
    }

    /// The cache above this one, which must forget a file before this one does.
    pub fn kernel_cache(&self) -> Option<Rc<dyn KernelCache>> {
        self.kernel.borrow().clone().filter(|_| !planted(Bug::NoInvalidation))
    }

    pub fn set_kernel_cache(&self, kernel: Option<Rc<dyn KernelCache>>) {
        self.kernel.replace(kernel);
    }

    /// How long an answer that rests on the lock of `inode` may be repeated.
    pub fn valid_until(&self, inode: &Inode) -> Instant {
        let is_provisional = !self.volume.journal.is_durable(inode.rests_on.get());
        let is_gone =
            inode.is_recalled.get() || inode.evicted.get() || self.volume.expect_not_void(inode.id).is_err();
        if is_gone || is_provisional || inode.ownership.is_serving() {
            return Instant::ZERO;
        }
        inode.is_cached_above.set(true);
        self.volume.cluster.lease_end()
    }

    /// The attributes of `inode`, with buffered writes counted in.
    pub fn attr(&self, inode: &Inode) -> Attr {
        let mut attr = Attr {
            contended: inode.is_contended(),
            valid_until: self.valid_until(inode),
            ..fleeting_attr(inode.id, &inode.fields())
        };
        if let Some(buffer) = &*inode.buffer.borrow() {
            (attr.size, attr.modified, attr.changed) = (buffer.size, buffer.modified, buffer.modified);
            attr.blocks = attr.blocks.saturating_add(buffer.new_blocks);
        }
        attr
    }

    pub(super) fn namespace(&self) -> Result<Rc<dyn Namespace>> {
        self.namespace.upgrade().ok_or(Error::Stopped)
    }
}
