//! A file handle means one file, on every node and for as long as the file lives.

#![allow(unsafe_code, reason = "the two system calls have no safe wrapper")]

use std::collections::HashSet;
use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::OFlags;

use crate::common::*;

/// A `struct file_handle` with FUSE's three words: the node id's high and low half, and the generation.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
struct Handle {
    bytes: u32,
    kind: i32,
    words: [u32; 3],
}

impl Handle {
    fn of(path: impl AsRef<Path>) -> Self {
        let path = CString::new(path.as_ref().as_os_str().as_bytes()).unwrap();
        let mut handle = Self { bytes: 12, kind: 0, words: [0; 3] };
        // SAFETY: the handle has the room that it says it has.
        let result = unsafe {
            libc::syscall(libc::SYS_name_to_handle_at, libc::AT_FDCWD, path.as_ptr(), &mut handle, &mut 0, 0)
        };
        assert_eq!(result, 0, "{}", io::Error::last_os_error());
        handle
    }

    fn open(&self, farm: &Farm, node: usize, flags: i32) -> io::Result<File> {
        self.open_on(&File::open(farm.path(node, ""))?, flags)
    }

    fn open_on(&self, mount: &File, flags: i32) -> io::Result<File> {
        // SAFETY: the handle is as long as it says.
        match unsafe { libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), self, flags) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new.
            descriptor => Ok(unsafe { File::from_raw_fd(descriptor as i32) }),
        }
    }

    #[track_caller]
    fn read(&self, farm: &Farm, node: usize) -> String {
        io::read_to_string(self.open(farm, node, libc::O_RDONLY).unwrap()).unwrap()
    }

    /// Where the kernel has connected this directory.
    #[track_caller]
    fn path(&self, farm: &Farm, node: usize) -> PathBuf {
        let directory = self.open(farm, node, libc::O_DIRECTORY).unwrap();
        fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).unwrap()
    }

    #[track_caller]
    fn expect_stale(&self, farm: &Farm, node: usize) {
        let opened = self.open(farm, node, libc::O_RDONLY).map(drop).map_err(|error| error.raw_os_error());
        assert_eq!(opened, Err(Some(libc::ESTALE)), "{self:x?} on node {node}");
    }
}

#[test]
fn a_handle_opens_its_file_on_another_node_after_a_rename_and_after_a_remount() {
    let farm = Farm::new(3);
    farm.shell("mkdir -p 0/shot/old 0/shot/new; echo pixels > 0/shot/old/frame");
    let handle = Handle::of(farm.path(0, "shot/old/frame"));
    // So far the inode is only in its creator's journal.
    handle.open(&farm, 1, libc::O_WRONLY | libc::O_APPEND).unwrap().write_all(b"more\n").unwrap();
    farm.shell("mv 2/shot/old/frame 2/shot/new/final");
    (0..3).for_each(|node| assert_eq!(handle.read(&farm, node), "pixels\nmore\n"));
    assert_eq!(Handle::of(farm.path(1, "shot/new/final")), handle, "its name gave it a second handle");

    farm.unmount_all();
    farm.mount(0);
    assert_eq!(Handle::of(farm.path(0, "shot/new/final")), handle);
    farm.mount(1);
    assert_eq!(handle.read(&farm, 1), "pixels\nmore\n");
    farm.finish();
}

#[test]
fn a_handle_is_stale_on_a_dead_mount_and_good_again_on_its_successor() {
    let farm = Farm::new(2);
    fs::write(farm.path(1, "frame"), "pixels").unwrap();
    let (handle, mount) = (Handle::of(farm.path(1, "frame")), File::open(farm.path(0, "")).unwrap());
    farm.node(0).kill();
    assert_eq!(handle.open_on(&mount, libc::O_RDONLY).unwrap_err().raw_os_error(), Some(libc::ESTALE));
    farm.mount(0);
    assert_eq!(handle.read(&farm, 0), "pixels");
    farm.finish();
}

#[test]
fn a_handle_waits_for_the_replay_of_the_only_journal_that_has_its_file() {
    let farm = Farm::new(3);
    for (victim, fault) in [(0, Signal::KILL), (1, Signal::STOP)] {
        let path = farm.path(victim, format!("frame{victim}"));
        fs::write(&path, "pixels").unwrap();
        let handle = Handle::of(path);
        farm.node(victim).signal(fault);
        assert_eq!(handle.read(&farm, 2), "pixels");
        farm.node(victim).kill();
        farm.mount(victim);
    }
    farm.finish();
}

#[test]
fn a_directory_is_reconnected_under_its_present_name_by_the_handle_of_any_alias() {
    let farm = Farm::new(3);
    farm.shell("mkdir -p 0/a/b/c 0/x; touch 0/a/b/c/frame");
    let first = Handle::of(farm.path(0, "a/b/c"));
    let _keeps_the_first_alias = File::open(farm.path(0, "a/b/c")).unwrap();
    farm.shell("mv 1/a/b 1/x/moved");
    let second = Handle::of(farm.path(0, "x/moved/c"));
    assert_ne!(first, second);

    assert_eq!(first.path(&farm, 2), farm.path(2, "x/moved/c"));
    farm.node(2).wait_until_trusted(&farm.path(2, "x/moved/c"));
    for handle in [second, first, second] {
        let path = handle.path(&farm, 2);
        assert!(path.to_str().unwrap().contains("2/x/moved/c"), "{path:?}");
    }
    farm.shell("test -e 2/x/moved/c/frame");
    farm.finish();
}

#[test]
fn every_link_has_a_handle_that_outlives_the_other_links() {
    let farm = Farm::new(2);
    farm.shell("echo pixels > 0/link0; for i in {1..20}; do ln 0/link0 0/link$i; done");
    let handles = Vec::from_iter((0..=20).map(|link| Handle::of(farm.path(0, format!("link{link}")))));
    farm.shell("rm 0/link{0..19}");
    handles.iter().for_each(|handle| assert_eq!(handle.read(&farm, 1), "pixels\n"));
    farm.finish();
}

#[test]
fn the_handle_of_a_deleted_file_is_stale_although_its_block_is_used_again() {
    let farm = Farm::new(3);
    let mut deleted = Vec::<(u64, Handle)>::new();
    let path = farm.path(0, "scratch");
    let reused = wait_for("an inode's block to be used again", || {
        fs::write(&path, "pixels").unwrap();
        let (block, handle) = (fs::metadata(&path).unwrap().ino(), Handle::of(&path));
        if let Some((_, old)) = deleted.iter().find(|(old, _)| *old == block) {
            return Some((*old, handle));
        }
        // Node 1's kernel has the inode when the file goes, and node 2's never has.
        fs::read(farm.path(1, "scratch")).unwrap();
        fs::remove_file(&path).unwrap();
        (0..3).for_each(|node| handle.expect_stale(&farm, node));
        deleted.push((block, handle));
        None
    });
    for node in 0..3 {
        reused.0.expect_stale(&farm, node);
        assert_eq!(reused.1.read(&farm, node), "pixels");
    }
    farm.finish();
}

/// A kernel that has an inode for a handle's node id compares the generations without asking.
#[test]
fn a_deleted_file_is_not_left_in_another_kernel_where_a_new_one_could_get_its_node_id() {
    let farm = Farm::new(2);
    let inodes = || farm.node(1).counter("/fuse/inodes");
    let (before, mut tags) = (inodes(), HashSet::new());
    for number in 0..1000 {
        let [here, there] = [0, 1].map(|node| farm.path(node, number.to_string()));
        fs::write(&here, "pixels").unwrap();
        assert!(tags.insert(Handle::of(&here).words[0] >> 8), "file {number} has an earlier one's tag");
        assert_eq!(fs::read(&there).unwrap(), b"pixels");
        fs::remove_file(&here).unwrap();
    }
    if has_linux([6, 18]) {
        wait_until("the kernel to drop the deleted files", || inodes() <= before);
    }
    farm.finish();
}

/// After an `ESTALE`, the node keeps open for a moment whatever that thread looks up.
#[test]
fn the_handle_of_a_file_that_was_deleted_just_after_its_last_close_is_stale() {
    let farm = Farm::new(2);
    for round in 0..50 {
        fs::write(farm.path(0, "scratch"), "pixels").unwrap();
        let _keeps_the_inode = rustix::fs::open(farm.path(1, "scratch"), OFlags::PATH, 0.into()).unwrap();
        let handle = Handle::of(farm.path(1, "scratch"));
        assert_eq!(handle.read(&farm, 1), "pixels");
        fs::remove_file(farm.path(round % 2, "scratch")).unwrap();
        handle.expect_stale(&farm, 1);
    }
    farm.finish();
}

#[test]
fn a_forged_handle_is_stale() {
    let farm = Farm::new(2);
    farm.shell("mkdir 0/shot; for i in {1..20}; do echo $i > 0/shot/$i; done");
    fs::write(farm.path(0, "data"), contents(1, 1 << 20)).unwrap();
    for path in ["shot/10", "shot"] {
        let genuine = Handle::of(farm.path(0, path));
        for bit in 0..96 {
            let mut forged = genuine;
            forged.words[bit / 32] ^= 1 << (bit % 32);
            (0..2).for_each(|node| forged.expect_stale(&farm, node));
        }
        // The blocks around it hold other inodes, data and nothing.
        for distance in (-50..400).filter(|distance| *distance != 0) {
            let mut forged = genuine;
            forged.words[1] = forged.words[1].wrapping_add_signed(distance);
            forged.expect_stale(&farm, 1);
        }
    }
    assert!(!farm.node(1).log().contains("corrupt"));
    farm.finish();
}

#[test]
fn a_mount_of_a_subdirectory_takes_the_handles_of_what_is_in_it() {
    let farm = Farm::new(1);
    farm.shell("mkdir -p 0/show/shot 0/other/shot");
    farm.spawn(1, |mount| _ = mount.args(["--subdir", "/show"])).wait_until_mounted();
    assert_eq!(Handle::of(farm.path(0, "show/shot")).path(&farm, 1), farm.path(1, "shot"));
    Handle::of(farm.path(0, "other/shot")).expect_stale(&farm, 1);
    farm.finish();
}

/// Each file holds its number. A handle must open that file until its removal has begun, and never another.
#[test]
fn handles_stay_true_while_files_are_made_moved_and_removed_and_their_creator_is_killed() {
    const ROUNDS: usize = 3;
    const FILES_A_ROUND: usize = 200;
    const FILES_ALIVE: usize = 20;
    let farm = Farm::new(4);
    farm.shell("mkdir 0/new 0/done");
    let (made, removals_begun) = (Mutex::new(Vec::new()), AtomicUsize::new(0));
    let write = || {
        for number in 0..ROUNDS * FILES_A_ROUND {
            let path = farm.path(0, format!("new/{number}"));
            fs::write(&path, number.to_string()).unwrap();
            made.lock().unwrap().push(Handle::of(path));
            if let Some(old) = number.checked_sub(FILES_ALIVE) {
                fs::rename(farm.path(1, format!("new/{old}")), farm.path(1, "done/last")).unwrap();
                removals_begun.store(old + 1, SeqCst);
                fs::remove_file(farm.path(old % 2, "done/last")).unwrap();
            }
            if number % FILES_A_ROUND == FILES_A_ROUND / 2 {
                farm.node(0).kill();
                farm.mount(0);
            }
        }
    };
    let read = |node, is_over: &dyn Fn() -> bool| {
        for back in (0..2 * FILES_ALIVE).cycle().take_while(|_| !is_over()) {
            let chosen = made.lock().unwrap().iter().copied().enumerate().nth_back(back);
            let Some((number, handle)) = chosen else { continue };
            let was_removed = number + 1 < removals_begun.load(SeqCst);
            match handle.open(&farm, node, libc::O_RDONLY).and_then(io::read_to_string) {
                Ok(text) => assert!(text == number.to_string() && !was_removed, "{number} read as {text}"),
                Err(error) => {
                    assert_eq!(error.raw_os_error(), Some(libc::ESTALE));
                    assert!(number < removals_begun.load(SeqCst), "{number} is alive");
                }
            }
        }
    };
    std::thread::scope(|scope| {
        let writer = scope.spawn(write);
        in_parallel(2, |reader| read(2 + reader, &|| writer.is_finished()));
    });
    farm.finish();
}
