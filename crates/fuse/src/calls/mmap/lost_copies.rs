//! Failing a confirmation if the kernel has copied into a page that had been dropped (`cache/witnesses.rs`).

use std::rc::Rc;

use allmend_env::{now, spawn};
use allmend_format::FileId;
use allmend_fs::Error;
use futures::future::LocalBoxFuture;
use rustix::io::Errno;

use crate::cache::Recorder;
use crate::calls::handles::OpenFile;
use crate::calls::{Adapter, errno};
use crate::kernel::Copies;

impl Recorder for Adapter {
    fn record_lost_copies_in(self: Rc<Self>, file: FileId) -> LocalBoxFuture<'static, bool> {
        Box::pin(spawn(async move { self.hear_witnesses(file, true).await.is_ok() }))
    }
}

impl Adapter {
    /// Records any such loss, so that it is reported as that of a store would be. Returns whether there was one.
    pub(in crate::calls) async fn record_lost_copies(
        &self,
        open: &OpenFile,
        is_thorough: bool,
    ) -> Result<bool, Errno> {
        let file = open.file();
        if !file.is_mapped() || file.pages().witnesses.is_empty() {
            return Ok(false);
        }
        let (witnesses, asked) = (&file.pages().witnesses, now());
        let _hearing = witnesses.hearing.lock().await;
        let began = now();
        if witnesses.cleared_at.get() > Some(asked) {
            return Ok(false);
        } else if Box::pin(self.cache.has_lost_copy(file, is_thorough)).await {
            return self.record_lost_copy(open).await.map(|()| true);
        } else if is_thorough {
            witnesses.cleared_at.set(Some(began));
        }
        Ok(false)
    }

    async fn record_lost_copy(&self, open: &OpenFile) -> Result<(), Errno> {
        tracing::warn!(
            "a copy into a mapping of inode {} came after its pages had been dropped",
            open.file().id
        );
        Box::pin(self.fs.record_lost_stores(&open.handle, &Error::WritesLost)).await.map_err(errno)
    }

    /// Records such losses in every file. It fails if there was one.
    pub(in crate::calls) async fn expect_no_lost_copies(&self) -> Result<(), Errno> {
        let mut is_any_lost = false;
        for open in self.witnessed_files() {
            is_any_lost |= self.record_lost_copies(&open, true).await?;
        }
        if is_any_lost { Err(Errno::IO) } else { Ok(()) }
    }

    /// For a node that has dropped its pages for a successor, which gets no witnesses. A copy still under way counts as lost.
    pub(in crate::calls) async fn record_last_lost_copies(&self) -> Result<(), Errno> {
        if !self.witnessed_files().is_empty() {
            let pinned = self.cache.copies_under_way(Copies::Likely).await;
            for open in self.witnessed_files() {
                if pinned.as_ref().is_none_or(|all| all.iter().any(|it| it.0 == open.file().id.block().0)) {
                    self.record_lost_copy(&open).await?;
                }
            }
        }
        self.expect_no_lost_copies().await
    }

    /// Starts to look at every file, so that a loss is on the disk even if nobody asks.
    pub(in crate::calls) fn look_for_lost_copies(&self) {
        self.cache.review_targets();
        for open in self.witnessed_files() {
            if open.file().pages().witnesses.hearing.try_lock().is_ok() {
                let (this, file) = (self.this.upgrade().expect("it is in use"), open.file().id);
                // Only a node that has stopped cannot record it, and that confirms nothing.
                spawn(async move { this.hear_witnesses(file, false).await });
            }
        }
    }

    /// A descriptor is kept only if there may be a loss to record through it.
    async fn hear_witnesses(&self, id: FileId, is_thorough: bool) -> Result<(), Errno> {
        if let Some(file) = self.cache.file(id)
            && file.pages().witnesses.any_is_found_to_differ().await
            && let Some(open) = self.witnessed_files().iter().find(|it| it.file().id == id)
        {
            self.record_lost_copies(open, is_thorough).await?;
        }
        Ok(())
    }

    /// Must come before the release of `open`. After that of a file's last mapper, no page is written back any more.
    pub(in crate::calls) fn hear_last_witnesses(&self, open: Rc<OpenFile>) {
        let file = open.file();
        let is_another = |(_, it): &(_, Rc<OpenFile>)| it.file().id == file.id && !Rc::ptr_eq(it, &open);
        if open.is_mapper()
            && !file.pages().witnesses.is_empty()
            && !self.handles.mappers().iter().any(is_another)
            && file.pages().witnesses.any_differs()
        {
            let this = self.this.upgrade().expect("it is in use");
            file.pages().witnesses.dismiss();
            spawn(async move { this.record_lost_copy(&open).await });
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
