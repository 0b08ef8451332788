//! The copy of the table of bad sectors, which is read when the table cannot be.
//!
//! It is brought up to date before a write that took a spare returns, and by the replay of a node that died first. So it
//! has every entry by which anybody but its maker may go. Older releases do not keep it, so it counts only with
//! [`Feature::TableCopy`](allmend_format::Feature).

use allmend_device::{Disk, Error, Result, Swap};
use allmend_format::remap::RemapTable;
use allmend_format::{InSector, SECTOR_BYTES, Superblock, VolumeId};

use crate::{read_around_errors, read_steadily};

/// Where the copy is.
#[derive(Clone, Copy)]
pub(super) struct TableCopy {
    volume: VolumeId,
    offset: u64,
}

impl TableCopy {
    pub fn of(superblock: &Superblock) -> Self {
        Self { volume: superblock.volume, offset: superblock.remap_copy_offset() }
    }

    /// What it holds, unless it is unreadable or damaged.
    pub async fn read(self, disk: &Disk) -> Result<Option<RemapTable>> {
        let read = async |offset, len| disk.read(offset, len).await;
        let once = async || read_around_errors(&read, self.offset, SECTOR_BYTES, Default::default()).await;
        let decode = |bytes: &[u8]| RemapTable::decode(&bytes.as_chunks().0[0], self.volume, 0);
        Ok(read_steadily(once, |bytes| decode(bytes).is_some()).await?.and_then(|read| decode(&read.bytes)))
    }

    /// Makes it what `table` gives. That is asked after the copy has been read, so a slow writer cannot take it back in time.
    pub async fn update(self, disk: &Disk, table: impl AsyncFn() -> Result<RemapTable>) -> Result<()> {
        let mut failures = 0;
        loop {
            let swap = async {
                let old = disk.read(self.offset, SECTOR_BYTES).await?;
                let new = table().await?.encode(self.volume, 0);
                disk.compare_and_write(self.offset, &old.as_chunks().0[0], &new).await
            };
            match swap.await {
                Ok(Swap::Done) => return Ok(()),
                Ok(_) => {}
                Err(Error::Medium(_)) if failures < FAILURES_MAX => failures += 1,
                Err(error) => return Err(error),
            }
        }
    }
}

/// How many errors of the disk are taken for passing ones.
const FAILURES_MAX: u32 = 3;
