//! What the command asks of a node, and what it is told. A step travels as the name of an extended attribute.

use allmend_format::snapshot::Epoch;
use allmend_format::{FileId, GroupId, Slot};
use allmend_fs::{DeadlistPlace, TrashPlace};
use allmend_fsck::Problem;
use serde::{Deserialize, Serialize};

/// The start of the names that stand for steps. The number changes with the types below.
pub const ATTRIBUTE_PREFIX: &str = "system.allmend.scrub3.";

/// The most that an extended attribute can hold.
pub const OUTCOME_BYTES_MAX: usize = 65536;

/// A bounded piece of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Check the file or directory of which this is asked.
    Start,
    /// Check some files that a directory names, from this position on.
    Entries(FileId, u64),
    /// Read more of a file, from this block of it on.
    Data(FileId, u64),
    /// Check some groups from this one on, and before the first, the superblock.
    Groups(GroupId),
    /// Check some files in the trash, from this place on.
    Trash(TrashPlace),
    /// Check the file that records the quotas.
    QuotaFile,
    /// Check the file that lists the trash's bins.
    TrashFile,
    /// Check the ledgers and the quota counters of some slots, from this one on.
    Slots(Slot),
    /// Check the sectors through which the nodes coordinate.
    Coordination,
    /// Check some of what only snapshots have, from this place on.
    Snapshots(DeadlistPlace),
    /// Read more of a file as the snapshot of this epoch has it, from this block of it on.
    PastData(FileId, Epoch, u64),
}

/// What a step has found, and what is to follow.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// About the step's own subject.
    pub(crate) own: Verdict,
    /// About the files that it names.
    pub(crate) entries: Vec<(Vec<u8>, Verdict)>,
    /// What the disk was asked to read.
    pub(crate) bytes: u64,
    /// How much of that had no checksum to be held against.
    pub(crate) unverified_bytes: u64,
    /// If this was the start: a name for its subject that no other file shares, on any volume or copy of one.
    pub subject: Option<String>,
    /// How many files the volume has, if this was the start and that is its root.
    pub(crate) volume_files: Option<u64>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Verdict {
    pub damage: Vec<(Problem, String)>,
    /// What could not be done, and why.
    pub skipped: Vec<String>,
    /// How the check of this subject goes on.
    pub next: Option<Step>,
}

impl Step {
    /// The name of the attribute whose value is this step's outcome.
    pub fn attribute(self) -> String {
        ATTRIBUTE_PREFIX.to_owned() + &hex::encode(postcard::to_stdvec(&self).expect("a step can be encoded"))
    }

    /// The step that the name of an attribute stands for.
    pub fn from_attribute(name: &[u8]) -> Option<Self> {
        postcard::from_bytes(&hex::decode(name.strip_prefix(ATTRIBUTE_PREFIX.as_bytes())?).ok()?).ok()
    }
}

impl Outcome {
    /// As the value of an attribute.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("an outcome can be encoded")
    }

    /// Undoes [`Outcome::encode`].
    pub fn decode(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value).ok()
    }
}
