//! A file handle opens its file for as long as that has a name, on any node, and never opens another.

#![allow(unsafe_code, reason = "file handles have no safe wrappers")]

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::io::Errno;

use crate::common::{Farm, in_parallel, wait_until};
use crate::rejoining::rig::{Fault, Rig};

/// A `file_handle`, which begins with the room that it has.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Handle([u32; 5]);

impl Handle {
    fn of(path: impl AsRef<Path>) -> Self {
        let (mut words, mut mount) = ([12, 0, 0, 0, 0], 0);
        let path = CString::new(path.as_ref().as_os_str().as_bytes()).unwrap();
        // SAFETY: the kernel stores at most 12 bytes behind the handle's header, and one `int`.
        let outcome = unsafe {
            libc::syscall(
                libc::SYS_name_to_handle_at,
                libc::AT_FDCWD,
                path.as_ptr(),
                &raw mut words,
                &raw mut mount,
                0,
            )
        };
        assert_eq!(outcome, 0, "{path:?}: {}", io::Error::last_os_error());
        Self(words)
    }

    fn open_as(self, mount: &Path, flags: i32) -> Result<File, Errno> {
        self.open_beside(&File::open(mount).unwrap(), flags)
    }

    fn open_beside(self, mount: &File, flags: i32) -> Result<File, Errno> {
        // SAFETY: the kernel only reads the handle.
        match unsafe {
            libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), &self.0, flags | libc::O_CLOEXEC)
        } {
            -1 => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap()),
            // SAFETY: the call has just made that descriptor.
            fd => Ok(unsafe { File::from_raw_fd(fd as i32) }),
        }
    }

    fn open(self, farm: &Farm, node: usize) -> Result<File, Errno> {
        self.open_as(farm.node(node).root(), libc::O_RDONLY)
    }

    fn read(self, farm: &Farm, node: usize) -> Result<String, Errno> {
        let mut text = String::new();
        self.open(farm, node)?.read_to_string(&mut text).unwrap();
        Ok(text)
    }
}

/// A path that starts in the open directory `dir`.
fn within(dir: &File, path: &str) -> PathBuf {
    format!("/proc/self/fd/{}/{path}", dir.as_raw_fd()).into()
}

fn path_of(dir: &File) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd())).unwrap()
}

#[test]
fn a_handle_opens_its_file_on_every_node_after_renames_and_a_remount() {
    let farm = Farm::new(3);
    fs::create_dir_all(farm.path(0, "show/seq/shot")).unwrap();
    fs::write(farm.path(0, "show/seq/shot/frame"), "pixels").unwrap();
    symlink("frame", farm.path(0, "show/seq/shot/latest")).unwrap();
    let [shot, frame, link] =
        ["", "/frame", "/latest"].map(|it| Handle::of(farm.path(0, format!("show/seq/shot{it}"))));
    let check = |node, path: &str| {
        assert_eq!(frame.read(&farm, node).as_deref(), Ok("pixels"));
        let link = link.open_as(farm.node(node).root(), libc::O_PATH).unwrap();
        assert_eq!(rustix::fs::readlinkat(link, "", []).unwrap().as_bytes(), b"frame");
        let dir = shot.open(&farm, node).unwrap();
        assert_eq!(path_of(&dir), farm.path(node, path));
        assert_eq!(fs::read_to_string(within(&dir, "../shot/frame")).unwrap(), "pixels");
    };
    check(1, "show/seq/shot");
    fs::rename(farm.path(0, "show/seq"), farm.path(0, "moved")).unwrap();
    (0..3).for_each(|node| check(node, "moved/shot"));
    farm.unmount_all();
    farm.mount(0);
    check(0, "moved/shot");
    assert_eq!(Handle::of(farm.path(0, "moved/shot")), shot);
    assert_eq!(Handle::of(farm.path(0, "moved/shot/frame")), frame);
    farm.finish();
}

#[test]
fn a_handle_finds_an_inode_that_only_a_dead_nodes_journal_has() {
    let farm = Farm::new(2);
    let creator = farm.spawn(2, |command| _ = command.arg("--put-off-checkpoints"));
    creator.wait_until_mounted();
    let [first, second] = ["first", "second"].map(|name| {
        fs::write(creator.path(name), name).unwrap();
        Handle::of(creator.path(name))
    });
    assert_eq!(first.read(&farm, 0).as_deref(), Ok("first"));
    creator.kill();
    assert_eq!(second.read(&farm, 0).as_deref(), Ok("second"));
    farm.finish();
}

#[test]
fn the_handle_of_a_deleted_file_is_stale_though_its_block_has_another_file() {
    let farm = Farm::new(2);
    let (mut dead, mut reuses) = (Vec::<(u64, Handle)>::new(), 0);
    wait_until("blocks to be used again", || {
        let (path, is_directory) = (farm.path(0, "it"), dead.len() % 3 == 0);
        if is_directory { fs::create_dir(&path) } else { fs::write(&path, "") }.unwrap();
        let (block, handle) = (fs::metadata(&path).unwrap().ino(), Handle::of(&path));
        assert_eq!(handle.open(&farm, 1).unwrap().metadata().unwrap().ino(), block);
        for (_, earlier) in dead.iter().filter(|(other, _)| *other == block) {
            reuses += 1;
            assert_eq!([0, 1].map(|node| earlier.open(&farm, node).err()), [Some(Errno::STALE); 2]);
        }
        if dead.len() % 2 == 0 {
            // Now that kernel keeps the inode, and will not ask for it.
            fs::metadata(farm.path(1, "it")).unwrap();
        }
        if is_directory { fs::remove_dir(&path) } else { fs::remove_file(&path) }.unwrap();
        assert_eq!(
            [0, 1].map(|node| handle.open(&farm, node).err()),
            [Some(Errno::STALE); 2],
            "{is_directory}"
        );
        dead.push((block, handle));
        reuses >= 10
    });
    farm.finish();
}

#[test]
fn a_handle_with_any_bit_changed_is_stale_and_so_is_one_from_a_mount_of_another_directory() {
    let farm = Farm::new(2);
    fs::create_dir(farm.path(0, "show")).unwrap();
    fs::write(farm.path(0, "secret"), "budget").unwrap();
    let handles = ["show", "secret"].map(|name| Handle::of(farm.path(0, name)));
    for (mut changed, bit) in handles.into_iter().flat_map(|it| (0..96).map(move |bit| (it, bit))) {
        changed.0[2 + bit / 32] ^= 1 << (bit % 32);
        assert_eq!(changed.open(&farm, 1).err(), Some(Errno::STALE), "bit {bit}");
    }
    assert!(handles.iter().all(|handle| handle.open(&farm, 1).is_ok()));
    farm.spawn(2, |command| _ = command.args(["--subdir", "show"])).wait_until_mounted();
    assert_eq!(handles[1].open(&farm, 2).err(), Some(Errno::STALE));
    farm.finish();
}

#[test]
fn what_a_handle_has_brought_into_the_kernel_never_shows_an_old_name_or_old_attributes() {
    let farm = Farm::new(2);
    const SHOTS: usize = 6;
    let handles = Vec::from_iter((0..SHOTS).map(|shot| {
        fs::create_dir_all(farm.path(0, format!("seq/{shot}"))).unwrap();
        fs::write(farm.path(0, format!("seq/{shot}/frame")), "old").unwrap();
        ["", "/frame"].map(|it| Handle::of(farm.path(0, format!("seq/{shot}{it}"))))
    }));
    for (shot, [dir, frame]) in handles.into_iter().enumerate() {
        // The file now has a dentry in no directory, and then gets one with a name that the kernel trusts.
        let (old, dir) = (frame.open(&farm, 1).unwrap(), dir.open(&farm, 1).unwrap());
        wait_until("the name to be trusted", || {
            let lookups = farm.node(1).counter("/fuse/calls/lookup");
            assert_eq!(Handle::of(within(&dir, "frame")), frame);
            farm.node(1).counter("/fuse/calls/lookup") == lookups
        });
        assert!(!within(&dir, "kept").exists());
        let there = |name| farm.path(0, format!("seq/{shot}/{name}"));
        fs::rename(there("frame"), there("kept")).unwrap();
        fs::write(there("frame"), "newer").unwrap();
        assert_eq!(fs::read_to_string(within(&dir, "frame")).unwrap(), "newer");
        fs::write(there("kept"), "rewritten").unwrap();
        assert_eq!(old.metadata().unwrap().len(), 9);
        assert_eq!(fs::read_to_string(within(&dir, "kept")).unwrap(), "rewritten");
    }
    farm.finish();
}

#[test]
fn handles_of_directories_stay_good_while_those_are_moved_and_the_kernel_drops_them() {
    let farm = Farm::new(2);
    let handles = Vec::from_iter((0..40).map(|shot| {
        let dir = farm.path(0, format!("left/seq/{shot}/render"));
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join("frame"), shot.to_string()).unwrap();
        Handle::of(dir)
    }));
    fs::create_dir(farm.path(0, "right")).unwrap();
    let is_over = AtomicBool::new(false);
    in_parallel(5, |thread| {
        if thread == 0 {
            for [from, to] in [["left/seq", "right/seq"], ["right/seq", "left/seq"]].repeat(15) {
                fs::rename(farm.path(0, from), farm.path(0, to)).unwrap();
                drop_dentries(farm.node(1).root());
            }
            return is_over.store(true, SeqCst);
        }
        for (shot, handle) in handles.iter().enumerate().cycle().take_while(|_| !is_over.load(SeqCst)) {
            let dir = handle.open(&farm, 1).unwrap();
            assert_eq!(fs::read_to_string(within(&dir, "frame")).unwrap(), shot.to_string());
        }
    });
    farm.finish();
}

/// A remount has the kernel drop the unused dentries of this one file system (`reconfigure_super`).
fn drop_dentries(mount: &Path) {
    use rustix::mount::{MountFlags, mount_remount};
    mount_remount(mount, MountFlags::NOSUID | MountFlags::NODEV, "").unwrap();
}

#[test]
fn handles_outlive_a_takeover_even_of_a_file_whose_pages_were_lost() {
    let rig = Rig::with_writable_mappings(&[]);
    rig.shell("mkdir 1/shot; printf pixels > 1/shot/frame; printf saved > 1/cache");
    let [shot, frame, cache] = ["shot", "shot/frame", "cache"].map(|name| Handle::of(rig.path(1, name)));
    for fault in [Fault::Upgrade, Fault::Kill] {
        let (dir, file) = (shot.open(&rig, 0).unwrap(), frame.open(&rig, 0).unwrap());
        rig.renew(fault);
        file.read_exact_at(&mut [0; 6], 0).unwrap();
        assert_eq!(fs::read_to_string(within(&dir, "frame")).unwrap(), "pixels");
        assert_eq!(frame.read(&rig, 0).as_deref(), Ok("pixels"));
    }
    let job = rig.job("pages = mmap.mmap(os.open('cache', os.O_RDWR), 0); pages[0]; pause()");
    assert_eq!(Handle::of(rig.path(0, "cache")), cache);
    let kept = rustix::fs::open(
        rig.path(0, "cache"),
        rustix::fs::OFlags::PATH | rustix::fs::OFlags::CLOEXEC,
        rustix::fs::Mode::empty(),
    )
    .unwrap();
    // The second successor must still know that the kernel has the inode which the first has disowned.
    for fault in [Fault::Kill, Fault::Upgrade] {
        rig.renew(fault);
        drop_dentries(rig.node(0).root());
        assert_ne!(Handle::of(rig.path(0, "cache")), cache);
    }
    job.expect_killed(&[]);
    drop(kept);
    wait_until("the kernel to forget it", || cache.read(&rig, 0).as_deref() == Ok("saved"));
    rig.finish();
}

#[test]
fn a_handle_that_passes_for_an_alias_of_a_live_directory_is_stale_and_leaves_that_in_its_place() {
    let farm = Farm::new(2);
    fs::create_dir(farm.path(1, "shot")).unwrap();
    let (good, held) = (Handle::of(farm.path(0, "shot")), File::open(farm.path(0, "shot")).unwrap());
    let mut near = good;
    near.0[2] = good.0[2] & !(8191 << 8) | good.0[2].wrapping_add(2 << 8) & 8191 << 8;
    let open = |handle: Handle, node| {
        let mount = farm.path(node, "");
        let call = std::thread::spawn(move || handle.open_as(&mount, libc::O_RDONLY).map(drop));
        wait_until("an answer", || call.is_finished());
        call.join().unwrap()
    };
    for _ in ["trusted", "doubted"] {
        assert_eq!(open(near, 0), Err(Errno::STALE));
        assert_eq!(path_of(&held), farm.path(0, "shot"));
        farm.shell("chmod 775 1/shot");
    }
    farm.mount(2);
    assert_eq!([open(near, 2), open(good, 2)], [Err(Errno::STALE), Ok(())]);
    drop(held);
    farm.finish();
}

#[test]
fn a_node_that_is_leaving_calls_no_live_files_handle_stale() {
    let farm = Farm::with_writable_mappings(2);
    farm.shell("echo pixels >1/frame; head -c 4096 /dev/zero >0/mapped");
    let (handle, node) = (Handle::of(farm.path(1, "frame")), farm.node(0));
    let file = File::options().read(true).write(true).open(node.path("mapped")).unwrap();
    let mapping = crate::common::Mapping::new(&file, 4096, true);
    node.hold_write_backs();
    mapping.set(0, 1);
    node.signal(crate::common::Signal::TERM);
    wait_until("calls to be refused", || rustix::fs::statfs(node.root()).is_err());
    let answer = handle.open_beside(&file, libc::O_RDONLY).err();
    node.clear_failpoints();
    assert_eq!(answer, Some(Errno::NOMEM));
}

#[test]
fn each_of_a_files_many_links_has_a_handle_that_opens_it_on_another_node() {
    let farm = Farm::new(2);
    farm.shell(
        r#"echo pixels >0/file; python3 - <<'END'
import ctypes, os, struct
libc, top = ctypes.CDLL(None), os.open("1", os.O_RDONLY)
for number in range(1100):
    os.link("0/file", f"0/{number}")
for number in range(0, 1100, 7):
    handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
    assert libc.name_to_handle_at(-100, f"0/{number}".encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    with open(libc.open_by_handle_at(top, handle, os.O_RDONLY)) as file:
        assert file.read() == "pixels\n"
END"#,
    );
    farm.finish();
}
