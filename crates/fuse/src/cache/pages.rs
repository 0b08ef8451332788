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

use allmend_env::{Instant, failpoint, now, sleep_until, timeout};
use allmend_fs::{Mode, Recall};
use futures::future::join_all;
use rustix::io::Errno;
use tokio::sync::{Mutex, Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::attributes::{LATE_MAX, RETRY};
use super::effects::{Effect, Pending};
use super::inodes::{File, Inode};
use super::{Cache, count};
use crate::kernel::abi::InodeId;
use crate::kernel::notification::Notification;

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// How long a drop may take before we suspect that it is waiting for an unanswered request.
pub const PATIENCE: Duration = Duration::from_millis(50);

/// How often a recall lets the reads under way fill pages again, before it stops answering them.
const PASSES_MAX: u32 = 4;

/// How long a page that may be mapped is left in place, so that the thread which faulted can get to it.
const HOLD_MIN: Duration = Duration::from_millis(1);

/// How many reads and write-backs can come between a writer's copy and its `WRITE`, and be noticed.
const TRANSFERS_REMEMBERED: usize = 256;

/// The state of one file's pages.
#[derive(Default)]
pub struct Pages {
    /// The open descriptors that allow a shared writable mapping.
    mappers: Cell<u32>,
    /// Shared by fills. Exclusive to whoever needs some pages to be absent, and to stay so.
    turn: RwLock<()>,
    /// Held by a change, and by a reader whose size is in doubt, until it is answered. See `size`.
    pub size_lock: Mutex<()>,
    phase: Cell<Phase>,
    locked: RefCell<Vec<Locked>>,
    fills: Cell<u64>,
    last_fill: Cell<Option<Instant>>,
    /// When the last request ended that had pages locked, or was writing them back, or was keeping them from that.
    last_busy: Cell<Option<Instant>>,
    /// The write-backs that have arrived and are not done.
    write_backs: Cell<u32>,
    /// How many write-backs have failed, and the last one's reason.
    failures: Cell<(u64, Option<Errno>)>,
    /// How many of those some descriptor has heard of.
    failures_reported: Cell<u64>,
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
    /// They go on without a turn. Whoever has that is waiting for the exclusive lock, and the recall drops all first.
    Overtaking,
    /// No page is filled.
    Closed,
}

/// Pages that an unanswered request has locked. They hold nothing yet, so they need no dropping.
#[derive(Clone, PartialEq, Eq)]
struct Locked {
    inode: InodeId,
    bytes: Range<u64>,
    thread: u32,
    since: Instant,
    /// Otherwise they are a `WRITE`'s, and may be in need of dropping. That can wait for its answer: the last may be
    /// locked, and a mapping may have dirtied the others before we have the lock.
    is_certain: bool,
}

/// Bounds on the pages that one inode may have.
#[derive(Default)]
pub struct Filled {
    bytes: Cell<(u64, u64)>,
    fills: Cell<u32>,
    /// The last reads and write-backs of a mapped file that no `WRITE` through the page cache has followed.
    transfers: RefCell<VecDeque<Range<u64>>>,
}

impl Filled {
    pub fn is_empty(&self) -> bool {
        !self.touches(&WHOLE_FILE)
    }

    /// Notes that these pages are as the file is now, which a `WRITE` that is on its way may make false.
    pub fn note_transfer(&self, bytes: Range<u64>) {
        let mut transfers = self.transfers.borrow_mut();
        transfers.truncate(TRANSFERS_REMEMBERED - 1);
        transfers.push_front(bytes);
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
    locked: Locked,
}

impl<'a> Fill<'a> {
    fn new(inode: &'a Inode, bytes: Range<u64>, thread: u32, is_certain: bool) -> Self {
        let locked = Locked { inode: inode.id, bytes, thread, since: now(), is_certain };
        inode.file.pages().locked.borrow_mut().push(locked.clone());
        inode.file.pages().arrival.notify_waiters();
        Self { inode, locked }
    }

    /// Records the pages. This must be done in the turn in which the file system has let go of the lock.
    pub fn finish(&self) {
        self.inode.filled.add(&self.locked.bytes);
        if self.locked.is_certain && self.inode.file.is_mapped() {
            self.inode.filled.note_transfer(self.locked.bytes.clone());
        }
        count(&self.inode.file.pages().fills);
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
        pages.note_busy();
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

    /// A number that changes whenever a page is filled.
    pub fn fills(&self) -> u64 {
        self.pages.get().map_or(0, |pages| pages.fills.get())
    }

    /// Whether no request can have kept a thread from a page for so long. A `WRITE` does not count: it may be waiting
    /// for that thread, which is far more likely to be waiting for the inode than for the write's last page.
    pub fn has_idle_pages(&self, time: Duration) -> bool {
        self.pages.get().is_none_or(|pages| {
            let is_idle =
                pages.write_backs.get() == 0 && !pages.locked.borrow().iter().any(|it| it.is_certain);
            is_idle && pages.last_busy.get().is_none_or(|busy| busy.elapsed() >= time)
        })
    }

    /// Whether a `READ` has kept pages locked for so long.
    pub(super) fn has_stalled_read(&self, time: Duration) -> bool {
        let is_stalled = |it: &Locked| it.is_certain && it.since.elapsed() >= time;
        self.pages.get().is_some_and(|pages| pages.locked.borrow().iter().any(is_stalled))
    }

    /// Waits until a `read` may begin.
    pub async fn admit_reader(&self) {
        if let Some(pages) = self.pages.get() {
            pages.until(|| pages.phase.get() == Phase::Open).await;
        }
    }

    /// See [`Pages::report_failure`]: the number that a descriptor starts from.
    pub fn failures_reported(&self) -> u64 {
        self.pages.get().map_or(0, |pages| pages.failures_reported.get())
    }
}

impl Pages {
    pub fn note_busy(&self) {
        self.last_busy.set(Some(now()));
    }

    pub fn remove_mapper(&self) {
        self.mappers.update(|count| count - 1);
    }

    /// Notes that the reads of `thread` are being failed, which unlocks their pages for others to fill.
    pub fn abandon_reads(&self, thread: u32) {
        self.locked.borrow_mut().retain(|locked| locked.thread != thread || !locked.is_certain);
        self.change.notify_waiters();
    }

    /// Carries out the write-back of a dirty page. Nothing may be awaited between the request and this, or a recall
    /// could miss it.
    pub async fn write_back(&self, write: impl Future<Output = Result<(), Errno>>) -> Result<(), Errno> {
        self.write_backs.update(|count| count + 1);
        let outcome =
            write.await.inspect_err(|&errno| self.failures.update(|(count, _)| (count + 1, Some(errno))));
        self.write_backs.update(|count| count - 1);
        self.note_busy();
        self.change.notify_waiters();
        outcome
    }

    /// The error for a descriptor that has `seen` so many write-backs fail, and how many have by now. The kernel
    /// would tell only the first to close, and does not say whose store a page holds.
    pub fn report_failure(&self, seen: u64) -> Option<(Errno, u64)> {
        let (count, reason) = self.failures.get();
        self.failures_reported.set(count);
        reason.filter(|_| count > seen).map(|errno| (errno, count))
    }

    pub(super) fn is_read_by(&self, thread: u32) -> bool {
        self.locked.borrow().iter().any(|locked| locked.thread == thread)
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
    /// under the shared lock, so they go first. So do the threads that have yet to clear some by a reply given
    /// under that lock, since a recall of it could no longer fill a page that they wait for.
    pub async fn add_mapper(&self, file: &File) {
        loop {
            let turn = file.pages().turn.write().await;
            if !file.is_mapped() {
                self.drop_pages(file, WHOLE_FILE, |_| true).await;
            }
            if file.is_mapped() || file.pending(Pending::clears).is_empty() && !file.has_pages() {
                return file.pages().mappers.update(|count| count + 1);
            }
            drop(turn);
            self.outlast_effects(file, Pending::clears).await;
        }
    }

    /// Notes a `READ` into the page cache, which has locked all the pages of `bytes`.
    pub fn note_read<'a>(&self, inode: &'a Inode, bytes: Range<u64>, thread: u32) -> Fill<'a> {
        Fill::new(inode, self.pages_of(bytes), thread, true)
    }

    /// Waits until that may be answered.
    pub async fn begin_read<'a>(&self, inode: &'a Inode) -> Option<RwLockReadGuard<'a, ()>> {
        let (file, pages) = (&inode.file, inode.file.pages());
        let mut turn = tokio::select! {
            biased;
            turn = pages.turn.read() => turn,
            () = pages.until(|| pages.phase.get() == Phase::Overtaking && !file.is_mapped()) => return None,
        };
        if file.is_mapped() && file.has_aliases() {
            drop(turn);
            turn = self.take_pages_for(inode).await.downgrade();
        }
        pages.until(|| pages.phase.get() < Phase::Closed).await;
        Some(turn)
    }

    /// Notes a `WRITE` through the page cache. `fuse_fill_write_pages` has copied `bytes` there already, and has kept
    /// the last page locked if it has filled only part of that, and the rest was not cached.
    pub fn note_write<'a>(&self, inode: &'a Inode, bytes: Range<u64>, thread: u32) -> Fill<'a> {
        Fill::new(inode, self.pages_of(bytes), thread, false)
    }

    /// Waits until that may be carried out. Its other pages may have been dropped and filled again without `bytes`, or
    /// written back with a store on top of them.
    pub async fn begin_write<'a>(&self, inode: &'a Inode, bytes: Range<u64>) -> RwLockWriteGuard<'a, ()> {
        let (pages, turn) = (inode.file.pages(), self.take_pages_for(inode).await);
        for transfer in inode.filled.transfers.take() {
            let both = overlap(&transfer, &bytes);
            if !both.is_empty() {
                self.drop_pages(&inode.file, both, |other| other.id == inode.id).await;
            }
        }
        pages.until(|| pages.phase.get() < Phase::Closed).await;
        turn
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
            Box::pin(self.dropping(
                file.is_mapped(),
                &inodes,
                &bytes,
                self.drop_around(file.pages(), &inodes, &bytes),
            ))
            .await;
        }
    }

    /// Must precede a truncate through `inode`. The kernel clears the pages past the end only if its size changes, and a
    /// short `READ` may have lowered that already. A dirty one stays locked until the reply, and is then cut to nothing.
    pub async fn drop_pages_past(&self, inode: &Inode, size: u64) {
        if inode.file.is_mapped() && inode.size.may_be_below(size + 1) {
            let past = self.pages_of(0..size).end..u64::MAX;
            _ = timeout(LATE_MAX, self.drop_pages(&inode.file, past, |other| other.id == inode.id)).await;
        }
    }

    /// Outlasts what the kernel is still doing to a file whose lock is going. Unless the lock stays shared and no
    /// page can be dirtied, this also drops the pages, and expires the attributes of the open inodes.
    ///
    /// Each notification crosses the reads under way (see `size`). So those are answered, under the old lock, and
    /// the whole file is dropped again. If a pass ends with nothing filled, every unanswered `READ` was made after
    /// it began, or the pass would have waited for that page. Only a mapping can keep that from happening.
    pub(super) async fn take_back_contents(&self, file: &File, recall: &Recall) {
        let is_wanted = |inode: &Inode| match recall.keep {
            Some(_) => file.is_mapped() && !inode.filled.is_empty(),
            None => !inode.filled.is_empty() || inode.opens.get() > 0 && inode.attributes.needs_expiry(),
        };
        // Pages that can be dirtied are filled only under the exclusive lock, and a writer that has the turn waits for it.
        let needs_exclusive =
            || file.is_mapped() || file.pages.get().is_some_and(|it| it.turn.try_read().is_err());
        let is_at_risk = |it: &Pending| match it.effect {
            Effect::Reads if recall.held == Mode::Shared && needs_exclusive() => false,
            Effect::Reads => recall.keep.is_none() || file.is_mapped(),
            Effect::Overwrites => false,
            _ => file.any_inode(|inode| inode.id == it.inode && inode.is_size_in_use()),
        };
        if !file.any_inode(is_wanted) && file.pending(is_at_risk).is_empty() {
            return;
        }
        let (pages, mut passes) = (file.pages(), 0);
        let has_right_to_fill = || recall.held == Mode::Exclusive || !file.is_mapped();
        let can_fill = || pages.phase.get() < Phase::Closed && has_right_to_fill();
        if file.is_mapped() {
            pages.outlast_hold().await;
        }
        failpoint("fuse.recall.before_pages").await;
        pages.enter(Phase::Draining);
        while !self.is_unmounted.get() {
            let blocked = self.let_run(file, is_at_risk).await;
            // Such a thread waits for a page that is being read, and will zero a part of it. That read must be
            // answered under this lock: under the next, the part could hold what another node has written since.
            if blocked.iter().any(Pending::clears) && has_right_to_fill() {
                pages.enter(if recall.held == Mode::Shared { Phase::Overtaking } else { Phase::Draining });
            }
            if !(file.any_inode(is_wanted) || !blocked.is_empty() && can_fill()) {
                break;
            }
            passes += 1;
            let work = async {
                if can_fill() {
                    self.outlast_effects(file, is_at_risk).await;
                }
                let inodes: Vec<_> = file.inodes().into_iter().filter(|inode| is_wanted(inode)).collect();
                let pass = async {
                    let all = || join_all(inodes.iter().map(|inode| self.send_drop(inode, WHOLE_FILE)));
                    if passes > PASSES_MAX || !can_fill() || timeout(PATIENCE, all()).await.is_err() {
                        pages.enter(Phase::Closed);
                        self.drop_around(pages, &inodes, &WHOLE_FILE).await;
                    }
                };
                let may_be_dirty = file.is_mapped() && recall.held == Mode::Exclusive;
                self.dropping(may_be_dirty, &inodes, &WHOLE_FILE, pass).await;
                inodes.iter().filter(|_| recall.keep.is_none()).for_each(|inode| inode.attributes.expired());
            };
            recall.serving(work).await;
        }
        pages.enter(Phase::Open);
    }

    fn send_drop(&self, inode: &Inode, bytes: Range<u64>) -> impl Future<Output = bool> + use<> {
        inode.cross();
        self.kernel.notify(Notification::DropPages(inode.id, bytes))
    }

    /// Runs `drop`, and then notes which inodes it has left without pages.
    async fn dropping(
        &self,
        may_be_dirty: bool,
        inodes: &[Rc<Inode>],
        bytes: &Range<u64>,
        drop: impl Future<Output = ()>,
    ) {
        count(&self.counters.pages_dropped);
        let fills: Vec<_> = inodes.iter().map(|inode| inode.filled.fills.get()).collect();
        drop.await;
        let may_be_queued = may_be_dirty && !self.features.drops_after_write_back;
        for inode in inodes.iter().filter(|inode| may_be_queued && !inode.filled.is_empty()) {
            Box::pin(self.finish_write_backs(inode)).await;
        }
        for (inode, fills) in inodes.iter().zip(fills) {
            let (start, end) = inode.filled.bytes.get();
            if inode.filled.fills.get() == fills && bytes.start <= start && end <= bytes.end {
                inode.filled.bytes.take();
            }
        }
    }

    /// Drops the pages of `bytes` that no unanswered request has locked, starting again whenever another arrives.
    async fn drop_around(&self, pages: &Pages, inodes: &[Rc<Inode>], bytes: &Range<u64>) {
        loop {
            let arrival = pages.arrival.notified();
            let locked = pages.locked.borrow().clone();
            let pass = async {
                for inode in inodes {
                    let own = || locked.iter().filter(|locked| locked.inode == inode.id);
                    let around = gaps(bytes, own().map(|locked| locked.bytes.clone()).collect());
                    join_all(around.into_iter().map(|gap| self.send_drop(inode, gap))).await;
                    for doubted in own().filter(|locked| !locked.is_certain) {
                        let both = overlap(&doubted.bytes, bytes);
                        if !both.is_empty() {
                            let _ = timeout(PATIENCE, self.send_drop(inode, both)).await;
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
    /// queued there, by a thread that holds `i_rwsem` (`fuse_set_nowrite`): one that truncates, or waits for an earlier one.
    async fn finish_write_backs(&self, inode: &Inode) {
        let (pages, began) = (inode.file.pages(), now());
        if !inode.size.has_locker() {
            let mut unlocked = self.kernel.notify(Notification::AwaitLock(inode.id));
            // The holder may also be one whose request waits for us. So it is only given the time to go on.
            let may_be_queued = || {
                let since = pages.last_busy.get().map_or(began, |busy| busy.max(began));
                inode.size.is_being_truncated() || pages.write_backs.get() > 0 || since.elapsed() < LATE_MAX
            };
            while timeout(RETRY, &mut unlocked).await.is_err() && !inode.size.has_locker() && may_be_queued()
            {
            }
        }
        self.kernel.read_backlog().await;
        pages.until(|| pages.write_backs.get() == 0).await;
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
