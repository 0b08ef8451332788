//! How a journal fails. Whatever waiting can cure has been retried further down.

use allmend_format::Slot;

/// The result of a call on a journal.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a journal cannot be written or replayed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// This node is fenced, or the disk cannot be read or written.
    #[error(transparent)]
    Disk(#[from] allmend_iscsi::Error),
    /// The journal takes no more transactions.
    #[error("the journal is closed")]
    Closed,
    /// The sector that says where the journal begins is not sound.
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
}

impl Error {
    /// Whether the cause is that this node has been fenced.
    pub fn is_fenced(&self) -> bool {
        *self == Self::Disk(allmend_iscsi::Error::Fenced)
    }
}
