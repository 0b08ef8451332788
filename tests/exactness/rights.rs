//! Rights go by the owner and mode that the file has at that moment, whatever the caller's kernel last heard.

use std::ffi::CStr;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{
    self as sys, AtFlags, CWD, FallocateFlags, Gid, Timespec, Timestamps, UTIME_NOW, XattrFlags,
};
use rustix::io::{Errno, Result};

use super::rig::{as_user, become_user, judge_users, read_write, set_mode, stagger, tries};
use crate::common::{Farm, in_parallel};

pub const USER: u32 = 7000;

/// A group that `USER` is in besides his own.
const TEAM: u32 = 7100;

/// A node must not depend on being able to parse these.
const THREAD_NAMES: [&CStr; 3] = [c"job", c"job\xff", c") \nUid:\t0"];

/// Version 2, and then everything for the owner, the group and all others.
pub const OPEN_ACL: [[u8; 4]; 7] =
    [[2, 0, 0, 0], [1, 0, 7, 0], [255; 4], [4, 0, 7, 0], [255; 4], [32, 0, 7, 0], [255; 4]];

type Act = fn(&File, &Path) -> Result<()>;

/// What only the owner may do to a file of mode 600.
const OWNERS_ACTS: [(&str, Act); 8] = [
    ("fchmod", |file, _| sys::fchmod(file, 0o4777.into())),
    ("chmod", |_, path| sys::chmod(path, 0o4777.into())),
    ("fchown", |file, _| sys::fchown(file, None, Some(Gid::from_raw(TEAM)))),
    ("chown", |_, path| sys::chown(path, None, Some(Gid::from_raw(TEAM)))),
    ("futimens", |file, _| sys::futimens(file, &times(0))),
    ("utimensat", |_, path| sys::utimensat(CWD, path, &times(0), AtFlags::empty())),
    ("futimens to the present", |file, _| sys::futimens(file, &times(UTIME_NOW))),
    ("setting an ACL", |file, _| {
        sys::fsetxattr(file, "system.posix_acl_access", OPEN_ACL.as_flattened(), XattrFlags::empty())
    }),
];

pub fn times(tv_nsec: sys::Nsecs) -> Timestamps {
    let time = Timespec { tv_sec: 0, tv_nsec };
    Timestamps { last_access: time, last_modification: time }
}

pub fn make(path: &Path, owner: u32, group: u32, mode: u32) {
    fs::write(path, "pixels").unwrap();
    chown(path, Some(owner), Some(group)).unwrap();
    set_mode(path, mode);
}

/// Node 0 gives a file from `old` to `new` while node 1 has it cached, and `USER` then acts as its owner on node 1.
fn act_after_chown(old: u32, new: u32) {
    judge_users(2, |rig| {
        for round in 0..tries(24, 2400) {
            let ((what, act), thread_name) = (OWNERS_ACTS[round % 8], THREAD_NAMES[round % 3]);
            let [there, here] = [0, 1].map(|node| rig.path(node, round.to_string()));
            make(&there, old, old, 0o600);
            let file = File::open(&here).unwrap();
            file.metadata().unwrap();
            chown(&there, Some(new), Some(new)).unwrap();
            let state =
                || fs::metadata(&there).map(|it| (it.mode(), it.gid(), it.modified().unwrap())).unwrap();
            let before = state();
            let outcome = as_user(USER, &[TEAM], || {
                rustix::thread::set_name(thread_name).unwrap();
                act(&file, &here)
            });
            let is_right = match outcome {
                Ok(()) => new == USER,
                Err(error) => {
                    new != USER && matches!(error, Errno::PERM | Errno::ACCESS) && state() == before
                }
            };
            rig.check(is_right, || format!("{what} by {thread_name:?}: {outcome:?}"));
        }
    });
}

#[test]
fn a_former_owner_is_refused_at_once() {
    act_after_chown(USER, 0);
}

#[test]
fn a_new_owner_is_obeyed_at_once() {
    act_after_chown(0, USER);
}

#[test]
fn a_callers_other_groups_count() {
    judge_users(2, |rig| {
        fs::create_dir(rig.path(0, "team")).unwrap();
        chown(rig.path(0, "team"), None, Some(TEAM)).unwrap();
        set_mode(&rig.path(0, "team"), 0o770);
        make(&rig.path(0, "team/ours"), 0, TEAM, 0o660);
        make(&rig.path(0, "not-ours"), 0, TEAM, 0o604);
        let path = |name| rig.path(1, name);
        let outcomes = |groups| {
            as_user(USER, groups, || {
                [
                    fs::read_dir(path("team")).is_ok(),
                    fs::write(path("team/ours"), "more").is_ok(),
                    fs::write(path("team/new"), "more").is_ok(),
                    fs::rename(path("team/new"), path("team/moved")).is_ok(),
                    fs::remove_file(path("team/moved")).is_ok(),
                    fs::read(path("not-ours")).is_err(),
                ]
            })
        };
        rig.check_eq(outcomes(&[TEAM]), [true; 6], "a member");
        rig.check_eq(outcomes(&[]), [false; 6], "a stranger");
    });
}

#[test]
fn a_caller_may_use_a_file_that_is_open_to_several_groups() {
    judge_users(1, |rig| {
        let path = rig.path(0, "file");
        make(&path, 0, 7200, 0o640);
        let team = [[8, 0, 4, 0], TEAM.to_le_bytes(), [16, 0, 4, 0], [255; 4], [32, 0, 0, 0], [255; 4]];
        let acl = [&OPEN_ACL[..5], &team].concat();
        sys::setxattr(&path, "system.posix_acl_access", acl.as_flattened(), XattrFlags::empty()).unwrap();
        rig.check_eq(as_user(USER, &[], || fs::read(&path).is_ok()), false, "a stranger");
        rig.check_eq(as_user(USER, &[TEAM], || fs::read(&path).is_ok()), true, "a member");
    });
}

#[test]
fn so_he_may_a_directory_that_another_node_is_busy_in() {
    judge_users(2, |rig| {
        let dir = rig.path(0, "dir");
        fs::create_dir(&dir).unwrap();
        let team = [[8, 0, 7, 0], TEAM.to_le_bytes(), [16, 0, 7, 0], [255; 4], [32, 0, 0, 0], [255; 4]];
        let acl = [&OPEN_ACL[..5], &team].concat();
        sys::setxattr(&dir, "system.posix_acl_access", acl.as_flattened(), XattrFlags::empty()).unwrap();
        for round in 0..20 {
            let [theirs, ours] = [0, 1].map(|node| rig.path(node, format!("dir/{round}")));
            File::create(theirs.with_extension("a")).unwrap();
            fs::create_dir(&theirs).unwrap();
            let work = || {
                let exchange = sys::RenameFlags::EXCHANGE;
                [
                    fs::write(ours.with_extension("b"), "frame").is_ok(),
                    sys::renameat_with(CWD, ours.with_extension("a"), CWD, &ours, exchange).is_ok(),
                    fs::remove_file(&ours).is_ok(),
                ]
            };
            rig.check_eq(as_user(USER, &[], work), [false; 3], "a stranger");
            rig.check_eq(as_user(USER, &[TEAM], work), [true; 3], "a member");
        }
    });
}

#[test]
fn a_caller_may_act_as_an_owner_by_a_capability() {
    judge_users(1, |rig| {
        let path = rig.path(0, "file");
        make(&path, 0, 0, 0o640);
        rig.check_eq(as_user(USER, &[], || sys::chmod(&path, 0o600.into())), Err(Errno::PERM), "without it");
        let outcome = in_parallel(1, |_| {
            rustix::thread::set_keep_capabilities(true).unwrap();
            become_user(USER, &[]);
            let mut sets = rustix::thread::capabilities(None).unwrap();
            sets.effective = rustix::thread::CapabilitySet::FOWNER;
            rustix::thread::set_capabilities(None, sets).unwrap();
            sys::chmod(&path, 0o600.into())
        })[0];
        rig.check_eq(outcome, Ok(()), "with it");
    });
}

/// Either the `chmod` comes first, and the `chown` clears the bit, or it is refused.
#[test]
fn a_chmod_that_races_a_chown_never_makes_a_set_user_id_file_of_roots() {
    judge_users(2, |rig| {
        for round in 0..tries(100, 10_000) {
            let [there, here] = [0, 1].map(|node| rig.path(node, round.to_string()));
            make(&there, USER, USER, 0o600);
            let (file, start) = (File::open(&here).unwrap(), std::sync::Barrier::new(2));
            in_parallel(2, |side| {
                if side == 1 {
                    become_user(USER, &[]);
                    rustix::thread::set_name(THREAD_NAMES[round % 3]).unwrap();
                }
                start.wait();
                stagger(round + 50 * side, Duration::from_micros(500));
                match side {
                    0 => chown(&there, Some(0), Some(0)).unwrap(),
                    _ => drop(sys::fchmod(&file, 0o4777.into())),
                }
            });
            rig.check_eq(fs::metadata(&there).unwrap().mode() & 0o4000, 0, "the set-user-ID bit");
        }
    });
}

#[test]
fn a_sticky_directory_goes_by_a_files_present_owner() {
    judge_users(2, |rig| {
        fs::create_dir(rig.path(0, "tmp")).unwrap();
        set_mode(&rig.path(0, "tmp"), 0o1777);
        for round in 0..tries(12, 1200) {
            let [there, here] = [0, 1].map(|node| rig.path(node, format!("tmp/{round}")));
            let (old, new, expected) = [(USER, 0, Err(Errno::PERM)), (0, USER, Ok(()))][round / 2 % 2];
            make(&there, old, old, 0o600);
            fs::metadata(&here).unwrap();
            chown(&there, Some(new), None).unwrap();
            let outcome = as_user(USER, &[], || {
                rustix::thread::set_name(THREAD_NAMES[round % 3]).unwrap();
                if round % 2 == 0 {
                    sys::unlink(&here)
                } else {
                    sys::rename(&here, here.with_extension("moved"))
                }
            });
            rig.check_eq(outcome, expected, ["unlink", "rename"][round % 2]);
        }
    });
}

/// Without group execution the bit stays only for a member of the file's group (`setattr_should_drop_sgid`).
#[test]
fn a_strangers_change_of_contents_clears_set_group_id() {
    let changes: [(&str, Act); 4] = [
        ("write", |file, _| rustix::io::write(file, b"more").map(drop)),
        ("ftruncate", |file, _| sys::ftruncate(file, 1)),
        ("fallocate", |file, _| sys::fallocate(file, FallocateFlags::empty(), 0, 1 << 16)),
        ("O_TRUNC", |_, path| sys::open(path, sys::OFlags::WRONLY | sys::OFlags::TRUNC, 0.into()).map(drop)),
    ];
    let cases = [(7200, 0o6666, 0o666), (7200, 0o2666, 0o666), (7200, 0o6777, 0o777), (USER, 0o6666, 0o2666)];
    judge_users(2, |rig| {
        for (what, change) in changes {
            for (node, (group, mode, expected)) in
                [0, 1].into_iter().flat_map(|node| cases.map(|it| (node, it)))
            {
                let what = format!("{what} on node {node} of mode {mode:o} and group {group}");
                let [there, here] = [0, node].map(|node| rig.path(node, &what));
                make(&there, 0, group, 0o666);
                let file = read_write(&here);
                set_mode(&there, mode);
                as_user(USER, &[], || change(&file, &here)).unwrap();
                for found in [&here, &there].map(|path| fs::metadata(path).unwrap().mode() & 0o7777) {
                    rig.check(found == expected, || format!("{what} left {found:o}"));
                }
            }
        }
    });
}

#[test]
fn a_program_runs_only_for_those_who_may_execute_it_now() {
    let farm = Farm::new(2);
    let outcomes = farm.shell(
        "cp /bin/true 0/program; chown 7001:7100 0/program
         for mode in 755 744 711 754 750 644 705; do
             chmod $mode 0/program
             if setpriv --reuid 7000 --regid 7000 --groups 7100 env 1/program 2> /dev/null; then echo $mode; fi
         done",
    );
    assert_eq!(outcomes, "755\n711\n754\n750\n");
    farm.finish();
}

/// After an allocation the kernel believes that the file has no privileges left to lose (`S_NOSEC`).
#[test]
fn a_truncate_drops_capabilities_that_another_node_has_set() {
    let (farm, name) = (Farm::new(2), c"security.capability");
    let file = File::create(farm.path(0, "tool")).unwrap();
    sys::fallocate(&file, FallocateFlags::empty(), 0, 100).unwrap();
    let raw_sockets = [0x0200_0001_u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
    sys::setxattr(farm.path(1, "tool"), name, &raw_sockets, XattrFlags::empty()).unwrap();
    file.set_len(10).unwrap();
    assert_eq!(sys::getxattr(farm.path(1, "tool"), name, &mut [0; 32][..]), Err(Errno::NODATA));
    drop(file);
    farm.finish();
}

/// The kernel can take the new mode only along with the smaller size, and that takes the file's lock.
#[test]
fn an_open_file_is_judged_by_its_new_mode_though_its_lock_is_slow_to_come() {
    let farm = Farm::new(2);
    set_mode(&farm.path(0, ""), 0o755);
    for (old, new, expected) in [(0o600, 0o604, Ok(())), (0o604, 0o600, Err(Errno::ACCESS))] {
        let [there, here] = [0, 1].map(|node| farm.path(node, format!("{old:o}")));
        make(&there, 0, 0, old);
        let _open = File::open(&here).unwrap();
        fs::write(&there, "less").unwrap();
        set_mode(&there, new);
        farm.node(1).set_failpoints("fuse.own_stat.begin sleep:5000");
        let outcome =
            as_user(USER, &[], || sys::accessat(CWD, &here, sys::Access::READ_OK, AtFlags::empty()));
        assert_eq!(outcome, expected, "after a change from {old:o} to {new:o}");
        farm.node(1).clear_failpoints();
    }
    farm.finish();
}

#[test]
fn a_check_of_an_open_file_waits_until_the_kernel_has_its_new_mode() {
    let farm = Farm::new(2);
    make(&farm.path(0, "file"), 0, 0, 0o604);
    let (node, open) = (farm.node(1), File::open(farm.path(1, "file")).unwrap());
    // This path takes no lookup, whose reply could store the mode.
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&open));
    open.metadata().unwrap();
    set_mode(&farm.path(0, "file"), 0o600);
    node.set_failpoints("fuse.own_stat.arrived hold\nfuse.rights.before_store sleep:1");
    let (was_early, outcome) = std::thread::scope(|scope| {
        let check = scope.spawn(|| as_user(USER, &[], || sys::access(&path, sys::Access::READ_OK)));
        let tries = || node.log().matches("failpoint fuse.rights.before_store\n").count();
        crate::common::wait_until("the node to try again and again", || check.is_finished() || tries() > 3);
        let was_early = check.is_finished();
        node.clear_failpoints();
        (was_early, check.join().unwrap())
    });
    assert_eq!((was_early, outcome), (false, Err(Errno::ACCESS)));
    drop(open);
    farm.finish();
}
