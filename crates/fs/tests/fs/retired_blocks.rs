//! A hole's edge that goes bad during the punch is moved, and nobody gets the bad block again.

use std::ops::Range;
use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::sleep;
use allmend_format::Slot;
use allmend_fs::{Allocate, FileId, SetAttr, WriteAt, read_superblock};

use crate::punching::file_with_known_place;
use crate::rig::*;

const BLOCK: u64 = 4096;
const HOLE: Range<u64> = 2 * BLOCK + 100..6 * BLOCK + 100;

/// Starts to punch a hole whose edges both go bad once they have been tried. Returns the file, and what it reads as.
async fn punch_with_bad_edges(rig: &Rig, node: &Node) -> (FileId, Vec<u8>) {
    let (file, mut bytes, place) = file_with_known_place(rig, node).await;
    rig.spoil_spares().await;
    let trap = Trap::set("fs.commit.before", Fault::Delay(Duration::from_millis(10)));
    node.run(async move |fs| {
        let handle = fs.open(file).await.unwrap().0;
        fs.allocate(&handle, Allocate::Punch, HOLE.start, HOLE.end - HOLE.start).await.unwrap();
    });
    trap.sprung().await;
    rig.refuse_writes(place, 512);
    rig.refuse_writes(place + 4 * BLOCK, 512);
    bytes[HOLE.start as usize..HOLE.end as usize].fill(0);
    (file, bytes)
}

/// Requires that `file` takes writes before its hole, at the edges and within, another punch, and a truncate.
async fn expect_to_take_changes(node: &Node, file: FileId, mut expected: Vec<u8>) {
    let calls = node.run(async move |fs| {
        assert!(contents(fs, file).await == expected);
        let handle = fs.open(file).await.unwrap().0;
        for offset in [0, HOLE.start + 1, 4 * BLOCK, HOLE.end - 10] {
            fs.write(&handle, WriteAt::Offset(offset), b"new").await.expect("the write failed");
            expected[offset as usize..][..3].copy_from_slice(b"new");
        }
        fs.fsync(&handle).await.unwrap();
        assert!(contents(fs, file).await == expected);
        fs.allocate(&handle, Allocate::Punch, 1, 10).await.unwrap();
        expected[1..11].fill(0);
        fs.setattr(file, SetAttr { size: Some(5 * BLOCK), ..SetAttr::default() }).await.unwrap();
        assert!(contents(fs, file).await == expected[..5 * BLOCK as usize]);
    });
    calls.await;
}

/// Deletes the file, and makes enough small ones to take every single block that it left free.
async fn expect_sound_blocks_only(node: &Node) {
    let calls = node.run(async move |fs| {
        _ = fs.unlink(fs.root(), b"frame").await;
        sleep(Duration::from_secs(20)).await;
        for number in 0..100 {
            put(fs, fs.root(), &format!("new{number}"), &noise(2, BLOCK)).await.unwrap();
        }
        fs.sync().await.unwrap();
    });
    calls.await;
}

#[test]
fn a_file_can_be_written_anywhere_though_the_edge_of_its_hole_went_bad_during_the_punch() {
    let report = on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let (file, bytes) = punch_with_bad_edges(rig, &node).await;
        expect_to_take_changes(&node, file, bytes).await;
        expect_sound_blocks_only(&node).await;
    });
    assert_eq!(report.usage.retired_blocks, 2);
}

#[test]
fn a_survivor_moves_the_edges_that_a_dead_node_had_begun_to_move() {
    for passes in 0..2 {
        let report = on_volume(256 * MIB, async |rig| {
            let (node, survivor) = (rig.mount().await, rig.mount().await);
            let (file, bytes) = punch_with_bad_edges(rig, &node).await;
            crate::growth::strike_at(("fs.relocate.before_commit", passes), Fault::Kill).await;
            rig.kill(&node);
            expect_to_take_changes(&survivor, file, bytes).await;
            expect_sound_blocks_only(&survivor).await;
        });
        assert_eq!(report.usage.retired_blocks, 2);
    }
}

#[test]
fn a_new_block_that_is_bad_too_is_retired_and_another_is_tried() {
    let report = on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        // This leaves one free block between two that are used, which is the best fit for a copy.
        let gap = node.run(async |fs| {
            let file = put(fs, fs.root(), "gap", &noise(3, 3 * BLOCK)).await.unwrap();
            fs.open(file).await.unwrap().0
        });
        let gap = gap.await;
        let second = noise(3, 3 * BLOCK)[BLOCK as usize..][..512].to_vec();
        let place =
            (0..256 * MIB).step_by(BLOCK as usize).find(|at| rig.disk.peek(*at, 512) == second).unwrap();
        let (file, bytes) = punch_with_bad_edges(rig, &node).await;
        let trap = Trap::set("fs.write_back.before_data", Fault::Delay(Duration::from_secs(2)));
        trap.sprung().await;
        rig.refuse_writes(place, BLOCK);
        node.run(async move |fs| fs.allocate(&gap, Allocate::Punch, BLOCK, BLOCK).await.unwrap()).await;
        expect_to_take_changes(&node, file, bytes).await;
        expect_sound_blocks_only(&node).await;
    });
    assert_eq!(report.usage.retired_blocks, 3);
}

#[test]
fn blocks_stay_retired_through_a_repair_and_a_new_mount() {
    let report = on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let (file, bytes) = punch_with_bad_edges(rig, &node).await;
        expect_to_take_changes(&node, file, bytes).await;
        rig.kill(&node);
        let disk = connect(&rig.disk).await;
        let superblock = read_superblock(&disk).await.unwrap();
        rig.disk.poke(superblock.ledger_page(Slot(3), 0).offset(), &[0xff; 512]);
        let repair = allmend_fsck::Options { repair: true, ..Default::default() };
        let report = allmend_fsck::check(&disk, repair).await.unwrap();
        assert!(report.is_sound() && !report.is_clean(), "{report}");
        expect_sound_blocks_only(&rig.mount().await).await;
    });
    assert_eq!(report.usage.retired_blocks, 2);
}
