//! The turn of renames holds up no leave and no upgrade, and is not kept for a job that has been killed.

use std::fs::{self, File};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::thread;

use rustix::process::kill_process;

use super::rig::{Fault, Job, Rig, mounts, node_of};
use crate::common::{Node, Signal, wait_until};

const SECOND_TRY: &str = "fuse.turn.second_try";

/// Has every rename take the turn that node 2 might have to follow.
fn refuse_pledges(rig: &Rig) {
    rig.node(2).set_failpoints("fs.pledge.giving skip");
}

/// Has a job on node 0 move `old/second` while node 1 has the turn. That keeps it until `meanwhile` returns,
/// which begins when the job's second try does.
fn behind_the_turn(rig: &Rig, meanwhile: impl FnOnce(&Job)) -> Job {
    rig.shell("cd 2; mkdir -p old/first new; [[ -e old/second ]] || mkdir old/second");
    rig.set_failpoints(&format!("{SECOND_TRY} sleep:1"));
    refuse_pledges(rig);
    rig.node(1).set_failpoints("fuse.rename.made hold");
    let job = rig.job("pause(); attempt('rename', lambda: os.rename('old/second', 'old/moved'))");
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(rig.path(1, "old/first"), rig.path(1, "new/first")).unwrap());
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            rig.node(1).wait_for_failpoint("fuse.rename.made");
            job.go("half");
            rig.node(0).wait_for_failpoint(SECOND_TRY);
            meanwhile(&job);
        }));
        rig.node(1).set_failpoints("");
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
    });
    job
}

/// Leaves node 0 with a reservation that no timer ends. Its second try has found a file under the new name, and so has sent no `RENAME`.
fn leave_reservation(rig: &Rig) {
    rig.shell("cd 2; mkdir -p old/dir new; touch old/file");
    refuse_pledges(rig);
    let (node, _file) = (rig.node(0), File::open(rig.path(0, "old/file")).unwrap());
    node.set_failpoints("fuse.rename.begin hold");
    let job = rig.start_job(0, "attempt('rename', lambda: os.rename('old/dir', 'new/mine'))");
    node.wait_for_failpoint("fuse.rename.begin");
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(rig.path(1, "old/file"), rig.path(1, "new/mine")).unwrap());
        wait_until("the winner to wait", || node.counter("/fuse/moves_awaited") > 0);
        node.set_failpoints("fuse.turn.reserved hold");
    });
    job.expect(&["rename: ENOTDIR"]);
    node.wait_for_failpoint("fuse.turn.reserved");
}

#[test]
fn a_killed_second_try_stops_waiting_for_the_turn() {
    let rig = Rig::new(&[]);
    behind_the_turn(&rig, |job| {
        job.kill();
        wait_until("its call to end", || rig.node(0).counter("/fuse/unanswered") == 0);
    });
    assert_eq!(rig.shell("ls 1/old"), "second\n");
    rig.finish();
}

#[test]
fn a_second_try_that_waits_for_the_turn_does_not_keep_its_node_from_leaving() {
    let rig = Rig::new(&[]);
    behind_the_turn(&rig, |_| rig.node(0).leave()).expect(&["rename: ENOTCONN"]);
    assert_eq!(rig.shell("ls 1/old"), "second\n");
    rig.finish();
}

#[test]
fn a_node_leaves_though_it_has_reserved_the_turn() {
    let rig = Rig::new(&[]);
    leave_reservation(&rig);
    rig.node(0).leave();
    rig.shell("cd 1; mv old/dir new/dir");
    rig.finish();
}

#[test]
fn a_node_hands_over_though_it_has_reserved_the_turn() {
    let rig = Rig::new(&[]);
    leave_reservation(&rig);
    let old = rig.node(0);
    rig.upgrade();
    assert!(!old.log().contains("slow to leave"), "{}", old.log());
    rig.shell("cd 1; mv old/dir new/dir");
    rig.finish();
}

/// A successor that took it for a first try would send it back, and the job would hear that.
fn expect_second_try_to_outlive(end_node: impl FnOnce(&Node)) {
    let rig = Rig::new(&[]);
    let job = behind_the_turn(&rig, |job| {
        end_node(&rig.node(0));
        wait_until("the successor", || mounts(&rig.node(0)) == 2);
        let tries = || rig.node(0).log().matches(&format!("failpoint {SECOND_TRY}\n")).count();
        wait_until("the successor to take it up", || tries() > 1 || job.exit_status().is_some());
    });
    job.expect(&["rename: None"]);
    assert_eq!(rig.shell("ls 1/old"), "moved\n");
    rig.finish();
}

#[test]
fn a_second_try_that_waits_for_the_turn_outlives_an_upgrade() {
    expect_second_try_to_outlive(|mount| mount.signal(Signal::HUP));
}

#[test]
fn a_second_try_that_waits_for_the_turn_outlives_its_node() {
    expect_second_try_to_outlive(|mount| kill_process(node_of(mount), Signal::KILL).unwrap());
}

/// The tables have the new names already, so they cannot say which inodes the kernel keeps locked for the call. A notification
/// would wait for those.
#[test]
fn a_rename_of_a_directory_with_a_subdirectory_returns_after_a_takeover() {
    const STEP: &str = "fuse.rename.made";
    for (flags, other) in [(libc::RENAME_EXCHANGE, "b/d/y"), (0, "b")] {
        let rig = Rig::new(&[]);
        rig.shell(&format!("cd 0; mkdir -p a/d/x {other} c"));
        let job = rig.job(&format!(
            "import ctypes; pause(); os.stat('a/d/x'); os.stat('{other}')
say(ctypes.CDLL(None).renameat2(-100, b'a/d', -100, b'b/d', {flags})); os.chdir('b/d/x'); pause('moved'); say(os.getcwd()[-5:])"
        ));
        rig.set_failpoints(&format!("{STEP} hold"));
        job.go("half");
        rig.node(0).wait_for_failpoint(STEP);
        rig.replace_node(Fault::Kill, || {});
        job.wait_for_log("at moved");
        rig.shell("mv 1/b/d 1/c");
        job.go("moved");
        job.expect(&["0", "c/d/x"]);
        rig.finish();
    }
}
