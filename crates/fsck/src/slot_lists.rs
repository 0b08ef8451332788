//! The slot lists: their local allocations become claims, and their orphans join the inode map.
//!
//! An orphan's cell may outlive the work that it stands for, when another node did that work. Such
//! a cell is not damage, and its owner drops it when it next looks.

use allmend_format::slot_list::SlotListEntry;
use allmend_format::{Block, BlockKind, FileId, Slot};
use rustc_hash::FxHashSet;

use crate::claims::{Claim, Claimant};
use crate::inode_map::InodeMap;
use crate::volume::{Fetched, Volume, expect};
use crate::{Problem, Result, Subject};

/// The volume's use, as the slot lists add it up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub used_blocks: i64,
    pub files: i64,
}

/// Enters every slot list in `inodes`.
pub(crate) async fn read_all(volume: &Volume, inodes: &mut InodeMap) -> Result<Totals> {
    let superblock = &volume.superblock;
    let heads = volume.fetch(superblock.all_slots().map(|slot| superblock.slot_list_page(slot, 0))).await?;
    let mut totals = Totals::default();
    for (slot, head) in superblock.all_slots().zip(heads) {
        let mut slot_list = SlotListCheck { volume, inodes, slot, entries: 0, orphans: FxHashSet::default() };
        let Some(head) = slot_list.add_page(0, head) else { continue };
        let summary = head.slot_list().summary;
        totals.used_blocks = totals.used_blocks.wrapping_add(summary.used_blocks.get());
        totals.files = totals.files.wrapping_add(summary.files.get());
        let further = summary.further_pages.get();
        if further >= superblock.slot_list_pages {
            slot_list.flaw(Problem::SlotList, format_args!("its slot list claims {further} further pages"));
            continue;
        }
        let pages = volume.fetch((1..=further).map(|page| superblock.slot_list_page(slot, page))).await?;
        for (page, fetched) in (1..).zip(pages) {
            slot_list.add_page(page, fetched);
        }
        let (counted, found) = (summary.entries.get(), slot_list.entries);
        if counted != found {
            slot_list.flaw(
                Problem::SlotList,
                format_args!("its slot list counts {counted} entries and has {found}"),
            );
        }
    }
    Ok(totals)
}

struct SlotListCheck<'a> {
    volume: &'a Volume,
    inodes: &'a mut InodeMap,
    slot: Slot,
    entries: u32,
    orphans: FxHashSet<FileId>,
}

impl SlotListCheck<'_> {
    fn add_page(&mut self, page: u32, fetched: Fetched) -> Option<Block> {
        let superblock = &self.volume.superblock;
        let addr = superblock.slot_list_page(self.slot, page);
        let block = expect(fetched, BlockKind::SlotList, self.slot)
            .inspect_err(|fault| self.flaw(Problem::BadBlock, format_args!("slot-list page {addr}: {fault}")))
            .ok()?;
        for entry in block.slot_list().cells.iter().filter_map(|cell| cell.get()) {
            self.entries += 1;
            match entry {
                SlotListEntry::Space(extent) if superblock.group_of(extent).is_some() => {
                    self.inodes.claims.push(Claim::new(extent, Claimant::LocalAlloc(self.slot)));
                }
                SlotListEntry::Orphan(file) if !self.orphans.insert(file) => {
                    self.flaw(Problem::SlotList, format_args!("its slot list has inode {file} twice"));
                }
                SlotListEntry::Orphan(file) if superblock.group_of(file.block().into()).is_some() => {
                    let number = self.inodes.discover(file);
                    self.inodes[number].listed = true;
                }
                _ => self
                    .flaw(Problem::SlotList, format_args!("slot-list page {addr} lists blocks of no group")),
            }
        }
        Some(block)
    }

    fn flaw(&mut self, problem: Problem, detail: std::fmt::Arguments<'_>) {
        self.inodes.findings.note(problem, Subject::Slot(self.slot), detail);
    }
}
