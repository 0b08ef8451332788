//! Keeps jobs that outlive a leave from writing into the directory that the mount has covered.
//!
//! The directory is made immutable, which binds root too and lets anything be mounted there. Since it then cannot be
//! removed either, a process stays behind to lift the seal once the last job has let go of the mount. If that process is
//! killed, the next mount lifts it. An extended attribute tells our seal from an administrator's `chattr +i`.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{CWD, IFlags, Mode, OFlags, XattrFlags};
use rustix::fs::{fgetxattr, fremovexattr, fsetxattr, ioctl_getflags, ioctl_setflags};
use rustix::mount::{OpenTreeFlags, open_tree};

/// Its value is the [`Owner`].
const MARK: &std::ffi::CStr = c"trusted.allmend.sealed";

const POLL: Duration = Duration::from_millis(10);

/// A number that no other mount has had since the machine started.
type Owner = [u8; 8];

/// Seals the directory under the mount at `path` for as long as `is_needed`, which may make only plain system calls.
pub fn seal(path: &Path, owner: u64, is_needed: impl Fn() -> bool) -> io::Result<()> {
    let (dir, owner) = (beneath(path)?, owner.to_le_bytes());
    let flags = ioctl_getflags(&dir)?;
    if flags.contains(IFlags::IMMUTABLE) {
        return Ok(());
    }
    fsetxattr(&dir, MARK, &owner, XattrFlags::empty())?;
    let set = ioctl_setflags(&dir, flags | IFlags::IMMUTABLE).map_err(io::Error::from);
    // SAFETY: the child makes only async-signal-safe calls and never returns.
    let guarded = set.and_then(|()| match unsafe { libc::fork() } {
        0 => guard(dir.as_fd(), owner, is_needed),
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    });
    guarded.inspect_err(|_| lift(dir.as_fd()))?;
    tracing::warn!("{} is in use, so it stays immutable until its programs have let go", path.display());
    Ok(())
}

/// Lifts the seal that an earlier node has left on the directory at `path`, or under the mount there.
pub fn unseal(path: &Path) {
    if let Some(dir) = beneath(path).ok().filter(|dir| owner_of(dir.as_fd()).is_some()) {
        lift(dir.as_fd());
    }
}

/// A copy of the parent's mount has none of the mounts that lie on it.
fn beneath(path: &Path) -> io::Result<OwnedFd> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let parent = open_tree(CWD, parent, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    Ok(rustix::fs::openat(parent, name, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn owner_of(dir: BorrowedFd<'_>) -> Option<Owner> {
    let mut owner = Owner::default();
    fgetxattr(dir, MARK, &mut owner[..]).ok().map(|_| owner)
}

fn lift(dir: BorrowedFd<'_>) {
    _ = ioctl_getflags(dir).and_then(|flags| ioctl_setflags(dir, flags - IFlags::IMMUTABLE));
    _ = fremovexattr(dir, MARK);
}

/// The whole life of the process that stays behind.
fn guard(dir: BorrowedFd<'_>, owner: Owner, is_needed: impl Fn() -> bool) -> ! {
    // SAFETY: plain system calls, in a process that owns its descriptors and uses none but the first from here on.
    let dir = unsafe {
        libc::setsid();
        libc::prctl(libc::PR_SET_NAME, c"fuse-seal".as_ptr());
        libc::signal(libc::SIGTERM, libc::SIG_DFL);
        libc::chdir(c"/".as_ptr());
        libc::dup2(dir.as_raw_fd(), 0);
        libc::syscall(libc::SYS_close_range, 1, libc::c_uint::MAX, 0);
        BorrowedFd::borrow_raw(0)
    };
    while owner_of(dir) == Some(owner) {
        if !is_needed() {
            lift(dir);
        }
        std::thread::sleep(POLL);
    }
    // SAFETY: it ends the process.
    unsafe { libc::_exit(0) }
}
