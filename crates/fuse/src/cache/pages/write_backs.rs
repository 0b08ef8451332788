//! Knowing that the pages which the kernel has set out to write back have all arrived.
//!
//! A write-back can be in three places where the node does not see it:
//!
//! 1. in the kernel's queue, which `backlog` empties;
//! 2. before that queue, while too many background requests are unanswered (`flush_bg_queue`);
//! 3. before Linux 6.16, in a copy of its page that waits behind a truncate, or until a syncing thread has run
//!    (`fuse_set_nowrite`). A drop does not wait for such a copy, but a read of the node's own does.
//!
//! A node that cannot reach its own mount has no proof for the third. **It then confirms nothing,** and once the lock has
//! gone it fails a copy that still comes, which would otherwise overwrite what another node has written since.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{sleep, timeout};
use rustix::io::Errno;

use super::{PATIENCE, Pages, WHOLE_FILE, gaps};
use crate::cache::attributes::RETRY;
use crate::cache::inodes::Inode;
use crate::cache::receipts::WAIT_MAX;
use crate::cache::{Cache, count};

/// How long the way to an inode may be blocked before that counts as out of reach.
const BLOCKED_MAX: Duration = Duration::from_secs(5);

/// How many write-backs have arrived, and how many have been done, of all files together.
#[derive(Default)]
pub struct WriteBacks {
    arrived: Cell<u64>,
    done: Cell<u64>,
}

impl WriteBacks {
    /// Runs `write_back`, which has just arrived.
    pub async fn count<T>(&self, write_back: impl Future<Output = T>) -> T {
        count(&self.arrived);
        let outcome = write_back.await;
        count(&self.done);
        outcome
    }
}

impl Pages {
    /// Whether a write-back of `bytes` is of a page from before the lock last went.
    pub fn is_overdue(&self, bytes: &Range<u64>) -> bool {
        self.given_up.borrow().iter().any(|it| it.start < bytes.end && bytes.start < it.end)
    }

    /// Must come just before the lock goes.
    pub(in crate::cache) fn give_up_unproven_write_backs(&self) {
        if self.is_drop_unproven.take() {
            self.given_up.replace(vec![WHOLE_FILE]);
        }
    }

    /// Notes a fill. The kernel has first waited for the copies of those pages (`fuse_wait_on_page_writeback`).
    pub(super) fn expect_write_backs(&self, filled: &Range<u64>) {
        let mut given_up = self.given_up.borrow_mut();
        *given_up = given_up.iter().flat_map(|bytes| gaps(bytes, vec![filled.clone()])).collect();
    }
}

impl Cache {
    /// Waits until every write-back of `bytes` that the kernel has begun has reached the file system. It fails if that
    /// cannot be told.
    pub async fn finish_write_backs(&self, inodes: &[Rc<Inode>], bytes: &Range<u64>) -> Result<(), Errno> {
        let mut outcome = Ok(());
        for inode in inodes.iter().filter(|inode| inode.file.is_mapped()) {
            outcome = outcome.and(self.finish_write_backs_of(inode, bytes).await);
        }
        outcome
    }

    async fn finish_write_backs_of(&self, inode: &Inode, bytes: &Range<u64>) -> Result<(), Errno> {
        let (start, end) = inode.filled.bytes.get();
        let bytes = start.max(bytes.start)..end.min(bytes.end);
        let (mut patience, mut blocked, mut was_out_of_reach) = (8 * RETRY, Duration::ZERO, false);
        loop {
            self.finish_sent_write_backs(inode.file.pages()).await;
            if self.features.habits.drops_after_write_back || !self.is_in_use(inode) {
                return Ok(());
            }
            // While there is a copy, this call waits for the inode's lock, which may not come before we are done. So
            // a call that is slow is made again.
            match timeout(patience, self.kernel.outlast_write_backs(inode.id, bytes.clone())).await {
                Ok(true) => return Ok(()),
                Ok(false) if was_out_of_reach => return Err(Errno::IO),
                Ok(false) => {
                    was_out_of_reach = true;
                    // Nearly every copy comes in this time, and so need not be failed.
                    sleep(PATIENCE).await;
                }
                Err(_) if blocked >= BLOCKED_MAX => return Err(Errno::IO),
                Err(_) if self.size_of(inode).await.is_none() => blocked += WAIT_MAX,
                Err(_) => blocked = Duration::ZERO,
            }
            patience = WAIT_MAX.min(2 * patience);
        }
    }

    /// Waits for those in the first two places.
    async fn finish_sent_write_backs(&self, pages: &Pages) {
        loop {
            let done = self.write_backs.done.get();
            self.hear_background().await;
            // Half, since read-aheads count toward the kernel's limit too.
            let may_be_more = self.write_backs.arrived.get() - done > self.kernel.background_max() / 2;
            pages.until(|| pages.write_backs.get() == 0).await;
            if !may_be_more {
                return;
            }
            sleep(10 * RETRY).await;
        }
    }
}
