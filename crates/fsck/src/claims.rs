//! Which files and pools claim which blocks, and where two of them claim the same.
//!
//! Claims are extents in a sorted list, not bits in a map, so a terabyte file costs a few bytes.

use allmend_format::{BlockAddr, Extent, Slot};

use crate::census::{Census, FileNumber};
use crate::finding::Mention;
use crate::{Problem, Subject};

/// Who claims blocks. Of two rivals, the lower has the better claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claimant {
    /// An inode or a tree node. The block names its owner, so this claim is proven.
    Metadata(FileNumber),
    Data(FileNumber),
    /// Blocks that only snapshots have, by this deadlist.
    Snapshots(FileNumber),
    /// A bad block that the slot's ledger keeps out of use.
    Retired(Slot),
    Pool(Slot),
}

/// Blocks within one group, and whose they are. Packed, since there are tens of millions.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub(crate) struct Claim {
    start: u64,
    blocks: u32,
    by: Claimant,
}

impl Claim {
    pub fn new(extent: Extent, by: Claimant) -> Self {
        Self { start: extent.start.0, blocks: extent.blocks as u32, by }
    }

    pub fn extent(self) -> Extent {
        Extent { start: BlockAddr(self.start), blocks: self.blocks.into() }
    }

    pub fn by(self) -> Claimant {
        self.by
    }
}

/// Blocks that a file maps, and that have another claimant.
#[derive(Clone, Copy)]
pub(crate) struct Contested {
    pub file: FileNumber,
    pub extent: Extent,
    pub fate: Fate,
}

/// What a file gets of contested blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    /// The blocks themselves. The rival is a file's data too, so the bytes may be either's.
    Kept,
    /// A copy, as that rival.
    Copied,
    /// A hole, since they hold metadata.
    Lost,
}

/// The blocks that any of `claims`, which are sorted, covers: in order, none touching the next.
pub(crate) fn union(claims: impl Iterator<Item = Extent>) -> Vec<Extent> {
    let mut merged: Vec<Extent> = Vec::new();
    for extent in claims {
        match merged.last_mut() {
            Some(last) if extent.start <= last.end() => {
                *last = Extent::between(last.start, last.end().max(extent.end()));
            }
            _ => merged.push(extent),
        }
    }
    merged
}

/// The parts of a [`union`] that lie within `bounds`.
pub(crate) fn within(union: &[Extent], bounds: Extent) -> impl Iterator<Item = Extent> {
    let first = union.partition_point(|extent| extent.end() <= bounds.start);
    union[first..].iter().map(move |extent| extent.intersect(bounds)).take_while(|part| part.blocks > 0)
}

/// The parts of `bounds` that a [`union`] leaves out.
pub(crate) fn gaps(union: &[Extent], bounds: Extent) -> impl Iterator<Item = Extent> {
    let mut from = bounds.start;
    within(union, bounds)
        .chain([Extent { start: bounds.end(), blocks: 0 }])
        .map(move |part| Extent::between(std::mem::replace(&mut from, part.end()), part.start))
        .filter(|gap| gap.blocks > 0)
}

impl Census {
    /// Sorts the claims, and returns the blocks that they cover.
    pub fn claimed(&mut self) -> Vec<Extent> {
        self.claims.sort_unstable_by_key(|claim| claim.start);
        union(self.claims.iter().map(|claim| claim.extent()))
    }

    /// Notes the blocks that the sorted claims cover twice, and returns those that files must give up.
    pub fn settle_rivals(&mut self) -> Vec<Contested> {
        let mut contested = Vec::new();
        let Some(mut furthest) = self.claims.first().copied() else { return contested };
        let mut doubtful_list = None;
        for claim in self.claims[1..].iter().copied() {
            let extent = claim.extent().intersect(furthest.extent());
            if extent.blocks > 0 {
                let (winner, loser) = (claim.by().min(furthest.by()), claim.by().max(furthest.by()));
                let detail = format!("owned by {} and by {}", self.describe(winner), self.describe(loser));
                let rivals = [winner, loser].map(|claimant| match claimant {
                    Claimant::Metadata(file) | Claimant::Data(file) => Some(self[file].id),
                    Claimant::Snapshots(_) | Claimant::Retired(_) | Claimant::Pool(_) => None,
                });
                self.findings.note_mentioning(
                    Problem::OwnedTwice,
                    Subject::Blocks(extent),
                    detail,
                    Mention::Rivals(rivals),
                );
                if let Claimant::Snapshots(list) = loser {
                    doubtful_list = Some(list);
                }
                let losers_fate = if matches!(winner, Claimant::Data(_)) { Fate::Copied } else { Fate::Lost };
                for (claimant, fate) in [(winner, Fate::Kept), (loser, losers_fate)] {
                    if let (Claimant::Data(file), Claimant::Data(_)) = (claimant, loser) {
                        contested.push(Contested { file, extent, fate });
                        self.flawed.insert(file);
                    }
                }
            }
            if claim.extent().end() > furthest.extent().end() {
                furthest = claim;
            }
        }
        if let Some(list) = doubtful_list {
            self.lose_history(list, "it lists blocks that are in other use");
        }
        contested.sort_unstable_by_key(|lost| (lost.file, lost.extent));
        contested
    }

    fn describe(&self, claimant: Claimant) -> String {
        match claimant {
            Claimant::Metadata(file) => format!("the metadata of inode {}", self[file].id),
            Claimant::Data(file) => format!("the data of inode {}", self[file].id),
            Claimant::Snapshots(_) => "the snapshots".to_owned(),
            Claimant::Retired(slot) => format!("the retired blocks of slot {slot}"),
            Claimant::Pool(slot) => format!("the pool of slot {slot}"),
        }
    }
}
