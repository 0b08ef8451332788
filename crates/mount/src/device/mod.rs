//! The connection to the real kernel: requests in; replies and notifications out.
//!
//! Each is exactly one system call. No timeout sent from here outlasts the deadline it was given.

#![allow(unsafe_code)]

pub mod board;
mod callers;
mod copies;
mod fills;
pub mod habits;
pub mod held_pages;
pub mod notifier;
mod order;
pub mod own_calls;
pub mod probe;
mod requests;
mod responders;
mod senders;
pub mod timeouts;
pub mod waker;
pub mod walker;
mod watchdog;
mod workload;

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use allmend_fuse::protocol::abi::{self, InvalidateInodeOut, NodeId, OutHeader};
use allmend_fuse::protocol::notification::Notification;
use allmend_fuse::protocol::reply::Reply;
use allmend_fuse::tables::{Note, Tables};
use allmend_fuse::{Holding, Kernel, Offers, Rights, Walker};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::callers::checks::Glances;
use crate::callers::procfs::Procfs;
use crate::device::board::{Board, List};
use crate::device::fills::Fills;
use crate::device::notifier::Notifier;
use crate::device::own_calls::OwnCalls;
use crate::device::requests::Requests;
use crate::device::responders::Means;
use crate::device::timeouts::Timeouts;
use crate::mountpoint::{Connection, Mountpoint};

/// An open `/dev/fuse`.
pub struct Device {
    fd: Arc<OwnedFd>,
    requests: Requests,
    pub fills: Fills,
    timeouts: Timeouts,
    notifier: Notifier,
    procfs: Procfs,
    glances: Glances,
    pub board: Rc<Board>,
    own_calls: OwnCalls,
    connection: Connection,
    /// Where it is mounted.
    path: PathBuf,
}

impl Device {
    /// `fd` must be mounted already: until then it cannot be polled.
    pub fn new(fd: OwnedFd, procfs: Procfs, mountpoint: &Mountpoint) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&fd, true)?;
        let fd = Arc::new(fd);
        let notifier = Notifier::new(fd.clone());
        let connection = mountpoint.connection();
        let own_calls = OwnCalls::new(mountpoint.path(), connection);
        Ok(Self {
            requests: Requests::new(fd.clone())?,
            fd,
            fills: Fills::default(),
            timeouts: Timeouts::new()?,
            notifier,
            procfs,
            glances: Glances::default(),
            board: Board::new()?,
            own_calls,
            connection,
            path: mountpoint.path().to_owned(),
        })
    }

    /// See [`OwnCalls::call`].
    pub async fn own_call<T: Send + 'static>(
        &self,
        file: Arc<OwnedFd>,
        call: impl FnOnce(&OwnedFd) -> T + Send + 'static,
    ) -> Option<T> {
        self.own_calls.call(file, call).await
    }

    /// The next request, or `None` once the file system is unmounted.
    pub async fn receive(&self) -> io::Result<Option<Bytes>> {
        Ok(self.requests.receive().await?.inspect(|request| self.note(request)))
    }

    /// The same, but `None` also if no request is waiting.
    pub fn try_receive(&self) -> Option<Bytes> {
        self.requests.try_receive().inspect(|request| self.note(request))
    }

    /// Lets other threads send replies and read requests whenever that is worth it, and answer those among the `offers`.
    pub fn allow_threads(&self, offers: &Arc<Offers>) {
        let (device, note_request) = (self.fd.clone(), Arc::new(self.board.request_noter()));
        self.requests.allow_threads(Means { device, offers: offers.clone(), note_request });
    }

    /// Keeps each request in `tables` from now on, from its read until its reply.
    pub fn keep_copies(&self, tables: &Rc<Tables>) {
        copies::empty_inbox(tables);
        _ = self.requests.copies.set(tables.clone());
    }

    fn drop_copy(&self, unique: u64) {
        self.requests.copies.get().inspect(|tables| tables.write_note(Note::Request(unique), &[]));
    }

    /// False if the kernel takes no notification any more, as newer ones do not after `umount -f`.
    pub async fn drop_pages_of_open_files(&self) -> bool {
        let notices = self.board.notices();
        let open =
            (0..notices.places_used(List::Open)).filter_map(|place| notices.inode_at(List::Open, place));
        self.notifier
            .start_all(open.map(|inode| Notification::DropPages(inode, 0..u64::MAX)).collect())
            .await;
        self.expire_attributes(NodeId::ROOT)
    }

    /// Whether all requests have come from one thread lately.
    pub fn has_one_caller(&self) -> bool {
        self.requests.has_one_caller()
    }

    /// Has the responders read no more. Call it when [`Self::receive`] will not be called again.
    pub fn end_responders(&self) {
        self.requests.end_spell();
    }

    fn note(&self, request: &[u8]) {
        if let Ok((header, _)) = abi::InHeader::read_from_prefix(request) {
            self.board.note_request(header.unique & !allmend_fuse::RESENT);
        }
        self.fills.note(request);
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl Kernel for Device {
    fn reply(&self, unique: u64, reply: Result<Reply, Errno>) {
        self.fills.note_reply(unique);
        if let Ok(Reply::Pieces(pieces)) = reply {
            senders::send(&self.fd, &self.requests, unique, pieces);
            return self.drop_copy(unique);
        }
        let (head, timeouts, [first, second]) = reply.as_ref().unwrap_or(&Reply::Empty).parts();
        let mut parts = [part(&[]), part(head), self.timeouts.publish(timeouts), part(first), part(second)];
        let error = reply.as_ref().err().map_or(0, |errno| -errno.raw_os_error());
        let header = OutHeader::before(parts.iter().map(|part| part.iov_len).sum(), error, unique);
        parts[0] = part(header.as_bytes());
        write_reply(&self.fd, &parts);
        self.drop_copy(unique);
    }

    fn expire_attributes(&self, inode: NodeId) -> bool {
        expire_attributes(self.fd.as_fd(), inode)
    }

    fn notify(&self, notification: Notification) -> LocalBoxFuture<'static, bool> {
        self.notifier.start(notification).boxed_local()
    }

    fn expire_dentries(&self, dir: NodeId, names: Vec<Bytes>) -> LocalBoxFuture<'static, ()> {
        let notifications = names.into_iter().map(|name| Notification::ExpireDentry(dir, name));
        self.notifier.start_all(notifications.collect()).boxed_local()
    }

    fn timeout_rounding(&self) -> std::time::Duration {
        self.timeouts.rounding
    }

    fn can_expire_names(&self) -> bool {
        probe::handles_expire_names()
    }

    fn expire_names(&self, inodes: Vec<NodeId>) -> LocalBoxFuture<'static, bool> {
        self.own_calls.expire_names(inodes).boxed_local()
    }

    fn review(&self, inodes: Vec<NodeId>) -> LocalBoxFuture<'static, Option<allmend_fuse::Review>> {
        self.own_calls.review(inodes).boxed_local()
    }

    fn has_yet_to_raise(&self, inode: NodeId) -> bool {
        self.notifier.has_yet_to_raise(inode)
    }

    fn has_request(&self) -> bool {
        self.requests.has_any()
    }

    fn is_cut_off(&self) -> bool {
        events(&self.fd).contains(PollFlags::ERR)
    }

    fn habits(&self) -> allmend_fuse::Habits {
        habits::seen()
    }

    fn learn_generations(&self, of: allmend_fuse::Generations) {
        _ = self.own_calls.generations.set(of);
    }

    fn times_requests_out(&self) -> bool {
        crate::request_timeout_setting().is_some()
    }

    fn has_security_labels(&self) -> bool {
        ["/sys/fs/selinux/enforce", "/sys/fs/smackfs/load"].iter().any(|it| std::path::Path::new(it).exists())
    }

    fn size_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<u64>> {
        self.own_calls.size_of(inode).boxed_local()
    }

    fn rights_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<Rights>> {
        self.own_calls.rights_of(inode).boxed_local()
    }

    fn stat(&self, inode: NodeId) -> LocalBoxFuture<'static, u32> {
        self.own_calls.stat(inode).boxed_local()
    }

    fn outlast_write_backs(&self, inode: NodeId, bytes: Range<u64>) -> LocalBoxFuture<'static, bool> {
        self.own_calls.read_nothing(inode, bytes).boxed_local()
    }

    fn outlast_lock_holder(&self, inode: NodeId) -> LocalBoxFuture<'static, bool> {
        self.own_calls.seek(inode).boxed_local()
    }

    fn expect_dirty_pages(&self) -> LocalBoxFuture<'static, ()> {
        self.own_calls.make_spare().boxed_local()
    }

    fn expect_no_dirty_pages(&self) {
        self.own_calls.drop_spare();
    }

    fn send_dirty_pages(&self) -> LocalBoxFuture<'static, bool> {
        self.own_calls.syncfs().boxed_local()
    }

    fn send_dirty_pages_of(
        &self,
        inode: NodeId,
        bytes: Range<u64>,
        waits: bool,
    ) -> LocalBoxFuture<'static, bool> {
        self.own_calls.write_back(inode, bytes, waits).boxed_local()
    }

    fn hold_pages(
        &self,
        inode: NodeId,
        parts: Vec<Range<u64>>,
        only_user: Option<u32>,
    ) -> LocalBoxFuture<'static, Option<Holding>> {
        self.own_calls.hold_pages(inode, parts, only_user).boxed_local()
    }

    fn has_futexes(&self) -> bool {
        true
    }

    fn wake_futexes(&self, inode: NodeId, offsets: Vec<u64>) -> LocalBoxFuture<'static, bool> {
        self.own_calls.wake_futexes(inode, offsets).boxed_local()
    }

    fn background_max(&self) -> u64 {
        /// Only `CAP_SYS_ADMIN` on the host is exempt (`process_init_limits`), and too low a figure does no harm.
        static FOR_USERS: LazyLock<Option<u16>> = LazyLock::new(|| {
            std::fs::read_to_string("/sys/module/fuse/parameters/max_user_bgreq").ok()?.trim().parse().ok()
        });
        // That is what a machine with 1 GiB gets (`sanitize_global_limit`).
        FOR_USERS.unwrap_or(300).into()
    }

    fn note_waiter(&self, thread: u32) {
        self.own_calls.note_waiter(thread);
    }

    fn is_ours(&self, thread: u32) -> bool {
        self.own_calls.is_ours(thread)
    }

    fn is_own_stat(&self, thread: u32) -> bool {
        self.own_calls.is_stat(thread)
    }

    fn walker(&self, names: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>> {
        walker::start((self.path.clone(), self.connection), walker::Errand::Walk(names)).boxed_local()
    }

    fn repeater(&self, paths: [Vec<Bytes>; 2], is_exchange: bool) -> LocalBoxFuture<'static, Option<Walker>> {
        walker::start((self.path.clone(), self.connection), walker::Errand::Rename { paths, is_exchange })
            .boxed_local()
    }

    fn request_pages_limit(&self) -> Option<u16> {
        request_pages_limit()
    }

    fn page_bytes(&self) -> u64 {
        rustix::param::page_size() as u64
    }

    fn awaits_quiet(&self) -> bool {
        true
    }
}

fn write_reply(fd: &OwnedFd, parts: &[libc::iovec]) {
    match write(fd, parts) {
        // The connection has been aborted, which `receive` is about to report.
        Ok(()) | Err(Errno::NOENT) => {}
        Err(errno) => tracing::warn!("the kernel refused a reply: {errno}"),
    }
}

pub(crate) fn expire_attributes(fd: BorrowedFd<'_>, inode: NodeId) -> bool {
    let body = InvalidateInodeOut { node: inode.0, offset: -1, len: 0 };
    let header = OutHeader::before(size_of_val(&body), abi::NOTIFY_INVALIDATE_INODE, 0);
    was_found(fd, write(fd, &[part(header.as_bytes()), part(body.as_bytes())]))
}

/// `fs.fuse.max_pages_limit`, if the kernel has that setting.
pub(crate) fn request_pages_limit() -> Option<u16> {
    std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok()?.trim().parse().ok()
}

/// Sends a notification, and waits for it. False if the kernel had nothing by that name.
pub(crate) fn notify(fd: impl AsFd, notification: &Notification) -> bool {
    let (bytes, unreadable) = notification.to_bytes();
    let nothing = libc::iovec { iov_base: std::ptr::null_mut(), iov_len: unreadable };
    match (notification, write(&fd, &[part(&bytes), nothing])) {
        // The size is raised before either can happen.
        (Notification::RaiseSize(..), Err(Errno::FAULT | Errno::NOMEM)) => true,
        (Notification::AwaitLock(_), Err(Errno::NOTDIR)) => true,
        (Notification::Prune(_), Err(_)) => false,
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

fn events(fd: impl AsFd) -> PollFlags {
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
