//! A slot's ledger: the free space in its pool, its orphans, and the bad blocks that it has retired.
//!
//! Every block of a group's space is in exactly one place: clear in a bitmap, in one ledger's
//! pool, retired, or in one file. An orphan is a file with work outstanding: with no links it is to be
//! deleted, and otherwise it is to be trimmed to its size, or has a prepared link to be resolved.

use zerocopy::little_endian::{I64, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{BODY_BYTES, view, view_mut};
use crate::{Block, BlockAddr, Damage, Extent, FileId};

/// How many cells a page has.
pub const PAGE_CELLS: usize = (BODY_BYTES - size_of::<Summary>()) / size_of::<Cell>();

/// The body of a ledger's page.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct LedgerPage {
    /// Kept in the first page only.
    pub summary: Summary,
    /// In no order.
    pub cells: [Cell; PAGE_CELLS],
}

/// A slot's totals. Summed over all slots, the first two give the volume's use.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Summary {
    /// Blocks that this slot's owners gave to files, less those that they took back.
    pub used_blocks: I64,
    /// Files that they made, less those that they deleted.
    pub files: I64,
    /// How many pages after the first have been written.
    pub further_pages: U32,
    /// How many cells hold an [`Entry`], over all pages.
    pub entries: U32,
    /// The version that this page had when a thin disk was last told that the slot's journal is free.
    unmapped_at: U64,
}

/// What a cell holds, and another slot may take over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    /// These blocks are in the pool.
    Space(Extent),
    /// This file has work outstanding.
    Orphan(FileId),
}

/// Room for one [`Entry`] or one retired block. All zeros when empty.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(transparent)]
pub struct Cell([U64; 2]);

impl Cell {
    /// Marks space. A file's id never has this bit.
    const SPACE: u64 = 1 << 63;

    /// With [`Self::SPACE`], marks a retired block. No block's number has this bit.
    const RETIRED: u64 = Self::SPACE | 1 << 62;

    /// The cell for a `block` that the disk will not write. It stays in its ledger for good, and counts as used.
    pub fn retiring(block: BlockAddr) -> Self {
        Self([(block.0 | Self::RETIRED).into(), 1.into()])
    }

    /// The block that the cell retires, if it does.
    pub fn retired(self) -> Option<BlockAddr> {
        let word = self.0[0].get();
        (word & Self::RETIRED == Self::RETIRED).then_some(BlockAddr(word & !Self::RETIRED))
    }

    /// The cell's entry, unless it is empty or retires a block.
    pub fn get(self) -> Option<Entry> {
        match self.0.map(U64::get) {
            [0, _] => None,
            _ if self.retired().is_some() => None,
            [start, blocks] if start & Self::SPACE != 0 => {
                Some(Entry::Space(Extent { start: BlockAddr(start & !Self::SPACE), blocks }))
            }
            _ => Some(Entry::Orphan(zerocopy::transmute!(self))),
        }
    }

    /// Fills or empties the cell.
    pub fn set(&mut self, entry: Option<Entry>) {
        *self = entry.into();
    }
}

impl From<Option<Entry>> for Cell {
    fn from(entry: Option<Entry>) -> Self {
        match entry {
            None => Self([0.into(); 2]),
            Some(Entry::Space(extent)) => Self([(extent.start.0 | Self::SPACE).into(), extent.blocks.into()]),
            Some(Entry::Orphan(file)) => zerocopy::transmute!(file),
        }
    }
}

impl Block {
    /// Whether the ledger of this first page has not changed since the slot's journal was unmapped.
    pub fn has_unmapped_journal(&self) -> bool {
        self.ledger().summary.unmapped_at == self.version()
    }

    /// Gives this first page its next version, which says that the slot's journal is unmapped.
    pub fn set_unmapped_journal(&mut self) {
        self.set_version(self.version().wrapping_add(1));
        self.ledger_mut().summary.unmapped_at = self.version().into();
    }

    /// The body of a ledger's page.
    pub fn ledger(&self) -> &LedgerPage {
        view(self.body())
    }

    /// The body of a ledger's page, to change.
    pub fn ledger_mut(&mut self) -> &mut LedgerPage {
        view_mut(self.body_mut())
    }
}

pub(crate) fn verify(block: &Block) -> Result<(), Damage> {
    let empty = |cell: &Cell| matches!(cell.get(), Some(Entry::Space(Extent { blocks: 0, .. })));
    if block.ledger().cells.iter().any(empty) {
        return Err(Damage::Malformed("it lists an empty extent"));
    }
    Ok(())
}
