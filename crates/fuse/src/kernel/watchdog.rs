//! Makes sure that a killed node really exits.
//!
//! The kernel ends a connection when its device is closed, which is when the last thread has
//! exited. But a thread in the middle of an invalidation may be waiting, unkillably, for a lock
//! that an unanswered request holds; and that request waits for the connection to end. So a
//! second process, which does nothing else, aborts the connection when the event loop's thread dies.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
use std::{io, mem, ptr};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Pid, Signal, WaitOptions};

/// The second process. Dropping it aborts the connection too.
pub struct Watchdog {
    abort: OwnedFd,
    process: Pid,
}

impl Watchdog {
    /// Watches the calling thread, on behalf of the connection with this number.
    pub fn start(connection: u32) -> io::Result<Self> {
        let abort = open_abort_file(connection)?;
        let parent = rustix::process::getpid().as_raw_nonzero().get();
        let (mut heard, ready) = io::pipe()?;
        // SAFETY: the child makes only async-signal-safe calls and never returns.
        let watchdog = match unsafe { libc::fork() } {
            0 => watch(parent, abort.as_raw_fd(), ready.as_raw_fd()),
            -1 => return Err(io::Error::last_os_error()),
            child => Self { abort, process: Pid::from_raw(child).expect("a child's pid is positive") },
        };
        // Until it has closed its copies, the device and the sockets would outlive a kill of this process.
        drop(ready);
        io::copy(&mut heard, &mut io::sink())?;
        Ok(watchdog)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _ = rustix::io::write(&self.abort, b"1");
        let _ = rustix::process::kill_process(self.process, Signal::KILL);
        let _ = rustix::process::waitpid(Some(self.process), WaitOptions::empty());
    }
}

fn open_abort_file(connection: u32) -> io::Result<OwnedFd> {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    let path = format!("{connection}/abort");
    if let Ok(file) = rustix::fs::open(format!("/sys/fs/fuse/connections/{path}"), flags, Mode::empty()) {
        return Ok(file);
    }
    // Containers seldom have the control file system mounted; this instance is attached nowhere.
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(rustix::fs::openat(root, path, flags, Mode::empty())?)
}

/// The watchdog's whole life. It closes every descriptor but `abort`, with `ready` last, waits for its
/// parent to die, and aborts the connection.
fn watch(parent: libc::pid_t, abort: libc::c_int, ready: libc::c_int) -> ! {
    // SAFETY: plain system calls on memory of this frame, in a process that owns its descriptors.
    unsafe {
        let (mut all, mut awaited): (libc::sigset_t, libc::sigset_t) = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_SETMASK, &all, ptr::null_mut());
        // A signal for the node's whole process group must not take us along.
        libc::setsid();
        libc::prctl(libc::PR_SET_NAME, c"fuse-watchdog".as_ptr());
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGRTMAX());
        libc::dup2(abort, 0);
        libc::dup2(ready, 1);
        libc::syscall(libc::SYS_close_range, 2, libc::c_uint::MAX, 0);
        libc::close(1);
        libc::sigaddset(&mut awaited, libc::SIGRTMAX());
        while libc::getppid() == parent && libc::sigwaitinfo(&awaited, ptr::null_mut()) < 0 {}
        libc::write(0, b"1".as_ptr().cast(), 1);
        libc::_exit(0)
    }
}
