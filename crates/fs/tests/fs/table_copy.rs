//! The table of bad sectors has a copy, so the loss of either sector stops no node and loses nothing.

use std::time::Duration;

use allmend_disk::{BadRange, Faults};
use allmend_env::sim::Fault;
use allmend_env::sleep;
use allmend_format::{Feature, Features};
use allmend_fs::{FileId, Fs, WriteAt};
use allmend_fsck::{Options, Sectors};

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

            let lost_sectors = Sectors(vec![offset / 512..=offset / 512]);
            let options = Options { repair: true, lost_sectors, ..Options::default() };
            let report = allmend_fsck::check(&connect(&rig.disk).await, options).await.unwrap();
            assert!(report.is_sound() && !report.is_clean(), "{report}");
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

#[test]
fn without_the_feature_a_bad_sector_in_the_copys_place_keeps_no_spare_from_being_taken() {
    on_volume(256 * MIB, async |rig| {
        set_features(rig, Features::default());
        let node = rig.mount().await;
        let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 4096)).await.unwrap()).await;
        let data = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == noise(1, 512)).unwrap();
        let bad = |offset| BadRange { offset, bytes: 512, reads: false, writes: true };
        let bad_ranges = vec![bad(data), bad(superblock(rig).remap_copy_offset())];
        rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
        node.run(async move |fs| save(fs, file, &noise(2, 4096)).await).await;
        assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == noise(2, 4096));
    });
}
