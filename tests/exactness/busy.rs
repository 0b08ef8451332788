//! A node confirms no store that the kernel still has, however long its queue is and whatever holds up its flusher.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;

use crate::common::{Farm, Process, Setup, wait_until};
use crate::exactness::rig::beside;

/// The start of each job. The files are another process's, since each child of this one would unmap them as it starts.
const PRELUDE: &str = "
import fcntl, mmap, os, time
def mapped(name):
    fd = os.open(f'mnt/0/{name}', os.O_RDWR | os.O_CREAT)
    os.write(fd, b'old'), os.fsync(fd)
    mapping = mmap.mmap(fd, 3)
    assert mapping[:] == b'old'
    return fd, mapping
def ready():
    print('ready', flush=True)
    while not os.path.exists('go'):
        time.sleep(0.01)
";

fn start(farm: &Farm, script: &str) -> Process {
    let mut python = Command::new("python3");
    python.args(["-c", &format!("{PRELUDE}{script}")]).current_dir(farm.dir());
    let job = farm.start(python);
    job.wait_for_log("ready");
    job
}

fn go(farm: &Farm) {
    fs::write(farm.dir().join("go"), "").unwrap();
}

/// On a small volume the writers would wait for space.
fn roomy_farm() -> Farm {
    Farm::with(2, Setup { size: "200T", journal_size: "256M", ..Setup::with_writable_mappings() })
}

/// Runs `script`, whose second part has 240 writers on node 0 beside it. Together they fit into its buffers, so none waits for
/// the disk, and the kernel's queue is never empty.
fn run_beside_writers(farm: &Farm, script: &str) {
    let (job, pixels) = (start(farm, script), vec![0; 256 << 10]);
    let frames = Vec::from_iter((0..240).map(|it| File::create(farm.path(0, format!("frame{it}"))).unwrap()));
    // The script may kill the node.
    let write = |writer: usize| _ = frames[writer].write_at(&pixels, 0);
    let status = beside(frames.len(), write, || {
        // The first writes wait for space, and so leave the queue empty.
        wait_until("the writers to overwrite", || farm.node(0).counter("/fuse/calls/write") > 1000);
        go(farm);
        job.wait()
    });
    assert!(status.success(), "{}", job.log());
}

fn expect_durable_on_a_busy_node(confirm: &str) {
    let farm = roomy_farm();
    let script = format!(
        "(fd, mapping), root = mapped('cache'), os.open('mnt/0', os.O_RDONLY)
fcntl.flock(fd, fcntl.LOCK_EX); ready(); mapping[:] = b'new'; {confirm}; os.kill({}, 9); os._exit(0)",
        farm.node(0).pid()
    );
    run_beside_writers(&farm, &script);
    farm.node(0).wait();
    assert_eq!(fs::read(farm.path(1, "cache")).unwrap(), b"new");
    farm.finish();
}

#[test]
fn an_unlock_on_a_busy_node_makes_its_stores_durable() {
    expect_durable_on_a_busy_node("fcntl.flock(fd, fcntl.LOCK_UN)");
}

#[test]
fn the_fsync_of_a_directory_on_a_busy_node_makes_all_stores_durable() {
    expect_durable_on_a_busy_node("os.fsync(root)");
}

#[test]
fn a_time_that_is_set_on_a_busy_node_is_not_moved_by_an_earlier_store() {
    let farm = roomy_farm();
    run_beside_writers(
        &farm,
        "fd, mapping = mapped('copy'); ready(); mapping[:] = b'new'; os.utime(fd, (9, 9))",
    );
    assert_eq!(fs::metadata(farm.path(1, "copy")).unwrap().mtime(), 9);
    farm.finish();
}

/// A close that waits for a write-back stops the kernel's flusher (`inode_sleep_on_writeback`).
#[test]
fn a_time_is_set_and_a_lock_given_up_while_a_close_of_another_file_is_held_up() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    let job = start(
        &farm,
        "(held_fd, held), (fd, mapping) = mapped('held'), mapped('free')
fcntl.flock(fd, fcntl.LOCK_EX); ready()
if not os.fork():
    held[:] = b'new'; os.close(held_fd); os._exit(0)
for seconds in range(1, 6):
    time.sleep(0.3); mapping[0] = seconds; os.utime(fd, (seconds, seconds)); mapping.flush()
    assert os.fstat(fd).st_mtime == seconds, 'moved'
mapping[:] = b'new'; fcntl.flock(fd, fcntl.LOCK_UN); print('done', flush=True); os.wait()",
    );
    farm.shell("mkdir 0/dir; ln 0/held 0/dir/link");
    // This call keeps the file's lock, as one does that waits for a silent node's directory.
    node.set_failpoints("fs.unlink.before_commit hold");
    std::thread::scope(|scope| {
        scope.spawn(|| fs::remove_file(node.path("dir/link")).unwrap());
        node.wait_for_failpoint("fs.unlink.before_commit");
        go(&farm);
        wait_until("the job's verdict", || job.log() != "ready\n");
        node.clear_failpoints();
    });
    assert!(job.wait().success(), "{}", job.log());
    farm.finish();
}
