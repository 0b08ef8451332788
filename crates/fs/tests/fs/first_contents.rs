//! A small file's data goes to the disk beside the commit that maps it, and either may be lost without the other.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::Fault;
use allmend_env::{now, sleep};
use allmend_fs::{FileId, Fs, WriteAt};

use crate::rig::*;

const BYTES: u64 = 10_000;
const LATENCY: Duration = Duration::from_millis(10);

async fn frame(fs: &Fs) -> FileId {
    find(fs, fs.root(), "frame").await.unwrap()
}

async fn overwrite(fs: &Fs, data: &[u8]) {
    let (handle, _) = fs.open(frame(fs).await).await.unwrap();
    fs.write(&handle, WriteAt::Offset(0), data).await.unwrap();
    fs.flush(&handle).await.unwrap();
}

#[test]
fn a_close_waits_for_one_disk_write() {
    on_volume(256 * MIB, async |rig| {
        let node = rig.mount().await;
        node.run(async |fs| put(fs, fs.root(), "first", &noise(0, BYTES)).await.unwrap()).await;
        rig.disk.set_faults(Faults { latency_us: LATENCY.as_micros() as u32, ..rig.disk.faults() });
        let write = node.run(async |fs| {
            let start = now();
            for number in 0..20 {
                put(fs, fs.root(), &number.to_string(), &noise(number, BYTES)).await.unwrap();
            }
            start.elapsed() / 20
        });
        let each = write.await;
        assert!((LATENCY..LATENCY * 3 / 2).contains(&each), "{each:?}");
    });
}

#[test]
fn a_file_whose_data_never_followed_its_commit_is_empty_on_every_node_until_it_is_written() {
    on_volume(256 * MIB, async |rig| {
        let (writer, readers) = (rig.mount().await, [rig.mount().await, rig.mount().await]);
        let trap = Trap::set("fs.write_back.before_data", Fault::Delay(Duration::from_secs(60)));
        drop(writer.run(async |fs| put(fs, fs.root(), "frame", &noise(1, BYTES)).await));
        trap.sprung().await;
        sleep(Duration::from_millis(100)).await;
        rig.kill(&writer);
        for reader in &readers {
            assert_eq!(reader.run(async |fs| contents(fs, frame(fs).await).await).await, b"");
        }
        assert!(allmend_env::sim::reached_counts().contains_key("unconfirmed contents were torn"));
        readers[0].run(async |fs| overwrite(fs, b"short").await).await;
        rig.kill(&readers[0]);
        assert_eq!(readers[1].run(async |fs| contents(fs, frame(fs).await).await).await, b"short");
    });
}

/// The overwrite lands, and its node dies before any further commit. That must not pass for a torn first write.
#[test]
fn a_closed_file_outlives_an_overwrite_that_a_crash_cuts_short() {
    for first_writer_dies in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let (mut writer, reader) = (rig.mount().await, rig.mount().await);
            writer.run(async |fs| put(fs, fs.root(), "frame", &noise(1, BYTES)).await.unwrap()).await;
            if first_writer_dies {
                rig.kill(&writer);
                writer = rig.mount().await;
            }
            let trap = Trap::set("fs.write_back.before_map", Fault::Kill);
            drop(writer.run(async |fs| overwrite(fs, &noise(2, BYTES)).await));
            trap.sprung().await;
            rig.kill(&writer);
            assert!(reader.run(async |fs| contents(fs, frame(fs).await).await).await == noise(2, BYTES));
        });
    }
}

/// The verdict is reached on one node, and the inode travels with the lock to the one that overwrites.
#[test]
fn a_verdict_that_was_never_committed_does_not_pass_for_one_that_was() {
    on_volume(256 * MIB, async |rig| {
        let [first, holder, second, reader] =
            [rig.mount().await, rig.mount().await, rig.mount().await, rig.mount().await];
        first.run(async |fs| put(fs, fs.root(), "frame", &noise(1, BYTES)).await.unwrap()).await;
        rig.kill(&first);
        let size = holder.run(async |fs| fs.getattr_to_modify(frame(fs).await).await.unwrap().size);
        assert_eq!(size.await, BYTES);
        assert!(allmend_env::sim::reached_counts().contains_key("unconfirmed contents had landed"));
        let trap = Trap::set("fs.write_back.before_map", Fault::Kill);
        drop(second.run(async |fs| overwrite(fs, &noise(2, BYTES)).await));
        trap.sprung().await;
        rig.kill(&second);
        assert!(reader.run(async |fs| contents(fs, frame(fs).await).await).await == noise(2, BYTES));
    });
}

#[test]
fn data_that_the_disk_refuses_fails_its_close_and_stops_nothing() {
    on_volume(256 * MIB, async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let data = noise(1, BYTES);
        writer.run(async |fs| put(fs, fs.root(), "before", &noise(1, BYTES)).await.unwrap()).await;
        let before = (0..256 * MIB).step_by(4096).find(|at| rig.disk.peek(*at, 512) == data[..512]).unwrap();
        rig.refuse_writes(before + BYTES.next_multiple_of(4096), 4096);
        rig.spoil_spares().await;
        let write = writer.run(async |fs| {
            let handle = create(fs, fs.root(), "frame").await.unwrap();
            fs.write(&handle, WriteAt::End, &noise(2, BYTES)).await.unwrap();
            fs.flush(&handle).await.expect_err("its first block is bad");
        });
        write.await;
        assert_eq!(reader.run(async |fs| contents(fs, frame(fs).await).await).await, b"");
    });
}
