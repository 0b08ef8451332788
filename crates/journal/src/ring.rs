//! One slot's journal on the disk: its head sector, and the ring that positions wrap around.
//!
//! The head has a copy behind the ring. That is written first, so it is never the older of the two.

use std::ops::Range;
use std::time::Duration;

use allmend_cluster::{
    Patience, READ_PATIENCE, READ_PAUSE, RemappedDisk, Stretch, read_around_errors, read_steadily,
};
use allmend_device::{Disk, Error as DiskError};
use allmend_env::sleep;
use allmend_format::record::{Ends, Head};
use allmend_format::{BLOCK_BYTES, SECTOR_BYTES, SealKey, Slot, Superblock, VolumeId};
use bytes::Bytes;

use crate::last_commit::LastCommit;
use crate::{Error, Result};

/// A commit up to this size is sent ahead of file data and checkpoints. A larger one would delay the
/// heartbeats, which travel the same way.
const URGENT_BYTES_MAX: usize = 32 << 10;

/// Where one journal lies. A position counts bytes since the journal was opened, and never wraps itself.
pub(crate) struct Ring {
    pub disk: RemappedDisk,
    pub volume: VolumeId,
    pub seal_key: SealKey,
    pub slot: Slot,
    pub last_commit: LastCommit,
    head_offset: u64,
    area: Range<u64>,
}

impl Ring {
    pub fn new(disk: RemappedDisk, superblock: &Superblock, slot: Slot) -> Self {
        let (head_offset, mut area) = (superblock.journal_head_offset(slot), superblock.journal_area(slot));
        area.end -= SECTOR_BYTES as u64;
        let last_commit = LastCommit::new(head_offset);
        Self {
            disk,
            volume: superblock.volume,
            seal_key: superblock.seal_key,
            slot,
            last_commit,
            head_offset,
            area,
        }
    }

    /// The ring of a journal that its writer no longer uses.
    pub fn private(disk: &Disk, superblock: &Superblock, slot: Slot) -> Self {
        Self::new(RemappedDisk::private(disk, superblock), superblock, slot)
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.area.end - self.area.start
    }

    pub fn offset(&self, position: u64) -> u64 {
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

    #[allmend_env::boxed]
    pub async fn read_head(&self) -> Result<Head> {
        self.find_head().await?.map_err(|_| Error::DamagedHead(self.slot))
    }

    /// What the head says of the slot's earlier journals. One that is damaged says nothing, and is about to be replaced.
    pub async fn read_ends(&self) -> Result<Ends> {
        match self.read_head().await {
            Err(Error::DamagedHead(_) | Error::Unsteady(_)) => Ok(Ends::default()),
            head => Ok(head?.ends),
        }
    }

    /// The head or its copy. If neither is to be had, the places of those that the disk cannot read.
    pub async fn find_head(&self) -> Result<Result<Head, Vec<u64>>> {
        let mut patience = Patience::new(READ_PATIENCE);
        loop {
            let mut unreadable = Vec::new();
            for offset in [self.head_offset, self.area.end] {
                let stretch = self.read_head_at(offset).await?;
                if let Some(head) = Head::decode(&stretch.bytes, self.volume, self.slot) {
                    if offset != self.head_offset {
                        tracing::warn!("the head of journal {} is damaged; going by its copy", self.slot);
                    }
                    return Ok(Ok(head));
                }
                unreadable.extend(stretch.unreadable);
            }
            if unreadable.is_empty() || patience.is_spent() {
                return Ok(Err(unreadable));
            }
            sleep(READ_PAUSE).await;
        }
    }

    async fn read_head_at(&self, offset: u64) -> Result<Stretch> {
        let read = async |offset, len| self.disk.read(offset, len).await;
        let once = async || read_around_errors(&read, offset, SECTOR_BYTES, Duration::ZERO).await;
        let is_sound = |bytes: &[u8]| Head::decode(bytes, self.volume, self.slot).is_some();
        read_steadily(once, is_sound).await?.ok_or(Error::Unsteady(self.slot))
    }

    /// It is read back, since an older head would lead a replay to no commit.
    pub async fn write_head(&self, head: Head) -> Result<()> {
        if head.tail.is_none() {
            self.last_commit.forget_within(self.area.clone());
        }
        let (disk, sector) = (self.disk.urgent(), Bytes::copy_from_slice(&head.encode()));
        disk.write_and_verify(self.area.end, sector.clone()).await?;
        Ok(disk.write_and_verify(self.head_offset, sector).await?)
    }

    /// Starts to read up to `bytes` at `position`, and says how many it will be. Unreadable sectors are tried
    /// for `patience`, and then given by their positions.
    pub fn read(
        &self,
        position: u64,
        bytes: usize,
        patience: Duration,
    ) -> (usize, impl Future<Output = Result<Stretch>> + use<>) {
        let (disk, offset, bytes) =
            (self.disk.clone(), self.offset(position), self.before_wrap(position, bytes));
        let read = async move {
            let read = async |offset, len| disk.read(offset, len).await;
            let mut stretch = read_around_errors(&read, offset, bytes, patience).await?;
            stretch.unreadable.iter_mut().for_each(|at| *at = *at - offset + position);
            Ok(stretch)
        };
        (bytes, read)
    }

    /// Like [`Ring::read`], but it unmaps.
    pub fn unmap(&self, position: u64, bytes: usize) -> (usize, impl Future<Output = Result<()>>) {
        let bytes = self.before_wrap(position, bytes);
        let offset = self.offset(position);
        self.last_commit.forget_within(offset..offset + bytes as u64);
        (bytes, async move { Ok(self.disk.unmap(offset, bytes as u64).await?) })
    }

    /// Unmaps `positions`, which may wrap. A disk that will not is no failure.
    pub async fn unmap_all(&self, mut positions: Range<u64>) -> Result<()> {
        while !positions.is_empty() {
            let (bytes, unmap) = self.unmap(positions.start, (positions.end - positions.start) as usize);
            match unmap.await {
                Err(Error::Disk(DiskError::Medium(_) | DiskError::Rejected(_))) => {}
                unmapped => unmapped?,
            }
            positions.start += bytes as u64;
        }
        Ok(())
    }

    /// Has a thin disk put storage behind `positions`, by writing there what is no commit and does not compress.
    pub async fn map(&self, mut positions: Range<u64>) -> Result<()> {
        while !positions.is_empty() {
            let offset = self.offset(positions.start);
            let bytes = self.before_wrap(positions.start, (positions.end - positions.start) as usize) as u64;
            self.last_commit.forget_within(offset..offset + bytes);
            let words = (offset..offset + bytes).step_by(8);
            let noise =
                words.flat_map(|at| at.wrapping_mul(at ^ 0x9e37_79b9_7f4a_7c15).swap_bytes().to_le_bytes());
            self.disk.map(offset, noise.collect::<Vec<_>>().into()).await?;
            positions.start += bytes;
        }
        Ok(())
    }

    pub fn sector_at_or_after(&self, position: u64) -> u64 {
        position.next_multiple_of(SECTOR_BYTES as u64)
    }

    /// The first position from `position` on at which a block of the disk begins.
    pub fn page_at_or_after(&self, position: u64) -> u64 {
        let offset = self.offset(position);
        position + offset.next_multiple_of(BLOCK_BYTES as u64).min(self.area.end) - offset
    }

    /// The last such position up to `position`, or else the start of the lap.
    pub fn page_at_or_before(&self, position: u64) -> u64 {
        let offset = self.offset(position);
        position - (offset % BLOCK_BYTES as u64).min(offset - self.area.start)
    }

    /// Notes that the disk has confirmed the `commit` at `position`. One that has gone to a spare is passed over.
    pub fn note_confirmed(&self, position: u64, commit: &[u8]) {
        let offset = self.offset(position);
        if !self.disk.is_replaced(offset) {
            self.last_commit.note(offset, commit);
        }
    }

    /// Writes a commit and reads it back: a replay would take a last one that the disk has lost for one that was never sent.
    pub async fn write(&self, position: u64, mut data: Bytes) -> Result<()> {
        let disk = if data.len() <= URGENT_BYTES_MAX { &self.disk.urgent() } else { &self.disk };
        let wrapped = data.split_off(self.before_wrap(position, data.len()));
        let offset = self.offset(position);
        self.last_commit.forget_within(offset..offset + data.len() as u64);
        self.last_commit.forget_within(self.area.start..self.area.start + wrapped.len() as u64);
        let first = disk.write_and_verify(offset, data);
        if wrapped.is_empty() {
            return Ok(first.await?);
        }
        allmend_env::reached("a commit wrapped around the ring");
        let (first, second) =
            futures::future::join(first, disk.write_and_verify(self.area.start, wrapped)).await;
        Ok(first.and(second)?)
    }
}

/// Gives every slot of a new volume an empty journal. It writes two sectors for each.
#[allmend_env::boxed]
pub async fn format_disk(disk: &Disk, superblock: &Superblock) -> Result<()> {
    format_slots(disk, superblock, 0..superblock.slots).await
}

/// Gives an empty journal to each of `slots`, which nobody may have used.
#[allmend_env::boxed]
pub async fn format_slots(disk: &Disk, superblock: &Superblock, slots: Range<u16>) -> Result<()> {
    // A thin disk that has filled could not take the head's copy, and the slot would be of no use.
    for some in slots.clone().collect::<Vec<_>>().chunks(32) {
        let copy = |slot: &u16| superblock.journal_area(Slot(*slot)).end - SECTOR_BYTES as u64;
        let writes = some.iter().map(|slot| disk.write(copy(slot), vec![0; SECTOR_BYTES].into()));
        futures::future::join_all(writes).await.into_iter().collect::<Result<(), _>>()?;
    }
    for slots in allmend_format::by_table(slots) {
        let offset = superblock.journal_head_offset(Slot(slots.start));
        disk.write(
            offset,
            slots.flat_map(|slot| Head::unused(superblock.volume, Slot(slot)).encode()).collect(),
        )
        .await?;
    }
    Ok(())
}

/// Lets a thin disk have the ring of `slot`, if its journal is closed. The caller must keep nodes out of the slot.
#[allmend_env::boxed]
pub async fn unmap_if_closed(disk: &Disk, superblock: &Superblock, slot: Slot) -> Result<()> {
    let ring = Ring::private(disk, superblock, slot);
    match ring.find_head().await? {
        // The last block has the copy of the head.
        Ok(Head { tail: None, .. }) => {
            ring.unmap_all(0..ring.page_at_or_before(ring.capacity_bytes() - 1)).await
        }
        _ => Ok(()),
    }
}

/// Closes the journal of `slot`, whatever it holds. It is for `fsck`, when a journal is damaged.
#[allmend_env::boxed]
pub async fn discard(disk: &Disk, superblock: &Superblock, slot: Slot) -> Result<()> {
    let (ring, head) =
        (Ring::private(disk, superblock, slot), Head::unused(superblock.volume, slot).encode());
    for offset in [ring.area.end, ring.head_offset] {
        ring.disk.write_readably(offset, Bytes::copy_from_slice(&head)).await?;
    }
    Ok(())
}
