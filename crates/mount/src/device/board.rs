//! What a node tells its [`watchdog`](crate::watchdog), in memory that both see: when its lease ends, which files are open,
//! which of them have pages, and which seeks it has answered.
//!
//! Only open files matter. A mapping keeps its descriptor open, and no other file can be opened without the node.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::{io, ptr};

use allmend_env::Instant;
use allmend_fuse::OPEN_MAX;
use allmend_fuse::protocol::abi::NodeId;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

/// One for each descriptor. No kernel has more threads than that either (`PID_MAX_LIMIT`).
const PLACES: usize = OPEN_MAX;

/// The node's side.
pub struct Board {
    notices: Arc<SharedMemory<Notices>>,
    /// For each [`List`].
    vacant: [RefCell<Vec<usize>>; LISTS],
    /// Whether a watchdog has been started.
    pub is_watched: Cell<bool>,
}

#[derive(Clone, Copy)]
pub enum List {
    Open,
    Sought,
    /// These three have the inodes with pages, by [`PageKind`](allmend_fuse::PageKind).
    Clean,
    Writable,
    Pinned,
    /// Those whose attributes have been given a timeout that may have yet to start.
    Granted,
}

const LISTS: usize = 6;

/// What the watchdog reads.
pub struct Notices {
    pub loans: crate::callers::priority::Loans,
    lease_end_nanos: AtomicU64,
    last_lease_end_nanos: AtomicU64,
    renewals: AtomicU64,
    has_many_pages: AtomicBool,
    last_request: AtomicU64,
    callers_kept_until_nanos: AtomicU64,
    /// For each [`List`].
    lists: [Places; LISTS],
    /// The thread of each seek.
    seekers: [AtomicU32; PLACES],
    has_left: AtomicBool,
    /// Whether the node or its watchdog has seen to the pages that the end of the connection has left.
    pub has_evicted: AtomicBool,
}

struct Places {
    used: AtomicU64,
    /// Zero where a place is vacant.
    inodes: [AtomicU64; PLACES],
}

/// Keeps an inode in a list of the board.
pub struct Posted(Rc<Board>, List, usize);

impl Board {
    pub fn new() -> io::Result<Rc<Self>> {
        // SAFETY: it consists of integers and a flag.
        let notices = Arc::new(unsafe { SharedMemory::zeroed() }?);
        Ok(Rc::new(Self { notices, vacant: Default::default(), is_watched: Cell::default() }))
    }

    pub fn notices(&self) -> &Notices {
        &self.notices
    }

    /// Says when the lease ends, and whether other nodes would then wait to hear that the pages are gone.
    pub fn set_lease(&self, end: Instant, has_many_pages: bool) {
        self.notices.has_many_pages.store(has_many_pages, SeqCst);
        if end != Instant::ZERO {
            self.notices.last_lease_end_nanos.store(end.as_nanos(), SeqCst);
        }
        self.notices.lease_end_nanos.store(end.as_nanos(), SeqCst);
    }

    /// Says that another heartbeat has succeeded.
    pub fn note_renewal(&self) {
        self.notices.renewals.fetch_add(1, SeqCst);
    }

    /// Notes the number of a request that the node has read.
    pub fn note_request(&self, unique: u64) {
        self.notices.last_request.fetch_max(unique, Relaxed);
    }

    /// The same, for other threads.
    pub fn request_noter(&self) -> impl Fn(u64) + Send + Sync + use<> {
        let notices = self.notices.clone();
        move |unique| _ = notices.last_request.fetch_max(unique, Relaxed)
    }

    /// Says that another node may act on a call `until` then, which therefore must not fail sooner.
    pub fn keep_callers(&self, until: Instant) {
        self.notices.callers_kept_until_nanos.fetch_max(until.as_nanos(), SeqCst);
    }

    /// Says that `thread` is about to read the size of `inode`.
    pub fn post_seek(self: &Rc<Self>, inode: NodeId, thread: u32) -> Option<Posted> {
        self.post(List::Sought, inode)
            .inspect(|Posted(.., place)| self.notices.seekers[*place].store(thread, SeqCst))
    }

    /// Says that the node has hidden the ends of its open files before it gave up their locks.
    pub fn note_leave(&self) {
        self.notices.has_left.store(true, SeqCst);
    }

    /// `None` if the list is full.
    pub fn post(self: &Rc<Self>, list: List, inode: NodeId) -> Option<Posted> {
        let Places { used, inodes } = self.notices.list(list);
        let place = self.vacant[list as usize].borrow_mut().pop().unwrap_or(used.load(SeqCst) as usize);
        inodes.get(place)?.store(inode.0, SeqCst);
        used.fetch_max(place as u64 + 1, SeqCst);
        Some(Posted(self.clone(), list, place))
    }
}

impl Drop for Posted {
    fn drop(&mut self) {
        let Self(board, list, place) = self;
        board.notices.list(*list).inodes[*place].store(0, SeqCst);
        board.vacant[*list as usize].borrow_mut().push(*place);
    }
}

impl Notices {
    pub fn lease_end(&self) -> Instant {
        Instant::from_nanos(self.lease_end_nanos.load(SeqCst))
    }

    /// The same, but that it stays when the node stops or ends.
    pub fn last_lease_end(&self) -> Instant {
        Instant::from_nanos(self.last_lease_end_nanos.load(SeqCst))
    }

    /// For the watchdog of a node that has ended.
    pub fn end_lease(&self) {
        self.lease_end_nanos.store(0, SeqCst);
    }

    pub fn renewals(&self) -> u64 {
        self.renewals.load(SeqCst)
    }

    pub fn last_request(&self) -> u64 {
        self.last_request.load(Relaxed)
    }

    pub fn has_many_pages(&self) -> bool {
        self.has_many_pages.load(SeqCst)
    }

    pub fn callers_kept_until(&self) -> Instant {
        Instant::from_nanos(self.callers_kept_until_nanos.load(SeqCst))
    }

    pub fn places_used(&self, list: List) -> u64 {
        self.list(list).used.load(SeqCst)
    }

    pub fn inode_at(&self, list: List, place: u64) -> Option<NodeId> {
        Some(self.list(list).inodes[place as usize].load(SeqCst)).filter(|id| *id != 0).map(NodeId)
    }

    pub fn inodes(&self, list: List) -> impl Iterator<Item = NodeId> {
        (0..self.places_used(list)).filter_map(move |place| self.inode_at(list, place))
    }

    pub fn has_left(&self) -> bool {
        self.has_left.load(SeqCst)
    }

    pub fn has_seeks(&self) -> bool {
        self.seeks().any(|(sought, _)| sought.load(SeqCst) != 0)
    }

    /// Takes each seek in `inode` off the board, once `outlast` has returned for its thread.
    pub fn outlast_seeks(&self, inode: NodeId, outlast: impl Fn(u32)) {
        for (sought, thread) in self.seeks().filter(|(sought, _)| sought.load(SeqCst) == inode.0) {
            outlast(thread.load(SeqCst));
            sought.store(0, SeqCst);
        }
    }

    fn seeks(&self) -> impl Iterator<Item = (&AtomicU64, &AtomicU32)> {
        let Places { used, inodes } = self.list(List::Sought);
        inodes.iter().zip(&self.seekers).take(used.load(SeqCst) as usize)
    }

    fn list(&self, list: List) -> &Places {
        &self.lists[list as usize]
    }
}

/// A `T` that is shared with the processes that are forked from now on.
pub struct SharedMemory<T>(*mut T);

// SAFETY: it owns its `T`, as a box does.
unsafe impl<T: Send> Send for SharedMemory<T> {}
// SAFETY: as above.
unsafe impl<T: Sync> Sync for SharedMemory<T> {}

impl<T: Sync> SharedMemory<T> {
    /// # Safety
    ///
    /// Zeros must be a valid `T`.
    pub unsafe fn zeroed() -> io::Result<Self> {
        let (rights, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so nothing is overlaid.
        Ok(Self(unsafe { mmap_anonymous(ptr::null_mut(), size_of::<T>(), rights, flags) }?.cast()))
    }
}

impl<T> Deref for SharedMemory<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: it is mapped until this is dropped, and has been valid from the start.
        unsafe { &*self.0 }
    }
}

impl<T> DerefMut for SharedMemory<T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: as above. What is changed in this way is used by one process only.
        unsafe { &mut *self.0 }
    }
}

impl<T> Drop for SharedMemory<T> {
    fn drop(&mut self) {
        // SAFETY: exactly the mapping, to which no reference is left.
        let _ = unsafe { munmap(self.0.cast(), size_of::<T>()) };
    }
}
