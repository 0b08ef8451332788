//! Finding the blocks for buffered data. Those that the file has are overwritten in place.
//!
//! It takes two steps, so that all that can wait or fail comes before anything is claimed.

use std::collections::BTreeMap;
use std::ops::Range;

use allmend_format::BlockAddr;
use allmend_format::item::Mapping;
use bytes::Bytes;

use super::BLOCK;
use super::buffer::Run;
use crate::Result;
use crate::inode::Tree;
use crate::space::{ClaimedExtent, Reservation};

/// Consecutive blocks of a file, and where they go.
pub(super) struct Piece {
    /// `written` says whether the blocks are already mapped as such.
    pub mapping: Mapping,
    /// The blocks, if the file did not have them before.
    pub claim: Option<ClaimedExtent>,
}

/// The pieces of one buffer that have a place, by their first blocks in the file.
#[derive(Default)]
pub(super) struct Pieces(pub BTreeMap<u64, Piece>);

/// Consecutive blocks that need a place, and what the file's tree has to say of them.
pub(super) struct Stretch {
    blocks: Range<u64>,
    mapped: Vec<Mapping>,
    goal: Option<BlockAddr>,
}

/// Looks up each of the `stretches`.
pub(super) async fn survey(tree: &Tree<'_>, stretches: Vec<Range<u64>>) -> Result<Vec<Stretch>> {
    let mut surveyed = Vec::new();
    for blocks in stretches {
        let (goal, mapped) = (tree.goal_for(blocks.start).await?, tree.mappings(blocks.clone()).await?);
        surveyed.push(Stretch { blocks, mapped, goal });
    }
    Ok(surveyed)
}

impl Pieces {
    /// Gives every block of the `stretches` a place. It cannot fail if `space` has been reserved for them.
    pub fn place(&mut self, stretches: Vec<Stretch>, space: &Reservation) -> Result<()> {
        for Stretch { blocks: Range { start: mut index, end }, mapped, goal } in stretches {
            let before = self.within(index.saturating_sub(1)..index).next();
            let mut goal = before.map(|before| before.extent.end()).or(goal);
            let mut mapped = mapped.into_iter().peekable();
            while index < end {
                let (mapping, claim) = match mapped.next_if(|mapping| mapping.index == index) {
                    Some(mapping) => (mapping, None),
                    None => {
                        let claim =
                            space.claim_run(mapped.peek().map_or(end, |next| next.index) - index, goal)?;
                        (Mapping { index, extent: claim.extent(), written: false }, Some(claim))
                    }
                };
                self.0.insert(index, Piece { mapping, claim });
                (index, goal) = (mapping.end(), Some(mapping.extent.end()));
            }
        }
        Ok(())
    }

    /// The places of those of `blocks` that have one.
    pub fn within(&self, blocks: Range<u64>) -> impl Iterator<Item = Mapping> {
        let first = self.0.range(..=blocks.start).next_back().map_or(blocks.start, |(first, _)| *first);
        self.0
            .range(first..blocks.end)
            .filter_map(move |(_, piece)| piece.mapping.clip(blocks.start, blocks.end))
    }

    /// The offset on the disk of each part of the `runs`, which have been placed.
    pub fn writes_for(&self, runs: BTreeMap<u64, Run>) -> Vec<(u64, Bytes)> {
        let mut writes = Vec::new();
        for (start, run) in runs {
            let mut data = Bytes::from(run);
            for Mapping { extent, .. } in self.within(start..start + data.len() as u64 / BLOCK) {
                writes.push((extent.start.offset(), data.split_to((extent.blocks * BLOCK) as usize)));
            }
            assert!(data.is_empty(), "a buffered block has no place");
        }
        writes
    }
}
