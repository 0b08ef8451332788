//! A successor gives back each advisory lock that provably nobody has missed, and no other.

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

/// What the `call` on the file of this `name` gives on `node`.
fn rival(rig: &Rig, node: usize, name: &str, call: &str) -> String {
    let job = rig.start_job(node, &format!("fd = os.open('{name}', os.O_RDWR); attempt('', lambda: {call})"));
    job.wait();
    job.log().trim_start_matches(": ").trim().into()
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
fn a_lock_that_was_counted_from_a_hidden_end_is_refused() {
    let rig = Rig::new(&[]);
    rig.put("index", "0123456789");
    let job = rig.job(
        "fd = os.open('index', os.O_RDONLY); os.read(fd, 1); pause()
import ctypes; status = (ctypes.c_uint64 * 32)()
while ctypes.CDLL(None).statx(fd, b'', 0x5000, 0x200, status) or status[5] == 10: time.sleep(0.005)
say('at call')
for _ in range(2): attempt('lock', lambda: fcntl.lockf(fd, fcntl.LOCK_SH, 1, -1, os.SEEK_END))
pause('locked')",
    );
    rig.replace_node(Fault::Kill, || job.go_until_asleep_in(&["request_wait_answer", "fuse_"]));
    job.wait_for_log("at locked");
    assert_eq!(rival(&rig, 1, "index", "fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 9)"), "EAGAIN");
    job.go("locked");
    job.expect(&["lock: ENOLCK", "lock: None"]);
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
