//! Which blocks of a file lie where on the disk.

use std::ops::{ControlFlow, Range};

use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::{CONTENT, Mapping, RECEIPTS, XATTR_PLACE_KEYS, XATTRS};
use allmend_format::snapshot::Epoch;
use allmend_format::{BlockAddr, Damage, Extent};

use super::BLOCK;
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::inode::txn::{Edit, Fate};
use crate::{Error, Result};

impl Tree<'_> {
    /// Shows `visit` the whole of each mapping that ends past block `from`, in order, until it breaks.
    pub async fn scan_mappings<T>(
        &self,
        from: u64,
        mut visit: impl FnMut(Mapping) -> ControlFlow<T>,
    ) -> Result<Option<T>> {
        if self.root.inode().has(Flag::Inline) {
            return Ok(None);
        }
        let mut end = 0;
        let decode = |key, value: &[u8]| {
            let mapping = Mapping::decode(key, value, &self.cache.superblock)?;
            if mapping.index < std::mem::replace(&mut end, mapping.end()) {
                return Err(Damage::Malformed("its mappings overlap"));
            }
            Ok(visit(mapping))
        };
        self.scan(from..=*CONTENT.end(), decode).await
    }

    /// The mappings that lie within `blocks`, clipped to that range.
    pub async fn mappings(&self, blocks: Range<u64>) -> Result<Vec<Mapping>> {
        let mut found = Vec::new();
        let collect = |mapping: Mapping| {
            found.extend(mapping.clip(blocks.start, blocks.end));
            if mapping.end() < blocks.end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        self.scan_mappings(blocks.start, collect).await?;
        Ok(found)
    }

    /// Where on the disk block `index` would have to lie in order to follow the block before it.
    pub async fn goal_for(&self, index: u64) -> Result<Option<BlockAddr>> {
        let Some(before) = index.checked_sub(1) else { return Ok(None) };
        Ok(self.mappings(before..index).await?.pop().map(|before| before.extent.end()))
    }

    /// The whole of the first mapping that ends past block `from`.
    pub async fn next_mapping(&self, from: u64) -> Result<Option<Mapping>> {
        self.scan_mappings(from, ControlFlow::Break).await
    }
}

impl<'a> Edit<'a> {
    /// Maps blocks that are a hole, joining them to the mapping before if they continue it.
    pub async fn map(&mut self, mut mapping: Mapping) -> Result<()> {
        mapping.born = if mapping.written { self.tree.cache.epoch() } else { Epoch::default() };
        if let Some(before) = self.tree.next_mapping(mapping.index.saturating_sub(1)).await?
            && (before.end(), before.extent.end(), before.written, before.born)
                == (mapping.index, mapping.extent.start, mapping.written, mapping.born)
        {
            self.remove(before.key()).await?;
            mapping =
                Mapping { extent: Extent::between(before.extent.start, mapping.extent.end()), ..before };
        }
        self.insert(mapping.key(), &mapping.encode()).await
    }

    /// Makes a hole of the first mapped stretch within `blocks`, and returns it. The caller frees it
    /// or maps it again. This needs space only to cut the middle out of a mapping.
    pub async fn unmap_next(&mut self, blocks: Range<u64>) -> Result<Option<Mapping>> {
        let Some(whole) = self.tree.next_mapping(blocks.start).await? else { return Ok(None) };
        let Some(cut) = whole.clip(blocks.start, blocks.end) else { return Ok(None) };
        match (whole.clip(0, cut.index), whole.clip(cut.end(), u64::MAX)) {
            (None, None) => self.remove(whole.key()).await?,
            (Some(rest), None) | (None, Some(rest)) => {
                self.rewrite(whole.key(), rest.key(), &rest.encode()).await?
            }
            (Some(before), Some(after)) => {
                self.rewrite(whole.key(), after.key(), &after.encode()).await?;
                self.insert(before.key(), &before.encode()).await?;
            }
        }
        Ok(Some(cut))
    }

    /// Frees what is mapped of `blocks`, and drops their sums, as far as one transaction goes. True if that was all.
    pub async fn free_blocks(&mut self, blocks: Range<u64>) -> Result<bool> {
        while !self.is_full() {
            match self.unmap_next(blocks.clone()).await? {
                Some(cut) => self.free(cut),
                None => return Box::pin(self.drop_sums(blocks)).await,
            }
        }
        Ok(false)
    }

    /// Frees blocks past the size. If some are left over, the file is marked and listed as trimming.
    pub async fn trim(&mut self) -> Result<()> {
        let (size, was_trimming) = (self.fields().size.get(), self.fields().has(Flag::Trimming));
        let done = self.free_blocks(size.div_ceil(BLOCK)..u64::MAX).await?;
        if done == was_trimming {
            self.set_trimming(!done);
        }
        if done && size == 0 {
            self.fields().set(Flag::Inline, true);
            self.fields().set(Flag::Sparse, false);
        }
        Ok(())
    }

    /// Finishes the truncate or undoes the extension that has left the file trimming, as far as one transaction goes.
    /// The edit must have done nothing else.
    pub async fn finish_trimming(&mut self, locked: &'a Exclusive) -> Result<()> {
        if !self.fields().has(Flag::KeepsSpace) {
            return self.trim().await;
        }
        // Nothing tells which of the written blocks had been set aside, so all of them stay.
        let past_size = self.fields().size.get().div_ceil(BLOCK)..u64::MAX;
        self.is_owed = true;
        match self.unwrite_blocks(past_size.clone()).await {
            Ok(true) => self.set_trimming(false),
            Ok(false) => {}
            // The first mapping begins within the size, as only a node of `4eb8f01` or before can have left it, and there is
            // no room to cut it. To shorten it takes none.
            Err(Error::NoSpace) => {
                *self = Self::new(self.tree.cache, locked, self.space);
                if let Some(cut) = self.unmap_next(past_size).await? {
                    self.free(cut);
                }
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Marks the file as having written blocks past its size, or as no longer having any.
    pub fn set_trimming(&mut self, trimming: bool) {
        self.fields().set(Flag::Trimming, trimming);
        self.fields().set(Flag::KeepsSpace, false);
        match trimming {
            true => self.fate = Fate::Listed,
            false => self.unlist_if_done(),
        }
    }

    /// Frees what a deleted file owns, as far as one transaction goes. True if that was all.
    pub async fn empty(&mut self) -> Result<bool> {
        if self.fields().kind() == FileKind::Regular && !self.fields().has(Flag::Inline) {
            self.fields().size = 0.into();
            self.fields().set(Flag::Trimming, true);
            self.fields().set(Flag::KeepsSpace, false);
            if !self.free_blocks(0..u64::MAX).await? {
                return Ok(false);
            }
            self.fields().set(Flag::Trimming, false);
        }
        // An attribute goes from its end, and inline bytes go last and together, so that every step leaves a sound file.
        while self.tree.root.node().level() > 0 {
            if self.is_full() {
                return Ok(false);
            }
            if let Some(first) = self.tree.first(XATTRS).await? {
                let mut last = first;
                let note = |key, _: &[u8]| {
                    last = key;
                    Ok(ControlFlow::<()>::Continue(()))
                };
                self.tree.scan(first..=first | (XATTR_PLACE_KEYS - 1), note).await?;
                self.remove(last).await?;
            } else if let Some(key) = self.tree.first(RECEIPTS).await? {
                self.remove(key).await?;
            } else {
                self.remove_all(CONTENT).await?;
            }
        }
        Ok(true)
    }
}
