//! After an `rmdir`, or a rename over a directory, the kernel marks dead the directory that it had looked up. That must
//! be the one that has gone, and seeing to that must cost no other call its right answer.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::thread;

use super::moving::pass_over_others;
use crate::common::{Farm, in_parallel, unseen, wait_until};
use rustix::fs::{self as sys, CWD, OFlags, RenameFlags, inotify};
use rustix::io::Errno;

fn exchange(farm: &Farm, node: usize, one: &str, other: &str) {
    sys::renameat_with(CWD, farm.path(node, one), CWD, farm.path(node, other), RenameFlags::EXCHANGE)
        .unwrap();
}

fn path_of(open: &File) -> PathBuf {
    fs::read_link(format!("/proc/thread-self/fd/{}", open.as_raw_fd())).unwrap()
}

/// Makes `call` on node 1, and runs each of `rivals` while one try of it is held at `fuse.STEP.begin`. The next try is
/// held at its first lookup in between, which lets this one go on.
fn race<T: Send>(farm: &Farm, step: &str, call: impl FnOnce() -> T + Send, rivals: &[&dyn Fn()]) -> T {
    let node = farm.node(1);
    pass_over_others(farm);
    let holds = |step: &str| node.log().matches(&format!("failpoint fuse.{step}.begin")).count();
    let (hold, mut tries) = (format!("fuse.{step}.begin hold"), holds(step));
    node.set_failpoints(&hold);
    thread::scope(|scope| {
        let caller = scope.spawn(call);
        for rival in rivals {
            node.set_failpoints(&hold);
            wait_until("a try to be held", || holds(step) > tries || caller.is_finished());
            tries += 1;
            rival();
            let lookups = holds("lookup");
            node.set_failpoints("fuse.lookup.begin hold");
            wait_until("the try to end", || holds("lookup") > lookups || caller.is_finished());
        }
        node.set_failpoints("");
        caller.join().unwrap()
    })
}

#[test]
fn a_directory_that_is_exchanged_from_under_an_rmdir_stays_alive_whatever_other_threads_have_found() {
    // If the node heard of the exchange, it would look at the old name before the other thread does.
    exchange_from_under_an_rmdir("fs.moved.begin hold");
}

#[test]
fn a_directory_that_is_exchanged_from_under_an_rmdir_stays_alive_whatever_its_node_has_found() {
    exchange_from_under_an_rmdir("");
}

fn exchange_from_under_an_rmdir(failpoint: &str) {
    let farm = Farm::new(2);
    let node = farm.node(1);
    farm.shell("mkdir -m 700 0/top; mkdir 0/top/dir 0/top/other");
    let (dir, kept) = (farm.path(1, "top/dir"), File::open(farm.path(1, "top/dir")).unwrap());
    let forgets = || node.counter("/fuse/calls/forget") + node.counter("/fuse/calls/batchforget");
    let removed = thread::scope(|scope| {
        let rival = || {
            node.set_failpoints(&format!("fuse.remove.begin hold\n{failpoint}"));
            let at_first = forgets();
            exchange(&farm, 0, "top/dir", "top/other");
            // The kernel forgets the answer, which does not match its dentry, and then waits for the `rmdir`.
            let before = if failpoint.is_empty() { at_first } else { forgets() };
            scope.spawn(|| dir.exists());
            wait_until("the other directory to be forgotten", || forgets() > before);
        };
        race(&farm, "remove", || sys::rmdir(&dir), &[&rival])
    });
    assert_eq!(removed, Ok(()));
    assert_eq!(sys::mkdirat(&kept, "alive", 0o777.into()), Ok(()));
    assert!(!dir.exists() && farm.path(0, "top/other/alive").exists());
    drop(kept);
    farm.finish();
}

#[test]
fn a_directory_that_is_moved_from_under_a_rename_of_files_stays_alive() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/source 0/target");
    let kept = File::open(farm.path(1, "target")).unwrap();
    let rename = || sys::rename(farm.path(1, "source"), farm.path(1, "target"));
    let rival = || _ = farm.shell("cd 0; mv target moved; rmdir source; touch source target");
    assert_eq!(race(&farm, "rename", rename, &[&rival]), Ok(()));
    assert_eq!(sys::mkdirat(&kept, "alive", 0o777.into()), Ok(()));
    drop(kept);
    farm.finish();
}

#[test]
fn a_second_try_succeeds_though_it_comes_to_another_parent_and_is_displaced_there_too() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p top/dir next/dir");
    let kept = ["top/dir", "next/dir"].map(|dir| File::open(farm.path(1, dir)).unwrap());
    let first = || _ = farm.shell("cd 0; mv top/dir first; mkdir top/dir; mv top old; mv next top");
    let second = || _ = farm.shell("cd 0; mv top/dir second; mkdir top/dir");
    assert_eq!(race(&farm, "remove", || sys::rmdir(farm.path(1, "top/dir")), &[&first, &second]), Ok(()));
    assert!(!farm.path(0, "top/dir").exists());
    assert_eq!(kept.each_ref().map(|dir| sys::mkdirat(dir, "alive", 0o777.into())), [Ok(()); 2]);
    drop(kept);
    farm.finish();
}

#[test]
fn a_second_try_leaves_other_directories_of_the_same_name_their_paths() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    farm.shell("cd 0; mkdir -p dir/dir elsewhere/dir");
    let others = ["dir", "elsewhere/dir"].map(|dir| File::open(farm.path(1, dir)).unwrap());
    let calls = || (sys::rmdir(farm.path(1, "dir/dir")), farm.path(1, "elsewhere/dir").exists());
    let node = farm.node(1);
    node.set_failpoints("fuse.remove.begin hold");
    let outcomes = thread::scope(|scope| {
        let caller = scope.spawn(calls);
        node.wait_for_failpoint("fuse.remove.begin");
        farm.shell("cd 0; mv dir/dir moved; mkdir dir/dir");
        node.set_failpoints("fuse.lookup.begin hold");
        node.wait_for_failpoint("fuse.lookup.begin");
        // So the second try ends without a request of its own.
        farm.shell("rmdir 0/dir/dir");
        node.set_failpoints("");
        caller.join().unwrap()
    });
    assert_eq!(outcomes, (Err(Errno::NOENT), true));
    assert_eq!(others.each_ref().map(path_of), ["dir", "elsewhere/dir"].map(|dir| farm.path(1, dir)));
    drop(others);
    farm.finish();
}

/// A call that is sent back holds its directory open for a second, and a node can keep only so many that are removed.
#[test]
fn an_rmdir_without_a_rival_is_not_sent_back_and_its_watchers_hear_of_it() {
    let farm = Farm::new(1);
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    farm.shell("mkdir 0/top");
    for round in 0..100 {
        let dir = farm.path(0, format!("top/{round}"));
        fs::create_dir(&dir).unwrap();
        inotify::add_watch(&watcher, &dir, inotify::WatchFlags::DELETE_SELF).unwrap();
        fs::remove_dir(&dir).unwrap();
        let mut buffer = [std::mem::MaybeUninit::uninit(); 256];
        let heard = inotify::Reader::new(&watcher, &mut buffer).next().map(|event| event.events());
        assert_eq!(heard, Ok(inotify::ReadFlags::DELETE_SELF));
    }
    assert_eq!(farm.node(0).counter("/fuse/callers_sent_back"), 0);
    drop(watcher);
    farm.finish();
}

#[test]
fn a_directory_is_removed_at_once_though_an_earlier_one_of_its_name_is_still_open() {
    let farm = Farm::new(2);
    farm.shell("mkdir 1/dir");
    let earlier = File::open(farm.path(1, "dir")).unwrap();
    farm.shell("rmdir 0/dir; test ! -e 1/dir; mkdir 0/dir");
    let sent_back = farm.node(1).counter("/fuse/callers_sent_back");
    assert_eq!(sys::rmdir(farm.path(1, "dir")), Ok(()));
    assert_eq!(farm.node(1).counter("/fuse/callers_sent_back"), sent_back);
    drop(earlier);
    farm.finish();
}

#[test]
fn a_directory_can_be_renamed_after_an_exchange_has_put_it_there() {
    let farm = Farm::new(2);
    farm.shell("cd 1; mkdir -p live stage/next old");
    let first = File::open(farm.path(1, "live")).unwrap();
    farm.shell("mv 0/live 0/first; test ! -e 1/live; mkdir 0/live");
    let second = File::open(farm.path(1, "live")).unwrap();
    exchange(&farm, 1, "stage/next", "live");
    assert_eq!(sys::rename(farm.path(1, "stage/next"), farm.path(1, "old/last")), Ok(()));
    assert_eq!(path_of(&second), farm.path(1, "old/last"));
    drop((first, second));
    farm.finish();
}

/// A directory that loses its dentry also loses whatever is mounted on it.
#[test]
fn a_rename_that_is_refused_leaves_the_directory_in_its_way_its_path() {
    let farm = Farm::new(1);
    farm.shell("cd 0; mkdir -m 755 top; cd top; mkdir job mine; chown 7000:7000 mine");
    let (top, job) = (File::open(farm.path(0, "top")).unwrap(), File::open(farm.path(0, "top/job")).unwrap());
    let due = farm.path(0, "top/job");
    let rename = || {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(7000)).unwrap();
        for _ in 0..100 {
            sys::statat(&top, "mine", sys::AtFlags::empty()).unwrap();
            assert_eq!(sys::renameat(&top, "mine", &top, "job"), Err(Errno::ACCESS));
            assert_eq!(path_of(&job), due);
        }
    };
    thread::scope(|scope| scope.spawn(rename).join().unwrap());
    drop((top, job));
    farm.finish();
}

/// Has `node` remove a file of its own, and waits until that is freed, and so all that it has removed before.
fn await_sweep(farm: &Farm, node: usize) {
    farm.shell(&format!("touch {node}/decoy; cat {}/decoy", 1 - node));
    unseen(|| {
        let decoy = sys::open(farm.path(1 - node, "decoy"), OFlags::PATH, 0.into()).unwrap();
        fs::remove_file(farm.path(node, "decoy")).unwrap();
        wait_until("a sweep", || is_freed(&decoy));
    });
}

fn is_freed(place: &impl AsRawFd) -> bool {
    sys::listxattr(format!("/proc/thread-self/fd/{}", place.as_raw_fd()), &mut [0; 64][..])
        == Err(Errno::STALE)
}

fn reopen(place: &impl AsRawFd) -> Result<String, Option<i32>> {
    fs::read_to_string(format!("/proc/thread-self/fd/{}", place.as_raw_fd()))
        .map_err(|error| error.raw_os_error())
}

#[test]
fn an_open_fifo_can_be_looked_at_after_any_node_has_removed_it() {
    let farm = Farm::new(2);
    for remover in [0, 1] {
        farm.shell("mkfifo -m 640 0/fifo");
        let fifo = sys::open(farm.path(0, "fifo"), OFlags::RDWR, 0.into()).unwrap();
        fs::remove_file(farm.path(remover, "fifo")).unwrap();
        await_sweep(&farm, remover);
        assert_eq!(sys::fstat(&fifo).map(|stat| (stat.st_nlink, stat.st_mode & 0o777)), Ok((0, 0o640)));
    }
    farm.finish();
}

/// Changes a directory that has been removed, and reads the attribute that it had before.
fn expect_usable(dir: &impl AsRawFd) {
    let (path, mut value) = (format!("/proc/thread-self/fd/{}", dir.as_raw_fd()), [0; 6]);
    assert_eq!(sys::chmod(&path, 0o700.into()), Ok(()));
    assert_eq!(sys::getxattr(&path, "user.old", &mut value[..]).map(|_| value), Ok(*b"pixels"));
    assert_eq!(sys::setxattr(&path, "user.new", b"1", sys::XattrFlags::empty()), Ok(()));
    assert_eq!(sys::stat(&path).map(|it| (it.st_nlink, it.st_mode & 0o777)), Ok((0, 0o700)));
    assert_eq!(sys::mkdir(format!("{path}/below"), 0o777.into()), Err(Errno::NOENT));
}

#[test]
fn a_removed_directory_stays_while_it_is_open_or_its_remover_s_kernel_uses_it() {
    let farm = Farm::new(2);
    for (flags, remover) in [(OFlags::RDONLY, 0), (OFlags::RDONLY, 1), (OFlags::PATH, 0)] {
        fs::create_dir(farm.path(1, "dir")).unwrap();
        sys::setxattr(farm.path(1, "dir"), "user.old", b"pixels", sys::XattrFlags::empty()).unwrap();
        let dir = sys::open(farm.path(0, "dir"), flags, 0.into()).unwrap();
        fs::remove_dir(farm.path(remover, "dir")).unwrap();
        await_sweep(&farm, remover);
        expect_usable(&dir);
        let orphans = || farm.node(remover).counter("/fs/orphans");
        assert_ne!(orphans(), 0);
        drop(dir);
        wait_until("the directory to be freed", || orphans() == 0);
    }
    farm.finish();
}

#[test]
fn an_open_directory_that_has_an_owner_stays_though_that_removes_it_and_leaves_at_once() {
    let farm = Farm::new(3);
    farm.shell("mkdir 0/dir");
    sys::setxattr(farm.path(0, "dir"), "user.old", b"pixels", sys::XattrFlags::empty()).unwrap();
    let change = |node| {
        let path = farm.path(node, "dir/busy");
        fs::create_dir(&path).and_then(|()| fs::remove_dir(&path)).unwrap();
    };
    let owner = crate::common::wait_for("an owner", || {
        [0, 1].into_iter().for_each(change);
        [0, 1].into_iter().find(|node| farm.node(*node).counter("/fs/changes_served") > 0)
    });
    farm.node(2).set_failpoints("fuse.keep.before_look hold");
    change(owner);
    let dir = File::open(farm.path(2, "dir")).unwrap();
    fs::remove_dir(farm.path(owner, "dir")).unwrap();
    farm.node(owner).unmount();
    farm.node(2).set_failpoints("");
    expect_usable(&dir);
    drop(dir);
    farm.finish();
}

#[test]
fn an_open_fifo_can_be_changed_after_another_node_has_removed_it() {
    let farm = Farm::new(2);
    farm.shell("mkfifo 0/fifo");
    let fifo = sys::open(farm.path(1, "fifo"), OFlags::RDWR, 0.into()).unwrap();
    farm.shell("rm 0/fifo");
    await_sweep(&farm, 0);
    await_sweep(&farm, 0);
    let changed = sys::fchmod(&fifo, 0o600.into());
    drop(fifo);
    farm.finish();
    assert_eq!(changed, Ok(()), "it was freed");
}

#[test]
fn a_descriptor_that_only_holds_a_path_keeps_a_file_that_its_own_node_removes_until_it_is_closed() {
    let farm = Farm::new(2);
    for removal in ["rm 0/file", "touch 0/new; mv 0/new 0/file"] {
        farm.shell("printf pixels > 0/file");
        let place = sys::open(farm.path(0, "file"), OFlags::PATH, 0.into()).unwrap();
        farm.shell(removal);
        await_sweep(&farm, 0);
        assert_eq!(reopen(&place).as_deref(), Ok("pixels"));
        assert_ne!(farm.node(0).counter("/fs/orphans"), 0);
        drop(place);
        wait_until("the file to be freed", || farm.node(0).counter("/fs/orphans") == 0);
    }
    farm.finish();
}

#[test]
fn a_descriptor_that_only_holds_a_path_keeps_a_file_that_another_node_removes() {
    let farm = Farm::new(2);
    farm.shell("printf pixels > 0/file");
    let place = sys::open(farm.path(1, "file"), OFlags::PATH, 0.into()).unwrap();
    farm.shell("rm 0/file");
    await_sweep(&farm, 0);
    // A sweep works on several files side by side.
    await_sweep(&farm, 0);
    let read = reopen(&place);
    drop(place);
    farm.finish();
    assert_eq!(read.as_deref(), Ok("pixels"), "it was freed");
}

#[test]
fn a_removed_file_that_was_only_cached_starts_no_search_for_its_holders() {
    if !crate::common::has_linux([6, 18]) {
        return allmend_env::skipped("a kernel drops inodes on request from Linux 6.18");
    }
    let farm = Farm::new(2);
    farm.node(1).set_failpoints("fuse.holders.search sleep:1");
    for _ in 0..4 {
        farm.shell("echo pixels > 0/frame; cat 1/frame; rm 0/frame");
        wait_until("the file to be freed", || farm.node(0).counter("/fs/orphans") == 0);
    }
    // A node that reads a `FORGET` late searches all the same.
    let searches = farm.node(1).log().matches("failpoint fuse.holders.search").count();
    assert!(searches <= 2, "{searches} searches for 4 files");
    farm.finish();
}

#[test]
fn nor_does_one_that_the_kernel_forgets_a_moment_late() {
    if !crate::common::has_linux([6, 18]) {
        return allmend_env::skipped("a kernel drops inodes on request from Linux 6.18");
    }
    let farm = Farm::new(2);
    let passes = |step| farm.node(1).log().matches(&format!("failpoint fuse.holders.{step}")).count();
    for _ in 0..4 {
        farm.shell("echo pixels > 0/frame");
        let place = sys::open(farm.path(1, "frame"), OFlags::PATH | OFlags::CLOEXEC, 0.into()).unwrap();
        let prunes = passes("pruned");
        farm.node(1).set_failpoints("fuse.holders.pruned hold\nfuse.holders.search sleep:1");
        fs::remove_file(farm.path(0, "frame")).unwrap();
        wait_until("the kernel to have kept it", || passes("pruned") > prunes);
        drop(place);
        farm.node(1).set_failpoints("fuse.holders.search sleep:1");
        wait_until("the file to be freed", || farm.node(0).counter("/fs/orphans") == 0);
    }
    let searches = passes("search");
    assert!(searches <= 2, "{searches} searches for 4 files");
    farm.finish();
}

#[test]
fn a_working_directory_that_another_node_removes_stays_until_its_job_ends_though_it_is_watched() {
    let farm = Farm::new(2);
    fs::create_dir(farm.path(0, "dir")).unwrap();
    sys::setxattr(farm.path(0, "dir"), "user.old", b"pixels", sys::XattrFlags::empty()).unwrap();
    let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watcher, farm.path(1, "dir"), inotify::WatchFlags::ALL_EVENTS).unwrap();
    let mut sleep = std::process::Command::new("sleep");
    sleep.arg("600").current_dir(farm.path(1, "dir"));
    let job = farm.start(sleep);
    fs::remove_dir(farm.path(0, "dir")).unwrap();
    await_sweep(&farm, 0);
    await_sweep(&farm, 0);
    expect_usable(&sys::open(format!("/proc/{}/cwd", job.pid()), OFlags::PATH, 0.into()).unwrap());
    job.kill();
    wait_until("the directory to be freed", || farm.node(0).counter("/fs/orphans") == 0);
    farm.finish();
}

#[test]
fn a_file_that_was_freed_under_a_descriptor_shows_what_another_node_made_of_it_before_it_removed_it() {
    let farm = Farm::new(3);
    unseen(|| {
        farm.shell("cd 0; mkfifo fifo; mkdir dir open; touch file; ln -s nowhere link");
        let path = OFlags::PATH | OFlags::NOFOLLOW;
        let held =
            [("fifo", OFlags::RDWR), ("open", OFlags::RDONLY), ("link", path), ("dir", path), ("file", path)];
        let held = held.map(|(name, flags)| sys::open(farm.path(0, name), flags, 0.into()).unwrap());
        farm.shell("cd 1; printf pixels > file; chown -h 7000 *; touch -hd @1000 *; rm -r *");
        // The directory that is open is kept.
        [0, 2, 3, 4].iter().for_each(|index| wait_until("it to be freed", || is_freed(&held[*index])));
        let seen =
            held.each_ref().map(|place| sys::fstat(place).map(|it| (it.st_nlink, it.st_uid, it.st_mtime)));
        assert_eq!(seen, [Ok((0, 7000, 1000)); 5]);
        assert_eq!(sys::fstat(&held[4]).map(|it| it.st_size), Ok(6));
        drop(held);
    });
    farm.finish();
}

#[test]
fn what_a_job_holds_of_a_tree_that_another_node_removes_is_fresh_and_takes_no_new_name() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p outer/dir; cd outer; mkfifo fifo; touch file; ln -s nowhere link");
    let path = OFlags::PATH | OFlags::NOFOLLOW;
    let held =
        [("fifo", OFlags::RDWR), ("link", path), ("dir", path), ("file", path)].map(|(name, flags)| {
            sys::open(farm.path(0, "outer").join(name), flags | OFlags::CLOEXEC, 0.into()).unwrap()
        });
    farm.shell("cd 1/outer; printf pixels > file; chown -h 7000 *; touch -hd @1000 *; rm -r *");
    await_sweep(&farm, 1);
    let seen = held.each_ref().map(|place| sys::fstat(place).map(|it| (it.st_nlink, it.st_uid, it.st_mtime)));
    assert_eq!(seen, [Ok((0, 7000, 1000)); 4]);
    assert_eq!(sys::fstat(&held[3]).map(|it| it.st_size), Ok(6));
    // This thread would meet the bug of the next test.
    let rename = |_| sys::renameat(CWD, farm.path(0, "outer"), &held[2], "below");
    assert_eq!(in_parallel(1, rename), [Err(Errno::NOENT)]);
    assert_eq!(sys::mkdirat(&held[2], "below", 0o777.into()), Err(Errno::NOENT));
    drop(held);
    farm.finish();
}

#[test]
fn a_thread_that_has_just_looked_a_directory_up_cannot_move_its_parent_into_it_once_it_is_removed() {
    allmend_env::known_race("calls-went-by-a-removed-directorys-dentry", "the rename", || {
        let farm = Farm::new(2);
        farm.shell("mkdir -p 0/outer/inner");
        let inner = sys::open(farm.path(0, "outer/inner"), OFlags::PATH, 0.into()).unwrap();
        farm.shell("rmdir 1/outer/inner");
        let outcome = sys::renameat(CWD, farm.path(0, "outer"), inner, "below");
        farm.finish();
        assert_eq!(outcome, Err(Errno::NOENT), "the rename");
    });
}

#[test]
fn a_freed_file_that_no_node_remembers_shows_no_old_attributes() {
    let farm = Farm::new(2);
    unseen(|| {
        farm.shell("mkfifo 0/fifo; mkdir 0/dir");
        let fifo = sys::open(farm.path(0, "fifo"), OFlags::RDWR, 0.into()).unwrap();
        let dir = sys::open(farm.path(0, "dir"), OFlags::PATH, 0.into()).unwrap();
        farm.shell("cd 1; touch -d @1000 fifo dir; rm -r fifo dir");
        wait_until("them to be freed", || is_freed(&fifo) && is_freed(&dir));
        farm.node(1).kill();
        let modified = [&fifo, &dir].map(|it| sys::fstat(it).map(|stat| stat.st_mtime));
        assert_eq!(modified, [Err(Errno::STALE); 2]);
        assert_eq!(sys::mkdirat(&dir, "below", 0o777.into()), Err(Errno::NOENT));
        drop((fifo, dir));
    });
    farm.finish();
}

#[test]
fn a_directory_cannot_be_moved_into_one_that_another_node_has_removed_from_it() {
    let farm = Farm::new(2);
    unseen(|| {
        farm.shell("mkdir -p 0/outer/inner");
        let open = File::open(farm.path(1, "outer/inner")).unwrap();
        let inner =
            sys::open(format!("/proc/thread-self/fd/{}", open.as_raw_fd()), OFlags::PATH, 0.into()).unwrap();
        farm.shell("rmdir 0/outer/inner");
        let rename = || sys::renameat(CWD, farm.path(1, "outer"), &inner, "below");
        assert_eq!(rename(), Err(Errno::NOENT));
        drop(open);
        wait_until("it to be freed", || is_freed(&inner));
        assert_eq!(rename(), Err(Errno::NOENT));
        drop(inner);
    });
    farm.finish();
}

#[test]
fn a_directory_that_is_moved_and_removed_before_its_node_has_followed_does_not_lead_to_its_old_parent() {
    let farm = Farm::new(2);
    unseen(|| {
        farm.shell("cd 0; mkdir -p old/moved old/stayed new; touch old/frame");
        let [moved, stayed] = ["old/moved", "old/stayed"]
            .map(|dir| sys::open(farm.path(1, dir), OFlags::PATH, 0.into()).unwrap());
        pass_over_others(&farm);
        farm.node(1).set_failpoints("fs.moved.begin hold");
        farm.shell("cd 0; mv old/moved new; rmdir new/moved old/stayed");
        let look =
            || [&moved, &stayed].map(|dir| sys::statat(dir, "../frame", sys::AtFlags::empty()).map(drop));
        assert_eq!(look(), [Err(Errno::STALE), Ok(())]);
        farm.node(1).set_failpoints("");
        wait_until("them to be freed", || is_freed(&moved) && is_freed(&stayed));
        assert_eq!(look(), [Err(Errno::STALE), Ok(())]);
        assert_eq!(sys::fstat(&moved).map(|it| it.st_nlink), Ok(0));
        drop((moved, stayed));
    });
    farm.finish();
}

/// The second try gets a private inode for a source that is called like its target, and the kernel checks the right to change that.
#[test]
fn a_second_try_moves_the_directory_that_has_replaced_its_source() {
    let farm = Farm::new(2);
    pass_over_others(&farm);
    let node = farm.node(1);
    farm.shell("cd 0; mkdir -p from/dir next/dir to/dir");
    let holds = |step: &str| node.log().matches(&format!("failpoint fuse.{step}")).count();
    let renamed = thread::scope(|scope| {
        node.set_failpoints("fuse.rename.begin hold");
        let caller = scope.spawn(|| sys::rename(farm.path(1, "from/dir"), farm.path(1, "to/dir")));
        node.wait_for_failpoint("fuse.rename.begin");
        farm.shell("cd 0; mv to/dir moved; mv from old; mv next from");
        node.set_failpoints("fuse.getattr.private hold");
        wait_until("the source to be checked", || holds("getattr.private") > 0 || caller.is_finished());
        assert!(!caller.is_finished());
        farm.shell("cd 0; mkdir -p new/mark; mv -T new from/dir");
        node.set_failpoints("");
        caller.join().unwrap()
    });
    assert_eq!(renamed, Ok(()));
    assert!(farm.path(0, "to/dir/mark").exists());
    farm.finish();
}

#[test]
fn a_rename_that_is_sent_back_and_then_refused_leaves_the_mounts_in_its_target() {
    let farm = Farm::new(1);
    let path = |name| farm.path(0, name);
    fs::create_dir(path("mine")).unwrap();
    // This thread's last lookup finds a source that another job then replaces, and whose successor is trusted.
    assert!(path("mine").exists());
    farm.shell("cd 0; mv mine old; mkdir -p mine env/scratch; sleep 0.3; stat mine mine");
    farm.shell(
        "cd 0/env; mount -t tmpfs none scratch; touch scratch/work; sleep 0.5; stat ../env/scratch/work",
    );
    assert_eq!(sys::rename(path("mine"), path("env")), Err(Errno::NOTEMPTY));
    farm.shell("stat 0/env/scratch/work; umount 0/env/scratch");
    farm.finish();
}

#[test]
fn a_removal_whose_second_try_finds_a_full_directory_says_so_though_it_is_overtaken_again() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -p dir empty full/frames");
    let remove = || sys::rmdir(farm.path(1, "dir"));
    let rivals: [&dyn Fn(); 2] =
        [&|| exchange(&farm, 0, "dir", "full"), &|| exchange(&farm, 0, "dir", "empty")];
    assert_eq!(race(&farm, "remove", remove, &rivals), Err(Errno::NOTEMPTY));
    farm.shell("cd 1; rmdir dir full empty/frames empty");
    farm.finish();
}
