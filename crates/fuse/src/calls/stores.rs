//! Making stores to mappings durable, though nobody has asked for it.
//!
//! The kernel tells of no store, and would keep a dirty page for half a minute. So the node has it send them all, by a
//! `syncfs` of its own, for as long as any file may have some. That leaves the pages in place.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::sleep;
use futures::future::join_all;

use super::Adapter;
use super::handles::OpenFile;
use crate::cache::inodes::Inode;
use crate::cache::pages::WHOLE_FILE;

/// It leaves the rest of a second for writing the pages and committing.
const PAUSE: Duration = Duration::from_millis(300);

impl Adapter {
    /// Whether the kernel may have pages that programs have dirtied.
    pub(crate) fn may_have_dirty_pages(&self) -> bool {
        !self.mappers_with_pages().is_empty()
    }

    /// Makes every store durable within a second.
    pub(crate) async fn keep_saving_stores(&self) -> ! {
        loop {
            sleep(PAUSE).await;
            if self.handles.mappers().is_empty() {
                self.cache.kernel.expect_no_dirty_pages();
                self.cache.kernel.tell_neighbours(false);
            }
            self.collect_stores().await;
            let mappers = self.mappers_with_pages();
            // A failure stays to be reported through the descriptor.
            join_all(mappers.iter().map(|(_, open)| self.fs.flush(&open.handle))).await;
        }
    }

    /// Makes all that programs have done on this node durable, for a `sync` that has come by the relay.
    pub(crate) async fn sync_all(&self) {
        self.collect_stores().await;
        // A failure stays to be reported through the descriptors.
        _ = self.fs.sync().await;
    }

    /// Returns once every store so far has reached the file system.
    pub(super) async fn collect_stores(&self) {
        if self.may_have_dirty_pages() && !self.cache.kernel.send_dirty_pages().await {
            // This needs no path to the mount, but every page must be read again.
            let mappers = self.mappers_with_pages();
            join_all(
                mappers.iter().map(|(inode, _)| self.cache.drop_pages(&inode.file, WHOLE_FILE, |_| true)),
            )
            .await;
        }
        self.await_stores().await;
    }

    /// Waits for the write-backs that the kernel has queued. A `syncfs` does not.
    pub(super) async fn await_stores(&self) {
        let inodes: Vec<_> = self.mappers_with_pages().into_iter().map(|(inode, _)| inode).collect();
        self.cache.finish_write_backs(&inodes, &WHOLE_FILE).await;
    }

    fn mappers_with_pages(&self) -> Vec<(Rc<Inode>, Rc<OpenFile>)> {
        let mut mappers = self.handles.mappers();
        mappers.retain(|(inode, _)| inode.file.has_pages());
        mappers
    }
}
