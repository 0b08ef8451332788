//! Where the blocks of files leave for the disk.

use std::rc::Rc;

use allmend_env::failpoint;
use allmend_format::Feature;
use allmend_format::sums::has_self_summed_block;
use allmend_journal::Promise;
use bytes::Bytes;
use futures::future::join_all;

use super::{BLOCK, BlockStore, Writable};
use crate::Result;
use crate::inode::Exclusive;

impl BlockStore {
    /// Writes file data to the disk, durably. With a `promise`, it does so even if a thin disk is full.
    pub async fn write(
        &self,
        locked: &Exclusive,
        writes: &[(Writable, Bytes)],
        promise: Option<Promise>,
    ) -> Result<()> {
        // A truncation must be durable before anything is written past the new size. If a crash undid it,
        // the new bytes would appear in the middle of the old file. The same goes for a hole (see `punch`).
        if let Some(lsn) = locked.shortened.take() {
            self.volume.journal.durable(lsn).await?;
        }
        failpoint("fs.write_back.before_data").await;
        self.send(writes, promise.as_ref()).await
    }

    /// The same for a write that goes on without the guard. See `data/write_behind.rs` for what keeps the lock here.
    pub fn write_behind(
        self: &Rc<Self>,
        locked: &Exclusive,
        writes: Vec<(Writable, Bytes)>,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (store, shortened) = (self.clone(), locked.shortened.get());
        async move {
            if let Some(lsn) = shortened {
                store.volume.journal.durable(lsn).await?;
            }
            failpoint("fs.write_behind.before_data").await;
            store.send(&writes, None).await
        }
    }

    /// Whether no sum would show that the disk has lost the write of `data`.
    fn must_read_back(&self, data: &[u8]) -> bool {
        !self.volume.cluster.has_feature(Feature::Checksums)
            || !self.volume.cluster.has_feature(Feature::StrongSums) && has_self_summed_block(data)
    }

    async fn send(&self, writes: &[(Writable, Bytes)], promise: Option<&Promise>) -> Result<()> {
        // Every write must have ended before the failure of one lets their blocks go back to the pool.
        let write = async |(place, data): &(Writable, Bytes)| {
            assert!(data.len() as u64 <= place.extent().blocks * BLOCK, "a write overruns its blocks");
            let offset = place.extent().start.offset();
            let send = || async {
                match self.must_read_back(data) {
                    true => Box::pin(self.volume.disk.write_and_verify(offset, data.clone())).await,
                    false => self.volume.disk.write(offset, data.clone()).await,
                }
            };
            match promise {
                Some(promise) => promise.keep(data.len(), send).await,
                None => send().await,
            }
        };
        let outcomes = join_all(writes.iter().map(write)).await;
        if outcomes.contains(&Err(allmend_device::Error::NoSpace)) {
            self.volume.journal.note_disk_full();
        }
        Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
    }
}
