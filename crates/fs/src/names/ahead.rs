//! Fetching ahead of a program that goes through a listing in order, as `ls -l`, `du` and `rm -r` do.
//!
//! Such a program would otherwise wait for one lock after another. This only warms caches: it takes
//! no lock that is in use, waits for no dead node, and ignores every failure.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::rc::Rc;

use allmend_env as env;
use allmend_format::FileId;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_locks::Mode;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::entries::Target;
use crate::tree::Tree;
use crate::{Fs, Result};

/// How many names in a row make a walk.
const STREAK: u32 = 3;

/// How many files are fetched at a time. The next batch is started when the walk reaches the last one's
/// first file.
const BATCH_FILES: usize = 32;

/// The walks through the directories that were listed most recently.
pub(crate) struct Walks(RefCell<LruCache<FileId, Walk, FxBuildHasher>>);

/// How far a program has got through one directory's listing.
#[derive(Clone, Copy, Default)]
struct Walk {
    /// The key of the name that was looked up last.
    at: u64,
    /// How many names before it came in order.
    streak: u32,
    /// The key at which the last batch ended.
    fetched_to: u64,
    /// The key whose lookup starts the next batch.
    due_at: u64,
    /// Whether the program removes what it finds, so that the locks are better fetched exclusively.
    removes: bool,
}

impl Default for Walks {
    fn default() -> Self {
        Self(RefCell::new(LruCache::with_hasher(64, FxBuildHasher)))
    }
}

impl Walks {
    /// Notes that a listing of `dir` has begun, which a walk may follow.
    pub(super) fn listed(&self, dir: FileId) {
        self.0.borrow_mut().insert(dir, Walk::default());
    }

    pub(super) fn removed_from(&self, dir: FileId) {
        self.change(dir, |walk| walk.removes = true);
    }

    fn change<T>(&self, dir: FileId, change: impl FnOnce(&mut Walk) -> T) -> Option<T> {
        self.0.borrow_mut().peek_mut(&dir).map(change)
    }
}

impl Fs {
    /// Notes that `name` was found in `dir`, and fetches what follows if that is a step of a walk.
    pub(super) fn visited(&self, dir: FileId, name: &[u8]) {
        self.directories.walks.change(dir, |walk| {
            let (before, key) = (*walk, *DirEntry::keys(name, &self.superblock).end());
            if key != before.at {
                (walk.at, walk.streak) = (key, if key > before.at { before.streak + 1 } else { 0 });
                if walk.streak >= STREAK && key >= walk.due_at {
                    walk.due_at = u64::MAX;
                    env::spawn(self.strong().fetch_ahead(dir, before, key));
                }
            }
        });
    }

    async fn fetch_ahead(self: Rc<Self>, dir: FileId, before: Walk, at: u64) {
        let Some(_turn) = self.background_turn() else { return };
        let Ok(Some(batch)) = self.next_batch(dir, before, at).await else {
            self.directories.walks.change(dir, |walk| (walk.streak, walk.due_at) = (0, 0));
            return;
        };
        let key_of = |index: usize| batch.get(index).map_or(u64::MAX, |(key, _)| *key);
        self.directories
            .walks
            .change(dir, |walk| (walk.due_at, walk.fetched_to) = (key_of(0), key_of(BATCH_FILES - 1)));
        for (_, Target { file, .. }) in batch {
            let mode = if before.removes && !file.is_directory() { Mode::Exclusive } else { Mode::Shared };
            let fs = self.clone();
            env::spawn(async move {
                if fs.warm(file, mode).await {
                    env::reached("a file was fetched ahead of a walk");
                }
            });
        }
    }

    /// The entries to fetch next. `None` if the last step skipped a name, and so was in order by chance.
    async fn next_batch(&self, dir: FileId, before: Walk, at: u64) -> Result<Option<Vec<(u64, Target)>>> {
        let Some(locked) = self.shared_at_once(dir) else { return Ok(None) };
        let tree = Tree::of(self, &locked);
        if tree.first(before.at + 1..=*DirEntry::keys_around(at).start() - 1).await?.is_some() {
            return Ok(None);
        }
        let mut batch = Vec::new();
        let collect = |key, value: &[u8]| {
            let DirEntry { file, kind, .. } = DirEntry::decode(value)?;
            batch.extend(self.is_plausible(file).then_some((key, Target { file, kind })));
            Ok(if batch.len() < BATCH_FILES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        };
        tree.scan(at.max(before.fetched_to).saturating_add(1)..=*CONTENT.end(), collect).await?;
        Ok(Some(batch))
    }
}
