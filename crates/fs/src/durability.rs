//! What a crash would take just now, for a mount that outlives its node and must know which jobs depend on it.

use allmend_format::FileId;
use allmend_journal::Lsn;

use crate::Fs;
use crate::error::Result;

/// The transactions up to one point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Commit(Lsn);

/// What of a file is not durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unconfirmed {
    /// It is all in these transactions.
    Changes(Commit),
    /// Some writes have yet to get one. See [`Fs::confirm_writes`].
    Writes,
}

impl Fs {
    /// What a reader of `file` may have seen here, and a crash would undo.
    pub fn unconfirmed(&self, file: FileId) -> Option<Unconfirmed> {
        let inodes = self.inodes.borrow();
        let inode = inodes.get(&file)?;
        if inode.has_unwritten() {
            return Some(Unconfirmed::Writes);
        }
        Some(Commit(inode.last_change.get())).filter(|it| !self.is_committed(*it)).map(Unconfirmed::Changes)
    }

    /// Every transaction so far, unless they are all durable.
    pub fn open_commit(&self) -> Option<Commit> {
        Some(Commit(self.journal.last())).filter(|it| !self.is_committed(*it))
    }

    /// Whether they would survive a crash.
    pub fn is_committed(&self, commit: Commit) -> bool {
        self.journal.is_durable(commit.0)
    }

    /// Returns once the writes to `file` so far are durable, or their loss is. It fails if the node has stopped.
    pub async fn confirm_writes(&self, file: FileId) -> Result<()> {
        let written = self.write_back_if_buffered(file).await;
        self.commit_all().await?;
        if self.unconfirmed(file) == Some(Unconfirmed::Writes) { written } else { Ok(()) }
    }
}
