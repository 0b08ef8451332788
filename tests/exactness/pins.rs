//! What may happen to a mapped file while a read has its pages pinned, and its node knows nothing of that.
//!
//! The read comes from a third node's mount, which is another file system to the kernel and to the node with the mapping.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::{Duration, Instant};

use super::foreign::hold;
use super::rig::{PAGE, read_write};
use crate::common::{ControlBlock, Farm, Mapping, Node, wait_until};

/// One page that node 0 has mapped and stored to, and that node 1 has open.
struct Scene {
    mapping: Mapping,
    here: File,
    there: File,
    farm: Farm,
}

impl Scene {
    const STORED_AT: usize = 1000;

    fn new() -> Self {
        Self::on(Farm::with_writable_mappings(3))
    }

    fn on(farm: Farm) -> Self {
        fs::write(farm.path(2, "source"), "pixels").unwrap();
        fs::write(farm.path(0, "target"), [0; PAGE]).unwrap();
        let (here, there) =
            (read_write(&farm.path(0, "target")), File::open(farm.path(1, "target")).unwrap());
        let mapping = Mapping::new(&here, PAGE, true);
        mapping.set(Self::STORED_AT, 1);
        Self { mapping, here, there, farm }
    }

    fn finish(self) {
        drop((self.mapping, self.here, self.there));
        self.farm.finish();
    }
}

fn stored_byte(file: &File) -> u8 {
    let mut byte = [0];
    file.read_exact_at(&mut byte, Scene::STORED_AT as u64).unwrap();
    byte[0]
}

fn says_that_it_reports(node: &Node) -> bool {
    let said = node.wait_for_log("bytes that are read into a shared mapping can be lost");
    said.contains("this kernel lets the node report that")
}

fn read_into_mapping(meanwhile: impl FnOnce(&Scene)) -> Scene {
    let scene = Scene::new();
    if !says_that_it_reports(&scene.farm.node(0)) {
        // It could miss the loss if the page's first write-back overlapped the drop.
        scene.mapping.sync();
    }
    read_into(scene, meanwhile)
}

fn read_into(scene: Scene, meanwhile: impl FnOnce(&Scene)) -> Scene {
    let (source, address) = (File::open(scene.farm.path(2, "source")).unwrap(), scene.mapping.address());
    // SAFETY: the start of the mapping, which nothing else uses.
    #[allow(unsafe_code)]
    let buffer = unsafe { std::slice::from_raw_parts_mut(address as usize as *mut u8, 6) };
    hold(
        &scene.farm.node(2),
        "fuse.read.direct",
        || source.read_exact_at(buffer, 0).unwrap(),
        || meanwhile(&scene),
    );
    scene
}

fn is_kept(scene: &Scene) -> bool {
    fs::read(scene.farm.path(1, "target")).unwrap().starts_with(b"pixels")
}

fn expect_kept(meanwhile: impl FnOnce(&Scene)) {
    let scene = read_into_mapping(meanwhile);
    scene.mapping.sync();
    assert!(is_kept(&scene), "the read was lost");
    scene.finish();
}

fn expect_reported(meanwhile: impl FnOnce(&Scene)) {
    let scene = read_into_mapping(meanwhile);
    assert_eq!(scene.mapping.try_sync().is_ok(), is_kept(&scene), "the sync has not told the truth");
    // The loss is reported once, so the program can try again.
    scene.mapping.set(0, 1);
    scene.mapping.sync();
    scene.finish();
}

/// The worst case: the page is to be dropped before the node has seen its first write-back.
#[test]
fn a_mount_says_truly_whether_its_kernel_lets_it_report_a_lost_read() {
    let farm = Farm::with_writable_mappings(3);
    let (node, reports) = (farm.node(0), says_that_it_reports(&farm.node(0)));
    node.hold_background_saves("");
    let scene = read_into(Scene::on(farm), |scene| {
        node.set_failpoints("fuse.write_mapped.arrived hold\nfuse.recall.before_pages sleep:1");
        let (began, has_arrived) = (Instant::now(), || node.log().contains("fuse.write_mapped.arrived"));
        wait_until("a write-back", || has_arrived() || began.elapsed() > Duration::from_secs(2));
        std::thread::scope(|scope| {
            if !has_arrived() {
                // The kernel has cleaned the page by itself.
                scope.spawn(|| scene.mapping.set(Scene::STORED_AT, 2));
            }
            node.wait_for_failpoint("fuse.write_mapped.arrived");
            scope.spawn(|| File::open(scene.farm.path(1, "target")).unwrap());
            node.wait_for_failpoint("fuse.recall.before_pages");
            // Where the drop waits for the write-back, nothing shows that it has begun.
            std::thread::sleep(Duration::from_millis(200));
            wait_until("the page to go", || reports || !scene.mapping.is_cached(0));
            node.clear_failpoints();
        });
    });
    // Where the page has gone, only an earlier write-back of the kernel's own can have left a witness.
    assert!(scene.mapping.try_sync().is_err() || !reports, "it is confirmed");
    assert!(!is_kept(&scene));
    scene.finish();
}

/// The node's `splice` of a page that has gone has the lock of its pipe, while it waits for the node's own refusal.
#[test]
fn a_node_that_is_killed_with_its_watchdog_exits_though_it_is_looking_for_a_lost_page() {
    let farm = Farm::with_writable_mappings(3);
    let node = farm.node(0);
    farm.kill_watchdog(0);
    node.hold_background_saves("");
    let scene = Scene::on(farm);
    scene.mapping.sync();
    let _scene = read_into(scene, |scene| drop(Mapping::new(&scene.here, PAGE, false)));
    // The first request is a read-ahead, for which the wait ends with the kill.
    node.set_failpoints("fuse.own_call.before_refusal hold 1");
    node.wait_for_failpoint("fuse.own_call.before_refusal");
    node.kill_and_expect_exit();
}

#[test]
fn a_lost_read_fails_an_unlock_though_the_node_has_found_it_before() {
    let scene = read_into_mapping(|scene| drop(Mapping::new(&scene.here, PAGE, false)));
    scene.here.lock().unwrap();
    wait_until("a sync to fail", || scene.there.sync_all().is_err());
    assert!(scene.here.unlock().is_err());
    scene.here.lock().and_then(|()| scene.here.unlock()).expect("only the first fails");
    assert!(scene.mapping.try_sync().is_err());
    scene.finish();
}

#[test]
fn a_lost_read_fails_the_close_of_a_reader_that_has_the_lock() {
    let mut locker = None;
    let scene = read_into_mapping(|scene| {
        locker.insert(File::open(scene.farm.path(0, "target")).unwrap()).lock().unwrap();
        drop(Mapping::new(&scene.here, PAGE, false));
    });
    // SAFETY: nothing else has the descriptor.
    #[allow(unsafe_code)]
    let outcome = unsafe { libc::close(std::os::fd::IntoRawFd::into_raw_fd(locker.unwrap())) };
    assert!(outcome == -1 && scene.mapping.try_sync().is_err());
    scene.finish();
}

#[test]
fn a_lost_read_fails_another_nodes_sync_at_once() {
    let scene = read_into_mapping(|scene| drop(Mapping::new(&scene.here, PAGE, false)));
    assert!(scene.there.sync_all().is_err(), "it is confirmed");
}

#[test]
fn a_lost_read_fails_another_nodes_sync_at_once_though_the_lock_had_gone_before() {
    let scene = read_into_mapping(|scene| {
        read_write(&scene.farm.path(1, "target")).write_all_at(b"far", 2000).unwrap()
    });
    assert!(scene.there.sync_all().is_err(), "it is confirmed");
}

#[test]
fn a_lost_read_is_reported_though_much_else_is_written_back_meanwhile() {
    let mut others = Vec::new();
    let scene = read_into_mapping(|scene| {
        drop(Mapping::new(&scene.here, PAGE, false));
        others.extend(["a", "b", "c"].map(|name| stored_to(&scene.farm, name, 3000)));
        // The node has made room by then.
        std::thread::sleep(Duration::from_secs(1));
    });
    assert!(scene.mapping.try_sync().is_err(), "it is confirmed");
}

#[test]
fn a_lost_read_is_reported_though_its_buffer_is_large() {
    const PAGES: usize = 13_000;
    let farm = Farm::with_writable_mappings(2);
    fs::write(farm.path(1, "source"), "pixels").unwrap();
    File::create(farm.path(0, "target")).unwrap().set_len((PAGES * PAGE) as u64).unwrap();
    let (source, target) = (File::open(farm.path(1, "source")).unwrap(), read_write(&farm.path(0, "target")));
    let mapping = Mapping::new(&target, PAGES * PAGE, true);
    // SAFETY: the mapping outlives the call.
    #[allow(unsafe_code)]
    let read = || unsafe { libc::pread(source.as_raw_fd(), mapping.address().cast(), PAGES * PAGE, 0) };
    let length = hold(&farm.node(1), "fuse.read.direct", read, || {
        drop(Mapping::new(&target, PAGE, false));
        (1..PAGES).for_each(|page| mapping.set(page * PAGE, 1));
        mapping.sync();
    });
    assert_eq!(
        (length, mapping.try_sync().is_ok()),
        (6, mapping.get(0) == b'p'),
        "the sync has not told the truth"
    );
    drop((mapping, source, target));
    farm.finish();
}

#[test]
fn a_lost_read_that_nothing_shows_is_reported_though_much_else_is_written_back_meanwhile() {
    let scene = Scene::new();
    let source = File::options().read(true).custom_flags(libc::O_DIRECT).open(scene.farm.path(2, "source"));
    let block = ControlBlock::default();
    let read = || block.read(&source.unwrap(), &scene.mapping, 6);
    let mut others = Vec::new();
    hold(&scene.farm.node(2), "fuse.read.direct", read, || {
        block.wipe();
        drop(Mapping::new(&scene.here, PAGE, false));
        others.extend(["a", "b", "c", "d"].map(|name| stored_to(&scene.farm, name, 3200)));
    });
    assert_eq!(scene.mapping.try_sync().is_ok(), is_kept(&scene), "the sync has not told the truth");
    drop(others);
    scene.finish();
}

/// Maps a new file of node 0, and has all its `pages` written back.
fn stored_to(farm: &Farm, name: &str, pages: usize) -> Mapping {
    File::create(farm.path(0, name)).unwrap().set_len((pages * PAGE) as u64).unwrap();
    let mapping = Mapping::new(&read_write(&farm.path(0, name)), pages * PAGE, true);
    (0..pages).for_each(|page| mapping.set(page * PAGE, 1));
    mapping.sync();
    mapping
}

#[test]
fn a_lost_read_is_reported_though_many_small_files_are_mapped() {
    let mut others = Vec::new();
    let scene = read_into_mapping(|scene| {
        drop(Mapping::new(&scene.here, PAGE, false));
        others.extend((0..130).map(|number| stored_to(&scene.farm, &format!("idle{number}"), 1)));
        scene.here.set_len(256 * PAGE as u64).unwrap();
        let longer = Mapping::new(&scene.here, 256 * PAGE, true);
        (1..256).for_each(|page| longer.set(page * PAGE, 1));
        longer.sync();
    });
    assert!(scene.mapping.try_sync().is_err() && !is_kept(&scene));
    drop(others);
    scene.finish();
}

#[test]
fn a_lost_read_comes_to_fail_another_nodes_sync_too() {
    let scene = read_into_mapping(|scene| drop(Mapping::new(&scene.here, PAGE, false)));
    wait_until("a sync to fail", || scene.there.sync_all().is_err());
    assert!(scene.mapping.try_sync().is_err());
    scene.finish();
}

#[test]
fn a_pinned_page_stays_while_another_node_reads_it() {
    expect_kept(|scene| assert_eq!(stored_byte(&scene.there), 1));
}

#[test]
fn a_pinned_page_stays_while_another_node_looks_at_its_files_attributes() {
    expect_kept(|scene| {
        let before = scene.there.metadata().unwrap().modified().unwrap();
        scene.mapping.set(Scene::STORED_AT, 2);
        assert!(fs::metadata(scene.farm.path(1, "target")).unwrap().modified().unwrap() > before);
        scene.farm.shell("ls -l 1");
    });
}

#[test]
fn a_pinned_page_stays_while_its_own_node_reads_it() {
    expect_kept(|scene| {
        assert_eq!(stored_byte(&scene.here), 1);
        scene.here.write_all_at(b"far", 8 * PAGE as u64).unwrap();
        assert_eq!(stored_byte(&scene.here), 1);
    });
}

#[test]
fn no_pinned_page_is_lost_quietly_while_another_node_opens_its_file() {
    expect_reported(|scene| drop(File::open(scene.farm.path(1, "target")).unwrap()));
}

/// The kernel drops the page before it sends the request (`fuse_direct_io`).
#[test]
fn no_pinned_page_is_lost_quietly_while_other_bytes_of_it_are_written() {
    expect_reported(|scene| scene.here.write_all_at(b"near", 2000).unwrap());
}

/// The kernel drops every page, and sends no request (`fuse_file_mmap`).
#[test]
fn no_pinned_page_is_lost_quietly_while_its_file_is_mapped_once_more() {
    expect_reported(|scene| drop(Mapping::new(&scene.here, PAGE, false)));
}

#[test]
fn a_pinned_page_stays_while_its_file_is_mapped_once_more() {
    allmend_env::known_bug("read-into-a-mapping-was-lost", "the read was lost", || {
        let scene = read_into_mapping(|scene| drop(Mapping::new(&scene.here, PAGE, false)));
        let outcome = (scene.mapping.try_sync().is_ok(), is_kept(&scene));
        scene.finish();
        assert_eq!(outcome, (true, true), "the read was lost");
    });
}

#[test]
fn a_store_that_another_node_has_read_survives_its_node() {
    let scene = Scene::new();
    assert_eq!(stored_byte(&scene.there), 1);
    assert!(scene.mapping.is_cached(0), "the read took the page away");
    scene.farm.node(0).kill();
    assert_eq!(stored_byte(&scene.there), 1);
    scene.finish();
}

#[test]
fn a_read_is_answered_though_the_node_with_the_mapping_dies_over_it() {
    let scene = Scene::new();
    scene.mapping.sync();
    scene.farm.node(0).set_failpoints("fs.mapper.before_answer hold");
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(stored_byte(&scene.there), 1));
        scene.farm.node(0).wait_for_failpoint("fs.mapper.before_answer");
        scene.farm.node(0).kill();
    });
    scene.finish();
}

/// An answer with the old size would have this node's kernel raise its own again, and appends go by that.
#[test]
fn an_answer_that_a_truncate_has_overtaken_is_not_used() {
    let scene = Scene::new();
    scene.farm.node(1).set_failpoints("fs.shrinking.heard sleep:1");
    let cut = || {
        scene.here.set_len(2000).unwrap();
        scene.farm.node(1).wait_for_failpoint("fs.shrinking.heard");
    };
    let size = || rustix::fs::fstat(&scene.there).unwrap().st_size;
    assert_eq!(hold(&scene.farm.node(0), "fs.mapper.before_answer", size, cut), 2000);
    scene.finish();
}
