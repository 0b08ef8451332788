//! The sums of blocks that are written back.
//!
//! An overwrite may be torn, so it first *lifts* its blocks' sums out of the tree, leaves mixes in their place, and waits
//! for that commit. The commit that ends the write-back has the new sums.

use std::collections::BTreeMap;
use std::ops::Range;

use allmend_env::{Bug, failpoint, planted, reached};
use allmend_format::Feature;
use allmend_format::item::Mapping;
use allmend_format::mixes::Mixes;
use allmend_format::sums::Sums;
use bytes::Bytes;
use futures::future::try_join_all;

use crate::data::{BLOCK, blocks_of};
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Shared};
use crate::space::Reservation;
use crate::{Error, Fs, Result};

/// Those of `mappings` whose stored bytes change if `data` is written from block `index` on, each with its new bytes. See
/// [`Buffer::overwrites_to`](crate::inode::Buffer::overwrites_to).
pub(in crate::data) fn overwritten(
    mappings: &[Mapping],
    (index, data): (u64, &Bytes),
    overwrites_to: u64,
) -> Vec<(Mapping, Bytes)> {
    let end = blocks_of(0..overwrites_to).end.min(index + data.len() as u64 / BLOCK);
    let offset = |block| ((block - index) * BLOCK) as usize;
    let changed = mappings.iter().filter(|it| it.written).filter_map(|it| it.clip(index, end));
    changed.map(|it| (it, data.slice(offset(it.index)..offset(it.end())))).collect()
}

impl Fs {
    /// The sums that `blocks` must have.
    pub(in crate::data) async fn expected_sums(&self, locked: &Shared, blocks: Range<u64>) -> Result<Sums> {
        if blocks.is_empty() {
            return Ok(Sums::unknown(blocks));
        }
        Tree::of(self, locked).sums_or_mixes(blocks).await
    }

    /// Puts mixes in place of the sums of the `overwritten` blocks. The file's next data waits until that is durable.
    pub(in crate::data) async fn lift_sums(
        &self,
        locked: &Exclusive,
        overwritten: &[(Mapping, Bytes)],
    ) -> Result<()> {
        if overwritten.is_empty() {
            return Ok(());
        }
        let mixes = overwritten.iter().map(|(mapping, data)| self.mixes_for(locked, *mapping, data));
        let (mixes, space) = (try_join_all(mixes).await?, Reservation::empty(&self.pool));
        let (mut edit, mut is_needed) = (Edit::new(self, locked, &space).owed(), false);
        for ((mapping, _), mixes) in overwritten.iter().zip(&mixes) {
            let blocks = mapping.index..mapping.end();
            let stored = edit.tree.sums_or_mixes(blocks.clone()).await?;
            if !blocks.clone().any(|block| stored.covers(block)) {
                continue;
            }
            is_needed = true;
            for key in Mixes::keys(&blocks) {
                edit = self.ready_for_step(edit, locked).await?;
                edit.set_mixes(key, &blocks, mixes).await?;
            }
            for key in Sums::keys(&blocks) {
                edit = self.ready_for_step(edit, locked).await?;
                if let Some(mut stored) = edit.tree.sums_under(key).await? {
                    stored.forget(blocks.clone());
                    edit.rewrite(key, key, &stored.encode()).await?;
                }
            }
        }
        if is_needed {
            reached("checksums were lifted for an overwrite");
            self.commit([edit]).await?;
            failpoint("fs.sums.lifted").await;
        }
        // A sum that was unknown already may not be so durably.
        if self.cluster.features().is_announced(Feature::Checksums) && !planted(Bug::OverwriteBeforeLift) {
            locked.shortened.set(Some(locked.last_change.get()));
        }
        Ok(())
    }

    /// Has `edit` do the same for the block in which `edge`, which is written, is going to be zeroed.
    pub(in crate::data) async fn lift_sum_of_edge(
        &self,
        edit: &mut Edit<'_>,
        locked: &Exclusive,
        edge: Range<u64>,
    ) -> Result<()> {
        let (blocks, start) = (blocks_of(edge.clone()), edge.start / BLOCK * BLOCK);
        let mut zeroed = self.read_stored(locked, start..start + BLOCK).await?.to_vec();
        zeroed[(edge.start - start) as usize..(edge.end - start) as usize].fill(0);
        edit.forget_sum(blocks.start).await?;
        for mapping in Tree::of(self, locked).mappings(blocks.clone()).await? {
            let mixes = self.mixes_for(locked, mapping, &zeroed).await?;
            edit.set_mixes(*Mixes::keys(&blocks).start(), &blocks, &mixes).await?;
        }
        Ok(())
    }

    /// Commits `edit`, which ends a write-back, with the `sums` of what that has written. Only blocks before
    /// `old_end` can have been overwritten.
    pub(in crate::data) async fn commit_with_sums<'a>(
        &'a self,
        mut edit: Edit<'a>,
        locked: &'a Exclusive,
        sums: &[Sums],
        old_end: u64,
    ) -> Result<allmend_journal::Lsn> {
        let mut items = BTreeMap::new();
        for sums in sums {
            for key in Sums::keys(&sums.blocks()) {
                items.entry(key).or_insert_with(|| Sums::unknown(Sums::blocks_under(key))).set(sums);
            }
        }
        for item in items.values().filter(|item| item.knows_any(item.blocks())) {
            edit = self.ready_for_step(edit, locked).await?;
            if !edit.add_sums(item).await? {
                Box::pin(self.expect_landed(&edit.tree, locked, item)).await?;
            }
        }
        for blocks in sums.iter().map(Sums::blocks).filter(|blocks| blocks.start < old_end) {
            while !edit.drop_mixes(&blocks).await? {
                edit = self.ready_for_step(edit, locked).await?;
            }
        }
        self.commit([edit]).await
    }

    /// Reads back blocks whose `sums` have found no room. If the disk has lost their write, nothing would show it later,
    /// and they may hold another user's bytes.
    async fn expect_landed(&self, tree: &Tree<'_>, locked: &Exclusive, sums: &Sums) -> Result<()> {
        let blocks = Vec::from_iter(sums.blocks().filter(|block| sums.covers(*block)));
        for run in blocks.chunk_by(|left, right| left + 1 == *right) {
            for mapping in tree.mappings(run[0]..run[0] + run.len() as u64).await? {
                // What cannot be read misleads nobody.
                if let Err(error @ Error::BadSum { .. }) =
                    self.read_sound_blocks(locked, mapping, sums, u64::MAX).await
                {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Gives `edit` back if it has room for another step. Otherwise this commits it, and begins the next.
    async fn ready_for_step<'a>(&'a self, edit: Edit<'a>, locked: &'a Exclusive) -> Result<Edit<'a>> {
        if !edit.is_full() {
            return Ok(edit);
        }
        let space = edit.space;
        Box::pin(self.commit([edit])).await?;
        Ok(Edit::new(self, locked, space).owed())
    }
}
