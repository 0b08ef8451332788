//! Promises that are still broken. Each test is expected to fail, and its bug is among the README's known issues.

use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{known_bug, sleep};
use allmend_fs::{Allocate, WriteAt};

use crate::rig::*;

const BLOCK: u64 = 4096;

#[test]
fn a_hole_is_punched_whole_or_not_at_all_in_a_crash() {
    known_bug("bug-crash-leaves-a-punch-half-done", "half of the hole", || {
        on_volume(256 * MIB, async |rig| {
            let (node, heir) = (rig.mount().await, rig.mount().await);
            let file = node.run(async |fs| put(fs, fs.root(), "file", &[1; 4 * BLOCK as usize]).await);
            let file = file.await.unwrap();
            let trap = Trap::set("fs.write_back.before_data", Fault::Delay(Duration::from_secs(5)));
            let _punch = node.run(async move |fs| {
                fs.allocate(&fs.open(file).await?.0, Allocate::Punch, 100, 3 * BLOCK).await
            });
            trap.sprung().await;
            sleep(Duration::from_secs(2)).await;
            rig.kill(&node);
            let found = heir.run(async move |fs| contents(fs, file).await).await;
            let zeros = found.iter().filter(|byte| **byte == 0).count() as u64;
            assert!(zeros == 0 || zeros == 3 * BLOCK, "half of the hole is there: {zeros} zeros");
        });
    });
}

#[test]
fn a_node_whose_clock_stood_still_in_a_pause_gives_no_stale_answer() {
    known_bug("bug-lease-outlives-a-hidden-pause", "a stale size", || {
        // The call races the heartbeat that shows the fence, so it takes some seeds.
        for seed in 0..20 {
            on_seeded_volume(seed, 256 * MIB, async |rig| {
                let (writer, sleeper) = (rig.mount().await, rig.mount().await);
                let file = writer.run(async |fs| put(fs, fs.root(), "file", b"old").await.unwrap()).await;
                sleeper.run(async move |fs| contents(fs, file).await).await;
                sleeper.host.pause();
                sleeper.host.set_clock_drift(-999_999);
                let append = writer.run(async move |fs| {
                    let (handle, _) = fs.open(file).await?;
                    fs.write(&handle, WriteAt::End, b"new").await?;
                    fs.flush(&handle).await
                });
                append.await.unwrap();
                sleeper.host.set_clock_drift(0);
                let size = sleeper.run(async move |fs| fs.getattr(file).await.map(|attr| attr.size));
                sleeper.host.resume();
                assert!(!matches!(size.await, Ok(3)), "a stale size after {:?}", sim::elapsed());
                rig.kill(&sleeper);
            });
        }
    });
}
