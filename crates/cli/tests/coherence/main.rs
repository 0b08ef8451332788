//! Whatever returned on one node is seen on another, with the kernel's caches full.
//!
//! Each test first has the reader cache the old answer. `without_invalidation_reads_would_be_stale` shows
//! that the others would notice if the kernel were not made to forget.

#[path = "../common/mod.rs"]
mod common;

mod attributes;
mod contents;
mod names;
mod stalls;

use std::fs::{File, FileTimes};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use common::{Farm, cores, in_parallel, wait_until};

const ROUNDS: usize = 40;

fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// A descriptor that uses the page cache, which it would not if opened just after a change elsewhere.
fn open_cached(farm: &Farm, node: usize, name: &str) -> File {
    let mut found = None;
    wait_until("the file to count as quiet", || {
        let file = found.insert(File::open(farm.path(node, name)).unwrap());
        file.read_at(&mut [0], 0).unwrap();
        let before = farm.node(node).counter("/fuse/calls/read");
        file.read_at(&mut [0], 0).unwrap();
        farm.node(node).counter("/fuse/calls/read") == before
    });
    found.unwrap()
}

fn read_at(file: &File, offset: usize, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    let len = file.read_at(&mut bytes, offset as u64).unwrap();
    bytes[..len].to_vec()
}

fn put_back_times(path: &Path) {
    let times = FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH).set_modified(SystemTime::UNIX_EPOCH);
    File::open(path).unwrap().set_times(times).unwrap();
}

/// Has node 0 `write` versions 1 to `versions`, while threads `read`, given the newest version confirmed so far.
fn race(versions: u64, write: impl Fn(u64) + Sync, read: impl Fn(u64) + Sync) {
    struct Done<'a>(&'a AtomicBool);
    impl Drop for Done<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let (confirmed, done) = (AtomicU64::new(0), AtomicBool::new(false));
    in_parallel(1 + cores().clamp(2, 4), |thread| {
        let _done = Done(&done);
        while !done.load(SeqCst) {
            let version = confirmed.load(SeqCst);
            if thread > 0 {
                read(version);
            } else if version < versions {
                write(version + 1);
                confirmed.store(version + 1, SeqCst);
            } else {
                break;
            }
        }
    });
}
