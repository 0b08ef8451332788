//! One slot's journal on the disk: its head sector, and the ring that positions wrap around.
//!
//! The head has a copy behind the ring. That is written first, so it is never the older of the two.

use std::ops::Range;

use allmend_cluster::RemappedDisk;
use allmend_device::{Disk, Error as DiskError};
use allmend_format::record::Head;
use allmend_format::{SECTOR_BYTES, SealKey, Slot, Superblock, VolumeId};
use bytes::Bytes;
use futures::future::join_all;

use crate::{Error, Result};

/// A commit up to this size is sent ahead of file data and checkpoints. A larger one would delay the
/// heartbeats, which travel the same way.
const URGENT_BYTES_MAX: usize = 32 << 10;

/// How often to read something that fails its checksum, in case the fault lay on the way here.
pub(crate) const READ_ATTEMPTS: usize = 16;

/// A stretch of a ring, as far as the disk could read it.
pub(crate) struct Stretch {
    pub bytes: Bytes,
    /// The positions of the sectors that it could not read. Zeros stand in for them.
    pub unreadable: Vec<u64>,
}

/// Where one journal lies. A position counts bytes since the journal was opened, and never wraps itself.
pub(crate) struct Ring {
    pub disk: RemappedDisk,
    pub volume: VolumeId,
    pub seal_key: SealKey,
    pub slot: Slot,
    head_offset: u64,
    area: Range<u64>,
}

impl Ring {
    pub fn new(disk: RemappedDisk, superblock: &Superblock, slot: Slot) -> Self {
        let (head_offset, mut area) = (superblock.journal_head_offset(slot), superblock.journal_area(slot));
        area.end -= SECTOR_BYTES as u64;
        Self { disk, volume: superblock.volume, seal_key: superblock.seal_key, slot, head_offset, area }
    }

    /// The ring of a journal that its writer no longer uses.
    pub fn private(disk: &Disk, superblock: &Superblock, slot: Slot) -> Self {
        Self::new(RemappedDisk::private(disk, superblock), superblock, slot)
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.area.end - self.area.start
    }

    fn offset(&self, position: u64) -> u64 {
        self.area.start + position % self.capacity_bytes()
    }

    /// How many of the `bytes` at `position` come before the ring wraps.
    fn before_wrap(&self, position: u64, bytes: usize) -> usize {
        (self.area.end - self.offset(position)).min(bytes as u64) as usize
    }

    pub fn damaged(&self, position: u64, problem: &'static str) -> Error {
        Error::Damaged { slot: self.slot, offset: self.offset(position), problem }
    }

    pub fn unreadable_end(&self, position: u64) -> Error {
        Error::UnreadableEnd { slot: self.slot, offset: self.offset(position) }
    }

    pub async fn read_head(&self) -> Result<Head> {
        if let Some(head) = self.read_head_at(self.head_offset).await? {
            return Ok(head);
        }
        tracing::warn!("the head of journal {} is damaged; going by its copy", self.slot);
        self.read_head_at(self.area.end).await?.ok_or(Error::DamagedHead(self.slot))
    }

    /// Reads until it gets a sound head. `None` only if the disk cannot read there, or keeps giving the same bytes.
    async fn read_head_at(&self, offset: u64) -> Result<Option<Head>> {
        let mut unsound = Vec::new();
        while unsound.len() < READ_ATTEMPTS {
            let read = match self.disk.read(offset, SECTOR_BYTES).await {
                Err(DiskError::Medium(_)) => return Ok(None),
                read => read?,
            };
            if let Some(head) = Head::decode(&read, self.volume, self.slot) {
                return Ok(Some(head));
            }
            unsound.push(read);
        }
        let is_steady = unsound.windows(2).any(|pair| pair[0] == pair[1]);
        if is_steady { Ok(None) } else { Err(Error::Unsteady(self.slot)) }
    }

    pub async fn write_head(&self, head: Head) -> Result<()> {
        let (disk, sector) = (self.disk.urgent(), Bytes::copy_from_slice(&head.encode()));
        disk.write(self.area.end, sector.clone()).await?;
        Ok(disk.write(self.head_offset, sector).await?)
    }

    /// Starts to read up to `bytes` at `position`, and says how many it will be.
    pub fn read(
        &self,
        position: u64,
        bytes: usize,
    ) -> (usize, impl Future<Output = Result<Stretch>> + use<>) {
        let (disk, offset, bytes) =
            (self.disk.clone(), self.offset(position), self.before_wrap(position, bytes));
        let read = async move {
            match disk.read(offset, bytes).await {
                Err(DiskError::Medium(_)) => read_by_sector(&disk, offset, position, bytes).await,
                read => Ok(Stretch { bytes: read?, unreadable: Vec::new() }),
            }
        };
        (bytes, read)
    }

    /// Like [`Ring::read`], but it unmaps.
    pub fn unmap(&self, position: u64, bytes: usize) -> (usize, impl Future<Output = Result<()>>) {
        let bytes = self.before_wrap(position, bytes);
        (bytes, async move { Ok(self.disk.raw().unmap(self.offset(position), bytes as u64).await?) })
    }

    pub async fn write(&self, position: u64, mut data: Bytes) -> Result<()> {
        let disk = if data.len() <= URGENT_BYTES_MAX { &self.disk.urgent() } else { &self.disk };
        let wrapped = data.split_off(self.before_wrap(position, data.len()));
        let first = disk.write(self.offset(position), data);
        if wrapped.is_empty() {
            return Ok(first.await?);
        }
        allmend_env::reached("a commit wrapped around the ring");
        let (first, second) = futures::future::join(first, disk.write(self.area.start, wrapped)).await;
        Ok(first.and(second)?)
    }
}

/// Gets what can be had of the `bytes` at `offset` of the disk, which is `position` of a ring.
async fn read_by_sector(disk: &RemappedDisk, offset: u64, position: u64, bytes: usize) -> Result<Stretch> {
    let skips = (0..bytes as u64).step_by(SECTOR_BYTES);
    let sectors = join_all(skips.clone().map(|skip| disk.read(offset + skip, SECTOR_BYTES))).await;
    let (mut bytes, mut unreadable) = (Vec::with_capacity(bytes), Vec::new());
    for (skip, sector) in skips.zip(sectors) {
        match sector {
            Err(DiskError::Medium(_)) => {
                bytes.extend_from_slice(&[0; SECTOR_BYTES]);
                unreadable.push(position + skip);
            }
            sector => bytes.extend_from_slice(&sector?),
        }
    }
    Ok(Stretch { bytes: bytes.into(), unreadable })
}

/// Gives every slot of a new volume an empty journal. It writes one sector for each.
pub async fn format_disk(disk: &Disk, superblock: &Superblock) -> Result<()> {
    format_slots(disk, superblock, 0..superblock.slots).await
}

/// Gives an empty journal to each of `slots`, which nobody may have used.
pub async fn format_slots(disk: &Disk, superblock: &Superblock, slots: Range<u16>) -> Result<()> {
    let offset = superblock.journal_head_offset(Slot(slots.start));
    let heads = slots.flat_map(|slot| Head::unused(superblock.volume, Slot(slot)).encode());
    Ok(disk.write(offset, heads.collect()).await?)
}

/// Closes the journal of `slot`, whatever it holds. It is for `fsck`, when a journal is damaged.
pub async fn discard(disk: &Disk, superblock: &Superblock, slot: Slot) -> Result<()> {
    Ring::private(disk, superblock, slot).write_head(Head::unused(superblock.volume, slot)).await
}
