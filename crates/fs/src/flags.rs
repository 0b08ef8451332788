//! The flags that `chattr` sets.
//!
//! FUSE leaves a kernel ignorant of them, so only the checks in `permissions` enforce them. They are part of a file's
//! [`Permissions`](crate::Permissions), and so reach other nodes as a change of its mode does.

use allmend_format::inode::FileFlags;
use allmend_format::{Feature, FileId};

use crate::inode::txn::Edit;
use crate::inode::{Shared, now};
use crate::{Caller, Error, Fs, Renamed, Result, intent};

impl Fs {
    /// Gives `file` these `flags` and no others. False if the volume lacks the feature.
    #[allmend_env::boxed]
    pub async fn set_flags_for(&self, file: FileId, flags: FileFlags, caller: &dyn Caller) -> Result<bool> {
        if !self.cluster.has_feature(Feature::FileFlags) {
            return Ok(flags.is_empty());
        } else if intent::inherited().is_some() {
            return Ok(true);
        }
        self.with_space(async |space| {
            let (locked, _access) = self.exclusive_access(file).await?;
            let old = locked.permissions(self).await?;
            old.check_new_flags(caller, flags)?;
            self.write_back(&locked).await?;
            let mut edit = Edit::new(self, &locked, space);
            edit.fields().set_file_flags(flags);
            edit.fields().changed = now();
            edit.decide(Renamed::only(file));
            self.commit([edit]).await?;
            self.settle_permissions(&locked, &old).await.map(|()| true)
        })
        .await
    }
}

impl Shared {
    /// Fails unless the file's flags allow a change of its contents. This holds for descriptors that are older than they.
    pub(crate) fn expect_changeable(&self, only_adds: bool) -> Result<()> {
        let forbidding = if only_adds { FileFlags::IMMUTABLE } else { FileFlags::PROTECTING };
        if self.block().inode().file_flags().intersects(forbidding) {
            Err(Error::NotPermitted)
        } else {
            Ok(())
        }
    }
}
