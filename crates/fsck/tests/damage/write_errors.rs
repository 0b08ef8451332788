//! Sectors that the disk will not write, and that no spare covers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::sim::Host;
use allmend_env::sleep;
use allmend_format::slot::ReservationKey;
use allmend_format::view::Head;
use allmend_format::{Feature, Features, InSector};
use allmend_fsck::{Finding, Options};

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
    for place in 0..3 {
        Specimen::with(Image::crashed(), 0, async |specimen| {
            let superblock = specimen.superblock();
            let places = [superblock.view_offset(0), superblock.view_offset(1), superblock.keepers_offset(0)];
            specimen.fail_sector(places[place], Failing::Writes);
            let report = specimen.repair().await.unwrap();
            assert!(report.is_sound() && kinds(&report) == [Problem::Slot], "{report}");
            assert!(contents(specimen).await == specimen.image.tree);
            assert!(specimen.repair().await.unwrap().is_clean());
        });
    }
}

/// Repairs a crashed volume whose sector at `offset` takes no writes, and says whether that went through.
async fn is_repaired_without(specimen: &Specimen, offset: u64) -> bool {
    specimen.fail_sector(offset, Failing::Writes);
    specimen.repair().await.is_ok_and(|report| report.is_sound())
}

/// Makes it a volume that releases may use which look for their fence in one sector alone.
fn take_away_the_bypass(specimen: &Specimen) {
    let mut superblock = specimen.superblock().clone();
    superblock.features = Features::default();
    for feature in Feature::ALL.iter().filter(|feature| **feature != Feature::SectorBypass) {
        superblock.features.announce(*feature);
        superblock.features.activate(*feature);
    }
    for offset in [0, superblock.copy_addr().offset()] {
        specimen.disk.poke(offset, &superblock.encode());
    }
}

fn give_the_volume_to_a_tool(specimen: &Specimen) {
    let (offset, volume) = (specimen.superblock().view_offset(0), specimen.superblock().volume);
    let head = Head::decode(&specimen.disk.peek(offset, 512).try_into().unwrap(), volume, 0).unwrap();
    specimen.disk.poke(offset, &Head { exclusive: Some(ReservationKey(7)), ..head }.encode(volume, 0));
}

/// The node may only be paused, and of an earlier release. It would go on reading the old sector, and take itself for unfenced.
#[test]
fn but_it_replays_no_node_whose_control_sector_shows_no_fence() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        take_away_the_bypass(specimen);
        let slot = slots::open_journal(specimen).0;
        let journal = specimen.superblock().journal_head_offset(slot);
        let before = specimen.disk.peek(journal, 512);
        assert!(!is_repaired_without(specimen, specimen.superblock().control_offset(slot)).await);
        assert!(specimen.disk.peek(journal, 512) == before);
    });
}

/// That one may only be paused too, and goes by the head.
#[test]
fn nor_does_it_move_a_head_that_gives_the_volume_to_another_tool() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        take_away_the_bypass(specimen);
        give_the_volume_to_a_tool(specimen);
        assert!(!is_repaired_without(specimen, specimen.superblock().view_offset(0)).await);
    });
}

#[test]
fn a_repair_gets_back_a_volume_whose_dead_nodes_control_sector_cannot_be_written() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let offset = specimen.superblock().control_offset(slots::open_journal(specimen).0);
        assert!(is_repaired_without(specimen, offset).await, "the repair fails");
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn and_one_whose_view_gives_it_to_a_tool_and_cannot_be_written() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        give_the_volume_to_a_tool(specimen);
        assert!(is_repaired_without(specimen, specimen.superblock().view_offset(0)).await);
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn and_one_whose_control_sector_is_damaged_and_cannot_be_written() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let offset = specimen.superblock().control_offset(slots::open_journal(specimen).0);
        specimen.flip_bit(offset + 30);
        assert!(is_repaired_without(specimen, offset).await);
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn a_mount_bypasses_such_a_control_sector_and_a_repair_then_gives_the_slot_back() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let superblock = specimen.superblock();
        let offset = superblock.control_offset(slots::open_journal(specimen).0);
        specimen.fail_sector(offset, Failing::Writes);
        assert!(contents(specimen).await == specimen.image.tree);
        assert!(is_repaired_without(specimen, offset).await);
        let mut mounts = Vec::new();
        for _ in superblock.all_slots() {
            mounts.push(specimen.mount().await.expect("every slot can be used"));
        }
    });
}

/// The bad sector is a page of the view, which a mount does not write.
#[test]
fn a_repair_that_is_held_up_as_it_reports_leaves_a_new_mount_alone() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.fail_sector(specimen.superblock().view_offset(1), Failing::Writes);
        let (host, is_held) = (Host::new("fsck", [10, 9, 0, 3].into()), Rc::new(Cell::new(false)));
        let (other, held) = (specimen.clone(), is_held.clone());
        let repair = host.spawn(async move {
            let announce = Rc::new(move |_: &Finding| _ = (!held.replace(true)).then(|| host.pause()));
            let options = Options { repair: true, announce: Some(announce), ..Options::default() };
            allmend_fsck::check(&other.connect().await, options).await.map_err(|error| error.to_string())
        });
        while !is_held.get() {
            sleep(Duration::from_millis(10)).await;
        }
        let fs = specimen.mount().await.unwrap();
        host.resume();
        let refusal = repair.await.expect_err("it has repaired a mounted volume");
        assert!(refusal.contains("mounted"), "{refusal}");
        assert_unchanged(&read_tree(&fs).await.unwrap());
        fs.unmount().await.unwrap();
        specimen.mount().await.expect("no mark is left");
    });
}

#[test]
fn a_free_slots_control_sector_that_cannot_be_written_does_not_stop_the_repair_of_the_view() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        let superblock = specimen.superblock();
        let last = superblock.all_slots().last().unwrap();
        specimen.disk.poke(superblock.view_offset(0), &[0xa5; 512]);
        assert!(is_repaired_without(specimen, superblock.control_offset(last)).await);
        specimen.mount().await.unwrap().unmount().await.unwrap();
    });
}
