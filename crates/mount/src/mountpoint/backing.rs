//! Mounting on a block device, so that `sync` and `syncfs` reach the node.
//!
//! Until it offers `FUSE_HAS_SYNCFS`, the kernel passes those on only to a mount of the type `fuseblk`
//! (`fuse_fill_super_common`). That takes a block device, though it never reads one. So the node gives it an empty loop
//! device, which is free again once the mount has gone.
//!
//! The table of mounts shows the path that the device was named by, and both `mount -a` and our own commands expect the
//! disk's URL there. A URL is also a relative path, so the device is given that path, in a scratch file system.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use allmend_env::random;
use rustix::fs::{CWD, FileType, MemfdFlags, Mode, OFlags, ftruncate, makedev, memfd_create, mknodat};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// The loop devices to use. Scripts take a FUSE mount's minor for its number in `fusectl`, which is true only of a plain
/// mount. With a low minor they would end some other mount's connection, and with these they find none.
const LOOP_NUMBERS: std::ops::Range<u32> = 10_000..16_000;

const LOOP_CTL_ADD: libc::Ioctl = 0x4C80;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;

/// The kernel's `loop_config`.
#[derive(Default)]
#[repr(C)]
struct LoopConfig {
    file: u32,
    _before: [u32; 14],
    flags: u32,
    _after: [u64; 30],
}

/// Spells a disk's `url` as a path. A list of portals that is too long for one name gets a slash after each comma.
pub fn as_path(url: &str) -> String {
    let fits = url.split('/').all(|name| name.len() <= libc::NAME_MAX as usize);
    if fits { url.to_owned() } else { url.replace(',', ",/") }
}

/// Undoes [`as_path`].
pub fn as_url(path: &str) -> String {
    path.replace(",/", ",")
}

/// Runs `mount` on a thread for which `source` is the path of an empty block device.
pub fn with_block_device<T: Send>(
    source: &str,
    mount: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    hold_namespace();
    let work = || {
        let source = Path::new(source);
        let parent = source.parent().filter(|_| source.is_relative()).ok_or(io::ErrorKind::InvalidInput)?;
        enter_scratch()?;
        std::fs::create_dir_all(parent)?;
        let _held = take_loop_device(source)?;
        mount()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, work)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Keeps this process's mount namespace until its descriptors have been closed. Each process that has the connection open
/// must call it. It makes only a plain system call.
///
/// The last process of a namespace unmounts as it exits, *before* its descriptors are released (`task_work_run` goes from
/// the latest to the earliest). It would wait for its own answer to `DESTROY`, and no signal would end that.
pub fn hold_namespace() {
    std::mem::forget(rustix::fs::open(c"/proc/self/ns/mnt", OFlags::CLOEXEC, Mode::empty()));
}

/// Gives this thread alone a working directory that is attached nowhere, and that goes when the thread ends.
fn enter_scratch() -> io::Result<()> {
    let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    // SAFETY: the thread keeps the table of descriptors that it shares.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    Ok(rustix::process::fchdir(root)?)
}

/// Sets up a loop device that is free, and gives it this `path`. It is free again once nobody has it open.
fn take_loop_device(path: &Path) -> io::Result<OwnedFd> {
    let open = |path: &Path| rustix::fs::open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    let (control, file) =
        (open("/dev/loop-control".as_ref())?, memfd_create("allmend-sync", MemfdFlags::CLOEXEC)?);
    ftruncate(&file, 1 << 20)?;
    let config =
        LoopConfig { file: file.as_raw_fd() as u32, flags: LO_FLAGS_AUTOCLEAR, ..Default::default() };
    let checked = |outcome| match outcome {
        0.. => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
    };
    for number in numbers_to_try(|number| !Path::new(&format!("/sys/block/loop{number}/loop")).exists()) {
        // SAFETY: its argument is a number.
        match checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_ADD, libc::c_ulong::from(number)) })
        {
            // Another node is just adding it.
            Err(Errno::EXIST) if device_number(number).is_err() => continue,
            Ok(()) | Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        _ = std::fs::remove_file(path);
        mknodat(CWD, path, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device_number(number)?)?;
        let taken = open(path).and_then(|device| {
            // SAFETY: `config` is a whole `loop_config`, and outlives the call.
            checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &raw const config) })
                .map(|()| device)
        });
        // Nodes that start together all find the same one free, and one gets it.
        if !matches!(taken, Err(Errno::BUSY | Errno::NXIO)) {
            return Ok(taken?);
        }
    }
    Err(io::Error::other("every loop device is in use"))
}

/// Each free number. The lowest comes first, and each further one is drawn from a quarter more. Every look takes the one lock
/// of `/sys` (`kernfs_dop_revalidate`), so a crowd must neither look at all that are in use, nor go on together.
fn numbers_to_try(mut is_free: impl FnMut(u32) -> bool) -> impl Iterator<Item = u32> {
    let (mut untried, mut choices) = (Vec::from_iter(LOOP_NUMBERS.rev()), 1_usize);
    std::iter::from_fn(move || {
        while !untried.is_empty() {
            let number = untried.remove(untried.len() - 1 - random() as usize % choices.min(untried.len()));
            choices = LOOP_NUMBERS.len().min(choices + choices / 4 + 1);
            if is_free(number) {
                return Some(number);
            }
        }
        None
    })
}

fn device_number(number: u32) -> io::Result<rustix::fs::Dev> {
    let text = std::fs::read_to_string(format!("/sys/block/loop{number}/dev"))?;
    let parse = |(major, minor): (&str, &str)| Some(makedev(major.parse().ok()?, minor.parse().ok()?));
    text.trim().split_once(':').and_then(parse).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_devices_in_use_take_few_looks_and_no_free_one_is_missed() {
        let free = LOOP_NUMBERS.start + 1024..LOOP_NUMBERS.end;
        let mut looks = 0;
        let first = numbers_to_try(|number| {
            looks += 1;
            free.contains(&number)
        })
        .next();
        assert!(first.is_some() && looks < 100, "{looks} looks");

        let mut all = Vec::from_iter(numbers_to_try(|number| free.contains(&number)));
        all.sort_unstable();
        assert!(all.into_iter().eq(free));
    }
}
