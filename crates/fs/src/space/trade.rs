//! One trade of space between this node's pool and a group whose lock it holds.
//!
//! A trade is one transaction over the group's header, its bitmaps and the ledger, so the blocks are in
//! exactly one of the two places whenever the node dies. `groups` decides which trades are made.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use allmend_env::failpoint;
use allmend_format::{Block, BlockKind, Damage, Extent, GroupId};
use allmend_journal::Change;
use allmend_locks::Guard;

use super::Allocator;
use super::Claim;
use crate::{Error, Result};

/// How many extents change hands in one transaction. Each may touch a bitmap and three ledger pages.
pub(super) const TRADE_EXTENTS: usize = 20;

const OFFERED_TWICE: Damage = Damage::Malformed("it offers blocks that are in a pool");

/// A group that this node may change.
pub(super) struct Group {
    pub id: GroupId,
    pub header: Block,
    pub _guard: Guard,
}

impl Allocator {
    /// Takes about `blocks` from bitmap number `index`, and says how many.
    pub(super) async fn borrow_once(
        &self,
        group: &mut Group,
        index: usize,
        piece_blocks: u64,
        blocks: u64,
    ) -> Result<u64> {
        let space = self.superblock.bitmap_space(group.id, index);
        let mut bitmap = self.read_bitmap(group, index).await?;
        let free = bitmap.bit_runs(0..space.blocks, false);
        let free = free.map(|bits| Extent::between(space.start + bits.start, space.start + bits.end));
        let extents = pick(free, piece_blocks, blocks);
        let blocks = extents.iter().map(|extent| extent.blocks).sum();
        if blocks == 0 {
            return Ok(0);
        }

        failpoint("fs.borrow.before_commit").await;
        let room = self.journal.room().await?;
        let mut ledger = self.ledger.borrow_mut();
        // Many waiters together can want more small pieces than the ledger has cells for. The rest must
        // wait until the first have used theirs.
        if !ledger.may_borrow() || !ledger.fits(extents.len(), iter::empty()) {
            return Ok(0);
        }
        if extents.iter().any(|extent| ledger.overlaps(*extent)) {
            return Err(Error::corrupt(bitmap.addr(), OFFERED_TWICE));
        }
        for extent in extents {
            bitmap.set_bits(bits(space, extent), true);
            group.header.group_mut().taken[index] += extent.blocks as u16;
            ledger.add(extent);
            match group.header.group().unmap_marks[index] {
                0 => self.pool.add_unmapped(extent),
                _ => self.pool.add(extent),
            }
        }
        tracing::trace!("borrowed {blocks} blocks from group {}", group.id.0);
        let mut changes = vec![rewritten(&mut group.header), rewritten(&mut bitmap)];
        ledger.drain_changes(&mut changes);
        self.journal.append(room, changes);
        self.counters.trades.update(|count| count + 1);
        Ok(blocks)
    }

    /// Returns `pieces`, each given with the number of its bitmap, in one transaction. Says how many blocks
    /// went.
    pub(super) async fn give_back_once(&self, group: &mut Group, pieces: &[(usize, Extent)]) -> Result<u64> {
        let mut header = group.header.clone();
        let mut bitmaps = BTreeMap::new();
        let mut claims = Vec::new();
        for &(index, piece) in pieces {
            let Some(claim) = self.pool.claim_spare(piece) else { continue };
            let (space, extent) = (self.superblock.bitmap_space(group.id, index), claim.extent());
            let taken = &mut header.group_mut().taken[index];
            // A bitmap that comes back whole is neither read nor written: its count says it all.
            if extent != space || u64::from(taken.get()) != space.blocks {
                let mut bitmap = match bitmaps.remove(&index) {
                    Some(bitmap) => bitmap,
                    None => self.read_bitmap(group, index).await?,
                };
                if bitmap.bit_runs(bits(space, extent), false).next().is_some() {
                    return Err(Error::corrupt(bitmap.addr(), OFFERED_TWICE));
                }
                bitmap.set_bits(bits(space, extent), false);
                bitmaps.insert(index, bitmap);
            }
            *taken -= extent.blocks as u16;
            header.group_mut().mark_for_unmap(index);
            claims.push(claim);
        }
        if claims.is_empty() {
            return Ok(0);
        }

        failpoint("fs.give_back.before_commit").await;
        let room = self.journal.room().await?;
        let mut ledger = self.ledger.borrow_mut();
        if !ledger.fits(0, claims.iter().map(Claim::extent)) {
            return Ok(0);
        }
        let blocks = claims.iter().map(|claim| claim.extent().blocks).sum();
        claims.into_iter().map(Claim::keep).for_each(|extent| ledger.remove(extent));
        tracing::trace!("gave {blocks} blocks back to group {}", group.id.0);
        group.header = header;
        self.pool.mapped.borrow_mut().note_group(group.id);
        let mut changes: Vec<_> = bitmaps.values_mut().chain([&mut group.header]).map(rewritten).collect();
        ledger.drain_changes(&mut changes);
        self.journal.append(room, changes);
        self.counters.trades.update(|count| count + 1);
        Ok(blocks)
    }

    /// Strikes `pieces`, which their damaged group cannot take back, off a ledger that they would otherwise fill. They
    /// are then leaks, until the repair that the group needs in any case. Says how many blocks went.
    pub(super) async fn write_off(&self, id: GroupId, pieces: &[(usize, Extent)]) -> Result<u64> {
        let mut blocks = 0;
        for pieces in pieces.chunks(TRADE_EXTENTS) {
            let room = self.journal.room().await?;
            let mut ledger = self.ledger.borrow_mut();
            if !ledger.is_crowded(self.pool.fragments()) {
                break;
            }
            let claims = Vec::from_iter(pieces.iter().filter_map(|(_, piece)| self.pool.claim_spare(*piece)));
            if !claims.is_empty() && ledger.fits(0, claims.iter().map(Claim::extent)) {
                blocks += claims.iter().map(|claim| claim.extent().blocks).sum::<u64>();
                claims.into_iter().map(Claim::keep).for_each(|extent| ledger.remove(extent));
                let mut changes = Vec::new();
                ledger.drain_changes(&mut changes);
                self.journal.append(room, changes);
            }
        }
        if blocks > 0 {
            tracing::warn!(
                "{blocks} free blocks of group {} are out of use until `allmend fsck --repair`",
                id.0
            );
        }
        Ok(blocks)
    }

    pub(super) async fn read_bitmap(&self, group: &Group, index: usize) -> Result<Block> {
        let (addr, owner) = (self.superblock.bitmap(group.id, index), group.id.into());
        let taken = u64::from(group.header.group().taken[index].get());
        if taken == 0 {
            return Ok(Block::new(BlockKind::Bitmap, self.superblock.volume, addr, owner));
        }
        let bitmap = self.read_block(addr, BlockKind::Bitmap, owner).await?;
        let all = 0..self.superblock.bitmap_space(group.id, index).blocks;
        if bitmap.bit_runs(all, true).map(|run| run.end - run.start).sum::<u64>() != taken {
            return Err(Error::corrupt(addr, Damage::Malformed("it disagrees with its group's header")));
        }
        Ok(bitmap)
    }
}

/// The longest of `free`, up to about `blocks`. No piece under `piece_blocks` is taken, or left by a cut.
fn pick(free: impl Iterator<Item = Extent>, piece_blocks: u64, mut blocks: u64) -> Vec<Extent> {
    let mut free: Vec<_> = free.filter(|piece| piece.blocks >= piece_blocks).collect();
    free.sort_by_key(|piece| Reverse(piece.blocks));
    let picked = free.into_iter().take(TRADE_EXTENTS).map_while(|piece| {
        let part = (blocks > 0).then(|| blocks.max(piece_blocks))?;
        let taken =
            if part <= piece.blocks - piece_blocks { Extent { blocks: part, ..piece } } else { piece };
        blocks = blocks.saturating_sub(taken.blocks);
        Some(taken)
    });
    picked.collect()
}

/// The bits that stand for `extent` in the bitmap that covers `space`.
fn bits(space: Extent, extent: Extent) -> Range<u64> {
    extent.start.0 - space.start.0..extent.end().0 - space.start.0
}

/// Gives `block` its next version, and returns the change that writes it.
pub(super) fn rewritten(block: &mut Block) -> Change {
    block.set_version(block.version().wrapping_add(1));
    Change::Write(block.clone())
}
