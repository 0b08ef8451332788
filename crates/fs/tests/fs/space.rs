//! Space: that all of it can be used, and that all of it comes back.

use std::time::Duration;

use allmend_disk::{Faults, SlowRange};
use allmend_env as env;
use allmend_format::GroupId;
use allmend_fs::{Allocate, Error, Fs, Plan, WriteAt};
use futures::future::join_all;

use crate::rig::*;

/// Writes files of `bytes` until the volume is full, and says how many.
async fn fill(fs: &Fs, prefix: String, bytes: u64) -> u64 {
    for count in 0.. {
        match put(fs, fs.root(), &format!("{prefix}-{count}"), &noise(count, bytes)).await {
            Ok(_) => {}
            Err(Error::NoSpace) => return count,
            Err(error) => panic!("{error}"),
        }
    }
    unreachable!()
}

async fn free_blocks(node: &Node) -> u64 {
    env::sleep(Duration::from_millis(200)).await;
    node.run(async |fs| fs.statfs().await.unwrap().free_blocks).await
}

#[test]
fn three_nodes_fill_the_volume_to_the_brim_and_can_still_delete() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
        let fills = nodes
            .iter()
            .enumerate()
            .map(|(index, node)| node.run(async move |fs| fill(fs, index.to_string(), MIB).await));
        join_all(fills).await;
        nodes[0].run(async |fs| fill(fs, "small".into(), 5000).await).await;
        assert!(free_blocks(&nodes[1]).await < 16);
        nodes[1].run(async |fs| fs.unlink(fs.root(), b"2-0").await.unwrap()).await;
        nodes[2].run(async |fs| put(fs, fs.root(), "again", &noise(0, MIB / 2)).await.unwrap()).await;
    });
}

#[test]
fn an_unlinked_file_lives_while_it_is_open_elsewhere_and_goes_when_that_node_dies() {
    on_volume(256 * MIB, async |rig| {
        let (holder, remover) = (rig.mount().await, rig.mount().await);
        let before = free_blocks(&remover).await;
        let handle = holder
            .run(async |fs| fs.open(put(fs, fs.root(), "f", &noise(1, MIB)).await.unwrap()).await.unwrap().0);
        let handle = handle.await;
        remover.run(async |fs| fs.unlink(fs.root(), b"f").await.unwrap()).await;
        env::sleep(Duration::from_secs(20)).await;
        let used = holder.run(async move |fs| {
            assert_eq!(fs.read(&handle, 0, MIB as usize).await.unwrap(), noise(1, MIB));
            fs.write(&handle, WriteAt::End, &noise(2, MIB)).await.unwrap();
            fs.flush(&handle).await.unwrap();
            allmend_env::spawn(async move {
                std::future::pending::<()>().await;
                drop(handle)
            });
        });
        used.await;
        assert!(free_blocks(&remover).await <= before - 512);
        rig.kill(&holder);
        while free_blocks(&remover).await != before {}
    });
}

#[test]
fn a_scratch_file_that_its_kernel_has_forgotten_never_goes_home() {
    on_volume(256 * MIB, async |rig| {
        let work = rig.mount().await.run(async |fs| {
            let before = fs.stats().journal.home_blocks;
            for _ in 0..200 {
                let file = put(fs, fs.root(), "scratch", &noise(1, 8192)).await.unwrap();
                fs.unlink(fs.root(), b"scratch").await.unwrap();
                fs.note_forgotten(file);
            }
            env::sleep(Duration::from_secs(5)).await;
            let written = fs.stats().journal.home_blocks - before;
            assert!(written < 100, "{written} blocks went home");
        });
        work.await;
    });
}

#[test]
fn a_file_that_another_node_has_found_keeps_its_grace() {
    on_volume(256 * MIB, async |rig| {
        let (remover, finder) = (rig.mount().await, rig.mount().await);
        let file = remover.run(async |fs| put(fs, fs.root(), "f", b"text").await.unwrap()).await;
        finder.run(async move |fs| assert_eq!(find(fs, fs.root(), "f").await, Some(file))).await;
        let remove = remover.run(async move |fs| {
            fs.unlink(fs.root(), b"f").await.unwrap();
            fs.note_forgotten(file);
            env::sleep(Duration::from_millis(500)).await;
        });
        remove.await;
        finder.run(async move |fs| assert_eq!(contents(fs, file).await, b"text")).await;
    });
}

#[test]
fn space_that_only_the_dead_could_free_is_waited_for() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await, rig.mount().await];
        for (index, node) in nodes[1..].iter().enumerate() {
            let hoard = node.run(async move |fs| {
                let file = put(fs, fs.root(), &index.to_string(), &noise(0, 100 * MIB)).await.unwrap();
                let handle = fs.open(file).await.unwrap().0;
                fs.unlink(fs.root(), index.to_string().as_bytes()).await.unwrap();
                fs.sync().await.unwrap();
                allmend_env::spawn(async move {
                    std::future::pending::<()>().await;
                    drop(handle)
                });
            });
            hoard.await;
        }
        nodes[1..].iter().for_each(|node| rig.kill(node));
        nodes[0].run(async |fs| put(fs, fs.root(), "big", &noise(0, 220 * MIB)).await.unwrap()).await;
    });
}

#[test]
fn space_that_a_corrupt_group_offers_is_not_waited_for() {
    on_volume(256 * MIB, async |rig| {
        let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
        let first = rig.mount().await;
        first.run(async |fs| put(fs, fs.root(), "f", &noise(0, MIB)).await.unwrap()).await;
        env::sleep(Duration::from_secs(2)).await;
        let bitmap = superblock.bitmap(GroupId(0), 0).offset();
        let sound = rig.disk.peek(bitmap, 512);
        rig.disk.poke(bitmap, &noise(1, 512));

        let second = rig.mount().await;
        assert!(second.run(async |fs| fill(fs, "more".into(), MIB).await).await > 150);
        assert!(free_blocks(&first).await > superblock.group_space(GroupId(0)).blocks / 2);
        rig.disk.poke(bitmap, &sound);
    });
}

#[test]
fn a_file_of_any_size_can_be_overwritten_when_the_volume_is_full() {
    on_volume(256 * MIB, async |rig| {
        let overwrite = rig.mount().await.run(async |fs| {
            let mut files = Vec::new();
            for bytes in [60, 3000, 10_000] {
                files.push((put(fs, fs.root(), &bytes.to_string(), &noise(0, bytes)).await.unwrap(), bytes));
            }
            for bytes in [MIB, 4096, 0] {
                fill(fs, format!("filler-{bytes}"), bytes).await;
            }
            for (file, bytes) in files {
                let ((handle, _), new) = (fs.open(file).await.unwrap(), noise(1, bytes));
                fs.write(&handle, WriteAt::Offset(7), &new[7..]).await.unwrap();
                fs.write(&handle, WriteAt::Offset(0), &new[..7]).await.unwrap();
                assert!(matches!(fs.write(&handle, WriteAt::End, &noise(2, MIB)).await, Err(Error::NoSpace)));
                fs.flush(&handle).await.unwrap();
                assert!(contents(fs, file).await == new);
            }
        });
        overwrite.await;
    });
}

#[test]
fn what_was_set_aside_can_be_written_in_any_order_when_the_volume_is_full() {
    const BYTES: u64 = 4 * MIB;
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let write = node.run(async |fs| {
            let (scattered, log) =
                (create(fs, fs.root(), "scattered").await?, create(fs, fs.root(), "log").await?);
            fs.allocate(&scattered, Allocate::Reserve { keep_size: false }, 0, BYTES).await?;
            fs.allocate(&log, Allocate::Reserve { keep_size: true }, 0, BYTES).await?;
            for bytes in [MIB, 5000, 0] {
                fill(fs, bytes.to_string(), bytes).await;
            }
            let (data, mut due) = (noise(1, BYTES), vec![0; BYTES as usize]);
            // Leaving gaps makes more mappings than the inode holds.
            for (offset, piece) in (0..).step_by(3 * 4096).zip(data.chunks(3 * 4096)) {
                fs.write(&scattered, WriteAt::Offset(offset + 100), &piece[..2000]).await?;
                due[offset as usize + 100..][..2000].copy_from_slice(&piece[..2000]);
            }
            for piece in data.chunks(100_000) {
                fs.write(&log, WriteAt::End, piece).await?;
            }
            assert!(matches!(fs.write(&log, WriteAt::End, &data).await, Err(Error::NoSpace)));
            fs.flush(&scattered).await?;
            fs.flush(&log).await.map(|()| [(scattered.file(), due), (log.file(), data)])
        });
        let files = write.await.unwrap();
        assert!(env::sim::reached_counts().contains_key("space set aside was filled with zeros"));
        rig.kill(&node);
        let heir = rig.mount().await;
        for (file, due) in files {
            assert!(heir.run(async move |fs| contents(fs, file).await).await == due);
        }
    });
}

/// Runs `test` on a node whose write of a deleted inode takes 20 s.
fn beside_a_slow_deletion(volume_bytes: u64, test: impl AsyncFnOnce(&Rig, &Node)) {
    // The journal is so large that nothing waits for a checkpoint.
    let plan = Plan { slots: Some(4), journal_bytes: Some(volume_bytes / 64) };
    on_planned_volume(1, plan, volume_bytes, async |rig| {
        let maker = rig.mount().await;
        let old = maker.run(async |fs| put(fs, fs.root(), "old", b"").await.unwrap()).await;
        // That takes the inode home, so its deletion has to be written there too.
        rig.unmount(&maker).await;
        let node = rig.mount().await;
        node.run(async |fs| fs.unlink(fs.root(), b"old").await.unwrap()).await;
        let slow = SlowRange { offset: old.block().offset(), bytes: 4096, delay_ms: 20_000 };
        rig.disk.set_faults(Faults { slow_ranges: vec![slow], ..Faults::default() });
        env::sleep(Duration::from_secs(2)).await;
        test(rig, &node).await;
        rig.disk.set_faults(Faults::default());
    });
}

#[test]
fn a_slow_write_of_a_deleted_inode_keeps_no_other_file_from_getting_space() {
    beside_a_slow_deletion(16 << 30, async |_, node| {
        let reserve = node.run(async move |fs| {
            for number in 0..2000 {
                let small = create(fs, fs.root(), &number.to_string()).await.unwrap();
                fs.allocate(&small, Allocate::Reserve { keep_size: false }, 0, MIB / 2).await.unwrap();
            }
        });
        assert!(env::timeout(Duration::from_secs(10), reserve).await.is_ok(), "the writer waited");
    });
}

#[test]
fn a_full_volume_waits_for_the_block_of_a_slowly_deleted_inode_before_it_refuses() {
    beside_a_slow_deletion(256 * MIB, async |rig, node| {
        // The write that is under way stays slow, but not those of the block's next owner.
        rig.disk.set_faults(Faults::default());
        node.run(async |fs| crate::set_aside::fill(fs).await).await;
        env::sleep(Duration::from_secs(30)).await;
        assert!(matches!(
            node.run(async |fs| put(fs, fs.root(), "one more", b"").await).await,
            Err(Error::NoSpace)
        ));
    });
}
