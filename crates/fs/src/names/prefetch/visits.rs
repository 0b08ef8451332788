//! Recognising walks by what happens in each directory. Nothing here waits, and a wrong guess costs only time.
//!
//! The same rule holds at every level of a tree: the second is a sign of the rest. The second *miss* in a directory, which
//! is a call that waits for a file, puts its other files on the agenda. The second subdirectory that is *entered* puts the
//! others there. One is entered when it is listed after its parent, or when its prefetched files turn out to be used.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env::{self as env, Instant};
use allmend_format::FileId;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::series::are_in_a_row;
use super::walk::{Intent, Item, PAUSE_MAX, SharedWalk, Walk};

/// How many directories are remembered.
const VISITS_MAX: usize = 4096;

/// How many misses it takes before anything is prefetched.
const MISSES_MIN: usize = 2;

/// How many of a directory's misses are kept, to tell their order from.
pub const MISSES_KEPT: usize = 3;

/// So many misses of files that were made in a row show a series. A job that polls frames has two now and then.
const SERIES_MIN: usize = 3;

/// While the files of a series keep being missed, its creator is asked again after so many.
const SERIES_RETRY: usize = 16;

/// A directory counts as entered once so many of its prefetched files have been used.
const HITS_TO_ENTER: usize = 2;

/// How many directories above one that is entered are looked at.
const LEVELS_MAX: usize = 32;

/// The walks that are under way, by the directories that they have come to or are expected in.
pub(crate) struct Walks(RefCell<LruCache<FileId, Visit, FxBuildHasher>>);

/// What a walk has done in one directory.
pub struct Visit {
    walk: SharedWalk,
    pub is_listed: bool,
    /// What the directory was expected to be entered for.
    foreseen: Option<Intent>,
    /// What its files have been put on the agenda for, and how many have been used since.
    planned: Option<Intent>,
    hits: usize,
    /// A program may use one file many times in a row, and that is one step.
    last_used: Option<FileId>,
    /// Among files, and among subdirectories.
    pub misses: [Misses; 2],
    /// How many subdirectories have been entered, and the last two of them.
    pub entered: usize,
    pub last_entered: [Option<FileId>; 2],
}

/// The misses since the last pause.
#[derive(Clone, Default)]
pub struct Misses {
    pub count: usize,
    /// The latest, in their order. A name is empty if the call had none.
    pub latest: Vec<(FileId, Box<[u8]>)>,
    /// How many of the latest are of files that were made in a row.
    in_a_row: usize,
    pub first_at: Instant,
    last_at: Instant,
}

/// What a call does to a file in a directory.
pub struct Use<'a> {
    pub dir: FileId,
    pub name: &'a [u8],
    pub file: FileId,
    pub deed: Intent,
    pub is_miss: bool,
    /// For a miss: whether another node owns the directory.
    pub is_owned: bool,
}

impl Default for Walks {
    fn default() -> Self {
        Self(LruCache::with_hasher(VISITS_MAX, FxBuildHasher).into())
    }
}

impl Walks {
    /// Notes that a listing of `dir` has begun, and returns the walk that it belongs to.
    pub(super) fn listed(&self, dir: FileId, parent_of: impl Fn(FileId) -> Option<FileId>) -> SharedWalk {
        let walk_if =
            |dir, is_so: fn(&Visit) -> bool| self.with(dir, |it| is_so(it).then(|| it.walk.clone()))?;
        let from_above = parent_of(dir).and_then(|parent| walk_if(parent, |it| it.is_listed));
        let foreseen = || walk_if(dir, |it| it.foreseen.is_some() && !it.is_listed);
        let walk = from_above.clone().or_else(foreseen).unwrap_or_else(Walk::begin);
        walk.borrow_mut().step(dir);
        if self.with(dir, |visit| Rc::ptr_eq(&visit.walk, &walk)) == Some(false) {
            self.0.borrow_mut().remove(&dir);
        }
        self.join(dir, &walk, |visit| visit.is_listed = true);
        if from_above.is_some() {
            self.enter(dir, &walk, parent_of);
        }
        walk
    }

    /// Notes a use of a file, and returns the walk that it belongs to, if it belongs to any.
    pub(super) fn used(&self, it: &Use, parent_of: impl Fn(FileId) -> Option<FileId>) -> Option<SharedWalk> {
        let note = |visit: &mut Visit| (visit.note(it), visit.walk.clone());
        // Paths lead through directories all the time, and say nothing of those beside them.
        let begin =
            || (it.is_miss && !it.file.is_directory()).then(|| self.join(it.dir, &Walk::begin(), note));
        let (is_entered, walk) = self.with(it.dir, note).or_else(begin)?;
        if is_entered {
            self.enter(it.dir, &walk, parent_of);
        }
        Some(walk)
    }

    /// Notes that `walk` has entered `dir`. If that comes as a surprise, it gets an agenda that goes on from there.
    fn enter(&self, dir: FileId, walk: &SharedWalk, parent_of: impl Fn(FileId) -> Option<FileId>) {
        let (mut above, mut levels, mut child) = (Vec::new(), 0, dir);
        while let Some(parent) = parent_of(child).filter(|_| above.len() < LEVELS_MAX) {
            above.push(parent);
            match self.join(parent, walk, |visit| (visit.enter(child), visit.is_listed)) {
                (2.., _) => levels = above.len(),
                (_, true) => {}
                (_, false) => break,
            }
            child = parent;
        }
        let intent = walk.borrow().intent().unwrap_or(Intent::Stat);
        let is_surprise = self.with(dir, |visit| visit.foreseen < Some(intent)) == Some(true);
        if is_surprise && levels > 0 && walk.borrow().misses >= MISSES_MIN {
            let siblings = above[..levels].iter().map(|&dir| Item::Siblings { dir });
            walk.borrow_mut().turn_to([Item::Tree { dir, from: 0 }].into_iter().chain(siblings));
            self.foresee(dir, walk, intent);
        }
    }

    /// Notes that `walk` is expected to enter `dir`.
    pub(super) fn foresee(&self, dir: FileId, walk: &SharedWalk, intent: Intent) {
        self.join(dir, walk, |visit| visit.foreseen = Some(intent));
    }

    /// Notes that files of `dir` have been put on the agenda of `walk`.
    pub(super) fn planned(&self, dir: FileId, walk: &SharedWalk, intent: Intent) {
        self.join(dir, walk, |visit| (visit.planned, visit.hits) = (Some(intent), 0));
    }

    /// Lets `work` see the visit to `dir`, if a walk that is still under way makes one.
    pub(super) fn with<T>(&self, dir: FileId, work: impl FnOnce(&mut Visit) -> T) -> Option<T> {
        self.0.borrow_mut().get_mut(&dir).filter(|visit| !visit.walk.borrow().is_over()).map(work)
    }

    /// The same, after making the visit a part of `walk`, or beginning it.
    fn join<T>(&self, dir: FileId, walk: &SharedWalk, work: impl FnOnce(&mut Visit) -> T) -> T {
        if self.with(dir, |visit| visit.walk = walk.clone()).is_none() {
            self.0.borrow_mut().insert(dir, Visit::new(walk.clone()));
        }
        work(self.0.borrow_mut().get_mut(&dir).expect("it has just been used"))
    }
}

impl Visit {
    fn new(walk: SharedWalk) -> Self {
        let (is_listed, foreseen, planned, hits, last_used, misses, entered, last_entered) =
            Default::default();
        Self { walk, is_listed, foreseen, planned, hits, last_used, misses, entered, last_entered }
    }

    /// Returns how many subdirectories have now been entered.
    fn enter(&mut self, child: FileId) -> usize {
        if self.last_entered[1] != Some(child) {
            self.last_entered = [self.last_entered[1], Some(child)];
            self.entered += 1;
        }
        self.entered
    }

    /// Returns whether the directory has just come to count as entered.
    fn note(&mut self, &Use { dir, name, file, deed, is_miss, is_owned }: &Use) -> bool {
        let (mut walk, are_directories) = (self.walk.borrow_mut(), file.is_directory());
        if are_directories && !self.is_listed {
            return false;
        }
        let is_step = self.last_used.replace(file) != Some(file);
        if is_step {
            walk.step(file);
        }
        if !are_directories {
            walk.does(deed);
        }
        let is_on_its_way = walk.is_being_served && self.planned >= Some(deed);
        if !is_miss || is_on_its_way {
            let is_hit = is_step && !are_directories && self.planned.is_some();
            self.hits += usize::from(is_hit);
            return is_hit && self.hits == HITS_TO_ENTER;
        }
        let misses = &mut self.misses[usize::from(are_directories)];
        let wants_more = !are_directories && self.planned.take_if(|planned| *planned < deed).is_some();
        if wants_more || misses.count == 0 || misses.last_at.elapsed() > PAUSE_MAX {
            *misses = Misses { first_at: env::now(), ..Misses::default() };
        }
        if misses.add(file, name) {
            walk.misses += 1;
            let intent =
                if are_directories { Intent::Stat } else { walk.intent().map_or(deed, |it| it.max(deed)) };
            if is_owned && misses.begin_a_series() {
                walk.hurry(Item::Series { dir, after: file, intent });
            } else if !is_owned && misses.call_for_a_plan() {
                walk.hurry(Item::Missed { dir, are_directories, intent });
            }
        }
        false
    }
}

impl Misses {
    /// Each plan that has not helped doubles the wait for the next.
    fn call_for_a_plan(&self) -> bool {
        self.count >= MISSES_MIN && (self.count <= MISSES_KEPT || self.count.is_power_of_two())
    }

    fn begin_a_series(&self) -> bool {
        self.in_a_row % SERIES_RETRY == SERIES_MIN
    }

    /// Returns false if `file` was the last one too.
    fn add(&mut self, file: FileId, name: &[u8]) -> bool {
        match self.latest.last() {
            Some((last, _)) if *last == file => return false,
            Some((last, _)) if are_in_a_row(*last, file) => self.in_a_row += 1,
            _ => self.in_a_row = 1,
        }
        if self.latest.len() == MISSES_KEPT {
            self.latest.remove(0);
        }
        self.latest.push((file, name.into()));
        (self.count, self.last_at) = (self.count + 1, env::now());
        true
    }
}
