//! The files that the kernel knows, and what it has been told about each.
//!
//! A file has one [`Inode`] number for as long as the kernel remembers it, and numbers are never
//! reused, so a request can never reach a file that took a deleted one's block.

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::rc::Rc;

use allmend_env::{Instant, now};
use allmend_format::FileId;
use allmend_format::inode::{FileKind, Time};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::listing::Listing;
use super::names::Names;
use super::naming::{Named, Naming};
use super::pages::LockedPages;
use super::size::Size;
use super::write_back::WriteBack;
use crate::kernel::abi::Inode;

pub struct Node {
    pub inode: Inode,
    pub file: FileId,
    /// A second inode for a file. No recall reaches it, so it is granted nothing.
    pub is_stand_in: bool,
    naming: RefCell<Naming>,
    pub size: Size,
    /// As last told, or `None` while the kernel has only seen made-up attributes.
    pub access: Cell<Option<Access>>,

    /// How many replies have made attributes up, or repeated old ones.
    pub guesses: Cell<u32>,
    /// The times of the last change to its contents and to its inode, as last told, for a guess to repeat.
    pub times: Cell<[Time; 2]>,
    /// Until when the kernel may hold a guess. `Instant::MAX` until it has been told better.
    pub guessed_until: Cell<Instant>,
    /// How many callers are waiting for its attributes who could not be sent back if a guess crossed them.
    insisters: Cell<u32>,
    pub open_count: Cell<u32>,
    pub writer_count: Cell<u32>,
    /// Whether attributes have been given any validity since they were last expired.
    pub attributes_live: Cell<bool>,
    /// Whether a directory's have been told since then, with or without validity.
    pub attributes_told: Cell<bool>,
    /// When a write to it last ended, or its size was raised.
    pub crossed: Cell<Option<Instant>>,
    /// Whether the kernel may have ACLs that no recall would expire. Only `GETATTR` clears them.
    pub acl_unguarded: Cell<bool>,
    /// Whether any page may have been filled since they were last dropped.
    pub pages_live: Cell<bool>,
    /// The replies that have named this file, less those that the kernel has forgotten.
    lookups: Cell<u64>,
    directory: Option<Box<Directory>>,
    contents: OnceCell<Box<Contents>>,
}

/// What the kernel checks permissions against.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Access {
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
}

#[derive(Default)]
pub struct Directory {
    names: RefCell<Names>,
    pub listing: Listing,
    pub awaits_sweep: Cell<bool>,
    /// When it last may have been changed by another node.
    pub recalled: Cell<Option<Instant>>,
    /// When a name that the kernel had cached here last turned out false.
    pub misled: Cell<Option<Instant>>,
    /// How often the kernel may have moved the entry of another subdirectory than the one that was renamed.
    shuffles: Cell<u32>,
}

/// Kept only for files that have used the page cache.
#[derive(Default)]
pub struct Contents {
    pub locked: LockedPages,
    pub write_back: WriteBack,
}

impl Node {
    pub fn directory(&self) -> Option<&Directory> {
        self.directory.as_deref()
    }

    pub fn contents(&self) -> &Contents {
        self.contents.get_or_init(Box::default)
    }

    pub fn contents_if_used(&self) -> Option<&Contents> {
        self.contents.get().map(Box::as_ref)
    }

    pub fn naming(&self) -> RefMut<'_, Naming> {
        self.naming.borrow_mut()
    }

    /// What it is called as `name` in `parent`.
    pub fn name(&self, parent: &Node, name: &Bytes) -> Named {
        let shuffles = self.directory().and(parent.directory()).map_or(0, |parent| parent.shuffles.get());
        Named { parent: parent.inode, name: name.clone(), shuffles }
    }

    /// Whether it is a directory whose one entry the kernel has yet to be seen to move.
    pub fn is_moving(&self) -> bool {
        self.directory().is_some() && self.naming().has_others()
    }

    /// The kernel is being told that this is `name` in `parent`.
    pub fn note_name(&self, parent: &Node, name: &Bytes) {
        self.naming().told(self.name(parent, name));
    }

    /// Whether the kernel may discard the attributes in the reply to a request that `arrived` then.
    pub fn was_crossed(&self, arrived: Instant) -> bool {
        self.crossed.get().is_some_and(|crossed| arrived < crossed + super::IN_TRANSIT_MAX)
    }

    /// Runs `wait`, during which no lookup may answer with a guess.
    pub async fn insisting<T>(&self, wait: impl Future<Output = T>) -> T {
        self.insisters.update(|count| count + 1);
        let outcome = wait.await;
        self.insisters.update(|count| count - 1);
        outcome
    }

    pub fn is_insisted_on(&self) -> bool {
        self.insisters.get() > 0
    }

    pub fn is_forgotten(&self) -> bool {
        self.lookups.get() == 0
    }

    /// Whether the kernel takes the file to have any of these permission bits.
    pub fn has_permission_bits(&self, bits: u32) -> bool {
        self.access.get().is_some_and(|access| access.permissions & bits != 0)
    }
}

impl Directory {
    pub fn is_quiet(&self) -> bool {
        self.was_quiet_at(now())
    }

    /// Whether no other node has changed it from shortly before `time` on.
    pub fn was_quiet_at(&self, time: Instant) -> bool {
        self.recalled.get().is_none_or(|recalled| recalled + super::QUIET_MIN <= time)
    }

    /// A subdirectory has been renamed, and another node may have put another in its place after the lookup.
    pub fn shuffle(&self) {
        self.misled.set(Some(now()));
        self.shuffles.update(|shuffles| shuffles.wrapping_add(1));
    }

    pub fn names(&self) -> RefMut<'_, Names> {
        self.names.borrow_mut()
    }
}

#[derive(Default)]
pub struct Nodes {
    by_inode: FxHashMap<Inode, Rc<Node>>,
    by_file: FxHashMap<FileId, Rc<Node>>,
    last_inode: u64,
}

impl Nodes {
    pub fn new(root: FileId) -> Self {
        let mut nodes = Self::default();
        assert_eq!(nodes.introduce(root, FileKind::Directory, 0).inode, Inode::ROOT);
        nodes
    }

    pub fn len(&self) -> usize {
        self.by_inode.len()
    }

    pub fn get(&self, inode: Inode) -> Option<Rc<Node>> {
        self.by_inode.get(&inode).cloned()
    }

    pub fn find(&self, file: FileId) -> Option<Rc<Node>> {
        self.by_file.get(&file).cloned()
    }

    /// The names last used on the way from the root to `file`. Being old, they may go in a circle.
    pub fn path(&self, file: FileId) -> Option<Vec<u8>> {
        let (mut node, mut path) = (self.find(file)?, Vec::new());
        while node.inode != Inode::ROOT && path.len() < libc::PATH_MAX as usize {
            let Named { parent, name, .. } = node.naming().latest()?.clone();
            path = [b"/", &name[..], &path].concat();
            node = self.get(parent)?;
        }
        (node.inode == Inode::ROOT).then(|| if path.is_empty() { b"/".to_vec() } else { path })
    }

    /// Counts a reply that names `file`.
    pub fn introduce(&mut self, file: FileId, kind: FileKind, size: u64) -> Rc<Node> {
        if let Some(node) = self.find(file) {
            node.lookups.update(|lookups| lookups + 1);
            return node;
        }
        let node = self.add(file, kind, size, false);
        self.by_file.insert(file, node.clone());
        node
    }

    pub fn introduce_stand_in(&mut self, file: FileId, kind: FileKind, size: u64) -> Rc<Node> {
        self.add(file, kind, size, true)
    }

    fn add(&mut self, file: FileId, kind: FileKind, size: u64, is_stand_in: bool) -> Rc<Node> {
        self.last_inode += 1;
        let node = Rc::new(Node {
            inode: Inode(self.last_inode),
            file,
            is_stand_in,
            naming: RefCell::default(),
            size: Size::new(size),
            access: Cell::default(),

            guesses: Cell::default(),
            times: Cell::default(),
            guessed_until: Cell::new(Instant::ZERO),
            insisters: Cell::default(),
            open_count: Cell::default(),
            writer_count: Cell::default(),
            attributes_live: Cell::default(),
            attributes_told: Cell::default(),
            crossed: Cell::default(),
            acl_unguarded: Cell::default(),
            pages_live: Cell::default(),
            lookups: Cell::new(1),
            directory: (kind == FileKind::Directory).then(Box::default),
            contents: OnceCell::new(),
        });
        self.by_inode.insert(node.inode, node.clone());
        node
    }

    /// Returns the node if that was the last that the kernel knew of it.
    pub fn forget(&mut self, inode: Inode, lookups: u64) -> Option<Rc<Node>> {
        let node = self.by_inode.get(&inode).filter(|_| inode != Inode::ROOT)?;
        node.lookups.update(|count| count.saturating_sub(lookups));
        if !node.is_forgotten() {
            return None;
        }
        if !node.is_stand_in {
            self.by_file.remove(&node.file);
        }
        self.by_inode.remove(&inode)
    }
}
