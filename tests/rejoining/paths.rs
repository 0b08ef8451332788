//! The paths that a mount shows of what another node renames during an upgrade, and renames that take turns with `--rejoin`.

use std::fs::{self, File};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

use super::rig::{Fault, Rig, mounts};
use crate::common::{Signal, path_of, wait_until};

/// Node 0 has `open` below the old name, and is reloaded. Node 1 renames while the successor is held at `step`.
fn expect_new_path(step: &str, [from, to]: [&str; 2], (open, flags): (&str, OFlags)) {
    let rig = Rig::new(&[]);
    rig.shell("cd 1; mkdir -p shot/frames; touch log");
    let mount = rig.node(0);
    let file =
        File::from(rustix::fs::open(mount.path(open), flags | OFlags::CLOEXEC, Mode::empty()).unwrap());
    mount.set_later_failpoints(&format!("{step} hold"));
    mount.signal(Signal::HUP);
    mount.wait_for_failpoint(step);
    let seen = thread::scope(|scope| {
        let mover = scope.spawn(|| fs::rename(rig.path(1, from), rig.path(1, to)).map(|()| path_of(&file)));
        let began = Instant::now();
        wait_until("its end", || mover.is_finished() || began.elapsed() > Duration::from_secs(1));
        mount.set_failpoints("");
        mover.join().unwrap().unwrap()
    });
    assert_eq!(seen, mount.path(open.replace(from, to)));
    wait_until("the upgrade", || mounts(&mount) == 2);
    drop(file);
    rig.finish();
}

#[test]
fn the_rename_of_a_directory_waits_for_the_successor() {
    expect_new_path("mount.heir.before_join", ["shot", "take"], ("shot/frames", OFlags::RDONLY));
}

#[test]
fn so_does_that_of_an_open_file() {
    expect_new_path("mount.heir.before_join", ["log", "last"], ("log", OFlags::RDONLY));
}

#[test]
fn a_successor_is_told_of_a_directory_in_which_it_is_not_yet_listed() {
    expect_new_path("fs.presence.before_pin", ["shot", "take"], ("shot", OFlags::PATH));
}

#[test]
fn nor_does_the_successor_of_a_dead_node_let_a_job_enter_one_before_it_is_listed() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir -p 0/shot/sub");
    let job = rig.job("pause(); os.chdir('shot/sub'); pause('inside'); say(os.getcwd()[-8:])");
    rig.replace_node(Fault::Kill, || rig.node(0).set_later_failpoints("fs.presence.before_pin hold"));
    rig.node(0).wait_for_failpoint("fs.presence.before_pin");
    job.go("half");
    job.wait_for_log("at inside");
    rig.shell("mv 1/shot 1/take");
    job.go("inside");
    job.expect(&["take/sub"]);
    rig.set_failpoints("");
    rig.finish();
}

#[test]
fn a_call_in_a_directory_has_the_successor_catch_up_on_those_above_it() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir -p 0/shot/sub");
    let job =
        rig.job("held = os.open('shot/sub', os.O_PATH); pause(); os.fchdir(held); say(os.getcwd()[-8:])");
    rig.replace_node(Fault::Kill, || {
        rig.node(0).set_later_failpoints("fuse.catch_up.all hold");
        rig.shell("mv 1/shot 1/take");
    });
    job.expect(&["take/sub"]);
    rig.set_failpoints("");
    rig.finish();
}

/// A path for each directory on the way would take half a million locks.
#[test]
fn a_job_that_works_very_deep_down_costs_a_successor_little() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "for _ in range(1000): os.mkdir('d'); os.chdir('d')
pause(); say(put('bottom'))",
    );
    rig.renew(Fault::Kill);
    job.expect(&["done"]);
    let locks = rig.node(0).counter("/locks/hits");
    assert!(locks < 50_000, "{locks}");
    rig.finish();
}

#[test]
fn a_newcomer_waits_for_the_successor_of_a_node_that_was_alone() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir 0/shot");
    (1..3).for_each(|other| rig.node(other).unmount());
    let (mount, step) = (rig.node(0), "mount.heir.before_join");
    let dir = File::open(mount.path("shot")).unwrap();
    mount.set_later_failpoints(&format!("{step} hold"));
    mount.signal(Signal::HUP);
    mount.wait_for_failpoint(step);
    let newcomer = rig.spawn(1, |_| {});
    wait_until("the newcomer to wait", || newcomer.log().contains("only mount to be reloaded"));
    mount.set_failpoints("");
    newcomer.wait_until_mounted();
    fs::rename(newcomer.path("shot"), newcomer.path("take")).unwrap();
    assert_eq!(path_of(&dir), mount.path("take"));
    drop(dir);
    rig.finish();
}

/// `mv` asks for `RENAME_NOREPLACE`.
#[test]
fn jobs_that_move_their_own_directories_at_once_get_no_error() {
    let rig = Rig::new(&[]);
    rig.shell("mkdir 0/{0..5}.0");
    rig.shell(
        "for job in {0..5}; do
            (cd $((job % 3)); for step in {1..20}; do ls -l . &> /dev/null || true; mv $job.$((step - 1)) $job.$step || exit; done) &
            jobs+=($!)
        done
        for job in ${jobs[@]}; do wait $job || exit; done",
    );
    assert_eq!(rig.shell("cd 1; echo *.20").trim(), "0.20 1.20 2.20 3.20 4.20 5.20");
    rig.finish();
}

#[test]
fn an_exchange_of_directories_with_subdirectories_returns_after_a_takeover() {
    for step in ["fs.rename.before_commit", "fs.rename.after_commit", "fuse.rename.made"] {
        let rig = Rig::new(&[]);
        rig.shell("mkdir -p 0/a/d/first 0/b/d/second");
        let job = rig.job(
            "import ctypes; os.stat('a/d/first'), os.stat('b/d/second'); pause()
say(ctypes.CDLL(None).renameat2(-100, b'a/d', -100, b'b/d', 2)); say(os.listdir('a/d'))",
        );
        rig.set_failpoints(&format!("{step} hold"));
        job.go("half");
        rig.node(0).wait_for_failpoint(step);
        rig.replace_node(super::rig::Fault::Kill, || {});
        job.expect(&["0", "['second']"]);
        rig.finish();
    }
}
