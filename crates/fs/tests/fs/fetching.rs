//! One fetch for each block, which outlives its callers. These tests count the disk's commands.

use std::time::Duration;

use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::Fault;
use allmend_env::{sleep, timeout};
use allmend_fs::{Error, FileId, Fs, Lookup, WriteAt};
use futures::future::join_all;

use crate::rig::*;

const CALLERS: u32 = 40;

/// Longer than a lookup waits for attributes.
const SLOW: Duration = Duration::from_millis(50);
const MOMENT: Duration = Duration::from_millis(1);

/// A node also reads the disk to watch the others, a few times a second.
const STRAY_READS_MAX: u64 = 4;

/// Runs `test` on a directory of several leaves and its file `frame`. No node has their locks, and their blocks are slow.
fn on_cold_files(seed: u64, test: impl AsyncFnOnce(&Rig, Node, FileId, FileId)) {
    on_seeded_volume(seed, 256 * MIB, async |rig| {
        let maker = rig.mount().await;
        let make = maker.run(async |fs| {
            let dir = mkdir(fs, fs.root(), "shot").await;
            for name in 0..300 {
                create(fs, dir, &format!("placeholder{name}")).await.unwrap();
            }
            (dir, put(fs, dir, "frame", &noise(1, 20_000)).await.unwrap())
        });
        let (dir, file) = make.await;
        rig.unmount(&maker).await;
        let node = rig.mount().await;
        let slow =
            SlowRange { offset: dir.block().offset(), bytes: 256 * MIB, delay_ms: SLOW.as_millis() as u32 };
        rig.disk.set_faults(Faults { slow_ranges: vec![slow], ..rig.disk.faults() });
        test(rig, node, dir, file).await;
    });
}

/// Makes `call` a moment apart for each caller, which gives up after `patience`, and once more when all is quiet. That
/// last call must find its `blocks` cached, and each must have been read once.
async fn expect_one_read_each(fs: &Fs, blocks: u64, patience: Duration, call: impl AsyncFn()) {
    let before = fs.stats().disk.reads;
    let caller = async |number| {
        sleep(MOMENT * number).await;
        _ = timeout(patience, call()).await;
    };
    join_all((0..CALLERS).map(caller)).await;
    sleep(2 * SLOW).await;
    let reads = fs.stats().disk.reads - before;
    assert!((blocks..=blocks + STRAY_READS_MAX).contains(&reads), "{reads} reads for {blocks} blocks");
    timeout(MOMENT, call()).await.expect("what has been read is cached");
}

#[test]
fn callers_share_one_read_of_an_inode_a_leaf_and_data_whether_they_stay_or_give_up() {
    for patience in [5 * MOMENT, 100 * SLOW] {
        on_cold_files(1, async |_, node, dir, file| {
            let read = node.run(async move |fs| {
                for inode in [dir, file] {
                    expect_one_read_each(fs, 1, patience, async || _ = fs.getattr(inode).await.unwrap())
                        .await;
                }
                let resolve = async || assert_eq!(fs.resolve(dir, b"frame").await.unwrap().0, Some(file));
                expect_one_read_each(fs, 1, patience, resolve).await;
                let (handle, _) = fs.open(file).await.unwrap();
                let read = async || assert!(fs.read(&handle, 0, 20_000).await.unwrap() == noise(1, 20_000));
                expect_one_read_each(fs, 1, patience, read).await;
            });
            read.await;
        });
    }
}

#[test]
fn lookups_that_give_up_on_a_slow_disk_do_not_read_again() {
    on_cold_files(1, async |_, node, dir, _| {
        let look = node.run(async move |fs| {
            fs.resolve(dir, b"frame").await.unwrap();
            let (before, mut sizes) = (fs.stats().disk.reads, Vec::new());
            for _ in 0..CALLERS {
                let Lookup::Found(entry) = fs.lookup(dir, b"frame").await.unwrap() else { panic!("absent") };
                sizes.push(entry.attr.map(|attr| attr.size));
            }
            let reads = fs.stats().disk.reads - before;
            assert!(reads <= 1 + STRAY_READS_MAX, "{reads} reads of one inode");
            assert_eq!((sizes[0], sizes.pop().unwrap()), (None, Some(20_000)));
        });
        look.await;
    });
}

#[test]
fn callers_for_a_deleted_file_share_its_failure() {
    on_cold_files(1, async |rig, node, dir, file| {
        let remover = rig.mount().await;
        remover.run(async move |fs| _ = fs.unlink(dir, b"frame").await.unwrap()).await;
        rig.unmount(&remover).await;
        let ask = node.run(async move |fs| {
            let before = fs.stats().disk.reads;
            let answers = join_all((0..CALLERS).map(|_| fs.getattr(file))).await;
            assert!(answers.iter().all(|answer| matches!(answer, Err(Error::Stale))));
            let reads = fs.stats().disk.reads - before;
            // Two fetches, each of which may read twice to be sure.
            assert!(reads <= 4 + STRAY_READS_MAX, "{reads} reads of one inode");
        });
        ask.await;
    });
}

/// The fetch is held up with the old inode in hand, while another node changes the file. That node either recalls the lock,
/// or gets it because the reader is silent.
#[test]
fn an_abandoned_fetch_never_serves_a_later_hold_of_the_lock() {
    for seed in 0..24 {
        on_cold_files(seed, async |rig, reader, _, file| {
            let writer = rig.mount().await;
            sleep(40 * SLOW).await;
            let trap = Trap::set_for(&reader, "fs.read.metadata_arrived", Fault::Delay(40 * SLOW));
            reader.run(async move |fs| assert!(timeout(SLOW / 2, fs.getattr(file)).await.is_err())).await;
            trap.sprung().await;
            if seed % 2 == 1 {
                reader.host.pause();
            }
            let append = writer.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::End, &b"more"[..]).await.unwrap();
                fs.flush(&handle).await.unwrap();
            });
            if seed % 2 == 1 {
                sleep(20 * SLOW).await;
                reader.host.resume();
            }
            append.await;
            // Otherwise the new inode would come along with the lock, and hide a stale one.
            rig.unmount(&writer).await;
            let watch = reader.run(async move |fs| {
                for _ in 0..60 {
                    assert_eq!(fs.getattr(file).await.unwrap().size, 20_004, "seed {seed}");
                    sleep(SLOW).await;
                }
            });
            watch.await;
        });
    }
}

#[test]
fn a_capped_disk_serves_all_its_initiators_together_at_its_rate() {
    on_volume(256 * MIB, async |rig| {
        let disks = [connect(&rig.disk).await, connect(&rig.disk).await];
        rig.disk.set_faults(Faults { commands_per_s: 100, ..rig.disk.faults() });
        // An idle disk saves nothing up.
        sleep(Duration::from_secs(3)).await;
        let read = |number: usize| timeout(Duration::from_millis(505), disks[number % 2].read(0, 4096));
        let served = join_all((0..100).map(read)).await.into_iter().flatten().count();
        assert!((48..=51).contains(&served), "{served} commands in half a second");
        rig.disk.set_faults(Faults { commands_per_s: 0, ..rig.disk.faults() });
    });
}
