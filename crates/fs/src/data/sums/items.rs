//! The sums in a file's tree. To change or drop one needs no space, and one for which there is no room stays unknown.

use std::ops::{ControlFlow, Range};

use allmend_device::Error::{Medium, NoSpace};
use allmend_env::reached;
use allmend_format::item::Mapping;
use allmend_format::mixes::Mixes;
use allmend_format::node::item_bytes;
use allmend_format::sums::Sums;

use crate::data::write::split_blocks;
use crate::data::{BLOCK, joined};
use crate::inode::Exclusive;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::{Error, Fs, Result};

/// What sums leave free in a leaf that has mappings, so that a full volume can still cut those.
pub(in crate::data) const MAPPINGS_ROOM_BYTES: usize = 16 * item_bytes(Mapping::BYTES);

impl Tree<'_> {
    /// What it has for `blocks`, of which there must be some.
    pub(super) async fn sums(&self, blocks: Range<u64>) -> Result<Sums> {
        let (keys, mut sums) = (Sums::keys(&blocks), Sums::unknown(blocks));
        for key in [*keys.start(), *keys.end()] {
            self.read_ahead_on_miss(key).await?;
        }
        let collect = |key, value: &[u8]| {
            sums.set(&Sums::decode(key, value)?);
            Ok(ControlFlow::<()>::Continue(()))
        };
        self.scan(keys, collect).await?;
        Ok(sums)
    }

    /// The same, with the mixes that stand in for unknown sums.
    pub(super) async fn sums_or_mixes(&self, blocks: Range<u64>) -> Result<Sums> {
        let mut sums = self.sums(blocks.clone()).await?;
        if !sums.knows_all() {
            sums.set_mixes(blocks.clone(), &Box::pin(self.mixes(blocks)).await?);
        }
        Ok(sums)
    }

    pub(super) async fn sums_under(&self, key: u64) -> Result<Option<Sums>> {
        self.scan(key..=key, |key, value| Sums::decode(key, value).map(ControlFlow::Break)).await
    }
}

impl Edit<'_> {
    /// Stores those of `sums` that are known. They belong under one key, so that is one change to the tree. False if
    /// there was no room for some.
    pub(in crate::data) async fn add_sums(&mut self, sums: &Sums) -> Result<bool> {
        self.change_sums(Sums::key(sums.blocks().start), |all| all.learn(sums)).await
    }

    async fn change_sums(&mut self, key: u64, change: impl FnOnce(&mut Sums)) -> Result<bool> {
        let old = self.tree.sums_under(key).await?;
        let mut all = Sums::unknown(Sums::blocks_under(key));
        old.iter().for_each(|old| all.set(old));
        change(&mut all);
        let has_places = |new: &Sums| {
            old.as_ref().is_some_and(|old| {
                old.blocks().start <= new.blocks().start && new.blocks().end <= old.blocks().end
            })
        };
        let longer = all.trimmed().filter(|new| !has_places(new));
        if let Some(new) = &longer
            && self.insert_if_room(key, &new.encode(), old.as_ref().map_or(0, |it| it.encode().len())).await?
        {
            return Ok(true);
        }
        if let Some((new, old)) = old.map(|old| (all.over(old.blocks()), old))
            && new != old
        {
            self.rewrite(key, key, &new.encode()).await?;
        }
        Ok(longer.is_none())
    }

    /// Gives `key` a `value` in place of one of `old_bytes`, or of none, if space is left over for that.
    pub(super) async fn insert_if_room(&mut self, key: u64, value: &[u8], old_bytes: usize) -> Result<bool> {
        let growth =
            if old_bytes == 0 { item_bytes(value.len()) } else { value.len().saturating_sub(old_bytes) };
        // An edit that can be refused must not be refused for these.
        let may_split = self.is_owed
            && self.tree.cache.expect_room_on_disk().is_ok()
            && self.space.try_ensure(split_blocks(&self.tree));
        if may_split || growth + MAPPINGS_ROOM_BYTES <= self.tree.free_bytes_at(key).await? {
            return self.insert(key, value).await.map(|()| true);
        }
        reached("there was no room for some checksums");
        Ok(false)
    }

    /// Leaves `block` without a sum or a mix.
    pub(in crate::data) async fn forget_sum(&mut self, block: u64) -> Result<()> {
        let blocks = block..block + 1;
        Box::pin(self.set_mixes(*Mixes::keys(&blocks).start(), &blocks, &Mixes::default())).await?;
        self.change_sums(Sums::key(block), |all| all.forget(blocks)).await.map(drop)
    }

    /// Takes out the sums of `blocks`, as far as one transaction goes. True if that was all.
    pub(in crate::data) async fn drop_sums(&mut self, blocks: Range<u64>) -> Result<bool> {
        // These go first, since one that is left over beside a sum would come to count.
        if !self.drop_mixes(&blocks).await? {
            return Ok(false);
        }
        let (mut from, last) = Sums::keys(&blocks).into_inner();
        while !self.is_full() {
            self.tree.read_ahead_on_miss(from).await?;
            let Some(key) = self.tree.first(from..=last).await? else { return Ok(true) };
            let old = self.tree.sums_under(key).await?;
            let rest = old.clone().and_then(|mut sums| {
                sums.forget(blocks.clone());
                sums.trimmed()
            });
            match &rest {
                None => self.remove(key).await?,
                Some(sums) if rest != old => self.rewrite(key, key, &sums.encode()).await?,
                Some(_) => {}
            }
            from = key + 1;
        }
        Ok(false)
    }
}

impl Fs {
    /// Has the sum of the block that a truncate to `size` cuts cover only what is left of it.
    pub(in crate::data) async fn cut_sum(
        &self,
        edit: &mut Edit<'_>,
        locked: &Exclusive,
        size: u64,
    ) -> Result<()> {
        let block = size / BLOCK;
        if size.is_multiple_of(BLOCK) {
            return Ok(());
        }
        let sums = edit.tree.sums_or_mixes(block..block + 1).await?;
        let read = self.read_cached_or_stored(locked, block * BLOCK..size);
        let left = match (sums.knows_all(), sums.covers(block)) {
            (true, _) => read.await.map(|left| Some(joined(left))),
            (false, true) => self.read_for_good(self.read_stored(locked, block * BLOCK..size)).await,
            (false, false) => return Ok(()),
        };
        match left {
            Ok(Some(left)) => {
                edit.forget_sum(block).await?;
                edit.add_sums(&self.summer()(block, &left, size)).await.map(drop)
            }
            // Nothing says that the damage lies in what is cut off, so the block must go on failing.
            Err(Error::BadSum { .. }) => Ok(()),
            Ok(None) | Err(Error::Disk(Medium(_) | NoSpace)) => edit.forget_sum(block).await,
            Err(error) => Err(error),
        }
    }
}
