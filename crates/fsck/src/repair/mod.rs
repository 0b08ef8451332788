//! Mending, in rounds: walk the volume, put right what the walk shows, and walk again.
//!
//! No round relies on the one before it, so an interrupted repair just leaves a volume with less damage.
//! Within a round, this order makes sure that the damage is never worse than it was:
//!
//! 1. New tree nodes and copies of data go to blocks that no file has, and a thin disk maps all else that the round
//!    will write (see `storage`).
//! 2. Ledgers and groups are rewritten to cover all files' blocks, both old and new.
//! 3. Inodes are overwritten, which switches each file to its new tree at one stroke, or deletes it (see `orphans`).
//!
//! The blocks of the old trees are then leaks, which the next round frees.

mod allocator;
mod file;
mod lost_found;
mod orphans;
mod space;
mod storage;
mod writer;

use std::collections::BTreeMap;

use allmend_device::Error as DiskError;
use allmend_format::{Block, Extent};
use allocator::Allocator;
use file::NewEntry;
use orphans::Orphans;
pub(crate) use storage::take_from_journals;
use writer::{Scratch, Writer};
pub(crate) use writer::{restore_torn, write_homes};

use crate::census::FileNumber;
use crate::survey::Survey;
use crate::volume::Volume;
use crate::{Error, Options, Result, Stage};

/// The most inodes that one round holds in memory.
const FILES_PER_ROUND_MAX: usize = 100_000;

/// The longest chain is seven rounds: a new root, `lost+found`, names in it, their counts and labels, those of the
/// directories, the quotas' records, the leaks.
const ROUNDS_MAX: usize = 14;

/// How a repair has ended.
pub(crate) enum Ending {
    /// It has done all that it can. This is the walk that came last.
    Finished(Box<Survey>),
    /// A thin disk has no storage for the next round. It is safe to mount the volume.
    NoStorage,
}

/// What must happen before a node may mount the volume, should a thin disk have no storage for a whole round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hazard {
    /// Nothing: nodes could mount it as it is before the repair began, or a round has ended.
    None,
    /// Changes to the metadata may have been lost, so a file's blocks may be on offer as free, or be another file's too.
    LostChanges,
}

/// Mends what `survey` found and whatever that uncovers.
pub(crate) async fn run(
    volume: &Volume,
    mut survey: Survey,
    options: &Options,
    mut hazard: Hazard,
) -> Result<Ending> {
    let (mut rounds, mut scratch) = (ROUNDS_MAX + survey.census.len() / FILES_PER_ROUND_MAX, Scratch::Whole);
    while !survey.census.findings.is_empty() && rounds > 0 {
        let mut allocator = Allocator::new(&volume.superblock, &survey.census.claims);
        match prepare(volume, &survey, &mut allocator, scratch, options).await {
            Ok(inodes) => overwrite(volume, &survey, &allocator.taken(), &inodes, scratch).await?,
            Err(Error::Disk(DiskError::NoSpace)) => {
                storage::give_back(volume, allocator.given()).await?;
                if hazard == Hazard::None {
                    return Ok(Ending::NoStorage);
                }
                if scratch == Scratch::Whole {
                    storage::take_all_unused(volume, allocator.claimed()).await?;
                    scratch = Scratch::Small;
                    continue;
                }
                // To write or delete one of two such files would damage the other.
                if !survey.contested.is_empty() {
                    return Err(Error::NoStorageToSeparate);
                }
                overwrite(volume, &survey, allocator.claimed(), &[], Scratch::Unused).await?;
                return Ok(Ending::NoStorage);
            }
            Err(error) => return Err(error),
        }
        // Two surveys of a large volume would take twice the memory.
        drop((allocator, survey));
        survey = Survey::take(volume, options).await?;
        (rounds, hazard) = (rounds - 1, Hazard::None);
    }
    if scratch == Scratch::Small {
        storage::give_back(volume, &[]).await?;
    }
    Ok(Ending::Finished(Box::new(survey)))
}

/// The first step of a round, which changes nothing that is in use. Returns the new inodes.
async fn prepare(
    volume: &Volume,
    survey: &Survey,
    allocator: &mut Allocator<'_>,
    scratch: Scratch,
    options: &Options,
) -> Result<Vec<Block>> {
    let mut work: BTreeMap<FileNumber, Vec<NewEntry>> =
        survey.census.flawed.iter().take(FILES_PER_ROUND_MAX).map(|file| (*file, Vec::new())).collect();
    work.extend(lost_found::plan(volume, survey, allocator).await?);

    let (mut inodes, total) = (Vec::new(), work.len() as u64);
    for (done, (number, entries)) in (0..).zip(work) {
        options.tell(Stage::Repair, done, total);
        inodes.extend(file::rebuild(volume, survey, allocator, number, entries).await?);
    }

    inodes.extend(survey.census.history.cut_stubs.iter().cloned());
    volume.unreadable.check()?;
    storage::map_scratch(volume, scratch).await?;
    let mut rehearsal = Writer::rehearsing(volume);
    let orphans = Orphans::of(&volume.superblock, survey);
    space::write_ledgers(volume, survey, &orphans.listed, &mut rehearsal).await?;
    space::write_groups(volume, &allocator.taken(), &mut rehearsal).await?;
    for inode in inodes.iter().cloned().chain(orphans.tombstones(&volume.superblock)) {
        rehearsal.write(&inode).await?;
    }
    rehearsal.barrier().await?;
    Ok(inodes)
}

/// The other two steps. The blocks that are `taken` are those of all files, both old and new.
async fn overwrite(
    volume: &Volume,
    survey: &Survey,
    taken: &[Extent],
    inodes: &[Block],
    scratch: Scratch,
) -> Result<()> {
    let mut writer = Writer::new(volume, scratch);
    let orphans = Orphans::of(&volume.superblock, survey);
    space::write_ledgers(volume, survey, &orphans.listed, &mut writer).await?;
    writer.barrier().await?;
    space::write_groups(volume, taken, &mut writer).await?;
    writer.barrier().await?;
    allmend_env::failpoint("fsck.repair.before_inodes").await;
    let tombstones = orphans.tombstones(&volume.superblock).filter(|_| scratch != Scratch::Unused);
    for inode in inodes.iter().cloned().chain(tombstones) {
        writer.write(&inode).await?;
    }
    writer.finish().await
}
