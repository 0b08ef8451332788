//! What a node tells its [`watchdog`](super::watchdog), in memory that both see: which files are open, which seeks it has
//! answered, and that it lives.
//!
//! Only open files matter. A mapping keeps its descriptor open, and no other file can be opened without the node.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{io, ptr};

use allmend_env::Instant;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use super::abi::NodeId;
use super::dead_man::{Message, SLOTS};

/// One for each descriptor. The node itself would need gigabytes for more.
const PLACES: usize = 1 << 22;

/// The node's side.
pub struct Board {
    notices: SharedMemory<Notices>,
    /// For each [`List`].
    vacant: [RefCell<Vec<usize>>; 2],
}

#[derive(Clone, Copy)]
enum List {
    Open,
    Sought,
}

/// What the watchdog reads.
pub struct Notices {
    silent_from_nanos: AtomicU64,
    callers_kept_until_nanos: AtomicU64,
    /// For each [`List`].
    lists: [Places; 2],
    /// The thread of each seek.
    seekers: [AtomicU32; PLACES],
    /// See [`dead_man`](super::dead_man).
    pub(super) slots: [Message; SLOTS],
    pub(super) slots_used: AtomicU64,
}

struct Places {
    used: AtomicU64,
    /// Zero where a place is vacant.
    inodes: [AtomicU64; PLACES],
}

/// Keeps an open file or a seek on the board.
pub struct Posted(Rc<Board>, List, usize);

impl Board {
    pub fn new() -> io::Result<Rc<Self>> {
        // SAFETY: it consists of integers.
        Ok(Rc::new(Self { notices: unsafe { SharedMemory::zeroed() }?, vacant: Default::default() }))
    }

    pub fn notices(&self) -> &Notices {
        &self.notices
    }

    /// Says that the node counts as silent from `moment` on, unless it has named a later one by then.
    pub fn set_silent_from(&self, moment: Instant) {
        self.notices.silent_from_nanos.store(moment.as_nanos(), SeqCst);
    }

    /// Says that another node may act on a call `until` then, which therefore must not fail sooner.
    pub fn keep_callers(&self, until: Instant) {
        self.notices.callers_kept_until_nanos.fetch_max(until.as_nanos(), SeqCst);
    }

    /// `None` if the board is full.
    pub fn post(self: &Rc<Self>, inode: NodeId) -> Option<Posted> {
        self.post_in(List::Open, inode)
    }

    /// Says that `thread` is about to read the size of `inode`.
    pub fn post_seek(self: &Rc<Self>, inode: NodeId, thread: u32) -> Option<Posted> {
        self.post_in(List::Sought, inode)
            .inspect(|Posted(.., place)| self.notices.seekers[*place].store(thread, SeqCst))
    }

    fn post_in(self: &Rc<Self>, list: List, inode: NodeId) -> Option<Posted> {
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
    /// Expires the attributes that may outlast the lease. This never blocks.
    pub fn send_slots(&self, device: impl std::os::fd::AsFd) {
        for slot in &self.slots[..self.slots_used.load(SeqCst) as usize] {
            let words = slot.each_ref().map(|word| word.load(SeqCst));
            _ = rustix::io::write(&device, zerocopy::IntoBytes::as_bytes(&words));
        }
    }

    pub fn silent_from(&self) -> Instant {
        Instant::ZERO + std::time::Duration::from_nanos(self.silent_from_nanos.load(SeqCst))
    }

    pub fn callers_kept_until(&self) -> Instant {
        Instant::from_nanos(self.callers_kept_until_nanos.load(SeqCst))
    }

    pub fn places_used(&self) -> u64 {
        self.list(List::Open).used.load(SeqCst)
    }

    pub fn inode_at(&self, place: u64) -> Option<NodeId> {
        Some(self.list(List::Open).inodes[place as usize].load(SeqCst)).filter(|id| *id != 0).map(NodeId)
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
