//! Prefetching in a directory that another node owns.
//!
//! Its entries are not here, and its owner is too busy to be asked for them. But a program that misses a few files which one
//! node has made in a row is likely to want the rest of that *series*, such as the frames of one job. So their creator is
//! asked which those are. Their names come with their locks, and then no lookup needs the owner either.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;

use super::walk::Intent;
use crate::inode::Exclusive;
use crate::{Fs, Lock, peers};

/// How many of its latest files a creator remembers, and how many it names at a time.
const MADE_MAX: usize = 4096;
const SERIES_MAX: usize = 128;

/// Two files count as made in a row with up to so many others between them.
const SERIALS_APART_MAX: u32 = 4;

/// A series ends at a pause that is so many times as long as the usual one, and at least so long.
const PAUSE_FACTOR: u32 = 8;
const PAUSE_MIN: Duration = Duration::from_millis(20);

/// No call waits for the answer, but the walk's other prefetches do.
const PATIENCE: Duration = Duration::from_millis(500);

/// The files that this node has lately made in owned directories, the oldest first.
#[derive(Default)]
pub(crate) struct Series(RefCell<VecDeque<Made>>);

struct Made {
    dir: FileId,
    file: FileId,
    at: Instant,
}

/// Whether one node has made `later` right after `earlier`.
pub fn are_in_a_row(earlier: FileId, later: FileId) -> bool {
    earlier.creator() == later.creator()
        && (1..=SERIALS_APART_MAX).contains(&later.serial().wrapping_sub(earlier.serial()))
}

impl Series {
    /// The files that were made in `dir` after `file`, until the next pause.
    fn after(&self, dir: FileId, file: FileId) -> Vec<FileId> {
        let made = self.0.borrow();
        let Some(first) = made.iter().rposition(|it| it.file == file) else { return Vec::new() };
        let (mut series, mut last_at) = (Vec::new(), made[first].at);
        for next in made.range(first + 1..).filter(|it| it.dir == dir).take(SERIES_MAX) {
            let usual = (last_at - made[first].at).checked_div(series.len() as u32);
            if usual.is_some_and(|usual| next.at - last_at > PAUSE_MIN.max(PAUSE_FACTOR * usual)) {
                break;
            }
            series.push(next.file);
            last_at = next.at;
        }
        series
    }
}

impl Fs {
    /// Notes that this node has made `child` as `name` in `dir`, and has had it locked since.
    pub(crate) fn note_made(&self, dir: FileId, name: &[u8], child: &Exclusive) {
        let has_owner = || self.is_owned_elsewhere(dir) || self.locks.is_sticky(Lock::File(dir).key());
        let file = child.id;
        if !file.is_directory() && has_owner() {
            child.names.add(dir, name);
            let mut made = self.directories.series.0.borrow_mut();
            if made.len() == MADE_MAX {
                made.pop_front();
            }
            made.push_back(Made { dir, file, at: env::now() });
        }
    }

    /// Asks the creator of `file` what it has made in `dir` after that.
    pub(super) async fn ask_for_series(
        &self,
        dir: FileId,
        file: FileId,
        intent: Intent,
    ) -> Option<Vec<FileId>> {
        let is_answering = |node: &_| self.cluster.view().standing(*node).is_some_and(|it| !it.is_silent());
        let creator = file.creator().filter(|it| *it != self.cluster.me()).filter(is_answering)?;
        let question = (dir, file);
        let ask = self.ask(creator, peers::SERIES, &question);
        let mut series = env::timeout(PATIENCE, ask).await.ok()?.ok()?;
        series.retain(|it| !it.is_directory() && self.is_plausible(*it));
        // A program that has looked before it removes has shown where its share ends. The rest may be another's.
        let was_seen =
            |file: &FileId| self.inodes.borrow().get(file).is_some_and(|it| it.found_in.get().is_some());
        if intent == Intent::Remove
            && series.first().is_some_and(was_seen)
            && series.get(1).is_some_and(was_seen)
        {
            series.retain(was_seen);
        }
        Some(series)
    }

    pub(crate) fn serve_series(&self) {
        self.serve(peers::SERIES, async |fs, _, (dir, file): (FileId, FileId)| {
            let mut series = fs.directories.series.after(dir, file);
            // Whoever has taken one of them away has changed it or removed it.
            series.retain(|it| fs.inodes.borrow().get(it).is_some_and(|inode| inode.fields().links != 0));
            series
        });
    }
}
