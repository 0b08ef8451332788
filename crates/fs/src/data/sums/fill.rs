//! Giving sums to written blocks that have none, for a scrub. It takes on trust what the disk has.

use std::ops::Range;

use allmend_env::{failpoint, reached};
use allmend_format::item::Mapping;
use allmend_format::sums::Sums;
use allmend_format::{Feature, FileId};
use futures::future::try_join_all;

use crate::data::blocks::read_until_agreed;
use crate::data::{BLOCK, blocks_of};
use crate::inode::txn::Edit;
use crate::space::{Reservation, has_unfinished_work};
use crate::{Fs, Result};

impl Fs {
    /// Fills in the unknown sums among `blocks` of `file`, and of those that share their items. Returns how many blocks
    /// that has read. It stops at a file that is being written or cut. The file is locked for one item at a time.
    pub async fn fill_in_sums(&self, file: FileId, blocks: Range<u64>) -> Result<u64> {
        let mut blocks_read = 0;
        if self.cluster.has_feature(Feature::Checksums) && !blocks.is_empty() {
            let was_in_use = self.is_loaded(file);
            for key in Sums::keys(&blocks) {
                let Some(count) = self.fill_in_item(file, key).await? else { break };
                blocks_read += count;
            }
            if !was_in_use {
                self.end_visit(file);
            }
        }
        Ok(blocks_read)
    }

    async fn fill_in_item(&self, file: FileId, key: u64) -> Result<Option<u64>> {
        let locked = self.exclusive(file).await?;
        locked.expect_regular()?;
        let fields = locked.fields();
        if !locked.is_settled()
            || fields.links == 0
            || has_unfinished_work(&fields)
            || self.quotas.file.get() == Some(file)
        {
            return Ok(None);
        }
        let (space, size, under) =
            (Reservation::empty(&self.pool), fields.size.get(), Sums::blocks_under(key));
        let mut edit = Edit::new(self, &locked, &space).owed();
        let stored = edit.tree.sums(under.clone()).await?;
        let mut mappings = edit.tree.mappings(under.start..under.end.min(blocks_of(0..size).end)).await?;
        mappings.retain(|mapping| mapping.written && !stored.over(mapping.index..mapping.end()).knows_all());
        if mappings.is_empty() {
            return Ok(Some(0));
        }
        let sum = async |mapping: &Mapping| {
            let mut data =
                read_until_agreed(*mapping, async || self.read_extent(mapping.extent).await).await?;
            let last = data.split_off(data.len() - BLOCK as usize);
            Result::<_>::Ok([
                self.start_summing(mapping.index, &data).await,
                Sums::of(mapping.key(), &last, size),
            ])
        };
        // A write that has failed may have left bytes that can be read, and that the disk could still lose.
        let session = self.disk.raw().session();
        let found = try_join_all(mappings.iter().map(sum)).await?;
        self.disk.raw().flush().await?;
        if self.disk.raw().session() != session {
            return Ok(None);
        }
        let mut all = Sums::unknown(under);
        found.iter().flatten().chain([&stored]).for_each(|sums| all.learn(sums));
        edit.add_sums(&all).await?;
        reached("a scrub filled in checksums");
        failpoint("fs.sums.before_filling").await;
        // As in `settle_sums_durably`.
        self.journal.durable(self.commit([edit]).await?).await?;
        Ok(Some(mappings.iter().map(|mapping| 2 * mapping.extent.blocks).sum()))
    }
}
