//! Checksums of data: whatever the disk does to a closed file is noticed, and nothing that a crash does.
//!
//! `ALLMEND_SEEDS=5000` tries more crashes.

use std::rc::Rc;
use std::time::Duration;

use allmend_disk::{Faults, StrayRange};
use allmend_env::sim::{self, Fault};
use allmend_env::{random, sleep};
use allmend_format::{Feature, Features, Slot, Superblock};
use allmend_fs::{Allocate, Error, FileId, Fs, Handle, Plan, SetAttr, WriteAt};
use allmend_fsck::{Options, Problem};
use allmend_scrub::{Walk, take_step};

use crate::rig::*;
use crate::upgrades::set_features;

const BLOCK: u64 = 4096;
const VOLUME_BYTES: u64 = 256 * MIB;

/// Where on the disk the block of a file lies that begins with `bytes`.
pub fn locate(rig: &Rig, bytes: &[u8]) -> u64 {
    let mut found =
        (0..VOLUME_BYTES).step_by(BLOCK as usize).filter(|at| rig.disk.peek(*at, 512)[..64] == bytes[..64]);
    found.next().expect("the disk has the block")
}

fn flip(rig: &Rig, offset: u64) {
    rig.disk.poke(offset, &[rig.disk.peek(offset, 1)[0] ^ 4]);
}

async fn truncate(fs: &Fs, file: FileId, size: u64) -> allmend_fs::Result<()> {
    fs.setattr(file, SetAttr { size: Some(size), ..SetAttr::default() }).await.map(drop)
}

/// The offsets of the blocks that `read` refuses.
async fn refused(node: &Node, file: FileId) -> Vec<u64> {
    let read = node.run(async move |fs| {
        let ((handle, attr), mut refused) = (fs.open(file).await.unwrap(), Vec::new());
        for at in (0..attr.size).step_by(BLOCK as usize) {
            if let Err(error) = fs.read(&handle, at, BLOCK as usize).await {
                assert!(
                    matches!(error, Error::BadSum { offset } if offset == at) && error.errno() == libc::EIO
                );
                refused.push(at);
            }
        }
        refused
    });
    read.await
}

/// The paths that a scrub names.
async fn scrub(node: &Node) -> Vec<String> {
    let walk = node.run(async |fs| {
        let mut walk = Walk::default();
        while let Some(step) = walk.next_step() {
            walk.advance(take_step(fs, fs.root(), step).await.unwrap());
        }
        walk
    });
    let damage = walk.await.damage.into_iter().inspect(|it| assert_eq!(it.problem, Problem::BadData));
    let mut paths = Vec::from_iter(damage.map(|it| it.path.unwrap()));
    paths.sort();
    paths.dedup();
    paths
}

/// Each way in which a block can get its bytes.
#[derive(Clone, Copy, Debug)]
enum Change {
    Write(u64, u64),
    Truncate(u64),
    Allocate(Allocate, u64, u64),
}

impl Change {
    async fn make(self, fs: &Fs, handle: &Handle) -> allmend_fs::Result<()> {
        match self {
            Self::Write(offset, bytes) => {
                for (at, piece) in
                    (offset..).step_by(MIB as usize).zip(noise(random(), bytes).chunks(MIB as usize))
                {
                    fs.write(handle, WriteAt::Offset(at), piece).await?;
                }
                Ok(())
            }
            Self::Truncate(size) => truncate(fs, handle.file(), size).await,
            Self::Allocate(how, offset, bytes) => fs.allocate(handle, how, offset, bytes).await,
        }
    }
}

#[test]
fn a_flipped_bit_fails_its_block_and_no_other_however_that_got_its_bytes() {
    let reserve = Allocate::Reserve { keep_size: false };
    // The file's first size, what is then done to it, and the block that is damaged.
    let cases: [(u64, &[Change], u64); _] = [
        (70_000, &[], 17),
        (9 * MIB, &[], 2000),
        (70_000, &[Change::Write(5000, 100)], 1),
        (70_000, &[Change::Write(5000, 100), Change::Write(9000, 100)], 9),
        (9 * MIB, &[Change::Write(0, 5 * MIB)], 700),
        (9 * MIB, &[Change::Write(0, 5 * MIB)], 2000),
        (5000, &[Change::Write(5000, 100)], 1),
        (3000, &[Change::Write(3000, 3000)], 0),
        (5000, &[Change::Write(3 * MIB, 100)], 768),
        (70_000, &[Change::Truncate(9000)], 2),
        (5000, &[Change::Truncate(90_000)], 1),
        (3000, &[Change::Allocate(reserve, 0, MIB)], 0),
        (0, &[Change::Allocate(reserve, 0, MIB), Change::Write(8192, 100)], 2),
        (70_000, &[Change::Allocate(Allocate::Punch, 5000, 30_000)], 1),
        (70_000, &[Change::Write(0, 100), Change::Truncate(60_000)], 0),
    ];
    for (size, changes, block) in cases {
        on_volume(VOLUME_BYTES, async |rig| {
            let (writer, reader, to_make) = (rig.mount().await, rig.mount().await, changes.to_vec());
            let write = writer.run(async move |fs| {
                let file = put(fs, fs.root(), "frame", &noise(1, size)).await.unwrap();
                let handle = fs.open(file).await.unwrap().0;
                for change in to_make {
                    change.make(fs, &handle).await.unwrap();
                    fs.fsync(&handle).await.unwrap();
                }
                fs.flush(&handle).await.unwrap();
                (file, fs.read(&handle, block * BLOCK, 64).await.unwrap())
            });
            let (file, bytes) = write.await;
            // A close is all that it takes.
            rig.kill(&writer);
            flip(rig, locate(rig, &bytes) + 70);
            assert_eq!(refused(&reader, file).await, [block * BLOCK], "{changes:?}");
            assert_eq!(scrub(&reader).await, ["/frame"], "{changes:?}");
        });
    }
}

#[test]
fn a_lost_write_fails_its_file_and_a_misplaced_one_its_victim_too() {
    for (is_overwrite, is_misplaced) in [(false, false), (false, true), (true, false), (true, true)] {
        on_volume(VOLUME_BYTES, async |rig| {
            let (writer, reader) = (rig.mount().await, rig.mount().await);
            let make = |name, seed| {
                writer.run(async move |fs| put(fs, fs.root(), name, &noise(seed, 4 * BLOCK)).await.unwrap())
            };
            let (victim, frame) = (make("victim", 1).await, make("frame", 2).await);
            let at = if is_overwrite { 2 * BLOCK } else { 4 * BLOCK };
            let (offset, to) =
                (locate(rig, &noise(2, 64)) + at, is_misplaced.then(|| locate(rig, &noise(1, 64)) + BLOCK));
            rig.disk.set_faults(Faults {
                stray_ranges: vec![StrayRange { offset, bytes: BLOCK, to }],
                ..Faults::default()
            });
            let write = writer.run(async move |fs| {
                let handle = fs.open(frame).await.unwrap().0;
                Change::Write(at, BLOCK).make(fs, &handle).await.unwrap();
                fs.flush(&handle).await.unwrap();
            });
            write.await;
            assert_eq!(rig.disk.counters().stray_writes, 1);
            assert_eq!(refused(&reader, frame).await, [at]);
            assert_eq!(refused(&reader, victim).await, [BLOCK][..is_misplaced.into()]);
            let paths = &["/frame", "/victim"][..1 + usize::from(is_misplaced)];
            assert_eq!(scrub(&reader).await, paths);

            rig.unmount(&writer).await;
            rig.unmount(&reader).await;
            for repair in [false, true, false] {
                let options = Options { data: true, repair, ..Options::default() };
                let report = allmend_fsck::check(&connect(&rig.disk).await, options).await.unwrap();
                let mut named =
                    Vec::from_iter(report.found.described.iter().map(|it| it.path.as_ref().unwrap()));
                named.sort();
                assert!(named == paths && !report.is_sound(), "{report}");
            }
        });
    }
}

#[test]
fn a_small_file_whose_inode_the_disk_does_not_keep_has_its_new_bytes() {
    for ending in ["unmounts", "hands over", "dies"] {
        on_volume(VOLUME_BYTES, async |rig| {
            let (writer, other) = (rig.mount().await, rig.mount().await);
            let file = other.run(async |fs| put(fs, fs.root(), "shot", &noise(1, 3000)).await.unwrap()).await;
            writer.run(async move |fs| truncate(fs, file, 2999).await.unwrap()).await;
            let stray_ranges = vec![StrayRange { offset: file.block().offset(), bytes: BLOCK, to: None }];
            rig.disk.set_faults(Faults { stray_ranges, ..Faults::default() });
            let write = writer.run(async move |fs| {
                let handle = fs.open(file).await.unwrap().0;
                fs.write(&handle, WriteAt::Offset(0), &noise(2, 3000)).await.unwrap();
                fs.fsync(&handle).await.unwrap();
            });
            write.await;
            match ending {
                "unmounts" => rig.unmount(&writer).await,
                "dies" => rig.kill(&writer),
                _ => {}
            }
            assert!(other.run(async move |fs| contents(fs, file).await).await == noise(2, 3000), "{ending}");
            assert!(rig.disk.counters().stray_writes > 0);
            assert_eq!(scrub(&other).await, [""; 0]);
        });
    }
}

/// Overwrites the second of two pages that end in their own CRC32C. The disk loses that write, or puts it on the first.
fn misdirect_a_self_summed_page(hits_the_first: bool) {
    let page = |seed| {
        let body = noise(seed, BLOCK - 4);
        [&body[..], &allmend_format::checksum(&body).to_le_bytes()].concat()
    };
    on_volume(VOLUME_BYTES, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let file = writer
            .run(async move |fs| put(fs, fs.root(), "table", &[page(1), page(2)].concat()).await.unwrap())
            .await;
        let (offset, to) = (locate(rig, &page(2)), hits_the_first.then(|| locate(rig, &page(1))));
        rig.disk.set_faults(Faults {
            stray_ranges: vec![StrayRange { offset, bytes: BLOCK, to }],
            ..Faults::default()
        });
        let write = writer.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            fs.write(&handle, WriteAt::Offset(BLOCK), &page(3)).await.unwrap();
            fs.flush(&handle).await.unwrap();
        });
        write.await;
        let read =
            reader.run(async move |fs| fs.read(&fs.open(file).await.unwrap().0, 0, 1 << 20).await).await;
        assert!(read.ok().is_none_or(|bytes| bytes == [page(1), page(3)].concat()), "a wrong page was read");
    });
}

#[test]
fn a_lost_write_of_a_page_that_ends_in_its_own_sum_gives_no_old_page() {
    misdirect_a_self_summed_page(false);
}

#[test]
fn nor_does_a_misplaced_one_pass_for_its_victim() {
    misdirect_a_self_summed_page(true);
}

#[test]
fn an_inode_that_the_disk_takes_back_after_showing_it_gives_no_old_bytes() {
    allmend_env::known_bug("a-lost-write-of-an-inode-gave-old-bytes", "old bytes were read", || {
        on_volume(VOLUME_BYTES, async |rig| {
            let node = rig.mount().await;
            let file = node.run(async |fs| put(fs, fs.root(), "shot", b"old").await.unwrap()).await;
            rig.unmount(&node).await;
            let (old, node) = (rig.disk.peek(file.block().offset(), BLOCK as usize), rig.mount().await);
            node.run(async move |fs| truncate(fs, file, 0).await.unwrap()).await;
            rig.unmount(&node).await;
            rig.disk.poke(file.block().offset(), &old);
            let size = rig.mount().await.run(async move |fs| fs.getattr(file).await.map(|it| it.size)).await;
            assert!(!matches!(size, Ok(3)), "old bytes were read");
        });
    });
}

/// Has the disk lose every write to the bytes that `lost` gives for a slot, while that slot's node mounts and syncs a file.
/// The node then dies.
fn lose_writes_of_a_journal(lost: fn(&Superblock, Slot) -> std::ops::Range<u64>) {
    on_volume(VOLUME_BYTES, async |rig| {
        let (reader, first) = (rig.mount().await, rig.mount().await);
        let file = first.run(async |fs| put(fs, fs.root(), "shot", b"old").await.unwrap()).await;
        rig.unmount(&first).await;
        let layout = crate::growth::superblock(rig);
        let slots = layout.all_slots().filter(|slot| *slot != reader.fs().cluster().me().slot);
        let stray_ranges = slots
            .map(|slot| lost(&layout, slot))
            .map(|it| StrayRange { offset: it.start, bytes: it.end - it.start, to: None })
            .collect();
        rig.disk.set_faults(Faults { stray_ranges, ..Faults::default() });
        let writer = rig.mount().await;
        let write = writer.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            fs.write(&handle, WriteAt::Offset(0), b"new").await.unwrap();
            fs.fsync(&handle).await.unwrap();
        });
        write.await;
        rig.kill(&writer);
        assert!(rig.disk.counters().stray_writes > 0);
        rig.disk.set_faults(Faults::default());
        assert!(reader.run(async move |fs| contents(fs, file).await).await == b"new", "old bytes were read");
    });
}

#[test]
fn a_last_commit_that_the_disk_has_lost_gives_no_old_bytes() {
    lose_writes_of_a_journal(Superblock::journal_area);
}

#[test]
fn nor_does_a_lost_write_of_the_journals_head() {
    lose_writes_of_a_journal(|layout, slot| {
        layout.journal_head_offset(slot)..layout.journal_head_offset(slot) + 512
    });
}

#[test]
fn a_journal_whose_writes_are_lost_for_seconds_stops_no_node_and_leaves_most_spares() {
    for (seconds, jobs) in [(6, 1), (6, 100), (30, 4)] {
        on_volume(VOLUME_BYTES, async |rig| {
            let (writer, layout) = (rig.mount().await, crate::growth::superblock(rig));
            let journal = layout.journal_area(writer.fs().cluster().me().slot);
            let lost = StrayRange { offset: journal.start, bytes: journal.end - journal.start, to: None };
            rig.disk.set_faults(Faults { stray_ranges: vec![lost], ..Faults::default() });
            let job = |job| {
                writer.run(async move |fs| {
                    let mut saved = Vec::new();
                    for seed in 0..60 {
                        let file = put(fs, fs.root(), &format!("{job}-{seed}"), &noise(seed, 3000)).await?;
                        fs.sync().await?;
                        saved.push((file, seed));
                    }
                    allmend_fs::Result::<_>::Ok(saved)
                })
            };
            let jobs = futures::future::try_join_all((0..jobs).map(job));
            allmend_env::sleep(std::time::Duration::from_secs(seconds)).await;
            rig.disk.set_faults(Faults::default());
            let saved = jobs.await.expect("no call fails").concat();
            let table = rig.disk.peek(layout.remap_table_offset(), 512);
            let table =
                allmend_format::remap::RemapTable::read(&table.as_chunks().0[0], layout.volume).unwrap();
            assert!(rig.disk.counters().stray_writes > 0);
            assert!(table.spares_taken <= 256 && table.entries.len() <= 12, "{table:?}");
            rig.kill(&writer);
            let reader = rig.mount().await;
            for (file, seed) in saved {
                assert!(reader.run(async move |fs| contents(fs, file).await).await == noise(seed, 3000));
            }
        });
    }
}

#[test]
fn only_an_overwrite_of_all_of_a_damaged_block_gives_it_a_new_sum() {
    on_volume(VOLUME_BYTES, async |rig| {
        let (node, data) = (rig.mount().await, noise(1, 3 * BLOCK - 100));
        let stored = data.clone();
        let file = node.run(async move |fs| put(fs, fs.root(), "frame", &stored).await.unwrap()).await;
        flip(rig, locate(rig, &data[2 * BLOCK as usize..]) + 70);
        let change = node.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            for change in [
                Change::Write(9000, 10),
                Change::Write(3 * BLOCK - 100, 10),
                Change::Truncate(MIB),
                Change::Allocate(Allocate::Punch, 9000, 10),
            ] {
                assert!(matches!(change.make(fs, &handle).await, Err(Error::BadSum { .. })), "{change:?}");
            }
            // These lift its sum along with their own, and cut it.
            for change in [Change::Write(0, 10), Change::Write(BLOCK, 10), Change::Truncate(9000)] {
                change.make(fs, &handle).await.unwrap();
                fs.fsync(&handle).await.unwrap();
                assert!(fs.read(&handle, 0, 9000).await.is_err(), "{change:?}");
            }
            handle
        });
        let handle = change.await;
        assert_eq!([scrub(&node).await, scrub(&node).await], [["/frame"], ["/frame"]]);
        let mend = node.run(async move |fs| {
            Change::Write(2 * BLOCK, BLOCK).make(fs, &handle).await.unwrap();
            assert_eq!(contents(fs, file).await.len() as u64, 3 * BLOCK);
            fs.flush(&handle).await.unwrap();
        });
        mend.await;
        assert_eq!((refused(&node, file).await, scrub(&node).await), (vec![], vec![]));
    });
}

#[test]
fn a_bit_that_flips_on_the_way_costs_only_another_read() {
    on_volume(VOLUME_BYTES, async |rig| {
        let node = rig.mount().await;
        let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 2 * MIB)).await.unwrap()).await;
        rig.disk.set_faults(Faults { flip_rate: 0.5, ..Faults::default() });
        let read = node.run(async move |fs| {
            let (handle, data) = (fs.open(file).await.unwrap().0, noise(1, 2 * MIB));
            for (number, piece) in data.chunks(1 << 16).enumerate().rev() {
                assert!(fs.read(&handle, (number as u64) << 16, piece.len()).await.unwrap() == piece);
            }
        });
        read.await;
        rig.disk.set_faults(Faults::default());
        assert!(rig.disk.counters().flipped_bits > 10);
    });
}

#[test]
fn nor_does_a_punch_store_such_a_bit() {
    on_volume(VOLUME_BYTES, async |rig| {
        let (node, other) = (rig.mount().await, rig.mount().await);
        let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, MIB)).await.unwrap()).await;
        rig.disk.set_faults(Faults { flip_rate: 0.1, ..Faults::default() });
        let punch = node.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            for offset in (0..MIB).step_by(BLOCK as usize) {
                fs.allocate(&handle, Allocate::Punch, offset, 100).await.unwrap();
            }
        });
        punch.await;
        rig.disk.set_faults(Faults::default());
        assert!(rig.disk.counters().flipped_bits > 10);
        let mut due = noise(1, MIB).to_vec();
        due.chunks_mut(BLOCK as usize).for_each(|block| block[..100].fill(0));
        assert!(other.run(async move |fs| contents(fs, file).await).await == due);
    });
}

#[test]
fn nor_is_it_returned_or_stored_where_a_block_has_no_sum() {
    on_volume(VOLUME_BYTES, async |rig| {
        set_features(rig, Features::default());
        let (node, other) = (rig.mount().await, rig.mount().await);
        let file = other.run(async |fs| put(fs, fs.root(), "old", &noise(1, MIB)).await.unwrap()).await;
        node.run(async |fs| fs.enable_features(&[Feature::Checksums]).await.unwrap()).await;
        rig.disk.set_faults(Faults { flip_rate: 0.2, ..Faults::default() });
        let patch = node.run(async move |fs| {
            let (handle, data) = (fs.open(file).await.unwrap().0, noise(1, MIB));
            for (offset, block) in (0..).step_by(BLOCK as usize).zip(data.chunks(BLOCK as usize)) {
                assert!(offset < MIB / 2 || fs.read(&handle, offset, block.len()).await.unwrap() == block);
                fs.write(&handle, WriteAt::Offset(offset), &[0; 100]).await.unwrap();
            }
        });
        patch.await;
        rig.disk.set_faults(Faults::default());
        assert!(rig.disk.counters().flipped_bits > 10);
        let mut due = noise(1, MIB).to_vec();
        due.chunks_mut(BLOCK as usize).for_each(|block| block[..100].fill(0));
        assert!(other.run(async move |fs| contents(fs, file).await).await == due);
    });
}

/// The blocks that are refused, of four that are all damaged after their node has died amid an overwrite of the third.
fn refused_after_an_overwrite_was_cut_short() -> Vec<u64> {
    let found = std::cell::RefCell::default();
    on_volume(VOLUME_BYTES, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let file =
            writer.run(async |fs| put(fs, fs.root(), "table", &noise(1, 4 * BLOCK)).await.unwrap()).await;
        let start = locate(rig, &noise(1, 64));
        writer.run(async move |fs| {
            let handle = fs.open(file).await.unwrap().0;
            for block in 0..3 {
                sim::on_failpoint(move |_, name| {
                    (block == 2 && name == "fs.write_back.before_map")
                        .then_some(Fault::Delay(Duration::from_secs(60)))
                });
                Change::Write(block * BLOCK, BLOCK).make(fs, &handle).await.unwrap();
                fs.fsync(&handle).await.unwrap();
            }
        });
        sleep(Duration::from_secs(1)).await;
        rig.kill(&writer);
        sleep(Duration::from_secs(30)).await;
        (0..4).for_each(|block| flip(rig, start + block * BLOCK));
        found.replace(refused(&reader, file).await);
    });
    found.into_inner()
}

#[test]
fn a_crash_leaves_the_blocks_around_an_overwrite_their_sums() {
    let refused = refused_after_an_overwrite_was_cut_short();
    assert!([0, BLOCK, 3 * BLOCK].iter().all(|offset| refused.contains(offset)), "{refused:?}");
}

#[test]
fn and_one_to_the_block_whose_overwrite_it_has_cut_short() {
    assert!(refused_after_an_overwrite_was_cut_short().contains(&(2 * BLOCK)), "its damage is read as data");
}

#[test]
fn and_one_to_a_block_that_was_written_on_a_full_volume() {
    allmend_env::known_bug("a-crash-left-synced-blocks-without-sums", "its damage is read as data", || {
        on_volume(VOLUME_BYTES, async |rig| {
            let (writer, data) = (rig.mount().await, noise(1, 8 * MIB));
            let set_aside = writer.run(async |fs| {
                let handle = create(fs, fs.root(), "frame").await.unwrap();
                fs.allocate(&handle, Allocate::Reserve { keep_size: false }, 0, 8 * MIB).await.unwrap();
                handle
            });
            let (handle, last) = (set_aside.await, data[data.len() - BLOCK as usize..].to_vec());
            let file = handle.file();
            crate::receipts::fill_if(true, &writer).await;
            let write = writer.run(async move |fs| {
                fs.write(&handle, WriteAt::Offset(0), &data).await.unwrap();
                fs.fsync(&handle).await.unwrap();
            });
            write.await;
            rig.unmount(&writer).await;
            flip(rig, locate(rig, &last));
            assert_eq!(refused(&rig.mount().await, file).await.len(), 1, "its damage is read as data");
        });
    });
}

/// Has a new node die when it is about to write `data` at the start of `file`.
async fn die_before_overwriting(rig: &Rig, file: FileId, data: Vec<u8>) {
    let writer = rig.mount().await;
    sim::on_failpoint(|_, name| {
        name.ends_with(".before_data").then_some(Fault::Delay(Duration::from_secs(60)))
    });
    writer.run(async move |fs| {
        let handle = fs.open(file).await.unwrap().0;
        fs.write(&handle, WriteAt::Offset(0), &data).await.unwrap();
        fs.fsync(&handle).await.unwrap();
    });
    sleep(Duration::from_secs(2)).await;
    rig.kill(&writer);
    sim::on_failpoint(|_, _| None);
    sleep(Duration::from_secs(30)).await;
}

#[test]
fn a_torn_block_reads_and_shows_damage_whatever_happens_to_its_file_next() {
    for next in ["nothing", "another crash", "a scrub", "a truncate", "an append"] {
        on_volume(VOLUME_BYTES, async |rig| {
            let (node, size, last) = (rig.mount().await, MIB - 100, MIB - BLOCK);
            let file =
                node.run(async move |fs| put(fs, fs.root(), "table", &noise(1, size)).await.unwrap()).await;
            let (mut due, new) = (noise(1, size).to_vec(), noise(2, size).to_vec());
            let (place, landed) =
                (locate(rig, &due[last as usize..]), last as usize + 512..last as usize + 1536);
            die_before_overwriting(rig, file, new.clone()).await;
            rig.disk.poke(place + 512, &new[landed.clone()]);
            due[landed.clone()].copy_from_slice(&new[landed]);
            match next {
                "another crash" => die_before_overwriting(rig, file, noise(3, size).to_vec()).await,
                "a scrub" => assert_eq!(scrub(&node).await, [""; 0]),
                "a truncate" => {
                    due.truncate(due.len() - 1000);
                    node.run(async move |fs| truncate(fs, file, size - 1000).await.unwrap()).await;
                }
                "an append" => {
                    due.push(7);
                    let append =
                        async move |fs: &Fs| fs.write(&fs.open(file).await?.0, WriteAt::End, &[7]).await;
                    node.run(append).await.unwrap();
                }
                _ => {}
            }
            assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == due, "{next}");
            flip(rig, place + 600);
            assert_eq!(refused(&rig.mount().await, file).await, [last], "{next}");
            assert_eq!([scrub(&node).await, scrub(&node).await], [["/table"]; 2], "{next}");
        });
    }
}

#[test]
fn a_damaged_block_goes_on_failing_if_a_crash_comes_before_its_overwrite() {
    on_volume(VOLUME_BYTES, async |rig| {
        let node = rig.mount().await;
        let file =
            node.run(async |fs| put(fs, fs.root(), "table", &noise(1, 2 * BLOCK)).await.unwrap()).await;
        flip(rig, locate(rig, &noise(1, 64)) + 70);
        die_before_overwriting(rig, file, noise(2, 2 * BLOCK).to_vec()).await;
        assert_eq!(refused(&node, file).await, [0]);
    });
}

#[test]
fn damage_to_the_edge_of_a_hole_that_a_crash_left_unfinished_gets_no_sum() {
    on_volume(VOLUME_BYTES, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let file =
            writer.run(async |fs| put(fs, fs.root(), "frame", &noise(1, 2 * BLOCK)).await.unwrap()).await;
        // The first write only tries the edge.
        let is_recorded =
            crate::growth::strike_at(("fs.write_back.before_data", 1), Fault::Delay(Duration::from_secs(60)));
        writer.run(async move |fs| fs.allocate(&fs.open(file).await?.0, Allocate::Punch, 1000, 100).await);
        is_recorded.await;
        rig.kill(&writer);
        let place = locate(rig, &noise(1, 64)) + 70;
        flip(rig, place);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(refused(&reader, file).await, [0]);
        flip(rig, place);
        let mut due = noise(1, 2 * BLOCK);
        due[1000..1100].fill(0);
        assert!(reader.run(async move |fs| contents(fs, file).await).await == due);
    });
}

#[test]
fn an_overwrite_gives_back_the_space_of_its_mixes() {
    on_volume(VOLUME_BYTES, async |rig| {
        let node = rig.mount().await;
        let overwrite = node.run(async |fs| {
            let file = put(fs, fs.root(), "image", &noise(1, 40 * MIB)).await.unwrap();
            let (handle, before) = fs.open(file).await.unwrap();
            Change::Write(0, 40 * MIB).make(fs, &handle).await.unwrap();
            fs.fsync(&handle).await.unwrap();
            assert_eq!(fs.getattr(file).await.unwrap().blocks, before.blocks);
        });
        overwrite.await;
    });
}

#[test]
fn a_lost_write_of_a_block_without_a_sum_shows_nothing_of_what_lay_there() {
    on_volume(VOLUME_BYTES, async |rig| {
        set_features(rig, Features::default());
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let file = writer.run(async |fs| put(fs, fs.root(), "frame", &noise(1, BLOCK)).await.unwrap()).await;
        let offset = locate(rig, &noise(1, 64)) + BLOCK;
        rig.disk.poke(offset, &[b's'; BLOCK as usize]);
        let stray_ranges = vec![StrayRange { offset, bytes: BLOCK, to: None }];
        rig.disk.set_faults(Faults { stray_ranges, ..Faults::default() });
        let append =
            async move |fs: &Fs| fs.write(&fs.open(file).await?.0, WriteAt::End, &noise(2, BLOCK)).await;
        writer.run(append).await.unwrap();
        let found = reader.run(async move |fs| contents(fs, file).await).await;
        assert!(rig.disk.counters().stray_writes > 0 && found[BLOCK as usize..] == noise(2, BLOCK)[..]);
    });
}

#[test]
fn a_scrub_gives_sums_to_the_files_that_are_older_than_the_feature() {
    on_volume(VOLUME_BYTES, async |rig| {
        set_features(rig, Features::default());
        let (node, other, size) = (rig.mount().await, rig.mount().await, 9 * MIB + 100);
        let file = node.run(async move |fs| put(fs, fs.root(), "old", &noise(1, size)).await.unwrap()).await;
        let offsets = [0, 5 * MIB, 9 * MIB];
        let places = offsets.map(|at| locate(rig, &noise(1, size)[at as usize..]) + 70);
        scrub(&other).await;
        places.iter().for_each(|at| flip(rig, *at));
        assert_eq!(refused(&node, file).await, [0_u64; 0], "no sum is made without the feature");
        places.iter().for_each(|at| flip(rig, *at));

        node.run(async |fs| fs.enable_features(&[Feature::Checksums]).await.unwrap()).await;
        assert_eq!(scrub(&other).await, [""; 0]);
        places.iter().for_each(|at| flip(rig, *at));
        assert_eq!(refused(&node, file).await, offsets);
    });
}

#[test]
fn so_it_does_to_one_that_is_being_appended_to_and_to_one_in_the_trash() {
    on_volume(VOLUME_BYTES, async |rig| {
        set_features(rig, Features::default());
        let node = rig.mount().await;
        let prepare = node.run(async |fs| {
            let log = put(fs, fs.root(), "log", &noise(1, 6 * MIB)).await.unwrap();
            put(fs, fs.root(), "scene", &noise(2, 6 * MIB)).await.unwrap();
            fs.enable_features(&[Feature::Checksums, Feature::Quotas, Feature::Trash]).await.unwrap();
            let keep_all = allmend_fs::PolicyChange { keep_seconds: None, min_age_seconds: Some(0) };
            fs.enable_trash(fs.root(), keep_all).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            fs.unlink(fs.root(), b"scene").await.unwrap();
            sleep(Duration::from_secs(5)).await;
            let (handle, mut walk) = (fs.open(log).await.unwrap().0, Walk::default());
            while let Some(step) = walk.next_step() {
                let size = fs.getattr(log).await.unwrap().size;
                fs.write(&handle, WriteAt::Offset(size), b"line").await.unwrap();
                walk.advance(take_step(fs, fs.root(), step).await.unwrap());
            }
            assert!(walk.skipped.is_empty() && walk.tally.unverified_bytes > 0, "{:?}", walk.skipped);
        });
        prepare.await;
        [1, 2].into_iter().for_each(|seed| flip(rig, locate(rig, &noise(seed, 6 * MIB)[5 << 20..]) + 70));
        assert_eq!(scrub(&node).await, ["/(in the trash)/scene", "/log"]);
    });
}

#[test]
fn a_database_waits_for_one_more_commit_and_has_a_sum_for_all_that_it_has_synced() {
    for ending in ["dies", "idles", "hands over", "unmounts"] {
        on_volume(VOLUME_BYTES, async |rig| {
            let (writer, reader) = (rig.mount().await, rig.mount().await);
            let write = writer.run(async |fs| {
                let file = put(fs, fs.root(), "table", &noise(1, 100 * BLOCK)).await.unwrap();
                let handle = fs.open(file).await.unwrap().0;
                sleep(Duration::from_secs(1)).await;
                let before = fs.stats().journal.commits;
                for page in 0..100 {
                    fs.write(&handle, WriteAt::Offset(page * BLOCK), &noise(2 + page, BLOCK)).await.unwrap();
                    fs.fsync(&handle).await.unwrap();
                }
                assert_eq!(fs.stats().journal.commits - before, 200);
                handle
            });
            let handle = write.await;
            match ending {
                "dies" => rig.kill(&writer),
                "idles" => {
                    sleep(Duration::from_secs(3)).await;
                    rig.kill(&writer);
                }
                "unmounts" => rig.unmount(&writer).await,
                _ => {}
            }
            flip(rig, locate(rig, &noise(52, 64)) + 70);
            assert_eq!(refused(&reader, handle.file()).await, [50 * BLOCK], "{ending}");
            // It belongs to a node that may be dead.
            std::mem::forget(handle);
        });
    }
}

/// Files of many items and several leaves, which the simulator's small ones never have.
#[test]
fn no_crash_makes_a_sum_wrong() {
    for seed in 0..std::env::var("ALLMEND_SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let plan = Plan { slots: Some(4), journal_bytes: Some([4 * MIB, 16 * MIB][seed as usize % 2]) };
        on_planned_volume(seed, plan, 4 * VOLUME_BYTES, async |rig| {
            let reader = rig.mount().await;
            let file = reader
                .run(async |fs| put(fs, fs.root(), "cache", &noise(1, 5 * MIB + 7)).await.unwrap())
                .await;
            rig.disk.set_faults(Faults::nasty());
            for _ in 0..6 {
                let (writer, has_begun) = (rig.mount().await, Rc::new(tokio::sync::Notify::new()));
                let begins = has_begun.clone();
                writer.run(async move |fs| {
                    let (handle, mut last) = (fs.open(file).await.unwrap().0, 0);
                    begins.notify_one();
                    loop {
                        let change = any_change(fs.getattr(file).await.unwrap().size, &mut last);
                        change.make(fs, &handle).await.unwrap();
                        match random() % 8 {
                            0 => fs.flush(&handle).await.unwrap(),
                            1 | 2 => fs.fsync(&handle).await.unwrap(),
                            // This writes back, and waits for no commit.
                            3 | 4 => _ = fs.seek(&handle, allmend_fs::Seek::Hole, 0).await,
                            _ => _ = fs.read(&handle, last, 20_000).await.unwrap(),
                        }
                    }
                });
                has_begun.notified().await;
                let read = || reader.run(async move |fs| drop(contents(fs, file).await));
                sleep(Duration::from_micros(random() % 60_000)).await;
                let meanwhile = random().is_multiple_of(3).then(read);
                sleep(Duration::from_micros(random() % 4000)).await;
                rig.kill(&writer);
                futures::future::join_all(meanwhile.into_iter().chain([read()])).await;
                assert_eq!(scrub(&reader).await, [""; 0]);
            }
        });
    }
}

/// A change at the end of a file of `size` bytes, near the `last` one, or anywhere.
fn any_change(size: u64, last: &mut u64) -> Change {
    let near = |offset: u64| (offset + random() % 6000).saturating_sub(3000);
    let offset = [size, near(size), near(*last), random() % (6 * MIB)][random() as usize % 4] % (8 * MIB);
    let bytes = 1 + random() % [100, 100, 20_000, 20_000, 20_000, 4 * MIB][random() as usize % 6];
    let keep_size = random().is_multiple_of(2);
    *last = offset;
    match random() % 16 {
        0 => Change::Truncate(offset),
        1 | 2 => Change::Allocate(Allocate::Punch, offset, bytes),
        3 => Change::Allocate(Allocate::Reserve { keep_size }, offset, bytes),
        _ => Change::Write(offset, bytes),
    }
}

#[test]
fn a_file_gives_back_the_space_of_its_sums_in_as_many_steps_as_that_takes() {
    for change in [Change::Truncate(0), Change::Allocate(Allocate::Punch, 0, 1 << 40)] {
        on_volume(VOLUME_BYTES, async |rig| {
            let node = rig.mount().await;
            let cut = node.run(async move |fs| {
                let handle = create(fs, fs.root(), "sparse").await.unwrap();
                // The last block of one item and the first of the next, so that each takes a quarter of a leaf.
                for item in 1..1500 {
                    Change::Write((item * allmend_format::sums::ITEM_BLOCKS - 1) * BLOCK, 2 * BLOCK)
                        .make(fs, &handle)
                        .await
                        .unwrap();
                }
                fs.flush(&handle).await.unwrap();
                assert!(fs.getattr(handle.file()).await.unwrap().blocks > 3370);
                change.make(fs, &handle).await.unwrap();
                sleep(Duration::from_secs(5)).await;
                assert_eq!(fs.getattr(handle.file()).await.unwrap().blocks, 0);
            });
            cut.await;
        });
    }
}
