//! Overwriting metadata without a journal, such that a torn write loses nothing.
//!
//! Blocks go in batches, first to a scratch area and then home. The next repair begins by restoring
//! any home that was torn. The scratch area is the first slot's journal, which is empty under `fsck`
//! and whose records no sealed block can pass for.

use std::ops::Range;

use allmend_format::Slot;
use allmend_format::{BLOCK_BYTES, Block, Damage};
use futures::future::{join_all, try_join_all};

use super::storage;
use crate::volume::{Fault, Volume};
use crate::{Error, Result};

const BATCH_BLOCKS_MAX: usize = 128;

/// How much of the scratch area is used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scratch {
    Whole,
    /// For a thin disk that has no storage for more. It takes many more batches.
    Small,
    /// Only for ledgers and groups. The next repair makes a torn one anew, though it must then search the blocks that it covered.
    Unused,
}

impl Scratch {
    fn batch_blocks(self) -> usize {
        if self == Self::Small { 4 } else { BATCH_BLOCKS_MAX }
    }

    pub fn area(self, volume: &Volume) -> Range<u64> {
        let start = volume.superblock.journal_area(Slot(0)).start;
        let blocks = if self == Self::Unused { 0 } else { self.batch_blocks() };
        start..start + (blocks * BLOCK_BYTES) as u64
    }
}

/// Writes blocks in no order, except across a barrier.
pub(super) struct Writer<'a> {
    volume: &'a Volume,
    batch: Vec<Block>,
    scratch: Scratch,
    is_rehearsing: bool,
}

impl<'a> Writer<'a> {
    pub fn new(volume: &'a Volume, scratch: Scratch) -> Self {
        Self { volume, batch: Vec::new(), scratch, is_rehearsing: false }
    }

    /// One that changes nothing, and only has a thin disk map the blocks' homes.
    pub fn rehearsing(volume: &'a Volume) -> Self {
        Self { is_rehearsing: true, ..Self::new(volume, Scratch::Unused) }
    }

    pub async fn write(&mut self, block: &Block) -> Result<()> {
        self.batch.push(block.clone());
        if self.batch.len() == self.scratch.batch_blocks() { self.barrier().await } else { Ok(()) }
    }

    /// Returns once all blocks so far are home.
    pub async fn barrier(&mut self) -> Result<()> {
        let batch = std::mem::take(&mut self.batch);
        if batch.is_empty() {
            return Ok(());
        }
        self.volume.unreadable.check()?;
        if self.is_rehearsing {
            let maps = batch.iter().map(|block| storage::map_home(self.volume, block.addr()));
            return all(maps).await;
        }
        let mut images = Vec::new();
        batch.iter().for_each(|block| block.seal_into(self.volume.superblock.seal_key, &mut images));
        self.fill_scratch(images).await?;
        allmend_env::failpoint("fsck.repair.before_homes").await;
        write_homes(self.volume, &batch).await
    }

    pub async fn finish(mut self) -> Result<()> {
        self.barrier().await?;
        self.fill_scratch(Vec::new()).await
    }

    /// Writes `images` to the scratch area, padded with zeros so that no image of an earlier batch is left.
    async fn fill_scratch(&self, mut images: Vec<u8>) -> Result<()> {
        let area = self.scratch.area(self.volume);
        if !area.is_empty() {
            images.resize((area.end - area.start) as usize, 0);
            self.volume.disk.write(area.start, images.into()).await?;
        }
        Ok(())
    }
}

/// Writes blocks that either nothing refers to yet, or the scratch area or a journal has.
pub(crate) async fn write_homes(volume: &Volume, blocks: &[Block]) -> Result<()> {
    volume.unreadable.check()?;
    let write = async |block: &Block| {
        let (offset, bytes) = (block.addr().offset(), block.sealed(volume.superblock.seal_key));
        match volume.unreadable.deserves_spares(block.addr()) {
            true => volume.disk.write_readably(offset, bytes).await,
            false => volume.disk.write(offset, bytes).await,
        }
    };
    for batch in blocks.chunks(BATCH_BLOCKS_MAX) {
        all(batch.iter().map(write)).await?;
    }
    Ok(())
}

/// Waits for all `writes` even if one fails, so that none can land after the repair has stopped.
async fn all<E: Into<Error>>(
    writes: impl Iterator<Item = impl Future<Output = Result<(), E>>>,
) -> Result<()> {
    join_all(writes).await.into_iter().collect::<Result<(), E>>().map_err(E::into)
}

/// Completes the writes that were torn when an earlier repair was interrupted, as one `was_unfinished`.
pub(crate) async fn restore_torn(volume: &Volume, was_unfinished: bool) -> Result<()> {
    let superblock = &volume.superblock;
    let is_sound = |image: &[u8]| {
        !Block::resembles(image, superblock.volume)
            || Block::verify_anywhere(image, superblock.seal_key).is_ok()
    };
    let offsets = Scratch::Whole.area(volume).step_by(BLOCK_BYTES);
    let images =
        try_join_all(offsets.clone().map(|offset| volume.read(offset, BLOCK_BYTES, is_sound))).await?;
    let saved: Vec<_> = (images.iter())
        .filter_map(|image| Block::verify_anywhere(&image.bytes, superblock.seal_key).ok())
        .filter(|block| block.addr() < superblock.copy_addr())
        .collect();
    if was_unfinished {
        images.iter().for_each(|image| volume.unreadable.need(&image.unreadable));
    }
    if saved.is_empty() {
        return Ok(());
    }
    let homes = volume.fetch(saved.iter().map(Block::addr)).await?;
    let torn =
        saved.into_iter().zip(homes).filter(|(_, home)| *home == Err(Fault::Damaged(Damage::Checksum)));
    write_homes(volume, &torn.map(|(block, _)| block).collect::<Vec<_>>()).await?;
    // A thin disk may have no storage for the places that hold no image.
    let used = offsets.zip(&images).filter(|(_, image)| Block::resembles(&image.bytes, superblock.volume));
    all(used.map(|(offset, _)| volume.disk.write(offset, vec![0; BLOCK_BYTES].into()))).await
}
