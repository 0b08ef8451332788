//! A short-lived process that does what [`eviction`](crate::eviction) does, if `umount -f` comes before the watchdog has
//! dropped the pages of a silent or dead node.
//!
//! That work allocates, so the watchdog starts the node's program for it. Its input is a [`Head`], and then the inodes that have pages.

#![allow(unsafe_code)]

use std::collections::HashSet;
use std::ffi::CStr;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::ptr;

use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::device::board::{List, Notices};
use crate::mountpoint::Connection;

/// The name by which the node's program is run for this.
const NAME: &CStr = c"allmend-evictor";

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Head {
    major: u32,
    minor: u32,
}

/// Makes this process that one, for the inodes in these `lists`. It does not allocate, and returns only if it fails.
pub fn become_one(notices: &Notices, lists: &[List], connection: Connection) -> rustix::io::Result<()> {
    let input = memfd_create(NAME, MemfdFlags::empty())?;
    let (write, Connection { major, minor }) = (|bytes: &[u8]| rustix::io::write(&input, bytes), connection);
    write(Head { major, minor }.as_bytes())?;
    for &list in lists {
        notices.inodes(list).try_for_each(|inode| write(inode.0.as_bytes()).map(drop))?;
    }
    seek(&input, SeekFrom::Start(0))?;
    // SAFETY: plain system calls, with lists that end in null.
    unsafe {
        libc::dup2(input.as_raw_fd(), 0);
        libc::execv(c"/proc/self/exe".as_ptr(), [NAME.as_ptr(), ptr::null()].as_ptr());
    }
    Err(rustix::io::Errno::NOEXEC)
}

/// Whether this process was started as one.
pub fn is_one() -> bool {
    std::env::args_os().next().is_some_and(|name| name.as_bytes() == NAME.to_bytes())
}

/// For such a process: the mount, and its inodes that have pages.
pub fn begin() -> Option<(Connection, HashSet<u64>)> {
    rustix::thread::set_name(c"fuse-watchdog").ok()?;
    let mut input = Vec::new();
    std::io::stdin().read_to_end(&mut input).ok()?;
    let (Head { major, minor }, inodes) = Head::read_from_prefix(&input).ok()?;
    Some((
        Connection { major, minor },
        inodes.chunks(size_of::<u64>()).flat_map(u64::read_from_bytes).collect(),
    ))
}
