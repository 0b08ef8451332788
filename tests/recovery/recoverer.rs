//! The recoverer dies, or is paused and resumes, at each step. Orphans and frees are not leaked or repeated.
//!
//! The node that it recovers holds unlinked files. A leak would keep the count of files up, and `fsck`
//! finds any block that was freed twice.

use std::sync::Arc;
use std::time::Duration;

use super::rig::{Life, Rig, Trap, setup};
use crate::common::Setup;

const FENCING: [&str; 5] = [
    "locks.takeover.after_seal",
    "cluster.recover.before_fence",
    "cluster.fence.before_record",
    "cluster.recover.before_lock",
    "cluster.recover.before_replay",
];

const REPLAYING: [&str; 5] = [
    "journal.replay.after_read",
    "journal.replay.before_write",
    "journal.replay.after_write",
    "journal.replay.before_close",
    "journal.replay.after_close",
];

const ENDING: [&str; 4] = [
    "cluster.recover.after_replay",
    "cluster.recover.before_expire",
    "cluster.recover.before_free",
    "cluster.recover.before_dismiss",
];

/// The skip counts put the fault in the middle of the work, when part of it is done.
const ADOPTING: [(&str, usize); 6] = [
    ("fs.adopt.before_commit", 0),
    ("fs.adopt.before_commit", 1),
    ("fs.adopt.after_commit", 1),
    ("fs.orphan.before_commit", 10),
    ("fs.orphan.after_commit", 10),
    ("fs.quarantine.before_end", 1),
];

/// More than one transaction adopts.
const ORPHANS: usize = 45;

/// Longer than a lease, and well short of a fence.
pub const SHORT_PAUSE: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
enum Fate {
    Killed,
    /// Paused until it has been fenced, and its work done by another.
    Fenced,
    PausedBriefly,
}

fn rig() -> Rig {
    // Without checkpoints there is always something to replay.
    Rig::new(4, Setup { journal_size: "64M", mount_options: vec!["--put-off-checkpoints"], ..setup() })
}

/// Deals with a recoverer that is frozen at some step of the recovery of `victim`.
fn deal(rig: &Rig, victim: Arc<Life>, recoverer: Arc<Life>, fate: Fate) {
    match fate {
        Fate::Killed => recoverer.crash(),
        Fate::Fenced => {
            recoverer.doom();
            rig.await_recovery(&victim);
            rig.await_recovery(&recoverer);
            // What it was about to write is out of date by now.
            rig.work(10);
            recoverer.expect_fenced();
        }
        Fate::PausedBriefly => {
            std::thread::sleep(SHORT_PAUSE);
            recoverer.clear_failpoints();
            return rig.recover_and_remount(&[victim]);
        }
    }
    rig.recover_and_remount(&[victim, recoverer]);
}

fn strike_recoverer(steps: &[&str], fate: Fate) {
    let rig = rig();
    for step in steps {
        let (victim, survivors) = rig.victim_and_survivors();
        let _orphans = victim.hold_orphans(5, 20_000);
        let trap = Trap::set(&survivors, &format!("{step} stop"));
        victim.crash();
        deal(&rig, victim, trap.spring(), fate);
    }
    rig.finish();
}

fn strike_adopter(fate: Fate) {
    let rig = rig();
    for (step, skipped) in ADOPTING {
        let (victim, survivors) = rig.victim_and_survivors();
        let _orphans = victim.hold_orphans(ORPHANS, 20_000);
        let trap = Trap::set(&survivors, "fs.adopt.before_commit hold");
        victim.crash();
        let adopter = trap.spring();
        let adopter = Trap::set(&[adopter], &format!("{step} stop {skipped}")).wait();
        deal(&rig, victim, adopter, fate);
    }
    rig.finish();
}

#[test]
fn a_recoverer_may_die_while_it_fences() {
    strike_recoverer(&FENCING, Fate::Killed);
}

#[test]
fn a_recoverer_may_die_while_it_replays() {
    strike_recoverer(&REPLAYING, Fate::Killed);
}

#[test]
fn a_recoverer_may_die_while_it_frees_the_slot() {
    strike_recoverer(&ENDING, Fate::Killed);
}

#[test]
fn a_recoverer_that_wakes_late_in_its_fence_changes_nothing() {
    strike_recoverer(&FENCING, Fate::Fenced);
}

#[test]
fn a_recoverer_that_wakes_late_in_its_replay_changes_nothing() {
    strike_recoverer(&REPLAYING, Fate::Fenced);
}

#[test]
fn a_recoverer_that_wakes_late_to_free_the_slot_changes_nothing() {
    strike_recoverer(&ENDING, Fate::Fenced);
}

#[test]
fn a_recoverer_that_is_paused_briefly_at_any_step_stays() {
    strike_recoverer(&[&FENCING[..], &REPLAYING, &ENDING].concat(), Fate::PausedBriefly);
}

#[test]
fn orphans_are_freed_once_when_their_adopter_dies() {
    strike_adopter(Fate::Killed);
}

#[test]
fn orphans_are_freed_once_when_their_adopter_wakes_fenced() {
    strike_adopter(Fate::Fenced);
}

#[test]
fn orphans_are_freed_once_when_their_adopter_is_paused_briefly() {
    strike_adopter(Fate::PausedBriefly);
}

#[test]
fn the_recoverer_of_a_recoverer_may_die_too() {
    let rig = Rig::new(5, setup());
    let (victim, survivors) = rig.victim_and_survivors();
    let _orphans = victim.hold_orphans(5, 20_000);
    let trap = Trap::set(&survivors, "journal.replay.before_close stop");
    victim.crash();
    let first = trap.spring();
    first.doom();
    let trap = Trap::set(&rig.living(), "cluster.recover.before_takeover stop");
    first.crash();
    let second = trap.spring();
    second.crash();
    rig.recover_and_remount(&[victim, first, second]);
    rig.finish();
}
