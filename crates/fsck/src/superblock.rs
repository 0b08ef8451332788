//! Finding the superblock, in the disk's first block or else in the volume's last.

use allmend_device::{Disk, Error as DiskError};
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, GroupId, Slot, Superblock, SuperblockError};

use crate::{Error, Result};

/// The volume's superblock, and which of its two places does not hold it.
pub(crate) struct Found {
    pub superblock: Superblock,
    pub spoilt: Option<BlockAddr>,
    /// The first block is not even a damaged superblock, so the disk may since have been put to
    /// another use. Nothing is written to such a disk unless a repair was asked for.
    pub doubtful: bool,
}

pub(crate) async fn find(disk: &Disk, old_disk_bytes: Option<u64>) -> Result<Found> {
    let blocks = disk.capacity_bytes() / BLOCK_BYTES as u64;
    let end = old_disk_bytes.map_or(blocks, |bytes| blocks.min(bytes / BLOCK_BYTES as u64));
    match read(disk, BlockAddr(0)).await? {
        Ok(superblock) if superblock.blocks > blocks => {
            Err(Error::Shrunk { needed: superblock.blocks, blocks })
        }
        Ok(superblock) => {
            let copy = read(disk, superblock.copy_addr()).await?;
            // A growth that was cut short may have got as far as the copy.
            let spoilt =
                (!copy.is_ok_and(|copy| superblock.leads_to(&copy))).then_some(superblock.copy_addr());
            Ok(Found { superblock, spoilt, doubtful: false })
        }
        Err(error @ (SuperblockError::Obsolete(_) | SuperblockError::Incompatible(_))) => Err(error.into()),
        Err(error) => match read(disk, BlockAddr(end.saturating_sub(1))).await? {
            Ok(superblock) if superblock.blocks == end => {
                if end < blocks && !is_genuine(disk, &superblock).await? {
                    return Err(Error::UnprovenCopy);
                }
                if end < blocks && has_grown_past(disk, &superblock).await? {
                    return Err(Error::OutdatedCopy);
                }
                let doubtful = error != SuperblockError::Damaged;
                Ok(Found { superblock, spoilt: Some(BlockAddr(0)), doubtful })
            }
            _ if error == SuperblockError::Damaged => Err(Error::NoSuperblock),
            _ => Err(error.into()),
        },
    }
}

/// Whether `copy` has the volume's key. Only the disk's last block is sure never to have held a file's
/// data: where the volume ended before it grew, a user may have written a superblock of their own. The first
/// ledger page is the witness, since it has the same place whatever `copy` says.
async fn is_genuine(disk: &Disk, copy: &Superblock) -> Result<bool> {
    let addr = copy.ledger_page(Slot(0), 0);
    Ok(Block::verify(&disk.read(addr.offset(), BLOCK_BYTES).await?, copy.seal_key, addr).is_ok())
}

/// Whether there is a group or a slot that `copy` does not know of. A growth leaves the old copy where it was,
/// and a repair from that would cut off all that has been added.
async fn has_grown_past(disk: &Disk, copy: &Superblock) -> Result<bool> {
    let header = (copy.groups < copy.groups_max).then(|| copy.group_header(GroupId(copy.groups)));
    let ledger = (copy.slots < copy.slots_max).then(|| copy.ledger_page(Slot(copy.slots), 0));
    for addr in header.into_iter().chain(ledger) {
        if Block::verify(&disk.read(addr.offset(), BLOCK_BYTES).await?, copy.seal_key, addr).is_ok() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if a node grew the volume after `found` was read, and before the nodes were shut out.
pub(crate) async fn check_unchanged(disk: &Disk, found: &Superblock) -> Result<()> {
    match read(disk, BlockAddr(0)).await? {
        Ok(superblock) if superblock != *found => Err(Error::Grown),
        _ => Ok(()),
    }
}

async fn read(disk: &Disk, addr: BlockAddr) -> Result<Result<Superblock, SuperblockError>> {
    match disk.read(addr.offset(), BLOCK_BYTES).await {
        Err(DiskError::Medium(_)) => Ok(Err(SuperblockError::Damaged)),
        bytes => Ok(Superblock::decode(&bytes?)),
    }
}
