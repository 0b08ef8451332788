//! Calls that few programs make, and that answer as on a local file system all the same.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown, fchown};

use allmend_env::known_bug;
use rustix::fs::{self as sys, FallocateFlags, XattrFlags};
use rustix::io::Errno;

use super::refusals::farm_whose_first_node_cannot_trace;
use super::rig::{Kind, as_user, judge_on, read_write, set_mode};
use crate::common::{Farm, wait_until};

const OWNER: u32 = 7001;
const STRANGER: u32 = 7002;

#[test]
fn a_sticky_bit_that_another_node_has_cleared_protects_no_attribute() {
    judge_on(&[Kind::Ordinary, Kind::OldestKernel], 2, |rig| {
        let dir = rig.path(0, "dir");
        fs::create_dir(&dir).unwrap();
        for _ in 0..3 {
            set_mode(&dir, 0o1777);
            let open = File::open(rig.path(1, "dir")).unwrap();
            set_mode(&dir, 0o777);
            let set = as_user(STRANGER, &[], || sys::fsetxattr(&open, "user.a", b"1", XattrFlags::empty()));
            rig.check_eq(set, Ok(()), "fsetxattr");
        }
    });
}

#[test]
fn a_chown_that_names_nobody_clears_the_set_id_bits_or_is_refused() {
    judge_on(&[Kind::Ordinary, Kind::OldestKernel], 1, |rig| {
        let path = rig.path(0, "program");
        fs::write(&path, []).unwrap();
        chown(&path, Some(OWNER), Some(OWNER)).unwrap();
        let mode = || fs::metadata(&path).unwrap().mode() & 0o7777;
        for is_being_written in [false, true] {
            let file = File::options().read(true).write(is_being_written).open(&path).unwrap();
            let by = |user| match user {
                0 => fchown(&file, None, None).is_ok(),
                _ => as_user(user, &[], || fchown(&file, None, None).is_ok()),
            };
            for (user, before, expected) in [
                (0, 0o6755, (true, 0o755)),
                (OWNER, 0o6755, (true, 0o755)),
                (STRANGER, 0o6755, (false, 0o6755)),
                (STRANGER, 0o755, (true, 0o755)),
            ] {
                set_mode(&path, before);
                rig.check_eq((by(user), mode()), expected, format!("user {user}, mode {before:o}"));
            }
        }
        // The kernel sends the same request before this call.
        let file = read_write(&path);
        set_mode(&path, 0o6777);
        let allocated = as_user(STRANGER, &[], || sys::fallocate(&file, FallocateFlags::empty(), 0, 1));
        rig.check_eq((allocated, mode()), (Ok(()), 0o777), "a stranger's fallocate");
    });
}

fn allow_raw_sockets(file: &File) {
    let raw_sockets = [0x0200_0001_u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
    sys::fsetxattr(file, "security.capability", &raw_sockets, XattrFlags::empty()).unwrap();
}

#[test]
fn a_hidden_chown_that_names_nobody_fails_only_while_the_file_is_open_for_writing() {
    let farm = farm_whose_first_node_cannot_trace();
    let path = farm.path(0, "program");
    let file = File::create(&path).unwrap();
    fchown(&file, Some(OWNER), Some(OWNER)).unwrap();
    let mode = || fs::metadata(&path).unwrap().mode() & 0o7777;
    set_mode(&path, 0o6755);
    assert_eq!((sys::fchown(&file, None, None), mode()), (Err(Errno::IO), 0o6755));

    // The kernel sends the same request before this call, and for root only if the file has capabilities.
    let allocate = || sys::fallocate(&file, FallocateFlags::empty(), 0, 1);
    assert_eq!((allocate(), mode()), (Ok(()), 0o6755), "root's fallocate");
    allow_raw_sockets(&file);
    assert_eq!((allocate(), mode()), (Err(Errno::IO), 0o6755), "the same with capabilities");

    drop(file);
    wait_until("the descriptor's release", || chown(&path, None, None).is_ok());
    assert_eq!(mode(), 0o755);
}

#[test]
fn a_strangers_chown_that_names_nobody_is_refused_though_the_node_cannot_see_its_caller() {
    let farm = farm_whose_first_node_cannot_trace();
    let node = farm.node(0);
    let file = File::create(node.path("program")).unwrap();
    set_mode(&node.path("program"), 0o6755);
    let has_failed = as_user(STRANGER, &[], || fchown(&file, None, None).is_err());
    assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o6755, "the call has taken the bits");
    assert!(has_failed, "it was allowed");
}

#[test]
fn another_users_change_of_contents_leaves_no_set_id_bits_though_the_node_cannot_see_its_caller() {
    let farm = farm_whose_first_node_cannot_trace();
    let node = farm.node(0);
    let file = File::create(node.path("program")).unwrap();
    fchown(&file, Some(OWNER), Some(OWNER)).unwrap();
    for user in [OWNER, STRANGER] {
        File::create(node.path("program")).unwrap();
        set_mode(&node.path("program"), 0o6777);
        let seen = |outcome| file.metadata().map(|it| (outcome, it.len(), it.mode() & 0o7777)).unwrap();
        let allocated = as_user(user, &[], || sys::fallocate(&file, FallocateFlags::empty(), 0, 1));
        assert_eq!(seen(allocated), (Err(Errno::IO), 0, 0o6777), "{user}");
        let written = as_user(user, &[], || rustix::io::pwrite(&file, b"x", 0).map(drop));
        assert_eq!(seen(written), (Ok(()), 1, 0o777), "{user}");
    }
}

#[test]
fn a_hidden_chown_that_names_nobody_leaves_no_set_id_bits_beside_capabilities() {
    let farm = farm_whose_first_node_cannot_trace();
    let file = File::create(farm.path(0, "program")).unwrap();
    set_mode(&farm.path(0, "program"), 0o6755);
    allow_raw_sockets(&file);
    let has_failed = fchown(&file, None, None).is_err();
    assert!(has_failed || file.metadata().unwrap().mode() & 0o7777 == 0o755, "the bits have stayed");
}

#[test]
fn a_rename_of_one_link_onto_another_needs_no_right() {
    known_bug("a-rename-between-two-links-can-be-refused", "it was refused", || {
        let farm = Farm::new(1);
        farm.shell("cd 0; mkdir -m 755 dir; touch dir/a; ln dir/a dir/b");
        let dir = File::open(farm.path(0, "dir")).unwrap();
        let renamed = as_user(STRANGER, &[], || sys::renameat(&dir, "a", &dir, "b"));
        drop(dir);
        farm.finish();
        assert_eq!(renamed, Ok(()), "it was refused");
    });
}
