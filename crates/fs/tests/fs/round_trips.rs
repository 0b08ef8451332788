//! How many round trips to the disk a small durable write waits for, one after another.

use allmend_disk::{Faults, StrayRange};
use allmend_env::now;
use allmend_fs::{FileId, Fs, WriteAt};

use crate::rig::*;

const CALLS: u32 = 200;

/// The mean time of a durable write of `bytes` at each `place`, in round trips.
fn round_trips(bytes: usize, place: fn(u64) -> WriteAt) -> u32 {
    let mut trips = 0;
    on_volume(256 * MIB, async |rig| {
        let (node, disk) = (rig.mount().await, rig.disk.clone());
        let write = node.run(async move |fs| {
            let (disk, began) = (connect(&disk).await, now());
            for _ in 0..CALLS {
                disk.read(0, 4096).await.unwrap();
            }
            let (unit, mut expected) = (began.elapsed(), noise(1, 40_000));
            let file = put(fs, fs.root(), "log", &expected).await.unwrap();
            let (handle, began) = (fs.open(file).await.unwrap().0, now());
            for call in 0..CALLS.into() {
                let data = noise(call, bytes as u64);
                let at = fs.write(&handle, place(call), &data).await.unwrap() as usize;
                expected.splice(at..expected.len().min(at + bytes), data);
                fs.flush(&handle).await.unwrap();
            }
            (began.elapsed().div_duration_f64(unit).round() as u32, file, expected)
        });
        let (found, file, expected) = write.await;
        assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == expected);
        trips = found;
    });
    trips
}

#[test]
fn an_append_waits_for_its_data_and_its_commit() {
    assert_eq!([20, 4096].map(|bytes| round_trips(bytes, |_| WriteAt::End)), [2; 2]);
}

#[test]
fn a_record_that_is_written_again_waits_for_one_more_commit() {
    assert_eq!([20, 4096].map(|bytes| round_trips(bytes, |call| WriteAt::Offset(call % 4 * 8192))), [3; 2]);
}

async fn append(fs: &Fs, file: FileId, line: &[u8]) {
    let handle = fs.open(file).await.unwrap().0;
    fs.write(&handle, WriteAt::End, line).await.unwrap();
    fs.flush(&handle).await.unwrap();
}

#[test]
fn a_kept_last_block_misses_no_append_of_another_node() {
    on_volume(256 * MIB, async |rig| {
        let (nodes, mut expected) = ([rig.mount().await, rig.mount().await], noise(0, 5000));
        let file = nodes[0].run(async |fs| put(fs, fs.root(), "log", &noise(0, 5000)).await.unwrap()).await;
        for line in 1..30 {
            nodes[line as usize / 3 % 2].run(async move |fs| append(fs, file, &noise(line, 300)).await).await;
            expected.extend(noise(line, 300));
        }
        assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == expected);
    });
}

#[test]
fn the_next_append_makes_up_for_one_that_the_disk_has_lost() {
    on_volume(256 * MIB, async |rig| {
        let (node, mut expected) = (rig.mount().await, noise(0, 5000));
        let file = node.run(async |fs| put(fs, fs.root(), "log", &noise(0, 5000)).await.unwrap()).await;
        let offset = crate::sums::locate(rig, &expected[4096..]);
        for stray_ranges in [vec![StrayRange { offset, bytes: 4096, to: None }], Vec::new()] {
            rig.disk.set_faults(Faults { stray_ranges, ..Faults::default() });
            node.run(async move |fs| append(fs, file, b"a line\n").await).await;
            expected.extend(b"a line\n");
        }
        assert_eq!(rig.disk.counters().stray_writes, 1);
        assert!(rig.mount().await.run(async move |fs| contents(fs, file).await).await == expected);
    });
}
