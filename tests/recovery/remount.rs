//! Recovery racing remount, in every order. The generation rises once, and nobody waits on a slot lock.
//!
//! A survivor that waited on one could not unmount, since it first ends the recoveries that it has taken on.
//! So every test here also proves by its ending that none did.

use super::rig::{Life, Rig, Trap, setup};
use crate::common::Setup;

/// Where a survivor is still without the slot lock.
const BEFORE_THE_LOCK: [&str; 2] = ["cluster.recover.before_fence", "cluster.recover.before_lock"];

#[track_caller]
fn expect_succession(rig: &Rig, dead: &Life, heir: &Life, recoverer: &Life) {
    assert_eq!((heir.slot, heir.generation), (dead.slot, dead.generation + 1));
    let slot = &rig.status()["slots"][dead.slot];
    assert_eq!(slot["generation"], heir.generation);
    assert_eq!(slot["last_recovery"]["generation"], dead.generation);
    assert_eq!(slot["last_recovery"]["recoverer"], format!("node{}", recoverer.index));
}

#[test]
fn an_owner_that_is_back_before_the_survivor_starts_recovers_itself() {
    let rig = Rig::new(4, setup());
    for step in BEFORE_THE_LOCK {
        let (victim, survivors) = rig.victim_and_survivors();
        let trap = Trap::set(&survivors, &format!("{step} hold"));
        victim.crash();
        trap.wait();
        let heir = rig.mount(victim.index);
        rig.await_recovery(&victim);
        // The survivor goes on only when the journal is in use again.
        rig.work(10);
        trap.release();
        rig.work(10);
        expect_succession(&rig, &victim, &heir, &heir);
        rig.audit(&victim);
    }
    rig.finish();
}

#[test]
fn an_owner_that_is_back_during_the_replay_leaves_it_to_the_survivor() {
    let rig = Rig::new(4, setup());
    for step in
        ["cluster.recover.before_replay", "journal.replay.before_close", "cluster.recover.before_free"]
    {
        let (victim, survivors) = rig.victim_and_survivors();
        let trap = Trap::set(&survivors, &format!("{step} hold"));
        victim.crash();
        let recoverer = trap.wait();
        let name = format!("node{}", victim.index);
        let heir = rig.farm.spawn_as(victim.index, &name, "cluster.recover.before_lock sleep:0", |_| {});
        heir.wait_for_failpoint("cluster.recover.before_lock");
        trap.release();
        let heir = rig.admit(victim.index, heir);
        rig.await_recovery(&victim);
        expect_succession(&rig, &victim, &heir, &recoverer);
        rig.work(3);
        rig.audit(&victim);
    }
    rig.finish();
}

#[test]
fn an_owner_does_not_wait_for_ever_on_a_slow_replay() {
    let rig = Rig::new(4, setup());
    let (victim, survivors) = rig.victim_and_survivors();
    let trap = Trap::set(&survivors, "journal.replay.before_close hold");
    victim.crash();
    trap.wait();
    let heir = rig.mount(victim.index);
    assert_ne!(heir.slot, victim.slot);
    assert_eq!(rig.status()["slots"][victim.slot]["state"], "recovering");
    trap.release();
    rig.await_recovery(&victim);
    rig.work(3);
    rig.finish();
}

#[test]
fn an_owner_that_is_back_after_the_replay_finds_its_slot_free() {
    let rig = Rig::new(4, setup());
    // The second time, the dead node is still in the view.
    for action in ["sleep:0", "hold"] {
        let (victim, survivors) = rig.victim_and_survivors();
        let trap = Trap::set(&survivors, &format!("cluster.recover.before_dismiss {action}"));
        victim.crash();
        let recoverer = trap.wait();
        let heir = rig.mount(victim.index);
        rig.await_recovery(&victim);
        rig.work(3);
        trap.release();
        rig.work(3);
        expect_succession(&rig, &victim, &heir, &recoverer);
        rig.audit(&victim);
    }
    rig.finish();
}

#[test]
fn a_survivor_that_slept_through_two_deaths_recovers_only_the_second() {
    let rig = Rig::new(4, setup());
    for step in BEFORE_THE_LOCK {
        let (first, survivors) = rig.victim_and_survivors();
        let trap = Trap::set(&survivors, &format!("{step} hold"));
        first.crash();
        trap.wait();
        let second = rig.mount(first.index);
        rig.work(10);
        second.crash();
        trap.release();
        rig.await_recovery(&second);
        assert_eq!(rig.status()["slots"][first.slot]["generation"], first.generation + 2);
        rig.audit(&first);
        rig.recover_and_remount(&[second]);
    }
    rig.finish();
}

/// The owner comes back ahead of the survivors, and dies again at each of `steps`.
fn die_again_at_each(steps: &[&str], has_a_slot_by_then: bool) {
    let rig = Rig::new(4, Setup { mount_options: vec!["--put-off-checkpoints"], ..setup() });
    for step in steps {
        let (victim, survivors) = rig.victim_and_survivors();
        let _orphans = victim.hold_orphans(3, 50_000);
        let trap = Trap::set(&survivors, "cluster.recover.before_fence hold");
        victim.crash();
        let name = format!("node{}", victim.index);
        let heir = rig.farm.spawn_as(victim.index, &name, &format!("{step} kill"), |_| {});
        heir.wait_for_failpoint(step);
        heir.wait();
        if has_a_slot_by_then {
            rig.count_tenant();
        }
        trap.release();
        rig.recover_and_remount(&[victim]);
    }
    rig.finish();
}

#[test]
fn an_owner_may_die_again_while_it_recovers_itself() {
    let steps = [
        "cluster.join.after_register",
        "cluster.fence.before_record",
        "cluster.recover.before_replay",
        "journal.replay.after_write",
        "cluster.recover.before_free",
        "cluster.recover.before_dismiss",
        "cluster.join.after_recovery",
    ];
    die_again_at_each(&steps, false);
}

#[test]
fn an_owner_may_die_again_while_it_moves_back_in() {
    let steps = [
        "cluster.join.after_claim",
        "cluster.join.before_view",
        "cluster.join.after_view",
        "journal.open.before_head",
        "journal.open.after_head",
    ];
    die_again_at_each(&steps, true);
}
