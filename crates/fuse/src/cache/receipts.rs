//! Knowing that a reply has taken effect.
//!
//! The kernel acts on a reply in the thread that asked, whenever that next runs. Some replies it applies however
//! late that is: a dentry's timeout (`fuse_change_entry_timeout`), and the size in the reply to a `SETATTR`
//! (`fuse_do_setattr`). A notification that overtook one of those would be undone by it.
//!
//! So such a reply gets a *receipt*, and the notification waits for it. Nearly always the receipt is the same
//! thread's next request. Failing that, the scheduler's record shows that the thread has run.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, sleep, sleep_until};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::attributes::{LATE_MAX, RETRY};
use crate::kernel::Kernel;

/// A thread that cannot get a processor holds up the cluster for no longer than this.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(1);

/// The wait for a thread that has no id in our PID namespace, and so can give no sign.
const WAIT_FOR_UNSEEN: Duration = Duration::from_millis(200);

/// A thread that is blocked in the kernel may be in the middle of acting on its reply, but not for longer than this.
const BLOCKED_MAX: Duration = Duration::from_millis(50);

/// The evidence that one reply has taken effect.
pub struct Receipt {
    kernel: Rc<dyn Kernel>,
    pub thread: u32,
    pub sent: Instant,
    /// By when it has, or will be taken to have.
    due: Cell<Instant>,
    has_arrived: Cell<bool>,
    pub(super) arrival: Notify,
    /// If the thread's `READ`s are part of acting on the reply, how many it has sent.
    reads: Cell<Option<u32>>,
    /// Whether the reply is a listing. Between two of its entries the thread may fault, or wait for another's lookup.
    pub(super) is_for_listing: Cell<bool>,
}

impl Receipt {
    pub fn due(&self) -> Instant {
        self.due.get()
    }

    pub fn is_in(&self) -> bool {
        self.has_arrived() || self.due() <= now() && self.kernel.last_stall() + WAIT_MAX <= now()
    }

    pub async fn wait(&self) {
        let (mut give_up, blocked_max) =
            (None, if self.is_for_listing.get() { LATE_MAX } else { BLOCKED_MAX });
        while !self.is_in() && !self.look().await && now() < *give_up.get_or_insert(now() + blocked_max) {
            sleep(RETRY).await;
        }
        self.arrive();
    }

    /// Waits until the thread has run. False if it is blocked in the kernel then.
    pub(super) async fn look(&self) -> bool {
        if self.has_arrived() {
            return true;
        }
        let time_out = async {
            sleep_until(self.due().max(now() + WAIT_FOR_UNSEEN)).await;
            while !self.is_in() {
                sleep(WAIT_FOR_UNSEEN).await;
            }
        };
        tokio::select! {
            biased;
            () = self.arrival.notified() => true,
            is_free = self.kernel.has_run(self.thread) => is_free,
            () = time_out => true,
        }
    }

    pub(super) fn arrive(&self) {
        self.due.update(|due| due.min(now()));
        self.has_arrived.set(true);
        self.arrival.notify_waiters();
    }

    pub(super) fn has_arrived(&self) -> bool {
        self.has_arrived.get()
    }

    pub(super) fn outlive_reads(&self) {
        self.reads.update(|reads| reads.or(Some(0)));
    }

    pub(super) fn reads(&self) -> Option<u32> {
        self.reads.get()
    }
}

/// The receipts that are awaited, by thread.
pub struct Awaited(RefCell<FxHashMap<u32, Weak<Receipt>>>, Rc<dyn Kernel>);

impl Awaited {
    pub fn new(kernel: Rc<dyn Kernel>) -> Self {
        Self(RefCell::default(), kernel)
    }

    /// The receipt for the reply that `thread` is about to be sent, in this turn of the event loop.
    pub fn expect(&self, thread: u32) -> Rc<Receipt> {
        let mut awaited = self.0.borrow_mut();
        if let Some(receipt) = awaited.get(&thread).and_then(Weak::upgrade).filter(|receipt| !receipt.is_in())
        {
            return receipt;
        }
        let wait = if thread == 0 { WAIT_FOR_UNSEEN } else { WAIT_MAX };
        let (kernel, sent, (has_arrived, arrival, reads)) = (self.1.clone(), now(), Default::default());
        let (due, is_for_listing) = (Cell::new(sent + wait), Cell::new(false));
        let receipt =
            Rc::new(Receipt { kernel, thread, sent, due, has_arrived, arrival, reads, is_for_listing });
        if planted(Bug::OvertakenReply) {
            receipt.arrive();
        }
        if awaited.len() == awaited.capacity() {
            awaited.retain(|_, receipt| receipt.upgrade().is_some_and(|receipt| !receipt.is_in()));
        }
        if thread != 0 {
            awaited.insert(thread, Rc::downgrade(&receipt));
        }
        receipt
    }

    /// A request of `thread` has arrived, so it has done with its earlier ones.
    pub fn heard_from(&self, thread: u32, is_read: bool) {
        match self.0.borrow().get(&thread).and_then(Weak::upgrade) {
            Some(receipt) if is_read && receipt.reads().is_some() => {
                receipt.reads.update(|n| n.map(|n| n + 1))
            }
            Some(receipt) if is_read && receipt.is_for_listing.get() => {}
            Some(receipt) => receipt.arrive(),
            None => {}
        }
    }
}
