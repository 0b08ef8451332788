//! Taking a name away. A file that loses its last becomes an orphan in the same transaction.

use std::time::Duration;

use allmend_env::{self as env, failpoint};
use allmend_format::inode::{FileKind, Time};
use allmend_format::quota::QuotaId;
use allmend_format::{FileId, NodeId};

use super::entries::check_name;
use super::owner::{Asker, Call, CallId, Order, TRIES_MAX};
use super::scope::{Origin, Scope};
use crate::inode::txn::Edit;
use crate::inode::{Exclusive, Provisional, Shared, now};
use crate::space::Reservation;
use crate::{Caller, Error, Fs, Renamed, Result, Root, intent};

/// What becomes of a name that is about to be removed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Keeping {
    /// The tree whose trash gets it.
    pub tree: Option<QuotaId>,
    /// What the next file of that name inherits.
    pub age: Duration,
}

impl Fs {
    /// Removes `name`, which is not a directory, from `dir`. Returns the file that it stood for.
    #[allmend_env::boxed]
    pub async fn unlink(&self, dir: FileId, name: &[u8]) -> Result<FileId> {
        self.remove_for(dir, name, false, &Root).await
    }

    /// Removes the empty directory `name` from `dir`, and returns it.
    #[allmend_env::boxed]
    pub async fn rmdir(&self, dir: FileId, name: &[u8]) -> Result<FileId> {
        self.remove_for(dir, name, true, &Root).await
    }

    /// [`Fs::rmdir`] or [`Fs::unlink`], for `caller`.
    #[allmend_env::boxed]
    pub async fn remove_for(
        &self,
        dir: FileId,
        name: &[u8],
        is_directory: bool,
        caller: &dyn Caller,
    ) -> Result<FileId> {
        check_name(name)?;
        if let Some(removed) = intent::inherited_files() {
            return Ok(removed.moved);
        }
        self.note_removal(dir, name);
        self.with_space(async |space| {
            let (began, mut tries) = (env::now(), first_try(caller));
            loop {
                if let Some(owner) = self.owner_of(dir, tries).await? {
                    let ask =
                        self.remove_through((dir, owner), name, is_directory, caller, space, &mut tries);
                    if let Some(file) = Box::pin(ask).await? {
                        return Ok(file);
                    }
                } else {
                    let origin = Origin::own(began, tries);
                    let here = async |it: &Provisional<'_>| {
                        self.remove_here(it, (dir, name), is_directory, caller, space, origin).await
                    };
                    match self.provisionally(here).await {
                        Err(Error::Contended) => {}
                        removed => return removed,
                    }
                }
                tries += 1;
            }
        })
        .await
    }

    /// One try at a removal from a directory that `owner` is thought to own.
    async fn remove_through(
        &self,
        (dir, owner): (FileId, NodeId),
        name: &[u8],
        is_directory: bool,
        caller: &dyn Caller,
        space: &Reservation,
        tries: &mut u32,
    ) -> Result<Option<FileId>> {
        if *tries == 0 && !self.is_for_owner(dir, name) {
            return Asker::new(self, dir, owner, caller, space).await?.remove(name, is_directory).await;
        }
        let call = Call::Remove { name: (dir, name.into()), is_directory };
        let removed = self.forward((dir, owner), &call, caller, tries).await?;
        Ok(removed.inspect(|_| self.directories.hints.note(dir, name, None)).map(|files| files.moved))
    }

    /// Whether to leave it to the owner of `dir` to take `name` from its file, rather than fetch the file.
    pub(super) fn is_for_owner(&self, dir: FileId, name: &[u8]) -> bool {
        let hints = &self.directories.hints;
        hints.is_for_owner(dir, name)
            || hints.guess(dir, name).is_some_and(|it| self.is_owned_elsewhere(it.file))
    }

    /// Removes a name in one transaction here, for this node or another.
    #[allmend_env::boxed]
    pub(super) async fn remove_here(
        &self,
        provisional: &Provisional<'_>,
        (dir, name): (FileId, &[u8]),
        is_directory: bool,
        caller: &dyn Caller,
        space: &Reservation,
        origin: Origin,
    ) -> Result<FileId> {
        let scope = self.lock_names(provisional, [(dir, name)], origin).await?;
        self.remove_locked(&scope, (dir, name), is_directory, caller, space, origin.forwarded).await
    }

    /// The same under a `scope` whose first name is this one.
    pub(super) async fn remove_locked<const N: usize>(
        &self,
        scope: &Scope<N>,
        (dir, name): (FileId, &[u8]),
        is_directory: bool,
        caller: &dyn Caller,
        space: &Reservation,
        forwarded: Option<(CallId, Order)>,
    ) -> Result<FileId> {
        let child = scope.inode(scope.targets[0].ok_or(Error::NotFound)?.file);
        expect_meant(child.id, caller)?;
        scope.inode(dir).permissions(self).await?.check_removal(caller, &child.permissions(self).await?)?;
        expect_removable(child, is_directory, caller)?;
        let label = scope.inode(dir).fields().handed_down();
        let keeping = self.before_losing_name(child, (dir, name), label, caller).await?;
        let time = now();
        let mut edits = vec![Edit::new(self, scope.inode(dir), space), Edit::new(self, child, space)];
        edits[0].set_entry(name, None, time).await?;
        edits[1].lose_name(time)?;
        edits[1].remover = Some(caller.uid());
        let tree = self.note_for_trash(child, &mut edits[1], (dir, name), keeping, caller).await?;
        edits[0].keep_for_paths(tree);
        failpoint("fs.unlink.before_commit").await;
        self.commit_call(forwarded, &scope.inodes, edits, Renamed::only(child.id)).await?;
        self.directories.hints.note(dir, name, None);
        failpoint("fs.unlink.after_commit").await;
        Ok(child.id)
    }

    /// What must be seen to before a transaction takes a `name` of `file`, or prepares to. Its directory hands down `label`.
    pub(super) async fn before_losing_name(
        &self,
        file: &Exclusive,
        name: (FileId, &[u8]),
        label: Option<QuotaId>,
        caller: &dyn Caller,
    ) -> Result<Keeping> {
        let keeping = self.keeping(file, name, label).await?;
        if file.kind() == FileKind::Directory || file.fields().links.get() <= 1 {
            if keeping.tree.is_some() {
                self.before_noting(file).await;
            }
            self.expect_room_for_orphan(file, caller.uid()).await?;
        } else {
            // A later write-back would stamp its own, older time over that of this change.
            self.write_back(file).await?;
        }
        Ok(keeping)
    }
}

/// The count of tries with which a call begins. After [`TRIES_MAX`] it turns to no owner.
pub(super) fn first_try(caller: &dyn Caller) -> u32 {
    if caller.means().is_some() { TRIES_MAX } else { 0 }
}

/// Fails if `caller` means to take the name from another file than this.
pub(super) fn expect_meant(file: FileId, caller: &dyn Caller) -> Result<()> {
    if caller.means().is_none_or(|meant| meant.contains(&file)) { Ok(()) } else { Err(Error::OtherFile) }
}

/// Fails unless `file` may lose its name to a caller that expects a directory, or expects none.
pub fn expect_removable(file: &Shared, as_directory: bool, caller: &dyn Caller) -> Result<()> {
    match (file.kind() == FileKind::Directory, as_directory) {
        (true, true) if file.fields().size != 0 => Err(Error::NotEmpty),
        (true, true) if !caller.may_remove(Some(file.id)) => Err(Error::Displaced),
        (false, false) if !caller.may_remove(None) => Err(Error::Displaced),
        (true, false) => Err(Error::IsDirectory),
        (false, true) => Err(Error::NotDirectory),
        _ => Ok(()),
    }
}

impl Edit<'_> {
    /// A directory loses its own `.` as well.
    pub fn lose_name(&mut self, time: Time) -> Result<()> {
        let links = if self.fields().kind() == FileKind::Directory { i32::MIN } else { -1 };
        self.add_links(links, time)
    }
}
