//! All nodes move the same few directories into each other, on a disk so slow that every handoff is.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::{random, sim, sleep};
use allmend_fs::{FileId, Fs, Rename};
use futures::future::join_all;

use crate::rig::*;

/// Each directory below `top`, as its parent, its name and itself. It may miss some, or see one twice.
async fn walk(fs: &Fs, top: FileId) -> Vec<(FileId, Vec<u8>, FileId)> {
    let mut found = vec![(top, Vec::new(), top)];
    for index in 0..5 {
        let Some(&(_, _, dir)) = found.get(index) else { break };
        let listing = fs.list(dir, 2, |listed| {
            found.push((dir, listed.name.to_vec(), listed.file));
            true
        });
        listing.await.unwrap();
    }
    found
}

/// Makes random moves, and returns how long each took. Many are refused.
async fn keep_moving(fs: &Fs, top: FileId) -> Vec<Duration> {
    let mut waits = Vec::new();
    while waits.len() < 10 {
        sleep(Duration::from_millis(1)).await;
        let found = walk(fs, top).await;
        let pick = || &found[random() as usize % found.len()];
        let ((parent, name, _), (_, _, into)) = (pick(), pick());
        if name.is_empty() || find(fs, *parent, str::from_utf8(name).unwrap()).await.is_none() {
            continue;
        }
        let began = sim::elapsed();
        _ = fs.rename(*parent, name, *into, name, Rename::Replace).await;
        waits.push(sim::elapsed() - began);
    }
    waits
}

#[test]
fn no_move_starves_while_all_nodes_tangle_a_few_directories() {
    const DISK_LATENCY: Duration = Duration::from_millis(20);
    const NODES: u16 = 48;
    for seed in 1..=3 {
        on_volume_with_slots(seed, NODES, 1024 * MIB, async |rig| {
            let mut nodes = Vec::new();
            for _ in 0..NODES {
                nodes.push(rig.mount().await);
            }
            let top = nodes[0].run(async |fs| {
                let top = mkdir(fs, fs.root(), "ring").await;
                for name in ["a", "b", "c", "d"] {
                    mkdir(fs, top, name).await;
                }
                top
            });
            let top = top.await;
            rig.disk.set_faults(Faults { latency_us: DISK_LATENCY.as_micros() as u32, ..rig.disk.faults() });
            let moves = nodes.iter().map(|node| node.run(async move |fs| keep_moving(fs, top).await));
            let mut waits = join_all(moves).await.concat();
            waits.sort();
            // This is virtual time, so it counts the disk writes that were waited for.
            let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
            let is_fair = median < 5 * DISK_LATENCY && longest < 300 * DISK_LATENCY;
            assert!(is_fair, "a move waited {longest:?}, and half of them {median:?}");
        });
    }
}
