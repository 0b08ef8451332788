//! Choosing what to write home from a journal whose last commit may have been lost.
//!
//! Most likely that commit was never acknowledged, and every image is due. But if it was, it may have released
//! a lock, and others have since changed those blocks. So this, unlike a replay, looks at the homes. It relies
//! on a block's version rising for as long as the block has one owner.

use std::collections::BTreeSet;

use allmend_format::{BLOCK_BYTES, Block, BlockKind};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Result;
use crate::ring::Ring;

const READS_IN_FLIGHT: usize = 64;

/// Drops all the images of every owner that has a newer block at home.
pub(crate) async fn without_outdated(ring: &Ring, mut images: Vec<Block>) -> Result<Vec<Block>> {
    let outdated: BTreeSet<_> = stream::iter(&images)
        .map(async |image| is_outdated(ring, image).await.map(|is| is.then_some(image.owner())))
        .buffer_unordered(READS_IN_FLIGHT)
        .try_collect()
        .await?;
    images.retain(|image| !outdated.contains(&Some(image.owner())));
    Ok(images)
}

async fn is_outdated(ring: &Ring, image: &Block) -> Result<bool> {
    let verify = |bytes: &[u8]| Block::verify(bytes, ring.seal_key, image.addr()).ok();
    let home = ring.read_sound(image.addr().offset(), BLOCK_BYTES, verify).await?;
    // A tombstone has no version, and comes last.
    let rank = |block: &Block| (block.kind() == Some(BlockKind::Tombstone), block.version());
    Ok(home.is_some_and(|home| home.owner() == image.owner() && rank(&home) > rank(image)))
}
