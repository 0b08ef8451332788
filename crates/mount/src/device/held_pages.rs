//! References to pages of the node's own mount. A `splice` from a file puts the cached page itself in a pipe.
//!
//! Some kernels copy the page if the descriptor bypasses the page cache (`fuse_splice_read`), so these are [`OPEN_FOR_PAGES`].

#![allow(unsafe_code)]

use std::any::Any;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::{LazyLock, Mutex};

use allmend_fuse::{Features, HELD_PAGES_MAX, HeldPages, OPEN_FOR_PAGES};
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, Mode, OFlags};
use rustix::io::Errno;
use rustix::param::page_size;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, tee};

use super::own_calls::reopen;

/// A group of fanotify, for [`unheard`]. A node that may not have one has no read gate either.
pub static GROUP: LazyLock<Option<OwnedFd>> =
    LazyLock::new(|| crate::fanotify::new_group_opening(libc::FAN_CLASS_NOTIF, OPEN_FOR_PAGES).ok());

/// The pipe through which the others are read. It is made before the first of them, so that no read lacks a descriptor.
static VIEW: Mutex<Option<Pipe>> = Mutex::new(None);

/// Tells the operator what a kernel with these `features` lets the node do about a copy into a dropped page.
pub fn announce_lost_copies(features: &Features) {
    const RISK: &str = "with --writable-mappings, bytes that are read into a shared mapping can be lost";
    const ADVICE: &str = "have programs read into ordinary memory";
    match (features.habits.splices_hold_pages, features.habits.drops_after_write_back) {
        _ if !features.maps_direct_files => {}
        (true, true) => {
            tracing::info!("{RISK}; this kernel lets the node report that, and the next sync fails")
        }
        (true, false) => tracing::warn!(
            "{RISK}; this kernel does not always let the node report that, since it drops a page while that is written back; {ADVICE}, or use Linux 6.16 or later"
        ),
        (false, _) => tracing::warn!(
            "{RISK}; this kernel does not let the node report that, since `splice` gives it no page; {ADVICE}"
        ),
    }
}

pub struct Pipe {
    exit: OwnedFd,
    entry: OwnedFd,
    pages: usize,
}

impl Pipe {
    pub fn for_pages(count: usize) -> Option<Self> {
        let mut view = VIEW.lock().expect("nothing panics with it");
        *view = view.take().or_else(|| Self::new(HELD_PAGES_MAX));
        view.as_ref().and_then(|_| Self::new(count))
    }

    fn new(room_pages: usize) -> Option<Self> {
        let (exit, entry) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
        fcntl_setpipe_size(&entry, room_pages * page_size()).ok()?;
        Some(Self { exit, entry, pages: 0 })
    }

    /// Takes these parts of `pages` from `file`, and gives the number of bytes of each. It uses no other descriptor of
    /// its thread but [`GROUP`].
    pub fn take(&mut self, file: &OwnedFd, pages: &[Range<u64>]) -> Option<Vec<usize>> {
        let (entry, file) = (reopen(&self.entry, OFlags::WRONLY)?, reopen(file, OPEN_FOR_PAGES)?);
        let file = unheard(&file).unwrap_or(file);
        rustix::fs::fadvise(&file, 0, None, Advice::Random).ok()?;
        // A `splice` has its pipe's lock while it waits for the node. To close a pipe takes that lock too, so a killed node
        // could not exit if it had this one open on any other thread.
        let own = Self::new(pages.len())?;
        let take = |page: &Range<u64>| {
            let (mut offset, length) = (page.start, (page.end - page.start) as usize);
            match splice(&file, Some(&mut offset), &own.entry, None, length, SpliceFlags::NONBLOCK) {
                // The page is absent, and the node fills none for a call of its own.
                Err(Errno::ACCESS) => Some(0),
                taken => taken.ok(),
            }
        };
        let lengths: Vec<_> = pages.iter().map(take).collect::<Option<_>>()?;
        let bytes = lengths.iter().sum();
        if splice(&own.exit, None, &entry, None, bytes, SpliceFlags::NONBLOCK) != Ok(bytes) {
            return None;
        }
        self.pages += lengths.iter().filter(|length| **length > 0).count();
        Some(lengths)
    }
}

impl HeldPages for Pipe {
    fn contents(&self) -> Option<Vec<u8>> {
        let view = VIEW.lock().expect("nothing panics with it");
        let view = view.as_ref()?;
        let length = tee(&self.exit, &view.entry, capacity_bytes(), SpliceFlags::NONBLOCK).ok()?;
        let mut contents = Vec::with_capacity(length);
        rustix::io::read(&view.exit, spare_capacity(&mut contents)).ok()?;
        Some(contents)
    }

    fn append(&mut self, more: &dyn HeldPages) -> bool {
        let more = (more as &dyn Any).downcast_ref::<Self>().expect("all pages are held in pipes");
        let pages = self.pages + more.pages;
        if pages > HELD_PAGES_MAX || fcntl_setpipe_size(&self.entry, pages * page_size()).is_err() {
            return false;
        }
        splice(&more.exit, None, &self.entry, None, capacity_bytes(), SpliceFlags::NONBLOCK)
            .expect("one pipe has pages, and the other has room");
        self.pages = pages;
        true
    }
}

fn capacity_bytes() -> usize {
    HELD_PAGES_MAX * page_size()
}

/// Another descriptor of `file`, whose reads pass the read gate: write-backs must go on while that is shut. The kernel
/// makes such a one for each event of fanotify (`FMODE_NONOTIFY`).
fn unheard(file: &OwnedFd) -> Option<OwnedFd> {
    /// So that every event is of this file.
    static TURN: Mutex<()> = Mutex::new(());
    let (group, _turn) = (GROUP.as_ref()?.as_raw_fd(), TURN.lock());
    // SAFETY: the call is given no path.
    let mark =
        |how| unsafe { libc::fanotify_mark(group, how, libc::FAN_OPEN, file.as_raw_fd(), std::ptr::null()) };
    let next = || {
        // SAFETY: an event consists of integers, the kernel writes no more than one, and has just made its descriptor.
        unsafe {
            let mut event: libc::fanotify_event_metadata = std::mem::zeroed();
            let bytes = libc::read(group, (&raw mut event).cast(), size_of_val(&event));
            (bytes > 0 && event.fd >= 0).then(|| OwnedFd::from_raw_fd(event.fd))
        }
    };
    mark(libc::FAN_MARK_ADD);
    drop(rustix::fs::open(
        format!("/proc/thread-self/fd/{}", file.as_raw_fd()),
        OFlags::NONBLOCK | OFlags::CLOEXEC,
        Mode::empty(),
    ));
    mark(libc::FAN_MARK_REMOVE);
    // Each event keeps its mount busy, so none may stay. That of a program may have come too late for an earlier turn.
    let inode = super::own_calls::inode_of(file);
    std::iter::from_fn(next).filter(|opened| super::own_calls::inode_of(opened) == inode).last()
}
