//! A file's attributes, wherever its lock is. An owned directory's come from its owner, and are not cached.

use allmend_cluster::Channel;
use allmend_format::FileId;
use allmend_format::inode::Inode;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::{DirQuery, ReadAt};
use crate::inode::{InodeCache, Provisional, Shared, told_attr};
use crate::names::Directories;
use crate::volume::Volume;
use crate::{Attr, Error, Result, peers};

/// Asks a directory's owner for the directory's attributes.
#[derive(Serialize, Deserialize)]
pub(super) struct Stat;

impl DirQuery for Stat {
    const CHANNEL: Channel = peers::STAT;
    /// The inode's fields.
    type Answer = bytes::Bytes;

    async fn answer(&self, _: &Volume, _: &InodeCache, dir: &Shared) -> Result<Self::Answer> {
        Ok(bytes::Bytes::copy_from_slice(dir.fields().as_bytes()))
    }
}

impl Directories {
    /// The attributes of `file`.
    pub(in crate::names) async fn getattr(&self, file: FileId) -> Result<Attr> {
        self.stat(file).await.map(|(attr, _)| attr)
    }

    /// The inode of `file` as it was at some moment of this call.
    pub async fn fields(&self, file: FileId) -> Result<Inode> {
        let (bytes, _) = self.answer(file, &Stat).await?;
        Inode::read_from_bytes(&bytes).map_err(|_| Error::Invalid)
    }

    /// The attributes of `file`, and its lock unless they came from a directory's owner.
    pub async fn stat(&self, file: FileId) -> Result<(Attr, Option<Shared>)> {
        if let Some(locked) = self.inodes.shared_at_once(file) {
            return Ok((self.inodes.attr(&locked), Some(locked)));
        }
        Box::pin(self.inodes.provisionally(async |provisional| self.stat_slowly(provisional, file).await))
            .await
    }

    async fn stat_slowly(
        &self,
        provisional: &Provisional<'_>,
        file: FileId,
    ) -> Result<(Attr, Option<Shared>)> {
        let locked = match self.lock_or_ask(provisional, file, &Stat).await? {
            ReadAt::Local(locked) => locked,
            ReadAt::Owner(bytes) => match told_attr(file, &bytes) {
                Some(attr) => return Ok((attr, None)),
                None => Box::pin(self.inodes.shared(file)).await?,
            },
        };
        // A directory that is busy with other nodes' changes is not kept locked while they become durable.
        let is_busy = !self.volume.journal.is_durable(locked.rests_on.get());
        Ok((self.inodes.attr(&locked), (!is_busy).then_some(locked)))
    }
}
