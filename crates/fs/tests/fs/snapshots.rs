//! A disk that is put back to a snapshot under a mounted node.

use std::time::Duration;

use allmend_cluster::Stopped;
use allmend_disk::{Faults, SlowRange};
use allmend_env::sleep;

use crate::rig::*;

const VOLUME_BYTES: u64 = 256 * MIB;

/// Puts the disk back to just after a heartbeat of `node`, which has committed since. Gives what the disk then holds.
async fn take_back_a_commit(rig: &Rig, node: &Node, faults: Faults) -> Vec<u8> {
    let beats = || node.fs().cluster().stats().heartbeats;
    let last_beat = beats() + 1;
    while beats() < last_beat {
        sleep(Duration::from_millis(1)).await;
    }
    let snapshot = rig.disk.peek(0, VOLUME_BYTES as usize);
    node.run(async |fs| (mkdir(fs, fs.root(), "lost").await, fs.sync().await.unwrap())).await;
    assert_eq!(beats(), last_beat);

    rig.disk.crash();
    rig.disk.poke(0, &snapshot);
    rig.disk.set_faults(faults);
    rig.disk.restart();
    snapshot
}

fn expect_only_heartbeats(rig: &Rig, node: &Node, snapshot: &[u8]) {
    let cluster = node.fs().cluster().clone();
    let heartbeat = cluster.superblock().heartbeat_offset(cluster.me().slot);
    rig.disk.poke(heartbeat, &snapshot[heartbeat as usize..][..512]);
    assert!(rig.disk.peek(0, snapshot.len()) == snapshot, "it has written");
}

#[test]
fn a_node_writes_only_heartbeats_to_a_snapshot_that_has_its_last_heartbeat_but_not_its_last_commit() {
    on_volume(VOLUME_BYTES, async |rig| {
        let node = rig.mount().await;
        let snapshot = take_back_a_commit(rig, &node, Faults::default()).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(node.fs().cluster().why_stopped(), Some(Stopped::RolledBack));
        expect_only_heartbeats(rig, &node, &snapshot);
        rig.kill(&node);
    });
}

#[test]
fn if_its_journal_is_slow_to_read_it_beats_meanwhile_and_stops_afterwards() {
    on_volume(VOLUME_BYTES, async |rig| {
        let node = rig.mount().await;
        let cluster = node.fs().cluster().clone();
        let ring = cluster.superblock().journal_area(cluster.me().slot);
        let slow_ranges =
            vec![SlowRange { offset: ring.start, bytes: ring.end - ring.start, delay_ms: 2000 }];
        let snapshot = take_back_a_commit(rig, &node, Faults { slow_ranges, ..Faults::default() }).await;
        let beats = cluster.stats().heartbeats;
        sleep(Duration::from_secs(1)).await;
        assert!(cluster.stats().heartbeats > beats + 5);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.why_stopped(), Some(Stopped::RolledBack));
        expect_only_heartbeats(rig, &node, &snapshot);
        rig.kill(&node);
    });
}

#[test]
fn neither_garbled_reads_nor_a_ring_that_wraps_and_is_unmapped_are_taken_for_that() {
    on_volume(VOLUME_BYTES, async |rig| {
        let node = rig.mount().await;
        for round in 0..40 {
            node.run(async move |fs| {
                for number in 0..100 {
                    mkdir(fs, fs.root(), &format!("{round}.{number}")).await;
                    fs.sync().await.unwrap();
                }
            })
            .await;
            sleep(Duration::from_secs(round % 2 * 60)).await;
            rig.disk.set_faults(Faults { flip_rate: 0.5, ..Faults::default() });
            rig.disk.restart();
            sleep(Duration::from_millis(200)).await;
            rig.disk.set_faults(Faults::default());
        }
        assert_eq!(node.fs().cluster().why_stopped(), None);
    });
}
