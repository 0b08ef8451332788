//! What only the kernel can check, since it sends no request for the call itself.

use std::fs::File;
use std::os::fd::AsRawFd;

use allmend_torture::calls::{has_io_uring, rename_by_io_uring};
use rustix::fs::{self as sys, Access, CWD, FileType, OFlags, XattrFlags, inotify};
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_keep_capabilities};

use super::rig::{as_user, become_user};
use super::rights::{OPEN_ACL, USER, make};
use crate::common::{Farm, in_parallel, wait_until};

#[test]
fn a_stranger_cannot_open_a_private_fifo() {
    let farm = Farm::new(1);
    let path = farm.path(0, "fifo");
    sys::mknodat(CWD, &path, FileType::Fifo, 0o600.into(), 0).unwrap();
    let refusal = as_user(USER, &[], || sys::open(&path, OFlags::RDWR | OFlags::NONBLOCK, 0.into()).err());
    farm.finish();
    assert_eq!(refusal, Some(Errno::ACCESS));
}

#[test]
fn a_stranger_cannot_connect_to_a_private_socket() {
    use std::os::unix::net::{UnixListener, UnixStream};
    let farm = Farm::new(1);
    let path = farm.path(0, "socket");
    let listener = UnixListener::bind(&path).unwrap();
    super::rig::set_mode(&path, 0o600);
    let connect = || UnixStream::connect(&path).err().map(|error| error.kind());
    assert_eq!([connect(), as_user(USER, &[], connect)], [None, Some(std::io::ErrorKind::PermissionDenied)]);
    drop(listener);
    farm.finish();
}

#[test]
fn the_dots_and_inotify_need_permission_as_names_do() {
    let farm = Farm::new(1);
    farm.shell("mkdir -m 700 0/private; touch 0/private/file");
    let outcomes = as_user(USER, &[], || {
        let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
        let watch =
            |name| inotify::add_watch(&watcher, farm.path(0, name), inotify::WatchFlags::CREATE).err();
        let stat = |name| sys::stat(farm.path(0, name)).err();
        [stat("private/."), stat("private/.."), watch("private"), stat("private/file"), watch("private/file")]
    });
    assert_eq!(outcomes, [Some(Errno::ACCESS); 5]);
    farm.finish();
}

#[test]
fn access_counts_no_capability_of_a_user_who_is_not_root() {
    let farm = Farm::new(1);
    make(&farm.path(0, "file"), 0, 0, 0o600);
    let ask = |index: usize| {
        set_keep_capabilities(true).unwrap();
        become_user(USER, &[]);
        let [none, held] = [CapabilitySet::empty(), CapabilitySet::DAC_OVERRIDE];
        let sets = CapabilitySets { effective: [none, held][index], permitted: held, inheritable: none };
        set_capabilities(None, sets).unwrap();
        sys::access(farm.path(0, "file"), Access::READ_OK)
    };
    let answers = in_parallel(2, ask);
    assert_eq!(answers, [Err(Errno::ACCESS); 2]);
    farm.finish();
}

#[test]
fn a_new_owner_sets_an_acl_through_an_old_descriptor() {
    let farm = Farm::new(2);
    make(&farm.path(0, "file"), 0, 0, 0o600);
    let file = File::open(farm.path(1, "file")).unwrap();
    std::os::unix::fs::chown(farm.path(0, "file"), Some(USER), None).unwrap();
    let set =
        || sys::fsetxattr(&file, "system.posix_acl_access", OPEN_ACL.as_flattened(), XattrFlags::empty());
    assert_eq!(as_user(USER, &[], set), Ok(()));
    drop(file);
    farm.finish();
}

/// What `script` prints on node 0. It has a mount namespace of its own, and `user` runs a command as `USER`.
fn play(script: &str) -> String {
    let farm = Farm::new(1);
    let user = format!("user() {{ setpriv --reuid {USER} --regid {USER} --clear-groups \"$@\"; }}");
    std::fs::write(farm.dir().join("script"), format!("set -e; {user}; cd 0; {script}")).unwrap();
    let said = farm.shell(&format!("unshare --mount bash {}/script", farm.dir().display()));
    farm.finish();
    said
}

#[test]
fn a_fifo_can_be_used_at_just_the_end_that_its_mode_allows() {
    let said = play(
        "mkfifo -m 622 in; mkfifo -m 644 out; mkfifo -m 600 private; exec 3<> in 4<> out 5<> private
         echo written | user dd of=in status=none; read -t 30 line <&3; echo $line
         echo read >&4; user timeout 30 head -1 out
         echo secret >&5; user timeout 30 head -1 /proc/self/fd/6 5>&- 6> private 2> /dev/null || echo refused",
    );
    assert_eq!(said, "written\nread\nrefused\n");
}

#[test]
fn a_program_that_may_only_be_run_hides_its_memory() {
    let said = play("install -m 711 /usr/bin/stat program; user env ./program -Lc %u /proc/self/mem");
    assert_eq!(said, "0\n");
}

#[test]
fn an_acl_holds_beneath_an_overlay_of_roots() {
    let said = play(&format!(
        "mkdir lower empty merged; echo secret > lower/file; setfacl -m u:{USER}:- lower/file
         if mount -t overlay -o lowerdir=lower:empty none merged; then user cat merged/file 2> /dev/null || true; fi"
    ));
    assert_eq!(said, "");
}

#[test]
fn an_open_that_is_refused_breaks_no_lease() {
    let said = play(&format!(
        "touch file; perl -e '$SIG{{IO}} = \"IGNORE\"; open F, \"file\"; fcntl F, {set}, {read} or die;
             system qw(setpriv --reuid {USER} dd of=file oflag=nonblock count=0); print 0 + fcntl F, {get}, 0' 2> /dev/null",
        set = libc::F_SETLEASE,
        get = libc::F_GETLEASE,
        read = libc::F_RDLCK,
    ));
    assert_eq!(said, libc::F_RDLCK.to_string());
}

/// The kernel has checked the right to search before the `chmod`. It would take a refusal for the end of the name.
#[test]
fn a_walk_that_a_chmod_overtakes_detaches_no_mount_and_learns_no_other_name() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/dir/other");
    let walk_beside_chmod = |name: &str| {
        farm.shell("chmod 755 0/dir");
        let dir = File::open(farm.path(1, "dir")).unwrap();
        farm.node(1).set_failpoints("fuse.lookup.begin hold");
        std::thread::scope(|scope| {
            let open = || sys::openat(&dir, name, OFlags::PATH, 0.into()).map(drop);
            let walk = scope.spawn(move || as_user(USER, &[], open));
            farm.node(1).wait_for_failpoint("fuse.lookup.begin");
            sys::fchmod(File::open(farm.path(0, "dir")).unwrap(), 0o700.into()).unwrap();
            farm.node(1).set_failpoints("");
            walk.join().unwrap()
        })
    };
    // A file that has just been made is looked up at each use.
    farm.shell("echo mounted > source; touch 0/dir/file; mount --bind source 1/dir/file; touch 0/dir/file");
    let outcome = walk_beside_chmod("file");
    assert_eq!(farm.shell("cat 1/dir/file"), "mounted\n");
    assert_eq!([outcome, walk_beside_chmod("other")], [Ok(()), Err(Errno::ACCESS)]);
    let later = as_user(USER, &[], || sys::stat(farm.path(1, "dir/file")).err());
    assert_eq!(later, Some(Errno::ACCESS));
    farm.shell("umount 1/dir/file");
    farm.finish();
}

/// `/proc` goes on showing the capability for the ring's worker.
#[test]
fn a_call_through_io_uring_has_no_capability_that_its_thread_has_dropped() {
    if !has_io_uring() {
        return allmend_env::skipped("io_uring is turned off");
    }
    let farm = Farm::new(1);
    farm.shell("mkdir 0/roots; touch 0/roots/a");
    let outcomes = in_parallel(1, |_| {
        set_keep_capabilities(true).unwrap();
        become_user(USER, &[]);
        [(CapabilitySet::DAC_OVERRIDE, "roots/a", "roots/b"), (CapabilitySet::empty(), "roots/b", "roots/c")]
            .map(|(held, from, to)| {
                let sets =
                    CapabilitySets { effective: held, permitted: held, inheritable: CapabilitySet::empty() };
                set_capabilities(None, sets).unwrap();
                rename_by_io_uring(CWD, &farm.path(0, from), &farm.path(0, to))
            })
    });
    assert_eq!(outcomes, [[Ok(()), Err(Errno::ACCESS)]]);
    farm.finish();
}

#[test]
fn a_descriptor_shows_the_acl_that_another_node_has_just_set() {
    let farm = Farm::new(2);
    farm.shell("touch 0/file; mkdir 0/dir");
    for name in ["file", "dir"] {
        let open = File::open(farm.path(1, name)).unwrap();
        let length = || sys::fgetxattr(&open, "system.posix_acl_access", &mut [0; 200][..]);
        assert_eq!(length(), Err(Errno::NODATA));
        farm.shell(&format!("setfacl -m u:{USER}:r 0/{name}"));
        assert_eq!(length(), Ok(44));
    }
    farm.finish();
}

#[test]
fn the_counters_can_be_read_while_the_roots_lock_is_withheld() {
    let farm = Farm::new(2);
    farm.node(0).set_failpoints("fs.commit.before hold");
    std::thread::scope(|scope| {
        scope.spawn(|| super::rig::set_mode(&farm.path(0, ""), 0o755));
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let read = sys::getxattr(farm.path(1, ""), "user.allmend.stats", &mut vec![0; 64 << 10][..]);
        farm.node(0).set_failpoints("");
        assert!(read.is_ok(), "{read:?}");
    });
    farm.finish();
}

/// The kernel reads the mode, and then asks for the ACL. The old mode without its ACL says what was never true.
#[test]
fn a_check_that_overlaps_the_removal_of_an_acl_goes_by_one_state_or_the_other() {
    check_beside_the_removal_of_an_acl("touch", |_| {});
}

#[test]
fn so_does_a_check_that_stalls_long_after_its_node_has_heard_of_the_removal() {
    check_beside_the_removal_of_an_acl("touch", |file| {
        sys::fstat(file).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(300));
    });
}

/// No time shows that a check which has read the old mode has ended. It must not find the answer kept.
#[test]
fn the_kernel_never_keeps_that_a_directory_has_lost_its_acl() {
    let farm = Farm::new(2);
    farm.shell("cd 0; mkdir -m 750 lost plain; setfacl -m u:7001:rx lost; stat ../1/lost ../1/plain");
    let [lost, plain] = ["lost", "plain"].map(|name| File::open(farm.path(1, name)).unwrap());
    farm.shell("cd 0; setfacl --set u::rwx,g::x,o::x lost; chmod 711 plain; stat ../1/lost ../1/plain");
    let asks_for_acl = |dir: &File| {
        let before = farm.node(1).counter("/fuse/calls/getxattr");
        as_user(USER, &[], || sys::openat(dir, ".", OFlags::PATH, 0.into()).unwrap());
        farm.node(1).counter("/fuse/calls/getxattr") - before
    };
    let before = farm.node(1).counter("/fuse/calls/getxattr");
    let for_counters = farm.node(1).counter("/fuse/calls/getxattr") - before;
    std::thread::sleep(std::time::Duration::from_millis(1200));
    wait_until("the kernel to keep the other's", || asks_for_acl(&plain) == for_counters);
    for _ in 0..100 {
        assert!(asks_for_acl(&lost) > for_counters);
    }
    drop((lost, plain));
    farm.finish();
}

#[test]
fn and_a_check_of_a_directory_that_stalls_for_over_a_second() {
    check_beside_the_removal_of_an_acl("mkdir", |dir| {
        sys::fstat(dir).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1200));
    });
}

/// `meanwhile` runs after the removal, when the check has read the mode and has yet to hear of the ACL.
fn check_beside_the_removal_of_an_acl(make: &str, meanwhile: fn(&std::os::fd::OwnedFd)) {
    let cases = [
        (format!("u:{USER}:r,o::-"), "setfacl --set u::rw,g::r,o::r", Ok(())),
        ("u:7001:r,g::-,o::-".into(), "setfacl --set u::rw,g::-,o::-", Err(Errno::ACCESS)),
    ];
    for (acl, removal, expected) in cases {
        let farm = Farm::new(2);
        farm.shell(&format!("chmod 700 0/.; {make} 0/file; chgrp 7100 0/file; setfacl -m {acl} 0/file"));
        let place = sys::open(farm.path(1, "file"), OFlags::PATH, 0.into()).unwrap();
        farm.node(1).set_failpoints("fuse.acl.begin hold");
        let answer = std::thread::scope(|scope| {
            let path = format!("/proc/self/fd/{}", place.as_raw_fd());
            let check = scope.spawn(move || as_user(USER, &[7100], || sys::access(&path, Access::READ_OK)));
            farm.node(1).wait_for_failpoint("fuse.acl.begin");
            farm.shell(&format!("{removal} 0/file"));
            meanwhile(&place);
            farm.node(1).set_failpoints("");
            check.join().unwrap()
        });
        assert_eq!(answer, expected, "{acl}");
        drop(place);
        farm.finish();
    }
}

/// Root opens `tmp/file` on node 1, which is `USER`'s. Where `fs.protected_regular` is off, all that shows is that the
/// kernel has been made to judge the file by its true owner.
fn expect_judged(farm: &Farm, outcome: std::io::Result<File>) {
    let is_protected = std::fs::read_to_string("/proc/sys/fs/protected_regular").unwrap().trim() != "0";
    assert_eq!(outcome.err().map(|error| error.raw_os_error()), is_protected.then_some(Some(libc::EACCES)));
    assert_eq!(std::fs::read(farm.path(0, "tmp/file")).unwrap().is_empty(), !is_protected);
    assert_eq!(farm.node(1).counter("/fuse/callers_sent_back"), 1);
}

#[test]
fn a_file_that_is_planted_under_a_create_is_judged_as_a_strangers() {
    let farm = Farm::new(2);
    farm.shell("mkdir -m 1777 0/tmp");
    farm.node(1).set_failpoints("fuse.create.begin hold");
    let outcome = std::thread::scope(|scope| {
        let create = scope.spawn(|| File::create(farm.path(1, "tmp/file")));
        farm.node(1).wait_for_failpoint("fuse.create.begin");
        make(&farm.path(0, "tmp/file"), USER, USER, 0o666);
        farm.node(1).set_failpoints("");
        create.join().unwrap()
    });
    expect_judged(&farm, outcome);
    farm.finish();
}

#[test]
fn so_is_one_whose_attributes_are_withheld_from_the_lookup() {
    let farm = Farm::new(2);
    farm.shell("mkdir -m 1777 0/tmp");
    make(&farm.path(0, "tmp/file"), USER, USER, 0o600);
    farm.shell("ls 1/ 1/tmp/; sync 0/tmp");
    let dir = File::open(farm.path(1, "tmp")).unwrap();
    let inodes = || farm.node(1).counter("/fuse/inodes");
    let before = inodes();
    farm.node(0).set_failpoints("fs.commit.before hold");
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| super::rig::set_mode(&farm.path(0, "tmp/file"), 0o666));
        farm.node(0).wait_for_failpoint("fs.commit.before");
        let how = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC;
        let dir = &dir;
        let create = scope.spawn(move || sys::openat(dir, "file", how, 0o600.into()));
        crate::common::wait_until("the lookup to give up", || inodes() > before);
        farm.node(0).set_failpoints("");
        create.join().unwrap().map(File::from).map_err(Into::into)
    });
    expect_judged(&farm, outcome);
    drop(dir);
    farm.finish();
}

/// The kernel applies `fs.protected_symlinks`, `_regular` and `_fifos` only where they are on, as they are under systemd.
#[test]
fn what_a_stranger_has_planted_in_a_sticky_directory_is_treated_as_on_a_local_file_system() {
    let (farm, local) = (Farm::new(2), tempfile::tempdir().unwrap());
    let plant_and_open = |there: &std::path::Path, here: &std::path::Path| {
        super::rig::set_mode(there, 0o1777);
        make(&there.join("roots"), 0, 0, 0o600);
        as_user(USER, &[], || {
            std::os::unix::fs::symlink("roots", there.join("link")).unwrap();
            File::create(there.join("file")).unwrap();
            sys::mknodat(CWD, there.join("fifo"), FileType::Fifo, 0o666.into(), 0).unwrap();
        });
        ["link", "file", "fifo"]
            .map(|name| sys::open(here.join(name), OFlags::RDWR | OFlags::CREATE, 0.into()).err())
    };
    assert_eq!(
        plant_and_open(&farm.path(0, ""), &farm.path(1, "")),
        plant_and_open(local.path(), local.path())
    );
    farm.finish();
}
