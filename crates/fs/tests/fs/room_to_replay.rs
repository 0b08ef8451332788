//! After all nodes have died on a full thin disk, a mount replays their journals with the storage of the empty ones.

use std::net::Ipv4Addr;
use std::time::Duration;

use allmend_env::sim::{Fault, Host};
use allmend_env::{sleep, timeout};
use allmend_format::Slot;
use allmend_fs::{Config, Fs, read_superblock};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);
const FILES: u64 = 40;

fn named(name: &str) -> Config {
    let mut config = Config::default();
    config.cluster.name = name.to_owned();
    config
}

/// Has `node` commit small files, whose homes a replay must map.
async fn commit_files(node: &Node) {
    let make = async |fs: &Fs| {
        for number in 0..FILES {
            put(fs, fs.root(), &number.to_string(), b"kept").await.unwrap();
        }
        fs.sync().await.unwrap();
    };
    node.run(make).await;
}

/// Leaves the disk so short of storage that only the end of the journal of `slot` can make up for it.
async fn leave_room_only_in(rig: &Rig, slot: Slot) {
    sleep(SECOND).await;
    let journal = read_superblock(&connect(&rig.disk).await).await.unwrap().journal_area(slot);
    rig.disk.poke(journal.start + MIB / 2, &noise(1, 3 * MIB));
    rig.disk.set_backing_bytes(rig.disk.mapped_bytes() - MIB);
}

async fn mount_and_read(rig: &Rig, name: &str) -> Node {
    let node = timeout(30 * SECOND, rig.mount_with(named(name))).await.expect("it mounts");
    let read = async |fs: &Fs| {
        for number in 0..FILES {
            assert_eq!(contents(fs, find(fs, fs.root(), &number.to_string()).await.unwrap()).await, b"kept");
        }
    };
    timeout(30 * SECOND, node.run(read)).await.expect("the dead are recovered");
    node
}

/// The node called `writer` dies in slot 0, and `idle` in slot 1.
async fn kill_two(rig: &Rig) {
    let nodes = [rig.mount_with(named("writer")).await, rig.mount_with(named("idle")).await];
    sleep(60 * SECOND).await;
    commit_files(&nodes[0]).await;
    nodes.iter().for_each(|node| rig.kill(node));
}

fn mounts_as(name: &str, slot_with_room: u16) {
    on_volume(256 * MIB, async |rig| {
        kill_two(rig).await;
        leave_room_only_in(rig, Slot(slot_with_room)).await;
        mount_and_read(rig, name).await;
    });
}

#[test]
fn a_new_node_takes_the_storage_of_any_other_journal() {
    (1..4).for_each(|slot| mounts_as("new", slot));
}

#[test]
fn so_does_a_node_that_must_replay_its_own_journal_before_it_joins() {
    (1..4).for_each(|slot| mounts_as("writer", slot));
}

#[test]
fn and_one_whose_own_journal_needs_no_room() {
    (1..4).for_each(|slot| mounts_as("idle", slot));
}

#[test]
fn a_mount_that_is_paused_with_borrowed_slots_unmaps_nothing_of_their_next_tenants() {
    for name in ["new", "writer"] {
        on_volume(256 * MIB, async |rig| {
            kill_two(rig).await;
            leave_room_only_in(rig, Slot(3)).await;
            let trap = Trap::set("cluster.borrow.before_empty", Fault::Pause);
            let (paused, disk) = (Host::new("paused", Ipv4Addr::new(10, 2, 0, 1).into()), rig.disk.clone());
            let mount =
                paused.spawn(async move { Fs::mount(connect(&disk).await, named(name)).await.is_ok() });
            timeout(30 * SECOND, trap.sprung()).await.expect("it borrows a slot");

            rig.disk.set_backing_bytes(1 << 40);
            let mut nodes = Vec::new();
            for name in ["a", "b", "c", "d"] {
                nodes.push(mount_and_read(rig, name).await);
            }
            for (number, node) in nodes.iter().enumerate() {
                node.run(async move |fs| {
                    put(fs, fs.root(), &format!("late{number}"), b"late").await.unwrap()
                })
                .await;
            }
            nodes.iter().for_each(|node| rig.kill(node));
            paused.resume();
            assert!(!mount.await, "it has been fenced");
            let read = async |fs: &Fs| {
                for number in 0..4 {
                    let file = find(fs, fs.root(), &format!("late{number}")).await.unwrap();
                    assert_eq!(contents(fs, file).await, b"late");
                }
            };
            mount_and_read(rig, "a").await.run(read).await;
        });
    }
}
