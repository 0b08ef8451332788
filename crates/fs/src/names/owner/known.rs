//! The names that a node knows a file to have, without asking their directories' owners.
//!
//! Nobody can take a name from a file without its exclusive lock. So what is true of the file's names at one moment
//! while its lock is here stays true until the lock goes, or until this node changes them itself.

use std::cell::RefCell;

use allmend_format::FileId;

/// A file with more names than this has the oldest forgotten.
const NAMES_MAX: usize = 4;

/// Some of one file's names. It is kept with what the lock covers, and goes with that.
#[derive(Default)]
pub(crate) struct KnownNames {
    names: RefCell<Vec<(FileId, Box<[u8]>)>>,
}

impl KnownNames {
    pub fn has(&self, dir: FileId, name: &[u8]) -> bool {
        self.names.borrow().iter().any(|known| known.0 == dir && *known.1 == *name)
    }

    /// Adds a name that the file has had at some moment since its names were last [changed](Self::changed).
    pub fn add(&self, dir: FileId, name: &[u8]) {
        if !self.has(dir, name) {
            let mut names = self.names.borrow_mut();
            names.truncate(NAMES_MAX - 1);
            names.insert(0, (dir, name.into()));
        }
    }

    /// Forgets all, because this node has given the file a name or taken one, or is about to.
    pub fn changed(&self) {
        self.names.take();
    }
}
