//! Mending, in rounds: walk the volume, put right what the walk shows, and walk again.
//!
//! No round relies on the one before it, so an interrupted repair just leaves a volume with less damage.
//! Within a round, this order makes sure that the damage is never worse than it was:
//!
//! 1. New tree nodes and copies of data go to blocks that no file has.
//! 2. Ledgers and groups are rewritten to cover all files' blocks, both old and new.
//! 3. Inodes are overwritten, which switches each file to its new tree at one stroke.
//!
//! The blocks of the old trees are then leaks, which the next round frees.

mod allocator;
mod file;
mod lost_found;
mod space;
mod writer;

use std::collections::BTreeMap;

use allocator::Allocator;
use file::NewEntry;
use writer::Writer;
pub(crate) use writer::{restore_torn, write_homes};

use crate::census::FileNumber;
use crate::survey::Survey;
use crate::volume::Volume;
use crate::{Options, Result, Stage};

/// The most inodes that one round holds in memory.
const FILES_PER_ROUND_MAX: usize = 100_000;

/// The longest chain is five rounds: a new root, `lost+found`, names in it, their counts, the leaks.
const ROUNDS_MAX: usize = 10;

/// Mends what `survey` found and whatever that uncovers. Returns the walk that came last.
pub(crate) async fn run(volume: &Volume, mut survey: Survey, options: &Options) -> Result<Survey> {
    let mut rounds = ROUNDS_MAX + survey.census.len() / FILES_PER_ROUND_MAX;
    while !survey.census.findings.is_empty() && rounds > 0 {
        round(volume, survey, options).await?;
        survey = Survey::take(volume, options).await?;
        rounds -= 1;
    }
    Ok(survey)
}

async fn round(volume: &Volume, survey: Survey, options: &Options) -> Result<()> {
    let mut allocator = Allocator::new(&volume.superblock, &survey.census.claims);
    let mut work: BTreeMap<FileNumber, Vec<NewEntry>> =
        survey.census.flawed.iter().take(FILES_PER_ROUND_MAX).map(|file| (*file, Vec::new())).collect();
    work.extend(lost_found::plan(volume, &survey, &mut allocator).await?);

    let (mut inodes, total) = (Vec::new(), work.len() as u64);
    for (done, (number, entries)) in (0..).zip(work) {
        options.tell(Stage::Repair, done, total);
        inodes.extend(file::rebuild(volume, &survey, &mut allocator, number, entries).await?);
    }

    let mut writer = Writer::new(volume);
    space::write_ledgers(volume, &survey, &mut writer).await?;
    writer.barrier().await?;
    space::write_groups(volume, &allocator.into_taken(), &mut writer).await?;
    writer.barrier().await?;
    allmend_env::failpoint("fsck.repair.before_inodes").await;
    for inode in &inodes {
        writer.write(inode).await?;
    }
    writer.finish().await
}
