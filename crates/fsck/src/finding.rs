//! What can be wrong with a volume, and a list of it that is long only if much data is lost.

use std::collections::BTreeMap;
use std::fmt;

use allmend_format::{BlockAddr, Extent, FileId, GroupId, Slot};
use serde::{Deserialize, Serialize};

/// How many findings of one kind are described. The rest are only counted, unless they may cost data.
const DESCRIBED_MAX: u64 = 100;

/// A kind of damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// The superblock or its copy is unusable, or they differ.
    Superblock,
    /// A slot's control sector or journal, or the view, is unusable.
    Slot,
    /// A metadata block cannot be read, fails its checksum, or is not the one that belongs there.
    BadBlock,
    /// A tree node is at the wrong level, or holds keys that belong elsewhere.
    TreeOrder,
    /// A tree node is not the version that its parent expects: a write was lost.
    TreeVersion,
    /// An item in a tree makes no sense for its file.
    BadItem,
    /// A file that was never given a hole has a size over blocks that were never written.
    SizeOverUnwritten,
    /// A file has written blocks past its size, and is not being trimmed.
    DataPastSize,
    /// A directory's count of entries, or an inline file's size, is wrong.
    Size,
    /// A file's count of blocks is wrong.
    BlockCount,
    /// A file's count of links is wrong.
    LinkCount,
    /// A directory does not know the directory that holds it.
    Parent,
    /// A name lies under a key where no lookup will find it.
    MisfiledName,
    /// A directory has the same name twice.
    DuplicateName,
    /// A name leads to no inode.
    DanglingName,
    /// A name states the wrong kind of file.
    NameKind,
    /// A directory has a second name.
    DirectoryNamedTwice,
    /// A directory lies within itself.
    DirectoryLoop,
    /// A file has links and no name.
    Unreachable,
    /// A file waits to be deleted or trimmed, and no ledger lists it.
    UnlistedOrphan,
    /// A ledger contradicts itself or lists space that cannot be.
    Ledger,
    /// The ledgers' totals are not the volume's use.
    Totals,
    /// Blocks belong to two files or pools.
    OwnedTwice,
    /// Blocks belong to a file or a pool, and a bitmap offers them to others.
    MarkedFree,
    /// Blocks have left their group and belong to nothing.
    Leaked,
    /// A group's header miscounts its bitmaps.
    GroupCount,
    /// The file that records the quotas is missing, or makes no sense.
    QuotaFile,
    /// An inode names a quota that does not exist, or not that of its tree; or a quota's record misplaces it.
    QuotaLabel,
    /// A quota's counters are not what its files own.
    QuotaCount,
    /// An earlier repair did not run to its end.
    UnfinishedRepair,
    /// A block of a file's data cannot be read, or fails its checksum. Only a scrub looks, and a check of the data.
    BadData,
    /// The trash's records and the files that it keeps do not agree.
    Trash,
    /// What snapshots keep is damaged, or does not agree with its records.
    Snapshots,
}

/// What a finding is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it")]
pub enum Subject {
    Volume,
    Slot(Slot),
    Group(GroupId),
    Inode(BlockAddr),
    Blocks(Extent),
}

impl From<FileId> for Subject {
    fn from(file: FileId) -> Self {
        Self::Inode(file.block())
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Volume => write!(f, "volume"),
            Self::Slot(slot) => write!(f, "slot {slot}"),
            Self::Group(group) => write!(f, "group {}", group.0),
            Self::Inode(block) => write!(f, "inode {block}"),
            Self::Blocks(Extent { start, blocks: 1 }) => write!(f, "block {start}"),
            Self::Blocks(extent) => write!(f, "blocks {}-{}", extent.start, extent.end().0 - 1),
        }
    }
}

/// Whether a repair of this may lose a file or change its bytes, so that it must be restored.
fn may_cost_data(problem: Problem, subject: Subject) -> bool {
    use Problem::*;
    match problem {
        BadBlock | TreeOrder | TreeVersion | BadItem | SizeOverUnwritten | DanglingName => {
            matches!(subject, Subject::Inode(_))
        }
        OwnedTwice | BadData => true,
        _ => false,
    }
}

/// One piece of damage.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// Its kind.
    pub problem: Problem,
    /// Where it is.
    pub subject: Subject,
    /// The subject's path, if it is a file that has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
    /// What was seen.
    pub detail: String,
    #[serde(skip)]
    pub(crate) mention: Mention,
}

/// What else a finding concerns, and so has to give the path of.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Mention {
    Nothing,
    /// One of the names that a directory has for a file. The subject is either of the two.
    Name {
        directory: FileId,
        file: FileId,
    },
    /// The files that claim the blocks.
    Rivals([Option<FileId>; 2]),
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { subject, path, detail, .. } = self;
        match path {
            Some(path) => write!(f, "{subject} ({}): {detail}", path.escape_debug()),
            None => write!(f, "{subject}: {detail}"),
        }
    }
}

/// All the damage that one walk found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    /// How much there is of each kind.
    pub counts: BTreeMap<Problem, u64>,
    /// The first hundred of each kind, and all that may cost data.
    pub described: Vec<Finding>,
    /// How many of those have been [announced](crate::Options::announce), and are not displayed again.
    #[serde(skip)]
    announced: usize,
}

impl Findings {
    /// Whether nothing was found.
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// How much was found.
    pub fn total(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Whether any damage is of this kind.
    pub fn has(&self, problem: Problem) -> bool {
        self.counts.contains_key(&problem)
    }

    pub(crate) fn note(&mut self, problem: Problem, subject: impl Into<Subject>, detail: impl fmt::Display) {
        self.note_mentioning(problem, subject.into(), detail, Mention::Nothing);
    }

    pub(crate) fn note_mentioning(
        &mut self,
        problem: Problem,
        subject: Subject,
        detail: impl fmt::Display,
        mention: Mention,
    ) {
        if self.count(problem, subject) {
            self.described.push(Finding {
                problem,
                subject,
                path: None,
                detail: detail.to_string(),
                mention,
            });
        }
    }

    /// Shows `listener` the findings that it has not been shown.
    pub(crate) fn announce(&mut self, listener: &dyn Fn(&Finding)) {
        self.described[self.announced..].iter().for_each(listener);
        self.announced = self.described.len();
    }

    /// Counts one more, and says whether it is to be described.
    fn count(&mut self, problem: Problem, subject: Subject) -> bool {
        let count = self.counts.entry(problem).or_default();
        *count += 1;
        *count <= DESCRIBED_MAX || may_cost_data(problem, subject)
    }

    /// Adds what `other` has.
    pub fn absorb(&mut self, mut other: Self) {
        for finding in other.described {
            other.counts.entry(finding.problem).and_modify(|count| *count -= 1);
            if self.count(finding.problem, finding.subject) {
                self.described.push(finding);
            }
        }
        for (problem, count) in other.counts {
            *self.counts.entry(problem).or_default() += count;
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.described[self.announced..].iter().try_for_each(|finding| writeln!(f, "{finding}"))?;
        match self.total() - self.described.len() as u64 {
            0 => Ok(()),
            more => writeln!(f, "and {more} more of the same kinds"),
        }
    }
}
