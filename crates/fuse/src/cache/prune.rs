//! Asking the kernel to drop the inodes of files whose locks have gone. Linux can do that from 6.18 on.
//!
//! Left alone, it keeps them until the machine runs short of memory, and each has an `Inode` here for as long. Worse,
//! such a file can be deleted without this node hearing of it. Its node id may then go to a new file, whose handle the
//! kernel would find stale without asking. `FileHandles` makes that take thousands of creates, and by then the inode is gone.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env as env;
use rustc_hash::FxHashSet;

use super::Cache;
use crate::kernel::abi::InodeId;
use crate::kernel::notification::Notification;

/// The kernel is left the directories whose locks are here while it has no more inodes than this.
const INODES_FREELY: usize = 32 << 10;

/// A batch is sent when it has this many inodes, or is this old.
const BATCH_INODES: usize = 512;
const BATCH_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pruning {
    batch: RefCell<Vec<InodeId>>,
    /// Those that were open when their batch was sent. They are tried again.
    open: RefCell<FxHashSet<InodeId>>,
    has_timer: Cell<bool>,
}

impl Cache {
    /// Notes that the kernel may have no more use for `inode`.
    pub(super) fn prune(&self, inode: InodeId) {
        self.pruning.batch.borrow_mut().push(inode);
        if self.pruning.batch.borrow().len() >= BATCH_INODES {
            self.send_batch();
        }
        if !self.pruning.has_timer.replace(true) {
            let this = self.this.clone();
            env::spawn(async move {
                env::sleep(BATCH_AGE).await;
                if let Some(cache) = this.upgrade().filter(|cache| !cache.is_unmounted.get()) {
                    cache.send_batch();
                    cache.pruning.has_timer.set(false);
                    cache.pruning.open.take().into_iter().for_each(|inode| cache.prune(inode));
                }
            });
        }
    }

    /// Notes that something in `directory` has gone. A directory cannot go before what is in it.
    pub(super) fn prune_parent(&self, directory: InodeId) {
        if self.inodes.borrow().len() > INODES_FREELY
            && self.pruning.batch.borrow().last() != Some(&directory)
        {
            self.prune(directory);
        }
    }

    fn send_batch(&self) {
        let mut bare = Vec::new();
        for inode in self.pruning.batch.take().into_iter().filter_map(|id| self.inodes.borrow().get(id)) {
            if inode.is_bare() {
                bare.push(inode.id);
            } else if inode.opens.get() > 0 {
                self.pruning.open.borrow_mut().insert(inode.id);
            }
        }
        if !bare.is_empty() {
            drop(self.kernel.notify(Notification::Prune(bare)));
        }
    }
}
