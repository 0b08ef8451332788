//! Writing, on a full volume, into blocks that `fallocate` set aside.
//!
//! Those are mapped as unwritten. To write a part of such a mapping cuts it in pieces, which the tree may
//! have no room for, and a buffered write reserves for that. When the reservation is refused, the write goes
//! straight to the disk instead. If the tree then really has no room, the mapping is filled with zeros and
//! counts as written, so that it need not be cut. One that reaches past the size cannot count as written. Room for its
//! pieces is made by joining those that earlier writes have left.
//!
//! That takes some room to begin with. So a leaf that has such a mapping keeps [`SPARE_BYTES`], which only a write-back
//! that finds no block for another leaf may use.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use allmend_format::Extent;
use allmend_format::inode::{FileKind, Flag};
use allmend_format::item::{CONTENT, Mapping, SUMS};
use allmend_format::node::{Node, item_bytes};
use bytes::Bytes;

use super::sums::MAPPINGS_ROOM_BYTES;
use super::write::split_blocks;
use super::write_back::Order;
use super::{BLOCK, blocks_of};
use crate::blocks::Writable;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, now};
use crate::space::Reservation;
use crate::{Error, Fs, Result, interrupt};

/// How many blocks of zeros are written at a time.
const ZEROS_BLOCKS: u64 = 1024;

/// More mappings than a leaf holds. To join any that lie further off would make no room.
const NEIGHBOURS_MAX: usize = 256;

const MAPPING_BYTES: usize = item_bytes(Mapping::BYTES);

/// Two mappings for cutting one in three. One for the last cut, which cannot be undone while its second piece reaches
/// past the size. And one for an earlier cut that a hole has made last.
const SPARE_BYTES: usize = 4 * MAPPING_BYTES;

impl Edit<'_> {
    /// How much `leaf` must have left when it has taken an item.
    pub fn spare_bytes(&self, leaf: Node<'_>, key: u64, value: &[u8]) -> usize {
        if SUMS.contains(&key) {
            let has_mappings = leaf.items(0).next().is_some_and(|(first, _)| CONTENT.contains(&first));
            return if has_mappings { MAPPINGS_ROOM_BYTES } else { 0 };
        }
        let (fields, superblock) = (self.tree.root.inode(), &self.tree.cache.superblock);
        let past_size = blocks_of(0..fields.size.get()).end..=*CONTENT.end();
        let is_set_aside = |(key, value): (u64, &[u8])| {
            past_size.contains(&key) && Mapping::decode(key, value, superblock).is_ok_and(|it| !it.written)
        };
        let is_at_stake = leaf.free_bytes() < item_bytes(value.len()) + SPARE_BYTES
            && fields.kind() == FileKind::Regular
            && !fields.has(Flag::Inline)
            && leaf.items(0).chain([(key, value)]).any(is_set_aside);
        let may_use_it = || self.is_owed && self.space.ensure(split_blocks(&self.tree)).is_err();
        if is_at_stake && !may_use_it() { SPARE_BYTES } else { 0 }
    }
}

impl Fs {
    /// Gets back the spare room that writes on a full volume have used, before a hole keeps their pieces from being
    /// joined. `NoSpace` if holes have done so already, and there is still no block for another leaf.
    pub(super) async fn regain_spare(&self, locked: &Exclusive, space: &Reservation) -> Result<()> {
        let (end, tree) = (blocks_of(0..locked.size()).end, || Tree::of(self, locked));
        while let Some(next) = tree().next_mapping(end).await?
            && tree().free_bytes_at(next.key()).await? < SPARE_BYTES - MAPPING_BYTES
        {
            let mut edit = Edit::new(self, locked, space);
            match edit.insert(next.key(), &next.encode()).await {
                Ok(()) => return self.commit([edit]).await.map(drop),
                Err(Error::NoSpace) if self.join_last_pieces(locked, end, space).await? => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Writes `data` with no reservation. `NoSpace` unless the file has blocks of its own for all of it.
    pub(super) async fn write_set_aside(&self, locked: &Exclusive, offset: u64, data: &Bytes) -> Result<()> {
        let blocks = blocks_of(offset..offset + data.len() as u64);
        let mapped = Tree::of(self, locked).mappings(blocks.clone()).await?;
        let is_own = |mapping: &&Mapping| !self.pledge().freezes(**mapping);
        if mapped.iter().filter(is_own).map(|mapping| mapping.extent.blocks).sum::<u64>()
            < blocks.end - blocks.start
        {
            return Err(Error::NoSpace);
        }
        allmend_env::reached("a full volume took a write into space set aside");
        self.write_back(locked).await?;
        // The write may fail after it has overwritten something, and then no node may keep its old pages.
        let space = Reservation::empty(&self.pool);
        let mut edit = Edit::new(self, locked, &space);
        edit.touch(now());
        self.commit([edit]).await?;
        match self.write_through(locked, offset, data).await {
            Err(Error::NoSpace) => self.fill_with_zeros(locked, blocks.clone(), &space).await?,
            written => return written,
        }
        loop {
            match self.write_through(locked, offset, data).await {
                Err(Error::NoSpace) if self.join_last_pieces(locked, blocks.start, &space).await? => {}
                written => return written,
            }
        }
    }

    /// The last mappings that begin before block `index` and lie within the size.
    async fn mappings_before(&self, locked: &Exclusive, index: u64) -> Result<VecDeque<Mapping>> {
        let (end, mut found) = (blocks_of(0..locked.fields().size.get()).end, VecDeque::new());
        let collect = |mapping: Mapping| {
            if mapping.index >= index || mapping.end() > end {
                return ControlFlow::Break(());
            }
            if found.len() == NEIGHBOURS_MAX {
                found.pop_front();
            }
            found.push_back(mapping);
            ControlFlow::Continue(())
        };
        Tree::of(self, locked).scan_mappings(0, collect).await?;
        Ok(found)
    }

    /// Makes one of the last two mappings before block `index` that adjoin on the disk. False if no two do.
    async fn join_last_pieces(&self, locked: &Exclusive, index: u64, space: &Reservation) -> Result<bool> {
        let mut mappings = self.mappings_before(locked, index).await?;
        while let (Some(second), Some(&first)) = (mappings.pop_back(), mappings.back()) {
            let extent = Extent { blocks: first.extent.blocks + second.extent.blocks, ..first.extent };
            if (first.end(), first.extent.end()) != (second.index, second.extent.start) {
                continue;
            }
            allmend_env::reached("pieces of space set aside were joined");
            for unwritten in [first, second].into_iter().filter(|mapping| !mapping.written) {
                self.write_zeros(locked, unwritten).await?;
            }
            let born = [first, second]
                .iter()
                .filter(|it| it.written)
                .fold(self.epoch(), |born, it| born.min(it.born));
            let (mut edit, joined) =
                (Edit::new(self, locked, space), Mapping { extent, written: true, born, ..first });
            edit.rewrite(second.key(), joined.key(), &joined.encode()).await?;
            edit.remove(first.key()).await?;
            return self.commit([edit]).await.map(|_| true);
        }
        Ok(false)
    }

    async fn write_zeros(&self, locked: &Exclusive, mapping: Mapping) -> Result<()> {
        let extent = mapping.extent;
        let zeros = Bytes::from(vec![0; (ZEROS_BLOCKS.min(extent.blocks) * BLOCK) as usize]);
        for done in (0..extent.blocks).step_by(ZEROS_BLOCKS as usize) {
            interrupt::check()?;
            let part = Extent { start: extent.start + done, blocks: ZEROS_BLOCKS.min(extent.blocks - done) };
            let place =
                Writable::in_place(locked, Mapping::new(mapping.index + done, part, false), &self.pledge());
            let piece = (place, zeros.slice(..(part.blocks * BLOCK) as usize));
            if let Err(error) = self.store.write(locked, &[piece], None).await {
                self.withdraw_if_refused(&error, extent).await;
                return Err(error);
            }
        }
        Ok(())
    }

    async fn write_through(&self, locked: &Exclusive, offset: u64, data: &Bytes) -> Result<()> {
        let merged = self.blocks_to_merge(locked, offset..offset + data.len() as u64).await?;
        self.put_in_buffer(locked, offset, data, merged).await?;
        let buffer = self.take_buffer(locked).expect("it has just been filled");
        self.write_out(locked, *buffer, Order::NewFirst).await
    }

    /// Makes written ones of the unwritten mappings that touch `blocks`, but for any that reaches past the size.
    async fn fill_with_zeros(
        &self,
        locked: &Exclusive,
        blocks: Range<u64>,
        space: &Reservation,
    ) -> Result<()> {
        allmend_env::reached("space set aside was filled with zeros");
        let (end, mut unwritten) = (blocks_of(0..locked.fields().size.get()).end, Vec::new());
        let collect = |mapping: Mapping| {
            unwritten.extend(Some(mapping).filter(|mapping| !mapping.written && mapping.end() <= end));
            if mapping.end() < blocks.end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        Tree::of(self, locked).scan_mappings(blocks.start, collect).await?;
        for mapping in unwritten {
            self.write_zeros(locked, mapping).await?;
            let mut edit = Edit::new(self, locked, space);
            edit.rewrite(
                mapping.key(),
                mapping.key(),
                &Mapping { written: true, born: self.epoch(), ..mapping }.encode(),
            )
            .await?;
            self.commit([edit]).await?;
        }
        Ok(())
    }
}
