//! Giving up a lock.
//!
//! Before another node gets a lock, the kernel has forgotten what it covered, every change made
//! under it is durable and home, and the journal records that a replay must leave those blocks
//! alone. So no node sees a change that a crash could undo, and no replay undoes a later one.

use std::rc::Rc;

use allmend_env::failpoint;
use allmend_locks::{Holder, Key, Mode, WhenIdle};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;

use crate::inode::{Exclusive, Inode};
use crate::{Fs, Lock, Recall};

impl Holder for Fs {
    fn downconvert(
        self: Rc<Self>,
        key: Key,
        held: Mode,
        keep: Option<Mode>,
    ) -> LocalBoxFuture<'static, Option<Bytes>> {
        async move {
            let lock = Lock::from_key(key)?;
            let inode = match lock {
                Lock::File(file) => self.inodes.get(file),
                Lock::Access(inode) => {
                    self.directories.forget_access(inode);
                    None
                }
                _ => None,
            };
            if let Some(inode) = &inode {
                inode.is_recalled.set(keep.is_none());
                // First, because the kernel may have dirty pages to write.
                if let Some(kernel) = self.inodes.kernel_cache() {
                    kernel.recall(inode.id, Recall::of(&self.volume.locks, key, held, keep)).await;
                }
            }
            // The sweep may have deleted the file while its lock was lent.
            let inode = inode.filter(|inode| !inode.evicted.get());
            let mut lvb = None;
            if held == Mode::Exclusive {
                self.release(lock, inode.as_ref()).await;
                inode.iter().for_each(|inode| drop(inode.openers.take()));
                lvb = inode
                    .as_deref()
                    .filter(|_| self.volume.locks.is_wanted(key))
                    .map(|inode| self.inodes.pack(inode));
            }
            if let (None, Some(inode)) = (keep, inode) {
                if held == Mode::Shared && self.volume.locks.is_wanted(key) {
                    self.inodes.note_recalled(&inode);
                }
                self.inodes.evict(inode.id);
            }
            lvb
        }
        .boxed_local()
    }

    fn when_idle(&self, key: Key) -> WhenIdle {
        Lock::from_key(key).map_or(WhenIdle::Keep, |lock| self.wish_for_idle(lock))
    }

    fn describe(&self, key: Key) -> String {
        Lock::from_key(key).map_or_else(|| key.to_string(), |lock| self.describe_lock(lock))
    }
}

impl Fs {
    /// What `lock` covers, with the path if this node's kernel has used one. It waits for nothing.
    pub fn describe_lock(&self, lock: Lock) -> String {
        match self.path_of_lock(lock) {
            Some(path) => format!("{path} ({lock})"),
            None => lock.to_string(),
        }
    }

    /// The path by which this node last reached the file that `lock` covers. It may be out of date.
    pub fn path_of_lock(&self, lock: Lock) -> Option<String> {
        let Lock::File(file) = lock else { return None };
        let path = self.inodes.kernel_cache()?.path(file)?;
        // A name may hold anything, and this goes to logs and terminals.
        Some(String::from_utf8_lossy(&path).escape_debug().to_string())
    }

    /// Makes what was changed under `lock` durable, and safe from this node's journal.
    async fn release(&self, lock: Lock, inode: Option<&Rc<Inode>>) {
        failpoint("fs.handoff.before_write_back").await;
        if let Some(inode) = inode.filter(|inode| inode.has_buffered()) {
            let _alone = inode.buffer_latch().write_owned().await;
            // A failure is counted in the inode, and so goes along with the lock.
            self.data.write_back(&Exclusive::during_handoff(inode.clone())).await.ok();
        }
        let is_released = match lock.owner() {
            Some(owner) => self.volume.journal.revoke(owner).await.is_ok(),
            None => true,
        };
        if !is_released || self.volume.expect_unfenced().is_err() {
            // The node is stopping. Its lock must wait for the replay.
            std::future::pending::<()>().await;
        }
        // A member's slot list is its own with or without the lock, and changes until its journal is closed.
        let given_away = lock.owner().filter(|_| lock != Lock::SlotList(self.volume.cluster.me().slot));
        assert!(given_away.is_none_or(|it| !self.volume.journal.holds(it)), "a replay could write {lock}");
        assert!(inode.is_none_or(|inode| !inode.has_buffered()), "{lock} has writes that would stay behind");
        failpoint("fs.handoff.after_release").await;
    }
}
