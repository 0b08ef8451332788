//! A descriptor is closed while another thread waits for an `fcntl` lock.

#![allow(unsafe_code, reason = "the standard library cannot close a descriptor that is in use")]

use std::fs::{self, File};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::thread;

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping, wait_until};

/// The outcome of a wait during which its own descriptor or a copy is closed, and whether the file is locked afterwards.
fn wait_beside_a_close(closes_its_own: bool) -> (Result<(), Errno>, bool) {
    let farm = Farm::with_writable_mappings(2);
    let node = farm.node(1);
    fs::write(farm.path(0, "file"), []).unwrap();
    let waiter = read_write(&node.path("file"));
    // Like a copy in another process, this keeps the kernel's file, so no `RELEASE` ends its locks.
    let _sharer = Mapping::new(&waiter, PAGE, false);
    let holder = read_write(&farm.path(0, "file"));
    fcntl_lock(&holder, FlockOperation::LockExclusive).unwrap();
    let (number, other) = (waiter.as_raw_fd(), File::open("/dev/null").unwrap());
    let outcome = thread::scope(|scope| {
        // SAFETY: the number stays that of an open file.
        let wait = scope
            .spawn(|| fcntl_lock(unsafe { BorrowedFd::borrow_raw(number) }, FlockOperation::LockExclusive));
        wait_until("the wait", || node.stats().pointer("/fuse/calls/setlkw").is_some_and(|count| count != 0));
        match closes_its_own {
            // SAFETY: it closes the file, and leaves `waiter` a descriptor.
            true => assert_eq!(unsafe { libc::dup3(other.as_raw_fd(), number, libc::O_CLOEXEC) }, number),
            false => drop(waiter.try_clone().unwrap()),
        }
        fcntl_lock(&holder, FlockOperation::Unlock).unwrap();
        wait.join().unwrap()
    });
    let is_locked = fcntl_lock(&holder, FlockOperation::NonBlockingLockExclusive).is_err();
    (outcome, is_locked)
}

#[test]
fn a_wait_whose_descriptor_is_closed_leaves_no_lock() {
    assert_eq!(wait_beside_a_close(true), (Err(Errno::BADF), false));
}

#[test]
fn a_wait_outlasts_the_close_of_a_copy_of_its_descriptor() {
    assert_eq!(wait_beside_a_close(false), (Ok(()), true));
}

#[test]
fn a_lock_that_is_free_is_granted_in_spite_of_a_signal() {
    let farm = crate::common::Farm::new(1);
    farm.node(0).set_failpoints("fs.advisory.after_survey sleep:30");
    let script = "import ctypes, os, signal as s; fd = os.open('0/lock', os.O_CREAT); s.signal(s.SIGALRM, lambda *_: 0)
flock = ctypes.CDLL(None).flock; s.setitimer(0, 0.005, 0.005); outcome = flock(fd, 2); s.setitimer(0, 0); print(outcome)";
    assert_eq!(farm.shell(&format!("python3 -c \"{script}\"")), "0\n");
    farm.finish();
}
