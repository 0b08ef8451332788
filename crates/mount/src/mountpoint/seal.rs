//! Keeps jobs that outlive a leave from writing into the directory that the mount has covered.
//!
//! The directory is made immutable, which binds root too and lets anything be mounted there. The next mount lifts the
//! seal. Until then the directory cannot be removed either, so one that is meant only for the jobs that hold the old mount
//! is lifted by a process that stays behind for them.
//!
//! An extended attribute tells our seal from an administrator's `chattr +i`. If he sets the flag over ours,
//! the directory's time of change shows it, and the flag is his from then on.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::fs::{CWD, IFlags, Mode, OFlags, Stat, XattrFlags};
use rustix::fs::{fgetxattr, fremovexattr, fsetxattr, fstat, ioctl_getflags, ioctl_setflags};
use rustix::mount::{OpenTreeFlags, open_tree};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

/// Its value is a [`Mark`].
const MARK: &std::ffi::CStr = c"trusted.allmend.sealed";

/// A script that clears up comes just after the leave, so the pause between two looks grows slowly.
const POLL_MIN: Duration = Duration::from_micros(100);
const POLL_MAX: Duration = Duration::from_millis(10);

/// How long it may take to set the flag.
const SEALING_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Mark {
    /// A number that no other mount has had since the machine started, or zero if only the next mount lifts it.
    owner: u64,
    /// The flag was set before this many nanoseconds since 1970.
    set_by: u64,
}

impl Mark {
    fn of(dir: BorrowedFd<'_>) -> Option<Self> {
        let mut mark = Self::new_zeroed();
        fgetxattr(dir, MARK, mark.as_mut_bytes()).ok().map(|_| mark)
    }

    fn is_last_change_of(self, dir: BorrowedFd<'_>) -> bool {
        let changed = |it: Stat| Duration::new(it.st_ctime as u64, it.st_ctime_nsec as u32);
        fstat(dir).is_ok_and(|it| changed(it) <= Duration::from_nanos(self.set_by))
    }
}

/// Seals the directory at `path`, or under the mount there, until the next mount.
pub fn seal(path: &Path) -> io::Result<()> {
    set_flag(beneath(path)?.as_fd(), 0).map(drop)
}

/// The same for as long as `is_needed`, which may make only plain system calls.
pub fn seal_while(path: &Path, owner: u64, is_needed: impl Fn() -> bool) -> io::Result<()> {
    let dir = beneath(path)?;
    let Some(mark) = set_flag(dir.as_fd(), owner)? else { return Ok(()) };
    // SAFETY: the child makes only async-signal-safe calls and never returns.
    let guarded = match unsafe { libc::fork() } {
        0 => guard(dir.as_fd(), mark, is_needed),
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    };
    guarded.inspect_err(|_| lift(dir.as_fd()))?;
    tracing::warn!("{} is in use, so it stays immutable until its programs have let go", path.display());
    Ok(())
}

/// Sets the flag as an administrator would, so that no mount lifts it. If the directory `is_covered`, it is the one under the mount.
pub fn for_good(path: &Path, is_covered: bool) -> io::Result<()> {
    let dir = match is_covered {
        true => beneath(path)?,
        false => rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?,
    };
    expect_local(dir.as_fd())?;
    if Mark::of(dir.as_fd()).is_some() {
        lift(dir.as_fd());
    }
    Ok(ioctl_setflags(&dir, ioctl_getflags(&dir)? | IFlags::IMMUTABLE)?)
}

/// On a volume the flag would bind every node.
fn expect_local(dir: BorrowedFd<'_>) -> io::Result<()> {
    match rustix::fs::fstatfs(dir)?.f_type == libc::FUSE_SUPER_MAGIC {
        true => Err(io::Error::other("it is not a local directory")),
        false => Ok(()),
    }
}

/// Makes `dir` immutable, and marks that as ours. `None` if it was so already.
fn set_flag(dir: BorrowedFd<'_>, owner: u64) -> io::Result<Option<Mark>> {
    expect_local(dir)?;
    let flags = ioctl_getflags(dir)?;
    if flags.contains(IFlags::IMMUTABLE) {
        return Ok(None);
    }
    let set_by = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + SEALING_MAX;
    let mark = Mark { owner, set_by: set_by.as_nanos() as u64 };
    fsetxattr(dir, MARK, mark.as_bytes(), XattrFlags::empty())?;
    ioctl_setflags(dir, flags | IFlags::IMMUTABLE)
        .and_then(|()| mark.is_last_change_of(dir).then_some(()).ok_or(rustix::io::Errno::TIMEDOUT))
        .inspect_err(|_| lift(dir))?;
    Ok(Some(mark))
}

/// Lifts the seal that an earlier node has left on the directory at `path`, or under the mount there.
pub fn unseal(path: &Path) {
    if let Ok(dir) = beneath(path)
        && Mark::of(dir.as_fd()).is_some_and(|mark| mark.is_last_change_of(dir.as_fd()))
    {
        lift(dir.as_fd());
    }
}

/// A copy of the parent's mount has none of the mounts that lie on it.
fn beneath(path: &Path) -> io::Result<OwnedFd> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let parent = open_tree(CWD, parent, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    Ok(rustix::fs::openat(parent, name, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn lift(dir: BorrowedFd<'_>) {
    _ = ioctl_getflags(dir).and_then(|flags| ioctl_setflags(dir, flags - IFlags::IMMUTABLE));
    _ = fremovexattr(dir, MARK);
}

/// The whole life of the process that stays behind.
fn guard(dir: BorrowedFd<'_>, mark: Mark, is_needed: impl Fn() -> bool) -> ! {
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
    let mut pause = POLL_MIN;
    while Mark::of(dir) == Some(mark) && mark.is_last_change_of(dir) {
        if !is_needed() {
            lift(dir);
        }
        std::thread::sleep(pause);
        pause = POLL_MAX.min(pause + POLL_MIN / 1000);
    }
    // SAFETY: it ends the process.
    unsafe { libc::_exit(0) }
}
