//! A busy node has other threads read its requests and write its replies, and an idle one has none.

mod common;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use common::*;

const MIB: usize = 1 << 20;

fn threaded_farm(nodes: usize) -> Farm {
    Farm::with(nodes, Setup { mount_options: vec!["--always-threaded"], ..Setup::default() })
}

fn has_thread(node: &Node, name: &str) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", node.pid())).unwrap().flatten();
    threads.filter_map(|it| fs::read_to_string(it.path().join("comm")).ok()).any(|it| it.trim() == name)
}

/// Runs `work` while node 0 gets large writes, whose copies take long enough for other requests to pass them.
fn beside_large_writes(farm: &Farm, work: impl Fn() + Sync) {
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let is_done = AtomicBool::new(false);
    in_parallel(4, |thread| {
        if thread == 0 {
            let _done = Done(&is_done);
            return work();
        }
        let (file, data) = (File::create(farm.path(0, format!("frame{thread}"))).unwrap(), contents(7, MIB));
        while !is_done.load(SeqCst) {
            file.write_all_at(&data, 0).unwrap();
        }
    });
}

#[test]
fn threads_and_their_memory_go_when_the_load_does() {
    let farm = threaded_farm(1);
    let (node, names) = (farm.node(0), ["fuse-request", "fuse-reply"]);
    let idle_bytes = node.resident_bytes();
    beside_large_writes(&farm, || {
        wait_until("threads to start", || names.iter().all(|name| has_thread(&node, name)));
        wait_until("data to flow", || node.counter("/fuse/calls/write") > 200);
    });
    wait_until("threads to end", || !names.iter().any(|name| has_thread(&node, name)));
    wait_until("memory to go back", || node.resident_bytes() < idle_bytes + 16 * MIB as u64);
    assert_eq!(fs::read(farm.path(0, "frame1")).unwrap(), contents(7, MIB));
    farm.finish();
}

#[test]
fn one_caller_with_small_requests_starts_no_thread() {
    let farm = Farm::with(0, Setup::default());
    let node = farm.spawn(0, |mount| _ = mount.env_remove("ALLMEND_ALWAYS_THREADED"));
    node.wait_until_mounted();
    for number in 0..5000 {
        assert!(!node.path(number.to_string()).exists());
    }
    assert!(!has_thread(&node, "fuse-request") && !has_thread(&node, "fuse-reply"));
    farm.finish();
}

/// The kernel queues a `RELEASE` and does not wait for it, so only the order of requests keeps this promise.
#[test]
fn a_close_is_heard_before_the_calls_that_follow_it() {
    let farm = threaded_farm(2);
    fs::write(farm.path(0, "file"), "").unwrap();
    beside_large_writes(&farm, || {
        let others = [0, 1].map(|node| File::open(farm.path(node, "file")).unwrap());
        for round in 0..1000 {
            File::open(farm.path(0, "file")).unwrap().try_lock().unwrap();
            let other = &others[usize::from(round % 4 == 0)];
            other.try_lock().expect("the close has returned");
            other.unlock().unwrap();
        }
    });
    farm.finish();
}
