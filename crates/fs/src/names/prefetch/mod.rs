//! Prefetching locks, inodes and small files in bulk, ahead of a program that uses many files.
//!
//! Such a program would otherwise wait for one lock after another. Requests that are made together travel in
//! one message, and inodes that lie together come in one read. Prefetching only warms caches: it takes no lock
//! that is in use, holds none while it waits for another, waits for no dead node, and ignores every failure.
//!
//! The calls report here what they do. From that `visits` recognises a `walk` and gives it an agenda, `plan` finds
//! the files that the agenda means, in the `order` that the program seems to follow, and `fetch` gets them. A directory that
//! another node owns is gone through by `series` instead. A `trail` needs no walk.

mod fetch;
mod order;
mod plan;
mod series;
mod trail;
mod visits;
mod walk;

use allmend_format::FileId;
use allmend_locks::Mode;
use futures::FutureExt;

pub(crate) use self::series::Series;
use self::visits::Use;
pub(crate) use self::visits::Walks;
use self::walk::Intent;
use crate::inode::Shared;
use crate::inode::tree::Tree;
use crate::{Fs, Lock};

impl Fs {
    /// Notes that a listing of `dir` has begun.
    pub(super) fn note_listing(&self, dir: FileId) {
        self.prefetch_if_due(self.directories.walks.listed(dir, |dir| self.parent_if_loaded(dir)));
    }

    /// Notes that a lookup has found `file` as `name` in `dir`, and is about to want its attributes.
    pub(super) fn note_lookup(&self, dir: FileId, name: &[u8], file: FileId) {
        let is_miss = !self.note_place(file, dir);
        if is_miss && file.is_directory() {
            self.follow_from(dir, file);
        }
        self.note_use((dir, name), file, Intent::Stat, is_miss);
    }

    /// Remembers that `file` was found in `dir`, since a read does not say so. False if the file is not loaded.
    pub(super) fn note_place(&self, file: FileId, dir: FileId) -> bool {
        self.inodes.borrow().get(&file).inspect(|inode| inode.found_in.set(Some(dir))).is_some()
    }

    /// Notes that a file is about to be read from its start.
    pub(crate) fn note_reading(&self, locked: &Shared) {
        if let Some(dir) = locked.found_in.get() {
            let is_miss = self.lacks_contents(locked);
            self.note_use((dir, b""), locked.id, Intent::Read, is_miss);
        }
    }

    /// Notes that `name` is about to be removed from `dir`. A kernel that trusts the name has sent no lookup.
    pub(super) fn note_removal(&self, dir: FileId, name: &[u8]) {
        let look = || Tree::of(self, &self.shared_at_once(dir)?).find(name).now_or_never()?.ok()?;
        if let Some(file) = self.directories.hints.guess(dir, name).or_else(look).map(|target| target.file) {
            let is_miss = self.lacks(file, Intent::Remove);
            self.note_use((dir, name), file, Intent::Remove, is_miss);
        }
    }

    fn note_use(&self, (dir, name): (FileId, &[u8]), file: FileId, deed: Intent, is_miss: bool) {
        let it = &Use { dir, name, file, deed, is_miss, is_owned: is_miss && self.is_owned_elsewhere(dir) };
        if let Some(walk) = self.directories.walks.used(it, |dir| self.parent_if_loaded(dir)) {
            self.prefetch_if_due(walk);
        }
    }

    /// Whether a call with that `intent` would have to wait for something of `file` that can be prefetched.
    fn lacks(&self, file: FileId, intent: Intent) -> bool {
        self.inodes.borrow().get(&file).is_none_or(|inode| match intent {
            Intent::Stat => false,
            Intent::Read => self.lacks_contents(inode),
            Intent::Remove => self.locks.holds(Lock::File(file).key()) != Some(Mode::Exclusive),
        })
    }

    fn parent_if_loaded(&self, dir: FileId) -> Option<FileId> {
        Some(self.inodes.borrow().get(&dir)?.fields().parent).filter(|parent| *parent != dir)
    }
}
