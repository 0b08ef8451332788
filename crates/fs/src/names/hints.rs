//! What some names stood for when they were last looked up.
//!
//! A change of names must lock the files before it has read their directory (see `scope`), and this
//! is where it finds out which. A hint is only ever a guess, and is checked under the locks.

use std::cell::Cell;
use std::hash::BuildHasher;

use allmend_format::FileId;
use rustc_hash::FxBuildHasher;

use super::entries::Target;

/// A hash table of fixed size. Each place has room for two, so that the names of one rename cannot
/// keep pushing each other out.
pub(crate) struct Hints(Box<[Cell<[Option<Hint>; 2]>]>);

/// The hash of a directory and a name, and what they stood for, if anything.
type Hint = (u64, Option<Target>);

impl Default for Hints {
    fn default() -> Self {
        Self(vec![Cell::new([None; 2]); 512].into())
    }
}

impl Hints {
    pub(super) fn note(&self, dir: FileId, name: &[u8], target: Option<Target>) {
        let (hash, place) = self.place(dir, name);
        place
            .set([Some((hash, target)), place.get().into_iter().flatten().find(|(noted, _)| *noted != hash)]);
    }

    /// What `name` stood for. `None` if it was absent, or has not been looked up.
    pub(super) fn guess(&self, dir: FileId, name: &[u8]) -> Option<Target> {
        self.recall(dir, name).flatten()
    }

    /// What was found under `name`, if it has been looked up.
    pub(super) fn recall(&self, dir: FileId, name: &[u8]) -> Option<Option<Target>> {
        let (hash, place) = self.place(dir, name);
        place.get().into_iter().flatten().find(|(noted, _)| *noted == hash).map(|(_, target)| target)
    }

    fn place(&self, dir: FileId, name: &[u8]) -> (u64, &Cell<[Option<Hint>; 2]>) {
        let hash = FxBuildHasher.hash_one((dir, name));
        (hash, &self.0[hash as usize % self.0.len()])
    }
}
