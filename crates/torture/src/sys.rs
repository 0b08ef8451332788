//! The few system calls that have no safe wrapper.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::IntoRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Signal, set_parent_process_death_signal};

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

/// Moves this thread, and the threads and processes that it starts, to a new network namespace.
pub fn leave_shared_network() -> io::Result<()> {
    // SAFETY: a network namespace does not bear on memory or on descriptors.
    result(unsafe { libc::unshare(libc::CLONE_NEWNET) })
}

/// Has the process killed when the thread that starts it ends, so that no run leaves one behind. It gets a
/// process group of its own, so that Ctrl-C reaches the run alone.
pub fn bind_to_parent(command: &mut Command) -> &mut Command {
    command.process_group(0);
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) }
}
