//! Promises that are still broken. Each test is expected to fail, and its bug is in `tests/known-bugs/rare.md`.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use crate::common::{Farm, path_of};
use allmend_env::{known_bug, known_race};
use rustix::fs::{Access, Mode, OFlags};
use rustix::io::Errno;

#[test]
fn a_lock_on_a_directory_excludes_other_nodes() {
    known_bug("locks-on-directories-stay-on-one-node", "two nodes have the lock", || {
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

#[test]
fn a_lease_is_refused_for_a_file_that_another_node_has_open_for_writing() {
    known_bug("running-program-is-guarded-on-one-node", "it was granted", || {
        let farm = Farm::new(2);
        let _writer = File::create(farm.path(1, "file")).unwrap();
        let lease = "import fcntl, os; fcntl.fcntl(os.open('0/file', 0), fcntl.F_SETLEASE, fcntl.F_RDLCK)";
        assert_ne!(farm.shell(&format!("python3 -c \"{lease}\" 2>&1 || true")), "", "it was granted");
    });
}

#[test]
fn access_calls_no_immutable_file_writable() {
    known_bug("../decisions/flags-and-overlays", "it is called writable", || {
        let farm = Farm::new(1);
        farm.shell("touch 0/asset; chattr +i 0/asset");
        let opened = rustix::fs::open(farm.path(0, "asset"), OFlags::WRONLY, Mode::empty()).map(drop);
        let asked = rustix::fs::access(farm.path(0, "asset"), Access::WRITE_OK);
        farm.finish();
        assert_eq!(opened, Err(Errno::PERM));
        assert_eq!(asked, opened, "it is called writable");
    });
}

#[test]
fn a_path_descriptor_has_the_new_path_after_another_nodes_rename() {
    known_bug("a-renamed-program-keeps-its-old-path", "it has the old path", || {
        let farm = Farm::new(2);
        farm.shell("touch 0/old");
        let held = File::from(rustix::fs::open(farm.path(1, "old"), OFlags::PATH, Mode::empty()).unwrap());
        farm.shell("mv 0/old 0/new");
        let path = path_of(&held);
        drop(held);
        farm.finish();
        assert_eq!(path, farm.path(1, "new"), "it has the old path");
    });
}

#[test]
fn one_of_several_names_can_be_renamed_across_the_edge_of_a_trash() {
    known_bug("../decisions/trash", "Err(CrossesDevices)", || {
        let farm = Farm::new(1);
        farm.shell("mkdir 0/attic");
        farm.must(["trash", "enable", farm.path(0, "attic").to_str().unwrap()]);
        farm.shell("cd 0/attic; touch single linked; ln linked other");
        let [single, linked] = ["single", "linked"].map(|name| {
            std::fs::rename(farm.path(0, "attic").join(name), farm.path(0, name)).map_err(|it| it.kind())
        });
        farm.finish();
        assert!(single.is_ok(), "a file with one name has stayed too");
        assert_eq!(linked, Ok(()));
    });
}

#[test]
fn a_write_waits_for_a_paused_reader_no_longer_than_a_chmod_does() {
    known_race("a-write-waits-for-a-silent-reader", "the write took", || {
        let farm = Farm::new(2);
        let mut file = File::create(farm.path(0, "file")).unwrap();
        file.write_all(b"old").unwrap();
        std::fs::read(farm.path(1, "file")).unwrap();
        farm.node(1).pause();
        let began = Instant::now();
        file.write_all(b"new").unwrap();
        let took = began.elapsed();
        farm.node(1).resume();
        assert!(took < Duration::from_millis(1500), "the write took {took:?}");
    });
}
