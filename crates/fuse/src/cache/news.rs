//! Sees to it that a file's new mode, owner and group reach the kernel.
//!
//! The kernel discards the attributes in a reply if the inode was invalidated after the request was
//! sent, even once we have replied. The permission check that asked then goes by whatever the kernel
//! had. That is harmless if it had the state before this one, but not if that reply was lost as well.
//!
//! So from when a change is first told it is *news*. Until it has been told in answer to a request that
//! no invalidation can have crossed, nothing gets any validity, and so nothing is invalidated. And a
//! recall waits for the threads that carry the news to have taken it.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{Instant, now};
use rustc_hash::FxHashMap;

use super::IN_TRANSIT_MAX;
use crate::kernel::abi::Inode;
use crate::kernel::caller::has_run;

/// How long a thread that has its reply is taken to stay off the processor, at the most.
pub const WAKING_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct News(RefCell<FxHashMap<Inode, Item>>);

struct Item {
    /// Requests that arrive from here on were sent after the last invalidation.
    clear_from: Instant,
    /// When one of those was first answered.
    told: Option<Instant>,
    /// The threads that have had a reply lately, and when.
    carriers: Vec<(u32, Instant)>,
}

impl News {
    pub fn begin(&self, inode: Inode) {
        let mut items = self.0.borrow_mut();
        let carriers = items.remove(&inode).map(|item| item.carriers).unwrap_or_default();
        items.insert(inode, Item { clear_from: now() + IN_TRANSIT_MAX, told: None, carriers });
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
        let carriers = self.0.borrow_mut().get_mut(&inode).map(|item| std::mem::take(&mut item.carriers));
        for (thread, replied) in carriers.into_iter().flatten() {
            has_run(thread, replied + WAKING_MAX).await;
        }
    }

    pub fn forget(&self, inode: Inode) {
        self.0.borrow_mut().remove(&inode);
    }
}
