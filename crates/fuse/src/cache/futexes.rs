//! Waking the threads that wait on a futex in a mapped file, such as a mutex that processes share.
//!
//! A wake-up reaches only the waiters of one inode on one machine. But it follows a store to the futex, and before any other
//! inode can be stored to, this one loses its pages. So after each such drop, the node wakes whoever waits in the file. A waiter
//! must allow for a needless wake-up. It looks at its futex again, which brings the page back, and so the next store costs
//! another drop.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, sleep, spawn};
use futures::future::join_all;

use super::Cache;
use super::inodes::Inode;
use crate::protocol::abi::NodeId;

/// Waiters on two nodes keep taking the page from each other, even if nothing happens. So for as long as searches find
/// waiters, the pause between them grows from the first of these to the second.
const PAUSE: Duration = Duration::from_millis(20);
const LONG_PAUSE: Duration = Duration::from_millis(300);

/// To find the waiters takes a look at every thread of the machine. The pause is so many times as long, up to a limit.
const PAUSE_PER_SEARCH: u32 = 20;
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// A thread that had read its futex may not have been asleep yet. So it is sought again after these times.
const LATER_SEARCHES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

/// For each inode, when its waiters are next to be sought, and how often they have been. `None` while no task sees to that.
#[derive(Default)]
pub struct Futexes(RefCell<Option<BTreeMap<u64, (Instant, usize)>>>);

impl Futexes {
    /// The inodes whose turn has come. `None` if none is left, which ends the task.
    fn take_due(&self, is_mapped: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        let (mut inodes, mut due) = (self.0.take().filter(|inodes| !inodes.is_empty())?, Vec::new());
        inodes.retain(|id, _| is_mapped(NodeId(*id)));
        for (id, (at, searches)) in inodes.iter_mut().filter(|(_, (at, _))| *at <= now()) {
            due.push(NodeId(*id));
            *at = now() + LATER_SEARCHES.get(*searches).copied().unwrap_or_default();
            *searches += 1;
        }
        inodes.retain(|_, (_, searches)| *searches <= LATER_SEARCHES.len());
        self.0.replace(Some(inodes));
        Some(due)
    }
}

impl Cache {
    /// Must follow each drop of all the pages of `inode`, an earlier node's too.
    pub fn wake_waiters_soon(&self, inode: &Inode) {
        if inode.file.is_mapped() && self.kernel.has_futexes() {
            let start = || {
                spawn(Self::wake_waiters(self.this.clone()));
                BTreeMap::new()
            };
            self.futexes.0.borrow_mut().get_or_insert_with(start).insert(inode.id.0, (now(), 0));
        }
    }

    async fn wake_waiters(this: Weak<Self>) -> Option<()> {
        let mut pause = PAUSE;
        loop {
            sleep(pause).await;
            let cache = this.upgrade().filter(|cache| !cache.is_unmounted.get())?;
            let due = cache.futexes.take_due(|id| cache.inode(id).is_some_and(|it| it.file.is_mapped()))?;
            let due = Vec::from_iter(due.into_iter().filter_map(|id| cache.inode(id)));
            if due.is_empty() {
                continue;
            }
            let (began, waits) = (now(), cache.kernel.futex_waits().await);
            let least = if waits.is_empty() { PAUSE } else { LONG_PAUSE.min(pause + pause / 4) };
            pause = (began.elapsed() * PAUSE_PER_SEARCH).clamp(least, PAUSE_MAX);
            // A wake-up needs the file's lock, which a silent node may have.
            spawn(async move { join_all(due.iter().map(|it| cache.wake_among(&waits, it))).await });
        }
    }

    async fn wake_among(&self, waits: &BTreeSet<(u64, u64)>, inode: &Rc<Inode>) {
        let ino = inode.file.id.block().0;
        let offsets = Vec::from_iter(waits.range((ino, 0)..=(ino, u64::MAX)).map(|(_, offset)| *offset));
        if !offsets.is_empty() && !self.kernel.wake_futexes(inode.id, offsets).await {
            sleep(PAUSE_MAX).await;
            self.wake_waiters_soon(inode);
        }
    }
}
