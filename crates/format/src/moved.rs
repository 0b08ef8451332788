//! Coordinating sectors that a repair has moved, because the disk could not read them even once rewritten.
//!
//! The table of bad sectors cannot cover these: it is one of them, and it rests on the view. So the superblock
//! lists them. The list changes only while everybody is fenced, and so no node need ever read it again.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, IntoBytes};

use crate::features::MOVED_SECTORS;
use crate::{SECTOR_BYTES, Superblock};

/// The stand-ins lie in the view's area, between its pages and the lobby.
const FIRST_STAND_IN: u64 = 17;

/// How many sectors can be moved.
const MOVED_SECTORS_MAX: usize = 15;

const SECTOR: u64 = SECTOR_BYTES as u64;

impl Superblock {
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
    use crate::{Plan, SLOTS_MAX, Slot, slot::ReservationKey};

    #[test]
    fn a_sector_can_move_again_and_again_and_stays_clear_of_the_view_and_the_lobby() {
        let plan = Plan { slots: Some(SLOTS_MAX), journal_bytes: None };
        let mut superblock = Superblock::plan(1 << 40, plan, || 1).unwrap();
        let free = superblock.view_offset(Roster::sectors(&superblock))
            ..lobby_sector(&superblock, ReservationKey(0)).1;
        for _ in 0..MOVED_SECTORS_MAX {
            let place = superblock.move_sector(superblock.control_offset(Slot(3))).unwrap();
            assert!(free.contains(&place));
            assert_eq!(Superblock::decode(&superblock.encode()).unwrap().control_offset(Slot(3)), place);
        }
        assert_eq!(superblock.move_sector(superblock.control_offset(Slot(3))), None);
    }
}
