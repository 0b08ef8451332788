//! The file system's part in keeping a silent node from holding up the others.
//!
//! A node that is silent for longer than its lease loses its shared locks, and finds that out when it wakes.
//! Three things follow. A call that was reading under such a *void* lock starts again. Nobody changes the
//! contents of a file until its void readers have dropped their pages, since a mapping heeds no timeout. And
//! a node holds exclusively only what it is changing, because that does wait for the fence.

use allmend_env::reached;
use allmend_format::FileId;
use allmend_locks::WhenIdle;

use crate::inode::Exclusive;
use crate::{Error, Fs, Lock, Result};

/// Runs `read` until it ends with its locks intact. It must take them itself, and change nothing.
pub(crate) async fn restart_if_void<T>(mut read: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    loop {
        match read().await {
            Err(Error::LeaseVoid) => reached("a call started again because its lock was void"),
            outcome => return outcome,
        }
    }
}

impl Fs {
    /// Locks `file` for a change of its bytes or its size. While it waits for a void reader, it holds nothing.
    pub(crate) async fn exclusive_contents(&self, file: FileId) -> Result<Exclusive> {
        loop {
            let locked = self.exclusive(file).await?;
            if !locked.guard().has_void_readers() {
                return Ok(locked);
            }
            drop(locked);
            reached("a writer waited for a void reader's pages");
            Box::pin(self.locks.outlast_void_readers(Lock::File(file).key())).await?;
        }
    }

    /// What to do with `lock`, if nobody has taken it exclusively for a while.
    pub(crate) fn wish_for_idle(&self, lock: Lock) -> WhenIdle {
        let file = match lock {
            Lock::File(file) => file,
            Lock::Access(_) | Lock::Advisory(_) => return WhenIdle::GiveBack,
            // Nobody waits for a dead node's groups, and its ledger needs the replay in any case.
            _ => return WhenIdle::Keep,
        };
        let inode = self.inodes.borrow().get(&file).cloned();
        let is_mapped = self.kernel_cache().is_some_and(|kernel| kernel.is_mapped(file));
        if is_mapped || self.ledger.borrow().lists(file) {
            WhenIdle::InUse
        } else if self.journal.holds(file.into()) || inode.is_some_and(|inode| inode.has_unwritten()) {
            // After the next checkpoint it costs no write.
            WhenIdle::NotYet
        } else {
            WhenIdle::Downgrade
        }
    }
}
