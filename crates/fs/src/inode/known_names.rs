//! The names that a file is known to have, for as long as its lock is here (see `names/owner/known.rs`).

use std::cell::{Cell, RefCell};

use allmend_env::{self as env, Instant};
use allmend_format::FileId;

/// A file with more names than this has the oldest forgotten.
const NAMES_MAX: usize = 4;

/// A directory, and a name in it.
pub(crate) type Name = (FileId, Box<[u8]>);

/// Some of one file's names. It is kept with what the lock covers, and goes with that.
pub(crate) struct KnownNames {
    names: RefCell<Vec<Name>>,
    /// None of the file's names has changed since this moment.
    steady_since: Cell<Instant>,
}

impl KnownNames {
    /// For a lock that has just come, with the `names` that its last holder knew.
    pub fn new(names: Vec<Name>) -> Self {
        Self { names: RefCell::new(names), steady_since: Cell::new(env::now()) }
    }

    /// What goes along with the lock.
    pub fn all(&self) -> Vec<Name> {
        self.names.borrow().clone()
    }

    pub fn has(&self, dir: FileId, name: &[u8]) -> bool {
        self.names.borrow().iter().any(|known| known.0 == dir && *known.1 == *name)
    }

    /// Whether the answer to a question that was asked at that time still holds for this file.
    pub fn is_steady_since(&self, asked_at: Instant) -> bool {
        self.steady_since.get() < asked_at
    }

    /// Adds a name that the file surely has now.
    pub fn add(&self, dir: FileId, name: &[u8]) {
        if !self.has(dir, name) {
            let mut names = self.names.borrow_mut();
            names.truncate(NAMES_MAX - 1);
            names.insert(0, (dir, name.into()));
        }
    }

    /// Forgets all, and the answers that are on their way, because this node is changing the file's names.
    pub fn changed(&self) {
        self.names.take();
        self.steady_since.set(env::now());
    }
}
