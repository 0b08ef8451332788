//! The connection to the kernel: requests in; replies, and the notifications that never block, out.
//!
//! Each is exactly one system call. No timeout sent from here outlasts the deadline it was given.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;

use allmend_env::Instant;
use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use zerocopy::{Immutable, IntoBytes};

use super::abi::{self, Attr, Inode, InvalidateInodeOut, OpenOut, OutHeader};
use super::request::Request;
use super::timeouts::Timeouts;

/// The kernel refuses to read into a buffer that the largest write would not fit.
pub const REQUEST_BYTES_MAX: usize = abi::TRANSFER_BYTES_MAX + 4096;

/// What a request is answered with, unless that is an error.
pub enum Reply {
    /// The request takes no reply, or has had it.
    None,
    Empty,
    /// A short structure and its length, which spares an allocation.
    Small([u8; 24], usize),
    Data(Bytes),
    /// Attributes, and until when the kernel may cache them.
    Attributes(Attr, Instant),
    Entry(Entry),
    Created(Entry, OpenOut),
}

impl Reply {
    pub fn small<T: IntoBytes + Immutable>(value: T) -> Self {
        let mut bytes = [0; 24];
        bytes[..size_of::<T>()].copy_from_slice(value.as_bytes());
        Self::Small(bytes, size_of::<T>())
    }
}

/// What a name stands for.
pub struct Entry {
    /// `None` says that the name is absent.
    pub inode: Option<Inode>,
    pub name_until: Instant,
    pub attributes: Attr,
    pub attributes_until: Instant,
}

impl Entry {
    /// Good for this one reply: the kernel may keep neither the name nor the attributes.
    pub fn uncached(inode: Inode, attributes: Attr) -> Self {
        Self { inode: Some(inode), name_until: Instant::ZERO, attributes, attributes_until: Instant::ZERO }
    }
}

/// An open `/dev/fuse`.
pub struct Device {
    fd: AsyncFd<Arc<OwnedFd>>,
    timeouts: Timeouts,
}

impl Device {
    /// `fd` must be mounted already: until then it cannot be polled.
    pub fn new(fd: Arc<OwnedFd>) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&*fd, true)?;
        // SAFETY: an `Arc<OwnedFd>` keeps one and the same descriptor open for as long as it lives.
        let fd = unsafe { AsyncFd::register_with_interest(fd, Interest::READABLE | Interest::ERROR) }?;
        Ok(Self { fd, timeouts: Timeouts::new()? })
    }

    /// The next request, or `None` once the file system is unmounted.
    pub async fn receive(&self, buffer: &mut [u8]) -> io::Result<Option<Request>> {
        loop {
            let mut ready = self.fd.ready(Interest::READABLE | Interest::ERROR).await?;
            match rustix::io::read(self.fd.get_ref(), &mut *buffer) {
                Ok(len) => return Request::parse(&buffer[..len]).map(Some).ok_or(Errno::PROTO.into()),
                Err(Errno::AGAIN) => ready.clear_ready(),
                Err(Errno::INTR | Errno::NOENT) => {}
                Err(Errno::NODEV | Errno::CONNABORTED) => return Ok(None),
                Err(errno) => return Err(errno.into()),
            }
        }
    }

    /// Whether a request is waiting to be received.
    pub fn has_request(&self) -> bool {
        let mut wanted = [PollFd::new(self.fd.get_ref(), PollFlags::IN)];
        poll(&mut wanted, Some(&Timespec::default())).is_ok() && wanted[0].revents() == PollFlags::IN
    }

    pub fn reply(&self, unique: u64, reply: Result<Reply, Errno>) {
        match reply {
            Err(errno) => self.send(unique, -errno.raw_os_error(), &mut [part(&[])]),
            Ok(Reply::None) => {}
            Ok(Reply::Empty) => self.send(unique, 0, &mut [part(&[])]),
            Ok(Reply::Small(bytes, len)) => self.send(unique, 0, &mut [part(&[]), part(&bytes[..len])]),
            Ok(Reply::Data(data)) => self.send(unique, 0, &mut [part(&[]), part(&data)]),
            Ok(Reply::Attributes(attributes, until)) => {
                let timeout = self.timeouts.for_attributes(until);
                self.send(unique, 0, &mut [part(&[]), timeout, part(attributes.as_bytes())]);
            }
            Ok(Reply::Entry(entry)) => self.send_entry(unique, &entry, &[]),
            Ok(Reply::Created(entry, opened)) => self.send_entry(unique, &entry, opened.as_bytes()),
        }
    }

    fn send_entry(&self, unique: u64, entry: &Entry, trailer: &[u8]) {
        // Inode numbers are never reused, so their generation is always zero.
        let identity = [entry.inode.map_or(0, |inode| inode.0), 0];
        let timeouts = self.timeouts.for_entry(entry.name_until, entry.attributes_until);
        let attributes = part(entry.attributes.as_bytes());
        self.send(
            unique,
            0,
            &mut [part(&[]), part(identity.as_bytes()), timeouts, attributes, part(trailer)],
        );
    }

    /// Sends `parts`, the first of which is left for the header.
    fn send(&self, unique: u64, error: i32, parts: &mut [libc::iovec]) {
        let len = size_of::<OutHeader>() + parts.iter().map(|part| part.iov_len).sum::<usize>();
        let header = OutHeader { len: len as u32, error, unique };
        parts[0] = part(header.as_bytes());
        // SAFETY: every part points at memory that the caller keeps alive. They are not slices
        // because a signal handler may store to the timeouts.
        if unsafe { libc::writev(self.fd.as_raw_fd(), parts.as_ptr(), parts.len() as _) } < 0 {
            let error = io::Error::last_os_error();
            // ENOENT: the connection has been aborted, which `receive` is about to report.
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("the kernel refused a reply: {error}");
            }
        }
    }

    /// Expires a file's attributes and ACLs, and voids those in replies still in flight.
    /// Returns false if the kernel has no such inode, or not yet.
    pub fn expire_attributes(&self, inode: Inode) -> bool {
        let body = InvalidateInodeOut { node: inode.0, offset: -1, len: 0 };
        notify(self.fd.get_ref(), abi::NOTIFY_INVALIDATE_INODE, body.as_bytes(), 0) != Err(Errno::NOENT)
    }
}

fn part(bytes: &[u8]) -> libc::iovec {
    libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() }
}

/// Sends a notification, followed by `unreadable` bytes that fault when the kernel gets to them.
pub(super) fn notify(fd: impl AsFd, code: i32, body: &[u8], unreadable: usize) -> Result<(), Errno> {
    let header =
        OutHeader { len: (size_of::<OutHeader>() + body.len() + unreadable) as u32, error: code, unique: 0 };
    let nothing = libc::iovec { iov_base: std::ptr::null_mut(), iov_len: unreadable };
    let parts = [part(header.as_bytes()), part(body), nothing];
    // SAFETY: the kernel only reads the parts, and turns a bad address into `EFAULT`.
    match unsafe { libc::writev(fd.as_fd().as_raw_fd(), parts.as_ptr(), parts.len() as _) } {
        0.. => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}
