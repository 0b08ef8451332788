//! A directory's entries, as items of its tree.

use std::ops::ControlFlow;

use allmend_format::inode::{FileKind, Time};
use allmend_format::item::{DirEntry, NAME_BYTES_MAX};
use allmend_format::{Damage, FileId};

use serde::{Deserialize, Serialize};

use crate::inode::tree::Tree;
use crate::inode::txn::Edit;
use crate::{Error, Result};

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
        self.cache.namespace().note_read(self.root.owner().as_file(), name);
        let keys = DirEntry::keys(name, &self.cache.superblock);
        let mut vacant = *keys.start();
        let visit = |key: u64, value: &[u8]| {
            let entry = DirEntry::decode(value)?;
            if entry.name != name {
                vacant += u64::from(key == vacant);
                return Ok(ControlFlow::Continue(()));
            }
            if !self.cache.is_plausible(entry.file) || entry.file == self.root.owner().as_file() {
                return Err(Damage::Malformed("it names a file that cannot be there"));
            }
            Ok(ControlFlow::Break((key, Some(Target { file: entry.file, kind: entry.kind }))))
        };
        let found = self.scan(keys.clone(), visit).await?;
        found.or(keys.contains(&vacant).then_some((vacant, None))).ok_or(Error::TooLarge)
    }
}

impl Edit<'_> {
    /// Makes `name` stand for `target`, or for nothing, and keeps the directory's counts and times.
    pub async fn set_entry(&mut self, name: &[u8], target: Option<Target>, time: Time) -> Result<()> {
        let (key, old) = self.tree.locate(name).await?;
        match target {
            Some(Target { file, kind }) => self.insert(key, &DirEntry { file, kind, name }.encode()).await?,
            None => self.remove(key).await?,
        }
        self.entry_keys.push(key);
        self.makes_path |=
            target.is_some_and(|it| matches!(it.kind, FileKind::Directory | FileKind::Symlink));
        let change = |counts: fn(Target) -> bool| {
            i32::from(target.is_some_and(counts)) - i32::from(old.is_some_and(counts))
        };
        let size = &mut self.fields().size;
        *size = size.get().saturating_add_signed(change(|_| true).into()).into();
        let links = &mut self.fields().links;
        *links = links.get().saturating_add_signed(change(Target::is_directory)).max(2).into();
        let superblock = &self.tree.cache.superblock;
        if superblock.features.may_have_trash() && self.file() != superblock.root() {
            match target {
                Some(_) => self.fields().before_addition_to(),
                None => self.fields().before_removal_from(time),
            }
        }
        self.touch(time);
        Ok(())
    }
}
