//! Letting root take away a name whose inode cannot be read, so that one bad block need not wait for `fsck`.
//!
//! Only the directory changes. Nothing is known of the file, which may have other names, so its blocks stay
//! taken. The next repair frees them, and puts a directory's children in `lost+found`.

use std::cell::RefCell;

use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_locks::Mode;
use rustc_hash::FxHashSet;

use super::entries::{LockedTarget, Target};
use crate::inode::{Provisional, Tree, now};
use crate::names::Directories;
use crate::space::Reservation;
use crate::{Caller, Capability, EXECUTE, Error, Lock, Result};

/// The files that root has been shown although their inodes are damaged. Any other id that leads to no inode is
/// taken for a deleted file's.
#[derive(Default)]
pub(crate) struct Damaged(RefCell<FxHashSet<FileId>>);

impl Damaged {
    pub fn contains(&self, file: FileId) -> bool {
        self.0.borrow().contains(&file)
    }
}

impl Error {
    /// Whether a block is corrupt, or the disk cannot read it.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Disk(allmend_device::Error::Medium(_)))
    }
}

impl Directories {
    /// What `name` in `dir` stands for, if its inode is damaged and `caller` may discard it.
    pub async fn find_damaged(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<(FileId, FileKind)>> {
        if !caller.is_capable(Capability::SysAdmin, 0, 0) {
            return Ok(None);
        }
        let found = {
            let locked = self.inodes.shared(dir).await?;
            locked.expect_directory()?;
            locked.permissions(&self.volume).await?.check(caller, EXECUTE)?;
            Tree::of(&self.volume, &locked).find(name).await?
        };
        let Some(Target { file, kind }) = found else { return Ok(None) };
        // A file that is deleted loses its name first, so one that still has it afterwards was not.
        if !is_unreadable(self.getattr(file).await)? || self.resolve(dir, name).await?.0 != Some(file) {
            return Ok(None);
        }
        self.damaged.0.borrow_mut().insert(file);
        Ok(Some((file, kind)))
    }

    /// Removes `name` from `dir` if [`Directories::find_damaged`] finds it, and returns its file.
    pub async fn discard_damaged(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<FileId>> {
        let Some((file, _)) = self.find_damaged(dir, name, caller).await? else { return Ok(None) };
        let attempt = async |space: &Reservation| {
            self.inodes
                .provisionally(async |it| self.discard(it, (dir, name), file, caller, space).await)
                .await
        };
        Ok(self.allocator.with_space(attempt).await?.then_some(file))
    }

    /// False if the name no longer stands for `file`.
    async fn discard(
        &self,
        provisional: &Provisional<'_>,
        (dir, name): (FileId, &[u8]),
        file: FileId,
        caller: &dyn Caller,
        space: &Reservation,
    ) -> Result<bool> {
        // Other nodes may remember the name under either of the file's locks.
        let locks = [Lock::Access(file.block()), Lock::File(file), Lock::File(dir)];
        let mut guards = self.lock_inodes(&locks.map(|lock| (lock.key(), Mode::Exclusive))).await?;
        let parent = provisional.load_exclusive(dir, guards.pop().expect("one for each key")).await?;
        parent.permissions(&self.volume).await?.check_change(caller)?;
        let found = Tree::of(&self.volume, &parent).find(name).await?;
        let Some(target) = found.filter(|it| it.file == file && !parent.is_prepared()) else {
            return Ok(false);
        };
        let mut edit = self.inodes.edit(&parent, space);
        edit.set_entry(name, Some(LockedTarget::damaged(target, &guards[1])), None, now()).await?;
        self.inodes.commit([edit]).await?;
        self.accesses.forget(file.block());
        self.hints.note(dir, name, None);
        tracing::warn!(
            "removed a name of the damaged inode {file}; its space stays taken until `allmend fsck --repair`"
        );
        Ok(true)
    }
}

fn is_unreadable<T>(read: Result<T>) -> Result<bool> {
    match read {
        Ok(_) => Ok(false),
        Err(error) if error.is_damage() || matches!(error, Error::Stale) => Ok(true),
        Err(error) => Err(error),
    }
}
