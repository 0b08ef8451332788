//! The kernel starts a call again after `ESTALE`, but only once. No race may send a call back twice.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use super::gates::cache_path;
use super::moving::pass_over_others;
use crate::common::{Farm, unseen, wait_until};
use rustix::fs::{Access, AtFlags, CWD, OFlags, RawDir, RenameFlags, access, renameat_with, statat};
use rustix::io::Errno;

/// Far longer than a node holds a file for a thread that it does not hear from.
const LONG_WAIT: Duration = Duration::from_secs(4);

/// Node 0 moves `old/dir` to `new/dir`. `walk` then runs while node 1 cannot move its own entry, and is given `new`.
fn with_immovable_entry<T>(farm: &Farm, walk: impl FnOnce(&File) -> T) -> T {
    farm.shell("mkdir -p 1/old/dir 1/new; touch 1/old/dir/file 1/old/other");
    let [_pin, new] = ["old/dir", "new"].map(|path| File::open(farm.path(1, path)).unwrap());
    pass_over_others(farm);
    farm.node(1).set_failpoints("fuse.remove.begin hold");
    thread::scope(|scope| {
        scope.spawn(|| fs::remove_file(farm.path(1, "old/other")).unwrap());
        farm.node(1).wait_for_failpoint("fuse.remove.begin");
        // Any sooner, and the kernel would simply follow.
        fs::rename(farm.path(0, "old/dir"), farm.path(0, "new/dir")).unwrap();
        let outcome = walk(&new);
        farm.node(1).set_failpoints("");
        outcome
    })
}

#[test]
fn a_path_may_begin_with_a_moved_directory() {
    let farm = Farm::new(2);
    let found = with_immovable_entry(&farm, |new| statat(new, "dir/file", AtFlags::empty()).map(drop));
    assert_eq!(found, Ok(()));
    farm.finish();
}

/// The two paths of a rename can lead to different inodes of one directory, and the other way round in its second try.
#[test]
fn a_directory_is_renamed_to_its_own_name_whichever_inode_of_its_parent_each_path_finds() {
    rename_to_its_own_name("mkdir -p 1/old/dir/inner");
}

#[test]
fn a_directory_that_is_not_empty_is_renamed_to_its_own_name_too() {
    rename_to_its_own_name("mkdir -p 1/old/dir/inner/frames");
}

fn rename_to_its_own_name(set_up: &str) {
    let farm = Farm::new(2);
    let node = farm.node(1);
    farm.shell(set_up);
    let enter = |dir: &File, name| rustix::fs::openat(dir, name, OFlags::PATH, 0.into()).unwrap();
    let mut first = enter(&File::open(farm.path(1, "old")).unwrap(), "dir");
    let mut second = with_immovable_entry(&farm, |new| enter(new, "dir"));
    let [from, to] = [&first, &second].map(|dir| format!("/proc/self/fd/{}/inner", dir.as_raw_fd()));
    node.set_failpoints("fuse.rename.begin hold");
    let outcome = thread::scope(|scope| {
        let caller = scope.spawn(|| rustix::fs::rename(from, to));
        wait_until("the first attempt", || {
            node.log().contains("failpoint fuse.rename.begin") || caller.is_finished()
        });
        let spare = first.try_clone().unwrap();
        rustix::io::dup2(&second, &mut first).unwrap();
        rustix::io::dup2(&spare, &mut second).unwrap();
        node.clear_failpoints();
        caller.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    assert!(farm.path(1, "new/dir/inner").is_dir());
    drop((first, second));
    farm.finish();
}

#[test]
fn a_file_that_is_replaced_under_both_attempts_is_found_however_long_each_takes() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    farm.shell("touch 0/file");
    let holds = |step: &str| node.log().matches(&format!("failpoint fuse.{step}.begin")).count();
    let replace = || {
        farm.shell("touch 0/new; mv 0/new 0/file");
        thread::sleep(LONG_WAIT / 2);
    };
    let outcome = thread::scope(|scope| {
        node.set_failpoints("fuse.setattr.begin hold");
        let caller = scope.spawn(|| rustix::fs::chmod(farm.path(1, "file"), 0o600.into()));
        wait_until("the first attempt", || holds("setattr") == 1);
        replace();
        node.set_failpoints("fuse.lookup.begin hold");
        wait_until("the second attempt to begin", || holds("lookup") == 1);
        thread::sleep(LONG_WAIT);
        node.set_failpoints("fuse.setattr.begin hold");
        wait_until("the second attempt", || holds("setattr") == 2);
        replace();
        node.set_failpoints("");
        caller.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    farm.finish();
}

/// Removes `dir` on node 0, and waits until it has been freed.
fn free_dir(farm: &Farm) {
    fs::remove_dir(farm.path(0, "dir")).unwrap();
    wait_until("the directory to be freed", || farm.node(0).counter("/fs/orphans") == 0);
}

/// Holds each attempt of `call` at `step`, and removes `dir` under it.
fn remove_under_each_attempt(step: &str, call: fn(PathBuf) -> std::io::Result<()>) -> Result<(), ErrorKind> {
    let farm = Farm::new(2);
    let node = farm.node(1);
    farm.shell("mkdir 0/dir");
    let holds = |step: &str| node.log().matches(&format!("failpoint fuse.{step}.begin")).count();
    let hold = format!("fuse.{step}.begin hold");
    let outcome = thread::scope(|scope| {
        node.set_failpoints(&hold);
        let caller = scope.spawn(|| call(farm.path(1, "dir")).map_err(|error| error.kind()));
        wait_until("the first attempt", || holds(step) == 1);
        free_dir(&farm);
        farm.shell("mkdir 0/dir");
        node.set_failpoints("fuse.lookup.begin hold");
        wait_until("the second attempt to begin", || holds("lookup") == 1 || caller.is_finished());
        node.set_failpoints(&hold);
        wait_until("the second attempt", || holds(step) == 2 || caller.is_finished());
        // This one may be held for the caller, and so never be freed.
        fs::remove_dir(farm.path(0, "dir")).unwrap();
        thread::sleep(LONG_WAIT / 2);
        node.set_failpoints("");
        caller.join().unwrap()
    });
    farm.finish();
    outcome
}

#[test]
fn a_directory_that_is_removed_under_both_attempts_is_not_found() {
    assert_eq!(
        remove_under_each_attempt("opendir", |dir| File::open(dir).map(drop)),
        Err(ErrorKind::NotFound)
    );
}

#[test]
fn nothing_is_made_in_a_directory_that_is_removed_under_both_attempts() {
    assert_eq!(
        remove_under_each_attempt("make", |dir| fs::create_dir(dir.join("inner"))),
        Err(ErrorKind::NotFound)
    );
}

#[test]
fn looking_at_a_directory_that_is_open_does_not_pass_for_its_entry_having_moved() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 1/old/dir");
    let open = File::open(farm.path(1, "old/dir")).unwrap();
    let found = with_immovable_entry(&farm, |new| {
        statat(new, "dir/file", AtFlags::empty()).unwrap();
        open.metadata().unwrap();
        statat(new, "dir/file", AtFlags::empty()).map(drop)
    });
    assert_eq!(found, Ok(()));
    drop(open);
    farm.finish();
}

#[test]
fn many_threads_may_walk_through_a_moved_directory_at_once() {
    let farm = Farm::new(2);
    let errors = with_immovable_entry(&farm, |new| {
        // Opening a file ends a thread's record, so each walk is free to try the move again.
        let walk = |_| rustix::fs::openat(new, "dir/file", OFlags::RDONLY, 0.into()).err();
        crate::common::in_parallel(32, |_| (0..500).filter_map(walk).collect::<Vec<_>>()).concat()
    });
    assert_eq!(errors, []);
    farm.finish();
}

/// `fchdir`, on a thread with a working directory of its own.
#[allow(unsafe_code)]
fn enter(dir: &File) -> Result<(), Errno> {
    let enter = || {
        // SAFETY: the descriptors stay shared.
        unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::FS) }?;
        rustix::process::fchdir(dir).and_then(|()| rustix::process::chdir("/"))
    };
    thread::scope(|scope| scope.spawn(enter).join().unwrap())
}

/// The C library takes `ENOENT` for the end of the listing.
#[test]
fn an_open_directory_that_was_removed_elsewhere_is_like_one_removed_here() {
    let farm = Farm::new(2);
    unseen(|| {
        farm.shell("mkdir 0/dir");
        let open = File::open(farm.path(1, "dir")).unwrap();
        let place = rustix::fs::open(farm.path(1, "dir"), OFlags::PATH, 0.into()).unwrap();
        let expect_removed = |open: File| {
            let error = RawDir::new(&open, &mut [MaybeUninit::uninit(); 1024]).next().and_then(Result::err);
            assert!(matches!(error, None | Some(Errno::NOENT)), "{error:?}");
            assert_eq!(rustix::fs::fstat(&open).map(|stat| stat.st_nlink), Ok(0));
            assert_eq!(rustix::fs::fstat(&place).map(|stat| stat.st_nlink), Ok(0));
            assert_eq!(enter(&open), Ok(()));
            assert_eq!(rustix::fs::mkdirat(&open, "new", 0o755.into()), Err(Errno::NOENT));
        };
        fs::remove_dir(farm.path(0, "dir")).unwrap();
        expect_removed(open);
        wait_until("the directory to be freed", || farm.node(0).counter("/fs/orphans") == 0);
        expect_removed(rustix::fs::openat(&place, ".", OFlags::CLOEXEC, 0.into()).unwrap().into());
        drop(place);
    });
    farm.finish();
}

#[test]
fn a_moved_directory_is_in_the_way_of_a_call_that_the_kernel_would_not_start_again() {
    let farm = Farm::new(2);
    let made = with_immovable_entry(&farm, |new| {
        [
            rustix::fs::mkdirat(new, "dir", 0o755.into()),
            rustix::fs::symlinkat("target", new, "dir"),
            rustix::fs::mknodat(new, "dir", rustix::fs::FileType::Fifo, 0o644.into(), 0),
        ]
    });
    assert_eq!(made, [Err(Errno::EXIST); 3]);
    farm.finish();
}

#[test]
fn a_call_that_has_started_again_may_wait_for_the_node_for_as_long_as_it_must() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    let found = with_immovable_entry(&farm, |new| {
        node.set_failpoints("fuse.remove.begin hold\nfuse.lookup.begin hold 1");
        thread::scope(|scope| {
            let walk = scope.spawn(|| statat(new, "dir/file", AtFlags::empty()).map(drop));
            node.wait_for_failpoint("fuse.lookup.begin");
            thread::sleep(LONG_WAIT);
            node.set_failpoints("fuse.remove.begin hold");
            walk.join().unwrap()
        })
    });
    assert_eq!(found, Ok(()));
    farm.finish();
}

/// The kernel exchanges the entries that it looked up, so it ends with each directory under the other's name.
#[test]
fn a_path_leads_through_directories_whose_exchange_undid_another_nodes() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    let node = farm.node(1);
    let exchange = |node| {
        let [one, other] = ["p/dir", "q/dir"].map(|path| farm.path(node, path));
        renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE).unwrap();
    };
    farm.shell("mkdir -p 0/p/dir 0/q/dir; touch 0/p/dir/file");
    let pins = ["p/dir", "q/dir"].map(|path| File::open(farm.path(1, path)).unwrap());
    node.set_failpoints("fuse.rename.begin hold");
    thread::scope(|scope| {
        scope.spawn(|| exchange(1));
        node.wait_for_failpoint("fuse.rename.begin");
        exchange(0);
        // Until the node has forgotten what it said of the names, it corrects them in another way.
        thread::sleep(LONG_WAIT / 2);
        node.set_failpoints("fuse.make.begin hold");
    });
    let found = thread::scope(|scope| {
        scope.spawn(|| fs::create_dir(farm.path(1, "q/other")).unwrap());
        node.wait_for_failpoint("fuse.make.begin");
        let found = statat(CWD, farm.path(1, "p/dir/file"), AtFlags::empty()).map(drop);
        node.set_failpoints("");
        found
    });
    assert_eq!(found, Ok(()));
    drop(pins);
    farm.finish();
}

/// A lookup that cannot get a file's attributes soon guesses them. A permission check must not go by the guess.
#[test]
fn a_permission_check_is_not_spoilt_by_another_calls_guess() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file");
    let look_up = || rustix::fs::open(farm.path(1, "file"), OFlags::PATH, 0.into()).unwrap();
    let place = look_up();
    farm.node(0).set_failpoints("fs.commit.before hold");
    let checked = thread::scope(|scope| {
        scope.spawn(|| rustix::fs::chmod(farm.path(0, "file"), 0o640.into()).unwrap());
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let check = scope.spawn(|| access(format!("/proc/self/fd/{}", place.as_raw_fd()), Access::READ_OK));
        let lookup = scope.spawn(look_up);
        // Nothing shows that the check is waiting, or that the lookup has guessed.
        thread::sleep(LONG_WAIT / 4);
        let has_waited = !check.is_finished();
        farm.node(0).set_failpoints("");
        lookup.join().unwrap();
        (has_waited, check.join().unwrap())
    });
    assert_eq!(checked, (true, Ok(())));
    drop(place);
    farm.finish();
}

#[test]
fn a_create_goes_on_when_the_directory_that_was_in_its_way_has_gone_again() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    node.set_failpoints("fuse.create.begin hold");
    let outcome = thread::scope(|scope| {
        let caller =
            scope.spawn(|| File::create(farm.path(1, "name")).map(drop).map_err(|error| error.kind()));
        node.wait_for_failpoint("fuse.create.begin");
        farm.shell("mkdir 0/name");
        node.set_failpoints("fuse.create.thwarted hold");
        node.wait_for_failpoint("fuse.create.thwarted");
        farm.shell("rmdir 0/name");
        node.set_failpoints("");
        caller.join().unwrap()
    });
    assert_eq!((outcome, node.counter("/fuse/callers_sent_back")), (Ok(()), 0));
    farm.finish();
}

#[test]
fn a_create_follows_the_link_that_was_in_its_way_rather_than_meet_another() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    let creates = || node.counter("/fuse/calls/create");
    farm.shell("touch 0/target");
    node.set_failpoints("fuse.create.begin hold");
    let outcome = thread::scope(|scope| {
        let caller = scope.spawn(|| fs::write(farm.path(1, "name"), "pixels").map_err(|error| error.kind()));
        node.wait_for_failpoint("fuse.create.begin");
        farm.shell("ln -s target 0/name");
        node.set_failpoints("fuse.lookup.begin hold");
        node.wait_for_failpoint("fuse.lookup.begin");
        farm.shell("rm 0/name");
        node.set_failpoints("fuse.create.begin hold");
        wait_until("the second try", || creates() == 2 || caller.is_finished());
        farm.shell("ln -s target 0/name");
        node.set_failpoints("");
        caller.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    assert_eq!(fs::read(farm.path(0, "target")).unwrap(), b"pixels");
    farm.finish();
}

#[test]
fn a_rename_that_a_removed_directory_has_sent_back_is_not_sent_back_again_for_its_target() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    let node = farm.node(1);
    farm.shell("mkdir 0/dir 0/source");
    let root = File::open(farm.path(1, "")).unwrap();
    cache_path(&node, "dir");
    let outcome = thread::scope(|scope| {
        node.set_failpoints("fuse.lookup.begin hold");
        let caller = scope.spawn(|| rustix::fs::renameat(&root, "source", &root, "dir/target"));
        node.wait_for_failpoint("fuse.lookup.begin");
        farm.shell("cd 0; rmdir dir; mkdir -p dir/target");
        node.set_failpoints("fuse.rename.begin hold");
        node.wait_for_failpoint("fuse.rename.begin");
        farm.shell("cd 0/dir; mv target moved; mkdir target");
        node.set_failpoints("");
        caller.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    farm.shell("test ! -e 1/source; touch 1/dir/moved/alive");
    drop(root);
    farm.finish();
}

#[test]
fn a_rename_to_its_own_name_that_was_taken_for_another_is_not_sent_back_twice() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    let node = farm.node(1);
    farm.shell("mkdir -p 0/todo/shot/old 0/done; touch 0/done/shot");
    let [todo, done] = ["todo", "done"].map(|name| File::open(farm.path(1, name)).unwrap());
    let look = |dir: &File, path| rustix::fs::openat(dir, path, OFlags::PATH, 0.into()).unwrap();
    let asked = || node.counter("/fuse/calls/getattr");
    let outcome = thread::scope(|scope| {
        let rename = scope.spawn(|| {
            wait_until("the directories to be cached", || {
                let [first, second] = [asked(), asked()];
                drop([look(&todo, "."), look(&done, "shot")]);
                asked() - second == second - first
            });
            // The node takes this for the rename's source.
            let _file = look(&done, "shot");
            scope.spawn(|| node.set_failpoints("fuse.lookup.begin hold")).join().unwrap();
            rustix::fs::renameat(&todo, "shot", &todo, "shot")
        });
        node.wait_for_failpoint("fuse.lookup.begin");
        farm.shell("rm 0/done/shot");
        // The second try finds its source, and then looks for its target.
        node.set_failpoints("fuse.lookup.found hold");
        node.wait_for_failpoint("fuse.lookup.found");
        node.set_failpoints("fuse.lookup.begin hold");
        wait_until("the next lookup", || node.log().matches("failpoint fuse.lookup.begin").count() == 2);
        farm.shell("cd 0/todo; mv shot moved; mkdir -p shot/new");
        node.set_failpoints("");
        rename.join().unwrap()
    });
    assert_eq!(outcome, Ok(()));
    assert_eq!(node.counter("/fuse/calls/rename"), 1);
    farm.shell("touch 1/todo/shot/new/alive 1/todo/moved/old/alive");
    drop((todo, done));
    farm.finish();
}
