//! Who may use an owned directory, and what it hands down, known without asking its owner.
//!
//! Every call in a directory begins with a check of its permissions. They hardly ever change, so they have a
//! lock of their own, [`Lock::Access`], which the askers keep while the directory's own lock is elsewhere.
//! What an owner says of them is remembered only if that lock has been here since before the question.
//!
//! Whoever changes them, or moves, removes or frees the directory, takes that lock too. Most directories never
//! have an owner and are spared that: an owner sets [`Flag::Described`], durably, before it describes one.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_cluster::Channel;
use allmend_format::inode::Flag;
use allmend_format::quota::QuotaId;
use allmend_format::{BlockAddr, FileId};
use allmend_journal::Lsn;
use allmend_locks::{Guard, Mode, Pin};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::data::{Consulted, Inquiry};
use crate::inode::tree::Tree;
use crate::inode::{Exclusive, Inode, KnownNames, Provisional, Shared};
use crate::silent::restart_if_void;
use crate::{Fs, Lock, Permissions, Result, acl};

/// All that a call needs of a directory besides its entries.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub permissions: Permissions,
    heritage: Heritage,
}

/// What a directory hands down.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum Heritage {
    Nothing,
    Acl(Vec<u8>),
    Quota(QuotaId, Option<Vec<u8>>),
}

impl Description {
    pub(crate) async fn of(fs: &Fs, dir: &Shared) -> Result<Self> {
        let permissions = dir.permissions(fs).await?;
        let heritage = match (Tree::of(fs, dir).xattr(acl::DEFAULT).await?, dir.fields().handed_down()) {
            (None, None) => Heritage::Nothing,
            (Some(acl), None) => Heritage::Acl(acl),
            (acl, Some(quota)) => Heritage::Quota(quota, acl),
        };
        Ok(Self { permissions, heritage })
    }

    /// What a new file's ACL starts from.
    pub fn default_acl(&self) -> Option<&[u8]> {
        match &self.heritage {
            Heritage::Acl(acl) | Heritage::Quota(_, Some(acl)) => Some(acl),
            Heritage::Nothing | Heritage::Quota(_, None) => None,
        }
    }

    /// The quota that a new file is charged to.
    pub fn quota(&self) -> Option<QuotaId> {
        if let Heritage::Quota(quota, _) = self.heritage { Some(quota) } else { None }
    }
}

/// Asks a directory's owner for its [`Description`].
#[derive(Serialize, Deserialize)]
pub(super) struct Describe;

impl Inquiry for Describe {
    const CHANNEL: Channel = Channel::Describe;
    type Answer = Description;

    async fn answer(&self, fs: &Fs, dir: &Shared) -> Result<Description> {
        Description::of(fs, dir).await
    }

    fn last_change(&self, _: &Fs, dir: &Inode) -> Lsn {
        dir.ownership.log(|log| log.last_of_attributes()).unwrap_or(dir.last_change.get())
    }
}

/// What the access locks that are here cover. Each is named for a block, and covers every directory that has
/// had it: a slow caller may still ask about one that is gone.
#[derive(Default)]
pub(crate) struct Accesses(RefCell<FxHashMap<BlockAddr, FxHashMap<FileId, Rc<Access>>>>);

/// What is remembered of one directory.
pub(super) struct Access {
    pub description: Description,
    /// Its name in its parent, as learnt since it was described.
    pub names: KnownNames,
}

impl Fs {
    /// Forgets what rests on the access lock of `inode`.
    pub(crate) fn forget_access(&self, inode: BlockAddr) {
        let forgotten = self.directories.accesses.0.borrow_mut().remove(&inode);
        if let Some((dirs, kernel)) = forgotten.zip(self.kernel_cache()) {
            dirs.into_keys().for_each(|dir| kernel.access_ends(dir));
        }
    }

    /// Who may use `file`. This leaves an owned directory's lock where it is.
    #[allmend_env::boxed]
    pub async fn permissions(&self, file: FileId) -> Result<Permissions> {
        let at_once = self.shared_at_once(file).and_then(|locked| locked.known_permissions());
        match at_once.or_else(|| self.remembered_permissions(file)) {
            Some(permissions) => Ok(permissions),
            None if !file.is_directory() => Box::pin(self.permissions_of_file(file)).await,
            None => {
                let described =
                    async { Ok(self.describe_directory(file).await?.description.permissions.clone()) };
                let in_passing = async || self.permissions_in_passing(file).await;
                Box::pin(self.or_in_passing(file, described, in_passing)).await
            }
        }
    }

    /// The permissions of `dir`, if it has an owner elsewhere and this node knows them all the same.
    pub fn remembered_permissions(&self, dir: FileId) -> Option<Permissions> {
        Some(self.remembered_access(dir)?.description.permissions.clone())
    }

    pub(super) fn remembered_access(&self, dir: FileId) -> Option<Rc<Access>> {
        let access = self.directories.accesses.0.borrow().get(&dir.block())?.get(&dir)?.clone();
        let _guard = self.locks.lock_cached(Lock::Access(dir.block()).key(), Mode::Shared)?;
        self.is_owned_elsewhere(dir).then_some(access)
    }

    /// Describes `dir`, from memory if it can, and remembers what an owner says. The caller holds no inode.
    pub(super) async fn describe_directory(&self, dir: FileId) -> Result<Rc<Access>> {
        if let Some(access) = self.remembered_access(dir) {
            return Ok(access);
        }
        let guard = match self.is_owned_elsewhere(dir) {
            true => Some(self.take_lock(Lock::Access(dir.block()).key(), Mode::Shared).await?),
            false => None,
        };
        let describe =
            async |provisional: &Provisional<'_>| match self.consult(provisional, dir, &Describe).await? {
                Consulted::Here(locked) => Ok((Description::of(self, &locked).await?, false)),
                Consulted::There(description) => Ok((description, true)),
            };
        let (description, is_an_owners) =
            restart_if_void(async || self.provisionally(&describe).await).await?;
        let access = Rc::new(Access { description, names: KnownNames::new(Vec::new()) });
        if guard.is_some() && is_an_owners {
            let mut accesses = self.directories.accesses.0.borrow_mut();
            accesses.entry(dir.block()).or_default().insert(dir, access.clone());
        }
        Ok(access)
    }

    /// Locks `file` for a change of its owner, group, mode or ACLs.
    pub(crate) async fn exclusive_access(&self, file: FileId) -> Result<(Exclusive, Option<Guard>)> {
        if !self.is_owned_elsewhere(file) {
            let locked = self.exclusive(file).await?;
            if !locked.fields().has(Flag::Described) {
                return Ok((locked, None));
            }
        }
        let access = self.take_lock(Lock::Access(file.block()).key(), Mode::Exclusive).await?;
        self.forget_access(file.block());
        Ok((self.exclusive(file).await?, Some(access)))
    }

    /// Keeps other nodes from freeing `dir` while the result lives, if its access lock is here. This sends nothing.
    pub fn delay_freeing(&self, dir: FileId) -> Option<Pin> {
        Some(self.locks.lock_cached(Lock::Access(dir.block()).key(), Mode::Shared)?.pin())
    }

    /// The access lock of `dir`, which is about to be freed, unless somebody is using it or awaits a receipt.
    pub(crate) async fn try_end_access(&self, dir: FileId) -> Result<Option<Guard>> {
        let Some(guard) = self.locks.try_lock(Lock::Access(dir.block()).key(), Mode::Exclusive).await? else {
            return Ok(None);
        };
        self.forget_access(dir.block());
        let is_awaited = self.directories.lanes.awaits(dir) || self.locks.pinned_elsewhere(&guard).await?;
        Ok((!is_awaited).then_some(guard))
    }
}
