//! Giving a file a name: making a new one, or linking one that exists.

use allmend_env::failpoint;
use allmend_format::inode::{FileKind, Flag, PERMISSION_BITS};
use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{BLOCK_BYTES, FileId};
use allmend_locks::Mode;

use super::entries::{LockedTarget, Target, check_name};
use super::owner::{Description, LockOrOwner, Requester};
use crate::inode::{Edit, Exclusive, Provisional, Shared, Tree, now};
use crate::names::Directories;
use crate::space::Reservation;
use crate::{Caller, Error, Lock, LookupEntry, NewFile, Permissions, Result};

impl Directories {
    /// Makes a file of any kind as `name` in `dir`, and returns it still locked.
    pub async fn make(
        &self,
        dir: FileId,
        name: &[u8],
        new: NewFile<'_>,
        caller: &dyn Caller,
    ) -> Result<(LookupEntry, Exclusive)> {
        check_name(name)?;
        if new.target.len() >= BLOCK_BYTES {
            return Err(Error::NameTooLong);
        }
        let make = async |provisional: &Provisional<'_>, space: &Reservation| {
            let mut tries = 0;
            let parent = loop {
                match self.lock_or_owner(dir, Mode::Exclusive, tries).await? {
                    LockOrOwner::Lock(guard) => match provisional.load_exclusive(dir, guard).await? {
                        parent if !parent.is_prepared() => break parent,
                        parent => {
                            drop(parent);
                            self.inodes.resolve_prepared(dir).await?;
                        }
                    },
                    LockOrOwner::Owner(owner) => {
                        let ask = async {
                            Requester::new(self, dir, owner, caller, space).await?.make(name, new).await
                        };
                        if let Some(made) = Box::pin(ask).await? {
                            return Ok(made);
                        }
                    }
                }
                tries += 1;
            };
            self.expect_vacant(&parent, name).await?;
            let description = Description::of(&self.volume, &parent).await?;
            let mut child = self.new_inode(dir, &description, new, caller, space).await?;
            let (file, time) = (child.file(), child.fields().born);
            let mut edit = self.inodes.edit(&parent, space);
            edit.set_entry(name, None, Some(LockedTarget::newborn(&child)), time).await?;
            failpoint("fs.create.before_commit").await;
            self.inodes.commit([child, edit]).await?;
            let child = self.inodes.newborn(file);
            failpoint("fs.create.after_commit").await;
            self.hints.note(dir, name, Some(Target { file, kind: new.kind }));
            Ok((self.entry(&parent, &child), child))
        };
        let attempt =
            async |space: &Reservation| self.inodes.provisionally(async |it| make(it, space).await).await;
        let (entry, child) = self.allocator.with_space(attempt).await?;
        Ok((LookupEntry { attr: Some(self.inodes.attr(&child)), ..entry }, child))
    }

    async fn expect_vacant(&self, dir: &Shared, name: &[u8]) -> Result<()> {
        dir.expect_directory()?;
        Tree::of(&self.volume, dir).find(name).await?.map_or(Ok(()), |_| Err(Error::Exists))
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
        let default_acl = description.default_acl.as_ref().filter(|_| new.kind != FileKind::Symlink);
        let umask = if default_acl.is_some() || new.kind == FileKind::Symlink { 0 } else { new.umask };
        let set_gid = if is_directory && inherited_gid.is_some() { libc::S_ISGID } else { 0 };
        let (permissions, gid) =
            (new.permissions & PERMISSION_BITS & !umask | set_gid, inherited_gid.unwrap_or(new.gid));

        let mut edit = self.inodes.create(new.kind.mode_bits() | permissions, space)?;
        let (time, fields) = (now(), edit.fields());
        (fields.uid, fields.gid, fields.device) = (new.uid.into(), gid.into(), new.device.into());
        (fields.born, fields.accessed, fields.links) = (time, time, (1 + u32::from(is_directory)).into());
        fields.set(Flag::Inline, matches!(new.kind, FileKind::Regular | FileKind::Symlink));
        if is_directory {
            fields.parent = dir;
        }
        fields.quota = description.quota.into();
        edit.charge(Amount::INODE)?;
        edit.touch(time);
        if new.kind == FileKind::Symlink {
            Box::pin(edit.set_inline_bytes(new.target)).await?;
        }
        if let Some(default_acl) = default_acl {
            Box::pin(edit.inherit_acl(default_acl)).await?;
        }
        Ok(edit)
    }

    /// Gives `file` another name.
    pub async fn link(
        &self,
        file: FileId,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<LookupEntry> {
        check_name(name)?;
        if file == dir {
            return Err(Error::NotPermitted);
        }
        self.allocator
            .with_space(async |space| {
                let mut tries = 0;
                while let Some(owner) = self.owner_of(dir, tries).await? {
                    let ask = async {
                        Requester::new(self, dir, owner, caller, space).await?.link(file, name).await
                    };
                    if let Some(entry) = Box::pin(ask).await? {
                        return Ok(entry);
                    }
                    tries += 1;
                }
                let (child, parent) = self.lock_pair(file, dir).await?;
                self.expect_vacant(&parent, name).await?;
                let (permissions, quota) =
                    (parent.permissions(&self.volume).await?, parent.fields().handed_down());
                self.before_linking(&child, &permissions, quota, caller).await?;
                child.names.changed();
                let (time, mut edits) =
                    (now(), [self.inodes.edit(&child, space), self.inodes.edit(&parent, space)]);
                edits[0].add_links(1, time)?;
                edits[1].set_entry(name, None, Some(LockedTarget::of(&child)), time).await?;
                self.inodes.commit(edits).await?;
                Ok(self.entry(&parent, &child))
            })
            .await
    }

    /// What must be seen to before `caller` gives `file` a name in a directory with these `permissions`,
    /// which hands down `quota`.
    pub(super) async fn before_linking(
        &self,
        file: &Exclusive,
        permissions: &Permissions,
        quota: Option<QuotaId>,
        caller: &dyn Caller,
    ) -> Result<()> {
        file.permissions(&self.volume).await?.check_link(caller)?;
        permissions.check_change(caller)?;
        match file.kind() {
            FileKind::Directory => Err(Error::NotPermitted),
            _ if file.fields().links == 0 && !self.data.is_linkable(file.id) => Err(Error::NotFound),
            _ if file.fields().quota.get() != quota => Err(Error::OtherQuota),
            _ => {
                // The directory may need a block. Without this, links alone could fill the volume.
                drop(self.allocator.quotas.charge(quota, Amount::of_blocks(1))?);
                self.data.write_back(file).await
            }
        }
    }

    /// Locks `file` and `dir` in their order, with nothing prepared in either.
    async fn lock_pair(&self, file: FileId, dir: FileId) -> Result<(Exclusive, Exclusive)> {
        loop {
            let keys = [file, dir].map(|id| (Lock::File(id).key(), Mode::Exclusive));
            let [child, parent] =
                <[_; 2]>::try_from(self.lock_inodes(&keys).await?).expect("one for each key");
            let child = self.inodes.load_exclusive(file, child).await?;
            let parent = self.inodes.load_exclusive(dir, parent).await?;
            let Some(prepared) = [&child, &parent].into_iter().find(|inode| inode.is_prepared()) else {
                return Ok((child, parent));
            };
            let prepared = prepared.id;
            drop((child, parent));
            self.inodes.resolve_prepared(prepared).await?;
        }
    }
}

impl NewFile<'_> {
    /// The file as `caller` may make it in a directory that has these permissions. As in `mode_strip_sgid`,
    /// nobody gets a set-group-ID program of a group that he is not in.
    pub(super) fn as_allowed(mut self, dir: &Permissions, caller: &dyn Caller) -> Result<Self> {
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
