//! A successor takes back the names that its predecessor has let the kernel trust.

use super::descriptors::{kill_unreaped, without_a_node};
use super::rig::{Fault, Job, Rig};
use crate::common::{keeps_absences, wait_until};

#[test]
fn no_trusted_name_or_absence_outlives_its_node() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Upgrade] {
        let rig = Rig::new(&[]);
        rig.shell("mkdir -p 1/top/{dir,kept}; touch 1/top/file");
        let look = || ["dir", "file", "new", "kept"].map(|name| rig.path(0, "top").join(name).exists());
        wait_until("the names to be trusted", || {
            look();
            let before = rig.node(0).counter("/fuse/calls/lookup");
            look() == [true, true, false, true]
                && rig.node(0).counter("/fuse/calls/lookup") == before + u64::from(!keeps_absences())
        });
        rig.renew(fault);
        rig.shell("cd 1/top; mv dir file kept; touch new");
        assert_eq!(look(), [false, false, true, true], "{fault:?}");
        rig.finish();
    }
}

#[test]
fn a_socket_and_a_fifo_can_be_reached_by_all_their_names_after_an_upgrade() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "import socket; server = socket.socket(socket.AF_UNIX); server.bind('socket'); server.listen(9)
os.mkfifo('fifo'); os.open('fifo', os.O_RDONLY | os.O_NONBLOCK); os.link('socket', 'socket2'); os.link('fifo', 'fifo2'); pause()
for end in '', '2': attempt('reach', lambda: socket.socket(socket.AF_UNIX).connect('socket' + end) or os.close(os.open('fifo' + end, os.O_WRONLY | os.O_NONBLOCK)))",
    );
    rig.upgrade();
    job.expect(&["reach: None"; 2]);
    rig.finish();
}

#[test]
fn a_directory_can_be_renamed_after_two_kills_in_one_rename() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir -p 1/x/shot 1/y");
    let job = rig.job("pause(); attempt('there', lambda: os.rename('x/shot', 'y/shot'))");
    let mount = rig.node(0);
    rig.set_failpoints("fs.move.before_announcing hold");
    job.go("half");
    mount.wait_for_failpoint("fs.move.before_announcing");
    rig.replace_node(Fault::Kill, || mount.set_later_failpoints("fuse.follow.begin hold"));
    job.expect(&["there: None"]);
    rig.renew(Fault::Kill);
    wait_until("the rename", || std::fs::rename(rig.path(0, "y/shot"), rig.path(0, "x/shot")).is_ok());
    rig.finish();
}

/// Kills node 0 in a job's rename of its own working directory, once the tables have the new name.
fn kill_in_a_move(rig: &Rig, then: &str, meanwhile: impl FnOnce()) -> Job {
    rig.shell("cd 1; mkdir -p x/shot y z; for dir in x y z; do printf $dir > $dir/which; done");
    let job = rig.job(&format!(
        "os.chdir('x/shot'); pause(); attempt('rename', lambda: os.rename(ROOT + 'x/shot', ROOT + 'y/shot')); {then}"
    ));
    rig.set_failpoints("fs.move.before_announcing hold");
    job.go("half");
    rig.node(0).wait_for_failpoint("fs.move.before_announcing");
    rig.replace_node(Fault::Kill, meanwhile);
    job
}

#[test]
fn a_directory_whose_rename_a_successor_has_finished_follows_later_moves() {
    let rig = Rig::new(&[]);
    let job = kill_in_a_move(&rig, "pause('moved'); say(get('../which'))", || {});
    job.wait_for_log("at moved");
    rig.shell("mv 1/y/shot 1/z");
    job.go("moved");
    job.expect(&["rename: None", "z"]);
    rig.finish();
}

#[test]
fn one_whose_rename_stays_in_doubt_does_not_lead_to_its_old_parent() {
    let rig = Rig::new(&[]);
    let job = kill_in_a_move(&rig, "say(get('../which'))", || {
        rig.shell("cd 1; touch x y y/shot");
        rig.node(0).set_later_failpoints("fuse.follow.begin sleep:100");
    });
    job.wait();
    assert!(job.log().ends_with("\ny\n"), "{}", job.log());
    rig.finish();
}

#[test]
fn nor_does_one_whose_mover_is_killed_while_there_is_no_node() {
    let rig = Rig::new(&[]);
    rig.shell("cd 1; mkdir -p x/shot y; for dir in x y; do printf $dir > $dir/which; done");
    let job = rig.job("os.chdir('x/shot'); pause(); say(get('../which'))");
    let mover = rig.job("pause(); os.rename('x/shot', 'y/shot')");
    rig.set_failpoints("fs.move.before_announcing hold");
    mover.go("half");
    rig.node(0).wait_for_failpoint("fs.move.before_announcing");
    without_a_node(&rig, || kill_unreaped(mover.pid()));
    job.expect(&["y"]);
    rig.finish();
}

#[test]
fn an_open_directory_has_its_new_path_when_the_successor_serves() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir -p 1/old/shot/frames/left 1/new");
    let job = rig.job(
        "fd = os.open('old/shot/frames/left', os.O_DIRECTORY); pause(); say('at call')
os.fstatvfs(fd); os.fchdir(fd); say(os.getcwd().removeprefix(ROOT))",
    );
    rig.replace_node(Fault::Kill, || {
        rig.shell("mv 1/old/shot 1/new");
        job.go_until_asleep_in(&["request_wait_answer", "fuse_"]);
    });
    job.expect(&["new/shot/frames/left"]);
    rig.finish();
}
