//! Who may use a hot directory, known without asking its holder.
//!
//! The kernel checks a directory's permissions some nine times for each file published in it. They
//! hardly ever change, so they have a lock of their own, [`Lock::Access`], which the askers keep while
//! the directory's own lock is elsewhere. What a holder said of them is remembered only if that lock
//! was here from before the question, and whoever changes them takes it first.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use allmend_env as env;
use allmend_format::{BlockAddr, FileId};
use allmend_locks::{Guard, Mode};
use rustc_hash::FxHashMap;

use crate::inode::Exclusive;
use crate::{Attr, Fs, Lock, Result};

/// The access locks that are here, or on their way.
#[derive(Default)]
pub(crate) struct Accesses(RefCell<FxHashMap<BlockAddr, Option<Rc<Access>>>>);

/// What a directory's holders have said since its access lock came.
#[derive(Default)]
pub(crate) struct Access {
    attr: Cell<Option<Attr>>,
    pub acl: OnceCell<Option<Vec<u8>>>,
}

impl Accesses {
    /// Where to note what a holder is about to be asked. Once the lock has gone, nobody looks there again.
    pub fn get(&self, dir: FileId) -> Option<Rc<Access>> {
        let access = self.0.borrow().get(&dir.block())?.clone()?;
        access.attr.get().is_none_or(|attr| attr.file == dir).then_some(access)
    }

    /// Returns the directory, if anything was known of it.
    pub fn forget(&self, inode: BlockAddr) -> Option<FileId> {
        Some(self.0.borrow_mut().remove(&inode)??.attr.get()?.file)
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

    /// Notes what a holder has said, given the `access` that there was before it was asked.
    pub(crate) fn heard_from_holder(&self, access: Option<Rc<Access>>, attr: Attr) {
        match access {
            Some(access) => access.attr.set(Some(Attr { is_outline: true, ..attr })),
            None => {
                if !matches!(self.accesses.0.borrow_mut().insert(attr.file.block(), None), Some(None)) {
                    env::spawn(self.strong().fetch_access_lock(attr.file.block()));
                }
            }
        }
    }

    async fn fetch_access_lock(self: Rc<Self>, inode: BlockAddr) {
        let Some(_turn) = self.background_turn() else { return };
        match self.locks.try_lock(Lock::Access(inode).key(), Mode::Shared).await {
            Ok(Some(_guard)) => _ = self.accesses.0.borrow_mut().insert(inode, Some(Rc::default())),
            _ => _ = self.accesses.forget(inode),
        }
    }

    /// Locks `file` for a change of its owner, group, mode or access ACL.
    pub(crate) async fn exclusive_access(&self, file: FileId) -> Result<(Exclusive, Option<Guard>)> {
        if !Lock::is_directory(file) {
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
