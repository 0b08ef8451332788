//! The calls on names, as the crate's users see them. The work is the directory service's (`names`). Only a
//! call that also opens a file involves another part.

use std::rc::Rc;

use allmend_env::Instant;
use futures::future::LocalBoxFuture;

use crate::inode::{Exclusive, Namespace};
use crate::{
    Attr, Caller, Error, FileId, FileKind, Fs, Handle, IfExists, Listed, Lookup, LookupEntry, NewFile,
    Permissions, Rename, Renamed, Result, Root, SetAttr,
};

impl Fs {
    /// What `name` in `dir` stands for.
    pub async fn lookup(&self, dir: FileId, name: &[u8]) -> Result<Lookup> {
        self.directories.lookup(dir, name).await
    }

    /// [`Fs::lookup`], for `caller`. The name has validity only if it may be repeated to any other caller
    /// too.
    pub async fn lookup_for(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<LookupEntry>> {
        self.directories.lookup_for(dir, name, caller).await
    }

    /// The file that `name` in `dir` stands for, and how long that holds. Takes only the lock of `dir`.
    pub async fn resolve(&self, dir: FileId, name: &[u8]) -> Result<(Option<FileId>, Instant)> {
        self.directories.resolve(dir, name).await
    }

    /// Shows `take` the names in `dir` from position `from` on, until it returns false, and says how
    /// long the listing may be repeated. A name that is there throughout a listing shows exactly once.
    pub async fn list(
        &self,
        dir: FileId,
        from: u64,
        take: impl FnMut(Listed<'_>) -> bool,
    ) -> Result<Instant> {
        self.directories.list(dir, from, take).await
    }

    /// How long the names in `dir` may be repeated to any caller, if a program is walking through it.
    pub fn walk_validity(&self, dir: FileId) -> Instant {
        self.directories.walk_validity(dir)
    }

    /// Offers `take` the attributes of a `file` that has just been listed in `dir`, if a walk is expected to look it up
    /// and they are at hand. If they are taken, that counts as the lookup.
    pub fn foresee_lookup<T>(
        &self,
        dir: FileId,
        file: FileId,
        take: impl FnOnce(Attr) -> Option<T>,
    ) -> Option<T> {
        self.directories.foresee_lookup(dir, file, take)
    }

    /// Who may use `file`. This leaves an owned directory's lock where it is.
    pub async fn permissions(&self, file: FileId) -> Result<Permissions> {
        self.directories.permissions(file).await
    }

    /// The permissions of `dir`, if it has an owner elsewhere and this node knows them all the same.
    pub fn remembered_permissions(&self, dir: FileId) -> Option<Permissions> {
        self.directories.remembered_permissions(dir)
    }

    /// The directories whose owners this node has turned to since the last call, and how often.
    pub fn take_busy_owners(&self) -> Vec<(FileId, u64)> {
        self.directories.take_busy_owners()
    }

    /// Makes a file of any kind as `name` in `dir`.
    pub async fn make(&self, dir: FileId, name: &[u8], new: NewFile<'_>) -> Result<LookupEntry> {
        self.make_for(dir, name, new, &Root).await
    }

    /// [`Fs::make`], for `caller`.
    pub async fn make_for(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Result<LookupEntry> {
        Ok(self.directories.make(dir, name, new, caller).await?.0)
    }

    /// Makes a regular file as `name` in `dir`, and opens it.
    pub async fn create(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        if_exists: IfExists,
    ) -> Result<(LookupEntry, Handle)> {
        self.create_for(dir, name, new, if_exists, &Root).await
    }

    /// [`Fs::create`], for `caller`.
    pub async fn create_for(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        if_exists: IfExists,
        caller: &dyn Caller,
    ) -> Result<(LookupEntry, Handle)> {
        loop {
            let made = self
                .directories
                .make(dir, name, new, caller)
                .await
                .map(|(entry, file)| (entry, self.data.handle(&file)));
            let (Err(Error::Exists), IfExists::Open { rights, truncate }) = (&made, if_exists) else {
                return made;
            };
            // Another node made it after the kernel's lookup, and yet another may remove it again.
            if let Some(opened) = Box::pin(self.open_existing(dir, name, rights, truncate, caller)).await? {
                return Ok(opened);
            }
        }
    }

    /// Opens the file that a create has found under `name`, as [`IfExists::Open`] describes. `None` if the
    /// name has gone again.
    async fn open_existing(
        &self,
        dir: FileId,
        name: &[u8],
        rights: u32,
        truncate: bool,
        caller: &dyn Caller,
    ) -> Result<Option<(LookupEntry, Handle)>> {
        let Lookup::Found(entry) = self.lookup(dir, name).await? else { return Ok(None) };
        match entry.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(Error::IsDirectory),
            _ => return Err(Error::Displaced),
        }
        let (handle, mut attr) = match self.open_for(entry.file, rights, caller).await {
            Err(Error::Stale) => return Ok(None),
            opened => opened?,
        };
        if truncate {
            attr =
                self.setattr_for(attr.file, SetAttr { size: Some(0), ..SetAttr::default() }, caller).await?;
        }
        Ok(Some((LookupEntry { attr: Some(attr), valid_until: Instant::ZERO, ..entry }, handle)))
    }

    /// Makes and opens a regular file as if in `dir`, but gives it no name.
    pub async fn create_unnamed(
        &self,
        dir: FileId,
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Result<(Attr, Handle)> {
        let locked = self.directories.make_unnamed(dir, new, caller).await?;
        let handle = self.data.handle(&locked);
        self.data.set_linkable(locked.id, true);
        Ok((self.inodes.attr(&locked), handle))
    }

    /// Gives `file` another name.
    pub async fn link(&self, file: FileId, dir: FileId, name: &[u8]) -> Result<LookupEntry> {
        self.link_for(file, dir, name, &Root).await
    }

    /// [`Fs::link`], for `caller`.
    pub async fn link_for(
        &self,
        file: FileId,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<LookupEntry> {
        loop {
            match self.directories.link(file, dir, name, caller).await {
                Err(Error::OtherQuota) => Box::pin(self.catch_up_for_link(file, dir)).await?,
                linked => return linked.inspect(|_| self.data.set_linkable(file, false)),
            }
        }
    }

    /// Removes `name`, which is not a directory, from `dir`. Returns the file that it stood for.
    pub async fn unlink(&self, dir: FileId, name: &[u8]) -> Result<FileId> {
        self.remove_for(dir, name, false, &Root).await
    }

    /// Removes the empty directory `name` from `dir`, and returns it.
    pub async fn rmdir(&self, dir: FileId, name: &[u8]) -> Result<FileId> {
        self.remove_for(dir, name, true, &Root).await
    }

    /// [`Fs::rmdir`] or [`Fs::unlink`], for `caller`.
    pub async fn remove_for(
        &self,
        dir: FileId,
        name: &[u8],
        is_directory: bool,
        caller: &dyn Caller,
    ) -> Result<FileId> {
        self.directories.remove(dir, name, is_directory, caller).await
    }

    /// Renames `from` in `from_dir` to `to` in `to_dir`.
    pub async fn rename(
        &self,
        from_dir: FileId,
        from: &[u8],
        to_dir: FileId,
        to: &[u8],
        rule: Rename,
    ) -> Result<Renamed> {
        self.rename_for([(from_dir, from), (to_dir, to)], rule, &Root).await
    }

    /// [`Fs::rename`], for `caller`.
    pub async fn rename_for(
        &self,
        names: [(FileId, &[u8]); 2],
        rule: Rename,
        caller: &dyn Caller,
    ) -> Result<Renamed> {
        loop {
            match self.directories.rename(names, rule, caller).await {
                Err(Error::OtherQuota) => Box::pin(self.catch_up_for_rename(names)).await?,
                renamed => return renamed,
            }
        }
    }

    /// What `name` in `dir` stands for, if its inode is damaged and `caller` may discard it.
    pub async fn find_damaged(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<(FileId, FileKind)>> {
        self.directories.find_damaged(dir, name, caller).await
    }

    /// Removes `name` from `dir` if [`Fs::find_damaged`] finds it, and returns its file.
    pub async fn discard_damaged(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<FileId>> {
        self.directories.discard_damaged(dir, name, caller).await
    }
}

impl Namespace for Fs {
    fn resolve_left_behind(
        self: Rc<Self>,
        locked: Exclusive,
    ) -> LocalBoxFuture<'static, Result<Option<Exclusive>>> {
        Box::pin(async move { self.directories.resolve_whatever_is_prepared(locked).await })
    }

    fn is_known_to_exist(&self, file: FileId) -> bool {
        self.data.is_open(file) || self.directories.is_damaged(file)
    }
}
