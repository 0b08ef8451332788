//! The file system's part in keeping a silent node from holding up the others.
//!
//! A node that is silent for longer than its lease loses its shared locks, and finds that out when it wakes.
//! Three things follow. A call that was reading under such a *void* lock starts again. Nobody changes the
//! contents of a file until its void readers have dropped their pages, since a mapping heeds no timeout. And
//! a node holds exclusively only what it is changing, because that does wait for the fence. What others will want next it
//! lets go of sooner still: see `inode::brief` and `names::owner::ownership`.

use allmend_env::reached;
use allmend_locks::WhenIdle;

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
    /// What to do with `lock`, if nobody has taken it exclusively for a while.
    pub(crate) fn wish_for_idle(&self, lock: Lock) -> WhenIdle {
        let file = match lock {
            Lock::File(file) => file,
            Lock::Access(_) | Lock::Advisory(_) => return WhenIdle::GiveBack,
            // Nobody waits for a dead node's groups, and its slot list needs the replay in any case.
            _ => return WhenIdle::Keep,
        };
        let inode = self.inodes.get(file);
        if self.inodes.is_in_use(file) {
            WhenIdle::InUse
        } else if self.volume.journal.holds(file.into()) || inode.is_some_and(|inode| inode.has_buffered()) {
            // After the next checkpoint it costs no write.
            WhenIdle::NotYet
        } else {
            WhenIdle::Downgrade
        }
    }
}
