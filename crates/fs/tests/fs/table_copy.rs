//! The table of bad sectors has a copy, so the loss of either sector stops no node and loses nothing.

use std::time::Duration;

use allmend_disk::{BadRange, Faults};
use allmend_env::sim::Fault;
use allmend_env::sleep;
use allmend_format::{Feature, Features};
use allmend_fs::{FileId, Fs, WriteAt};
use allmend_fsck::Options;
use allmend_scrub::{Step, Walk, take_step};

use crate::growth::superblock;
use crate::rig::*;
use crate::upgrades::set_features;

/// A small file whose old bytes lie in a block that can no longer be written, and to which `node` has given new ones.
async fn file_on_a_bad_sector(rig: &Rig, node: &Node) -> FileId {
    let other = rig.mount().await;
    let file = other.run(async |fs| put(fs, fs.root(), "shot", b"old").await.unwrap()).await;
    rig.unmount(&other).await;
    rig.refuse_writes(file.block().offset(), 4096);
    node.run(async move |fs| save(fs, file, b"new").await).await;
    file
}

async fn save(fs: &Fs, file: FileId, bytes: &[u8]) {
    let handle = fs.open(file).await.unwrap().0;
    fs.write(&handle, WriteAt::Offset(0), bytes).await.unwrap();
    fs.fsync(&handle).await.unwrap();
}

/// Runs a repair that must find something, and need no consent.
async fn repair(rig: &Rig) {
    let options = Options { repair: true, ..Options::default() };
    let report = allmend_fsck::check(&connect(&rig.disk).await, options).await.unwrap();
    assert!(report.is_sound() && !report.is_clean(), "{report}");
}

#[test]
fn whatever_becomes_of_the_table_or_its_copy_nodes_go_on_and_a_repair_loses_nothing() {
    for (is_copy, fate) in
        [false, true].into_iter().flat_map(|it| ["unreadable", "flipped", "zeroed"].map(|fate| (it, fate)))
    {
        println!("{fate}; the copy: {is_copy}");
        on_volume(256 * MIB, async |rig| {
            let (writer, survivor) = (rig.mount().await, rig.mount().await);
            let file = file_on_a_bad_sector(rig, &writer).await;
            rig.unmount(&writer).await;
            let layout = superblock(rig);
            let offset = if is_copy { layout.remap_copy_offset() } else { layout.remap_table_offset() };
            let bad = BadRange { offset, bytes: 512, reads: true, writes: false };
            match fate {
                "unreadable" => rig.disk.set_faults(Faults { bad_ranges: vec![bad], ..Faults::default() }),
                "flipped" => rig.disk.poke(offset + 100, &[1]),
                _ => rig.disk.poke(offset, &[0; 512]),
            }
            let doomed = rig.mount().await;
            assert_eq!(doomed.run(async move |fs| contents(fs, file).await).await, b"new");
            doomed.run(async move |fs| save(fs, file, b"newer").await).await;
            rig.kill(&doomed);
            sleep(Duration::from_secs(60)).await;
            assert_eq!(survivor.run(async move |fs| contents(fs, file).await).await, b"newer");
            rig.unmount(&survivor).await;

            repair(rig).await;
            assert_eq!(rig.mount().await.run(async move |fs| contents(fs, file).await).await, b"newer");
        });
    }
}

/// Has a new node read `file` while the table is damaged.
async fn read_by_the_copy(rig: &Rig, file: FileId) -> Vec<u8> {
    let offset = superblock(rig).remap_table_offset();
    let table = rig.disk.peek(offset, 512);
    rig.disk.poke(offset, &[0; 512]);
    let bytes = rig.mount().await.run(async move |fs| contents(fs, file).await).await;
    rig.disk.poke(offset, &table);
    bytes
}

#[test]
fn an_entry_whose_maker_died_before_copying_it_is_copied_by_its_recovery() {
    on_volume(256 * MIB, async |rig| {
        let (doomed, survivor) = (rig.mount().await, rig.mount().await);
        let file = doomed.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 4096)).await.unwrap()).await;
        let mut places = (0..256 * MIB).step_by(4096);
        rig.refuse_writes(places.find(|at| rig.disk.peek(*at, 512) == noise(1, 512)).unwrap(), 4096);
        let trap = Trap::set("cluster.remap.before_view", Fault::Kill);
        doomed.run(async move |fs| save(fs, file, &noise(2, 4096)).await);
        trap.sprung().await;
        rig.kill(&doomed);
        survivor.run(async move |fs| save(fs, file, &noise(3, 4096)).await).await;
        assert!(read_by_the_copy(rig, file).await == noise(3, 4096));
    });
}

#[test]
fn the_feature_copies_what_an_older_release_has_entered() {
    on_volume(256 * MIB, async |rig| {
        set_features(rig, Features::default());
        let (writer, node) = (rig.mount().await, rig.mount().await);
        let file = file_on_a_bad_sector(rig, &writer).await;
        rig.unmount(&writer).await;
        rig.disk.poke(superblock(rig).remap_copy_offset(), &[0; 512]);
        node.run(async |fs| fs.enable_features(&[Feature::TableCopy]).await.unwrap()).await;
        assert_eq!(read_by_the_copy(rig, file).await, b"new");
    });
}

/// A file that `node` has overwritten with `noise(2, 4096)`, while neither its sector nor the copy's could be written.
async fn file_that_the_copy_has_missed(rig: &Rig, node: &Node) -> FileId {
    let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 4096)).await.unwrap()).await;
    let data = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == noise(1, 512)).unwrap();
    let bad = |offset| BadRange { offset, bytes: 512, reads: false, writes: true };
    let bad_ranges = vec![bad(data), bad(superblock(rig).remap_copy_offset())];
    rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
    node.run(async move |fs| save(fs, file, &noise(2, 4096)).await).await;
    file
}

#[test]
fn without_the_feature_a_bad_sector_in_the_copys_place_keeps_no_spare_from_being_taken() {
    on_volume(256 * MIB, async |rig| {
        set_features(rig, Features::default());
        let node = rig.mount().await;
        let file = file_that_the_copy_has_missed(rig, &node).await;
        assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == noise(2, 4096));
    });
}

#[test]
fn nor_does_it_with_the_feature_and_the_copy_that_stays_behind_misleads_no_node_and_no_repair() {
    on_volume(256 * MIB, async |rig| {
        let writer = rig.mount().await;
        let file = file_that_the_copy_has_missed(rig, &writer).await;
        rig.unmount(&writer).await;
        rig.disk.set_faults(Faults::default());
        rig.disk.poke(superblock(rig).remap_table_offset(), &[0; 512]);
        let reader = rig.mount().await;
        assert!(reader.run(async move |fs| contents(fs, file).await).await == noise(2, 4096));
        rig.unmount(&reader).await;
        repair(rig).await;
        assert!(read_by_the_copy(rig, file).await == noise(2, 4096));
    });
}

#[test]
fn a_scrub_names_the_table_or_its_copy_if_the_disk_will_not_write_it() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        for offset in [superblock(rig).remap_copy_offset(), superblock(rig).remap_table_offset()] {
            let bad_ranges = vec![BadRange { offset, bytes: 512, reads: false, writes: true }];
            rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
            let mut walk = Walk::default();
            walk.advance(
                node.run(async |fs| take_step(fs, fs.root(), Step::Coordination).await.unwrap()).await,
            );
            let [damage] = &walk.damage[..] else { panic!("{:?}", walk.damage) };
            assert!(damage.detail.contains(&format!("cannot be written, at sector {}", offset / 512)));
        }
    });
}

#[test]
fn a_repair_moves_a_table_that_the_disk_will_not_write() {
    on_volume(256 * MIB, async |rig| {
        let offset = superblock(rig).remap_table_offset();
        rig.refuse_writes(offset, 512);
        repair(rig).await;
        assert_ne!(superblock(rig).remap_table_offset(), offset);
    });
}

#[test]
fn a_zeroed_table_does_not_pass_for_empty_and_a_repair_asks_first_if_either_copy_is_unreadable() {
    for is_second in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let writer = rig.mount().await;
            let file = file_on_a_bad_sector(rig, &writer).await;
            rig.unmount(&writer).await;
            let layout = superblock(rig);
            let offset =
                if is_second { layout.remap_second_copy_offset() } else { layout.remap_copy_offset() };
            let bad_ranges = vec![BadRange { offset, bytes: 512, reads: true, writes: false }];
            rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
            rig.disk.poke(layout.remap_table_offset(), &[0; 512]);
            let disk = connect(&rig.disk).await;
            let read = allmend_cluster::RemappedDisk::private(&disk, &layout)
                .read(file.block().offset(), 4096)
                .await;
            assert!(read.is_err(), "the old inode was read");
            let refusal = allmend_fsck::check(&disk, Options { repair: true, ..Options::default() }).await;
            assert!(matches!(refusal, Err(allmend_fsck::Error::Unreadable(_))));
            rig.disk.set_faults(Faults::default());
            repair(rig).await;
            assert_eq!(rig.mount().await.run(async move |fs| contents(fs, file).await).await, b"new");
        });
    }
}

#[test]
fn one_block_does_not_hold_the_table_and_its_copy() {
    for slots in [2, 254, 255, 256, 2048] {
        let plan = allmend_fs::Plan { slots: Some(slots), journal_bytes: None };
        let layout = allmend_format::Superblock::plan(200 << 40, plan, || 1).unwrap();
        let offsets =
            [layout.remap_table_offset(), layout.remap_copy_offset(), layout.remap_second_copy_offset()];
        assert!(offsets.is_sorted_by(|one, next| one / 4096 < next / 4096), "they share a block");
    }
}

#[test]
fn the_copies_move_apart_while_the_volume_is_in_use() {
    for (is_moved_first, is_finished) in [(false, true), (true, true), (true, false)] {
        on_volume(256 * MIB, async move |rig| {
            let mut features = Features::default();
            features.announce(Feature::TableCopy);
            features.activate(Feature::TableCopy);
            if !is_finished {
                features.announce(Feature::SeparateCopies);
            }
            set_features(rig, features);
            let (writer, node) = (rig.mount().await, rig.mount().await);
            let enable =
                || node.run(async |fs| fs.enable_features(&[Feature::SeparateCopies]).await.unwrap());
            if is_moved_first && is_finished {
                enable().await;
            }
            let file = file_on_a_bad_sector(rig, &writer).await;
            rig.unmount(&writer).await;
            assert_eq!(read_by_the_copy(rig, file).await, b"new");
            enable().await;
            superblock(rig).remap_copy_offsets(false).iter().for_each(|old| rig.disk.poke(*old, &[0; 512]));
            assert_eq!(read_by_the_copy(rig, file).await, b"new");
        });
    }
}

#[test]
fn a_copy_that_stays_behind_is_not_believed_once_the_other_two_are_gone() {
    on_volume(256 * MIB, async |rig| {
        let writer = rig.mount().await;
        file_that_the_copy_has_missed(rig, &writer).await;
        rig.unmount(&writer).await;
        rig.disk.set_faults(Faults::default());
        let layout = superblock(rig);
        let table = rig.disk.peek(layout.remap_table_offset(), 512);
        rig.disk.poke(layout.remap_table_offset(), &[0; 512]);
        rig.disk.poke(layout.remap_second_copy_offset(), &[0; 512]);
        let disk = allmend_cluster::RemappedDisk::private(&connect(&rig.disk).await, &layout);
        assert!(disk.read(layout.root().block().offset(), 4096).await.is_err(), "the old copy was used");
        rig.disk.poke(layout.remap_table_offset(), &table);
        repair(rig).await;
        assert_eq!(rig.disk.peek(layout.remap_copy_offset(), 512), table);
    });
}
