//! Retired blocks apart, ledgers and groups hold nothing that the files do not imply, so they are simply made anew.
//!
//! All pools come out empty. Only the blocks that differ are written.

use std::collections::BTreeMap;

use allmend_format::ledger::{Cell, Entry, PAGE_CELLS};
use allmend_format::{Block, BlockAddr, BlockKind, Extent, FileId, Slot, Superblock};

use super::writer::Writer;
use crate::Result;
use crate::bitmaps::{Group, for_each_group};
use crate::claims::{Claim, Claimant, within};
use crate::survey::Survey;
use crate::volume::{Fetched, Volume};

/// Gives the first slot the totals, those of the quotas too, and deals the `orphans` out evenly. Each slot keeps its retired blocks.
pub(super) async fn write_ledgers(
    volume: &Volume,
    survey: &Survey,
    orphans: &[FileId],
    writer: &mut Writer<'_>,
) -> Result<()> {
    let superblock = &volume.superblock;
    let mut shares = orphans.chunks(orphans.len().div_ceil(superblock.slots.into()).max(1));
    let retired = retired_blocks(&survey.census.claims);
    let heads = volume.fetch(superblock.all_slots().map(|slot| superblock.ledger_page(slot, 0))).await?;
    for (slot, old_head) in superblock.all_slots().zip(heads) {
        let kept = retired.iter().filter(|(_, by)| **by == slot).map(|(block, _)| Cell::retiring(*block));
        let listed = shares.next().unwrap_or_default().iter().map(|file| Some(Entry::Orphan(*file)).into());
        let mut pages = ledger(superblock, slot, &Vec::from_iter(kept.chain(listed)));
        if slot == Slot(0) {
            let (summary, totals) = (&mut pages[0].ledger_mut().summary, survey.usage.totals());
            (summary.used_blocks, summary.files) = (totals.used_blocks.into(), totals.files.into());
        }
        for page in &pages[1..] {
            writer.write(page).await?;
        }
        write_if_changed(writer, pages.swap_remove(0), &old_head).await?;
    }
    for page in survey.quotas.proper_pages(superblock, &survey.census) {
        let old = volume.fetch_one(page.addr()).await?;
        write_if_changed(writer, page, &old).await?;
    }
    Ok(())
}

/// Each retired block once, unless a file has it too.
fn retired_blocks(claims: &[Claim]) -> BTreeMap<BlockAddr, Slot> {
    let retired = |claim: &Claim| match claim.by() {
        Claimant::Retired(slot) => Some((claim.extent().start, slot)),
        _ => None,
    };
    let mut blocks = BTreeMap::from_iter(claims.iter().filter_map(retired));
    for claim in claims.iter().filter(|claim| matches!(claim.by(), Claimant::Metadata(_) | Claimant::Data(_)))
    {
        while let Some((&block, _)) = blocks.range(claim.extent().start..claim.extent().end()).next() {
            blocks.remove(&block);
        }
    }
    blocks
}

fn ledger(superblock: &Superblock, slot: Slot, cells: &[Cell]) -> Vec<Block> {
    let cells = &cells[..cells.len().min(superblock.ledger_pages as usize * PAGE_CELLS)];
    let further_pages = (cells.len().saturating_sub(1) / PAGE_CELLS) as u32;
    let blank = |page| {
        Block::new(BlockKind::Ledger, superblock.volume, superblock.ledger_page(slot, page), slot.into())
    };
    let mut pages: Vec<_> = (0..=further_pages).map(blank).collect();
    for (index, cell) in cells.iter().enumerate() {
        pages[index / PAGE_CELLS].ledger_mut().cells[index % PAGE_CELLS] = *cell;
    }
    let entries = cells.iter().filter_map(|cell| cell.get()).count();
    let summary = &mut pages[0].ledger_mut().summary;
    (summary.further_pages, summary.entries) = (further_pages.into(), (entries as u32).into());
    pages
}

/// Makes the groups say that exactly the blocks of the union `taken` have left them.
pub(super) async fn write_groups(volume: &Volume, taken: &[Extent], writer: &mut Writer<'_>) -> Result<()> {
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
            // Leaks and pools have become free, and a thin disk has not been told.
            header.group_mut().unmap_marks[*index] = 1;
        }
        write_if_changed(writer, header, &group.header).await
    };
    for_each_group(volume, taken, rewrite).await
}

async fn write_if_changed(writer: &mut Writer<'_>, mut new: Block, old: &Fetched) -> Result<()> {
    if let Ok(old) = old {
        new.set_version(old.version());
        if new == *old {
            return Ok(());
        }
        new.set_version(old.version().wrapping_add(1));
    }
    writer.write(&new).await
}
