//! Free space goes back to a thin disk, and never once it has been reused.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use allmend_disk::Faults;
use allmend_env::sim::{self, Fault};
use allmend_env::sleep;
use allmend_fs::{Allocate, Config, Fs, Unmapping};

use crate::rig::*;

const SECOND: Duration = Duration::from_secs(1);

/// How many files are written. Every fourth is kept.
const FILES: u64 = 240;

fn unmapping(period: Duration, bytes_per_second: u64) -> Config {
    Config { unmapping: Unmapping { period, bytes_per_second }, ..Config::default() }
}

/// From one block to half a mebibyte.
fn data(number: u64) -> Vec<u8> {
    noise(number, 4096 << (number / 4 % 8))
}

/// Writes the files, which also takes the journal once round its ring, and deletes most.
async fn churn(fs: &Fs) {
    for number in 0..FILES {
        put(fs, fs.root(), &number.to_string(), &data(number)).await.unwrap();
    }
    for _ in 0..1200 {
        put(fs, fs.root(), "note", &noise(0, 3000)).await.unwrap();
        fs.unlink(fs.root(), b"note").await.unwrap();
    }
    for number in (0..FILES).filter(|number| number % 4 != 0) {
        fs.unlink(fs.root(), number.to_string().as_bytes()).await.unwrap();
    }
    fs.sync().await.unwrap();
}

async fn check_kept(fs: &Fs) {
    for number in (0..FILES).step_by(4) {
        let file = find(fs, fs.root(), &number.to_string()).await.unwrap();
        assert!(contents(fs, file).await == data(number), "file {number}");
    }
}

async fn expect_shrunk(rig: &Rig) {
    let in_use: u64 = (0..FILES).step_by(4).map(|number| data(number).len() as u64 + 4096).sum();
    let deadline = sim::elapsed() + 60 * SECOND;
    while rig.disk.mapped_bytes() > in_use + in_use / 10 {
        assert!(sim::elapsed() < deadline, "{} bytes hold {in_use}", rig.disk.mapped_bytes());
        sleep(SECOND / 10).await;
    }
}

#[test]
fn the_disk_shrinks_to_what_is_in_use_whichever_step_a_node_dies_at() {
    let steps = ["fs.unmap.before_command", "fs.unmap.after_command", "fs.unmap.before_commit"];
    let deaths = steps.into_iter().flat_map(|step| [0, 3].map(|passes| (step, passes)));
    for (step, passes) in deaths.chain([("fs.give_back.before_commit", 1), ("fs.unmap.after_command", 25)]) {
        on_volume(256 * MIB, async |rig| {
            let config = unmapping(SECOND, 1 << 30);
            let (writer, heir) = (rig.mount_with(config.clone()).await, rig.mount_with(config).await);
            let (left, is_done) = (Rc::new(Cell::new(passes)), Rc::new(Cell::new(false)));
            let (victim, to_pass, may_die) = (writer.host, left.clone(), is_done.clone());
            sim::on_failpoint(move |host, name| {
                let counts = host == victim && name == step && may_die.get();
                (counts && to_pass.replace(to_pass.get() - 1) == 0).then_some(Fault::PowerOff)
            });
            writer.run(churn).await;
            is_done.set(true);
            sleep(5 * SECOND).await;
            assert!(left.get() < 0, "{step} was not passed {passes} times");
            rig.kill(&writer);
            expect_shrunk(rig).await;
            heir.run(check_kept).await;
        });
    }
}

#[test]
fn the_disk_shrinks_at_the_given_rate_and_is_then_left_alone() {
    on_volume(256 * MIB, async |rig| {
        let config = unmapping(SECOND, 16 * MIB);
        let nodes = [rig.mount_with(config.clone()).await, rig.mount_with(config).await];
        nodes[1].run(churn).await;
        let (began, before) = (sim::elapsed(), rig.disk.counters().unmapped_bytes);
        expect_shrunk(rig).await;
        let unmapped = rig.disk.counters().unmapped_bytes - before;
        // The last commands, which may cover a group, have not been paid for yet.
        assert!(
            unmapped <= 16 * MIB * (sim::elapsed() - began).as_millis() as u64 / 1000 + 20 * MIB,
            "{unmapped}"
        );

        sleep(30 * SECOND).await;
        let settled = rig.disk.counters().unmapped_bytes;
        sleep(10 * SECOND).await;
        assert_eq!(rig.disk.counters().unmapped_bytes, settled);
        nodes[0].run(check_kept).await;
    });
}

#[test]
fn what_the_last_node_left_mapped_is_given_back_by_the_next() {
    on_volume(256 * MIB, async |rig| {
        let first = rig.mount_with(unmapping(SECOND, 0)).await;
        first.run(churn).await;
        sleep(5 * SECOND).await;
        assert!(rig.disk.mapped_bytes() > 30 * MIB && rig.disk.counters().unmapped_bytes == 0);
        rig.unmount(&first).await;
        let next = rig.mount_with(unmapping(SECOND, 1 << 30)).await;
        expect_shrunk(rig).await;
        next.run(check_kept).await;
    });
}

/// Three nodes keep filling a nearly full volume while every UNMAP is slow, and one of them fails with one in flight.
#[test]
fn an_unmap_that_lands_late_hits_nothing_that_was_reused() {
    for seed in 0..4 {
        on_seeded_volume(seed, 256 * MIB, async |rig| {
            let faults = Faults { unmap_delay_ms: 300, late_writes_ms: 2000, ..Faults::default() };
            rig.disk.set_faults(faults);
            let config = unmapping(SECOND / 50, 1 << 40);
            let victim = rig.mount_with(config.clone()).await;
            let ballast = async |fs: &Fs| {
                let file = create(fs, fs.root(), "ballast").await.unwrap();
                fs.allocate(&file, Allocate::Reserve { keep_size: false }, 0, 195 * MIB).await.unwrap();
            };
            victim.run(ballast).await;
            victim.run(async |fs| fill_and_check(fs, 0, 1).await).await;
            let trap = Trap::set("fs.unmap.before_command", Fault::Delay(Duration::ZERO));
            trap.sprung().await;
            sleep(SECOND / 10).await;
            if seed % 2 == 0 {
                victim.host.power_off()
            } else {
                victim.host.pause()
            }

            let nodes = [rig.mount_with(config.clone()).await, rig.mount_with(config).await];
            let work = [1, 2]
                .map(|number| nodes[number - 1].run(async move |fs| fill_and_check(fs, number, 6).await));
            futures::future::join_all(work).await;
            rig.kill(&victim);
        });
    }
}

async fn fill_and_check(fs: &Fs, node: usize, rounds: u64) {
    for round in 0..rounds {
        let (name, data) = (|file| format!("{node}.{file}"), |file| noise(round * 100 + file, MIB / 2));
        let mut files = Vec::new();
        for file in 0..24 {
            files.push(put(fs, fs.root(), &name(file), &data(file)).await.unwrap());
            sleep(SECOND / 50).await;
        }
        sleep(SECOND / 2).await;
        for (file, id) in (0..).zip(files) {
            assert!(contents(fs, id).await == data(file), "file {}", name(file));
            fs.unlink(fs.root(), name(file).as_bytes()).await.unwrap();
        }
        fs.sync().await.unwrap();
        sleep(SECOND / 10 * round as u32).await;
    }
}
