//! Sectors that go bad for good, under files and journals that are in use.
//!
//! A write that the disk refuses may land all the same. So once a spare has replaced a sector, the sector is
//! filled with rubbish, and a node that still reads it there gets a wrong answer.

use std::rc::Rc;
use std::time::Duration;

use allmend_disk::BadRange;
use allmend_env::sleep;
use allmend_format::remap::RemapTable;
use allmend_format::{BLOCK_BYTES, SECTOR_BYTES, Slot, Superblock};

use crate::dice::{between, one_in};
use crate::farm::Farm;

const SECTOR: u64 = SECTOR_BYTES as u64;

/// Few enough that the table has room for them all.
const SECTORS_MAX: usize = 30;

/// Longer than anything stays in the disk's cache, so that an entry which is seen twice is durable.
const STEP: Duration = Duration::from_millis(50);

impl Farm {
    /// Runs until the faults end.
    pub async fn wear_out_sectors(self: Rc<Self>) {
        let superblock = Superblock::decode(&self.disk.peek(0, BLOCK_BYTES)).expect("the volume is sound");
        let mut seen = RemapTable::default();
        loop {
            sleep(STEP).await;
            if self.is_calm.get() {
                return;
            }
            let sector = self.disk.peek(superblock.remap_table_offset(), SECTOR_BYTES);
            let table = RemapTable::read(&sector.as_chunks().0[0], superblock.volume).expect("it is sound");
            for remap in table.entries.iter().filter(|remap| seen.entries.contains(remap)) {
                self.disk.poke(remap.bad * SECTOR, &vec![0xbd; (remap.sectors * SECTOR) as usize]);
            }
            seen = table;

            let mut faults = self.disk.faults();
            if faults.bad_ranges.len() < SECTORS_MAX && one_in(2) {
                let offset = self.busy_sector(&superblock);
                faults.bad_ranges.push(BadRange { offset, bytes: SECTOR, reads: false, writes: true });
                self.disk.set_faults(faults);
                *self.faults.borrow_mut().entry("bad sector").or_default() += 1;
            }
        }
    }

    /// A sector of an inode that a client has met lately, of a block near it, or early in a journal.
    fn busy_sector(&self, superblock: &Superblock) -> u64 {
        let mounts = self.mounts.borrow();
        let known = mounts[between(0..=mounts.len() as u64 - 1) as usize].known.borrow().last().copied();
        let block = known.map(|known| known.id.block() + if one_in(2) { 0 } else { between(1..=8) });
        match block.filter(|block| superblock.group_of((*block).into()).is_some() && !one_in(4)) {
            Some(block) => block.offset() + between(0..=7) * SECTOR,
            None => {
                let slot = Slot(between(0..=u64::from(superblock.slots) - 1) as u16);
                superblock.journal_area(slot).start + between(0..=400) * SECTOR
            }
        }
    }
}
