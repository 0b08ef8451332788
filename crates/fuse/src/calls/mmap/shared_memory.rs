//! Files that programs on several nodes use as shared memory and never sync, such as LMDB's lock file.
//!
//! Each user holds an advisory lock on such a file, and the first to come fills it afresh. So on one machine no crash leaves
//! it older than the data that it describes. Here its other users outlive the crash. So a user's sync of any other file also
//! saves the stores to this one. If its node then dies, the others find the mutex under which it has synced still locked, or
//! else all that it has stored under that mutex.

use allmend_fs::FileId;
use rustix::io::Errno;

use crate::calls::{Adapter, errno};

impl Adapter {
    /// Must come before `thread` is told that it has `synced` a file.
    pub(in crate::calls) async fn save_shared_memory(
        &self,
        synced: FileId,
        thread: u32,
    ) -> Result<(), Errno> {
        let mut shared = self.handles.mappers();
        shared.retain(|(inode, open)| inode.file.id != synced && self.fs.holds_locks(&open.handle));
        if shared.is_empty() {
            return Ok(());
        }
        shared.retain(|(inode, _)| self.fs.presumes_loss(inode.file.id));
        shared.sort_by_key(|(inode, _)| inode.file.id);
        shared.dedup_by_key(|(inode, _)| inode.file.id);
        let files = shared.iter().flat_map(|(inode, _)| [inode.file.id, synced]);
        let open = self.cache.kernel.kept_open(thread, files.map(|file| file.block().0).collect()).await;
        let is_seen_with = |file: FileId| open.contains(&file.block().0);
        for (inode, open) in shared {
            // A caller that is not even seen with the file that it syncs may have any.
            if is_seen_with(inode.file.id) || !is_seen_with(synced) {
                let confirmation = self.fs.confirmation(&open.handle);
                self.collect_stores_of(&inode.file, thread).await?;
                confirmation.await.map_err(errno)?;
            }
        }
        // A file whose lock is just leaving has been written back, and may not be committed yet.
        self.fs.commit_all().await.map_err(errno)
    }
}
