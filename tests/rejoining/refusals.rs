//! A change that is refused puts its job at no risk, and no refusal rests on a change that can be lost.

use std::thread::sleep;
use std::time::Duration;

use super::rig::{Fault, Job, NO_COMMITS, Rig};

const REMOVER: &str = "os.chdir('own'); os.stat('d'); pause(); say('at call')
attempt('rmdir', lambda: os.rmdir('d')); pause('end'); attempt('job', lambda: put('done'))";

/// Kills a node that has had the time to refuse the call of `job`.
fn kill_after_call(rig: &Rig, job: &Job) {
    job.go("half");
    job.wait_for_log("at call");
    sleep(Duration::from_millis(200));
    rig.replace_node(Fault::Kill, || {});
    job.go("end");
}

#[test]
fn a_refused_job_is_not_barred_for_a_strangers_lost_change() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir -p 0/own/d/sub 0/other");
    let stranger = rig.job("os.chdir('other'); pause(); os.mkdir('sub')");
    let job = rig.job(REMOVER);
    rig.set_failpoints(NO_COMMITS);
    stranger.go("half");
    rig.node(0).wait_for_failpoint("journal.commit.before_write");
    kill_after_call(&rig, &job);
    job.expect(&["rmdir: ENOTEMPTY", "job: done"]);
    stranger.expect(&[]);
    rig.finish();
}

#[test]
fn no_job_goes_on_that_was_refused_for_a_lost_name() {
    let rig = Rig::new(&["--confirm-within", "1h"]);
    rig.shell("mkdir -p 0/own/d");
    let maker = rig.job(
        "put('first'); os.chdir('own/d'); pause(); os.open('new', os.O_WRONLY | os.O_CREAT); pause('made')",
    );
    let job = rig.job(REMOVER);
    rig.set_failpoints(NO_COMMITS);
    maker.go("half");
    // It may have to wait for a commit that gives it space.
    sleep(Duration::from_millis(200));
    kill_after_call(&rig, &job);
    job.wait();
    maker.go("made");
    maker.wait();
    let (log, is_lost) = (job.log(), !rig.path(1, "own/d/new").exists());
    assert!(!(is_lost && log.contains("ENOTEMPTY") && log.contains("job: done")), "{log}");
    rig.finish();
}

#[test]
fn a_job_goes_on_whose_lookup_has_given_up_on_a_file_that_a_stranger_was_changing() {
    let rig = Rig::new(&[]);
    rig.shell("printf old > 1/scene; ln 1/scene 1/other");
    let stranger = rig.job("fd = os.open('other', os.O_RDONLY); pause(); os.fchmod(fd, 0o600)");
    let job = rig.job("os.stat('.'); pause(); say('at call'); say(get('scene')); pause('end')");
    rig.set_failpoints(NO_COMMITS);
    stranger.go("half");
    rig.node(0).wait_for_failpoint("journal.commit.before_write");
    kill_after_call(&rig, &job);
    job.expect(&["old"]);
    assert!(job.wait().success() && stranger.wait().success());
    rig.finish();
}

#[test]
fn a_job_goes_on_that_has_walked_past_a_strangers_lost_name() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir 0/shot; printf old > 0/shot/scene");
    let stranger = rig.job("pause(); os.mkdir('shot/frames')");
    let job = rig.job(
        "get('shot/scene'); pause(); say('at call'); os.stat('shot'); say(get('shot/scene')); pause('end')",
    );
    rig.set_failpoints(NO_COMMITS);
    stranger.go("half");
    rig.node(0).wait_for_failpoint("journal.commit.before_write");
    kill_after_call(&rig, &job);
    job.expect(&["old"]);
    assert!(job.wait().success() && stranger.wait().success());
    rig.finish();
}

#[test]
fn nor_is_one_whose_copy_has_been_left_to_the_kernel() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir 0/own 0/other; printf ab > 0/own/file");
    let stranger = rig.job("os.chdir('other'); pause(); os.mkdir('sub')");
    let job = rig.job(
        "fd = os.open('own/file', os.O_RDWR); pause()
say('at call'); attempt('copy', lambda: os.copy_file_range(fd, fd, 1, 0, 1)); pause('end')",
    );
    rig.set_failpoints(NO_COMMITS);
    stranger.go("half");
    rig.node(0).wait_for_failpoint("journal.commit.before_write");
    kill_after_call(&rig, &job);
    job.expect(&["copy: 1"]);
    assert!(job.wait().success());
    stranger.expect(&[]);
    rig.finish();
}
