//! A node that leaves waits for a slow disk, however long that takes, and loses nothing.

use std::time::Duration;

use allmend_disk::{Faults, SlowRange};
use allmend_env::sim::Fault;
use allmend_env::{sleep, timeout};
use allmend_format::Slot;
use allmend_fs::{Config, Fs, Unmapping, WriteAt, read_superblock};

use crate::rig::*;

const VOLUME_BYTES: u64 = 256 * MIB;
const SECOND: Duration = Duration::from_secs(1);

/// Has `leaver` write a frame and leave at once, and looks for the frame on another node.
async fn write_and_leave(rig: &Rig, leaver: &Node, faults: Faults) {
    let write = async |fs: &Fs| {
        let frame = create(fs, fs.root(), "frame").await.unwrap();
        fs.write(&frame, WriteAt::End, &noise(0, MIB)).await.unwrap();
    };
    leaver.run(write).await;
    rig.disk.set_faults(faults);
    timeout(3600 * SECOND, rig.unmount(leaver)).await.expect("the node leaves");
    rig.disk.set_faults(Faults::default());
    let read = async |fs: &Fs| contents(fs, find(fs, fs.root(), "frame").await.unwrap()).await;
    assert!(rig.mount().await.run(read).await == noise(0, MIB));
}

/// The heartbeats lie outside the slow part, so the lease never lapses.
#[test]
fn a_node_that_leaves_waits_for_slow_writes() {
    for delay_ms in [12_000, 40_000] {
        on_volume(VOLUME_BYTES, async |rig| {
            let superblock = read_superblock(&connect(&rig.disk).await).await.unwrap();
            let offset = superblock.ledger_page(Slot(0), 0).offset();
            let slow_ranges = vec![SlowRange { offset, bytes: VOLUME_BYTES - offset, delay_ms }];
            write_and_leave(rig, &rig.mount().await, Faults { slow_ranges, ..Faults::default() }).await;
        });
    }
}

#[test]
fn a_node_that_leaves_waits_for_a_slow_unmap() {
    on_volume(VOLUME_BYTES, async |rig| {
        let unmapping = Unmapping { period: SECOND, ..Unmapping::default() };
        let leaver = rig.mount_with(Config { unmapping, ..Config::default() }).await;
        leaver.run(async |fs| put(fs, fs.root(), "scratch", &noise(0, MIB)).await.unwrap()).await;
        leaver.run(async |fs| fs.unlink(fs.root(), b"scratch").await.unwrap()).await;
        let faults = Faults { unmap_delay_ms: 40_000, ..Faults::default() };
        rig.disk.set_faults(faults.clone());
        Trap::set("fs.unmap.before_command", Fault::Delay(Duration::ZERO)).sprung().await;
        sleep(SECOND / 10).await;
        write_and_leave(rig, &leaver, faults).await;
    });
}
