//! Which LUN has each of a volume's blocks.
//!
//! The addresses are cut into *segments*, each of which is striped over some of the LUNs. A segment never changes, so
//! a volume grows by further ones. The last address, that of the superblock's copy, leads to the end of the first LUN.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{LUNS_MAX, STRIPE_BYTES, TABLE_BYTES};
use crate::superblock::BLOCKS_MAX;
use crate::{BLOCK_BYTES, BlockAddr, Plan, PlanError, Superblock, checksum};

const STRIPE: u64 = STRIPE_BYTES / BLOCK_BYTES as u64;

/// No file's data lies before this on a further LUN, nor in its last block. There it could pass for a volume's own sectors.
const FIRST_DATA: u64 = 2 * STRIPE;

/// A volume's LUNs, and what lies where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LunTable {
    /// In the order in which they were added.
    pub luns: Vec<Lun>,
    /// How much of the first the volume has. The superblock's copy is the last of those blocks.
    pub first_lun_blocks: u64,
    segments: Vec<Segment>,
}

/// How one LUN is found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lun {
    /// Its portals, target and number.
    pub url: String,
    /// What the array calls it, which tells it from a copy. Empty if it has no name.
    pub name: String,
    /// The URL from which it was last moved.
    pub former_url: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Segment {
    /// With several columns, a whole number of stripes for each.
    blocks: u64,
    /// A LUN, and the block at which the segment begins there.
    columns: Vec<(u16, u64)>,
}

/// Bytes that lie together on one LUN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The LUN's index.
    pub lun: usize,
    /// Where they begin there.
    pub offset: u64,
    /// How many they are.
    pub len: u64,
}

impl LunTable {
    /// The table that `volume` would have, which lies on `lun` alone.
    pub fn of_one(volume: &Superblock, lun: Lun) -> Self {
        Self::beginning(vec![lun], volume.blocks - 1, volume.blocks)
    }

    /// Lays out a new volume, striped over `luns` of these sizes in bytes.
    pub fn plan(
        luns: Vec<Lun>,
        sizes: &[u64],
        plan: Plan,
        mut random: impl FnMut() -> u64,
    ) -> Result<(Superblock, Self), PlanError> {
        // The tables of a smaller volume end no later.
        let rough = Superblock::plan(sizes.iter().sum(), plan, &mut random)?;
        let own = (rough.root().block().0 + 1).next_multiple_of(STRIPE);
        if BlockAddr(own + 1).offset() > sizes[0] {
            return Err(PlanError::FirstLun { mib: BlockAddr(own + STRIPE).offset() >> 20 });
        }
        let table = Self::beginning(luns, own, 0).extended(sizes);
        if table.luns.len() > LUNS_MAX || table.encode().len() > TABLE_BYTES {
            return Err(PlanError::Luns);
        }
        let mut volume = Superblock::plan(BlockAddr(table.blocks()).offset(), plan, random)?;
        volume.set_lun_table(&table);
        Ok((volume, table))
    }

    fn beginning(luns: Vec<Lun>, blocks: u64, first_lun_blocks: u64) -> Self {
        Self { luns, first_lun_blocks, segments: vec![Segment { blocks, columns: vec![(0, 0)] }] }
    }

    /// The table with all that is still unused of LUNs that have these `sizes` in bytes, but for parts of stripes.
    #[must_use]
    pub fn extended(&self, sizes: &[u64]) -> Self {
        let mut next = self.clone();
        next.first_lun_blocks = self.first_lun_blocks.max(sizes[0] / BLOCK_BYTES as u64);
        loop {
            let start = next.blocks() - 1;
            // What is aligned among the addresses is so on the LUN, which a thin disk needs to take it back.
            let room = |(lun, size): (usize, &u64)| {
                let unused = next.end_on(lun).max(if lun == 0 { 0 } else { FIRST_DATA });
                let first = unused + start.wrapping_sub(unused) % STRIPE;
                let blocks = (size / BLOCK_BYTES as u64).saturating_sub(first + 1);
                (blocks >= STRIPE).then_some(((lun as u16, first), blocks))
            };
            let (columns, rooms): (Vec<_>, Vec<_>) = sizes.iter().enumerate().filter_map(room).unzip();
            let blocks = match rooms[..] {
                [] => return next,
                [room] => (start + room) / STRIPE * STRIPE - start,
                _ => rooms.iter().min().expect("there are several") / STRIPE * STRIPE * rooms.len() as u64,
            };
            next.segments.push(Segment { blocks, columns });
        }
    }

    /// The size of the volume.
    pub fn blocks(&self) -> u64 {
        self.segments.iter().map(|segment| segment.blocks).sum::<u64>() + 1
    }

    /// The size in bytes that `lun` must have.
    pub fn bytes_needed_of(&self, lun: usize) -> u64 {
        BlockAddr(if lun == 0 { self.first_lun_blocks } else { self.end_on(lun).max(FIRST_DATA) + 1 })
            .offset()
    }

    /// How many of the volume's bytes lie on `lun`.
    pub fn bytes_on(&self, lun: usize) -> u64 {
        BlockAddr(self.places_on(lun).map(|blocks| blocks.end - blocks.start).sum()).offset()
    }

    /// Where the byte at the address `offset` lies, with as many of the next `len` as follow it there. `None` past the end.
    pub fn locate(&self, mut offset: u64, len: u64) -> Option<Piece> {
        for Segment { blocks, columns } in &self.segments {
            let bytes = BlockAddr(*blocks).offset();
            if offset >= bytes {
                offset -= bytes;
                continue;
            }
            let (width, unit) = (columns.len() as u64, if columns.len() == 1 { bytes } else { STRIPE_BYTES });
            let (stripe, within) = (offset / unit, offset % unit);
            let (lun, first) = columns[(stripe % width) as usize];
            let offset = BlockAddr(first).offset() + stripe / width * unit + within;
            return Some(Piece { lun: lun.into(), offset, len: len.min(unit - within) });
        }
        let left = (BLOCK_BYTES as u64).checked_sub(offset).filter(|left| *left > 0)?;
        Some(Piece { lun: 0, offset: self.copy_offset() + offset, len: len.min(left) })
    }

    /// Where the `len` bytes at the address `offset` lie, in order, as far as the volume reaches.
    pub fn pieces(&self, mut offset: u64, mut len: u64) -> impl Iterator<Item = Piece> {
        std::iter::from_fn(move || {
            let piece = self.locate(offset, len).filter(|_| len > 0)?;
            (offset, len) = (offset + piece.len, len - piece.len);
            Some(piece)
        })
    }

    /// Whether `later` has all that this has, in the same places.
    pub fn leads_to(&self, later: &Self) -> bool {
        later.luns.starts_with(&self.luns) && later.segments.starts_with(&self.segments)
    }

    /// The table as it is written, in whole blocks. It may be too long for its place.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("it is plain data");
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes.resize(bytes.len().max(TABLE_BYTES), 0);
        bytes
    }

    /// The table in `bytes`, unless it is damaged. Only a superblock tells whether it counts.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|table: &Self| table.adds_up() && table.encode() == bytes)
    }

    pub(super) fn copy_offset(&self) -> u64 {
        BlockAddr(self.first_lun_blocks - 1).offset()
    }

    /// Whether all before `end` lies on the first LUN, at its own address.
    pub(super) fn is_unmapped_below(&self, end: BlockAddr) -> bool {
        self.segments.first().is_some_and(|first| first.columns == [(0, 0)] && first.blocks >= end.0)
    }

    fn places_on(&self, lun: usize) -> impl Iterator<Item = Range<u64>> {
        self.segments.iter().flat_map(move |Segment { blocks, columns }| {
            let own = columns.iter().filter(move |(index, _)| usize::from(*index) == lun);
            own.map(move |(_, first)| *first..first + blocks / columns.len() as u64)
        })
    }

    fn end_on(&self, lun: usize) -> u64 {
        self.places_on(lun).last().map_or(0, |blocks| blocks.end)
    }

    /// Whether every address has one place, and no two share one.
    fn adds_up(&self) -> bool {
        let is_sound = |Segment { blocks, columns }: &Segment| {
            (1..=BLOCKS_MAX).contains(blocks)
                && !columns.is_empty()
                && (columns.len() == 1 || blocks.is_multiple_of(STRIPE * columns.len() as u64))
                && columns
                    .iter()
                    .all(|(lun, first)| usize::from(*lun) < self.luns.len() && *first <= BLOCKS_MAX)
        };
        self.segments.iter().all(is_sound)
            && (0..self.luns.len()).all(|lun| self.places_on(lun).is_sorted_by(|a, b| a.end <= b.start))
            && (self.end_on(0) + 1..=BLOCKS_MAX).contains(&self.first_lun_blocks)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::SuperblockError;
    use crate::luns::{Label, Role};

    fn lun(index: usize) -> Lun {
        Lun { url: format!("iscsi://san{index}"), name: format!("naa.{index}"), former_url: None }
    }

    fn assert_sound(volume: &Superblock, table: &LunTable, sizes: &[u64]) {
        assert_eq!(Superblock::decode(&volume.encode()).as_ref(), Ok(volume));
        assert_eq!(volume.lun_table_in(&table.encode()).as_ref(), Some(table));
        let mut pieces = Vec::from_iter(table.pieces(0, u64::MAX));
        assert_eq!(pieces.iter().map(|it| it.len).sum::<u64>(), BlockAddr(volume.blocks).offset());
        assert_eq!(pieces.last().unwrap().offset, volume.copy_offset_on_first_lun());
        pieces.sort_by_key(|it| (it.lun, it.offset));
        assert!(pieces.is_sorted_by(|a, b| a.lun < b.lun || a.offset + a.len <= b.offset));
        for (lun, size) in sizes.iter().enumerate() {
            let mut own = pieces.iter().filter(|it| it.lun == lun);
            assert!(own.all(|it| it.offset + it.len <= table.bytes_needed_of(lun)));
            assert!(table.bytes_needed_of(lun) <= *size);
        }
    }

    proptest! {
        #[test]
        fn every_address_has_a_place_of_its_own_and_growing_moves_none(
            mut sizes in proptest::collection::vec(256u64 << 20..2 << 30, 1..5),
            steps in proptest::collection::vec((0..8usize, 256u64 << 20..1 << 30), 1..4),
        ) {
            let luns = Vec::from_iter((0..sizes.len()).map(lun));
            let (mut volume, mut table) = if sizes.len() == 1 {
                let volume = Superblock::plan(sizes[0], Plan::default(), || 1).unwrap();
                (volume.clone(), LunTable::of_one(&volume, lun(0)))
            } else {
                LunTable::plan(luns, &sizes, Plan::default(), || 1).unwrap()
            };
            for (index, more) in steps {
                let mut next = table.clone();
                if index < sizes.len() && sizes.len() > 1 {
                    sizes[index] += more;
                } else {
                    next.luns.push(lun(sizes.len()));
                    sizes.push(more);
                }
                let next = next.extended(&sizes);
                let grown = volume.on_luns(&next).unwrap().laid_out(0, None).unwrap();
                assert_sound(&grown, &next, &sizes);
                prop_assert!(table.leads_to(&next) && volume.leads_to(&grown));
                let before = || table.pieces(0, volume.copy_addr().offset());
                prop_assert!(before().eq(next.pieces(0, volume.copy_addr().offset())));
                prop_assert_eq!(&next.extended(&sizes), &next);
                let lost = sizes.iter().sum::<u64>() - BlockAddr(next.blocks()).offset();
                prop_assert!(lost <= sizes.len() as u64 * 8 * STRIPE_BYTES);
                (volume, table) = (grown.opened(), next);
            }
        }
    }

    #[test]
    fn a_new_volume_has_its_journals_and_groups_evenly_on_equal_luns() {
        let sizes = [64 << 40; 4];
        let (volume, table) =
            LunTable::plan((0..4).map(lun).collect(), &sizes, Plan::default(), || 1).unwrap();
        let mut starts = [0; 4];
        for slot in volume.all_slots().take(64) {
            starts[table.locate(volume.journal_area(slot).start, 1).unwrap().lun] += 1;
        }
        assert!(starts.iter().all(|count| (15..=17).contains(count)), "{starts:?}");
        assert!((0..4).all(|lun| table.bytes_on(lun) > sizes[lun] - (1 << 30)));
    }

    #[test]
    fn a_label_is_no_superblock_and_says_what_it_is() {
        let volume = Superblock::plan(1 << 30, Plan::default(), || 1).unwrap();
        let label = Label { volume: volume.volume, index: 2, role: Role::Member };
        assert_eq!(Label::decode(&label.encode()), Some(label));
        assert_eq!(Superblock::decode(&label.encode()), Err(SuperblockError::Labelled(label)));
        assert_eq!(Label::decode(&volume.encode()), None);
    }
}
