//! Keeps the cached bytes of all files within the memory that inodes and tree nodes leave over.
//!
//! A run enters a queue of newcomers. If it has been read again by the time that it reaches the front, it joins the
//! regulars, which go round for as long as they are read. So a stream of any length displaces only other newcomers, and a
//! hit moves nothing, which lets any thread make one. A small run that is fetched again soon after it has left joins the regulars
//! at once. This is S3-FIFO.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::rc::Rc;
use std::sync::Arc;

use allmend_format::BLOCK_BYTES;
use bytes::Bytes;
use hashlink::{LinkedHashMap, LinkedHashSet};
use rustc_hash::FxBuildHasher;
use tokio::sync::Notify;

use super::contents::{Contents, Run, State, Usage};
use super::{Inode, InodeCache};
use crate::volume::Verified;

/// What a cached inode costs: its block, and its entries here, in the lock cache and in the kernel's adapter.
pub(crate) const INODE_BYTES: usize = BLOCK_BYTES + 1024;

/// The most for one run, and so for one command.
pub(crate) const RUN_BYTES_MAX: u64 = 1 << 20;

/// What holes are cached as. Its pages are never touched.
static ZEROS: std::sync::LazyLock<Bytes> =
    std::sync::LazyLock::new(|| vec![0; RUN_BYTES_MAX as usize].into());

/// What a run costs beside its bytes: its entries, and its share of what its file needs to have any.
const RUN_OVERHEAD_BYTES: u64 = 512;

/// Guessing stops below half of this. The verdict on a guess comes late, so a lucky one must not be enough to resume.
const TRUST_MAX: u32 = 256;

/// Then one miss in this many still guesses, to find out when it pays again.
const PROBE_EVERY: u64 = 16;

/// A larger run is a piece of a stream, and is not remembered once it has left.
const GHOST_BYTES_MAX: u64 = 256 << 10;

/// How many runs one eviction may spare. If all had been read again, it would otherwise hold up the node for tens of milliseconds.
const SPARED_MAX: u32 = 1024;

/// How many runs are given up in one turn. A user decides how many have to go, so a task sees to the rest.
const REMOVED_MAX: usize = 1024;

/// The runs that have arrived, by id, oldest first, each with its file and its offset.
#[derive(Default)]
struct Queue {
    runs: LinkedHashMap<u64, (Arc<Contents>, u64), FxBuildHasher>,
    bytes: u64,
}

/// The cached bytes of all files.
pub(crate) struct ByteCache {
    /// The memory for these, for inodes and for tree nodes together.
    pub total_bytes: u64,
    newcomers: RefCell<Queue>,
    regulars: RefCell<Queue>,
    /// The runs of files that have dropped very many at once. Nobody can read them, but they are still in the queues.
    discarded: RefCell<Vec<BTreeMap<u64, Run>>>,
    /// Signalled when more has to go than one turn gives up.
    overflowed: Notify,
    /// The newcomers that have left lately, by their contents' id and their offset, oldest first.
    ghosts: RefCell<LinkedHashSet<(u64, u64), FxBuildHasher>>,
    /// What is on its way from the disk, wanted still or not.
    pub awaited_bytes: Cell<u64>,
    last_id: Cell<u64>,
    /// How many [`Contents`] have been made.
    files: Cell<u64>,
    /// Rises with each guess that was read more than once, and falls with each other.
    trust: Cell<u32>,
    /// The most that the machine can spare.
    spare_bytes: Cell<u64>,
    /// What has come or gone since [`InodeCache::cache_turned_over`] last returned, and a signal that this is much.
    moved_bytes: Cell<u64>,
    turnover: Notify,
}

/// An inode's hold on its [`Contents`]. Dropping it empties and closes them for good.
pub(crate) struct Cached {
    contents: Arc<Contents>,
    cache: Rc<ByteCache>,
}

/// The place for the bytes of one read of the disk.
pub(crate) struct Awaited {
    contents: Arc<Contents>,
    cache: Rc<ByteCache>,
    id: u64,
    bytes: Range<u64>,
}

impl Queue {
    fn push(&mut self, contents: Arc<Contents>, start: u64, run: &Run) {
        self.runs.insert(run.id, (contents, start));
        self.bytes += cost(start, run);
    }

    fn remove(&mut self, start: u64, run: &Run) -> bool {
        self.runs.remove(&run.id).inspect(|_| self.bytes -= cost(start, run)).is_some()
    }
}

/// An allocator has about four sizes between one power of two and the next.
fn cost(start: u64, run: &Run) -> u64 {
    let bytes = run.end - start;
    bytes.next_multiple_of(bytes.next_power_of_two() / 8) + RUN_OVERHEAD_BYTES
}

impl ByteCache {
    pub fn new(total_bytes: usize) -> Rc<Self> {
        Rc::new(Self {
            total_bytes: total_bytes as u64,
            newcomers: RefCell::default(),
            regulars: RefCell::default(),
            discarded: RefCell::default(),
            overflowed: Notify::new(),
            ghosts: RefCell::default(),
            awaited_bytes: Cell::new(0),
            last_id: Cell::new(0),
            files: Cell::new(0),
            trust: Cell::new(TRUST_MAX),
            spare_bytes: Cell::new(total_bytes as u64),
            moved_bytes: Cell::new(0),
            turnover: Notify::new(),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.newcomers.borrow().bytes + self.regulars.borrow().bytes + self.awaited_bytes.get()
    }

    /// Whether a scattered read that misses should fetch its surroundings too.
    pub fn should_guess(&self) -> bool {
        self.trust.get() > TRUST_MAX / 2 || self.last_id.get().is_multiple_of(PROBE_EVERY)
    }

    /// What is theirs however much else wants memory.
    fn least_bytes(&self) -> u64 {
        self.total_bytes / 16
    }

    fn count_turnover(&self, bytes: u64) {
        self.moved_bytes.update(|sum| sum + bytes);
        if self.moved_bytes.get() > self.least_bytes() {
            self.turnover.notify_one();
        }
    }

    fn remove(&self, state: &mut State, start: u64) {
        if let Some(run) = state.runs.remove(&start) {
            self.dequeue(start, &run);
        }
        if state.runs.is_empty() {
            // An empty map keeps its last node.
            state.runs.clear();
        }
    }

    fn dequeue(&self, start: u64, run: &Run) {
        _ = self.newcomers.borrow_mut().remove(start, run) || self.regulars.borrow_mut().remove(start, run);
        self.count_turnover(run.end - start);
    }

    /// Gives up one of the discarded runs. False if there is none.
    fn remove_discarded(&self) -> bool {
        let mut discarded = self.discarded.borrow_mut();
        let Some((start, run)) = discarded.last_mut().and_then(BTreeMap::pop_first) else { return false };
        discarded.pop_if(|runs| runs.is_empty());
        self.dequeue(start, &run);
        true
    }

    fn shrink_to(&self, room: u64) {
        let (mut spared, mut steps) = (0, 0..SPARED_MAX as usize + REMOVED_MAX);
        while self.bytes() > room {
            if steps.next().is_none() {
                return self.overflowed.notify_one();
            } else if self.remove_discarded() {
                continue;
            }
            // Read-ahead waits among the newcomers, so they get more than the usual tenth.
            let is_new = self.newcomers.borrow().bytes > room / 4 || self.regulars.borrow().bytes == 0;
            let queue = if is_new { &self.newcomers } else { &self.regulars };
            let Some((contents, start)) = queue.borrow().runs.front().map(|(_, it)| it.clone()) else {
                return;
            };
            let mut state = contents.lock();
            let run = state.runs.get_mut(&start).expect("a run leaves its queue when it is removed");
            if std::mem::take(&mut run.usage.is_guess) {
                let was_right = run.usage.reads > 1;
                self.trust.update(|it| if was_right { TRUST_MAX.min(it + 2) } else { it.saturating_sub(1) });
            }
            if run.usage.credit == 0 || spared == SPARED_MAX {
                if is_new && run.end - start <= GHOST_BYTES_MAX {
                    self.remember(contents.id, start);
                }
                self.remove(&mut state, start);
            } else {
                (run.usage.credit, spared) = (run.usage.credit - 1, spared + 1);
                queue.borrow_mut().remove(start, run);
                self.regulars.borrow_mut().push(contents.clone(), start, run);
            }
        }
    }

    fn remember(&self, contents: u64, start: u64) {
        let mut ghosts = self.ghosts.borrow_mut();
        ghosts.insert((contents, start));
        // Two may go for the one that comes, so that their number follows that of the runs down too.
        for _ in 0..2 {
            if ghosts.len() > self.newcomers.borrow().runs.len() + self.regulars.borrow().runs.len() {
                ghosts.pop_front();
            }
        }
    }

    /// Makes a place for `bytes`, of which `contents` have none.
    pub fn expect(self: &Rc<Self>, contents: &Arc<Contents>, bytes: Range<u64>, is_guess: bool) -> Awaited {
        self.last_id.update(|id| id + 1);
        self.count_turnover(bytes.end - bytes.start);
        self.awaited_bytes.update(|sum| sum + (bytes.end - bytes.start));
        let (id, mut usage) = (self.last_id.get(), Usage::default());
        usage.is_guess = is_guess;
        contents.lock().runs.insert(bytes.start, Run { id, end: bytes.end, bytes: None, usage });
        Awaited { contents: contents.clone(), cache: self.clone(), id, bytes }
    }
}

impl Awaited {
    /// Fills the place, if it is still there.
    pub fn fill(self, bytes: Verified) {
        self.put(bytes.into_bytes());
    }

    /// The same for a hole.
    pub fn fill_with_zeros(self) {
        let length = self.bytes.end - self.bytes.start;
        self.put(ZEROS.slice(..length as usize));
    }

    fn put(self, bytes: Bytes) {
        assert_eq!(bytes.len() as u64, self.bytes.end - self.bytes.start);
        let mut state = self.contents.lock();
        if let Some(run) = state.runs.get_mut(&self.bytes.start).filter(|run| run.id == self.id) {
            run.bytes = Some(bytes);
            let is_back = self.cache.ghosts.borrow_mut().remove(&(self.contents.id, self.bytes.start));
            let queue = if is_back { &self.cache.regulars } else { &self.cache.newcomers };
            queue.borrow_mut().push(self.contents.clone(), self.bytes.start, run);
        }
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let mut state = self.contents.lock();
        if state.runs.get(&self.bytes.start).is_some_and(|run| run.id == self.id && run.bytes.is_none()) {
            self.cache.remove(&mut state, self.bytes.start);
            state.has_failed = true;
        }
        self.cache.awaited_bytes.update(|sum| sum - (self.bytes.end - self.bytes.start));
        self.contents.arrival.notify_waiters();
    }
}

impl Cached {
    /// Takes in `data`, which the file now has at `offset`.
    pub fn update(&self, offset: u64, data: &[u8]) {
        let mut state = self.lock();
        state.update(offset, data).into_iter().for_each(|start| self.cache.remove(&mut state, start));
    }

    /// Adds those blocks of `data` that it lacks. The file has just been given them at `offset`.
    pub fn add(&self, offset: u64, data: &[u8]) {
        while let Some(gap) = { self.lock().first_gap(offset..offset + data.len() as u64) } {
            let bytes =
                Bytes::copy_from_slice(&data[(gap.start - offset) as usize..(gap.end - offset) as usize]);
            self.cache.expect(&self.contents, gap, false).put(bytes);
        }
    }
}

impl Deref for Cached {
    type Target = Arc<Contents>;

    fn deref(&self) -> &Arc<Contents> {
        &self.contents
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        let mut state = self.contents.lock();
        state.open = None;
        if state.runs.len() > REMOVED_MAX {
            self.cache.discarded.borrow_mut().push(std::mem::take(&mut state.runs));
            self.cache.overflowed.notify_one();
        }
        while let Some((&start, _)) = state.runs.first_key_value() {
            self.cache.remove(&mut state, start);
        }
    }
}

impl Inode {
    /// Keeps other threads from answering with the file's cached bytes, until they are opened again.
    pub fn close_contents(&self) {
        self.contents.borrow().iter().for_each(|cached| cached.lock().open = None);
    }
}

impl InodeCache {
    /// Gives up the runs that were too many for one turn. Runs for as long as the node does.
    pub(crate) async fn evict_overflow(&self) {
        let cache = &self.byte_cache;
        loop {
            cache.overflowed.notified().await;
            match (0..REMOVED_MAX).all(|_| cache.remove_discarded()) {
                true => cache.overflowed.notify_one(),
                false => self.evict_bytes(),
            }
            allmend_env::yield_now().await;
        }
    }

    /// The cached bytes of `inode`, which may be none yet.
    pub(crate) fn contents_of<'a>(&self, inode: &'a Inode) -> RefMut<'a, Cached> {
        let cache = &self.byte_cache;
        let new = || {
            cache.files.update(|count| count + 1);
            Cached { contents: Contents::new(cache.files.get()), cache: cache.clone() }
        };
        RefMut::map(inode.contents.borrow_mut(), |contents| contents.get_or_insert_with(new))
    }

    /// How much memory the bytes of files may take just now.
    pub(crate) fn room_for_bytes(&self) -> u64 {
        let metadata = self.inodes.borrow().len() * INODE_BYTES + self.nodes.borrow().len() * BLOCK_BYTES;
        let cache = &self.byte_cache;
        cache
            .total_bytes
            .saturating_sub(metadata as u64)
            .min(cache.spare_bytes.get())
            .max(cache.least_bytes())
    }

    /// Waits until a sixteenth of the cache has been filled or freed since the last call. It is for one task.
    #[allmend_env::boxed]
    pub async fn cache_turned_over(&self) {
        while self.byte_cache.moved_bytes.get() <= self.byte_cache.least_bytes() {
            self.byte_cache.turnover.notified().await;
        }
        self.byte_cache.moved_bytes.set(0);
    }

    /// Whether [`InodeCache::note_memory`] could free any.
    pub fn can_give_up_bytes(&self) -> bool {
        self.byte_cache.bytes() > self.byte_cache.least_bytes()
    }

    /// Gives up half of the cached bytes if the machine `is_short` of memory, and otherwise allows some more again.
    pub fn note_memory(&self, is_short: bool) {
        let cache = &self.byte_cache;
        cache.spare_bytes.update(|spare| match is_short {
            true => cache.bytes() / 2,
            false => cache.total_bytes.min(spare + 2 * cache.least_bytes()),
        });
        self.evict_bytes();
    }

    /// Follows whatever has added to the caches.
    pub(crate) fn evict_bytes(&self) {
        self.byte_cache.shrink_to(self.room_for_bytes());
    }
}
