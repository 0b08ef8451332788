//! A volume on several LUNs: the *table* that maps its addresses to them, and the *label* by which each is known.
//!
//! All that nodes coordinate through lies on the first LUN, at its own address. So does the table, in the place of the
//! last group headers. It is kept twice, and the superblock says by a checksum which table counts: a change writes one
//! place, then the superblock, and then the other place.

mod label;
mod table;

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use self::label::{Label, Role, Tick};
pub use self::table::{Lun, LunTable, Piece};
use crate::features::SEVERAL_LUNS;
use crate::{BLOCK_BYTES, BlockAddr, GroupId, GrowthError, Superblock, checksum};

/// The most LUNs that a volume can have.
pub const LUNS_MAX: usize = 64;

/// How much of one LUN is used before the next has its turn.
pub const STRIPE_BYTES: u64 = 4 << 20;

/// The size of each of the table's two places.
pub const TABLE_BYTES: usize = 4 * BLOCK_BYTES;

/// The two tables and the first LUN's [`Tick`] take the place of this many group headers.
const RESERVED_HEADERS: u32 = (2 * TABLE_BYTES / BLOCK_BYTES) as u32 + 1;

/// Where the [`Stamp`] is among the superblock's spare bytes.
const STAMP_AT: usize = 80;

/// What the superblock says of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Stamp {
    luns: U16,
    unused: U16,
    checksum: U32,
    first_lun_blocks: U64,
}

impl Superblock {
    /// `None` if the volume lies on one LUN, and has no table.
    pub fn lun_stamp(&self) -> Option<Stamp> {
        let (stamp, _) = Stamp::read_from_prefix(&self.spare[STAMP_AT..]).expect("it fits");
        (self.features.incompatible & SEVERAL_LUNS == SEVERAL_LUNS).then_some(stamp)
    }

    /// On how many LUNs the volume lies.
    pub fn luns(&self) -> usize {
        self.lun_stamp().map_or(1, |stamp| stamp.luns.get().into())
    }

    /// Where the superblock's copy lies on the first LUN. [`Self::copy_addr`] leads there.
    pub fn copy_offset_on_first_lun(&self) -> u64 {
        BlockAddr(self.lun_stamp().map_or(self.blocks, |stamp| stamp.first_lun_blocks.get()) - 1).offset()
    }

    /// The most groups that the volume can have.
    pub fn groups_limit(&self) -> u32 {
        self.groups_max.saturating_sub(self.lun_stamp().map_or(0, |_| RESERVED_HEADERS))
    }

    /// Where the first LUN has its [`Tick`].
    pub fn tick_offset(&self) -> u64 {
        self.group_header(GroupId(self.groups_max.saturating_sub(RESERVED_HEADERS))).offset()
    }

    /// The table's two places.
    pub fn lun_table_offsets(&self) -> [u64; 2] {
        [0, TABLE_BYTES].map(|skip| self.tick_offset() + (BLOCK_BYTES + skip) as u64)
    }

    /// The table in `bytes`, if that is the one that counts.
    pub fn lun_table_in(&self, bytes: &[u8]) -> Option<LunTable> {
        let fits = |table: &LunTable| {
            (table.luns.len(), table.blocks()) == (self.luns(), self.blocks)
                && table.copy_offset() == self.copy_offset_on_first_lun()
                && table.is_unmapped_below(self.root().block() + 1)
        };
        LunTable::decode(bytes).filter(|it| self.lun_stamp() == Some(it.stamp()) && fits(it))
    }

    /// The volume on the LUNs of `table`, with the slots and groups that it has now.
    pub fn on_luns(&self, table: &LunTable) -> Result<Self, GrowthError> {
        if table.luns.len() > LUNS_MAX || table.encode().len() > TABLE_BYTES {
            return Err(GrowthError::Luns);
        }
        let mut next = self.clone();
        next.set_lun_table(table);
        if next.groups > next.groups_limit() || table.blocks() > crate::superblock::BLOCKS_MAX {
            return Err(GrowthError::Largest);
        }
        Ok(next)
    }

    fn set_lun_table(&mut self, table: &LunTable) {
        self.blocks = table.blocks();
        self.features.incompatible |= SEVERAL_LUNS;
        table.stamp().write_to_prefix(&mut self.spare[STAMP_AT..]).expect("it fits");
    }

    pub(crate) fn do_luns_add_up(&self) -> bool {
        self.lun_stamp().is_none_or(|stamp| {
            (2..=LUNS_MAX).contains(&self.luns())
                && self.groups <= self.groups_limit()
                && (self.root().block().0 + 2..=crate::superblock::BLOCKS_MAX)
                    .contains(&stamp.first_lun_blocks.get())
        })
    }
}

impl LunTable {
    /// What a superblock says if this table counts.
    pub fn stamp(&self) -> Stamp {
        Stamp {
            luns: (self.luns.len() as u16).into(),
            unused: U16::ZERO,
            checksum: checksum(&postcard::to_stdvec(self).expect("it is plain data")).into(),
            first_lun_blocks: self.first_lun_blocks.into(),
        }
    }
}
