//! The [`Mixes`] in a file's tree. A mix counts only while its block has no sum, so whoever takes a sum away, or changes a
//! block that has none, replaces the mix or drops it. To drop one needs no space.

use std::ops::{ControlFlow, Range};

use allmend_format::Feature;
use allmend_format::item::Mapping;
use allmend_format::mixes::Mixes;

use crate::data::{BLOCK, joined};
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::{Fs, Result};

impl Tree<'_> {
    /// What it has for `blocks`, of which there must be some.
    pub(super) async fn mixes(&self, blocks: Range<u64>) -> Result<Mixes> {
        let mut mixes = Mixes::default();
        let collect = |key, value: &[u8]| {
            mixes.set(overlap(&blocks, Mixes::blocks_under(key)), &Mixes::decode(key, value)?);
            Ok(ControlFlow::<()>::Continue(()))
        };
        self.scan(Mixes::keys(&blocks), collect).await?;
        Ok(mixes)
    }
}

impl Edit<'_> {
    /// Gives `blocks` what `mixes` has for them, as far as they belong under `key`. Without room they get none.
    pub(super) async fn set_mixes(&mut self, key: u64, blocks: &Range<u64>, mixes: &Mixes) -> Result<()> {
        let (old, blocks) =
            (self.tree.mixes(Mixes::blocks_under(key)).await?, overlap(blocks, Mixes::blocks_under(key)));
        let mut new = old.clone();
        new.set(blocks.clone(), mixes);
        let (value, old_bytes) = (new.encode(), old.encode().len());
        if value.len() > old_bytes {
            if self.insert_if_room(key, &value, old_bytes).await? {
                return Ok(());
            }
            new.set(blocks, &Mixes::default());
        }
        match new {
            _ if new == old => Ok(()),
            _ if new.is_empty() => self.remove(key).await,
            _ => self.rewrite(key, key, &new.encode()).await,
        }
    }

    /// Takes out the mixes of `blocks`, as far as one transaction goes. True if that was all.
    pub(super) async fn drop_mixes(&mut self, blocks: &Range<u64>) -> Result<bool> {
        let (mut from, last) = Mixes::keys(blocks).into_inner();
        while let Some(key) = self.tree.first(from..=last).await? {
            if self.is_full() {
                return Ok(false);
            }
            Box::pin(self.set_mixes(key, blocks, &Mixes::default())).await?;
            from = key + 1;
        }
        Ok(true)
    }
}

impl Fs {
    /// The mixes for overwriting the blocks of `mapping` with `data`. A block gets none if nothing vouches for it now, or if
    /// the disk cannot tell what it holds.
    pub(super) async fn mixes_for(&self, locked: &Exclusive, mapping: Mapping, data: &[u8]) -> Result<Mixes> {
        if !self.cluster.has_feature(Feature::StrongSums) {
            return Ok(Mixes::default());
        }
        let (sums, size) =
            (self.expected_sums(locked, mapping.index..mapping.end()).await?, locked.fields().size.get());
        let bytes = mapping.index * BLOCK..mapping.end() * BLOCK;
        let cached = locked.contents.borrow().as_ref().and_then(|it| it.lock().read(bytes)).map(joined);
        if let Some(old) =
            cached.filter(|old| sums.knows_all() && sums.mismatches(old, size).next().is_none())
        {
            return Ok(Mixes::of(mapping.index, &old, data, size));
        }
        let mixes = self.store.mixes_with(mapping, &sums, size, data);
        let mixes = match sums.knows_all() {
            true => mixes.await,
            false => self.read_for_good(mixes).await.map(Option::unwrap_or_default),
        };
        // The write may mend a failure, or else meets the same.
        Ok(mixes.unwrap_or_default())
    }
}

fn overlap(left: &Range<u64>, right: Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}
