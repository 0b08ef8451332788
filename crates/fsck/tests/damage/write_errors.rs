//! Sectors that the disk will not write, and that no spare covers.

use crate::*;

#[test]
fn a_repair_that_cannot_restore_the_superblocks_copy_says_so_and_lets_nodes_mount() {
    for (reads, writes) in [(true, true), (true, false), (false, true)] {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            let offset = specimen.superblock().copy_addr().offset();
            specimen.flip_bit(offset);
            let bad_ranges = vec![BadRange { offset, bytes: 512, reads, writes }];
            specimen.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
            let report = specimen.repair().await.unwrap();
            // A write that fails may land all the same.
            let has_copy = !reads && specimen.disk.peek(offset, 512) == specimen.disk.peek(0, 512);
            assert_eq!(report.is_sound(), has_copy, "{report}");
            let fs = specimen.mount().await.unwrap();
            assert_unchanged(&read_tree(&fs).await.unwrap());
        });
    }
}

#[test]
fn a_repair_moves_a_coordinating_sector_that_reads_and_cannot_be_written() {
    for place in 0..4 {
        Specimen::with(Image::crashed(), 0, async |specimen| {
            let (superblock, slot) = (specimen.superblock(), slots::open_journal(specimen).0);
            let places = [
                superblock.view_offset(0),
                superblock.view_offset(1),
                superblock.control_offset(slot),
                superblock.keepers_offset(0),
            ];
            specimen.fail_sector(places[place], Failing::Writes);
            let report = specimen.repair().await.unwrap();
            assert!(report.is_sound() && kinds(&report) == [Problem::Slot], "{report}");
            assert!(contents(specimen).await == specimen.image.tree);
            assert!(specimen.repair().await.unwrap().is_clean());
        });
    }
}
