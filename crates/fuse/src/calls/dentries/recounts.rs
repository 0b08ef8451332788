//! Letting `linkat` reach a file through an `O_PATH` descriptor whose name has been removed.
//!
//! After an `unlink` the kernel takes one off the count of links that it has stored (`fuse_entry_unlinked`), which may
//! have missed a new name. At zero `vfs_link` refuses without a request. An open file's count is put right before the
//! `unlink` returns (`Adapter::keep_linkable`). That would be too slow for every file, and the node hears of no `O_PATH`
//! descriptor. But without one the kernel forgets the inode at once. So an inode that stays is put right a moment later,
//! or as soon as a call that may be a `link` has found its new name empty.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env::{sleep, spawn};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join_all};

use crate::cache::inodes::Inode;
use crate::calls::Adapter;
use crate::calls::dentries::removed::FORGOTTEN_WITHIN;
use crate::kernel::Purpose;
use crate::protocol::abi::NodeId;

/// By inode. Each starts when it is first awaited.
#[derive(Default)]
pub struct Recounts(RefCell<BTreeMap<u64, Shared<LocalBoxFuture<'static, Option<()>>>>>);

impl Recounts {
    pub fn are_due(&self) -> bool {
        !self.0.borrow().is_empty()
    }
}

impl Adapter {
    /// Notes that the kernel is about to take a link off `inode`.
    pub(in crate::calls) fn recount_if_used(&self, inode: &Inode) {
        // If the directory's owner has made the removal, the file's lock is there, and is not fetched for this.
        let has_name = match self.fs.links_at_hand(inode.file.id) {
            Some(links) => links > 0,
            None => inode.attributes.told().nlink > 1,
        };
        if !has_name || inode.file.id.is_directory() {
            return;
        }
        let (id, this) = (inode.id, self.this.clone());
        let adapter = this.clone();
        let recount = async move {
            let adapter: Rc<Self> = adapter.upgrade()?;
            adapter.inode(id).ok()?;
            adapter.cache.hear_backlog().await;
            // Whoever waits for this is not the thread that has removed the name.
            adapter.keep_linkable(id, 0).await
        };
        let recount = recount.boxed_local().shared();
        self.recounts.0.borrow_mut().insert(id.0, recount.clone());
        spawn(async move {
            sleep(FORGOTTEN_WITHIN).await;
            recount.await;
            this.upgrade().map(|this| drop(this.recounts.0.borrow_mut().remove(&id.0)))
        });
    }

    /// Must precede the answer to `thread` that a name is empty, if recounts [are due](Recounts::are_due).
    pub(in crate::calls) async fn recount_before_link(&self, thread: u32) {
        let recounts = &self.recounts.0;
        recounts.borrow_mut().retain(|id, _| self.inode(NodeId(*id)).is_ok());
        if self.recounts.are_due()
            && matches!(self.cache.kernel.purpose(thread).await, Purpose::Other { .. } | Purpose::Unknown)
        {
            let due = Vec::from_iter(recounts.borrow().values().cloned());
            join_all(due).await;
        }
    }
}
