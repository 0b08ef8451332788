//! One path on one node has one inode in the kernel, to which watches and futexes belong.

use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{OFlags, inotify};

use super::rig::as_user;
use crate::common::Farm;

fn find(user: u32, path: &Path) -> OwnedFd {
    as_user(user, &[], || rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, 0.into()).unwrap())
}

/// Makes a file of user 7002's, and has `look` use its path on node 1 while node 0 withholds its lock.
fn while_withheld<T>(farm: &Farm, directory_mode: &str, look: impl FnOnce(&Path) -> T) -> T {
    farm.shell(&format!(
        "mkdir -m {directory_mode} 0/dir; touch 0/dir/file; chown 7002 0/dir/file; ls 1/dir; sync 0/"
    ));
    farm.node(0).set_failpoints("fs.commit.before hold");
    std::thread::scope(|scope| {
        scope.spawn(|| rustix::fs::chmod(farm.path(0, "dir/file"), 0o666.into()).unwrap());
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let outcome = look(&farm.path(1, "dir/file"));
        farm.node(0).clear_failpoints();
        outcome
    })
}

/// Has the owner find the withheld file after a stranger has. He waits for the lock, so that is then let go.
fn find_as_owner(farm: &Farm, path: &Path) -> OwnedFd {
    farm.node(1).set_failpoints("fuse.lookup.before_owner sleep:1");
    std::thread::scope(|scope| {
        let finding = scope.spawn(|| find(7002, path));
        farm.node(1).wait_for_failpoint("fuse.lookup.before_owner");
        farm.node(0).clear_failpoints();
        finding.join().unwrap()
    })
}

/// A user finds a file that is withheld, and `then` it is looked up again. A watch on what he has found must see a write.
fn expect_a_watch_to_hear(directory_mode: &str, then: fn(&Farm, &Path)) {
    let farm = Farm::new(2);
    let (place, ()) = while_withheld(&farm, directory_mode, |path| (find(7001, path), then(&farm, path)));
    let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    let first = format!("/proc/self/fd/{}", place.as_raw_fd());
    inotify::add_watch(&watch, first, inotify::WatchFlags::MODIFY).unwrap();
    fs::write(farm.path(1, "dir/file"), "news").unwrap();
    assert!(rustix::io::read(&watch, &mut [0; 1024]).is_ok(), "the watch is deaf");
    drop((place, watch));
    farm.finish();
}

#[test]
fn a_file_that_was_withheld_when_it_was_found_keeps_its_inode() {
    expect_a_watch_to_hear("777", |_, _| ());
}

#[test]
fn two_users_who_find_a_withheld_file_get_one_inode() {
    expect_a_watch_to_hear("777", |_, path| _ = as_user(7002, &[], || fs::read_link(path)));
}

#[test]
fn a_withheld_file_keeps_its_inode_in_a_sticky_directory() {
    expect_a_watch_to_hear("1777", |_, _| ());
}

#[test]
fn a_second_user_who_opens_only_the_path_of_a_withheld_file_gets_the_same_inode() {
    expect_a_watch_to_hear("777", |farm, path| drop(find_as_owner(farm, path)));
}

#[test]
fn a_withheld_lock_file_in_a_sticky_directory_holds_up_nobody_who_tries_to_make_it() {
    expect_a_watch_to_hear("1777", |_, path| {
        let make = || rustix::fs::open(path, OFlags::CREATE | OFlags::EXCL, 0o600.into()).err();
        assert_eq!(as_user(7003, &[], make), Some(rustix::io::Errno::EXIST));
    });
}

/// Watches each of `watched` on node 0, has the kernel drop its unused dentries, and expects every watch to hear `script`.
fn expect_watches_to_outlast_dentries(watched: &[&str], script: &str) {
    let farm = Farm::new(1);
    farm.shell("mkdir -p 0/shot/scenes; touch 0/shot/scenes/main");
    let watch = |path: &&str| {
        let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
        let events = inotify::WatchFlags::MODIFY | inotify::WatchFlags::CREATE;
        inotify::add_watch(&watch, farm.path(0, path), events).unwrap();
        watch
    };
    let watches = Vec::from_iter(watched.iter().map(watch));
    for round in 0..3 {
        // A remount drops the dentries of this mount alone.
        farm.shell(&format!("mount -i -o remount 0; sleep 0.2; round={round}; {script}"));
        for (watch, path) in watches.iter().zip(watched) {
            assert!(rustix::io::read(watch, &mut [0; 1024]).is_ok(), "the watch on {path} is deaf");
        }
    }
    drop(watches);
    farm.finish();
}

#[test]
fn a_watched_file_keeps_its_inode_when_its_directory_is_forgotten() {
    expect_watches_to_outlast_dentries(&["shot/scenes/main"], "echo news >> 0/shot/scenes/main");
}

#[test]
fn a_watched_directory_keeps_its_inode_when_its_parent_is_forgotten() {
    expect_watches_to_outlast_dentries(&["shot/scenes"], "mkdir 0/shot/scenes/$round");
}

#[test]
fn an_owner_may_change_a_withheld_file_by_a_path_descriptor_though_a_stranger_found_it_first() {
    let farm = Farm::new(2);
    let (strangers, owners) =
        while_withheld(&farm, "777", |path| (find(7001, path), find_as_owner(&farm, path)));
    let path = format!("/proc/self/fd/{}", owners.as_raw_fd());
    assert_eq!(as_user(7002, &[], || rustix::fs::chmod(&path, 0o600.into())), Ok(()));
    drop((strangers, owners));
    farm.finish();
}
