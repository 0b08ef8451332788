//! Finding the records at a path and below it.
//!
//! A record names its directory by id, so its path is wherever that directory is now, or was when it was removed in turn.
//! Several directories may have had one path, one after another, and all are searched. The bins are read twice: for the
//! removed directories, which are all remembered, and then for the records that turn out to lie below the path.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use allmend_format::FileId;
use allmend_format::inode::{Flag, Inode};
use allmend_format::item::NAME_BYTES_MAX;
use allmend_format::quota::QuotaId;
use allmend_format::trash::{Record, Stamp};
use allmend_locks::Mode;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::bins::unless_damaged;
use crate::admin::unless_gone;
use crate::silent::restart_if_void;
use crate::{
    Caller, Capability, EXECUTE, Error, Fs, Listed, Lock, Permissions, READ, Result, TrashQuery, interrupt,
};

/// How many records are read at a time, and how many directories are looked at side by side.
const PAGE_RECORDS: usize = 1024;
const WIDTH: usize = 32;

/// Their pages take about 25 MiB.
const BINS_AT_ONCE: usize = 128;

/// How many records a node's jobs may have in memory together. Any user can start one, and each takes about 200 bytes.
const RECORDS_IN_JOBS_MAX: usize = 4_000_000;

/// One job's part of that.
#[derive(Default)]
struct Share {
    records: usize,
    of_node: Rc<Cell<usize>>,
}

impl Share {
    fn add_one(&mut self, fs: &Fs) -> Result<()> {
        self.of_node = fs.trash.records_in_jobs.clone();
        self.records += 1;
        self.of_node.update(|all| all + 1);
        if self.of_node.get() > RECORDS_IN_JOBS_MAX { Err(Error::TooLarge) } else { Ok(()) }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.of_node.update(|all| all - self.records);
    }
}

/// All that has had one path.
#[derive(Default)]
pub(super) struct Versions {
    /// The directory that has it now, if there may be records below.
    pub live: Option<FileId>,
    pub removed: Vec<Record>,
}

/// Where a directory is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Whereabouts {
    In(FileId),
    RemovedFrom(FileId),
    /// It has been removed since the search began.
    Unsettled,
    /// It has been freed, so the records in it have no path.
    Gone,
}

/// What a search has found below its path.
#[derive(Default)]
pub(super) struct Finds {
    /// The trees that have a trash and reach the path or lie below it, with their tops.
    pub trees: BTreeMap<QuotaId, FileId>,
    pub removed_dirs: BTreeMap<FileId, Record>,
    whereabouts: BTreeMap<FileId, Whereabouts>,
    is_below: BTreeMap<FileId, bool>,
    /// By directory: its records, and its subdirectories that lead to more.
    records: BTreeMap<FileId, Vec<Record>>,
    live_dirs: BTreeMap<FileId, BTreeSet<FileId>>,
    share: Share,
}

/// A search on behalf of one caller.
pub(super) struct Search<'a> {
    pub fs: &'a Fs,
    pub caller: &'a dyn Caller,
    pub finds: &'a mut Finds,
}

impl Search<'_> {
    /// Finds what has had the path of `query` below `start`, as far as the caller could have got there.
    pub async fn run(&mut self, start: FileId, query: &TrashQuery) -> Result<Versions> {
        let path = &query.path;
        self.choose_trees(start, path).await?;
        if self.finds.trees.is_empty() {
            return Ok(Versions::default());
        }
        self.fs.settle_trash().await?;
        let remember = async |search: &mut Self, page: Vec<Record>| {
            for record in page.into_iter().filter(|record| record.removal.file.is_directory()) {
                search.finds.share.add_one(search.fs)?;
                search.finds.removed_dirs.insert(record.removal.file, record);
            }
            Ok(())
        };
        self.read_bins(remember).await?;
        self.place_removed_directories().await?;

        let (mut holders, mut ends) = (Vec::new(), vec![start]);
        for name in path {
            holders.clear();
            for dir in std::mem::take(&mut ends) {
                if self.may(dir, EXECUTE).await? {
                    holders.push(dir);
                    ends.extend(self.directories_called(dir, name).await?);
                }
            }
        }
        self.finds.is_below.extend(ends.iter().map(|dir| (*dir, true)));
        let live = ends.into_iter().find(|dir| !self.finds.removed_dirs.contains_key(dir));
        let mut versions = Versions { live, removed: Vec::new() };
        let sort = async |search: &mut Self, mut page: Vec<Record>| {
            page.retain(|record| record.removal.file.is_directory() || query.covers(record.removal.time));
            for record in search.with_paths(page).await? {
                let dir = record.removal.dir;
                if holders.contains(&dir) && path.last() == Some(&record.removal.name) {
                    search.finds.share.add_one(search.fs)?;
                    versions.removed.push(record);
                } else if search.lies_below(dir).await? {
                    search.finds.share.add_one(search.fs)?;
                    search.finds.records.entry(dir).or_default().push(record);
                }
            }
            Ok(())
        };
        self.read_bins(sort).await?;
        Ok(Versions { live, removed: self.without_secrets(versions.removed).await? })
    }

    /// By name, what has been found in those of `dirs` that the caller could have listed. Each is told once.
    pub async fn entries(&mut self, dirs: &[FileId]) -> Result<BTreeMap<Vec<u8>, Versions>> {
        let mut entries = BTreeMap::<_, Versions>::new();
        for &dir in dirs {
            let records = self.finds.records.remove(&dir).unwrap_or_default();
            let mut live = self.finds.live_dirs.remove(&dir).unwrap_or_default();
            if records.is_empty() && live.is_empty() || !self.may(dir, READ | EXECUTE).await? {
                continue;
            }
            for record in self.without_secrets(records).await? {
                entries.entry(record.removal.name.clone()).or_default().removed.push(record);
            }
            if !live.is_empty() {
                let take = |listed: Listed<'_>| {
                    if !matches!(listed.name, b"." | b"..") && live.remove(&listed.file) {
                        entries.entry(listed.name.to_vec()).or_default().live = Some(listed.file);
                    }
                    !live.is_empty()
                };
                unless_gone(self.fs.list(dir, 0, take).await)?;
            }
        }
        Ok(entries)
    }

    /// Leaves out the trees that are known to lie elsewhere.
    async fn choose_trees(&mut self, start: FileId, path: &[Vec<u8>]) -> Result<()> {
        let (fs, mut deepest, mut is_whole) = (self.fs, start, true);
        for name in path {
            fs.permissions(deepest).await?.check(self.caller, EXECUTE)?;
            match fs.resolve(deepest, name).await?.0.filter(|file| file.is_directory()) {
                Some(dir) => deepest = dir,
                None => {
                    is_whole = false;
                    break;
                }
            }
        }
        let table = fs.read_quotas().await?;
        let around =
            Vec::from_iter(table.around(fs.fields(deepest).await?.handed_down()).map(|quota| quota.id));
        self.finds.is_below.insert(deepest, is_whole);
        for quota in table.quotas.values().filter(|quota| quota.trash.is_some()) {
            let is_live = matches!(self.locate(quota.top).await?, Whereabouts::In(_));
            let is_kept = !is_live && self.locate(quota.top).await? != Whereabouts::Gone;
            if around.contains(&quota.id) || is_kept || is_live && self.lies_below(quota.top).await? {
                self.finds.trees.insert(quota.id, quota.top);
            }
        }
        *self.finds = Finds { trees: std::mem::take(&mut self.finds.trees), ..Finds::default() };
        Ok(())
    }

    async fn read_bins(
        &mut self,
        mut take: impl AsyncFnMut(&mut Self, Vec<Record>) -> Result<()>,
    ) -> Result<()> {
        let (fs, mut unread) = (self.fs, Vec::new());
        for (_, bin) in fs.bins().await? {
            unread.extend(
                self.finds.trees.keys().map(|&tree| (bin, Stamp::default().key(tree)..=Stamp::MAX.key(tree))),
            );
        }
        // Each bin's lock may be with another silent node, so the waits must not add up.
        while !unread.is_empty() {
            let parts = Vec::from_iter(unread.drain(..unread.len().min(BINS_AT_ONCE)));
            let pages =
                join_all(parts.iter().map(|(bin, keys)| fs.records(*bin, keys.clone(), PAGE_RECORDS))).await;
            for ((bin, keys), page) in parts.into_iter().zip(pages) {
                interrupt::between_steps().await?;
                let page = unless_damaged(page)?;
                unread.extend(page.get(PAGE_RECORDS - 1).map(|last| (bin, last.key + 1..=*keys.end())));
                take(self, page).await?;
            }
        }
        Ok(())
    }

    async fn place_removed_directories(&mut self) -> Result<()> {
        let place = |record: &Record| (record.removal.file, Whereabouts::RemovedFrom(record.removal.dir));
        let dirs = Vec::from_iter(std::mem::take(&mut self.finds.removed_dirs).into_values());
        self.finds.whereabouts.extend(dirs.iter().map(place));
        for page in dirs.chunks(PAGE_RECORDS) {
            interrupt::between_steps().await?;
            for record in self.with_paths(page.to_vec()).await? {
                self.finds.whereabouts.extend([place(&record)]);
                self.finds.removed_dirs.insert(record.removal.file, record);
            }
        }
        Ok(())
    }

    /// Those of `records` that have a path. One whose directory is gone may have relied on that to keep others out. It is
    /// shown only to the administrator, at the top of its tree, with the directory's inode number before its name.
    async fn with_paths(&mut self, mut records: Vec<Record>) -> Result<Vec<Record>> {
        let (fs, finds) = (self.fs, &mut *self.finds);
        let dirs = records.iter().map(|record| record.removal.dir);
        let unknown = BTreeSet::from_iter(dirs.filter(|dir| !finds.whereabouts.contains_key(dir)));
        let look = async |dir| (dir, fs.whereabouts(dir).await);
        for (dir, found) in stream::iter(unknown).map(look).buffer_unordered(WIDTH).collect::<Vec<_>>().await
        {
            finds.whereabouts.insert(dir, found?);
        }
        records.retain_mut(|Record { removal, .. }| {
            if finds.whereabouts[&removal.dir] != Whereabouts::Gone {
                return true;
            }
            removal.name.splice(..0, format!("#{}-", removal.dir).into_bytes());
            removal.name.truncate(NAME_BYTES_MAX);
            removal.dir = finds
                .trees
                .get(&removal.tree)
                .copied()
                .filter(|top| *top != removal.file)
                .unwrap_or(fs.root());
            self.caller.is_capable(Capability::SysAdmin, 0, 0)
        });
        Ok(records)
    }

    async fn directories_called(&mut self, dir: FileId, name: &[u8]) -> Result<Vec<FileId>> {
        interrupt::between_steps().await?;
        let live = unless_gone(self.fs.resolve(dir, name).await)?.and_then(|(file, _)| file);
        let removed = self.finds.removed_dirs.values().map(|record| &record.removal);
        let removed = removed.filter(|it| it.dir == dir && it.name == name).map(|it| it.file);
        Ok(removed.chain(live.filter(|file| file.is_directory())).collect())
    }

    /// Whether `dir` has the path or lies below it. If so, the way to it is remembered.
    async fn lies_below(&mut self, mut dir: FileId) -> Result<bool> {
        let mut line = Vec::new();
        let is_below = loop {
            if let Some(known) = self.finds.is_below.get(&dir) {
                break *known;
            }
            // The root is its own parent, and directories that move meanwhile can seem to lie in each other.
            self.finds.is_below.insert(dir, false);
            let whereabouts = self.locate(dir).await?;
            let (Whereabouts::In(parent) | Whereabouts::RemovedFrom(parent)) = whereabouts else {
                break false;
            };
            line.push((std::mem::replace(&mut dir, parent), whereabouts));
        };
        for (dir, whereabouts) in line.into_iter().filter(|_| is_below) {
            self.finds.is_below.insert(dir, true);
            if let Whereabouts::In(parent) = whereabouts {
                self.finds.live_dirs.entry(parent).or_default().insert(dir);
            }
        }
        Ok(is_below)
    }

    async fn locate(&mut self, dir: FileId) -> Result<Whereabouts> {
        if let Some(known) = self.finds.whereabouts.get(&dir) {
            return Ok(*known);
        }
        let found = self.fs.whereabouts(dir).await?;
        Ok(*self.finds.whereabouts.entry(dir).or_insert(found))
    }

    async fn may(&self, dir: FileId, rights: u32) -> Result<bool> {
        Ok(self.fs.last_permissions(dir).await?.is_some_and(|it| it.check(self.caller, rights).is_ok()))
    }
}

impl Fs {
    /// How `file` is, whether or not it is in the trash. `None` if it has been freed, or is damaged.
    pub(super) async fn peek(&self, file: FileId, mode: Mode) -> Result<Option<(Inode, Permissions)>> {
        let look = async || {
            let locked =
                self.load_even_if_trashed(file, self.take_lock(Lock::File(file).key(), mode).await?).await?;
            Ok((locked.fields(), locked.permissions(self).await?))
        };
        unless_gone(restart_if_void(look).await)
    }

    /// The same for who may use `dir`. This leaves an owned directory's lock where it is.
    pub(super) async fn last_permissions(&self, dir: FileId) -> Result<Option<Permissions>> {
        match unless_gone(self.permissions(dir).await)? {
            None => Ok(self.peek(dir, Mode::Shared).await?.map(|(_, permissions)| permissions)),
            found => Ok(found),
        }
    }

    /// The same for its attributes.
    pub(super) async fn last_attributes(&self, dir: FileId) -> Result<Option<Inode>> {
        match unless_gone(self.fields(dir).await)? {
            None => Ok(self.peek(dir, Mode::Shared).await?.map(|(fields, _)| fields)),
            found => Ok(found),
        }
    }

    /// Whether `dir`, which was found removed, is in the trash or has come back from it.
    pub(crate) async fn may_come_back(&self, dir: FileId) -> Result<bool> {
        Ok(self.superblock.features.may_have_trash() && self.whereabouts(dir).await? != Whereabouts::Gone)
    }

    /// Whether `dir` has come back from the trash.
    pub(super) async fn was_restored(&self, dir: FileId) -> Result<bool> {
        Ok(unless_gone(self.fields(dir).await)?.is_some_and(|fields| fields.has(Flag::Restored)))
    }

    async fn whereabouts(&self, dir: FileId) -> Result<Whereabouts> {
        if !self.could_be_directory(dir) {
            return Ok(Whereabouts::Gone);
        }
        Ok(match self.last_attributes(dir).await? {
            Some(fields) if fields.links != 0 => Whereabouts::In(fields.parent),
            Some(fields) if fields.is_kept() => Whereabouts::Unsettled,
            _ => Whereabouts::Gone,
        })
    }
}
