//! Choosing the witnesses that make room for others.
//!
//! A pin that begins after a page's last write-back brings another. So a witness is needless once a look at the machine's
//! threads, begun after that write-back, has found that nothing may be copying into its page. The others have a room of their
//! own, and go last.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, sleep, spawn};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Shelf;
use crate::cache::Cache;
use crate::cache::inodes::File;
use crate::cache::pages::PATIENCE;
use crate::kernel::{Copies, FileBytes};

/// For all files: 32 MiB of small pages, which is half of what a user may have in pipes (`fs.pipe-user-pages-soft`).
const ROOM_PAGES: usize = 8192;

/// The same while a look is under way.
const CROWDED_PAGES: usize = ROOM_PAGES * 3 / 2;

/// How many more shelves are kept while copies may be aimed at them: 256 MiB, if they are full.
const TARGET_SHELVES_MAX: usize = 1024;

/// For how long one look keeps those.
const LOOK_LIFE: Duration = Duration::from_secs(2);

/// How long write-backs wait for one look when even that is full. It can meet an `mmap` that is waiting for them.
const LOOK_MAX: Duration = Duration::from_secs(1);

/// What is known of the copies under way.
#[derive(Default)]
pub struct Copiers {
    /// When the last look began that has ended, and what it has found.
    as_of: Cell<Instant>,
    targets: RefCell<FxHashMap<u64, FxHashSet<Range<u64>>>>,
    looking_since: Cell<Option<Instant>>,
}

impl Copiers {
    fn set_targets(&self, found: Vec<FileBytes>) {
        let mut targets = self.targets.borrow_mut();
        targets.clear();
        for (ino, bytes) in found {
            targets.entry(ino).or_default().insert(bytes);
        }
    }

    fn aim_at(&self, file: &File, shelf: &Shelf) -> bool {
        let targets = self.targets.borrow();
        targets.get(&file.id.block().0).into_iter().flatten().any(|bytes| {
            shelf.witnesses.iter().any(|(it, _)| it.bytes.start < bytes.end && bytes.start < it.bytes.end)
        })
    }

    /// The room that the targets among these `files` get. A shelf with a write-back since `cleared_at` may be one.
    fn room_in(&self, files: &[Rc<File>], cleared_at: Instant) -> usize {
        let of_file = |file: &Rc<File>| {
            let is_target =
                |shelf: &&Shelf| self.aim_at(file, shelf) || shelf.written_at() >= Some(cleared_at);
            Vec::from_iter(
                file.pages().witnesses.shelves.borrow().iter().filter(is_target).map(Shelf::room_pages),
            )
        };
        files.iter().flat_map(of_file).take(TARGET_SHELVES_MAX).sum()
    }

    /// Whether the witnesses of `files` take more than so many `pages`, beside that room.
    fn exceed(&self, files: &[Rc<File>], pages: usize, cleared_at: Instant) -> bool {
        let room = room_of(files);
        room > pages && room > pages + self.room_in(files, cleared_at)
    }
}

impl Cache {
    /// Must follow each new shelf of `file`.
    pub(super) async fn make_room_beside(&self, file: &Rc<File>) {
        let mut files = self.witnessed_files();
        files.retain(|other| !Rc::ptr_eq(other, file));
        self.witnessed.replace(files.iter().chain([file]).map(Rc::downgrade).collect());
        self.retire_needless();
        let is_looking = || self.copiers.looking_since.get().is_some_and(|it| it.elapsed() < LOOK_MAX);
        while is_looking() && self.copiers.exceed(&self.witnessed_files(), CROWDED_PAGES, Instant::MAX) {
            sleep(PATIENCE / 10).await;
        }
        // A look that has not ended clears nothing.
        self.retire_while(
            |files| self.copiers.exceed(files, CROWDED_PAGES, self.copiers.as_of.get()),
            Instant::MAX,
        );
    }

    /// Starts another look, if the last does not free enough.
    fn retire_needless(&self) {
        if !self.retire_while(
            |files| self.copiers.exceed(files, ROOM_PAGES, Instant::MAX),
            self.copiers.as_of.get(),
        ) {
            self.start_look();
        }
    }

    /// Must come now and then, so that the targets of copies that have ended give their room back.
    pub fn review_targets(&self) {
        if self.copiers.as_of.get().elapsed() > LOOK_LIFE && room_of(&self.witnessed_files()) > ROOM_PAGES {
            self.start_look();
        }
    }

    fn start_look(&self) {
        if self.copiers.looking_since.get().is_some() {
            return;
        }
        let (cache, began) = (self.this.upgrade().expect("it is in use"), now());
        self.copiers.looking_since.set(Some(began));
        spawn(async move {
            let found = cache.copies_under_way(Copies::Possible).await;
            cache.copiers.looking_since.take();
            if let Some(targets) = found {
                cache.copiers.set_targets(targets);
                cache.copiers.as_of.set(began);
                cache.retire_needless();
            }
        });
    }

    /// False if it would take a shelf that has had a write-back since `cleared_at`. A file with over half of the room makes
    /// way first, so that a large one takes none from the others.
    fn retire_while(&self, are_too_many: impl Fn(&[Rc<File>]) -> bool, cleared_at: Instant) -> bool {
        let files = self.witnessed_files();
        let first_of = |(number, file): (usize, &Rc<File>)| {
            let witnesses = &file.pages().witnesses;
            let is_small = witnesses.room_pages() <= ROOM_PAGES / 2;
            let rank = |(index, shelf): (usize, &Shelf)| {
                (self.copiers.aim_at(file, shelf), is_small, shelf.written_at(), number, index)
            };
            witnesses.shelves.borrow().iter().enumerate().map(rank).min()
        };
        while are_too_many(&files) {
            let (.., written_at, file, shelf) =
                files.iter().enumerate().filter_map(first_of).min().expect("some take room");
            if written_at >= Some(cleared_at) {
                return false;
            }
            files[file].pages().witnesses.retire(shelf);
        }
        true
    }

    /// See [`Callers::copies_under_way`](crate::Callers::copies_under_way).
    pub async fn copies_under_way(&self, which: Copies) -> Option<Vec<FileBytes>> {
        let mut mappers =
            Vec::from_iter(self.witnessed_files().iter().filter_map(|it| it.pages().last_reader.get()));
        mappers.sort_unstable();
        mappers.dedup();
        self.kernel.copies_under_way(mappers, which).await
    }

    fn witnessed_files(&self) -> Vec<Rc<File>> {
        let all = self.witnessed.borrow();
        all.iter().filter_map(Weak::upgrade).filter(|it| !it.pages().witnesses.is_empty()).collect()
    }
}

fn room_of(files: &[Rc<File>]) -> usize {
    files.iter().map(|file| file.pages().witnesses.room_pages()).sum()
}
