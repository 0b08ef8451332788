//! Letting root take away a name whose inode is corrupt, so that one bad block need not wait for `fsck`.
//! One that the disk cannot read keeps its name, since it may come back.
//!
//! Only the directory changes. Nothing is known of the file, which may have other names, so its blocks stay
//! taken. The next repair frees them, and puts a directory's children in `lost+found`.

use std::cell::RefCell;

use allmend_format::FileId;
use allmend_format::inode::FileKind;
use allmend_locks::Mode;
use rustc_hash::FxHashSet;

use super::entries::Target;
use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::inode::{Provisional, now};
use crate::space::Reservation;
use crate::{Caller, Capability, EXECUTE, Error, Fs, Lock, Result};

/// The files that have been shown although their inodes are corrupt. Any other id that leads to no inode is
/// taken for a deleted file's.
#[derive(Default)]
pub(crate) struct Damaged(RefCell<FxHashSet<FileId>>);

impl Damaged {
    pub fn contains(&self, file: FileId) -> bool {
        self.0.borrow().contains(&file)
    }
}

impl Fs {
    /// What `name` in `dir` stands for, if its inode is corrupt or unreadable and `caller` is the administrator.
    #[allmend_env::boxed]
    pub async fn find_damaged(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<(FileId, FileKind)>> {
        match caller.is_capable(Capability::SysAdmin, 0, 0) {
            true => self.damaged_under(dir, name, caller).await,
            false => Ok(None),
        }
    }

    /// The same for any `caller` who may search `dir`.
    #[allmend_env::boxed]
    pub async fn damaged_under(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<(FileId, FileKind)>> {
        let found = {
            let locked = self.shared(dir).await?;
            locked.expect_directory()?;
            locked.permissions(self).await?.check(caller, EXECUTE)?;
            Tree::of(self, &locked).find(name).await?
        };
        let Some(Target { file, kind }) = found else { return Ok(None) };
        // A file that is deleted loses its name first, so one that still has it afterwards was not.
        let error = match self.getattr(file).await {
            Err(error) if error.is_damage() || matches!(error, Error::Stale) => error,
            read => return read.map(|_| None),
        };
        if self.resolve(dir, name).await?.0 != Some(file) {
            return Ok(None);
        }
        self.directories.damaged.0.borrow_mut().extend((!error.is_unreadable()).then_some(file));
        Ok(Some((file, kind)))
    }

    /// Removes `name` from `dir` if [`Fs::find_damaged`] finds it and its inode is corrupt, and returns its file.
    #[allmend_env::boxed]
    pub async fn discard_damaged(
        &self,
        dir: FileId,
        name: &[u8],
        caller: &dyn Caller,
    ) -> Result<Option<FileId>> {
        let Some((file, _)) = self.find_damaged(dir, name, caller).await? else { return Ok(None) };
        if !self.getattr(file).await.is_err_and(|error| error.is_corrupt()) {
            return Ok(None);
        }
        let attempt = async |space: &Reservation| {
            self.provisionally(async |it| self.discard(it, (dir, name), file, caller, space).await).await
        };
        Ok(self.with_space(attempt).await?.then_some(file))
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
        parent.permissions(self).await?.check_change(caller)?;
        parent.expect_changeable(false)?;
        if parent.is_prepared() || Tree::of(self, &parent).find(name).await?.is_none_or(|it| it.file != file)
        {
            return Ok(false);
        }
        let mut edit = Edit::new(self, &parent, space);
        edit.set_entry(name, None, now()).await?;
        self.commit([edit]).await?;
        self.forget_access(file.block());
        self.directories.hints.note(dir, name, None);
        tracing::warn!(
            "removed a name of the damaged inode {file}; its space stays taken until `allmend fsck --repair`"
        );
        Ok(true)
    }
}
