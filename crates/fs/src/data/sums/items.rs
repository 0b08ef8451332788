//! The sums in a file's tree. To change or drop one needs no space, and one for which there is no room stays unknown.

use std::ops::{ControlFlow, Range};

use allmend_env::reached;
use allmend_format::item::Mapping;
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

    pub(super) async fn sums_under(&self, key: u64) -> Result<Option<Sums>> {
        self.scan(key..=key, |key, value| Sums::decode(key, value).map(ControlFlow::Break)).await
    }
}

impl Edit<'_> {
    /// Stores those of `sums` that are known. They belong under one key, so that is one change to the tree.
    pub(in crate::data) async fn add_sums(&mut self, sums: &Sums) -> Result<()> {
        self.change_sums(Sums::key(sums.blocks().start), |all| all.learn(sums)).await
    }

    async fn change_sums(&mut self, key: u64, change: impl FnOnce(&mut Sums)) -> Result<()> {
        let old = self.tree.sums_under(key).await?;
        let mut all = Sums::unknown(Sums::blocks_under(key));
        old.iter().for_each(|old| all.set(old));
        change(&mut all);
        let has_places = |new: &Sums| {
            old.as_ref().is_some_and(|old| {
                old.blocks().start <= new.blocks().start && new.blocks().end <= old.blocks().end
            })
        };
        if let Some(value) = all.trimmed().filter(|new| !has_places(new)).map(|new| new.encode()) {
            let growth = item_bytes(value.len())
                .saturating_sub(old.as_ref().map_or(0, |it| item_bytes(it.encode().len())));
            // An edit that can be refused must not be refused for these.
            let may_split = self.is_owed
                && self.tree.cache.expect_room_on_disk().is_ok()
                && self.space.try_ensure(split_blocks(&self.tree));
            if may_split || growth + MAPPINGS_ROOM_BYTES <= self.tree.free_bytes_at(key).await? {
                return self.insert(key, &value).await;
            }
            reached("there was no room for some checksums");
        }
        match old.map(|old| (all.over(old.blocks()), old)) {
            Some((new, old)) if new != old => self.rewrite(key, key, &new.encode()).await,
            _ => Ok(()),
        }
    }

    /// Makes the sum of `block` unknown.
    pub(in crate::data) async fn forget_sum(&mut self, block: u64) -> Result<()> {
        self.change_sums(Sums::key(block), |all| all.forget(block..block + 1)).await
    }

    /// Takes out the sums of `blocks`, as far as one transaction goes. True if that was all.
    pub(in crate::data) async fn drop_sums(&mut self, blocks: Range<u64>) -> Result<bool> {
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
        if size.is_multiple_of(BLOCK) || !edit.tree.sums(block..block + 1).await?.knows_all() {
            return Ok(());
        }
        match self.read_cached_or_stored(locked, block * BLOCK..size).await {
            Ok(left) => edit.add_sums(&Sums::of(block, &joined(left), size)).await,
            // Nothing says that the damage lies in what is cut off, so the block must go on failing.
            Err(Error::BadSum { .. }) => Ok(()),
            Err(Error::Disk(allmend_device::Error::Medium(_))) => edit.forget_sum(block).await,
            Err(error) => Err(error),
        }
    }
}
