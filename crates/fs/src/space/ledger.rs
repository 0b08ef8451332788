//! A slot's ledger in memory: always equal to what a replay of the journal would leave on the disk.
//!
//! It is changed only between getting room in the journal and appending to it, with no yield, and
//! [`Ledger::drain_changes`] hands the changed pages to that same transaction.

use std::collections::BTreeSet;
use std::pin::pin;

use allmend_format::ledger::{Cell, Entry, PAGE_CELLS, Summary};
use allmend_format::{Block, BlockAddr, BlockKind, Damage, Extent, FileId, Slot, Superblock};
use allmend_journal::Change;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;

use super::Allocator;
use super::extent_set::{Delta, ExtentSet};
use crate::{Error, Result};

/// Retired blocks may take one cell in so many. The others are needed for the pool and the orphans.
const CELLS_PER_RETIRED_BLOCK: usize = 64;

const PAGES_AT_ONCE: usize = 32;

/// What one slot's ledger lists: the extents of its pool, and its orphans.
#[derive(Clone)]
pub(crate) struct Ledger {
    space: ExtentSet,
    cells: Cells,
    /// The user who took each orphan's last name, and how many each user has. The disk does not record that.
    removers: FxHashMap<FileId, u32>,
    orphans_by_user: FxHashMap<u32, usize>,
}

/// The pages, and which cell says what.
#[derive(Clone)]
struct Cells {
    superblock: Superblock,
    slot: Slot,
    pages: Vec<Block>,
    changed_pages: BTreeSet<usize>,
    filled: FxHashMap<Entry, usize>,
    /// The empty cells. The lowest is used first, which keeps a transaction to few pages.
    vacant: BTreeSet<usize>,
    /// How many cells retire a block. They are neither `filled` nor `vacant`.
    retired: usize,
}

impl Ledger {
    /// A ledger without pages, for a node that has not read its own yet.
    pub fn unread(superblock: &Superblock, slot: Slot) -> Self {
        let cells = Cells {
            superblock: superblock.clone(),
            slot,
            pages: Vec::new(),
            changed_pages: BTreeSet::new(),
            filled: FxHashMap::default(),
            vacant: BTreeSet::new(),
            retired: 0,
        };
        Self {
            space: ExtentSet::default(),
            cells,
            removers: FxHashMap::default(),
            orphans_by_user: FxHashMap::default(),
        }
    }

    /// Reads the ledger of `slot`, whose lock the caller holds.
    pub async fn read(allocator: &Allocator, slot: Slot) -> Result<Self> {
        let mut ledger = Self::unread(&allocator.superblock, slot);
        let read = async |number| {
            let addr = allocator.superblock.ledger_page(slot, number);
            allocator.read_block(addr, BlockKind::Ledger, slot.into()).await
        };
        let head = read(0).await?;
        let last = head.ledger().summary.further_pages.get().min(allocator.superblock.ledger_pages - 1);
        // A ledger never shrinks, so one large removal leaves it long for good.
        let further = stream::iter(1..=last).map(read).buffered(PAGES_AT_ONCE);
        let mut pages = pin!(stream::iter([Ok(head)]).chain(further));
        while let Some(page) = pages.try_next().await? {
            let addr = page.addr();
            ledger.index(allocator, page).map_err(|damage| Error::corrupt(addr, damage))?;
        }
        Ok(ledger)
    }

    /// Takes in the next page that was read, and checks its entries.
    fn index(&mut self, allocator: &Allocator, page: Block) -> Result<(), Damage> {
        for (cell, number) in page.ledger().cells.iter().zip(self.pages() * PAGE_CELLS..) {
            if cell.retired().is_some() {
                self.cells.retired += 1;
                continue;
            }
            let Some(entry) = cell.get() else {
                self.cells.vacant.insert(number);
                continue;
            };
            let sound = match entry {
                Entry::Space(extent) => {
                    allocator.superblock.group_of(extent).is_some() && !self.overlaps(extent)
                }
                Entry::Orphan(file) => allocator.is_plausible(file) || file == allocator.superblock.root(),
            };
            if !sound || self.cells.filled.insert(entry, number).is_some() {
                return Err(Damage::Malformed("it lists something impossible, or something twice"));
            }
            if let Entry::Space(extent) = entry {
                self.space.link(extent);
            }
        }
        self.cells.pages.push(page);
        Ok(())
    }

    pub fn pages(&self) -> usize {
        self.cells.pages.len()
    }

    /// The first page, which has the summary.
    pub fn head(&self) -> Option<&Block> {
        self.cells.pages.first()
    }

    /// How many entries it can have.
    pub fn capacity(&self) -> usize {
        self.cells.superblock.ledger_pages as usize * PAGE_CELLS - self.cells.retired
    }

    /// How many cells are filled.
    pub fn len(&self) -> usize {
        self.cells.filled.len()
    }

    /// Whether there are cells for `added` more entries, and for what is left around the extents `removed`.
    pub fn fits(&self, added: usize, removed: impl Iterator<Item = Extent> + Clone) -> bool {
        let splits = |part: &Extent| {
            self.space
                .overlap(*part)
                .is_some_and(|whole| whole.start < part.start && part.end() < whole.end())
        };
        let fits = |more| self.len() + added + more <= self.capacity();
        fits(removed.clone().count()) || fits(removed.filter(splits).count())
    }

    pub fn extents(&self) -> usize {
        self.space.len()
    }

    pub fn orphans(&self) -> usize {
        self.len() - self.extents()
    }

    /// How many of the orphans count against the share of user `uid`.
    pub fn orphans_of(&self, uid: u32) -> usize {
        self.orphans_by_user.get(&uid).copied().unwrap_or(0)
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        self.cells.pages.iter().flat_map(|page| page.ledger().cells.iter().filter_map(|cell| cell.get()))
    }

    pub fn overlaps(&self, extent: Extent) -> bool {
        self.space.overlap(extent).is_some()
    }

    pub fn lists(&self, file: FileId) -> bool {
        self.cells.filled.contains_key(&Entry::Orphan(file))
    }

    /// Records that the pool has `extent`.
    pub fn add(&mut self, extent: Extent) {
        self.space.insert(extent, |delta| self.cells.follow(delta));
    }

    /// Records that the pool no longer has `extent`.
    pub fn remove(&mut self, extent: Extent) {
        self.space.remove(extent, |delta| self.cells.follow(delta));
    }

    /// Records that `extent` went from the pool to a file.
    pub fn spend(&mut self, extent: Extent) {
        self.remove(extent);
        let used = &mut self.cells.summary_mut().used_blocks;
        *used = used.get().wrapping_add_unsigned(extent.blocks).into();
    }

    /// Records that `extent` went from a file to the pool.
    pub fn regain(&mut self, extent: Extent) {
        self.add(extent);
        let used = &mut self.cells.summary_mut().used_blocks;
        *used = used.get().wrapping_sub_unsigned(extent.blocks).into();
    }

    pub fn may_retire(&self) -> bool {
        self.cells.retired < self.capacity() / CELLS_PER_RETIRED_BLOCK
    }

    /// Records that `block` has left a file, and goes to no pool. It still counts as used.
    pub fn retire(&mut self, block: BlockAddr) {
        let number = self.cells.take_vacant();
        self.cells.retired += 1;
        self.cells.set(number, Cell::retiring(block));
    }

    pub fn add_files(&mut self, count: i64) {
        let files = &mut self.cells.summary_mut().files;
        *files = files.get().wrapping_add(count).into();
    }

    pub fn list(&mut self, file: FileId) {
        if !self.lists(file) {
            self.cells.fill(Entry::Orphan(file));
        }
    }

    /// Counts the orphan `file` against the share of user `uid`, until it is unlisted.
    pub fn charge(&mut self, file: FileId, uid: u32) {
        self.refund(file);
        self.removers.insert(file, uid);
        *self.orphans_by_user.entry(uid).or_default() += 1;
    }

    pub fn unlist(&mut self, file: FileId) {
        self.cells.vacate(Entry::Orphan(file));
        self.refund(file);
    }

    fn refund(&mut self, file: FileId) {
        let Some(uid) = self.removers.remove(&file) else { return };
        match self.orphans_of(uid) {
            1 => self.orphans_by_user.remove(&uid),
            count => self.orphans_by_user.insert(uid, count - 1),
        };
    }

    /// How many pages [`Ledger::drain_changes`] would add.
    pub fn changed_pages(&self) -> usize {
        let changed = &self.cells.changed_pages;
        changed.len() + usize::from(changed.first().is_some_and(|first| *first != 0))
    }

    /// Adds the pages that have changed to a transaction.
    pub fn drain_changes(&mut self, changes: &mut Vec<Change>) {
        if self.cells.changed_pages.is_empty() {
            return;
        }
        let (entries, further_pages) = (self.cells.filled.len() as u32, self.pages() as u32 - 1);
        let summary = self.cells.summary_mut();
        (summary.entries, summary.further_pages) = (entries.into(), further_pages.into());
        while let Some(number) = self.cells.changed_pages.pop_first() {
            let page = &mut self.cells.pages[number];
            page.set_version(page.version().wrapping_add(1));
            changes.push(Change::Write(page.clone()));
        }
    }
}

impl Cells {
    fn follow(&mut self, delta: Delta) {
        match delta {
            Delta::Added(extent) => self.fill(Entry::Space(extent)),
            Delta::Removed(extent) => self.vacate(Entry::Space(extent)),
        }
    }

    fn fill(&mut self, entry: Entry) {
        let number = self.take_vacant();
        self.filled.insert(entry, number);
        self.set(number, Some(entry).into());
    }

    fn take_vacant(&mut self) -> usize {
        if self.vacant.is_empty() {
            let number = self.pages.len();
            assert!(number < self.superblock.ledger_pages as usize, "a transaction first sees that it fits");
            let addr = self.superblock.ledger_page(self.slot, number as u32);
            self.pages.push(Block::new(BlockKind::Ledger, self.superblock.volume, addr, self.slot.into()));
            self.vacant.extend(number * PAGE_CELLS..(number + 1) * PAGE_CELLS);
        }
        self.vacant.pop_first().expect("a page was just added")
    }

    fn vacate(&mut self, entry: Entry) {
        if let Some(number) = self.filled.remove(&entry) {
            self.vacant.insert(number);
            self.set(number, None.into());
        }
    }

    fn set(&mut self, number: usize, cell: Cell) {
        self.changed_pages.insert(number / PAGE_CELLS);
        self.pages[number / PAGE_CELLS].ledger_mut().cells[number % PAGE_CELLS] = cell;
    }

    fn summary_mut(&mut self) -> &mut Summary {
        self.changed_pages.insert(0);
        &mut self.pages[0].ledger_mut().summary
    }
}
