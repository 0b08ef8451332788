//! Calls that make a whole file system durable.

use std::fs::{self, File};
use std::io::Write;
use std::mem::ManuallyDrop;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use allmend_env::skipped;
use rustix::mount::{UnmountFlags, unmount};

use super::rig::{PAGE, read_write};
use crate::common::{Farm, Mapping, Node, Setup, contents, wait_until};

/// Whether root's mounts should hear of `sync` on this machine. If not, the test counts as skipped.
fn can_hear_syncs() -> bool {
    let can = crate::common::has_linux([6, 18])
        && File::open("/dev/loop-control").is_ok()
        && fs::read_to_string("/proc/self/uid_map").unwrap().contains("4294967295");
    if !can {
        skipped("this machine tells no mount of sync");
    }
    can
}

fn kill_after_syncfs(farm: Farm) {
    let mut file = File::create(farm.path(0, "file")).unwrap();
    file.write_all(b"pixels").unwrap();
    fs::create_dir(farm.path(0, "dir")).unwrap();
    rustix::fs::syncfs(&file).unwrap();
    farm.node(0).kill();
    assert!(fs::read(farm.path(1, "file")).is_ok_and(|read| read == b"pixels"), "the pixels are gone");
    assert!(farm.path(1, "dir").is_dir());
    farm.finish();
}

#[test]
fn what_was_done_before_syncfs_survives_its_node_also_one_that_has_replaced_a_dead_mount() {
    if can_hear_syncs() {
        kill_after_syncfs(Farm::new(2));
        let farm = Farm::new(2);
        farm.node(0).kill();
        farm.mount(0);
        kill_after_syncfs(farm);
    }
}

#[test]
fn what_was_done_before_syncfs_survives_its_node_on_the_oldest_kernel() {
    kill_after_syncfs(Farm::with(2, Setup { mount_options: vec!["--oldest-kernel"], ..Setup::default() }));
}

/// A plain `sync` does this to every file system in turn, and so would disturb the nodes of other tests.
#[test]
fn sync_waits_until_all_is_durable_or_its_caller_is_killed() {
    if !can_hear_syncs() {
        return;
    }
    let farm = Farm::new(2);
    let node = farm.node(0);
    // If the test fails, a close would wait for the failpoint.
    let mut file = ManuallyDrop::new(File::create(node.path("file")).unwrap());
    node.set_failpoints("fs.write_back.before_data hold");
    let pixels = contents(1, 20_000);
    file.write_all(&pixels).unwrap();
    fs::create_dir(node.path("dir")).unwrap();
    let start_sync = || {
        let mut command = Command::new("sync");
        command.arg("--file-system").arg(node.root());
        let sync = farm.start(command);
        sleep(Duration::from_millis(500));
        assert!(sync.exit_status().is_none(), "sync has not waited: {}", sync.log());
        sync
    };
    start_sync().kill();
    let sync = start_sync();
    node.clear_failpoints();
    assert!(sync.wait().success());
    node.kill();
    drop(ManuallyDrop::into_inner(file));
    assert!(fs::read(farm.path(1, "file")).unwrap() == pixels && farm.path(1, "dir").is_dir());
    farm.finish();
}

/// A remount syncs with the file system locked (`reconfigure_super`), so the node can make no `syncfs` of its own for it.
#[test]
fn a_store_survives_its_node_after_syncfs_or_a_remount() {
    for sync in ["sync --file-system 0", "mount -i -o remount,noexec 0"].iter().filter(|_| can_hear_syncs()) {
        let farm = Farm::with_writable_mappings(2);
        fs::write(farm.path(0, "file"), [0; PAGE]).unwrap();
        let file = read_write(&farm.path(0, "file"));
        let mapping = Mapping::new(&file, PAGE, true);
        mapping.set(0, 7);
        farm.shell(sync);
        farm.node(0).kill();
        assert_eq!(fs::read(farm.path(1, "file")).unwrap()[0], 7, "after {sync}");
        farm.finish();
    }
}

#[test]
fn the_loop_device_for_sync_ends_with_its_mount() {
    let farm = Farm::new(3);
    let ends: [fn(&Node); 3] = [
        Node::leave,
        |node| node.kill(),
        |node| {
            node.pause();
            unmount(node.root(), UnmountFlags::FORCE).unwrap();
        },
    ];
    let devices = [0, 1, 2].map(|index| fs::metadata(farm.node(index).root()).unwrap().dev());
    if rustix::fs::major(devices[0]) == 0 {
        return skipped("mounts have no loop device on this machine");
    }
    for (index, end) in ends.into_iter().enumerate() {
        // Another node may take the device at once. Each use of it has a new number.
        let number = format!("/sys/dev/block/7:{}/diskseq", rustix::fs::minor(devices[index]));
        let (first, node) = (Some(fs::read(&number).unwrap()), farm.node(index));
        end(&node);
        // To remove the directory detaches the copies that other tests' namespaces may have.
        allmend_mount::clear_dead(node.root()).and_then(|()| fs::remove_dir(node.root())).unwrap();
        wait_until("the loop device to be free", || fs::read(&number).ok() != first);
    }
}

/// The last process of a mount namespace unmounts as it exits, and must not wait for an answer from itself.
#[test]
fn a_node_that_is_killed_with_its_watchdog_exits_though_they_are_the_last_in_their_mount_namespace() {
    let farm = Farm::new(0);
    for order in [[0, 1], [1, 0]] {
        let mut command = Command::new("unshare");
        let dir = farm.dir().join(format!("apart{}", order[0]));
        fs::create_dir(&dir).unwrap();
        command.args(["--mount", env!("CARGO_BIN_EXE_allmend"), "mount", &farm.url()]).arg(dir);
        let node = farm.start(command);
        node.wait_for_log(allmend_rig::MOUNTED);
        let watchdog = fs::read_to_string(format!("/proc/{0}/task/{0}/children", node.pid())).unwrap();
        let pids = [node.pid() as i32, watchdog.trim().parse().unwrap()];
        let signal =
            |pid, signal| rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), signal);
        signal(pids[1], crate::common::Signal::STOP).unwrap();
        for pid in order.map(|index| pids[index]) {
            _ = signal(pid, crate::common::Signal::KILL);
            let is_left = |task: fs::DirEntry| {
                fs::read_to_string(task.path().join("stat")).is_ok_and(|it| !it.contains(") Z "))
            };
            wait_until("it to exit", || {
                !fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(is_left)
            });
        }
    }
}

#[test]
fn what_was_done_before_a_read_only_remount_survives_its_node() {
    let farm = Farm::new(2);
    let helper = farm.dir().join("mount.allmend");
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_allmend"), &helper).unwrap();
    let mut remount = Command::new(helper);
    remount.arg(farm.url()).arg(farm.node(0).root()).args(["-o", "remount,ro"]);
    fs::create_dir(farm.path(0, "dir")).unwrap();
    farm.run_command(remount).expect_success();
    farm.node(0).kill();
    assert!(farm.path(1, "dir").is_dir());
    farm.finish();
}
