//! Plain stores must never be taken for a copy into a dropped page. `pins` has the copies that are.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, fallocate};

use super::rig::{PAGE, beside, read_write};
use crate::common::{Farm, Mapping};

#[test]
fn stores_to_more_pages_than_a_node_keeps_fail_no_sync() {
    const LEN: usize = 48 << 20;
    let farm = Farm::with_writable_mappings(1);
    File::create(farm.path(0, "file")).unwrap().set_len(LEN as u64).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, "file")), LEN, true);
    for round in 1..=2 {
        (0..LEN).step_by(PAGE).for_each(|offset| mapping.set(offset, round));
        mapping.sync();
    }
    drop(mapping);
    farm.finish();
}

#[test]
fn stores_beside_every_kind_of_drop_fail_no_sync() {
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(0, "file"), [0; 4 * PAGE]).unwrap();
    let file = read_write(&farm.path(0, "file"));
    let mapping = Mapping::new(&file, 4 * PAGE, true);
    let store = |_| mapping.set(0, mapping.get(0).wrapping_add(1));
    beside(1, store, || {
        for round in 1..=100 {
            (1..4).for_each(|page| mapping.set(page * PAGE + 2000, round));
            match round % 5 {
                0 => drop(File::open(farm.path(1, "file")).unwrap()),
                1 => drop(Mapping::new(&file, PAGE, false)),
                2 => file.write_all_at(&[round], 100).unwrap(),
                3 => fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 5000, 2000)
                    .unwrap(),
                _ => [2 * PAGE + 10, 4 * PAGE].iter().for_each(|size| file.set_len(*size as u64).unwrap()),
            }
            mapping.sync();
        }
    });
    drop((mapping, file));
    farm.finish();
}

#[test]
fn a_readers_close_costs_no_look_at_the_pages_that_were_stored_to() {
    const LEN: usize = 32 << 20;
    let farm = Farm::with_writable_mappings(1);
    File::create(farm.path(0, "file")).unwrap().set_len(LEN as u64).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, "file")), LEN, true);
    (0..LEN).step_by(PAGE).for_each(|offset| mapping.set(offset, 1));
    mapping.sync();
    let looks = || {
        let counts = fs::read_to_string(format!("/proc/{}/io", farm.node(0).pid())).unwrap();
        counts.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / LEN as u64
    };
    let (began, before) = (std::time::Instant::now(), looks());
    (0..200).for_each(|_| drop(File::open(farm.path(0, "file")).unwrap()));
    // The node also looks by the clock.
    assert!(looks() - before <= 4 * (began.elapsed().as_secs() + 2));
    drop(mapping);
    farm.finish();
}

#[test]
fn a_store_breaks_no_write_lease() {
    let script = "import fcntl, mmap, os
for spare in 0, 100:
    others = [os.dup(0) for _ in range(spare)]
    file = os.open(f'0/file{spare}', os.O_RDWR | os.O_CREAT)
    os.write(file, bytes(4096))
    mapping = mmap.mmap(file, 4096)
    mapping[0]
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    mapping[0] = 1
    mapping.flush()
    assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK";
    let farm = Farm::with_writable_mappings(1);
    farm.shell(&format!("python3 -c \"{script}\""));
    farm.finish();
}

/// A look at the page through a descriptor that bypasses the cache waited for that very write-back, for 3 s.
#[test]
fn an_msync_does_not_wait_for_the_look_at_its_page() {
    let farm = Farm::with_writable_mappings(1);
    fs::write(farm.path(0, "file"), [0; 5 * PAGE]).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, "file")), 5 * PAGE, true);
    let mut times = [0, 1, 2, 3, 4].map(|page| {
        let began = std::time::Instant::now();
        mapping.set(page * PAGE, 1);
        mapping.sync();
        began.elapsed()
    });
    times.sort();
    assert!(times[2].as_secs() < 1, "{times:?}");
    drop(mapping);
    farm.finish();
}
