//! The ways in which a mount that would rejoin comes to its end.

use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;

use allmend_format::{BLOCK_BYTES, SECTOR_BYTES, Superblock};
use rustix::io::Errno;

use super::rig::{Fault, Rig, mounts, node_of};
use crate::common::network::disk_path;
use crate::common::{Signal, wait_until};

fn error_at(rig: &Rig) -> Option<Errno> {
    rustix::fs::statfs(rig.path(0, "")).err()
}

#[test]
fn a_kill_of_the_supervisor_leaves_a_dead_mount_that_can_be_replaced() {
    let rig = Rig::new(&[]);
    rig.replace_node(Fault::Kill, || {});
    rig.node(0).kill();
    wait_until("a dead mount", || error_at(&rig) == Some(Errno::NOTCONN));
    rig.mount(0);
    rig.shell("echo fine > 0/file");
    rig.finish();
}

#[test]
fn umount_ends_it_with_a_node_and_without() {
    let rig = Rig::new(&[]);
    rig.replace_node(Fault::Kill, || {});
    rig.node(0).unmount();
    assert!(rig.node(0).wait().success());

    let (mount, path) = (rig.mount(0), [disk_path(0)]);
    rig.cut(&[(&path, &path)]);
    rig.end_node(Fault::Kill, || {});
    mount.unmount();
    assert!(mount.wait().success());
    rig.cut(&[]);
    rig.mount(0);
    rig.finish();
}

#[test]
fn sigterm_while_there_is_no_node_fails_the_calls_that_wait() {
    let rig = Rig::new(&[]);
    let job = rig.job("pause(); say('at call'); attempt('list', lambda: os.listdir('.'))");
    let (mount, path, first) = (rig.node(0), [disk_path(0)], node_of(&rig.node(0)));
    rig.cut(&[(&path, &path)]);
    rig.end_node(Fault::Kill, || {});
    job.go("half");
    job.wait_for_log("at call");
    wait_until("a successor", || node_of(&mount) != first);
    assert_eq!(mount.terminate().code(), Some(1));
    job.expect(&["list: ENOTCONN"]);
    rig.cut(&[]);
    rig.mount(0);
    rig.finish();
}

#[test]
fn no_successor_serves_another_volume() {
    let rig = Rig::new(&[]);
    [1, 2].iter().for_each(|index| rig.node(*index).leave());
    let mount = rig.node(0);
    rig.end_node(Fault::Kill, || {
        _ = rig.must(["mkfs", &rig.url(), "--force", "--slots", "4", "--journal-size", "16M"])
    });
    assert_eq!(mount.wait().code(), Some(1));
    assert!(mount.log().contains("but the mount is of volume"));
    wait_until("a dead mount", || error_at(&rig) == Some(Errno::NOTCONN));
}

#[test]
fn it_gives_up_when_one_node_after_another_crashes() {
    let rig = Rig::new(&[]);
    let (mount, mut last) = (rig.node(0), None);
    while mount.exit_status().is_none() {
        if let Some(node) = mount.node_process().filter(|node| last.replace(*node) != Some(*node)) {
            _ = rustix::process::kill_process(node, Signal::ILL);
        }
        assert!(mounts(&mount) < 9);
    }
    assert!(mount.log().contains("one node after another breaks down"));
    wait_until("a dead mount", || fs::read_dir(rig.path(0, "")).is_err());
    rig.mount(0);
    rig.finish();
}

#[test]
fn a_node_that_hangs_is_replaced_once_it_has_been_fenced() {
    let rig = Rig::new(&[]);
    rig.put("file", "bytes");
    rig.set_failpoints("fuse.open.begin hang");
    rig.node(0).set_later_failpoints("");
    rig.start_job(0, "say(get('file'))").expect(&["bytes"]);
    assert_ne!(rig.fences(), 0);
    rig.finish();
}

/// Stops the disk, and starts it again once the directory `to` is a copy of `from`.
fn copy(rig: &Rig, from: &str, to: &str) {
    rig.disk().terminate();
    rig.shell(&format!("cd {}; rm -rf {to}; cp -r --sparse=always {from} {to}", rig.dir().display()));
    rig.start_disk();
}

#[test]
fn no_successor_serves_a_disk_that_has_been_put_back() {
    let rig = Rig::new(&[]);
    [1, 2].iter().for_each(|index| rig.node(*index).leave());
    copy(&rig, "disk", "snapshot");
    rig.shell("flock 0/frame true");
    // It is a heartbeat after the snapshot that tells the two apart.
    let heartbeats = || rig.node(0).counter("/cluster/heartbeats");
    let before = heartbeats();
    wait_until("a heartbeat", || heartbeats() >= before + 3);
    rig.end_node(Fault::Kill, || copy(&rig, "snapshot", "disk"));
    rig.node(0).wait_for_log("put back to a snapshot");
    assert_eq!(rig.node(0).wait().code(), Some(1));
    wait_until("a dead mount", || error_at(&rig) == Some(Errno::NOTCONN));
}

#[test]
fn nor_one_that_has_the_last_heartbeat_and_lacks_the_last_commit() {
    let rig = Rig::new(&[]);
    [1, 2].iter().for_each(|index| rig.node(*index).leave());
    copy(&rig, "disk", "snapshot");
    rig.shell("echo pixels >0/frame; sync 0/frame");
    let before = mounts(&rig.node(0));
    rig.end_node(Fault::Kill, || {
        // As if the snapshot had been taken just after the last heartbeat. The first stripe begins as the disk does.
        let stripe = |dir: &str| rig.dir().join(dir).join("stripe-0000");
        rig.disk().terminate();
        let mut start = Vec::new();
        fs::File::open(stripe("disk")).unwrap().take(1 << 20).read_to_end(&mut start).unwrap();
        start.resize(1 << 20, 0);
        let superblock = Superblock::decode(&start[..BLOCK_BYTES]).unwrap();
        let snapshot = fs::File::options().write(true).open(stripe("snapshot")).unwrap();
        for offset in superblock.all_slots().map(|slot| superblock.heartbeat_offset(slot)) {
            snapshot.write_all_at(&start[offset as usize..][..SECTOR_BYTES], offset).unwrap();
        }
        rig.shell("cd ..; rm -r disk; mv snapshot disk");
        rig.start_disk();
    });
    let serves = || mounts(&rig.node(0)) > before;
    wait_until("its verdict", || serves() || rig.node(0).log().contains("put back to a snapshot"));
    assert!(!serves(), "a successor serves, and the frame is {:?}", fs::read(rig.path(0, "frame")));
    assert_eq!(rig.node(0).wait().code(), Some(1));
    wait_until("a dead mount", || error_at(&rig) == Some(Errno::NOTCONN));
}

/// A tracer that does not reap the node keeps its status from the supervisor, as a slow exit does on a busy machine.
#[test]
fn a_clean_leave_counts_though_the_nodes_status_comes_late() {
    let rig = Rig::new(&[]);
    let mount = rig.node(0);
    let tracer = rig.start_job(
        1,
        &format!(
            "import ctypes; os.chdir('/'); ptrace, NODE, SEIZE, CONT = ctypes.CDLL(None).ptrace, {}, 0x4206, 7
assert ptrace(SEIZE, NODE, None, None) == 0; say('at half')
while not os.path.exists(f'{{GO}}.half'):
    try: stop = os.waitid(os.P_PID, NODE, os.WSTOPPED | os.WNOHANG)
    except ChildProcessError: stop = None
    ptrace(CONT, NODE, None, ctypes.c_long(stop.si_status & 0xff)) if stop else time.sleep(0.005)",
            node_of(&mount).as_raw_pid()
        ),
    );
    tracer.wait_for_log("at half");
    mount.signal(Signal::TERM);
    assert!(mount.wait().success(), "{}", mount.log());
    tracer.expect(&[]);
    rig.finish();
}
