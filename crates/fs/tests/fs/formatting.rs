//! `mkfs` destroys nothing unasked, and nothing that is mounted.

use std::net::Ipv4Addr;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_disk::simulated::SimDisk;
use allmend_env::sim::{self, Host, Sim};
use allmend_env::sleep;
use allmend_format::{SECTOR_BYTES, Slot};
use allmend_fs::{Config, Plan, VolumeError};

use crate::rig::*;

async fn mkfs(disk: &SimDisk, force: bool) -> Result<(), VolumeError> {
    let plan = Plan { slots: Some(2), journal_bytes: Some(4 * MIB) };
    allmend_fs::mkfs(&connect(disk).await, plan, force).await.map(drop)
}

fn disk_that_starts_with(bytes: &[u8]) -> SimDisk {
    let disk = SimDisk::start(Host::new("disk", Ipv4Addr::new(10, 0, 1, 1).into()), 256 * MIB);
    disk.poke(0, bytes);
    disk
}

#[test]
fn another_file_system_is_destroyed_only_by_force() {
    Sim::new(1).block_on(async {
        let mut sector = [0; SECTOR_BYTES];
        sector[..4].copy_from_slice(b"XFSB");
        let disk = disk_that_starts_with(&sector);
        assert!(mkfs(&disk, false).await.unwrap_err().to_string().contains("XFS"));
        assert_eq!(disk.peek(0, SECTOR_BYTES)[..], sector);
        mkfs(&disk, true).await.unwrap();
    });
}

#[test]
fn a_disk_of_noise_counts_as_blank() {
    Sim::new(1).block_on(async { mkfs(&disk_that_starts_with(&noise(1, 4 * MIB)), false).await.unwrap() });
}

#[test]
fn a_volume_that_has_lost_its_first_block_is_destroyed_only_by_force_and_once_its_nodes_are_dead() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        rig.disk.poke(0, &[0; SECTOR_BYTES]);
        assert!(matches!(mkfs(&rig.disk, false).await, Err(VolumeError::Occupied(_))));
        assert!(mkfs(&rig.disk, true).await.unwrap_err().to_string().contains("mounted"));
        node.run(async |fs| (put(fs, fs.root(), "file", b"kept").await.unwrap(), fs.sync().await.unwrap()))
            .await;
        rig.kill(&node);
        mkfs(&rig.disk, true).await.unwrap();
    });
}

#[test]
fn a_disk_that_cannot_preempt_is_refused_and_left_as_it_was() {
    Sim::new(1).block_on(async {
        let disk = disk_that_starts_with(b"XFSB");
        disk.set_faults(Faults { refuses_preemptions: true, ..disk.faults() });
        assert!(mkfs(&disk, true).await.unwrap_err().to_string().contains("PREEMPT AND ABORT"));
        assert!(disk.peek(0, 1 << 20).iter().skip(4).all(|byte| *byte == 0));
        assert!(connect(&disk).await.read_keys().await.unwrap().is_empty());
    });
}

fn unfit_disks() -> [(Faults, &'static str); 3] {
    [
        (Faults { refuses_resets: true, ..Faults::default() }, "LOGICAL UNIT RESET"),
        (Faults { declares_volatile_cache: true, ..Faults::default() }, "volatile write cache"),
        (Faults { refuses_preemptions: true, ..Faults::default() }, "PREEMPT AND ABORT"),
    ]
}

#[test]
fn so_is_any_on_which_a_fence_cannot_be_proved() {
    for (faults, lack) in unfit_disks() {
        Sim::new(1).block_on(async {
            let disk = disk_that_starts_with(&[0]);
            disk.set_faults(faults);
            assert!(mkfs(&disk, false).await.unwrap_err().to_string().contains(lack));
            assert!(disk.peek(0, 4 << 20).iter().all(|byte| *byte == 0));
            let session = connect(&disk).await;
            assert!(session.read_keys().await.unwrap().is_empty() && !session.is_reserved().await.unwrap());
        });
    }
}

#[test]
fn a_volume_that_exists_on_such_a_disk_outlasts_a_refused_mkfs_and_still_mounts() {
    for (faults, lack) in unfit_disks() {
        on_volume(256 * MIB, async |rig| {
            let node = rig.mount().await;
            let file = node.run(async |fs| put(fs, fs.root(), "file", b"kept").await.unwrap()).await;
            rig.unmount(&node).await;
            rig.disk.set_faults(faults);
            assert!(mkfs(&rig.disk, true).await.unwrap_err().to_string().contains(lack));
            let (began, node) = (sim::elapsed(), rig.mount().await);
            assert!(sim::elapsed() - began < Duration::from_secs(2));
            assert_eq!(node.run(async move |fs| contents(fs, file).await).await, b"kept");
        });
    }
}

#[test]
fn nothing_that_a_correct_array_does_makes_mkfs_refuse_it() {
    for seed in 0..200 {
        Sim::new(seed).block_on(async {
            let host = Host::new("disk", Ipv4Addr::new(10, 0, 1, 1).into());
            let disk = SimDisk::with_controllers(host, 256 * MIB, 1 + seed as u16 % 3);
            disk.set_faults(Faults {
                lost_answer_rate: 0.05,
                silent_aborts: seed % 2 == 0,
                ..Faults::nasty()
            });
            mkfs(&disk, false).await.unwrap();
        });
    }
}

/// Requires that the tools leave `node` its mount while it is `away`, whatever they can still read of the volume.
fn the_tools_spare(config: Config, away: impl Fn(&Rig, &Node), back: impl Fn(&Rig, &Node)) {
    for damaged in [None, Some(0), Some(1)] {
        on_volume(256 * MIB, async |rig| {
            let node = rig.mount_with(config.clone()).await;
            let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
            away(rig, &node);
            let offset = damaged.map(|which| [0, superblock.control_offset(Slot(3))][which]);
            let sound = offset.map(|offset| (offset, rig.disk.peek(offset, SECTOR_BYTES)));
            offset.into_iter().for_each(|offset| rig.disk.poke(offset, &[0; SECTOR_BYTES]));

            let repair = allmend_fsck::Options { repair: true, ..Default::default() };
            let tools = async {
                let refusal = allmend_fsck::check(&connect(&rig.disk).await, repair).await.unwrap_err();
                assert!(refusal.to_string().contains("mounted"), "{refusal}");
            };
            let formatting = async {
                let refusal = mkfs(&rig.disk, true).await.unwrap_err();
                assert!(refusal.to_string().contains("mounted"), "{refusal}");
            };
            let returning = async {
                sleep(Duration::from_secs(20)).await;
                back(rig, &node);
            };
            tokio::join!(tools, formatting, returning);
            sound.into_iter().for_each(|(offset, sector)| rig.disk.poke(offset, &sector));
            node.run(async |fs| put(fs, fs.root(), "file", b"kept").await.unwrap()).await;
        });
    }
}

#[test]
fn a_node_that_answers_is_mounted_however_long_it_is_without_the_disk() {
    the_tools_spare(
        Config::default(),
        |rig, node| sim::cut(node.host, rig.disk.host()),
        |rig, node| sim::mend(node.host, rig.disk.host()),
    );
}

#[test]
fn the_tools_give_a_paused_node_the_time_that_it_was_mounted_with() {
    let mut config = Config::default();
    config.cluster.timing.fence_after = Duration::from_secs(30);
    the_tools_spare(config, |_, node| node.host.pause(), |_, node| node.host.resume());
}

/// Takes away the superblock and, unless it `has_copy`, its copy.
fn lose_superblock(rig: &Rig, has_copy: bool) {
    rig.disk.poke(0, &[0; SECTOR_BYTES]);
    if !has_copy {
        rig.disk.poke(256 * MIB - 4096, &[0; SECTOR_BYTES]);
    }
}

#[test]
fn a_node_whose_control_sector_was_moved_is_found_without_a_superblock() {
    for has_copy in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let superblock = allmend_fs::read_superblock(&connect(&rig.disk).await).await.unwrap();
            let offset = superblock.control_offset(Slot(0));
            let bad_ranges = vec![allmend_disk::BadRange { offset, bytes: 512, reads: true, writes: false }];
            rig.disk.set_faults(Faults { bad_ranges, ..Faults::default() });
            let repair = allmend_fsck::Options { repair: true, ..Default::default() };
            assert!(allmend_fsck::check(&connect(&rig.disk).await, repair).await.unwrap().is_sound());
            let node = rig.mount().await;
            let superblock = node.fs().cluster().superblock().clone();
            assert_ne!(superblock.control_offset(node.fs().cluster().me().slot), offset);

            sim::cut(node.host, rig.disk.host());
            lose_superblock(rig, has_copy);
            assert!(mkfs(&rig.disk, true).await.unwrap_err().to_string().contains("mounted"));
            sim::mend(node.host, rig.disk.host());
            [0, 256 * MIB - 4096].into_iter().for_each(|at| rig.disk.poke(at, &superblock.encode()));
            node.run(async |fs| put(fs, fs.root(), "file", b"kept").await.unwrap()).await;
        });
    }
}

#[test]
fn a_stranger_on_a_dead_nodes_port_is_not_taken_for_that_node() {
    for has_copy in [true, false] {
        on_volume(256 * MIB, async |rig| {
            let (node, disk) = (rig.mount().await, connect(&rig.disk).await);
            let superblock = allmend_fs::read_superblock(&disk).await.unwrap();
            let status = allmend_cluster::status(&disk, &superblock).await.unwrap();
            let address = status.slots.iter().find_map(|slot| slot.address).unwrap();
            rig.kill(&node);
            let _stranger = Host::new("stranger", address.ip()).spawn(async move {
                let listener = allmend_env::net::Listener::bind(address).await.unwrap();
                loop {
                    listener.accept().await;
                }
            });
            lose_superblock(rig, has_copy);
            mkfs(&rig.disk, true).await.unwrap();
        });
    }
}

#[test]
fn a_snapshot_can_be_checked_while_the_original_is_mounted() {
    for is_damaged in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let node = rig.mount().await;
            node.run(async |fs| put(fs, fs.root(), "before", b"kept").await.unwrap()).await;
            let snapshot =
                SimDisk::start(Host::new("snapshot", Ipv4Addr::new(10, 0, 1, 2).into()), 256 * MIB);
            for offset in (0..256 * MIB).step_by(MIB as usize) {
                snapshot.poke(offset, &rig.disk.peek(offset, MIB as usize));
            }
            if is_damaged {
                snapshot.poke(node.fs().cluster().superblock().control_offset(Slot(3)), &[0; SECTOR_BYTES]);
            }
            let options = allmend_fsck::Options { repair: is_damaged, ..Default::default() };
            let report = allmend_fsck::check(&connect(&snapshot).await, options).await.unwrap();
            assert!(report.is_sound() && report.walked, "{report}");
            node.run(async |fs| put(fs, fs.root(), "after", b"kept").await.unwrap()).await;
        });
    }
}

/// Each of two is paused at every point in turn. The first goes on, a node mounts, and only then the second goes on.
#[test]
fn a_mkfs_that_is_late_spares_the_volume_that_another_has_made_meanwhile() {
    const STEP: Duration = Duration::from_millis(2);
    let race = async |force: bool, steps: [u32; 2]| {
        let disk = disk_that_starts_with(&[0]);
        disk.set_faults(Faults { latency_us: STEP.as_micros() as u32, ..Faults::default() });
        let host = |number| Host::new(format!("host{number}"), Ipv4Addr::new(10, 0, 2, number).into());
        let start = async |number, force, steps| {
            let (host, disk) = (host(number), disk.clone());
            let task = host.spawn(async move { mkfs(&disk, force).await });
            sleep(STEP * steps).await;
            host.pause();
            (host, task)
        };
        let (first, second) = (start(1, false, steps[0]).await, start(2, force, steps[1]).await);
        let had_ended = [first.1.is_finished(), second.1.is_finished()];
        first.0.resume();
        if first.1.await.is_ok() && had_ended == [false; 2] {
            let (node, its_disk) = (host(3), disk.clone());
            let mount =
                async move { allmend_fs::Fs::mount(connect(&its_disk).await, Config::default()).await };
            let fs = node.spawn(mount).await.unwrap();
            second.0.resume();
            assert!(second.1.await.is_err(), "with force: {force}, after {steps:?} steps");
            node.spawn(async move {
                put(&fs, fs.root(), "file", b"kept").await.unwrap();
                fs.unmount().await.unwrap();
            })
            .await;
            assert!(connect(&disk).await.is_reserved().await.unwrap());
        }
        had_ended[0]
    };
    for first in (0..).step_by(3) {
        let run = |second| Sim::new(1).block_on(race(second % 2 == 0, [first, second]));
        if Vec::from_iter((0..30).map(run)).contains(&true) {
            break;
        }
    }
}
