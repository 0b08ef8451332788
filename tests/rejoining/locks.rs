//! A dead node's advisory locks are kept for its successor. One that is late gives back each that provably nobody has missed, and no other.

use super::rig::{FAULTS, Fault, Job, Rig, mounts, node_of};
use crate::common::{Farm, Setup, wait_until};

const SHARED: &str = "fcntl.flock(fd, fcntl.LOCK_SH)";
const EXCLUSIVE: &str = "fcntl.flock(fd, fcntl.LOCK_EX)";

/// Leaves a write lock on the bytes 0 to 9 and 20 to 29.
const SPLIT: &str = "fcntl.lockf(fd, fcntl.LOCK_EX, 30); fcntl.lockf(fd, fcntl.LOCK_UN, 10, 10)";

fn holder(rig: &Rig, name: &str, lock: &str) -> Job {
    rig.job(&format!(
        "fd = os.open('{name}', os.O_RDWR | os.O_CREAT); {lock}; pause(); attempt('job', lambda: put('{name}'))"
    ))
}

fn start_rival(rig: &Rig, node: usize, name: &str, call: &str) -> Job {
    rig.start_job(node, &format!("fd = os.open('{name}', os.O_RDWR); attempt('', lambda: {call})"))
}

/// What the `call` on the file of this `name` gives on `node`.
fn rival(rig: &Rig, node: usize, name: &str, call: &str) -> String {
    let job = start_rival(rig, node, name, call);
    job.wait();
    job.log().trim_start_matches(": ").trim().into()
}

#[test]
fn rivals_wait_for_the_successor_which_keeps_its_locks_and_other_readers_go_on() {
    let rig = Rig::new(&[]);
    let locks = [("cache", SHARED), ("queue", EXCLUSIVE), ("table", SPLIT), ("index", SPLIT)];
    let jobs = locks.map(|(name, lock)| holder(&rig, name, lock));
    [1, 2].iter().for_each(|node| rig.node(*node).set_failpoints("cluster.retention.before_end hold"));
    let calls = [
        ("queue", "fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)", ": EAGAIN"),
        ("table", "os.lockf(fd, os.F_TEST, 0)", ": EACCES"),
        ("index", "fcntl.lockf(fd, fcntl.LOCK_EX, 1, 15)", ": None"),
    ];
    let waits = || rig.node(1).log().matches("waits for the successor").count();
    for fault in FAULTS {
        let (before, mut rivals) = (waits(), Vec::new());
        rig.replace_node(fault, || {
            rivals.extend(calls.map(|(name, call, _)| start_rival(&rig, 1, name, call)));
            wait_until("the rivals to wait", || waits() >= before + calls.len());
            assert_eq!(rival(&rig, 1, "cache", SHARED), "None");
        });
        rivals.iter().zip(calls).for_each(|(rival, (.., answer))| rival.expect(&[answer]));
    }
    jobs.iter().for_each(|job| job.expect(&["job: done"]));
    [1, 2].iter().for_each(|node| rig.node(*node).clear_failpoints());
    rig.finish();
}

#[test]
fn locks_that_nobody_has_missed_are_held_again_as_they_were() {
    let rig = Rig::new(&[]);
    let jobs = [("cache", SHARED), ("table", SPLIT)].map(|(name, lock)| holder(&rig, name, lock));
    let byte = |at| format!("fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, {at})");
    for fault in FAULTS {
        rig.replace_node(fault, || {
            for (name, call) in [("cache", SHARED), ("table", EXCLUSIVE), ("table", &byte(15))] {
                assert_eq!(rival(&rig, 1, name, call), "None");
            }
        });
        for node in [0, 1] {
            assert_eq!(
                rival(&rig, node, "cache", "fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)"),
                "EAGAIN"
            );
            assert_eq!(
                [9, 10, 20].map(|at| rival(&rig, node, "table", &byte(at))),
                ["EAGAIN", "None", "EAGAIN"]
            );
        }
    }
    rig.upgrade();
    rig.renew(Fault::Kill);
    jobs.iter().for_each(|job| job.expect(&["job: done"]));
    assert_eq!(rival(&rig, 1, "table", &byte(0)), "None");
    rig.finish();
}

#[test]
fn a_lock_is_lost_that_another_has_taken_and_released_or_has_found_free() {
    let rig = Rig::new(&[]);
    rig.shell("flock 1/earlier true");
    let kept = holder(&rig, "earlier", EXCLUSIVE);
    let cases = [
        ("read", SHARED, EXCLUSIVE),
        ("written", EXCLUSIVE, SHARED),
        ("part", SPLIT, "fcntl.lockf(fd, fcntl.LOCK_SH, 1, 29)"),
        ("tested", SPLIT, "os.lockf(fd, os.F_TEST, 0)"),
    ];
    let losers = cases.map(|(name, lock, _)| holder(&rig, name, lock));
    rig.replace_node(Fault::Kill, || {
        cases.iter().for_each(|(name, _, call)| assert_eq!(rival(&rig, 1, name, call), "None"));
    });
    losers.iter().for_each(|job| job.expect_killed(&[]));
    kept.expect(&["job: done"]);
    rig.finish();
}

#[test]
fn so_it_is_if_the_only_node_that_knew_of_that_has_gone() {
    let rig = Rig::new(&[]);
    let job = holder(&rig, "lock", EXCLUSIVE);
    rig.replace_node(Fault::Kill, || {
        rig.shell("flock 2/lock true");
        rig.node(2).leave();
    });
    job.expect_killed(&[]);
    rig.finish();
}

#[test]
fn two_nodes_that_die_together_both_get_their_locks_back() {
    let rig = Rig(Farm::with(4, Setup { mount_options: vec!["--rejoin"], ..Setup::default() }));
    let script = format!("fd = os.open('cache', os.O_CREAT); {SHARED}; pause(); say(put('done'))");
    let jobs = [0, 1].map(|node| rig.start_job(node, &script));
    jobs.iter().for_each(|job| _ = job.wait_for_log("at half"));
    let [first, second] = [0, 1].map(|node| node_of(&rig.node(node)).as_raw_nonzero());
    rig.shell(&format!("kill -9 {first} {second}"));
    wait_until("the successors", || [0, 1].iter().all(|node| mounts(&rig.node(*node)) == 2));
    jobs.iter().for_each(|job| job.expect(&["done"]));
    rig.finish();
}

#[test]
fn so_does_a_node_that_is_alone() {
    let rig = Rig(Farm::with(1, Setup { mount_options: vec!["--rejoin"], ..Setup::default() }));
    let job = holder(&rig, "lock", EXCLUSIVE);
    rig.shell(&format!("kill -9 {}", node_of(&rig.node(0)).as_raw_nonzero()));
    job.expect(&["job: done"]);
    rig.finish();
}

#[test]
fn a_lock_from_the_end_that_waits_for_a_successor_is_in_its_place() {
    let rig = Rig::new(&[]);
    rig.put("index", "0123456789");
    let job = rig.job(
        "fd = os.open('index', os.O_RDONLY); pause(); say('at call')
attempt('lock', lambda: fcntl.lockf(fd, fcntl.LOCK_SH, 1, -1, os.SEEK_END)); pause('locked')",
    );
    rig.replace_node(Fault::Kill, || {
        rig.shell("printf 0 1<> 1/index");
        job.go_until_asleep_in(&["request_wait_answer", "fuse_"]);
    });
    job.wait_for_log("at locked");
    assert_eq!(rival(&rig, 1, "index", "fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 9)"), "EAGAIN");
    job.go("locked");
    job.expect(&["lock: None"]);
    rig.finish();
}

#[test]
fn a_kill_in_an_upgrade_leaves_nothing_with_the_trustees() {
    let rig = Rig::new(&[]);
    let job = holder(&rig, "lock", EXCLUSIVE);
    rig.set_failpoints("fuse.handover.entrusted hold");
    rig.node(0).signal(crate::common::Signal::HUP);
    rig.node(0).wait_for_failpoint("fuse.handover.entrusted");
    rig.renew(Fault::Kill);
    job.expect(&["job: done"]);
    rig.shell("flock -w 15 1/lock true");
    rig.finish();
}
