//! Renames that the kernel would settle by itself, and wrongly, because another node got in between its lookups.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Barrier;
use std::thread;

use super::moving::pass_over_others;
use crate::common::{Farm, in_parallel, wait_until};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

/// What the loser's kernel knows of `todo/frame` and `taken/frame`: a script, run with `$0` as the
/// winner's side and `$1` as the loser's.
const PASTS: [&str; 6] = [
    "touch $0/todo/frame",
    "touch $1/todo/frame",
    "touch $1/todo/frame $1/taken/frame",
    // It has to look the target up twice, since its entry is for a file that has been replaced.
    "touch $1/taken/frame $0/todo/frame $0/taken/new; mv $0/taken/new $0/taken/frame",
    "touch $1/taken/frame; mv $0/taken/frame $0/todo/frame",
    // It has the source cached, and yet last saw the file under the target's name.
    "touch $1/todo/frame; ln $1/todo/frame $1/taken/frame; rm $0/taken/frame",
];

/// Two for each name, at the most.
const LOOKUPS_MAX: usize = 4;

/// What the loser of a rename that must not replace is told: the source has gone, or the target has come.
fn is_lost<T>(outcome: Result<T, Errno>) -> bool {
    matches!(outcome, Err(Errno::NOENT | Errno::EXIST))
}

/// For every past and every lookup: holds a rename with `flags` there, and lets a plain one on another node pass it.
fn overtake_at_each_lookup(flags: RenameFlags) {
    let farm = Farm::new(2);
    let (loser, mut overtaken) = (farm.node(1), 0);
    let holds = || loser.log().matches("failpoint fuse.lookup.begin").count();
    for (number, past) in PASTS.iter().enumerate() {
        for lookups in 0..LOOKUPS_MAX {
            let case = format!("{number}-{lookups}");
            farm.shell(&format!("mkdir -p 1/{case}/todo 1/{case}/taken"));
            let open = |node, dir| File::open(farm.path(node, format!("{case}/{dir}"))).unwrap();
            let sides = [0, 1].map(|node| (open(node, "todo"), open(node, "taken")));
            let claim =
                |node: usize, flags| renameat_with(&sides[node].0, "frame", &sides[node].1, "frame", flags);
            farm.shell(&format!("bash -ec '{past}' 0/{case} 1/{case}"));

            let before = holds();
            loser.set_failpoints(&format!("fuse.lookup.begin hold {lookups}"));
            let outcomes = thread::scope(|scope| {
                let slow = scope.spawn(|| claim(1, flags));
                wait_until("the rename to be held or done", || holds() > before || slow.is_finished());
                overtaken += usize::from(holds() > before);
                let quick = claim(0, RenameFlags::empty());
                loser.set_failpoints("");
                [quick, slow.join().unwrap()]
            });
            let has_one_winner = outcomes.contains(&Ok(())) && outcomes.contains(&Err(Errno::NOENT));
            // An exchange that was over first has left the other a source.
            let was_first = flags == RenameFlags::EXCHANGE && holds() == before && outcomes == [Ok(()); 2];
            assert!(has_one_winner || was_first, "{outcomes:?} after {lookups} lookups, and `{past}`");
        }
    }
    assert!(overtaken >= PASTS.len());
    farm.finish();
}

#[test]
fn a_rename_that_is_overtaken_at_any_of_its_lookups_loses() {
    overtake_at_each_lookup(RenameFlags::empty());
}

#[test]
fn an_exchange_that_is_overtaken_at_any_of_its_lookups_loses() {
    overtake_at_each_lookup(RenameFlags::EXCHANGE);
}

#[test]
fn a_rename_that_must_not_replace_is_not_refused_for_a_name_that_came_after_its_source_went() {
    for make in ["touch", "ln -s nowhere", "mkfifo", "mkdir"] {
        let farm = Farm::new(2);
        farm.shell(&format!("{make} 0/source"));
        farm.node(1).set_failpoints("fuse.lookup.begin hold 1");
        let outcome = thread::scope(|scope| {
            let [from, to] = ["source", "target"].map(|name| farm.path(1, name));
            let rename = scope.spawn(|| renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE));
            farm.node(1).wait_for_failpoint("fuse.lookup.begin");
            farm.shell(&format!("rm -r 0/source; {make} 0/target"));
            farm.node(1).set_failpoints("");
            rename.join().unwrap()
        });
        assert_eq!(outcome, Err(Errno::NOENT), "{make}");
        farm.finish();
    }
}

#[test]
fn a_rename_that_must_not_replace_may_pass_through_a_link_that_is_called_like_its_target() {
    let farm = Farm::new(2);
    farm.shell("ls 1; cd 0; mkdir dir; touch dir/source; ln -s dir target");
    let [from, to] = ["target/source", "target/target"].map(|name| farm.path(1, name));
    assert_eq!(renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE), Ok(()));
    farm.finish();
}

#[test]
fn a_rename_that_must_not_replace_may_be_led_by_another_link_through_one_that_is_called_like_its_target() {
    let farm = Farm::new(2);
    farm.shell("ls 1; cd 0; mkdir dir; touch dir/source; ln -s dir target; ln -s target way");
    let [from, to] = ["way/source", "way/target"].map(|name| farm.path(1, name));
    assert_eq!(renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE), Ok(()));
    farm.finish();
}

#[test]
fn a_rename_that_must_not_replace_cannot_pass_through_a_file_that_is_called_like_its_target() {
    let farm = Farm::new(2);
    farm.shell("ls 1; touch 0/source 0/target");
    let [from, to] = ["source", "target/target"].map(|name| farm.path(1, name));
    assert_eq!(renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE), Err(Errno::NOTDIR));
    farm.finish();
}

#[test]
fn a_directory_that_is_in_the_way_of_a_rename_keeps_its_path_for_those_who_have_it_open() {
    let farm = Farm::new(2);
    farm.shell("mkdir 1/target");
    let open = File::open(farm.path(1, "target")).unwrap();
    farm.shell("touch 0/source 0/target/file");
    let [from, to] = ["source", "target"].map(|name| farm.path(1, name));
    assert_eq!(renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE), Err(Errno::EXIST));
    let path = fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd())).unwrap();
    assert!(path.ends_with("target"), "{path:?}");
    drop(open);
    farm.finish();
}

#[test]
fn a_claim_by_the_same_rename_has_exactly_one_winner() {
    const NODES: usize = 4;
    let farm = Farm::new(NODES);
    // The target is absent, or there already; the source is a file or a directory.
    farm.shell("cd 0; mkdir todo taken; touch todo/{0..399} taken/{200..399}; mkdir todo/{400..599}");
    let start = Barrier::new(NODES);
    let won = in_parallel(NODES, |node| {
        let claim = |frame: usize| {
            let from = farm.path(node, format!("todo/{frame}"));
            if frame.is_multiple_of(2) {
                _ = from.exists();
            }
            start.wait();
            fs::rename(from, farm.path(node, format!("taken/{frame}")))
                .map(|()| frame)
                .map_err(|error| error.kind())
        };
        (0..600).map(claim).filter(|claim| *claim != Err(ErrorKind::NotFound)).collect::<Vec<_>>()
    });
    let mut won = won.concat();
    won.sort();
    assert_eq!(won, Vec::from_iter((0..600).map(Ok)));
    farm.finish();
}

#[test]
fn a_claim_that_must_not_replace_has_exactly_one_winner() {
    const NODES: usize = 4;
    let farm = Farm::new(NODES);
    farm.shell("cd 0; mkdir todo taken; touch todo/{0..599}");
    let start = Barrier::new(NODES);
    let won = in_parallel(NODES, |node| {
        let claim = |frame: usize| {
            let [from, to] = ["todo", "taken"].map(|dir| farm.path(node, format!("{dir}/{frame}")));
            start.wait();
            renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE).map(|()| frame)
        };
        (0..600).map(claim).filter(|claim| !is_lost(*claim)).collect::<Vec<_>>()
    });
    let mut won = won.concat();
    won.sort_by_key(|claim| claim.ok());
    assert_eq!(won, Vec::from_iter((0..600).map(Ok)));
    farm.finish();
}

#[test]
fn a_claim_has_one_winner_though_the_file_was_put_back() {
    let farm = Farm::new(2);
    farm.shell("touch 0/taken");
    let turn = Barrier::new(2);
    let outcomes = in_parallel(2, |node| {
        let (todo, taken) = (farm.path(node, "todo"), farm.path(node, "taken"));
        let claim = |_| {
            let was_seen = taken.exists();
            turn.wait();
            let was_put_back = node != 0 || fs::rename(&taken, &todo).is_ok();
            turn.wait();
            let claimed = renameat_with(CWD, &todo, CWD, &taken, RenameFlags::NOREPLACE);
            turn.wait();
            (was_seen && was_put_back, claimed)
        };
        (0..500).map(claim).collect::<Vec<_>>()
    });
    for round in outcomes[0].iter().copied().zip(outcomes[1].iter().copied()) {
        let ((true, one), (true, other)) = round else { panic!("{round:?}") };
        assert!(one.is_ok() && is_lost(other) || is_lost(one) && other.is_ok(), "{round:?}");
    }
    farm.finish();
}

#[test]
fn a_claim_that_is_overtaken_loses_though_its_kernel_has_known_the_file_as_the_target() {
    // The kernel refuses by itself while it has the old name. It may forget an unused one, and a directory's follows it.
    let cases: [(_, _, &[Errno]); 4] = [
        ("touch", true, &[Errno::EXIST]),
        ("touch", false, &[Errno::EXIST, Errno::NOENT]),
        ("ln -s nowhere", true, &[Errno::EXIST]),
        ("mkdir", true, &[Errno::NOENT]),
    ];
    for (make, is_open, due) in cases {
        let farm = Farm::new(2);
        farm.shell(&format!("{make} 0/taken; stat 1/taken"));
        let claim = |node| {
            let [todo, taken] = ["todo", "taken"].map(|name| farm.path(node, name));
            renameat_with(CWD, todo, CWD, taken, RenameFlags::NOREPLACE)
        };
        // This keeps the loser's kernel from forgetting the name that it first met.
        let flags = rustix::fs::OFlags::PATH | rustix::fs::OFlags::NOFOLLOW;
        let pin = is_open.then(|| rustix::fs::open(farm.path(1, "taken"), flags, 0.into()).unwrap());
        fs::rename(farm.path(0, "taken"), farm.path(0, "todo")).unwrap();
        if let Some(dir) = pin.as_ref().filter(|_| make == "mkdir") {
            let path = || fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd())).unwrap();
            wait_until("the kernel to follow", || path().ends_with("todo"));
        }
        pass_over_others(&farm);
        farm.node(1).set_failpoints("fuse.lookup.begin hold 1");
        let outcomes = thread::scope(|scope| {
            let slow = scope.spawn(|| claim(1));
            farm.node(1).wait_for_failpoint("fuse.lookup.begin");
            let quick = claim(0);
            farm.node(1).set_failpoints("");
            [quick, slow.join().unwrap()]
        });
        let is_due = |error: Errno| due.contains(&error);
        assert!(outcomes[0].is_ok() && outcomes[1].is_err_and(is_due), "{make}: {outcomes:?}");
        drop(pin);
        farm.finish();
    }
}

#[test]
fn an_exchange_that_races_a_rename_never_succeeds_without_happening() {
    let farm = Farm::new(2);
    let turn = Barrier::new(2);
    let outcomes = in_parallel(2, |node| {
        let (a, b) = (farm.path(node, "a"), farm.path(node, "b"));
        // Node 1 exchanges, and has known the first file under the second name.
        let round = |_| {
            let mut is_set_up = node == 1 || fs::write(&b, "first").is_ok();
            turn.wait();
            is_set_up &= b.exists();
            turn.wait();
            is_set_up &= node == 1 || fs::rename(&b, &a).and_then(|()| fs::write(&b, "second")).is_ok();
            turn.wait();
            let flags = [RenameFlags::empty(), RenameFlags::EXCHANGE][node];
            let has_moved = renameat_with(CWD, &a, CWD, &b, flags).is_ok();
            turn.wait();
            let left = if node == 0 { fs::read_to_string(&b).ok() } else { None };
            (is_set_up, has_moved, left)
        };
        (0..500).map(round).collect::<Vec<_>>()
    });
    for (renamer, exchanger) in outcomes[0].iter().zip(&outcomes[1]) {
        assert!(renamer.0 && exchanger.0 && renamer.1);
        assert_eq!(renamer.2.as_deref(), Some(if exchanger.1 { "second" } else { "first" }));
    }
    farm.finish();
}

#[test]
fn a_directory_that_another_node_moved_can_be_moved_on() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/a/dir/inner 0/b 0/c");
    let open = File::open(farm.path(1, "a/dir")).unwrap();
    fs::rename(farm.path(0, "a/dir"), farm.path(0, "b/dir")).unwrap();
    fs::rename(farm.path(1, "b/dir"), farm.path(1, "c/dir")).unwrap();
    assert_eq!(fs::metadata(farm.path(1, "c/dir")).unwrap().ino(), open.metadata().unwrap().ino());

    // And what is in it, by a path through it.
    assert!(farm.path(1, "c/dir/inner").exists() && !farm.path(1, "c/dir/renamed").exists());
    fs::rename(farm.path(0, "c/dir"), farm.path(0, "a/dir")).unwrap();
    fs::rename(farm.path(1, "a/dir/inner"), farm.path(1, "a/dir/renamed")).unwrap();
    let exists = |name| rustix::fs::statat(&open, name, rustix::fs::AtFlags::empty()).is_ok();
    assert!(exists("renamed") && !exists("inner"));
    drop(open);
    farm.finish();
}

#[test]
fn a_path_leads_through_a_moved_directory_whose_old_parent_is_locked() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 1/old/dir 1/new; touch 1/old/dir/file");
    let open = File::open(farm.path(1, "old/dir")).unwrap();
    fs::rename(farm.path(0, "old/dir"), farm.path(0, "new/dir")).unwrap();
    farm.node(1).set_failpoints("fuse.make.begin hold");
    let found = thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(farm.path(1, "old/other")).unwrap());
        farm.node(1).wait_for_failpoint("fuse.make.begin");
        let found = fs::metadata(farm.path(1, "new/dir/file")).map(drop).map_err(|error| error.kind());
        farm.node(1).set_failpoints("");
        found
    });
    assert_eq!(found, Ok(()));

    // What is open follows, and goes on working.
    let path = || fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd())).unwrap();
    wait_until("the kernel to follow", || path().ends_with("new/dir"));
    rustix::fs::statat(&open, "file", rustix::fs::AtFlags::empty()).unwrap();
    drop(open);
    farm.finish();
}

#[test]
fn a_moved_directory_that_was_entered_while_its_old_parent_was_locked_stays_coherent() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 1/old/dir 1/new; touch 1/old/dir/gone");
    let enter = |path| rustix::fs::open(farm.path(1, path), rustix::fs::OFlags::PATH, 0.into());
    let pin = enter("old/dir").unwrap();
    fs::rename(farm.path(0, "old/dir"), farm.path(0, "new/dir")).unwrap();
    farm.node(1).set_failpoints("fuse.make.begin hold");
    let entered = thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(farm.path(1, "old/other")).unwrap());
        farm.node(1).wait_for_failpoint("fuse.make.begin");
        let entered = enter("new/dir");
        farm.node(1).set_failpoints("");
        entered.unwrap()
    });
    let ways = [format!("/proc/self/fd/{}", entered.as_raw_fd()).into(), farm.path(1, "new/dir")];
    let look = |dir: &std::path::PathBuf| {
        let names: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        let metadata = fs::metadata(dir).unwrap();
        (names, dir.join("made").exists(), metadata.mode(), metadata.modified().unwrap())
    };
    let changes: [&dyn Fn(); 4] = [
        &|| fs::write(ways[0].join("made"), "").unwrap(),
        &|| fs::remove_file(ways[0].join("made")).unwrap(),
        &|| fs::set_permissions(&ways[0], std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap(),
        &|| fs::remove_file(farm.path(0, "new/dir/gone")).unwrap(),
    ];
    for (step, change) in changes.iter().enumerate() {
        wait_until("the directory to be cached", || {
            ways.iter().for_each(|way| _ = look(way));
            let asked = farm.node(1).counter("/fuse/calls/getattr");
            ways.iter().for_each(|way| _ = way.metadata().unwrap());
            farm.node(1).counter("/fuse/calls/getattr") == asked
        });
        change();
        let seen = ways.each_ref().map(look);
        let due = look(&farm.path(0, "new/dir"));
        assert!(seen.iter().all(|seen| *seen == due), "step {step}: {seen:?}, and not {due:?}");
    }
    drop((pin, entered));
    farm.finish();
}

#[test]
fn a_waiting_lookup_is_not_given_the_file_that_a_rename_would_have_moved_had_it_been_first() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    for dir in ["a", "b", "c"] {
        farm.shell(&format!("mkdir 1/{dir}; echo new > 1/{dir}/other; echo old > 1/{dir}/from"));
        let path = |node, name| farm.path(node, format!("{dir}/{name}"));
        let renames = node.counter("/fuse/calls/rename");
        node.set_failpoints("fuse.rename.begin hold");
        let (seen, old) = thread::scope(|scope| {
            scope.spawn(|| fs::rename(path(1, "from"), path(1, "to")).unwrap());
            wait_until("the rename to arrive", || node.counter("/fuse/calls/rename") > renames);
            let old = fs::metadata(path(0, "from")).unwrap().ino();
            fs::hard_link(path(0, "from"), path(0, "kept")).unwrap();
            fs::rename(path(0, "other"), path(0, "from")).unwrap();
            let asked = || node.counter("/fuse/calls/lookup") + node.counter("/fuse/calls/getattr");
            let before = asked();
            let look = scope.spawn(|| fs::metadata(path(1, "to")).map(|found| found.ino()).ok());
            wait_until("the walk to begin", || asked() > before);
            node.set_failpoints("");
            (look.join().unwrap(), old)
        });
        assert_ne!(seen, Some(old));
    }
    farm.finish();
}

#[test]
fn replacing_one_name_of_a_file_shows_at_once_under_its_other() {
    let farm = Farm::new(1);
    farm.shell("cd 0; touch new replaced; ln replaced other");
    assert_eq!(fs::metadata(farm.path(0, "other")).unwrap().nlink(), 2);
    fs::rename(farm.path(0, "new"), farm.path(0, "replaced")).unwrap();
    assert_eq!(fs::metadata(farm.path(0, "other")).unwrap().nlink(), 1);
    farm.finish();
}

/// Node 1 renames `source` to `target`. Node 0 runs `first` between its two lookups, and another script while its
/// `second` try is held at a failpoint.
fn rename_beside(setup: &str, first: &str, second: Option<(&str, &str)>) -> Result<(), Errno> {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    let node = farm.node(1);
    farm.shell(setup);
    let holds = || node.log().matches("failpoint fuse.").count();
    let top = File::open(farm.path(1, "")).unwrap();
    node.set_failpoints("fuse.lookup.begin hold 1");
    let outcome = thread::scope(|scope| {
        let rename = scope.spawn(|| rustix::fs::renameat(&top, "source", &top, "target"));
        node.wait_for_failpoint("fuse.lookup.begin");
        farm.shell(&format!("cd 0; {first}"));
        if let Some((hold, script)) = second {
            node.set_failpoints(hold);
            wait_until("the second try", || holds() > 1 || rename.is_finished());
            farm.shell(&format!("cd 0; {script}"));
        }
        node.set_failpoints("");
        rename.join().unwrap()
    });
    drop(top);
    farm.finish();
    outcome
}

#[test]
fn a_rename_is_not_refused_for_a_file_and_a_directory_that_never_existed_together() {
    assert_eq!(rename_beside("touch 0/source", "rm source; mkdir target", None), Err(Errno::NOENT));
    assert_eq!(rename_beside("mkdir 0/source", "rmdir source; touch source target", None), Ok(()));
    assert_eq!(rename_beside("touch 0/source 1/target", "rm *; mkdir source target", None), Ok(()));
    assert_eq!(rename_beside("touch 0/source", "mkdir target", None), Err(Errno::ISDIR));
}

#[test]
fn a_rename_that_was_sent_back_for_its_source_is_not_sent_back_again_for_its_target() {
    let second = ("fuse.rename.begin hold", "mv target moved; mkdir target");
    assert_eq!(rename_beside("touch 0/source", "rm source; mkdir source target", Some(second)), Ok(()));
}

#[test]
fn a_directory_that_was_in_the_way_of_a_rename_whose_source_was_replaced_has_a_path_for_who_enters_it() {
    let cases = [
        ("mkdir", RenameFlags::NOREPLACE, Errno::EXIST),
        ("ln -s nowhere", RenameFlags::empty(), Errno::ISDIR),
    ];
    for (make, flags, error) in cases {
        let farm = Farm::new(2);
        farm.shell(&format!("{make} 0/source"));
        let [from, to] = ["source", "target"].map(|name| farm.path(1, name));
        let enter = || rustix::fs::open(&to, rustix::fs::OFlags::PATH, 0.into()).unwrap();
        farm.node(1).set_failpoints("fuse.lookup.begin hold 1");
        let (outcome, entered) = thread::scope(|scope| {
            let rename = scope.spawn(|| (renameat_with(CWD, &from, CWD, &to, flags), enter()));
            farm.node(1).wait_for_failpoint("fuse.lookup.begin");
            farm.shell(&format!("cd 0; {make} new; mv -T new source; mkdir target"));
            farm.node(1).set_failpoints("");
            rename.join().unwrap()
        });
        assert_eq!(outcome, Err(error));
        assert!(to.exists());
        assert_eq!(fs::read_link(format!("/proc/self/fd/{}", entered.as_raw_fd())).unwrap(), to);
        drop(entered);
        farm.finish();
    }
}

/// Node 1 opens the path of a file, which is then removed. Its next call is a rename. All paths start at `top`.
fn rename_after_a_look_elsewhere(farm: &Farm, top: &File, [from, to]: [&str; 2]) -> Result<(), Errno> {
    let look = |path| rustix::fs::openat(top, path, rustix::fs::OFlags::PATH, 0.into()).unwrap();
    // Then nothing but lookups comes between the two calls. To read the counter may count too.
    let asked = || farm.node(1).counter("/fuse/calls/getattr");
    wait_until("the directories to be cached", || {
        let [first, second] = [asked(), asked()];
        drop(["dir/.", "other/file"].map(look));
        asked() - second == second - first
    });
    let _file = look("other/file");
    fs::remove_file(farm.path(0, "top/other/file")).unwrap();
    rustix::fs::renameat(top, from, top, to)
}

/// To send it back would cost `dir` its dentry, and with that its path and the mounts in it.
#[test]
fn a_rename_is_not_sent_back_for_a_file_that_an_earlier_call_has_looked_at() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/top/{dir,other}; touch 0/top/{dir/source,other/file}");
    let top = File::open(farm.path(1, "top")).unwrap();
    assert_eq!(rename_after_a_look_elsewhere(&farm, &top, ["dir/source", "dir/target"]), Ok(()));
    assert_eq!(farm.node(1).counter("/fuse/callers_sent_back"), 0);
    drop(top);
    farm.finish();
}

#[test]
fn a_rename_keeps_its_second_try_though_a_file_that_an_earlier_call_has_looked_at_is_gone() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("mkdir -p 0/top/{source,target,dir,other}; touch 0/top/other/file");
    let top = File::open(farm.path(1, "top")).unwrap();
    farm.node(1).set_failpoints("fuse.rename.begin hold");
    let outcome = thread::scope(|scope| {
        let rename = scope.spawn(|| rename_after_a_look_elsewhere(&farm, &top, ["source", "target"]));
        farm.node(1).wait_for_failpoint("fuse.rename.begin");
        farm.shell("cd 0/top; mv target moved; mkdir target");
        farm.node(1).set_failpoints("");
        rename.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    drop(top);
    farm.finish();
}

/// The lookup of its source follows one of its target's name, so the node cannot tell which is which.
#[test]
fn a_rename_between_names_that_are_alike_is_not_sent_back_twice() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    let node = farm.node(1);
    farm.shell("mkdir -p 0/todo/shot 0/done; touch 0/todo/shot/frame 0/done/shot");
    let [todo, done] = ["todo", "done"].map(|name| File::open(farm.path(1, name)).unwrap());
    let look = |dir: &File, path| rustix::fs::openat(dir, path, rustix::fs::OFlags::PATH, 0.into()).unwrap();
    let asked = || node.counter("/fuse/calls/getattr");
    let outcome = thread::scope(|scope| {
        let rename = scope.spawn(|| {
            wait_until("the directories to be cached", || {
                let [first, second] = [asked(), asked()];
                drop([look(&todo, "."), look(&done, "shot")]);
                asked() - second == second - first
            });
            let _file = look(&done, "shot");
            // On another thread, since a request of this one would part the two lookups.
            scope.spawn(|| node.set_failpoints("fuse.lookup.begin hold")).join().unwrap();
            rustix::fs::renameat(&todo, "shot", &done, "shot")
        });
        node.wait_for_failpoint("fuse.lookup.begin");
        farm.shell("cd 0/done; rm shot; mkdir shot");
        node.set_failpoints("fuse.rename.begin hold");
        node.wait_for_failpoint("fuse.rename.begin");
        farm.shell("cd 0/done; mv shot moved; mkdir shot");
        node.set_failpoints("");
        rename.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    farm.shell("test -e 1/done/shot/frame; test ! -e 1/todo/shot; touch 1/done/moved/alive");
    drop((todo, done));
    farm.finish();
}

#[test]
fn a_rename_is_not_refused_for_files_that_never_existed_together_in_its_second_try() {
    allmend_env::known_bug("the-kernel-refuses-a-rename-by-two-lookups", "by two moments", || {
        // The new source contradicts a dentry, and so is found twice.
        let second = ("fuse.lookup.found hold 1", "rmdir source target; touch target");
        let outcome = rename_beside("touch 0/source", "rm source; mkdir source target", Some(second));
        assert_eq!(outcome, Err(Errno::NOENT), "it was judged by two moments");
    });
}

/// A descriptor stands in for a call that has just looked its source up.
#[test]
fn a_file_whose_name_was_replaced_as_it_got_another_can_be_linked_to() {
    let farm = Farm::new(2);
    // Set-user-ID, or the check of `protected_hardlinks` would fetch the count anew.
    farm.shell("touch 0/old 0/new; chmod u+s 0/old");
    let old = File::open(farm.path(1, "old")).unwrap();
    farm.node(1).set_failpoints("fuse.rename.begin hold");
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(farm.path(1, "new"), farm.path(1, "old")).unwrap());
        farm.node(1).wait_for_failpoint("fuse.rename.begin");
        farm.shell("ln 0/old 0/kept");
        farm.node(1).set_failpoints("");
    });
    let linked = rustix::fs::linkat(&old, "", CWD, farm.path(1, "again"), rustix::fs::AtFlags::EMPTY_PATH);
    drop(old);
    farm.finish();
    assert_eq!(linked, Ok(()), "the file has a name");
}

#[test]
fn an_open_file_whose_name_was_removed_as_it_got_another_can_be_linked_to() {
    assert!(link_after_a_removal(rustix::fs::OFlags::RDONLY) > 0, "{NO_LINKS}");
}

#[test]
fn so_can_one_that_only_a_path_descriptor_holds() {
    link_after_a_removal(rustix::fs::OFlags::PATH);
}

#[test]
fn even_by_a_call_that_has_sent_its_last_request_before_the_removal_ends() {
    allmend_env::known_bug("link-misses-a-file-that-has-a-name", NO_LINKS, || {
        // The count is put right after 0.1 s, which a thread on a busy machine can sleep through.
        (0..5).for_each(|_| assert!(link_after_a_removal(rustix::fs::OFlags::PATH) > 0, "{NO_LINKS}"));
    });
}

const NO_LINKS: &str = "the kernel counts no link";

/// Returns the kernel's count of links as the removal returned. A `linkat` that has sent its last request goes by that.
fn link_after_a_removal(how: rustix::fs::OFlags) -> u32 {
    use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
    let farm = Farm::new(2);
    // Set-user-ID, or the check of `protected_hardlinks` would fetch the count anew.
    farm.shell("touch 0/old; chmod u+s 0/old");
    let old = rustix::fs::open(farm.path(1, "old"), how | OFlags::CLOEXEC, Mode::empty()).unwrap();
    farm.node(1).set_failpoints("fuse.remove.begin hold");
    let links = thread::scope(|scope| {
        let removal = scope.spawn(|| {
            fs::remove_file(farm.path(1, "old")).unwrap();
            let unasked = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            rustix::fs::statx(&old, "", unasked, StatxFlags::NLINK).unwrap().stx_nlink
        });
        farm.node(1).wait_for_failpoint("fuse.remove.begin");
        farm.shell("ln 0/old 0/kept");
        farm.node(1).set_failpoints("");
        removal.join().unwrap()
    });
    let linked = rustix::fs::linkat(&old, "", CWD, farm.path(1, "again"), AtFlags::EMPTY_PATH);
    drop(old);
    farm.finish();
    assert_eq!(linked, Ok(()), "the file has a name");
    links
}
