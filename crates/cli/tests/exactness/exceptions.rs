//! What the kernel decides without asking, and so differently from a local file system. `docs/semantics.md` lists
//! these, and each test here fails if its exception grows or goes.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::fs::{self as sys, Access, CWD, FileType, OFlags, XattrFlags, inotify};
use rustix::io::{Errno, ReadWriteFlags};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities, set_keep_capabilities};

use crate::common::{Farm, Mapping, in_parallel, wait_until};
use crate::rig::{PAGE, as_user, become_user, read_write};
use crate::rights::{OPEN_ACL, USER, make};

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
fn the_dots_and_inotify_need_no_permission_but_names_do() {
    let farm = Farm::new(1);
    farm.shell("mkdir -m 700 0/private; touch 0/private/file");
    let outcomes = as_user(USER, &[], || {
        let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
        let watch =
            |name| inotify::add_watch(&watcher, farm.path(0, name), inotify::WatchFlags::CREATE).err();
        let stat = |name| sys::stat(farm.path(0, name)).err();
        [stat("private/."), stat("private/.."), watch("private"), stat("private/file"), watch("private/file")]
    });
    assert_eq!(outcomes, [None, None, None, Some(Errno::ACCESS), Some(Errno::ACCESS)]);
    farm.finish();
}

#[test]
fn access_counts_a_capability_that_open_would() {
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
    assert_eq!(in_parallel(2, ask), [Err(Errno::ACCESS), Ok(())]);
    farm.finish();
}

#[test]
fn a_new_owner_sets_an_acl_through_an_old_descriptor_only_after_an_fstat() {
    let farm = Farm::new(2);
    make(&farm.path(0, "file"), 0, 0, 0o600);
    let file = File::open(farm.path(1, "file")).unwrap();
    std::os::unix::fs::chown(farm.path(0, "file"), Some(USER), None).unwrap();
    let set =
        || sys::fsetxattr(&file, "system.posix_acl_access", OPEN_ACL.as_flattened(), XattrFlags::empty());
    assert_eq!(as_user(USER, &[], set), Err(Errno::PERM));
    file.metadata().unwrap();
    assert_eq!(as_user(USER, &[], set), Ok(()));
    drop(file);
    farm.finish();
}

#[test]
fn on_a_dead_mount_sendfile_finds_the_old_end_where_read_fails() {
    let farm = Farm::new(2);
    let file = File::create_new(farm.path(0, "file")).and_then(|_| File::open(farm.path(0, "file"))).unwrap();
    farm.node(0).kill();
    fs::write(farm.path(1, "file"), "pixels").unwrap();
    let (_outlet, inlet) = std::io::pipe().unwrap();
    assert_eq!(sys::sendfile(&inlet, &file, Some(&mut 0), 6), Ok(0));
    assert_eq!(rustix::io::read(&file, &mut [0; 6]), Err(Errno::NOTCONN));
    farm.finish();
}

/// A descriptor stands in for a call that has just looked its source up.
#[test]
fn a_link_may_miss_a_file_whose_name_was_replaced_as_it_got_another() {
    let farm = Farm::new(2);
    farm.shell("touch 0/old 0/new");
    let old = File::open(farm.path(1, "old")).unwrap();
    let replace = || fs::rename(farm.path(1, "new"), farm.path(1, "old"));
    farm.node(1).while_held("fuse.rename.begin", replace, || _ = farm.shell("ln 0/old 0/kept")).unwrap();
    let link = || sys::linkat(&old, "", CWD, farm.path(1, "again"), sys::AtFlags::EMPTY_PATH);
    assert_eq!(link(), Err(Errno::NOENT));
    wait_until("an fstat to set the count right", || old.metadata().is_ok() && link().is_ok());
    drop(old);
    farm.finish();
}

#[test]
fn a_directory_that_another_node_has_moved_keeps_its_old_place_for_dots_and_loops() {
    let farm = Farm::new(2);
    farm.shell("mkdir -p 0/outer/inner");
    let inner = File::open(farm.path(1, "outer/inner")).unwrap();
    farm.shell("mv 0/outer/inner 0/free");
    let outer = sys::stat(farm.path(1, "outer")).unwrap();
    assert_eq!(sys::statat(&inner, "..", sys::AtFlags::empty()).unwrap().st_ino, outer.st_ino);
    assert_eq!(sys::renameat(CWD, farm.path(1, "outer"), &inner, "below"), Err(Errno::INVAL));
    fs::rename(farm.path(1, "outer"), farm.path(1, "free/below")).unwrap();
    drop(inner);
    farm.finish();
}

#[test]
fn an_rmdir_says_busy_only_if_its_second_try_meets_another_parent_and_is_displaced_there() {
    let farm = Farm::new(2);
    // Nothing is trusted in directories that not everybody may search.
    farm.shell("cd 0; chmod 700 .; mkdir -m 700 top next; mkdir top/dir next/dir");
    let (node, dir) = (farm.node(1), farm.path(1, "top/dir"));
    let outcome = std::thread::scope(|scope| {
        node.set_failpoints("fuse.remove.begin hold");
        let rmdir = scope.spawn(|| sys::rmdir(&dir));
        node.wait_for_failpoint("fuse.remove.begin");
        farm.shell("cd 0; mv top/dir first; mkdir top/dir; mv top old; mv next top");
        node.set_failpoints("fuse.lookup.begin hold");
        node.wait_for_failpoint("fuse.lookup.begin");
        node.set_failpoints("fuse.remove.begin hold");
        wait_until("the second try", || node.counter("/fuse/calls/rmdir") == 2);
        farm.shell("cd 0; mv top/dir second; mkdir top/dir");
        node.set_failpoints("");
        rmdir.join().unwrap()
    });
    assert_eq!([outcome, sys::rmdir(&dir)], [Err(Errno::BUSY), Ok(())]);
    farm.finish();
}

#[test]
fn an_append_by_flag_goes_to_the_end_that_the_kernel_knew_and_one_by_descriptor_to_the_true_end() {
    let farm = Farm::new(2);
    for (name, flags, expected) in
        [("flag", OFlags::empty(), "hereelsewhere"), ("descriptor", OFlags::APPEND, "fromelsewherehere")]
    {
        let file =
            sys::open(farm.path(1, name), OFlags::CREATE | OFlags::WRONLY | flags, 0o600.into()).unwrap();
        let append = || rustix::io::pwritev2(&file, &[IoSlice::new(b"here")], 0, ReadWriteFlags::APPEND);
        let rival = || _ = farm.shell(&format!("printf fromelsewhere >>0/{name}"));
        assert_eq!(farm.node(1).while_held("fuse.write.begin", append, rival), Ok(4));
        assert_eq!(fs::read_to_string(farm.path(0, name)).unwrap(), expected);
    }
    farm.finish();
}

#[test]
fn inotify_and_locks_on_directories_stay_on_one_node() {
    let farm = Farm::new(2);
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, farm.path(0, ""), inotify::WatchFlags::CREATE).unwrap();
    let heard = |make| (farm.shell(make), rustix::io::read(&watcher, &mut [0; 256]).is_ok()).1;
    assert_eq!([heard("touch 1/there"), heard("touch 0/here")], [false, true]);
    let roots = [0, 1, 0].map(|node| File::open(farm.path(node, "")).unwrap());
    assert_eq!(roots.each_ref().map(|root| root.try_lock().is_ok()), [true, true, false]);
    drop((watcher, roots));
    farm.finish();
}

/// A process that may not read its program is not dumpable, and then may not read its own memory through `/proc` either.
#[test]
fn a_program_that_may_only_be_run_leaves_its_process_open_to_its_user() {
    let farm = Farm::new(1);
    let is_open = |program: std::path::PathBuf| {
        fs::copy("/bin/cat", &program).unwrap();
        crate::rig::set_mode(&program, 0o711);
        let mut command = Command::new(program);
        command.arg0("cat").arg("/proc/self/environ").uid(USER).gid(USER).output().unwrap().status.success()
    };
    assert_eq!([is_open(farm.dir().join("cat")), is_open(farm.path(0, "cat"))], [false, true]);
    farm.finish();
}

#[test]
fn a_descriptor_that_only_holds_a_path_does_not_keep_its_file() {
    let farm = Farm::new(2);
    farm.shell("touch 0/path 0/open");
    let [path, open] = [("path", OFlags::PATH), ("open", OFlags::RDONLY)]
        .map(|(name, flags)| sys::open(farm.path(1, name), flags, 0.into()).unwrap());
    farm.shell("rm 0/open 0/path");
    wait_until("the file to be freed", || sys::fstat(&path).err() == Some(Errno::STALE));
    assert_eq!(sys::fstat(&open).unwrap().st_nlink, 0);
    drop((path, open));
    farm.finish();
}

#[test]
fn a_running_program_is_kept_from_writers_on_its_own_node_only() {
    let farm = Farm::new(2);
    farm.shell("cp /bin/cat 0/cat");
    let mut cat = Command::new(farm.path(0, "cat")).stdin(Stdio::piped()).spawn().unwrap();
    let open = |node| sys::open(farm.path(node, "cat"), OFlags::WRONLY, 0.into()).err();
    assert_eq!([open(0), open(1)], [Some(Errno::TXTBSY), None]);
    assert!(cat.wait().unwrap().success());
    farm.finish();
}

#[test]
fn a_direct_read_into_a_mapping_is_lost_if_another_node_takes_the_mapped_file_meanwhile() {
    let farm = Farm::new(2);
    fs::write(farm.path(0, "source"), [7; PAGE]).unwrap();
    let source = read_write(&farm.path(0, "source"));
    for (name, expected) in [("quiet", 7), ("taken", 1)] {
        fs::write(farm.path(0, name), [1; PAGE]).unwrap();
        let mapping = Mapping::new(&read_write(&farm.path(0, name)), PAGE, true);
        mapping.set(0, 1);
        let take = || _ = fs::read(farm.path(1, "taken"));
        assert_eq!(
            farm.node(0).while_held("fuse.read.begin", || mapping.read_from(&source), take),
            PAGE as isize
        );
        assert_eq!(mapping.get(1), expected, "{name}");
    }
    drop(source);
    farm.finish();
}
