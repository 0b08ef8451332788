//! The one place where the blocks of files arrive from the disk, and the one where they leave for it.

use allmend_env::failpoint;
use allmend_format::Extent;
use allmend_format::item::Mapping;
use allmend_journal::Promise;
use bytes::Bytes;
use futures::future::join_all;

use super::BLOCK;
use crate::inode::Exclusive;
use crate::{Fs, Result};

impl Fs {
    /// What the disk has for a written `mapping`. That is the file's if its lock has stayed and is not void.
    pub(super) async fn read_blocks(&self, mapping: Mapping) -> Result<Bytes> {
        failpoint("fs.read.before").await;
        let Extent { start, blocks } = mapping.extent;
        let bytes = self.disk.read_data(start.offset(), (blocks * BLOCK) as usize).await?;
        self.cluster.lease().await?;
        failpoint("fs.read.arrived").await;
        Ok(bytes)
    }

    /// Writes file data to the disk, durably. With a `promise`, it does so even if a thin disk is full.
    pub(super) async fn write_data(
        &self,
        locked: &Exclusive,
        writes: &[(u64, Bytes)],
        promise: Option<Promise>,
    ) -> Result<()> {
        // A truncation must be durable before anything is written past the new size. If a crash undid it,
        // the new bytes would appear in the middle of the old file. The same goes for a hole (see `punch`).
        if let Some(lsn) = locked.shortened.take() {
            self.journal.durable(lsn).await?;
        }
        failpoint("fs.write_back.before_data").await;
        self.write_blocks(writes, promise.as_ref()).await
    }

    /// The same, for a caller that has seen to that.
    pub(super) async fn write_blocks(
        &self,
        writes: &[(u64, Bytes)],
        promise: Option<&Promise>,
    ) -> Result<()> {
        // Every write must have ended before the failure of one lets their blocks go back to the pool.
        let write = async |(offset, data): &(u64, Bytes)| match promise {
            Some(promise) => promise.keep(data.len(), || self.disk.write(*offset, data.clone())).await,
            None => self.disk.write(*offset, data.clone()).await,
        };
        let outcomes = join_all(writes.iter().map(write)).await;
        if outcomes.contains(&Err(allmend_device::Error::NoSpace)) {
            self.journal.note_disk_full();
        }
        Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
    }
}
