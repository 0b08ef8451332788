//! The page cache, which mappings, `splice` and cached reads (`reading`) use. A file's pages go before its lock does.
//!
//! On a mount with writable mappings, the kernel dirties a mapped page without telling us, and later writes all of it back. That is a write like any
//! other only if nothing else has changed those bytes since the page was filled. So while a file is open here in a
//! way that allows a shared writable mapping:
//!
//! - its pages are filled under the exclusive lock, and are written back before that lock goes;
//! - they are in only one of its inodes;
//! - a write that bypasses them first has its range written back and dropped, and holds off fills meanwhile.
//!
//! Dropping a page waits for its lock, which an unanswered request may hold; and that request may be waiting for
//! us. But a page that is locked for a `READ` holds nothing yet. So pages can be dropped *around* those requests.

mod write_backs;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, pause_for, sleep_until, timeout};
use allmend_fs::{Mode, Recall};
use futures::future::join_all;
use rustix::io::Errno;
use tokio::sync::{Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};

pub(super) use self::write_backs::WriteBacks;
use super::cuts::Cuts;
use super::inodes::{File, Inode};
use super::pieces::{PIECES_MAX, Pieces};
use super::pinners::Pinners;
use super::witnesses::Witnesses;
use super::{Cache, count};
use crate::protocol::abi::NodeId;
use crate::protocol::notification::Notification;

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

/// How long a drop may take before we suspect that it is waiting for an unanswered request.
pub const PATIENCE: Duration = Duration::from_millis(50);

/// How long a page that may be mapped is left in place, so that the thread which faulted can get to it.
const HOLD_MIN: Duration = Duration::from_millis(1);

/// How long a recall waits for a hole to be punched. That may itself wait for other nodes, if the volume is full.
/// The time in which the punch uses the lock does not count, or a stall of the disk would use it up.
const PUNCH_MAX: Duration = Duration::from_secs(3);

/// How long a read-ahead is waited for, because it may be holding back a `RELEASE`. That wait must end: the read-ahead
/// may be waiting for a silent node, or for a write-back that the caller's truncate holds up.
pub const READING_AHEAD_MAX: Duration = Duration::from_secs(5);

/// See [`Cache::drop_pages_in_turn`].
pub(super) const DIRTY_DROPS_MAX: usize = 32;

/// The state of one file's pages.
#[derive(Default)]
pub struct Pages {
    /// The open descriptors that allow a shared writable mapping.
    mappers: Cell<u32>,
    /// The descriptors that have taken a lock and have been closed, so that only a mapping may be keeping them.
    closed_lockers: Cell<u32>,
    /// Whether any have been dropped since there was none.
    pub were_dropped: Cell<bool>,
    /// Whether the kernel has ever written one back.
    pub were_written: Cell<bool>,
    pub pinners: Pinners,
    pub witnesses: Witnesses,
    /// The last thread that has asked for one.
    pub last_reader: Cell<Option<u32>>,
    pub pieces: Pieces,
    pub(super) cuts: Cuts,
    /// Held while they are written back for a reader.
    pub(super) cleaning: tokio::sync::Mutex<()>,
    /// Shared by fills. Exclusive to whoever needs some pages to be absent, and to stay so.
    turn: RwLock<()>,
    phase: Cell<Phase>,
    punch: Cell<Punch>,
    locked: RefCell<Vec<Locked>>,
    last_fill: Cell<Option<Instant>>,
    /// The write-backs that have arrived and are not done.
    write_backs: Cell<u32>,
    /// When the first of those arrived, or the last one was done.
    last_progress: Cell<Instant>,
    /// Whether a drop has ended, since the lock last went, without proof that its pages were written back.
    is_drop_unproven: Cell<bool>,
    /// The bytes that have not been filled since the lock went after such a drop. See [`Pages::is_overdue`].
    given_up: RefCell<Vec<Range<u64>>>,
    /// The drops under way of pages that show what the file has lost.
    lost_drops: Cell<u32>,
    change: Notify,
    arrival: Notify,
}

/// How far a recall has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Open,
    /// The truncators are waited for. Pages are filled, and calls that would make another wait.
    Draining,
    /// No page is filled.
    Closed,
}

/// How far the punch has come that is under way.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Punch {
    #[default]
    None,
    Begun,
    Made,
}

/// Pages that an unanswered request has locked. They hold nothing yet, so they need no dropping.
#[derive(Clone, PartialEq, Eq)]
struct Locked {
    /// The number of the `READ`, which can be abandoned.
    read: u64,
    sender: u32,
    inode: NodeId,
    bytes: Range<u64>,
}

/// Bounds on the pages that one inode may have.
#[derive(Default)]
pub struct Filled {
    bytes: Cell<(u64, u64)>,
    fills: Cell<u32>,
    /// The lengths of the fills since it was empty, added up.
    sum: Cell<u64>,
    /// Where the last one ended.
    last_end: Cell<u64>,
    /// Of the fills since [`Cache::trim_pages`] last began, the first offset and the lengths.
    since_trim: Cell<(u64, u64)>,
}

impl Filled {
    /// How many fills it has had.
    pub(super) fn count(&self) -> u32 {
        self.fills.get()
    }

    pub fn is_empty(&self) -> bool {
        !self.touches(&WHOLE_FILE)
    }

    pub(super) fn may_be_anything(&self) {
        self.add(&WHOLE_FILE);
    }

    pub(super) fn bytes_at_most(&self) -> u64 {
        let (start, end) = self.bytes.get();
        self.sum.get().min(end - start)
    }

    pub fn touches(&self, bytes: &Range<u64>) -> bool {
        let (start, end) = self.bytes.get();
        start.max(bytes.start) < end.min(bytes.end)
    }

    fn add(&self, bytes: &Range<u64>) {
        self.sum
            .set(if self.is_empty() { 0 } else { self.sum.get() }.saturating_add(bytes.end - bytes.start));
        let (start, end) = if self.is_empty() { (bytes.start, bytes.end) } else { self.bytes.get() };
        self.bytes.set((start.min(bytes.start), end.max(bytes.end)));
        self.fills.update(|fills| fills.wrapping_add(1));
        self.last_end.set(bytes.end);
        self.since_trim
            .update(|(first, sum)| (first.min(bytes.start), sum.saturating_add(bytes.end - bytes.start)));
    }
}

impl Inode {
    /// Whether another inode of its file may have pages.
    pub(super) fn has_alias_with_pages(&self) -> bool {
        self.file.any_inode(|other| other.id != self.id && !other.filled.is_empty())
    }
}

/// A `READ` that puts pages in the cache, from its arrival until its reply.
pub struct Fill<'a> {
    inode: &'a Inode,
    locked: Locked,
}

impl Fill<'_> {
    /// Records the pages. This must be done in the turn in which the file system has let go of the lock.
    pub fn finish(self) {
        self.inode.filled.add(&self.locked.bytes);
        self.inode.file.pages().expect_write_backs(&self.locked.bytes);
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

/// Held for as long as a descriptor is open that allows a shared writable mapping.
pub struct Mapper(Rc<File>);

impl Drop for Mapper {
    fn drop(&mut self) {
        self.0.pages().mappers.update(|count| count - 1);
        if !self.0.is_mapped() {
            self.0.pages().witnesses.dismiss();
        }
    }
}

/// Held from the first close of a descriptor that has taken a lock until its `RELEASE`.
pub struct ClosedLocker(Rc<File>);

impl ClosedLocker {
    pub fn new(file: &Rc<File>) -> Self {
        file.pages().closed_lockers.update(|count| count + 1);
        Self(file.clone())
    }
}

impl Drop for ClosedLocker {
    fn drop(&mut self) {
        self.0.pages().closed_lockers.update(|count| count - 1);
    }
}

/// Keeps the lock from a punch until its reply, or the kernel would clear what another node has written since.
pub struct Punching<'a>(&'a Pages);

impl Punching<'_> {
    /// Notes that the hole is made, so that the call waits for no other node any more.
    pub fn has_made_hole(&self) {
        self.0.punch.set(Punch::Made);
    }
}

impl Drop for Punching<'_> {
    fn drop(&mut self) {
        self.0.punch.set(Punch::None);
        self.0.change.notify_waiters();
    }
}

impl File {
    /// For a call that holds off fills.
    pub fn punching(&self) -> Punching<'_> {
        self.pages().punch.set(Punch::Begun);
        Punching(self.pages())
    }

    fn punch(&self) -> Punch {
        self.pages.get().map_or(Punch::None, |pages| pages.punch.get())
    }

    pub fn pages(&self) -> &Pages {
        self.pages.get_or_init(Box::default)
    }

    /// Whether it is open in a way that allows a shared writable mapping.
    pub fn is_mapped(&self) -> bool {
        self.pages.get().is_some_and(|pages| pages.mappers.get() > 0)
    }

    pub(super) fn has_closed_lockers(&self) -> bool {
        self.pages.get().is_some_and(|pages| pages.closed_lockers.get() > 0)
    }

    /// Whether the kernel may have a copy of a dirty page that it has yet to send. See `write_backs`.
    pub fn may_lack_write_backs(&self) -> bool {
        self.pages.get().is_some_and(|pages| pages.is_drop_unproven.get() || pages.is_overdue(&WHOLE_FILE))
    }

    pub fn has_pages(&self) -> bool {
        self.any_inode(|inode| !inode.filled.is_empty())
    }

    /// Waits until no recall is dropping its pages.
    pub async fn admit_fill(&self) {
        self.pages().until(|| self.pages().phase.get() < Phase::Closed).await;
    }

    /// Lets a recall end before an append of several pieces begins, or one such append after another could starve it.
    /// Only fairness depends on this, so it does not wait for ever on a recall that may be waiting for the caller.
    pub async fn admit_pieces(&self) {
        pause_for(PIECES_MAX, self.pages().until(|| self.pages().phase.get() == Phase::Open)).await;
    }

    /// Waits until a call may begin that could make another truncator.
    pub async fn admit_change(&self) {
        if let Some(pages) = self.pages.get() {
            pages.until(|| pages.phase.get() != Phase::Draining).await;
        }
    }
}

impl Pages {
    /// Carries out the write-back of a dirty page.
    pub async fn write_back(&self, write: impl Future<Output = Result<(), Errno>>) -> Result<(), Errno> {
        if self.write_backs.replace(self.write_backs.get() + 1) == 0 {
            self.last_progress.set(now());
        }
        let outcome = write.await;
        self.write_backs.update(|count| count - 1);
        self.last_progress.set(now());
        self.change.notify_waiters();
        outcome
    }

    /// Since when the write-backs that are under way have stood still, if there are any.
    pub fn waiting_since(&self) -> Option<Instant> {
        (self.write_backs.get() > 0).then(|| self.last_progress.get())
    }

    /// Notes that the kernel has been told that this `READ` failed, and so has unlocked its pages.
    pub fn abandon_read(&self, unique: u64) {
        self.locked.borrow_mut().retain(|locked| locked.read != unique);
        self.change.notify_waiters();
    }

    pub fn has_fills(&self, inode: &Inode) -> bool {
        self.locked.borrow().iter().any(|locked| locked.inode == inode.id)
    }

    /// Whether the `READ` with this number is one of them.
    pub(super) fn has_fill(&self, unique: u64) -> bool {
        self.locked.borrow().iter().any(|locked| locked.read == unique)
    }

    /// Whether it has fills, and nobody holds those off who could be waiting for a write-back.
    pub(super) fn has_fills_under_way(&self, inode: &Inode) -> bool {
        self.has_fills(inode) && self.phase.get() < Phase::Closed && self.turn.try_read().is_ok()
    }

    /// Whether a request that has arrived may be keeping a thread from a page of `inode`.
    pub(super) fn is_busy(&self, inode: &Inode) -> bool {
        self.write_backs.get() > 0 || self.has_fills(inode)
    }

    /// Waits for the fills that have arrived so far.
    pub async fn fills_answered(&self) {
        let earlier = self.locked.borrow().clone();
        self.until(|| !self.locked.borrow().iter().any(|locked| earlier.contains(locked))).await;
    }

    /// Waits until no page shows what the file has lost.
    pub async fn lost_ones_dropped(&self) {
        self.until(|| self.lost_drops.get() == 0).await;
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
    pub async fn add_mapper(&self, file: &Rc<File>) -> Mapper {
        while !file.is_mapped() {
            // From now on fills need the exclusive lock, which cannot come while a truncator keeps the shared one.
            self.outlast_truncators(file).await;
            let _turn = self.hold_off_fills(file).await;
            if !file.is_mapped() {
                self.drop_pages(file, WHOLE_FILE, |_| true).await;
            }
            if !file.has_truncators() {
                break;
            }
        }
        file.pages().were_dropped.update(|were| were && file.is_mapped());
        file.pages().mappers.update(|count| count + 1);
        Mapper(file.clone())
    }

    /// Whether a fill of so many `bytes` surely is one. No caller sees it fail: that unlocks its pages, and the kernel asks again for one of them.
    pub fn is_read_ahead(&self, bytes: u64) -> bool {
        bytes > self.kernel.page_bytes()
    }

    /// Notes a `READ` that has locked all the pages of `bytes`.
    pub fn begin_fill<'a>(&self, inode: &'a Inode, bytes: Range<u64>, unique: u64, sender: u32) -> Fill<'a> {
        inode.sift_truncators();
        let (pages, bytes) = (inode.file.pages(), self.pages_of(bytes));
        let locked = Locked { read: unique, sender, inode: inode.id, bytes };
        pages.locked.borrow_mut().push(locked.clone());
        pages.arrival.notify_waiters();
        Fill { inode, locked }
    }

    /// Waits for the fills of `file` whose senders have ended. Those are soon abandoned, so unlike a running program's they
    /// end even while another node keeps the lock.
    pub(super) async fn outlast_orphaned_fills(&self, file: &File) {
        let pages = file.pages();
        let mut orphans = pages.locked.borrow().clone();
        orphans.retain(|fill| self.kernel.has_ended(fill.sender));
        if !orphans.is_empty() {
            pause_for(
                READING_AHEAD_MAX,
                pages.until(|| !orphans.iter().any(|fill| pages.has_fill(fill.read))),
            )
            .await;
        }
    }

    /// Waits until pages of `inode` may be filled.
    pub async fn turn_to_fill<'a>(&self, inode: &'a Inode) -> RwLockReadGuard<'a, ()> {
        let (file, pages) = (&inode.file, inode.file.pages());
        self.outlast_aliases(inode).await;
        file.admit_fill().await;
        let turn = pages.turn.read().await;
        if file.is_mapped() && file.has_aliases() {
            drop(turn);
            return self.take_pages_for(inode).await.downgrade();
        }
        turn
    }

    /// Holds off fills, and leaves no pages in the aliases of `inode`.
    async fn take_pages_for<'a>(&self, inode: &'a Inode) -> RwLockWriteGuard<'a, ()> {
        let (file, mut turn) = (&inode.file, self.hold_off_fills(&inode.file).await);
        while inode.yields_to_alias() {
            // That truncator needs the turn for a fill, and a truncate behind it may hold up the pages to be dropped.
            drop(turn);
            self.outlast_aliases(inode).await;
            turn = self.hold_off_fills(file).await;
        }
        if inode.has_alias_with_pages() {
            file.pages().outlast_hold().await;
            Box::pin(self.drop_pages(file, WHOLE_FILE, |other| other.id != inode.id)).await;
        }
        turn
    }

    /// The same for a truncate, which takes no turn once the aliases have no pages: whoever has the turn may then be
    /// waiting for the write-backs that the truncate holds up.
    pub(super) async fn empty_aliases<'a>(&self, inode: &'a Inode) -> Option<RwLockWriteGuard<'a, ()>> {
        if !inode.has_alias_with_pages() {
            return None;
        }
        let turn = tokio::select! {
            biased;
            () = inode.file.pages().until(|| !inode.has_alias_with_pages()) => return None,
            turn = self.hold_off_fills(&inode.file) => turn,
        };
        if inode.yields_to_alias() {
            return None;
        }
        self.drop_pages(&inode.file, WHOLE_FILE, |other| other.id != inode.id).await;
        Some(turn)
    }

    /// Keeps pages from being filled, for as long as the result lives.
    pub async fn hold_off_fills<'a>(&self, file: &'a File) -> RwLockWriteGuard<'a, ()> {
        file.pages().turn.write().await
    }

    /// Writes back and drops the pages that `bytes` touches, in the inodes that are `chosen`.
    pub async fn drop_pages(&self, file: &File, bytes: Range<u64>, chosen: impl Fn(&Inode) -> bool) {
        let bytes = self.pages_of(bytes);
        let has_some = |inode: &Inode| chosen(inode) && inode.filled.touches(&bytes);
        if self.features.caches_reads && file.any_inode(has_some) {
            file.inodes().iter().filter(|it| has_some(it)).for_each(|it| self.leave_pages_if_closed(it));
        }
        if file.any_inode(has_some) {
            let inodes: Vec<_> = file.inodes().into_iter().filter(|inode| has_some(inode)).collect();
            Box::pin(self.dropping(&inodes, &bytes, self.drop_around(file.pages(), &inodes, &bytes))).await;
        }
    }

    /// Drops the pages that `inode` has had since before its last close.
    pub(super) async fn drop_uncounted_pages(&self, inode: &Rc<Inode>) {
        count(&self.counters.pages_dropped);
        self.drop_around(inode.file.pages(), std::slice::from_ref(inode), &WHOLE_FILE).await;
    }

    /// [`Cache::drop_pages`] for all the pages of one file among very many. The drop of a dirty page keeps a thread for as long as the
    /// disk is away, so only a few files that may have such pages are dropped at a time. The others wait for none.
    pub async fn drop_pages_in_turn(&self, file: &File) {
        let _turn = if file.is_mapped() { Some(self.turns_to_drop.acquire().await) } else { None };
        self.drop_pages(file, WHOLE_FILE, |_| true).await;
    }

    /// Drops the clean pages of `inode`, or their first half if it is being read to its end. Fills go on meanwhile, and this
    /// waits for those whose pages it meets. Only one may run at a time.
    pub(super) async fn trim_pages(&self, inode: &Inode) {
        let (filled, (start, end)) = (&inode.filled, inode.filled.bytes.get());
        let is_stream = filled.last_end.get() == end && filled.bytes_at_most() == end - start;
        let bytes = self.pages_of(start..if is_stream { start.midpoint(end) } else { end });
        filled.since_trim.set((u64::MAX, 0));
        count(&self.counters.pages_dropped);
        self.kernel.notify(Notification::DropPages(inode.id, bytes.clone())).await;
        self.has_missed_pages.update(|has| has || self.kernel.is_cut_off());
        let (first, sum) = filled.since_trim.get();
        filled.sum.update(|all| all.min(sum.saturating_add(end - bytes.end)));
        filled.bytes.update(|(start, end)| (first.min(bytes.end).clamp(start, end), end));
        inode.recount_exposure();
        inode.file.pages().change.notify_waiters();
    }

    /// Starts to drop pages that may show `bytes` which the file has lost.
    pub fn drop_lost_pages(self: Rc<Self>, file: Rc<File>, bytes: Range<u64>) {
        file.pages().lost_drops.update(|count| count + 1);
        allmend_env::spawn(async move {
            self.drop_pages(&file, bytes, |_| true).await;
            file.pages().lost_drops.update(|count| count - 1);
            file.pages().change.notify_waiters();
        });
    }

    /// Before a file's lock goes: waits for its truncators and pinners, writes back and drops its pages, and sees to it that the
    /// kernel has its size, as the next holder takes for granted. Calls are served meanwhile, and may undo any of that.
    pub(super) async fn take_back_contents(&self, file: &File, recall: &Recall) {
        let is_exclusive = recall.held == Mode::Exclusive;
        let is_wanted =
            |inode: &Inode| !inode.filled.is_empty() && (recall.keep.is_none() || file.is_mapped());
        let is_short = |inode: &Inode| inode.is_size_in_use() && !inode.size.has_reached(recall.size());
        let mut _lulls = Vec::new();
        if recall.keep.is_none() && file.has_cached_readers() {
            recall.serving(Box::pin(async { _lulls = self.lull_reads(file).await })).await;
        }
        if file.any_inode(is_wanted) {
            file.inodes().iter().for_each(|inode| self.leave_pages_if_closed(inode));
            if file.is_mapped() {
                file.pages().outlast_hold().await;
            }
            failpoint("fuse.recall.before_pages").await;
        }
        let awaits_punch = |waited| match file.punch() {
            Punch::None => false,
            // A void lock cannot be lent to it.
            Punch::Made if !recall.is_void() => true,
            Punch::Begun | Punch::Made => waited < PUNCH_MAX,
        };
        let (began, mut waited_for_punches) = (now(), Duration::ZERO);
        while !self.is_unmounted.get() {
            // A truncator may be waiting for a fill, which needs the exclusive lock if the file is mapped.
            if (is_exclusive || !file.is_mapped()) && file.has_truncators() {
                file.pages().enter(Phase::Draining);
                recall.serving(Box::pin(self.outlast_truncators_in(file, recall))).await;
            } else if is_exclusive && awaits_punch(waited_for_punches) {
                file.pages().enter(Phase::Draining);
                let punched = file.pages().until(|| file.punch() == Punch::None);
                recall.serving(pause_for(PATIENCE, punched)).await;
                waited_for_punches += PATIENCE;
            } else if is_exclusive && file.pages.get().is_some_and(|pages| pages.pieces.are_awaited()) {
                // The next piece may have its buffer in a mapping of this very file.
                file.pages().enter(Phase::Open);
                recall.serving(Box::pin(file.pages().pieces.outlast(&*self.kernel))).await;
            } else if is_exclusive && file.any_inode(is_wanted) && file.pages().pinners.hold_up(began) {
                file.pages().enter(Phase::Open);
                recall.serving(Box::pin(file.pages().pinners.outlast(began))).await;
            } else if file.any_inode(is_wanted) {
                file.pages().enter(Phase::Closed);
                let inodes: Vec<_> = file.inodes().into_iter().filter(|inode| is_wanted(inode)).collect();
                let drop = self.drop_around(file.pages(), &inodes, &WHOLE_FILE);
                recall.serving(self.dropping(&inodes, &WHOLE_FILE, drop)).await;
            } else if is_exclusive && file.any_inode(is_short) {
                self.raise_sizes(file, recall.size(), |_| true).await;
            } else {
                break;
            }
        }
        if let Some(pages) = file.pages.get() {
            pages.give_up_unproven_write_backs();
            pages.enter(Phase::Open);
        }
        file.inodes().iter().filter(|_| recall.keep.is_none()).for_each(|inode| inode.size.falls_behind());
    }

    /// A void lock cannot be lent to a fill. So a truncator that may be asleep on that fill's page is overtaken.
    async fn outlast_truncators_in(&self, file: &File, recall: &Recall) {
        let mut outlast = pin!(self.outlast_truncators(file));
        while timeout(PATIENCE, &mut outlast).await.is_err() {
            if recall.is_void() {
                file.inodes()
                    .iter()
                    .filter(|it| file.pages().has_fills(it))
                    .flat_map(|it| it.sleepers())
                    .for_each(|it| it.overtake("the lock is void"));
            }
        }
    }

    /// Runs `drop`, and then notes which inodes it has left without pages.
    async fn dropping(&self, inodes: &[Rc<Inode>], bytes: &Range<u64>, drop: impl Future<Output = ()>) {
        count(&self.counters.pages_dropped);
        inodes.iter().for_each(|inode| inode.file.pages().were_dropped.set(true));
        let fills: Vec<_> = inodes.iter().map(|inode| inode.filled.fills.get()).collect();
        drop.await;
        if self.finish_write_backs(inodes, bytes).await.is_err() {
            inodes.iter().for_each(|inode| inode.file.pages().is_drop_unproven.set(true));
        }
        if self.kernel.is_cut_off() {
            self.has_missed_pages.update(|has| has || inodes.iter().any(|inode| inode.opens.get() > 0));
            self.has_missed_stores.update(|has| has || inodes.iter().any(|inode| inode.file.is_mapped()));
        }
        for (inode, fills) in inodes.iter().zip(fills) {
            let (start, end) = inode.filled.bytes.get();
            if inode.filled.fills.get() != fills || bytes.end < end {
                continue;
            } else if bytes.start <= start {
                self.note_emptied(inode);
                self.wake_waiters_soon(inode);
            } else if self.features.caches_reads {
                inode.filled.bytes.set((start, end.min(bytes.start)));
            }
        }
    }

    pub(super) fn note_emptied(&self, inode: &Inode) {
        inode.filled.bytes.take();
        inode.recount_exposure();
        inode.file.pages().change.notify_waiters();
    }

    /// Drops the pages of `bytes` that no unanswered request has locked, starting again whenever another arrives.
    async fn drop_around(&self, pages: &Pages, inodes: &[Rc<Inode>], bytes: &Range<u64>) {
        let drop = |inode: &Inode, bytes| self.kernel.notify(Notification::DropPages(inode.id, bytes));
        loop {
            let arrival = pages.arrival.notified();
            let locked = pages.locked.borrow().clone();
            let pass = async {
                for inode in inodes {
                    let own = locked.iter().filter(|locked| locked.inode == inode.id);
                    let around = gaps(bytes, own.map(|locked| locked.bytes.clone()).collect());
                    join_all(around.into_iter().map(|gap| drop(inode, gap))).await;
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

    /// `bytes`, widened to whole pages.
    fn pages_of(&self, bytes: Range<u64>) -> Range<u64> {
        let page = self.kernel.page_bytes();
        bytes.start / page * page..bytes.end.checked_next_multiple_of(page).unwrap_or(u64::MAX)
    }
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
