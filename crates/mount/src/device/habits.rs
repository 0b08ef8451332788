//! Tries out the [`Habits`] that a node can do without, on the scratch mount of [`probe`](super::probe).
//!
//! A kernel's version says nothing of these, since distributions take over single changes. The child names each habit
//! that it has seen in a lookup. So one whose trial fails, or is forbidden, counts as missing.

#![allow(unsafe_code)]

use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use allmend_fuse::Habits;
use allmend_fuse::protocol::abi::{self, Attr, NodeId, Opcode, OpenOut, SizeOut, opened};
use allmend_fuse::protocol::notification::Notification;
use allmend_fuse::protocol::reply::{Entry, Reply, Timeout};
use allmend_fuse::protocol::request::Request;
use bytes::Bytes;
use io_uring::{IoUring, opcode, types::Fd};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, copy_file_range, openat, statx, tell};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::pipe::{SpliceFlags, splice};
use zerocopy::IntoBytes;

use crate::cachestat::count_pages;
use crate::callers::syscall::registers;

/// A file whose descriptors bypass the page cache, and one whose do not.
const DIRECT: (NodeId, &CStr) = (NodeId(100), c"direct");
const CACHED: (NodeId, &CStr) = (NodeId(101), c"cached");
const FILE_BYTES: u64 = 8;

/// Only after this lookup is a write-back held. Before it, the kernel may be throttling the child until that has ended.
const HOLD: &CStr = c"hold";
const WRITE_BACK_HELD_MAX: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// How often a thread may be found on its way to a notification. On a busy machine it waits long for a processor.
const LOOKS_MAX: u32 = 5000;

/// A habit's name, the child's trial of it, and its place.
type Trial = (&'static CStr, fn(BorrowedFd<'_>) -> Option<bool>, fn(&mut Habits) -> &mut bool);

/// A filter of system calls may kill the child, so the trials that need rare calls come last.
const TRIALS: [Trial; 5] = [
    (c"copies", copy_raises_size, |it| &mut it.copies_raise_size),
    (c"splices", splice_holds_page, |it| &mut it.splices_hold_pages),
    (c"write-backs", page_awaits_write_back, |it| &mut it.drops_after_write_back),
    (c"rings", |root| ring_moves_position(root, OFlags::empty()), |it| &mut it.rings_move_position),
    (
        c"direct rings",
        |root| ring_moves_position(root, OFlags::DIRECT),
        |it| &mut it.direct_rings_move_position,
    ),
];

static SEEN: OnceLock<Habits> = OnceLock::new();

/// The habits that this process's probe has seen.
pub fn seen() -> Habits {
    SEEN.get().copied().unwrap_or_default()
}

/// The child's part. It allocates nothing.
pub(super) fn try_all(root: BorrowedFd<'_>) {
    _ = open(root, DIRECT.1, OFlags::RDWR).map(|file| rustix::io::write(file, b"w"));
    for (name, trial, _) in TRIALS {
        if trial(root) == Some(true) {
            open(root, name, OFlags::PATH);
        }
    }
}

fn open(root: BorrowedFd<'_>, name: &CStr, flags: OFlags) -> Option<OwnedFd> {
    openat(root, name, flags, Mode::empty()).ok()
}

fn copy_raises_size(root: BorrowedFd<'_>) -> Option<bool> {
    let (file, mut end) = (open(root, DIRECT.1, OFlags::RDWR)?, FILE_BYTES);
    copy_file_range(&file, Some(&mut 0), &file, Some(&mut end), 1).ok()?;
    let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    Some(statx(&file, c"", how, StatxFlags::SIZE).ok()?.stx_size == FILE_BYTES + 1)
}

fn ring_moves_position(root: BorrowedFd<'_>, flags: OFlags) -> Option<bool> {
    static mut BYTE: u8 = 0;
    let (file, mut ring) = (open(root, DIRECT.1, OFlags::RDWR | flags)?, IoUring::new(1).ok()?);
    let (fd, byte) = (Fd(file.as_raw_fd()), &raw mut BYTE);
    let read = opcode::Read::new(fd, byte, 1).offset(u64::MAX).build();
    for entry in [read, opcode::Write::new(fd, byte, 1).offset(u64::MAX).build()] {
        // SAFETY: only the kernel uses the byte, which outlives the ring.
        unsafe { ring.submission().push(&entry) }.ok()?;
        ring.submit_and_wait(1).ok()?;
        ring.completion().next()?;
    }
    Some(tell(&file).ok()? == 2)
}

/// As [`held_pages`](super::held_pages) needs it: the pipe shows what is put in the page afterwards.
fn splice_holds_page(root: BorrowedFd<'_>) -> Option<bool> {
    let (file, (exit, entry)) = (open(root, CACHED.1, OFlags::RDWR)?, rustix::pipe::pipe().ok()?);
    let (page, mut byte) = (map_shared(&file)?, [0]);
    splice(&file, Some(&mut 0), &entry, None, 1, SpliceFlags::NONBLOCK).ok().filter(|count| *count == 1)?;
    // SAFETY: the page is mapped, and the file has that byte.
    unsafe { page.write_volatile(b's') };
    rustix::io::read(&exit, &mut byte).ok()?;
    Some(byte == *b"s")
}

/// The first page of `file`. It stays mapped until the child ends.
fn map_shared(file: &OwnedFd) -> Option<*mut u8> {
    // SAFETY: the kernel chooses the address.
    Some(unsafe { mmap(std::ptr::null_mut(), 1, ProtFlags::WRITE, MapFlags::SHARED, file, 0) }.ok()?.cast())
}

/// A kernel that writes back a copy of the page is done with the page at once, though the request is unanswered.
fn page_awaits_write_back(root: BorrowedFd<'_>) -> Option<bool> {
    let file = open(root, CACHED.1, OFlags::RDWR)?;
    let page = map_shared(&file)?;
    let is_seen = |_| {
        // SAFETY: the page is mapped.
        unsafe {
            page.write_volatile(1);
            open(root, HOLD, OFlags::PATH);
            libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE);
        }
        let pages = count_pages(&file).unwrap_or_default();
        open(root, c"counted", OFlags::PATH);
        let [_cached, _dirty, under_write_back, ..] = pages;
        under_write_back == 1
    };
    // The kernel may write the page back by itself, too early.
    Some((0..3).any(is_seen))
}

/// The parent's part.
#[derive(Default)]
pub(super) struct Trials {
    /// Whether the child has come as far as to these.
    pub have_begun: bool,
    seen: Habits,
    /// Whether the last lookup was of [`HOLD`].
    holds: bool,
    notifier: Option<JoinHandle<()>>,
}

impl Trials {
    /// Deals with `request` if it is of one of these trials.
    pub fn take(&mut self, device: &OwnedFd, request: &Request) -> bool {
        let one_byte = || Ok(Reply::small(SizeOut { size: 1, ..Default::default() }));
        let attr = |NodeId(ino)| Attr {
            ino,
            size: FILE_BYTES,
            mode: libc::S_IFREG | 0o666,
            nlink: 1,
            ..Default::default()
        };
        let inode = request.inode();
        let reply = match request.opcode() {
            Some(Opcode::Lookup) => {
                let name = request.clone().take_name().unwrap_or_default();
                self.holds = name == HOLD.to_bytes();
                if let Some((.., place)) = TRIALS.iter().find(|it| it.0.to_bytes() == name) {
                    *place(&mut self.seen) = true;
                }
                let Some((id, _)) = [DIRECT, CACHED].into_iter().find(|it| it.1.to_bytes() == name) else {
                    return false;
                };
                Ok(Reply::Entry(Entry::new(id, 0, (attr(id), Timeout::NONE))))
            }
            Some(Opcode::Forget) => return false,
            _ if inode != DIRECT.0 && inode != CACHED.0 => return false,
            Some(Opcode::Open) => {
                let flags = if inode == DIRECT.0 { opened::DIRECT_IO } else { 0 };
                Ok(Reply::small(OpenOut { flags, ..Default::default() }))
            }
            Some(Opcode::Getattr) => Ok(Reply::Attributes(attr(inode), [Timeout::NONE])),
            Some(Opcode::Read) => Ok(Reply::Data(Bytes::from_static(b"r"))),
            Some(Opcode::Write) if self.holds => {
                // The child's next request says that it has looked at the page.
                _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&WRITE_BACK_HELD_MAX));
                one_byte()
            }
            Some(Opcode::Write) if self.notifier.is_none() => {
                self.seen.notifications_await_lock = self.is_notification_held_up(device) == Some(true);
                one_byte()
            }
            Some(Opcode::Write | Opcode::Copy) => one_byte(),
            _ => Err(Errno::NOSYS),
        };
        // It fails only if the child has gone.
        _ = rustix::io::write(device, &Reply::to_bytes(request.header.unique, &reply));
        if !std::mem::replace(&mut self.have_begun, true) {
            // No request is in hand, so none comes twice.
            let resend = abi::OutHeader::before(0, abi::NOTIFY_RESEND, 0);
            self.seen.resends_requests = rustix::io::write(device, resend.as_bytes()).is_ok();
        }
        true
    }

    /// Makes what has been seen known to [`seen`].
    pub fn finish(self) {
        tracing::debug!("the kernel has these {:?}", self.seen);
        _ = SEEN.set(self.seen);
    }

    /// Must be asked while a write has the file's lock.
    fn is_notification_held_up(&mut self, device: &OwnedFd) -> Option<bool> {
        let (device, (tell, told)) = (device.try_clone().ok()?, mpsc::channel());
        let notify = move || {
            _ = tell.send(rustix::thread::gettid().as_raw_pid() as u32);
            super::notify(device, &Notification::AwaitLock(DIRECT.0));
        };
        let notifier = self.notifier.insert(std::thread::Builder::new().spawn(notify).ok()?);
        let thread = told.recv().ok()?;
        let is_waiting = |_| {
            registers(thread).is_some_and(|call| call.0 == libc::SYS_writev) || {
                std::thread::sleep(Duration::from_millis(1));
                false
            }
        };
        Some((0..LOOKS_MAX).take_while(|_| !notifier.is_finished()).any(is_waiting))
    }
}
