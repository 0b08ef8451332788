//! Reads and writes that are under way while a mount changes hands.

use std::fs;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::ExitStatusExt;

use allmend_torture::calls::{Way, has_readable_io_uring};

use super::rig::{Fault, Rig, node_of};
use crate::common::wait_until;

#[test]
fn an_upgrade_doubles_no_piece_of_an_append_of_many_segments() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND); say('at half'); n = 0
while not os.path.exists(f'{GO}.half'):
    n += 1; assert os.writev(fd, [b'%6d' % n] * 1000) == 6000
os.close(fd); say(get('log') == ''.join('%6d' % (it + 1) * 1000 for it in range(n)))",
    );
    (0..5).for_each(|_| rig.upgrade());
    job.expect(&["True"]);
    rig.finish();
}

#[test]
fn a_read_into_a_mapping_that_spans_an_upgrade_is_not_lost_quietly() {
    read_across_an_upgrade(Some(Way::Pread), 0);
}

#[test]
fn a_rings_direct_read_into_a_mapping_that_spans_an_upgrade_is_not_lost_quietly() {
    if !has_readable_io_uring() {
        return allmend_env::skipped("a node cannot read the rings of io_uring here");
    }
    read_across_an_upgrade(Some(Way::IoUring), libc::O_DIRECT);
}

#[test]
fn a_read_by_aio_into_a_mapping_that_spans_an_upgrade_is_not_lost_quietly() {
    read_across_an_upgrade(Some(Way::Aio), 0);
}

#[test]
fn a_read_that_nothing_shows_and_that_spans_an_upgrade_is_not_lost_quietly() {
    read_across_an_upgrade(None, libc::O_DIRECT);
}

/// Without a `way`, the read is one that nothing shows.
fn read_across_an_upgrade(way: Option<Way>, flags: i32) {
    let block = crate::common::ControlBlock::default();
    let rig = Rig::with_writable_mappings(&[]);
    fs::write(rig.path(2, "source"), "pixels").unwrap();
    fs::write(rig.path(0, "target"), [0; 6]).unwrap();
    let target = fs::File::options().read(true).write(true).open(rig.path(0, "target")).unwrap();
    let source = fs::File::options().read(true).custom_flags(flags).open(rig.path(2, "source")).unwrap();
    let mapping = crate::common::Mapping::new(&target, 6, true);
    // SAFETY: it is the mapping, which nothing else uses meanwhile.
    #[allow(unsafe_code)]
    let buffer = unsafe { std::slice::from_raw_parts_mut(mapping.address() as usize as *mut u8, 6) };
    rig.node(2).set_failpoints("fuse.read.direct hold");
    std::thread::scope(|scope| {
        scope.spawn(|| match way {
            Some(Way::Pread) => source.read_exact_at(buffer, 0).unwrap(),
            Some(way) => mapping.read_asynchronously(way, &source, 0),
            None => block.read(&source, &mapping, 6),
        });
        rig.node(2).wait_for_failpoint("fuse.read.direct");
        block.wipe();
        rig.upgrade();
        rig.node(2).clear_failpoints();
    });
    assert_eq!(mapping.try_sync().is_ok(), rig.get("target") == "pixels", "the sync has not told the truth");
    drop((source, mapping, target));
    rig.finish();
}

#[test]
fn a_kill_leaves_no_half_of_an_append_through_a_descriptor_from_before_an_upgrade() {
    let rig = Rig::new(&[]);
    let job = rig.job(
        "fd = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND); pause()
def append(): return os.writev(fd, [b'a'] * 1024)
append(); append()
for round in range(20):
    pid = child(lambda: all(iter(append, 0))); time.sleep(0.05 + round / 3000); os.kill(pid, 9); ending(pid)
    if os.fstat(fd).st_size % 1024: break
say(os.fstat(fd).st_size % 1024 == 0)",
    );
    rig.upgrade();
    job.expect(&["True"]);
    rig.finish();
}

#[test]
fn the_first_write_of_many_segments_after_a_takeover_is_whole() {
    for fault in [Fault::Kill, Fault::Upgrade] {
        let rig = Rig::new(&[]);
        fs::write(rig.path(1, "table"), "o".repeat(1024)).unwrap();
        let job =
            rig.job("fd = os.open('table', os.O_WRONLY); pause(); say(os.pwritev(fd, [b'n'] * 1024, 0))");
        rig.renew(fault);
        rig.set_failpoints("fuse.write.before_reply hold");
        job.go("half");
        rig.node(0).wait_for_failpoint("fuse.write.before_reply");
        assert_eq!(rig.get("table"), "n".repeat(1024));
        rig.set_failpoints("");
        job.expect(&["1024"]);
        rig.finish();
    }
}

#[test]
fn a_thread_that_was_lowering_a_size_at_the_kill_clears_none_of_the_successors_pages() {
    let rig = Rig::new(&[]);
    rig.put("scene", "longer");
    let job = rig.job(
        "pages = mmap.mmap(os.open('scene', os.O_RDONLY), 0, prot=mmap.PROT_READ); pause()
say('at call'); pages[0]; pause('filled'); say(pages[:])",
    );
    rig.set_failpoints("fuse.read.begin hold");
    job.go_until_asleep_in(&["request_wait", "folio", "page"]);
    rig.node(0).wait_for_failpoint("fuse.read.begin");
    let cutter = rig.start_job(1, "os.truncate('scene', 2)");
    let node = node_of(&rig.node(0)).as_raw_nonzero();
    let is_asleep = || rig.shell(&format!("cat /proc/{node}/task/*/wchan || true")).contains("folio");
    wait_until("the node to wait for the page", is_asleep);
    rig.replace_node(Fault::Kill, || _ = rig.shell("printf cals >> 1/scene"));
    cutter.expect(&[]);
    wait_until("that thread to end", || !is_asleep());
    job.go("filled");
    let has_failed = job.wait().signal() == Some(libc::SIGBUS);
    assert!(has_failed || job.log().contains("b'locals'"), "{}", job.log());
    rig.finish();
}

#[test]
fn no_output_gets_a_gap_on_a_kernel_that_sends_no_request_again() {
    let rig = Rig::new(&["--oldest-kernel"]);
    rig.put("frame", "old");
    let script = rig.job(
        "frame = os.open('frame', os.O_WRONLY); pause()
def step():
    os.dup2(frame, 1)
    try: os.write(1, bytes(65536))
    except OSError: pass
ending(child(step)); ending(child(lambda: attempt('next', lambda: put('done'))))",
    );
    // Its watchdog kills it once it has been fenced.
    rig.set_failpoints("mount.copies.long_request stop");
    rig.node(0).set_later_failpoints("");
    script.go("half");
    rig.node(0).wait_for_failpoint("mount.copies.long_request");
    script.expect_killed(&[]);
    rig.finish();
}
