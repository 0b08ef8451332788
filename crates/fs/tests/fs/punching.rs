//! A crash leaves all of a hole or of a zeroed range, or none.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{random, sleep};
use allmend_format::Slot;
use allmend_fs::{Allocate, Error, FileId, Fs, Interrupt, Rename, SetAttr, WriteAt, read_superblock};

use crate::owners::owned_directory;
use crate::rig::*;

const BLOCK: u64 = 4096;

/// Punches nearly all of a file that has so many `extents`, and kills its node at the `nth` time that it reaches `step`.
fn crash_in_a_punch(extents: u64, step: &'static str, nth: u32) {
    on_volume(256 * MIB, async |rig| {
        let (node, heir) = (rig.mount().await, rig.mount().await);
        let make = node.run(async move |fs| {
            let file = create(fs, fs.root(), "file").await.unwrap();
            for number in 0..extents {
                fs.write(&file, WriteAt::Offset(5 * number * BLOCK), &[1; 4 * BLOCK as usize]).await.unwrap();
            }
            fs.flush(&file).await.unwrap();
            (file.file(), contents(fs, file.file()).await)
        });
        let (file, before) = make.await;
        let end = before.len() - BLOCK as usize;
        let (hole, mut after) = (100..end + 100, before.clone());
        after.resize(hole.end.max(before.len()), 0);
        after[hole.clone()].fill(0);

        let reached = Cell::new(0);
        sim::on_failpoint(move |_, name| {
            (name == step && reached.replace(reached.get() + 1) + 1 == nth)
                .then_some(Fault::Delay(Duration::from_secs(5)))
        });
        let _punch = node.run(async move |fs| {
            fs.allocate(&fs.open(file).await?.0, Allocate::Punch, 100, hole.len() as u64).await
        });
        sleep(Duration::from_secs(2)).await;
        rig.kill(&node);
        sim::on_failpoint(|_, _| None);
        let found = heir.run(async move |fs| contents(fs, file).await).await;
        assert!(found == before || found == after, "half of the hole is there");
        // What is written into the hole stays, whoever finishes it.
        let write = heir.run(async move |fs| {
            let (handle, mut expected) = (fs.open(file).await.unwrap().0, found);
            for offset in [200, expected.len() - 2 * BLOCK as usize] {
                fs.write(&handle, WriteAt::Offset(offset as u64), &[2]).await.unwrap();
                expected[offset] = 2;
            }
            sleep(Duration::from_secs(10)).await;
            assert!(contents(fs, file).await == expected);
        });
        write.await;
    });
}

#[test]
fn a_hole_is_punched_whole_or_not_at_all_in_a_crash() {
    for extents in [1, 8] {
        (1..=2).for_each(|nth| crash_in_a_punch(extents, "fs.write_back.before_data", nth));
        (1..=2).for_each(|nth| crash_in_a_punch(extents, "fs.commit.before", nth));
    }
}

#[test]
fn a_hole_over_hundreds_of_extents_is_punched_whole_or_not_at_all_in_a_crash() {
    (1..=2).for_each(|nth| crash_in_a_punch(500, "fs.write_back.before_data", nth));
    (1..=4).for_each(|nth| crash_in_a_punch(500, "fs.commit.before", nth));
}

#[test]
fn the_blocks_of_a_hole_come_back_though_its_node_dies_after_the_first_step() {
    on_volume(256 * MIB, async |rig| {
        let (node, heir) = (rig.mount().await, rig.mount().await);
        let make = node.run(async |fs| {
            let file = create(fs, fs.root(), "file").await.unwrap();
            for number in 0..500 {
                fs.write(&file, WriteAt::Offset(2 * number * BLOCK), &[1]).await.unwrap();
            }
            fs.flush(&file).await.map(|()| file.file()).unwrap()
        });
        let (file, commits) = (make.await, Cell::new(0));
        sim::on_failpoint(move |_, name| {
            (name == "fs.commit.before" && commits.replace(commits.get() + 1) > 0)
                .then_some(Fault::Delay(Duration::from_secs(5)))
        });
        let _punch =
            node.run(async move |fs| fs.allocate(&fs.open(file).await?.0, Allocate::Punch, 0, 1 << 30).await);
        sleep(Duration::from_secs(2)).await;
        rig.kill(&node);
        sim::on_failpoint(|_, _| None);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(heir.run(async move |fs| fs.getattr(file).await.unwrap().blocks).await, 0);
    });
}

/// What 8 blocks of ones read as after a `change` of `bytes`, a write of twos to `written`, and a crash just as that has landed.
fn crash_in_a_write_after(change: Allocate, bytes: Range<u64>, written: Range<u64>) -> Vec<u8> {
    let mut found = Vec::new();
    on_volume(256 * MIB, async |rig| {
        let (node, heir) = (rig.mount().await, rig.mount().await);
        let file =
            node.run(async |fs| put(fs, fs.root(), "file", &[1; 8 * BLOCK as usize]).await.unwrap()).await;
        let trap = Trap::set("fs.write_back.before_map", Fault::Kill);
        let _write = node.run(async move |fs| {
            let (handle, twos) = (fs.open(file).await?.0, vec![2; (written.end - written.start) as usize]);
            fs.allocate(&handle, change, bytes.start, bytes.end - bytes.start).await?;
            fs.write(&handle, WriteAt::Offset(written.start), &twos).await?;
            fs.flush(&handle).await
        });
        trap.sprung().await;
        rig.kill(&node);
        found = heir.run(async move |fs| contents(fs, file).await).await;
    });
    found
}

#[test]
fn a_finished_hole_does_not_come_back_over_a_later_write_in_a_crash() {
    let found = crash_in_a_write_after(Allocate::Punch, 100..200, 0..512);
    assert!(found[..512] == [2; 512] || !found.contains(&2), "the sector is neither old nor new");
}

/// Random changes to a file of hundreds of extents, by a node that is killed in some of them.
#[test]
fn holes_read_as_a_model_says() {
    for seed in 0..4 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let (mut node, reader) = (rig.mount().await, rig.mount().await);
            let file = node.run(async |fs| put(fs, fs.root(), "file", b"").await.unwrap()).await;
            let mut model = Vec::new();
            for _ in 0..60 {
                let up_to = |most: u64| random() % most;
                let (offset, length) =
                    (up_to(4 * MIB), 1 + up_to([100, 3 * BLOCK, 4 * MIB][up_to(3) as usize]));
                let (kind, bytes, mut after) =
                    (up_to(5), offset as usize..(offset + length) as usize, model.clone());
                let pieces = bytes.clone().step_by(2 * BLOCK as usize);
                match kind {
                    0 => pieces.clone().for_each(|at| {
                        after.resize(after.len().max(at + 50), 0);
                        after[at..at + 50].fill(7);
                    }),
                    1 => after.resize(bytes.end, 0),
                    _ => {
                        after.iter_mut().take(bytes.end).skip(bytes.start).for_each(|byte| *byte = 0);
                    }
                }
                let change = node.run(async move |fs| {
                    let handle = fs.open(file).await.unwrap().0;
                    let allocate = async |how| fs.allocate(&handle, how, offset, length).await.unwrap();
                    match kind {
                        0 => {
                            for at in pieces {
                                fs.write(&handle, WriteAt::Offset(at as u64), &[7; 50]).await.unwrap();
                            }
                        }
                        1 => {
                            let size = SetAttr { size: Some(offset + length), ..SetAttr::default() };
                            fs.setattr(file, size).await.unwrap();
                        }
                        _ => allocate(Allocate::Punch).await,
                    }
                    fs.flush(&handle).await.unwrap();
                });
                let is_killed = kind > 1 && up_to(2) == 0;
                if is_killed {
                    sleep(Duration::from_micros(up_to(3000))).await;
                    rig.kill(&node);
                    node = rig.mount().await;
                } else {
                    change.await;
                }
                let found = reader.run(async move |fs| contents(fs, file).await).await;
                assert!(
                    found == after || is_killed && found == model,
                    "change {kind} of {length} at {offset}"
                );
                model = found;
            }
        });
    }
}

/// Makes a file of 16 blocks. Returns it, its bytes, and where its third block lies on the disk.
pub async fn file_with_known_place(rig: &Rig, node: &Node) -> (FileId, Vec<u8>, u64) {
    let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 16 * BLOCK)).await.unwrap()).await;
    let bytes = noise(1, 16 * BLOCK);
    let is_third = |at: &u64| rig.disk.peek(*at, 512) == bytes[2 * BLOCK as usize..][..512];
    let place = (0..256 * MIB).step_by(BLOCK as usize).find(is_third).unwrap();
    (file, bytes, place)
}

#[test]
fn a_hole_whose_edge_cannot_be_written_is_refused_and_leaves_its_file_in_use() {
    for hole in [2 * BLOCK + 100..2 * BLOCK + 200, 2 * BLOCK + 100..6 * BLOCK + 100, 100..2 * BLOCK + 100] {
        on_volume(256 * MIB, async |rig| {
            let node = rig.mount().await;
            let (file, mut expected, place) = file_with_known_place(rig, &node).await;
            rig.refuse_writes(place, 512);
            rig.spoil_spares().await;
            let calls = node.run(async move |fs| {
                let handle = fs.open(file).await.unwrap().0;
                let refused = fs.allocate(&handle, Allocate::Punch, hole.start, hole.end - hole.start).await;
                fs.write(&handle, WriteAt::End, b"more").await.unwrap();
                expected.extend(b"more");
                fs.allocate(&handle, Allocate::Punch, 8 * BLOCK + 1, BLOCK).await.unwrap();
                expected[8 * BLOCK as usize + 1..][..BLOCK as usize].fill(0);
                assert!(matches!(refused, Err(Error::Disk(_))) && contents(fs, file).await == expected);
                for size in [12 * BLOCK, 0] {
                    fs.setattr(file, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
                }
                fs.fsync(&handle).await.unwrap();
            });
            calls.await;
        });
    }
}

/// Runs `test` on a file whose third block has gone bad while a hole was punched from there on. It is also given what
/// the file reads as. The volume lacks the feature by which the block would be moved.
fn with_a_hole_that_cannot_be_finished(test: impl AsyncFnOnce(&Node, FileId, Vec<u8>)) {
    on_volume(256 * MIB, async |rig| {
        crate::upgrades::set_features(rig, Default::default());
        let node = rig.mount().await;
        let (file, mut bytes, place) = file_with_known_place(rig, &node).await;
        rig.spoil_spares().await;
        let trap = Trap::set("fs.commit.before", Fault::Delay(Duration::from_millis(10)));
        let punch = node.run(async move |fs| {
            fs.allocate(&fs.open(file).await?.0, Allocate::Punch, 2 * BLOCK + 100, 4 * BLOCK).await
        });
        trap.sprung().await;
        rig.refuse_writes(place, 512);
        punch.await.unwrap();
        bytes[2 * BLOCK as usize + 100..][..4 * BLOCK as usize].fill(0);
        assert!(node.run(async move |fs| contents(fs, file).await).await == bytes);
        test(&node, file, bytes).await;
    });
}

#[test]
fn a_hole_that_cannot_be_finished_can_be_cut_off_and_hides_no_later_write() {
    for size in [0, 100, 2 * BLOCK] {
        with_a_hole_that_cannot_be_finished(async |node, file, mut expected| {
            let calls = node.run(async move |fs| {
                fs.setattr(file, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
                let handle = fs.open(file).await.unwrap().0;
                fs.write(&handle, WriteAt::Offset(3 * BLOCK), b"new").await.unwrap();
                fs.fsync(&handle).await.unwrap();
                expected.truncate(size as usize);
                expected.resize(3 * BLOCK as usize, 0);
                expected.extend(b"new");
                assert!(contents(fs, file).await == expected);
            });
            calls.await;
        });
    }
}

#[test]
fn a_file_can_be_written_past_a_hole_that_cannot_be_finished() {
    with_a_hole_that_cannot_be_finished(async |node, file, mut expected| {
        let calls = node.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            for _ in 0..2 {
                fs.write(&handle, WriteAt::End, b"more").await.expect("the append failed");
                expected.extend(b"more");
            }
            fs.write(&handle, WriteAt::Offset(7 * BLOCK), b"new").await.unwrap();
            expected[7 * BLOCK as usize..][..3].copy_from_slice(b"new");
            // The record would hide these.
            for offset in [2 * BLOCK + 200, 4 * BLOCK, 6 * BLOCK] {
                assert!(fs.write(&handle, WriteAt::Offset(offset), b"hidden").await.is_err());
            }
            assert!(contents(fs, file).await == expected);
            fs.fsync(&handle).await.unwrap();
            assert!(contents(fs, file).await == expected);
        });
        calls.await;
    });
}

/// Makes a file of 500 extents.
async fn scattered_file(node: &Node) -> FileId {
    let make = node.run(async |fs| {
        let handle = create(fs, fs.root(), "file").await.unwrap();
        for number in 0..500 {
            fs.write(&handle, WriteAt::Offset(2 * number * BLOCK), &[1]).await.unwrap();
        }
        fs.flush(&handle).await.map(|()| handle.file()).unwrap()
    });
    make.await
}

/// Punches all but the first byte of `file`, and interrupts the call after its first step.
async fn begin_a_long_punch(fs: &Fs, file: FileId) {
    let (interrupt, commits) = (Interrupt::default(), Cell::new(0));
    let raiser = interrupt.clone();
    sim::on_failpoint(move |_, name| {
        if name == "fs.commit.before" && commits.replace(commits.get() + 1) > 0 {
            raiser.raise();
        }
        None
    });
    let handle = fs.open(file).await.unwrap().0;
    interrupt.scope(fs.allocate(&handle, Allocate::Punch, 1, 1 << 30)).await.unwrap();
    assert!((200..500).contains(&fs.getattr(file).await.unwrap().blocks));
}

/// Requires that the sweep leaves `file` with only its first block.
async fn expect_hole_to_be_finished(fs: &Fs, file: FileId) {
    sleep(Duration::from_secs(20)).await;
    assert_eq!(fs.getattr(file).await.unwrap().blocks, 1, "blocks were not freed");
}

#[test]
fn an_unfinished_hole_that_is_cut_off_in_several_steps_hides_no_later_write() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let file = scattered_file(&node).await;
        let rewrite = node.run(async move |fs| {
            begin_a_long_punch(fs, file).await;
            fs.setattr(file, SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap();
            let handle = fs.open(file).await.unwrap().0;
            fs.write(&handle, WriteAt::End, &noise(1, 4 * BLOCK)).await.unwrap();
            fs.fsync(&handle).await.unwrap();
            sleep(Duration::from_secs(10)).await;
            assert!(contents(fs, file).await == noise(1, 4 * BLOCK));
        });
        rewrite.await;
    });
}

#[test]
fn the_blocks_of_a_hole_come_back_though_its_file_is_moved_into_another_nodes_directory() {
    on_volume(256 * MIB, async |rig| {
        let (owner, node, dir) = owned_directory(rig).await;
        let file = scattered_file(&node).await;
        owner.run(async move |fs| put(fs, dir, "c", b"").await.unwrap()).await;
        let calls = node.run(async move |fs| {
            begin_a_long_punch(fs, file).await;
            fs.rename(fs.root(), b"file", dir, b"file", Rename::Replace).await.unwrap();
            expect_hole_to_be_finished(fs, file).await;
        });
        calls.await;
    });
}

#[test]
fn the_blocks_of_a_hole_come_back_though_its_file_is_open_and_has_no_name() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let file = scattered_file(&node).await;
        let calls = node.run(async move |fs| {
            let _open = fs.open(file).await.unwrap();
            fs.unlink(fs.root(), b"file").await.unwrap();
            begin_a_long_punch(fs, file).await;
            expect_hole_to_be_finished(fs, file).await;
        });
        calls.await;
    });
}

#[test]
fn the_blocks_of_a_hole_come_back_though_a_repair_makes_the_ledgers_anew() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let file = scattered_file(&node).await;
        let punch = node.run(async move |fs| {
            begin_a_long_punch(fs, file).await;
            fs.sync().await.unwrap();
        });
        punch.await;
        rig.kill(&node);
        let disk = connect(&rig.disk).await;
        let superblock = read_superblock(&disk).await.unwrap();
        rig.disk.poke(superblock.ledger_page(Slot(3), 0).offset(), &[0xff; 512]);
        let repair = allmend_fsck::Options { repair: true, ..Default::default() };
        let report = allmend_fsck::check(&disk, repair).await.unwrap();
        assert!(report.is_sound() && !report.is_clean(), "{report}");
        rig.mount().await.run(async move |fs| expect_hole_to_be_finished(fs, file).await).await;
    });
}
