//! Making a group of fanotify.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

use rustix::fs::OFlags;

pub fn new_group(class: libc::c_uint) -> io::Result<OwnedFd> {
    new_group_opening(class, OFlags::RDONLY)
}

/// One that opens the file of each event with these flags.
pub fn new_group_opening(class: libc::c_uint, how: OFlags) -> io::Result<OwnedFd> {
    // A read that finds the queue full would go on.
    let flags = class | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_UNLIMITED_QUEUE;
    let open_flags = how | OFlags::LARGEFILE | OFlags::NONBLOCK | OFlags::CLOEXEC;
    // SAFETY: the call takes no pointer, and makes a new descriptor.
    match unsafe { libc::fanotify_init(flags, open_flags.bits()) } {
        ..0 => Err(io::Error::last_os_error()),
        // SAFETY: as above.
        group => Ok(unsafe { OwnedFd::from_raw_fd(group) }),
    }
}
