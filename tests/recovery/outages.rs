//! The disk stalls or crashes, alone or with every node.

use std::time::Duration;

use super::rig::{Rig, Trap, crash, setup, slots, whole_farm};
use crate::common::{Setup, Signal, in_parallel};

const STALL: Duration = Duration::from_secs(60);

#[test]
fn a_disk_that_stalls_for_a_minute_costs_only_time() {
    let mut rig = Rig::new(4, setup());
    rig.outage = STALL;
    let changes = || rig.living().iter().map(|life| life.worker.changes()).sum::<u64>();
    rig.disk().stall(2 * STALL).unwrap();
    let before = changes();
    std::thread::sleep(STALL);
    assert!(changes() <= before + 4, "changes were confirmed without the disk");
    rig.disk().stall(Duration::ZERO).unwrap();
    rig.work(50);
    assert_eq!(rig.disk().report().unwrap().total.preempted, 0);
    rig.finish();
}

#[test]
fn a_disk_that_is_killed_and_restarted_costs_only_time() {
    let rig = Rig::new(4, setup());
    let steps = ["journal.commit.before_write", "journal.home.before_write", "fs.write_back.before_data"];
    // The last outage is longer than any that a node would be forgiven.
    for (step, down_ms) in steps.into_iter().zip([0, 1_000, 8_000]) {
        let trap = Trap::set(&rig.living(), &format!("{step} sleep:0"));
        trap.wait();
        rig.farm.disk().kill();
        std::thread::sleep(Duration::from_millis(down_ms));
        rig.farm.start_disk();
        trap.release();
        rig.work(50);
    }
    rig.finish();
}

#[test]
fn a_replay_outlives_a_crash_of_the_disk() {
    let rig = Rig::new(4, Setup { mount_options: vec!["--put-off-checkpoints"], ..setup() });
    for step in ["cluster.fence.before_record", "journal.replay.after_read", "journal.replay.after_write"] {
        let (victim, survivors) = rig.victim_and_survivors();
        let _orphans = victim.hold_orphans(5, 20_000);
        let trap = Trap::set(&survivors, &format!("{step} hold"));
        victim.crash();
        trap.wait();
        rig.farm.disk().kill();
        rig.farm.start_disk();
        trap.release();
        rig.recover_and_remount(&[victim]);
    }
    rig.finish();
}

#[test]
fn after_a_total_crash_the_first_mount_recovers_every_slot() {
    let nodes = whole_farm();
    let rig = Rig::new(nodes, Setup { slots: nodes as u16 + 1, ..setup() });
    // First one of the dead comes back, and then a stranger.
    for first in [0, nodes] {
        let dead = rig.living();
        let _orphans = dead[1].hold_orphans(5, 20_000);
        rig.work(5);
        dead.iter().for_each(|life| life.doom());
        rig.farm.disk().signal(Signal::KILL);
        crash(&dead);
        rig.farm.disk().wait();

        rig.farm.start_disk();
        let pioneer = rig.mount(first);
        rig.await_recoveries(&dead);
        assert_eq!(slots(&rig.status()).filter(|slot| slot["state"] != "free").count(), 1);
        for life in &dead {
            life.worker.stop().unwrap_err();
            life.worker.book.audit(pioneer.root());
        }
        in_parallel(nodes - 1, |index| rig.mount(index + 1));
    }
    rig.work(5);
    rig.finish();
}
