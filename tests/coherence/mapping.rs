//! Stores to shared mappings, which reach the node long after they were made.

use std::fs::{self, File};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use crate::common::{Farm, Mapping, Process, Setup, Signal, wait_until};
use rustix::fs::{CWD, FlockOperation, Mode, OFlags, fcntl_lock, openat};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, UnmountFlags, open_tree};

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
    let farm = Farm::with(
        2,
        Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::with_writable_mappings() },
    );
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
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "file"), vec![0; PAGES * PAGE]).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, "file")), PAGES * PAGE, true);
    (0..PAGES).for_each(|page| mapping.set(page * PAGE, 7));
    farm.node(0).leave();
    let stored = fs::read(farm.path(1, "file")).unwrap();
    assert_eq!(stored.chunks(PAGE).filter(|page| page[0] == 7).count(), PAGES);
    farm.finish();
}

#[test]
fn a_page_on_its_way_does_not_undo_another_nodes_truncate() {
    let farm = Farm::with_writable_mappings(2);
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

/// Runs some Python, with `fd` open on `path` and all of that mapped at `memory`.
fn start_mapper(farm: &Farm, path: &Path, script: &str) -> Process {
    let prelude = "import ctypes, fcntl, os, signal, sys
fd = os.open(sys.argv[1], os.O_RDWR); size = os.fstat(fd).st_size
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
memory = libc.mmap(None, size, 3, 1, fd, 0)";
    let mut command = Command::new("prlimit");
    command.args(["--core=0", "python3", "-c", &format!("{prelude}\n{script}")]).arg(path);
    farm.start(command)
}

#[test]
fn a_store_whose_fault_is_answered_as_the_node_leaves_is_kept_or_fails() {
    let farm = Farm::with_writable_mappings(2);
    let node = farm.node(0);
    fs::write(node.path("file"), "old").unwrap();
    let root = File::open(node.root()).unwrap();
    node.set_failpoints("fuse.read.begin hold");
    let store = "ctypes.memset(memory, ord('n'), 1); print('stored', flush=True); signal.pause()";
    let job = start_mapper(&farm, &node.path("file"), store);
    node.wait_for_failpoint("fuse.read.begin");
    node.signal(Signal::TERM);
    wait_until("the node to refuse calls", || rustix::fs::fstatfs(&root).is_err());
    node.set_failpoints("");
    node.leave();
    wait_until("the store to end", || job.exit_status().is_some() || job.log().contains("stored"));
    let expected = if job.log().contains("stored") { "nld" } else { "old" };
    assert_eq!(fs::read_to_string(farm.path(1, "file")).unwrap(), expected);
    farm.finish();
}

#[test]
fn a_forced_unmount_that_may_have_lost_stores_is_no_clean_leave() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    fs::write(node.path("file"), "old").unwrap();
    let file = read_write(&node.path("file"));
    let mapping = Mapping::new(&file, 3, true);
    mapping.set(0, b'n');
    // The call ends the connection first, and the node may detach the mount before it goes on.
    let outcome = rustix::mount::unmount(node.root(), rustix::mount::UnmountFlags::FORCE);
    assert!(matches!(outcome, Err(Errno::BUSY | Errno::INVAL)), "{outcome:?}");
    assert_eq!(node.wait().code(), Some(1));
    node.wait_for_log("stores to mapped files");
    farm.finish();
}

/// A node that wakes drops its pages, and may do so before it has heard that the connection has ended.
#[test]
fn nor_is_a_forced_unmount_under_a_paused_node() {
    for _ in 0..6 {
        let farm = Farm::with_writable_mappings(1);
        let node = farm.node(0);
        fs::write(node.path("file"), "old").unwrap();
        let file = read_write(&node.path("file"));
        let mapping = Mapping::new(&file, 3, true);
        mapping.set(0, b'n');
        node.pause();
        assert_eq!(rustix::mount::unmount(node.root(), rustix::mount::UnmountFlags::FORCE), Err(Errno::BUSY));
        std::thread::sleep(2 * allmend_cluster::Timing::LEASE);
        node.resume();
        assert_eq!(node.wait().code(), Some(1), "{}", node.log());
        node.wait_for_log("stores to mapped files");
        farm.finish();
    }
}

/// Two nodes, a sparse file of a mebibyte that is called `sparse`, and no space.
fn full_farm() -> Farm {
    let farm = Farm::with(
        2,
        Setup { size: "256M", slots: 2, journal_size: "4M", ..Setup::with_writable_mappings() },
    );
    File::create(farm.path(0, "sparse")).unwrap().set_len(1 << 20).unwrap();
    let (ballast, mut end) = (File::create(farm.path(0, "ballast")).unwrap(), 0);
    for piece in [vec![1; 256 * PAGE], vec![1; PAGE]] {
        while let Ok(written) = ballast.write_at(&piece, end) {
            end += written as u64;
        }
        ballast.sync_all().unwrap();
    }
    farm
}

#[test]
fn stores_that_find_no_space_fail_an_fsync_on_any_node_and_are_shown_by_none() {
    let farm = full_farm();
    let pages = || (0..1 << 20).step_by(PAGE);
    let other = read_write(&farm.path(1, "sparse"));
    let mapping = Mapping::new(&read_write(&farm.path(0, "sparse")), 1 << 20, true);
    pages().for_each(|at| mapping.set(at, 7));
    assert_eq!(mapping.try_sync(), Err(Errno::NOSPC));
    wait_until("the lost stores to vanish", || pages().any(|at| mapping.get(at) == 0));
    assert_eq!(rustix::fs::fsync(&other), Err(Errno::IO));
    let kept = fs::read(farm.path(1, "sparse")).unwrap();
    assert!(pages().all(|at| mapping.get(at) == kept[at]));
    drop((mapping, other));
    farm.finish();
}

#[test]
fn a_job_whose_stores_find_no_space_takes_its_lock_along() {
    let farm = full_farm();
    // The parent shares the descriptor, so no release ends the child's lock.
    let script = "if os.fork(): os.wait(); print('reaped', flush=True); signal.pause()
fcntl.lockf(fd, fcntl.LOCK_EX); ctypes.memset(memory, 7, size); os._exit(0)";
    let job = start_mapper(&farm, &farm.path(0, "sparse"), script);
    job.wait_for_log("reaped");
    fcntl_lock(read_write(&farm.path(1, "sparse")), FlockOperation::NonBlockingLockExclusive).unwrap();
    drop(job);
    wait_until("its files to be closed", || farm.node(0).counter("/fuse/open") == 0);
    farm.finish();
}

#[test]
fn a_store_becomes_durable_by_itself() {
    let farm = Farm::with_writable_mappings(2);
    let node = farm.node(0);
    fs::write(node.path("file"), "old").unwrap();
    let mapping = Mapping::new(&read_write(&node.path("file")), 3, true);
    let writes = || node.counter("/fuse/calls/write");
    // Each round is over before the next begins. The kernel by itself would then take half a minute for each.
    node.lift_dirty_limit();
    let began = std::time::Instant::now();
    for _ in 0..3 {
        let before = writes();
        mapping.set(0, b'n');
        wait_until("the page to be sent", || writes() > before);
    }
    assert!(began.elapsed().as_secs() < 25);
    node.kill();
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), b"nld");
    farm.finish();
}

/// Otherwise an `umount` just after the last `munmap` could meet the node's own call.
#[test]
fn a_node_that_saves_stores_never_keeps_its_mount_busy_and_leaves_when_it_is_unmounted() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    fs::write(node.path("file"), "old").unwrap();
    // The mapping goes through a mount of its own, so that only the node can be using the first.
    let apart = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let Ok(apart) = open_tree(CWD, node.root(), apart) else {
        return allmend_env::skipped("mounts cannot be cloned here");
    };
    let file = File::from(openat(apart, "file", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).unwrap());
    let mapping = Mapping::new(&file, 3, true);
    let writes = || node.counter("/fuse/calls/write");
    let before = writes();
    mapping.set(0, b'n');
    wait_until("the page to be sent", || writes() > before);

    // This marks an idle mount. Any use takes the mark away, and a second call unmounts one that still has it.
    let expire = || rustix::mount::unmount(node.root(), UnmountFlags::EXPIRE);
    wait_until("a second in which nobody uses the mount", || {
        std::thread::sleep(Duration::from_secs(1));
        expire().is_ok()
    });

    // That removes the copies in other namespaces.
    fs::remove_dir(node.root()).unwrap();
    drop((mapping, file));
    assert!(node.wait().success(), "{}", node.log());
}

#[test]
fn an_fsync_of_any_directory_makes_stores_durable() {
    let farm = Farm::with_writable_mappings(2);
    let node = farm.node(0);
    fs::write(node.path("file"), "old").unwrap();
    let (mapping, root) =
        (Mapping::new(&read_write(&node.path("file")), 3, true), File::open(node.root()).unwrap());
    mapping.set(0, b'n');
    root.sync_all().unwrap();
    node.kill();
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), b"nld");
    farm.finish();
}

/// A job that has punched one file is waited for until it is heard from. Its next fault, in the other file, may sleep on a
/// page that another job has asked for, and send nothing.
#[test]
fn punches_and_faults_in_two_files_do_not_stop_two_nodes() {
    punch_two_files_and(|_, mapping, offset| _ = mapping.get(offset));
}

#[test]
fn nor_do_punches_and_sendfiles() {
    if fs::read("/proc/self/stack").is_err() {
        return allmend_env::skipped("no thread's stack can be read here");
    }
    let null = File::options().write(true).open("/dev/null").unwrap();
    punch_two_files_and(|file, _, offset| {
        assert_eq!(rustix::fs::sendfile(&null, file, Some(&mut (offset as u64)), 1), Ok(1));
    });
}

fn punch_two_files_and(look: impl Fn(&File, &Mapping, usize) + Sync) {
    const BYTES: usize = 7 * PAGE;
    let (farm, names) = (Farm::with_writable_mappings(2), ["left", "right"]);
    names.iter().for_each(|name| fs::write(farm.path(0, name), [b'x'; BYTES]).unwrap());
    let began = std::time::Instant::now();
    let longest = crate::common::in_parallel(6, |job| {
        let files = names.map(|name| read_write(&farm.path(job % 2, name)));
        let mappings = files.each_ref().map(|file| Mapping::new(file, BYTES, false));
        let mut longest = Duration::ZERO;
        for dice in crate::common::contents(job as u64, 3 << 16).chunks(3).cycle() {
            let (which, offset, call) =
                (usize::from(dice[0] % 2), usize::from(dice[1]) * 80, began.elapsed());
            if call > Duration::from_secs(15) {
                break;
            } else if dice[2] % 3 == 0 {
                let punch = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(&files[which], punch, offset as u64, 1000).unwrap();
            } else {
                look(&files[which], &mappings[which], offset);
            }
            longest = longest.max(began.elapsed() - call);
        }
        longest
    });
    assert!(longest.iter().all(|it| *it < Duration::from_secs(8)), "the longest calls took {longest:?}");
    farm.finish();
}
