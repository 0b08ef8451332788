//! Checking what only snapshots have. It never changes, so a finding counts if its snapshot is still there afterwards.

use allmend_format::FileId;
use allmend_format::snapshot::Epoch;
use allmend_fs::{DeadlistPlace, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::{ENTRIES_AT_ONCE, ENTRIES_MAX, FIRST_BLOCKS, Scrub, failure};
use crate::step::{Step, Verdict};

impl Scrub<'_> {
    pub(super) async fn snapshots(&self, from: DeadlistPlace) -> Result<(Verdict, Vec<(Vec<u8>, Verdict)>)> {
        let inventory = match self.fs.inventory_of_snapshots(from, ENTRIES_MAX).await {
            Err(error) if error.is_damage() => return Ok((self.blamed(&error), Vec::new())),
            inventory => inventory?,
        };
        let own = self.nameless(Ok(inventory.file)).await?;
        let check = async |(file, epoch, snapshot): (FileId, Epoch, String)| {
            Result::<_>::Ok((
                format!("{snapshot}/(inode {file})").into(),
                self.past(file, epoch, 0, FIRST_BLOCKS).await?,
            ))
        };
        let entries =
            stream::iter(inventory.copies).map(check).buffered(ENTRIES_AT_ONCE).try_collect().await?;
        Ok((Verdict { next: inventory.next.map(Step::Snapshots), ..own }, entries))
    }

    /// Checks up to `blocks` of `file` as the snapshot of `epoch` has it, but for those that an earlier one has.
    pub(super) async fn past(&self, file: FileId, epoch: Epoch, from: u64, blocks: u64) -> Result<Verdict> {
        let (copy, since) = match self.fs.copy_at_rest(file, epoch).await {
            Ok(Some(found)) => found,
            Ok(None) => return Ok(Verdict::default()),
            Err(error) if error.is_damage() => return Ok(self.blamed(&error)),
            Err(error) => return Err(error),
        };
        let read = self.checker().copy(&copy, since, from, blocks).await;
        if !read.as_ref().is_ok_and(|data| data.findings.is_empty())
            && self.fs.copy_at_rest(file, epoch).await?.is_none()
        {
            return Ok(Verdict::default());
        }
        let data = read.map_err(failure)?;
        self.blocks_read.update(|count| count + data.blocks_read);
        self.blocks_unverified.update(|count| count + data.blocks_unsummed);
        let mut verdict =
            Verdict { next: data.next.map(|next| Step::PastData(file, epoch, next)), ..Verdict::default() };
        self.report(&mut verdict, &data.findings);
        Ok(verdict)
    }
}
