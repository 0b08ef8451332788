//! Who may use a hot directory, known without asking its holder.
//!
//! The kernel checks a directory's permissions some nine times for each file published in it. They
//! hardly ever change, so they have a lock of their own, [`Lock::Access`], which the askers keep while
//! the directory's own lock is elsewhere. Whoever changes them, or frees the directory, takes it first.
//! What a holder says of them is used only if that lock has been here since before the question, even for a
//! single answer: the kernel can act on an old one late, or miss the one that follows, unless a recall comes
//! between the two.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use allmend_format::{BlockAddr, FileId};
use allmend_locks::{Guard, Mode};
use rustc_hash::FxHashMap;

use crate::inode::Exclusive;
use crate::{Attr, Fs, Lock, Result};

/// The access locks that are here. Each is named for a block, and covers every directory that has had it: a
/// slow caller may still ask about one that is gone.
#[derive(Default)]
pub(crate) struct Accesses(RefCell<FxHashMap<BlockAddr, Vec<Rc<Access>>>>);

/// What a directory's holders have said since its access lock came.
pub(crate) struct Access {
    dir: FileId,
    attr: Cell<Option<Attr>>,
    pub acl: OnceCell<Option<Vec<u8>>>,
}

impl Accesses {
    /// Where to note what a holder is about to be asked. Once the lock has gone, nobody looks there again.
    pub fn get(&self, dir: FileId) -> Option<Rc<Access>> {
        self.0.borrow().get(&dir.block())?.iter().find(|access| access.dir == dir).cloned()
    }

    /// Notes what a holder has said, given the `access` from before it was asked. False if that has gone.
    pub fn heard(&self, access: Option<Rc<Access>>, attr: Attr) -> bool {
        let kept = access.zip(self.get(attr.file)).filter(|(before, now)| Rc::ptr_eq(before, now));
        kept.map(|(access, _)| access.attr.set(Some(Attr { is_outline: true, ..attr }))).is_some()
    }

    /// Returns the directories of which anything was known.
    pub fn forget(&self, inode: BlockAddr) -> Vec<FileId> {
        let forgotten = self.0.borrow_mut().remove(&inode).unwrap_or_default();
        forgotten.iter().filter_map(|access| Some(access.attr.get()?.file)).collect()
    }

    fn make_room(&self, dir: FileId) {
        if self.get(dir).is_none() {
            let access = Access { dir, attr: Cell::default(), acl: OnceCell::new() };
            self.0.borrow_mut().entry(dir.block()).or_default().push(Rc::new(access));
        }
    }
}

impl Fs {
    /// Attributes that are good [only for permission checks](Attr::is_outline), if `dir` has a holder
    /// elsewhere and this node knows them all the same.
    pub fn outline(&self, dir: FileId) -> Option<Attr> {
        self.current_access(dir)?.attr.get()
    }

    pub(crate) fn current_access(&self, dir: FileId) -> Option<Rc<Access>> {
        let access = self.directories.accesses.get(dir).filter(|access| access.attr.get().is_some())?;
        let is_held = self.directories.holders.has(dir) && self.locks.holds(Lock::File(dir).key()).is_none();
        let _guard = self.locks.lock_cached(Lock::Access(dir.block()).key(), Mode::Shared)?;
        is_held.then_some(access)
    }

    /// Keeps the permissions of `dir` from changing, and makes room for what its holder says of them.
    pub(crate) async fn shared_access(&self, dir: FileId) -> Result<Guard> {
        let guard = self.locks.lock(Lock::Access(dir.block()).key(), Mode::Shared).await?;
        self.directories.accesses.make_room(dir);
        Ok(guard)
    }

    /// Whether another node may remember the permissions of `file`. A no stands only under the file's lock.
    pub(crate) fn may_be_outlined(&self, file: FileId) -> bool {
        // Whoever unpacks an archive sets the mode of every directory that it has just made.
        file.is_directory() && !self.inodes.borrow().get(&file).is_some_and(|inode| inode.is_private.get())
    }

    /// Locks `file` for a change of its owner, group, mode or access ACL.
    pub(crate) async fn exclusive_access(&self, file: FileId) -> Result<(Exclusive, Option<Guard>)> {
        if !self.may_be_outlined(file) {
            let locked = self.exclusive(file).await?;
            if !self.may_be_outlined(file) {
                return Ok((locked, None));
            }
        }
        let access = self.locks.lock(Lock::Access(file.block()).key(), Mode::Exclusive).await?;
        self.directories.accesses.forget(file.block());
        Ok((self.exclusive(file).await?, Some(access)))
    }
}

#[cfg(test)]
mod tests {
    use allmend_format::{NodeId, Slot, inode};
    use zerocopy::FromZeros;

    use super::*;
    use crate::inode::fleeting_attr;

    #[test]
    fn directories_that_share_a_block_share_no_permissions_and_are_all_recalled() {
        let (accesses, block) = (Accesses::default(), BlockAddr(99));
        let [old, new] =
            [1, 3].map(|serial| FileId::new(block, NodeId { slot: Slot(0), generation: 1 }, serial));
        let mut fields = inode::Inode::new_zeroed();
        fields.mode = libc::S_IFDIR.into();
        accesses.make_room(new);
        assert!(accesses.heard(accesses.get(new), fleeting_attr(new, &fields)));
        accesses.make_room(old);
        assert!(accesses.get(old).is_some_and(|access| access.attr.get().is_none()));
        assert_eq!(accesses.forget(block), [new]);
    }
}
