//! A stall of the disk takes a node to a bounded number of threads, however many files wait for it.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::common::Farm;

/// Keeps a page dirty in each of 400 files until the file `stop` is there, and then stores a 7 to each.
const STORER: &str = "
import mmap, os, time
def mapped(name):
    fd = os.open(f'mnt/0/{name}', os.O_RDWR | os.O_CREAT)
    os.ftruncate(fd, 4096)
    return mmap.mmap(fd, 4096)
def store(byte):
    for mapping in mappings:
        mapping[0] = byte
mappings = [mapped(name) for name in range(400)]
store(1)
print('mapped', flush=True)
while not os.path.exists('stop'):
    store(2)
    time.sleep(0.001)
store(7)
";

#[test]
fn a_stall_of_the_disk_takes_no_thread_for_each_dirty_mapped_file() {
    let farm = Farm::with_writable_mappings(2);
    let mut python = Command::new("python3");
    python.args(["-c", STORER]).current_dir(farm.dir());
    let job = farm.start(python);
    job.wait_for_log("mapped");
    farm.disk().pause();
    let (began, mut most_threads) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(4) {
        let threads = fs::read_dir(format!("/proc/{}/task", farm.node(0).pid())).unwrap();
        most_threads = most_threads.max(threads.count());
        std::thread::sleep(Duration::from_millis(10));
    }
    farm.disk().resume();
    fs::write(farm.dir().join("stop"), "").unwrap();
    assert!(job.wait().success(), "{}", job.log());
    assert!(most_threads < 200, "the node had {most_threads} threads");
    assert!((0..400).all(|name| fs::read(farm.path(1, name.to_string())).unwrap()[0] == 7));
    farm.finish();
}
