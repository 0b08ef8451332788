//! A successor has just the descriptors and the locks that the kernel's programs have.

use rustix::process::{Pid, kill_process};

use super::rig::{Fault, Rig, mounts, node_of};
use crate::common::network::disk_path;
use crate::common::{Signal, wait_until};

/// Waits until nothing is open on node 0, and then has it replaced once more, without the `file`.
fn expect_nothing_left(rig: Rig) {
    wait_until("every release", || rig.node(0).counter("/fuse/open") == 0);
    rig.shell("rm 0/file");
    rig.upgrade();
    rig.finish();
}

/// Kills `process`, and waits until it has closed its files. It is not reaped.
pub fn kill_unreaped(process: u32) {
    kill_process(Pid::from_raw(process as i32).unwrap(), Signal::KILL).unwrap();
    let status = || std::fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    wait_until("its end", || status().contains("(zombie)"));
}

/// Kills node 0, and keeps its successor from the disk while `meanwhile` runs.
pub fn without_a_node(rig: &Rig, meanwhile: impl FnOnce()) {
    let (mount, path) = (rig.node(0), [disk_path(0)]);
    let first = node_of(&mount);
    rig.end_node(Fault::Kill, || rig.cut(&[(&path, &path)]));
    wait_until("a successor", || node_of(&mount) != first);
    meanwhile();
    rig.cut(&[]);
    wait_until("the takeover", || mounts(&mount) == 2);
}

const OPENER: &str = "os.stat('file'); pause(); say(get('file'))";

#[test]
fn an_open_that_was_recorded_and_not_answered_is_made_once() {
    for is_killed in [false, true] {
        let rig = Rig::new(&[]);
        rig.put("file", "bytes");
        let job = rig.job(OPENER);
        rig.set_failpoints("fuse.open.recorded hold");
        job.go("half");
        rig.node(0).wait_for_failpoint("fuse.open.recorded");
        if is_killed {
            without_a_node(&rig, || kill_unreaped(job.pid()));
        } else {
            rig.renew(Fault::Kill);
            job.expect(&["bytes"]);
        }
        expect_nothing_left(rig);
    }
}

#[test]
fn a_job_that_is_killed_while_there_is_no_node_leaves_no_file_open() {
    let rig = Rig::new(&[]);
    rig.put("file", "bytes");
    let job = rig.job("os.open('file', os.O_RDONLY); pause()");
    // It is let go only when the other's release has waited for as long.
    let later = rig.job("pause(); say('at call'); os.statvfs('.')");
    without_a_node(&rig, || {
        kill_unreaped(job.pid());
        later.go_until_asleep_in(&["request_wait", "fuse"]);
        kill_unreaped(later.pid());
    });
    expect_nothing_left(rig);
}

#[test]
fn the_lock_of_a_process_that_is_killed_during_an_upgrade_ends() {
    for (old, new) in [("fuse.handover.bequeathed", ""), ("", "mount.heir.before_join")] {
        let rig = Rig::new(&[]);
        rig.put("file", "bytes");
        let pool = rig.job(
            "fd = os.open('file', os.O_WRONLY); fcntl.lockf(fd, fcntl.LOCK_EX, 1, 1)
worker = child(lambda: (fcntl.lockf(fd, fcntl.LOCK_EX, 1, 0), pause('locked')))
pause(); os.kill(worker, 9); ending(worker); pause('reaped')",
        );
        pool.wait_for_log("at locked");
        let hold = |name: &str| if name.is_empty() { String::new() } else { format!("{name} hold") };
        let mount = rig.node(0);
        mount.set_failpoints(&hold(old));
        mount.set_later_failpoints(&hold(new));
        mount.signal(Signal::HUP);
        mount.wait_for_failpoint(&[old, new].concat());
        pool.go("half");
        pool.wait_for_log("at reaped");
        mount.set_failpoints("");
        wait_until("the upgrade", || mounts(&mount) == 2);
        let rival = "fd = os.open('file', os.O_WRONLY)
for at in 0, 1: attempt(at, lambda: fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, at))";
        rig.start_job(1, rival).expect(&["0: None", "1: EAGAIN"]);
        pool.go("reaped");
        pool.expect(&[]);
        rig.finish();
    }
}

#[test]
fn a_signal_ends_a_wait_for_a_lock_though_it_came_before_the_call_was_admitted() {
    let rig = Rig::new(&[]);
    rig.put("file", "bytes");
    let take = "fcntl.flock(fd, fcntl.LOCK_EX)";
    let holder = rig.job(&format!("fd = os.open('file', os.O_RDONLY); {take}; pause()"));
    let waiter = rig.job(&format!("fd = os.open('file', os.O_RDONLY); pause(); {take}"));
    rig.set_failpoints("fuse.lock.admitted hold");
    waiter.go("half");
    rig.node(0).wait_for_failpoint("fuse.lock.admitted");
    let interrupts = rig.node(0).counter("/fuse/calls/interrupt");
    waiter.signal(Signal::KILL);
    wait_until("the signal", || rig.node(0).counter("/fuse/calls/interrupt") > interrupts);
    rig.set_failpoints("");
    assert!(!waiter.wait().success());
    holder.expect(&[]);
    rig.finish();
}

#[test]
fn on_the_oldest_kernel_too_a_killed_job_ends_while_there_is_no_node() {
    let rig = Rig::new(&["--oldest-kernel"]);
    rig.put("file", "bytes");
    let job = rig.job("os.open('file', os.O_RDONLY); pause()");
    without_a_node(&rig, || kill_unreaped(job.pid()));
    expect_nothing_left(rig);
}

#[test]
fn on_the_oldest_kernel_no_kill_fails_a_read() {
    let rig = Rig::new(&["--oldest-kernel"]);
    rig.put("file", "bytes");
    let read = "fd = os.open('file', os.O_RDONLY); say('at half')
while not os.path.exists(f'{GO}.half'): assert all(os.pread(fd, 9, 0) == b'bytes' for _ in range(99))
say('done')";
    let jobs = [read; 3].map(|script| rig.job(script));
    (0..8).for_each(|_| rig.renew(Fault::Kill));
    jobs.iter().for_each(|job| job.expect(&["done"]));
    rig.finish();
}

#[test]
fn a_takeover_leaves_none_of_its_own_closes_waiting() {
    let rig = Rig::new(&[]);
    rig.shell("cd 1; for name in $(seq 300); do echo > $name; done");
    let job = rig.job("files = [open(name) for name in os.listdir()]; pause(); say(len(set(map(lambda it: it.read(), files))))");
    let device = rustix::fs::stat(rig.path(0, "")).unwrap().st_dev;
    let connection = rustix::fs::major(device) << 20 | rustix::fs::minor(device);
    rig.end_node(Fault::Kill, || rig.node(0).set_later_failpoints("fuse.takeover.renewed hold"));
    rig.node(0).wait_for_failpoint("fuse.takeover.renewed");
    let waiting =
        rig.shell(&format!("unshare -m sh -c 'mount -t fusectl none /mnt; cat /mnt/{connection}/waiting'"));
    // The kernel searches these for each reply.
    assert!(waiting.trim().parse::<u32>().unwrap() < 200, "{waiting} requests are waiting");
    rig.set_failpoints("");
    job.expect(&["1"]);
    rig.finish();
}

#[test]
fn a_successor_serves_before_it_has_lowered_every_size() {
    let rig = Rig::new(&[]);
    rig.shell("cd 1; for name in $(seq 640); do echo long > $name; done");
    let job = rig.job(
        "files = [os.open(name, os.O_RDONLY) for name in os.listdir()]; pause()
say({(os.read(fd, 9), os.lseek(fd, 0, os.SEEK_END), os.fstat(fd).st_size) for fd in files})",
    );
    rig.replace_node(Fault::Kill, || {
        rig.shell("cd 1; for name in $(seq 640); do echo > $name; done");
        rig.node(0).set_later_failpoints("fuse.own_stat.begin hold");
    });
    let log = rig.node(0).log();
    assert!(log.rsplit_once(allmend_rig::MOUNTED).unwrap().0.matches("fuse.own_stat.begin").count() < 640);
    rig.set_failpoints("");
    job.expect(&["{(b'\\n', 1, 1)}"]);
    rig.finish();
}
