//! The copy of the table of bad sectors, which is read when the table cannot be.
//!
//! It is brought up to date before a write that took a spare returns, and by the replay of a node that died first. So it
//! has every entry by which anybody but its maker may go. Older releases do not keep it, so it counts only with
//! [`Feature::TableCopy`](allmend_format::Feature).
//!
//! It has two places, so that one bad sector keeps no spare from being taken. A change goes to both, and one must
//! take it. Either may thus be behind, so a reader needs both and takes the later.
//!
//! `Feature::SeparateCopies` gives it two other places. While that is only announced, members may go by either pair, so both are kept.

use allmend_device::{Disk, Error, Result, Swap};
use allmend_format::remap::{RemapTable, SPARES_BESIDE_COPIES};
use allmend_format::{Feature, Features, InSector, SECTOR_BYTES, Superblock, VolumeId};

use crate::{read_around_errors, read_steadily};

/// Where the copy is.
pub(super) struct TableCopy {
    volume: VolumeId,
    /// The pairs that are kept.
    pairs: Vec<[u64; 2]>,
    among_spares: [u64; 2],
}

impl TableCopy {
    /// `features` may be newer than `superblock`.
    pub fn of(superblock: &Superblock, features: Features) -> Self {
        let [shared, among_spares] = [false, true].map(|it| superblock.remap_copy_offsets(it));
        let pairs = match features {
            _ if features.is_active(Feature::SeparateCopies) => vec![among_spares],
            _ if features.is_announced(Feature::SeparateCopies) => vec![shared, among_spares],
            _ => vec![shared],
        };
        Self { volume: superblock.volume, pairs, among_spares }
    }

    /// What it holds, unless a place is unreadable or damaged. Only a second pair may be blank.
    pub async fn read(&self, disk: &Disk) -> Result<Option<RemapTable>> {
        let mut latest = RemapTable::default();
        for offset in self.pairs.as_flattened() {
            let Some(table) = self.read_at(disk, *offset, self.pairs[0].contains(offset)).await? else {
                return Ok(None);
            };
            latest = latest.later(table);
        }
        Ok(Some(latest))
    }

    async fn read_at(&self, disk: &Disk, offset: u64, was_written: bool) -> Result<Option<RemapTable>> {
        let read = async |offset, len| disk.read(offset, len).await;
        let once = async || read_around_errors(&read, offset, SECTOR_BYTES, Default::default()).await;
        let decode = |bytes: &[u8]| RemapTable::read_if(was_written, &bytes.as_chunks().0[0], self.volume);
        let read = read_steadily(once, |bytes| decode(bytes).is_some()).await?;
        Ok(read.filter(|read| read.unreadable.is_empty()).and_then(|read| decode(&read.bytes)))
    }

    /// Makes it what `table` gives.
    pub async fn update(&self, disk: &Disk, table: impl AsyncFn() -> Result<RemapTable>) -> Result<()> {
        for [first, second] in &self.pairs {
            match (self.update_at(disk, *first, &table).await, self.update_at(disk, *second, &table).await) {
                (Ok(()), Err(Error::Medium(_))) | (Err(Error::Medium(_)), Ok(())) => {}
                (first, second) => first.and(second)?,
            }
        }
        Ok(())
    }

    /// The same in every place, whatever they held while nobody kept them.
    pub async fn renew(&self, disk: &Disk, table: impl AsyncFn() -> Result<RemapTable>) -> Result<()> {
        for &offset in self.pairs.as_flattened() {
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
        &self,
        disk: &Disk,
        offset: u64,
        table: &impl AsyncFn() -> Result<RemapTable>,
    ) -> Result<()> {
        let mut failures = 0;
        loop {
            let swap = async {
                let old = disk.read(offset, SECTOR_BYTES).await?;
                let table = table().await?;
                let is_in_the_way = self.pairs.len() > 1 && table.spares_taken > SPARES_BESIDE_COPIES;
                if self.among_spares.contains(&offset) && is_in_the_way {
                    // The feature will never become active.
                    return Ok(Swap::Done);
                }
                let new = table.encode(self.volume, 0);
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
