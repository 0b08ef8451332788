//! Coordinating sectors that a repair has moved, because the disk could not write them, or read them once rewritten.
//!
//! The table of bad sectors cannot cover these: it is one of them, and it rests on the view. So the superblock
//! lists them. The list changes only while everybody is fenced, so a node reads it again only to see whether
//! it is among those: in its old place, a sector would say for ever that it is not.
//!
//! Nothing can point away from the superblock's own sector, so its stand-in has a fixed place. It is read whenever
//! sector 0 cannot be. Both are always written, since sector 0 may read again.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, IntoBytes};

use crate::features::{MOVED_SECTORS, MOVED_SUPERBLOCK};
use crate::{SECTOR_BYTES, Superblock};

/// The stand-ins lie in the view's area, between its pages and the lobby.
const FIRST_STAND_IN: u64 = 17;

/// How many sectors can be moved.
const MOVED_SECTORS_MAX: usize = 15;

const SECTOR: u64 = SECTOR_BYTES as u64;

impl Superblock {
    /// Where the superblock's stand-in is, on every volume.
    pub const STAND_IN_OFFSET: u64 = crate::geometry::SPARES * crate::BLOCK_BYTES as u64 - SECTOR;

    /// Gives the superblock a stand-in.
    pub fn set_moved(&mut self) {
        self.features.incompatible |= MOVED_SUPERBLOCK;
    }

    /// Whether it has one.
    pub fn is_moved(&self) -> bool {
        self.features.incompatible & MOVED_SUPERBLOCK == MOVED_SUPERBLOCK
    }

    /// The writes, in order, that make this the superblock which nodes read.
    pub fn writes(&self) -> impl Iterator<Item = (u64, bytes::Bytes)> + use<> {
        let stand_in = self.is_moved().then(|| (Self::STAND_IN_OFFSET, self.encode().slice(..SECTOR_BYTES)));
        stand_in.into_iter().chain([(0, self.encode())])
    }

    /// Gives the coordinating sector that is now at `offset` another place, and says where. `None` if none is left.
    pub fn move_sector(&mut self, offset: u64) -> Option<u64> {
        let index = self.moved_sectors().count();
        let entry = self.spare.chunks_mut(size_of::<U32>()).take(MOVED_SECTORS_MAX).nth(index)?;
        entry.copy_from_slice(U32::new((offset / SECTOR) as u32).as_bytes());
        self.features.incompatible |= MOVED_SECTORS;
        Some(self.stand_in(index))
    }

    /// Where the sectors were that have been moved, oldest first. A stand-in can be among them in its turn.
    pub fn moved_sectors(&self) -> impl Iterator<Item = u64> {
        let is_used = self.features.incompatible & MOVED_SECTORS == MOVED_SECTORS;
        let entries = self.spare.chunks(size_of::<U32>()).take(if is_used { MOVED_SECTORS_MAX } else { 0 });
        let sectors = entries.filter_map(|entry| U32::read_from_bytes(entry).ok());
        sectors.map(|sector| u64::from(sector.get()) * SECTOR).take_while(|offset| *offset != 0)
    }

    /// Where the coordinating sector is now whose own place is `offset`.
    pub(crate) fn place_of(&self, offset: u64) -> u64 {
        let follow = |at, (index, moved)| if at == moved { self.stand_in(index) } else { at };
        self.moved_sectors().enumerate().fold(offset, follow)
    }

    /// The bytes that all stand-ins take, on every volume.
    pub fn stand_ins(&self) -> std::ops::Range<u64> {
        self.stand_in(0)..self.stand_in(MOVED_SECTORS_MAX)
    }

    fn stand_in(&self, index: usize) -> u64 {
        self.view_area().start + (FIRST_STAND_IN + index as u64) * SECTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::{Roster, lobby_sector};
    use crate::{Plan, Slot, TABLE_SLOTS, slot::ReservationKey};

    #[test]
    fn a_new_volume_has_no_feature_that_would_shut_out_an_earlier_release() {
        let superblock = Superblock::plan(1 << 30, Plan::default(), || 1).unwrap();
        assert_eq!(superblock.features, crate::Features::OF_NEW_VOLUMES);
    }

    #[test]
    fn a_sector_can_move_again_and_again_and_stays_clear_of_the_view_and_the_lobby() {
        // The most slots whose pages all lie in the view's area.
        let plan = Plan { slots: Some(TABLE_SLOTS - 256), journal_bytes: None };
        let mut superblock = Superblock::plan(1 << 40, plan, || 1).unwrap();
        let free = superblock.view_offset(Roster::sectors(&superblock) - 1) + SECTOR
            ..lobby_sector(&superblock, ReservationKey(0)).1;
        for _ in 0..MOVED_SECTORS_MAX {
            let place = superblock.move_sector(superblock.control_offset(Slot(3))).unwrap();
            assert!(free.contains(&place));
            assert_eq!(Superblock::decode(&superblock.encode()).unwrap().control_offset(Slot(3)), place);
        }
        assert_eq!(superblock.move_sector(superblock.control_offset(Slot(3))), None);
    }
}
