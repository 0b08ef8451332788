//! When each name was last read here, for an owner to tell whether anybody can have missed a change (`owner::pending_request`).
//!
//! Names share places in a table, so one may seem to have been read later than it was, but never earlier.

use std::cell::Cell;
use std::hash::BuildHasher;

use allmend_env::{Instant, now};
use allmend_format::FileId;
use rustc_hash::FxBuildHasher;

const PLACES: usize = 4096;

pub struct Shown(Box<[Cell<Instant>]>);

impl Default for Shown {
    fn default() -> Self {
        Self(vec![Cell::new(Instant::ZERO); PLACES].into())
    }
}

impl Shown {
    fn place(&self, dir: FileId, name: &[u8]) -> &Cell<Instant> {
        &self.0[FxBuildHasher.hash_one((dir, name)) as usize % PLACES]
    }

    pub fn note(&self, dir: FileId, name: &[u8]) {
        self.place(dir, name).set(now());
    }

    /// Notes that any name of `dir` may have been read by now.
    pub fn note_all(&self, dir: FileId) {
        self.note(dir, b"");
    }

    pub fn last(&self, dir: FileId, name: &[u8]) -> Instant {
        self.place(dir, name).get().max(self.place(dir, b"").get())
    }
}
