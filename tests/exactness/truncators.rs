//! A thread that has cut a file or punched a hole holds up readers only while it is clearing pages.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};

use crate::common::{Farm, Mapping, wait_until};
use crate::exactness::rig::{PAGE, read_write};

/// `posix_spawn` sleeps uninterruptibly until its child has opened the FIFO, as a call to a hung NFS server would.
const SLEEPER: &str = "
import os
os.mkfifo('fifo')
os.open('mnt/1/scene', os.O_RDWR | os.O_TRUNC)
print('truncated', flush=True)
os.posix_spawn('/bin/true', ['true'], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, 'fifo', os.O_RDONLY, 0)])
";

#[test]
fn a_job_that_has_truncated_a_file_and_sleeps_elsewhere_holds_up_no_reader() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "scene"), "old").unwrap();
    let mut python = Command::new("python3");
    python.args(["-c", SLEEPER]).current_dir(farm.dir());
    let job = farm.start(python);
    job.wait_for_log("truncated");
    fs::write(farm.path(0, "scene"), [7; PAGE]).unwrap();
    let mapping = Mapping::new(&File::open(farm.path(1, "scene")).unwrap(), PAGE, false);
    let seen = mapping.can_be_read().then(|| mapping.get(PAGE - 1));
    fs::write(farm.dir().join("fifo"), "").unwrap();
    assert!(job.wait().success(), "{}", job.log());
    assert_eq!(seen, Some(7));
    drop(mapping);
    farm.finish();
}

/// A punch stands still at each of these `failpoints`, as it does while the disk is away. Meanwhile a fault has locked the
/// page, and another node wants to write into the hole.
fn stall_a_punch(failpoints: &[(&str, Duration)]) {
    let farm = Farm::with_writable_mappings(2);
    let node = farm.node(0);
    fs::write(node.path("file"), [1; PAGE]).unwrap();
    let [file, other] = [0, 1].map(|node| read_write(&farm.path(node, "file")));
    let mapping = Mapping::new(&file, PAGE, true);
    // This brings the lock back.
    file.write_all_at(&[1], 0).unwrap();
    let hold =
        |from: usize| String::from_iter(failpoints[from..].iter().map(|it| format!("{} hold\n", it.0)));
    node.set_failpoints(&hold(0));
    std::thread::scope(|scope| {
        let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let file = &file;
        scope.spawn(move || fallocate(file, how, 0, PAGE as u64).unwrap());
        node.wait_for_failpoint(failpoints[0].0);
        let reads = node.counter("/fuse/calls/read");
        let fault = scope.spawn(|| mapping.can_be_read());
        wait_until("the fault", || node.counter("/fuse/calls/read") > reads);
        let write = scope.spawn(|| other.write_all_at(&[2], 0).unwrap());
        for (index, (failpoint, stall)) in failpoints.iter().enumerate() {
            node.wait_for_failpoint(failpoint);
            let began = Instant::now();
            wait_until("the stall to end", || write.is_finished() || began.elapsed() > *stall);
            node.set_failpoints(&hold(index + 1));
        }
        assert!(fault.join().unwrap(), "the fault and the punch waited for each other");
    });
    assert_eq!([mapping.get(0), mapping.get(1)], [2, 0]);
    drop((mapping, file, other));
    farm.finish();
}

#[test]
fn a_punch_that_stalls_with_the_file_locked_keeps_the_lock_until_its_reply() {
    stall_a_punch(&[
        ("fuse.allocate.before_change", Duration::from_millis(500)),
        ("fs.allocate.locked", Duration::from_secs(4)),
        ("fuse.allocate.after_change", Duration::from_millis(500)),
    ]);
}

#[test]
fn a_punch_that_stalls_after_making_its_hole_keeps_the_lock_until_its_reply() {
    stall_a_punch(&[("fuse.allocate.after_change", Duration::from_secs(4))]);
}

#[test]
fn an_append_after_another_nodes_truncate_and_a_fault_do_not_stop_each_other() {
    use std::io::Write;
    let farm = Farm::new(2);
    let node = farm.node(0);
    let mut log = File::options().append(true).create(true).open(node.path("log")).unwrap();
    let (lines, to_write) = std::sync::mpsc::channel::<usize>();
    let (written, thread) = std::sync::mpsc::channel();
    let appender = std::thread::spawn(move || {
        for length in to_write {
            log.write_all(&vec![7; length]).unwrap();
            written.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
        }
    });
    let [_, id] = [5000; 2].map(|length| lines.send(length).map(|()| thread.recv().unwrap()).unwrap());
    let mapping = Mapping::new(&File::open(node.path("log")).unwrap(), PAGE, false);
    read_write(&farm.path(1, "log")).set_len(1000).unwrap();
    let append = || {
        lines.send(10).unwrap();
        let state = || fs::read_to_string(format!("/proc/self/task/{id}/stat")).unwrap();
        wait_until("the append to wait for the page", || state().contains(") D "));
    };
    assert!(
        super::foreign::hold(&node, "fuse.read.begin", || mapping.can_be_read(), append),
        "the fault failed"
    );
    drop((lines, mapping));
    appender.join().unwrap();
    assert_eq!(fs::read(farm.path(1, "log")).unwrap(), [7; 1010]);
    farm.finish();
}

#[test]
fn a_punch_and_a_fault_do_not_stop_each_other_after_a_store_to_the_hole() {
    let script = "import ctypes, mmap, os, random, time
open('0/file', 'wb').write(bytes(6144))
child, end = os.fork(), time.time() + 10
file = os.open('0/file', os.O_RDWR)
mapping, punch = mmap.mmap(file, 6144), ctypes.CDLL(None).fallocate
while time.time() < end:
    if random.randrange(5): mapping[random.randrange(6144)] = 1
    else: assert punch(file, 3, ctypes.c_long(0), ctypes.c_long(8192)) == 0
assert not child or os.wait()[1] == 0";
    let farm = Farm::with_writable_mappings(1);
    farm.shell(&format!("python3 -c \"{script}\""));
    farm.finish();
}
