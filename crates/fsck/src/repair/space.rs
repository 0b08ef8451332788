//! Slot lists and groups hold nothing that the files do not imply, so they are simply made anew.
//!
//! All local allocations come out empty. Only the blocks that differ are written.

use allmend_format::slot_list::{PAGE_CELLS, SlotListEntry};
use allmend_format::{Block, BlockKind, Extent, FileId, Slot, Superblock};

use super::double_write::DoubleWriter;
use crate::Result;
use crate::bitmaps::{Group, for_each_group};
use crate::claims::within;
use crate::inode_map::FileNumber;
use crate::scan::Scan;
use crate::volume::{Fetched, Volume};

/// Gives the first slot the totals, and deals the orphans out evenly.
pub(super) async fn write_slot_lists(
    volume: &Volume,
    scan: &Scan,
    writer: &mut DoubleWriter<'_>,
) -> Result<()> {
    let superblock = &volume.superblock;
    let orphans: Vec<_> = (scan.inodes.existing())
        .filter(|(number, file, _)| {
            let unlinked = file.links == 0 && scan.namespace.links(*number) == 0;
            *number != FileNumber::ROOT && (unlinked || file.trimming)
        })
        .map(|(_, file, _)| file.id)
        .collect();
    let mut shares = orphans.chunks(orphans.len().div_ceil(superblock.slots.into()).max(1));
    let heads = volume.fetch(superblock.all_slots().map(|slot| superblock.slot_list_page(slot, 0))).await?;
    for (slot, old_head) in superblock.all_slots().zip(heads) {
        let mut pages = slot_list(superblock, slot, shares.next().unwrap_or_default());
        if slot == Slot(0) {
            let (summary, totals) = (&mut pages[0].slot_list_mut().summary, scan.usage.totals());
            (summary.used_blocks, summary.files) = (totals.used_blocks.into(), totals.files.into());
        }
        for page in &pages[1..] {
            writer.write(page).await?;
        }
        write_if_changed(writer, pages.swap_remove(0), &old_head).await?;
    }
    Ok(())
}

fn slot_list(superblock: &Superblock, slot: Slot, orphans: &[FileId]) -> Vec<Block> {
    let orphans = &orphans[..orphans.len().min(superblock.slot_list_pages as usize * PAGE_CELLS)];
    let further_pages = (orphans.len().saturating_sub(1) / PAGE_CELLS) as u32;
    let blank = |page| {
        Block::new(BlockKind::SlotList, superblock.volume, superblock.slot_list_page(slot, page), slot.into())
    };
    let mut pages: Vec<_> = (0..=further_pages).map(blank).collect();
    for (index, orphan) in orphans.iter().enumerate() {
        pages[index / PAGE_CELLS].slot_list_mut().cells[index % PAGE_CELLS]
            .set(Some(SlotListEntry::Orphan(*orphan)));
    }
    let summary = &mut pages[0].slot_list_mut().summary;
    (summary.further_pages, summary.entries) = (further_pages.into(), (orphans.len() as u32).into());
    pages
}

/// Gives the first slot the use of every quota.
pub(super) async fn write_quota_counters(
    volume: &Volume,
    scan: &Scan,
    writer: &mut DoubleWriter<'_>,
) -> Result<()> {
    for page in scan.quotas.proper_pages(&volume.superblock, &scan.inodes) {
        let old = volume.fetch_one(page.addr()).await?;
        write_if_changed(writer, page, &old).await?;
    }
    Ok(())
}

/// Makes the groups say that exactly the blocks of the union `taken` have left them.
pub(super) async fn write_groups(
    volume: &Volume,
    taken: &[Extent],
    writer: &mut DoubleWriter<'_>,
) -> Result<()> {
    let superblock = &volume.superblock;
    let rewrite = async |group: Group| {
        let blank = |kind, addr| Block::new(kind, superblock.volume, addr, group.id.into());
        let mut header = blank(BlockKind::Group, superblock.group_header(group.id));
        if let Ok(old) = &group.header {
            header.group_mut().unmap_marks = old.group().unmap_marks;
        }
        for (index, old) in &group.bitmaps {
            let space = superblock.bitmap_space(group.id, *index);
            let mut bitmap = blank(BlockKind::Bitmap, superblock.bitmap(group.id, *index));
            for extent in within(taken, space) {
                bitmap.set_bits(extent.start.0 - space.start.0..extent.end().0 - space.start.0, true);
                header.group_mut().taken[*index] += extent.blocks as u16;
            }
            write_if_changed(writer, bitmap, old).await?;
            // Leaks and local allocations have become free, and a thin disk has not been told.
            header.group_mut().unmap_marks[*index] = 1;
        }
        write_if_changed(writer, header, &group.header).await
    };
    for_each_group(volume, taken, rewrite).await
}

async fn write_if_changed(writer: &mut DoubleWriter<'_>, mut new: Block, old: &Fetched) -> Result<()> {
    if let Ok(old) = old {
        new.set_version(old.version());
        if new == *old {
            return Ok(());
        }
        new.set_version(old.version().wrapping_add(1));
    }
    writer.write(&new).await
}
