//! The table of sectors that the disk would not write, and of the spares that have taken their places.
//!
//! It is one sector, changed only by compare-and-write, and it only grows. A spare can go bad in its turn,
//! so the entries are applied in order.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{InSector, SECTOR_BYTES, Sector, VolumeId};

/// How many spare sectors a volume has.
pub const SPARE_SECTORS: u64 = 2048;

/// How many of them can be taken with [`Feature::SeparateCopies`](crate::Feature), which needs their last two blocks.
pub const SPARES_BESIDE_COPIES: u64 = SPARE_SECTORS - 2 * (crate::BLOCK_BYTES / SECTOR_BYTES) as u64;

/// How many runs of bad sectors the table can list.
const ENTRIES_MAX: usize = 40;

/// Beyond the end of any volume.
const SECTOR_MAX: u64 = 1 << 44;

/// A run of bad sectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remap {
    /// The number on the disk of the first.
    pub bad: u64,
    /// How many there are.
    pub sectors: u64,
    /// The number, among the spares, of the one that replaces the first.
    pub spare: u64,
}

/// Every bad sector of a volume. An older `mkfs` did not write it: until it is first changed, it is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemapTable {
    /// How many spares have been taken. A node that dies may leave some of them in no entry.
    pub spares_taken: u64,
    /// Oldest first.
    pub entries: Vec<Remap>,
}

impl InSector for RemapTable {
    const MAGIC: [u8; 4] = *b"AmRm";

    fn is_sound(&self) -> bool {
        let is_sound = |remap: &Remap| {
            remap.bad < SECTOR_MAX && remap.spare.saturating_add(remap.sectors) <= self.spares_taken
        };
        self.spares_taken <= SPARE_SECTORS
            && self.entries.len() <= ENTRIES_MAX
            && self.entries.iter().all(is_sound)
    }
}

impl RemapTable {
    /// The table in `sector`, which is empty if the sector has never held one. `None` if it is damaged.
    pub fn read(sector: &Sector, volume: VolumeId) -> Option<Self> {
        // Damage may have hit any of the volume's id, and an earlier volume leaves the same magic number.
        let alike = sector[Self::MAGIC.len()..].iter().zip(volume.0).filter(|(a, b)| **a == *b).count();
        let was_written = alike > volume.0.len() / 2;
        Self::decode(sector, volume, 0).or_else(|| (!was_written).then(Self::default))
    }

    /// The same, but if it `was_written` for certain, then anything else in its place is damage.
    pub fn read_if(was_written: bool, sector: &Sector, volume: VolumeId) -> Option<Self> {
        if was_written { Self::decode(sector, volume, 0) } else { Self::read(sector, volume) }
    }

    /// The later of two states of one table.
    #[must_use]
    pub fn later(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |table| (table.spares_taken, table.sectors()))
    }

    /// How many sectors it lists.
    pub fn sectors(&self) -> u64 {
        self.entries.iter().map(|remap| remap.sectors).sum()
    }

    /// Adds `remap`, as a part of the last entry if it carries on from there. The table may then be unsound.
    pub fn push(&mut self, remap: Remap) {
        match self.entries.last_mut() {
            Some(last)
                if (last.bad + last.sectors, last.spare + last.sectors) == (remap.bad, remap.spare) =>
            {
                last.sectors += remap.sectors;
            }
            _ => self.entries.push(remap),
        }
    }

    /// Where the disk has `bytes` now, as pieces in their order. The spares begin at byte `spares`.
    pub fn locate(&self, bytes: Range<u64>, spares: u64) -> Vec<Range<u64>> {
        const SECTOR: u64 = SECTOR_BYTES as u64;
        self.entries.iter().fold(vec![bytes], |pieces, remap| {
            let bad = remap.bad * SECTOR..(remap.bad + remap.sectors) * SECTOR;
            let spare = |offset: u64| spares + remap.spare * SECTOR + (offset.max(bad.start) - bad.start);
            let cut = |piece: Range<u64>| {
                let [from, to] = [bad.start, bad.end].map(|edge| edge.clamp(piece.start, piece.end));
                [piece.start..from, spare(from)..spare(to), to..piece.end]
            };
            pieces.into_iter().flat_map(cut).filter(|piece| !piece.is_empty()).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_largest_table_fits_and_no_flipped_bit_makes_it_look_empty() {
        let (volume, half) = (VolumeId([7; 16]), SPARE_SECTORS / 2);
        let entries = vec![Remap { bad: SECTOR_MAX - 1, sectors: half, spare: half }; ENTRIES_MAX];
        let table = RemapTable { spares_taken: SPARE_SECTORS, entries };
        assert_eq!(RemapTable::read(&table.encode(volume, 0), volume).as_ref(), Some(&table));
        assert_eq!(RemapTable::read(&table.encode(VolumeId([8; 16]), 0), volume), Some(Default::default()));
        for bit in 0..SECTOR_BYTES * 8 {
            let mut sector = table.encode(volume, 0);
            sector[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(RemapTable::read(&sector, volume), None);
        }
    }

    proptest! {
        #[test]
        fn a_range_lies_where_its_sectors_do(runs in vec((0..58u64, 1..6u64), 0..9), first in 0..40u64, len in 1..20u64) {
            let (spares, mut table, mut places) = (64, RemapTable::default(), Vec::from_iter(first..first + len));
            for (bad, sectors) in runs {
                let spare = table.spares_taken;
                table.spares_taken += sectors;
                table.push(Remap { bad, sectors, spare });
                let moved = places.iter_mut().filter(|place| (bad..bad + sectors).contains(place));
                moved.for_each(|place| *place = spares + spare + (*place - bad));
            }
            let pieces = table.locate(first * 512..(first + len) * 512, spares * 512);
            let found = pieces.into_iter().flat_map(|piece| piece.start / 512..piece.end / 512);
            prop_assert_eq!(found.collect::<Vec<_>>(), places);
        }
    }
}
