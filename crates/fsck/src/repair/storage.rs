//! Storage for a repair on a thin disk, where any write to a place that is not mapped may be refused.
//!
//! A round that stopped half way would keep nodes from mounting, and only a mount can delete files to make room. So a
//! round has the disk map all that it will write before it overwrites anything. If that is refused, the volume is as the
//! last round left it, and what was mapped in vain is given back.
//!
//! After a salvage and the like, no node may mount before the files' blocks are safe from reuse. The repair then takes
//! all the storage that the volume can spare. If that is too little, it writes just the ledgers and the groups.

use std::ops::Range;

use allmend_device::Error as DiskError;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, Extent};

use super::writer::Scratch;
use crate::Result;
use crate::bitmaps::{Group, for_each_group};
use crate::claims::gaps;
use crate::volume::Volume;

/// Maps the scratch area, with bytes that are no block and do not compress.
pub(super) async fn map_scratch(volume: &Volume, scratch: Scratch) -> Result<()> {
    let area = scratch.area(volume);
    let word = |at: u64| at.wrapping_mul(at ^ 0x9e37_79b9_7f4a_7c15).swap_bytes().to_le_bytes();
    Ok(volume.disk.map(area.start, Vec::from_iter(area.step_by(8).flat_map(word)).into()).await?)
}

/// Maps the block at `addr` without changing it. One that has been written needs that too, if a snapshot shares its storage.
pub(super) async fn map_home(volume: &Volume, addr: BlockAddr) -> Result<()> {
    let is_sealed = |bytes: &[u8]| Block::verify(bytes, volume.superblock.seal_key, addr).is_ok();
    let home = volume.read(addr.offset(), BLOCK_BYTES, is_sealed).await?;
    if home.unreadable.is_empty() {
        volume.disk.write(addr.offset(), home.bytes).await?;
    }
    Ok(())
}

/// Unmaps the scratch area and the `unused` blocks, which no file has.
pub(super) async fn give_back(volume: &Volume, unused: &[Extent]) -> Result<()> {
    let unused = unused.iter().copied().map(bytes_of);
    unmap(volume, unused.chain([Scratch::Whole.area(volume)])).await
}

/// Unmaps the journals, which are all closed, and the blocks that are not among those `claimed` by files.
pub(super) async fn take_all_unused(volume: &Volume, claimed: &[Extent]) -> Result<()> {
    // What cannot be read just now may be the only claim to some of those.
    volume.unreadable.check()?;
    take_from_journals(volume).await?;
    let superblock = &volume.superblock;
    let unmap_free = async |group: Group| {
        let may_be_mapped = |index: &usize| {
            group.bitmaps.iter().any(|(used, _)| used == index)
                || group.header.as_ref().is_ok_and(|header| header.group().unmap_marks[*index] != 0)
        };
        let indexes = (0..superblock.bitmaps_per_group()).filter(may_be_mapped);
        let free = indexes.flat_map(|index| gaps(claimed, superblock.bitmap_space(group.id, index)));
        unmap(volume, free.map(bytes_of)).await
    };
    for_each_group(volume, claimed, unmap_free).await
}

/// Unmaps the journals that are closed. That takes the reserves from which nodes mount on a full disk.
pub(crate) async fn take_from_journals(volume: &Volume) -> Result<()> {
    for slot in volume.superblock.all_slots() {
        allmend_journal::unmap_if_closed(volume.disk.raw(), &volume.superblock, slot).await?;
    }
    Ok(())
}

fn bytes_of(extent: Extent) -> Range<u64> {
    extent.start.offset()..extent.end().offset()
}

async fn unmap(volume: &Volume, areas: impl Iterator<Item = Range<u64>>) -> Result<()> {
    for area in areas {
        match volume.disk.unmap(area.start, area.end - area.start).await {
            Err(DiskError::Medium(_) | DiskError::Rejected(_)) => {}
            unmapped => unmapped?,
        }
    }
    Ok(())
}
