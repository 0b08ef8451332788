//! Fetching the locks of a snapshot's files in bulk, for a program that goes through a directory.

use std::cell::Cell;

use allmend_env as env;
use allmend_format::FileId;
use allmend_format::item::CONTENT;

use super::SnapshotFile;
use crate::{Fs, Listed, Lock};

/// The most entries that one go looks at.
const ENTRIES_MAX: usize = 512;

/// What tells when a go is due.
#[derive(Default)]
pub(super) struct Prefetch {
    /// The directory of the last file whose lock had to be waited for.
    last_miss: Cell<Option<SnapshotFile>>,
    is_running: Cell<bool>,
}

impl Fs {
    /// Notes that a lookup in `dir` has found `file`, whose entry is followed by position `next`.
    pub(super) fn note_past_lookup(&self, dir: SnapshotFile, file: FileId, next: u64) {
        let state = &self.snapshots.prefetch;
        if self.has_lock_of(file)
            || state.last_miss.replace(Some(dir)) != Some(dir)
            || state.is_running.replace(true)
        {
            return;
        }
        let fs = self.strong();
        env::spawn(async move {
            if let Some(_turn) = fs.background_turn() {
                let (mut files, count) = (Vec::new(), ENTRIES_MAX.min(fs.locks.cached_max() / 4));
                let collect = |entry: Listed<'_>| {
                    files.push(entry.file);
                    files.len() < count
                };
                // A failure is left for the program to meet.
                _ = fs.scan_past(dir, next, *CONTENT.end(), collect).await;
                files.retain(|file| !fs.has_lock_of(*file));
                fs.prefetch_inodes(files).await;
            }
            fs.snapshots.prefetch.is_running.set(false);
        });
    }

    fn has_lock_of(&self, file: FileId) -> bool {
        self.locks.holds(Lock::File(file).key()).is_some()
    }
}
