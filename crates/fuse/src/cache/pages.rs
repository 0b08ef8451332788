//! The page cache.
//!
//! The kernel dirties a mapped page without telling us, and later writes all of it back. That is a write like any
//! other only if nothing else has changed those bytes since the page was filled. So while a file is open here in a
//! way that allows a shared writable mapping:
//!
//! - its pages are filled under the exclusive lock, and are written back before that lock goes;
//! - they are in only one of its inodes;
//! - a write that bypasses them first has its range written back and dropped, and holds off fills meanwhile.
//!
//! Dropping a page waits for its lock, which an unanswered request may hold; and that request may be waiting for
//! us. But a page that is locked for a `READ` holds nothing yet. So pages can be dropped *around* those requests.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, sleep, sleep_until, timeout};
use allmend_fs::{Mode, Recall};
use futures::future::{Either, join_all};
use rustix::io::Errno;
use tokio::sync::{Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::attributes::RETRY;
use super::inodes::{File, Inode};
use super::receipts::WAIT_MAX;
use super::{Cache, count};
use crate::kernel::abi::NodeId;
use crate::kernel::notification::Notification;

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// How long a drop may take before we suspect that it is waiting for an unanswered request.
pub const PATIENCE: Duration = Duration::from_millis(50);

/// How often a recall lets the reads under way fill pages again, before it stops answering them.
const PASSES_MAX: u32 = 4;

/// How long a page that may be mapped is left in place, so that the thread which faulted can get to it.
const HOLD_MIN: Duration = Duration::from_millis(1);

/// How many reads can come between a writer's copy and its `WRITE`, and be noticed.
const READS_REMEMBERED: usize = 256;

/// The state of one file's pages.
#[derive(Default)]
pub struct Pages {
    /// The open descriptors that allow a shared writable mapping.
    mappers: Cell<u32>,
    /// Shared by fills. Exclusive to whoever needs some pages to be absent, and to stay so.
    turn: RwLock<()>,
    phase: Cell<Phase>,
    locked: RefCell<Vec<Locked>>,
    last_fill: Cell<Option<Instant>>,
    /// The write-backs that have arrived and are not done.
    write_backs: Cell<u32>,
    /// When the last one ended that the kernel had begun by itself.
    last_unasked: Cell<Option<Instant>>,
    /// The drops under way, each of which asks for write-backs and waits for them.
    drops: Cell<u32>,
    change: Notify,
    arrival: Notify,
}

/// How far a recall has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Open,
    /// The `read` calls under way go on. New ones wait, at the `GETATTR` with which they begin.
    Draining,
    /// No page is filled.
    Closed,
}

/// Pages that an unanswered request has locked. They hold nothing yet, so they need no dropping.
#[derive(Clone, PartialEq, Eq)]
struct Locked {
    /// The number of a `READ`, which can be abandoned.
    read: Option<u64>,
    inode: NodeId,
    bytes: Range<u64>,
    /// Otherwise they are a `WRITE`'s, and may be in need of dropping. That can wait for its answer: the last may be
    /// locked, and a mapping may have dirtied the others before we have the lock.
    is_certain: bool,
}

/// Bounds on the pages that one inode may have.
#[derive(Default)]
pub struct Filled {
    bytes: Cell<(u64, u64)>,
    fills: Cell<u32>,
    /// The last reads of a mapped file that no `WRITE` through the page cache has followed.
    read_since_write: RefCell<VecDeque<Range<u64>>>,
}

impl Filled {
    pub fn is_empty(&self) -> bool {
        !self.touches(&WHOLE_FILE)
    }

    fn touches(&self, bytes: &Range<u64>) -> bool {
        let (start, end) = self.bytes.get();
        start.max(bytes.start) < end.min(bytes.end)
    }

    fn add(&self, bytes: &Range<u64>) {
        let (start, end) = if self.is_empty() { (bytes.start, bytes.end) } else { self.bytes.get() };
        self.bytes.set((start.min(bytes.start), end.max(bytes.end)));
        self.fills.update(|fills| fills.wrapping_add(1));
    }
}

/// A request that puts pages in the cache, from its arrival until its reply.
pub struct Fill<'a> {
    inode: &'a Inode,
    bytes: Range<u64>,
    locked: Locked,
    turn: Option<Either<RwLockReadGuard<'a, ()>, RwLockWriteGuard<'a, ()>>>,
}

impl<'a> Fill<'a> {
    fn new(inode: &'a Inode, bytes: Range<u64>, locked: Locked) -> Self {
        inode.file.pages().locked.borrow_mut().push(locked.clone());
        inode.file.pages().arrival.notify_waiters();
        Self { inode, bytes, locked, turn: None }
    }
    /// Records the pages. This must be done in the turn in which the file system has let go of the lock.
    pub fn finish(self) {
        self.inode.filled.add(&self.bytes);
        if self.locked.is_certain && self.inode.file.is_mapped() {
            let mut reads = self.inode.filled.read_since_write.borrow_mut();
            reads.truncate(READS_REMEMBERED - 1);
            reads.push_front(self.bytes.clone());
        }
        self.inode.file.pages().last_fill.set(Some(now()));
    }
}

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        let pages = self.inode.file.pages();
        let mut all = pages.locked.borrow_mut();
        if let Some(index) = all.iter().position(|other| *other == self.locked) {
            all.swap_remove(index);
        }
        pages.change.notify_waiters();
    }
}

impl File {
    pub fn pages(&self) -> &Pages {
        self.pages.get_or_init(Box::default)
    }

    /// Whether it is open in a way that allows a shared writable mapping.
    pub fn is_mapped(&self) -> bool {
        self.pages.get().is_some_and(|pages| pages.mappers.get() > 0)
    }

    pub fn has_pages(&self) -> bool {
        self.any_inode(|inode| !inode.filled.is_empty())
    }

    /// Waits until a `read` may begin.
    pub async fn admit_reader(&self) {
        if let Some(pages) = self.pages.get() {
            pages.until(|| pages.phase.get() == Phase::Open).await;
        }
    }
}

impl Pages {
    pub fn remove_mapper(&self) {
        self.mappers.update(|count| count - 1);
    }

    /// Carries out the write-back of a dirty page.
    pub async fn write_back(&self, write: impl Future<Output = Result<(), Errno>>) -> Result<(), Errno> {
        self.write_backs.update(|count| count + 1);
        let was_asked = self.drops.get() > 0;
        let outcome = write.await;
        self.write_backs.update(|count| count - 1);
        if !was_asked || self.drops.get() == 0 {
            self.last_unasked.set(Some(now()));
        }
        self.change.notify_waiters();
        outcome
    }

    /// Notes that the kernel has been told that this `READ` failed, and so has unlocked its pages.
    pub fn abandon_read(&self, unique: u64) {
        self.locked.borrow_mut().retain(|locked| locked.read != Some(unique));
        self.change.notify_waiters();
    }

    pub(super) fn is_locked(&self, inode: &Inode, offset: u64) -> bool {
        self.locked.borrow().iter().any(|locked| locked.inode == inode.id && locked.bytes.contains(&offset))
    }

    /// Whether a request may be keeping a thread from a page past `offset`.
    pub(super) fn is_busy_past(&self, inode: &Inode, offset: u64) -> bool {
        let is_past = |locked: &Locked| locked.inode == inode.id && locked.bytes.end > offset;
        self.write_backs.get() > 0 || self.locked.borrow().iter().any(is_past)
    }

    /// Waits for the `chosen` among the fills that have arrived so far.
    pub(super) async fn reads_answered(&self, chosen: impl Fn(&Range<u64>) -> bool) {
        let earlier: Vec<_> =
            self.locked.borrow().iter().filter(|locked| chosen(&locked.bytes)).cloned().collect();
        self.until(|| !self.locked.borrow().iter().any(|locked| earlier.contains(locked))).await;
    }

    async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.change.notified().await;
        }
    }

    fn enter(&self, phase: Phase) {
        self.phase.set(phase);
        self.change.notify_waiters();
    }

    async fn outlast_hold(&self) {
        if let Some(filled) = self.last_fill.get().filter(|filled| filled.elapsed() < HOLD_MIN) {
            sleep_until(filled + HOLD_MIN).await;
        }
    }
}

impl Cache {
    /// Counts a descriptor that allows a shared writable mapping. The pages that are there may have been filled
    /// under the shared lock, so they go first.
    pub async fn add_mapper(&self, file: &File) {
        let _turn = file.pages().turn.write().await;
        if !file.is_mapped() {
            self.drop_pages(file, WHOLE_FILE, |_| true).await;
        }
        file.pages().mappers.update(|count| count + 1);
    }

    /// Waits until a `READ` may fill `bytes`, all of whose pages it has locked.
    pub async fn begin_read<'a>(&self, inode: &'a Inode, bytes: Range<u64>, unique: u64) -> Fill<'a> {
        let (file, pages, bytes) = (&inode.file, inode.file.pages(), self.pages_of(bytes));
        let locked = Locked { read: Some(unique), inode: inode.id, bytes: bytes.clone(), is_certain: true };
        let mut fill = Fill::new(inode, bytes, locked);
        let mut turn = pages.turn.read().await;
        if file.is_mapped() && file.has_aliases() {
            drop(turn);
            turn = self.take_pages_for(inode).await.downgrade();
        }
        if inode.size.delays_fills.get() {
            file.receipts.wait(&*self.kernel).await;
            inode.size.delays_fills.set(false);
        }
        pages.until(|| pages.phase.get() < Phase::Closed).await;
        fill.turn = Some(Either::Left(turn));
        fill
    }

    /// The same for a `WRITE` through the page cache. `fuse_fill_write_pages` has copied `bytes` there already, and
    /// has kept the last page locked if it has filled only part of that, and the rest was not cached. The others may
    /// have been dropped since, and filled again without those bytes.
    pub async fn begin_write<'a>(&self, inode: &'a Inode, bytes: Range<u64>) -> Fill<'a> {
        let (pages, touched) = (inode.file.pages(), self.pages_of(bytes.clone()));
        let locked = Locked { read: None, inode: inode.id, bytes: touched.clone(), is_certain: false };
        let mut fill = Fill::new(inode, touched, locked);
        fill.turn = Some(Either::Right(self.take_pages_for(inode).await));
        for read in inode.filled.read_since_write.take() {
            let both = overlap(&read, &bytes);
            if !both.is_empty() {
                self.drop_pages(&inode.file, both, |other| other.id == inode.id).await;
            }
        }
        pages.until(|| pages.phase.get() < Phase::Closed).await;
        fill
    }

    /// Holds off fills, and leaves no pages in the aliases of `inode`.
    async fn take_pages_for<'a>(&self, inode: &'a Inode) -> RwLockWriteGuard<'a, ()> {
        let (file, turn) = (&inode.file, self.hold_off_fills(&inode.file).await);
        if file.any_inode(|other| other.id != inode.id && !other.filled.is_empty()) {
            file.pages().outlast_hold().await;
            Box::pin(self.drop_pages(file, WHOLE_FILE, |other| other.id != inode.id)).await;
        }
        turn
    }

    /// Keeps pages from being filled, for as long as the result lives.
    pub async fn hold_off_fills<'a>(&self, file: &'a File) -> RwLockWriteGuard<'a, ()> {
        file.pages().turn.write().await
    }

    /// Writes back and drops the pages that `bytes` touches, in the inodes that are `chosen`.
    pub async fn drop_pages(&self, file: &File, bytes: Range<u64>, chosen: impl Fn(&Inode) -> bool) {
        let bytes = self.pages_of(bytes);
        let has_some = |inode: &Inode| chosen(inode) && inode.filled.touches(&bytes);
        if file.any_inode(has_some) {
            let inodes: Vec<_> = file.inodes().into_iter().filter(|inode| has_some(inode)).collect();
            Box::pin(self.dropping(&inodes, &bytes, self.drop_around(file.pages(), &inodes, &bytes))).await;
            self.finish_write_backs(file).await;
        }
    }

    /// Drops all of a file's pages before its lock goes, and expires the attributes of its open inodes.
    ///
    /// Each notification crosses the reads under way (see `size`). So those are answered, under the old lock, and
    /// the whole file is dropped again. If a pass ends with nothing filled, every unanswered `READ` was made after
    /// it began, or the pass would have waited for that page. Only a mapping can keep that from happening.
    pub(super) async fn take_back_contents(&self, file: &File, recall: &Recall) {
        // Pages that can be dirtied are filled only under the exclusive lock.
        let can_fill = || recall.held == Mode::Exclusive || !file.is_mapped();
        let is_wanted = |inode: &Inode| {
            !inode.filled.is_empty()
                || inode.size.has_truncators() && can_fill() && file.pages().phase.get() < Phase::Closed
                || recall.keep.is_none() && inode.opens.get() > 0 && inode.attributes.needs_expiry()
        };
        if !file.any_inode(is_wanted) {
            return;
        }
        let (pages, mut passes) = (file.pages(), 0);
        if file.is_mapped() {
            pages.outlast_hold().await;
        }
        failpoint("fuse.recall.before_pages").await;
        pages.enter(Phase::Draining);
        while file.any_inode(is_wanted) && !self.is_unmounted.get() {
            let inodes: Vec<_> = file.inodes().into_iter().filter(|inode| is_wanted(inode)).collect();
            passes += 1;
            let pass = async {
                let drop_whole = |inode: &Rc<Inode>| {
                    inode.size.cross_reads();
                    self.kernel.notify(Notification::DropPages(inode.id, WHOLE_FILE))
                };
                let may_try = passes <= PASSES_MAX && can_fill();
                if !may_try || timeout(PATIENCE, join_all(inodes.iter().map(drop_whole))).await.is_err() {
                    passes = PASSES_MAX;
                    pages.enter(Phase::Closed);
                    self.drop_around(pages, &inodes, &WHOLE_FILE).await;
                }
            };
            let work = async {
                self.let_size_settle(file, &inodes, can_fill() && pages.phase.get() < Phase::Closed).await;
                self.dropping(&inodes, &WHOLE_FILE, pass).await;
                if recall.held == Mode::Exclusive {
                    self.finish_truncates(file).await;
                    self.finish_write_backs(file).await;
                }
            };
            recall.serving(work).await;
            inodes.iter().filter(|_| recall.keep.is_none()).for_each(|inode| inode.attributes.expired());
        }
        pages.enter(Phase::Open);
    }

    /// Waits until the kernel has done with all that it has been told of the size, and the `read` calls under way
    /// have found the end of a file that has shrunk.
    async fn let_size_settle(&self, file: &File, inodes: &[Rc<Inode>], serves_reads: bool) {
        for inode in inodes {
            inode.size.raised().await;
            if serves_reads {
                self.outlast_truncations(inode).await;
            }
        }
        let reads_end = async {
            while !file.receipts.are_in() || !file.pages().locked.borrow().is_empty() {
                file.pages().reads_answered(|_| true).await;
                file.receipts.wait(&*self.kernel).await;
            }
        };
        if serves_reads && inodes.iter().any(|inode| inode.size.is_in_doubt()) {
            let _ = timeout(PATIENCE, reads_end).await;
        }
        file.receipts.wait(&*self.kernel).await;
    }

    /// For a read that has found itself past the end: lets the reads before `offset` find the true end first.
    pub async fn let_earlier_reads_end(&self, file: &File, offset: u64) {
        let _ = timeout(PATIENCE, file.pages().reads_answered(|bytes| bytes.start < offset)).await;
        file.receipts.wait(&*self.kernel).await;
    }

    /// Runs `drop`, and then notes which inodes it has left without pages.
    async fn dropping(&self, inodes: &[Rc<Inode>], bytes: &Range<u64>, drop: impl Future<Output = ()>) {
        count(&self.counters.pages_dropped);
        let fills: Vec<_> = inodes.iter().map(|inode| inode.filled.fills.get()).collect();
        let drops = &inodes[0].file.pages().drops;
        drops.update(|count| count + 1);
        drop.await;
        drops.update(|count| count - 1);
        for (inode, fills) in inodes.iter().zip(fills) {
            let (start, end) = inode.filled.bytes.get();
            if inode.filled.fills.get() == fills && bytes.start <= start && end <= bytes.end {
                inode.filled.bytes.take();
            }
        }
    }

    /// Drops the pages of `bytes` that no unanswered request has locked, starting again whenever another arrives.
    async fn drop_around(&self, pages: &Pages, inodes: &[Rc<Inode>], bytes: &Range<u64>) {
        let drop = |inode: &Inode, bytes| {
            inode.size.cross_reads();
            self.kernel.notify(Notification::DropPages(inode.id, bytes))
        };
        loop {
            let arrival = pages.arrival.notified();
            let locked = pages.locked.borrow().clone();
            let pass = async {
                for inode in inodes {
                    let own = || locked.iter().filter(|locked| locked.inode == inode.id);
                    let around = gaps(bytes, own().map(|locked| locked.bytes.clone()).collect());
                    join_all(around.into_iter().map(|gap| drop(inode, gap))).await;
                    for doubted in own().filter(|locked| !locked.is_certain) {
                        let both = overlap(&doubted.bytes, bytes);
                        if !both.is_empty() {
                            let _ = timeout(PATIENCE, drop(inode, both)).await;
                        }
                    }
                }
            };
            // A pass that is left blocked ends, harmlessly, when its request is answered.
            tokio::select! {
                biased;
                () = pass => return,
                () = arrival => {}
            }
        }
    }

    /// Before Linux 6.16 a drop does not wait for a write-back that the kernel had begun by itself. That may still be
    /// queued there (`fuse_set_nowrite`): behind a truncate, or until a thread has run that waited for an earlier one.
    async fn finish_write_backs(&self, file: &File) {
        while file.is_mapped() {
            self.hear_backlog().await;
            file.pages().until(|| file.pages().write_backs.get() == 0).await;
            match file.pages().last_unasked.take().filter(|_| !self.features.drops_after_write_back) {
                Some(ended) => sleep_until(ended + PATIENCE).await,
                None => return,
            }
        }
    }

    async fn finish_truncates(&self, file: &File) {
        if !file.is_mapped() || self.features.drops_after_write_back {
            return;
        }
        self.hear_backlog().await;
        let give_up = now() + WAIT_MAX;
        while file.any_inode(|inode| inode.size.holds_up_write_backs()) && now() < give_up {
            sleep(RETRY).await;
        }
        file.receipts.wait(&*self.kernel).await;
    }

    /// `bytes`, widened to whole pages.
    fn pages_of(&self, bytes: Range<u64>) -> Range<u64> {
        let page = self.kernel.page_bytes();
        bytes.start / page * page..bytes.end.checked_next_multiple_of(page).unwrap_or(u64::MAX)
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// The parts of `bytes` that none of `taken` covers.
fn gaps(bytes: &Range<u64>, mut taken: Vec<Range<u64>>) -> Vec<Range<u64>> {
    taken.sort_by_key(|range| range.start);
    let (mut gaps, mut next) = (Vec::new(), bytes.start);
    for range in taken {
        gaps.push(next..range.start.min(bytes.end));
        next = next.max(range.end);
    }
    gaps.push(next..bytes.end);
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_avoid_every_request_and_cover_everything_else() {
        assert_eq!(gaps(&WHOLE_FILE, vec![]), [WHOLE_FILE]);
        assert_eq!(gaps(&WHOLE_FILE, vec![20..30, 0..4, 8..40, 40..44]), [4..8, 44..u64::MAX]);
        assert_eq!(gaps(&(10..30), vec![0..12, 16..20, 40..50]), [12..16, 20..30]);
    }
}
