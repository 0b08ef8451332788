//! Mutexes and semaphores in a mapped file, as LMDB has them, work between nodes and between the names of a file.

use std::fs;
use std::process::Command;

use crate::common::{Farm, Process, wait_until};

/// Maps the file that it is given. That has a mutex, a counter and, two pages on, a semaphore.
const PRELUDE: &str = r#"
import ctypes, mmap, os, sys, time
c, pages = ctypes.CDLL(None), mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mutex, semaphore = (ctypes.byref(ctypes.c_int.from_buffer(pages, at)) for at in (64, 8200))
counter = ctypes.c_int.from_buffer(pages, 0)
"#;

fn start(farm: &Farm, path: &str, script: &str) -> Process {
    let mut python = Command::new("python3");
    python.args(["-c", &format!("{PRELUDE}{script}"), path]).current_dir(farm.dir().join("mnt"));
    farm.start(python)
}

fn expect_end(job: Process) {
    wait_until("the job to end", || job.exit_status().is_some());
    assert!(job.wait().success(), "{}", job.log());
}

fn await_call(job: &Process, number: libc::c_long) {
    let call = || fs::read_to_string(format!("/proc/{}/syscall", job.pid())).unwrap();
    wait_until("it to sleep", || call().starts_with(&format!("{number} ")));
}

fn farm_with_locks(nodes: usize) -> Farm {
    let farm = Farm::with_writable_mappings(nodes);
    farm.shell("head -c 12288 /dev/zero > 0/locks; ln 0/locks 0/alias");
    let script = "shared = ctypes.create_string_buffer(64); c.pthread_mutexattr_setpshared(shared, 1)
c.pthread_mutex_init(mutex, shared); c.sem_init(semaphore, 1, 0)";
    expect_end(start(&farm, "0/locks", script));
    farm
}

#[test]
fn a_waiter_is_woken_from_another_node_and_through_another_name() {
    let farm = farm_with_locks(2);
    for poster in ["1/locks", "0/alias"] {
        let waiter = start(&farm, "0/locks", "assert c.sem_wait(semaphore) == 0");
        await_call(&waiter, libc::SYS_futex);
        expect_end(start(&farm, poster, "c.sem_post(semaphore)"));
        expect_end(waiter);
    }
    farm.finish();
}

#[test]
fn so_is_one_with_a_timeout_that_has_been_suspended() {
    let farm = farm_with_locks(2);
    let script = "assert c.sem_timedwait(semaphore, (ctypes.c_long * 2)(int(time.time()) + 3600)) == 0";
    let waiter = start(&farm, "0/locks", script);
    await_call(&waiter, libc::SYS_futex);
    waiter.pause();
    waiter.resume();
    await_call(&waiter, libc::SYS_restart_syscall);
    expect_end(start(&farm, "1/locks", "c.sem_post(semaphore)"));
    expect_end(waiter);
    farm.finish();
}

#[test]
fn jobs_on_three_nodes_all_get_a_mutex_and_lose_no_update() {
    let farm = farm_with_locks(3);
    let script = "for _ in range(10):
    c.pthread_mutex_lock(mutex); old = counter.value; time.sleep(0.01); counter.value = old + 1; c.pthread_mutex_unlock(mutex)";
    let jobs = [0, 0, 1, 1, 2, 2].map(|node| start(&farm, &format!("{node}/locks"), script));
    jobs.into_iter().for_each(expect_end);
    expect_end(start(&farm, "0/locks", "assert counter.value == 60, counter"));
    farm.finish();
}
