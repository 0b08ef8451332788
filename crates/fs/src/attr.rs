//! Reading and setting a file's attributes. Who may do so is for the kernel to say.

use allmend_cluster::Channel;
use allmend_format::FileId;
use allmend_format::inode::{FileKind, Inode, PERMISSION_BITS};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::inode::{Provisional, Shared, fleeting_attr, now};
use crate::names::{Consulted, Question};
use crate::txn::Edit;
use crate::{AllRights, Attr, Error, Fs, Result, Rights, SetAttr, peers};

/// Asks a directory's holder for the directory's attributes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stat;

impl Question for Stat {
    const CHANNEL: Channel = peers::STAT;
    /// The inode's fields.
    type Answer = bytes::Bytes;

    async fn answer(&self, _: &Fs, dir: &Shared) -> Result<Self::Answer> {
        Ok(bytes::Bytes::copy_from_slice(dir.fields().as_bytes()))
    }
}

impl Fs {
    /// The attributes of `file`.
    pub async fn getattr(&self, file: FileId) -> Result<Attr> {
        self.stat(file).await.map(|(attr, _)| attr)
    }

    /// The attributes of `file`, and its lock unless they came from a directory's holder.
    pub(crate) async fn stat(&self, file: FileId) -> Result<(Attr, Option<Shared>)> {
        if let Some(locked) = self.shared_at_once(file) {
            return Ok((self.attr(&locked), Some(locked)));
        }
        Box::pin(self.provisionally(async |provisional| self.stat_slowly(provisional, file).await)).await
    }

    async fn stat_slowly(
        &self,
        provisional: &Provisional<'_>,
        file: FileId,
    ) -> Result<(Attr, Option<Shared>)> {
        let mut access_guard = None;
        let locked = loop {
            let access = self.directories.accesses.get(file);
            let bytes = match self.consult(provisional, file, &Stat).await? {
                Consulted::Here(locked) => break locked,
                Consulted::There(bytes) => bytes,
            };
            let attr = match Inode::ref_from_bytes(&bytes) {
                Ok(fields) if FileKind::from_mode(fields.mode.get()).is_some() => fleeting_attr(file, fields),
                _ => break Box::pin(self.shared(file)).await?,
            };
            // A holder's answer counts only if the access lock has been here since before the question. If
            // it has not, take that lock and ask again.
            if self.directories.accesses.heard(access, attr) {
                return Ok((attr, None));
            }
            drop(access_guard);
            access_guard = Some(Box::pin(self.shared_access(file)).await?);
        };
        // A directory that is busy with other nodes' changes is not kept locked while they become durable.
        let is_busy = !self.journal.is_durable(locked.rests_on.get());
        Ok((self.attr(&locked), (!is_busy).then_some(locked)))
    }

    /// Changes the attributes of `file`, and returns them.
    pub async fn setattr(&self, file: FileId, change: SetAttr) -> Result<Attr> {
        self.setattr_for(file, change, &AllRights).await
    }

    /// [`Fs::setattr`], for a caller with limited `rights`.
    pub async fn setattr_for(&self, file: FileId, change: SetAttr, rights: &dyn Rights) -> Result<Attr> {
        self.with_space(async |space| {
            let (locked, _access) = match change {
                SetAttr { size: Some(_), .. } => (self.growable(file).await?, None),
                SetAttr { permissions: None, uid: None, gid: None, drop_privileges: false, .. } => {
                    (self.exclusive(file).await?, None)
                }
                _ => self.exclusive_access(file).await?,
            };
            let change = change.as_allowed(&locked, rights)?;
            // A later write-back would stamp its own time over the one set here.
            self.write_back(&locked).await?;
            if let Some(size) = change.size {
                Box::pin(self.resize(&locked, size, space, async |edit| edit.set_attributes(change).await))
                    .await?;
            } else {
                let mut edit = Edit::new(self, &locked, space);
                edit.set_attributes(change).await?;
                self.commit([edit]).await?;
            }
            Ok(self.attr(&locked))
        })
        .await
    }
}

impl SetAttr {
    /// What of it a caller with `rights` may do to `file`.
    fn as_allowed(mut self, file: &Shared, rights: &dyn Rights) -> Result<Self> {
        file.expect_rights(rights)?;
        let old_group = file.fields().gid.get();
        let group = self.gid.unwrap_or(old_group);
        let sets_group_id = self.permissions.is_some_and(|bits| bits & libc::S_ISGID != 0);
        if (group != old_group || sets_group_id) && !rights.in_group(group) {
            if group != old_group {
                return Err(Error::NotPermitted);
            }
            self.permissions = self.permissions.map(|bits| bits & !libc::S_ISGID);
        }
        Ok(self)
    }
}

impl Edit<'_> {
    async fn set_attributes(&mut self, change: SetAttr) -> Result<()> {
        if let Some(permissions) = change.permissions {
            self.set_permissions(permissions);
            self.fit_acl_to_mode().await?;
        }
        let fields = self.fields();
        if change.drop_privileges {
            fields.mode = without_privileges(fields.mode.get()).into();
        }
        fields.uid = change.uid.map_or(fields.uid, Into::into);
        fields.gid = change.gid.map_or(fields.gid, Into::into);
        fields.accessed = change.accessed.unwrap_or(fields.accessed);
        fields.modified = change.modified.unwrap_or(fields.modified);
        fields.changed = now();
        Ok(())
    }

    pub fn set_permissions(&mut self, permissions: u32) {
        let mode = &mut self.fields().mode;
        *mode = (mode.get() & !PERMISSION_BITS | permissions & PERMISSION_BITS).into();
    }
}

/// `mode` as it is after an unprivileged write.
pub(crate) fn without_privileges(mode: u32) -> u32 {
    let set_gid = if mode & libc::S_IXGRP != 0 { libc::S_ISGID } else { 0 };
    mode & !(libc::S_ISUID | set_gid)
}
