//! No writer is in its call while its file is cut from elsewhere, so none raises its kernel's size past the file's end.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use super::rig::PAGE;
use crate::common::{Farm, wait_until, waits_for_lock};

/// A long `log` that is open on node 0 for appends, and a descriptor on `node` through its `name`.
fn shared_log(node: usize, name: &str) -> (Farm, File, File) {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "log"), [1; 2 * PAGE]).unwrap();
    fs::hard_link(farm.path(0, "log"), farm.path(0, "alias")).unwrap();
    let open = |node, name| File::options().append(true).open(farm.path(node, name)).unwrap();
    let (appender, cutter) = (open(0, "log"), open(node, name));
    (farm, appender, cutter)
}

#[test]
fn an_append_that_begins_during_a_cut_elsewhere_goes_by_the_new_size() {
    for (node, name) in [(1, "log"), (0, "alias")] {
        let (farm, mut appender, cutter) = shared_log(node, name);
        // The kernel asks about capabilities before its first write.
        appender.write_all(b"first").unwrap();
        farm.node(node).set_failpoints("fs.truncate.before_commit hold\nfuse.write.begin hold");
        let offset = thread::scope(|scope| {
            scope.spawn(|| cutter.set_len(1).unwrap());
            farm.node(node).wait_for_failpoint("fs.truncate.before_commit");
            let (started, thread) = mpsc::channel();
            let append = scope.spawn(move || {
                started.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
                appender.write_all(b"line").unwrap();
                appender.stream_position().unwrap()
            });
            let thread = thread.recv().unwrap();
            let place = || fs::read_to_string(format!("/proc/{thread}/wchan")).unwrap();
            wait_until("the append to wait", || waits_for_lock(thread) || place() == "request_wait_answer");
            farm.node(node).clear_failpoints();
            append.join().unwrap()
        });
        assert_eq!((offset, fs::read(farm.path(0, "log")).unwrap()), (5, b"\x01line".to_vec()));
        drop(cutter);
        farm.finish();
    }
}

#[test]
fn a_cut_goes_ahead_of_a_writer_that_is_held_up_for_long() {
    let (farm, mut appender, cutter) = shared_log(1, "log");
    farm.node(0).set_failpoints("fuse.write.begin hold");
    thread::scope(|scope| {
        scope.spawn(move || appender.write_all(b"line").unwrap());
        farm.node(0).wait_for_failpoint("fuse.write.begin");
        farm.node(1).set_failpoints("fs.truncate.after_commit sleep:1");
        scope.spawn(|| cutter.set_len(1).unwrap());
        farm.node(1).wait_for_failpoint("fs.truncate.after_commit");
        farm.node(0).clear_failpoints();
    });
    assert_eq!(fs::read(farm.path(0, "log")).unwrap(), b"\x01line");
    drop(cutter);
    farm.finish();
}

#[test]
fn writers_go_on_if_the_node_dies_that_was_about_to_cut() {
    let (farm, mut appender, cutter) = shared_log(1, "log");
    farm.node(1).set_failpoints("fs.truncate.after_warning hold");
    thread::scope(|scope| {
        scope.spawn(move || cutter.set_len(1).unwrap_err());
        farm.node(1).wait_for_failpoint("fs.truncate.after_warning");
        farm.node(1).kill();
    });
    appender.write_all(b"line").unwrap();
    assert_eq!(appender.metadata().unwrap().len(), 2 * PAGE as u64 + 4);
}

/// The extension has been made before the cut, and waits for nobody else.
#[test]
fn a_cut_returns_only_once_a_node_that_has_just_extended_the_file_has_its_size() {
    let (farm, extender, cutter) = shared_log(1, "log");
    let (here, there) = (farm.node(0), farm.node(1));
    here.set_failpoints("fuse.setattr.before_change hold");
    there.set_failpoints("fs.truncate.after_warning hold");
    let seen = thread::scope(|scope| {
        scope.spawn(|| extender.set_len(3 * PAGE as u64).unwrap());
        here.wait_for_failpoint("fuse.setattr.before_change");
        let cut = scope.spawn(|| cutter.set_len(1).map(|()| rustix::io::ioctl_fionread(&extender)));
        there.wait_for_failpoint("fs.truncate.after_warning");
        here.set_failpoints("fuse.setattr.before_cuts hold");
        here.wait_for_failpoint("fuse.setattr.before_cuts");
        there.set_failpoints("fs.shrinking.slow sleep:1");
        let waits = || there.log().contains("failpoint fs.shrinking.slow");
        wait_until("the cut to return or wait", || cut.is_finished() || waits());
        here.clear_failpoints();
        let let_go = Instant::now();
        let seen = cut.join().unwrap().unwrap();
        // The extension would keep the lock for 10 s.
        assert!(let_go.elapsed() < Duration::from_secs(8), "the two have waited for each other");
        seen
    });
    drop((extender, cutter));
    farm.finish();
    assert_eq!(seen, Ok(1), "it has the old size");
}

/// The rename has the inode locked, and its repeat on the other node would wait for the cut.
#[test]
fn a_cut_does_not_wait_for_a_rename_as_for_a_writer() {
    let (farm, mut appender, cutter) = shared_log(1, "log");
    farm.node(0).set_failpoints("fuse.rename.made hold");
    thread::scope(|scope| {
        scope.spawn(|| fs::rename(farm.path(0, "log"), farm.path(0, "moved")).unwrap());
        farm.node(0).wait_for_failpoint("fuse.rename.made");
        let began = Instant::now();
        cutter.set_len(1).unwrap();
        let (took, seen) = (began.elapsed(), rustix::io::ioctl_fionread(&appender));
        farm.node(0).clear_failpoints();
        assert!(took < Duration::from_secs(5), "it took {took:?}");
        assert_eq!(seen, Ok(1));
    });
    appender.write_all(b"line").unwrap();
    assert_eq!(appender.stream_position().unwrap(), 5);
    assert_eq!(fs::read(farm.path(1, "moved")).unwrap(), b"\x01line");
    drop((appender, cutter));
    farm.finish();
}
