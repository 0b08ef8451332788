//! The slots' ledgers: their pools and retired blocks become claims, and their orphans join the census.
//!
//! An orphan's cell may outlive the work that it stands for, when another node did that work. Such
//! a cell is not damage, and its owner drops it when it next looks.

use allmend_format::ledger::Entry;
use allmend_format::{Block, BlockKind, FileId, Slot};
use rustc_hash::FxHashSet;

use crate::census::Census;
use crate::claims::{Claim, Claimant};
use crate::volume::{Fetched, Volume, expect};
use crate::{Problem, Result, Subject};

/// The volume's use, as the ledgers add it up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    pub used_blocks: i64,
    pub files: i64,
}

/// Enters every ledger in `census`.
pub(crate) async fn read_all(volume: &Volume, census: &mut Census) -> Result<Totals> {
    let superblock = &volume.superblock;
    let heads = volume.fetch(superblock.all_slots().map(|slot| superblock.ledger_page(slot, 0))).await?;
    let mut totals = Totals::default();
    for (slot, head) in superblock.all_slots().zip(heads) {
        let mut ledger = Ledger { volume, census, slot, entries: 0, orphans: FxHashSet::default() };
        let Some(head) = ledger.add_page(0, head) else { continue };
        let summary = head.ledger().summary;
        totals.used_blocks = totals.used_blocks.wrapping_add(summary.used_blocks.get());
        totals.files = totals.files.wrapping_add(summary.files.get());
        let further = summary.further_pages.get();
        if further >= superblock.ledger_pages {
            ledger.flaw(Problem::Ledger, format_args!("its ledger claims {further} further pages"));
            continue;
        }
        let pages = volume.fetch((1..=further).map(|page| superblock.ledger_page(slot, page))).await?;
        for (page, fetched) in (1..).zip(pages) {
            ledger.add_page(page, fetched);
        }
        let (counted, found) = (summary.entries.get(), ledger.entries);
        if counted != found {
            ledger.flaw(Problem::Ledger, format_args!("its ledger counts {counted} entries and has {found}"));
        }
    }
    Ok(totals)
}

struct Ledger<'a> {
    volume: &'a Volume,
    census: &'a mut Census,
    slot: Slot,
    entries: u32,
    orphans: FxHashSet<FileId>,
}

impl Ledger<'_> {
    fn add_page(&mut self, page: u32, fetched: Fetched) -> Option<Block> {
        let superblock = &self.volume.superblock;
        let addr = superblock.ledger_page(self.slot, page);
        let block = expect(fetched, BlockKind::Ledger, self.slot)
            .inspect_err(|fault| self.flaw(Problem::BadBlock, format_args!("ledger page {addr}: {fault}")))
            .ok()?;
        for entry in block.ledger().cells.iter().filter_map(|cell| cell.get()) {
            self.entries += 1;
            match entry {
                Entry::Space(extent) if superblock.group_of(extent).is_some() => {
                    self.census.claims.push(Claim::new(extent, Claimant::Pool(self.slot)));
                }
                Entry::Orphan(file) if !self.orphans.insert(file) => {
                    self.flaw(Problem::Ledger, format_args!("its ledger lists inode {file} twice"));
                }
                Entry::Orphan(file) if superblock.group_of(file.block().into()).is_some() => {
                    let number = self.census.enrol(file);
                    self.census[number].listed = true;
                }
                _ => self.flaw(Problem::Ledger, format_args!("ledger page {addr} lists blocks of no group")),
            }
        }
        for bad in block.ledger().cells.iter().filter_map(|cell| cell.retired()) {
            match superblock.group_of(bad.into()) {
                Some(_) => self.census.claims.push(Claim::new(bad.into(), Claimant::Retired(self.slot))),
                None => {
                    self.flaw(Problem::Ledger, format_args!("ledger page {addr} retires a block of no group"))
                }
            }
        }
        Some(block)
    }

    fn flaw(&mut self, problem: Problem, detail: std::fmt::Arguments<'_>) {
        self.census.findings.note(problem, Subject::Slot(self.slot), detail);
    }
}
