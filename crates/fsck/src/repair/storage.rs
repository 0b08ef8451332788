//! Storage for a repair on a thin disk, where any write to a place that is not mapped may be refused.
//!
//! A round that stopped half way would keep nodes from mounting, and only a mount can delete files to make room. So a
//! round has the disk map all that it will write before it overwrites anything. If that is refused, the volume is as the
//! last round left it, and what was mapped in vain is given back.

use std::ops::Range;

use allmend_device::Error as DiskError;
use allmend_format::{BLOCK_BYTES, Block, BlockAddr, Extent};

use super::writer::scratch_area;
use crate::Result;
use crate::volume::Volume;

/// Maps the scratch area, with bytes that are no block and do not compress.
pub(super) async fn map_scratch(volume: &Volume) -> Result<()> {
    let area = scratch_area(volume);
    let word = |at: u64| at.wrapping_mul(at ^ 0x9e37_79b9_7f4a_7c15).swap_bytes().to_le_bytes();
    Ok(volume.disk.map(area.start, Vec::from_iter(area.step_by(8).flat_map(word)).into()).await?)
}

/// Maps the block at `addr` without changing it. One that is sealed has been written, and so is mapped already.
pub(super) async fn map_home(volume: &Volume, addr: BlockAddr) -> Result<()> {
    let is_sealed = |bytes: &[u8]| Block::verify(bytes, volume.superblock.seal_key, addr).is_ok();
    let home = volume.read(addr.offset(), BLOCK_BYTES, is_sealed).await?;
    if home.unreadable.is_empty() && !is_sealed(&home.bytes) {
        volume.disk.write(addr.offset(), home.bytes).await?;
    }
    Ok(())
}

/// Unmaps the scratch area and the `unused` blocks, which no file has.
pub(super) async fn give_back(volume: &Volume, unused: &[Extent]) -> Result<()> {
    let unused = unused.iter().map(|extent| extent.start.offset()..extent.end().offset());
    unmap(volume, unused.chain([scratch_area(volume)])).await
}

/// Unmaps the journals, which are all closed. That takes the reserves from which nodes mount on a full disk.
pub(super) async fn take_from_journals(volume: &Volume) -> Result<()> {
    unmap(volume, volume.superblock.all_slots().map(|slot| volume.superblock.journal_area(slot))).await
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
