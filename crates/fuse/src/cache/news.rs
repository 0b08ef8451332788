//! Sees to it that a file's new mode, owner and group reach the kernel.
//!
//! The kernel discards the attributes in a reply if the inode was invalidated after the request was
//! sent, even once we have replied. The permission check that asked then goes by whatever the kernel
//! had. That is harmless if it had the state before this one, but not if that reply was lost as well.
//!
//! So from when a change is first told it is *news*. Until it has been told in answer to a request that
//! no invalidation can have crossed, nothing gets any validity, and so nothing is invalidated. And a
//! recall waits for the threads that carry the news to have taken it.
//!
//! Every write that ends counts as an invalidation too, so a busy writer would keep the news out for good.
//! It is therefore made to pause when a permission check needs them.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, sleep_until};
use rustc_hash::FxHashMap;

use super::IN_TRANSIT_MAX;
use super::nodes::Node;
use crate::kernel::abi::Inode;
use crate::kernel::caller::has_run;

/// How long a thread that has its reply is taken to stay off the processor, at the most.
pub const WAKING_MAX: Duration = Duration::from_millis(200);

const POLL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct News(RefCell<FxHashMap<Inode, Item>>);

struct Item {
    /// Requests that arrive from here on were sent after the last invalidation.
    clear_from: Instant,
    /// When one of those was first answered.
    told: Option<Instant>,
    /// The threads that have had a reply lately, and when.
    carriers: Vec<(u32, Instant)>,
    /// Until then, or until the news is told, no write may end.
    hushed_until: Instant,
}

impl News {
    pub fn begin(&self, inode: Inode) {
        let mut items = self.0.borrow_mut();
        let carriers = items.remove(&inode).map(|item| item.carriers).unwrap_or_default();
        let clear_from = now() + IN_TRANSIT_MAX;
        items.insert(inode, Item { clear_from, told: None, carriers, hushed_until: Instant::ZERO });
    }

    /// Whether an invalidation now could leave the kernel without the news.
    pub fn is_untold(&self, inode: Inode) -> bool {
        self.0.borrow().get(&inode).is_some_and(|item| item.told.is_none())
    }

    /// Notes a reply with the attributes of `inode`, to a request of `thread` that `arrived` then.
    pub fn carried(&self, inode: Inode, thread: u32, arrived: Instant) {
        let mut items = self.0.borrow_mut();
        let Some(item) = items.get_mut(&inode) else { return };
        if item.told.is_some_and(|told| told.elapsed() > WAKING_MAX) {
            items.remove(&inode);
            return;
        }
        item.told = item.told.or((arrived >= item.clear_from).then(now));
        item.carriers.retain(|(other, replied)| *other != thread && replied.elapsed() < WAKING_MAX);
        item.carriers.push((thread, now()));
    }

    /// Waits until the kernel has acted on every reply that carried news of `inode`.
    pub async fn taken(&self, inode: Inode) {
        let carriers = self.change(inode, |item| item.carriers.clone());
        for carrier @ (thread, replied) in carriers.into_iter().flatten() {
            has_run(thread, replied + WAKING_MAX).await;
            self.change(inode, |item| item.carriers.retain(|other| *other != carrier));
        }
    }

    /// Has the writers of `inode` pause, and waits until the next request can bring the news.
    pub async fn hush(&self, inode: Inode) {
        self.change(inode, |item| item.hushed_until = now() + WAKING_MAX);
        if let Some(clear_from) = self.change(inode, |item| item.clear_from) {
            sleep_until(clear_from).await;
        }
    }

    /// Waits until a write of `thread` to `node` may end.
    pub async fn let_write_end(&self, node: &Node, thread: u32) {
        let (inode, began) = (node.inode, now());
        let is_hushed = |item: &mut Item| item.told.is_none() && now() < item.hushed_until;
        let is_carried = |item: &mut Item| item.carriers.iter().any(|(other, _)| *other != thread);
        loop {
            if self.change(inode, is_hushed) == Some(true) {
                sleep(POLL).await;
            } else if self.change(inode, is_carried) == Some(true)
                // What was told in the middle of a stream of writes is lost anyway.
                && !node.was_crossed(now())
                && began.elapsed() < WAKING_MAX
            {
                Box::pin(self.taken(inode)).await;
            } else {
                return self.crossed(node);
            }
        }
    }

    /// The kernel is about to discard the replies about `node` that are on their way.
    pub fn crossed(&self, node: &Node) {
        let now = now();
        node.crossed.set(Some(now));
        self.change(node.inode, |item| item.clear_from = now + IN_TRANSIT_MAX);
    }

    fn change<T>(&self, inode: Inode, change: impl FnOnce(&mut Item) -> T) -> Option<T> {
        self.0.borrow_mut().get_mut(&inode).map(change)
    }

    pub fn forget(&self, inode: Inode) {
        self.0.borrow_mut().remove(&inode);
    }
}
