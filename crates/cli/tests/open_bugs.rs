//! Promises that are still broken. Each test is expected to fail, and its bug is among the README's known issues.

mod common;

use std::fs::{self, File};
use std::process::{Command, Stdio};

use allmend_env::known_bug;
use common::Farm;
use rustix::fs::{OFlags, open};
use rustix::io::Errno;

#[test]
fn a_running_program_is_kept_from_writers_on_every_node() {
    known_bug("bug-running-program-is-guarded-on-one-node", "opened for writing", || {
        let farm = Farm::new(2);
        farm.shell("cp /bin/cat 0/cat");
        let mut cat = Command::new(farm.path(0, "cat")).stdin(Stdio::piped()).spawn().unwrap();
        let refusals = [0, 1].map(|node| open(farm.path(node, "cat"), OFlags::WRONLY, 0.into()).err());
        assert!(cat.wait().unwrap().success());
        farm.finish();
        assert_eq!(refusals[0], Some(Errno::TXTBSY));
        assert_eq!(refusals[1], Some(Errno::TXTBSY), "it was opened for writing on the other node");
    });
}

#[test]
fn a_new_mount_does_not_take_a_strangers_disk_on_the_same_port_for_its_own() {
    known_bug("bug-disk-does-not-prove-itself", "the stranger's volume is mounted", || {
        let farm = Farm::new(0);
        farm.disk().kill();
        let _impostor = farm.start_impostor();
        farm.must(["mkfs", &farm.url()]);
        let node = farm.spawn(0, |_| {});
        let has_mounted = || node.log().contains(" mounted ");
        common::wait_until("the mount has ended or begun", || has_mounted() || node.exit_status().is_some());
        assert!(!has_mounted(), "the stranger's volume is mounted");
    });
}

#[test]
fn a_lock_on_a_directory_excludes_other_nodes() {
    known_bug("bug-locks-on-directories-stay-on-one-node", "two nodes have the lock", || {
        let farm = Farm::new(2);
        let roots = [0, 0, 1].map(|node| File::open(farm.path(node, "")).unwrap());
        let is_locked = roots.each_ref().map(|root| root.try_lock().is_ok());
        let requests = farm.node(0).counter("/fuse/calls/setlk");
        drop(roots);
        farm.finish();
        assert_eq!(is_locked[..2], [true, false]);
        assert!(!is_locked[2], "two nodes have the lock, and the kernel has sent {requests} requests for it");
    });
}
