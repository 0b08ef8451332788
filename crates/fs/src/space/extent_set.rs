//! A set of blocks, kept as extents that can be found by place or by length.

use std::collections::{BTreeMap, BTreeSet};

use allmend_format::{BlockAddr, Extent};

/// How the list of a set's extents changed.
#[derive(Clone, Copy)]
pub enum Delta {
    Added(Extent),
    Removed(Extent),
}

/// The same extents twice over: each start with its length, and each length with its start.
#[derive(Clone, Default)]
pub struct ExtentSet {
    by_start: BTreeMap<BlockAddr, u64>,
    by_length: BTreeSet<(u64, BlockAddr)>,
    blocks: u64,
    /// An extent of at least this length is a run.
    run_blocks_min: u64,
    blocks_in_runs: u64,
}

impl ExtentSet {
    pub fn with_runs_from(run_blocks_min: u64) -> Self {
        Self { run_blocks_min, ..Self::default() }
    }

    pub fn blocks_in_runs(&self) -> u64 {
        self.blocks_in_runs
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn len(&self) -> usize {
        self.by_start.len()
    }

    /// The extents, shortest first.
    pub fn by_length(&self) -> impl Iterator<Item = Extent> {
        self.by_length.iter().map(|&(blocks, start)| Extent { start, blocks })
    }

    /// The shortest extent of at least `blocks`, or else the longest.
    pub fn best_fit(&self, blocks: u64) -> Option<Extent> {
        let fit = self.by_length.range((blocks, BlockAddr(0))..).next().or(self.by_length.last());
        fit.map(|&(blocks, start)| Extent { start, blocks })
    }

    /// The last extent that shares a block with `extent`.
    pub fn overlap(&self, extent: Extent) -> Option<Extent> {
        self.before(extent.end()).filter(|found| found.end() > extent.start)
    }

    /// Adds `extent`, joined with its neighbours.
    pub fn insert(&mut self, extent: Extent, mut report: impl FnMut(Delta)) {
        let (mut start, mut end) = (extent.start, extent.end());
        while let Some(near) = self.before(end + 1).filter(|near| near.end() >= start) {
            (start, end) = (start.min(near.start), end.max(near.end()));
            self.unlink(near);
            report(Delta::Removed(near));
        }
        self.link(Extent::between(start, end));
        report(Delta::Added(Extent::between(start, end)));
    }

    /// Takes out whatever it has of `extent`.
    pub fn remove(&mut self, extent: Extent, mut report: impl FnMut(Delta)) {
        while let Some(found) = self.overlap(extent) {
            self.unlink(found);
            report(Delta::Removed(found));
            for rest in
                [Extent::between(found.start, extent.start), Extent::between(extent.end(), found.end())]
            {
                if rest.blocks > 0 {
                    self.link(rest);
                    report(Delta::Added(rest));
                }
            }
        }
    }

    /// Adds `extent`, which overlaps nothing, without joining it to anything.
    pub fn link(&mut self, extent: Extent) {
        self.by_start.insert(extent.start, extent.blocks);
        self.by_length.insert((extent.blocks, extent.start));
        self.blocks += extent.blocks;
        self.blocks_in_runs += if extent.blocks >= self.run_blocks_min { extent.blocks } else { 0 };
    }

    fn unlink(&mut self, extent: Extent) {
        self.by_start.remove(&extent.start);
        self.by_length.remove(&(extent.blocks, extent.start));
        self.blocks -= extent.blocks;
        self.blocks_in_runs -= if extent.blocks >= self.run_blocks_min { extent.blocks } else { 0 };
    }

    /// The last extent that starts below `addr`.
    fn before(&self, addr: BlockAddr) -> Option<Extent> {
        self.by_start.range(..addr).next_back().map(|(&start, &blocks)| Extent { start, blocks })
    }
}
