//! What a crash would take just now, for the sake of those who would outlive it: jobs on a mount that rejoins, and other nodes.

use std::rc::Rc;

use allmend_format::FileId;
use allmend_journal::Lsn;

use crate::error::Result;
use crate::inode::{Exclusive, Inode};
use crate::{Caller, Fs, interrupt};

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

/// Held by a change that keeps its file locked until it is durable. Nobody can have seen it, so it is not [`Unconfirmed`].
pub(crate) struct Withheld<'a>(&'a Exclusive);

impl<'a> Withheld<'a> {
    /// Must come before the change. `None` if earlier writes, which may have been seen, are still buffered.
    pub fn begin(locked: &'a Exclusive) -> Option<Self> {
        (!locked.has_unwritten()).then(|| {
            locked.last_shown.set(Some(locked.last_essential.get()));
            Self(locked)
        })
    }
}

impl Drop for Withheld<'_> {
    fn drop(&mut self) {
        self.0.last_shown.take();
    }
}

impl Fs {
    /// Has a reader of any file wait until its last change is durable, so that no takeover can undo what he has seen. It is
    /// for a node on which the maker of each change waits for that anyway.
    pub fn show_only_durable_changes(&self) {
        self.shows_only_durable.set(true);
    }

    /// Empties the buffer of `inode`, whose lock admits no writer just now. A failure is counted in the inode.
    pub(crate) async fn write_back_beside_readers(&self, inode: &Rc<Inode>) {
        let _alone = inode.buffer_gate().write_owned().await;
        self.write_back(&Exclusive::without_guard(inode.clone())).await.ok();
    }

    /// What a reader of `file` may have seen here, and a crash would undo.
    pub fn unconfirmed(&self, file: FileId) -> Option<Unconfirmed> {
        let inodes = self.inodes.borrow();
        let inode = inodes.get(&file)?;
        let last = match inode.last_shown.get() {
            Some(last) => last,
            None if inode.has_unwritten() => return Some(Unconfirmed::Writes),
            None => inode.last_essential.get(),
        };
        Some(Commit(last)).filter(|it| !self.is_committed(*it)).map(Unconfirmed::Changes)
    }

    /// Whether a crash would take nothing of `file`, nor of any path that has led to it.
    pub fn is_confirmed_with_names(&self, file: FileId) -> bool {
        // A node that rejoins lets no walk pass a name that is not durable. See `needed_to_show`.
        self.unconfirmed(file).is_none()
            && (self.orphans.spared.rejoins.get() || self.journal.is_durable(self.last_new_path.get()))
    }

    /// The version of the contents of `file`, if its lock is here and they are durable. Any other version may come twice.
    pub fn durable_version(&self, file: FileId) -> Option<u64> {
        let inode = self.inodes.borrow().get(&file).cloned()?;
        let is_durable = !inode.has_unwritten() && self.is_committed(Commit(inode.last_essential.get()));
        is_durable.then(|| inode.fields().content_version.get())
    }

    /// Every transaction so far, unless they are all durable.
    pub fn open_commit(&self) -> Option<Commit> {
        Some(Commit(self.journal.last())).filter(|it| !self.is_committed(*it))
    }

    /// The last transaction that must be durable before another node makes a change for `caller`. A crash must not keep that
    /// change and lose what the caller did before it.
    pub(crate) fn last_before(&self, caller: &dyn Caller) -> Lsn {
        if caller.has_left_nothing_unconfirmed() { Lsn::ZERO } else { self.last_essential.get() }
    }

    /// Makes the running call's change of `files` durable. If a directory's owner has made it, that leaves only what the call
    /// has since done to those files, and the commits that other calls have under way are not waited for.
    #[allmend_env::boxed]
    pub async fn commit_change(&self, files: &[FileId]) -> Result<()> {
        if !interrupt::is_made_by_owner() {
            return self.commit_all().await;
        }
        let last_of = |file| Some(self.inodes.borrow().get(file)?.last_essential.get());
        self.journal.durable(files.iter().filter_map(last_of).max().unwrap_or_default()).await?;
        self.expect_not_stopped()
    }

    /// Whether they would survive a crash.
    pub fn is_committed(&self, commit: Commit) -> bool {
        self.journal.is_durable(commit.0)
    }

    /// Makes the changes to `file` durable if another node has it open. An `fsync` there covers them, and nothing could tell
    /// it that they had died with this node.
    #[allmend_env::boxed]
    pub async fn confirm_if_open_elsewhere(&self, file: FileId) -> Result<()> {
        if file.is_directory() || self.unconfirmed(file).is_none() {
            return Ok(());
        }
        let is_open = self.is_open_elsewhere(&self.exclusive(file).await?).await?;
        if is_open { self.confirm_writes(file).await } else { Ok(()) }
    }

    /// Returns once the writes to `file` so far are durable, or their loss is. It fails if the node has stopped.
    #[allmend_env::boxed]
    pub async fn confirm_writes(&self, file: FileId) -> Result<()> {
        let written = self.write_back_if_buffered(file).await;
        self.commit_all().await?;
        if self.unconfirmed(file) == Some(Unconfirmed::Writes) { written } else { Ok(()) }
    }
}
