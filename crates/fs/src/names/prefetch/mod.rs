//! Prefetching locks, inodes and small files in bulk, ahead of a program that walks a tree.
//!
//! Such a program would otherwise wait for one lock after another. Requests that are made together travel in
//! one message, and inodes that lie together come in one read. Prefetching only warms caches: it takes no lock
//! that is in use, holds none while it waits for another, waits for no dead node, and ignores every failure.

mod trail;
mod walk;

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::rc::Rc;

use allmend_env as env;
use allmend_format::FileId;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_locks::Mode;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use self::walk::{BATCH_MAX, Candidate, Intent, Item, Walk};
use crate::inode::Shared;
use crate::inode::tree::Tree;
use crate::{Fs, Lock, Result};

/// How far ahead of a walk the prefetcher may get, and how many entries of a directory it considers at once.
const LEAD_MAX: usize = 16 << 10;

/// How many directories are remembered as parts of walks.
const DIRECTORIES_MAX: usize = 4096;

/// The walks that are under way, by the directories that they have listed or are expected to.
pub(crate) struct Walks {
    parts: RefCell<LruCache<FileId, Part, FxBuildHasher>>,
    /// The directory in which a walk last found a file. A read does not say how its file was found.
    latest: Cell<Option<FileId>>,
}

/// One directory's part in a walk.
struct Part {
    walk: Rc<RefCell<Walk>>,
    /// False while the listing is only foreseen.
    is_listed: bool,
    /// A program may look one file up many times in a row, and that is one step.
    last_found: Option<FileId>,
}

impl Default for Walks {
    fn default() -> Self {
        Self { parts: LruCache::with_hasher(DIRECTORIES_MAX, FxBuildHasher).into(), latest: Cell::default() }
    }
}

impl Walks {
    /// Notes that `file` is being read from its start.
    pub(crate) fn read(&self, file: FileId) {
        let count =
            |part: &mut Part| part.walk.borrow_mut().reads += usize::from(part.last_found == Some(file));
        self.latest.take().and_then(|dir| self.change(dir, count));
    }

    /// Changes the part of `dir`, if it has one in a walk that is still under way.
    fn change<T>(&self, dir: FileId, change: impl FnOnce(&mut Part) -> T) -> Option<T> {
        self.parts.borrow_mut().get_mut(&dir).filter(|part| !part.walk.borrow().is_over()).map(change)
    }

    /// The walk that `dir` is a part of, and whether it has listed it.
    fn of(&self, dir: FileId) -> Option<(Rc<RefCell<Walk>>, bool)> {
        self.change(dir, |part| (part.walk.clone(), part.is_listed))
    }

    fn join(&self, dir: FileId, walk: &Rc<RefCell<Walk>>, is_listed: bool) {
        self.parts.borrow_mut().insert(dir, Part { walk: walk.clone(), is_listed, last_found: None });
    }
}

impl Fs {
    /// Notes that a listing of `dir` has begun, which starts a walk or is a step of one.
    pub(super) fn note_listing(&self, dir: &Shared) {
        let (walks, parent) = (&self.directories.walks, dir.fields().parent);
        let (walk, was_foreseen) = match (walks.of(dir.id), walks.of(parent)) {
            (Some((walk, false)), _) => (walk, true),
            (None, Some((walk, true))) => (walk, false),
            _ => return walks.join(dir.id, &Rc::new(Walk::new().into()), true),
        };
        walks.join(dir.id, &walk, true);
        walk.borrow_mut().descended(parent, dir.id, was_foreseen);
        self.prefetch_if_due(walk);
    }

    /// Notes that a lookup has found `file` in `dir`.
    pub(super) fn note_lookup(&self, dir: FileId, file: FileId) {
        let is_step = |part: &mut Part| part.is_listed && part.last_found.replace(file) != Some(file);
        let walks = &self.directories.walks;
        if let Some(walk) = walks.change(dir, |part| is_step(part).then(|| part.walk.clone())).flatten() {
            walks.latest.set(Some(dir));
            walk.borrow_mut().found(dir, file.is_directory(), !self.is_loaded(file));
            self.prefetch_if_due(walk);
        }
    }

    /// Notes that `name` is about to be removed from `dir`. A kernel that trusts it has sent no lookup, and a file whose lock
    /// is here but shared has been no miss for one.
    pub(super) fn note_removal(&self, dir: FileId, name: &[u8], is_directory: bool) {
        let in_part = |part: &mut Part| (part.walk.clone(), part.is_listed, part.last_found);
        let Some((walk, is_listed, last_found)) = self.directories.walks.change(dir, in_part) else { return };
        walk.borrow_mut().removals += 1;
        let file = self.directories.hints.guess(dir, name).map(|target| target.file);
        let is_miss = file.is_none_or(|it| self.locks.holds(Lock::File(it).key()) != Some(Mode::Exclusive));
        if is_listed && (file.is_none() || file != last_found) {
            walk.borrow_mut().found(dir, is_directory, is_miss);
        } else if is_listed && is_miss {
            walk.borrow_mut().missed(dir);
        }
        self.prefetch_if_due(walk);
    }

    /// Starts prefetching for `walk`, if a batch is due.
    fn prefetch_if_due(&self, walk: Rc<RefCell<Walk>>) {
        let lead_max = (self.locks.cached_max() / 4).clamp(1, LEAD_MAX);
        if walk.borrow().is_being_served || walk.borrow().batch(lead_max).is_none() {
            return;
        }
        walk.borrow_mut().is_being_served = true;
        let fs = self.strong();
        env::spawn(async move {
            let due = || walk.borrow().batch(lead_max);
            while let (Some(items), Some(_turn)) = (due(), fs.background_turn()) {
                let batch = fs.next_batch(&walk, items).await;
                let (intent, descends) = (walk.borrow().intent(), walk.borrow().descends());
                fs.prefetch(batch, intent, descends).await;
                env::yield_now().await;
            }
            walk.borrow_mut().is_being_served = false;
        });
    }

    /// Takes up to `items` off the agenda of `walk`, and returns the files among them.
    async fn next_batch(&self, walk: &Rc<RefCell<Walk>>, items: usize) -> Vec<FileId> {
        let mut batch = Vec::new();
        for _ in 0..items {
            let Some(item) = walk.borrow().peek() else { break };
            // A directory's entries cannot be read before the batch that has its inode.
            if matches!(item, Item::Entries { dir, .. } if !self.is_loaded(dir) && batch.contains(&dir)) {
                break;
            }
            walk.borrow_mut().pop();
            match item {
                Item::Inode(file) => batch.push(file),
                Item::Entries { dir, from } => drop(self.expand(walk, dir, from).await),
            }
        }
        batch
    }

    /// Puts the entries of `dir` from position `from` on onto the agenda of `walk`.
    async fn expand(&self, walk: &Rc<RefCell<Walk>>, dir: FileId, from: u64) -> Result<()> {
        let Some(locked) = self.shared_at_once(dir) else { return Ok(()) };
        locked.expect_directory()?;
        let (walks, descends) = (&self.directories.walks, walk.borrow().descends());
        let is_listed = |dir| walks.of(dir).is_some_and(|(_, is_listed)| is_listed);
        let has_begun = is_listed(dir);
        // What a remover has visited is gone.
        let removes = walk.borrow().intent() == Intent::Remove;
        let mut entries = Vec::new();
        let collect = |position, value: &[u8]| {
            let DirEntry { file, name, .. } = DirEntry::decode(value)?;
            let is_visited = has_begun
                && if descends && file.is_directory() {
                    is_listed(file)
                } else {
                    !removes && self.is_loaded(file)
                };
            entries.extend(self.is_plausible(file).then(|| Candidate {
                position,
                name: name.into(),
                file,
                is_visited,
            }));
            Ok(match entries.len() {
                ..LEAD_MAX => ControlFlow::Continue(()),
                _ => ControlFlow::Break(Item::Entries { dir, from: position + 1 }),
            })
        };
        let rest = Tree::of(self, &locked).scan(from..=*CONTENT.end(), collect).await?;
        if !is_listed(dir) {
            walks.join(dir, walk, false);
        }
        walk.borrow_mut().expand(entries, rest);
        Ok(())
    }

    /// Asks for the locks of all `files` at once, and loads them as the grants come in.
    async fn prefetch(&self, files: Vec<FileId>, intent: Intent, descends: bool) {
        let lock = async |file: FileId| {
            let is_doomed = intent == Intent::Remove && (descends || !file.is_directory());
            let mode = if is_doomed { Mode::Exclusive } else { Mode::Shared };
            Some((file, self.locks.try_lock(Lock::File(file).key(), mode).await.ok()??))
        };
        let read_contents = async |locked: Shared| {
            env::reached("a file was prefetched for a walk");
            match locked.id.is_directory() {
                true if descends => Tree::of(self, &locked).read_ahead(0).await,
                false if intent == Intent::Read => self.prefetch_contents(&locked).await,
                _ => Ok(()),
            }
        };
        let load =
            async |granted| drop(join_all(self.load_all(granted).await.into_iter().map(read_contents)).await);
        let wanted = files.into_iter().filter(|file| intent == Intent::Remove || !self.is_loaded(*file));
        let grants: FuturesUnordered<_> = wanted.map(lock).collect();
        grants.filter_map(ready).ready_chunks(BATCH_MAX).for_each_concurrent(None, load).await;
    }
}
