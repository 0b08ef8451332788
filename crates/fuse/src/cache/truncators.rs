//! Threads that may be clearing pages.
//!
//! A thread that stores another size, or has punched a hole, goes on to clear the pages there, dirty or not
//! (`truncate_pagecache`). It is a *truncator* until it has left its call. The rule:
//!
//! **No page is filled with bytes that a truncator would clear.** Such a fill waits, and in the end it fails, since the
//! truncator may be waiting for that very page. The exception is a store that has raced a punch.
//!
//! So that this hardly ever happens, the file keeps its size and its lock while there is a truncator. That wait can be
//! given up without harm, and it is once the thread is asleep for any reason but a request that we are working on: it
//! may be behind the very call that waits for it. The truncator is then *overtaken*.
//!
//! No length of time shows that a thread has left. Its next request does, or a look that finds it outside its call, or
//! that the node has had the inode's `i_rwsem`, which a truncate, a punch and a write hold until they are done.
//!
//! A file's inodes take turns at that: **a size is lowered only while the aliases have no pages, and those of a mapped
//! file get none until the truncator has left.** Or a truncate through one name would hold up the dirty pages that
//! the other's truncator waits for, and they would land after the cut.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, reached, sleep, spawn, timeout};
use tokio::sync::{MutexGuard, Notify};

use super::Cache;
use super::attributes::RETRY;
use super::inodes::{File, Inode};
use super::pages::PATIENCE;
use super::receipts::{Receipt, WAIT_MAX};
use crate::kernel::Sight;
use crate::protocol::notification::Notification;
use crate::tables::inodes::InodeRecord;

/// No truncator is waited for longer than this, which is what a recovery may take.
const OUTLAST_MAX: Duration = Duration::from_secs(30);

/// How long one is waited for while it may be behind the call that waits for it, as when a truncate holds up write-backs.
pub const HELD_UP_MAX: Duration = Duration::from_millis(250);

/// How long one is waited for that sleeps on a page of which no request has told. Whoever has locked that page is waiting
/// for a processor, unless it is another file's.
const UNSENT_MAX: Duration = Duration::from_secs(4);

/// How long one is given to show by itself that it has left, before the node makes a call to find out.
const ASK_AFTER: Duration = Duration::from_millis(20);

/// What a truncator clears.
pub enum Clears {
    /// All from this size on.
    From(u64),
    Hole(Range<u64>),
    /// It drops the pages that it has written, and only then raises the size to their end, where the file may no longer
    /// reach. A page that is filled meanwhile would show zeros up to there. Nothing but such a fill waits for a writer.
    /// It comes to that only if a cut has gone ahead of the writer. See `cuts`.
    Written(Range<u64>),
}

pub struct Truncator {
    receipt: Rc<Receipt>,
    clears: Clears,
    /// Whether its call holds the inode's `i_rwsem`.
    holds_lock: bool,
    /// Whether it is the node's own `stat`, which says when it has left, and is behind no call until then.
    is_own: bool,
    /// Whether an earlier node has answered it, so that nothing is known of its call.
    is_inherited: Cell<bool>,
    is_watched: Cell<bool>,
    /// Whether the node has failed to reach the inode, and so cannot wait for its lock.
    is_out_of_reach: Cell<bool>,
    is_overtaken: Cell<bool>,
    /// The least size to which the kernel has been told to cut the file since.
    cut_to: Cell<u64>,
    /// Whether the last look found it asleep.
    seen_asleep: Cell<bool>,
    change: Notify,
}

impl Truncator {
    fn is_writer(&self) -> bool {
        matches!(self.clears, Clears::Written(_))
    }

    /// Whether the node will learn that it has left, wherever it goes from there.
    fn is_sure_to_tell(&self) -> bool {
        self.is_own || self.holds_lock && !self.is_out_of_reach.get()
    }

    fn holds_back(&self) -> bool {
        !self.receipt.has_left() && !self.is_overtaken.get()
    }

    pub(super) fn overtake(&self, why: &'static str) {
        if !self.is_overtaken.replace(true) {
            reached("a truncator was overtaken");
            tracing::debug!("thread {} is overtaken, since {why}", self.receipt.thread());
            self.change.notify_waiters();
        }
    }

    fn would_spoil(&self, file: &File, pages: &Range<u64>, data: &[u8]) -> bool {
        match &self.clears {
            // Even zeros could get a store first.
            Clears::From(size) if file.is_mapped() => {
                (*size).max(pages.start) < pages.start + data.len() as u64
            }
            Clears::From(size) => has_bytes_in(&(*size..u64::MAX), pages, data),
            // Only a store that has raced the punch can be there. See [`Cache::drop_after_punches`].
            Clears::Hole(_) if !self.is_overtaken.get() => false,
            Clears::Hole(hole) => has_bytes_in(hole, pages, data),
            Clears::Written(written) => pages.start + (data.len() as u64) < pages.end.min(written.end),
        }
    }
}

/// Whether the `data` for these `pages` has anything but zeros in `hole`.
fn has_bytes_in(hole: &Range<u64>, pages: &Range<u64>, data: &[u8]) -> bool {
    let index = |at: u64| at.saturating_sub(pages.start).min(data.len() as u64) as usize;
    data[index(hole.start)..index(hole.end)].iter().any(|byte| *byte != 0)
}

impl Inode {
    /// Whether a thread could be kept waiting for one of its pages. A fault locks its page before it sends the `READ`.
    fn may_have_pages(&self) -> bool {
        self.file.is_mapped()
            || !self.filled.is_empty()
            || self.file.pages.get().is_some_and(|pages| pages.has_fills(self))
    }

    /// Forgets the truncators that have left. With no pages to clear, a thread that has run is as good as gone. But it may
    /// be asleep on a page whose `READ` has yet to be sent, if it is a writer or the inode is open for reading.
    pub(super) fn sift_truncators(&self) {
        let may_sleep = |it: &Truncator| {
            it.is_writer()
                || it.is_inherited.get()
                || it.is_sure_to_tell() && self.opens.get() > self.writers.get()
        };
        let has_gone = |it: &Truncator| {
            it.receipt.has_left() || it.receipt.is_in() && !may_sleep(it) && !self.may_have_pages()
        };
        let mut all = self.size.truncators.borrow_mut();
        let any_cuts = |all: &[Rc<Truncator>]| all.iter().any(|it| matches!(it.clears, Clears::From(_)));
        let was_on_record = any_cuts(&all);
        let record = self.record.filter(|_| !self.is_forgotten());
        for gone in all.extract_if(.., |it| has_gone(it)) {
            if let Clears::Written(written) = &gone.clears {
                let is_last = |it: &InodeRecord| it.writer() == Some((gone.receipt.thread(), written.end));
                record.filter(is_last).inspect(|record| record.clear_writer());
                // The size may have been looked at while it slept.
                self.size.may_rise_to(written.end);
            }
        }
        if was_on_record && !any_cuts(&all) {
            record.inspect(|record| record.clear_truncator());
        }
    }

    /// A request has come that holds `i_rwsem`, so the calls that held it before have ended.
    pub fn locked_anew(&self) {
        for truncator in self.size.truncators.borrow().iter().filter(|truncator| truncator.holds_lock) {
            truncator.receipt.leave();
        }
        self.sift_truncators();
    }

    /// A request has come that may hold it, or not. If it does, the writers have raised the size, whenever that was last looked at.
    pub fn may_be_locked_anew(&self) {
        for truncator in self.truncators() {
            if let Clears::Written(written) = &truncator.clears {
                self.size.may_rise_to(written.end);
            }
        }
    }

    /// How far from their start these `bytes` are safe from every truncator.
    pub(super) fn end_of_uncleared(&self, bytes: &Range<u64>) -> u64 {
        let cleared_from = |it: &Rc<Truncator>| match &it.clears {
            Clears::From(size) => Some(*size),
            Clears::Hole(hole) => (bytes.start < hole.end).then_some(hole.start),
            Clears::Written(_) => None,
        };
        self.truncators().iter().filter_map(cleared_from).fold(bytes.end, u64::min).max(bytes.start)
    }

    /// Whether a writer that was asleep at the last look has written to these `pages`, and so may be waiting for one.
    pub fn may_keep_writer_from(&self, pages: &Range<u64>) -> bool {
        let touches = |it: &Range<u64>| it.start < pages.end && pages.start < it.end;
        self.sleepers().iter().any(|it| matches!(&it.clears, Clears::Written(written) if touches(written)))
    }

    /// The truncators that were asleep at the last look, perhaps on the page of a fill.
    pub(super) fn sleepers(&self) -> Vec<Rc<Truncator>> {
        self.truncators().into_iter().filter(|it| it.seen_asleep.get()).collect()
    }

    fn truncators(&self) -> Vec<Rc<Truncator>> {
        self.sift_truncators();
        self.size.truncators.borrow().clone()
    }

    fn has_truncators(&self) -> bool {
        self.is_size_in_use() && self.truncators().iter().any(|it| it.holds_back())
    }

    /// Whether it must leave the pages to another inode of its file. A truncator of its own may be waiting for one.
    pub fn yields_to_alias(&self) -> bool {
        self.file.is_mapped() && self.file.has_truncators() && !self.has_truncators()
    }
}

impl File {
    /// Whether it has one that has not been overtaken.
    pub fn has_truncators(&self) -> bool {
        self.any_inode(Inode::has_truncators)
    }
}

impl Cache {
    /// Notes that `thread` is being sent a reply after which it may clear pages.
    pub(super) fn add_truncator(&self, inode: &Inode, thread: u32, clears: Clears, holds_lock: bool) {
        inode.sift_truncators();
        let record = inode.record.filter(|_| !inode.is_forgotten());
        if let Clears::Written(written) = &clears {
            record.inspect(|record| record.set_writer(thread, written.end));
        } else if let Clears::From(size) = clears {
            record.inspect(|record| record.add_truncator(thread, size));
            inode.file.pages.get().inspect(|pages| pages.witnesses.cut(inode.id, size));
            inode.size.truncators.borrow().iter().for_each(|it| it.cut_to.update(|least| least.min(size)));
        }
        let (receipt, (is_watched, seen_asleep, change)) = (self.receipts.expect(thread), Default::default());
        let is_overtaken = matches!(clears, Clears::Written(_)).into();
        let is_own = self.kernel.is_own_stat(thread);
        let truncator = Truncator {
            receipt,
            clears,
            holds_lock,
            is_own,
            is_inherited: Cell::new(false),
            is_watched,
            is_out_of_reach: Cell::new(false),
            is_overtaken,
            cut_to: Cell::new(u64::MAX),
            seen_asleep,
            change,
        };
        inode.size.truncators.borrow_mut().push(Rc::new(truncator));
    }

    /// A thread that an earlier node has sent a size may be asleep on the page of a fill which this one has to answer.
    /// So may its last writer.
    pub fn inherit_truncator(&self, inode: &Rc<Inode>) {
        if let Some((thread, end)) = inode.record.and_then(|record| record.writer()) {
            self.add_truncator(inode, thread, Clears::Written(0..end), true);
        }
        if let Some((thread, size)) = inode.record.and_then(|record| record.truncator()) {
            self.add_truncator(inode, thread, Clears::From(size), false);
            let added = inode.size.truncators.borrow().last().cloned().expect("it was added");
            added.is_inherited.set(true);
            self.watch(inode, &added);
        }
    }

    /// Notes that `thread` is being told that it has punched `hole`.
    pub fn punched_by(&self, inode: &Inode, hole: Range<u64>, thread: u32) {
        // The kernel would erase a store to a page that is filled before the thread has run.
        self.count_on(inode, thread);
        self.add_truncator(inode, thread, Clears::Hole(hole), true);
    }

    /// Whether a truncator would make these `pages` wrong, if they got `data`.
    pub fn would_be_spoilt(&self, inode: &Rc<Inode>, pages: &Range<u64>, data: &[u8]) -> bool {
        let truncators = inode.truncators().into_iter().filter(|it| it.would_spoil(&inode.file, pages, data));
        truncators.map(|truncator| self.watch(inode, &truncator)).count() > 0
    }

    /// Notes that `pages` are being filled with `data`. If a punch that is under way goes on to zero a part of them, they
    /// would hide a store that the file has. The fill cannot wait, since the punch may be asleep on it.
    pub fn drop_after_punches(&self, inode: &Rc<Inode>, pages: &Range<u64>, data: &[u8]) {
        let is_stored_to =
            |it: &Rc<Truncator>| matches!(&it.clears, Clears::Hole(hole) if has_bytes_in(hole, pages, data));
        if inode.truncators().iter().any(is_stored_to) {
            let (cache, file, pages) =
                (self.this.upgrade().expect("it is in use"), inode.file.clone(), pages.clone());
            spawn(async move {
                cache.outlast_truncators(&file).await;
                cache.drop_pages(&file, pages, |_| true).await;
            });
        }
    }

    pub async fn outlast_truncators(&self, file: &File) {
        self.outlast_chosen(file, |_| true).await;
    }

    /// Waits for the truncators to which `inode` yields.
    pub async fn outlast_aliases(&self, inode: &Inode) {
        if inode.yields_to_alias() {
            Box::pin(self.outlast_chosen(&inode.file, |other| other.id != inode.id)).await;
        }
    }

    async fn outlast_chosen(&self, file: &File, is_chosen: impl Fn(&Inode) -> bool) {
        for inode in file.inodes().iter().filter(|inode| inode.is_size_in_use() && is_chosen(inode)) {
            for truncator in inode.truncators() {
                self.watch(inode, &truncator);
                while truncator.holds_back() {
                    truncator.change.notified().await;
                }
            }
        }
    }

    /// For a call that may change the size, or make a truncator. There is none for as long as the result lives.
    /// If it `truncates`, the aliases have no pages for as long.
    pub async fn resizing<'a>(&self, inode: &'a Inode, truncates: bool) -> MutexGuard<'a, ()> {
        loop {
            self.outlast_truncators(&inode.file).await;
            inode.file.admit_change().await;
            let _turn = if truncates { Box::pin(self.empty_aliases(inode)).await } else { None };
            if let Some(alone) = self.try_resizing(&inode.file).await
                && !(truncates && inode.has_alias_with_pages())
            {
                if truncates {
                    inode.file.note_change();
                }
                return alone;
            }
        }
    }

    /// The same for the node's own `stat`. The truncators of `inode` itself may be waiting for that, behind a fill.
    pub async fn lowering<'a>(&self, inode: &'a Inode) -> MutexGuard<'a, ()> {
        loop {
            self.outlast_aliases(inode).await;
            let _turn = if inode.file.is_mapped() { self.empty_aliases(inode).await } else { None };
            let alone = inode.file.resizing.lock().await;
            if !(inode.yields_to_alias() || inode.file.is_mapped() && inode.has_alias_with_pages()) {
                return alone;
            }
        }
    }

    /// The same for a call that holds off fills, and so must not wait for a truncator.
    pub async fn try_resizing<'a>(&self, file: &'a File) -> Option<MutexGuard<'a, ()>> {
        Some(file.resizing.lock().await).filter(|_| !file.has_truncators())
    }

    /// Starts to follow a truncator until it has left. Most give a sign before anybody has to ask.
    fn watch(&self, inode: &Rc<Inode>, truncator: &Rc<Truncator>) {
        if truncator.is_watched.replace(true) {
            return;
        }
        let (cache, inode, truncator) = (self.this.upgrade(), inode.clone(), truncator.clone());
        spawn(async move {
            if let Some(cache) = cache {
                tokio::select! {
                    biased;
                    () = truncator.receipt.left() => {}
                    () = cache.follow(&inode, &truncator) => {}
                    () = cache.take_lock_after(&inode, &truncator), if truncator.holds_lock => {}
                    () = cache.find_asleep_elsewhere(&truncator), if !truncator.is_own => {}
                    () = cache.find_writer_in_later_call(&inode, &truncator) => {}
                }
            }
            truncator.receipt.leave();
            truncator.change.notify_waiters();
        });
    }

    /// Ready once the node has had the `i_rwsem` that the truncator's call has held.
    async fn take_lock_after(&self, inode: &Inode, truncator: &Truncator) {
        sleep(ASK_AFTER).await;
        self.kernel.note_waiter(truncator.receipt.thread());
        while !self.kernel.outlast_lock_holder(inode.id).await {
            truncator.is_out_of_reach.set(true);
            sleep(WAIT_MAX).await;
        }
    }

    /// Ready once a truncator for which there is no such proof is seen to sleep outside its call.
    async fn find_asleep_elsewhere(&self, truncator: &Truncator) {
        loop {
            sleep(PATIENCE).await;
            let is_in_doubt = !truncator.is_sure_to_tell() && truncator.seen_asleep.get();
            if is_in_doubt && self.kernel.has_gone_on(truncator.receipt.thread()).await {
                return;
            }
        }
    }

    /// Ready once a writer whose bytes have been cut off is asleep, though none of their pages is left. In its own call it
    /// could sleep only on those. Its next write sends no request while it waits for the last page, and has the inode's lock.
    async fn find_writer_in_later_call(&self, inode: &Inode, truncator: &Truncator) {
        let Clears::Written(written) = &truncator.clears else { return std::future::pending().await };
        let first_page = written.start - written.start % self.kernel.page_bytes();
        // The kernel adds no page past its size. Without a cut, a small size shows that the writer has yet to raise it.
        let is_cut_off = async || {
            truncator.cut_to.get() <= first_page
                && self.size_of(inode).await.is_some_and(|size| size <= first_page)
        };
        loop {
            sleep(PATIENCE).await;
            if truncator.seen_asleep.get() && is_cut_off().await {
                self.kernel.notify(Notification::DropPages(inode.id, first_page..written.end)).await;
                let sight = self.kernel.look_at(truncator.receipt.thread()).await;
                if matches!(sight, Sight::Blocked) && is_cut_off().await {
                    return;
                }
            }
        }
    }

    /// The size may have been measured while a writer slept. That thread may since have raised it, left its call, and gone
    /// to sleep on a page in its next, with no request to tell of that.
    async fn notice_late_raise(&self, inode: &Inode, truncator: &Truncator) {
        if let Clears::Written(written) = &truncator.clears
            && !inode.size.may_be_above(written.end.saturating_sub(1))
            && self.size_of(inode).await.is_some_and(|seen| seen >= written.end)
        {
            inode.size.may_rise_to(written.end);
        }
    }

    /// Whoever clears pages runs, or sleeps uninterruptibly, in the kernel. It sleeps only on a page that is locked or
    /// being written back. If no request of ours explains that, then another thread has the page and is about to run.
    async fn follow(&self, inode: &Inode, truncator: &Truncator) {
        let (receipt, began) = (&truncator.receipt, now());
        let is_held_up = || {
            // To overtake a thread that is asleep on a fill's page could leave that fill no answer.
            inode.file.is_mapped()
                && !inode.file.pages().has_fills_under_way(inode)
                && inode.file.any_inode(|it| it.size.holds_up_write_backs() && !it.filled.is_empty())
        };
        let (mut first_ticks, mut unexplained, mut held_up) = (None, Duration::ZERO, Duration::ZERO);
        let mut next_loan = began + WAIT_MAX;
        loop {
            let pause = if truncator.is_overtaken.get() { 10 * RETRY } else { RETRY };
            let looked = now();
            let sight = match self.kernel.look_at(receipt.thread()).await {
                // It has had its time to run, and the inode's lock has not told that it has left.
                Sight::Hidden if receipt.is_in() && truncator.is_sure_to_tell() => Sight::Blocked,
                sight => sight,
            };
            self.notice_late_raise(inode, truncator).await;
            truncator.seen_asleep.set(matches!(sight, Sight::Blocked));
            match sight {
                Sight::Elsewhere => return,
                Sight::Hidden if receipt.is_in() => return,
                Sight::Running { user_ticks } if user_ticks > *first_ticks.get_or_insert(user_ticks) => {
                    return;
                }
                Sight::Running { .. } if next_loan <= looked => {
                    self.kernel.lend_priority(receipt.thread());
                    next_loan = looked + WAIT_MAX;
                }
                Sight::Blocked if is_held_up() => held_up += pause,
                Sight::Hidden | Sight::Running { .. } => {}
                Sight::Blocked if inode.file.pages().is_busy(inode) => {}
                Sight::Blocked if truncator.is_own => {}
                // It may have left its call, and wait for a fill that yields to it.
                Sight::Blocked if inode.file.any_inode(|it| inode.file.pages().has_fills(it)) => {
                    held_up += pause;
                    unexplained += pause;
                }
                Sight::Blocked => unexplained += pause,
            }
            // That the node has yet to get the inode's lock shows nothing. A later call, such as an `unlink`, may hold it
            // and wait for us, with this thread asleep behind it.
            if unexplained >= PATIENCE && !inode.may_have_pages() {
                if !truncator.is_sure_to_tell() {
                    return;
                }
                truncator.overtake("no page is known on which it could sleep");
            }
            let is_behind_a_call = async || {
                let may_wait_for_page = timeout(WAIT_MAX, self.kernel.may_wait_for_page(receipt.thread()));
                matches!(sight, Sight::Blocked) && may_wait_for_page.await.is_ok_and(|may| !may)
            };
            if held_up >= HELD_UP_MAX {
                truncator.overtake("a truncate holds up write-backs");
            } else if unexplained >= UNSENT_MAX
                || began.elapsed() >= OUTLAST_MAX
                || unexplained >= HELD_UP_MAX && truncator.holds_back() && is_behind_a_call().await
            {
                truncator.overtake("it is slow to leave");
            }
            sleep(pause).await;
        }
    }
}
