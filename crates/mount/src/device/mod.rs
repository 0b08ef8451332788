//! The connection to the real kernel: requests in; replies and notifications out.
//!
//! Each is exactly one system call. No timeout sent from here outlasts the deadline it was given.

#![allow(unsafe_code)]

pub mod board;
mod copies;
mod held_pages;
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
mod workload;

use std::collections::BTreeSet;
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
use allmend_fuse::{
    Buffer, Check, Credentials, Holding, Kernel, Offers, Place, Posted, Purpose, Rights, Sight, Transfer,
    Walker, Write, WriteCall,
};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::callers::checks::{self, Glances};
use crate::callers::priority::LOAN;
use crate::callers::procfs::{self, Procfs};
use crate::callers::{purposes, syscall, writers};
use crate::device::board::{Board, List};
use crate::device::notifier::Notifier;
use crate::device::own_calls::OwnCalls;
use crate::device::requests::Requests;
use crate::device::responders::Means;
use crate::device::timeouts::Timeouts;
use crate::mountpoint::{Connection, Mountpoint};
use crate::threads::spawn_blocking;

/// How long a look at a caller's memory may take. The guess that then stands is the one that loses no data.
const LOOK_MAX: std::time::Duration = std::time::Duration::from_secs(2);

/// An open `/dev/fuse`.
pub struct Device {
    fd: Arc<OwnedFd>,
    requests: Requests,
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
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }
}

impl Kernel for Device {
    fn reply(&self, unique: u64, reply: Result<Reply, Errno>) {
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

    fn review(&self, inodes: Vec<NodeId>) -> LocalBoxFuture<'static, Option<Vec<Option<Rights>>>> {
        self.own_calls.review(inodes).boxed_local()
    }

    fn has_yet_to_raise(&self, inode: NodeId) -> bool {
        self.notifier.has_yet_to_raise(inode)
    }

    fn has_request(&self) -> bool {
        self.requests.has_any()
    }

    fn keep_callers(&self, until: allmend_env::Instant) -> bool {
        self.board.keep_callers(until);
        !self.is_cut_off()
    }

    fn is_cut_off(&self) -> bool {
        events(&self.fd).contains(PollFlags::ERR)
    }

    fn serves(&self, thread: u32, uid: u32) -> bool {
        self.procfs.serves(thread, uid)
    }

    fn credentials(&self, thread: u32, uid: u32, gid: u32) -> Option<Credentials> {
        self.procfs.credentials(thread, uid, gid)
    }

    fn has_run(&self, thread: u32) -> LocalBoxFuture<'static, ()> {
        procfs::has_run(thread).boxed_local()
    }

    fn lend_priority(&self, thread: u32) {
        let board = self.board.clone();
        if let Some(loan) = board.notices().loans.lend(thread) {
            allmend_env::spawn(allmend_env::sleep(LOAN).map(move |()| board.notices().loans.end(loan)));
        }
    }

    fn look_at(&self, thread: u32) -> LocalBoxFuture<'static, Sight> {
        procfs::look_at(thread).boxed_local()
    }

    fn has_gone_on(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || syscall::has_gone_on(thread)).map(Result::unwrap_or_default).boxed_local()
    }

    fn may_wait_for_page(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || syscall::may_wait_for_page(thread));
        look.map(|may| may.unwrap_or(true)).boxed_local()
    }

    fn write_call(&self, write: Write, needs_place: bool) -> LocalBoxFuture<'static, WriteCall> {
        let connection = self.connection;
        let look = spawn_blocking(move || writers::write_call(&write, needs_place, connection));
        look.map(|call| call.unwrap_or(WriteCall::at(Place::Doubtful))).boxed_local()
    }

    fn hides_call(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || procfs::read(thread, "syscall").is_none())
            .map(|it| it.unwrap_or(true))
            .boxed_local()
    }

    fn may_be_a_piece(&self, write: &Write) -> bool {
        !self.glances.is_writing(write.thread, write.data.len())
    }

    fn passes_on_syncs(&self) -> bool {
        self.connection.major != 0
    }

    fn has_short_words(&self, thread: u32) -> bool {
        crate::callers::dialects::has_short_words(thread)
    }

    fn is_ring_worker(&self, thread: u32) -> bool {
        procfs::is_ring_worker(thread)
    }

    fn may_be_in_a_ring(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || writers::may_be_in_a_ring(thread));
        // The look may wait for a `munmap` or an `execve` that waits for this request.
        allmend_env::timeout(LOOK_MAX, look).map(|it| !matches!(it, Ok(Ok(false)))).boxed_local()
    }

    fn goes_by_position(&self, transfer: Transfer) -> LocalBoxFuture<'static, bool> {
        let Transfer { thread, is_after_ring, .. } = transfer;
        let look = async move {
            allmend_env::failpoint("mount.position.before_look").await;
            spawn_blocking(move || writers::goes_by_position(transfer)).await.ok()
        };
        // In doubt it does, if a ring is known to be involved.
        let guess = move || is_after_ring || procfs::is_ring_worker(thread);
        allmend_env::timeout(LOOK_MAX, look)
            .map(move |it| it.ok().flatten().unwrap_or_else(guess))
            .boxed_local()
    }

    fn is_in_queued_try(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || syscall::is_in_queued_try(thread)).map(|it| it.unwrap_or(true)).boxed_local()
    }

    fn asks_to_truncate(&self, thread: u32, size: u64) -> LocalBoxFuture<'static, Option<bool>> {
        writers::asks_to_truncate(thread, size, LOOK_MAX).boxed_local()
    }

    fn has_as_output(&self, thread: u32, ino: u64) -> bool {
        crate::callers::descriptors::has_as_output(thread, ino)
    }

    fn kept_open(&self, thread: u32, among: BTreeSet<u64>) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        let look = spawn_blocking(move || crate::callers::descriptors::kept_open(thread, &among));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn purpose(&self, thread: u32) -> LocalBoxFuture<'static, Purpose> {
        let look = spawn_blocking(move || purposes::purpose(thread));
        look.map(|purpose| purpose.unwrap_or(Purpose::Unknown)).boxed_local()
    }

    fn program_of(&self, thread: u32) -> Option<allmend_fuse::Program> {
        crate::callers::programs::program_of(thread)
    }

    fn command_of(&self, process: u32) -> LocalBoxFuture<'static, Option<String>> {
        let look = spawn_blocking(move || crate::callers::programs::command_of(process));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_changing_owner(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_changing_owner(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_opening_handle(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_opening_handle(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_examining_link(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_examining_link(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn learn_generations(&self, of: allmend_fuse::Generations) {
        _ = self.own_calls.generations.set(of);
    }

    fn is_listing_xattrs(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || purposes::is_listing_xattrs(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn open_flags(&self, thread: u32) -> LocalBoxFuture<'static, Option<libc::c_int>> {
        let look = spawn_blocking(move || purposes::open_flags(thread));
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn is_checking(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = spawn_blocking(move || checks::check(thread, 0).is_some());
        look.map(Result::unwrap_or_default).boxed_local()
    }

    fn check_by(&self, thread: u32, uid: u32) -> LocalBoxFuture<'static, Option<Check>> {
        match self.glances.check(thread, uid) {
            Some(check) => std::future::ready(check).boxed_local(),
            None => spawn_blocking(move || checks::check(thread, uid))
                .map(Result::unwrap_or_default)
                .boxed_local(),
        }
    }

    fn is_about_to_create(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        let look = move || checks::is_about_to_create(thread);
        match self.glances.is_about_to_create(thread) {
            Some(is) => std::future::ready(is).boxed_local(),
            None => spawn_blocking(look).map(Result::unwrap_or_default).boxed_local(),
        }
    }

    fn note_probe(&self, thread: u32, ino: u64) {
        self.own_calls.note_probe(thread, ino);
    }

    fn times_requests_out(&self) -> bool {
        crate::request_timeout_setting().is_some()
    }

    fn own_ids(&self, thread: u32) -> Option<(u32, u32)> {
        procfs::ids_in(&procfs::read(thread, "status")?)
    }

    fn keeps_set_id(&self, thread: u32, group: Option<u32>) -> bool {
        procfs::keeps_set_id(thread, group) == Some(true)
    }

    fn may_hold_former(&self, thread: u32, name: Vec<u8>) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || syscall::may_hold_former(thread, &name))
            .map(|it| it.unwrap_or(true))
            .boxed_local()
    }

    fn holds_without_namesake(&self, thread: u32, ino: u64) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || syscall::holds_without_namesake(thread, ino))
            .map(Result::unwrap_or_default)
            .boxed_local()
    }

    fn is_in_first_user_namespace(&self, thread: u32) -> bool {
        procfs::is_in_first_user_namespace(thread)
    }

    fn has_security_labels(&self) -> bool {
        ["/sys/fs/selinux/enforce", "/sys/fs/smackfs/load"].iter().any(|it| std::path::Path::new(it).exists())
    }

    fn is_within(&self, thread: u32, start: &'static str) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || checks::is_within(thread, start)).map(Result::unwrap_or_default).boxed_local()
    }

    fn is_revalidating_overlay(&self, thread: u32) -> LocalBoxFuture<'static, bool> {
        spawn_blocking(move || checks::is_revalidating_overlay(thread))
            .map(Result::unwrap_or_default)
            .boxed_local()
    }

    fn buffer_of(
        &self,
        thread: u32,
        ino: u64,
        bytes: Range<u64>,
        may_repeat: bool,
    ) -> LocalBoxFuture<'static, Buffer> {
        let connection = self.connection;
        let file_below = self.own_calls.prober();
        let look = spawn_blocking(move || {
            syscall::buffer_of(thread, connection, ino, bytes, may_repeat, file_below)
        });
        look.map(|buffer| buffer.unwrap_or(Buffer::MappedSomewhere)).boxed_local()
    }

    fn size_of(&self, inode: NodeId) -> LocalBoxFuture<'static, Option<u64>> {
        self.own_calls.size_of(inode).boxed_local()
    }

    fn rights_of(&self, inode: NodeId, is_open: bool) -> LocalBoxFuture<'static, Option<Rights>> {
        self.own_calls.rights_of(inode, is_open).boxed_local()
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

    fn held_files(&self) -> LocalBoxFuture<'static, BTreeSet<u64>> {
        self.own_calls.held_files().boxed_local()
    }

    fn has_futexes(&self) -> bool {
        true
    }

    fn futex_waits(&self) -> LocalBoxFuture<'static, BTreeSet<(u64, u64)>> {
        self.own_calls.futex_waits().boxed_local()
    }

    fn wake_futexes(&self, inode: NodeId, offsets: Vec<u64>) -> LocalBoxFuture<'static, bool> {
        self.own_calls.wake_futexes(inode, offsets).boxed_local()
    }

    fn copies_under_way(
        &self,
        threads: Vec<u32>,
        which: allmend_fuse::Copies,
    ) -> LocalBoxFuture<'static, Option<Vec<allmend_fuse::FileBytes>>> {
        let connection = self.connection;
        spawn_blocking(move || crate::callers::copiers::copies_under_way(connection, &threads, which))
            .map(Result::ok)
            .boxed_local()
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

    fn is_reading_xattr(&self, thread: u32, name: &'static [u8]) -> LocalBoxFuture<'static, Option<bool>> {
        let look = spawn_blocking(move || syscall::is_reading_xattr(thread, name));
        look.map(|is_reading| is_reading.ok().flatten()).boxed_local()
    }

    fn killed(&self, thread: u32, may_be_gone: bool) -> LocalBoxFuture<'static, ()> {
        procfs::killed(thread, may_be_gone).boxed_local()
    }

    fn post_pages(&self, inode: NodeId, may_be_dirtied: bool) -> Option<Posted> {
        let list = if may_be_dirtied { List::Writable } else { List::Clean };
        Some(Box::new(self.board.is_watched.get().then(|| self.board.post(list, inode))??))
    }

    fn post(&self, inode: NodeId) -> Option<Posted> {
        Some(Box::new(self.board.post(List::Open, inode)?))
    }

    fn post_end(&self, inode: NodeId, size: u64) -> Option<Posted> {
        Some(Box::new(self.board.post_end(inode, size)?))
    }

    fn post_seek(&self, inode: NodeId, thread: u32) -> Option<Posted> {
        Some(Box::new(self.board.post_seek(inode, thread)?))
    }

    fn walker(&self, names: Vec<Bytes>) -> LocalBoxFuture<'static, Option<Walker>> {
        walker::start((self.path.clone(), self.connection), names).boxed_local()
    }

    fn request_pages_limit(&self) -> Option<u16> {
        std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok()?.trim().parse().ok()
    }

    fn page_bytes(&self) -> u64 {
        rustix::param::page_size() as u64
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
