//! Linux's additions to POSIX: files without a name, times of birth, zeroing a range, and file handles.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use crate::common::{Farm, Setup, contents, in_parallel, wait_until};
use rustix::fs::{AtFlags, CWD, FallocateFlags, OFlags};
use rustix::io::Errno;

/// Whether the kernel is at least this version of Linux.
fn has_linux(version: [u32; 2]) -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(['.', '-']).take(2).map(|number| number.parse::<u32>().unwrap()).ge(version)
}

fn unnamed(dir: &Path, bytes: &[u8]) -> File {
    let mut file = File::from(rustix::fs::open(dir, OFlags::TMPFILE | OFlags::RDWR, 0o640.into()).unwrap());
    file.write_all(bytes).unwrap();
    file
}

fn link(file: &File, path: &Path) -> Result<(), Errno> {
    rustix::fs::linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, path, AtFlags::SYMLINK_FOLLOW)
}

#[test]
fn a_file_without_a_name_can_be_given_one_and_is_otherwise_freed() {
    if !has_linux([6, 1]) {
        return allmend_env::skipped("`O_TMPFILE` takes Linux 6.1");
    }
    let farm = Farm::new(3);
    let bytes = contents(1, 100_000);
    // With several nodes at it the directory gets an owner, and most links go through that.
    in_parallel(3, |node| {
        for round in 0..100 {
            let (file, name) = (unnamed(&farm.path(node, ""), &bytes), format!("{node}.{round}"));
            assert_eq!(file.metadata().unwrap().nlink(), 0);
            link(&file, &farm.path(node, &name)).unwrap();
            assert_eq!(file.metadata().unwrap().nlink(), 1);
            assert_eq!(fs::read(farm.path((node + 1) % 3, &name)).unwrap(), bytes);
            if round > 0 {
                fs::remove_file(farm.path((node + 2) % 3, &name)).unwrap();
                assert_eq!(link(&file, &farm.path(node, &name)), Err(Errno::NOENT));
            }
        }
    });
    drop(unnamed(&farm.path(0, ""), &bytes));
    let lost = unnamed(&farm.path(2, ""), &bytes);
    lost.sync_all().unwrap();
    farm.node(2).kill();
    drop(lost);
    wait_until("only the root and the named files to be left", || {
        let usage = rustix::fs::statvfs(farm.path(0, "")).unwrap();
        usage.f_files - usage.f_ffree == 4
    });
    assert_eq!(fs::read(farm.path(0, "2.0")).unwrap(), bytes);
    farm.finish();
}

#[test]
fn a_files_time_of_birth_is_the_same_on_every_node_and_outlasts_its_changes() {
    if !has_linux([6, 6]) {
        return allmend_env::skipped("times of birth take Linux 6.6");
    }
    let farm = Farm::with(2, Setup { mount_options: vec!["--birth-times"], ..Setup::default() });
    let before = SystemTime::now();
    File::create(farm.path(0, "frame")).unwrap();
    let born = fs::metadata(farm.path(0, "frame")).unwrap().created().unwrap();
    assert!((before..SystemTime::now()).contains(&born));
    farm.shell("echo pixels >0/frame; touch -d 2001-01-01 0/frame; mknod 0/device b 300 70000");
    assert_eq!(fs::metadata(farm.path(1, "frame")).unwrap().created().unwrap(), born);
    // `find` does not ask for the time of birth, and so is answered the usual way.
    farm.shell(
        "diff <(stat -c '%n %i %a %h %s %b %u %X %Y %Z' 1/*) <(find 1/* -printf '%p %i %m %n %s %b %U %As %Ts %Cs\\n')
        [ $(stat -c '%w %Hr:%Lr' 1/device | cut -d' ' -f4) = 300:70000 ]",
    );
    farm.finish();
}

#[test]
fn zeroing_a_range_is_refused_and_changes_nothing_and_the_other_modes_go_on() {
    let farm = Farm::new(2);
    let mut expected = contents(1, 100_000);
    fs::write(farm.path(0, "cache"), &expected).unwrap();
    let file = File::options().write(true).open(farm.path(0, "cache")).unwrap();
    for flags in [FallocateFlags::KEEP_SIZE, FallocateFlags::empty()] {
        let outcome = rustix::fs::fallocate(&file, FallocateFlags::ZERO_RANGE | flags, 10, 200_000);
        assert_eq!(outcome, Err(rustix::io::Errno::OPNOTSUPP));
    }
    assert!((0..2).all(|node| fs::read(farm.path(node, "cache")).unwrap() == expected));
    farm.shell("fallocate -p -o 10 -l 200000 0/cache; fallocate -o 10 -l 200000 0/cache");
    expected.truncate(10);
    expected.resize(200_010, 0);
    assert!((0..2).all(|node| fs::read(farm.path(node, "cache")).unwrap() == expected));
    assert!(file.metadata().unwrap().blocks() * 512 >= 200_000);
    drop(file);
    farm.finish();
}

/// The inode number of what the handle of `file` opens on `mount`.
#[allow(unsafe_code, reason = "file handles have no safe wrappers")]
fn open_by_handle(file: &File, mount: &Path) -> Result<u64, Option<i32>> {
    // A `file_handle`, which begins with the room that it has.
    let (mut handle, mut mount_id, mount) = ([128u32; 34], 0i32, File::open(mount).unwrap());
    let (fd, handle) = (file.as_raw_fd(), handle.as_mut_ptr());
    // SAFETY: the kernel stores at most 128 bytes behind the handle's header, and one `int`.
    let named = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            fd,
            c"".as_ptr(),
            handle,
            &raw mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    };
    assert_eq!(named, 0);
    // SAFETY: the kernel only reads the handle.
    match unsafe { libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), handle, libc::O_RDONLY) } {
        -1 => Err(std::io::Error::last_os_error().raw_os_error()),
        // SAFETY: the call has just made that descriptor.
        fd => Ok(unsafe { File::from_raw_fd(fd as i32) }.metadata().unwrap().ino()),
    }
}

#[test]
fn a_file_handle_from_another_mount_never_opens_another_file() {
    let farm = Farm::new(2);
    let file = File::create_new(farm.path(0, "file")).unwrap();
    let others =
        Vec::from_iter((0..20).map(|name| File::create_new(farm.path(1, name.to_string())).unwrap()));
    let own = Ok(file.metadata().unwrap().ino());
    assert_eq!(open_by_handle(&file, &farm.path(0, "")), own);
    let opened = open_by_handle(&file, &farm.path(1, ""));
    assert!(opened == own || opened == Err(Some(libc::ESTALE)), "{opened:?} instead of {own:?}");
    drop((file, others));
    farm.finish();
}

#[test]
fn a_file_handle_opens_its_file_on_another_mount() {
    let farm = Farm::new(2);
    let file = File::create_new(farm.path(0, "file")).unwrap();
    let (own, opened) = (file.metadata().unwrap().ino(), open_by_handle(&file, &farm.path(1, "")));
    drop(file);
    farm.finish();
    assert_eq!(opened, Ok(own), "the handle is stale");
}
