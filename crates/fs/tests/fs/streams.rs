//! Write-behind and read-ahead.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::{sim, sleep};
use allmend_fs::{Allocate, Config, Fs, Handle, SetAttr, Streaming, WriteAt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::rig::*;

const LATENCY: Duration = Duration::from_millis(10);

fn slow_down(rig: &Rig, latency: Duration) {
    rig.disk.set_faults(Faults { latency_us: latency.as_micros() as u32, ..Faults::default() });
}

/// Reads the file from start to end, a `step` at a time.
async fn stream_in(fs: &Fs, handle: &Handle, step: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let piece = fs.read(handle, bytes.len() as u64, step).await.unwrap()
        && !piece.is_empty()
    {
        bytes.extend_from_slice(&piece);
    }
    bytes
}

#[test]
fn streams_that_are_read_rewritten_and_cut_from_two_nodes_agree_with_a_vector() {
    for seed in 0..8 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let config = Config { streaming: Streaming::scaled_to(16 << 10), ..Config::default() };
            let nodes = [rig.mount_with(config.clone()).await, rig.mount_with(config).await];
            rig.disk.set_faults(Faults { jitter_us: 3000, ..Faults::default() });
            let file = nodes[0].run(async |fs| put(fs, fs.root(), "frame", b"").await.unwrap()).await;
            let open =
                |node: &Node| node.run(async move |fs| std::rc::Rc::new(fs.open(file).await.unwrap().0));
            let handles = [open(&nodes[0]).await, open(&nodes[1]).await];
            let (mut random, mut model) = (SmallRng::seed_from_u64(seed), Vec::new());
            let (mut written_to, mut read_to) = (0, 0);
            for step in 0..1500 {
                let who = usize::from(random.random_ratio(1, 30));
                let (node, handle) = (&nodes[who], handles[who].clone());
                let length = random.random_range(1..20_000);
                match random.random_range(0..100) {
                    0..45 => {
                        let (at, data) = (written_to, noise(step, length as u64));
                        written_to += length;
                        model.resize(model.len().max(written_to), 0);
                        model[at..written_to].copy_from_slice(&data);
                        let at = WriteAt::Offset(at as u64);
                        node.run(async move |fs| fs.write(&handle, at, &data).await.unwrap()).await;
                    }
                    45..60 => {
                        for _ in 0..random.random_range(1..8) {
                            let (at, handle) = (read_to.min(model.len()), handle.clone());
                            read_to = model.len().min(at + length);
                            let read = node.run(async move |fs| fs.read(&handle, at as u64, length).await);
                            assert!(read.await.unwrap() == model[at..read_to], "at step {step}");
                        }
                    }
                    60..65 => written_to = random.random_range(0..=model.len()),
                    65..72 => read_to = written_to.saturating_sub(random.random_range(0..200_000)),
                    72..74 => {
                        model.truncate(random.random_range(0..=model.len()));
                        let size = SetAttr { size: Some(model.len() as u64), ..SetAttr::default() };
                        node.run(async move |fs| fs.setattr(file, size).await.unwrap()).await;
                    }
                    74..76 => {
                        let (how, at) = (Allocate::Reserve { keep_size: true }, written_to as u64);
                        node.run(async move |fs| fs.allocate(&handle, how, at, 100_000).await.unwrap()).await;
                    }
                    _ => {}
                }
            }
            assert!(nodes[1].run(async move |fs| contents(fs, file).await).await == model);
        });
    }
}

#[test]
fn a_stream_waits_for_the_disk_far_less_often_than_it_calls() {
    on_volume(1 << 40, async |rig| {
        let (node, frame) = (rig.mount().await, noise(1, 64 * MIB));
        slow_down(rig, LATENCY);
        let calls = node.run(async move |fs| {
            put(fs, fs.root(), "to open the windows", &frame).await.unwrap();
            let began = sim::elapsed();
            let file = put(fs, fs.root(), "frame", &frame).await.unwrap();
            let (written, handle) = (sim::elapsed(), fs.open(file).await.unwrap().0);
            assert!(stream_in(fs, &handle, MIB as usize).await == frame);
            (written - began, sim::elapsed() - written)
        });
        let (writing, reading) = calls.await;
        assert!(writing < 24 * LATENCY && reading < 24 * LATENCY, "{writing:?} and {reading:?}");
    });
}

#[test]
fn writers_that_outrun_the_disk_are_held_to_the_bound_on_memory() {
    const WRITERS: u64 = 12;
    on_volume(1 << 40, async |rig| {
        let node = rig.mount().await;
        slow_down(rig, 10 * LATENCY);
        let write = |number: u64| {
            node.run(async move |fs| put(fs, fs.root(), &number.to_string(), &noise(number, 24 * MIB)).await)
        };
        let (writers, mut most_bytes) = ((0..WRITERS).map(write).collect::<Vec<_>>(), 0);
        while !writers.iter().all(allmend_env::Task::is_finished) {
            let stats = node.run(async |fs| fs.stats()).await;
            most_bytes = most_bytes
                .max(serde_json::to_value(stats).unwrap()["fs"]["buffered_blocks"].as_u64().unwrap() * 4096);
            sleep(LATENCY).await;
        }
        let bound = Streaming::default().node_bytes_max;
        assert!((bound / 2..=bound).contains(&most_bytes), "{most_bytes}");
    });
}

#[test]
fn a_deleted_stream_is_not_freed_while_its_writes_are_in_flight() {
    const HELD: Duration = Duration::from_millis(300);
    on_volume(256 * MIB, async |rig| {
        let (node, disk) = (rig.mount().await, rig.disk.clone());
        let calls = node.run(async move |fs| {
            // One of these is written and closed just before the sweep looks at it.
            for pause in (0..12).map(|step| step * HELD / 3) {
                let old = put(fs, fs.root(), "old", &noise(1, 8 * MIB)).await.unwrap();
                let handle = fs.open(old).await.unwrap().0;
                fs.unlink(fs.root(), b"old").await.unwrap();
                sleep(pause).await;
                let began = sim::elapsed();
                disk.set_faults(Faults { latency_us: HELD.as_micros() as u32, ..Faults::default() });
                fs.write(&handle, WriteAt::Offset(0), &noise(2, 5 * MIB)).await.unwrap();
                sleep(LATENCY).await;
                disk.set_faults(Faults::default());
                drop(handle);
                while fs.getattr(old).await.is_ok() {
                    sleep(LATENCY).await;
                }
                assert!(sim::elapsed() - began >= HELD, "its blocks could have gone to another file");
            }
        });
        calls.await;
    });
}

#[test]
fn a_reader_sees_what_any_node_has_written_where_it_had_read_ahead() {
    on_volume(256 * MIB, async |rig| {
        let nodes = [rig.mount().await, rig.mount().await];
        let file =
            nodes[0].run(async |fs| put(fs, fs.root(), "frame", &noise(0, 8 * MIB)).await.unwrap()).await;
        for (seed, writer) in (1..).zip(&nodes) {
            let begin = nodes[0].run(async move |fs| {
                let handle = fs.open(file).await.unwrap().0;
                for offset in [0, MIB] {
                    fs.read(&handle, offset, MIB as usize).await.unwrap();
                }
                sleep(LATENCY).await;
                handle
            });
            let handle = begin.await;
            let overwrite = writer.run(async move |fs| {
                let handle = fs.open(file).await.unwrap().0;
                fs.write(&handle, WriteAt::Offset(2 * MIB), &noise(seed, MIB)).await.unwrap();
                fs.flush(&handle).await.unwrap();
            });
            overwrite.await;
            let read = nodes[0].run(async move |fs| fs.read(&handle, 2 * MIB, MIB as usize).await.unwrap());
            assert!(read.await == noise(seed, MIB));
        }
    });
}
