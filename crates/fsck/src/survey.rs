//! One whole walk of a volume whose journals are empty. It only reads.

use std::cell::Cell;

use allmend_format::inode::FileKind;
use allmend_format::quota::Amount;
use allmend_format::{Block, BlockKind, Extent};
use futures::{StreamExt, TryStreamExt, stream};

use crate::bitmaps::Comparison;
use crate::census::Census;
use crate::claims::{Claimant, Contested};
use crate::fingerprint::{Cells, Residue};
use crate::ledgers::Totals;
use crate::namespace::Namespace;
use crate::quotas::Quotas;
use crate::sieve::Sifted;
use crate::volume::{READS_IN_FLIGHT, Volume, pieces};
use crate::{Options, Problem, Result, Stage, Subject, Usage, bitmaps, ledgers};

/// Damage takes two walks, or three if it has lost files. More are needed only if the disk keeps changing its answers.
const SIFTINGS_MAX: u32 = 6;

/// All that a walk learnt, which is all that a repair needs.
pub(crate) struct Survey {
    pub census: Census,
    pub namespace: Namespace,
    /// By file, and then by address.
    pub contested: Vec<Contested>,
    pub quotas: Quotas,
    pub usage: Usage,
}

impl Survey {
    #[allmend_env::boxed]
    pub async fn take(volume: &Volume, options: &Options) -> Result<Self> {
        Self::take_from(Census::with_root(&volume.superblock), volume, options).await
    }

    /// A walk that also visits the files which `census` has enrolled.
    pub async fn take_from(mut census: Census, volume: &Volume, options: &Options) -> Result<Self> {
        let totals = ledgers::read_all(volume, &mut census).await?;
        let on_read = files_counter(options, totals);
        let survey =
            Self::complete(census, totals, &mut Cells::all_suspect(), volume, options, &on_read).await?;
        Ok(survey.expect("no further cell can become suspect"))
    }

    /// Finds the same damage, but remembers only the files that may have a part in it. It will not do for a repair.
    ///
    /// A sound volume is walked once. Each further walk looks closely at the cells whose sums did not come out.
    pub async fn take_of_damage(volume: &Volume, options: &Options) -> Result<Self> {
        let mut cells = Cells::of(&volume.superblock);
        for _ in 0..SIFTINGS_MAX {
            let mut census = Census::with_root(&volume.superblock);
            let totals = ledgers::read_all(volume, &mut census).await?;
            let on_read = files_counter(options, totals);
            let listed = census.all().map(|(_, file)| file.id).collect();
            census.sifted = Sifted::take(volume, &cells, listed, &on_read).await?;
            if let Some(survey) =
                Self::complete(census, totals, &mut cells, volume, options, &on_read).await?
            {
                return Ok(survey);
            }
        }
        Self::take(volume, options).await
    }

    /// `None` if more of the `cells` have become suspect, so that `census` lacks files which matter.
    async fn complete(
        mut census: Census,
        totals: Totals,
        cells: &mut Cells,
        volume: &Volume,
        options: &Options,
        on_read: &impl Fn(u64),
    ) -> Result<Option<Self>> {
        census.read_all(volume, on_read).await?;
        census.claim_history(volume).await?;
        options.tell(Stage::Space, 0, 1);
        let mut comparison = compare_space(volume, &mut census, cells).await?;
        if let Some(Comparison { unexplained, .. }) = &comparison
            && enrol_lost(volume, &mut census, unexplained, options).await?
        {
            census.read_all(volume, on_read).await?;
            comparison = compare_space(volume, &mut census, cells).await?;
        }
        let Some(comparison) = comparison else { return Ok(None) };

        let contested = census.settle_rivals();
        census.judge_history(volume).await?;
        census.judge_records();
        let namespace = Namespace::judge(&mut census);
        for (label, [files, blocks]) in census.sifted.charged.clone() {
            *census.charged.entry(label).or_default() +=
                Amount { blocks: blocks.get() as i64, files: files.get() as i64 };
        }
        let quotas = Quotas::check(volume, &mut census, &namespace, &contested).await?;
        // The labels of plain files have been taken on trust.
        let Sifted { charged, stray_labels, files, .. } = &census.sifted;
        if charged.keys().any(|label| !quotas.is_counted(*label))
            || files.get() != 0 && stray_labels.iter().any(|label| quotas.must_be_handed_down(*label))
        {
            *cells = Cells::all_suspect();
            return Ok(None);
        }
        census.findings.absorb(comparison.findings);
        let usage = add_up(volume, &census);
        if totals != usage.totals() {
            let (Totals { files, used_blocks }, found) = (totals, usage.totals());
            let detail = format_args!(
                "the ledgers count {files} files in {used_blocks} blocks, and there are {} in {}",
                found.files, found.used_blocks
            );
            census.findings.note(Problem::Totals, Subject::Volume, detail);
        }
        Ok(Some(Self { census, namespace, contested, quotas, usage }))
    }
}

/// Tells of the progress of one walk, when it is given the number of files that have just been read.
fn files_counter(options: &Options, totals: Totals) -> impl Fn(u64) {
    let read = Cell::new(0);
    move |files| {
        read.set(read.get() + files);
        options.tell(Stage::Files, read.get(), totals.files.max(0) as u64);
    }
}

/// Holds the claims against the bitmaps: block by block in the suspect `cells`, and by their sums in the others.
/// `None` if that makes more of them suspect.
async fn compare_space(
    volume: &Volume,
    census: &mut Census,
    cells: &mut Cells,
) -> Result<Option<Comparison>> {
    let mut sums = census.sifted.sums.clone();
    census.claims.iter().for_each(|claim| _ = cells.add(&mut sums, claim.extent(), Residue::ONE));
    let subtract = |taken| _ = cells.add(&mut sums, taken, -Residue::ONE);
    let comparison = bitmaps::compare(volume, &census.claimed(), &cells.suspects(), subtract).await?;
    Ok((!cells.suspect(&sums, &comparison.doubtful)).then_some(comparison))
}

impl Usage {
    /// What the ledgers should add up to.
    pub(crate) fn totals(&self) -> Totals {
        Totals { used_blocks: self.used_blocks as i64, files: self.files as i64 }
    }
}

/// Enrols the inodes that lie in `unexplained`, and says whether there were any.
///
/// There is no table of inodes to search. But the block of a live inode is marked as taken, so a lost one
/// must be among these, and a deleted one has been overwritten, so it is not mistaken for one.
async fn enrol_lost(
    volume: &Volume,
    census: &mut Census,
    unexplained: &[Extent],
    options: &Options,
) -> Result<bool> {
    let (known, total) = (census.len(), unexplained.iter().map(|extent| extent.blocks).sum());
    let reads = unexplained.iter().flat_map(|extent| pieces(*extent)).map(|piece| volume.fetch_extent(piece));
    let mut reads = stream::iter(reads).buffered(READS_IN_FLIGHT);
    let mut done = 0;
    while let Some(blocks) = reads.try_next().await? {
        done += blocks.len() as u64;
        options.tell(Stage::Search, done, total);
        let is_inode = |block: &Block| block.kind() == Some(BlockKind::Inode);
        for inode in blocks.into_iter().flatten().filter(is_inode) {
            census.enrol(inode.owner().as_file());
        }
    }
    Ok(census.len() > known)
}

fn add_up(volume: &Volume, census: &Census) -> Usage {
    let mut usage = Usage {
        files: census.sifted.files.get(),
        directories: census.sifted.directories.get(),
        in_trash: census.sifted.in_trash.get(),
        used_blocks: census.sifted.blocks.get(),
        space_blocks: volume.superblock.space_blocks(),
        ..Usage::default()
    };
    for (number, file, kind) in census.existing().filter(|(_, file, _)| file.id != volume.superblock.root()) {
        usage.files += 1;
        usage.directories += u64::from(kind == FileKind::Directory);
        usage.snapshot_files += u64::from(census.history.holds(number));
        usage.in_trash += u64::from(file.is_held_by_trash());
        usage.orphans += u64::from(
            file.links == 0 && !file.is_held_by_trash() && !census.history.holds(number) || file.trimming,
        );
    }
    for claim in &census.claims {
        match claim.by() {
            Claimant::Pool(_) => usage.pooled_blocks += claim.extent().blocks,
            Claimant::Retired(_) => {
                usage.retired_blocks += 1;
                usage.used_blocks += 1;
            }
            Claimant::Snapshots(_) => {
                usage.snapshot_blocks += claim.extent().blocks;
                usage.used_blocks += claim.extent().blocks;
            }
            Claimant::Metadata(_) | Claimant::Data(_) => usage.used_blocks += claim.extent().blocks,
        }
    }
    usage
}

#[cfg(test)]
mod tests {
    use allmend_specimen::{Image, Specimen};

    use super::*;

    /// How many files a check remembers, and how many it counts.
    fn remembered_after(plant: impl FnOnce(&Specimen)) -> (usize, u64) {
        Specimen::with(Image::unmounted(), 0, async |specimen| {
            plant(specimen);
            let volume = Volume::new(&specimen.connect().await, specimen.superblock(), Default::default());
            let survey = Survey::take_of_damage(&volume, &Options::default()).await.unwrap();
            (survey.census.len(), survey.usage.files)
        })
    }

    #[test]
    fn a_check_remembers_only_the_damage_and_the_way_to_it() {
        let (remembered, files) = remembered_after(|_| {});
        assert_eq!(remembered, 1);
        let miscount = |specimen: &Specimen| {
            specimen.edit(specimen.file("/frames/first").block(), |block| block.inode_mut().blocks += 1);
        };
        assert_eq!(remembered_after(miscount), (3, files));
    }
}
