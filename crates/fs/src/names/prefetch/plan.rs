//! Turning an item of a walk's agenda into the files that it stands for, without asking any node for a directory.
//!
//! Where misses follow a known order, what comes next in it is planned. Where they follow none, a directory is planned
//! once they have cost as much as all of it would, and never for removal or among files that are being written.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use allmend_env as env;
use allmend_format::FileId;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_locks::Mode;

use super::order::Entry;
use super::visits::{MISSES_KEPT, Misses};
use super::walk::{FILES_PER_MISS, Intent, Item, SharedWalk};
use crate::inode::tree::Tree;
use crate::inode::{Inode, age};
use crate::{Fs, Lock};

/// How many entries are read under one guard.
const PIECE_ENTRIES: usize = 4000;

/// How many are put in order at a time. `rm`, `du` and `find` sort as many (`FTS_MAX_READDIR_ENTRIES`).
const PART_ENTRIES: usize = 100_000;

/// A miss takes about as long as reading so many entries.
const ENTRIES_PER_MISS: u64 = 2048;

/// So many files of one creator are worth a guess at the second miss. They take about as many messages as that has.
const KIN_AT_ONCE: usize = 2 * FILES_PER_MISS;

/// Beyond that, a miss earns as many as take the same time of a processor.
const KIN_PER_MISS: usize = 16;

/// Among fewer files than this, two misses are no sign of anything, unless a listing has come first.
const FILES_MIN: usize = 4;

/// Locks of different creators share no messages, so only the waiting is saved. A miss earns so many of those, once
/// there have been as many misses.
const STRANGERS_PER_MISS: usize = 8;

/// A file that was written this long after its birth, and this lately, is likely to be written again.
const FIRST_WRITING_MAX: Duration = Duration::from_secs(2);
const WRITTEN_LATELY: Duration = Duration::from_secs(60);

/// A subdirectory that is entered in no known order earns so many others.
const SIBLINGS_PER_ENTRY: usize = 8;

/// How many subdirectories are fetched together, before the files of the first.
const SUBDIRECTORIES_AT_ONCE: usize = 32;

/// Some entries of a directory.
#[derive(Default)]
struct Part {
    /// Its files, and its subdirectories.
    entries: [Vec<Entry>; 2],
    /// The position from which there are more.
    rest: Option<u64>,
}

impl Part {
    fn add(&mut self, fs: &Fs, entry: Entry) {
        if fs.is_plausible(entry.file) {
            self.entries[usize::from(entry.file.is_directory())].push(entry);
        }
    }
}

impl Fs {
    /// The items that `item` stands for, if any.
    pub(super) async fn plan(&self, walk: &SharedWalk, item: Item) -> Option<Vec<Item>> {
        match item {
            Item::File(..) | Item::Directory(..) => None,
            Item::Missed { dir, are_directories, intent } => {
                self.plan_for_misses(walk, dir, are_directories.into(), intent).await
            }
            Item::Series { dir, after, intent } => {
                let files =
                    self.ask_for_series(dir, after, intent).await.filter(|files| !files.is_empty())?;
                self.directories.walks.planned(dir, walk, intent);
                Some(each(files, intent).collect())
            }
            Item::Rest { dir, from, intent } => {
                let Part { entries: [files, _], rest } = self.read_part(dir, from).await?;
                let files = walk.borrow().orders[0].onwards(None, files);
                Some(each(files, intent).chain(rest.map(|from| Item::Rest { dir, from, intent })).collect())
            }
            Item::Tree { dir, from } => self.plan_tree(walk, dir, from).await,
            Item::Siblings { dir } => self.plan_siblings(walk, dir).await,
        }
    }

    async fn plan_for_misses(
        &self,
        walk: &SharedWalk,
        dir: FileId,
        kind: usize,
        intent: Intent,
    ) -> Option<Vec<Item>> {
        let walks = &self.directories.walks;
        let (misses, is_listed) = walks.with(dir, |visit| (visit.misses[kind].clone(), visit.is_listed))?;
        let (size, unchanged_for) =
            self.shared_at_once(dir).map(|it| (it.fields().size.get(), it.unchanged_for()))?;
        if !is_listed && size > misses.count as u64 * ENTRIES_PER_MISS {
            return None;
        }
        let by_name = |(file, name): &(FileId, Box<[u8]>)| {
            let position = *DirEntry::keys(name, &self.superblock).start();
            (!name.is_empty()).then(|| Entry { position, name: name.clone(), file: *file })
        };
        let from = start_for(&Vec::from_iter(misses.latest.iter().filter_map(by_name)), size);
        let Part { mut entries, rest } = self.read_part(dir, from).await?;
        let mut others = std::mem::take(&mut entries[kind]);
        let entry_of = |missed: &(FileId, _)| take_entry(&mut others, missed.0).or_else(|| by_name(missed));
        let path: Vec<_> = misses.latest.iter().map(entry_of).collect::<Option<_>>()?;
        others.retain(|entry| self.lacks(entry.file, intent));
        if !is_listed && others.len() < FILES_MIN {
            return None;
        }
        // Where files come and go, misses add up though nobody walks.
        let is_hot = unchanged_for < misses.first_at.elapsed();
        let usual = walk.borrow().orders[kind];
        let (files, rest) = match usual.explaining(&path, &others, MISSES_KEPT) {
            Some(order) => {
                walk.borrow_mut().orders[kind] = order;
                (order.onwards(path.last(), others), rest.filter(|_| kind == 0))
            }
            None if intent == Intent::Remove || rest.is_some() || is_hot => return None,
            None if misses.latest.iter().any(|(file, _)| self.is_like_a_log(*file)) => return None,
            None => (worth_a_guess(&misses, &others)?, None),
        };
        if kind == 0 {
            walks.planned(dir, walk, intent);
        }
        Some(each(files, intent).chain(rest.map(|from| Item::Rest { dir, from, intent })).collect())
    }

    /// Whether `file` keeps being written. Those beside it are then being written too, and each would have to be taken back.
    fn is_like_a_log(&self, file: FileId) -> bool {
        let has_been_rewritten = |inode: &Rc<Inode>| {
            let (fields, written) = (inode.fields(), age(inode.fields().modified));
            written < WRITTEN_LATELY && age(fields.born) > written + FIRST_WRITING_MAX
        };
        self.locks.holds(Lock::File(file).key()) == Some(Mode::Exclusive)
            || self.inodes.borrow().get(&file).is_some_and(has_been_rewritten)
    }

    async fn plan_tree(&self, walk: &SharedWalk, dir: FileId, from: u64) -> Option<Vec<Item>> {
        let Part { entries: [files, directories], rest } = self.read_part(dir, from).await?;
        let (orders, intent) = (walk.borrow().orders, walk.borrow().intent());
        let mut items = Vec::new();
        if let Some(intent) = intent {
            self.directories.walks.planned(dir, walk, intent);
            items.extend(each(orders[0].onwards(None, files), intent));
        }
        items.extend(trees(&orders[1].onwards(None, directories), intent));
        items.extend(rest.map(|from| Item::Tree { dir, from }));
        Some(items)
    }

    async fn plan_siblings(&self, walk: &SharedWalk, dir: FileId) -> Option<Vec<Item>> {
        let Part { entries: [files, mut others], .. } =
            self.read_part(dir, 0).await.or_else(|| self.last_listing(dir))?;
        let (entered, last, is_listed) =
            self.directories.walks.with(dir, |it| (it.entered, it.last_entered, it.is_listed))?;
        let mut walk = walk.borrow_mut();
        walk.steps_owed += (files.len() + others.len()) / FILES_PER_MISS;
        // `rm -r a b` says nothing of `c`, which other nodes may be reading.
        let removes = walk.intent() == Some(Intent::Remove);
        if removes && !is_listed {
            return None;
        }
        let path = Vec::from_iter(last.into_iter().flatten().filter_map(|it| take_entry(&mut others, it)));
        let order = walk.orders[1].explaining(&path, &others, last.len());
        if order.is_none() && (removes || entered * SIBLINGS_PER_ENTRY < others.len()) {
            return None;
        }
        walk.orders[1] = order.unwrap_or(walk.orders[1]);
        Some(trees(&walk.orders[1].onwards(order.and(path.last()), others), walk.intent()))
    }

    /// The entries that a directory had when its owner last listed it for this node.
    fn last_listing(&self, dir: FileId) -> Option<Part> {
        let mut part = Part::default();
        self.directories.listings.recall(dir, |it| {
            part.add(self, Entry { position: it.next, name: it.name.into(), file: it.file });
        })?;
        Some(part)
    }

    /// Reads entries of `dir` from position `from` on. Whoever wants its lock waits for only one piece of that.
    async fn read_part(&self, dir: FileId, mut from: u64) -> Option<Part> {
        let (mut part, mut count) = (Part::default(), 0usize);
        loop {
            let locked = self.shared_at_once(dir).filter(|it| it.expect_directory().is_ok())?;
            let collect = |position, value: &[u8]| {
                let DirEntry { file, name, .. } = DirEntry::decode(value)?;
                part.add(self, Entry { position, name: name.into(), file });
                count += 1;
                let is_full = count.is_multiple_of(PIECE_ENTRIES);
                Ok(if is_full { ControlFlow::Break(position + 1) } else { ControlFlow::Continue(()) })
            };
            let tree = Tree::of(self, &locked);
            tree.read_ahead(from).await.ok()?;
            match tree.scan(from..=*CONTENT.end(), collect).await.ok()? {
                Some(next) if count < PART_ENTRIES => from = next,
                rest => return Some(Part { rest, ..part }),
            }
            drop(locked);
            env::yield_now().await;
        }
    }
}

/// Where to read a directory of `size` entries for the misses on `path`: among those, if they lie within one piece of it.
fn start_for(path: &[Entry], size: u64) -> u64 {
    let is_near = |a: &Entry, b: &Entry| {
        a.position < b.position && (b.position - a.position) / (PIECE_ENTRIES as u64) < CONTENT.end() / size
    };
    let is_far_in = size > PART_ENTRIES as u64 && path.len() == MISSES_KEPT && path.is_sorted_by(is_near);
    if is_far_in { path[0].position } else { 0 }
}

/// Those of the `others` that are worth fetching after `misses` in no known order.
fn worth_a_guess(misses: &Misses, others: &[Entry]) -> Option<Vec<FileId>> {
    let files = others.iter().map(|entry| entry.file);
    if misses.count >= STRANGERS_PER_MISS && others.len() <= misses.count * STRANGERS_PER_MISS {
        return Some(files.collect());
    }
    let [(before, _), (last, _)] = misses.latest.last_chunk()?;
    let kin = Vec::from_iter(files.filter(|file| file.creator() == last.creator()));
    (before.creator() == last.creator()
        && (FILES_MIN..=KIN_AT_ONCE.max(misses.count * KIN_PER_MISS)).contains(&kin.len()))
    .then_some(kin)
}

fn take_entry(entries: &mut Vec<Entry>, file: FileId) -> Option<Entry> {
    entries.iter().position(|entry| entry.file == file).map(|index| entries.swap_remove(index))
}

fn each(files: Vec<FileId>, intent: Intent) -> impl Iterator<Item = Item> {
    files.into_iter().map(move |file| Item::File(file, intent))
}

/// The items for `directories` and all that is below them.
fn trees(directories: &[FileId], intent: Option<Intent>) -> Vec<Item> {
    let mut items = Vec::new();
    for some in directories.chunks(SUBDIRECTORIES_AT_ONCE) {
        items.extend(some.iter().map(|&dir| Item::Directory(dir, intent.unwrap_or(Intent::Stat))));
        items.extend(some.iter().map(|&dir| Item::Tree { dir, from: 0 }));
    }
    items
}
