//! Calls that make a whole file system durable.

use std::fs::{self, File};
use std::io::Write;
use std::mem::ManuallyDrop;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use allmend_env::{known_race, skipped};

use crate::common::{Farm, Node, contents, wait_until};

/// `fuse_sync_fs` tells only a server that has been offered that, which Linux 7.3 does for no plain FUSE mount.
#[test]
fn what_was_done_before_syncfs_survives_its_node_if_the_kernel_passes_the_call_on() {
    let farm = Farm::new(2);
    let mut file = File::create(farm.path(0, "file")).unwrap();
    file.write_all(b"pixels").unwrap();
    fs::create_dir(farm.path(0, "dir")).unwrap();
    rustix::fs::syncfs(&file).unwrap();
    let was_told = farm.node(0).counter("/fuse/calls/syncfs") > 0;
    farm.node(0).kill();
    if was_told {
        assert_eq!(fs::read(farm.path(1, "file")).ok().as_deref(), Some(&b"pixels"[..]));
        assert!(farm.path(1, "dir").is_dir());
    }
    farm.finish();
}

#[test]
fn what_was_done_before_syncfs_survives_its_node() {
    known_race("syncfs-makes-nothing-durable", "the pixels are gone", || {
        let farm = Farm::new(2);
        let mut file = File::create(farm.path(0, "file")).unwrap();
        file.write_all(b"pixels").unwrap();
        rustix::fs::syncfs(&file).unwrap();
        farm.node(0).kill();
        assert!(fs::read(farm.path(1, "file")).is_ok_and(|read| read == b"pixels"), "the pixels are gone");
    });
}

fn can_have_a_relay() -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let version: Vec<u32> = release.split(['.', '-']).map_while(|part| part.parse().ok()).take(2).collect();
    let devices = fs::read_to_string("/proc/self/mounts").unwrap();
    (vec![6, 18]..vec![7, 4]).contains(&version)
        && devices.contains(" /dev devtmpfs ")
        && File::open("/dev/loop-control").is_ok()
        && fs::read_to_string("/proc/self/uid_map").unwrap().contains("4294967295")
}

/// A plain `sync` does this to every file system in turn, and so would disturb the nodes of other tests.
#[test]
fn sync_waits_until_all_is_durable_or_its_caller_is_killed() {
    if !can_have_a_relay() {
        return skipped("this machine has no relay for sync");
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
        command.arg("--file-system").arg(node.relay().expect("the node has a relay").0);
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

#[test]
fn the_loop_device_for_sync_ends_with_its_node() {
    if !can_have_a_relay() {
        return skipped("this machine has no relay for sync");
    }
    let farm = Farm::new(2);
    let ends: [fn(&Node); 2] = [|node| node.kill(), Node::leave];
    for (index, end) in ends.into_iter().enumerate() {
        // Another node may take the device at once. Each use of it has a new number.
        let (_, device) = farm.node(index).relay().expect("the node has a relay");
        let number = format!("/sys/dev/block/7:{device}/diskseq");
        let first = Some(fs::read(&number).unwrap());
        end(&farm.node(index));
        wait_until("the loop device to be free", || fs::read(&number).ok() != first);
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
