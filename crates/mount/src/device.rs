//! The connection to the real kernel: requests in; replies and notifications out.
//!
//! Each is exactly one system call. No timeout sent from here outlasts the deadline it was given.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use allmend_env::Instant;
use allmend_fuse::kernel::abi::{self, InodeId, InvalidateInodeOut, OutHeader};
use allmend_fuse::kernel::notification::Notification;
use allmend_fuse::kernel::reply::Reply;
use allmend_fuse::{Credentials, Kernel};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::notifier::Notifier;
use crate::procfs::{self, Procfs};
use crate::readers::Readers;
use crate::requests::Requests;
use crate::timeouts::Timeouts;
use crate::writers::{Earlier, Lane, Writers};

/// The kernel refuses to read into a buffer that the largest write would not fit.
pub const REQUEST_BYTES_MAX: usize = abi::TRANSFER_BYTES_MAX + 4096;
const _: () = assert!(REQUEST_BYTES_MAX <= allmend_env::pool::BUFFER_BYTES);

/// Copying this much takes longer than having another thread do it.
pub const LARGE_BYTES: usize = 256 << 10;

/// For the threads that only make system calls.
pub const STACK_BYTES: usize = 128 << 10;

/// An open `/dev/fuse`.
pub struct Device {
    fd: Arc<OwnedFd>,
    pub requests: Requests,
    /// `None` on a machine that has no processors for them.
    writers: Option<Lanes>,
    timeouts: Timeouts,
    notifier: Notifier,
    procfs: Procfs,
}

struct Lanes {
    small: Arc<Writers>,
    large: Arc<Writers>,
}

impl Device {
    /// `fd` must be mounted already: until then it cannot be polled.
    pub fn new(fd: OwnedFd, procfs: Procfs, always_threaded: bool) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&fd, true)?;
        let (fd, processors) = (Arc::new(fd), std::thread::available_parallelism().map_or(0, usize::from));
        let threads_max = (processors / 4).clamp(if always_threaded { 2 } else { 0 }, 8);
        let lane = |backlog_max, linger| Writers::new(fd.clone(), Lane { threads_max, backlog_max, linger });
        let lanes = || Lanes { small: lane(8, Duration::from_micros(200)), large: lane(0, Duration::ZERO) };
        let readers = Readers::new(fd.clone(), threads_max)?;
        Ok(Self {
            requests: Requests::new(fd.clone(), readers, processors, always_threaded),
            writers: (threads_max > 0).then(lanes),
            timeouts: Timeouts::new()?,
            notifier: Notifier::new(fd.clone()),
            procfs,
            fd,
        })
    }

    /// The replies that other threads have yet to write.
    pub fn earlier_replies(&self) -> Earlier {
        Earlier::in_each(self.lanes())
    }

    fn lanes(&self) -> impl Iterator<Item = &Arc<Writers>> {
        self.writers.iter().flat_map(|lanes| [&lanes.small, &lanes.large])
    }
}

impl Kernel for Device {
    fn reply(&self, unique: u64, reply: Result<Reply, Errno>) {
        write_reply(&self.fd, unique, reply, &self.timeouts, Duration::ZERO);
    }

    fn reply_soon(&self, unique: u64, reply: Result<Reply, Errno>) {
        let is_large = matches!(&reply, Ok(Reply::Data(data)) if data.len() >= LARGE_BYTES);
        match &self.writers {
            Some(lanes) if is_large => lanes.large.send(unique, reply, &self.timeouts),
            Some(lanes) if self.requests.is_threaded() => lanes.small.send(unique, reply, &self.timeouts),
            _ => self.reply(unique, reply),
        }
    }

    fn last_stall(&self) -> Instant {
        self.lanes().map(|writers| writers.last_stall()).max().unwrap_or_default()
    }

    fn expire_attributes(&self, inode: InodeId) -> bool {
        expire_attributes(self.fd.as_fd(), inode)
    }

    fn notify(&self, notification: Notification) -> LocalBoxFuture<'static, bool> {
        self.notifier.start(notification, self.earlier_replies()).boxed_local()
    }

    fn read_backlog(&self) -> LocalBoxFuture<'_, ()> {
        self.requests.read_backlog().boxed_local()
    }

    fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials> {
        self.procfs.credentials(thread, uid, gid)
    }

    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        self.earlier_replies().written().then(move |()| procfs::has_run(thread)).boxed_local()
    }

    fn killed(&self, thread: u32) -> LocalBoxFuture<'static, ()> {
        procfs::killed(thread).boxed_local()
    }

    fn page_bytes(&self) -> u64 {
        rustix::param::page_size() as u64
    }
}

/// Writes a reply that is so `late`. `timeouts` must be this thread's.
pub fn write_reply(
    fd: &OwnedFd,
    unique: u64,
    reply: Result<Reply, Errno>,
    timeouts: &Timeouts,
    late: Duration,
) {
    let body = reply.as_ref().unwrap_or(&Reply::Empty);
    let (granted, mut parts) = (timeouts.publish(body.timeouts(), late), Vec::with_capacity(5));
    parts.push(part(&[]));
    body.lay_out(|bytes| parts.push(bytes.map_or(granted, part)));
    let error = reply.as_ref().err().map_or(0, |errno| -errno.raw_os_error());
    let header = OutHeader::before(parts.iter().map(|part| part.iov_len).sum(), error, unique);
    parts[0] = part(header.as_bytes());
    match write(fd, &parts) {
        // The connection has been aborted, which the next `read` is about to report.
        Ok(()) | Err(Errno::NOENT) => {}
        Err(errno) => tracing::warn!("the kernel refused a reply: {errno}"),
    }
}

pub fn expire_attributes(fd: BorrowedFd<'_>, inode: InodeId) -> bool {
    let body = InvalidateInodeOut { node: inode.0, offset: -1, len: 0 };
    let header = OutHeader::before(size_of_val(&body), abi::NOTIFY_INVALIDATE_INODE, 0);
    was_found(fd, write(fd, &[part(header.as_bytes()), part(body.as_bytes())]))
}

/// Sends a notification, and waits for it. False if the kernel had nothing by that name.
pub fn notify(fd: impl AsFd, notification: &Notification) -> bool {
    let (bytes, unreadable) = notification.to_bytes();
    let nothing = libc::iovec { iov_base: std::ptr::null_mut(), iov_len: unreadable };
    match (notification, write(&fd, &[part(&bytes), nothing])) {
        // The size is raised before either can happen.
        (Notification::RaiseSize(..), Err(Errno::FAULT | Errno::NOMEM)) => true,
        (Notification::Prune(_) | Notification::AwaitLock(_), Err(_)) => false,
        (_, outcome) => was_found(fd, outcome),
    }
}

/// Stops the node if the kernel has refused a notification, since it then keeps what it must not.
fn was_found(fd: impl AsFd, outcome: Result<(), Errno>) -> bool {
    match outcome {
        Ok(()) => true,
        Err(Errno::NOENT) => false,
        // Once the connection has ended, kernels refuse any notification, each with its own error.
        Err(_) if events(fd).contains(PollFlags::ERR) => false,
        Err(errno) => panic!("the kernel refused to drop something from its caches: {errno}"),
    }
}

pub fn events(fd: impl AsFd) -> PollFlags {
    let mut wanted = [PollFd::new(&fd, PollFlags::IN)];
    while poll(&mut wanted, Some(&Timespec::default())) == Err(Errno::INTR) {}
    wanted[0].revents()
}

fn part(bytes: &[u8]) -> libc::iovec {
    libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() }
}

/// The parts are not slices, because a signal handler may store to one, and another may be unreadable.
fn write(fd: impl AsFd, parts: &[libc::iovec]) -> Result<(), Errno> {
    // SAFETY: the kernel only reads the parts, and turns a bad address into `EFAULT`.
    match unsafe { libc::writev(fd.as_fd().as_raw_fd(), parts.as_ptr(), parts.len() as _) } {
        0.. => Ok(()),
        _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}
