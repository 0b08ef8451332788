//! A store to a shared mapping is a write like any other: everybody sees it, and it undoes nobody else's.
//!
//! Each file has two names, because the kernel may keep separate pages for each.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::{Duration, Instant};

use allmend_torture::calls::{Way, has_readable_io_uring, read_by_a_busy_io_uring};

use super::rig::{PAGE, Rig, beside, judge_mapped, read_write, tries};
use crate::common::{Farm, Mapping, Setup, in_parallel, wait_until};

/// A node, and which of the file's names is used there.
type Place = (usize, &'static str);

const FIRST: Place = (0, "file");
const OTHER_NAME: Place = (0, "link");
const OTHER_NODE: Place = (1, "file");
const OTHER_NODE_AND_NAME: Place = (1, "link");

/// How many records share a page. Each is one byte, and byte 0 is not among them.
const RECORDS: usize = 100;

/// A new file of zeros, with both names.
struct Shared<'a> {
    rig: &'a Rig,
    number: usize,
}

impl<'a> Shared<'a> {
    fn new(rig: &'a Rig, number: usize, len: usize) -> Self {
        let shared = Self { rig, number };
        // Inline data, written blocks and holes take different paths.
        match number % 3 {
            0 => fs::write(shared.path(FIRST), vec![0; len]).unwrap(),
            1 => fs::write(shared.path(FIRST), vec![0; len + 2 * PAGE]).unwrap(),
            _ => File::create(shared.path(FIRST)).unwrap().set_len((len + 2 * PAGE) as u64).unwrap(),
        }
        fs::hard_link(shared.path(FIRST), shared.path(OTHER_NAME)).unwrap();
        shared
    }

    fn path(&self, (node, name): Place) -> std::path::PathBuf {
        self.rig.path(node, format!("{name}{}", self.number))
    }

    fn map(&self, place: Place, len: usize) -> Mapping {
        Mapping::new(&read_write(&self.path(place)), len, true)
    }

    /// What a node reads that has taken no part.
    fn contents(&self) -> Vec<u8> {
        fs::read(self.path((2, "file"))).unwrap()
    }
}

/// One thread keeps changing byte 0 through a mapping, while `writer` fills in records by `pwrite`, `fsync` and
/// `close`, and `reader` only reads.
fn write_beside_a_mapping(writer: Place, reader: Option<Place>) {
    judge_mapped(3, |rig| {
        for number in 0..tries(300, 20_000) / RECORDS {
            let file = Shared::new(rig, number, 1 + RECORDS);
            let (mapping, stored) = (file.map(FIRST, 1), AtomicU8::new(0));
            let step = |thread| {
                if thread == 0 {
                    let last = stored.fetch_add(1, SeqCst);
                    rig.check(mapping.get(0) == last, || "a store was undone".into());
                    mapping.set(0, last.wrapping_add(1));
                } else if let Some(reader) = reader {
                    fs::read(file.path(reader)).unwrap();
                }
                std::thread::sleep(Duration::from_micros(if reader.is_some() { 500 } else { 20 }));
            };
            beside(2, step, || {
                for record in 1..=RECORDS {
                    let output = File::options().read(record % 2 == 0).write(true).open(file.path(writer));
                    let output = output.unwrap();
                    output.write_all_at(&[1], record as u64).unwrap();
                    output.sync_all().unwrap();
                }
            });
            drop(mapping);
            let found = file.contents();
            rig.check(found[0] == stored.load(SeqCst), || "the last store was lost".into());
            (1..=RECORDS).for_each(|record| rig.check_eq(found[record], 1, "a synced and closed record"));
        }
    });
}

#[test]
fn a_mapping_undoes_no_write_of_its_own_node_while_another_reads() {
    write_beside_a_mapping(FIRST, Some(OTHER_NODE));
}

#[test]
fn a_mapping_undoes_no_write_of_its_own_node_when_that_is_alone() {
    write_beside_a_mapping(FIRST, None);
}

#[test]
fn a_mapping_undoes_no_write_through_another_name() {
    write_beside_a_mapping(OTHER_NAME, None);
    write_beside_a_mapping(OTHER_NAME, Some(OTHER_NODE));
}

#[test]
fn a_mapping_undoes_no_write_of_another_node() {
    write_beside_a_mapping(OTHER_NODE, None);
    write_beside_a_mapping(OTHER_NODE_AND_NAME, Some(OTHER_NAME));
}

#[test]
fn stores_and_writes_that_race_through_the_same_fresh_pages_all_stay() {
    const PAGES: usize = 64;
    judge_mapped(3, |rig| {
        for number in 0..tries(12, 320) {
            let writer = [FIRST, OTHER_NAME, FIRST, OTHER_NODE][number % 4];
            let file = Shared::new(rig, number, PAGES * PAGE);
            let (mapping, output) = (file.map(FIRST, PAGES * PAGE), read_write(&file.path(writer)));
            in_parallel(2, |thread| {
                (0..PAGES).for_each(|page| match thread {
                    0 => mapping.set(page * PAGE + 1000, 1),
                    _ => output.write_all_at(&[2], (page * PAGE + 3000) as u64).unwrap(),
                });
            });
            drop((mapping, output));
            for page in file.contents().chunks(PAGE).take(PAGES) {
                rig.check_eq([page[1000], page[3000]], [1, 2], format_args!("with the writer at {writer:?}"));
            }
        }
    });
}

#[test]
fn two_mappings_of_one_page_do_not_undo_each_others_synced_stores() {
    judge_mapped(3, |rig| {
        for number in 0..tries(600, 60_000) / RECORDS {
            let places = [FIRST, [OTHER_NODE, OTHER_NAME, OTHER_NODE_AND_NAME][number / 2 % 3]];
            let file = Shared::new(rig, number, RECORDS);
            in_parallel(2, |side| {
                let mapping = file.map(places[side], RECORDS);
                for record in (side..RECORDS).step_by(2) {
                    mapping.set(record, 1);
                    mapping.sync();
                }
            });
            for record in &file.contents()[..RECORDS] {
                rig.check_eq(*record, 1, format_args!("a synced store, at {places:?}"));
            }
        }
    });
}

#[test]
fn a_store_is_seen_at_once_without_msync() {
    judge_mapped(2, |rig| {
        for (number, other) in [OTHER_NODE, OTHER_NAME, OTHER_NODE_AND_NAME].into_iter().enumerate() {
            let (file, places) = (Shared::new(rig, number, PAGE), [FIRST, other]);
            let mappings = places.map(|place| file.map(place, PAGE));
            let readers = places.map(|place| File::open(file.path(place)).unwrap());
            let writers = places.map(|place| read_write(&file.path(place)));
            let read = |file: &File| {
                let mut byte = [0];
                file.read_exact_at(&mut byte, 9).unwrap();
                byte[0]
            };
            for round in 0..tries(96, 9600) {
                // Each side has two turns running, so its second store finds the page as the look left it.
                let (here, there, value) = (round / 2 % 2, 1 - round / 2 % 2, (round % 255 + 1) as u8);
                let change = if round / 16 % 3 < 2 {
                    mappings[here].set(9, value);
                    "store"
                } else {
                    writers[here].write_all_at(&[value], 9).unwrap();
                    "write"
                };
                let (look, seen) = match round / 4 % 4 {
                    0 => ("a mapping", mappings[there].get(9)),
                    1 => ("a read-only descriptor", read(&readers[there])),
                    2 => ("a writable descriptor", read(&writers[there])),
                    _ => ("a fresh open", read(&File::open(file.path(places[there])).unwrap())),
                };
                rig.check(seen == value, || format!("{look} missed a {change}, at {places:?}"));
            }
        }
    });
}

#[test]
fn mappings_that_count_on_one_page_without_any_call_lose_no_step() {
    judge_mapped(3, |rig| {
        for (number, other) in [OTHER_NODE, OTHER_NAME].into_iter().enumerate() {
            let (file, places, steps) = (Shared::new(rig, number, PAGE), [FIRST, other], tries(500, 40_000));
            let step = |_| {
                fs::read(file.path((2, "link"))).unwrap();
                std::thread::sleep(Duration::from_millis(2));
            };
            let count = |side| {
                let mapping = file.map(places[side], PAGE);
                for step in 0..steps {
                    rig.check(mapping.get(side) == step as u8, || {
                        format!("a store was undone, at {places:?}")
                    });
                    mapping.set(side, (step + 1) as u8);
                    std::thread::sleep(Duration::from_micros(100));
                }
            };
            beside(1, step, || in_parallel(2, count));
            rig.check_eq(&file.contents()[..2], &[steps as u8; 2], format_args!("the end, at {places:?}"));
        }
    });
}

/// The kernel pins the buffer's pages, and fills them even if another node's read has had them dropped meanwhile.
#[test]
fn a_read_straight_into_a_mapping_is_kept_while_another_node_reads_the_mapped_file() {
    // More than one request holds.
    const LEN: usize = 300 * PAGE;
    judge_mapped(2, |rig| {
        fs::write(rig.path(0, "source"), Vec::from_iter((0..3 * LEN).map(|at| (at % 251) as u8))).unwrap();
        File::create(rig.path(0, "target")).unwrap().set_len(LEN as u64).unwrap();
        let (source, watched) =
            (read_write(&rig.path(0, "source")), File::open(rig.path(1, "target")).unwrap());
        let mapping = Mapping::new(&read_write(&rig.path(0, "target")), LEN, true);
        let step = |_| {
            watched.read_at(&mut [0], 0).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        };
        beside(1, step, || {
            for round in 0..tries(60, 6000) {
                let offset = round % 3 * LEN;
                mapping.read_from(&source, offset as u64, round % 2 == 1);
                mapping.sync();
                let found = fs::read(rig.path(0, "target")).unwrap();
                let is_kept = found.iter().enumerate().all(|(at, byte)| *byte == ((offset + at) % 251) as u8);
                rig.check(is_kept, || "the file lacked what had been read into it".into());
            }
        });
    });
}

/// A truncate holds up the write-back of its own inode's pages, which must not land after a cut through another.
#[test]
fn bytes_that_were_cut_off_stay_away_when_the_file_is_extended_through_another_name() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    fs::write(node.path("file"), [1; PAGE]).unwrap();
    fs::hard_link(node.path("file"), node.path("link")).unwrap();
    let (cutter, extender) = (read_write(&node.path("file")), read_write(&node.path("link")));
    let mapping = Mapping::new(&extender, PAGE, true);
    node.set_failpoints("fuse.setattr.before_change hold");
    std::thread::scope(|scope| {
        scope.spawn(|| cutter.set_len(100).unwrap());
        node.wait_for_failpoint("fuse.setattr.before_change");
        let (store, began) = (scope.spawn(|| mapping.set(0, 2)), Instant::now());
        // It may rightly wait for the cut.
        wait_until("the store", || store.is_finished() || began.elapsed() > Duration::from_millis(500));
        let truncates = node.counter("/fuse/calls/setattr");
        scope.spawn(|| extender.set_len(PAGE as u64).unwrap());
        wait_until("the second truncate", || node.counter("/fuse/calls/setattr") > truncates);
        node.clear_failpoints();
    });
    mapping.sync();
    let found = fs::read(node.path("file")).unwrap();
    assert_eq!((found.len(), found[0], found[99]), (PAGE, 2, 1));
    assert!(found[100..].iter().all(|byte| *byte == 0), "old bytes have come back");
    drop((mapping, cutter, extender));
    farm.finish();
}

/// Through each name on each node, threads store to a mapping, seek the end and move it about. No store is past the end.
#[test]
fn truncates_that_overlap_do_not_stall_a_mapping() {
    allmend_env::known_race(
        "fill-waits-for-a-truncate-that-waits-for-it",
        "a call has stalled",
        overlap_truncates,
    );
}

fn overlap_truncates() {
    const LEAST: usize = 17 * PAGE - 1000;
    for places in [&[FIRST, OTHER_NAME][..], &[FIRST, OTHER_NAME, OTHER_NODE, OTHER_NODE_AND_NAME]] {
        let farm = Farm::with_writable_mappings(2);
        fs::write(farm.path(0, "file"), [0; LEAST]).unwrap();
        fs::hard_link(farm.path(0, "file"), farm.path(0, "link")).unwrap();
        let end = Instant::now() + Duration::from_secs(tries(5, 100) as u64);
        let longest = in_parallel(5 * places.len(), |thread| {
            let (node, name) = places[thread / 5];
            let file = read_write(&farm.path(node, name));
            let (mapping, mut longest) = (Mapping::new(&file, LEAST, true), Duration::ZERO);
            while Instant::now() < end {
                let (began, dice) = (Instant::now(), allmend_env::random() as usize);
                match thread % 5 {
                    0 => file.set_len((LEAST + dice % 9000) as u64).unwrap(),
                    1 => _ = rustix::fs::seek(&file, rustix::fs::SeekFrom::End(0)).unwrap(),
                    other => {
                        mapping.set([0, LEAST - 1][dice % 2], 1);
                        if other > 2 {
                            file.read_exact_at(&mut [0], (dice % LEAST) as u64).unwrap();
                        }
                    }
                }
                longest = longest.max(began.elapsed());
                std::thread::sleep(Duration::from_micros(dice as u64 % 2000));
            }
            longest
        });
        assert!(
            longest.iter().all(|it| *it <= Duration::from_secs(8)),
            "a call has stalled at {places:?}: {longest:?}"
        );
        farm.finish();
    }
}

#[test]
fn an_asynchronous_read_into_a_mapping_is_kept_though_its_pages_go_while_it_waits() {
    let farm = crate::common::Farm::with_writable_mappings(2);
    let node = farm.node(0);
    fs::write(node.path("source"), [[1; PAGE], [2; PAGE]].concat()).unwrap();
    fs::write(node.path("target"), [0; PAGE]).unwrap();
    let source = File::open(node.path("source")).unwrap();
    let mapping = Mapping::new(&read_write(&node.path("target")), PAGE, true);
    let ways = [Way::Aio].into_iter().chain(has_readable_io_uring().then_some(Way::IoUring));
    for (index, way) in ways.enumerate() {
        let hits = || node.log().matches("failpoint fuse.read.direct\n").count();
        let before = hits();
        node.set_failpoints("fuse.read.direct hold");
        std::thread::scope(|scope| {
            scope.spawn(|| mapping.read_asynchronously(way, &source, (index * PAGE) as u64));
            crate::common::wait_until("the read to be held", || hits() > before);
            fs::read(farm.path(1, "target")).unwrap();
            node.clear_failpoints();
        });
        mapping.sync();
        assert!(fs::read(farm.path(1, "target")).unwrap() == [index as u8 + 1; PAGE], "{way:?} was lost");
    }
    drop((mapping, source));
    farm.finish();
}

#[test]
fn a_read_that_has_ended_is_not_made_again_into_its_mapping() {
    if !has_readable_io_uring() {
        return allmend_env::skipped("a node cannot read the rings of io_uring here");
    }
    expect_no_second_read(|| {});
}

#[test]
fn a_read_that_has_ended_is_not_made_again_though_its_ring_is_busy() {
    if !has_readable_io_uring() {
        return allmend_env::skipped("a node cannot read the rings of io_uring here");
    }
    expect_no_second_read(allmend_torture::calls::keep_io_uring_busy);
}

fn expect_no_second_read(prepare: impl FnOnce()) {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    prepare();
    fs::write(node.path("source"), [1; PAGE]).unwrap();
    fs::write(node.path("target"), [0; PAGE]).unwrap();
    let source = File::open(node.path("source")).unwrap();
    let mapping = Mapping::new(&read_write(&node.path("target")), PAGE, true);
    // This stays in one ring, while another keeps no trace of its own read.
    mapping.read_asynchronously(Way::IoUring, &source, 0);
    mapping.set(0, 2);
    mapping.sync();
    node.set_failpoints("fuse.read.direct hold");
    assert_eq!(read_by_a_busy_io_uring(&source, &mut [0; PAGE], || node.clear_failpoints()), Ok(PAGE));
    assert_eq!(mapping.get(0), 2, "a synced store was undone");
    drop((mapping, source));
    farm.finish();
}

#[test]
fn a_read_that_shows_a_write_shows_the_store_that_came_before_it() {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    fs::write(node.path("file"), [0; 1]).unwrap();
    let file = read_write(&node.path("file"));
    let (mapping, mut seen) = (Mapping::new(&file, PAGE, true), [0; 2 * PAGE]);
    node.set_failpoints("fs.read.begin hold");
    let length = std::thread::scope(|scope| {
        let reader = scope.spawn(|| file.read_at(&mut seen, 0).unwrap());
        node.wait_for_failpoint("fs.read.begin");
        mapping.set(0, 1);
        file.write_all_at(&[2], PAGE as u64).unwrap();
        node.clear_failpoints();
        reader.join().unwrap()
    });
    assert!(length == 1 || (seen[0], seen[PAGE]) == (1, 2), "it shows the write without the store");
    drop((mapping, file));
    farm.finish();
}

/// The kernel clears its pages of a hole after the node has answered, and holds nothing against a fault meanwhile.
#[test]
fn a_store_to_a_hole_that_has_been_seen_outlasts_the_punch() {
    use rustix::fs::{FallocateFlags, fallocate};
    allmend_env::known_race("stores-zeroed-a-synced-write", "the store", || {
        let farm = Farm::with_writable_mappings(1);
        fs::write(farm.path(0, "file"), [1; PAGE]).unwrap();
        let file = read_write(&farm.path(0, "file"));
        let (mapping, punch) =
            (Mapping::new(&file, PAGE, true), FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
        for _ in 0..tries(300, 30_000) {
            std::thread::scope(|scope| {
                scope.spawn(|| fallocate(&file, punch, 0, PAGE as u64).unwrap());
                while mapping.get(0) != 0 {
                    std::thread::yield_now();
                }
                mapping.set(0, 1);
            });
            assert_eq!(mapping.get(0), 1, "the store");
        }
    });
}

#[test]
fn the_write_back_of_a_store_undoes_no_time_that_was_set_after_it() {
    let time = std::time::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    judge_mapped(2, |rig| {
        for (number, setter) in [FIRST, OTHER_NAME, OTHER_NODE].into_iter().enumerate() {
            let file = Shared::new(rig, number, PAGE);
            let mapping = file.map(FIRST, PAGE);
            mapping.set(0, 1);
            File::open(file.path(setter)).unwrap().set_modified(time).unwrap();
            mapping.sync();
            let found = fs::metadata(file.path(OTHER_NODE)).unwrap().modified().unwrap();
            rig.check_eq(found, time, format_args!("the time that was set at {setter:?}"));
            rig.check_eq(fs::read(file.path(OTHER_NODE)).unwrap()[0], 1, "the store");
        }
    });
}

#[test]
fn a_mapping_does_not_go_on_showing_a_write_that_the_disk_has_refused() {
    let farm = Farm::new(1);
    farm.shell("fallocate -l 24M 0/file");
    farm.unmount_all();
    let inode = farm.must(["inspect", &farm.url(), "inode", "/file"]);
    let ranges = inode.split(": blocks ").skip(1).map(|extent| {
        let mut blocks = extent.split(|it: char| !it.is_ascii_digit()).map(|it| it.parse::<u64>().unwrap());
        let (start, end) = (blocks.next().unwrap() * 4096, (blocks.next().unwrap() + 1) * 4096);
        format!(r#"{{"offset":{start},"bytes":{},"reads":false,"writes":true}}"#, end - start)
    });
    let fault = format!("bad_ranges=[{}]", Vec::from_iter(ranges).join(","));
    let path = farm.mount(0).path("file");
    farm.must(["disk", "faults", "--dir", farm.dir().join("disk").to_str().unwrap(), &fault]);
    let file = File::options().write(true).open(&path).unwrap();
    // This uses up the spare sectors.
    assert!(file.write_all_at(&vec![1; 12 << 20], 4 << 20).and(file.sync_all()).is_err());
    let mapping = Mapping::new(&File::open(&path).unwrap(), 4 << 20, false);
    let is_refused = |offset: &usize| {
        file.write_all_at(&[7; 4 * PAGE], *offset as u64).unwrap();
        std::hint::black_box(mapping.get(*offset));
        file.sync_all().is_err()
    };
    // A part of the first may get the last spares.
    let offset = (0..4 << 20).step_by(4 * PAGE).filter(is_refused).nth(1).unwrap();
    let mut byte = [0];
    File::open(&path).unwrap().read_exact_at(&mut byte, offset as u64).unwrap();
    assert_eq!(mapping.get(offset), byte[0]);
}

#[test]
fn stores_to_space_that_was_set_aside_outlast_a_full_thin_disk() {
    allmend_env::known_race("a-thin-disk-lost-stores-to-allocated-space", "the stores", || {
        let farm = Farm::empty(Setup::with_writable_mappings());
        fs::create_dir_all(farm.dir().join("disk")).unwrap();
        rustix::mount::mount(
            "thin",
            farm.dir().join("disk"),
            "tmpfs",
            rustix::mount::MountFlags::empty(),
            c"size=300m",
        )
        .unwrap();
        farm.start_disk();
        farm.must(["mkfs", &farm.url(), "--slots", "4", "--journal-size", "8M"]);
        farm.mount(0);
        farm.shell("fallocate -l 4M 0/file; yes | dd of=0/filler bs=1M iflag=fullblock oflag=sync || true");
        let mapping = Mapping::new(&read_write(&farm.path(0, "file")), 4 << 20, true);
        (0..4 << 20).step_by(PAGE).for_each(|offset| mapping.set(offset, 1));
        let is_synced = mapping.try_sync().is_ok();
        drop(mapping);
        rustix::mount::unmount(farm.dir().join("disk"), rustix::mount::UnmountFlags::DETACH).unwrap();
        assert!(is_synced, "the stores are lost");
    });
}
