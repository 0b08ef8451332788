//! What a program has stored past the end of a file stays out of it when the file grows.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use allmend_torture::calls::has_linux;
use rustix::fs::{FallocateFlags, fallocate};

use super::rig::{PAGE, beside, read_write};
use crate::common::{Farm, Mapping};

const OLD_END: usize = PAGE + 900;
const STRAY: usize = OLD_END + 1000;

/// `extend` gives the file a size, which is within its last page or beyond.
fn expect_no_strays(extend: impl Fn(&File, u64)) {
    if !has_linux([6, 17]) {
        return allmend_env::skipped("a write-back clears no tail on this kernel");
    }
    let farm = Farm::with_writable_mappings(1);
    for size in [STRAY + 1000, 3 * PAGE] {
        let path = farm.path(0, size.to_string());
        fs::write(&path, [1; OLD_END]).unwrap();
        let file = read_write(&path);
        let mapping = Mapping::new(&file, 2 * PAGE, true);
        mapping.set(OLD_END - 1, 2);
        mapping.set(STRAY, 3);
        extend(&file, size as u64);
        mapping.set(OLD_END, 4);
        assert_eq!(mapping.get(STRAY), 0, "the stray store is still there");
        file.sync_all().unwrap();
        let found = fs::read(&path).unwrap();
        assert_eq!((found.len(), found[OLD_END - 1], found[OLD_END], found[STRAY]), (size, 2, 4, 0));
    }
    farm.finish();
}

#[test]
fn a_write_past_the_end_takes_no_stray_store_into_the_file() {
    expect_no_strays(|file, size| file.write_all_at(&[5], size - 1).unwrap());
}

#[test]
fn an_allocation_takes_no_stray_store_into_the_file() {
    expect_no_strays(|file, size| fallocate(file, FallocateFlags::empty(), 0, size).unwrap());
}

#[test]
fn a_truncate_takes_no_stray_store_into_the_file() {
    expect_no_strays(|file, size| file.set_len(size).unwrap());
}

/// Whatever keeps stray stores out must lose none that follows the truncate.
#[test]
fn stores_that_follow_each_step_of_a_growing_file_all_stay() {
    const STEP: usize = 300;
    const STEPS: usize = 60;
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "file"), []).unwrap();
    let (file, watched) = (read_write(&farm.path(0, "file")), File::open(farm.path(1, "file")).unwrap());
    let mapping = Mapping::new(&file, STEP * STEPS, true);
    let look = |_| {
        watched.read_at(&mut [0], 0).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(10));
    };
    beside(1, look, || {
        for end in (1..=STEPS).map(|step| step * STEP) {
            file.set_len(end as u64).unwrap();
            (end - STEP..end).for_each(|at| mapping.set(at, 1));
        }
    });
    mapping.sync();
    assert!(fs::read(farm.path(1, "file")).unwrap() == [1; STEP * STEPS], "a store was lost");
    drop((mapping, file, watched));
    farm.finish();
}

/// A read that had pinned a page would be lost with it, or refused.
#[test]
fn neither_growth_nor_a_change_of_times_drops_a_mapped_page() {
    let farm = Farm::with_writable_mappings(1);
    fs::write(farm.path(0, "file"), [1; OLD_END]).unwrap();
    let file = read_write(&farm.path(0, "file"));
    let mapping = Mapping::new(&file, 2 * PAGE, true);
    let drops = || farm.node(0).counter("/fuse/pages_dropped");
    let before = drops();
    mapping.set(OLD_END - 1, 2);
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(drops(), before, "setting the time has dropped pages");
    fallocate(&file, FallocateFlags::empty(), 0, STRAY as u64).unwrap();
    file.write_all_at(&[3], 3 * PAGE as u64).unwrap();
    assert_eq!(drops(), before, "growth has dropped pages");
    drop((mapping, file));
    farm.finish();
}
