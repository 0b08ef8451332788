//! Nobody is refused because a sweep takes long, nobody waits for all of it, and it never waits for the room that it makes.

use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{now, sleep, timeout};
use allmend_format::ledger::{Entry, PAGE_CELLS};
use allmend_format::{Block, BlockKind, Slot, Superblock};
use allmend_fs::{Config, Fs, Rename, WriteAt};

use crate::quotas::{bytes, limited, set};
use crate::rig::*;
use crate::successors::rejoining;

const SECOND: Duration = Duration::from_secs(1);

/// Has each transaction of a sweep take this long.
fn slow_sweeps(delay: Duration) {
    sim::on_failpoint(move |_, name| (name == "fs.orphan.before_commit").then_some(Fault::Delay(delay)));
}

/// Makes `/large`, which takes over a hundred transactions to free.
async fn scatter(fs: &Fs) {
    let handle = create(fs, fs.root(), "large").await.unwrap();
    for block in 0..15_000 {
        fs.write(&handle, WriteAt::Offset(block * 8192), &[1; 4096]).await.unwrap();
    }
    fs.flush(&handle).await.unwrap();
}

/// Leaves `count` small files open and without a name.
async fn leave_open(node: &Node, count: usize) {
    let leave = node.run(async move |fs| {
        let dir = mkdir(fs, fs.root(), &fs.cluster().me().to_string()).await;
        for _ in 0..count {
            let handle = create(fs, dir, "scratch").await.unwrap();
            fs.write(&handle, WriteAt::End, &[1; 4096]).await.unwrap();
            fs.flush(&handle).await.unwrap();
            fs.unlink(dir, b"scratch").await.unwrap();
            std::mem::forget(handle);
        }
        fs.sync().await.unwrap();
    });
    leave.await;
}

#[test]
fn a_quota_gets_its_room_back_while_a_large_file_is_being_freed() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let top = limited(&node, "job", bytes(8 * MIB)).await;
        let work = node.run(async move |fs| {
            scatter(fs).await;
            put(fs, top, "old", &noise(1, 6 * MIB)).await.unwrap();
            slow_sweeps(SECOND / 5);
            fs.unlink(fs.root(), b"large").await.unwrap();
            sleep(3 * SECOND).await;
            fs.unlink(top, b"old").await.unwrap();
            let began = now();
            put(fs, top, "new", &noise(2, 6 * MIB)).await.unwrap();
            assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
        });
        work.await;
    });
}

#[test]
fn a_quota_waits_for_a_deleted_file_however_long_that_takes() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let top = limited(&node, "job", bytes(8 * MIB)).await;
        let work = node.run(async move |fs| {
            put(fs, top, "old", &noise(1, 6 * MIB)).await.unwrap();
            slow_sweeps(20 * SECOND);
            fs.unlink(top, b"old").await.unwrap();
            put(fs, top, "new", &noise(2, 6 * MIB)).await.unwrap();
        });
        work.await;
    });
}

#[test]
fn a_quota_does_not_go_by_a_use_of_a_deleted_file_that_has_ended() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let top = limited(&node, "job", bytes(8 * MIB)).await;
        let work = node.run(async move |fs| {
            let old = put(fs, top, "old", &noise(1, 6 * MIB)).await.unwrap();
            let (handle, _) = fs.open(old).await.unwrap();
            fs.unlink(top, b"old").await.unwrap();
            sleep(8 * SECOND).await;
            drop(handle);
            fs.note_forgotten(old);
            put(fs, top, "new", &noise(2, 6 * MIB)).await.unwrap();
        });
        work.await;
    });
}

#[test]
fn a_writer_on_a_full_volume_goes_on_once_its_part_of_a_large_file_is_free() {
    on_volume(256 * MIB, async |rig| {
        let (remover, writer) = (rig.mount().await, rig.mount().await);
        remover.run(scatter).await;
        assert!(writer.run(async |fs| put(fs, fs.root(), "rest", &vec![1; 256 << 20]).await).await.is_err());
        slow_sweeps(SECOND / 5);
        remover.run(async |fs| fs.unlink(fs.root(), b"large").await.unwrap()).await;
        let began = now();
        writer.run(async |fs| put(fs, fs.root(), "first", &noise(1, 4 * MIB)).await.unwrap()).await;
        assert!(began.elapsed() < 8 * SECOND, "{:?}", began.elapsed());
        writer.run(async |fs| put(fs, fs.root(), "second", &noise(2, 40 * MIB)).await.unwrap()).await;
    });
}

#[test]
fn a_node_leaves_without_waiting_for_a_large_file_and_a_writer_still_gets_its_space() {
    on_volume(256 * MIB, async |rig| {
        let (remover, writer) = (rig.mount().await, rig.mount().await);
        remover.run(scatter).await;
        assert!(writer.run(async |fs| put(fs, fs.root(), "rest", &vec![1; 256 << 20]).await).await.is_err());
        slow_sweeps(SECOND / 5);
        remover.run(async |fs| fs.unlink(fs.root(), b"large").await.unwrap()).await;
        sleep(2 * SECOND).await;
        let write = writer.run(async |fs| put(fs, fs.root(), "next", &noise(1, 50 * MIB)).await);
        let began = now();
        rig.unmount(&remover).await;
        assert!(began.elapsed() < 4 * SECOND, "{:?}", began.elapsed());
        write.await.unwrap();
    });
}

#[test]
fn and_its_part_of_a_quota() {
    // Either the writer adopts the ledger, or another node does.
    for index in [0, 1] {
        on_volume(256 * MIB, async |rig| {
            let (nodes, remover) = ([rig.mount().await, rig.mount().await], rig.mount().await);
            remover.run(async |fs| set(fs, fs.root(), bytes(80 * MIB)).await).await;
            remover.run(scatter).await;
            slow_sweeps(SECOND / 5);
            remover.run(async |fs| fs.unlink(fs.root(), b"large").await.unwrap()).await;
            rig.unmount(&remover).await;
            nodes[index].run(async |fs| put(fs, fs.root(), "next", &noise(1, 50 * MIB)).await.unwrap()).await;
        });
    }
}

#[test]
fn a_save_does_not_wait_for_the_orphans_of_dead_nodes() {
    on_volume(256 * MIB, async |rig| {
        let survivor = rig.mount().await;
        let dir = survivor.run(async |fs| mkdir(fs, fs.root(), "own").await).await;
        let doomed = [rig.mount().await, rig.mount().await];
        for node in &doomed {
            leave_open(node, 2800).await;
        }
        slow_sweeps(SECOND / 10);
        doomed.iter().for_each(|node| rig.kill(node));
        let save = survivor.run(async move |fs| {
            for _ in 0..300 {
                let began = now();
                put(fs, dir, "part", b"scene").await.unwrap();
                fs.rename(dir, b"part", dir, b"scene", Rename::Replace).await.unwrap();
                assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
                sleep(SECOND / 10).await;
            }
        });
        save.await;
    });
}

/// They stay for a minute, and are more than the survivor's cache holds.
#[test]
fn nor_for_those_that_are_kept_for_their_successors() {
    on_volume(256 * MIB, async |rig| {
        let survivor = rig.mount_with(Config { cache_bytes: 1 << 20, ..Config::default() }).await;
        let dir = survivor.run(async |fs| mkdir(fs, fs.root(), "own").await).await;
        let doomed = [rig.mount_with(rejoining(false)).await, rig.mount_with(rejoining(false)).await];
        for node in &doomed {
            leave_open(node, 2800).await;
        }
        rig.disk.set_faults(allmend_disk::Faults { latency_us: 10_000, ..rig.disk.faults() });
        doomed.iter().for_each(|node| rig.kill(node));
        let save = survivor.run(async move |fs| {
            sleep(6 * SECOND).await;
            for _ in 0..100 {
                let began = now();
                put(fs, dir, "part", b"scene").await.unwrap();
                fs.rename(dir, b"part", dir, b"scene", Rename::Replace).await.unwrap();
                assert!(began.elapsed() < SECOND, "{:?}", began.elapsed());
                sleep(SECOND / 5).await;
            }
        });
        save.await;
    });
}

/// Has the first slot's ledger list `count` orphans and nothing else, as a repair of an earlier release could. The second gets the rest.
fn crowd_first_ledger(rig: &Rig, superblock: &Superblock, count: usize) {
    let read = |slot, number| {
        let addr = superblock.ledger_page(slot, number);
        Block::verify(&rig.disk.peek(addr.offset(), 4096), superblock.seal_key, addr).unwrap()
    };
    let mut entries = Vec::new();
    for slot in superblock.all_slots() {
        for number in 0..=read(slot, 0).ledger().summary.further_pages.get() {
            entries.extend(read(slot, number).ledger().cells.iter().filter_map(|cell| cell.get()));
        }
    }
    entries.sort_by_key(|entry| matches!(entry, Entry::Space(_)));
    assert!(matches!(entries[count - 1], Entry::Orphan(_)));
    for slot in superblock.all_slots() {
        let share =
            [&entries[..count], &entries[count..]].get(usize::from(slot.0)).copied().unwrap_or_default();
        let (old, pages) = (read(slot, 0), share.len().div_ceil(PAGE_CELLS).max(1));
        for number in 0..pages {
            let addr = superblock.ledger_page(slot, number as u32);
            let mut page = Block::new(BlockKind::Ledger, superblock.volume, addr, slot.into());
            page.set_version(old.version());
            let body = page.ledger_mut();
            body.cells
                .iter_mut()
                .zip(&share[number * PAGE_CELLS..])
                .for_each(|(cell, it)| cell.set(Some(*it)));
            if number == 0 {
                body.summary = old.ledger().summary;
                body.summary.further_pages = (pages as u32 - 1).into();
                body.summary.entries = (share.len() as u32).into();
            }
            rig.disk.poke(addr.offset(), &page.sealed(superblock.seal_key));
        }
    }
}

#[test]
fn a_node_works_off_a_ledger_that_is_full_of_orphans() {
    for percent in [85, 100] {
        on_volume_with_slots(1, 5, 512 * MIB, async |rig| {
            let (superblock, mut nodes) = (rig.superblock().await, Vec::new());
            let capacity = superblock.ledger_pages as usize * PAGE_CELLS;
            for _ in 0..5 {
                nodes.push(rig.mount().await);
                leave_open(&nodes[nodes.len() - 1], capacity / 5 + 1).await;
            }
            futures::future::join_all(nodes.iter().map(|node| rig.unmount(node))).await;
            crowd_first_ledger(rig, &superblock, capacity * percent / 100);
            let work = rig.mount().await.run(async |fs| {
                assert_eq!(fs.cluster().me().slot, Slot(0));
                put(fs, fs.root(), "new", &noise(1, MIB)).await.unwrap();
                fs.unlink(fs.root(), b"new").await.unwrap();
                while fs.statfs().await.unwrap().files > 6 {
                    sleep(SECOND).await;
                }
            });
            timeout(120 * SECOND, work).await.expect("the node hangs");
        });
    }
}
