//! A disk that fails or garbles reads while a repair runs.

use std::time::Duration;

use allmend_env::{sleep, spawn};
use allmend_format::{BLOCK_BYTES, Superblock};
use allmend_fsck::{Error, Sectors};

use crate::*;

/// Requires that a repair stops at the sector at `offset`, and that all is there once the disk reads it again.
async fn assert_stops_and_loses_nothing(specimen: &Specimen, offset: u64, expected: &Tree) {
    assert_stops(specimen, offset).await;
    assert!(contents(specimen).await == *expected);
}

async fn assert_stops(specimen: &Specimen, offset: u64) {
    specimen.fail_sector(offset, Failing::Reads);
    // Giving up one sector gives up no other.
    match specimen.repair_losing(Sectors(vec![7..=7])).await {
        Err(Error::Unreadable(sectors)) => assert_eq!(sectors.to_string(), (offset / 512).to_string()),
        outcome => panic!("the repair did not stop: {outcome:?}"),
    }
    specimen.disk.set_faults(Faults::default());
}

#[test]
fn a_repair_stops_at_a_file_that_it_cannot_read() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let node = specimen.block(specimen.inode("/wide")).node().child(0).addr();
        for addr in [specimen.inode("/frames/second"), specimen.inode("/docs"), specimen.inode("/"), node] {
            assert_stops_and_loses_nothing(specimen, addr.offset() + 1024, original()).await;
        }
    });
}

#[test]
fn a_repair_stops_at_a_table_of_bad_sectors_that_it_cannot_read_if_the_copy_is_damaged() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.fail_sector(specimen.inode("/docs").offset(), Failing::Writes);
        let fs = specimen.mount().await.unwrap();
        allmend_specimen::write_file(&fs, specimen.file("/docs"), "in-a-spare", 10).await.unwrap();
        let expected = read_tree(&fs).await.unwrap();
        fs.unmount().await.unwrap();
        assert_eq!(assert_clean(specimen).await.remapped_sectors, 1);
        specimen.disk.set_faults(Faults::default());
        let copy = specimen.superblock().remap_copy_offset();
        let whole = specimen.disk.peek(copy, 512);
        specimen.flip_bit(copy + 100);
        assert_stops(specimen, specimen.superblock().remap_table_offset()).await;
        specimen.disk.poke(copy, &whole);
        assert!(contents(specimen).await == expected);
    });
}

#[test]
fn a_repair_stops_at_a_journal_that_it_cannot_read() {
    for place in 0..3 {
        Specimen::with(Image::crashed(), 0, async |specimen| {
            let ((slot, tail), superblock) = (slots::open_journal(specimen), specimen.superblock());
            let area = superblock.journal_area(slot);
            let offset = match place {
                0 => area.start + tail,
                1 => slots::journal_contents(specimen).await.1,
                _ => {
                    specimen.flip_bit(superblock.journal_head_offset(slot));
                    area.end - 512
                }
            };
            specimen.fail_sector(offset, Failing::Reads);
            assert!(matches!(specimen.repair_losing(Sectors::default()).await, Err(Error::Unreadable(_))));
            specimen.disk.set_faults(Faults::default());
            assert!(contents(specimen).await == specimen.image.tree);
        });
    }
}

#[test]
fn a_repair_stops_at_a_shared_block_that_it_cannot_copy() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let shared = space::data_of(specimen, "/frames/second") + 1;
        space::remap(specimen, "/frames/first", shared);
        specimen.fail_sector(shared.offset(), Failing::Reads);
        assert!(matches!(specimen.repair_losing(Sectors::default()).await, Err(Error::Unreadable(_))));
        specimen.disk.set_faults(Faults::default());
        assert!(specimen.repair().await.unwrap().is_sound());
        assert_eq!(changes(&contents(specimen).await), ["/frames/first"]);
    });
}

#[test]
fn a_repair_outlasts_passing_read_errors() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.fail_sector(specimen.inode("/docs").offset(), Failing::Reads);
        let disk = specimen.disk.clone();
        spawn(async move {
            sleep(Duration::from_secs(5)).await;
            disk.set_faults(Faults::default());
        });
        assert!(specimen.repair_losing(Sectors::default()).await.unwrap().is_clean());
    });
}

#[test]
fn garbled_reads_are_no_damage_from_the_first_on() {
    for seed in 0..40 {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            specimen.disk.set_faults(Faults { flip_rate: 0.2, ..Faults::default() });
            assert_clean(specimen).await;
        });
    }
}

#[test]
fn a_second_repair_still_stops_at_the_journal_of_a_slot_that_the_first_has_rebuilt() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let (slot, superblock) = (slots::open_journal(specimen).0, specimen.superblock());
        let heads = [superblock.journal_head_offset(slot), superblock.journal_area(slot).end - 512];
        let offsets = heads.into_iter().chain([superblock.view_offset(0), superblock.control_offset(slot)]);
        let bad = offsets.map(|offset| BadRange { offset, bytes: 512, reads: true, writes: false });
        specimen.disk.set_faults(Faults { bad_ranges: bad.collect(), ..Faults::default() });
        for run in ["first", "second"] {
            let outcome = specimen.repair_losing(Sectors::default()).await;
            assert!(matches!(outcome, Err(Error::Unreadable(_))), "the {run} did not stop: {outcome:?}");
        }
        specimen.disk.set_faults(Faults::default());
        assert!(specimen.repair().await.unwrap().is_sound());
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn a_repair_gets_the_volume_back_though_the_first_sector_stays_unreadable() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.fail_sector(0, Failing::Reads);
        assert!(specimen.repair().await.unwrap().is_sound());
        assert_unchanged(&contents(specimen).await);
        let report = specimen.repair().await.unwrap();
        assert!(report.is_clean(), "{report}");
        specimen.disk.set_faults(Faults::default());
        assert_unchanged(&contents(specimen).await);
    });
}

/// The `mkfs` of an earlier release knows of no stand-in, and so leaves it.
#[test]
fn a_repair_does_not_go_by_the_stand_in_of_the_volume_that_the_disk_held_before() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let bytes = specimen.superblock().blocks * BLOCK_BYTES as u64;
        let mut former = Superblock::plan(bytes, Default::default(), allmend_env::random).unwrap();
        former.set_moved();
        specimen.disk.poke(Superblock::STAND_IN_OFFSET, &former.encode()[..512]);
        specimen.fail_sector(0, Failing::Reads);
        assert!(specimen.repair().await.unwrap().is_sound());
        assert_unchanged(&contents(specimen).await);
    });
}

#[test]
fn an_unfinished_repair_keeps_mounts_out_though_the_first_sector_is_unreadable() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.fail_sector(0, Failing::Reads);
        specimen.repair().await.unwrap();
        specimen.flip_bit(specimen.file("/docs").block().offset() + 100);
        let (disk, options) =
            (specimen.clone(), allmend_fsck::Options { repair: true, ..Default::default() });
        let has_died = std::rc::Rc::new(std::cell::Cell::new(false));
        let flag = has_died.clone();
        allmend_env::sim::on_failpoint(move |_, step| {
            (step == "fsck.repair.before_inodes" && !flag.replace(true))
                .then_some(allmend_env::sim::Fault::Kill)
        });
        let _repair = allmend_env::sim::Host::new("fsck", [10, 9, 2, 1].into())
            .spawn(async move { _ = allmend_fsck::check(&disk.connect().await, options).await });
        while !has_died.get() {
            allmend_env::sleep(std::time::Duration::from_secs(1)).await;
        }
        let refusal = specimen.mount().await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("not finished"), "{refusal}");
    });
}

#[test]
fn a_repair_owns_up_to_an_unreadable_first_sector_and_loses_nothing() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let unreadable = |offset| BadRange { offset, bytes: 512, reads: true, writes: false };
        let bad_ranges = [0, Superblock::STAND_IN_OFFSET].map(unreadable).into();
        specimen.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        assert!(!specimen.repair().await.unwrap().is_sound());
        specimen.disk.set_faults(Faults::default());
        assert_unchanged(&contents(specimen).await);
    });
}

#[test]
fn a_garbled_read_of_the_heartbeats_is_not_taken_for_a_node_that_lives() {
    for seed in 0..20 {
        Specimen::with(Image::unmounted(), seed, async |specimen| {
            specimen.flip_bit(specimen.superblock().view_area().start + 30);
            specimen.disk.set_faults(Faults { flip_rate: 0.1, ..Faults::default() });
            let report = specimen.repair().await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
            assert!(report.is_sound(), "{report}");
        });
    }
}
