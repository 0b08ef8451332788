//! Stores to a mapping are not overlooked while the kernel has them, and wait for no other file on their way to the disk.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::FlockOperation::{LockExclusive, LockShared, NonBlockingLockShared, Unlock};
use rustix::fs::{fcntl_lock, flock};

use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping, wait_until};

/// Whether `condition` comes true well before the kernel would write a dirty page back by itself.
fn comes_true(mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    wait_until("a condition", || condition() || began.elapsed() > Duration::from_secs(15));
    condition()
}

/// A file of two pages on node 0, and a mapping of both.
fn mapped(farm: &Farm, name: &str) -> (File, Mapping) {
    fs::write(farm.path(0, name), [0; 2 * PAGE]).unwrap();
    let file = read_write(&farm.path(0, name));
    let mapping = Mapping::new(&file, 2 * PAGE, true);
    (file, mapping)
}

/// `tar --sparse` does not read a file that has no blocks.
#[test]
fn a_file_that_was_filled_through_a_mapping_does_not_pass_for_one_hole() {
    let farm = Farm::with_writable_mappings(1);
    for round in 0..5 {
        let path = farm.path(0, round.to_string());
        let file = File::create_new(&path).unwrap();
        file.set_len(16 * PAGE as u64).unwrap();
        let mapping = Mapping::new(&file, 16 * PAGE, true);
        // Attributes that have stood for a while may be kept by the kernel.
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(150) * round {
            assert_eq!(file.metadata().unwrap().blocks(), 0);
        }
        mapping.set(PAGE, 1);
        assert_ne!(file.metadata().unwrap().blocks(), 0, "by its descriptor");
        assert_ne!(fs::metadata(&path).unwrap().blocks(), 0, "by its path");
    }
    farm.finish();
}

#[test]
fn stores_become_durable_while_another_node_has_yet_to_hear_that_their_file_has_grown() {
    let farm = Farm::with_writable_mappings(2);
    let (file, mapping) = mapped(&farm, "file");
    let (opener, dir) = (File::open(farm.path(1, "file")).unwrap(), File::open(farm.path(0, "")).unwrap());
    mapping.set(0, 1);
    mapping.sync();
    farm.node(1).set_failpoints("fs.growth.heard hold");
    let was_saved = thread::scope(|scope| {
        scope.spawn(|| file.write_all_at(b"more", 2 * PAGE as u64));
        farm.node(1).wait_for_failpoint("fs.growth.heard");
        mapping.set(0, 2);
        let sync = scope.spawn(|| dir.sync_all());
        let was_saved = comes_true(|| sync.is_finished());
        farm.node(0).kill();
        was_saved
    });
    farm.node(1).clear_failpoints();
    assert!(was_saved, "the store has waited for the other node");
    assert_eq!(fs::read(farm.path(1, "file")).unwrap()[0], 2);
    drop((opener, mapping, file, dir));
    farm.finish();
}

/// An `unlink` then keeps its file's lock, as one does that waits for a silent node's directory.
const LOCKED: &str = "fs.unlink.before_commit hold";

/// Makes and maps the files that it is given. For each byte of input it stores to the file of that index, and answers.
const STORER: &str = "
import mmap, os, sys
def mapped(path):
    fd = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(fd, bytes(8192)), os.fsync(fd)
    return mmap.mmap(fd, 8192)
mappings = [mapped(path) for path in sys.argv[1:]]
assert not any(mapping[0] for mapping in mappings)
while os.write(1, b'.') and (index := os.read(0, 1)):
    mappings[index[0]][0] += 1
";

/// The files are another process's. Each child of this one, by whichever test, would close and unmap them as it starts,
/// which is the scene of the next test.
#[test]
fn stores_are_saved_while_those_to_another_file_are_held_up() {
    let farm = Farm::with_writable_mappings(1);
    let (node, [held, free]) = (farm.node(0), [0, 1]);
    let mut python = Command::new("python3");
    python.args(["-c", STORER]).args([node.path("held"), node.path("free")]);
    let mut storer = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut orders, mut answers) = (storer.stdin.take().unwrap(), storer.stdout.take().unwrap());
    answers.read_exact(&mut [0]).unwrap();
    farm.shell("mkdir 0/dir; ln 0/held 0/dir/link");
    node.hold_background_saves(LOCKED);
    let mut is_sent = |file: u8| {
        let writes = node.counter("/fuse/calls/write");
        let has_stored = orders.write_all(&[file]).and_then(|()| answers.read_exact(&mut [0])).is_ok();
        node.set_failpoints(LOCKED);
        has_stored && comes_true(|| node.counter("/fuse/calls/write") > writes)
    };
    let were_sent = thread::scope(|scope| {
        scope.spawn(|| fs::remove_file(node.path("dir/link")).unwrap());
        node.wait_for_failpoint("fs.unlink.before_commit");
        let were_sent = [held, free, free, free].into_iter().all(&mut is_sent);
        node.clear_failpoints();
        were_sent
    });
    drop(orders);
    assert!(storer.wait().unwrap().success());
    assert!(were_sent, "a store has stayed in the kernel");
    assert_eq!(["held", "free"].map(|name| fs::read(node.path(name)).unwrap()[0]), [1, 3]);
    farm.finish();
}

#[test]
fn stores_are_saved_while_a_close_of_another_file_is_held_up() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    let [held, free] = ["held", "free"].map(|name| mapped(&farm, name));
    farm.shell("mkdir 0/dir; ln 0/held 0/dir/link");
    assert_eq!([held.1.get(0), held.1.get(PAGE), free.1.get(0)], [0; 3]);
    node.hold_background_saves(LOCKED);
    let is_sent = |mapping: &Mapping, byte| {
        let writes = node.counter("/fuse/calls/write");
        mapping.set(0, byte);
        node.set_failpoints(LOCKED);
        comes_true(|| node.counter("/fuse/calls/write") > writes)
    };
    let were_sent = thread::scope(|scope| {
        scope.spawn(|| fs::remove_file(node.path("dir/link")).unwrap());
        node.wait_for_failpoint("fs.unlink.before_commit");
        let mut were_sent = is_sent(&held.1, 1) && (1..3).all(|byte| is_sent(&free.1, byte));
        // A close that waits for the write-back stops the kernel's flusher, and so every `syncfs`.
        scope.spawn(|| {
            held.1.set(PAGE, 1);
            drop(held.0.try_clone());
        });
        were_sent = were_sent && (3..7).all(|byte| is_sent(&free.1, byte));
        node.clear_failpoints();
        were_sent
    });
    assert!(were_sent, "a store has stayed in the kernel");
    drop((held, free));
    farm.finish();
}

/// Takes a lock by `lock`, writes a log, and publishes that by a store. Its node dies once `give_up` has returned.
fn publish_under_lock(lock: fn(&File), give_up: fn(&Farm, &File)) {
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "log"), "old").unwrap();
    let ((index, mapping), log) = (mapped(&farm, "index"), read_write(&farm.path(0, "log")));
    lock(&index);
    log.write_all_at(b"new", 3).unwrap();
    mapping.set(PAGE, 1);
    give_up(&farm, &index);
    farm.node(0).kill();
    let left = (fs::read(farm.path(1, "index")).unwrap()[PAGE], fs::read(farm.path(1, "log")).unwrap());
    drop((mapping, index, log));
    farm.finish();
    assert_eq!(left, (1, b"oldnew".to_vec()));
}

fn lock_bytes(file: &File) {
    fcntl_lock(file, LockExclusive).unwrap();
}

#[test]
fn stores_under_a_lock_are_durable_once_it_is_unlocked() {
    publish_under_lock(lock_bytes, |_, file| fcntl_lock(file, Unlock).unwrap());
}

#[test]
fn stores_under_a_lock_are_durable_once_it_is_downgraded() {
    publish_under_lock(lock_bytes, |_, file| fcntl_lock(file, NonBlockingLockShared).unwrap());
}

#[test]
fn stores_under_a_lock_are_durable_once_a_readers_close_has_ended_it() {
    publish_under_lock(lock_bytes, |farm, _| drop(File::open(farm.path(0, "index")).unwrap()));
}

#[test]
fn stores_under_a_lock_are_durable_once_an_flock_has_weakened_it() {
    publish_under_lock(
        |file| flock(file, LockExclusive).unwrap(),
        |_, file| flock(file, LockShared).unwrap(),
    );
}

#[test]
fn stores_under_a_lock_are_durable_though_their_mapping_went_before_the_unlock() {
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "index"), [0; PAGE]).unwrap();
    let lock = File::open(farm.path(0, "index")).unwrap();
    flock(&lock, LockExclusive).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, "index")), PAGE, true);
    mapping.set(0, 1);
    drop(mapping);
    flock(&lock, Unlock).unwrap();
    farm.node(0).kill();
    assert_eq!(fs::read(farm.path(1, "index")).unwrap()[0], 1);
    drop(lock);
    farm.finish();
}

#[test]
fn no_signal_ends_a_downgrade_while_the_stores_are_saved() {
    let script = "
import ctypes, fcntl, mmap, os, signal
fd = os.open('0/index', os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 4096)
mapping = mmap.mmap(fd, 4096)
fcntl.flock(fd, fcntl.LOCK_EX)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, True)
mapping[0] = 1
signal.setitimer(signal.ITIMER_REAL, 0.1)
print(ctypes.CDLL(None).flock(fd, fcntl.LOCK_SH))";
    let farm = Farm::with_writable_mappings(1);
    farm.node(0).set_failpoints("fuse.write_mapped.before_write sleep:1000");
    let mut python = Command::new("python3");
    python.args(["-c", script]).current_dir(farm.dir().join("mnt"));
    assert_eq!(farm.run_command(python).expect_success(), "0\n");
    farm.finish();
}
