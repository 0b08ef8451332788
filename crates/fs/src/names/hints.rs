//! What some names stood for when they were last looked up.
//!
//! A change of names must lock the files before it has read their directory (see `scope`), and this
//! is where it finds out which. A hint is only ever a guess, and is checked under the locks.

use std::cell::Cell;
use std::hash::BuildHasher;

use allmend_format::FileId;
use rustc_hash::FxBuildHasher;

use super::entries::Target;

/// How many places the table has. It is also how a lookup finds the file whose lock may vouch for a name.
const PLACES: usize = 8192;

/// A hash table of fixed size. Each place has room for two, so that the names of one rename cannot
/// keep pushing each other out.
pub(crate) struct Hints(Box<[Cell<[Option<Hint>; 2]>]>);

#[derive(Clone, Copy)]
struct Hint {
    /// Of a directory and a name.
    hash: u64,
    target: Option<Target>,
    /// Whether the directory's owner is the best place to take the name away from that file.
    is_for_owner: bool,
}

impl Default for Hints {
    fn default() -> Self {
        Self(vec![Cell::new([None; 2]); PLACES].into())
    }
}

impl Hints {
    pub(super) fn note(&self, dir: FileId, name: &[u8], target: Option<Target>) {
        self.note_from_owner(dir, name, target, false);
    }

    pub(super) fn note_from_owner(
        &self,
        dir: FileId,
        name: &[u8],
        target: Option<Target>,
        is_for_owner: bool,
    ) {
        let (hash, place) = self.place(dir, name);
        let other = place.get().into_iter().flatten().find(|hint| hint.hash != hash);
        place.set([Some(Hint { hash, target, is_for_owner }), other]);
    }

    /// What `name` stood for. `None` if it was absent, or has not been looked up.
    pub(super) fn guess(&self, dir: FileId, name: &[u8]) -> Option<Target> {
        self.recall(dir, name).flatten()
    }

    /// What was found under `name`, if it has been looked up.
    pub(super) fn recall(&self, dir: FileId, name: &[u8]) -> Option<Option<Target>> {
        self.hint(dir, name).map(|hint| hint.target)
    }

    pub(super) fn is_for_owner(&self, dir: FileId, name: &[u8]) -> bool {
        self.hint(dir, name).is_some_and(|hint| hint.is_for_owner)
    }

    fn hint(&self, dir: FileId, name: &[u8]) -> Option<Hint> {
        let (hash, place) = self.place(dir, name);
        place.get().into_iter().flatten().find(|hint| hint.hash == hash)
    }

    fn place(&self, dir: FileId, name: &[u8]) -> (u64, &Cell<[Option<Hint>; 2]>) {
        let hash = FxBuildHasher.hash_one((dir, name));
        (hash, &self.0[hash as usize % self.0.len()])
    }
}
