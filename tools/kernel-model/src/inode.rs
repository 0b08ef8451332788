//! Inodes, and the rules by which the attributes in a reply are taken or discarded (`fs/fuse/inode.c`).
//!
//! An inode lives for as long as a dentry, an open file or a call refers to it. Then it is forgotten.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use allmend_env::random;
use tokio::sync::RwLock;

use crate::device::Queue;
use crate::kernel::{Expiry, Kernel, Release};
use crate::pages::Pages;
use crate::permission::CachedAcl;
use crate::readdir::Listing;
use crate::wire::{Attr, EntryOut, init};
use crate::writeback::Writeback;

/// The groups of attributes that can be invalid by themselves: `inval_mask`.
pub mod stale {
    pub const OWNER_AND_MODE: u8 = 1 << 0;
    pub const SIZE: u8 = 1 << 1;
    pub const MTIME: u8 = 1 << 2;
    /// The time of the last change, and the counts of links and blocks.
    pub const REST: u8 = 1 << 3;
    pub const ATIME: u8 = 1 << 4;
    pub const ALL: u8 = OWNER_AND_MODE | SIZE | MTIME | REST | ATIME;
}

/// The connection's counters, as they stood just before a request was sent.
#[derive(Clone, Copy)]
pub struct Asked {
    attr_version: u64,
    evictions: u64,
}

/// What a thread sees of an inode's attributes without taking its lock.
#[derive(Clone, Copy)]
pub struct Cached {
    pub attr: Attr,
    pub expiry: Expiry,
    pub stale: u8,
}

pub struct Inodes {
    queue: Rc<Queue>,
    table: RefCell<BTreeMap<u64, Weak<Inode>>>,
    attr_version: Cell<u64>,
    evictions: Cell<u64>,
}

impl Inodes {
    pub fn new(queue: Rc<Queue>) -> Rc<Self> {
        Rc::new(Self {
            queue,
            table: RefCell::default(),
            attr_version: Cell::new(1),
            evictions: Cell::new(0),
        })
    }

    /// `fuse_ilookup`.
    pub fn get(&self, nodeid: u64) -> Option<Rc<Inode>> {
        self.table.borrow().get(&nodeid)?.upgrade()
    }

    pub fn all(&self) -> Vec<Rc<Inode>> {
        self.table.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// `fuse_init_inode`: it has its type, size and times from the start, whatever becomes of the rest.
    pub fn add(self: &Rc<Self>, nodeid: u64, generation: u64, attr: Attr) -> Rc<Inode> {
        let attr = Attr { mode: attr.mode & libc::S_IFMT, uid: 0, nlink: 1, ..attr };
        let inode = Rc::new(Inode {
            nodeid,
            generation,
            lock: RwLock::new(()),
            pages: Pages::default(),
            writeback: Writeback::default(),
            listing: RefCell::default(),
            acl: Cell::default(),
            has_no_privileges: Cell::new(false),
            is_dead: Cell::new(false),
            size_is_unstable: Cell::new(false),
            is_growing: Cell::new(false),
            changes: Cell::new(0),
            cached: Cell::new(Cached { attr, expiry: Expiry::default(), stale: stale::ALL }),
            half_stored: Cell::new(None),
            attr_version: Cell::new(0),
            lookups: Cell::new(0),
            inodes: self.clone(),
        });
        self.table.borrow_mut().insert(nodeid, Rc::downgrade(&inode));
        inode
    }

    /// `fuse_get_attr_version`.
    pub fn asking(&self) -> Asked {
        Asked { attr_version: self.attr_version.get(), evictions: self.evictions.get() }
    }
}

pub struct Inode {
    pub nodeid: u64,
    generation: u64,
    /// `i_rwsem`. A reader queues behind a waiting writer.
    pub lock: RwLock<()>,
    pub pages: Pages,
    pub writeback: Writeback,
    pub listing: RefCell<Listing>,
    pub acl: Cell<CachedAcl>,
    /// `S_NOSEC`.
    pub has_no_privileges: Cell<bool>,
    /// `S_DEAD`: a directory that this kernel has seen removed.
    pub is_dead: Cell<bool>,
    /// `FUSE_I_SIZE_UNSTABLE`: every reply's attributes are discarded.
    pub size_is_unstable: Cell<bool>,
    /// A `truncate` or `fallocate` is growing it.
    pub is_growing: Cell<bool>,
    /// `i_version`.
    pub changes: Cell<u64>,
    cached: Cell<Cached>,
    /// What other threads see while one is storing new attributes.
    half_stored: Cell<Option<Cached>>,
    attr_version: Cell<u64>,
    lookups: Cell<u64>,
    inodes: Rc<Inodes>,
}

impl Inode {
    pub fn cached(&self) -> Cached {
        self.half_stored.get().unwrap_or(self.cached.get())
    }

    pub fn attr(&self) -> Attr {
        self.cached().attr
    }

    pub fn is_directory(&self) -> bool {
        self.attr().is_directory()
    }

    /// `i_size`.
    pub fn size(&self) -> u64 {
        self.attr().size
    }

    pub fn update(&self, change: impl FnOnce(&mut Cached)) {
        let mut cached = self.cached.get();
        change(&mut cached);
        if cached.attr.size != self.cached.get().attr.size {
            tracing::debug!("node {} has the size {}", self.nodeid, cached.attr.size);
        }
        self.cached.set(cached);
        self.half_stored.set(None);
    }

    /// `fuse_invalidate_attr_mask`. It does not discard replies that are on their way.
    pub fn invalidate(&self, mask: u8) {
        self.update(|cached| cached.stale |= mask);
    }

    /// Discards the attributes in every reply to a request that has been sent.
    pub fn bump_version(&self) {
        self.inodes.attr_version.update(|version| version + 1);
        self.attr_version.set(self.inodes.attr_version.get());
    }

    pub fn was_touched_since(&self, asked: Asked) -> bool {
        self.attr_version.get() > asked.attr_version
    }

    pub fn count_lookup(&self, entry: &EntryOut) {
        assert_eq!(entry.generation, self.generation, "node {} was used again too soon", self.nodeid);
        self.lookups.update(|lookups| lookups + 1);
    }

    pub fn note_told(&self, attr: Attr) {
        tracing::debug!("node {} is told {attr:?}", self.nodeid);
        assert_eq!((attr.mode ^ self.attr().mode) & libc::S_IFMT, 0, "node {} changed its type", self.nodeid);
    }

    /// `fuse_change_attributes_common`, and the store of the size that follows it.
    pub fn store(&self, attr: Attr, expiry: Expiry) {
        self.bump_version();
        self.update(|cached| *cached = Cached { attr, expiry, stale: 0 });
        self.has_no_privileges.set(false);
    }
}

impl Drop for Inode {
    /// `fuse_evict_inode`.
    fn drop(&mut self) {
        self.inodes.table.borrow_mut().remove(&self.nodeid);
        if self.attr().nlink > 0 {
            self.inodes.evictions.update(|evictions| evictions + 1);
        }
        if self.lookups.get() > 0 {
            self.inodes.queue.forget(self.nodeid, self.lookups.get());
        }
    }
}

impl Kernel {
    /// `fuse_change_attributes`. Without `asked`, as for a reply to `CREATE`, it takes them however old they are.
    /// If the size or the time has changed, the caller then drops the pages, and may block on them.
    pub(crate) async fn change_attributes(
        self: &Rc<Self>,
        inode: &Rc<Inode>,
        attr: Attr,
        expiry: Expiry,
        asked: Option<Asked>,
    ) {
        inode.note_told(attr);
        if asked.is_some_and(|asked| inode.was_touched_since(asked)) || inode.size_is_unstable.get() {
            allmend_env::reached("the kernel discarded the attributes in a reply");
            return tracing::debug!("node {} discards them", inode.nodeid);
        }
        let (old, is_new) = (inode.cached.get(), inode.attr_version.get() == 0);
        inode.store(attr, expiry);
        let crossed_eviction = asked.is_some_and(|asked| asked.evictions != self.inodes.evictions.get());
        if is_new && crossed_eviction && self.since(Release(6, 13)) {
            inode.invalidate(stale::ALL);
        } else if self.settings.tears_attributes
            && let Some(delay) = self.draw_delay()
        {
            // From 6.13 the mask is cleared first, then the timeout is stored, and then the fields.
            let has_old_expiry = self.since(Release(6, 13)) && random().is_multiple_of(2);
            let expiry = if has_old_expiry { old.expiry } else { expiry };
            inode.half_stored.set(Some(Cached { attr: old.attr, expiry, stale: 0 }));
            self.stay_off_processor(delay / 100).await;
            inode.half_stored.set(None);
        }
        if inode.is_directory() {
            return;
        }
        let drops_pages = if old.attr.size != attr.size {
            self.preempt().await;
            self.truncate_pages(inode, attr.size..u64::MAX).await;
            !self.has(init::EXPLICIT_INVAL_DATA)
        } else {
            self.has(init::AUTO_INVAL_DATA) && old.attr.modified() != attr.modified()
        };
        if drops_pages {
            self.invalidate_pages(inode, 0..u64::MAX).await;
        }
    }

    /// `fuse_write_update_attr`: a write that ended at `end` has returned. Zero stands for one that failed.
    pub(crate) fn note_written(&self, inode: &Inode, end: u64) {
        if end > 0 || self.since(Release(5, 16)) {
            inode.bump_version();
        }
        inode.update(|cached| cached.attr.size = cached.attr.size.max(end));
        self.invalidate_some(inode, stale::SIZE | stale::MTIME | stale::REST);
    }

    /// `fuse_dir_changed`.
    pub(crate) fn directory_changed(&self, directory: &Inode) {
        let spared = if self.since(Release(7, 3)) { stale::OWNER_AND_MODE | stale::ATIME } else { 0 };
        directory.invalidate(!spared);
        directory.changes.update(|changes| changes + 1);
    }

    /// Before 5.16, what now invalidates some attributes invalidated all.
    pub(crate) fn invalidate_some(&self, inode: &Inode, mask: u8) {
        inode.invalidate(if self.since(Release(5, 16)) { mask } else { stale::ALL });
    }
}
