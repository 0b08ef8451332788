//! Small promises of `docs/semantics.md` that no other test would miss.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping, Setup, Signal};

#[test]
fn reading_leaves_the_access_time_alone_and_other_modes_of_fallocate_are_refused() {
    let farm = Farm::new(2);
    farm.shell("head -c 20000 /dev/zero > 0/file; touch -a -d @5 0/file; cat 0/file 1/file > /dev/null");
    assert_eq!([0, 1].map(|node| fs::metadata(farm.path(node, "file")).unwrap().atime()), [5, 5]);
    for mode in [FallocateFlags::COLLAPSE_RANGE, FallocateFlags::INSERT_RANGE] {
        let outcome = fallocate(read_write(&farm.path(0, "file")), mode, 0, PAGE as u64);
        assert_eq!(outcome, Err(Errno::OPNOTSUPP), "{mode:?}");
    }
    farm.finish();
}

#[test]
fn another_nodes_range_lock_has_no_process_and_a_signal_ends_the_wait_for_it() {
    let farm = Farm::new(2);
    let said = farm.shell(
        r#"touch 0/file; python3 -c '
import fcntl, signal, struct
holder, waiter = open("0/file", "r+"), open("1/file", "r+")
fcntl.lockf(holder, fcntl.LOCK_EX)
kind, *_, pid = struct.unpack("hhqqi4x", fcntl.fcntl(waiter, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)))
print(kind == fcntl.F_WRLCK, pid)
signal.signal(signal.SIGALRM, signal.default_int_handler)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    fcntl.lockf(waiter, fcntl.LOCK_EX)
except KeyboardInterrupt:
    print("interrupted")'"#,
    );
    assert_eq!(said, "True 0\ninterrupted\n");
    farm.finish();
}

#[test]
fn sigint_leaves_cleanly_with_what_was_not_closed() {
    let farm = Farm::new(2);
    let file = File::create(farm.path(0, "file")).unwrap();
    file.write_all_at(b"pixels", 0).unwrap();
    farm.node(0).signal(Signal::INT);
    assert!(farm.node(0).wait().success());
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), b"pixels");
    farm.finish();
}

#[test]
fn a_node_that_finds_no_space_for_its_dirty_pages_as_it_leaves_exits_with_1() {
    const PAGES: usize = 256;
    let farm = Farm::with(
        1,
        Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::with_writable_mappings() },
    );
    let sparse = File::create_new(farm.path(0, "sparse")).unwrap();
    sparse.set_len((PAGES * PAGE) as u64).unwrap();
    let mapping = Mapping::new(&sparse, PAGES * PAGE, true);
    farm.shell("for size in 1M 4k; do dd if=/dev/zero of=0/$size bs=$size || true; done");
    (0..PAGES).for_each(|page| mapping.set(page * PAGE, 7));
    assert_eq!(farm.node(0).terminate().code(), Some(1));
    assert!(farm.node(0).log().contains("stores to mapped files are lost"));
    farm.finish();
}
