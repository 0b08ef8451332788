//! Failing a confirmation if the kernel has copied into a page that had been dropped (`cache/witnesses.rs`).

use std::rc::Rc;

use allmend_env::spawn;
use allmend_fs::Error;
use rustix::io::Errno;

use super::handles::OpenFile;
use super::{Adapter, errno};

impl Adapter {
    /// Records any such loss, so that it is reported as that of a store would be. Returns whether there was one.
    pub(super) async fn record_lost_copies(&self, open: &OpenFile, is_thorough: bool) -> Result<bool, Errno> {
        let file = open.file();
        if !file.is_mapped() || file.pages().witnesses.is_empty() {
            return Ok(false);
        }
        let _hearing = file.pages().witnesses.hearing.lock().await;
        let is_lost = Box::pin(self.cache.has_lost_copy(file, is_thorough)).await;
        if is_lost {
            tracing::warn!(
                "a copy into a mapping of inode {} came after its pages had been dropped",
                file.id
            );
            Box::pin(self.fs.record_lost_stores(&open.handle, &Error::WritesLost)).await.map_err(errno)?;
        }
        Ok(is_lost)
    }

    /// The same for every file. It fails if there was one.
    pub(super) async fn expect_no_lost_copies(&self) -> Result<(), Errno> {
        let mut is_any_lost = false;
        for open in self.witnessed_files() {
            is_any_lost |= self.record_lost_copies(&open, true).await?;
        }
        if is_any_lost { Err(Errno::IO) } else { Ok(()) }
    }

    /// Starts to look at every file, so that an `fsync` on another node fails too.
    pub(super) fn look_for_lost_copies(&self) {
        for open in self.witnessed_files() {
            if open.file().pages().witnesses.hearing.try_lock().is_ok() {
                self.start_hearing(open, false);
            }
        }
    }

    /// Starts to look at one. `open` is kept only if there may be a loss to record through it.
    pub(super) fn start_hearing(&self, open: Rc<OpenFile>, is_thorough: bool) {
        if open.file().is_mapped() && open.file().pages().witnesses.any_differs() {
            let this = self.this.upgrade().expect("it is in use");
            // Only a node that has stopped cannot record it, and that confirms nothing.
            spawn(async move { this.record_lost_copies(&open, is_thorough).await });
        }
    }

    /// One descriptor of each file that has witnesses.
    fn witnessed_files(&self) -> Vec<Rc<OpenFile>> {
        let mut all = Vec::from_iter(self.handles.mappers().into_iter().map(|(_, open)| open));
        all.retain(|open| !open.file().pages().witnesses.is_empty());
        all.sort_by_key(|open| open.file().id.block());
        all.dedup_by_key(|open| open.file().id);
        all
    }
}
