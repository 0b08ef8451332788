//! Why a call, a mount or a format fails.

use allmend_format::quota::{Amount, QuotaId};
use allmend_format::{BlockAddr, Damage, Feature, PlanError, SuperblockError};

/// What a call on the file system returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call on the file system failed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("no such name")]
    NotFound,
    #[error("the name exists")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error("the request makes no sense")]
    Invalid,
    #[error("the operation is not permitted")]
    NotPermitted,
    #[error("the file cannot be both run and written")]
    Running,
    #[error("the file's permissions forbid it")]
    Denied,
    #[error("the file has too many links")]
    TooManyLinks,
    #[error("the file would be too large")]
    TooLarge,
    #[error("nothing of the kind lies past that offset")]
    PastEnd,
    #[error("no such attribute")]
    NoAttribute,
    #[error("the names of the attributes are too long to list")]
    TooManyAttributes,
    #[error("this user holds too many locks on this node")]
    TooManyLocks,
    #[error("the directories lie too deep to move one between them")]
    TooDeep,
    #[error("the call was interrupted")]
    Interrupted,
    #[error("the volume is full")]
    NoSpace,
    #[error("the quota is used up")]
    OverQuota,
    /// The call asks the other nodes for more and starts again, so no caller sees this.
    #[error("this node's allowance is used up")]
    NoAllowance { quota: QuotaId, need: Amount },
    #[error("the two places have different quotas")]
    OtherQuota,
    #[error("the directory has no quota")]
    NoQuota,
    #[error("this node could not read the trees' limits, and which have a trash")]
    NoPolicy,
    #[error("another quota is being added or removed")]
    QuotaBusy,
    #[error("the volume has as many quotas as it can")]
    TooManyQuotas,
    #[error("not every node could be told")]
    NotPublished,
    #[error("another node has given an answer that makes no sense")]
    Unanswered,
    #[error("the volume lacks the feature {0}")]
    FeatureOff(Feature),
    /// A transaction was refused, and its call makes room and starts again. No caller sees this.
    #[error("the ledger is too full")]
    Crowded(Lack),
    /// A shared lock was lost with the lease while a call read under it. The call starts again, so no caller
    /// sees this.
    #[error("this node's lease was declared void")]
    LeaseVoid,
    /// The file was deleted since its id was learned. Looking its name up again settles it.
    #[error("the file no longer exists")]
    Stale,
    /// See [`Caller::may_remove`](crate::Caller::may_remove) and [`WriteAt::EndAt`](crate::WriteAt::EndAt).
    #[error("what the caller found is elsewhere by now")]
    Displaced,
    /// See [`Caller::means`](crate::Caller::means).
    #[error("the name stands for another file than the caller means")]
    OtherFile,
    /// Nothing is written, since a silent node may have the file's pages. See [`Fs::outlast_silent_pages`](crate::Fs::outlast_silent_pages).
    #[error("a silent node may have pages of the file")]
    SilentPages,
    /// The call starts again, so no caller sees this.
    #[error("another node has taken a directory while the call waited for its other locks")]
    Contended,
    #[error("writes to the file could not be stored; the log of the node that made them says why")]
    WritesLost,
    #[error(
        "an earlier node had begun the change, and its receipt is no longer to be had or its bytes have been written over"
    )]
    InDoubt,
    #[error("block {block} is corrupt: {damage}")]
    Corrupt { block: BlockAddr, damage: Damage },
    #[error("the file's block at offset {offset} fails its checksum")]
    BadSum { offset: u64 },
    #[error(transparent)]
    Disk(#[from] allmend_device::Error),
    #[error("a lock cannot be had until somebody has seen to the disk; the nodes' logs say why")]
    Blocked,
    #[error(
        "no other node can keep this one's locks meanwhile; try again once one of this release is mounted"
    )]
    NoTrustee,
    #[error("this node has stopped")]
    Stopped,
}

/// What a node's ledger had no room for.
#[derive(Clone, Copy, Debug)]
pub enum Lack {
    /// The entries of a transaction as it was made.
    Cells,
    /// One more orphan.
    Orphan {
        /// If some node has the file open, so that it would stay listed: the user whose share it would take.
        open_for: Option<u32>,
    },
}

impl Error {
    /// The number that a program sees.
    pub fn errno(&self) -> i32 {
        match self {
            Self::NotFound => libc::ENOENT,
            Self::Exists => libc::EEXIST,
            Self::NotDirectory => libc::ENOTDIR,
            Self::IsDirectory => libc::EISDIR,
            Self::NotEmpty => libc::ENOTEMPTY,
            Self::NameTooLong => libc::ENAMETOOLONG,
            Self::Invalid => libc::EINVAL,
            Self::NotPermitted => libc::EPERM,
            Self::Running => libc::ETXTBSY,
            Self::Denied => libc::EACCES,
            Self::TooManyLinks => libc::EMLINK,
            Self::TooLarge => libc::EFBIG,
            Self::PastEnd => libc::ENXIO,
            Self::NoAttribute | Self::NoQuota => libc::ENODATA,
            Self::NoSpace | Self::Crowded(_) | Self::Disk(allmend_device::Error::NoSpace) => libc::ENOSPC,
            Self::TooManyAttributes => libc::E2BIG,
            // Programs such as `mv` then copy instead.
            Self::TooDeep | Self::OtherQuota => libc::EXDEV,
            Self::OverQuota | Self::NoAllowance { .. } => libc::EDQUOT,
            Self::QuotaBusy | Self::OtherFile => libc::EBUSY,
            Self::TooManyQuotas => libc::ERANGE,
            Self::NotPublished => libc::EAGAIN,
            Self::Unanswered => libc::EIO,
            Self::FeatureOff(_) => libc::ENOPKG,
            Self::TooManyLocks => libc::ENOLCK,
            Self::NoTrustee => libc::EBUSY,
            Self::Interrupted => libc::EINTR,
            Self::SilentPages => libc::EAGAIN,
            Self::Stale | Self::Displaced | Self::LeaseVoid | Self::Contended => libc::ESTALE,
            Self::WritesLost
            | Self::InDoubt
            | Self::Corrupt { .. }
            | Self::BadSum { .. }
            | Self::Disk(_)
            | Self::Blocked
            | Self::NoPolicy
            | Self::Stopped => libc::EIO,
        }
    }

    /// Reports a corrupt block in the log, since the caller will see no more than `EIO`.
    pub(crate) fn corrupt(block: BlockAddr, damage: Damage) -> Self {
        tracing::error!(
            "block {block} is corrupt: {damage}; unmount everywhere and run `allmend fsck --repair`"
        );
        Self::Corrupt { block, damage }
    }
}

impl From<allmend_cluster::Stopped> for Error {
    fn from(_: allmend_cluster::Stopped) -> Self {
        Self::Stopped
    }
}

/// A journal that fails once has failed for good, and takes the node with it.
impl From<allmend_journal::Error> for Error {
    fn from(_: allmend_journal::Error) -> Self {
        Self::Stopped
    }
}

/// Why a volume could not be made or mounted.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum VolumeError {
    #[error("the disk already holds {0}; pass --force to destroy it")]
    Occupied(&'static str),
    #[error(
        "a volume has appeared on the disk meanwhile, and is left as it is; was `allmend mkfs` run twice?"
    )]
    Overtaken,
    #[error("the disk is smaller than the volume on it; check that the URL names the right one")]
    Truncated,
    #[error("the change did not finish: {0}; nothing is harmed, and the command can be run again")]
    Unfinished(String),
    #[error("an older release is running on {}; upgrade or unmount it there, and run this again", .0.join(", "))]
    Outdated(Vec<String>),
    #[error(
        "the volume is mounted by {0}, and no node answers; run this on a machine that can reach the nodes"
    )]
    OutOfReach(String),
    #[error("{0}")]
    Lun(String),
    #[error("LUN {index} ({url}): {error}")]
    OnLun { index: usize, url: String, error: Box<VolumeError> },
    #[error(transparent)]
    Growth(#[from] allmend_format::GrowthError),
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error(transparent)]
    Superblock(#[from] SuperblockError),
    #[error(transparent)]
    Disk(#[from] allmend_device::Error),
    #[error(transparent)]
    Cluster(#[from] allmend_cluster::Error),
    #[error(transparent)]
    Journal(#[from] allmend_journal::Error),
    #[error(transparent)]
    Fs(#[from] Error),
}
