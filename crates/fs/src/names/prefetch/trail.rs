//! Prefetching along a *trail*: a run of directories that hold nothing but the next.
//!
//! Whoever enters the first is all but sure to want the rest, and would wait for their locks one after
//! another. The node that made them knows the whole trail, and sends it along with the first one's lock, and with that of a
//! small directory above. So does a reader that is asked for that lock's value. From there all of it takes the messages of one
//! lock. Otherwise it is found a step at a time.

use std::rc::Rc;
use std::time::Duration;

use allmend_env as env;
use allmend_format::FileId;
use allmend_locks::Mode;

use crate::{Fs, Lock};

/// A directory that was fetched ahead is kept, unused, for so many times as long as that took. A walk is as much slower on a
/// crowded farm as a fetch is, and to fetch everything twice would keep it crowded.
const KEPT_FETCHES: u32 = 16;
const KEPT_MIN: Duration = Duration::from_millis(100);
const KEPT_MAX: Duration = Duration::from_secs(2);

impl Fs {
    /// Starts fetching the directories of `trail` side by side.
    pub(crate) fn follow(&self, trail: Vec<FileId>) {
        for dir in trail {
            if dir.is_directory() && self.is_plausible(dir) && !self.is_loaded(dir) {
                env::spawn(self.strong().warm_briefly(dir));
            }
        }
    }

    /// The same for the trail below `first`, whose own lock is about to be asked for, if its `parent` has told of one.
    pub(super) fn follow_from(&self, parent: FileId, first: FileId) {
        let trail = self.inodes.borrow().get(&parent).and_then(|parent| parent.take_trail_of(first));
        self.follow(trail.unwrap_or_default());
    }

    /// Fetches `dir`, and gives its lock up again unless it is soon used. If this node died, other nodes
    /// would have to wait for every lock that it had.
    async fn warm_briefly(self: Rc<Self>, dir: FileId) {
        if self.is_loaded(dir) {
            return;
        }
        let (fs, began) = (self.this.clone(), env::now());
        if self.warm(dir).await {
            env::reached("a directory was fetched ahead on a trail");
        }
        env::sleep((began.elapsed() * KEPT_FETCHES).clamp(KEPT_MIN, KEPT_MAX)).await;
        let Some(fs) = fs.upgrade() else { return };
        if fs.inodes.borrow().get(&dir).is_some_and(|inode| !inode.is_cached_above.get()) {
            fs.locks.forget(Lock::File(dir).key());
        }
    }

    /// Fetches `file` if nobody is using it, and says whether it did.
    async fn warm(self: Rc<Self>, file: FileId) -> bool {
        let Some(_turn) = self.background_turn() else { return false };
        let Ok(Some(guard)) = self.locks.try_lock(Lock::File(file).key(), Mode::Shared).await else {
            return false;
        };
        self.load_shared(file, guard).await.is_ok()
    }
}
