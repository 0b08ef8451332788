//! Prefetching locks, inodes and small files in bulk, ahead of a program that walks a tree.
//!
//! Such a program would otherwise wait for one lock after another. Requests that are made together travel in
//! one message, and inodes that lie together come in one read. Prefetching only warms caches: it takes no lock
//! that is in use, holds none while it waits for another, waits for no dead node, and ignores every failure.

mod sequence;
mod walk;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::rc::Rc;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_locks::Mode;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

pub(super) use self::sequence::Sequences;
pub(super) use self::walk::Intent;
use self::walk::{BATCH_MAX, Candidate, Walk, Wanted};
use crate::inode::{Shared, Tree};
use crate::names::Directories;
use crate::names::lookup::dentry_life;
use crate::{Attr, Lock, Result};

/// How far ahead of a walk the prefetcher may get, and how many entries of a directory it considers at once.
const LEAD_MAX: usize = 16 << 10;

/// A batch takes several round trips, in which each node on its way would otherwise be idle.
const BATCHES_AT_ONCE: usize = 4;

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
    pub(super) fn removed_from(&self, dir: FileId) {
        self.change(dir, |part| part.walk.borrow_mut().removals += 1);
    }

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

impl Directories {
    /// Notes that a listing of `dir` has begun, which starts a walk or is a step of one.
    pub(super) fn note_listing(&self, dir: &Shared) {
        let (walks, parent) = (&self.walks, dir.fields().parent);
        // `rm -r` lists each directory twice, the first time to see whether it is empty.
        let is_untouched = |part: &mut Part| part.is_listed && part.last_found.is_none();
        if let (Some((own, _)), Some((above, _))) = (walks.of(dir.id), walks.of(parent))
            && Rc::ptr_eq(&own, &above)
            && walks.change(dir.id, is_untouched) == Some(true)
        {
            return;
        }
        let (walk, was_foreseen) = match (walks.of(dir.id), walks.of(parent)) {
            (Some((walk, false)), _) => (walk, true),
            // An earlier walk may have been here, if the parent has been listed again since.
            (own, Some((walk, true)))
                if own.as_ref().is_none_or(|(own, _)| own.borrow().began < walk.borrow().began) =>
            {
                (walk, false)
            }
            _ => return walks.join(dir.id, &Rc::new(Walk::new().into()), true),
        };
        walks.join(dir.id, &walk, true);
        walk.borrow_mut().descended(parent, dir.id, was_foreseen);
        self.prefetch_if_due(walk);
    }

    /// Notes that a lookup has found `file` in `dir`.
    pub(super) fn note_lookup(&self, dir: FileId, file: FileId) {
        let is_step = |part: &mut Part| part.is_listed && part.last_found.replace(file) != Some(file);
        let walks = &self.walks;
        if let Some(walk) = walks.change(dir, |part| is_step(part).then(|| part.walk.clone())).flatten() {
            walks.latest.set(Some(dir));
            walk.borrow_mut().found(dir, file, !self.inodes.is_loaded(file));
            self.prefetch_if_due(walk);
        }
    }

    /// See [`crate::Fs::walk_validity`].
    pub fn walk_validity(&self, dir: FileId) -> Instant {
        let is_walked = self.walks.change(dir, |part| part.is_listed && part.walk.borrow().looks_at_files());
        let inode = self.inodes.get(dir).filter(|_| is_walked == Some(true));
        inode.map_or(Instant::ZERO, |dir| self.inodes.valid_until(&dir).min(env::now() + dentry_life(&dir)))
    }

    /// See [`crate::Fs::foresee_lookup`].
    pub fn foresee_lookup<T>(
        &self,
        dir: FileId,
        file: FileId,
        take: impl FnOnce(Attr) -> Option<T>,
    ) -> Option<T> {
        let (walk, _) = self.walks.of(dir).filter(|(walk, _)| walk.borrow().may_foresee())?;
        let taken = take(self.inodes.attr(&*self.inodes.shared_at_once(file)?))?;
        walk.borrow_mut().foresaw();
        self.prefetch_if_due(walk);
        Some(taken)
    }

    /// Starts prefetching for `walk`, if a batch is due.
    fn prefetch_if_due(&self, walk: Rc<RefCell<Walk>>) {
        let lead_max = (self.volume.locks.cached_max() / 4).clamp(1, LEAD_MAX);
        if walk.borrow().is_being_served || walk.borrow().batch(lead_max).is_none() {
            return;
        }
        walk.borrow_mut().is_being_served = true;
        let dirs = self.strong();
        env::spawn(async move {
            dirs.stay_ahead_of(&walk, lead_max).await;
            walk.borrow_mut().is_being_served = false;
        });
    }

    /// Prefetches batches for `walk`, several at a time, until none is due.
    async fn stay_ahead_of(&self, walk: &Rc<RefCell<Walk>>, lead_max: usize) {
        let mut under_way = VecDeque::new();
        loop {
            let due = walk.borrow().batch(lead_max).filter(|_| under_way.len() < BATCHES_AT_ONCE);
            let coming = under_way.iter().flat_map(|(directories, _)| Vec::clone(directories)).collect();
            let batch = match due.zip(self.volume.background_turn()) {
                Some((items, _turn)) => self.next_batch(walk, items, coming).await,
                None => None,
            };
            if let Some(batch) = batch {
                let (dirs, intent, descends) =
                    (self.strong(), walk.borrow().intent(), walk.borrow().descends());
                let directories = batch.iter().copied().filter(|file| file.is_directory()).collect();
                under_way.push_back((
                    directories,
                    env::spawn(async move { dirs.prefetch(batch, intent, descends).await }),
                ));
                env::yield_now().await;
            } else if let Some((_, oldest)) = under_way.pop_front() {
                oldest.await;
            } else {
                return;
            }
        }
    }

    /// Takes up to `items` off the agenda of `walk`, and returns the files among them. `None` if the first has to wait
    /// for one of the directories that are `coming`.
    async fn next_batch(
        &self,
        walk: &Rc<RefCell<Walk>>,
        items: usize,
        coming: Vec<FileId>,
    ) -> Option<Vec<FileId>> {
        let mut batch = Vec::new();
        for taken in 0..items {
            let Some(item) = walk.borrow().peek() else { break };
            // A directory's entries cannot be read before the batch that has its inode.
            if let Wanted::Entries { dir, .. } = item
                && !self.inodes.is_loaded(dir)
                && (batch.contains(&dir) || coming.contains(&dir))
            {
                return (taken > 0).then_some(batch);
            }
            walk.borrow_mut().pop();
            match item {
                Wanted::Inode(file) => batch.push(file),
                Wanted::Entries { dir, from } => drop(self.expand(walk, dir, from).await),
            }
        }
        Some(batch)
    }

    /// Puts the entries of `dir` from position `from` on onto the agenda of `walk`.
    async fn expand(&self, walk: &Rc<RefCell<Walk>>, dir: FileId, from: u64) -> Result<()> {
        let Some(locked) = self.inodes.shared_at_once(dir) else { return Ok(()) };
        locked.expect_directory()?;
        let (walks, descends) = (&self.walks, walk.borrow().descends());
        let is_listed = |dir| walks.of(dir).is_some_and(|(_, is_listed)| is_listed);
        let has_begun = is_listed(dir);
        let mut entries = Vec::new();
        let collect = |position, value: &[u8]| {
            let DirEntry { file, name, .. } = DirEntry::decode(value)?;
            let is_visited = has_begun
                && if descends && file.is_directory() {
                    is_listed(file)
                } else {
                    self.inodes.is_loaded(file)
                };
            entries.extend(self.volume.is_plausible(file).then(|| Candidate {
                position,
                name: name.into(),
                file,
                is_visited,
            }));
            Ok(match entries.len() {
                ..LEAD_MAX => ControlFlow::Continue(()),
                _ => ControlFlow::Break(Wanted::Entries { dir, from: position + 1 }),
            })
        };
        let rest = Tree::of(&self.volume, &locked).scan(from..=*CONTENT.end(), collect).await?;
        if !is_listed(dir) {
            walks.join(dir, walk, false);
        }
        walk.borrow_mut().expand(entries, rest);
        Ok(())
    }

    /// Asks for the locks of all `files` at once, and loads them as the grants come in.
    async fn prefetch(&self, files: Vec<FileId>, intent: Intent, descends: bool) {
        let Some(_turn) = self.volume.background_turn() else { return };
        let lock = async |file: FileId| {
            let is_doomed = intent == Intent::Remove && (descends || !file.is_directory());
            let mode = if is_doomed { Mode::Exclusive } else { Mode::Shared };
            Some((file, self.volume.locks.try_lock(Lock::File(file).key(), mode).await.ok()??))
        };
        let read_contents = async |locked: Shared| {
            env::reached("a file was prefetched for a walk");
            match locked.id.is_directory() {
                true if descends => Tree::of(&self.volume, &locked).read_ahead(0).await,
                false if intent == Intent::Read => self.data.prefetch_contents(&locked).await,
                _ => Ok(()),
            }
        };
        let load = async |granted| {
            drop(join_all(self.inodes.load_all(granted).await.into_iter().map(read_contents)).await)
        };
        let wanted =
            files.into_iter().filter(|file| intent == Intent::Remove || !self.inodes.is_loaded(*file));
        let grants: FuturesUnordered<_> = wanted.map(lock).collect();
        grants.filter_map(ready).ready_chunks(BATCH_MAX).for_each_concurrent(None, load).await;
    }
}
