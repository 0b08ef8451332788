//! Working off a walk's agenda in the background, a batch at a time.

use allmend_env as env;
use allmend_format::FileId;
use allmend_locks::Mode;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use super::walk::{BATCH_MAX, Intent, Item, SharedWalk};
use crate::inode::Shared;
use crate::inode::tree::Tree;
use crate::names::entries::Target;
use crate::{Fs, Lock};

/// The lock that each file is wanted with, and whether what it holds is wanted too. The soonest come first.
type Batch = LinkedHashMap<FileId, (Mode, bool), FxBuildHasher>;

impl Fs {
    /// Starts prefetching for `walk`, if a batch is due.
    pub(super) fn prefetch_if_due(&self, walk: SharedWalk) {
        if walk.borrow().is_being_served || walk.borrow().peek().is_none() {
            return;
        }
        let files_max = (self.locks.cached_max() / 4).max(1);
        if walk.borrow().batch(files_max).is_none() {
            return;
        }
        walk.borrow_mut().is_being_served = true;
        let fs = self.strong();
        env::spawn(async move {
            let due = || walk.borrow().batch(files_max);
            while let (Some(items), Some(_turn)) = (due(), fs.background_turn()) {
                let refused = fs.prefetch(fs.next_batch(&walk, items).await).await;
                walk.borrow_mut().steps_owed += refused;
                env::yield_now().await;
            }
            walk.borrow_mut().is_being_served = false;
        });
    }

    /// Takes up to `items` off the agenda of `walk`, and returns the files among them that lack something.
    async fn next_batch(&self, walk: &SharedWalk, items: usize) -> Batch {
        let mut batch = Batch::default();
        for _ in 0..items {
            let Some(item) = walk.borrow().peek() else { break };
            // A directory's entries cannot be read before the batch that has its inode.
            if matches!(item, Item::Tree { dir, .. } if !self.is_loaded(dir) && batch.contains_key(&dir)) {
                break;
            }
            walk.borrow_mut().pop();
            let (file, intent, is_read) = match item {
                Item::File(file, intent) => (file, intent, intent == Intent::Read),
                Item::Directory(dir, intent) => {
                    self.directories.walks.foresee(dir, walk, intent);
                    (dir, intent, true)
                }
                _ => {
                    let planned = self.plan(walk, item).await.unwrap_or_default();
                    walk.borrow_mut().expect_next(planned);
                    continue;
                }
            };
            if self.lacks(file, intent) {
                let mode = if intent == Intent::Remove { Mode::Exclusive } else { Mode::Shared };
                batch.insert(file, (mode, is_read));
            }
        }
        batch
    }

    /// Fetches the locks and the inodes of `files`, where that holds up no other node.
    pub(crate) async fn prefetch_inodes(&self, files: Vec<FileId>) {
        self.prefetch(files.into_iter().map(|file| (file, (Mode::Shared, false))).collect()).await;
    }

    /// Asks for all locks of `batch` at once, and loads the files as the grants come in. Returns how many were refused.
    async fn prefetch(&self, batch: Batch) -> usize {
        let lock = async |(&file, &(mode, _)): (&FileId, &(Mode, bool))| {
            Some((file, self.locks.try_lock(Lock::File(file).key(), mode).await.ok()??))
        };
        let read = async |locked: Shared| {
            env::reached("a file was prefetched for a walk");
            for (dir, name) in locked.names.all() {
                self.directories.hints.note(
                    dir,
                    &name,
                    Some(Target { file: locked.id, kind: locked.kind() }),
                );
            }
            match (batch[&locked.id].1, locked.id.is_directory()) {
                (true, true) => Tree::of(self, &locked).read_ahead(0).await,
                (true, false) => self.prefetch_contents(locked).await,
                (false, _) => Ok(()),
            }
        };
        let load = async |granted| drop(join_all(self.load_all(granted).await.into_iter().map(read)).await);
        let grants: FuturesUnordered<_> = batch.iter().map(lock).collect();
        let mut refused = batch.len();
        let granted = grants.filter_map(ready).inspect(|_| refused -= 1);
        granted.ready_chunks(BATCH_MAX).for_each_concurrent(None, load).await;
        refused
    }
}
