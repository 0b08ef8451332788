//! Holding a file or a group still, with its newest blocks at their homes, so that a scrub can judge what the disk has.

use allmend_cluster::RemappedDisk;
use allmend_format::{Block, FileId, GroupId, Superblock};
use allmend_locks::{Guard, Mode};

use crate::inode::Shared;
use crate::silent::restart_if_void;
use crate::{Fs, Lock, Result};

/// A file that no node can change while this lives, and whose metadata is all at home.
pub struct FileAtRest<'a> {
    fs: &'a Fs,
    locked: Shared,
    /// Otherwise its lock is given up again, so that a scrub does not crowd out what jobs use.
    was_in_use: bool,
}

/// The same for an allocation group.
pub struct GroupAtRest {
    _guard: Guard,
}

impl Fs {
    /// The disk, with its bad sectors replaced, and the volume's geometry.
    pub fn medium(&self) -> (&RemappedDisk, &Superblock) {
        (&self.disk, &self.superblock)
    }

    /// Brings `file` to rest. It is `Stale` if it has been freed, or if its inode is damaged.
    #[allmend_env::boxed]
    pub async fn file_at_rest(&self, file: FileId) -> Result<FileAtRest<'_>> {
        if file != self.root() && !self.is_plausible(file) {
            return Err(crate::Error::Stale);
        }
        let was_in_use = self.locks.holds(Lock::File(file).key()).is_some();
        let locked = match self.shared(file).await {
            Err(crate::Error::Stale) if self.superblock.features.may_have_trash() => {
                let lock = async || self.take_lock(Lock::File(file).key(), Mode::Shared).await;
                restart_if_void(async || self.load_even_if_trashed(file, lock().await?).await).await?
            }
            locked => locked?,
        };
        let at_rest = FileAtRest { fs: self, locked, was_in_use };
        if self.journal.holds(file.into()) {
            self.journal.write_home(file.into()).await?;
        }
        Ok(at_rest)
    }

    /// Gives up the lock of a file that was fetched for a scrub, unless a job has come to use it.
    pub(crate) fn end_visit(&self, file: FileId) {
        if self.inodes.borrow().get(&file).is_none_or(|inode| !inode.is_cached_above.get()) {
            self.locks.forget(Lock::File(file).key());
        }
    }

    /// Brings the header and the bitmaps of `group` to rest.
    #[allmend_env::boxed]
    pub async fn group_at_rest(&self, group: GroupId) -> Result<GroupAtRest> {
        let _guard = self.take_lock(Lock::Group(group).key(), Mode::Exclusive).await?;
        self.journal.write_home(group.into()).await?;
        Ok(GroupAtRest { _guard })
    }

    /// Counts and logs damage that a scrub has found.
    pub fn note_scrubbed_damage(&self, what: impl std::fmt::Display) {
        self.counters.scrub_findings.update(|count| count + 1);
        tracing::error!("a scrub has found damage: {what}");
    }
}

impl FileAtRest<'_> {
    /// Its inode, as this node knows it.
    pub fn inode(&self) -> Block {
        self.locked.block()
    }

    /// Fails unless the lock has held until now. This node may have been paused meanwhile.
    #[allmend_env::boxed]
    pub async fn confirm(&self) -> Result<()> {
        self.fs.cluster.lease().await?;
        self.fs.expect_not_void(self.locked.id)
    }
}

impl Drop for FileAtRest<'_> {
    fn drop(&mut self) {
        if !self.was_in_use {
            self.fs.end_visit(self.locked.id);
        }
    }
}
