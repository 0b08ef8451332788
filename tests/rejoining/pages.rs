//! The pages that lie between read-aheads which a node has not answered, when another node changes their file.

use rustix::process::kill_process;

use super::rig::{Fault, Job, Rig, node_of};
use crate::common::{Farm, Signal};

/// A job with one page of `texture` in use, and 2,048 busy on each side of it, as a few threads of a renderer would leave.
fn renderer(rig: &Rig) -> Job {
    rig.shell("truncate -s 192M 1/texture");
    let job = rig.job(
        "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; FAR = 64 << 20
fd = os.open('texture', os.O_RDONLY); page = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(4096), 1, 2, fd, ctypes.c_long(FAR)))
def is_cached(): state = ctypes.c_char(); libc.mincore(page, ctypes.c_size_t(1), ctypes.byref(state)); return state.value == b'\\1'
libc.madvise(page, ctypes.c_size_t(4096), mmap.MADV_RANDOM); ctypes.string_at(page, 1); pause()
for step in range(16): os.posix_fadvise(fd, step % 2 * 2 * FAR + (step // 2 << 20), 1 << 20, os.POSIX_FADV_WILLNEED)
assert is_cached(); pause('busy'); say(f'the old page is there: {is_cached()}')",
    );
    rig.set_failpoints("fuse.read.begin hold");
    job.go("half");
    job.wait_for_log("at busy");
    job
}

fn expect_change_to_find_no_page(rig: &Rig, renderer: &Job) {
    rig.shell("printf new | dd of=1/texture bs=1M seek=64 conv=notrunc,fsync status=none");
    renderer.go("busy");
    renderer.wait_for_log("the old page is there");
    assert!(renderer.log().contains("there: False"), "{}", renderer.log());
}

#[test]
fn a_paused_node_shows_no_old_page_between_thousands_that_are_being_read() {
    let rig = Rig(Farm::new(3));
    let job = renderer(&rig);
    rig.node(0).pause();
    expect_change_to_find_no_page(&rig, &job);
    rig.node(0).resume();
    assert_eq!(rig.node(0).wait().code(), Some(1));
}

/// Node 0 gets `signal`, and its successor cannot join.
fn change_before_the_takeover(signal: Signal) {
    let rig = Rig::new(&[]);
    let (job, mount) = (renderer(&rig), rig.node(0));
    mount.set_later_failpoints("mount.heir.before_join hold");
    kill_process(node_of(&mount), signal).unwrap();
    expect_change_to_find_no_page(&rig, &job);
}

#[test]
fn nor_does_a_paused_one_that_rejoins() {
    change_before_the_takeover(Signal::STOP);
}

#[test]
fn nor_does_a_killed_one() {
    change_before_the_takeover(Signal::KILL);
}

#[test]
fn nor_does_one_that_is_cut_off() {
    let rig = Rig::new(&[]);
    let job = renderer(&rig);
    rig.end_node(Fault::Cut, || expect_change_to_find_no_page(&rig, &job));
}
