//! Predicting what a *walk* will want next. A walk is a program that lists a directory and then looks at what
//! it holds, as `ls -l`, `du`, `rsync` and `rm -r` do. Nothing here waits, and a wrong guess costs only time.

use std::collections::VecDeque;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;

/// A walk that pauses for this long is over.
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// How many lookups must have waited for a lock before anything is prefetched.
const MISSES_MIN: usize = 3;

/// About this many files can be fetched together for the price of one miss. So each step earns as many.
const FILES_PER_MISS: usize = 32;

/// The fewest and the most files that are asked for together.
const BATCH_MIN: usize = 64;
pub const BATCH_MAX: usize = 512;

/// How many subdirectories are fetched together, before the files of the first.
const SUBDIRECTORIES_AT_ONCE: usize = 32;

/// Something that is to be prefetched.
#[derive(Clone, Copy)]
pub enum Item {
    /// A file's or a directory's lock and inode.
    Inode(FileId),
    /// A directory's entries from one position on, which [`Walk::expand`] turns into further items.
    Entries { dir: FileId, from: u64 },
}

/// What a walk does to most of the files that it finds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    Stat,
    Read,
    Remove,
}

/// The orders in which programs go through a directory.
#[derive(Clone, Copy, Default)]
enum Order {
    #[default]
    Listed,
    Name,
    Inode,
}

/// An entry of a directory that is being expanded.
pub struct Candidate {
    pub position: u64,
    pub name: Box<[u8]>,
    pub file: FileId,
    /// Whether the walk seems to have been there.
    pub is_visited: bool,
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
    misses: usize,
    /// The number of misses at which a new agenda was last begun.
    misses_at_start: usize,
    /// How many files other than directories it has found, and has then read or removed.
    files: usize,
    pub reads: usize,
    pub removals: usize,
    /// How many subdirectories it has listed.
    descents: usize,
    /// The order that it was last seen to follow for files, and for subdirectories.
    orders: [Order; 2],
    pub is_being_served: bool,
}

impl Walk {
    pub fn new() -> Self {
        Self { last_step: env::now(), ..Self::default() }
    }

    pub fn is_over(&self) -> bool {
        self.last_step.elapsed() > PAUSE_MAX
    }

    /// One subdirectory may have been all that it wanted, but two are a sign of a walk through the whole tree.
    pub fn descends(&self) -> bool {
        self.descents >= 2
    }

    pub fn intent(&self) -> Intent {
        match () {
            () if 2 * self.removals > self.files => Intent::Remove,
            () if 2 * self.reads > self.files => Intent::Read,
            () => Intent::Stat,
        }
    }

    /// Notes that a file was found in `dir`. It is a miss if the lock had to be asked for.
    pub fn found(&mut self, dir: FileId, is_directory: bool, is_miss: bool) {
        self.step();
        self.files += usize::from(!is_directory);
        self.misses += usize::from(is_miss);
        self.begin_if_due(dir);
    }

    /// Notes that the file which was found last has needed another request after all.
    pub fn missed(&mut self, dir: FileId) {
        self.misses += 1;
        self.begin_if_due(dir);
    }

    fn begin_if_due(&mut self, dir: FileId) {
        let is_due = self.misses >= MISSES_MIN.max(2 * self.misses_at_start);
        if is_due && self.agenda.is_empty() && !self.is_being_served {
            self.misses_at_start = self.misses;
            self.agenda.push_back(Item::Entries { dir, from: 0 });
        }
    }

    /// Notes that `dir`, a subdirectory of `parent`, was listed. If that was not foreseen, the agenda is wrong.
    pub fn descended(&mut self, parent: FileId, dir: FileId, was_foreseen: bool) {
        self.step();
        self.descents += 1;
        if !was_foreseen && self.misses >= MISSES_MIN {
            let directories = std::iter::once(dir).chain(self.descends().then_some(parent));
            self.agenda = directories.map(|dir| Item::Entries { dir, from: 0 }).collect();
            (self.lead, self.credit) = (0, self.credit.min(BATCH_MAX));
        }
    }

    fn step(&mut self) {
        self.last_step = env::now();
        self.credit += FILES_PER_MISS;
        self.lead = self.lead.saturating_sub(1);
    }

    /// How many items to prefetch now, if enough are due, on a node that has room for `lead_max`.
    pub fn batch(&self, lead_max: usize) -> Option<usize> {
        // Contents take memory, and an exclusive lock is taken from all who read the file.
        let lead_max = if self.intent() == Intent::Stat { lead_max } else { lead_max.min(BATCH_MAX) };
        let items = self.credit.min(lead_max.saturating_sub(self.lead)).min(BATCH_MAX);
        (items >= BATCH_MIN.min(lead_max) && !self.agenda.is_empty()).then_some(items)
    }

    pub fn peek(&self) -> Option<Item> {
        self.agenda.front().copied()
    }

    pub fn pop(&mut self) {
        self.agenda.pop_front();
        self.credit = self.credit.saturating_sub(1);
        self.lead += 1;
    }

    /// Puts the `entries` of a directory at the head of the agenda, and then the `rest` of a large one.
    pub fn expand(&mut self, entries: Vec<Candidate>, rest: Option<Item>) {
        let (directories, files): (Vec<_>, _) = entries.into_iter().partition(|it| it.file.is_directory());
        // `find` looks at nothing but directories.
        let files = if self.files > 0 { self.orders[0].predict(files) } else { Vec::new() };
        let mut items: Vec<_> = files.into_iter().map(Item::Inode).collect();
        for chunk in self.orders[1].predict(directories).chunks(SUBDIRECTORIES_AT_ONCE) {
            items.extend(chunk.iter().copied().map(Item::Inode));
            items.extend(chunk.iter().filter(|_| self.descends()).map(|&dir| Item::Entries { dir, from: 0 }));
        }
        items.into_iter().chain(rest).rev().for_each(|item| self.agenda.push_front(item));
    }
}

impl Order {
    /// The entries that are still to be visited, in the order that best explains the visits so far, which `self`
    /// becomes. If none does, they are worth fetching only once the misses have cost as much as they would.
    fn predict(&mut self, mut entries: Vec<Candidate>) -> Vec<FileId> {
        let visited = entries.iter().filter(|entry| entry.is_visited).count();
        let is_explained = [*self, Self::Listed, Self::Name, Self::Inode].into_iter().any(|order| {
            order.sort(&mut entries);
            let fits = entries.iter().take(visited.min(MISSES_MIN)).all(|entry| entry.is_visited);
            *self = if fits { order } else { *self };
            fits
        });
        if !is_explained && visited * FILES_PER_MISS < entries.len() {
            return Vec::new();
        }
        entries.into_iter().filter(|entry| !entry.is_visited).map(|entry| entry.file).collect()
    }

    fn sort(self, entries: &mut [Candidate]) {
        match self {
            Self::Listed => entries.sort_unstable_by_key(|entry| entry.position),
            Self::Name => entries.sort_unstable_by(|a, b| a.name.cmp(&b.name)),
            Self::Inode => entries.sort_unstable_by_key(|entry| entry.file.block()),
        }
    }
}
