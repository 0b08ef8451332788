//! What the kernel decides without asking, and so differently from a local file system. `docs/semantics.md` lists
//! these. Each is a bug, so what a local file system would answer is asked for, and is expected to fail.

use std::fs::File;
use std::io::Write;

use allmend_env::known_bug;
use rustix::fs::{self as sys, Access, CWD, FileType, OFlags, XattrFlags, inotify};
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_keep_capabilities};

use crate::common::{Farm, in_parallel};
use crate::rig::{as_user, become_user};
use crate::rights::{OPEN_ACL, USER, make};

#[test]
fn a_stranger_cannot_open_a_private_fifo() {
    let farm = Farm::new(1);
    let path = farm.path(0, "fifo");
    sys::mknodat(CWD, &path, FileType::Fifo, 0o600.into(), 0).unwrap();
    let refusal = as_user(USER, &[], || sys::open(&path, OFlags::RDWR | OFlags::NONBLOCK, 0.into()).err());
    farm.finish();
    known_bug("bug-kernel-allows-without-asking", "it was opened", move || {
        assert_eq!(refusal, Some(Errno::ACCESS), "it was opened")
    });
}

#[test]
fn a_stranger_opens_a_private_fifo_but_no_byte_passes_either_way() {
    let farm = Farm::new(1);
    let path = farm.path(0, "fifo");
    sys::mknodat(CWD, &path, FileType::Fifo, 0o600.into(), 0).unwrap();
    let open = || File::from(sys::open(&path, OFlags::RDWR | OFlags::NONBLOCK, 0.into()).unwrap());
    let take = |fifo: &File| rustix::io::read(fifo, &mut [0; 16]);
    let (mut owners, mut strangers) = (open(), as_user(USER, &[], open));
    owners.write_all(b"secret").unwrap();
    assert_eq!(take(&strangers), Err(Errno::AGAIN));
    assert_eq!(take(&open()), Ok(6));
    strangers.write_all(b"forged").unwrap();
    assert_eq!([take(&owners), take(&open())], [Err(Errno::AGAIN); 2]);
    drop((owners, strangers));
    farm.finish();
}

#[test]
fn a_stranger_cannot_connect_to_a_private_socket() {
    use std::os::unix::net::{UnixListener, UnixStream};
    let farm = Farm::new(1);
    let path = farm.path(0, "socket");
    let listener = UnixListener::bind(&path).unwrap();
    crate::rig::set_mode(&path, 0o600);
    let connect = || UnixStream::connect(&path).err().map(|error| error.kind());
    assert_eq!([connect(), as_user(USER, &[], connect)], [None, Some(std::io::ErrorKind::ConnectionRefused)]);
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
    assert_eq!(outcomes[3..], [Some(Errno::ACCESS); 2]);
    farm.finish();
    known_bug("bug-kernel-allows-without-asking", "[None, None, None]", move || {
        assert_eq!(outcomes[..3], [Some(Errno::ACCESS); 3])
    });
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
    assert_eq!(answers[0], Err(Errno::ACCESS));
    farm.finish();
    known_bug("bug-kernel-allows-without-asking", "left: Ok(())", move || {
        assert_eq!(answers[1], Err(Errno::ACCESS))
    });
}

#[test]
fn a_new_owner_sets_an_acl_through_an_old_descriptor() {
    let farm = Farm::new(2);
    make(&farm.path(0, "file"), 0, 0, 0o600);
    let file = File::open(farm.path(1, "file")).unwrap();
    std::os::unix::fs::chown(farm.path(0, "file"), Some(USER), None).unwrap();
    let set =
        || sys::fsetxattr(&file, "system.posix_acl_access", OPEN_ACL.as_flattened(), XattrFlags::empty());
    let at_once = as_user(USER, &[], set);
    file.metadata().unwrap();
    assert_eq!(as_user(USER, &[], set), Ok(()));
    drop(file);
    farm.finish();
    known_bug("bug-new-owner-cannot-set-an-acl", "not permitted", move || assert_eq!(at_once, Ok(())));
}
