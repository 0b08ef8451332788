//! The groups' account of which blocks are taken, held against the claims.
//!
//! Only bitmaps that the header counts as used, or under which something is claimed, are read. The
//! untouched part of a volume therefore costs its group headers and nothing more.

use allmend_format::group::{BITMAP_BLOCKS, BITMAPS_MAX};
use allmend_format::{Block, BlockKind, Damage, Extent, GroupId, Superblock};
use futures::{StreamExt, TryStreamExt, stream};

use crate::claims::{gaps, within};
use crate::finding::Findings;
use crate::volume::{Fault, Fetched, RUN_BLOCKS_MAX, Volume, expect};
use crate::{Problem, Result, Subject};

/// How many groups are read side by side. Each may take up to 8 MiB.
const GROUPS_IN_FLIGHT: usize = 4;

/// A group as the disk has it.
pub(crate) struct Group {
    pub id: GroupId,
    pub header: Fetched,
    /// The bitmaps that matter, by number.
    pub bitmaps: Vec<(usize, Fetched)>,
}

/// Shows `visit` every group in turn, with the bitmaps that are in use or should be.
pub(crate) async fn for_each_group(
    volume: &Volume,
    claimed: &[Extent],
    mut visit: impl AsyncFnMut(Group) -> Result<()>,
) -> Result<()> {
    let superblock = &volume.superblock;
    let all: Vec<_> = superblock.all_groups().collect();
    for ids in all.chunks(4 * RUN_BLOCKS_MAX as usize) {
        let headers = volume.fetch(ids.iter().map(|id| superblock.group_header(*id))).await?;
        let reads = ids.iter().zip(headers).map(|(id, header)| read_group(volume, claimed, *id, header));
        let mut groups = stream::iter(reads).buffered(GROUPS_IN_FLIGHT);
        while let Some(group) = groups.try_next().await? {
            visit(group).await?;
        }
    }
    Ok(())
}

pub(crate) async fn read_group(
    volume: &Volume,
    claimed: &[Extent],
    id: GroupId,
    header: Fetched,
) -> Result<Group> {
    let superblock = &volume.superblock;
    let header = expect(header, BlockKind::Group, id);
    let matters = |index: &usize| {
        !header.as_ref().is_ok_and(|header| header.group().taken[*index] == 0)
            || within(claimed, superblock.bitmap_space(id, *index)).next().is_some()
    };
    let indexes: Vec<_> = (0..superblock.bitmaps_per_group()).filter(matters).collect();
    let fetched = volume.fetch(indexes.iter().map(|index| superblock.bitmap(id, *index))).await?;
    let bitmaps = fetched.into_iter().map(|bitmap| expect(bitmap, BlockKind::Bitmap, id));
    Ok(Group { id, bitmaps: indexes.into_iter().zip(bitmaps).collect(), header })
}

/// How the groups differ from the claims.
#[derive(Default)]
pub(crate) struct Comparison {
    pub findings: Findings,
    /// Blocks that nothing claims and that are not known to be free. Lost inodes can only be here.
    pub unexplained: Vec<Extent>,
    /// The blocks whose bitmaps are of no use.
    pub doubtful: Vec<Extent>,
}

/// Holds all groups against `claimed`, which is a union of claims and has all that lie in the union `known`. Shows
/// `on_taken` every run of taken blocks.
pub(crate) async fn compare(
    volume: &Volume,
    claimed: &[Extent],
    known: &[Extent],
    mut on_taken: impl FnMut(Extent),
) -> Result<Comparison> {
    let mut comparison = Comparison::default();
    let visit = async |group| {
        comparison.add_group(&volume.superblock, claimed, known, &group, &mut on_taken);
        Ok(())
    };
    for_each_group(volume, claimed, visit).await?;
    Ok(comparison)
}

impl Comparison {
    pub fn add_group(
        &mut self,
        superblock: &Superblock,
        claimed: &[Extent],
        known: &[Extent],
        group: &Group,
        on_taken: &mut impl FnMut(Extent),
    ) {
        let subject = Subject::Group(group.id);
        let counted = |index: usize| Some(group.header.as_ref().ok()?.group().taken[index].get());
        if let Err(fault) = &group.header {
            let addr = superblock.group_header(group.id);
            self.findings.note(Problem::BadBlock, subject, format_args!("header {addr}: {fault}"));
        }
        if (superblock.bitmaps_per_group()..BITMAPS_MAX).any(|index| counted(index) > Some(0)) {
            self.findings.note(Problem::GroupCount, subject, "its header counts bitmaps that it lacks");
        }
        for (index, bitmap) in &group.bitmaps {
            let (addr, space) =
                (superblock.bitmap(group.id, *index), superblock.bitmap_space(group.id, *index));
            if bitmap.is_err() {
                self.doubtful.push(space);
            }
            match bitmap {
                Ok(bitmap) => {
                    self.add_bitmap(bitmap, space, claimed, known);
                    let taken = runs(bitmap, space, space, true).inspect(|run| on_taken(*run));
                    let set: u64 = taken.map(|run| run.blocks).sum();
                    if let Some(counted) = counted(*index).filter(|counted| u64::from(*counted) != set) {
                        let detail = format_args!("bitmap {addr} has {set} bits set, counted as {counted}");
                        self.findings.note(Problem::GroupCount, subject, detail);
                    }
                    if bitmap.bit_runs(space.blocks..BITMAP_BLOCKS, true).next().is_some() {
                        let detail = format_args!("bitmap {addr} has bits set past the group's end");
                        self.findings.note(Problem::GroupCount, subject, detail);
                    }
                }
                Err(Fault::Damaged(Damage::Magic | Damage::Misplaced))
                    if counted(*index).unwrap_or(0) == 0 =>
                {
                    within(claimed, space).for_each(|extent| self.marked_free(extent));
                    // Only the header can say that it was never written, and not overwritten.
                    if group.header.is_err() {
                        self.unexplained.extend(gaps(claimed, space));
                    }
                }
                Err(fault) => {
                    self.findings.note(Problem::BadBlock, subject, format_args!("bitmap {addr}: {fault}"));
                    self.unexplained.extend(gaps(claimed, space));
                }
            }
        }
    }

    /// Notes where the bitmap of `space` and the claims differ.
    fn add_bitmap(&mut self, bitmap: &Block, space: Extent, claimed: &[Extent], known: &[Extent]) {
        for free in within(claimed, space).flat_map(|extent| runs(bitmap, space, extent, false)) {
            self.marked_free(free);
        }
        let unclaimed = within(known, space).flat_map(|part| gaps(claimed, part));
        for leaked in unclaimed.flat_map(|gap| runs(bitmap, space, gap, true)) {
            self.findings.note(Problem::Leaked, Subject::Blocks(leaked), "taken, and in no file or pool");
            self.unexplained.push(leaked);
        }
    }

    fn marked_free(&mut self, extent: Extent) {
        self.findings.note(
            Problem::MarkedFree,
            Subject::Blocks(extent),
            "in a file or a pool, and marked free",
        );
    }
}

/// The runs within `part` that the bitmap of `space` has as `taken`, or as not taken.
pub(crate) fn runs(bitmap: &Block, space: Extent, part: Extent, taken: bool) -> impl Iterator<Item = Extent> {
    let bits = part.start.0 - space.start.0..part.end().0 - space.start.0;
    bitmap
        .bit_runs(bits, taken)
        .map(move |run| Extent::between(space.start + run.start, space.start + run.end))
}
