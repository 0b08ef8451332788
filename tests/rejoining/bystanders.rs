//! Jobs that have lost nothing at a takeover, and that fail nevertheless.

use allmend_env::known_bug;

use super::rig::{Fault, Rig};

#[test]
fn a_lone_appender_outlasts_a_kill_between_its_pieces() {
    let rig = Rig::new(&crate::common::options_for_cut_writes());
    let job = rig.job(
            "put('log'); fd = os.open('log', os.O_WRONLY | os.O_APPEND | os.O_TRUNC); data = b'x' * (1 << 20); pause()
attempt('write', lambda: os.write(fd, data)); attempt('again', lambda: os.write(fd, data)); attempt('job', lambda: put('done'))",
        );
    for step in ["fuse.write.before_reply", "fuse.write.begin"] {
        rig.set_failpoints(&format!("{step} hold"));
        job.go("half");
        rig.node(0).wait_for_failpoint(step);
    }
    rig.replace_node(Fault::Kill, || {});
    job.expect(&["write: 1048576", "again: 1048576", "job: done"]);
    assert_eq!(std::fs::metadata(rig.path(1, "log")).unwrap().len(), 2 << 20);
    rig.finish();
}

fn open_by_handle_beside_a_lost_lock(rig: Rig) {
    rig.put("file", "old");
    let locker = rig.job("fcntl.lockf(os.open('file', os.O_RDWR), fcntl.LOCK_EX); pause()");
    let reader = rig.job(
        "import ctypes; libc = ctypes.CDLL(None, use_errno=True); handle = (ctypes.c_uint * 34)(128)
assert libc.name_to_handle_at(-100, b'file', handle, ctypes.byref(ctypes.c_int()), 0) == 0
os.open('file', os.O_RDONLY); pause()
say('open' if libc.open_by_handle_at(-100, handle, 0) >= 0 else errno.errorcode[ctypes.get_errno()])",
    );
    rig.lose_locks_of("file");
    locker.expect_killed(&[]);
    reader.expect(&["open"]);
    rig.finish();
}

#[test]
fn a_handle_outlasts_anothers_lost_lock() {
    open_by_handle_beside_a_lost_lock(Rig::new(&["--export"]));
}

#[test]
fn so_it_does_if_the_loser_could_have_mapped_the_file() {
    known_bug("a-handle-is-stale-beside-a-lost-lock", "ESTALE", || {
        open_by_handle_beside_a_lost_lock(Rig::with_writable_mappings(&["--export"]));
    });
}
