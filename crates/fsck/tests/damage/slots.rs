//! Damage to the superblock, the slots and the journals.

use allmend_format::InSector;
use allmend_format::record::{Head, Record};
use allmend_format::remap::RemapTable;
use allmend_format::slot::Control;
use allmend_fsck::Error;
use allmend_fsck::Problem::{Slot as SlotProblem, Superblock};

use crate::*;

#[test]
fn the_superblock_and_its_copy_restore_each_other() {
    assert_unchanged(&mended(&[Superblock], |s| s.flip_bit(100)));
    assert_unchanged(&mended(&[Superblock], |s| s.disk.poke(0, &[0; 4096])));
    assert_unchanged(&mended(&[Superblock], |s| s.flip_bit(s.superblock().copy_addr().offset())));
}

#[test]
fn a_disk_that_may_have_another_use_by_now_is_not_written_to() {
    Specimen::with(Image::unmounted(), 0, async |specimen| {
        specimen.disk.poke(0, b"some other file system");
        let before = specimen.disk.peek(0, 4 << 20);
        assert!(!specimen.check().await.unwrap().walked);
        assert!(specimen.disk.peek(0, 4 << 20) == before);

        specimen.flip_bit(specimen.superblock().copy_addr().offset());
        assert!(matches!(specimen.repair().await, Err(Error::Superblock(_))));
    });
}

#[test]
fn a_damaged_view_or_control_sector_is_rebuilt() {
    assert_unchanged(&mended(&[SlotProblem], |s| s.flip_bit(s.superblock().view_area().start + 30)));
    assert_unchanged(&mended(&[SlotProblem], |s| s.flip_bit(s.superblock().control_offset(Slot(0)) + 30)));
}

#[test]
fn a_journal_is_replayed_although_its_control_sector_is_damaged() {
    let tree = mended_from(Image::crashed(), &[SlotProblem], |s| {
        s.flip_bit(s.superblock().control_offset(open_journal(s).0) + 30);
    });
    assert!(tree == Image::crashed().tree);
}

#[test]
fn nothing_is_lost_when_the_start_of_the_disk_is_overwritten() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        specimen.disk.poke(0, &vec![0; 1 << 20]);
        assert!(specimen.repair().await.unwrap().is_sound());
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn a_control_sector_that_has_gone_back_is_rebuilt() {
    assert_unchanged(&mended(&[SlotProblem], |s| {
        let unused = Control { generation: 1, ..Control::default() };
        s.disk.poke(s.superblock().control_offset(Slot(0)), &unused.encode(s.superblock().volume, 0));
    }));
}

#[test]
fn a_damaged_head_of_an_unused_journal_is_rebuilt() {
    assert_unchanged(&mended(&[SlotProblem], |s| s.flip_bit(s.superblock().journal_head_offset(Slot(2)))));
}

#[test]
fn a_journal_that_cannot_be_replayed_costs_only_what_it_held() {
    assert_unchanged(&mended_from(Image::crashed(), &[SlotProblem], |s| {
        let (slot, tail) = open_journal(s);
        s.flip_bit(s.superblock().journal_area(slot).start + tail + 70);
    }));
}

#[test]
fn a_journal_is_kept_until_the_disk_takes_all_its_blocks() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let (homes, _) = journal_contents(specimen).await;
        let bad = *homes.last().unwrap();
        specimen.fail_sector(bad.offset(), Failing::Writes);
        let (mut faults, spares) = (specimen.disk.faults(), specimen.superblock().spare_area());
        let bytes = spares.end - spares.start;
        faults.bad_ranges.push(BadRange { offset: spares.start, bytes, reads: false, writes: true });
        specimen.disk.set_faults(faults);
        let report = specimen.repair().await.unwrap();
        assert!(!report.is_sound() && report.to_string().contains(&format!("block {bad}")), "{report}");
        homes.iter().filter(|home| **home != bad).for_each(|home| drop(specimen.block(*home)));

        specimen.disk.set_faults(Faults::default());
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

#[test]
fn a_damaged_table_of_bad_sectors_is_reported_and_emptied() {
    assert_unchanged(&mended(&[Problem::BadBlock], |s| {
        let offset = s.superblock().remap_table_offset();
        s.disk.poke(offset, &RemapTable::default().encode(s.superblock().volume, 0));
        s.flip_bit(offset + 100);
    }));
}

#[test]
fn the_commits_before_an_unreadable_end_are_kept() {
    Specimen::with(Image::crashed(), 0, async |specimen| {
        let (_, end) = journal_contents(specimen).await;
        specimen.fail_sector(end, Failing::Reads);
        assert!(specimen.check().await.unwrap().found.has(SlotProblem));
        let report = specimen.repair().await.unwrap();
        assert!(report.is_sound() && kinds(&report) == [SlotProblem], "{report}");
        assert!(contents(specimen).await == specimen.image.tree);
    });
}

/// The blocks that the dead node's journal has images of, and where on the disk it ends.
pub async fn journal_contents(specimen: &Specimen) -> (Vec<BlockAddr>, u64) {
    let (disk, superblock) = (specimen.connect().await, specimen.superblock());
    let ((slot, tail), mut homes) = (open_journal(specimen), Vec::new());
    let list = |_, record: Record<'_>| {
        if let Record::Image { addr, .. } = record {
            homes.push(addr);
        }
    };
    let summary = allmend_journal::scan(&disk, superblock, slot, list).await.unwrap();
    (homes, superblock.journal_area(slot).start + tail + summary.used_bytes)
}

/// The dead node's slot, and the position of its oldest commit.
pub fn open_journal(specimen: &Specimen) -> (Slot, u64) {
    let superblock = specimen.superblock();
    let open = |slot| {
        let sector = specimen.disk.peek(superblock.journal_head_offset(slot), 512);
        Some((slot, Head::decode(&sector, superblock.volume, slot)?.tail?))
    };
    superblock.all_slots().find_map(open).unwrap()
}
