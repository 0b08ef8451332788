//! Stores to shared mappings, which reach the node long after they were made.

mod common;

use std::fs::{self, File};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use common::{Farm, Mapping, Setup, wait_until};
use rustix::io::Errno;

const PAGE: usize = 4096;

fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// Dropping a file would hide the outcome.
#[allow(unsafe_code, reason = "closing a descriptor")]
fn close(file: File) -> Result<(), Errno> {
    // SAFETY: the descriptor was owned, and is not used again.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap()),
    }
}

#[test]
fn a_page_that_finds_the_volume_full_is_reported_to_its_mapper_whoever_closes_first() {
    const PAGES: usize = 256;
    let farm = Farm::with(2, Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::default() });
    let path = farm.path(0, "sparse");
    File::create(&path).unwrap().set_len((2 * PAGES * PAGE) as u64).unwrap();
    let (mapper, bystander) = (read_write(&path), read_write(&path));
    let mapping = Mapping::new(&mapper, 2 * PAGES * PAGE, true);
    let ballast = File::create(farm.path(0, "ballast")).unwrap();
    let mut end = 0;
    for piece in [vec![1; 256 * PAGE], vec![1; PAGE]] {
        while let Ok(written) = ballast.write_at(&piece, end) {
            end += written as u64;
        }
        ballast.sync_all().unwrap();
    }

    (0..PAGES).for_each(|page| mapping.set(2 * page * PAGE, 7));
    // During the recall the kernel is told that the pages are written, so only the node knows better.
    read_write(&farm.path(1, "sparse")).set_len((3 * PAGES * PAGE) as u64).unwrap();
    assert_eq!(close(bystander), Err(Errno::NOSPC));
    assert_eq!(close(mapper.try_clone().unwrap()), Err(Errno::NOSPC));
    assert_eq!(close(read_write(&path)), Ok(()), "it was reported before this was opened");
    let syncs = || farm.node(0).counter("/fuse/calls/fsync");
    let before = syncs();
    assert_eq!(mapping.try_sync(), Err(Errno::NOSPC));
    if syncs() == before {
        // The kernel had tried some pages before the recall, and reported those without asking the node.
        assert_eq!(mapping.try_sync(), Err(Errno::NOSPC));
    }
    assert_eq!(mapping.try_sync(), Ok(()));
    drop((mapping, ballast));
    assert_eq!(close(mapper), Ok(()));
    farm.finish();
}

#[test]
fn a_node_that_is_told_to_leave_first_writes_back_dirty_pages() {
    const PAGES: usize = 300;
    for mount_options in [vec![], vec!["--oldest-kernel"]] {
        let farm = Farm::with(2, Setup { mount_options, ..Setup::default() });
        fs::write(farm.path(0, "file"), vec![0; PAGES * PAGE]).unwrap();
        let mapping = Mapping::new(&read_write(&farm.path(0, "file")), PAGES * PAGE, true);
        (0..PAGES).for_each(|page| mapping.set(page * PAGE, 7));
        farm.node(0).leave();
        let stored = fs::read(farm.path(1, "file")).unwrap();
        assert_eq!(stored.chunks(PAGE).filter(|page| page[0] == 7).count(), PAGES);
        farm.finish();
    }
}

#[test]
fn a_page_on_its_way_does_not_undo_another_nodes_truncate() {
    let farm = Farm::new(2);
    let node = farm.node(0);
    fs::write(node.path("file"), [0; 2 * PAGE]).unwrap();
    let mapping = Mapping::new(&read_write(&node.path("file")), 2 * PAGE, true);
    mapping.set(0, 7);
    mapping.set(PAGE, 7);
    node.set_failpoints("fuse.write_mapped.before_write hold");
    std::thread::scope(|scope| {
        scope.spawn(|| mapping.sync());
        node.wait_for_failpoint("fuse.write_mapped.before_write");
        let drops = node.counter("/fuse/pages_dropped");
        let truncate = scope.spawn(|| read_write(&farm.path(1, "file")).set_len(3).unwrap());
        wait_until("the lock to be recalled", || {
            truncate.is_finished() || node.counter("/fuse/pages_dropped") > drops
        });
        node.set_failpoints("");
    });
    assert_eq!(fs::metadata(farm.path(1, "file")).unwrap().len(), 3);
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), [7, 0, 0]);
    drop(mapping);
    farm.finish();
}
