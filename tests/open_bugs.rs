//! Promises that are still broken. Each test is expected to fail, and its bug is in `docs/known-issues.md`.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use crate::common::Farm;
use allmend_env::{known_bug, known_race};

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
