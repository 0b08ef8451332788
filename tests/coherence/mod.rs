//! Whatever returned on one node is seen on another, with the kernel's caches full.
//!
//! Each test first has the reader cache the old answer. `without_invalidation_reads_would_be_stale` shows
//! that the others would notice if the kernel were not made to forget.

mod attributes;
mod cached_reads;
mod containers;
mod contents;
mod forced_unmount;
mod futexes;
mod gates;
mod linking;
mod mapping;
mod mapping_modes;
mod moving;
mod names;
mod pledges;
mod programs;
mod publishing;
mod removing;
mod renaming;
mod responders;
mod retrying;
mod sharing;
mod silent_kernel;
pub mod stale_pages;
mod stalls;

use std::fs::{File, FileTimes};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use crate::common::{Farm, cores, in_parallel, wait_until};
use rustix::fs::{MemfdFlags, memfd_create, sendfile};

const ROUNDS: usize = 40;

fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// A descriptor of a file whose first page the kernel has.
fn open_cached(farm: &Farm, node: usize, name: &str) -> File {
    let file = File::open(farm.path(node, name)).unwrap();
    wait_until("the page to be cached", || {
        let before = farm.node(node).counter("/fuse/calls/read");
        read_cached(&file, 0, 1);
        farm.node(node).counter("/fuse/calls/read") == before
    });
    file
}

/// The error of a page that a dead mount cannot fill. Debian's 7.3, which fills pages through iomap, passes none on
/// (`fuse_read_folio`).
fn error_of_a_dead_fill() -> rustix::io::Errno {
    let uses_iomap = || std::fs::read_to_string("/proc/kallsyms").unwrap().contains(" fuse_iomap_read");
    let hides_it = std::env::var_os("ALLMEND_TEST_GUEST").is_some() && uses_iomap();
    if hides_it { rustix::io::Errno::IO } else { rustix::io::Errno::NOTCONN }
}

/// Reads through the page cache, as `sendfile` does without asking the node.
fn read_cached(file: &File, offset: usize, len: usize) -> Vec<u8> {
    let copy = File::from(memfd_create("copy", MemfdFlags::CLOEXEC).unwrap());
    read_at(&copy, 0, sendfile(&copy, file, Some(&mut (offset as u64)), len).unwrap())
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
