//! `..` and `getcwd` in a directory that another node has moved. A descriptor has a dentry just as a working directory has.

mod common;

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use allmend_env::known_bug;
use common::{Farm, in_parallel, wait_until};
use rustix::fs::{self as sys, AtFlags, CWD, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

fn path_of(open: &File) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd())).unwrap()
}

fn parent_of(open: &File) -> u64 {
    sys::statat(open, "..", AtFlags::empty()).unwrap().st_ino
}

fn enter(farm: &Farm, path: &str) -> File {
    File::open(farm.path(1, path)).unwrap()
}

/// Has node 0 make a `change`, after which `dir` must be at `path` on node 1: at once, unless the machine was too slow.
#[track_caller]
fn expect_move(farm: &Farm, dir: &File, path: &str, change: impl FnOnce()) {
    let unconfirmed = || farm.node(0).counter("/fuse/moves_unconfirmed");
    let (before, path) = (unconfirmed(), farm.path(1, path));
    change();
    if unconfirmed() > before {
        wait_until("the kernel to follow", || path_of(dir) == path);
    }
    assert_eq!(path_of(dir), path);
    assert_eq!(parent_of(dir), fs::metadata(path.parent().unwrap()).unwrap().ino());
}

fn rename(farm: &Farm, from: &str, to: &str) {
    fs::rename(farm.path(0, from), farm.path(0, to)).unwrap();
}

#[test]
fn a_job_in_a_moved_directory_removes_its_own_neighbour_and_not_that_of_its_successor() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p shot/work shot/tmp far/old/tmp");
    let work = enter(&farm, "shot/work");
    expect_move(&farm, &work, "far/old/work", || rename(&farm, "shot/work", "far/old/work"));
    farm.shell("mkdir 0/shot/work; stat 1/shot/work 1/far/old/work");
    assert_eq!(path_of(&work), farm.path(1, "far/old/work"));
    sys::unlinkat(&work, "../tmp", AtFlags::REMOVEDIR).unwrap();
    assert!(farm.path(0, "shot/tmp").exists() && !farm.path(0, "far/old/tmp").exists());
    drop(work);
    farm.finish();
}

#[test]
fn a_directory_follows_those_above_it_and_an_exchange_and_a_new_name_in_the_same_parent() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p a/b/c x/y");
    let (inner, other) = (enter(&farm, "a/b/c"), enter(&farm, "x/y"));
    expect_move(&farm, &inner, "top/b/c", || rename(&farm, "a", "top"));
    let [one, two] = ["top/b", "x/y"].map(|path| farm.path(0, path));
    let exchange = || sys::renameat_with(CWD, &one, CWD, &two, RenameFlags::EXCHANGE).unwrap();
    expect_move(&farm, &inner, "x/y/c", exchange);
    wait_until("the other to follow", || path_of(&other) == farm.path(1, "top/b"));
    expect_move(&farm, &other, "x/y", exchange);
    drop((inner, other));
    farm.finish();
}

#[test]
fn a_directory_can_be_moved_into_one_that_another_node_has_taken_out_of_it() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/outer/inner");
    let inner = enter(&farm, "outer/inner");
    expect_move(&farm, &inner, "free", || rename(&farm, "outer/inner", "free"));
    assert_eq!(sys::renameat(CWD, farm.path(1, "outer"), &inner, "below"), Ok(()));
    drop(inner);
    farm.finish();
}

#[test]
fn a_slow_node_shows_no_path_rather_than_the_old_one_until_it_has_followed() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let dir = enter(&farm, "old/dir");
    farm.node(1).set_failpoints("fuse.follow.begin hold");
    rename(&farm, "old/dir", "new/dir");
    farm.node(1).wait_for_failpoint("fuse.follow.begin");
    assert_ne!(path_of(&dir), farm.path(1, "old/dir"), "the old path is another job's by now");
    farm.node(1).set_failpoints("");
    wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn whoever_enters_a_directory_before_its_node_has_followed_has_the_right_parent_too() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir/inner new");
    let early = enter(&farm, "old/dir");
    farm.node(1).set_failpoints("fuse.follow.begin hold");
    rename(&farm, "old/dir", "new/dir");
    farm.node(1).wait_for_failpoint("fuse.follow.begin");
    let (late, below) = (enter(&farm, "new/dir"), enter(&farm, "new/dir/inner"));
    farm.node(1).set_failpoints("");
    wait_until("the kernel to follow", || {
        farm.node(1).counter("/fuse/directories_followed") == 2
            && [&early, &below].map(path_of) == ["new/dir", "new/dir/inner"].map(|path| farm.path(1, path))
    });
    assert_eq!([&early, &late].map(parent_of), [fs::metadata(farm.path(0, "new")).unwrap().ino(); 2]);
    drop((early, late, below));
    farm.finish();
}

#[test]
fn whoever_enters_a_directory_while_it_is_moved_is_too_late_or_has_the_new_parent() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, old) = (farm.node(1), enter(&farm, "old"));
    node.set_failpoints("fuse.lookup.found hold");
    let entered = thread::scope(|scope| {
        let entering = scope.spawn(|| sys::openat(&old, "dir", OFlags::PATH, Mode::empty()));
        node.wait_for_failpoint("fuse.lookup.found");
        rename(&farm, "old/dir", "new/dir");
        node.set_failpoints("");
        entering.join().unwrap()
    });
    match entered.map(File::from) {
        Ok(dir) => wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/dir")),
        Err(errno) => assert_eq!(errno, Errno::NOENT),
    }
    drop(old);
    farm.finish();
}

#[test]
fn a_directory_is_followed_although_its_new_parent_is_moved_while_the_node_looks_for_that() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir first/new second");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    // The mover's further questions are held too, since each would start another try.
    node.set_failpoints("fs.place.before_search hold\nfs.moved.begin hold 1");
    rename(&farm, "old/dir", "first/new/dir");
    node.wait_for_failpoint("fs.place.before_search");
    rename(&farm, "first/new", "second/new");
    node.set_failpoints("fs.moved.begin hold");
    wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "second/new/dir"));
    node.set_failpoints("");
    drop(dir);
    farm.finish();
}

#[test]
fn nodes_that_move_each_others_directories_at_once_all_follow() {
    const ROUNDS: usize = 50;
    let farm = Farm::new(3);
    farm.shell("cd 0; mkdir -p even/{0..2} odd");
    let open = |node| [0, 1, 2].map(|dir| File::open(farm.path(node, format!("even/{dir}"))).unwrap());
    let dirs = [0, 1, 2].map(open);
    in_parallel(3, |node| {
        let path = |round: usize| farm.path(node, format!("{}/{node}", ["even", "odd"][round % 2]));
        (0..=ROUNDS).for_each(|round| fs::rename(path(round), path(round + 1)).unwrap());
    });
    for (node, dirs) in dirs.iter().enumerate() {
        let paths = [0, 1, 2].map(|dir| farm.path(node, format!("odd/{dir}")));
        wait_until("the kernel to follow", || dirs.each_ref().map(path_of) == paths);
    }
    drop(dirs);
    farm.finish();
}

#[test]
fn a_node_that_is_killed_in_the_middle_of_its_own_walk_really_exits() {
    kill_in_a_walk(|_| {});
}

#[test]
fn a_node_that_is_killed_in_its_own_walk_along_with_its_watchdog_really_exits() {
    kill_in_a_walk(|node| {
        let children = std::fs::read_to_string(format!("/proc/{node}/task/{node}/children")).unwrap();
        let watchdog = rustix::process::Pid::from_raw(children.trim().parse().unwrap()).unwrap();
        rustix::process::kill_process(watchdog, rustix::process::Signal::KILL).unwrap();
    });
}

/// `before` gets the node's pid.
fn kill_in_a_walk(before: impl FnOnce(String)) {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fuse.follow.lookup hold");
    thread::scope(|scope| {
        scope.spawn(|| rename(&farm, "old/dir", "new/dir"));
        node.wait_for_failpoint("fuse.follow.lookup");
        before(node.pid().to_string());
        node.kill();
    });
    drop(dir);
    farm.finish();
}

#[test]
fn a_directory_has_its_new_parent_when_the_move_returns_however_slow_its_node_is() {
    known_bug("bug-a-slow-node-follows-a-moved-directory-late", "the old parent", || {
        let farm = Farm::new(2);
        farm.shell("cd 0; mkdir -p old/dir new");
        let dir = enter(&farm, "old/dir");
        farm.node(1).set_failpoints("fuse.follow.begin hold");
        rename(&farm, "old/dir", "new/dir");
        let (parent, due) = (parent_of(&dir), fs::metadata(farm.path(0, "new")).unwrap().ino());
        farm.node(1).set_failpoints("");
        drop(dir);
        farm.finish();
        assert_eq!(parent, due, "it has the old parent");
    });
}

#[test]
fn a_move_does_not_wait_for_a_node_that_has_never_touched_the_directory() {
    known_bug("bug-a-directory-rename-waits-for-every-node", "waited", || {
        let farm = Farm::new(2);
        farm.shell("mkdir -p 0/own/0");
        farm.node(1).set_failpoints("fs.moved.begin hold");
        // On a busy machine the other node may count as silent for a moment, and is then not waited for.
        let time = |round: usize| {
            thread::sleep(Duration::from_millis(100));
            let began = Instant::now();
            rename(&farm, &format!("own/{round}"), &format!("own/{}", round + 1));
            began.elapsed()
        };
        let slow = (0..50).map(time).find(|took| *took > Duration::from_millis(400));
        farm.node(1).set_failpoints("");
        farm.finish();
        assert_eq!(slow, None, "it has waited");
    });
}
