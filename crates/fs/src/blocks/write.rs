//! Where the blocks of files leave for the disk.

use allmend_env::failpoint;
use allmend_format::Feature;
use allmend_format::sums::has_self_summed_block;
use allmend_journal::Promise;
use bytes::Bytes;
use futures::future::join_all;

use crate::inode::Exclusive;
use crate::{Fs, Result};

impl Fs {
    /// Writes file data to the disk, durably. With a `promise`, it does so even if a thin disk is full.
    pub(crate) async fn write_data(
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

    /// Whether no sum would show that the disk has lost the write of `data`.
    fn must_read_back(&self, data: &[u8]) -> bool {
        !self.cluster.has_feature(Feature::Checksums)
            || !self.cluster.has_feature(Feature::StrongSums) && has_self_summed_block(data)
    }

    /// Like [`Fs::write_data`], for a caller that has waited for the file's truncation.
    pub(crate) async fn write_blocks(
        &self,
        writes: &[(u64, Bytes)],
        promise: Option<&Promise>,
    ) -> Result<()> {
        // Every write must have ended before the failure of one lets their blocks go back to the pool.
        let write = async |(offset, data): &(u64, Bytes)| {
            let send = || async {
                match self.must_read_back(data) {
                    true => Box::pin(self.disk.write_and_verify(*offset, data.clone())).await,
                    false => self.disk.write(*offset, data.clone()).await,
                }
            };
            match promise {
                Some(promise) => promise.keep(data.len(), send).await,
                None => send().await,
            }
        };
        let outcomes = join_all(writes.iter().map(write)).await;
        if outcomes.contains(&Err(allmend_device::Error::NoSpace)) {
            self.journal.note_disk_full();
        }
        Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
    }
}
