//! Who may use a hot directory, known without asking its holder.
//!
//! The kernel checks a directory's permissions some nine times for each file published in it. They
//! hardly ever change, so they have a lock of their own, [`Lock::Access`], which the askers keep while
//! the directory's own lock is elsewhere. Whoever changes them takes it first. What a holder says of them
//! is used only if that lock has been here since before the question, even for a single answer: the kernel
//! can act on an old one late, or miss the one that follows, unless a recall comes between the two.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use allmend_format::{BlockAddr, FileId};
use allmend_locks::{Guard, Mode};
use rustc_hash::FxHashMap;

use crate::inode::Exclusive;
use crate::{Attr, Fs, Lock, Result};

/// The access locks that are here.
#[derive(Default)]
pub(crate) struct Accesses(RefCell<FxHashMap<BlockAddr, Rc<Access>>>);

/// What a directory's holders have said since its access lock came.
#[derive(Default)]
pub(crate) struct Access {
    attr: Cell<Option<Attr>>,
    pub acl: OnceCell<Option<Vec<u8>>>,
}

impl Accesses {
    /// Where to note what a holder is about to be asked. Once the lock has gone, nobody looks there again.
    pub fn get(&self, dir: FileId) -> Option<Rc<Access>> {
        let access = self.0.borrow().get(&dir.block())?.clone();
        access.attr.get().is_none_or(|attr| attr.file == dir).then_some(access)
    }

    /// Notes what a holder has said, given the `access` from before it was asked. False if that has gone.
    pub fn heard(&self, access: Option<Rc<Access>>, attr: Attr) -> bool {
        let kept = access.zip(self.get(attr.file)).filter(|(before, now)| Rc::ptr_eq(before, now));
        kept.map(|(access, _)| access.attr.set(Some(Attr { is_outline: true, ..attr }))).is_some()
    }

    /// Returns the directory, if anything was known of it.
    pub fn forget(&self, inode: BlockAddr) -> Option<FileId> {
        Some(self.0.borrow_mut().remove(&inode)?.attr.get()?.file)
    }
}

impl Fs {
    /// Attributes that are good [only for permission checks](Attr::is_outline), if `dir` has a holder
    /// elsewhere and this node knows them all the same.
    pub fn outline(&self, dir: FileId) -> Option<Attr> {
        self.current_access(dir)?.attr.get()
    }

    pub(crate) fn current_access(&self, dir: FileId) -> Option<Rc<Access>> {
        let access = self.accesses.get(dir).filter(|access| access.attr.get().is_some())?;
        let is_held = self.holders.has(dir) && self.locks.holds(Lock::File(dir).key()).is_none();
        let _guard = self.locks.lock_cached(Lock::Access(dir.block()).key(), Mode::Shared)?;
        is_held.then_some(access)
    }

    /// Keeps the permissions of `dir` from changing, and makes room for what its holder says of them.
    pub(crate) async fn shared_access(&self, dir: FileId) -> Result<Guard> {
        let guard = self.locks.lock(Lock::Access(dir.block()).key(), Mode::Shared).await?;
        if self.accesses.get(dir).is_none() {
            self.accesses.0.borrow_mut().insert(dir.block(), Rc::default());
        }
        Ok(guard)
    }

    /// Locks `file` for a change of its owner, group, mode or access ACL.
    pub(crate) async fn exclusive_access(&self, file: FileId) -> Result<(Exclusive, Option<Guard>)> {
        if !file.is_directory() {
            return Ok((self.exclusive(file).await?, None));
        }
        // Whoever unpacks an archive sets the mode of every directory that it has just made.
        if self.inodes.borrow().get(&file).is_some_and(|inode| inode.is_private.get()) {
            let locked = self.exclusive(file).await?;
            if locked.is_private.get() {
                return Ok((locked, None));
            }
        }
        let access = self.locks.lock(Lock::Access(file.block()).key(), Mode::Exclusive).await?;
        self.accesses.forget(file.block());
        Ok((self.exclusive(file).await?, Some(access)))
    }
}
