//! Holding only briefly the files that another node will want before this one does.
//!
//! A lock that is cached in vain still holds up the next node to want it, if its holder falls silent. A log is the
//! usual case. Its writer would keep it exclusively for two seconds after each line, and its follower would keep it
//! shared, which makes the next line wait for the follower's fence. So each goes by what the file has done so far:
//!
//! - A file that had not changed for as long as an idle lock is kept is downgraded soon after it is written.
//! - A file that has changed between this node's last two looks at it is given back soon after it is read.
//!
//! A wrong guess costs one request, and is not repeated. Nothing here bears on what a call answers.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use allmend_env as env;
use allmend_format::FileId;
use allmend_locks::IDLE_AFTER;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::{Inode, InodeCache};
use crate::Lock;

/// Long enough for the calls with which a program does one thing, such as `stat`, `open`, `read` and `close`.
pub(crate) const BRIEFLY: Duration = Duration::from_millis(50);

const FOLLOWED_MAX: usize = 4096;

/// The files that writers have taken from this node, and the version of each that it saw last.
pub(super) struct Followed(RefCell<LruCache<FileId, u64, FxBuildHasher>>);

impl Default for Followed {
    fn default() -> Self {
        Self(RefCell::new(LruCache::with_hasher(FOLLOWED_MAX, FxBuildHasher)))
    }
}

impl InodeCache {
    /// Whether the lock of `file` is needed although no call takes it.
    pub fn is_in_use(&self, file: FileId) -> bool {
        self.kernel_cache().is_some_and(|kernel| kernel.is_mapped(file)) || self.allocator.is_orphan(file)
    }

    /// Starts to downgrade the lock of `file`, without waiting until it is idle.
    pub fn downgrade_unless_in_use(&self, file: FileId) {
        if !self.is_in_use(file) {
            self.volume.locks.downgrade(Lock::File(file).key());
        }
    }

    /// For an `inode` whose contents are about to change.
    pub(super) fn downgrade_soon_if_seldom_written(&self, inode: &Rc<Inode>) {
        if inode.has_buffered() || inode.unchanged_for() < IDLE_AFTER || inode.is_held_briefly.replace(true) {
            return;
        }
        let (inodes, inode) = (self.this.clone(), inode.clone());
        env::spawn(async move {
            let mut seen = None;
            while seen.replace(inode.last_written()) != Some(inode.last_written()) {
                env::sleep(BRIEFLY / 2).await;
            }
            inode.is_held_briefly.set(false);
            env::reached("a file that is seldom written was held briefly");
            inodes.upgrade().inspect(|inodes| inodes.downgrade_unless_in_use(inode.id));
        });
    }

    /// For an `inode` that this node has been reading, and that a writer is taking away.
    pub fn note_recalled(&self, inode: &Inode) {
        if !inode.id.is_directory() {
            self.followed.0.borrow_mut().insert(inode.id, inode.block().version());
        }
    }

    /// For an `inode` whose lock has just come.
    pub(super) fn give_back_soon_if_followed(&self, inode: &Inode) {
        let (file, version, mut followed) = (inode.id, inode.block().version(), self.followed.0.borrow_mut());
        if followed.remove(&file).is_none_or(|seen| seen == version) {
            return;
        }
        followed.insert(file, version);
        let locks = self.volume.locks.clone();
        env::spawn(async move {
            env::sleep(BRIEFLY).await;
            env::reached("a file that is followed was held briefly");
            locks.give_back_if_unused(Lock::File(file).key());
        });
    }
}
