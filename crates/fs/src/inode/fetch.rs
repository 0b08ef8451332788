//! One fetch for each block, which outlives its callers.
//!
//! A disk serves a read whether or not anybody still wants it. If each caller sent its own and dropped it on giving up, a
//! slow disk would get more reads the slower it is, and none would fill a cache. So all reads that callers can share
//! follow one rule:
//!
//! 1. A *fetch* is a task of its own, and leaves what it has read in a cache.
//! 2. While one is under way, nobody starts another for the same block.
//! 3. Its outcome goes only to callers that have held their lock since before it began. Any other looks in the cache again.
//!
//! So only a cache can carry bytes from one hold of a lock to the next, and each has its guard against that:
//!
//! | Block | Why the cache gets nothing stale |
//! |---|---|
//! | an inode | The fetch shares its first caller's guard, so the lock stays until the inode is in the table. |
//! | a tree node, of a directory or any other file | It is found only by the version that its parent names. |
//! | file data | It fills a place that goes with the lock. Those places are ranges of a file, so `contents` lists them. |

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env::{self as env, reached};
use allmend_format::node::Child;
use allmend_format::{Block, BlockAddr, BlockKind, Damage, FileId};
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::InodeCache;
use crate::Result;

/// The block that was wanted, or why the disk's is not that.
type Outcome = Result<Result<Block, Damage>>;

/// A block of a file's metadata.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Wanted {
    file: FileId,
    addr: BlockAddr,
    /// That of a tree node. An inode may have any.
    version: Option<u64>,
}

impl Wanted {
    pub fn inode(file: FileId) -> Self {
        Self { file, addr: file.block(), version: None }
    }

    pub fn node(file: FileId, child: Child) -> Self {
        Self { file, addr: child.addr(), version: Some(child.version()) }
    }
}

/// The fetches that are under way.
#[derive(Default)]
pub(super) struct Fetches(RefCell<FxHashMap<Wanted, Ending>>);

/// A fetch's entry among the [`Fetches`]. Dropping it wakes those who wait.
pub(super) struct Fetch {
    all: Rc<Fetches>,
    wanted: Wanted,
    outcome: watch::Sender<Option<Outcome>>,
}

/// The means to wait for a fetch.
#[derive(Clone)]
pub(super) struct Ending(watch::Receiver<Option<Outcome>>);

impl Fetches {
    /// Enters a fetch, which the caller must see through, unless one is under way.
    pub fn begin(self: &Rc<Self>, wanted: Wanted) -> Result<Fetch, Ending> {
        let mut all = self.0.borrow_mut();
        if let Some(ending) = all.get(&wanted) {
            return Err(ending.clone());
        }
        let (outcome, ending) = watch::channel(None);
        all.insert(wanted, Ending(ending));
        Ok(Fetch { all: self.clone(), wanted, outcome })
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.all.0.borrow_mut().remove(&self.wanted);
    }
}

impl Ending {
    /// A prefetch has none, since it does not look into failures.
    pub async fn outcome(mut self) -> Option<Outcome> {
        self.0.wait_for(Option::is_some).await.ok()?.clone()
    }
}

impl InodeCache {
    /// Gets a block that is not `cached`, for a caller that holds its file's lock.
    ///
    /// `keep` puts it into that cache, even if the caller has gone by then. It is dropped before this returns.
    pub(super) async fn fetch_block(
        &self,
        wanted: Wanted,
        cached: impl Fn() -> Option<Block>,
        keep: impl FnOnce(&Self, Block) + 'static,
    ) -> Outcome {
        let mut came_first = false;
        let outcome = loop {
            let ending = match self.fetches.begin(wanted) {
                Ok(_) if !came_first && self.journal.dirty(wanted.addr).is_some() => {
                    return self.read_and_keep(wanted, keep).await;
                }
                Ok(fetch) => {
                    let (cache, ending) = (self.namespace(), Ending(fetch.outcome.subscribe()));
                    env::spawn(async move {
                        fetch.outcome.send_replace(Some(cache.read_and_keep(wanted, keep).await));
                        drop(fetch);
                    });
                    break ending.outcome().await.ok_or(crate::Error::Stopped)?;
                }
                Err(ending) => ending,
            };
            reached("a call waited for another's fetch");
            let outcome = ending.outcome().await.filter(|_| came_first);
            if let Some(outcome) = outcome.or_else(|| cached().map(|block| Ok(Ok(block)))) {
                break outcome;
            }
            came_first = true;
        }?;
        // The node may have been paused since the fetch ended.
        self.cluster.lease().await?;
        self.expect_not_void(wanted.file)?;
        Ok(outcome)
    }

    async fn read_and_keep(&self, wanted: Wanted, keep: impl FnOnce(&Self, Block)) -> Outcome {
        let Wanted { file, addr, version } = wanted;
        let kind = version.map_or(BlockKind::Inode, |_| BlockKind::Node);
        let found = self.probe_block(addr, kind, file.into()).await?.and_then(|block| {
            let is_wanted = version.is_none_or(|it| block.version() == it && !block.node().is_empty());
            is_wanted.then_some(block).ok_or(Damage::Misplaced)
        });
        Ok(found.inspect(|block| keep(self, block.clone())))
    }
}
