//! Hot directories: a lock for each range of name hashes.
//!
//! A directory in demand is `split` into ranges, which are hidden subdirectories. A name's *home* is
//! the range that its key falls in, so names keep their keys and listings their order. Changing a
//! name locks only its home. The directory's own lock stays shared, and covers its owner and mode.
//!
//! What this node remembers of a split is only a guess, and is checked under the home's lock: a
//! range is a home for as long as it is linked, and a directory for as long as it is not split.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use allmend_format::FileId;
use allmend_format::item::{CONTENT, DirEntry};
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use crate::inode::{Exclusive, Shared};
use crate::tree::Tree;
use crate::{Error, Fs, Result};

/// What becomes of a directory in demand. All nodes must agree on `times`.
#[derive(Clone, Copy, Debug)]
pub struct Splitting {
    /// How many ranges it gets. With none, every directory keeps its one lock.
    pub ranges: u8,
    /// It is in demand if a node has to fetch its lock to change it this soon after the last change,
    /// or finds others queued behind it.
    pub within: Duration,
    /// How often a node must find it in demand first.
    pub after: u32,
    /// Where its times and its link count come from afterwards.
    pub times: RangeTimes,
}

impl Default for Splitting {
    fn default() -> Self {
        Self { ranges: 16, within: Duration::from_millis(20), after: 2, times: RangeTimes::Kept }
    }
}

/// Where the times and the link count of a split directory come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeTimes {
    /// From all its ranges, each under its lock.
    Gathered,
    /// While it changes, from the node that split it, which is told of every change.
    Kept,
    /// From when it was split. This is WRONG, and only shows the most that any scheme could gain.
    Stale,
}

impl FromStr for RangeTimes {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "gathered" => Ok(Self::Gathered),
            "kept" => Ok(Self::Kept),
            "stale" => Ok(Self::Stale),
            _ => Err("write gathered, kept or stale"),
        }
    }
}

/// The splits that this node has heard of, and the directories that it has found in demand.
pub(crate) struct Ranges {
    pub(super) rules: Splitting,
    pub(super) known: RefCell<LruCache<FileId, Rc<[FileId]>, FxBuildHasher>>,
    pub(super) demand: RefCell<LruCache<FileId, u32, FxBuildHasher>>,
}

impl Ranges {
    pub fn new(rules: Splitting) -> Self {
        Self {
            rules,
            known: RefCell::new(LruCache::with_hasher(4096, FxBuildHasher)),
            demand: RefCell::new(LruCache::with_hasher(4096, FxBuildHasher)),
        }
    }
}

/// Which of `ranges` equal ranges has `key`. The keys of one hash are never parted.
pub(super) fn range_of(key: u64, ranges: usize) -> usize {
    ((u128::from(key.min(*CONTENT.end()) >> 8) * ranges as u128) >> 54) as usize
}

impl Borrow<Shared> for Exclusive {
    fn borrow(&self) -> &Shared {
        self
    }
}

impl Fs {
    /// Where `name` in `dir` is thought to be kept.
    pub(super) fn home(&self, dir: FileId, name: &[u8]) -> FileId {
        self.ranges.known.borrow_mut().get(&dir).map_or(dir, |ranges| {
            ranges[range_of(*DirEntry::keys(name, &self.superblock).start(), ranges.len())]
        })
    }

    /// Passes `locked` on if it is a home in `dir`. If not, the next guess will be better.
    pub(super) async fn check_home<T: Borrow<Shared>>(
        &self,
        dir: FileId,
        home: FileId,
        locked: Result<T>,
    ) -> Result<Option<T>> {
        let locked = match locked.and_then(|locked| locked.borrow().expect_directory().map(|()| locked)) {
            Err(Error::NotFound | Error::Stale) if home != dir => {
                self.ranges.known.borrow_mut().remove(&dir);
                return Ok(None);
            }
            locked => locked?,
        };
        let inode: &Shared = locked.borrow();
        if inode.is_split() {
            return Box::pin(self.learn_ranges(inode)).await.map(|_| None);
        }
        inode.whole.set((home != dir).then_some(dir));
        Ok(Some(locked))
    }

    /// Locks the home of `name` in `dir` to read it.
    pub(super) async fn shared_home(&self, dir: FileId, name: &[u8]) -> Result<Shared> {
        loop {
            let home = self.home(dir, name);
            let locked = match self.shared_at_once(home) {
                Some(locked) => Ok(locked),
                None => Box::pin(self.shared(home)).await,
            };
            if let Some(locked) = self.check_home(dir, home, locked).await? {
                return Ok(locked);
            }
        }
    }

    /// Fails with [`Error::Stale`] if the ranges have been joined again.
    pub(super) async fn shared_range(&self, dir: FileId, range: FileId) -> Result<Shared> {
        self.check_home(dir, range, self.shared(range).await).await?.ok_or(Error::Stale)
    }

    /// The ranges of `dir`, which is split.
    pub(super) async fn learn_ranges(&self, dir: &Shared) -> Result<Rc<[FileId]>> {
        let tree = Tree::of(self, dir);
        let range = async |index: u64| match tree.find(index.to_string().as_bytes()).await? {
            Some(range) => Ok(range.file),
            None => Err(self.diagnose(dir.id).await),
        };
        let first = range(0).await?;
        if let Some(known) = self.ranges.known.borrow_mut().get(&dir.id).filter(|known| known[0] == first) {
            return Ok(known.clone());
        }
        let mut ranges = vec![first];
        for index in 1..dir.fields().size.get() {
            ranges.push(range(index).await?);
        }
        let ranges = Rc::<[_]>::from(ranges);
        self.ranges.known.borrow_mut().insert(dir.id, ranges.clone());
        Ok(ranges)
    }
}
