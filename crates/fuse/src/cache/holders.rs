//! Finding out whether programs hold files that have been removed. That the kernel has an inode proves no use, since it keeps
//! them for its cache and for watches. So the node has it drop what it can, and looks at the programs if any are left.

use std::collections::BTreeSet;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, sleep, sleep_until};
use allmend_format::FileId;

use super::Cache;
use crate::Notification;

/// The time for a dropped inode's `FORGET` to be read, and how often that is given. On a busy machine it comes late, and a search
/// would make the machine busier.
const FORGETTING: Duration = Duration::from_millis(20);
const PRUNES_MAX: usize = 5;

/// A search looks at every descriptor of the machine. The pause after it is so many times as long, up to a limit.
const PAUSE_PER_SEARCH: u32 = 10;
const PAUSE_MAX: Duration = Duration::from_millis(300);

/// The last search, which answers all who had asked before it began.
#[derive(Default)]
pub struct Holders(tokio::sync::Mutex<Search>);

#[derive(Default)]
struct Search {
    began: Instant,
    next_at: Instant,
    found: BTreeSet<u64>,
}

impl Cache {
    /// See [`KernelCache::held_among`](allmend_fs::KernelCache::held_among).
    pub(super) async fn find_held(&self, mut files: Vec<FileId>) -> Vec<FileId> {
        let inodes_of = |file: &FileId| self.file(*file).into_iter().flat_map(|file| file.inodes());
        let is_open = |file: &mut FileId| inodes_of(file).any(|inode| inode.opens.get() > 0);
        let mut held = Vec::from_iter(files.extract_if(.., is_open));
        for _ in 0..PRUNES_MAX {
            let inodes = Vec::from_iter(files.iter().flat_map(inodes_of).map(|inode| inode.id));
            if inodes.is_empty() || !self.kernel.notify(Notification::Prune(inodes)).await {
                break;
            }
            failpoint("fuse.holders.pruned").await;
            sleep(FORGETTING).await;
        }
        held.extend(self.search_for(files).await);
        held
    }

    async fn search_for(&self, mut files: Vec<FileId>) -> Vec<FileId> {
        files.retain(|file| self.file(*file).is_some());
        if files.is_empty() {
            return files;
        }
        let (asked_at, mut last) = (now(), self.holders.0.lock().await);
        if last.began <= asked_at {
            sleep_until(last.next_at).await;
            failpoint("fuse.holders.search").await;
            let (began, found) = (now(), self.kernel.held_files().await);
            *last =
                Search { began, next_at: now() + PAUSE_MAX.min(began.elapsed() * PAUSE_PER_SEARCH), found };
        }
        files.retain(|file| last.found.contains(&file.block().0));
        files
    }
}
