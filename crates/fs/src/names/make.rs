//! Giving a file a name: making a new one, or linking one that exists.

use allmend_env::failpoint;
use allmend_format::inode::{FileKind, Flag, PERMISSION_BITS};
use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{BLOCK_BYTES, FileId};
use allmend_locks::Mode;

use super::entries::{Target, check_name};
use super::owner::{Asker, Description, NewName, Reach};
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Provisional, Shared, now};
use crate::space::Reservation;
use crate::{
    Caller, Entry, Error, Fs, Handle, IfExists, Lock, Lookup, NewFile, Permissions, Renamed, Result, Root,
    SetAttr, intent,
};

/// The most names that a file can be given. Each that a node's kernel knows adds to the cost of every call on the file.
pub const LINKS_MAX: u32 = 1 << 18;

/// How often a create may find its name taken, and then gone. So many races are never lost in a row, but a damaged entry
/// can stand for a file that has been freed.
pub const CREATE_TRIES_MAX: usize = 1000;

impl Fs {
    /// Makes a file of any kind as `name` in `dir`.
    #[allmend_env::boxed]
    pub async fn make(&self, dir: FileId, name: &[u8], new: NewFile<'_>) -> Result<Entry> {
        self.make_for(dir, name, new, &Root).await
    }

    /// [`Fs::make`], for `caller`.
    #[allmend_env::boxed]
    pub async fn make_for(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Result<Entry> {
        if let Some(made) = intent::inherited_files() {
            return Box::pin(self.entry_again(made.moved)).await;
        }
        self.make_then(dir, name, new, caller, |entry, _| entry).await
    }

    /// Makes a regular file as `name` in `dir`, and opens it.
    #[allmend_env::boxed]
    pub async fn create(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        if_exists: IfExists,
    ) -> Result<(Entry, Handle)> {
        self.create_for(dir, name, new, if_exists, &Root).await
    }

    /// [`Fs::create`], for `caller`.
    #[allmend_env::boxed]
    pub async fn create_for(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        if_exists: IfExists,
        caller: &dyn Caller,
    ) -> Result<(Entry, Handle)> {
        if let Some(made) = intent::inherited_files() {
            return Box::pin(self.create_again(dir, made.moved, new, if_exists, caller)).await;
        }
        for _ in 0..CREATE_TRIES_MAX {
            let made = self.make_then(dir, name, new, caller, |entry, file| (entry, self.handle(file))).await;
            self.note_new_name(dir, NewName::Created, matches!(made, Err(Error::Exists)));
            // The name may have been presumed absent, and a new file is paid for before the owner is asked.
            if matches!((&made, if_exists), (Err(Error::NoSpace | Error::OverQuota), IfExists::Fail))
                && matches!(Box::pin(self.resolve(dir, name)).await, Ok((Some(_), _)))
            {
                return Err(Error::Exists);
            }
            let (Err(Error::Exists), IfExists::Open { rights, truncate }) = (&made, if_exists) else {
                return made;
            };
            // Another node made it after the kernel's lookup, and yet another may remove it again.
            if let Some(opened) = Box::pin(self.open_existing(dir, name, rights, truncate, caller)).await? {
                return Ok(opened);
            }
        }
        Err(Error::InDoubt)
    }

    /// Gives `file` another name.
    #[allmend_env::boxed]
    pub async fn link(&self, file: FileId, dir: FileId, name: &[u8]) -> Result<Entry> {
        self.link_for(file, dir, name, &Root).await
    }

    /// [`Fs::link`], for `caller`.
    #[allmend_env::boxed]
    pub async fn link_for(
        &self,
        file: FileId,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Entry> {
        check_name(name)?;
        if file == dir {
            return Err(Error::NotPermitted);
        } else if intent::inherited_files().is_some() {
            return Box::pin(self.entry_again(file)).await;
        }
        loop {
            match self.link_within_quota(file, dir, name, caller).await {
                Err(Error::OtherQuota) => Box::pin(self.catch_up_for_link(file, dir)).await?,
                linked => return linked,
            }
        }
    }

    async fn link_within_quota(
        &self,
        file: FileId,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Entry> {
        self.with_space(async |space| {
            let mut tries = 0;
            while let Some(owner) = self.owner_of(dir, tries).await? {
                let ask = async { Asker::new(self, dir, owner, caller, space).await?.link(file, name).await };
                if let Some(entry) = Box::pin(ask).await? {
                    return Ok(entry);
                }
                tries += 1;
            }
            let (child, parent) = self.lock_pair(file, dir, name).await?;
            self.expect_vacant(&parent, name).await?;
            self.before_linking(
                &child,
                &parent.permissions(self).await?,
                parent.fields().handed_down(),
                caller,
            )
            .await?;
            child.names.changed();
            let (time, mut edits) =
                (now(), [Edit::new(self, &child, space), Edit::new(self, &parent, space)]);
            edits[0].add_links(1, time)?;
            edits[0].inherit_age(self.age_of_vacant(dir, name));
            edits[1].set_entry(name, Some(Target { file, kind: child.kind() }), time).await?;
            edits[0].decide(Renamed::only(file));
            self.commit(edits).await?;
            Ok(self.entry(&parent, &child))
        })
        .await
        .inspect(|_| self.set_linkable(file, false))
    }

    /// What must be seen to before `caller` gives `file` a name in a directory with these `permissions`, which
    /// hands down `quota`.
    pub(super) async fn before_linking(
        &self,
        file: &Exclusive,
        permissions: &Permissions,
        quota: Option<QuotaId>,
        caller: &dyn Caller,
    ) -> Result<()> {
        file.permissions(self).await?.check_link(caller)?;
        permissions.check_change(caller)?;
        match file.kind() {
            FileKind::Directory => Err(Error::NotPermitted),
            _ if file.fields().links == 0 && !self.is_linkable(file.id) => Err(Error::NotFound),
            _ if file.fields().links >= LINKS_MAX => Err(Error::TooManyLinks),
            _ if file.fields().quota.get() != quota => Err(Error::OtherQuota),
            _ => {
                // The directory may need a block. Without this, links alone could fill the volume.
                drop(self.quotas.charge(quota, Amount::of_blocks(1))?);
                self.write_back(file).await
            }
        }
    }

    /// Locks `file` and `dir` in their order, with nothing prepared in the file, and `name` in no doubt.
    async fn lock_pair(&self, file: FileId, dir: FileId, name: &[u8]) -> Result<(Exclusive, Exclusive)> {
        loop {
            let keys = [file, dir].map(|id| (Lock::File(id).key(), Mode::Exclusive));
            let [child, parent] =
                <[_; 2]>::try_from(self.lock_inodes(&keys).await?).expect("one for each key");
            let child = self.load_exclusive(file, child).await?;
            let parent = self.load_exclusive(dir, parent).await?;
            let prepared = match child.is_prepared() {
                true => file,
                false if parent.is_name_in_doubt(self, name).await? => dir,
                false => return Ok((child, parent)),
            };
            drop((child, parent));
            self.resolve_prepared(prepared).await?;
        }
    }

    /// Makes the file, and calls `answer` while it is still locked.
    async fn make_then<T>(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        caller: &dyn Caller,
        answer: impl Fn(Entry, &Shared) -> T,
    ) -> Result<T> {
        check_name(name)?;
        if new.target.len() >= BLOCK_BYTES {
            return Err(Error::NameTooLong);
        }
        let make = async |provisional: &Provisional<'_>, space: &Reservation| {
            let mut tries = 0;
            let parent = loop {
                match self.reach(dir, Mode::Exclusive, tries).await? {
                    Reach::Here(guard) => match provisional.load_exclusive(dir, guard).await? {
                        parent if !parent.is_name_in_doubt(self, name).await? => break parent,
                        parent => {
                            drop(parent);
                            self.resolve_prepared(dir).await?;
                        }
                    },
                    Reach::There(owner) => {
                        let ask = async {
                            Asker::new(self, dir, owner, caller, space).await?.make(name, new).await
                        };
                        if let Some(made) = Box::pin(ask).await? {
                            return Ok(made);
                        }
                    }
                }
                tries += 1;
            };
            self.expect_vacant(&parent, name).await?;
            let description = Description::of(self, &parent).await?;
            let mut child = self.new_inode(dir, &description, new, caller, space).await?;
            child.inherit_age(self.age_of_vacant(dir, name));
            let (file, time) = (child.file(), child.fields().born);
            let mut edit = Edit::new(self, &parent, space);
            edit.set_entry(name, Some(Target { file, kind: new.kind }), time).await?;
            edit.decide(Renamed::only(file));
            failpoint("fs.create.before_commit").await;
            self.commit([child, edit]).await?;
            let child = self.newborn(file);
            failpoint("fs.create.after_commit").await;
            self.directories.hints.note(dir, name, Some(Target { file, kind: new.kind }));
            Ok((self.entry(&parent, &child), child))
        };
        let attempt = async |space: &Reservation| self.provisionally(async |it| make(it, space).await).await;
        let (entry, child) = self.with_space(attempt).await?;
        self.note_made(dir, name, &child);
        Ok(answer(Entry { attr: Some(self.attr(&child)), ..entry }, &child))
    }

    pub(super) async fn expect_vacant(&self, dir: &Shared, name: &[u8]) -> Result<()> {
        dir.expect_directory()?;
        Tree::of(self, dir).find(name).await?.map_or(Ok(()), |_| Err(Error::Exists))
    }

    /// An edit that creates the inode for `new` in `dir`, if `caller` may. Nothing names the file yet.
    pub(super) async fn new_inode<'a>(
        &'a self,
        dir: FileId,
        description: &Description,
        new: NewFile<'_>,
        caller: &dyn Caller,
        space: &'a Reservation,
    ) -> Result<Edit<'a>> {
        let (new, above) = (new.as_allowed(&description.permissions, caller)?, &description.permissions);
        let inherited_gid = (above.mode & libc::S_ISGID != 0).then_some(above.gid);
        let is_directory = new.kind == FileKind::Directory;
        let default_acl = description.default_acl().filter(|_| new.kind != FileKind::Symlink);
        let umask = if default_acl.is_some() || new.kind == FileKind::Symlink { 0 } else { new.umask };
        let set_gid = if is_directory && inherited_gid.is_some() { libc::S_ISGID } else { 0 };
        let (permissions, gid) =
            (new.permissions & PERMISSION_BITS & !umask | set_gid, inherited_gid.unwrap_or(new.gid));

        let mut edit = self.blank_inode(new.kind, permissions, space)?;
        edit.fields().quota = description.quota().into();
        edit.charge(Amount::INODE)?;
        let (time, fields) = (now(), edit.fields());
        (fields.uid, fields.gid, fields.device) = (new.uid.into(), gid.into(), new.device.into());
        (fields.born, fields.accessed, fields.links) = (time, time, (1 + u32::from(is_directory)).into());
        fields.set(Flag::Inline, matches!(new.kind, FileKind::Regular | FileKind::Symlink));
        if is_directory {
            fields.parent = dir;
        }
        edit.touch(time);
        if new.kind == FileKind::Symlink {
            Box::pin(edit.set_inline_bytes(new.target)).await?;
        }
        if let Some(default_acl) = default_acl {
            Box::pin(edit.inherit_acl(default_acl)).await?;
        }
        Ok(edit)
    }

    /// An edit that creates an inode with a new id, and nothing in it but its mode.
    pub(crate) fn blank_inode<'a>(
        &'a self,
        kind: FileKind,
        permissions: u32,
        space: &'a Reservation,
    ) -> Result<Edit<'a>> {
        let claim = space.claim_block()?;
        let next = &self.serials[usize::from(kind != FileKind::Directory)];
        let serial = next.replace(next.get().wrapping_add(2));
        let file = FileId::new(claim.extent().start, self.cluster.me(), serial);
        Ok(Edit::create(self, file, kind.mode_bits() | permissions, claim, space))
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
    ) -> Result<Option<(Entry, Handle)>> {
        let Lookup::Found(entry) = self.lookup(dir, name).await? else { return Ok(None) };
        if entry.kind != FileKind::Regular {
            return Err(Error::Stale);
        }
        let (handle, mut attr) = match self.open_for(entry.file, rights, caller).await {
            Err(Error::Stale) => return Ok(None),
            opened => opened?,
        };
        // Only the kernel knows whether `fs.protected_regular` is on, and it checks no file that a create gives it.
        if attr.uid != caller.uid() {
            let dir = self.permissions(dir).await?;
            if dir.is_sticky() && dir.uid != attr.uid {
                return Err(Error::Displaced);
            }
        }
        if truncate {
            attr =
                self.setattr_for(attr.file, SetAttr { size: Some(0), ..SetAttr::default() }, caller).await?;
        }
        Ok(Some((Entry { attr: Some(attr), valid_until: allmend_env::Instant::ZERO, ..entry }, handle)))
    }
}

impl NewFile<'_> {
    /// The file as `caller` may make it in a directory that has these permissions. As in `mode_strip_sgid`,
    /// nobody gets a set-group-ID program of a group that he is not in.
    fn as_allowed(mut self, dir: &Permissions, caller: &dyn Caller) -> Result<Self> {
        const SET_GID_PROGRAM: u32 = libc::S_ISGID | libc::S_IXGRP;
        dir.check_change(caller)?;
        if self.kind != FileKind::Directory
            && self.permissions & SET_GID_PROGRAM == SET_GID_PROGRAM
            && dir.mode & libc::S_ISGID != 0
            && !dir.may_keep_set_gid(caller)
        {
            self.permissions &= !libc::S_ISGID;
        }
        Ok(self)
    }
}
