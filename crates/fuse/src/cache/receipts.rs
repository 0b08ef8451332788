//! Knowing that a reply has taken effect.
//!
//! The kernel acts on a reply in the thread that asked, whenever that next runs. Some replies it applies however
//! late that is, such as the size in the reply to a `SETATTR` (`fuse_do_setattr`).
//! A notification that overtook one of those would be undone by it.
//!
//! So such a reply gets a *receipt*, and the notification waits for it. Nearly always the receipt is the same
//! thread's next request. Failing that, the scheduler's record shows that the thread has run. A thread
//! that is waiting for a processor is waited for however long that takes, as if it held the file's lock.
//! Since other nodes may be waiting behind it, it is lent a higher priority each second.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, sleep, sleep_until, spawn};
use futures::future::join_all;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::Cache;
use crate::kernel::Posted;
use crate::kernel::{Kernel, Sight, WAIT_FOR_UNSEEN};
use crate::tables::inodes::InodeRecord;

/// How long the node waits for something that may in turn be waiting for the node.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(1);

/// The evidence that one reply has taken effect.
pub struct Receipt {
    thread: u32,
    /// By when it has, or will be taken to have. `None` while it takes a look at the thread to tell.
    due: Cell<Option<Instant>>,
    /// How often [`Cache::collect_receipts`] has come by.
    rounds: Cell<u32>,
    /// Whether the thread has also done all that follows in its call.
    has_left: Cell<bool>,
    arrival: Notify,
    /// Has the watchdog wait for the thread, until the receipt is in.
    pub(super) posted: Cell<Option<Posted>>,
    /// Has a successor wait for it, until then.
    record: Cell<Option<InodeRecord>>,
}

impl Receipt {
    pub fn is_in(&self) -> bool {
        self.due.get().is_some_and(|due| due <= now())
    }

    /// By when it has come in, if it has.
    pub fn in_since(&self) -> Option<Instant> {
        self.due.get().filter(|_| self.is_in())
    }

    pub async fn wait(&self, kernel: &dyn Kernel) {
        self.collect(kernel, true).await;
    }

    async fn collect(&self, kernel: &dyn Kernel, is_urgent: bool) {
        if !self.is_in() {
            self.collect_unless(self.arrival.notified(), kernel, is_urgent).await;
        }
    }

    /// Waits until the thread has run, counting from now. Another waiter's evidence may be older, and so does not count.
    pub(super) async fn wait_from_now(&self, kernel: &dyn Kernel) {
        self.collect_unless(self.left(), kernel, true).await;
    }

    async fn collect_unless(&self, sign: impl Future<Output = ()>, kernel: &dyn Kernel, is_urgent: bool) {
        tokio::select! {
            biased;
            () = sign => {}
            () = kernel.has_run(self.thread) => {}
            () = self.out_of_sight(kernel, is_urgent) => {}
        }
        self.arrive();
    }

    /// Ready once there is no sign to hope for.
    async fn out_of_sight(&self, kernel: &dyn Kernel, is_urgent: bool) {
        if let Some(due) = self.due.get() {
            return sleep_until(due).await;
        }
        sleep(WAIT_MAX).await;
        while let Sight::Running { .. } = kernel.look_at(self.thread).await {
            if is_urgent {
                kernel.lend_priority(self.thread);
            }
            sleep(WAIT_MAX).await;
        }
    }

    /// Notes in `record` that the reply changes that inode's size.
    pub(super) fn put_on(&self, record: InodeRecord) {
        record.set_resizer(self.thread);
        self.record.set(Some(record));
    }

    pub fn thread(&self) -> u32 {
        self.thread
    }

    pub fn has_left(&self) -> bool {
        self.has_left.get()
    }

    /// Waits until [`Receipt::has_left`].
    pub async fn left(&self) {
        while !self.has_left() {
            self.arrival.notified().await;
        }
    }

    /// Notes that the thread's call has ended.
    pub fn leave(&self) {
        self.has_left.set(true);
        self.arrive();
    }

    fn arrive(&self) {
        self.due.set(Some(now()));
        self.posted.take();
        self.record.take().filter(|it| it.resizer() == Some(self.thread)).inspect(|it| it.set_resizer(0));
        self.arrival.notify_waiters();
    }
}

/// The receipts that are awaited, by thread.
#[derive(Default)]
pub struct Awaited(RefCell<FxHashMap<u32, Weak<Receipt>>>);

impl Awaited {
    /// The receipt for the reply that `thread` is about to be sent, in this turn of the event loop.
    pub fn expect(&self, thread: u32) -> Rc<Receipt> {
        let mut awaited = self.0.borrow_mut();
        if let Some(receipt) = awaited.get(&thread).and_then(Weak::upgrade).filter(|receipt| !receipt.is_in())
        {
            return receipt;
        }
        let due = match planted(Bug::OvertakenReply) {
            true => Some(now()),
            false => (thread == 0).then(|| now() + WAIT_FOR_UNSEEN),
        };
        let (rounds, has_left, arrival, posted, record) = Default::default();
        let receipt = Rc::new(Receipt { thread, due: due.into(), rounds, has_left, arrival, posted, record });
        if awaited.len() == awaited.capacity() {
            awaited.retain(|_, receipt| receipt.upgrade().is_some_and(|receipt| !receipt.has_left()));
        }
        if thread != 0 {
            awaited.insert(thread, Rc::downgrade(&receipt));
        }
        receipt
    }

    /// A request of `thread` has arrived, so it has done with its earlier ones.
    pub fn heard_from(&self, thread: u32) {
        if let Some(receipt) = self.0.borrow_mut().remove(&thread).and_then(|receipt| receipt.upgrade()) {
            receipt.leave();
        }
    }
}

impl Cache {
    /// Looks after the receipts that nobody has asked for, so that those of threads which never call again come in too.
    pub(super) async fn collect_receipts(this: Weak<Self>) {
        loop {
            sleep(WAIT_MAX / 2).await;
            let Some(cache) = this.upgrade().filter(|cache| !cache.is_unmounted.get()) else { return };
            cache.sift_grants();
            let awaited = cache.receipts.0.borrow();
            for receipt in awaited.values().filter_map(Weak::upgrade).filter(|receipt| !receipt.is_in()) {
                receipt.rounds.update(|rounds| rounds + 1);
                if receipt.rounds.get() == 2 {
                    let kernel = cache.kernel.clone();
                    spawn(async move { receipt.collect(&*kernel, false).await });
                }
            }
        }
    }
}

/// The receipts that concern one file.
#[derive(Default)]
pub struct Receipts(RefCell<Vec<Rc<Receipt>>>);

impl Receipts {
    pub fn add(&self, receipt: Rc<Receipt>) {
        let mut receipts = self.0.borrow_mut();
        receipts.retain(|receipt| !receipt.is_in());
        receipts.push(receipt);
    }

    pub fn are_in(&self) -> bool {
        self.0.borrow().iter().all(|receipt| receipt.is_in())
    }

    /// By when all had come in.
    pub fn in_since(&self) -> Option<Instant> {
        let last = self.0.borrow().iter().filter_map(|receipt| receipt.due.get()).max();
        last.filter(|_| self.are_in())
    }

    /// Waits for those that have been added so far.
    pub async fn wait(&self, kernel: &dyn Kernel) {
        let receipts = self.0.borrow().clone();
        for receipt in receipts {
            receipt.wait(kernel).await;
        }
    }

    /// The same for those of many threads that may all be running. Each takes some ticks of the clock.
    pub(super) async fn wait_together(&self, kernel: &dyn Kernel) {
        let receipts = self.0.borrow().clone();
        join_all(receipts.iter().map(|receipt| receipt.wait(kernel))).await;
    }
}
