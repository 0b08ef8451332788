//! How a journal fails. Whatever waiting can cure has been retried further down.

use allmend_format::{BlockAddr, Slot};

/// The result of a call on a journal.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a journal cannot be written or replayed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// This node is fenced, or the disk cannot be read or written.
    #[error(transparent)]
    Disk(#[from] allmend_device::Error),
    /// The journal takes no more transactions.
    #[error("the journal is closed")]
    Closed,
    /// Neither the sector that says where the journal begins nor its copy is sound.
    #[error("the head of journal {0} is damaged; unmount everywhere and run `allmend fsck --repair`")]
    DamagedHead(Slot),
    /// Something that the disk had acknowledged does not read back. Nothing was replayed.
    #[error(
        "journal {slot} is damaged at byte {offset} of the disk ({problem}), so confirmed changes may be lost; \
         unmount everywhere and run `allmend fsck --repair`"
    )]
    Damaged {
        /// Whose journal.
        slot: Slot,
        /// Where on the disk the commit starts.
        offset: u64,
        /// What is wrong with it.
        problem: &'static str,
    },
    /// The disk cannot read what is either the last commit or the place for the next. Nothing was replayed.
    #[error(
        "the disk cannot read the end of journal {slot}, from byte {offset}, so confirmed changes may be lost; \
         see to the disk, or unmount everywhere and run `allmend fsck --repair`"
    )]
    UnreadableEnd {
        /// Whose journal.
        slot: Slot,
        /// Where on the disk the commit starts, if there is one.
        offset: u64,
    },
    /// The fault lies on the way from the disk, and the journal may well be sound.
    #[error("journal {0} reads differently every time; see to the path to the disk")]
    Unsteady(Slot),
    /// The journal is sound, and stays open. Its other blocks are home.
    #[error("the disk cannot write block {home}, which journal {slot} holds; see to the disk")]
    UnwritableHome {
        /// Whose journal.
        slot: Slot,
        /// One of the blocks that could not be written.
        home: BlockAddr,
    },
}

impl Error {
    /// Whether the cause is that this node has been fenced.
    pub fn is_fenced(&self) -> bool {
        *self == Self::Disk(allmend_device::Error::Fenced)
    }
}
