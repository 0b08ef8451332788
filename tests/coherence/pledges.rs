//! Renames that other kernels must follow wait for each other only where they could otherwise wait in a ring.

use std::fs::{self, File};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use allmend_env::known_bug;
use rustix::io::Errno;

use crate::common::{Farm, has_linux, path_of, wait_until};

type Mover<'a> = ScopedJoinHandle<'a, Result<(), Errno>>;

fn start<'a>(scope: &'a Scope<'a, '_>, farm: &Farm, node: usize, from: &str, to: &str) -> Mover<'a> {
    let [from, to] = [from, to].map(|path| farm.path(node, path));
    scope.spawn(|| rustix::fs::rename(from, to))
}

/// Whether `mover` ends while the failpoints hold the others. Those are let go in any case.
fn passes(farm: &Farm, nodes: usize, mover: &Mover) -> bool {
    passes_within(Duration::from_secs(20), farm, nodes, mover)
}

fn passes_within(limit: Duration, farm: &Farm, nodes: usize, mover: &Mover) -> bool {
    let began = Instant::now();
    wait_until("its end", || mover.is_finished() || began.elapsed() > limit);
    let has_passed = mover.is_finished();
    (0..nodes).for_each(|node| farm.node(node).set_failpoints(""));
    has_passed
}

#[test]
fn two_moves_that_one_node_must_follow_do_not_wait_for_each_other() {
    let farm = Farm::new(3);
    farm.shell("cd 2; mkdir -p {0,1}/{old/dir,new}; touch 1/old/file");
    let open = ["0/old/dir", "1/old/dir", "1/old/file"].map(|path| File::open(farm.path(2, path)).unwrap());
    farm.node(0).set_failpoints("fuse.rename.made hold");
    let has_passed = thread::scope(|scope| {
        start(scope, &farm, 0, "0/old/dir", "0/new/dir");
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        let both = scope.spawn(|| {
            for (name, open) in [("dir", &open[1]), ("file", &open[2])] {
                let [from, to] = ["old", "new"].map(|parent| format!("1/{parent}/{name}"));
                rustix::fs::rename(farm.path(1, from), farm.path(1, &to))?;
                assert_eq!(path_of(open), farm.path(2, to));
            }
            Ok(())
        });
        passes(&farm, 3, &both)
    });
    assert!(has_passed, "it has waited");
    assert_eq!(path_of(&open[0]), farm.path(2, "0/new/dir"));
    drop(open);
    farm.finish();
}

#[test]
fn a_node_that_has_only_visited_a_directory_need_not_follow_it() {
    if !has_linux([6, 18]) {
        return allmend_env::skipped("a kernel drops inodes on request from Linux 6.18");
    }
    let farm = Farm::new(2);
    farm.shell(
        "mkdir -p 1/first/{old/dir,new} 0/second/{old/dir/below,new}; echo > 0/second/old/dir/below/file",
    );
    farm.shell("cat 1/second/old/dir/below/file");
    // That keeps the lock of its kernel which following would take.
    farm.node(1).set_failpoints("fuse.rename.made hold");
    let has_passed = thread::scope(|scope| {
        start(scope, &farm, 1, "first/old/dir", "first/new/dir");
        farm.node(1).wait_for_failpoint("fuse.rename.made");
        let mover = start(scope, &farm, 0, "second/old/dir", "second/new/dir");
        passes(&farm, 2, &mover)
    });
    assert!(has_passed, "it has waited");
    farm.shell("cat 1/second/new/dir/below/file; test ! -e 1/second/old/dir");
    farm.finish();
}

#[test]
fn three_moves_that_would_wait_in_a_ring_are_all_followed() {
    let farm = Farm::new(3);
    farm.shell("for node in 0 1 2; do mkdir -p $node/$node/{old/dir,new}; done");
    let next = |node: usize| (node + 1) % 3;
    let open = [0, 1, 2].map(|node| File::open(farm.path(next(node), format!("{node}/old/dir"))).unwrap());
    (0..3).for_each(|node| farm.node(node).set_failpoints("fuse.rename.begin hold"));
    thread::scope(|scope| {
        let (farm, open) = (&farm, &open);
        let movers = [0, 1, 2].map(|node| {
            scope.spawn(move || {
                let [from, to] = ["old", "new"].map(|parent| format!("{node}/{parent}/dir"));
                fs::rename(farm.path(node, from), farm.path(node, &to)).unwrap();
                assert_eq!(path_of(&open[node]), farm.path(next(node), to));
            })
        });
        (0..3).for_each(|node| farm.node(node).wait_for_failpoint("fuse.rename.begin"));
        for node in [0, 1] {
            farm.node(node).set_failpoints("");
            wait_until("it to wait", || farm.node(next(node)).counter("/fuse/moves_awaited") > 0);
        }
        farm.node(2).set_failpoints("");
        movers.map(|mover| mover.join().unwrap())
    });
    drop(open);
    farm.finish();
}

#[test]
fn a_move_whose_follower_is_slow_passes_the_turn_on() {
    let farm = Farm::new(4);
    farm.shell("mkdir -p 2/slow/{old/dir,new} 3/quick/{old/dir,new}");
    let slow = File::open(farm.path(2, "slow/old/dir")).unwrap();
    [2, 3].iter().for_each(|node| farm.node(*node).set_failpoints("fs.pledge.giving skip"));
    farm.node(0).set_failpoints("fuse.rename.made hold");
    let has_passed = thread::scope(|scope| {
        let first = start(scope, &farm, 0, "slow/old/dir", "slow/new/dir");
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        farm.node(2).set_failpoints("fuse.follow.begin hold");
        farm.node(0).set_failpoints("");
        let second = start(scope, &farm, 1, "quick/old/dir", "quick/new/dir");
        wait_until("the first to wait", || farm.node(2).counter("/fuse/moves_awaited") > 0);
        let began = Instant::now();
        wait_until("its end", || second.is_finished() || began.elapsed() > Duration::from_secs(20));
        !first.is_finished() & passes(&farm, 4, &second)
    });
    assert!(has_passed, "it has waited, or the first has not");
    assert_eq!(path_of(&slow), farm.path(2, "slow/new/dir"));
    drop(slow);
    farm.finish();
}

#[test]
fn a_move_that_is_refused_only_for_a_moment_does_not_wait_for_the_turn() {
    let farm = Farm::new(4);
    farm.shell("mkdir -p 2/slow/old 3/quick/old");
    let open = File::open(farm.path(3, "quick/old")).unwrap();
    [2, 3].iter().for_each(|node| farm.node(*node).set_failpoints("fs.pledge.giving skip"));
    farm.node(0).set_failpoints("fuse.rename.made hold");
    farm.node(1).set_failpoints("fuse.turn.needed hold");
    let has_passed = thread::scope(|scope| {
        start(scope, &farm, 0, "slow/old", "slow/new");
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        let mover = start(scope, &farm, 1, "quick/old", "quick/new");
        farm.node(1).wait_for_failpoint("fuse.turn.needed");
        [3, 1].iter().for_each(|node| farm.node(*node).set_failpoints(""));
        passes(&farm, 4, &mover)
    });
    assert!(has_passed, "it has waited");
    assert_eq!(path_of(&open), farm.path(3, "quick/new"));
    drop(open);
    farm.finish();
}

/// Has node 0 keep the turn, and a second try of node 1's lose `old/second` while it waits for that. Node 2 makes all, and never pledges.
fn lose_in_the_queue<T>(make: &str, then: impl FnOnce(&Farm) -> T) -> Result<(), Errno> {
    let farm = Farm::new(3);
    farm.shell(&format!("cd 2; mkdir -p old/first new; {make} old/second"));
    let open = File::open(farm.path(2, "old/second")).unwrap();
    farm.node(2).set_failpoints("fs.pledge.giving skip");
    farm.node(0).set_failpoints("fuse.rename.made hold");
    farm.node(1).set_failpoints("fuse.turn.second_try hold");
    let outcome = thread::scope(|scope| {
        start(scope, &farm, 0, "old/first", "new/first");
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        let loser = start(scope, &farm, 1, "old/second", "new/second");
        farm.node(1).wait_for_failpoint("fuse.turn.second_try");
        farm.shell("rm -d 2/old/second");
        let _kept = then(&farm);
        assert!(passes(&farm, 3, &loser), "it has waited");
        loser.join().unwrap()
    });
    drop(open);
    farm.finish();
    outcome
}

#[test]
fn a_second_try_that_has_lost_its_directory_does_not_wait_for_the_turn() {
    assert_eq!(lose_in_the_queue("mkdir", |farm| farm.node(1).set_failpoints("")), Err(Errno::NOENT));
}

#[test]
fn nor_does_it_say_estale_if_the_name_comes_back_too_late_for_that() {
    for make in ["mkdir", "touch"] {
        let outcome = lose_in_the_queue(make, |farm| {
            farm.node(1).set_failpoints("fuse.turn.loser_at_source hold");
            farm.node(1).wait_for_failpoint("fuse.turn.loser_at_source");
            farm.shell(&format!("{make} 2/old/second"));
            let open = File::open(farm.path(2, "old/second")).unwrap();
            farm.node(1).set_failpoints("");
            open
        });
        assert_eq!(outcome, Err(Errno::NOENT));
    }
}

#[test]
fn nor_if_it_comes_back_just_after_the_kernel_has_heard_that_its_dentry_is_wrong() {
    let outcome = lose_in_the_queue("mkdir", |farm| {
        let node = farm.node(1);
        // The first lookup passes both points, and the second stops at the first.
        for (point, times) in [("turn.loser_at_source", 1), ("lookup.begin", 1), ("turn.loser_at_source", 2)]
        {
            node.set_failpoints(&format!("fuse.{point} hold"));
            wait_until(point, || node.log().matches(&format!("failpoint fuse.{point}")).count() >= times);
        }
        farm.shell("mkdir 2/old/second");
        let open = File::open(farm.path(2, "old/second")).unwrap();
        node.set_failpoints("");
        open
    });
    assert_eq!(outcome, Err(Errno::NOENT));
}

#[test]
fn nor_does_one_wait_whose_new_parent_has_moved() {
    let farm = Farm::new(4);
    farm.shell("mkdir -p 2/old/{first,second} 2/new 3/top/new");
    farm.node(2).set_failpoints("fs.pledge.giving skip");
    farm.node(0).set_failpoints("fuse.rename.made hold");
    farm.node(1).set_failpoints("fuse.turn.second_try sleep:1");
    let outcome = thread::scope(|scope| {
        start(scope, &farm, 0, "old/first", "new/first");
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        let loser = start(scope, &farm, 1, "old/second", "top/new/second");
        farm.node(1).wait_for_failpoint("fuse.turn.second_try");
        farm.shell("mv 3/top/new 3/top/other");
        assert!(passes(&farm, 3, &loser), "it has waited");
        loser.join().unwrap()
    });
    assert_eq!(outcome, Err(Errno::NOENT));
    farm.finish();
}

#[test]
fn a_move_that_is_refused_waits_for_no_unrelated_one() {
    known_bug("renames-of-directories-queue-for-one-turn", "it has waited", || {
        let farm = Farm::new(4);
        farm.shell("mkdir -p 2/0/old 3/1/old");
        [2, 3].iter().for_each(|node| farm.node(*node).set_failpoints("fs.pledge.giving skip"));
        farm.node(0).set_failpoints("fs.move.intended hold");
        let has_passed = thread::scope(|scope| {
            start(scope, &farm, 0, "0/old", "0/new");
            farm.node(0).wait_for_failpoint("fs.move.intended");
            passes_within(Duration::from_secs(3), &farm, 4, &start(scope, &farm, 1, "1/old", "1/new"))
        });
        farm.finish();
        assert!(has_passed, "it has waited");
    });
}
