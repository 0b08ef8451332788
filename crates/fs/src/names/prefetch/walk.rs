//! A *walk* is a program's way through many files, as that of `du`, `rm -r` or a scene's loader. This keeps what one is
//! expected to want next, and says how much of that may be fetched now.
//!
//! Each step earns a fixed number of files, so a wrong guess wastes a bounded multiple of the work that was done.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;

use super::order::Order;

/// A walk that pauses for this long is over.
pub const PAUSE_MAX: Duration = Duration::from_secs(1);

/// So many locks travel in the messages of one miss, if one node has made their files in a row. Each step earns as many.
pub const FILES_PER_MISS: usize = 64;

/// The most files that are asked for together.
pub const BATCH_MAX: usize = 512;

/// How far ahead a walk is served, if it only looks at its files.
const LEAD_MAX: usize = 16 << 10;

/// And otherwise. Contents take memory, and an exclusive lock is taken from all who read the file.
const COSTLY_LEAD_MAX: usize = 2 * BATCH_MAX;

pub type SharedWalk = Rc<RefCell<Walk>>;

/// What is done to a file. Each needs more than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Intent {
    Stat,
    Read,
    Remove,
}

/// Something that is to be prefetched. All but the first two stand for further items, which `plan` finds.
#[derive(Clone, Copy)]
pub enum Item {
    /// What it takes to do that to a file.
    File(FileId, Intent),
    /// The same for a directory whose [`Item::Tree`] follows.
    Directory(FileId, Intent),
    /// The files of `dir` that its misses point to, or its subdirectories.
    Missed { dir: FileId, are_directories: bool, intent: Intent },
    /// The files that were made in `dir` right `after` one.
    Series { dir: FileId, after: FileId, intent: Intent },
    /// The files of a large directory, from one position on.
    Rest { dir: FileId, from: u64, intent: Intent },
    /// All that is below `dir`, from one position on.
    Tree { dir: FileId, from: u64 },
    /// The subdirectories of `dir` that come after those that were entered, and all below them.
    Siblings { dir: FileId },
}

/// What is known of one walk, through all of its directories.
#[derive(Default)]
pub struct Walk {
    /// What it is expected to want, soonest first.
    agenda: VecDeque<Item>,
    last_step: Instant,
    /// How many more items its steps have paid for.
    credit: usize,
    /// How many items have been prefetched that it has not reached.
    lead: usize,
    /// How many steps it must take to pay for the directories that were read for it, and for the locks that were refused.
    pub steps_owed: usize,
    pub misses: usize,
    /// What it did to its latest files, the newest first. It may not be done with that one.
    deeds: [Option<Intent>; 5],
    /// The order that it was last seen to follow for files, and for subdirectories.
    pub orders: [Order; 2],
    pub is_being_served: bool,
}

impl Walk {
    pub fn begin() -> SharedWalk {
        Rc::new(Self { last_step: env::now(), ..Self::default() }.into())
    }

    pub fn is_over(&self) -> bool {
        self.last_step.elapsed() > PAUSE_MAX
    }

    /// What it is likely to do to its next files. `None` if it looks only at directories, as `find` does.
    pub fn intent(&self) -> Option<Intent> {
        let finished = || self.deeds[1..].iter().flatten();
        let reads = finished().filter(|deed| **deed == Intent::Read).count();
        match self.deeds[1] {
            None => self.deeds[0],
            Some(Intent::Remove) => Some(Intent::Remove),
            Some(_) if 4 * reads >= 3 * finished().count() => Some(Intent::Read),
            Some(_) => Some(Intent::Stat),
        }
    }

    /// Notes that it has come to another file or directory.
    pub fn step(&mut self, to: FileId) {
        self.last_step = env::now();
        self.credit = (self.credit + FILES_PER_MISS).min(LEAD_MAX);
        self.steps_owed = self.steps_owed.saturating_sub(1);
        self.lead = self.lead.saturating_sub(1);
        if !to.is_directory() {
            self.deeds.rotate_right(1);
            self.deeds[0] = None;
        }
    }

    /// Notes what it does to the file of its last step.
    pub fn does(&mut self, deed: Intent) {
        self.deeds[0] = self.deeds[0].max(Some(deed));
    }

    /// Replaces the agenda, which has proved wrong, unless that has yet to be paid for.
    pub fn turn_to(&mut self, items: impl Iterator<Item = Item>) {
        if self.steps_owed == 0 {
            self.agenda = items.collect();
            (self.lead, self.credit) = (0, self.credit.min(BATCH_MAX));
        }
    }

    /// Puts `items` at the head of the agenda.
    pub fn expect_next(&mut self, items: Vec<Item>) {
        items.into_iter().rev().for_each(|item| self.agenda.push_front(item));
    }

    /// The same for what it is waiting for now, however far ahead it seemed to be served.
    pub fn hurry(&mut self, item: Item) {
        self.agenda.push_front(item);
        (self.lead, self.credit) = (0, self.credit.min(BATCH_MAX));
    }

    /// How many items to prefetch now, if enough are due, on a node that has room for `files_max`.
    pub fn batch(&self, files_max: usize) -> Option<usize> {
        let lead_max =
            if self.intent() > Some(Intent::Stat) { COSTLY_LEAD_MAX } else { LEAD_MAX }.min(files_max);
        let items = self.credit.min(lead_max.saturating_sub(self.lead)).min(BATCH_MAX);
        // With much in hand there is time to gather a batch that fills its messages.
        let enough = (self.lead / 2).clamp(FILES_PER_MISS, BATCH_MAX).min(lead_max.div_ceil(2));
        (items >= enough && !self.agenda.is_empty()).then_some(items)
    }

    pub fn peek(&self) -> Option<Item> {
        self.agenda.front().copied()
    }

    pub fn pop(&mut self) {
        self.agenda.pop_front();
        self.credit = self.credit.saturating_sub(1);
        self.lead += 1;
    }
}
