//! A call's work and its memory grow no faster than its job, whatever sizes a user chooses.

use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::{now, sleep, yield_now};
use allmend_fs::{Allocate, Fs, SetAttr, SetXattr, WriteAt};

use crate::rig::*;

const BLOCK: u64 = 4096;
const RESERVE: Allocate = Allocate::Reserve { keep_size: false };

fn figure(fs: &Fs, name: &str) -> u64 {
    serde_json::to_value(fs.stats().fs).unwrap()[name].as_u64().unwrap()
}

fn delay_commands(rig: &Rig, milliseconds: u32) {
    rig.disk.set_faults(Faults { latency_us: 1000 * milliseconds, ..rig.disk.faults() });
}

#[test]
fn to_set_space_aside_in_single_blocks_takes_about_as_many_trades_as_to_write_it() {
    const BYTES: u64 = 32 * MIB;
    let plan = allmend_fs::Plan { slots: Some(2), journal_bytes: Some(64 * MIB) };
    on_planned_volume(1, plan, 512 * MIB, async |rig| {
        let ager = rig.mount().await;
        let age = ager.run(async |fs| {
            let (old, free) = (create(fs, fs.root(), "old").await.unwrap(), fs.statfs().await.unwrap());
            let blocks = free.free_blocks - 512;
            fs.allocate(&old, RESERVE, 0, blocks * BLOCK).await.unwrap();
            for block in (0..blocks).step_by(4) {
                fs.allocate(&old, Allocate::Punch, block * BLOCK, BLOCK).await.unwrap();
            }
        });
        age.await;
        rig.unmount(&ager).await;
        delay_commands(rig, 1);
        let compare = rig.mount().await.run(async |fs| {
            put(fs, fs.root(), "written", &noise(1, BYTES)).await.unwrap();
            let writing = figure(fs, "trades");
            fs.allocate(&create(fs, fs.root(), "set aside").await.unwrap(), RESERVE, 0, BYTES).await.unwrap();
            let setting_aside = figure(fs, "trades") - writing;
            assert!(setting_aside < 2 * writing, "{setting_aside} against {writing}");
        });
        compare.await;
    });
}

#[test]
fn long_attributes_are_listed_without_their_values_and_read_side_by_side() {
    const NAMES: u64 = 300;
    on_volume(256 * MIB, async |rig| {
        let (setter, lister) = (rig.mount().await, rig.mount().await);
        let value = |number| noise(number, if number % 3 == 0 { number } else { 65536 });
        let set = setter.run(async move |fs| {
            let file = put(fs, fs.root(), "scene", b"").await.unwrap();
            for number in 0..NAMES {
                let name = format!("user.{number}");
                fs.setxattr(file, name.as_bytes(), &value(number), SetXattr::Create).await.unwrap();
            }
            file
        });
        let file = set.await;
        rig.unmount(&setter).await;
        delay_commands(rig, 1);
        let list = lister.run(async move |fs| {
            let (began, reads) = (now(), fs.stats().disk.reads);
            let (mut names, mut expected) = (fs.listxattr(file).await.unwrap(), Vec::new());
            assert!(fs.stats().disk.reads - reads < 2 * NAMES, "{}", fs.stats().disk.reads - reads);
            assert!(began.elapsed() < Duration::from_millis(NAMES / 2), "{:?}", began.elapsed());
            let began = now();
            for number in 0..NAMES {
                expected.push(format!("user.{number}").into_bytes());
                assert!(fs.getxattr(file, &expected[number as usize]).await.unwrap() == value(number));
            }
            assert!(began.elapsed() < Duration::from_millis(6 * NAMES), "{:?}", began.elapsed());
            [&mut names, &mut expected].into_iter().for_each(|all| all.sort());
            assert_eq!(names, expected);
        });
        list.await;
    });
}

#[test]
fn overwrites_of_many_files_wait_for_a_slow_disk() {
    const FILES: u64 = 400;
    const BYTES: u64 = 480 << 10;
    on_volume(512 * MIB, async |rig| {
        let node = rig.mount().await;
        let make = node.run(async |fs| {
            let mut handles = Vec::new();
            for name in 0..FILES {
                let file = put(fs, fs.root(), &name.to_string(), &[1; BYTES as usize]).await.unwrap();
                handles.push(fs.open(file).await.unwrap().0);
            }
            handles
        });
        let handles = make.await;
        delay_commands(rig, 100);
        let overwrite = node.run(async move |fs| {
            let before = fs.stats().disk.written_bytes;
            for (count, handle) in (1..).zip(&handles) {
                fs.write(handle, WriteAt::Offset(0), &[2; BYTES as usize]).await.unwrap();
                let queued = (count * BYTES).saturating_sub(fs.stats().disk.written_bytes - before);
                assert!(queued < 72 * MIB, "{queued} bytes are on their way");
                sleep(Duration::from_millis(5)).await;
            }
            fs.sync().await.unwrap();
        });
        overwrite.await;
        delay_commands(rig, 0);
    });
}

#[test]
fn many_cached_runs_are_given_up_over_several_turns_and_never_read_again() {
    const RUNS: u64 = 10_000;
    const STRIDE: u64 = 4 * MIB;
    for is_short_of_memory in [false, true] {
        on_volume(256 * MIB, async |rig| {
            let node = rig.mount().await;
            let work = node.run(async move |fs| {
                let handle = create(fs, fs.root(), "sparse").await.unwrap();
                let size = |size| SetAttr { size: Some(size), ..SetAttr::default() };
                fs.setattr(handle.file(), size(RUNS * STRIDE)).await.unwrap();
                for run in (0..RUNS).rev() {
                    fs.read(&handle, run * STRIDE, 1).await.unwrap();
                }
                let (all, mut steps) = (figure(fs, "cached_bytes"), Vec::new());
                let shrink = async {
                    match is_short_of_memory {
                        true => fs.note_memory(true),
                        false => _ = fs.setattr(handle.file(), size(0)).await.unwrap(),
                    }
                };
                let left = if is_short_of_memory { all / 2 } else { 0 };
                let watch = async {
                    while figure(fs, "cached_bytes") > left && steps.len() < 10_000 {
                        steps.push(figure(fs, "cached_bytes"));
                        yield_now().await;
                    }
                };
                futures::join!(shrink, watch);
                assert!(figure(fs, "cached_bytes") <= left);
                assert!(steps.iter().any(|bytes| (left + 1..all).contains(bytes)), "{steps:?}");
                if !is_short_of_memory {
                    fs.write(&handle, WriteAt::Offset(STRIDE), b"new").await.unwrap();
                    fs.flush(&handle).await.unwrap();
                    assert_eq!(fs.read(&handle, STRIDE, 9).await.unwrap(), b"new"[..]);
                }
            });
            work.await;
        });
    }
}
