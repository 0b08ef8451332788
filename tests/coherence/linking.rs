//! The kernel counts a file's links down by itself, and refuses to link to a file that it has counted to zero.
//! Another node must not be able to make it miscount.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::thread;

use crate::common::{Farm, wait_until};
use rustix::fs::{AtFlags, StatxFlags, inotify, statx};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

/// What node 1 knows of a file that is called `kept` and `doomed`: a script, run with `$0` as the other node's side.
const PASTS: [&str; 5] = [
    "touch $0/kept; ln $0/kept $0/doomed",
    "touch $1/kept; ln $0/kept $0/doomed",
    "touch $1/doomed; ln $0/doomed $0/kept",
    // It has seen both names, but last heard of one link.
    "touch $0/kept; ln $0/kept $0/doomed; stat $1/kept $1/doomed; \
     rm $0/doomed; stat $1/kept; ln $0/kept $0/doomed",
    "touch $0/kept; ln $0/kept $0/doomed; stat $1/doomed $1/kept; \
     rm $0/doomed; stat $1/kept; ln $0/kept $0/doomed",
];

/// Makes a directory for each name, so that one call does not lock out another, and plays `past` there.
fn set_up(farm: &Farm, case: &str, past: &str) {
    farm.shell(&format!("mkdir -p 0/{case}/a 0/{case}/b 0/{case}/c"));
    let past = past.replace("/kept", "/a/kept").replace("/doomed", "/b/doomed");
    farm.shell(&format!("bash -ec '{past}' 0/{case} 1/{case}"));
}

#[test]
fn a_file_can_be_linked_to_after_another_of_its_names_was_removed() {
    let farm = Farm::new(2);
    for (number, past) in PASTS.iter().enumerate() {
        let case = number.to_string();
        set_up(&farm, &case, past);
        let path = |name| farm.path(1, format!("{case}/{name}"));
        fs::remove_file(path("b/doomed")).unwrap();
        let linked = fs::hard_link(path("a/kept"), path("c/new")).map_err(|error| error.kind());
        assert_eq!(linked, Ok(()), "after `{past}`");
        assert_eq!(fs::metadata(path("a/kept")).unwrap().nlink(), 2);
    }
    farm.finish();
}

#[test]
fn a_file_can_be_linked_to_while_another_of_its_names_is_being_removed() {
    let farm = Farm::new(2);
    let node = farm.node(1);
    for (number, past) in PASTS.iter().enumerate() {
        let case = number.to_string();
        set_up(&farm, &case, past);
        let path = &|name| farm.path(1, format!("{case}/{name}"));
        let unlinks = node.counter("/fuse/calls/unlink");
        node.set_failpoints("fuse.remove.begin hold");
        let linked = thread::scope(|scope| {
            scope.spawn(|| fs::remove_file(path("b/doomed")).unwrap());
            wait_until("the unlink to arrive", || node.counter("/fuse/calls/unlink") > unlinks);

            let (sender, thread) = std::sync::mpsc::channel();
            let link = scope.spawn(move || {
                sender.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
                fs::hard_link(path("a/kept"), path("c/new")).map_err(|error| error.kind())
            });
            let thread = thread.recv().unwrap();
            wait_until("the link to end or wait", || {
                link.is_finished() || crate::common::waits_for_lock(thread)
            });
            // The kernel hears of one link, and has yet to take off the one that is being removed.
            let count = format!("rm 0/{case}/b/doomed; stat 1/{case}/a/kept");
            farm.shell(&format!("{count}; ln 0/{case}/a/kept 0/{case}/b/doomed"));
            node.set_failpoints("");
            link.join().unwrap()
        });
        assert_eq!(linked, Ok(()), "after `{past}`");
        assert_eq!(fs::metadata(path("a/kept")).unwrap().nlink(), 2);
    }
    farm.finish();
}

#[test]
fn an_open_file_follows_its_links_and_is_seen_to_lose_the_last() {
    let farm = Farm::new(1);
    let path = |name| farm.path(0, name);
    let file = File::create(path("first")).unwrap();
    let links = || file.metadata().unwrap().nlink();
    for (step, due) in [("ln first second", 2), ("ln first third", 3), ("rm third", 2)] {
        farm.shell(&format!("cd 0; {step}"));
        assert_eq!(links(), due, "after `{step}`");
    }
    assert!(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap().ends_with("first"));
    fs::remove_file(path("first")).unwrap();
    assert_eq!(links(), 1);

    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, path("second"), inotify::WatchFlags::ATTRIB).unwrap();
    fs::remove_file(path("second")).unwrap();
    assert_eq!(links(), 0);
    assert!(rustix::io::read(&watcher, &mut [0; 256]).is_ok(), "the watcher heard nothing");
    drop((file, watcher));
    farm.finish();
}

/// Mappings go by the kernel's own size: past it they fault, and their dirty pages are thrown away.
#[test]
fn a_link_never_takes_back_a_files_growth() {
    let farm = Farm::new(1);
    let path = |name| farm.path(0, name);
    let file = File::create(path("first")).unwrap();
    fs::hard_link(path("first"), path("second")).unwrap();
    let kernels_size = || {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        statx(&file, "", flags, StatxFlags::SIZE).unwrap().stx_size
    };
    // On a shared processor, the meeker thread is often late to act on its reply.
    let mut one = CpuSet::new();
    one.set(sched_getcpu());
    sched_setaffinity(None, &one).unwrap();
    thread::scope(|scope| {
        let linker = scope.spawn(|| {
            rustix::process::nice(19).unwrap();
            for _ in 0..2000 {
                fs::hard_link(path("second"), path("third")).unwrap();
                fs::remove_file(path("third")).unwrap();
            }
        });
        for size in (1..).take_while(|_| !linker.is_finished()) {
            file.set_len(size).unwrap();
            thread::yield_now();
            assert_eq!(kernels_size(), size);
        }
    });
    drop(file);
    farm.finish();
}

#[test]
fn a_files_other_names_obey_sticky_directories_and_leave_no_inodes_behind() {
    let farm = Farm::new(2);
    farm.shell(
        "as() { local id=$1; shift; setpriv --reuid $id --regid $id --clear-groups \"$@\"; }
         mkdir -m 1777 1/tmp; as 7000 touch 1/tmp/first; as 7000 ln 1/tmp/first 1/tmp/second
         if as 7001 rm -f 1/tmp/second; then exit 1; fi
         chown 7001 0/tmp/first
         if as 7000 rm -f 1/tmp/second; then exit 1; fi
         as 7001 ln 1/tmp/second 1/tmp/third; as 7001 rm 1/tmp/second
         test $(stat -c %h 1/tmp/first) = 2",
    );
    let inodes = || farm.node(1).counter("/fuse/inodes");
    let before = inodes();
    for _ in 0..100 {
        fs::hard_link(farm.path(1, "tmp/third"), farm.path(1, "tmp/fourth")).unwrap();
        fs::remove_file(farm.path(1, "tmp/fourth")).unwrap();
    }
    wait_until("the stand-ins to be forgotten", || inodes() <= before + 2);
    farm.finish();
}

#[test]
fn a_file_that_was_made_without_a_name_can_be_given_two() {
    use rustix::fs::{AtFlags, CWD, OFlags, fstat, linkat, open};
    let farm = Farm::new(1);
    farm.shell("mkdir 0/dir");
    for dir in ["", "dir"].map(|dir| farm.path(0, dir)) {
        let file = open(&dir, OFlags::TMPFILE | OFlags::RDWR, 0o600.into()).unwrap();
        // It takes a file whose attributes have had time to settle.
        rustix::io::write(&file, b"frame").and_then(|_| rustix::fs::fsync(&file)).unwrap();
        fstat(&file).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        let link = |name| linkat(&file, "", CWD, dir.join(name), AtFlags::EMPTY_PATH);
        assert_eq!(["first", "second"].map(link), [Ok(()); 2]);
        assert_eq!(fstat(&file).unwrap().st_nlink, 2);
    }
    farm.finish();
}
