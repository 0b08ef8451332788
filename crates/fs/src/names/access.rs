//! Who may use a hot directory, known without asking its holder.
//!
//! Every call in a directory begins with a check of its permissions. They hardly ever change, so they have a
//! lock of their own, [`Lock::Access`], which the askers keep while the directory's own lock is elsewhere.
//! Whoever changes them, or frees the directory, takes it first. What a holder says of them is remembered only
//! if that lock has been here since before the question.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use allmend_cluster::Channel;
use allmend_format::{BlockAddr, FileId};
use allmend_locks::{Guard, Mode};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::holder::Question;
use crate::inode::{Exclusive, Shared};
use crate::{Fs, Lock, Permissions, Result, peers};

/// The access locks that are here. Each is named for a block, and covers every directory that has had it: a
/// slow caller may still ask about one that is gone.
#[derive(Default)]
pub(crate) struct Accesses(RefCell<FxHashMap<BlockAddr, FxHashMap<FileId, Remembered>>>);

/// What a directory's holders have said since its access lock came.
type Remembered = Rc<OnceCell<Permissions>>;

impl Accesses {
    /// Where to note what a holder is about to be asked. Once the lock has gone, nobody looks there again.
    fn get(&self, dir: FileId) -> Option<Remembered> {
        self.0.borrow().get(&dir.block())?.get(&dir).cloned()
    }

    pub fn forget(&self, inode: BlockAddr) {
        self.0.borrow_mut().remove(&inode);
    }

    fn make_room(&self, dir: FileId) {
        self.0.borrow_mut().entry(dir.block()).or_default().entry(dir).or_default();
    }
}

/// Asks a directory's holder for the directory's permissions.
#[derive(Serialize, Deserialize)]
pub(super) struct GetPermissions;

impl Question for GetPermissions {
    const CHANNEL: Channel = peers::PERMISSIONS;
    type Answer = Permissions;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Permissions> {
        dir.permissions(fs).await
    }
}

impl Fs {
    /// Who may use `file`. This leaves a hot directory's lock where it is.
    pub async fn permissions(&self, file: FileId) -> Result<Permissions> {
        if let Some(permissions) = self.remembered_permissions(file) {
            return Ok(permissions);
        }
        if let Some(permissions) = self.shared_at_once(file).and_then(|locked| locked.known_permissions()) {
            return Ok(permissions);
        }
        let place = self.directories.accesses.get(file);
        let (permissions, _) = Box::pin(self.answer(file, &GetPermissions)).await?;
        if !self.directories.holders.has(file) {
            return Ok(permissions);
        }
        match place {
            Some(place) => drop(place.set(permissions.clone())),
            None => {
                let _guard =
                    Box::pin(self.locks.lock(Lock::Access(file.block()).key(), Mode::Shared)).await?;
                self.directories.accesses.make_room(file);
            }
        }
        Ok(permissions)
    }

    /// The permissions of `dir`, if it has a holder elsewhere and this node knows them all the same.
    pub fn remembered_permissions(&self, dir: FileId) -> Option<Permissions> {
        let permissions = self.directories.accesses.get(dir)?.get()?.clone();
        let is_held = self.directories.holders.has(dir) && self.locks.holds(Lock::File(dir).key()).is_none();
        let _guard = self.locks.lock_cached(Lock::Access(dir.block()).key(), Mode::Shared)?;
        is_held.then_some(permissions)
    }

    /// Whether another node may remember the permissions of `file`. A no stands only under the file's lock.
    pub(crate) fn may_be_remembered(&self, file: FileId) -> bool {
        // Whoever unpacks an archive sets the mode of every directory that it has just made.
        file.is_directory() && !self.inodes.borrow().get(&file).is_some_and(|inode| inode.is_private.get())
    }

    /// Locks `file` for a change of its owner, group, mode or access ACL.
    pub(crate) async fn exclusive_access(&self, file: FileId) -> Result<(Exclusive, Option<Guard>)> {
        if !self.may_be_remembered(file) {
            let locked = self.exclusive(file).await?;
            if !self.may_be_remembered(file) {
                return Ok((locked, None));
            }
        }
        let access = self.locks.lock(Lock::Access(file.block()).key(), Mode::Exclusive).await?;
        self.directories.accesses.forget(file.block());
        Ok((self.exclusive(file).await?, Some(access)))
    }
}
