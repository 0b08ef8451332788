//! Sectors that the disk will not write.

use allmend_disk::{BadRange, Faults};
use allmend_env::sim::Fault;
use allmend_format::Slot;
use allmend_fs::WriteAt;

use crate::rig::*;

/// A write that fails may land all the same. Failing the reads too shows up a node that does not use the spares.
fn wear_out(rig: &Rig, offset: u64, bytes: u64) {
    let bad_ranges = vec![BadRange { offset, bytes, reads: true, writes: true }];
    rig.disk.set_faults(Faults { bad_ranges, ..rig.disk.faults() });
}

#[test]
fn data_that_meets_a_bad_sector_is_kept_elsewhere_and_every_node_finds_it() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let old = noise(0, 16 * 4096);
        let sector = old[5120..5632].to_vec();
        let file = nodes[0].run(async move |fs| put(fs, fs.root(), "log", &old).await.unwrap()).await;
        nodes[1].run(async move |fs| contents(fs, file).await).await;
        let offset = (1024..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == sector).unwrap();
        wear_out(rig, offset, 1024);

        for turn in 1..4 {
            let overwrite = nodes[turn % 2].run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::Offset(0), &noise(turn as u64, 16 * 4096)).await.unwrap();
                fs.fsync(&handle).await.unwrap();
            });
            overwrite.await;
            let seen = nodes[(turn + 1) % 2].run(async move |fs| contents(fs, file).await).await;
            assert!(seen == noise(turn as u64, 16 * 4096));
        }
        nodes.iter().for_each(|node| rig.kill(node));
        assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == noise(3, 16 * 4096));
    });
}

#[test]
fn an_inode_whose_home_is_bad_stops_neither_its_node_nor_the_replay() {
    for dies in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let (writer, reader) = (rig.mount().await, rig.mount().await);
            let file = writer.run(async |fs| put(fs, fs.root(), "note", b"old").await.unwrap()).await;
            reader.run(async move |fs| contents(fs, file).await).await;
            wear_out(rig, file.block().offset(), 4096);
            let append = writer.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::End, b" and new").await.unwrap();
                fs.fsync(&handle).await.unwrap();
            });
            append.await;
            if dies {
                rig.kill(&writer);
            }
            let read = reader.run(async move |fs| contents(fs, file).await);
            let read = allmend_env::timeout(std::time::Duration::from_secs(30), read).await;
            assert_eq!(read.expect("the file's lock never came"), b"old and new");
            let late = rig.mount().await;
            rig.kill(&reader);
            assert_eq!(late.run(async move |fs| contents(fs, file).await).await, b"old and new");
        });
    }
}

#[test]
fn a_commit_that_meets_a_bad_sector_is_confirmed_and_replayed() {
    on_volume(256 * MIB, async |rig| {
        let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
        superblock.all_slots().for_each(|slot| rig.refuse_writes(superblock.journal_area(slot).start, 8192));
        rig.refuse_writes(superblock.journal_head_offset(Slot(0)), 2048);
        let writer = rig.mount().await;
        let file = writer.run(async |fs| put(fs, fs.root(), "note", b"kept").await.unwrap()).await;
        rig.kill(&writer);
        assert_eq!(rig.mount().await.run(async move |fs| contents(fs, file).await).await, b"kept");
    });
}

#[test]
fn a_node_that_dies_while_it_replaces_a_sector_leaves_it_old_or_new_for_everyone() {
    for step in ["cluster.remap.before_entry", "cluster.remap.before_view"] {
        on_volume(256 * MIB, async |rig| {
            let (writer, reader) = (rig.mount().await, rig.mount().await);
            let file = writer.run(async |fs| put(fs, fs.root(), "log", &noise(0, 4096)).await.unwrap()).await;
            reader.run(async move |fs| contents(fs, file).await).await;
            let is_data = |at: &u64| rig.disk.peek(*at, 4096) == noise(0, 4096);
            let offset = (0..256 * MIB).step_by(4096).find(is_data).unwrap();
            rig.refuse_writes(offset, 4096);
            let trap = Trap::set(step, Fault::Pause);
            writer.run(async move |fs| {
                let (handle, _) = fs.open(file).await.unwrap();
                fs.write(&handle, WriteAt::Offset(0), &noise(1, 4096)).await.unwrap();
                fs.flush(&handle).await
            });
            trap.sprung().await;
            rig.kill(&writer);
            rig.disk.poke(offset, &noise(0, 4096));
            let expected = noise(u64::from(step.ends_with("view")), 4096);
            for node in [reader, rig.mount().await] {
                assert!(node.run(async move |fs| contents(fs, file).await).await == expected);
            }
        });
    }
}

#[test]
fn storage_behind_lio_that_fails_everything_for_a_second_costs_no_call_and_no_spare() {
    on_volume(256 * MIB, async |rig| {
        let second = std::time::Duration::from_secs(1);
        let nodes = [rig.mount().await, rig.mount().await];
        let work = async |name: usize| {
            for round in 0..100 {
                let make = async move |fs: &allmend_fs::Fs| {
                    put(fs, fs.root(), &format!("{name}.{round}"), &noise(round, 9000)).await
                };
                let file = nodes[name % 2].run(make).await.unwrap();
                assert!(
                    nodes[1 - name % 2].run(async move |fs| contents(fs, file).await).await
                        == noise(round, 9000)
                );
                allmend_env::sleep(second / 20).await;
            }
        };
        let blips = async {
            for name in ["a", "b", "c", "d"] {
                let cold = nodes[0].run(async move |fs| put(fs, fs.root(), name, &noise(1, 9000)).await);
                let cold = cold.await.unwrap();
                allmend_env::sleep(second).await;
                let error_sense = Some(0x02_0800);
                rig.disk.set_faults(Faults {
                    error_sense,
                    read_error_rate: 1.0,
                    write_error_rate: 1.0,
                    ..Faults::default()
                });
                let read = nodes[0].run(async move |fs| contents(fs, cold).await);
                allmend_env::sleep(second).await;
                rig.disk.set_faults(Faults::default());
                assert!(read.await == noise(1, 9000));
            }
        };
        tokio::join!(blips, futures::future::join_all((0..4).map(work)));
        let layout = crate::growth::superblock(rig);
        let table = rig.disk.peek(layout.remap_table_offset(), 512);
        assert_eq!(
            allmend_format::remap::RemapTable::read(table.first_chunk().unwrap(), layout.volume),
            Some(Default::default())
        );
    });
}

#[test]
fn nor_does_it_cost_a_spare_if_the_array_blames_the_medium() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let handle = node.run(async |fs| create(fs, fs.root(), "frame").await.unwrap()).await;
        let offset = crate::growth::superblock(rig).remap_table_offset();
        let table = rig.disk.peek(offset, 512);
        rig.disk.set_faults(Faults { read_error_rate: 1.0, write_error_rate: 1.0, ..Faults::default() });
        let synced = node.run(async move |fs| fs.fsync(&handle).await);
        allmend_env::sleep(std::time::Duration::from_secs(1)).await;
        rig.disk.set_faults(Faults::default());
        synced.await.unwrap();
        assert!(rig.disk.peek(offset, 512) == table, "a spare was taken");
    });
}
