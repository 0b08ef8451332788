//! Promises that are still broken. Each test is expected to fail, and its bug is among the README's known issues.

use allmend_env::known_bug;
use allmend_env::sim;
use allmend_fs::WriteAt;

use crate::rig::*;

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
