//! Calls that make a whole file system durable.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use allmend_env::known_race;

use crate::common::Farm;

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
    known_race("bug-syncfs-makes-nothing-durable", "the pixels are gone", || {
        let farm = Farm::new(2);
        let mut file = File::create(farm.path(0, "file")).unwrap();
        file.write_all(b"pixels").unwrap();
        rustix::fs::syncfs(&file).unwrap();
        farm.node(0).kill();
        assert!(fs::read(farm.path(1, "file")).is_ok_and(|read| read == b"pixels"), "the pixels are gone");
    });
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
