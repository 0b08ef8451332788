//! A second process, which does for the kernel what a dead or paused node cannot.
//!
//! **It drops the pages of open files,** when the node has fallen silent and again when it has ended. A mapping or a
//! `splice` checks no timeout, and would show them for ever. After the end it also raises those files' sizes, so that
//! a `splice` fails where it would find an end that other nodes have since moved. A seek that the node has answered
//! is first left to read the true size.
//!
//! **It fails every request** from the node's end on, as the kernel would if the device had been closed. It first waits
//! until no directory's owner can act on one any more.
//!
//! **It then ends the connection.** The kernel does that when the device is closed, which is when the last thread has
//! exited. But a thread in the middle of an invalidation may be waiting, unkillably, for a lock that an unanswered
//! request holds; and that request waits for the connection to end.
//!
//! It is forked from a process with threads, so it makes only plain system calls, and allocates nothing.

#![allow(unsafe_code)]

pub mod board;
pub mod combing;

use std::io::IoSlice;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{io, mem, ptr, thread};

use allmend_env::{Instant, now};
use allmend_fuse::protocol::abi::{
    self, InHeader, InvalidateInodeOut, NodeId, Opcode, OutHeader, REQUEST_BYTES_MAX, StoreOut,
};
use allmend_fuse::{LAST_SIZE, WAIT_FOR_UNSEEN};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Pid, WaitOptions};
use zerocopy::{FromBytes, IntoBytes};

use crate::callers::procfs::block_until_run;
use crate::mountpoint::Connection;
use crate::watchdog::board::{Board, Notices, SharedMemory};
use crate::watchdog::combing::comb;

/// The descriptors that the watchdog keeps.
const ABORT: libc::c_int = 0;
const DEVICE: libc::c_int = 1;

/// A sweeper that has not moved on to another file for this long is taken to be blocked.
const BLOCKED_AFTER: Duration = Duration::from_millis(5);
const SWEEPERS_MAX: usize = 256;
/// How long the last sweepers are waited for. One that is blocked goes on once the connection has ended.
const SWEEP_END_MAX: Duration = Duration::from_millis(200);

/// How long seeks are waited for that get no processor. Until then a `splice` finds the old end of their files.
const SEEKS_MAX: Duration = Duration::from_secs(10);

/// How often the board is looked at while the node is silent.
const SILENT_POLL: Duration = Duration::from_millis(100);

/// How long requests are failed after a kill. To end the connection fails those under way with another error than
/// `ENOTCONN`, and whoever has just reaped the node should not get that.
const LINGER: Duration = Duration::from_millis(1500);

/// The second process. Dropping it has it do what it does when the node dies, and waits for that.
pub struct Watchdog {
    abort: OwnedFd,
    process: Pid,
}

impl Watchdog {
    /// Watches the calling thread, on behalf of the connection with this number and this `device`.
    pub fn start(connection: Connection, device: BorrowedFd<'_>, board: &Board) -> io::Result<Self> {
        let abort = open_abort_file(connection)?;
        let parent = rustix::process::getpid().as_raw_nonzero().get();
        let (mut heard, ready) = io::pipe()?;
        // SAFETY: the child makes only async-signal-safe calls and never returns.
        let watchdog = match unsafe { libc::fork() } {
            0 => watch(parent, [abort.as_raw_fd(), device.as_raw_fd(), ready.as_raw_fd()], board.notices()),
            -1 => return Err(io::Error::last_os_error()),
            child => Self { abort, process: Pid::from_raw(child).expect("a child's pid is positive") },
        };
        // Until it has closed its copies, the sockets would outlive a kill of this process.
        drop(ready);
        io::copy(&mut heard, &mut io::sink())?;
        Ok(watchdog)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // SAFETY: plain system calls, on a child that has not been reaped.
        unsafe {
            libc::kill(self.process.as_raw_pid(), libc::SIGRTMAX());
            libc::kill(self.process.as_raw_pid(), libc::SIGCONT);
        }
        while rustix::process::waitpid(Some(self.process), WaitOptions::empty()).err() == Some(Errno::INTR) {}
        // It may have been killed.
        let _ = rustix::io::write(&self.abort, b"1");
    }
}

pub(crate) fn open_abort_file(connection: Connection) -> io::Result<OwnedFd> {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    let path = format!("{}/abort", connection.control_number());
    if let Ok(file) = rustix::fs::open(format!("/sys/fs/fuse/connections/{path}"), flags, Mode::empty()) {
        return Ok(file);
    }
    // Containers seldom have the control file system mounted; this instance is attached nowhere.
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(rustix::fs::openat(root, path, flags, Mode::empty())?)
}

/// The watchdog's whole life. It closes every descriptor but `abort` and `device`, with `ready` last.
fn watch(parent: libc::pid_t, [abort, device, ready]: [libc::c_int; 3], notices: &Notices) -> ! {
    // SAFETY: plain system calls on memory of this frame, in a process that owns its descriptors.
    unsafe {
        let (has_ended, died) = (libc::SIGRTMAX(), libc::SIGRTMAX() - 1);
        let (mut all, mut awaited): (libc::sigset_t, libc::sigset_t) = mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_SETMASK, &all, ptr::null_mut());
        // A signal for the node's whole process group must not take us along.
        libc::setsid();
        libc::prctl(libc::PR_SET_NAME, c"fuse-watchdog".as_ptr());
        libc::prctl(libc::PR_SET_PDEATHSIG, died);
        libc::dup2(abort, ABORT);
        libc::dup2(device, DEVICE);
        libc::dup2(ready, 2);
        libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, 0);
        crate::mountpoint::hold_namespace();
        libc::close(2);
        libc::sigaddset(&mut awaited, has_ended);
        libc::sigaddset(&mut awaited, died);
        let (mut swept_for, mut signal) = (None, -1);
        while signal < 0 && libc::getppid() == parent {
            let silent_from = notices.silent_from();
            let left = silent_from.saturating_duration_since(now());
            if left.is_zero() && swept_for.replace(silent_from) != Some(silent_from) {
                sweep(notices, drop_pages, thread::sleep, true, Instant::ZERO);
            }
            let pause = if left.is_zero() { SILENT_POLL } else { left };
            let pause = libc::timespec { tv_sec: pause.as_secs() as _, tv_nsec: pause.subsec_nanos() as _ };
            signal = libc::sigtimedwait(&awaited, ptr::null_mut(), &pause);
        }
        if now() < notices.callers_kept_until() {
            sweep(notices, drop_pages, thread::sleep, true, Instant::ZERO);
            thread::sleep(notices.callers_kept_until().saturating_duration_since(now()));
        }
        // From Linux 6.9 the requests that the node had read can be put back in the queue.
        let has_all_requests = send(abi::NOTIFY_RESEND, 0, &[]);
        let (seeks_until, unseen_until) = (now() + SEEKS_MAX, now() + WAIT_FOR_UNSEEN);
        // In this order, or the last page would show zeros past the true end.
        let retire = |inode| {
            drop_pages(inode);
            notices.outlast_seeks(inode, |thread| match thread {
                // One wait does for all of these, of which the board can have thousands.
                0 => thread::sleep(unseen_until.saturating_duration_since(now())),
                _ => block_until_run(thread, seeks_until),
            });
            raise_size(inode);
        };
        sweep(notices, retire, refuse_requests, false, seeks_until);
        if has_all_requests && signal != has_ended {
            refuse_requests(LINGER);
        }
        libc::write(ABORT, b"1".as_ptr().cast(), 1);
        libc::_exit(0)
    }
}

/// Does `work` on every open file.
///
/// A page that is dirty, or locked by an unanswered request, blocks whoever drops it until the node answers or the
/// connection ends. So children do the work, and one that stands still gets a successor, who starts at the next file.
/// If it `combs`, the rest of that one's file is [combed](crate::watchdog::combing) for pages. While there are seeks on the
/// board, the children are waited for up to `seeks_until`.
fn sweep(notices: &Notices, work: impl Fn(NodeId), pause: fn(Duration), combs: bool, seeks_until: Instant) {
    // SAFETY: zeros are valid counters.
    let Ok(counters) = (unsafe { SharedMemory::<[AtomicU64; 3 + SWEEPERS_MAX]>::zeroed() }) else { return };
    let ([taken, done, combers, files_in_hand @ ..], places) = (&*counters, notices.places_used());
    let (mut sweepers, mut seen, mut moved) = (0, 0, now());
    while done.load(SeqCst) < places && moved.elapsed() < SWEEP_END_MAX {
        let next = taken.load(SeqCst);
        for in_hand in files_in_hand.iter().filter(|_| combs && next == seen) {
            comb_file(in_hand.swap(0, SeqCst), combers);
        }
        if mem::replace(&mut seen, next) != next {
            moved = now();
        } else if next < places && sweepers < SWEEPERS_MAX {
            (sweepers, moved) = (sweepers + 1, now());
            // SAFETY: this process has one thread.
            if unsafe { libc::fork() } == 0 {
                while let Some(place) = Some(taken.fetch_add(1, SeqCst)).filter(|place| *place < places) {
                    let (inode, in_hand) = (notices.inode_at(place), &files_in_hand[sweepers - 1]);
                    in_hand.store(inode.map_or(0, |inode| inode.0), SeqCst);
                    inode.into_iter().for_each(&work);
                    in_hand.store(0, SeqCst);
                    done.fetch_add(1, SeqCst);
                }
                // SAFETY: it ends the process.
                unsafe { libc::_exit(0) }
            }
        }
        let awaits_seeks = now() < seeks_until && notices.has_seeks();
        pause(BLOCKED_AFTER);
        if awaits_seeks {
            moved = now();
        }
    }
    while let Ok(Some(_)) = rustix::process::wait(WaitOptions::NOHANG) {}
}

/// Starts to comb the inode with this number, unless that is zero.
fn comb_file(node: u64, processes: &AtomicU64) {
    // SAFETY: this process has one thread.
    if node != 0 && unsafe { libc::fork() } == 0 {
        let page = rustix::param::page_size() as i64;
        comb(processes, |pages| {
            let (offset, len) = (pages.start as i64 * page, (pages.end - pages.start) as i64 * page);
            send(abi::NOTIFY_INVALIDATE_INODE, 0, InvalidateInodeOut { node, offset, len }.as_bytes());
        });
        while rustix::process::wait(WaitOptions::empty()).is_ok() {}
        // SAFETY: it ends the process.
        unsafe { libc::_exit(0) }
    }
}

/// See [`Notification::DropPages`](allmend_fuse::protocol::notification::Notification::DropPages).
fn drop_pages(inode: NodeId) {
    let body = InvalidateInodeOut { node: inode.0, offset: 0, len: 0 };
    send(abi::NOTIFY_INVALIDATE_INODE, 0, body.as_bytes());
}

/// See [`Notification::RaiseSize`](allmend_fuse::protocol::notification::Notification::RaiseSize).
fn raise_size(inode: NodeId) {
    let body = StoreOut { node: inode.0, offset: LAST_SIZE - 1, size: 1, ..Default::default() };
    let header = OutHeader::before(size_of_val(&body) + 1, abi::NOTIFY_STORE, 0);
    let part =
        |bytes: &[u8]| libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
    let unreadable = libc::iovec { iov_base: ptr::null_mut(), iov_len: 1 };
    let parts = [part(header.as_bytes()), part(body.as_bytes()), unreadable];
    // SAFETY: the kernel only reads the parts, and turns a bad address into `EFAULT`.
    unsafe { libc::writev(DEVICE, parts.as_ptr(), parts.len() as _) };
}

/// Fails the requests that come for so long, or until the connection has ended.
fn refuse_requests(length: Duration) {
    // SAFETY: it consists of bytes.
    let Ok(mut buffer) = (unsafe { SharedMemory::<[u8; REQUEST_BYTES_MAX]>::zeroed() }) else { return };
    let began = now();
    while let Some(left) = length.checked_sub(began.elapsed()) {
        match rustix::io::read(device(), &mut buffer[..]) {
            Ok(_) => match InHeader::read_from_prefix(&buffer[..]) {
                // The kernel would answer every later call with an error of its own.
                Ok((header, _)) if header.opcode == Opcode::Init as u32 => return,
                Ok((header, _)) => _ = send(-libc::ENOTCONN, header.unique, &[]),
                Err(_) => return,
            },
            Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => {
                let _ = poll(&mut [PollFd::new(&device(), PollFlags::IN)], left.try_into().ok().as_ref());
            }
            Err(_) => return,
        }
    }
}

/// Writes a reply or a notification. False if the kernel has refused it.
fn send(code: i32, unique: u64, body: &[u8]) -> bool {
    let header = OutHeader::before(body.len(), code, unique);
    rustix::io::writev(device(), &[header.as_bytes(), body].map(IoSlice::new)).is_ok()
}

fn device() -> BorrowedFd<'static> {
    // SAFETY: the watchdog never closes it.
    unsafe { BorrowedFd::borrow_raw(DEVICE) }
}
