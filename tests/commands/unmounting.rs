//! Whoever lets go of a block device's mount last waits for an answer to `DESTROY`, and no signal ends that wait. By
//! then no path leads to the mount, so `umount -f` is no way out either.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::process::{Pid, kill_process};

use crate::common::{Farm, Mapping, Node, Signal};

const PATIENCE: Duration = Duration::from_secs(20);

#[test]
fn a_paused_node_holds_up_no_lazy_unmount_and_leaves_cleanly_when_it_wakes() {
    let farm = Farm::new(1);
    let node = farm.node(0);
    fs::create_dir(node.path("dir")).unwrap();
    node.pause();
    let mut command = Command::new("umount");
    command.args(["--lazy", "--no-canonicalize"]).arg(node.root());
    let status = farm.start(command).wait_for_exit(PATIENCE);
    node.resume();
    assert!(status.is_some_and(|it| it.success()), "umount has waited for the node");
    node.leave();
    assert!(farm.mount(0).path("dir").is_dir());
    farm.finish();
}

/// Has the node itself `let_go` last, and kills it with its watchdog in that wait, as the end of a container would.
fn kill_in_the_last_unmount(let_go: impl FnOnce(&Node)) {
    let farm = Farm::with_writable_mappings(1);
    let node = farm.node(0);
    let root = statx(CWD, node.root(), AtFlags::empty(), StatxFlags::empty()).unwrap();
    if root.stx_dev_major == 0 {
        return allmend_env::skipped("mounts have no loop device on this machine");
    }
    let watchdog = fs::read_to_string(format!("/proc/{0}/task/{0}/children", node.pid())).unwrap();
    node.set_failpoints("fuse.destroy.arrived hold");
    let_go(&node);
    node.wait_for_failpoint("fuse.destroy.arrived");
    kill_process(Pid::from_raw(watchdog.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    node.signal(Signal::KILL);
    if node.wait_for_exit(PATIENCE).is_none() {
        let number = root.stx_dev_major << 20 | root.stx_dev_minor;
        farm.shell(&format!("unshare --mount sh -c 'mount -t fusectl none 0; echo 1 >0/{number}/abort'"));
        panic!("the node waits for its own answer");
    }
}

#[test]
fn a_node_that_is_killed_with_its_watchdog_as_it_leaves_really_exits() {
    kill_in_the_last_unmount(|node| node.signal(Signal::TERM));
}

#[test]
fn a_node_that_is_killed_with_its_watchdog_as_it_drops_its_spare_mount_really_exits() {
    kill_in_the_last_unmount(|node| {
        fs::write(node.path("file"), [0; 4096]).unwrap();
        let file = File::options().read(true).write(true).open(node.path("file")).unwrap();
        let mapping = Mapping::new(&file, 4096, true);
        mapping.set(0, 1);
        node.unmount();
    });
}

/// The node is killed as `umount` returns, as by a loss of power.
#[test]
fn umount_returns_only_when_the_last_changes_are_durable() {
    for options in [&[][..], &["--oldest-kernel"]] {
        let farm = Farm::new(0);
        let node = farm.spawn(0, |command| _ = command.args(options));
        node.wait_until_mounted();
        fs::write(farm.dir().join("helper"), include_str!("../../packaging/umount.fuse.allmend")).unwrap();
        node.set_failpoints(crate::rejoining::rig::NO_COMMITS);
        // On a mount without a loop device, `mkdir` itself may be the one that waits. So there it is a part of the script.
        if rustix::fs::major(rustix::fs::stat(node.root()).unwrap().st_dev) != 0 {
            fs::create_dir(node.path("shot")).unwrap();
        }
        let mut command = Command::new("bash");
        command.current_dir(farm.dir()).arg("-ec").arg(format!(
            "if findmnt -t fuse.allmend $PWD/mnt/0; then mkdir mnt/0/shot; sh helper $PWD/mnt/0; else umount mnt/0; fi; kill -9 {} || true",
            node.pid()
        ));
        let umount = farm.start(command);
        assert_eq!(umount.wait_for_exit(Duration::from_secs(1)), None, "{options:?}: {}", umount.log());
        node.clear_failpoints();
        assert!(umount.wait().success(), "{}", umount.log());
        assert!(farm.mount(1).path("shot").is_dir());
    }
}

#[test]
fn the_unmount_helper_waits_for_a_commit_by_itself() {
    unmount_helper_waits_for_a_commit(r#"sh -c "$0" helper "$1" --fake"#);
}

#[test]
fn also_for_a_mount_in_another_namespace() {
    unmount_helper_waits_for_a_commit(
        r#"unshare -m sh -c 'umount -icl "$1"; sh -c "$0" helper "$1" --fake -N "$2"' "$0" "$1" /proc/$PPID/ns/mnt"#,
    );
}

/// The `script` gets the helper's text and the mount.
fn unmount_helper_waits_for_a_commit(script: &str) {
    let farm = Farm::new(0);
    let node = farm.spawn(0, |command| _ = command.arg("--oldest-kernel"));
    node.wait_until_mounted();
    fs::create_dir(node.path("shot")).unwrap();
    node.set_failpoints("journal.commit.before_write hold\nfuse.confirm.begin hold");
    let mut mkdir = Command::new("mkdir");
    mkdir.arg(node.path("shot/frames"));
    let mkdir = farm.start(mkdir);
    node.wait_for_failpoint("fuse.confirm.begin");
    // The `mkdir` keeps the mount busy, and `--fake` leaves out only the unmount itself.
    let mut helper = Command::new("sh");
    helper.args(["-c", script, include_str!("../../packaging/umount.fuse.allmend")]).arg(node.root());
    let helper = farm.start(helper);
    assert_eq!(helper.wait_for_exit(Duration::from_secs(1)), None, "{}", helper.log());
    node.clear_failpoints();
    assert!(helper.wait().success() && mkdir.wait().success(), "{}", helper.log());
    farm.finish();
}

#[test]
fn a_fallocate_that_a_leaving_node_cuts_short_is_not_told_of_a_signal() {
    use rustix::fs::{FallocateFlags as How, fallocate};
    let farm = Farm::new(1);
    let node = farm.node(0);
    let file = std::fs::File::create(farm.path(0, "file")).unwrap();
    farm.shell("seq 9000 >> 0/file");
    node.set_failpoints("fuse.allocate.before_change hold");
    let outcome = std::thread::scope(|scope| {
        let call = scope.spawn(|| fallocate(&file, How::PUNCH_HOLE | How::KEEP_SIZE, 100, 100));
        node.wait_for_failpoint("fuse.allocate.before_change");
        scope.spawn(|| node.terminate());
        crate::common::wait_until("the node to refuse calls", || rustix::fs::fstatfs(&file).is_err());
        node.set_failpoints("");
        call.join().unwrap()
    });
    assert_eq!(outcome, Err(rustix::io::Errno::NOTCONN));
}

/// That setting binds the whole machine. So only the node is shown it, and `umount -f` ends the connection as it would.
#[test]
fn a_mount_that_a_timeout_of_requests_may_have_ended_exits_with_1() {
    const SETTING: &str = "/proc/sys/fs/fuse/default_request_timeout";
    if !fs::exists(SETTING).unwrap() {
        return allmend_env::skipped("requests time out only from Linux 6.15");
    }
    for options in [&[][..], &["--rejoin"]] {
        let farm = Farm::new(0);
        fs::create_dir_all(farm.dir().join("mnt")).unwrap();
        farm.shell(&format!(
            "echo 15 >{0}/timeout; mount --bind {0}/timeout {SETTING}",
            farm.dir().display()
        ));
        let node = farm.spawn(0, |command| _ = command.args(options));
        node.wait_for_log("set fs.fuse.");
        let _job = File::open(node.root()).unwrap();
        farm.shell("! umount -f 0");
        assert_eq!(node.wait().code(), Some(1), "{}", node.log());
        farm.shell(&format!("umount {SETTING}"));
    }
}
