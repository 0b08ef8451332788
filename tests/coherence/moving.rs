//! `..` and `getcwd` in a directory that another node has moved. A descriptor has a dentry just as a working directory has.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crate::common::{Farm, in_parallel, path_of, wait_until, waits_for_lock};
use allmend_env::known_bug;
use rustix::fs::{self as sys, AtFlags, CWD, Mode, OFlags, RenameFlags};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, mount_bind, unmount};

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

/// Has node 0 wait for no other when it moves a directory, nor for the turn, as if they had been taken for silent.
pub fn pass_over_others(farm: &Farm) {
    farm.node(0).set_failpoints("fs.move.waiting skip");
}

/// Starts to move `old/dir` to `new/dir`, while a failpoint keeps node 1 from following for this long. Returns what `look` gives
/// once the rename has returned, which must be after that.
fn move_while_held<T: Send>(
    farm: &Farm,
    held: Duration,
    meanwhile: impl FnOnce(),
    look: impl FnOnce() -> T + Send,
) -> T {
    let (was_early, seen) = thread::scope(|scope| {
        let mover = scope.spawn(|| (rename(farm, "old/dir", "new/dir"), look()).1);
        let began = Instant::now();
        wait_until("its end", || mover.is_finished() || began.elapsed() > held);
        meanwhile();
        let was_early = mover.is_finished();
        farm.node(1).set_failpoints("");
        (was_early, mover.join().unwrap())
    });
    assert!(!was_early, "the rename has returned before the node had followed");
    seen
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
fn both_directories_have_their_paths_when_an_exchange_returns() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p left/dir right/dir");
    let mut paths = ["left/dir", "right/dir"];
    let (dirs, [one, two]) = (paths.map(|it| enter(&farm, it)), paths.map(|it| farm.path(0, it)));
    // A dentry that is dropped then stays so for long enough to be seen.
    farm.node(1).set_failpoints("fuse.follow.begin sleep:10");
    let slow = || farm.node(0).counter("/fuse/moves_unconfirmed");
    for _ in 0..100 {
        let before = slow();
        sys::renameat_with(CWD, &one, CWD, &two, RenameFlags::EXCHANGE).unwrap();
        let seen = dirs.each_ref().map(path_of);
        paths.reverse();
        let expected = paths.map(|it| farm.path(1, it));
        if slow() > before {
            break;
        }
        assert_eq!(seen, expected);
    }
    drop(dirs);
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
fn a_rename_waits_for_a_live_node_however_late_that_hears_of_it() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fs.moved.begin hold");
    let held = || node.wait_for_failpoint("fs.moved.begin");
    let seen = move_while_held(&farm, Duration::from_secs(6), held, || path_of(&dir));
    assert_eq!(seen, node.path("new/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn a_rename_waits_for_a_call_that_keeps_the_old_parent_locked_and_then_every_path_below_is_new() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir/{one,two/deep,late} new");
    let below = ["dir", "dir/one", "dir/two/deep"];
    let (node, dirs) = (farm.node(1), below.map(|path| enter(&farm, &format!("old/{path}"))));
    node.set_failpoints("fuse.make.begin hold");
    let late = OnceLock::new();
    let seen = thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(node.path("old/other")).unwrap());
        node.wait_for_failpoint("fuse.make.begin");
        let work_on = || {
            _ = late.set(File::from(sys::openat(&dirs[0], "late", OFlags::PATH, Mode::empty()).unwrap()));
            assert_eq!(sys::mkdirat(&dirs[0], "one", Mode::RWXU), Err(Errno::EXIST));
        };
        let look = || (dirs.each_ref().map(path_of), late.get().map(path_of));
        move_while_held(&farm, Duration::from_secs(4), work_on, look)
    });
    assert_eq!(seen, (below.map(|path| node.path(format!("new/{path}"))), Some(node.path("new/dir/late"))));
    drop((dirs, late));
    farm.finish();
}

#[test]
fn a_rename_that_waits_for_a_node_lets_its_caller_be_killed() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fs.moved.begin hold");
    let mut mover =
        Command::new("mv").args(["old/dir", "new/dir"].map(|it| farm.path(0, it))).spawn().unwrap();
    node.wait_for_failpoint("fs.moved.begin");
    mover.kill().unwrap();
    wait_until("it to end", || mover.try_wait().unwrap().is_some());
    node.set_failpoints("");
    wait_until("the kernel to follow", || path_of(&dir) == node.path("new/dir"));
    drop(dir);
    farm.finish();
}

/// Sixteen jobs on node 1 repeat a `step` without a pause. Its kernel must follow each of five moves all the same.
fn expect_moves_beside(failpoints: &str, step: impl Fn(&Farm, usize) + Sync) {
    const JOBS: usize = 16;
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/{0..4}/below new here there; touch here/{0..15}");
    let dirs = [0, 1, 2, 3, 4].map(|dir| enter(&farm, &format!("old/{dir}/below")));
    farm.node(1).set_failpoints(failpoints);
    let (steps, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let seen = thread::scope(|scope| {
        scope.spawn(|| {
            in_parallel(JOBS, |job| {
                while !is_over.load(SeqCst) {
                    step(&farm, job);
                    steps.fetch_add(1, SeqCst);
                }
            })
        });
        let seen = [0, 1, 2, 3, 4].map(|dir| {
            let before = steps.load(SeqCst);
            wait_until("the jobs to be at work", || steps.load(SeqCst) > before + 4 * JOBS);
            rename(&farm, &format!("old/{dir}"), &format!("new/{dir}"));
            path_of(&dirs[dir])
        });
        is_over.store(true, SeqCst);
        seen
    });
    assert_eq!(seen, [0, 1, 2, 3, 4].map(|dir| farm.path(1, format!("new/{dir}/below"))));
    drop(dirs);
    farm.finish();
}

#[test]
fn a_directory_is_followed_while_jobs_keep_either_parent_busy() {
    for parent in ["old", "new"] {
        expect_moves_beside("", |farm, job| {
            let path = farm.path(1, format!("{parent}/frame{job}"));
            File::create(&path).and_then(|_| fs::remove_file(&path)).unwrap();
        });
    }
}

#[test]
fn a_directory_is_followed_while_jobs_keep_its_old_parent_locked_and_change_nothing() {
    expect_moves_beside("", |farm, _| _ = fs::create_dir(farm.path(1, "old/lock")));
}

#[test]
fn a_directory_is_followed_while_jobs_keep_renaming_between_other_directories() {
    // The lock is free for an instant between two renames, so they must be as slow as in a directory that has an owner.
    expect_moves_beside("fuse.rename.begin sleep:5", |farm, job| {
        let [here, there] = ["here", "there"].map(|dir| farm.path(1, format!("{dir}/{job}")));
        fs::rename(&here, &there).and_then(|()| fs::rename(there, here)).unwrap();
    });
}

#[test]
fn a_rename_waits_for_a_node_that_is_slow_to_hear_or_to_follow() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/0/below");
    let dir = enter(&farm, "0/below");
    for (turn, delay) in ["fs.moved.begin sleep:700", "fuse.follow.begin sleep:1000"].iter().enumerate() {
        farm.node(1).set_failpoints(delay);
        rename(&farm, &turn.to_string(), &(turn + 1).to_string());
        assert_eq!(path_of(&dir), farm.path(1, format!("{}/below", turn + 1)), "{delay}");
    }
    drop(dir);
    farm.finish();
}

#[test]
fn whoever_enters_a_directory_before_its_node_has_followed_has_its_path_too() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir/inner new");
    let early = enter(&farm, "old/dir");
    farm.node(1).set_failpoints("fs.moved.begin hold");
    rename(&farm, "old/dir", "new/dir");
    let (late, below) = (enter(&farm, "new/dir"), enter(&farm, "new/dir/inner"));
    farm.node(1).set_failpoints("");
    let paths = ["new/dir", "new/dir", "new/dir/inner"].map(|path| farm.path(1, path));
    wait_until("the kernel to follow", || [&early, &late, &below].map(path_of) == paths);
    assert_eq!([&early, &late].map(parent_of), [fs::metadata(farm.path(0, "new")).unwrap().ino(); 2]);
    drop((early, late, below));
    farm.finish();
}

#[test]
fn a_directory_has_a_path_at_every_moment_of_its_move() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p even/dir odd");
    let (dir, paths) = (enter(&farm, "even/dir"), ["even/dir", "odd/dir"]);
    for round in 0..40 {
        let [from, to] = [round, round + 1].map(|it| paths[it % 2]);
        let mut seen = BTreeSet::new();
        thread::scope(|scope| {
            let mover = scope.spawn(|| expect_move(&farm, &dir, to, || rename(&farm, from, to)));
            while !mover.is_finished() {
                seen.insert(path_of(&dir));
            }
        });
        seen.retain(|path| !paths.map(|it| farm.path(1, it)).contains(path));
        assert!(seen.is_empty(), "{seen:?}");
    }
    drop(dir);
    farm.finish();
}

#[test]
fn a_look_at_the_old_name_costs_a_directory_its_path_neither_before_nor_after_it_is_followed() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, old, dir) = (farm.node(1), enter(&farm, "old"), enter(&farm, "old/dir"));
    let look = || assert_eq!(sys::statat(&old, "dir", AtFlags::empty()).err(), Some(Errno::NOENT));
    // After this the kernel asks for the name again (`fuse_setattr`).
    farm.shell("chmod 755 1/old/dir");
    node.set_failpoints("fuse.lookup.begin hold");
    thread::scope(|scope| {
        scope.spawn(look);
        node.wait_for_failpoint("fuse.lookup.begin");
        rename(&farm, "old/dir", "new/dir");
        wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/dir"));
        node.set_failpoints("");
    });
    wait_until("the path to come back", || path_of(&dir) == farm.path(1, "new/dir"));

    node.set_failpoints("fs.moved.begin hold");
    rename(&farm, "new/dir", "new/other");
    assert!(!farm.path(1, "new/dir").exists());
    wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/other"));
    node.set_failpoints("");
    drop((old, dir));
    farm.finish();
}

#[test]
fn a_directory_is_followed_although_its_mover_dies_before_it_has_told_anybody() {
    let farm = Farm::new(3);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (mover, dir) = (farm.node(0), enter(&farm, "old/dir"));
    mover.set_failpoints("fs.move.before_announcing hold");
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(farm.path(0, "old/dir"), farm.path(0, "new/dir")).unwrap_err());
        mover.wait_for_failpoint("fs.move.before_announcing");
        assert!(farm.path(2, "new/dir").exists());
        mover.kill();
    });
    wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn whoever_enters_a_directory_while_it_is_moved_is_too_late_or_has_the_new_parent() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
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
fn nor_does_he_get_an_old_path_if_its_mover_knows_nothing_of_his_node() {
    let farm = Farm::new(2);
    // In any other parent, the loss of that one's lock could have the name found again anyway.
    farm.shell("mkdir 0/dir");
    let (node, top) = (farm.node(1), enter(&farm, ""));
    // His node has read the name and has yet to get the directory's lock, and will not find the move by itself.
    node.set_failpoints("fs.lookup.before_attributes hold\nfuse.catch_up.begin hold");
    let entered = thread::scope(|scope| {
        let entering = scope.spawn(|| sys::openat(&top, "dir", OFlags::PATH, Mode::empty()));
        node.wait_for_failpoint("fs.lookup.before_attributes");
        rename(&farm, "dir", "other");
        node.set_failpoints("fuse.catch_up.begin hold");
        entering.join().unwrap()
    });
    assert_eq!(entered.map(|dir| path_of(&dir.into())), Err(Errno::NOENT));
    node.set_failpoints("");
    drop(top);
    farm.finish();
}

#[test]
fn nor_if_one_directory_after_another_leaves_the_name_during_his_lookup() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/dir");
    let (node, top) = (farm.node(1), enter(&farm, ""));
    let times_at = |step| node.log().matches(&format!("failpoint {step}")).count();
    let steps = ["fs.lookup.before_attributes", "fuse.lookup.listed"];
    let hold = |step| node.set_failpoints(&format!("{step} hold\nfuse.catch_up.begin hold"));
    hold(steps[0]);
    let entered = thread::scope(|scope| {
        let entering = scope.spawn(|| sys::openat(&top, "dir", OFlags::PATH, Mode::empty()));
        for turn in 1..=6 {
            wait_until("the name to be read", || times_at(steps[0]) >= turn || entering.is_finished());
            farm.shell(&format!("cd 0; mv dir gone{turn}; mkdir dir"));
            hold(steps[1]);
            wait_until("the listing", || times_at(steps[1]) >= turn || entering.is_finished());
            hold(steps[0]);
        }
        node.set_failpoints("fuse.catch_up.begin hold");
        File::from(entering.join().unwrap().unwrap())
    });
    let shown = path_of(&entered);
    node.set_failpoints("");
    let there = farm.path(0, shown.file_name().unwrap());
    assert_eq!(
        entered.metadata().unwrap().ino(),
        fs::metadata(there).unwrap().ino(),
        "it is not at {shown:?}"
    );
    drop((top, entered));
    farm.finish();
}

#[test]
fn a_directory_is_followed_although_its_new_parent_is_moved_while_the_node_looks_for_that() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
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
        let name = |round: usize| format!("{}/{node}", ["even", "odd"][round % 2]);
        for round in 0..=ROUNDS {
            fs::rename(farm.path(node, name(round)), farm.path(node, name(round + 1))).unwrap();
            let paths = [0, 1, 2].map(|other| farm.path(other, name(round + 1)));
            assert_eq!(dirs.each_ref().map(|dirs| path_of(&dirs[node])), paths);
        }
    });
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
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    // It never hears of the move, and is slow once it has found out.
    node.set_failpoints("fs.moved.begin hold\nfuse.follow.begin sleep:300");
    rename(&farm, "old/dir", "new/dir");
    assert_eq!(parent_of(&dir), fs::metadata(farm.path(0, "new")).unwrap().ino());
    node.set_failpoints("");
    drop(dir);
    farm.finish();
}

#[test]
fn a_directory_that_has_left_the_mounted_subtree_leads_to_no_parent_until_it_is_back() {
    let farm = Farm::new(1);
    farm.shell("cd 0; mkdir -p show/dir show/other");
    farm.spawn(1, |command| _ = command.args(["--subdir", "/show"])).wait_until_mounted();
    let dir = enter(&farm, "dir");
    rename(&farm, "show/dir", "dir");
    assert_eq!(sys::statat(&dir, "../other", AtFlags::empty()).err(), Some(Errno::STALE));
    assert_ne!(path_of(&dir), farm.path(1, "dir"));
    rename(&farm, "dir", "show/other/dir");
    assert_eq!(parent_of(&dir), fs::metadata(farm.path(0, "show/other")).unwrap().ino());
    drop(dir);
    farm.finish();
}

#[test]
fn a_subdirectory_has_no_path_outside_the_mounted_subtree_and_has_it_again_inside() {
    let farm = Farm::new(1);
    farm.shell("cd 0; mkdir -p show/dir/below show/other");
    farm.spawn(1, |command| _ = command.args(["--subdir", "/show"])).wait_until_mounted();
    let below = enter(&farm, "dir/below");
    rename(&farm, "show/dir", "dir");
    wait_until("its path to go", || path_of(&below) == farm.path(1, "dir/below (deleted)"));
    rename(&farm, "dir", "show/other/dir");
    wait_until("its path to come back", || path_of(&below) == farm.path(1, "other/dir/below"));
    drop(below);
    farm.finish();
}

#[test]
fn nor_has_one_that_is_entered_while_it_is_outside_though_jobs_can_use_it() {
    let farm = Farm::new(1);
    farm.shell("cd 0; mkdir -p show/dir/below/deep show/other");
    farm.spawn(1, |command| _ = command.args(["--subdir", "/show"])).wait_until_mounted();
    let dir = enter(&farm, "dir");
    rename(&farm, "show/dir", "dir");
    sys::mkdirat(&dir, "below/made", Mode::RWXU).unwrap();
    sys::openat(&dir, "below/made/frame", OFlags::CREATE, Mode::RWXU).unwrap();
    let names = ["below", "below/deep", "below/made"];
    let entered =
        names.map(|name| File::from(sys::openat(&dir, name, OFlags::DIRECTORY, Mode::empty()).unwrap()));
    assert_eq!(
        entered.each_ref().map(path_of),
        names.map(|name| farm.path(1, format!("dir/{name} (deleted)")))
    );
    rename(&farm, "dir", "show/other/dir");
    let paths = names.map(|name| farm.path(1, format!("other/dir/{name}")));
    wait_until("their paths to come back", || entered.each_ref().map(path_of) == paths);
    drop((dir, entered));
    farm.finish();
}

#[test]
fn a_job_works_on_in_a_directory_that_its_node_has_yet_to_follow() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fuse.follow.begin hold");
    rename(&farm, "old/dir", "new/dir");
    sys::mkdirat(&dir, "out", Mode::RWXU).unwrap();
    sys::openat(&dir, "out/part", OFlags::CREATE, Mode::RWXU).unwrap();
    sys::symlinkat("out", &dir, "link").unwrap();
    sys::renameat(&dir, "link/part", &dir, "frame").unwrap();
    sys::statat(&dir, "frame", AtFlags::empty()).unwrap();
    sys::unlinkat(&dir, "out", AtFlags::REMOVEDIR).unwrap();
    node.set_failpoints("");
    drop(dir);
    farm.finish();
}

#[test]
fn so_do_calls_on_the_descriptor_of_that_directory() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fuse.follow.begin hold");
    rename(&farm, "old/dir", "new/dir");
    assert_eq!(sys::fsetxattr(&dir, "user.shot", b"1", sys::XattrFlags::empty()), Ok(()));
    assert_eq!(sys::fgetxattr(&dir, "user.shot", &mut [0; 9]), Ok(1));
    assert_eq!(sys::fremovexattr(&dir, "user.shot"), Ok(()));
    assert_eq!(sys::fchmod(&dir, Mode::RWXU), Ok(()));
    node.set_failpoints("");
    drop(dir);
    farm.finish();
}

#[test]
fn a_new_directory_in_a_moved_one_is_found_by_its_path_while_a_rename_keeps_both_dentries_in_place() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir new here there; touch here/frame");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fuse.rename.begin hold");
    let (made, found) = thread::scope(|scope| {
        // While a rename between two directories is under way, the kernel moves no other dentry to a new parent.
        scope.spawn(|| fs::rename(farm.path(1, "here/frame"), farm.path(1, "there/frame")).unwrap());
        node.wait_for_failpoint("fuse.rename.begin");
        rename(&farm, "old/dir", "new/dir");
        let made = sys::mkdirat(&dir, "out", Mode::RWXU);
        let found = sys::stat(farm.path(1, "new/dir/out"));
        node.set_failpoints("");
        (made, found.map(|it| it.st_ino))
    });
    assert_eq!(made, Ok(()));
    assert_eq!(found, Ok(fs::metadata(farm.path(0, "new/dir/out")).unwrap().ino()));
    drop(dir);
    farm.finish();
}

#[test]
fn a_path_leads_through_two_moved_directories_though_the_first_is_followed_between_its_walks() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p first/outer second/inner first/spare new");
    let (node, [outer, inner]) = (farm.node(1), ["first/outer", "second/inner"].map(|it| enter(&farm, it)));
    // A `mkdir` and an `rmdir` keep the two old parents locked.
    let holds =
        |more: &str| node.set_failpoints(&format!("fs.moved.begin hold\nfuse.make.begin hold\n{more}"));
    holds("fuse.remove.begin hold");
    let found = thread::scope(|scope| {
        scope.spawn(|| fs::remove_dir(farm.path(1, "first/spare")).unwrap());
        scope.spawn(|| fs::create_dir(farm.path(1, "second/spare")).unwrap());
        node.wait_for_failpoint("fuse.remove.begin");
        node.wait_for_failpoint("fuse.make.begin");
        rename(&farm, "first/outer", "new/outer");
        rename(&farm, "second/inner", "new/outer/inner");
        holds("fuse.remove.begin hold\nfuse.lookup.begin hold 2");
        let stat = scope.spawn(|| sys::stat(farm.path(1, "new/outer/inner")));
        node.wait_for_failpoint("fuse.lookup.begin");
        holds("fuse.lookup.begin hold 2");
        wait_until("the kernel to follow", || node.counter("/fuse/directories_followed") > 0);
        holds("");
        let found = stat.join().unwrap();
        node.set_failpoints("");
        found
    });
    assert_eq!(found.map(|it| it.st_ino), Ok(inner.metadata().unwrap().ino()));
    drop((outer, inner));
    farm.finish();
}

#[test]
fn a_lookup_that_is_answered_late_leaves_no_directory_in_a_place_that_it_has_left() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir new last");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fs.moved.begin hold\nfuse.follow.begin hold\nfuse.lookup.fetched hold");
    rename(&farm, "old/dir", "new/dir");
    thread::scope(|scope| {
        scope.spawn(|| sys::open(farm.path(1, "new/dir"), OFlags::PATH, Mode::empty()));
        node.wait_for_failpoint("fuse.lookup.fetched");
        rename(&farm, "new/dir", "last/dir");
        node.set_failpoints("fuse.lookup.fetched hold");
        wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "last/dir"));
        node.set_failpoints("");
    });
    assert_eq!(parent_of(&dir), fs::metadata(farm.path(0, "last")).unwrap().ino());
    wait_until("the path to come back", || path_of(&dir) == farm.path(1, "last/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn no_symbolic_link_leads_to_the_old_parent() {
    let farm = Farm::new(1);
    farm.shell("cd 0; mkdir -p show/dir; touch show/frame show/dir/{mine,bad}; ln -s .. show/dir/up");
    farm.spawn(1, |command| _ = command.args(["--subdir", "/show"])).wait_until_mounted();
    let dir = enter(&farm, "dir");
    rename(&farm, "show/dir", "dir");
    assert_eq!(sys::renameat(&dir, "bad", &dir, "up/frame"), Err(Errno::STALE));
    assert_eq!(sys::unlinkat(&dir, "up/frame", AtFlags::empty()), Err(Errno::STALE));
    assert_eq!(sys::unlinkat(&dir, "mine", AtFlags::empty()), Ok(()));
    drop(dir);
    farm.finish();
}

#[test]
fn a_directory_is_followed_although_something_is_mounted_on_its_way() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p show/old/dir show/new");
    let show = farm.path(1, "show");
    mount_bind(&show, &show).unwrap();
    let dir = enter(&farm, "show/old/dir");
    rename(&farm, "show/old/dir", "show/new/dir");
    let parent = sys::statat(&dir, "..", AtFlags::empty()).map(|it| it.st_ino);
    drop(dir);
    unmount(&show, UnmountFlags::DETACH).unwrap();
    assert_eq!(parent, Ok(fs::metadata(farm.path(0, "show/new")).unwrap().ino()));
    farm.finish();
}

/// A `mkdir` has the directory locked, and a rename waits for that with the lock that following takes.
#[test]
fn a_call_that_waits_for_its_directory_to_be_followed_gives_way_to_a_rename_that_hinders_that() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir/inner new; touch old/dir/frame");
    let (node, [dir, inner]) = (farm.node(1), ["old/dir", "old/dir/inner"].map(|it| enter(&farm, it)));
    let (top, (introduce, introduced)) = (enter(&farm, ""), mpsc::channel());
    node.set_failpoints("fuse.lookup.begin hold");
    let released = thread::scope(|scope| {
        scope.spawn(|| sys::mkdirat(&inner, "../made", Mode::RWXU).unwrap());
        node.wait_for_failpoint("fuse.lookup.begin");
        scope.spawn(|| {
            introduce.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
            sys::renameat(&dir, "frame", &top, "frame").unwrap();
        });
        let renamer = introduced.recv().unwrap();
        wait_until("the rename to wait for the directory", || waits_for_lock(renamer));
        rename(&farm, "old/dir", "new/dir");
        node.set_failpoints("");
        Instant::now()
    });
    assert!(released.elapsed() < Duration::from_secs(25), "it has waited until its patience ended");
    drop((top, dir, inner));
    farm.finish();
}

#[test]
fn a_move_waits_only_for_the_nodes_that_have_touched_the_directory() {
    let farm = Farm::new(3);
    farm.shell("cd 0; mkdir -p old/first new; stat ../2/old/first");
    let node = farm.node(1);
    node.set_failpoints("fs.moved.begin hold");
    rename(&farm, "old/first", "old/dir");
    let dir = enter(&farm, "old/dir");
    let held = || node.wait_for_failpoint("fs.moved.begin");
    assert_eq!(move_while_held(&farm, Duration::ZERO, held, || path_of(&dir)), node.path("new/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn a_rename_waits_for_a_live_node_however_long_that_takes_to_be_listed() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let node = farm.node(1);
    node.set_failpoints("fs.presence.before_pin hold");
    let dir = enter(&farm, "old/dir");
    let held = || node.wait_for_failpoint("fs.presence.before_pin");
    assert_eq!(move_while_held(&farm, Duration::from_secs(2), held, || path_of(&dir)), node.path("new/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn a_creator_tells_a_node_whose_request_for_the_directory_it_has_yet_to_get() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/dir");
    let (node, top) = (farm.node(1), enter(&farm, ""));
    node.set_failpoints("fs.lookup.fetching skip\nfuse.catch_up.begin hold");
    let dir = File::from(sys::openat(&top, "dir", OFlags::PATH, Mode::empty()).unwrap());
    expect_move(&farm, &dir, "other", || rename(&farm, "dir", "other"));
    node.set_failpoints("");
    drop((dir, top));
    farm.finish();
}

#[test]
fn a_job_below_a_second_inode_has_no_old_path_after_its_own_nodes_rename() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p old/dir/below new here there; touch here/frame");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fuse.rename.begin hold");
    let below = thread::scope(|scope| {
        // That keeps the first inode's dentry in place, so the new name gets a second.
        scope.spawn(|| fs::rename(node.path("here/frame"), node.path("there/frame")).unwrap());
        node.wait_for_failpoint("fuse.rename.begin");
        rename(&farm, "old/dir", "new/dir");
        let below = enter(&farm, "new/dir/below");
        node.set_failpoints("");
        below
    });
    wait_until("the kernel to follow", || path_of(&dir) == node.path("new/dir"));
    assert_eq!(path_of(&below), node.path("new/dir/below"));
    node.set_failpoints("fuse.follow.begin hold");
    fs::rename(node.path("new/dir"), node.path("new/last")).unwrap();
    let seen = path_of(&below);
    node.set_failpoints("");
    // That is how `/proc` shows that `getcwd` would fail.
    assert_eq!(seen, node.path("new/dir/below (deleted)"));
    wait_until("its path", || path_of(&below) == node.path("new/last/below"));
    drop((dir, below));
    farm.finish();
}

#[test]
fn a_node_that_was_not_yet_listed_as_present_finds_the_move_by_itself() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    farm.node(1).set_failpoints("fs.presence.before_pin hold\nfs.presence.waiting skip");
    let dir = enter(&farm, "old/dir");
    rename(&farm, "old/dir", "new/dir");
    farm.node(1).wait_for_failpoint("fs.presence.before_pin");
    farm.node(1).set_failpoints("");
    wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/dir"));
    drop(dir);
    farm.finish();
}

#[test]
fn a_node_that_is_paused_shows_no_old_path() {
    known_bug("getcwd-on-a-paused-node-shows-the-old-path", "the old path", || {
        let farm = Farm::new(2);
        farm.shell("cd 0; mkdir -p old/dir new");
        let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
        node.set_failpoints("fs.moved.begin stop");
        rename(&farm, "old/dir", "new/dir");
        node.wait_for_failpoint("fs.moved.begin");
        let path = path_of(&dir);
        node.kill();
        drop(dir);
        farm.finish();
        assert_ne!(path, farm.path(1, "old/dir"), "it has the old path");
    });
}

#[test]
fn of_two_moves_that_cross_one_is_sent_back_and_each_has_been_followed_when_it_returns() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/{0,1}/below new");
    let open = |node, dir| File::open(farm.path(node, format!("old/{dir}/below"))).unwrap();
    let dirs = [0, 1].map(|node| [0, 1].map(|dir| open(node, dir)));
    // Each has its kernel's locks before either has changed anything.
    (0..2).for_each(|node| farm.node(node).set_failpoints("fuse.rename.begin hold"));
    let seen = thread::scope(|scope| {
        let (farm, dirs) = (&farm, &dirs);
        let movers = [0, 1].map(|node| {
            scope.spawn(move || {
                let [from, to] = ["old", "new"].map(|parent| farm.path(node, format!("{parent}/{node}")));
                fs::rename(from, to).map(|()| path_of(&dirs[1 - node][node])).map_err(|error| error.kind())
            })
        });
        (0..2).for_each(|node| farm.node(node).wait_for_failpoint("fuse.rename.begin"));
        farm.node(0).set_failpoints("");
        wait_until("the first to wait for the second", || farm.node(1).counter("/fuse/moves_awaited") > 0);
        farm.node(1).set_failpoints("");
        movers.map(|mover| mover.join().unwrap())
    });
    assert_eq!(seen, [Ok(farm.path(1, "new/0/below")), Ok(farm.path(0, "new/1/below"))]);
    assert_eq!(farm.node(1).counter("/fuse/callers_sent_back"), 1);
    drop(dirs);
    farm.finish();
}

#[test]
fn a_move_waits_for_no_move_of_an_unrelated_directory() {
    let farm = Farm::new(3);
    farm.shell("cd 2; mkdir -p {0,1}/old");
    farm.node(0).set_failpoints("fuse.rename.made hold");
    let has_passed = thread::scope(|scope| {
        let farm = &farm;
        let start = |node| {
            let [from, to] = ["old", "new"].map(|name| farm.path(node, format!("{node}/{name}")));
            scope.spawn(|| fs::rename(from, to).unwrap())
        };
        start(0);
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        let (second, began) = (start(1), Instant::now());
        wait_until("its end", || second.is_finished() || began.elapsed() > Duration::from_secs(3));
        let has_passed = second.is_finished();
        farm.node(0).set_failpoints("");
        has_passed
    });
    farm.finish();
    assert!(has_passed, "it has waited");
}

#[test]
fn a_second_try_waits_for_the_turn_through_an_outage_of_the_disk() {
    const OUTAGE: Duration = Duration::from_secs(40);
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/{first,second} new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/first"));
    let crossed = File::open(farm.path(0, "old/second")).unwrap();
    node.set_failpoints("fuse.follow.begin hold\nfuse.turn.second_try sleep:1");
    let outcome = thread::scope(|scope| {
        scope.spawn(|| rename(&farm, "old/first", "new/first"));
        node.wait_for_failpoint("fuse.follow.begin");
        let second = scope.spawn(|| sys::rename(node.path("old/second"), node.path("new/second")));
        node.wait_for_failpoint("fuse.turn.second_try");
        farm.disk().pause();
        thread::sleep(OUTAGE);
        farm.disk().resume();
        // One that has given up the wait now comes to its rename without the turn, and fails.
        let resumed = Instant::now();
        wait_until("it to have failed", || second.is_finished() || resumed.elapsed() > OUTAGE / 10);
        node.set_failpoints("");
        second.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    // A rename does not wait for a node that is suspected, as a starved one can be just after an outage.
    wait_until("it to follow", || path_of(&dir) == node.path("new/first"));
    drop((dir, crossed));
    farm.finish();
}

/// Such a second try ends without a request, and must not keep the turn for as long as its thread lives.
#[test]
fn a_move_that_has_lost_its_directory_to_another_says_enoent_and_holds_up_no_later_one() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
    node.set_failpoints("fuse.rename.begin hold");
    let lost = thread::scope(|scope| {
        scope.spawn(|| {
            node.wait_for_failpoint("fuse.rename.begin");
            scope.spawn(|| rename(&farm, "old/dir", "new/dir"));
            wait_until("the winner to wait", || node.counter("/fuse/moves_awaited") > 0);
            node.set_failpoints("");
        });
        sys::rename(node.path("old/dir"), node.path("new/mine"))
    });
    let began = Instant::now();
    thread::scope(|scope| _ = scope.spawn(|| rename(&farm, "new/dir", "old/dir")));
    assert!(began.elapsed() < Duration::from_secs(40), "it has waited out the reservation");
    assert_eq!((lost, path_of(&dir)), (Err(Errno::NOENT), node.path("old/dir")));
    drop(dir);
    farm.finish();
}

#[test]
fn a_second_try_keeps_the_turn_while_a_slow_call_has_locked_its_directory() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/{first,second,third} new");
    let (node, dirs) = (farm.node(1), ["old/first", "old/third"].map(|path| enter(&farm, path)));
    let (new, crossed) = (enter(&farm, "new"), File::open(farm.path(0, "old/second")).unwrap());
    node.set_failpoints("fuse.rename.begin hold\nfuse.turn.second_try hold");
    let outcome = thread::scope(|scope| {
        let (node, (tell, told)) = (&node, mpsc::channel());
        let second = scope.spawn(move || {
            tell.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
            sys::rename(node.path("old/second"), node.path("new/second"))
        });
        node.wait_for_failpoint("fuse.rename.begin");
        let first = scope.spawn(|| rename(&farm, "old/first", "new/first"));
        wait_until("the first to wait", || node.counter("/fuse/moves_awaited") > 0);
        node.set_failpoints("fuse.turn.second_try hold\nfuse.make.begin hold");
        first.join().unwrap();
        node.wait_for_failpoint("fuse.turn.second_try");
        scope.spawn(|| sys::mkdirat(&new, "slow", Mode::RWXU).unwrap());
        node.wait_for_failpoint("fuse.make.begin");
        node.set_failpoints("fuse.make.begin hold");
        let thread = told.recv().unwrap();
        wait_until("the second to wait for the lock", || waits_for_lock(thread));
        scope.spawn(|| rename(&farm, "old/third", "new/third"));
        let began = Instant::now();
        let is_overtaken = || node.counter("/fuse/moves_awaited") > 0;
        wait_until("a reservation to be due", || is_overtaken() || began.elapsed() > Duration::from_secs(3));
        node.set_failpoints("");
        second.join().unwrap()
    });
    assert_eq!((outcome, path_of(&dirs[1])), (Ok(()), node.path("new/third")));
    drop((dirs, new, crossed));
    farm.finish();
}

/// Node 1 moves a directory of its own, and is held at `step`. Node 0 enters that, and moves another. Returns how the first ends.
fn cross_without_turn(step: &str, more_failpoints: &str, is_made: bool) -> Result<(), Errno> {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/old/dir 0/new 1/mine/fresh 1/ours; stat 0/mine 0/ours");
    let (node, dir, own) = (farm.node(1), enter(&farm, "old/dir"), enter(&farm, "mine/fresh"));
    let meet = || File::open(farm.path(0, "mine/fresh")).unwrap();
    let early = is_made.then(meet);
    node.set_failpoints(&format!("{step} hold\n{more_failpoints}"));
    let (outcome, theirs) = thread::scope(|scope| {
        let second = scope.spawn(|| sys::rename(node.path("mine/fresh"), node.path("ours/fresh")));
        node.wait_for_failpoint(step);
        let theirs = early.unwrap_or_else(meet);
        scope.spawn(|| expect_move(&farm, &dir, "new/dir", || rename(&farm, "old/dir", "new/dir")));
        wait_until("the first to wait for the second", || node.counter("/fuse/moves_awaited") > 0);
        node.set_failpoints("");
        (second.join().unwrap(), theirs)
    });
    let (paths, look) = ([0, 1].map(|node| farm.path(node, "ours/fresh")), || [&theirs, &own].map(path_of));
    wait_until("both kernels to follow", || outcome.is_ok() || look() == paths);
    assert_eq!(look(), paths);
    drop((dir, own, theirs));
    farm.finish();
    outcome
}

#[test]
fn a_move_takes_the_turn_if_another_node_meets_its_directory_just_before_the_change() {
    assert_eq!(cross_without_turn("fs.move.intended", "", false), Ok(()));
}

/// As one is that a successor finishes.
#[test]
fn a_move_that_has_been_made_without_the_turn_and_crosses_another_says_eio() {
    assert_eq!(cross_without_turn("fs.move.before_announcing", "fs.move.waiting skip", true), Err(Errno::IO));
}

#[test]
fn the_parent_of_a_moved_directory_can_be_reached_while_its_old_parent_is_busy() {
    known_bug("the-parent-of-a-moved-directory-is-out-of-reach", "out of reach", || {
        let farm = Farm::new(2);
        pass_over_others(&farm);
        farm.shell("cd 0; mkdir -p old/dir new; touch old/dir/frame");
        let (node, dir) = (farm.node(1), enter(&farm, "old/dir"));
        node.set_failpoints("fuse.make.begin hold");
        let published = thread::scope(|scope| {
            scope.spawn(|| fs::create_dir(farm.path(1, "old/other")).unwrap());
            node.wait_for_failpoint("fuse.make.begin");
            rename(&farm, "old/dir", "new/dir");
            let (publishing, began) =
                (scope.spawn(|| sys::renameat(&dir, "frame", &dir, "../frame")), Instant::now());
            // To wait would be right.
            wait_until("its end", || publishing.is_finished() || began.elapsed() > Duration::from_secs(40));
            node.set_failpoints("");
            publishing.join().unwrap()
        });
        drop(dir);
        farm.finish();
        assert_eq!(published, Ok(()), "the parent is out of reach");
    });
}

#[test]
fn a_directory_that_was_entered_during_a_long_rename_is_followed_although_its_mover_dies() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p old/dir new");
    farm.node(0).set_failpoints("fs.move.intended hold");
    let dir = thread::scope(|scope| {
        scope.spawn(|| fs::rename(farm.path(0, "old/dir"), farm.path(0, "new/dir")).unwrap_err());
        farm.node(0).wait_for_failpoint("fs.move.intended");
        let dir = enter(&farm, "old/dir");
        thread::sleep(Duration::from_secs(6));
        farm.node(0).set_failpoints("fs.move.before_announcing hold");
        farm.node(0).wait_for_failpoint("fs.move.before_announcing");
        File::open(farm.path(0, "")).unwrap().sync_all().unwrap();
        farm.node(0).kill();
        dir
    });
    wait_until("the kernel to follow", || path_of(&dir) == farm.path(1, "new/dir"));
    drop(dir);
    farm.finish();
}
