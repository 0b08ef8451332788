//! What the kernel may still do to a file because of replies that it has already been sent.
//!
//! A thread acts on its reply whenever it next runs. If the file had changed by then, that could undo the change. So
//! each such reply is listed here with its [receipt](super::receipts), and whatever it could undo waits for it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, reached, timeout};

use super::Cache;
use super::attributes::{LATE_MAX, RETRY};
use super::inodes::{File, Inode};
use super::receipts::{Receipt, WAIT_MAX};
use crate::kernel::abi::InodeId;

/// A read can be held up for a whole recovery. One that takes longer may be waiting for whoever waits for it.
const STALL_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It takes this for the size or for the start of a hole, and then throws away the pages past it, dirty or not
    /// (`truncate_pagecache`). It may have to wait for each page's lock.
    Clears(u64),
    /// It raises the size, from no less than this, to where its write has ended (`fuse_write_update_attr`).
    Raises(u64),
    /// The same after a write within the size. That raises it only if the file has been shortened since.
    Overwrites,
    /// It is reading through the page cache, and goes by the size.
    Reads,
    /// If the inode is evicted first, it makes a new one, whose attributes have a timeout that nothing has ended.
    Makes,
}

#[derive(Clone)]
pub struct Pending {
    pub effect: Effect,
    pub inode: InodeId,
    /// Whether the thread keeps the inode's `i_rwsem` until it has done.
    pub holds_inode: bool,
    /// Whether the inode's `attr_version` may have risen since the reply.
    pub is_crossed: bool,
    receipt: Rc<Receipt>,
}

impl Pending {
    pub fn thread(&self) -> u32 {
        self.receipt.thread
    }

    pub fn clears(&self) -> bool {
        matches!(self.effect, Effect::Clears(_))
    }

    /// Whether it could touch the size or the pages below `offset`.
    pub fn acts_below(&self, offset: u64) -> bool {
        matches!(self.effect, Effect::Clears(from) | Effect::Raises(from) if from < offset)
    }
}

/// The effects that are pending on one file.
#[derive(Default)]
pub struct Effects(RefCell<Vec<Pending>>);

impl Effects {
    pub(super) fn cross(&self, inode: InodeId) {
        self.0.borrow_mut().iter_mut().for_each(|pending| pending.is_crossed |= pending.inode == inode);
    }
}

impl File {
    /// The pending effects that are `chosen`.
    pub fn pending(&self, chosen: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        self.forget_effects(|_| false);
        self.effects.0.borrow().iter().filter(|pending| chosen(pending)).cloned().collect()
    }

    /// Whether `pending` is of a reader that waits for a truncate, which will give it the true size.
    fn excuses(&self, pending: &Pending) -> bool {
        let is_truncated = |inode: &Inode| inode.id == pending.inode && inode.size.is_being_truncated();
        pending.effect == Effect::Reads && self.any_inode(|it| is_truncated(it) && it.size.is_in_doubt())
    }

    /// Forgets the effects that are over, and the `chosen`.
    pub(super) fn forget_effects(&self, chosen: impl Fn(&Pending) -> bool) {
        // A thread's time runs out only while no request of the file's can be keeping it from a page.
        let is_over =
            |it: &Pending| it.receipt.has_arrived() || it.receipt.is_in() && self.has_idle_pages(LATE_MAX);
        self.effects.0.borrow_mut().retain(|it| !is_over(it) && !chosen(it));
    }
}

impl Cache {
    /// Notes what `thread` will do to `inode` with the reply that it is sent in this turn of the event loop.
    pub fn expect(&self, inode: &Inode, thread: u32, effect: Effect) {
        self.list(inode, thread, effect, false);
    }

    /// The same for a write, a `fallocate` or a change of attributes.
    pub fn expect_locked(&self, inode: &Inode, thread: u32, effect: Effect) {
        self.list(inode, thread, effect, true);
    }

    fn list(&self, inode: &Inode, thread: u32, effect: Effect, holds_inode: bool) {
        let receipt = self.receipts.expect(thread);
        if effect == Effect::Reads {
            receipt.outlive_reads();
        }
        let is_same =
            |it: &Pending| Rc::ptr_eq(&it.receipt, &receipt) && (it.inode, it.effect) == (inode.id, effect);
        inode.file.forget_effects(is_same);
        let pending = Pending { effect, inode: inode.id, holds_inode, is_crossed: false, receipt };
        inode.file.effects.0.borrow_mut().push(pending);
    }

    /// Waits until the thread of each `chosen` effect has run as far as it can. This waits for no request, so it
    /// is safe with the file locked. Returns the effects that are not over, since their threads wait for a page.
    pub async fn let_run(&self, file: &File, chosen: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        let mut unfinished = Vec::new();
        for pending in file.pending(chosen) {
            if pending.effect == Effect::Makes {
                // Nothing blocks before that, so it says nothing of the same reply's other effects.
                Box::pin(pending.receipt.look()).await;
                file.forget_effects(|it| {
                    it.effect == Effect::Makes && Rc::ptr_eq(&it.receipt, &pending.receipt)
                });
            } else if Box::pin(self.is_over(file, &pending)).await {
                pending.receipt.arrive();
            } else if !file.excuses(&pending) {
                unfinished.push(pending);
            }
        }
        unfinished
    }

    /// Waits until the `chosen` effects that are pending now are over. The file's reads must be answered meanwhile.
    pub async fn outlast_effects(&self, file: &File, chosen: impl Fn(&Pending) -> bool) {
        let (mut unfinished, began) = (self.let_run(file, &chosen).await, now());
        // A blocked thread may be in a later call, unless it is likely to be waiting for a read that is held up.
        let mut give_up = began + 2 * WAIT_MAX;
        while !unfinished.is_empty() && now() < give_up {
            if unfinished.iter().any(Pending::clears) && file.has_stalled_read(WAIT_MAX) {
                give_up = (now() + 2 * WAIT_MAX).min(began + STALL_MAX);
            }
            let _ = Box::pin(timeout(RETRY, unfinished[0].receipt.arrival.notified())).await;
            let is_left = |it: &Pending| unfinished.iter().any(|left| Rc::ptr_eq(&left.receipt, &it.receipt));
            unfinished = self.let_run(file, |it| is_left(it) && chosen(it)).await;
        }
        for pending in unfinished {
            reached("a thread that waits for a page was given up on");
            tracing::debug!("thread {} is taken to be past {:?}", pending.thread(), pending.effect);
            pending.receipt.arrive();
        }
    }

    async fn is_over(&self, file: &File, pending: &Pending) -> bool {
        let receipt = &pending.receipt;
        let is_reading = || file.pages.get().is_some_and(|pages| pages.is_read_by(receipt.thread));
        let (was_reading, reads) = (is_reading(), receipt.reads());
        let is_blocked = !receipt.look().await;
        if is_blocked || reads.is_some() {
            self.kernel.read_backlog().await;
        }
        // A thread may also be blocked in a later call. Then it is not a page of this file that it waits for.
        let waits_for_page = is_blocked && file.pages.get().is_some() && {
            now() < receipt.sent + LATE_MAX || !file.has_idle_pages(LATE_MAX)
        };
        let reads_on = reads.is_some() && (was_reading || receipt.reads() != reads);
        receipt.has_arrived() || !waits_for_page && !reads_on
    }
}
