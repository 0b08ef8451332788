//! A crash leaves all of a hole, or none.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::sim::{self, Fault};
use allmend_env::{known_bug, sleep};
use allmend_fs::{Allocate, WriteAt};

use crate::rig::*;

const BLOCK: u64 = 4096;

/// Punches nearly all of a file that has so many `extents`, and kills its node at the `nth` time that it reaches `step`.
fn crash_in_a_punch(extents: u64, step: &'static str, nth: u32) {
    on_volume(256 * MIB, async |rig| {
        let (node, heir) = (rig.mount().await, rig.mount().await);
        let make = node.run(async move |fs| {
            let file = create(fs, fs.root(), "file").await.unwrap();
            for number in 0..extents {
                fs.write(&file, WriteAt::Offset(5 * number * BLOCK), &[1; 4 * BLOCK as usize]).await.unwrap();
            }
            fs.flush(&file).await.unwrap();
            (file.file(), contents(fs, file.file()).await)
        });
        let (file, before) = make.await;
        let (hole, mut after) = (100..before.len() - BLOCK as usize + 100, before.clone());
        after[hole.clone()].fill(0);

        let reached = Cell::new(0);
        sim::on_failpoint(move |_, name| {
            (name == step && reached.replace(reached.get() + 1) + 1 == nth)
                .then_some(Fault::Delay(Duration::from_secs(5)))
        });
        let _punch = node.run(async move |fs| {
            fs.allocate(&fs.open(file).await?.0, Allocate::Punch, 100, hole.len() as u64).await
        });
        sleep(Duration::from_secs(2)).await;
        rig.kill(&node);
        sim::on_failpoint(|_, _| None);
        let found = heir.run(async move |fs| contents(fs, file).await).await;
        assert!(found == before || found == after, "half of the hole is there");
    });
}

#[test]
fn a_hole_is_punched_whole_or_not_at_all_in_a_crash() {
    for extents in [1, 8] {
        crash_in_a_punch(extents, "fs.write_back.before_data", 1);
        (1..=2).for_each(|nth| crash_in_a_punch(extents, "fs.commit.before", nth));
    }
}

#[test]
fn a_hole_over_hundreds_of_extents_is_punched_whole_or_not_at_all_in_a_crash() {
    known_bug("bug-crash-leaves-a-punch-half-done", "half of the hole", || {
        crash_in_a_punch(500, "fs.commit.before", 2)
    });
}
