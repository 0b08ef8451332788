//! Telling this node's own notes from those that it files for another, which has usually died.
//!
//! Such a note may be filed after removals that came later, and nobody may know what its remover's clock showed. So its
//! record is marked *adopted*, and neither its key nor its time is taken to show that it came after anything.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{self as env, Instant};
use allmend_format::inode::Time;
use allmend_format::trash::Removal;
use allmend_format::{Feature, FileId};
use rustc_hash::FxHashMap;

use crate::Fs;

/// A note whose file no ledger lists after this time was never committed, or another node has filed it.
const COMMIT_MAX: Duration = Duration::from_secs(60);

/// The times of the notes that this node has made in each file, and when it made the last. To miss one only marks its record.
#[derive(Default)]
pub(super) struct OwnNotes(RefCell<FxHashMap<FileId, (Vec<Time>, Instant)>>);

impl OwnNotes {
    pub fn add(&self, note: &Removal) {
        let mut files = self.0.borrow_mut();
        let (times, made) = files.entry(note.file).or_default();
        times.push(note.time);
        *made = env::now();
    }

    /// For a `file` that has no note left.
    pub fn forget(&self, file: FileId) {
        self.0.borrow_mut().remove(&file);
    }
}

impl Fs {
    /// What to file for a `note` of `file`.
    pub(super) fn to_record(&self, file: FileId, note: Removal) -> Removal {
        let is_own =
            self.trash.own_notes.0.borrow().get(&file).is_some_and(|(times, _)| times.contains(&note.time));
        Removal { file, is_adopted: !is_own && self.cluster.has_feature(Feature::AdoptedRemovals), ..note }
    }

    pub(super) fn forget_vanished_notes(&self) {
        let ledger = self.ledger.borrow();
        (self.trash.own_notes.0.borrow_mut())
            .retain(|file, (_, made)| made.elapsed() < COMMIT_MAX || ledger.lists(*file));
    }
}
