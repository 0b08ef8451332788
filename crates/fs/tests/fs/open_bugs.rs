//! Promises that are still broken. Each test is expected to fail, and its bug is in `tests/known-bugs/rare.md`.

use std::time::Duration;

use allmend_disk::ControllerState::{Hung, NonOptimized, Optimized};
use allmend_disk::{Faults, SlowRange};
use allmend_env::{known_bug, sim, sleep, timeout};
use allmend_fs::{Plan, WriteAt, read_superblock};

use crate::rig::*;

#[test]
fn a_node_whose_clock_stood_still_in_a_pause_gives_no_stale_answer() {
    known_bug("lease-outlives-a-hidden-pause", "a stale size", || {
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

#[test]
fn a_commit_that_a_hung_controller_holds_keeps_nobody_from_other_files() {
    known_bug("a-hung-controller-held-up-bystanders", "the bystander waited", || {
        let plan = Plan { slots: Some(4), journal_bytes: Some(4 * MIB) };
        on_array(2, 1, plan, 256 * MIB, async |rig| {
            let (writer, bystander) = (rig.mount().await, rig.mount().await);
            let other = writer.run(async |fs| put(fs, fs.root(), "other", b"").await.unwrap()).await;
            let superblock = read_superblock(&connect(&rig.disk).await).await.unwrap();
            let ring = superblock.journal_area(writer.fs().cluster().me().slot);
            let slow = SlowRange { offset: ring.start, bytes: ring.end - ring.start, delay_ms: 200 };
            let holding = Faults { unabortable_writes: true, hangs_hold_writes: true, ..Faults::default() };
            rig.disk.set_faults(Faults { slow_ranges: vec![slow], ..holding.clone() });
            let saved = writer.run(async |fs| put(fs, fs.root(), "frame", b"").await.unwrap());
            sleep(Duration::from_millis(100)).await;
            rig.disk.set_controller(0, Hung);
            rig.disk.set_faults(holding);
            let look = bystander.run(async move |fs| fs.getattr(other).await.unwrap());
            let has_waited = timeout(Duration::from_secs(10), look).await.is_err();
            rig.disk.set_controller(0, Optimized);
            saved.await;
            assert!(!has_waited, "the bystander waited");
        });
    });
}

#[test]
fn a_checkpoints_write_that_a_hung_controller_holds_keeps_nobody_from_other_files() {
    known_bug("a-hung-controller-held-up-bystanders", "the bystander waited", || {
        let plan = Plan { slots: Some(4), journal_bytes: Some(4 * MIB) };
        on_array(2, 1, plan, 256 * MIB, async |rig| {
            let (writer, bystander) = (rig.mount().await, rig.mount().await);
            rig.disk.set_controller(1, NonOptimized);
            sleep(Duration::from_secs(2)).await;
            let save = |name| writer.run(async move |fs| put(fs, fs.root(), name, b"").await.unwrap());
            let (frame, other) = (save("frame").await, save("other").await);
            let slow = SlowRange { offset: frame.block().offset(), bytes: 4096, delay_ms: 200 };
            let holding = Faults { unabortable_writes: true, hangs_hold_writes: true, ..Faults::default() };
            rig.disk.set_faults(Faults { slow_ranges: vec![slow], ..holding.clone() });
            while rig.disk.counters().slowed == 0 {
                sleep(Duration::from_millis(10)).await;
            }
            rig.disk.set_controller(0, Hung);
            rig.disk.set_faults(holding);
            let look = bystander.run(async move |fs| fs.getattr(other).await.unwrap());
            let has_waited = timeout(Duration::from_secs(10), look).await.is_err();
            rig.disk.set_controller(0, Optimized);
            assert!(!has_waited, "the bystander waited");
        });
    });
}
