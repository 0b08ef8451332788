//! The cache of names (`fs/dcache.c`).
//!
//! A dentry is *hashed* while lookups can find it. One that is in use outlives that, with its parent and its inode.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use crate::inode::Inode;
use crate::kernel::Expiry;
use crate::wait::WaitQueue;

/// The parent's number, and the name.
type Key = (u64, String);

pub struct Dentry {
    number: u64,
    place: RefCell<Option<(Rc<Dentry>, String)>>,
    inode: RefCell<Option<Rc<Inode>>>,
    pub expiry: Cell<Expiry>,
    pub epoch: Cell<u64>,
}

impl Dentry {
    /// `None` if it is negative.
    pub fn inode(&self) -> Option<Rc<Inode>> {
        self.inode.borrow().clone()
    }

    pub fn positive(&self) -> Rc<Inode> {
        self.inode().expect("a dentry that is in use stays positive")
    }

    pub fn parent(&self) -> Option<Rc<Self>> {
        self.place.borrow().as_ref().map(|(parent, _)| parent.clone())
    }

    /// `d_ancestor`: the child of `ancestor` that this is, or lies below.
    pub fn branch_of(self: &Rc<Self>, ancestor: &Self) -> Option<Rc<Self>> {
        std::iter::successors(Some(self.clone()), |dentry| dentry.parent())
            .find(|dentry| dentry.parent().is_some_and(|parent| parent.number == ancestor.number))
    }

    fn key(&self) -> Option<Key> {
        self.place.borrow().as_ref().map(|(parent, name)| (parent.number, name.clone()))
    }
}

#[derive(Default)]
pub struct Dcache {
    hashed: RefCell<BTreeMap<Key, Rc<Dentry>>>,
    /// The dentries of each inode, by `nodeid`, the latest last. A directory has only one.
    aliases: RefCell<BTreeMap<u64, Vec<Weak<Dentry>>>>,
    in_lookup: RefCell<BTreeSet<Key>>,
    lookups_done: WaitQueue,
    last_number: Cell<u64>,
    /// Dentries of earlier epochs are invalid.
    pub epoch: Cell<u64>,
}

/// The right to look a name up, for which other threads wait.
pub struct InLookup<'a>(&'a Dcache, Key);

impl Drop for InLookup<'_> {
    fn drop(&mut self) {
        self.0.in_lookup.borrow_mut().remove(&self.1);
        self.0.lookups_done.wake_all();
    }
}

impl Dcache {
    pub fn root(&self, inode: Rc<Inode>) -> Rc<Dentry> {
        let root = self.allocate(None);
        self.instantiate(&root, inode);
        root
    }

    /// `d_lookup`.
    pub fn get(&self, parent: &Dentry, name: &str) -> Option<Rc<Dentry>> {
        self.hashed.borrow().get(&(parent.number, name.into())).cloned()
    }

    /// `d_alloc_parallel`: the dentry, once nobody else is looking its name up; or else the right to.
    pub async fn get_or_claim(&self, parent: &Dentry, name: &str) -> Result<Rc<Dentry>, InLookup<'_>> {
        let key = (parent.number, name.to_owned());
        self.lookups_done.until(|| !self.in_lookup.borrow().contains(&key)).await;
        self.get(parent, name).ok_or_else(|| {
            self.in_lookup.borrow_mut().insert(key.clone());
            InLookup(self, key)
        })
    }

    /// Adds a negative dentry.
    pub fn add(&self, parent: &Rc<Dentry>, name: &str) -> Rc<Dentry> {
        let dentry = self.allocate(Some((parent.clone(), name.into())));
        self.hash(&dentry);
        dentry
    }

    fn allocate(&self, place: Option<(Rc<Dentry>, String)>) -> Rc<Dentry> {
        self.last_number.update(|number| number + 1);
        let (number, place, epoch) = (self.last_number.get(), RefCell::new(place), self.epoch.clone());
        Rc::new(Dentry { number, place, inode: RefCell::new(None), expiry: Cell::default(), epoch })
    }

    /// `d_instantiate`.
    pub fn instantiate(&self, dentry: &Rc<Dentry>, inode: Rc<Inode>) {
        let mut aliases = self.aliases.borrow_mut();
        let aliases = aliases.entry(inode.nodeid).or_default();
        aliases.retain(|alias| alias.strong_count() > 0);
        aliases.push(Rc::downgrade(dentry));
        dentry.inode.replace(Some(inode));
    }

    /// `d_find_any_alias`.
    pub fn any_alias_of(&self, inode: &Inode) -> Option<Rc<Dentry>> {
        let is_its = |alias: &Rc<Dentry>| alias.inode().is_some_and(|it| it.nodeid == inode.nodeid);
        self.aliases.borrow().get(&inode.nodeid)?.iter().rev().filter_map(Weak::upgrade).find(is_its)
    }

    /// The same, but only of a directory.
    pub fn alias_of(&self, directory: &Inode) -> Option<Rc<Dentry>> {
        self.any_alias_of(directory).filter(|_| directory.is_directory())
    }

    pub fn is_hashed(&self, dentry: &Rc<Dentry>) -> bool {
        dentry.key().is_none_or(|key| self.hashed.borrow().get(&key).is_some_and(|it| Rc::ptr_eq(it, dentry)))
    }

    fn hash(&self, dentry: &Rc<Dentry>) {
        let replaced = self.hashed.borrow_mut().insert(dentry.key().expect("it has a name"), dentry.clone());
        drop(replaced);
    }

    /// `d_drop`.
    pub fn unhash(&self, dentry: &Rc<Dentry>) {
        if let Some(key) = dentry.key().filter(|_| self.is_hashed(dentry)) {
            self.hashed.borrow_mut().remove(&key);
        }
    }

    /// `d_invalidate`.
    pub fn invalidate(&self, dentry: &Rc<Dentry>) {
        if self.is_hashed(dentry) {
            self.unhash(dentry);
            self.prune_below(dentry);
        }
    }

    /// `d_delete`: the dentry turns negative if only the caller uses it, and is unhashed otherwise.
    pub fn delete(&self, dentry: &Rc<Dentry>) {
        if Rc::strong_count(dentry) == 1 + usize::from(self.is_hashed(dentry)) {
            dentry.inode.take();
        } else {
            self.unhash(dentry);
        }
    }

    /// `d_move`. The dentry is hashed afterwards, whether or not it was before.
    pub fn move_to(&self, dentry: &Rc<Dentry>, parent: &Rc<Dentry>, name: &str) {
        self.unhash(dentry);
        dentry.place.replace(Some((parent.clone(), name.into())));
        self.hash(dentry);
    }

    /// `shrink_dcache_parent`.
    pub fn prune_below(&self, top: &Dentry) {
        self.prune(|dentry| dentry.branch_of(top).is_some());
    }

    /// `d_prune_aliases`, which also drops the ancestors that it leaves unused.
    pub fn prune_aliases(&self, nodeid: u64) {
        let mut parents = BTreeSet::new();
        self.prune(|dentry| {
            let is_chosen =
                parents.contains(&dentry.number) || dentry.inode().is_some_and(|it| it.nodeid == nodeid);
            parents.extend(dentry.parent().filter(|_| is_chosen).map(|parent| parent.number));
            is_chosen
        });
    }

    /// Drops the unused dentries that are chosen, and then those that only they were using.
    pub fn prune(&self, mut is_chosen: impl FnMut(&Rc<Dentry>) -> bool) {
        let mut spared = BTreeSet::new();
        loop {
            let mut hashed = self.hashed.borrow_mut();
            let dropped = Vec::from_iter(hashed.extract_if(.., |_, dentry| {
                Rc::strong_count(dentry) == 1
                    && !spared.contains(&dentry.number)
                    && (is_chosen(dentry) || !spared.insert(dentry.number))
            }));
            if dropped.is_empty() {
                return;
            }
        }
    }
}
