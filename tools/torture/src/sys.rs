//! The few system calls that have no safe wrapper.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, IntoRawFd};

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync};
use rustix::process::Pid;

fn result(status: impl Into<i64>) -> io::Result<()> {
    if status.into() == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Closes `file` and reports the error, which dropping it would not.
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor was owned by `file`, which is consumed.
    result(unsafe { libc::close(file.into_raw_fd()) })
}

/// Gives this thread a table of descriptors of its own, holding only the standard three.
///
/// Starting a process copies and then closes its parent's descriptors. For a file on a mount that close is a
/// flush: it would commit what a client meant to leave uncommitted, and block on a stopped node.
/// A thread that calls this must not be handed a descriptor, nor hand one out.
pub fn leave_shared_descriptors() -> io::Result<()> {
    // SAFETY: only this thread's copies are closed, and it owns none of them.
    result(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) })
}

/// Runs `action` with `id` as this thread's user and group for files, and so without root's right of way.
pub fn as_user<T>(id: u32, action: impl FnOnce() -> T) -> T {
    // SAFETY: these calls change only this thread's credentials, and return the old ones.
    let swap = |user, group| unsafe { (libc::setfsuid(user) as u32, libc::setfsgid(group) as u32) };
    let (user, group) = swap(id, id);
    let result = action();
    swap(user, group);
    result
}

/// What an open file holds on some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RangeLock {
    None,
    Shared,
    Exclusive,
}

/// Sets a lock that belongs to the open file, without waiting. Returns whether it could.
pub fn lock_range(file: &File, kind: RangeLock, range: Range<usize>) -> io::Result<bool> {
    match fcntl_range(file, libc::F_OFD_SETLK, kind, range) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        set => set.map(|_| true),
    }
}

/// Whether [`lock_range`] could.
pub fn test_range(file: &File, kind: RangeLock, range: Range<usize>) -> io::Result<bool> {
    Ok(i32::from(fcntl_range(file, libc::F_OFD_GETLK, kind, range)?.l_type) == libc::F_UNLCK)
}

fn fcntl_range(file: &File, command: i32, kind: RangeLock, range: Range<usize>) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: [libc::F_UNLCK, libc::F_RDLCK, libc::F_WRLCK][kind as usize] as _,
        l_whence: libc::SEEK_SET as _,
        l_start: range.start as _,
        l_len: range.len() as _,
        l_pid: 0,
    };
    // SAFETY: both commands take a pointer to one `flock`, and keep it no longer than the call.
    result(unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) }).map(|()| lock)
}

/// Runs `child` in a copy of this thread, in a process that does not have `ours` and that a SIGBUS ends
/// quietly. It must neither allocate nor lock, since the threads that could unlock are not copied.
pub fn fork<T: AsRawFd>(ours: T, child: impl FnOnce()) -> io::Result<(Pid, T)> {
    extern "C" fn quit(_: libc::c_int) {
        // SAFETY: `_exit` may be called anywhere.
        unsafe { libc::_exit(1) }
    }
    // SAFETY: the child makes only system calls and copies of memory, and never returns.
    unsafe {
        match libc::fork() {
            -1 => Err(io::Error::last_os_error()),
            0 => {
                libc::close(ours.as_raw_fd());
                libc::signal(libc::SIGBUS, quit as *const () as libc::sighandler_t);
                child();
                libc::_exit(0)
            }
            pid => Ok((Pid::from_raw_unchecked(pid), ours)),
        }
    }
}

/// The start of a file, mapped shared until the process ends. Touching it past the file's end is a SIGBUS.
pub struct Mapped {
    start: *mut u8,
    len_bytes: usize,
}

impl Mapped {
    pub fn new(file: &File, len_bytes: usize) -> io::Result<Self> {
        Self::with(ProtFlags::READ | ProtFlags::WRITE, file, len_bytes)
    }

    /// One that takes no store.
    pub fn to_read(file: &File, len_bytes: usize) -> io::Result<Self> {
        Self::with(ProtFlags::READ, file, len_bytes)
    }

    fn with(access: ProtFlags, file: &File, len_bytes: usize) -> io::Result<Self> {
        // SAFETY: the kernel chooses an address that nothing else uses.
        let start = unsafe { mmap(std::ptr::null_mut(), len_bytes, access, MapFlags::SHARED, file, 0) }?;
        Ok(Self { start: start.cast(), len_bytes })
    }

    pub fn load(&self, bytes: &mut [u8]) {
        assert!(bytes.len() <= self.len_bytes);
        // SAFETY: the range is mapped, and no reference into it exists.
        unsafe { self.start.copy_to_nonoverlapping(bytes.as_mut_ptr(), bytes.len()) }
    }

    pub fn store(&self, offset: usize, bytes: &[u8]) {
        assert!(offset + bytes.len() <= self.len_bytes);
        // SAFETY: the range is mapped, and no reference into it exists.
        unsafe { self.start.add(offset).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    pub fn sync(&self) -> io::Result<()> {
        // SAFETY: exactly the mapping.
        Ok(unsafe { msync(self.start.cast(), self.len_bytes, MsyncFlags::SYNC) }?)
    }
}
