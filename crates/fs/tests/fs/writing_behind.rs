//! Streams whose blocks start for the disk while their calls return.

use std::time::Duration;

use allmend_env::sim::Fault;
use allmend_env::{now, sleep};
use allmend_fs::{Allocate, Fs, Handle, Plan, WriteAt};

use crate::rig::*;

const LATENCY: Duration = Duration::from_millis(20);

const VOLUME_BYTES: u64 = 512 * MIB;

/// With journals whose reserves can cover a few strides on a thin disk.
fn on_roomy_volume(test: impl AsyncFnOnce(&Rig)) -> allmend_fsck::Report {
    on_planned_volume(1, Plan { slots: Some(2), journal_bytes: Some(32 * MIB) }, VOLUME_BYTES, test)
}

async fn stream(fs: &Fs, handle: &Handle, data: &[u8], call_bytes: usize) {
    for (offset, piece) in (0..).step_by(call_bytes).zip(data.chunks(call_bytes)) {
        fs.write(handle, WriteAt::Offset(offset), piece).await.unwrap();
    }
}

#[test]
fn a_stream_is_on_the_disk_by_its_close_whether_its_blocks_are_new_set_aside_or_written() {
    for (shape, call_bytes) in
        [("new", 1 << 20), ("new", 10_000), ("set aside", 300_000), ("written", 1 << 16)]
    {
        on_roomy_volume(async |rig| {
            let (writer, reader) = (rig.mount().await, rig.mount().await);
            let write = writer.run(async move |fs| {
                let handle = create(fs, fs.root(), "frame").await.unwrap();
                match shape {
                    "set aside" => fs
                        .allocate(&handle, Allocate::Reserve { keep_size: false }, 0, 3 * MIB)
                        .await
                        .unwrap(),
                    "written" => stream(fs, &handle, &noise(1, 3 * MIB), 1 << 20).await,
                    _ => {}
                }
                fs.flush(&handle).await.unwrap();
                stream(fs, &handle, &noise(2, 3 * MIB), call_bytes).await;
                sleep(5 * LATENCY).await;
                let before = fs.stats().disk.written_bytes;
                fs.flush(&handle).await.unwrap();
                let at_close = fs.stats().disk.written_bytes - before;
                assert!(at_close < MIB / 2, "{shape}: the close wrote {at_close} bytes");
                handle.file()
            });
            let file = write.await;
            assert!(reader.run(async move |fs| contents(fs, file).await).await == noise(2, 3 * MIB));
        });
    }
}

#[test]
fn a_stream_keeps_only_a_few_strides_in_memory_and_reads_the_others_from_the_disk() {
    for call_bytes in [1 << 20, 10_000] {
        on_planned_volume(
            1,
            Plan { slots: Some(2), journal_bytes: Some(256 * MIB) },
            64 << 30,
            async |rig| {
                let work = rig.mount().await.run(async move |fs| {
                    let handle = create(fs, fs.root(), "frame").await.unwrap();
                    stream(fs, &handle, &noise(1, 3 * MIB + 5), 1 << 20).await;
                    fs.flush(&handle).await.unwrap();
                    let (data, before) = (noise(2, 20 * MIB + 7), fs.stats().disk.read_bytes);
                    stream(fs, &handle, &data, call_bytes).await;
                    let blocks =
                        serde_json::to_value(fs.stats()).unwrap()["fs"]["buffered_blocks"].as_u64().unwrap();
                    assert!((1..=5 * MIB / 4096).contains(&blocks), "{blocks}");
                    assert!(fs.read(&handle, 100, data.len()).await.unwrap() == data[100..]);
                    assert!(fs.stats().disk.read_bytes - before >= 15 * MIB);
                    fs.flush(&handle).await.unwrap();
                    assert!(contents(fs, handle.file()).await == data);
                });
                work.await;
            },
        );
    }
}

#[test]
fn a_write_over_bytes_that_are_on_their_way_lands_after_them() {
    on_roomy_volume(async |rig| {
        let (writer, reader) = (rig.mount().await, rig.mount().await);
        let write = writer.run(async |fs| {
            let handle = create(fs, fs.root(), "frame").await.unwrap();
            let trap = Trap::set("fs.write_behind.before_data", Fault::Delay(LATENCY));
            stream(fs, &handle, &noise(1, 2 * MIB), 1 << 20).await;
            trap.sprung().await;
            assert!(contents(fs, handle.file()).await == noise(1, 2 * MIB));
            fs.write(&handle, WriteAt::Offset(100), b"table of offsets").await.unwrap();
            fs.flush(&handle).await.unwrap();
            sleep(2 * LATENCY).await;
            handle.file()
        });
        let (file, mut expected) = (write.await, noise(1, 2 * MIB));
        expected[100..116].copy_from_slice(b"table of offsets");
        assert!(reader.run(async move |fs| contents(fs, file).await).await == expected);
    });
}

#[test]
fn a_deleted_file_keeps_its_blocks_while_an_overwrite_is_on_its_way_to_them() {
    const DELAY: Duration = Duration::from_millis(300);
    on_roomy_volume(async |rig| {
        let calls = rig.mount().await.run(async |fs| {
            let file = put(fs, fs.root(), "frame", &noise(1, MIB)).await.unwrap();
            let (handle, _) = fs.open(file).await.unwrap();
            let (trap, start) = (Trap::set("fs.write_behind.before_data", Fault::Delay(DELAY)), now());
            stream(fs, &handle, &noise(2, MIB), 1 << 20).await;
            trap.sprung().await;
            drop(handle);
            fs.unlink(fs.root(), b"frame").await.unwrap();
            let freeing = Trap::set("fs.orphan.before_commit", Fault::Delay(Duration::ZERO));
            freeing.sprung().await;
            assert!(start.elapsed() >= DELAY);
        });
        calls.await;
    });
}

#[test]
fn a_stream_that_dies_before_its_write_back_leaves_no_block_behind() {
    let report = on_roomy_volume(async |rig| {
        let (writer, survivor) = (rig.mount().await, rig.mount().await);
        let write = writer.run(async |fs| {
            let handle = create(fs, fs.root(), "frame").await.unwrap();
            fs.flush(&handle).await.unwrap();
            stream(fs, &handle, &noise(1, 3 * MIB), 1 << 20).await;
            sleep(LATENCY).await;
            handle
        });
        let handle = write.await;
        rig.kill(&writer);
        let file = handle.file();
        assert_eq!(survivor.run(async move |fs| contents(fs, file).await.len()).await, 0);
    });
    assert!(report.is_clean());
}

#[test]
fn an_early_write_that_the_disk_refuses_fails_the_close() {
    on_roomy_volume(async |rig| {
        let node = rig.mount().await;
        let file = node.run(async |fs| put(fs, fs.root(), "frame", &noise(1, MIB)).await.unwrap()).await;
        let sector = noise(1, MIB)[..512].to_vec();
        let offset = (0..VOLUME_BYTES).step_by(4096).find(|at| rig.disk.peek(*at, 512) == sector).unwrap();
        rig.refuse_writes(offset, 512);
        rig.spoil_spares().await;
        let calls = node.run(async move |fs| {
            let (handle, _) = fs.open(file).await.unwrap();
            stream(fs, &handle, &noise(2, 2 * MIB), 1 << 20).await;
            fs.flush(&handle).await.expect_err("the sector is bad");
            assert_eq!(fs.getattr(file).await.unwrap().size, MIB);
        });
        calls.await;
    });
}

#[test]
fn a_small_pool_is_refilled_in_large_steps_during_a_stream_and_shrinks_afterwards() {
    // Each of so many slots gets a pool of 1 MiB.
    on_volume_with_slots(1, 256, 17 << 30, async |rig| {
        let write = rig.mount().await.run(async |fs| {
            let counter = |name: &str| serde_json::json!(fs.stats())["fs"][name].as_u64().unwrap();
            let (handle, before) = (create(fs, fs.root(), "frame").await.unwrap(), counter("trades"));
            stream(fs, &handle, &noise(1, 64 * MIB), 1 << 20).await;
            fs.flush(&handle).await.unwrap();
            assert!(counter("trades") - before < 20, "{} trades", counter("trades") - before);
            sleep(Duration::from_secs(3)).await;
            assert!(counter("pool_blocks") * 4096 <= 4 * MIB, "{} blocks are kept", counter("pool_blocks"));
        });
        write.await;
    });
}
