//! Taking back the first pieces of an append whose caller was killed before the last (`cache/pieces.rs`).
//!
//! The kernel withdraws a killed caller's request unless we have read it already (`request_wait_answer`), so the rest
//! never comes. The file is cut back only if nobody can have learnt of those pieces:
//!
//! - not the caller, since its whole buffer was in its own memory, so that only its death could end the call early;
//! - no other node, since the lock has stayed here;
//! - no program here, since none has read, closed or synced the file, or has been told its size.
//!
//! In any doubt the pieces stay, as they do on ext4.

use std::rc::Rc;

use allmend_env::{reached, spawn};
use allmend_fs::SetAttr;
use futures::FutureExt;

use super::Adapter;
use crate::cache::inodes::File;
use crate::cache::pieces::{Append, TakeBack};

impl Adapter {
    /// What takes back the append whose first piece has just been written to `file`.
    pub(super) fn way_back(&self, file: &Rc<File>) -> TakeBack {
        let (this, told, file) = (self.this.clone(), file.sizes_told(), Rc::downgrade(file));
        Box::new(move |append| {
            let (this, file) = (this.upgrade(), file.upgrade());
            // On a task of its own, since the call that starts it may be interrupted.
            let task = spawn(async move {
                if let (Some(this), Some(file)) = (this, file) {
                    this.take_back(&file, &append, || file.sizes_told() == told).await;
                }
            });
            task.map(drop).boxed_local()
        })
    }

    async fn take_back(&self, file: &Rc<File>, append: &Rc<Append>, is_untold: impl Fn() -> bool) {
        let is_unknown = || append.is_unseen() && is_untold() && !file.has_pages();
        if !is_unknown() || !self.cache.kernel.has_died(append.thread()).await {
            return;
        }
        let Ok(changing) = self.changing(file, Some(append.start..u64::MAX)).await else { return };
        if !is_unknown() {
            return;
        }
        file.note_change();
        let (size, only_from_size) = (Some(append.start), Some(append.end()));
        let cut = SetAttr { size, only_from_size, is_through_handle: true, ..SetAttr::default() };
        let outcome = self.fs.setattr(file.id, cut).await;
        drop(changing);
        self.cache.expire_attributes(file).await;
        file.pages().pieces.finish(append);
        if outcome.is_ok() {
            reached("a killed append was taken back");
            for inode in file.inodes().into_iter().filter(|inode| inode.opens.get() > 0) {
                let (cache, size) = (self.cache.clone(), append.start);
                spawn(async move { cache.lower_for_appends(&inode, size).await });
            }
        }
    }
}
