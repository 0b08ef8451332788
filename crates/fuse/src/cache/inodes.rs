//! The kernel's inodes: one for each (parent, name, file).
//!
//! Given one inode under two names, the kernel draws conclusions that another node can make false: that a rename
//! from one to the other has nothing to do (`vfs_rename`), that removing one leaves a link fewer
//! (`fuse_entry_unlinked`), or that a directory must be moved (`d_splice_alias`). So a file that turns up under
//! another name gets another inode, an *alias*. What concerns the file is done to all of its inodes.
//!
//! A watch keeps an inode but not its dentry, so the kernel can forget the parent. The inode is then an *orphan*, and
//! is found under its name in whichever inode that directory has next.
//!
//! A node id keeps its file until the kernel has forgotten it (`ids`), so a request can never reach a file that took a deleted
//! one's block.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::{Rc, Weak};

use allmend_env::{Bug, planted};
use allmend_format::FileId;
use allmend_fs::{FileHandles, Handle, Presence};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::absences::Absences;
use super::attributes::Attributes;
use super::exposure::Exposure;
use super::gates::Gate;
use super::ids::Ids;
use super::names::{Names, Trust};
use super::pages::{Filled, Pages};
use super::reading::Reading;
use super::receipts::Receipts;
use super::size::Size;
use crate::protocol::abi::{Attr, NodeId};
use crate::protocol::reply::{Entry, Timeout};
use crate::tables::inodes::InodeRecord;
use crate::tables::{Header, Tables};

/// A name in one of the kernel's directories.
pub type Name = (NodeId, Bytes);

/// One of the kernel's inodes.
pub struct Inode {
    pub id: NodeId,
    pub generation: u32,
    /// How many inodes were made before it.
    rank: u64,
    pub file: Rc<File>,
    pub attributes: Attributes,
    pub size: Size,
    pub filled: Filled,
    pub reading: Reading,
    pub tail: RefCell<super::tails::Tail>,
    pub trust: Trust,
    directory: Option<Box<Directory>>,
    pub(super) exposure: RefCell<Option<Box<Exposure>>>,
    /// The open descriptors, and of those the ones that can read and that can write. An abandoned call prolongs its own.
    pub opens: Cell<u32>,
    pub readers: Cell<u32>,
    pub writers: Cell<u32>,
    /// What gives `ETXTBSY`: the descriptors that the kernel has not released, of writers and of running programs.
    pub live_writers: Cell<u32>,
    pub executions: Cell<u32>,
    /// Its one name, unless it has lost that. Only a FIFO or a socket can have more.
    names: RefCell<Vec<Name>>,
    /// The directory in which it last had a name.
    pub(super) last_parent: Cell<NodeId>,
    /// Whether the kernel may take it for dead: it was made for one call alone, or this kernel has removed the directory.
    pub is_private: Cell<bool>,
    /// Whether it was made for a file handle, and has yet to get a name.
    pub is_anonymous: Cell<bool>,
    /// Its file, if the kernel has gone on using it after removing its name.
    pub kept: RefCell<Option<Handle>>,
    /// The directories that had that name before it, and that the kernel may still be using under it.
    displaced: RefCell<Vec<Weak<Inode>>>,
    /// Of a directory, the replies that have given it under its present name. Each brings the dentry back there whenever
    /// its thread runs (`d_splice_alias`).
    pub finders: Receipts,
    /// How many of those there have been.
    pub times_found: Cell<u64>,
    /// Whether it is hidden because it could not be followed, and the directories below it that are too.
    pub is_hidden: Cell<bool>,
    pub hidden_below: RefCell<BTreeSet<u64>>,
    /// The replies that have named it, less those that the kernel has forgotten.
    lookups: Cell<u64>,
    /// What a successor will know of it.
    pub record: Option<InodeRecord>,
}

/// What only a directory's inode has.
#[derive(Default)]
struct Directory {
    gate: Gate,
    names: Names,
    absences: Absences,
}

/// What all the inodes of one file share.
pub struct File {
    pub id: FileId,
    /// By rank, so oldest first. A user decides how many there are.
    inodes: RefCell<BTreeMap<u64, Weak<Inode>>>,
    /// The replies that must take effect before the kernel is told anything newer about its size.
    pub receipts: Receipts,
    /// Held by whoever may change its size, or give the kernel a smaller one.
    pub resizing: tokio::sync::Mutex<()>,
    /// How many changes of its bytes or size have begun while it may have had dirty pages.
    pub changes_beside_stores: Cell<u64>,
    pub(super) pages: OnceCell<Box<Pages>>,
    /// False if none of its inodes has a timeout to expire.
    pub(super) may_have_timeout: Cell<bool>,
    /// Of a directory, what makes its movers wait for this node.
    pub presence: OnceCell<Option<Rc<Presence>>>,
}

impl Inode {
    /// A reply that names it. The dentry gets no timeout.
    pub fn entry(&self, attributes: (Attr, Timeout)) -> Entry {
        Entry::new(self.id, self.generation, attributes)
    }

    pub fn is_forgotten(&self) -> bool {
        self.lookups.get() == 0
    }

    pub fn parent(&self) -> Option<NodeId> {
        self.names.borrow().last().map(|(parent, _)| *parent)
    }

    pub fn name(&self) -> Option<Name> {
        self.names.borrow().last().cloned()
    }

    pub fn has_name(&self, name: &Name) -> bool {
        self.names.borrow().last() == Some(name)
    }

    fn directory(&self) -> &Directory {
        self.directory.as_ref().expect("it is a directory")
    }

    pub fn gate(&self) -> &Gate {
        &self.directory().gate
    }

    /// The trusted names in a directory.
    pub fn entries(&self) -> &Names {
        &self.directory().names
    }

    pub fn absences(&self) -> &Absences {
        &self.directory().absences
    }

    /// Whether it is a directory in which the kernel may trust a false name, or a false absence.
    pub fn has_doubted_names(&self) -> bool {
        self.directory.as_ref().is_some_and(|it| it.names.are_in_doubt() || it.absences.are_in_doubt())
    }

    pub fn last_parent(&self) -> NodeId {
        self.last_parent.get()
    }

    /// Whether the kernel would lose nothing by dropping it.
    pub(super) fn is_bare(&self) -> bool {
        !self.attributes.needs_expiry() && self.filled.is_empty() && self.opens.get() == 0
    }
}

impl File {
    pub fn inodes(&self) -> Vec<Rc<Inode>> {
        self.inodes.borrow().values().filter_map(Weak::upgrade).collect()
    }

    pub fn any_inode(&self, condition: impl Fn(&Inode) -> bool) -> bool {
        self.inodes.borrow().values().filter_map(Weak::upgrade).any(|inode| condition(&inode))
    }

    pub fn for_each_inode(&self, mut work: impl FnMut(&Inode)) {
        self.inodes.borrow().values().filter_map(Weak::upgrade).for_each(|inode| work(&inode));
    }

    /// Whether any of its inodes has a timeout to expire. A file that gets thousands of links is not searched for each.
    pub(super) fn needs_expiry(&self) -> bool {
        self.may_have_timeout.update(|may| may && self.any_inode(|inode| inode.attributes.needs_expiry()));
        self.may_have_timeout.get()
    }

    /// Notes that a call is about to change its bytes or its size.
    pub fn note_change(&self) {
        if self.is_mapped() && self.has_pages() {
            self.changes_beside_stores.update(|count| count + 1);
        }
    }

    pub fn has_aliases(&self) -> bool {
        self.aliases() > 1
    }

    pub(super) fn newest_ids(&self, count: usize) -> Vec<NodeId> {
        self.inodes.borrow().values().rev().filter_map(Weak::upgrade).take(count).map(|it| it.id).collect()
    }

    /// How many inodes it has.
    pub(super) fn aliases(&self) -> usize {
        self.inodes.borrow().len()
    }
}

/// So many of the inodes in one directory can be listed.
const FEW: usize = 16;

/// An inode in which others have names.
#[derive(Default)]
struct Parent {
    names: usize,
    /// Those of them that are directories.
    directories: BTreeSet<u64>,
    /// The first [`FEW`] of them all, less those that have gone.
    few: Vec<NodeId>,
    /// Its directory, once the kernel has forgotten it.
    was: Option<FileId>,
}

pub struct Inodes {
    by_id: FxHashMap<NodeId, Rc<Inode>>,
    /// Users choose the names, so this hash has a random key. Never walk it: a simulation would not repeat.
    by_name: HashMap<Name, Rc<Inode>>,
    files: FxHashMap<FileId, Rc<File>>,
    parents: FxHashMap<NodeId, Parent>,
    /// By directory, its forgotten inodes in which orphans have their names.
    lost_parents: FxHashMap<FileId, Vec<NodeId>>,
    /// By file, the anonymous inode that its next new name will get. Directories get theirs by being followed.
    anonymous: FxHashMap<FileId, NodeId>,
    pub ids: Ids,
    last_rank: u64,
    /// The last rank of those that an earlier process has given the kernel.
    last_restored: u64,
    tables: Option<Rc<Tables>>,
}

impl Inodes {
    pub fn new(root: FileId, handles: FileHandles) -> Self {
        let (by_id, by_name, files, parents, lost_parents, anonymous, tables) = Default::default();
        let ids = Ids::new(handles);
        let mut inodes = Self {
            by_id,
            by_name,
            files,
            parents,
            lost_parents,
            anonymous,
            ids,
            last_rank: 0,
            last_restored: 0,
            tables,
        };
        inodes.insert(NodeId::ROOT, root, Attributes::new(Attr::default()), None);
        inodes
    }

    pub(super) fn header(&self) -> Option<Header> {
        self.tables.as_ref().map(|tables| tables.header)
    }

    pub(super) fn tables(&self) -> Option<&Tables> {
        self.tables.as_deref()
    }

    /// Gives each further inode a record in `tables`.
    pub fn keep_in(&mut self, tables: Rc<Tables>) {
        self.tables = Some(tables);
    }

    /// All of them, oldest first.
    pub fn all(&self) -> Vec<Rc<Inode>> {
        let mut all = Vec::from_iter(self.by_id.values().cloned());
        all.sort_by_cached_key(|inode| inode.rank);
        all
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// The files whose pages a program can reach without a request.
    pub fn open_with_pages(&self) -> Vec<Rc<File>> {
        let is_exposed = |file: &&Rc<File>| file.has_pages() && file.any_inode(|inode| inode.opens.get() > 0);
        self.files.values().filter(is_exposed).cloned().collect()
    }

    pub fn get(&self, id: NodeId) -> Option<Rc<Inode>> {
        self.by_id.get(&id).cloned()
    }

    pub fn file(&self, id: FileId) -> Option<Rc<File>> {
        self.files.get(&id).cloned()
    }

    /// The inode that the kernel knows as `name`, if that is of `file`.
    pub fn find(&self, name: &Name, file: FileId) -> Option<Rc<Inode>> {
        let named = self.named(name, file).or_else(|| self.named(&self.orphans_name(name, file)?, file));
        named.or_else(|| planted(Bug::OneInodeForTwoNames).then(|| self.file(file)?.inodes().pop())?)
    }

    fn named(&self, name: &Name, file: FileId) -> Option<Rc<Inode>> {
        self.by_name.get(name).filter(|inode| inode.file.id == file).cloned()
    }

    /// What `name` was in a forgotten inode of its directory, if an orphan of `file` has that.
    fn orphans_name(&self, name: &Name, file: FileId) -> Option<Name> {
        let lost = self.lost_parents.get(&self.by_id.get(&name.0)?.file.id)?;
        lost.iter().map(|parent| (*parent, name.1.clone())).find(|old| self.named(old, file).is_some())
    }

    /// Gives `name` to the inode that [`Inodes::find`] finds, if that is an orphan.
    pub fn adopt(&mut self, name: &Name, file: FileId) -> Option<Rc<Inode>> {
        let old = self.orphans_name(name, file).filter(|_| self.named(name, file).is_none())?;
        let orphan = self.take_name(&old)?;
        self.displace(name.clone(), orphan.clone());
        Some(orphan)
    }

    /// Gives `name`, if it has no inode of `file` yet, to an anonymous one. So the name leads to the handle that is in use.
    pub fn name_anonymous(&mut self, name: &Name, file: FileId) {
        if self.anonymous.contains_key(&file)
            && self.find(name, file).is_none()
            && let Some(inode) = self.anonymous.remove(&file).and_then(|id| self.get(id))
        {
            self.displace(name.clone(), inode);
        }
    }

    /// The same for a FIFO or a socket that was restored. Its pipe or listener belongs to that very inode, of whose names a
    /// record keeps only one.
    pub fn name_restored(&mut self, name: &Name, file: FileId) {
        let is_endpoint = |inode: &Rc<Inode>| {
            inode.rank <= self.last_restored
                && matches!(inode.attributes.told().mode & libc::S_IFMT, libc::S_IFIFO | libc::S_IFSOCK)
                && !inode.is_private.get()
        };
        let oldest = |file: &Rc<File>| file.inodes.borrow().values().next()?.upgrade();
        if self.last_restored != 0
            && let Some(inode) = self.files.get(&file).and_then(oldest).filter(is_endpoint)
            && self.find(name, file).is_none()
        {
            self.displace(name.clone(), inode);
        }
    }

    /// Makes an inode for a reply, which is counted. It has no name yet.
    pub fn add(&mut self, file: FileId, attributes: Attributes) -> Rc<Inode> {
        let aliases = self.files.get(&file).map_or(0, |file| file.aliases());
        let id = self.ids.choose(file, aliases, |id| self.by_id.contains_key(&id));
        self.add_as(id, file, attributes)
    }

    /// The inode for a reply that gives `file` without a name, which is counted. `None` if the `wanted` id is not to be had.
    pub fn for_handle(
        &mut self,
        wanted: Option<NodeId>,
        file: FileId,
        attributes: Attributes,
    ) -> Option<Rc<Inode>> {
        if let Some(known) = wanted.and_then(|id| self.get(id)) {
            return Some(known).filter(|it| it.file.id == file).inspect(|it| self.repeat(it));
        }
        let inode = match wanted {
            Some(id) if self.tables.as_ref().is_some_and(|it| !self.ids.reclaim(it, id)) => return None,
            Some(id) => self.add_as(id, file, attributes),
            None => self.add(file, attributes),
        };
        inode.is_anonymous.set(true);
        if !file.is_directory() {
            self.anonymous.entry(file).or_insert(inode.id);
        }
        Some(inode)
    }

    fn add_as(&mut self, id: NodeId, file: FileId, attributes: Attributes) -> Rc<Inode> {
        let record = self.tables.as_ref().map(|tables| tables.add_inode(id, file, &attributes.told()));
        self.insert(id, file, attributes, record)
    }

    /// Makes an inode that an earlier process has given the kernel. It has no name yet.
    pub(super) fn restore(&mut self, record: InodeRecord, attributes: Attributes) -> Rc<Inode> {
        self.last_restored = self.last_rank + 1;
        self.insert(record.id(), record.file(), attributes, Some(record))
    }

    fn insert(
        &mut self,
        node: NodeId,
        id: FileId,
        attributes: Attributes,
        record: Option<InodeRecord>,
    ) -> Rc<Inode> {
        let new_file = || {
            let (inodes, receipts, resizing, changes_beside_stores, pages, may_have_timeout, presence) =
                Default::default();
            Rc::new(File {
                id,
                inodes,
                receipts,
                resizing,
                changes_beside_stores,
                pages,
                may_have_timeout,
                presence,
            })
        };
        self.last_rank += 1;
        // The orphans of the last inode with this id have their names in this one.
        if let Some(dir) = self.parents.get_mut(&node).and_then(|parent| parent.was.take()) {
            self.drop_lost_parent(dir, node);
        }
        let inode = Rc::new(Inode {
            id: node,
            generation: self.ids.generation(node, id),
            rank: self.last_rank,
            is_anonymous: Cell::default(),
            file: self.files.entry(id).or_insert_with(new_file).clone(),
            size: Size::new(attributes.told().size),
            attributes,
            filled: Filled::default(),
            trust: Trust::default(),
            directory: id.is_directory().then(Box::default),
            exposure: RefCell::default(),
            opens: Cell::default(),
            readers: Cell::default(),
            tail: RefCell::default(),
            writers: Cell::default(),
            live_writers: Cell::default(),
            executions: Cell::default(),
            reading: Reading::default(),
            names: RefCell::new(Vec::with_capacity(1)),
            last_parent: Cell::new(NodeId::ROOT),
            is_private: Cell::default(),
            kept: RefCell::default(),
            displaced: RefCell::default(),
            finders: Receipts::default(),
            times_found: Cell::default(),
            is_hidden: Cell::default(),
            hidden_below: RefCell::default(),
            lookups: Cell::new(record.map_or(1, InodeRecord::lookups)),
            record,
        });
        inode.file.inodes.borrow_mut().insert(inode.rank, Rc::downgrade(&inode));
        self.by_id.insert(inode.id, inode.clone());
        inode
    }

    /// Counts another reply that names `inode`.
    pub fn repeat(&self, inode: &Inode) {
        assert!(!inode.is_forgotten(), "the kernel would get an inode that requests cannot find");
        inode.lookups.update(|lookups| lookups + 1);
        inode.record.inspect(|record| record.set_lookups(inode.lookups.get()));
    }

    pub fn give_name(&mut self, name: Name, inode: Rc<Inode>) {
        self.take_name(&name);
        inode.is_anonymous.set(false);
        inode.last_parent.set(name.0);
        inode.record.inspect(|record| record.set_name(name.0, &name.1));
        inode.names.borrow_mut().push(name.clone());
        let parent = self.parents.entry(name.0).or_default();
        parent.names += 1;
        parent.few.extend((parent.few.len() < FEW).then_some(inode.id));
        parent.directories.extend(inode.file.id.is_directory().then_some(inode.id.0));
        self.by_name.insert(name, inode);
    }

    /// Gives `name` to `inode` because a lookup has found it there. A call under way may have found another.
    pub fn displace(&mut self, name: Name, inode: Rc<Inode>) {
        inode.displaced.replace(self.directories_called(&name).iter().map(Rc::downgrade).collect());
        // If each kept its list, the directories that a user holds open would take memory by their square.
        self.by_name.get(&name).inspect(|last| drop(last.displaced.take()));
        self.give_name(name, inode);
    }

    /// The inode that has `name`.
    pub fn called(&self, name: &Name) -> Option<&Rc<Inode>> {
        self.by_name.get(name)
    }

    /// The directories that have their names in `parent`.
    pub fn directories_in(&self, parent: NodeId) -> Vec<Rc<Inode>> {
        let ids = self.parents.get(&parent).into_iter().flat_map(|parent| &parent.directories);
        ids.filter_map(|id| self.get(NodeId(*id))).collect()
    }

    /// The inodes that have their names in `parent`, unless there have been many.
    pub(super) fn few_in(&self, parent: NodeId) -> Option<Vec<Rc<Inode>>> {
        let Some(parent) = self.parents.get(&parent) else { return Some(Vec::new()) };
        (parent.few.len() == parent.names).then(|| parent.few.iter().filter_map(|id| self.get(*id)).collect())
    }

    /// `name`, and the names of the directories above it.
    pub fn way_to(&self, name: &Name) -> impl Iterator<Item = Name> {
        let above = |(parent, _): &Name| self.get(*parent)?.name();
        std::iter::successors(Some(name.clone()), above).take(libc::PATH_MAX as usize)
    }

    /// The directories that a call under way may have found under `name`, if its thread is not known.
    pub fn directories_called(&self, name: &Name) -> Vec<Rc<Inode>> {
        let Some(inode) = self.by_name.get(name) else { return Vec::new() };
        let displaced = inode.displaced.borrow();
        let all = displaced.iter().filter_map(Weak::upgrade).chain([inode.clone()]);
        all.filter(|inode| inode.file.id.is_directory()).collect()
    }

    pub fn take_name(&mut self, name: &Name) -> Option<Rc<Inode>> {
        let inode = self.unlist(name)?;
        inode.names.borrow_mut().retain(|other| other != name);
        inode.record.filter(|_| inode.names.borrow().is_empty()).inspect(|record| record.clear_name());
        Some(inode)
    }

    /// Takes `name` out of the tables, and a parent with its last name.
    fn unlist(&mut self, name: &Name) -> Option<Rc<Inode>> {
        let inode = self.by_name.remove(name)?;
        let parent = self.parents.get_mut(&name.0).expect("every name is counted");
        parent.names -= 1;
        parent.few.retain(|id| *id != inode.id);
        parent.directories.remove(&inode.id.0);
        if parent.names == 0
            && let Some(Parent { was: Some(dir), .. }) = self.parents.remove(&name.0)
        {
            self.drop_lost_parent(dir, name.0);
        }
        Some(inode)
    }

    fn drop_lost_parent(&mut self, dir: FileId, parent: NodeId) {
        let lost = self.lost_parents.entry(dir).or_default();
        lost.retain(|other| *other != parent);
        if lost.is_empty() {
            self.lost_parents.remove(&dir);
        }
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
    pub(super) fn forget(&mut self, id: NodeId, lookups: u64) -> Option<Rc<Inode>> {
        self.tables.iter().for_each(|tables| self.ids.forget_disowned(tables, id, lookups));
        let inode = self.get(id).filter(|_| id != NodeId::ROOT)?;
        inode.lookups.update(|count| count.saturating_sub(lookups));
        if !inode.is_forgotten() {
            inode.record.inspect(|record| record.set_lookups(inode.lookups.get()));
            return None;
        }
        match self.tables.as_ref().zip(inode.record) {
            Some((_, record)) if record.is_disowned() => self.ids.disown(record),
            Some((tables, record)) => tables.remove_inode(record),
            None => {}
        }
        if inode.is_anonymous.get() && self.anonymous.get(&inode.file.id) == Some(&id) {
            self.anonymous.remove(&inode.file.id);
        }
        for name in inode.names.borrow().iter() {
            self.unlist(name);
        }
        if let Some(parent) = self.parents.get_mut(&id) {
            parent.was = Some(inode.file.id);
            self.lost_parents.entry(inode.file.id).or_default().push(id);
        }
        let mut aliases = inode.file.inodes.borrow_mut();
        aliases.remove(&inode.rank);
        if aliases.is_empty() {
            self.files.remove(&inode.file.id);
        }
        drop(aliases);
        self.by_id.remove(&id);
        self.ids.retire(&inode);
        Some(inode)
    }

    /// The names last used on the way from the root to `file`.
    pub fn path(&self, file: FileId) -> Option<Vec<u8>> {
        let (mut inode, mut path) = (self.file(file)?.inodes().pop()?, Vec::new());
        while inode.id != NodeId::ROOT && path.len() < libc::PATH_MAX as usize {
            let (parent, name) = inode.names.borrow().last()?.clone();
            path = [b"/", &name[..], &path].concat();
            inode = self.get(parent)?;
        }
        (inode.id == NodeId::ROOT).then(|| if path.is_empty() { b"/".to_vec() } else { path })
    }
}
