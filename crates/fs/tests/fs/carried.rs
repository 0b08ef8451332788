//! A small file's data, which rides in the commit that maps it.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::Fault;
use allmend_env::{now, sleep};
use allmend_format::FileId;
use allmend_fs::{Fs, WriteAt};

use crate::rig::*;

const SMALL: u64 = 20_000;
const LATENCY: Duration = Duration::from_millis(10);

async fn overwrite(fs: &Fs, file: FileId, data: &[u8]) {
    let (handle, _) = fs.open(file).await.unwrap();
    fs.write(&handle, WriteAt::Offset(0), data).await.unwrap();
    fs.flush(&handle).await.unwrap();
}

/// What a new node finds in `name` once `writer` has died.
async fn after_death(rig: &Rig, writer: &Node, name: &'static str) -> Vec<u8> {
    rig.kill(writer);
    let read = async move |fs: &Fs| contents(fs, find(fs, fs.root(), name).await.unwrap()).await;
    rig.mount().await.run(read).await
}

#[test]
fn closing_a_small_file_waits_for_one_write_and_a_larger_one_for_two() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        node.run(async |fs| put(fs, fs.root(), "first", &noise(0, SMALL)).await.unwrap()).await;
        rig.disk.set_faults(Faults { latency_us: LATENCY.as_micros() as u32, ..rig.disk.faults() });
        for (bytes, writes) in [(3_000, 1), (4_000, 1), (28 << 10, 1), (29 << 10, 2)] {
            let close = node.run(async move |fs| {
                let handle = create(fs, fs.root(), &bytes.to_string()).await.unwrap();
                fs.write(&handle, WriteAt::End, &noise(1, bytes)).await.unwrap();
                let start = now();
                fs.flush(&handle).await.unwrap();
                now() - start
            });
            assert_eq!(close.await.div_duration_f64(LATENCY) as u32, writes, "{bytes} bytes");
        }
    });
}

#[test]
fn a_replay_writes_data_that_never_reached_its_place() {
    // A checkpoint comes due during the longer wait, and must not drop the record.
    for stalled in [Duration::from_millis(100), Duration::from_secs(5)] {
        on_volume(256 * MIB, async |rig| {
            let writer = rig.mount().await;
            let trap = Trap::set("fs.write_back.before_data", Fault::Delay(Duration::from_secs(60)));
            let _put = writer.run(async |fs| put(fs, fs.root(), "note", &noise(1, SMALL)).await);
            trap.sprung().await;
            sleep(stalled).await;
            assert!(after_death(rig, &writer, "note").await == noise(1, SMALL));
        });
    }
}

#[test]
fn a_replay_does_not_undo_an_overwrite_in_place() {
    on_volume(256 * MIB, async |rig| {
        let writer = rig.mount().await;
        let file = writer.run(async |fs| put(fs, fs.root(), "note", &noise(1, SMALL)).await.unwrap()).await;
        // The overwrite lands, and its own commit does not.
        let trap = Trap::set("fs.write_back.before_map", Fault::Kill);
        let _overwrite = writer.run(async move |fs| overwrite(fs, file, &noise(2, SMALL)).await);
        trap.sprung().await;
        assert!(after_death(rig, &writer, "note").await == noise(2, SMALL));
    });
}

#[test]
fn a_replay_does_not_undo_what_another_node_wrote_since() {
    on_volume(256 * MIB, async |rig| {
        let (first, second) = (rig.mount().await, rig.mount().await);
        let file = first.run(async |fs| put(fs, fs.root(), "note", &noise(1, SMALL)).await.unwrap()).await;
        second.run(async move |fs| overwrite(fs, file, &noise(2, SMALL)).await).await;
        rig.kill(&first);
        sleep(Duration::from_secs(20)).await;
        assert!(after_death(rig, &second, "note").await == noise(2, SMALL));
    });
}

#[test]
fn data_that_the_disk_refuses_leaves_an_empty_file_and_a_working_node() {
    on_volume(256 * MIB, async |rig| {
        let writer = rig.mount().await;
        let old = noise(1, SMALL);
        let sector = old[..512].to_vec();
        writer.run(async move |fs| put(fs, fs.root(), "first", &old).await.unwrap()).await;
        let offset = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == sector).unwrap();
        let handle = writer.run(async |fs| create(fs, fs.root(), "note").await.unwrap()).await;
        rig.refuse_writes(offset + SMALL.next_multiple_of(4096), 16 * 4096);
        rig.spoil_spares().await;
        let calls = writer.run(async move |fs| {
            fs.write(&handle, WriteAt::End, &noise(2, SMALL)).await.unwrap();
            fs.flush(&handle).await.expect_err("the sectors are bad");
            assert!(contents(fs, handle.file()).await.is_empty());
        });
        calls.await;
        // The replay must not try again, or it would never end.
        assert!(after_death(rig, &writer, "note").await.is_empty());
    });
}
