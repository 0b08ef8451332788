//! Checks and repairs a volume that nobody has mounted.
//!
//! It shares no code with `allmend-fs`, so a mistake there is not repeated here. It empties the journals
//! (`journals`) and takes a `survey`: the `ledgers`, a `census` of all files and their `contents`, the
//! `namespace`, and everyone's `claims` against the `bitmaps`. A `repair` works from the survey. Whatever
//! the disk holds, none of this panics or goes on for ever. A repair's memory is in proportion to the metadata
//! that is really there. A mere check first passes the files through a `sieve`, so its memory goes by the damage.

mod bad_sectors;
mod bitmaps;
mod census;
mod claims;
mod contents;
mod coordination;
mod data;
mod exclusive;
mod finding;
mod fingerprint;
mod growth;
mod inspect;
mod journals;
mod ledgers;
mod mark;
mod moving;
mod namespace;
mod paths;
mod piecemeal;
mod quotas;
mod repair;
mod report;
mod salvage;
mod sieve;
mod slot_pages;
mod snapshots;
mod superblock;
mod survey;
mod trash;
mod tree;
mod unreadable;
mod volume;

use std::rc::Rc;

use allmend_device::Disk;
use allmend_format::{BlockAddr, SuperblockError, VolumeId};
pub use data::Data;
pub use finding::{Finding, Findings, Problem, Subject};
pub use inspect::{Target, inspect};
pub use piecemeal::{Checker, Metadata};
use repair::{Ending, Hazard};
pub use report::{Report, Usage};
use survey::Survey;
pub use unreadable::Sectors;
use unreadable::Unreadable;
use volume::Volume;

/// The result of a check.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why there is no report. Damage is not an error.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Disk(#[from] allmend_device::Error),
    #[error(transparent)]
    Cluster(#[from] allmend_cluster::Error),
    #[error(transparent)]
    Journal(#[from] allmend_journal::Error),
    #[error(transparent)]
    Superblock(#[from] SuperblockError),
    #[error(
        "the superblock is damaged and no copy was found; if the disk has been enlarged, give its former size with --old-size, and otherwise restore the volume from a snapshot"
    )]
    NoSuperblock,
    #[error(
        "the disk holds {}, but --volume names {expected}; check the URL",
        found.map_or("no volume".to_owned(), |found| format!("volume {found}"))
    )]
    OtherVolume { found: Option<VolumeId>, expected: VolumeId },
    #[error("the volume has grown since the disk had that size; give a later one with --old-size, or none")]
    OutdatedCopy,
    #[error(
        "the superblock found at that size does not fit the volume's first ledger, so it may be a file's data; give another with --old-size, or none"
    )]
    UnprovenCopy,
    #[error("the volume has {needed} blocks and the disk only {blocks}; give the disk its size back")]
    Shrunk { needed: u64, blocks: u64 },
    #[error("the volume grew just as the check began; run it again")]
    Grown,
    #[error(
        "block {0} reads differently from one moment to the next; see to the disk, and then run this again"
    )]
    Unsteady(BlockAddr),
    #[error(
        "the disk cannot read some sectors, and the repair has stopped rather than discard what they hold; \
         see to the disk and run it again, or if they are lost for good, add --lost-sectors {0}"
    )]
    Unreadable(Sectors),
    #[error(
        "the disk fails more of the sectors through which nodes coordinate than can be moved; \
         see to it, or copy the volume to a sound disk, and run this again"
    )]
    TooManyToMove,
    #[error(
        "the storage behind the thin disk has no room for the repair, which has stopped; the volume can be mounted, \
         so delete some files or enlarge the storage, and run this again"
    )]
    NoStorage,
    #[error(
        "the storage behind the thin disk has no room to separate the files that share blocks, and a mount could \
         damage them further; enlarge the storage, and run this again"
    )]
    NoStorageToSeparate,
    #[error("{0}")]
    NotFound(String),
    #[error("cannot write the output: {0}")]
    Output(#[from] std::io::Error),
}

/// How to check.
#[derive(Clone, Default)]
pub struct Options {
    /// Mend what is found.
    pub repair: bool,
    /// Also read all the files' data, and hold it against its checksums.
    pub data: bool,
    /// Refuse a disk that holds any other volume.
    pub volume: Option<VolumeId>,
    /// Where the volume ends, if the disk has been enlarged since. Used only if the first block is damaged.
    pub old_disk_bytes: Option<u64>,
    /// Let a repair take LUNs that are from different times, and make one volume of them.
    pub mixed_luns: bool,
    /// The sectors that a repair may take for lost, if it cannot read them.
    pub lost_sectors: Sectors,
    /// Told of each finding before a repair acts on it.
    pub announce: Option<Announce>,
    /// Told often how far the work has come.
    pub progress: Option<Rc<dyn Fn(Progress)>>,
}

/// See [`Options::announce`].
pub type Announce = Rc<dyn Fn(&Finding)>;

/// How far a stage has come. A repair goes through the stages several times.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// What is being done.
    pub stage: Stage,
    /// How much of it is done.
    pub done: u64,
    /// How much there is, as far as a damaged volume tells.
    pub total: u64,
}

/// A part of the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Reading every file.
    Files,
    /// Reading the bitmaps.
    Space,
    /// Searching leaked blocks for inodes.
    Search,
    /// Rebuilding files.
    Repair,
}

impl Options {
    fn tell(&self, stage: Stage, done: u64, total: u64) {
        if let Some(progress) = &self.progress {
            progress(Progress { stage, done, total });
        }
    }
}

/// Checks the volume on `disk`, which must be a session that has never registered.
///
/// It fails if a node has the volume mounted, and no node can mount it meanwhile.
#[allmend_env::boxed]
pub async fn check(disk: &Disk, options: Options) -> Result<Report> {
    let unreadable = Rc::new(Unreadable::new(options.lost_sectors.clone()));
    let found = match (superblock::find(disk, options.old_disk_bytes, &unreadable).await, options.volume) {
        (Ok(found), Some(expected)) if found.superblock.volume != expected => {
            return Err(Error::OtherVolume { found: Some(found.superblock.volume), expected });
        }
        (Err(Error::Superblock(SuperblockError::NotAllmend)), Some(expected)) => {
            return Err(Error::OtherVolume { found: None, expected });
        }
        (found, _) => found?,
    };
    let mut report = Report::default();
    found.note_spoilt(&mut report.found);
    let superblock::Found { superblock, spoilt, doubtful, was_marked } = found;
    // A feature that is unknown here may own blocks, which would be reported as leaks and then freed.
    superblock.features.check_writable()?;
    if doubtful && !options.repair {
        return Ok(report);
    }
    let luns = allmend_luns::Luns::several(disk);
    let mixed = luns.filter(|_| options.repair && options.mixed_luns);
    mixed.inspect(|luns| luns.accept_any_age());
    if let Some(luns) = luns {
        luns.reach_all().await?;
    }
    let mut volume = Volume::new(disk, &superblock, unreadable);
    let Some(mut exclusive) = exclusive::take(&mut volume, &options, &mut report.found).await? else {
        return Ok(report);
    };
    report.reserved_again = exclusive.reserved_again();
    let outcome = async {
        // The last writes of whoever was just fenced can be read, and the disk could still lose them.
        disk.flush().await?;
        let is_marked = superblock::check_unchanged(disk, &volume.unreadable, &volume.superblock).await?;
        if is_marked && exclusive.mended().is_empty() {
            let detail = "a repair was begun and not finished; see its output for what it had found";
            report.found.note(Problem::UnfinishedRepair, Subject::Volume, detail);
        }
        if let Some(addr) = spoilt.filter(|_| options.repair) {
            mark::before_changing(&volume, &options, &mut report.found).await?;
            if addr == superblock.copy_addr() {
                superblock::write_copy(&volume).await?;
            } else if !superblock::is_readable(&volume).await? {
                moving::move_superblock(&mut volume).await?;
            }
        }
        let has_bad_copy = superblock::check_luns(disk, &mut report.found).await?;
        if mixed.is_some() {
            report.found.note(
                Problem::Superblock,
                Subject::Volume,
                "its LUNs are taken to be from different times",
            );
        }
        if let Some(luns) = luns.filter(|_| options.repair) {
            if has_bad_copy || mixed.is_some() {
                mark::before_changing(&volume, &options, &mut report.found).await?;
            }
            luns.rewrite_copies().await?;
        }
        // From here on the mark keeps nodes out.
        if let Some(luns) = mixed {
            luns.level().await?;
        }
        moving::check_keepers(&mut volume, &options, &mut report.found).await?;
        let before_losses = report.found.counts.clone();
        if !bad_sectors::check_table(&mut volume, &options, &mut report).await? {
            return Ok(());
        }
        let left = journals::empty_all(&volume, &mut exclusive, is_marked, &options, &mut report).await?;
        // That journal's replay would later overwrite whatever was repaired now.
        if !left.is_empty() {
            report.remaining = Some(left);
            return Ok(());
        }
        let volume = volume.afresh();
        if options.repair {
            repair::restore_torn(&volume, is_marked).await?;
        }
        // What has been mended before the table of bad sectors holds nothing of the files.
        let has_lost = was_marked
            || mixed.is_some()
            || report.found.counts.contains_key(&Problem::UnfinishedRepair)
            || report.found.counts != before_losses;
        let hazard = if has_lost { Hazard::LostChanges } else { Hazard::None };
        walk(&volume, &options, hazard, &mut report).await
    }
    .await;
    let released = exclusive.release().await;
    outcome?;
    released?;
    Ok(report)
}

/// Surveys the files, repairs them if asked to, and fills in `report`.
async fn walk(volume: &Volume, options: &Options, hazard: Hazard, report: &mut Report) -> Result<()> {
    let with_data = Volume { reads_data: options.data, ..volume.clone() };
    let mut survey = match options.repair {
        true => Survey::take(volume, options).await?,
        false => Survey::take_of_damage(&with_data, options).await?,
    };
    report.found.absorb(paths::findings_with_paths(volume, &survey).await?);
    if options.repair {
        report.remaining = Some(Findings::default());
    }
    if options.repair && !report.found.is_empty() {
        mark::before_changing(volume, options, &mut report.found).await?;
        survey = match repair::run(volume, survey, options, hazard).await? {
            Ending::Finished(survey) => *survey,
            Ending::NoStorage => return mark::clear(volume).await.and(Err(Error::NoStorage)),
        };
        report.remaining = Some(paths::findings_with_paths(volume, &survey).await?);
        if !superblock::is_readable(volume).await? {
            let detail = "the disk cannot read it even once rewritten; copy the volume to a sound disk";
            report.remaining.get_or_insert_default().note(
                Problem::Superblock,
                Subject::Blocks(BlockAddr(0).into()),
                detail,
            );
        }
        if !superblock::has_copy(volume).await? {
            let detail = "the disk does not keep the superblock's copy; the volume works without, and growing it makes a new one";
            let subject = Subject::Blocks(volume.superblock.copy_addr().into());
            report.remaining.get_or_insert_default().note(Problem::Superblock, subject, detail);
        }
        // Even if damage remains: what the repair lacks may be free space, which only a mount can make.
        mark::clear(volume).await?;
    }
    report.usage = survey.usage;
    report.walked = true;
    drop(survey);
    // A repair walks the volume several times, and can do nothing for the data.
    if options.repair && options.data {
        let survey = Survey::take_of_damage(&with_data, options).await?;
        let mut bad_data = paths::findings_with_paths(volume, &survey).await?;
        bad_data.counts.retain(|problem, _| *problem == Problem::BadData);
        bad_data.described.retain(|finding| finding.problem == Problem::BadData);
        report.found.absorb(bad_data.clone());
        report.remaining.get_or_insert_default().absorb(bad_data);
    }
    Ok(())
}
