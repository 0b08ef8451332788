//! Having a mapped file's dirty pages written back for a reader, without dropping any.
//!
//! A drop ignores pins, so what the kernel then copies into a pinned page is lost. A page that has only been written back
//! stays in its file, and the kernel dirties it again after the copy (`fuse_release_user_pages`, `bio_release_pages`).

use std::ops::Range;

use super::Cache;
use super::inodes::File;

impl Cache {
    /// Returns once every store so far to these `bytes` has reached the file system. False if the node cannot reach
    /// its own mount, and then only a drop would do.
    pub async fn clean_pages(&self, file: &File, bytes: Range<u64>) -> bool {
        let mut inodes = file.inodes();
        inodes.retain(|inode| inode.filled.touches(&bytes));
        if inodes.is_empty() {
            return true;
        }
        // Each call takes a thread, and any number of readers may be asking.
        let _alone = file.pages().cleaning.lock().await;
        for inode in &inodes {
            if !self.kernel.send_dirty_pages_of(inode.id, bytes.clone(), true).await {
                return false;
            }
        }
        // Older kernels write back copies, for which that call does not wait.
        self.features.habits.drops_after_write_back || self.finish_write_backs(&inodes, &bytes).await.is_ok()
    }
}
