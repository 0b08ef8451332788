//! A directory's entries, as items of its tree.
//!
//! A name is given to a file, or taken from it, only under that file's exclusive lock. Other nodes' caches of
//! names and the recovery of prepared links rely on that, so an entry can be changed only with a
//! [`LockedTarget`].

use std::marker::PhantomData;
use std::ops::ControlFlow;

use allmend_format::inode::{FileKind, Time};
use allmend_format::item::{DirEntry, NAME_BYTES_MAX};
use allmend_format::{Damage, FileId};
use allmend_locks::{Guard, Mode};
use serde::{Deserialize, Serialize};

use super::owner::Deadline;
use crate::inode::{Edit, Exclusive, Tree};
use crate::{Error, Lock, Result};

/// What a name stands for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub file: FileId,
    pub kind: FileKind,
}

impl Target {
    pub fn is_directory(self) -> bool {
        self.kind == FileKind::Directory
    }
}

/// A target whose file is locked exclusively, here or by the node that has asked for the change.
#[derive(Clone, Copy)]
pub struct LockedTarget<'a>(Target, PhantomData<&'a Guard>);

impl<'a> LockedTarget<'a> {
    pub fn of(file: &'a Exclusive) -> Self {
        Self(Target { file: file.id, kind: file.kind() }, PhantomData)
    }

    /// The file that `edit` creates. Its lock is this node's from birth.
    pub fn newborn(edit: &'a Edit<'_>) -> Self {
        Self(Target { file: edit.file(), kind: edit.tree.root.inode().kind() }, PhantomData)
    }

    /// A file whose inode cannot be loaded.
    pub fn damaged(target: Target, guard: &'a Guard) -> Self {
        assert!(guard.key() == Lock::File(target.file).key() && guard.mode() == Mode::Exclusive);
        Self(target, PhantomData)
    }

    /// A file in another node's request. That node keeps it locked until it is answered, or else past the
    /// deadline.
    pub fn at_requester(target: Target, _: &'a Deadline) -> Self {
        Self(target, PhantomData)
    }

    pub fn target(self) -> Target {
        self.0
    }
}

/// Fails unless an entry could be called `name`.
pub fn check_name(name: &[u8]) -> Result<()> {
    match DirEntry::is_name(name) {
        true => Ok(()),
        false if name.len() > NAME_BYTES_MAX => Err(Error::NameTooLong),
        false => Err(Error::Invalid),
    }
}

impl Tree<'_> {
    /// What `name` stands for in this directory.
    pub async fn find(&self, name: &[u8]) -> Result<Option<Target>> {
        Ok(self.locate(name).await?.1)
    }

    /// The key of the entry `name` and its target; or, if there is none, a key that it could have.
    pub async fn locate(&self, name: &[u8]) -> Result<(u64, Option<Target>)> {
        let keys = DirEntry::keys(name, &self.volume.superblock);
        let mut vacant = *keys.start();
        let visit = |key: u64, value: &[u8]| {
            let entry = DirEntry::decode(value)?;
            if entry.name != name {
                vacant += u64::from(key == vacant);
                return Ok(ControlFlow::Continue(()));
            }
            if !self.volume.is_plausible(entry.file) || entry.file == self.root.owner().as_file() {
                return Err(Damage::Malformed("it names a file that cannot be there"));
            }
            Ok(ControlFlow::Break((key, Some(Target { file: entry.file, kind: entry.kind }))))
        };
        let found = self.scan(keys.clone(), visit).await?;
        found.or(keys.contains(&vacant).then_some((vacant, None))).ok_or(Error::TooLarge)
    }
}

impl Edit<'_> {
    /// Takes `name` from the file `old` and gives it to `new`, and keeps the directory's counts and times.
    /// `None` stands for an absent name.
    pub async fn set_entry(
        &mut self,
        name: &[u8],
        old: Option<LockedTarget<'_>>,
        new: Option<LockedTarget<'_>>,
        time: Time,
    ) -> Result<()> {
        let (old, target) = (old.map(LockedTarget::target), new.map(LockedTarget::target));
        let (key, found) = self.tree.locate(name).await?;
        if found != old {
            return Err(Error::corrupt(self.tree.root.addr(), Damage::Malformed("it has one name twice")));
        }
        match target {
            Some(Target { file, kind }) => self.insert(key, &DirEntry { file, kind, name }.encode()).await?,
            None => self.remove(key).await?,
        }
        self.entry_keys.push(key);
        let change = |counts: fn(Target) -> bool| {
            i32::from(target.is_some_and(counts)) - i32::from(old.is_some_and(counts))
        };
        let size = &mut self.fields().size;
        *size = size.get().saturating_add_signed(change(|_| true).into()).into();
        let links = &mut self.fields().links;
        *links = links.get().saturating_add_signed(change(Target::is_directory)).max(2).into();
        self.touch(time);
        Ok(())
    }
}
