//! Finding the superblock, in the disk's first block or else in the volume's last.

use allmend_device::Disk;
use allmend_format::slot::Control;
use allmend_format::{
    BLOCK_BYTES, Block, BlockAddr, GroupId, InSector, SECTOR_BYTES, Slot, Superblock, SuperblockError,
};

use crate::volume::Volume;
use crate::{Error, Findings, Problem, Result, Subject, Unreadable, growth};

/// The volume's superblock, and which of its two places does not hold it.
pub(crate) struct Found {
    pub superblock: Superblock,
    pub spoilt: Option<BlockAddr>,
    /// The first block is not even a damaged superblock, so the disk may since have been put to
    /// another use. Nothing is written to such a disk unless a repair was asked for.
    pub doubtful: bool,
    /// An earlier repair is unfinished.
    pub was_marked: bool,
}

impl Found {
    pub fn note_spoilt(&self, findings: &mut Findings) {
        if let Some(addr) = self.spoilt {
            let detail = "it should hold the superblock, as the block at the disk's other end does";
            findings.note(Problem::Superblock, Subject::Blocks(addr.into()), detail);
        }
    }
}

#[allmend_env::boxed]
pub(crate) async fn find(disk: &Disk, old_disk_bytes: Option<u64>, unreadable: &Unreadable) -> Result<Found> {
    let blocks = disk.capacity_bytes() / BLOCK_BYTES as u64;
    let end = old_disk_bytes.map_or(blocks, |bytes| blocks.min(bytes / BLOCK_BYTES as u64));
    match read_first(disk, unreadable).await? {
        Ok((superblock, _)) if superblock.blocks > blocks => {
            Err(Error::Shrunk { needed: superblock.blocks, blocks })
        }
        Ok((superblock, was_marked)) => {
            let copy = read(disk, unreadable, superblock.copy_addr().offset()).await?;
            // A growth that was cut short may have got as far as the copy.
            let spoilt =
                (!copy.is_ok_and(|(copy, _)| superblock.leads_to(&copy))).then_some(superblock.copy_addr());
            Ok(Found { superblock, spoilt, doubtful: false, was_marked })
        }
        Err(
            error @ (SuperblockError::Obsolete(_)
            | SuperblockError::Incompatible(_)
            | SuperblockError::Labelled(_)),
        ) => Err(error.into()),
        Err(error) => match read(disk, unreadable, BlockAddr(end.saturating_sub(1)).offset()).await? {
            Ok((superblock, _)) if superblock.blocks == end => {
                if end < blocks && !is_genuine(disk, unreadable, &superblock).await? {
                    return Err(Error::UnprovenCopy);
                }
                if end < blocks && has_grown_past(disk, unreadable, &superblock).await? {
                    return Err(Error::OutdatedCopy);
                }
                let doubtful = error != SuperblockError::Damaged;
                Ok(Found { superblock, spoilt: Some(BlockAddr(0)), doubtful, was_marked: false })
            }
            _ if error == SuperblockError::Damaged => Err(Error::NoSuperblock),
            _ => Err(error.into()),
        },
    }
}

/// Whether `copy` has the volume's key. Only the disk's last block is sure never to have held a file's
/// data: where the volume ended before it grew, a user may have written a superblock of their own. The first
/// ledger page is the witness, since it has the same place whatever `copy` says.
async fn is_genuine(disk: &Disk, unreadable: &Unreadable, copy: &Superblock) -> Result<bool> {
    is_sealed(disk, unreadable, copy, copy.ledger_page(Slot(0), 0)).await
}

/// Whether the volume may have something in a group or a slot that `copy` does not know of. A growth leaves the old copy
/// where it was, and a repair from that would cut off all that has been added. But one that was cut short may have laid
/// out new parts and written no other copy.
async fn has_grown_past(disk: &Disk, unreadable: &Unreadable, copy: &Superblock) -> Result<bool> {
    let header = (copy.groups < copy.groups_max).then(|| copy.group_header(GroupId(copy.groups)));
    let ledger = (copy.slots < copy.slots_max).then(|| copy.ledger_page(Slot(copy.slots), 0));
    for addr in header.into_iter().chain(ledger) {
        if is_sealed(disk, unreadable, copy, addr).await? {
            let last = BlockAddr(disk.capacity_bytes() / BLOCK_BYTES as u64 - 1);
            let later = read(disk, unreadable, last.offset()).await?;
            return Ok(later.is_ok_and(|(later, _)| later.volume == copy.volume)
                || !growth::is_unused(disk, copy).await?);
        }
    }
    Ok(false)
}

/// Fails if a node grew the volume after `found` was read, and before the nodes were shut out. Says whether an
/// earlier repair is unfinished.
pub(crate) async fn check_unchanged(
    disk: &Disk,
    unreadable: &Unreadable,
    found: &Superblock,
) -> Result<bool> {
    match read_first(disk, unreadable).await? {
        Ok((superblock, _)) if superblock != *found => Err(Error::Grown),
        Ok((_, is_marked)) => Ok(is_marked),
        // A node that was still at work may have used what a growth had added.
        Err(_)
            if found.blocks < disk.capacity_bytes() / BLOCK_BYTES as u64
                && has_grown_past(disk, unreadable, found).await? =>
        {
            Err(Error::OutdatedCopy)
        }
        Err(_) => Ok(false),
    }
}

/// Notes damage to the table of LUNs and their labels, each of which is kept twice. Says whether there is any.
pub(crate) async fn check_luns(disk: &Disk, findings: &mut Findings) -> Result<bool> {
    let Some(luns) = allmend_luns::Luns::several(disk) else { return Ok(false) };
    let damaged = luns.damaged_copies().await?;
    damaged.iter().for_each(|detail| findings.note(Problem::Superblock, Subject::Volume, detail));
    Ok(!damaged.is_empty())
}

/// Whether a mount could read the superblock.
pub(crate) async fn is_readable(volume: &Volume) -> Result<bool> {
    Ok(read_first(volume.disk.raw(), &volume.unreadable).await?.is_ok())
}

/// Writes the copy, if the disk takes it. A volume can do without, and a repair that stopped here would keep it locked.
pub(crate) async fn write_copy(volume: &Volume) -> Result<()> {
    match volume.disk.raw().write(volume.superblock.copy_addr().offset(), volume.superblock.encode()).await {
        Err(allmend_device::Error::Medium(_)) => Ok(()),
        written => Ok(written?),
    }
}

/// Whether the copy can be read, and is right.
pub(crate) async fn has_copy(volume: &Volume) -> Result<bool> {
    let copy = read(volume.disk.raw(), &volume.unreadable, volume.superblock.copy_addr().offset()).await?;
    Ok(copy.is_ok_and(|(copy, _)| volume.superblock.leads_to(&copy)))
}

/// A superblock without the mark of an unfinished repair, and whether it had that.
type Read = Result<(Superblock, bool), SuperblockError>;

/// The superblock that a mount goes by: that in sector 0, or its stand-in.
async fn read_first(disk: &Disk, unreadable: &Unreadable) -> Result<Read> {
    if let Some(first) = read_sector(disk, unreadable, 0).await? {
        return Ok(first);
    }
    let stand_in = read(disk, unreadable, Superblock::STAND_IN_OFFSET).await?;
    match &stand_in {
        Ok((it, _)) if it.is_moved() && !is_of_a_former_volume(disk, unreadable, it).await? => Ok(stand_in),
        _ => Ok(Err(SuperblockError::Damaged)),
    }
}

/// The `mkfs` of an earlier release leaves a stand-in where it is, but rewrites the control sectors.
async fn is_of_a_former_volume(disk: &Disk, unreadable: &Unreadable, stand_in: &Superblock) -> Result<bool> {
    let read = async |at, len| disk.read(at, len).await;
    let control = unreadable.read(read, stand_in.control_offset(Slot(0)), SECTOR_BYTES, |_| true).await?;
    Ok(control.bytes.first_chunk().is_some_and(|it| Control::is_of_another_volume(it, stand_in.volume)))
}

async fn read(disk: &Disk, unreadable: &Unreadable, offset: u64) -> Result<Read> {
    Ok(read_sector(disk, unreadable, offset).await?.unwrap_or(Err(SuperblockError::Damaged)))
}

/// `None` if the disk cannot read it.
async fn read_sector(disk: &Disk, unreadable: &Unreadable, offset: u64) -> Result<Option<Read>> {
    let (read, is_sound) =
        (async |at, len| disk.read(at, len).await, |it: &[u8]| Superblock::decode(it).is_ok());
    let read = unreadable.read(read, offset, SECTOR_BYTES, is_sound).await?;
    if !read.unreadable.is_empty() {
        return Ok(None);
    }
    Ok(Some(Superblock::decode(&read.bytes).map(|mut superblock| {
        let was_marked = superblock.features.set_unfinished_repair(false);
        (superblock, was_marked)
    })))
}

/// Whether the block at `addr` is sealed with the key of `copy`.
async fn is_sealed(disk: &Disk, unreadable: &Unreadable, copy: &Superblock, addr: BlockAddr) -> Result<bool> {
    let is_sound = |bytes: &[u8]| Block::verify(bytes, copy.seal_key, addr).is_ok();
    let read = unreadable
        .read(async |at, len| disk.read(at, len).await, addr.offset(), BLOCK_BYTES, is_sound)
        .await?;
    unreadable.need(&read.unreadable);
    unreadable.check()?;
    Ok(is_sound(&read.bytes))
}
