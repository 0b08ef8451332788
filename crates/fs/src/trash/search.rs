//! Finding the records at a path and below it.
//!
//! A record names its directory by id, so its path is wherever that directory is now, or was when it was removed in turn.
//! Several directories may have had one path, one after another, and all are searched. The bins are read twice: for the
//! removed directories on the path, and then for the records that turn out to lie below the path.

use std::collections::{BTreeMap, BTreeSet};

use allmend_env::Pace;
use allmend_format::FileId;
use allmend_format::inode::Inode;
use allmend_format::item::NAME_BYTES_MAX;
use allmend_format::quota::QuotaId;
use allmend_format::trash::{Record, Removal, Stamp};
use allmend_locks::Mode;
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::pending::{Entries, Versions};
use super::share::{DIRECTORY_BYTES, Share, bytes_of};
use crate::admin::unless_deleted;
use crate::silent::restart_if_void;
use crate::{
    Caller, Capability, EXECUTE, Fs, Listed, Lock, Permissions, READ, Result, TrashQuery, interrupt,
};

/// How many records are read at a time, and how many directories are looked at side by side.
const PAGE_RECORDS: usize = 1024;
const WIDTH: usize = 32;

/// Their pages take about 25 MiB.
const BINS_AT_ONCE: usize = 128;

/// For so many removed directories the records tell where they were. Further ones are looked at if the need arises.
const PLACES_MAX: usize = 500_000;

/// Where a directory is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Whereabouts {
    In(FileId),
    RemovedFrom(FileId),
    /// It cannot be read.
    Damaged,
    /// It has been freed, so the records in it have no path.
    Gone,
}

/// What a search has found below its path.
#[derive(Default)]
pub(super) struct Finds {
    /// The trees that have a trash and reach the path or lie below it, with their tops.
    pub trees: BTreeMap<QuotaId, FileId>,
    /// Those that may lie on the path.
    pub removed_dirs: BTreeMap<FileId, Record>,
    /// The same, by the directory that they were in.
    removed_from: BTreeMap<(FileId, Vec<u8>), BTreeSet<FileId>>,
    whereabouts: BTreeMap<FileId, Whereabouts>,
    is_below: BTreeMap<FileId, bool>,
    /// By directory: its records, and its subdirectories that lead to more.
    records: BTreeMap<FileId, Vec<Record>>,
    live_dirs: BTreeMap<FileId, BTreeSet<FileId>>,
    /// Whether something could not be read, so that records may be missing.
    pub met_damage: bool,
    pub pace: Pace,
    _share: Option<Share>,
}

impl Finds {
    /// Whether anything has been found in `dir` or below it, and is still to be told.
    pub fn has_entries(&self, dir: FileId) -> bool {
        self.records.contains_key(&dir) || self.live_dirs.contains_key(&dir)
    }

    /// Drops them, a little at a time.
    pub async fn abandon(self) {
        for _ in self.records.into_values().flatten() {
            self.pace.step().await;
        }
    }

    /// Damage must not keep the rest of the trash from being used.
    fn or_if_damaged<T>(&mut self, outcome: Result<T>, instead: T) -> Result<T> {
        let is_damage = outcome.as_ref().is_err_and(|error| error.is_damage());
        self.met_damage |= is_damage;
        if is_damage { Ok(instead) } else { outcome }
    }

    /// Drops the directories outside the period of `query` that lead to nothing within it, here and among the `first`.
    async fn keep_to_period(&mut self, query: &TrashQuery, first: &mut Vec<Record>) {
        if query.since.or(query.before).is_none() {
            return;
        }
        let mut leading = BTreeSet::new();
        for record in self.records.values().flatten().filter(|it| query.covers(it.removal.time)) {
            self.pace.step().await;
            let mut dir = record.removal.dir;
            while leading.insert(dir)
                && let Some(Whereabouts::In(parent) | Whereabouts::RemovedFrom(parent)) =
                    self.whereabouts.get(&dir)
            {
                dir = *parent;
            }
        }
        for records in self.records.values_mut().chain([first]) {
            for record in std::mem::take(records) {
                self.pace.step().await;
                if query.covers(record.removal.time) || leading.contains(&record.removal.file) {
                    records.push(record);
                }
            }
        }
        self.records.retain(|_, records| !records.is_empty());
    }

    /// Where a `file` of `tree` is shown whose directory is gone.
    fn top_for(&self, fs: &Fs, file: FileId, tree: QuotaId) -> FileId {
        self.trees.get(&tree).copied().filter(|top| *top != file).unwrap_or(fs.root())
    }
}

/// A search on behalf of one caller.
pub(super) struct Search<'a> {
    pub fs: &'a Fs,
    pub caller: &'a dyn Caller,
    pub finds: &'a mut Finds,
}

impl Search<'_> {
    /// Finds what has had the path of `query` below `start`, as far as the caller could have got there. An earlier run
    /// may have `moved` that directory elsewhere.
    pub async fn run(
        &mut self,
        start: FileId,
        query: &TrashQuery,
        moved: Option<FileId>,
    ) -> Result<Versions> {
        let path = &query.path;
        self.choose_trees(start, path).await?;
        if self.finds.trees.is_empty() {
            return Ok(Versions::default());
        }
        self.fs.settle_trash().await?;
        let memory = &self.fs.trash.memory;
        let (_turn, mut share) = (memory.searches.acquire().await, Share::new(memory, self.caller.uid()));
        let remember = async |search: &mut Self, mut page: Vec<Record>| {
            page.retain(|record| record.removal.file.is_directory());
            if search.finds.whereabouts.len() < PLACES_MAX {
                let places =
                    page.iter().map(|it| (it.removal.file, Whereabouts::RemovedFrom(it.removal.dir)));
                search.finds.whereabouts.extend(places);
            }
            page.retain(|it| path.contains(&it.removal.name) || path.contains(&stray_name(&it.removal)));
            for record in search.with_paths(page).await? {
                share.add(bytes_of(&record) + DIRECTORY_BYTES)?;
                let Removal { file, dir, name, .. } = &record.removal;
                search.finds.removed_from.entry((*dir, name.clone())).or_default().insert(*file);
                search.finds.removed_dirs.insert(*file, record);
            }
            Ok(())
        };
        self.read_bins(remember).await?;

        let (mut holders, mut ends) = (BTreeSet::new(), vec![start]);
        for name in path {
            holders.clear();
            for dir in std::mem::take(&mut ends) {
                if self.may(dir, EXECUTE).await? {
                    holders.insert(dir);
                    ends.extend(self.directories_called(dir, name).await?);
                }
            }
        }
        self.finds.is_below.extend(ends.iter().chain(&moved).map(|dir| (*dir, true)));
        let live = ends.into_iter().find(|dir| !self.finds.removed_dirs.contains_key(dir));
        let mut versions = Versions { live, removed: Vec::new() };
        let sort = async |search: &mut Self, mut page: Vec<Record>| {
            page.retain(|record| record.removal.file.is_directory() || query.covers(record.removal.time));
            for record in search.with_paths(page).await? {
                let dir = record.removal.dir;
                if holders.contains(&dir) && path.last() == Some(&record.removal.name) {
                    share.add(bytes_of(&record))?;
                    versions.removed.push(record);
                } else if search.lies_below(dir, record.removal.tree).await? {
                    let records = search.finds.records.entry(dir).or_insert_with(|| Vec::with_capacity(1));
                    share.add(bytes_of(&record) + if records.is_empty() { DIRECTORY_BYTES } else { 0 })?;
                    records.push(record);
                }
            }
            Ok(())
        };
        self.read_bins(sort).await?;
        self.finds.keep_to_period(query, &mut versions.removed).await;
        (self.finds.whereabouts, self.finds.is_below, self.finds.removed_from) = Default::default();
        self.finds._share = Some(share);
        Ok(Versions { live, removed: self.without_secrets(versions.removed).await? })
    }

    /// Adds to `entries` what has been found in `dir`, as far as the caller could have listed it. Each is told once.
    /// Returns whether any is kept from him.
    pub async fn add_entries(&mut self, dir: FileId, entries: &mut Entries) -> Result<bool> {
        if !self.finds.has_entries(dir) {
            return Ok(false);
        }
        let records = self.finds.records.remove(&dir).unwrap_or_default();
        let mut live = self.finds.live_dirs.remove(&dir).unwrap_or_default();
        if !self.may(dir, READ | EXECUTE).await? {
            return Ok(true);
        }
        let (count, shown) = (records.len(), self.without_secrets(records).await?);
        let withholds = shown.len() < count;
        for record in shown {
            self.finds.pace.step().await;
            entries.add(record);
        }
        if !live.is_empty() {
            let take = |listed: Listed<'_>| {
                if !matches!(listed.name, b"." | b"..") && live.remove(&listed.file) {
                    entries.live.insert(listed.name.to_vec(), listed.file);
                }
                !live.is_empty()
            };
            unless_deleted(self.fs.list(dir, 0, take).await)?;
        }
        Ok(withholds)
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
        let fields = fs.fields(deepest).await?;
        // A restore may have taken the directory out of the tree that has its records.
        let around = table.around(fields.handed_down()).map(|quota| quota.id).chain(fields.trash_below.get());
        let around = Vec::from_iter(around);
        self.finds.is_below.insert(deepest, is_whole);
        let with_records = fs.trees_with_records().await?;
        for quota in table.quotas.values().filter(|quota| quota.trash.is_some()) {
            let top = match self.locate(quota.top).await? {
                // A repair can lose the top and keep the records. Those of the top itself are then shown in the root.
                Whereabouts::Gone if with_records.found.contains(&quota.id) || with_records.gap.is_some() => {
                    fs.root()
                }
                _ if around.contains(&quota.id) => quota.top,
                Whereabouts::RemovedFrom(_) | Whereabouts::Damaged => quota.top,
                Whereabouts::In(_) if self.lies_below(quota.top, quota.id).await? => quota.top,
                Whereabouts::In(_) | Whereabouts::Gone => continue,
            };
            self.finds.trees.insert(quota.id, top);
        }
        let lost = with_records.found.into_iter().filter(|tree| !table.quotas.contains_key(tree));
        self.finds.trees.extend(lost.map(|tree| (tree, fs.root())));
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
                let page = self.finds.or_if_damaged(page, Vec::new())?;
                unread.extend(page.get(PAGE_RECORDS - 1).map(|last| (bin, last.key + 1..=*keys.end())));
                take(self, page).await?;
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
            let found = finds.or_if_damaged(found, Whereabouts::Damaged)?;
            finds.whereabouts.insert(dir, found);
        }
        records.retain_mut(|Record { removal, .. }| {
            if finds.whereabouts[&removal.dir] != Whereabouts::Gone {
                return true;
            }
            removal.name = stray_name(removal);
            removal.dir = finds.top_for(fs, removal.file, removal.tree);
            self.caller.is_capable(Capability::SysAdmin, 0, 0)
        });
        Ok(records)
    }

    async fn directories_called(&mut self, dir: FileId, name: &[u8]) -> Result<Vec<FileId>> {
        interrupt::between_steps().await?;
        let live = unless_deleted(self.fs.resolve(dir, name).await)?.and_then(|(file, _)| file);
        let removed = self.finds.removed_from.get(&(dir, name.to_vec())).into_iter().flatten().copied();
        Ok(removed.chain(live.filter(|file| file.is_directory())).collect())
    }

    /// Whether `dir`, which has records of `tree`, has the path or lies below it. If so, the way to it is remembered.
    async fn lies_below(&mut self, mut dir: FileId, tree: QuotaId) -> Result<bool> {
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
            let is_stray = self.locate(parent).await? == Whereabouts::Gone
                && self.caller.is_capable(Capability::SysAdmin, 0, 0);
            // The top of the tree may itself lie below the stray.
            let top = || {
                Some(self.finds.top_for(self.fs, dir, tree))
                    .filter(|top| line.iter().all(|(it, _)| it != top))
            };
            let parent = if is_stray { top().unwrap_or(self.fs.root()) } else { parent };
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
        self.finds.pace.step().await;
        if let Some(known) = self.finds.whereabouts.get(&dir) {
            return Ok(*known);
        }
        let found = self.finds.or_if_damaged(self.fs.whereabouts(dir).await, Whereabouts::Damaged)?;
        Ok(*self.finds.whereabouts.entry(dir).or_insert(found))
    }

    async fn may(&self, dir: FileId, rights: u32) -> Result<bool> {
        Ok(self.fs.last_permissions(dir).await?.is_some_and(|it| it.check(self.caller, rights).is_ok()))
    }
}

/// The name under which a `removal` is shown whose directory is gone.
fn stray_name(removal: &Removal) -> Vec<u8> {
    format!("#{}-", removal.dir).bytes().chain(removal.name.iter().copied()).take(NAME_BYTES_MAX).collect()
}

impl Fs {
    /// How `file` is, whether or not it is in the trash. `None` if it has been freed, or is damaged.
    pub(super) async fn peek(&self, file: FileId, mode: Mode) -> Result<Option<(Inode, Permissions)>> {
        let look = async || {
            let locked =
                self.load_even_if_trashed(file, self.take_lock(Lock::File(file).key(), mode).await?).await?;
            Ok((locked.fields(), locked.permissions(self).await?))
        };
        unless_deleted(restart_if_void(look).await)
    }

    /// The same for who may use `dir`. This leaves an owned directory's lock where it is.
    pub(super) async fn last_permissions(&self, dir: FileId) -> Result<Option<Permissions>> {
        match unless_deleted(self.permissions(dir).await)? {
            None => Ok(self.peek(dir, Mode::Shared).await?.map(|(_, permissions)| permissions)),
            found => Ok(found),
        }
    }

    /// The same for its attributes.
    pub(super) async fn last_attributes(&self, dir: FileId) -> Result<Option<Inode>> {
        match unless_deleted(self.fields(dir).await)? {
            None => Ok(self.peek(dir, Mode::Shared).await?.map(|(fields, _)| fields)),
            found => Ok(found),
        }
    }

    /// The inode of `dir`, which was found removed, if it is in the trash or has come back from it.
    pub(crate) async fn may_come_back(&self, dir: FileId) -> Result<Option<Inode>> {
        if !self.superblock.features.may_have_trash() || !self.could_be_directory(dir) {
            return Ok(None);
        }
        Ok(self.last_attributes(dir).await?.filter(|fields| fields.links != 0 || fields.is_kept()))
    }

    async fn whereabouts(&self, dir: FileId) -> Result<Whereabouts> {
        if !self.could_be_directory(dir) {
            return Ok(Whereabouts::Gone);
        }
        Ok(match self.last_attributes(dir).await? {
            Some(fields) if fields.links != 0 => Whereabouts::In(fields.parent),
            Some(fields) if fields.is_kept() => Whereabouts::RemovedFrom(fields.parent),
            _ => Whereabouts::Gone,
        })
    }
}
