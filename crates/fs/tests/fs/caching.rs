//! The node's cache of bytes, and reading ahead.

use std::time::Duration;

use allmend_env::{now, sleep};
use allmend_fs::{Allocate, Config, FileId, Fs, Handle, WriteAt, joined};

use crate::rig::*;

const KIB: u64 = 1 << 10;

fn disk_reads(fs: &Fs) -> u64 {
    fs.stats().disk.reads
}

fn cached_bytes(fs: &Fs) -> u64 {
    serde_json::to_value(fs.stats().fs).unwrap()["cached_bytes"].as_u64().unwrap()
}

async fn make(node: &Node, name: u64, bytes: u64) -> FileId {
    node.run(async move |fs| put(fs, fs.root(), &name.to_string(), &noise(name, bytes)).await.unwrap()).await
}

async fn read_in_order(fs: &Fs, handle: &Handle, expected: &[u8], step: u64) {
    for (offset, piece) in (0..).step_by(step as usize).zip(expected.chunks(step as usize)) {
        assert!(fs.read(handle, offset, step as usize).await.unwrap() == piece, "at {offset}");
    }
}

/// A node also reads the disk to watch the others, a few times a second.
const STRAY_READS_MAX: u64 = 4;

#[test]
fn a_stream_takes_few_commands_and_no_time_when_it_is_read_again() {
    on_volume(256 * MIB, async |rig| {
        let (maker, reader) = (rig.mount().await, rig.mount().await);
        let file = make(&maker, 1, 16 * MIB + 5).await;
        let read = reader.run(async move |fs| {
            let ((handle, _), expected) = (fs.open(file).await.unwrap(), noise(1, 16 * MIB + 5));
            let before = disk_reads(fs);
            read_in_order(fs, &handle, &expected, 4 * KIB).await;
            assert!(disk_reads(fs) - before <= 40 + STRAY_READS_MAX, "{}", disk_reads(fs) - before);
            let start = now();
            read_in_order(fs, &handle, &expected, 100_000).await;
            assert_eq!(start.elapsed(), Duration::ZERO);
        });
        read.await;
    });
}

#[test]
fn ten_times_the_cache_stays_within_it_and_leaves_what_is_read_again() {
    const CACHE: u64 = 8 * MIB;
    on_volume(256 * MIB, async |rig| {
        let maker = rig.mount().await;
        let reader = rig.mount_with(Config { cache_bytes: CACHE as usize, ..Config::default() }).await;
        let (hot, long) = (make(&maker, 1, MIB).await, make(&maker, 2, 10 * CACHE).await);
        let read = reader.run(async move |fs| {
            let (hot, long) = (fs.open(hot).await.unwrap().0, fs.open(long).await.unwrap().0);
            for _ in 0..2 {
                read_in_order(fs, &hot, &noise(1, MIB), 16 * KIB).await;
            }
            let before = fs.stats().disk.read_bytes;
            for (offset, piece) in (0..).step_by(64 << 10).zip(noise(2, 10 * CACHE).chunks(64 << 10)) {
                assert!(fs.read(&long, offset, piece.len()).await.unwrap() == piece);
                assert!(cached_bytes(fs) <= CACHE);
            }
            assert!(fs.stats().disk.read_bytes - before < 11 * CACHE, "nothing is read twice");
            let start = now();
            read_in_order(fs, &hot, &noise(1, MIB), 16 * KIB).await;
            assert_eq!(start.elapsed(), Duration::ZERO);
        });
        read.await;
    });
}

#[test]
fn what_a_stream_has_displaced_once_stays_when_it_is_read_again() {
    const CACHE: u64 = 128 * MIB;
    on_volume(512 * MIB, async |rig| {
        let node = rig.mount_with(Config { cache_bytes: CACHE as usize, ..Config::default() }).await;
        let (asset, long) = (make(&node, 1, 20 * KIB).await, make(&node, 2, CACHE + 16 * MIB).await);
        let read = node.run(async move |fs| {
            let mut waits = Vec::new();
            for _ in 0..3 {
                let start = now();
                assert!(contents(fs, asset).await == noise(1, 20 * KIB));
                waits.push(start.elapsed() > Duration::ZERO);
                let (long, attr) = fs.open(long).await.unwrap();
                for offset in (0..attr.size).step_by(MIB as usize) {
                    fs.read_pieces(&long, offset, MIB as usize).await.unwrap();
                }
            }
            assert_eq!(waits, [true, true, false]);
        });
        read.await;
    });
}

#[test]
fn bytes_make_room_for_inodes() {
    const CACHE: u64 = 8 * MIB;
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount_with(Config { cache_bytes: CACHE as usize, ..Config::default() }).await;
        let file = make(&node, 1, CACHE).await;
        let fill = node.run(async move |fs| {
            read_in_order(fs, &fs.open(file).await.unwrap().0, &noise(1, CACHE), 64 * KIB).await;
            assert!(cached_bytes(fs) > CACHE / 4 * 3);
            for name in 0..1000 {
                create(fs, fs.root(), &format!("empty{name}")).await.unwrap();
            }
            assert!(cached_bytes(fs) + 1000 * 4 * KIB <= CACHE);
        });
        fill.await;
    });
}

#[test]
fn bytes_give_way_while_the_machine_is_short_of_memory() {
    const CACHE: u64 = 16 * MIB;
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount_with(Config { cache_bytes: CACHE as usize, ..Config::default() }).await;
        let file = make(&node, 1, 8 * MIB).await;
        let squeeze = node.run(async move |fs| {
            let ((handle, _), expected) = (fs.open(file).await.unwrap(), noise(1, 8 * MIB));
            read_in_order(fs, &handle, &expected, 64 * KIB).await;
            while fs.can_give_up_bytes() {
                fs.note_memory(true);
            }
            read_in_order(fs, &handle, &expected, 64 * KIB).await;
            assert!(cached_bytes(fs) <= CACHE / 15);
            (0..8).for_each(|_| fs.note_memory(false));
            read_in_order(fs, &handle, &expected, 64 * KIB).await;
            assert!(cached_bytes(fs) >= 8 * MIB);
        });
        squeeze.await;
    });
}

#[test]
fn scattered_reads_stop_fetching_their_surroundings_if_nobody_wants_those() {
    on_volume(512 * MIB, async |rig| {
        let node = rig.mount_with(Config { cache_bytes: 16 * MIB as usize, ..Config::default() }).await;
        let file = make(&node, 1, 256 * MIB).await;
        let scatter = node.run(async move |fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            let mut fetched = 0;
            for _ in 0..2 {
                let before = fs.stats().disk.read_bytes;
                for _ in 0..2000 {
                    fs.read(&handle, allmend_env::random() % (64 * KIB) * 4 * KIB, 4096).await.unwrap();
                }
                fetched = fs.stats().disk.read_bytes - before;
            }
            assert!(fetched < 2000 * 4 * KIB * 3, "{fetched}");
        });
        scatter.await;
    });
}

#[test]
fn a_write_here_brings_the_cache_up_to_date_and_a_hole_empties_it() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let file = make(&node, 1, MIB + 5).await;
        let change = node.run(async move |fs| {
            let ((handle, _), mut expected) = (fs.open(file).await.unwrap(), noise(1, MIB + 5));
            read_in_order(fs, &handle, &expected, 64 * KIB).await;
            fs.write(&handle, WriteAt::Offset(70_000), &[7; 100_000]).await.unwrap();
            fs.write(&handle, WriteAt::Offset(MIB + 100), b"end").await.unwrap();
            expected[70_000..170_000].fill(7);
            expected.extend([0; 95].iter().chain(b"end"));
            for _ in 0..2 {
                let start = now();
                read_in_order(fs, &handle, &expected, 64 * KIB).await;
                assert_eq!(start.elapsed(), Duration::ZERO);
                fs.flush(&handle).await.unwrap();
            }
            fs.allocate(&handle, Allocate::Punch, 8 * KIB, 16 * KIB).await.unwrap();
            expected[8 << 10..24 << 10].fill(0);
            read_in_order(fs, &handle, &expected, 64 * KIB).await;
        });
        change.await;
    });
}

#[test]
fn a_read_ahead_that_a_write_overtakes_is_never_shown() {
    for is_written_here in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let (maker, reader) = (rig.mount().await, rig.mount().await);
            let file = make(&maker, 1, 4 * MIB).await;
            let begin = reader.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.read(&handle, 0, 64 << 10).await.unwrap();
                sleep(Duration::from_millis(50)).await;
                let trap =
                    Trap::set("fs.read.arrived", allmend_env::sim::Fault::Delay(Duration::from_millis(200)));
                fs.read(&handle, 64 * KIB, 64 << 10).await.unwrap();
                trap.sprung().await;
            });
            begin.await;
            let overwrite = if is_written_here { &reader } else { &maker }.run(async move |fs| {
                let ((handle, _), start) = (fs.open(file).await.unwrap(), now());
                fs.write(&handle, WriteAt::Offset(0), &noise(2, MIB)).await.unwrap();
                fs.flush(&handle).await.unwrap();
                assert!(start.elapsed() < Duration::from_millis(100), "it has waited for the read-ahead");
            });
            overwrite.await;
            let check = reader.run(async move |fs| {
                for _ in 0..2 {
                    read_in_order(fs, &fs.open(file).await.unwrap().0, &noise(2, MIB), 64 * KIB).await;
                    sleep(Duration::from_millis(300)).await;
                }
            });
            check.await;
        });
    }
}

#[test]
fn a_reader_for_other_threads_ends_before_any_change_and_with_the_lease() {
    on_volume(256 * MIB, async |rig| {
        let (maker, node) = (rig.mount().await, rig.mount().await);
        let file = make(&maker, 1, 10_000).await;
        let open = async move |fs: &Fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            let expected = fs.read(&handle, 5000, 8192).await.unwrap();
            let reader = fs.cached_reader(&handle).unwrap();
            assert_eq!(reader.read(5000, 8192).map(joined), Some(expected));
            (handle, reader)
        };
        let here = node.run(async move |fs| {
            let (_handle, reader) = open(fs).await;
            allmend_env::sleep_until(fs.cluster().lease_end()).await;
            assert_eq!(reader.read(5000, 1), None);
            let (handle, reader) = open(fs).await;
            fs.write(&handle, WriteAt::End, b"more").await.unwrap();
            assert_eq!(reader.read(5000, 1), None);
            assert!(fs.cached_reader(&handle).is_none());
            fs.flush(&handle).await.unwrap();
            open(fs).await.1
        });
        let reader = here.await;
        let there = maker.run(async move |fs| {
            fs.write(&fs.open(file).await.unwrap().0, WriteAt::End, b"more").await.unwrap();
        });
        there.await;
        assert_eq!(node.run(async move |_| reader.read(5000, 1)).await, None);
    });
}
