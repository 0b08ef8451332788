//! Free space for a repair: what no file claims, whatever the bitmaps and the pools say.

use allmend_format::{BlockAddr, Extent, GroupId, Superblock};

use crate::claims::{Claim, Claimant, gaps, union};

/// Hands out each unclaimed block once, from the lowest up.
pub(super) struct Allocator<'a> {
    superblock: &'a Superblock,
    claimed: Vec<Extent>,
    given: Vec<Extent>,
    group: GroupId,
    /// Nothing below this is free.
    cursor: BlockAddr,
}

impl<'a> Allocator<'a> {
    /// `claims` must be sorted.
    pub fn new(superblock: &'a Superblock, claims: &[Claim]) -> Self {
        let of_files = claims.iter().filter(|claim| !matches!(claim.by(), Claimant::Pool(_)));
        let claimed = union(of_files.map(|claim| claim.extent()));
        Self { superblock, claimed, given: Vec::new(), group: GroupId(0), cursor: BlockAddr(0) }
    }

    /// From one to `blocks_max` blocks, unless the volume is full.
    pub fn take(&mut self, blocks_max: u64) -> Option<Extent> {
        while self.group.0 < self.superblock.open_groups {
            let space = self.superblock.group_space(self.group);
            let rest = Extent::between(space.start.max(self.cursor), space.end());
            if let Some(gap) = gaps(&self.claimed, rest).next() {
                let extent = Extent { start: gap.start, blocks: gap.blocks.min(blocks_max) };
                self.cursor = extent.end();
                self.given.push(extent);
                return Some(extent);
            }
            self.group.0 += 1;
        }
        None
    }

    /// The blocks that files had, as a union.
    pub fn claimed(&self) -> &[Extent] {
        &self.claimed
    }

    /// The blocks that have been handed out.
    pub fn given(&self) -> &[Extent] {
        &self.given
    }

    /// All blocks that files had or were given, as a union.
    pub fn taken(&self) -> Vec<Extent> {
        let mut taken = [&self.claimed[..], &self.given].concat();
        taken.sort();
        union(taken.into_iter())
    }
}
