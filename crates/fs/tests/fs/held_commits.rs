//! A controller hangs with a commit in hand, which the other cannot abort.

use std::time::Duration;

use allmend_disk::ControllerState::{Hung, Optimized};
use allmend_disk::{Faults, SlowRange};
use allmend_env::{Task, sleep, timeout};
use allmend_format::FileId;
use allmend_fs::{Plan, read_superblock};

use crate::rig::*;

pub const PLAN: Plan = Plan { slots: Some(4), journal_bytes: Some(4 * MIB) };

/// Has `writer` save a file, and controller 0 hang while it has that commit.
pub async fn hold_a_commit(rig: &Rig, writer: &Node) -> Task<FileId> {
    let superblock = read_superblock(&connect(&rig.disk).await).await.unwrap();
    let ring = superblock.journal_area(writer.fs().cluster().me().slot);
    let slow = SlowRange { offset: ring.start, bytes: ring.end - ring.start, delay_ms: 200 };
    let holding = Faults { unabortable_writes: true, hangs_hold_writes: true, ..Faults::default() };
    rig.disk.set_faults(Faults { slow_ranges: vec![slow], ..holding.clone() });
    let saved = writer.run(async |fs| put(fs, fs.root(), "frame", b"").await.unwrap());
    sleep(Duration::from_millis(100)).await;
    rig.disk.set_controller(0, Hung);
    rig.disk.set_faults(holding);
    saved
}

#[test]
fn a_commit_that_a_hung_controller_holds_keeps_nobody_from_other_files() {
    on_array(2, 1, PLAN, 256 * MIB, async |rig| {
        let (writer, bystander) = (rig.mount().await, rig.mount().await);
        let other = writer.run(async |fs| put(fs, fs.root(), "other", b"").await.unwrap()).await;
        let saved = hold_a_commit(rig, &writer).await;
        let look = bystander.run(async move |fs| fs.getattr(other).await.unwrap());
        let has_waited = timeout(Duration::from_secs(10), look).await.is_err();
        rig.disk.set_controller(0, Optimized);
        saved.await;
        assert!(!has_waited, "the bystander waited");
    });
}
