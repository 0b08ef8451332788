//! One path on one node has one inode in the kernel, to which watches and futexes belong.

use std::fs;
use std::os::fd::AsRawFd;

use rustix::fs::{OFlags, inotify};

use crate::common::Farm;
use crate::rig::as_user;

/// These `users` find a file while another node withholds its lock. A watch on what the first has found must see a write.
fn expect_a_watch_to_hear(directory_mode: &str, users: &[u32]) {
    let farm = Farm::new(2);
    farm.shell(&format!("mkdir -m {directory_mode} 0/dir; touch 0/dir/file; ls 1/dir; sync 0/"));
    let path = farm.path(1, "dir/file");
    farm.node(0).set_failpoints("fs.commit.before hold");
    let places = std::thread::scope(|scope| {
        scope.spawn(|| rustix::fs::chmod(farm.path(0, "dir/file"), 0o666.into()).unwrap());
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let find = || rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, 0.into()).unwrap();
        let places = Vec::from_iter(users.iter().map(|user| as_user(*user, &[], find)));
        farm.node(0).clear_failpoints();
        places
    });
    let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    let first = format!("/proc/self/fd/{}", places[0].as_raw_fd());
    inotify::add_watch(&watch, first, inotify::WatchFlags::MODIFY).unwrap();
    fs::write(&path, "news").unwrap();
    assert!(rustix::io::read(&watch, &mut [0; 1024]).is_ok(), "the watch is deaf");
    drop((places, watch));
    farm.finish();
}

#[test]
fn a_file_that_was_withheld_when_it_was_found_keeps_its_inode() {
    expect_a_watch_to_hear("777", &[7001]);
}

#[test]
fn two_users_who_find_a_withheld_file_get_one_inode() {
    expect_a_watch_to_hear("777", &[7001, 7002]);
}

#[test]
fn a_withheld_file_keeps_its_inode_in_a_sticky_directory() {
    allmend_env::known_bug("bug-one-path-had-two-inodes", "the watch is deaf", || {
        expect_a_watch_to_hear("1777", &[7001]);
    });
}
