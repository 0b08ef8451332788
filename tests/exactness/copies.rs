//! `process_vm_writev` into a shared mapping. It pins up to 1,024 pages before it copies to any, and tells the node nothing.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use super::rig::{PAGE, beside, read_write};
use crate::common::{Farm, Mapping, wait_until};

const LEN: usize = 24 * PAGE;

fn map(farm: &Farm, len: usize) -> (File, Mapping) {
    fs::write(farm.path(0, "file"), vec![0; len]).unwrap();
    let file = read_write(&farm.path(0, "file"));
    let mapping = Mapping::new(&file, len, true);
    (file, mapping)
}

fn is_full_of(farm: &Farm, byte: u8) -> bool {
    fs::read(farm.path(0, "file")).unwrap().iter().all(|it| *it == byte)
}

fn read_during_a_copy(reader: usize, slowed: &str) -> (bool, bool) {
    during_a_copy(reader, slowed, |_, watched| watched.read_exact_at(&mut [0], 0).unwrap())
}

/// Does `meanwhile` in the middle of a copy, each of whose fills is `slowed` until then. It is given a descriptor of the
/// file on the node `reader`. Returns whether the sync succeeds, and whether the copy is kept.
fn during_a_copy(reader: usize, slowed: &str, meanwhile: impl FnOnce(&Farm, &File)) -> (bool, bool) {
    let farm = Farm::with_writable_mappings(2);
    let ((file, mapping), watched) = (map(&farm, LEN), File::open(farm.path(reader, "file")).unwrap());
    mapping.forbid_read_ahead();
    farm.node(0).set_failpoints(&format!("fuse.read.begin {slowed}"));
    std::thread::scope(|scope| {
        scope.spawn(|| mapping.copy_as_a_stranger(&vec![1; LEN]));
        wait_until("the first pages to be pinned", || mapping.is_cached(LEN / 8));
        meanwhile(&farm, &watched);
        farm.node(0).clear_failpoints();
    });
    let outcome = (file.sync_all().is_ok(), is_full_of(&farm, 1));
    drop((mapping, file, watched));
    farm.finish();
    outcome
}

#[test]
fn a_copy_into_a_mapping_is_kept_though_the_file_is_read_meanwhile() {
    for (reader, slowed) in [(1, "sleep:10"), (0, "sleep:10"), (1, "sleep:400")] {
        assert_eq!(read_during_a_copy(reader, slowed), (true, true), "the copy was lost");
    }
}

#[test]
fn a_copy_into_a_mapping_is_not_lost_quietly_if_another_node_opens_the_file_meanwhile() {
    let open = |farm: &Farm, _: &File| drop(File::open(farm.path(1, "file")).unwrap());
    let (is_synced, is_kept) = during_a_copy(1, "sleep:400", open);
    assert_eq!(is_synced, is_kept, "the sync has not told the truth");
}

/// Copies a byte into a private mapping of a file that it has opened only for reading.
const COPIER: &str = "
import ctypes, mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 1, mmap.MAP_PRIVATE)
to, source, one = ctypes.c_char.from_buffer(mapping), ctypes.c_char(1), ctypes.c_long(1)
segment = lambda byte: (ctypes.c_size_t * 2)(ctypes.addressof(byte), 1)
copy = ctypes.CDLL(None).process_vm_writev
sys.exit(copy(os.getpid(), segment(source), one, segment(to), one, ctypes.c_long(0)) != 1)
";

/// A thread that is stopped as its call returns still shows that call in `/proc`.
#[test]
fn a_reader_who_is_stopped_after_a_copy_fails_nobodys_sync() {
    let farm = Farm::with_writable_mappings(2);
    let (file, mapping) = map(&farm, PAGE);
    let mut command = Command::new("python3");
    command.args(["-c", COPIER]).arg(farm.path(0, "file"));
    farm.node(0).set_failpoints("fuse.read.begin hold");
    let copier = farm.start(command);
    farm.node(0).wait_for_failpoint("fuse.read.begin");
    copier.signal(Signal::STOP);
    farm.node(0).clear_failpoints();
    copier.wait_until_paused();
    assert_eq!(fs::read(farm.path(1, "file")).unwrap(), [0; PAGE]);
    file.sync_all().unwrap();
    copier.resume();
    assert!(copier.wait().success(), "{}", copier.log());
    drop((mapping, file));
    farm.finish();
}

#[test]
fn a_long_copy_out_of_a_mapping_fails_no_sync() {
    let farm = Farm::with_writable_mappings(2);
    let ((file, mapping), memory) = (map(&farm, LEN), tempfile::tempfile().unwrap());
    memory.set_len(LEN as u64).unwrap();
    mapping.forbid_read_ahead();
    farm.node(0).set_failpoints("fuse.read.begin sleep:400");
    std::thread::scope(|scope| {
        // SAFETY: exactly the mapping, to which nothing stores.
        #[allow(unsafe_code)]
        let bytes = unsafe { std::slice::from_raw_parts(mapping.address(), LEN) };
        scope.spawn(|| Mapping::new(&memory, LEN, true).copy_as_a_stranger(bytes));
        wait_until("the first page to be copied", || mapping.is_cached(0));
        fs::read(farm.path(1, "file")).unwrap();
        farm.node(0).clear_failpoints();
    });
    file.sync_all().unwrap();
    drop((mapping, file));
    farm.finish();
}

#[test]
fn a_copy_that_finds_all_its_pages_present_is_kept() {
    const LEN: usize = 1024 * PAGE;
    let farm = Farm::with_writable_mappings(2);
    let ((file, mapping), watched) = (map(&farm, LEN), File::open(farm.path(1, "file")).unwrap());
    let step = |_| {
        watched.read_exact_at(&mut [0], 0).unwrap();
        std::thread::sleep(Duration::from_millis(30));
    };
    beside(1, step, || {
        for round in 1..=40 {
            let bytes = vec![round; LEN];
            (0..LEN).step_by(PAGE).for_each(|offset| _ = mapping.get(offset));
            mapping.copy_as_a_stranger(&bytes);
            file.sync_all().unwrap();
            assert!(is_full_of(&farm, round), "the copy was lost");
        }
    });
}
