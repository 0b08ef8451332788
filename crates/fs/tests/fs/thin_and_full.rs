//! A thin disk that runs out of storage refuses new work, and stops neither deletions, mounts nor recoveries.

use std::net::Ipv4Addr;
use std::time::Duration;

use allmend_device::Error as DiskError;
use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::Host;
use allmend_env::{sleep, timeout};
use allmend_format::Slot;
use allmend_fs::{Allocate, Config, Error, Fs, Plan, Result, Unmapping, WriteAt, read_superblock};
use futures::future::join_all;

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);

/// Runs `test` with small journals and with large ones, and the disk 24 MiB from full once `nodes` have mounted.
fn on_thin_disk(nodes: usize, test: impl AsyncFn(&Rig, Vec<Node>)) {
    for (seed, journal_mib) in [(1, 4), (2, 4), (3, 64), (4, 256)] {
        let plan = Plan { slots: Some(12), journal_bytes: Some(journal_mib * MIB) };
        on_planned_volume(seed, plan, 64 << 30, async |rig| {
            let mut mounted = Vec::new();
            for _ in 0..nodes {
                mounted.push(rig.mount().await);
            }
            mounted[0].run(async |fs| put(fs, fs.root(), "kept", &noise(0, MIB)).await.unwrap()).await;
            sleep(SECOND).await;
            rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 24 * MIB);
            timeout(30 * SECOND, test(rig, mounted)).await.expect("nothing waits for long");
        });
    }
}

fn expect_full<T: std::fmt::Debug>(outcome: Result<T>) {
    assert!(matches!(outcome, Err(Error::Disk(DiskError::NoSpace))), "{outcome:?}");
    assert_eq!(outcome.unwrap_err().errno(), libc::ENOSPC);
}

async fn save(fs: &Fs, name: &str, bytes: u64) -> Result<()> {
    let file = create(fs, fs.root(), name).await?;
    for piece in noise(1, bytes).chunks(MIB as usize) {
        fs.write(&file, WriteAt::End, piece).await?;
    }
    fs.flush(&file).await
}

/// Fills the disk with data, and then takes whatever room the refusal has left, as another user of the array might.
async fn fill(rig: &Rig, node: &Node) {
    node.run(async |fs| expect_full(save(fs, "big", 64 * MIB).await)).await;
    rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
}

/// Makes small files until one is refused, and says how many there are.
async fn make_files(fs: &Fs, prefix: &str, count: u64) -> u64 {
    for number in 0..count {
        if let refused @ Err(_) = create(fs, fs.root(), &format!("{prefix}{number}")).await {
            expect_full(refused.map(drop));
            return number;
        }
        sleep(Duration::from_micros(100)).await;
    }
    count
}

/// Deletes `big`, and waits until that has made room.
async fn delete_and_go_on(node: &Node) {
    let work = async |fs: &Fs| {
        fs.unlink(fs.root(), b"big").await.unwrap();
        fs.sync().await.unwrap();
        for number in 0.. {
            match save(fs, &format!("new{number}"), MIB).await {
                Ok(()) => break,
                refused => expect_full(refused),
            }
            sleep(SECOND / 4).await;
        }
        assert!(contents(fs, find(fs, fs.root(), "kept").await.unwrap()).await == noise(0, MIB));
    };
    node.run(work).await;
}

#[test]
fn every_node_goes_on_and_a_deletion_makes_room() {
    on_thin_disk(3, async |rig, nodes| {
        fill(rig, &nodes[0]).await;
        for (number, node) in nodes.iter().enumerate() {
            let work = async move |fs: &Fs| {
                make_files(fs, &format!("{number}-"), 50).await;
                fs.sync().await.unwrap();
            };
            node.run(work).await;
        }
        delete_and_go_on(&nodes[1]).await;
    });
}

#[test]
fn a_node_mounts_in_a_slot_that_was_never_used_and_deletes() {
    on_thin_disk(9, async |rig, nodes| {
        fill(rig, &nodes[0]).await;
        delete_and_go_on(&rig.mount().await).await;
    });
}

#[test]
fn a_node_mounts_and_deletes_after_all_have_left() {
    on_thin_disk(2, async |rig, nodes| {
        fill(rig, &nodes[0]).await;
        for node in &nodes {
            rig.unmount(node).await;
        }
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        delete_and_go_on(&rig.mount().await).await;
    });
}

#[test]
fn a_journal_whose_homes_were_never_written_is_replayed() {
    for does_heir_die in [false, true] {
        on_thin_disk(2, async |rig, nodes| {
            nodes[1].run(async |fs| save(fs, "big", 16 * MIB).await.unwrap()).await;
            let work = async |fs: &Fs| {
                assert_eq!(make_files(fs, "frame", 300).await, 300);
                fs.sync().await.unwrap();
            };
            nodes[0].run(work).await;
            rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
            nodes[..if does_heir_die { 2 } else { 1 }].iter().for_each(|node| rig.kill(node));
            let heir = if does_heir_die { rig.mount().await } else { nodes[1].clone() };
            let look =
                async |fs: &Fs| fs.getattr(find(fs, fs.root(), "frame299").await.unwrap()).await.unwrap();
            heir.run(look).await;
            delete_and_go_on(&heir).await;
        });
    }
}

#[test]
fn small_files_alone_fill_the_disk_and_can_be_deleted() {
    on_thin_disk(2, async |_, nodes| {
        nodes[1].run(async |fs| save(fs, "big", 12 * MIB).await.unwrap()).await;
        let made = nodes[0].run(async |fs| make_files(fs, "frame", u64::MAX).await).await;
        let delete = async move |fs: &Fs| {
            for number in 0..made {
                fs.unlink(fs.root(), format!("frame{number}").as_bytes()).await.unwrap();
            }
        };
        nodes[1].run(delete).await;
        delete_and_go_on(&nodes[0]).await;
    });
}

#[test]
fn overwrites_go_on_though_their_commits_are_many_times_the_reserve() {
    on_thin_disk(2, async |rig, nodes| {
        let small =
            nodes[0].run(async |fs| put(fs, fs.root(), "small", &noise(0, 3000)).await.unwrap()).await;
        fill(rig, &nodes[0]).await;
        let overwrite = async move |fs: &Fs| {
            let file = fs.open(small).await.unwrap().0;
            for turn in 1..=3000 {
                fs.write(&file, WriteAt::Offset(0), &noise(turn, 3000)).await.unwrap();
                fs.flush(&file).await.unwrap();
            }
        };
        nodes[0].run(overwrite).await;
        assert!(nodes[1].run(async move |fs| contents(fs, small).await).await == noise(3000, 3000));
        delete_and_go_on(&nodes[0]).await;
    });
}

/// Each node's commits also take the room that the others have just made for their own.
#[test]
fn so_they_do_on_several_nodes_at_once() {
    on_thin_disk(3, async |rig, nodes| {
        let mut files = Vec::new();
        for number in 0..48 {
            let make =
                async move |fs: &Fs| put(fs, fs.root(), &number.to_string(), &[0; 3000]).await.unwrap();
            files.push(nodes[number % 3].run(make).await);
        }
        fill(rig, &nodes[0]).await;
        let overwrite = |(number, file)| {
            let node: &Node = &nodes[number % 3];
            node.run(async move |fs| {
                let file = fs.open(file).await.unwrap().0;
                for turn in 1..=400 {
                    fs.write(&file, WriteAt::Offset(0), &noise(turn, 3000)).await.unwrap();
                    fs.flush(&file).await.unwrap();
                }
            })
        };
        join_all(files.into_iter().enumerate().map(overwrite)).await;
        delete_and_go_on(&nodes[0]).await;
    });
}

#[test]
fn a_deletion_makes_room_at_once_though_its_node_has_never_found_the_disk_full() {
    on_thin_disk(2, async |_, nodes| {
        nodes[0].run(async |fs| save(fs, "old", 16 * MIB).await.unwrap()).await;
        nodes[1].run(async |fs| put(fs, fs.root(), "note", b"").await.unwrap()).await;
        nodes[0].run(async |fs| expect_full(save(fs, "big", 64 * MIB).await)).await;
        nodes[1].run(async |fs| fs.unlink(fs.root(), b"old").await.unwrap()).await;
        sleep(5 * SECOND).await;
        nodes[0].run(async |fs| save(fs, "new", 4 * MIB).await.unwrap()).await;
    });
}

#[test]
fn a_slow_round_of_unmapping_hurries_when_the_disk_fills() {
    on_volume(64 << 30, async |rig| {
        let unmapping = Unmapping { period: SECOND, bytes_per_second: 64 << 10 };
        let node = rig.mount_with(Config { unmapping, ..Config::default() }).await;
        let churn = async |fs: &Fs| {
            save(fs, "old", 16 * MIB).await.unwrap();
            fs.unlink(fs.root(), b"old").await.unwrap();
            put(fs, fs.root(), "kept", &noise(0, MIB)).await.unwrap();
        };
        node.run(churn).await;
        sleep(5 * SECOND).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 24 * MIB);
        fill(rig, &node).await;
        timeout(5 * SECOND, delete_and_go_on(&node)).await.expect("a deletion makes room at once");
    });
}

/// A node makes 200 files while a write to its reserve takes `delay_ms`. Then the disk is full, and the node dies.
fn mount_after_a_burst(delay_ms: u32) {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        sleep(SECOND).await;
        let ring = read_superblock(&connect(&rig.disk).await).await.unwrap().journal_area(Slot(0));
        let bytes = (ring.end - ring.start) / 2;
        let slow_ranges = vec![SlowRange { offset: ring.start + bytes, bytes: bytes - 4096, delay_ms }];
        rig.disk.set_faults(Faults { slow_ranges, ..Faults::default() });
        let burst = async |fs: &Fs| {
            make_files(fs, "frame", 200).await;
            fs.sync().await.unwrap();
        };
        node.run(burst).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        rig.kill(&node);
        rig.disk.set_faults(Faults::default());

        let disk = rig.disk.clone();
        let mounted = Host::new("heir", Ipv4Addr::new(10, 9, 9, 9).into()).spawn(async move {
            Fs::mount(connect(&disk).await, Config::default()).await.ok()?.unmount().await.ok()
        });
        assert!(matches!(timeout(60 * SECOND, mounted).await, Ok(Some(()))), "no node can mount");
    });
}

#[test]
fn a_reserve_grows_with_a_burst_of_new_files() {
    mount_after_a_burst(0);
}

#[test]
fn a_burst_of_new_files_does_not_outrun_the_reserve() {
    mount_after_a_burst(2000);
}

#[test]
fn writes_that_have_returned_outlast_a_leave_on_a_full_disk() {
    for piece_bytes in [3000, 100_000, MIB, 3 * MIB] {
        on_thin_disk(2, async |rig, nodes| {
            let disk = rig.disk.clone();
            let write = async move |fs: &Fs| {
                let mut files = Vec::new();
                for name in ["a", "b", "c"] {
                    files.push((create(fs, fs.root(), name).await.unwrap(), 0));
                }
                for turn in 0..12 {
                    if turn == 5 {
                        disk.set_backing_bytes(disk.mapped_bytes());
                    }
                    let (file, pieces) = &mut files[turn % 3];
                    match fs.write(file, WriteAt::End, &noise(1, piece_bytes)).await {
                        Ok(_) => *pieces += 1,
                        refused => expect_full(refused),
                    }
                }
                Vec::from_iter(files.into_iter().map(|(file, pieces)| (file.file(), pieces)))
            };
            let files = nodes[0].run(write).await;
            rig.unmount(&nodes[0]).await;
            let check = async move |fs: &Fs| {
                for (file, pieces) in files {
                    assert!(pieces > 0 && contents(fs, file).await == noise(1, piece_bytes).repeat(pieces));
                }
            };
            nodes[1].run(check).await;
        });
    }
}

#[test]
fn a_small_hole_can_be_punched_across_the_end_of_a_larger_one() {
    on_thin_disk(1, async |rig, nodes| {
        let make = async |fs: &Fs| {
            let file = create(fs, fs.root(), "sparse").await.unwrap();
            fs.write(&file, WriteAt::Offset(8192), &[1; 100]).await.unwrap();
            fs.flush(&file).await.map(|()| file.file()).unwrap()
        };
        let file = nodes[0].run(make).await;
        fill(rig, &nodes[0]).await;
        let punch = async move |fs: &Fs| {
            fs.allocate(&fs.open(file).await.unwrap().0, Allocate::Punch, 8000, 200).await.unwrap();
            assert!(contents(fs, file).await == [vec![0; 8200], vec![1; 92]].concat());
        };
        nodes[0].run(punch).await;
    });
}

/// A node dies while the full disk's cache holds about half of so many `writes` that it has refused.
fn recover_behind_refused_writes(writes: usize) {
    on_thin_disk(2, async |rig, nodes| {
        rig.disk.set_faults(Faults { write_cache_us: 500, ..Faults::default() });
        fill(rig, &nodes[0]).await;
        nodes[0].run(async |fs| fs.sync().await.unwrap()).await;
        // That commit may have used some of the reserve, and left a little of it over.
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        // They stand for refused data. Whether one stays in the cache is a matter of chance.
        let refused_writes = async move |fs: &Fs| {
            for offset in (63 << 30..).step_by(4096).take(writes) {
                fs.cluster().disk().write(offset, vec![1; 512].into()).await.unwrap_err();
            }
        };
        nodes[0].run(refused_writes).await;
        rig.kill(&nodes[0]);
        delete_and_go_on(&nodes[1]).await;
    });
}

#[test]
fn a_node_is_recovered_though_the_full_disk_has_cached_what_it_has_no_room_for() {
    recover_behind_refused_writes(32);
}

#[test]
fn a_node_is_recovered_though_the_full_disk_has_cached_more_than_the_survivors_reserves() {
    allmend_env::known_bug("a-full-disk-that-cannot-flush-stops-recovery", "nothing waits for long", || {
        recover_behind_refused_writes(256)
    });
}

#[test]
fn a_refused_write_is_unmapped_at_once_but_not_where_it_overwrote_the_file() {
    on_volume(64 << 30, async |rig| {
        let (node, data) = (rig.mount().await, noise(1, 32 * MIB));
        let old = data[..MIB as usize].to_vec();
        let file = node.run(async move |fs| put(fs, fs.root(), "frame", &old).await.unwrap()).await;
        sleep(SECOND).await;
        let mapped_bytes = rig.disk.mapped_bytes();
        rig.disk.set_backing_bytes(mapped_bytes + 16 * MIB);
        let write = async move |fs: &Fs| fs.write(&fs.open(file).await?.0, WriteAt::Offset(0), &data).await;
        expect_full(node.run(write).await);
        assert!(rig.disk.mapped_bytes() < mapped_bytes + 8 * MIB, "the refused write is still mapped");
        assert!(node.run(async move |fs| contents(fs, file).await).await == noise(1, MIB));
    });
}

#[test]
fn ten_nodes_fill_a_disk_that_has_a_volatile_cache_and_leave() {
    for seed in 0..8 {
        let plan = Plan { slots: Some(12), journal_bytes: Some(4 * MIB) };
        on_planned_volume(seed, plan, 64 << 30, async |rig| {
            let mut nodes = Vec::new();
            for _ in 0..10 {
                nodes.push(rig.mount().await);
            }
            sleep(SECOND).await;
            rig.disk.set_faults(Faults { write_cache_us: 500, torn_writes: true, ..Faults::default() });
            rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 24 * MIB);
            let fill = |(number, node): (usize, &Node)| {
                node.run(async move |fs| expect_full(save(fs, &number.to_string(), 32 * MIB).await))
            };
            join_all(nodes.iter().enumerate().map(fill)).await;
            for node in &nodes {
                timeout(30 * SECOND, rig.unmount(node)).await.expect("a leave ends");
            }
            let remove = rig.mount().await.run(async |fs| fs.unlink(fs.root(), b"0").await.unwrap());
            timeout(30 * SECOND, remove).await.expect("a deletion ends");
        });
    }
}

#[test]
fn a_deletion_makes_room_though_a_node_that_may_rejoin_has_just_died() {
    on_thin_disk(1, async |rig, nodes| {
        let mut config = Config::default();
        config.cluster.rejoins = true;
        let doomed = rig.mount_with(config).await;
        doomed.run(async |fs| save(fs, "big", 12 * MIB).await.unwrap()).await;
        rig.kill(&doomed);
        sleep(2 * SECOND).await;
        nodes[0].run(async |fs| expect_full(save(fs, "rest", 64 * MIB).await)).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        let replace = async |fs: &Fs| {
            fs.unlink(fs.root(), b"big").await.unwrap();
            let mut names = (0..).map(|number| format!("new{number}"));
            for _ in 0..6 {
                while let refused @ Err(_) = save(fs, &names.next().unwrap(), MIB).await {
                    expect_full(refused);
                    sleep(SECOND / 5).await;
                }
            }
        };
        nodes[0].run(replace).await;
    });
}

#[test]
fn a_write_that_is_refused_has_overwritten_nothing() {
    on_volume(64 << 30, async |rig| {
        let node = rig.mount().await;
        let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, MIB / 2)).await.unwrap()).await;
        sleep(SECOND).await;
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        let write = async move |fs: &Fs| {
            expect_full(fs.write(&fs.open(file).await.unwrap().0, WriteAt::Offset(0), &noise(2, MIB)).await);
            assert!(contents(fs, file).await == noise(1, MIB / 2), "the old bytes are gone");
        };
        node.run(write).await;
    });
}

#[test]
fn nor_has_it_on_an_array_that_needs_storage_to_overwrite_a_part() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let make = node.run(async |fs| {
            let handle = create(fs, fs.root(), "frame").await.unwrap();
            for (seed, offset) in [(1, 0), (2, MIB - 4096)] {
                fs.write(&handle, WriteAt::Offset(offset), &noise(seed, 4096)).await.unwrap();
            }
            fs.fsync(&handle).await.unwrap();
            (handle.file(), contents(fs, handle.file()).await)
        });
        let (file, old) = make.await;
        sleep(SECOND).await;
        let shared =
            (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == noise(2, 512)).unwrap();
        // The new blocks find storage, and none is left when the overwrites follow.
        let (disk, writes) = (rig.disk.clone(), std::cell::Cell::new(0));
        allmend_env::sim::on_failpoint(move |_, name| {
            if name == "fs.write_back.before_data" && writes.replace(writes.get() + 1) == 1 {
                disk.share_with_snapshot(shared..shared + 4096);
                disk.set_backing_bytes(disk.mapped_bytes());
            }
            None
        });
        let write = async move |fs: &Fs| {
            let refusal = fs.write(&fs.open(file).await.unwrap().0, WriteAt::Offset(0), &noise(3, MIB)).await;
            assert!(contents(fs, file).await != old, "no part was overwritten");
            assert_eq!(refusal.unwrap_err().errno(), libc::EIO);
        };
        node.run(write).await;
        rig.disk.set_backing_bytes(256 * MIB);
    });
}

/// That moves its bytes out of its inode, to a block of their own.
#[test]
fn a_refusal_to_set_space_aside_for_a_small_file_leaves_a_disk_that_can_flush() {
    on_thin_disk(1, async |rig, nodes| {
        let file = nodes[0].run(async |fs| put(fs, fs.root(), "small", b"small").await.unwrap()).await;
        sleep(SECOND).await;
        rig.disk.set_faults(Faults { write_cache_us: 500, ..Faults::default() });
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
        let work = async move |fs: &Fs| {
            let handle = fs.open(file).await.unwrap().0;
            for _ in 0..200 {
                expect_full(fs.allocate(&handle, Allocate::Reserve { keep_size: true }, 0, MIB).await);
            }
            assert_eq!(make_files(fs, "frame", 1).await, 0, "the node knows that the disk is full");
            assert_eq!(contents(fs, file).await, b"small");
        };
        nodes[0].run(work).await;
        rig.unmount(&nodes[0]).await;
    });
}

/// A new journal begins at the start of the ring, and the last one's reserve lies wherever that had got to.
#[test]
fn a_node_that_comes_back_to_a_full_disk_can_use_its_old_reserve_wherever_that_lies() {
    for (overwrites, is_killed) in [(30, false), (70, false), (100, false), (100, true), (300, false)] {
        on_volume(64 << 30, async |rig| {
            let mut node = rig.mount().await;
            node.run(async |fs| put(fs, fs.root(), "kept", &noise(0, MIB)).await.unwrap()).await;
            let small =
                node.run(async |fs| put(fs, fs.root(), "small", &noise(0, 3000)).await.unwrap()).await;
            rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 24 * MIB);
            fill(rig, &node).await;
            sleep(2 * SECOND).await;
            rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
            let restart = async {
                rig.unmount(&node).await;
                node = rig.mount().await;
                let overwrite = async move |fs: &Fs| {
                    let file = fs.open(small).await.unwrap().0;
                    for turn in 1..=overwrites {
                        fs.write(&file, WriteAt::Offset(0), &noise(turn, 3000)).await.unwrap();
                        fs.flush(&file).await.unwrap();
                    }
                };
                node.run(overwrite).await;
                sleep(2 * SECOND).await;
                if is_killed {
                    rig.kill(&node)
                } else {
                    rig.unmount(&node).await
                }
                rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
                delete_and_go_on(&rig.mount().await).await;
            };
            timeout(60 * SECOND, restart).await.unwrap_or_else(|_| panic!("it hangs after {overwrites}"));
        });
    }
}

/// The mark that a slot's ring is unmapped lasts until its ledger changes, and overwrites do not change that.
#[test]
fn so_it_can_if_its_ring_was_once_marked_as_unmapped() {
    for (seed, overwrites) in [(1, 30), (2, 70), (3, 100), (4, 200)] {
        on_volume_with_slots(seed, 2, 64 << 30, async |rig| {
            let mut nodes = [rig.mount().await, rig.mount().await];
            nodes[0].run(async |fs| put(fs, fs.root(), "kept", &noise(0, MIB)).await.unwrap()).await;
            let small =
                nodes[0].run(async |fs| put(fs, fs.root(), "small", &noise(0, 3000)).await.unwrap()).await;
            rig.disk.set_backing_bytes(rig.disk.mapped_bytes() + 24 * MIB);
            fill(rig, &nodes[0]).await;
            let overwrite = async move |fs: &Fs| {
                let file = fs.open(small).await.unwrap().0;
                for turn in 1..=overwrites {
                    fs.write(&file, WriteAt::Offset(0), &noise(turn, 3000)).await.unwrap();
                    fs.flush(&file).await.unwrap();
                }
            };
            let restart = async {
                for node in nodes.iter_mut().rev() {
                    rig.kill(node);
                    sleep(3 * SECOND / 2).await;
                    *node = rig.mount().await;
                    node.run(overwrite).await;
                }
                sleep(2 * SECOND).await;
                nodes.iter().for_each(|node| rig.kill(node));
                rig.disk.set_backing_bytes(rig.disk.mapped_bytes());
                let (first, _second) = (rig.mount().await, rig.mount().await);
                delete_and_go_on(&first).await;
            };
            timeout(60 * SECOND, restart).await.unwrap_or_else(|_| panic!("it hangs after {overwrites}"));
        });
    }
}

#[test]
fn a_check_replays_with_the_storage_of_closed_journals_if_the_dead_nodes_reserve_is_too_little() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        let make = async |fs: &Fs| {
            for number in 0..40 {
                put(fs, fs.root(), &number.to_string(), b"kept").await.unwrap();
            }
            fs.sync().await.unwrap();
        };
        node.run(make).await;
        rig.kill(&node);
        sleep(SECOND).await;
        let disk = connect(&rig.disk).await;
        let closed = read_superblock(&disk).await.unwrap().journal_area(Slot(3));
        rig.disk.poke(closed.start, &noise(1, 3 * MIB));
        rig.disk.set_backing_bytes(rig.disk.mapped_bytes() - MIB);
        let report = allmend_fsck::check(&disk, Default::default()).await.unwrap();
        assert!(report.is_clean() && report.usage.files == 40, "{report}");
    });
}

#[test]
fn a_disk_without_storage_counts_as_a_shortage_of_space() {
    on_thin_disk(1, async |rig, nodes| {
        assert_eq!(nodes[0].fs().stats().fs.space_shortages, 0);
        fill(rig, &nodes[0]).await;
        assert!(nodes[0].fs().stats().fs.space_shortages > 0);
        rig.disk.set_backing_bytes(u64::MAX);
    });
}
