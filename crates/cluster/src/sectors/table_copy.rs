//! The copy of the table of bad sectors, which is read when the table cannot be.
//!
//! It is brought up to date before a write that took a spare returns, and by the replay of a node that died first. So it
//! has every entry by which anybody but its maker may go. Older releases do not keep it, so it counts only with
//! [`Feature::TableCopy`](allmend_format::Feature).
//!
//! It has two places, so that one bad sector keeps no spare from being taken. A change goes to the first, or else to the
//! second. Either may thus be behind, so a reader needs both and takes the later.

use allmend_device::{Disk, Error, Result, Swap};
use allmend_format::remap::RemapTable;
use allmend_format::{InSector, SECTOR_BYTES, Superblock, VolumeId};

use crate::{read_around_errors, read_steadily};

/// Where the copy is.
#[derive(Clone, Copy)]
pub(super) struct TableCopy {
    volume: VolumeId,
    offsets: [u64; 2],
}

impl TableCopy {
    pub fn of(superblock: &Superblock) -> Self {
        Self {
            volume: superblock.volume,
            offsets: [superblock.remap_copy_offset(), superblock.remap_second_copy_offset()],
        }
    }

    /// What it holds, unless either place is unreadable or damaged.
    pub async fn read(self, disk: &Disk) -> Result<Option<RemapTable>> {
        let Some(first) = self.read_at(disk, self.offsets[0], true).await? else { return Ok(None) };
        Ok(self.read_at(disk, self.offsets[1], false).await?.map(|second| first.later(second)))
    }

    async fn read_at(self, disk: &Disk, offset: u64, was_written: bool) -> Result<Option<RemapTable>> {
        let read = async |offset, len| disk.read(offset, len).await;
        let once = async || read_around_errors(&read, offset, SECTOR_BYTES, Default::default()).await;
        let decode = |bytes: &[u8]| RemapTable::read_if(was_written, &bytes.as_chunks().0[0], self.volume);
        let read = read_steadily(once, |bytes| decode(bytes).is_some()).await?;
        Ok(read.filter(|read| read.unreadable.is_empty()).and_then(|read| decode(&read.bytes)))
    }

    /// Makes it what `table` gives.
    pub async fn update(self, disk: &Disk, table: impl AsyncFn() -> Result<RemapTable>) -> Result<()> {
        match self.update_at(disk, self.offsets[0], &table).await {
            Err(Error::Medium(_)) => self.update_at(disk, self.offsets[1], &table).await,
            updated => updated,
        }
    }

    /// The same in both places, whatever they held while nobody kept them.
    pub async fn renew(self, disk: &Disk, table: impl AsyncFn() -> Result<RemapTable>) -> Result<()> {
        for offset in self.offsets {
            self.update_at(disk, offset, &table).await.map_err(|error| match error {
                Error::Medium(why) => {
                    Error::Medium(format!("{why}; unmount everywhere and run `allmend fsck --repair`"))
                }
                error => error,
            })?;
        }
        Ok(())
    }

    /// `table` is asked after the sector has been read, so a slow writer cannot take that back in time.
    async fn update_at(
        self,
        disk: &Disk,
        offset: u64,
        table: &impl AsyncFn() -> Result<RemapTable>,
    ) -> Result<()> {
        let mut failures = 0;
        loop {
            let swap = async {
                let old = disk.read(offset, SECTOR_BYTES).await?;
                let new = table().await?.encode(self.volume, 0);
                disk.compare_and_write(offset, &old.as_chunks().0[0], &new).await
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
