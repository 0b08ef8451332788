//! `flock` and `fcntl` locks between real mounts.

#![allow(unsafe_code, reason = "the standard library has no `fcntl`")]

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::Command;

use crate::common::*;
use libc::{F_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK};

fn open(farm: &Farm, node: usize) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(farm.path(node, "file")).unwrap()
}

fn fcntl(file: &File, command: i32, kind: i32, start: i64, len: i64) -> io::Result<libc::flock> {
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: len, l_pid: 0 };
    // SAFETY: each of the commands used here takes a pointer to one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) } {
        0 => Ok(lock),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The kind, start and length of the first lock in the way of writing from `start` on.
fn obstacle(file: &File, start: i64) -> Option<(i32, i64, i64)> {
    let held = fcntl(file, F_GETLK, F_WRLCK, start, 0).unwrap();
    (i32::from(held.l_type) != F_UNLCK).then_some((held.l_type.into(), held.l_start, held.l_len))
}

fn is_refused(result: Result<(), TryLockError>) -> bool {
    matches!(result, Err(TryLockError::WouldBlock))
}

/// Starts `flock FILE true` on a node, and returns once the node has the request.
fn start_waiter(farm: &Farm, node: usize) -> Process {
    let waits = || farm.node(node).stats().pointer("/fuse/calls/setlkw").and_then(|count| count.as_u64());
    let before = waits();
    let mut command = Command::new("flock");
    command.arg(farm.path(node, "file")).arg("true");
    let waiter = farm.start(command);
    wait_until("the request to arrive", || waits() > before);
    waiter
}

#[test]
fn flock_is_shared_or_exclusive_across_nodes_and_ends_with_the_last_close() {
    let farm = Farm::new(2);
    let (one, other) = (open(&farm, 0), open(&farm, 1));
    one.lock_shared().unwrap();
    other.try_lock_shared().unwrap();
    assert!(is_refused(open(&farm, 0).try_lock()) && is_refused(other.try_lock()));
    one.try_lock().expect("a failed upgrade gives up the old lock");
    assert_eq!(obstacle(&other, 0), None, "`fcntl` does not see `flock`");

    let copy = one.try_clone().unwrap();
    drop(one);
    assert!(is_refused(other.try_lock_shared()));
    drop((copy, other));
    for round in 0..2000 {
        let file = File::open(farm.path(round % 2, "file")).unwrap();
        file.try_lock().expect("the other node's close has returned");
    }
    farm.finish();
}

#[test]
fn byte_ranges_split_join_and_show_on_other_nodes() {
    let farm = Farm::new(2);
    let (one, other) = (open(&farm, 0), open(&farm, 1));
    fcntl(&one, F_SETLK, F_WRLCK, 10, 10).unwrap();
    fcntl(&one, F_SETLK, F_WRLCK, 20, 0).unwrap();
    assert_eq!(obstacle(&other, 0), Some((F_WRLCK, 10, 0)));
    fcntl(&one, F_SETLK, F_UNLCK, 30, 5).unwrap();
    fcntl(&one, F_SETLK, F_RDLCK, 10, 5).unwrap();
    let seen = [0, 15, 30].map(|start| obstacle(&other, start).unwrap());
    assert_eq!(seen, [(F_RDLCK, 10, 5), (F_WRLCK, 15, 15), (F_WRLCK, 35, 0)]);

    fcntl(&other, F_SETLK, F_RDLCK, 0, 15).unwrap();
    fcntl(&other, F_SETLK, F_WRLCK, 30, 5).unwrap();
    assert_eq!(fcntl(&other, F_SETLK, F_RDLCK, 15, 1).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    drop((one, other));
    farm.finish();
}

#[test]
fn any_close_ends_a_process_s_locks_but_only_the_last_ends_a_description_s() {
    let farm = Farm::new(2);
    let (one, other) = (open(&farm, 0), open(&farm, 1));
    fcntl(&one, F_SETLK, F_WRLCK, 0, 1).unwrap();
    fcntl(&one, F_OFD_SETLK, F_WRLCK, 1, 1).unwrap();
    assert!(fcntl(&one, F_OFD_SETLK, F_RDLCK, 0, 1).is_err(), "the two are different owners");
    drop(File::open(farm.path(0, "file")).unwrap());
    assert_eq!(obstacle(&other, 0), Some((F_WRLCK, 1, 1)));
    drop(one);
    assert_eq!(obstacle(&other, 0), None);

    let reader = File::open(farm.path(0, "file")).unwrap();
    fcntl(&reader, F_SETLK, F_RDLCK, 0, 0).unwrap();
    assert!(obstacle(&other, 0).is_some());
    drop(reader);
    assert_eq!(obstacle(&other, 0), None);
    drop(other);
    farm.finish();
}

#[test]
fn a_counter_under_each_kind_of_lock_loses_no_step() {
    const STEPS: u64 = 100;
    let farm = Farm::new(4);
    fs::write(farm.path(0, "file"), [0; 8]).unwrap();
    let lock = |kind, file: &File| match kind {
        0 => file.lock().unwrap(),
        _ => _ = fcntl(file, kind, F_WRLCK, 0, 8).unwrap(),
    };
    // The threads of one process share their `F_SETLKW` locks on each node.
    for (kind, threads) in [(0, 8), (F_OFD_SETLKW, 8), (F_SETLKW, 4)] {
        in_parallel(threads, |thread| {
            for _ in 0..STEPS {
                let (file, mut count) = (open(&farm, thread % 4), [0; 8]);
                lock(kind, &file);
                file.read_exact_at(&mut count, 0).unwrap();
                file.write_all_at(&(u64::from_le_bytes(count) + 1).to_le_bytes(), 0).unwrap();
            }
        });
    }
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), (20 * STEPS).to_le_bytes());
    farm.finish();
}

#[test]
fn a_wait_ends_with_a_signal_an_unmount_or_the_unlock() {
    let farm = Farm::new(3);
    let holder = open(&farm, 0);
    holder.lock().unwrap();
    farm.shell("for node in 0 1; do flock --timeout 0.05 --conflict-exit-code 0 $node/file false; done");
    start_waiter(&farm, 1).kill();

    let waiters = [0, 1, 2].map(|node| start_waiter(&farm, node));
    farm.node(2).leave();
    assert!(!waiters[2].wait().success());
    assert!(waiters[..2].iter().all(|waiter| waiter.exit_status().is_none()));
    holder.unlock().unwrap();
    assert!(waiters[..2].iter().all(|waiter| waiter.wait().success()));
    holder.try_lock().expect("those who gave up hold nothing");
    drop(holder);
    farm.finish();
}

#[test]
fn the_locks_of_a_killed_node_go_to_those_who_wait() {
    let farm = Farm::new(3);
    let holder = open(&farm, 0);
    holder.lock().unwrap();
    fcntl(&holder, F_SETLK, F_WRLCK, 0, 0).unwrap();
    let waiter = start_waiter(&farm, 1);
    farm.node(0).kill();
    assert!(waiter.wait().success());
    assert_eq!(obstacle(&open(&farm, 2), 0), None);
    farm.finish();
}

#[test]
fn a_paused_holder_loses_its_lock_only_by_being_fenced_and_then_can_do_nothing() {
    let farm = Farm::new(3);
    let (holder, heir) = (open(&farm, 0), open(&farm, 1));
    holder.lock().unwrap();
    holder.write_all_at(b"holder", 0).and_then(|()| holder.sync_all()).unwrap();
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), b"holder");
    farm.node(0).pause();
    std::thread::scope(|scope| {
        let late = scope.spawn(|| holder.write_all_at(b"zombie", 0).and_then(|()| holder.sync_all()));
        heir.lock().unwrap();
        heir.write_all_at(b"heir..", 0).unwrap();
        farm.node(0).resume();
        late.join().unwrap().expect_err("it wrote under a lock that it had lost");
    });
    assert!(holder.read_at(&mut [0], 0).is_err() && holder.lock().is_err());
    assert!(!farm.node(0).wait().success());
    assert_eq!(fs::read(farm.path(2, "file")).unwrap(), b"heir..");
    drop(heir);
    farm.finish();
}

/// The nodes themselves are the judges: each panics if its event loop is held for a quarter of a second.
#[test]
fn a_storm_of_locks_and_waiters_does_not_hold_up_a_node() {
    const LOCKS: i64 = 60_000;
    const WAITERS_ON_EACH_NODE: usize = 3_000;
    let farm = Farm::new(0);
    for node in 0..2 {
        farm.spawn(node, |command| _ = command.env("ALLMEND_TURN_MAX_MS", "250")).wait_until_mounted();
    }
    let (holder, waiting) = (open(&farm, 0), [open(&farm, 0), open(&farm, 1)]);
    (1..=LOCKS).for_each(|number| _ = fcntl(&holder, F_OFD_SETLK, F_WRLCK, 2 * number, 1).unwrap());
    let waits = |node| farm.node(node).stats().pointer("/fuse/calls/setlkw").and_then(|count| count.as_u64());
    std::thread::scope(|scope| {
        for file in waiting.iter().flat_map(|file| [file; WAITERS_ON_EACH_NODE]) {
            let wait = || fcntl(file, F_OFD_SETLKW, F_RDLCK, 2 * LOCKS, 1).unwrap();
            std::thread::Builder::new().stack_size(64 << 10).spawn_scoped(scope, wait).unwrap();
        }
        wait_until("all to wait", || [0, 1].map(waits) == [Some(WAITERS_ON_EACH_NODE as u64); 2]);
        for round in 0..100 {
            fcntl(&holder, F_OFD_SETLK, [F_WRLCK, F_UNLCK][round % 2], 0, 1).unwrap();
            assert!(!farm.path(0, format!("absent{round}")).try_exists().unwrap());
        }
        drop(holder);
    });
    drop(waiting);
    farm.finish();
}
