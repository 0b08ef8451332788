//! Prefetching along a *chain*: a run of directories that hold nothing but the next.
//!
//! Whoever enters the first is all but sure to want the rest, and would wait for their locks one after
//! another. The node that made them knows the whole chain, and sends it along with the first one's lock;
//! otherwise it is found a step at a time.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use allmend_env as env;
use allmend_format::item::{CONTENT, DirEntry};
use allmend_format::{Block, FileId};
use allmend_locks::Mode;
use futures::FutureExt;

use super::{InodeCache, Tree};
use crate::{FileKind, Lock};

/// How many directories of a chain are prefetched.
const CHAIN_MAX: usize = 8;

/// How long a directory that was prefetched is kept without being used.
const UNUSED_MAX: Duration = Duration::from_millis(100);

impl InodeCache {
    /// The chain below the directory whose inode is `block`, as far as this node has it in memory.
    pub(super) fn chain_below(&self, block: Block) -> Vec<FileId> {
        let next = |dir: &FileId| self.only_subdirectory(self.get(*dir)?.block());
        std::iter::successors(self.only_subdirectory(block), next).take(CHAIN_MAX).collect()
    }

    /// The one entry of the directory whose inode is `block`, if it has just one and that is a directory.
    fn only_subdirectory(&self, block: Block) -> Option<FileId> {
        let fields = block.inode();
        if fields.kind() != FileKind::Directory
            || (fields.size.get(), fields.links.get()) != (1, 3)
            || block.node().level() > 0
        {
            return None;
        }
        let first = |_, value: &[u8]| Ok(ControlFlow::Break(DirEntry::decode(value)?.file));
        Tree::new(&self.volume, block).scan(CONTENT, first).now_or_never()?.ok()?
    }

    /// Starts fetching the directories of `chain` side by side.
    pub(super) fn prefetch_chain(&self, chain: Vec<FileId>) {
        for dir in chain {
            if dir.is_directory() && self.volume.is_plausible(dir) && !self.is_loaded(dir) {
                env::spawn(self.this.upgrade().expect("a call is running on it").warm_briefly(dir));
            }
        }
    }

    /// Fetches `dir`, and gives its lock up again unless it is soon used. If this node died, other nodes
    /// would have to wait for every lock that it had.
    async fn warm_briefly(self: Rc<Self>, dir: FileId) {
        let inodes = self.this.clone();
        if self.warm(dir).await {
            env::reached("a directory was prefetched along a chain");
        }
        env::sleep(UNUSED_MAX).await;
        let Some(inodes) = inodes.upgrade() else { return };
        if inodes.get(dir).is_some_and(|inode| !inode.is_cached_above.get()) {
            inodes.volume.locks.forget(Lock::File(dir).key());
        }
    }

    /// Fetches `file` if nobody is using it, and says whether it did.
    async fn warm(self: Rc<Self>, file: FileId) -> bool {
        let Some(_turn) = self.volume.background_turn() else { return false };
        let Ok(Some(guard)) = self.volume.locks.try_lock(Lock::File(file).key(), Mode::Shared).await else {
            return false;
        };
        self.load_shared(file, guard).await.is_ok()
    }
}
