//! Where the blocks of files arrive from the disk.

use std::rc::Rc;

use allmend_cluster::{Stretch, read_steadily};
use allmend_env::{failpoint, reached};
use allmend_format::item::Mapping;
use allmend_format::mixes::Mixes;
use allmend_format::sums::{Sum, Sums};
use allmend_format::{Extent, Feature};
use bytes::Bytes;

use super::{BLOCK, BlockStore};
use crate::inode::Shared;
use crate::volume::Verified;
use crate::{Error, Fs, Lock, Result};

/// A block that fails its checksum is read until it reads the same twice, in case the fault was on the way.
const READS_MAX: u32 = 16;

/// Why blocks are read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reason {
    /// For a call, or ahead of a stream.
    Wanted,
    /// For a call, together with some around them.
    Guess,
    /// For a file that a walk has yet to come to.
    Walk,
    /// For the edge of a hole, which is stored again as it is read.
    Edge,
}

/// Repeats a `read` that no sum vouches for until it gives the same twice, so that a fault on the way is neither returned
/// nor given a sum. `None` if it never does.
async fn read_until_agreed(read: impl AsyncFn() -> Result<Bytes>) -> Result<Option<Bytes>> {
    let mut seen = Vec::new();
    for _ in 0..READS_MAX {
        let bytes = read().await?;
        if seen.contains(&bytes) {
            return Ok(Some(bytes));
        }
        seen.push(bytes);
    }
    Ok(None)
}

impl BlockStore {
    pub(super) async fn read_unchecked(&self, extent: Extent) -> allmend_device::Result<Bytes> {
        self.volume.disk.read_data(extent.start.offset(), (extent.blocks * BLOCK) as usize).await
    }

    /// What the disk has for a written `mapping`. That is the file's if its lock has stayed and is not void.
    ///
    /// If it is not what the `sums` of a file of `size` bytes say, this gives the first block that differs, and its sum.
    pub async fn read(
        self: &Rc<Self>,
        mapping: Mapping,
        sums: Sums,
        size: u64,
        reason: Reason,
    ) -> Result<Result<Verified, (u64, Sum)>> {
        failpoint("fs.read.before").await;
        let read = async || match reason {
            Reason::Walk => self.read_gathered(mapping.extent).await,
            _ => Ok(self.read_unchecked(mapping.extent).await?),
        };
        let must_be_sure = reason == Reason::Edge || self.volume.cluster.has_feature(Feature::Checksums);
        let bytes = match must_be_sure && !sums.knows_all() {
            true => Box::pin(read_until_agreed(read)).await?,
            false => Some(read().await?),
        };
        let outcome = match bytes {
            Some(bytes) => Verified::check(sums, bytes, size).await,
            None => Err((mapping.index, None)),
        };
        self.volume.cluster.lease().await?;
        failpoint("fs.read.arrived").await;
        Ok(outcome)
    }

    /// The mixes of what the disk has for `mapping` with the `data` that is to overwrite it. The old bytes may fail their
    /// `sums`, so they stay here.
    pub async fn mixes_with(&self, mapping: Mapping, sums: &Sums, size: u64, data: &[u8]) -> Result<Mixes> {
        let read = async || {
            Ok(Stretch { bytes: self.read_unchecked(mapping.extent).await?, unreadable: Vec::new() })
        };
        let read = read_steadily(read, |bytes| sums.mismatches(bytes, size).next().is_none());
        let Some(Stretch { bytes: old, .. }) = read.await? else { return Ok(Mixes::default()) };
        let mut mixes = Mixes::of(mapping.index, &old, data, size);
        for (damaged, _) in sums.mismatches(&old, size) {
            reached("a damaged block was overwritten");
            let new = &data[((damaged - mapping.index) * BLOCK) as usize..][..BLOCK as usize];
            mixes.set(damaged..damaged + 1, &Mixes::of(damaged, new, new, size));
        }
        for block in sums.blocks().filter(|block| !sums.covers(*block)) {
            mixes.set(block..block + 1, &Mixes::default());
        }
        Ok(mixes)
    }
}

impl Fs {
    /// [`BlockStore::read`] for a caller that has the lock, and is told of damage.
    pub(crate) async fn read_sound_blocks(
        &self,
        locked: &Shared,
        mapping: Mapping,
        sums: &Sums,
        size: u64,
    ) -> Result<Verified> {
        let mut last = (mapping.index, None);
        let reason = if locked.fields().unfinished_hole().is_some() { Reason::Edge } else { Reason::Wanted };
        for _ in 0..READS_MAX {
            let mismatch = match self
                .store
                .read(mapping, sums.over(mapping.index..mapping.end()), size, reason)
                .await?
            {
                Ok(bytes) => return Ok(bytes),
                Err(mismatch) => mismatch,
            };
            // If the lock has been lost, another node may have overwritten them.
            self.expect_unfenced()?;
            self.expect_not_void(locked.id)?;
            if std::mem::replace(&mut last, mismatch) == mismatch {
                break;
            }
        }
        let (offset, block) = (last.0 * BLOCK, mapping.extent.start + (last.0 - mapping.index));
        self.counters.checksum_failures.update(|count| count + 1);
        tracing::error!(
            "{} is damaged at offset {offset}: block {block} of the disk fails its checksum; restore the file, and see to the disk",
            self.describe_lock(Lock::File(locked.id))
        );
        Err(Error::BadSum { offset })
    }
}
