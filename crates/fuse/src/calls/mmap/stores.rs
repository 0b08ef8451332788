//! Making stores to mappings durable, though nobody has asked for it.
//!
//! The kernel tells of no store, and would keep a dirty page for half a minute. So the node has it send them all, by a
//! `syncfs` of its own, for as long as any file may have some. That leaves the pages in place.
//!
//! From there on each file is saved by itself, so one that is held up keeps no other from the disk.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, failpoint, pause_for, sleep, spawn, timeout};
use allmend_format::quota::QuotaId;
use futures::future::{LocalBoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use rustix::io::Errno;
use tokio::sync::Semaphore;

use crate::cache::inodes::{File, Inode};
use crate::cache::pages::WHOLE_FILE;
use crate::calls::handles::OpenFile;
use crate::calls::{Adapter, errno};
use crate::protocol::abi::NodeId;

/// It leaves the rest of a second for writing the pages and committing.
const PAUSE: Duration = Duration::from_millis(300);

/// How long a `syncfs` is given, before it is suspected of waiting for a file that is held up.
const PATIENCE: Duration = Duration::from_millis(100);

/// How long a fill waits for the stores to its file. It keeps a page locked, for which they may be waiting in turn.
const COUNTING_MAX: Duration = Duration::from_secs(10);

/// How many files are asked for their pages at a time, while the flusher is held up. Each takes threads.
const SENDERS_MAX: usize = 8;

/// An inode whose stores are on their way to the disk.
struct Save {
    inode: Rc<Inode>,
    /// Since when its write-backs had stood still, the first time that they were not waited for.
    passed_over: Cell<Option<Instant>>,
}

impl Save {
    /// Whether the kernel may be asked for more pages. It would send this file's too, and whoever waits for the end of
    /// its write-backs could starve. So they are waited for, except throughout the first time that they stand still.
    fn makes_way(&self) -> bool {
        let Some(since) = self.inode.file.pages().waiting_since() else { return true };
        if since.elapsed() >= PAUSE {
            self.passed_over.update(|first| first.or(Some(since)));
        }
        self.passed_over.get() == Some(since)
    }
}

/// Runs `work`, while the `others` go on.
async fn beside<T>(
    others: &mut FuturesUnordered<impl Future<Output = ()>>,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    loop {
        tokio::select! {
            biased;
            Some(()) = others.next() => {}
            outcome = &mut work => return outcome,
        }
    }
}

impl Adapter {
    /// Whether the kernel may have pages that programs have dirtied.
    pub fn may_have_dirty_pages(&self) -> bool {
        !self.mappers_with_pages().is_empty()
    }

    /// Tells the file system once `open`, which is being released, has gone. A save may still have it in hand.
    pub(in crate::calls) fn note_unmapping(&self, open: &Rc<OpenFile>) {
        let (fs, file, open) = (Rc::downgrade(&self.fs), open.handle.file(), Rc::downgrade(open));
        if self.fs.presumes_loss(file) {
            spawn(async move {
                while open.strong_count() > 0 {
                    sleep(PATIENCE).await;
                }
                fs.upgrade()?.unmapped(file).await.ok()
            });
        }
    }

    /// Makes every store durable within a second.
    pub async fn keep_saving_stores(&self) -> ! {
        let under_way = &RefCell::new(FxHashMap::<NodeId, Save>::default());
        let is_due = |inode: &Inode| !under_way.borrow().contains_key(&inode.id);
        let senders = &Semaphore::new(SENDERS_MAX);
        let (mut saves, mut sending) = (FuturesUnordered::new(), None);
        loop {
            beside(&mut saves, sleep(PAUSE)).await;
            beside(&mut saves, failpoint("fuse.stores.before_round")).await;
            self.look_for_lost_copies();
            if self.handles.mappers().is_empty() {
                self.cache.kernel.expect_no_dirty_pages();
            }
            if !self.mappers_with_pages().iter().any(|(inode, _)| is_due(inode))
                || !under_way.borrow().values().all(Save::makes_way)
            {
                continue;
            }
            // Pages are not dropped just because the flusher is held up. A read may have pinned one, and would be lost.
            let are_sent = beside(&mut saves, self.send_unless_held_up(&mut sending)).await;
            for (inode, open) in self.mappers_with_pages().into_iter().filter(|(inode, _)| is_due(inode)) {
                let save = Save { inode: inode.clone(), passed_over: Cell::default() };
                under_way.borrow_mut().insert(inode.id, save);
                saves.push(async move {
                    if are_sent.is_none() {
                        let _turn = senders.acquire().await;
                        self.cache.kernel.send_dirty_pages_of(inode.id, WHOLE_FILE, false).await;
                    }
                    // Nothing is confirmed here, and the next round makes up for what this one misses.
                    _ = self.take_stores(&inode, are_sent.unwrap_or(true)).await;
                    // A failure stays to be reported through the descriptor.
                    _ = self.fs.flush(&open.handle).await;
                    under_way.borrow_mut().remove(&inode.id);
                });
            }
        }
    }

    /// Has the kernel send its dirty pages, and says whether it has. A close that waits for a write-back stops its one
    /// flusher (`inode_sleep_on_writeback`). Then this gives `None`, and the `syncfs` is left in `sending`, so that no more
    /// pile up behind it.
    async fn send_unless_held_up(&self, sending: &mut Option<LocalBoxFuture<'static, bool>>) -> Option<bool> {
        sending.take_if(|earlier| earlier.now_or_never().is_some());
        let send = sending.get_or_insert_with(|| self.cache.kernel.send_dirty_pages());
        loop {
            if let Ok(are_sent) = timeout(PATIENCE, &mut *send).await {
                *sending = None;
                return Some(are_sent);
            } else if self.may_flusher_be_held_up() {
                return None;
            }
        }
    }

    fn may_flusher_be_held_up(&self) -> bool {
        let stands_still = |file: &File| file.pages().waiting_since().is_some_and(|it| it.elapsed() >= PAUSE);
        self.mappers_with_pages().iter().any(|(inode, _)| stands_still(&inode.file))
    }

    /// Makes the stores to a file durable, before `thread` gives up a lock on it. The next holder would go on without them
    /// if this node died. It fails if that thread is killed, if the node has stopped, or if the stores are lost, or cannot
    /// be had from the kernel. It can be dropped at any time.
    pub(in crate::calls) async fn save_before_unlock(
        &self,
        open: &Rc<OpenFile>,
        thread: u32,
    ) -> Result<(), Errno> {
        let file = open.file().clone();
        // What a drop or a `munmap` has written back may not be durable yet.
        if !(file.is_mapped() && file.has_pages() || file.pages().were_written.get()) {
            return Ok(());
        }
        let this = self.this.upgrade().expect("it is in use");
        let open = open.clone();
        // What the disk refuses of other files stays to be reported through their descriptors.
        let save = spawn(async move {
            // The stores may refer to what has been written to other files, as an index does to its log.
            _ = this.fs.sync().await;
            let mut collected = this.collect_stores_of(&file, thread).await;
            let is_heard = this.record_lost_copies(&open, true).await.is_ok();
            // It fails for any loss that no `fsync` or unlock through this descriptor has reported.
            let is_news = || open.told_at_unlock.get() != Some(open.handle.failures());
            if this.fs.flush(&open.handle).await.is_err() && is_news() || !is_heard {
                collected = Err(Errno::IO);
            }
            collected.and(this.fs.expect_not_stopped().map_err(errno))
        });
        let killed = async {
            sleep(PATIENCE).await;
            self.cache.kernel.killed(thread, false).await;
        };
        tokio::select! {
            biased;
            saved = save => saved,
            () = killed => Err(Errno::INTR),
        }
    }

    /// Returns once every store so far has reached the file system.
    pub(in crate::calls) async fn collect_stores(&self) -> Result<(), Errno> {
        let are_sent = !self.may_have_dirty_pages() || self.cache.kernel.send_dirty_pages().await;
        let mappers = self.mappers_with_pages();
        join_all(mappers.iter().map(|(inode, _)| self.take_stores(inode, are_sent)))
            .await
            .into_iter()
            .collect()
    }

    /// Collects the stores to `file`, before its mapping gets more holes of `quota`. It fails if stores have used that up.
    pub(in crate::calls) async fn count_stores(
        &self,
        file: &Rc<File>,
        quota: QuotaId,
        is_for_writer: bool,
        thread: u32,
    ) -> Result<(), Errno> {
        let this = self.this.upgrade().expect("it is in use");
        // The flusher sends other files' pages too, and they are counted as they come. To wait for them would keep files open.
        let (id, file) = (file.id, file.clone());
        pause_for(COUNTING_MAX, spawn(async move { this.collect_stores_of(&file, thread).await })).await;
        for file in self.fs.holes_to_take_back(quota).into_iter().filter_map(|file| self.cache.file(file)) {
            // Fills are held off meanwhile, since each that arrives makes the drop begin again.
            let this = self.this.upgrade().expect("it is in use");
            spawn(async move { drop(this.changing(&file, Some(WHOLE_FILE)).await) });
        }
        self.fs.settle_stores(quota, id, is_for_writer).await.map_err(errno)
    }

    /// [`Adapter::collect_stores`] for one inode, whose dirty pages the kernel may have been made to send.
    async fn take_stores(&self, inode: &Rc<Inode>, are_sent: bool) -> Result<(), Errno> {
        if !are_sent {
            // This needs no path to the mount, but every page must be read again.
            self.cache.drop_pages_in_turn(&inode.file).await;
        }
        self.cache.finish_write_backs(std::slice::from_ref(inode), &WHOLE_FILE).await
    }

    /// The same for one file, on behalf of `thread`. It waits for no other file.
    pub(in crate::calls) async fn collect_stores_of(&self, file: &File, thread: u32) -> Result<(), Errno> {
        let (kernel, mut inodes) = (&self.cache.kernel, file.inodes());
        inodes.retain(|inode| !inode.filled.is_empty());
        if inodes.is_empty() || !file.is_mapped() {
            return Ok(());
        }
        kernel.note_waiter(thread);
        // The flusher goes first, since watches do not see it, unless another file blocks it and calls would pile up.
        let is_held_up = self.may_flusher_be_held_up();
        let by_flusher = async {
            if is_held_up {
                sleep(10 * PATIENCE).await;
            }
            kernel.send_dirty_pages().await
        };
        let by_inode = async {
            if !is_held_up {
                sleep(PATIENCE).await;
            }
            let send = |inode: &Rc<Inode>| kernel.send_dirty_pages_of(inode.id, WHOLE_FILE, true);
            !join_all(inodes.iter().map(send)).await.contains(&false)
        };
        let are_sent = tokio::select! {
            biased;
            true = by_flusher => true,
            true = by_inode => true,
            else => false,
        };
        join_all(inodes.iter().map(|inode| self.take_stores(inode, are_sent))).await.into_iter().collect()
    }

    /// [`Adapter::collect_stores`], for a `SYNCFS`. A `sync` only wakes the flusher before it sends that (`sync_inodes_sb`).
    /// Each file is asked by itself, since the sender holds the lock that our own `syncfs` would need (`s_umount`).
    pub(in crate::calls) async fn collect_stores_for_sync(&self) -> Result<(), Errno> {
        let (mappers, senders) = (self.mappers_with_pages(), Semaphore::new(SENDERS_MAX));
        let collect = async |inode: &Rc<Inode>| {
            let _turn = senders.acquire().await;
            let are_sent = self.cache.kernel.send_dirty_pages_of(inode.id, WHOLE_FILE, true).await;
            self.take_stores(inode, are_sent).await
        };
        join_all(mappers.iter().map(|(inode, _)| collect(inode)))
            .await
            .into_iter()
            .collect::<Result<(), _>>()?;
        self.expect_no_lost_copies().await
    }

    fn mappers_with_pages(&self) -> Vec<(Rc<Inode>, Rc<OpenFile>)> {
        let mut mappers = self.handles.mappers();
        mappers.retain(|(inode, _)| inode.file.has_pages());
        mappers
    }
}
