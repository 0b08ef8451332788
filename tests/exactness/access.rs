//! Whoever asks for whatever, the volume allows and refuses what a local file system does, and ends up the same.
//!
//! Each case draws two directories, what is in them, a caller and a call. Only success and the resulting state are
//! compared, because POSIX lets a call that is wrong in two ways give either error.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, lchown, symlink};
use std::path::Path;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::{self as sys, Access, AtFlags, CWD, FileType, Gid, OFlags, RenameFlags, Uid, XattrFlags};
use rustix::io::{Errno, Result};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_keep_capabilities};

use super::rig::{Kind, become_user, judge_on, set_mode, tries};
use super::rights::times;
use crate::common::in_parallel;

const USER: u32 = 7000;
const OTHER: u32 = 7001;
const TEAM: u32 = 7100;
const ACCESS_ACL: &str = "system.posix_acl_access";
const DEFAULT_ACL: &str = "system.posix_acl_default";
/// Every name that a case may make or change, parents first.
const NAMES: [&str; 5] = ["a", "b", "a/x", "b/y", "a/new"];

/// A call on the tree under this directory.
type Call = fn(&Path) -> Result<()>;

const CALLS: &[(&str, Call)] = &[
    ("stat", |top| sys::lstat(top.join("a/x")).map(drop)),
    ("stat a/.", |top| sys::stat(top.join("a/.")).map(drop)),
    ("stat a/..", |top| sys::stat(top.join("a/..")).map(drop)),
    ("stat a/x/../x", |top| sys::stat(top.join("a/x/../x")).map(drop)),
    ("O_PATH", |top| open(top, "a/x", OFlags::PATH).map(drop)),
    ("O_RDONLY", |top| open(top, "a/x", OFlags::RDONLY).map(drop)),
    ("O_RDWR", |top| open(top, "a/x", OFlags::RDWR).map(drop)),
    ("O_NOATIME", |top| open(top, "a/x", OFlags::NOATIME).map(drop)),
    ("O_TRUNC to read", |top| open(top, "a/x", OFlags::TRUNC).map(drop)),
    ("O_TRUNC", |top| open(top, "a/x", OFlags::RDWR | OFlags::TRUNC).map(drop)),
    ("O_CREAT", |top| open(top, "a/x", OFlags::RDONLY | OFlags::CREATE).map(drop)),
    ("create", |top| open(top, "a/new", OFlags::WRONLY | OFlags::CREATE).map(drop)),
    ("write", |top| rustix::io::pwrite(open(top, "a/x", OFlags::RDWR)?, b"more", 9).map(drop)),
    ("truncate", |top| truncate(&top.join("a/x"))),
    ("ftruncate", |top| sys::ftruncate(open(top, "a/x", OFlags::RDWR)?, 1)),
    ("fallocate", |top| sys::fallocate(open(top, "a/x", OFlags::RDWR)?, sys::FallocateFlags::empty(), 0, 99)),
    ("R_OK", |top| sys::accessat(CWD, top.join("a/x"), Access::READ_OK, AtFlags::EACCESS)),
    ("W_OK", |top| sys::accessat(CWD, top.join("a/x"), Access::WRITE_OK, AtFlags::EACCESS)),
    ("X_OK", |top| sys::accessat(CWD, top.join("a/x"), Access::EXEC_OK, AtFlags::EACCESS)),
    ("access by the real user", |top| sys::access(top.join("a/x"), Access::READ_OK | Access::WRITE_OK)),
    ("readlink", |top| sys::readlink(top.join("a/x"), []).map(drop)),
    ("mkdir", |top| sys::mkdir(top.join("a/new"), 0o3775.into())),
    ("mkfifo", |top| sys::mknodat(CWD, top.join("a/new"), FileType::Fifo, 0o2676.into(), 0)),
    ("symlink", |top| sys::symlink("x", top.join("a/new"))),
    ("link", |top| sys::link(top.join("b/y"), top.join("a/new"))),
    ("unlink", |top| sys::unlink(top.join("a/x"))),
    ("rmdir", |top| sys::rmdir(top.join("a/x"))),
    ("rename within", |top| sys::rename(top.join("a/x"), top.join("a/new"))),
    ("rename across", |top| sys::rename(top.join("a/x"), top.join("b/y"))),
    ("exchange", |top| sys::renameat_with(CWD, top.join("a/x"), CWD, top.join("b/y"), RenameFlags::EXCHANGE)),
    ("chmod", |top| sys::chmod(top.join("a/x"), 0o7751.into())),
    ("chown to nobody new", |top| chown(top, None, None)),
    ("chown to oneself", |top| chown(top, Some(USER), None)),
    ("chown to another", |top| chown(top, Some(OTHER), None)),
    ("chgrp to one's own", |top| chown(top, None, Some(USER))),
    ("chgrp to the team", |top| chown(top, None, Some(TEAM))),
    ("set times", |top| sys::utimensat(CWD, top.join("a/x"), &times(0), AtFlags::SYMLINK_NOFOLLOW)),
    ("touch", |top| sys::utimensat(CWD, top.join("a/x"), &times(sys::UTIME_NOW), AtFlags::SYMLINK_NOFOLLOW)),
    ("get user.old", |top| sys::lgetxattr(top.join("a/x"), "user.old", &mut [0; 9]).map(drop)),
    ("remove user.old", |top| sys::lremovexattr(top.join("a/x"), "user.old")),
    ("set user.new", |top| set(&top.join("a/x"), "user.new", b"1")),
    ("set trusted.new", |top| set(&top.join("a/x"), "trusted.new", b"1")),
    ("set security.new", |top| set(&top.join("a/x"), "security.new", b"1")),
    ("list attributes", |top| sys::llistxattr(top.join("a/x"), &mut [0; 200]).map(drop)),
    ("get the ACL", |top| sys::lgetxattr(top.join("a/x"), ACCESS_ACL, &mut [0; 200]).map(drop)),
    ("set an ACL", |top| set(&top.join("a/x"), ACCESS_ACL, &acl([7, 4, 5, 6, 5, 1]))),
    ("set a default ACL", |top| set(&top.join("a/x"), DEFAULT_ACL, &acl([7, 4, 5, 6, 5, 1]))),
    ("remove the ACL", |top| sys::lremovexattr(top.join("a/x"), ACCESS_ACL)),
    ("watch", |top| {
        let watcher = sys::inotify::init(sys::inotify::CreateFlags::CLOEXEC)?;
        sys::inotify::add_watch(watcher, top.join("a/x"), sys::inotify::WatchFlags::CREATE).map(drop)
    }),
    ("chdir", |top| {
        own_working_directory();
        rustix::process::chdir(top.join("a/x")).and_then(|()| rustix::process::chdir("/"))
    }),
];

fn open(top: &Path, name: &str, flags: OFlags) -> Result<File> {
    sys::open(top.join(name), flags | OFlags::NONBLOCK | OFlags::CLOEXEC, 0o6775.into()).map(File::from)
}

fn chown(top: &Path, user: Option<u32>, group: Option<u32>) -> Result<()> {
    let (user, group) = (user.map(Uid::from_raw), group.map(Gid::from_raw));
    sys::chownat(CWD, top.join("a/x"), user, group, AtFlags::SYMLINK_NOFOLLOW)
}

fn set(path: &Path, name: &str, value: &[u8]) -> Result<()> {
    sys::lsetxattr(path, name, value, XattrFlags::empty())
}

#[allow(unsafe_code, reason = "a system call that has no safe wrapper")]
fn truncate(path: &Path) -> Result<()> {
    let path = std::ffi::CString::new(path.as_os_str().as_encoded_bytes()).unwrap();
    // SAFETY: the path outlives the call.
    if unsafe { libc::truncate(path.as_ptr(), 1) } == 0 { Ok(()) } else { Err(Errno::ACCESS) }
}

#[allow(unsafe_code, reason = "a system call that has no safe wrapper")]
fn own_working_directory() {
    // SAFETY: this does not bear on memory or on descriptors.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::FS) }.unwrap();
}

/// An ACL with these permissions for the owner, one user, the group, the team, the mask and the others.
fn acl(permissions: [u8; 6]) -> Vec<u8> {
    let user = if permissions[1].is_multiple_of(3) { OTHER } else { USER };
    let entries = [(1, u32::MAX), (2, user), (4, u32::MAX), (8, TEAM), (16, u32::MAX), (32, u32::MAX)];
    let encode = |((tag, id), allowed): ((u8, u32), u8)| [[tag, 0, allowed, 0], id.to_le_bytes()];
    [2, 0, 0, 0].into_iter().chain(entries.into_iter().zip(permissions).flat_map(encode).flatten()).collect()
}

/// Makes the tree that follows from `seed`, and has `look` fill a kernel's caches before it gets its permissions.
pub fn plant(top: &Path, seed: u64, look: impl Fn()) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    for dir in ["", "a", "b"] {
        fs::create_dir(top.join(dir)).unwrap();
        set_mode(&top.join(dir), 0o755);
    }
    for path in ["a/x", "b/y"].map(|name| top.join(name)) {
        match rng.random_range(0..12) {
            0 => {}
            1 => symlink("../b", path).unwrap(),
            2 => sys::mknodat(CWD, path, FileType::Fifo, 0o600.into(), 0).unwrap(),
            3..7 => fs::create_dir(path).unwrap(),
            _ => File::create(path).unwrap().write_all_at(b"pixels", 0).unwrap(),
        }
    }
    look();
    for path in NAMES.map(|name| top.join(name)) {
        let Ok(found) = fs::symlink_metadata(&path) else { continue };
        let owners = [[0, USER, OTHER], [USER, OTHER, TEAM]].map(|ids| ids.choose(rng).copied());
        lchown(&path, owners[0], owners[1]).unwrap();
        if found.is_symlink() {
            continue;
        }
        let _not_on_a_fifo = set(&path, "user.old", b"1");
        // Most permissions are given, or few calls would get far.
        let special = rng.random::<u32>() & rng.random::<u32>() & 0o7000;
        set_mode(&path, special | (rng.random::<u32>() | rng.random::<u32>()) & 0o777);
        for name in [ACCESS_ACL, DEFAULT_ACL] {
            let value = acl([(); 6].map(|()| (rng.random::<u8>() | rng.random::<u8>()) & 7));
            if rng.random_ratio(1, 4) && (name == ACCESS_ACL || found.is_dir()) {
                set(&path, name, &value).unwrap();
            }
        }
    }
}

/// All that is compared of each name.
pub fn describe(top: &Path) -> [String; 5] {
    NAMES.map(|name| {
        let Ok(is) = fs::symlink_metadata(top.join(name)) else { return format!("{name}: absent") };
        let get = |attribute| {
            let mut value = [0; 200];
            let len = sys::lgetxattr(top.join(name), attribute, &mut value).unwrap_or(0);
            value[..len].iter().skip(6).step_by(8).map(u8::to_string).collect::<String>()
        };
        let len = if is.is_file() { is.len() } else { 0 };
        let (access, default) = (get(ACCESS_ACL), get(DEFAULT_ACL));
        format!("{name}: {:o} {}:{} {len} bytes [{access}] [{default}]", is.mode(), is.uid(), is.gid())
    })
}

#[derive(Debug)]
struct Caller {
    user: u32,
    groups: &'static [u32],
    capabilities: CapabilitySet,
}

impl Caller {
    fn draw(rng: &mut SmallRng) -> Self {
        use CapabilitySet as Set;
        let some = [Set::DAC_OVERRIDE, Set::DAC_READ_SEARCH, Set::FOWNER, Set::CHOWN, Set::FSETID];
        Self {
            user: if rng.random_ratio(1, 6) { 0 } else { USER },
            groups: if rng.random() { &[TEAM] } else { &[] },
            capabilities: some.into_iter().filter(|_| rng.random_ratio(1, 8)).collect(),
        }
    }

    fn make(&self, call: Call, top: &Path) -> Result<()> {
        let on_new_thread = |_| {
            set_keep_capabilities(true).unwrap();
            become_user(self.user, self.groups);
            let (effective, permitted) = (self.capabilities, self.capabilities);
            set_capabilities(
                None,
                CapabilitySets { effective, permitted, inheritable: CapabilitySet::empty() },
            )
            .unwrap();
            call(top)
        };
        in_parallel(1, on_new_thread)[0]
    }
}

/// Makes the call with this name under `top`, as a user who has no capabilities and is in no team.
pub fn call_as_user(what: &str, top: &Path) -> Result<()> {
    let (_, call) = CALLS.iter().find(|(name, _)| *name == what).unwrap();
    Caller { user: USER, groups: &[], capabilities: CapabilitySet::empty() }.make(*call, top)
}

/// An overlay differs from a plain file system, so the model is an overlay too.
#[test]
fn an_overlay_on_the_volume_allows_and_refuses_what_a_local_one_would() {
    let farm = crate::common::Farm::new(1);
    farm.shell(
        "mkdir ../local; mount -t tmpfs none ../local; mkdir -p {0,../local}/lower ../local/{real,model}/{upper,work} ../{real,model}",
    );
    let [volume, local, real, model] = ["mnt/0", "local", "real", "model"].map(|it| farm.dir().join(it));
    if set(&local, "user.old", b"1").and(set(&local, ACCESS_ACL, &acl([7; 6]))).is_err() {
        farm.shell("umount ../local");
        return allmend_env::skipped("tmpfs has no ACLs or extended attributes to compare with");
    }
    let cases = 0..tries(400, 20_000);
    for (case, base) in cases.clone().flat_map(|case| [(case, &volume), (case, &local)]) {
        let top = base.join(format!("lower/{case}"));
        plant(&top, case as u64, || {});
        // The kernel learns the mode that an ACL has brought only when it is asked, and an overlay does not ask.
        describe(&top);
    }
    farm.shell(
        "lay() { mount -t overlay none ../$2 -o lowerdir=$1/lower,upperdir=../local/$2/upper,workdir=../local/$2/work,index=off,metacopy=off; }
        lay 0 real; lay ../local model",
    );
    let differences = Vec::from_iter(cases.filter_map(|case| {
        let ((what, call), caller) =
            (CALLS[case % CALLS.len()], Caller::draw(&mut SmallRng::seed_from_u64(!(case as u64))));
        let [due, got] = [&model, &real]
            .map(|base| base.join(case.to_string()))
            .map(|top| (caller.make(call, &top), describe(&top)));
        (due.0.is_ok() != got.0.is_ok() || due.1 != got.1)
            .then(|| format!("{case}, {what} for {caller:?}: {got:?} instead of {due:?}"))
    }));
    farm.shell("umount ../{real,model,local}");
    assert!(differences.is_empty(), "{differences:#?}");
    farm.finish();
}

#[test]
fn every_caller_is_allowed_and_refused_what_a_local_file_system_would() {
    let local = tempfile::tempdir().unwrap();
    set_mode(local.path(), 0o755);
    if set(local.path(), "user.old", b"1").and(set(local.path(), ACCESS_ACL, &acl([7; 6]))).is_err() {
        return allmend_env::skipped(
            "the temporary directory has no ACLs or extended attributes to compare with",
        );
    }
    judge_on(&[Kind::Ordinary, Kind::OldestKernel], 2, |rig| {
        for case in 0..tries(400, 20_000) {
            let rng = &mut SmallRng::seed_from_u64(case as u64);
            let ((what, call), caller, seed) = (CALLS[case % CALLS.len()], Caller::draw(rng), rng.random());
            let [made, used] = [0, rng.random_range(0..2)].map(|node| rig.path(node, case.to_string()));
            let model = local.path().join("model");
            plant(&model, seed, || {});
            plant(&made, seed, || drop(describe(&used)));
            if rng.random() {
                // What root has just been told must not serve the caller.
                describe(&used);
            }
            let before = describe(&model);
            let (due, got) = (caller.make(call, &model), caller.make(call, &used));
            let (due_state, state) = (describe(&model), describe(&made));
            rig.check(due.is_ok() == got.is_ok() && due_state == state, || {
                let changes: Vec<_> = state.iter().zip(&due_state).filter(|(is, due)| is != due).collect();
                format!(
                    "{what}: {got:?} instead of {due:?}, {changes:?}, for {caller:?} on {:?}",
                    &before[..4]
                )
            });
            fs::remove_dir_all(model).unwrap();
        }
    });
}
