//! The kernel's inodes: one for each (parent, name, file).
//!
//! Given one inode under two names, the kernel draws conclusions that another node can make false: that a rename
//! from one to the other has nothing to do (`vfs_rename`), that removing one leaves a link fewer
//! (`fuse_entry_unlinked`), or that a directory must be moved (`d_splice_alias`). So a file that turns up under
//! another name gets another inode, an *alias*. What concerns the file is done to all of its inodes.
//!
//! A node id is part of a file handle, so it follows from the file and the alias. It is used again only once the
//! kernel has forgotten it.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};

use allmend_env::{Bug, planted};
use allmend_format::FileId;
use allmend_fs::FileHandles;
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::attributes::Attributes;
use super::dentries::Dentries;
use super::effects::Effects;
use super::pages::{Filled, Pages};
use super::size::Size;
use crate::kernel::abi::{Attr, InodeId};
use crate::kernel::reply::{Entry, Timeout};

/// A name in one of the kernel's directories.
pub type Name = (InodeId, Bytes);

/// One of the kernel's inodes.
pub struct Inode {
    pub id: InodeId,
    generation: u32,
    pub file: Rc<File>,
    pub attributes: Attributes,
    pub size: Size,
    pub filled: Filled,
    /// Whether it has ever been read, or opened to be read, through the page cache.
    pub reads_pages: Cell<bool>,
    /// The open descriptors. Of those, the ones that only read, through the page cache; the ones that can write; and
    /// the ones of running programs.
    pub opens: Cell<u32>,
    pub cached_readers: Cell<u32>,
    pub writers: Cell<u32>,
    pub executions: Cell<u32>,
    /// Its one name, unless it has lost that. Only a FIFO or a socket can have more.
    names: RefCell<Vec<Name>>,
    /// The replies that have named it, less those that the kernel has forgotten.
    lookups: Cell<u64>,
}

/// What all the inodes of one file share. There is never a second while one is in use, so a recall that began with it
/// sees every inode that is made meanwhile.
pub struct File {
    pub id: FileId,
    table: Rc<Files>,
    inodes: RefCell<Vec<Weak<Inode>>>,
    pub(super) effects: Effects,
    pub(super) pages: OnceCell<Box<Pages>>,
    pub(super) dentries: OnceCell<Box<Dentries>>,
}

type Files = RefCell<FxHashMap<FileId, Weak<File>>>;

impl Drop for File {
    fn drop(&mut self) {
        self.table.borrow_mut().remove(&self.id);
    }
}

impl Inode {
    /// The reply that names it.
    pub fn entry(&self, dentry: Timeout, attributes: (Attr, Timeout)) -> Entry {
        Entry::new(self.id, self.generation, dentry, attributes)
    }

    pub fn is_forgotten(&self) -> bool {
        self.lookups.get() == 0
    }

    pub fn parent(&self) -> Option<InodeId> {
        self.names.borrow().last().map(|(parent, _)| *parent)
    }

    /// Whether the kernel would lose nothing by dropping it.
    pub(super) fn is_bare(&self) -> bool {
        !self.attributes.needs_expiry() && self.filled.is_empty() && self.opens.get() == 0
    }
}

impl File {
    pub fn inodes(&self) -> Vec<Rc<Inode>> {
        self.inodes.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn any_inode(&self, condition: impl Fn(&Inode) -> bool) -> bool {
        self.inodes.borrow().iter().filter_map(Weak::upgrade).any(|inode| condition(&inode))
    }

    pub fn has_aliases(&self) -> bool {
        self.inodes.borrow().len() > 1
    }
}

pub struct Inodes {
    by_id: FxHashMap<InodeId, Rc<Inode>>,
    by_name: FxHashMap<Name, Rc<Inode>>,
    /// The directories that a name stood for before a lookup found something else. A call under way may have them.
    displaced: FxHashMap<Name, Vec<Weak<Inode>>>,
    files: Rc<Files>,
    /// Those that were found by a handle and have never had a name, with the threads that are reconnecting them.
    anonymous: FxHashMap<InodeId, Vec<u32>>,
    handles: FileHandles,
}

impl Inodes {
    pub fn new(root: FileId, handles: FileHandles) -> Self {
        let (by_id, by_name, displaced, files, anonymous) = Default::default();
        let mut inodes = Self { by_id, by_name, displaced, files, anonymous, handles };
        inodes.add_as(InodeId::ROOT, root, Attributes::new(Attr::default()));
        inodes
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, id: InodeId) -> Option<Rc<Inode>> {
        self.by_id.get(&id).cloned()
    }

    pub fn file(&self, id: FileId) -> Option<Rc<File>> {
        self.files.borrow().get(&id)?.upgrade()
    }

    /// The inode that the kernel knows as `name`, if that is of `file`.
    pub fn find(&self, name: &Name, file: FileId) -> Option<Rc<Inode>> {
        let named = self.by_name.get(name).filter(|inode| inode.file.id == file).cloned();
        named.or_else(|| planted(Bug::OneInodeForTwoNames).then(|| self.file(file)?.inodes().pop())?)
    }

    /// Makes an inode for a reply, which is counted. It has no name yet.
    pub fn add(&mut self, file: FileId, attributes: Attributes) -> Rc<Inode> {
        let unused = self.handles.node_ids(file).map(InodeId).find(|id| !self.by_id.contains_key(id));
        self.add_as(unused.expect("no kernel has the memory for so many aliases"), file, attributes)
    }

    fn add_as(&mut self, node_id: InodeId, id: FileId, attributes: Attributes) -> Rc<Inode> {
        let new_file = || {
            let (inodes, effects, pages, dentries) = Default::default();
            let file = Rc::new(File { id, table: self.files.clone(), inodes, effects, pages, dentries });
            self.files.borrow_mut().insert(id, Rc::downgrade(&file));
            file
        };
        let inode = Rc::new(Inode {
            id: node_id,
            generation: if node_id == InodeId::ROOT { 0 } else { self.handles.generation(node_id.0, id) },
            file: self.file(id).unwrap_or_else(new_file),
            size: Size::new(attributes.told().size),
            attributes,
            filled: Filled::default(),
            reads_pages: Cell::default(),
            opens: Cell::default(),
            cached_readers: Cell::default(),
            writers: Cell::default(),
            executions: Cell::default(),
            names: RefCell::new(Vec::with_capacity(1)),
            lookups: Cell::new(1),
        });
        inode.file.inodes.borrow_mut().push(Rc::downgrade(&inode));
        self.by_id.insert(inode.id, inode.clone());
        inode
    }

    /// An inode of `file` for a reply to `.` or `..`, which is counted. `None` if the `wanted` id is another file's.
    pub fn for_handle(&mut self, wanted: Option<InodeId>, file: FileId, attr: Attr) -> Option<Rc<Inode>> {
        let is_reachable = |inode: &Rc<Inode>| {
            inode.parent().is_some() || inode.id == InodeId::ROOT || self.anonymous.contains_key(&inode.id)
        };
        let any = || self.file(file)?.inodes().into_iter().rfind(is_reachable);
        if let Some(known) = wanted.map_or_else(any, |id| self.get(id)) {
            return Some(known).filter(|known| known.file.id == file).inspect(|known| self.repeat(known));
        }
        let inode = match wanted {
            Some(id) => self.add_as(id, file, Attributes::new(attr)),
            None => self.add(file, Attributes::new(attr)),
        };
        self.anonymous.insert(inode.id, Vec::new());
        Some(inode)
    }

    /// Notes that `thread` is about to look up the name of `directory`, and needs that very inode.
    pub fn note_reconnecting(&mut self, directory: InodeId, thread: u32) {
        self.anonymous.entry(directory).and_modify(|threads| threads.push(thread));
    }

    /// Gives `name` to an anonymous inode of `file`: the one that `thread` is reconnecting, or any if it has no inode.
    pub fn name_anonymous(&mut self, name: &Name, file: FileId, thread: u32) {
        let Some(file) = (!self.anonymous.is_empty()).then(|| self.file(file)).flatten() else { return };
        let is_vacant = self.find(name, file.id).is_none();
        let claim = |inode: Rc<Inode>| Some((self.anonymous.get(&inode.id)?.contains(&thread), inode));
        let best = file.inodes().into_iter().filter_map(claim).max_by_key(|(is_sought, _)| *is_sought);
        if let Some((_, inode)) = best.filter(|(is_sought, _)| *is_sought || is_vacant) {
            self.anonymous.remove(&inode.id);
            self.displace(name, Some(inode));
        }
    }

    /// Counts another reply that names `inode`.
    pub fn repeat(&self, inode: &Inode) {
        assert!(!inode.is_forgotten(), "the kernel would get an inode that requests cannot find");
        inode.lookups.update(|lookups| lookups + 1);
    }

    pub fn give_name(&mut self, name: Name, inode: Rc<Inode>) {
        self.take_name(&name);
        inode.names.borrow_mut().push(name.clone());
        self.by_name.insert(name, inode);
    }

    /// Notes that a lookup has found something else under `name`. Later lookups get the same `inode`, if one is given.
    pub fn displace(&mut self, name: &Name, inode: Option<Rc<Inode>>) {
        let earlier = Vec::from_iter(self.directories_called(name).iter().map(Rc::downgrade));
        match inode {
            Some(inode) => self.give_name(name.clone(), inode),
            None => _ = self.take_name(name),
        }
        if !earlier.is_empty() {
            if self.displaced.len() == self.displaced.capacity() {
                self.displaced.retain(|_, inodes| inodes.iter().any(|inode| inode.strong_count() > 0));
            }
            self.displaced.insert(name.clone(), earlier);
        }
    }

    /// The directories that a call under way may have found under `name`.
    pub fn directories_called(&self, name: &Name) -> Vec<Rc<Inode>> {
        let displaced = self.displaced.get(name).into_iter().flatten().filter_map(Weak::upgrade);
        displaced
            .chain(self.by_name.get(name).filter(|inode| inode.file.id.is_directory()).cloned())
            .collect()
    }

    pub fn take_name(&mut self, name: &Name) -> Option<Rc<Inode>> {
        self.displaced.remove(name);
        let inode = self.by_name.remove(name)?;
        inode.names.borrow_mut().retain(|other| other != name);
        Some(inode)
    }

    /// Follows the kernel, which moves the dentries that it has looked up. If another node had put other files
    /// under those names meanwhile, the next lookup shows that, and replaces the inodes.
    pub fn rename(&mut self, from: Name, to: Name, is_exchange: bool) {
        let (moved, other) = (self.take_name(&from), self.take_name(&to));
        for (name, inode) in [(to, moved), (from, other.filter(|_| is_exchange))] {
            if let Some(inode) = inode {
                self.give_name(name, inode);
            }
        }
    }

    /// Returns the inode if that was the last that the kernel knew of it.
    pub(super) fn forget(&mut self, id: InodeId, lookups: u64) -> Option<Rc<Inode>> {
        let inode = self.get(id).filter(|_| id != InodeId::ROOT)?;
        inode.lookups.update(|count| count.saturating_sub(lookups));
        if !inode.is_forgotten() {
            return None;
        }
        for name in inode.names.borrow().iter() {
            self.by_name.remove(name);
        }
        inode.file.inodes.borrow_mut().retain(|alias| alias.as_ptr() != Rc::as_ptr(&inode));
        self.anonymous.remove(&id);
        self.by_id.remove(&id)
    }

    /// The names last used on the way from the root to `file`.
    pub(super) fn path(&self, file: FileId) -> Option<Vec<u8>> {
        let (mut inode, mut path) = (self.file(file)?.inodes().pop()?, Vec::new());
        while inode.id != InodeId::ROOT && path.len() < libc::PATH_MAX as usize {
            let (parent, name) = inode.names.borrow().last()?.clone();
            path = [b"/", &name[..], &path].concat();
            inode = self.get(parent)?;
        }
        (inode.id == InodeId::ROOT).then(|| if path.is_empty() { b"/".to_vec() } else { path })
    }
}
