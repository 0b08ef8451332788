//! `kill -9` at every step of every change. Each happens whole or not at all.

use std::time::Duration;

use allmend_disk::Faults;

use super::full_journal::Churn;
use super::rig::{Rig, Trap, crash, setup};
use crate::common::{Setup, wait_until};

/// Longer than a change waits in memory for a commit.
const COMMIT_TIME: Duration = Duration::from_millis(500);

/// Kills a node twice at each step: frozen there, and held there while the rest of it goes on. The
/// second time, what the step had done reaches the disk, and other nodes queue for its locks.
fn kill_at_each(steps: &[&str]) {
    let rig = Rig::new(4, setup());
    for (round, step) in steps.iter().enumerate() {
        for (action, linger) in [("stop", Duration::ZERO), ("hold", COMMIT_TIME)] {
            let victim = Trap::set(&rig.living(), &format!("{step} {action} {}", round % 3)).spring();
            std::thread::sleep(linger);
            victim.crash();
            rig.recover_and_remount(&[victim]);
        }
    }
    rig.finish();
}

#[test]
fn a_create_rename_or_unlink_is_whole_or_absent() {
    kill_at_each(&[
        "fs.create.before_commit",
        "fs.create.after_commit",
        "fs.rename.before_commit",
        "fs.rename.after_commit",
        "fs.unlink.before_commit",
        "fs.unlink.after_commit",
    ]);
}

#[test]
fn no_size_covers_unwritten_blocks_or_old_contents() {
    kill_at_each(&[
        "fs.write_back.before_data",
        "fs.write_back.before_map",
        "fs.flush.before_commit",
        "fs.truncate.before_commit",
        "fs.truncate.after_commit",
    ]);
}

#[test]
fn a_commit_or_a_free_that_is_cut_short_loses_and_leaks_nothing() {
    kill_at_each(&[
        "fs.commit.before",
        "journal.commit.before_write",
        "journal.commit.after_write",
        "fs.orphan.before_commit",
        "fs.orphan.after_commit",
        "fs.quarantine.before_end",
    ]);
}

#[test]
fn a_lock_that_is_being_given_up_takes_its_changes_along() {
    kill_at_each(&[
        "locks.handoff.before_surrender",
        "fs.handoff.before_write_back",
        "journal.release.before_home",
        "journal.home.before_write",
        "journal.home.after_write",
    ]);
}

#[test]
fn a_lock_that_has_been_given_up_is_not_replayed_over() {
    kill_at_each(&[
        "journal.release.before_record",
        "journal.release.after_record",
        "fs.handoff.after_release",
        "locks.handoff.after_surrender",
        "locks.handoff.after_grant",
    ]);
}

#[test]
fn a_prepared_link_is_resolved_when_its_asker_dies() {
    kill_at_each(
        &["fs.update.before_prepare_is_durable", "fs.update.before_request", "fs.update.after_answer"]
            .repeat(2),
    );
}

#[test]
fn a_change_in_a_hot_directory_happens_once_when_its_owner_dies() {
    kill_at_each(&["fs.update.owner_before_durable", "fs.update.owner_before_answer"].repeat(3));
}

#[test]
fn a_prepared_link_is_resolved_when_its_asker_and_its_owner_die_together() {
    let rig = Rig::new(5, setup());
    for step in ["fs.update.owner_before_durable", "fs.update.owner_before_answer"].repeat(2) {
        let trap = Trap::set(&rig.living(), &format!("{step} hold"));
        let owner = trap.wait();
        // All but one die, once the others have had time to ask as well.
        let mut dead = rig.living();
        dead.remove(dead.iter().position(|life| life.index != owner.index).unwrap());
        std::thread::sleep(COMMIT_TIME);
        crash(&dead);
        trap.release();
        rig.recover_and_remount(&dead);
    }
    rig.finish();
}

#[test]
fn a_checkpoint_that_is_cut_short_loses_nothing() {
    let rig = Rig::new(3, Setup { journal_size: "4M", ..setup() });
    for step in ["begin", "before_tail", "after_tail"] {
        // The later ones find a ring that has wrapped.
        for skipped in [0, 3] {
            let (victim, survivors) = rig.victim_and_survivors();
            let churn = Churn::start(&victim, 8);
            Trap::set(std::slice::from_ref(&victim), &format!("journal.checkpoint.{step} stop {skipped}"))
                .wait();
            victim.crash();
            rig.recover_and_remount(&[victim]);
            churn.audit(&survivors[0]);
        }
    }
    rig.finish();
}

/// A failpoint lies between two writes. To die *in* one, the node goes on from it to a disk that has
/// turned slow, and is killed once the first sectors have landed.
#[test]
fn a_torn_commit_home_or_data_write_shows_nowhere() {
    /// A write of one sector cannot tear, so it may take a few.
    const TRIES_MAX: usize = 40;
    let rig = Rig::new(3, setup());
    let slow = Faults { latency_us: 1_000_000, ..Faults::default() };
    for step in ["journal.commit.before_write", "journal.home.before_write", "fs.write_back.before_data"] {
        let tear = |_| {
            let (victim, _) = rig.victim_and_survivors();
            let session = rig.session(&victim);
            Trap::set(std::slice::from_ref(&victim), &format!("{step} stop")).wait().wait_until_paused();
            rig.disk().set_faults(&slow).unwrap();
            let before = session();
            victim.resume();
            wait_until("a write to begin to land", || session().admitted > before.admitted);
            victim.crash();
            rig.disk().set_faults(&Faults::nasty()).unwrap();
            rig.recover_and_remount(&[victim]);
            session().torn_writes > before.torn_writes
        };
        assert!((0..TRIES_MAX).any(tear), "no write was torn after {step}");
    }
    rig.finish();
}
