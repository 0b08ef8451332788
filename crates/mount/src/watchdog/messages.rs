//! What the [`watchdog`](crate::watchdog) says to the kernel in its node's place. Nothing here allocates.

#![allow(unsafe_code)]

use std::io::IoSlice;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{ptr, thread};

use allmend_env::now;
use allmend_fuse::protocol::abi::{
    self, InHeader, InvalidateEntryOut, InvalidateInodeOut, NodeId, Opcode, OutHeader, REQUEST_BYTES_MAX,
    StoreOut,
};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::device::board::SharedMemory;

/// The node's device.
#[derive(Clone, Copy)]
pub struct Messenger<'a>(pub BorrowedFd<'a>);

impl Messenger<'_> {
    /// As `Notification::DropPages`, for a whole file. False if the connection had ended, so that they may still be there.
    pub fn drop_pages(self, inode: NodeId) -> bool {
        // A length of zero stands for "to the end".
        self.drop_some_pages(inode, 0..0) || !self.has_ended()
    }

    /// False if the kernel does not have the inode, or no longer listens.
    pub fn drop_some_pages(self, inode: NodeId, pages: Range<u64>) -> bool {
        let page = rustix::param::page_size() as i64;
        let (offset, len) = (pages.start as i64 * page, (pages.end - pages.start) as i64 * page);
        self.send(
            abi::NOTIFY_INVALIDATE_INODE,
            0,
            InvalidateInodeOut { node: inode.0, offset, len }.as_bytes(),
        )
    }

    /// As `Notification::AwaitLock`.
    pub fn await_lock(self, inode: NodeId) {
        let head = InvalidateEntryOut { directory: inode.0, name_len: 1, flags: 0 };
        let header = OutHeader::before(size_of_val(&head) + 2, abi::NOTIFY_INVALIDATE_ENTRY, 0);
        _ = rustix::io::writev(self.0, &[header.as_bytes(), head.as_bytes(), b"-\0"].map(IoSlice::new));
    }

    /// Makes the kernel ask before it shows the attributes again. It leaves the pages alone.
    pub fn expire_attributes(self, inode: NodeId) {
        let body = InvalidateInodeOut { node: inode.0, offset: -1, len: 0 };
        self.send(abi::NOTIFY_INVALIDATE_INODE, 0, body.as_bytes());
    }

    /// As `Notification::RaiseSize`.
    pub fn raise_size(self, inode: NodeId, size: u64) {
        let body = StoreOut { node: inode.0, offset: size - 1, size: 1, ..Default::default() };
        let header = OutHeader::before(size_of_val(&body) + 1, abi::NOTIFY_STORE, 0);
        let part =
            |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let unreadable = libc::iovec { iov_base: ptr::null_mut(), iov_len: 1 };
        let parts = [part(header.as_bytes()), part(body.as_bytes()), unreadable];
        // SAFETY: the kernel only reads the parts, and turns a bad address into `EFAULT`.
        unsafe { libc::writev(self.0.as_raw_fd(), parts.as_ptr(), parts.len() as _) };
    }

    /// Whether the last mount has gone. The kernel then finds not even the root (`fuse_mount_remove`, `fuse_ilookup`), and
    /// a store of no bytes asks that without any effect. It may block behind another notification.
    pub fn is_unmounted(self) -> bool {
        let body = StoreOut { node: NodeId::ROOT.0, ..Default::default() };
        let header = OutHeader::before(size_of_val(&body), abi::NOTIFY_STORE, 0);
        rustix::io::writev(self.0, &[header.as_bytes(), body.as_bytes()].map(IoSlice::new))
            == Err(Errno::NOENT)
    }

    /// Puts the requests that the node had read back in the queue. False before Linux 6.9, which cannot.
    pub fn resend_requests(self) -> bool {
        self.send(abi::NOTIFY_RESEND, 0, &[])
    }

    /// Fails whichever of the requests with these `numbers` the node had read. Odd numbers are those of interrupts.
    pub fn refuse_read_requests(self, numbers: Range<u64>) {
        numbers
            .filter(|unique| *unique > 0 && unique % 2 == 0)
            .for_each(|unique| _ = self.send(-libc::ENOTCONN, unique, &[]));
    }

    /// Fails the requests that come for so long. False if there will be no more.
    pub fn refuse_requests(self, length: Duration) -> bool {
        // SAFETY: it consists of bytes.
        let Ok(mut buffer) = (unsafe { SharedMemory::<[u8; REQUEST_BYTES_MAX]>::zeroed() }) else {
            thread::sleep(length);
            return true;
        };
        let began = now();
        while let Some(left) = length.checked_sub(began.elapsed()) {
            match rustix::io::read(self.0, &mut buffer[..]) {
                Ok(length) => match InHeader::read_from_prefix(&buffer[..length]) {
                    // The kernel would answer every later call with an error of its own.
                    Ok((header, _)) if header.opcode == Opcode::Init as u32 => return false,
                    Ok((header, body)) => {
                        let error = allmend_fuse::error_filter(header.opcode, body)(Errno::NOTCONN);
                        self.send(-error.raw_os_error(), header.unique, &[]);
                    }
                    Err(_) => return false,
                },
                Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => {
                    let _ = poll(&mut [PollFd::new(&self.0, PollFlags::IN)], left.try_into().ok().as_ref());
                }
                Err(_) => return false,
            }
        }
        true
    }

    pub fn has_ended(self) -> bool {
        let mut wanted = [PollFd::new(&self.0, PollFlags::empty())];
        poll(&mut wanted, Some(&Default::default())).is_err() || wanted[0].revents().contains(PollFlags::ERR)
    }

    /// Writes a reply or a notification. False if the kernel has refused it.
    fn send(self, code: i32, unique: u64, body: &[u8]) -> bool {
        let header = OutHeader::before(body.len(), code, unique);
        rustix::io::writev(self.0, &[header.as_bytes(), body].map(IoSlice::new)).is_ok()
    }
}
