//! What all listings and restores of a node may have in memory together. Any user can start one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_format::trash::Record;
use tokio::sync::Semaphore;

use crate::{Error, Result};

/// How many jobs may be reading the bins at once.
const SEARCHES_MAX: usize = 4;

/// What all jobs may hold: 4 million records with names of 64 bytes. Root's may hold as much again.
const BYTES_MAX: usize = 1 << 30;

/// What each user's may hold whatever the others have taken.
const BYTES_ASSURED: usize = 8 << 20;

/// What it takes to know a directory that has records, and the way to it.
pub(super) const DIRECTORY_BYTES: usize = 256;

/// What `record` takes. It is in two places while its directory's names are put in order.
pub(super) fn bytes_of(record: &Record) -> usize {
    2 * size_of::<Record>() + record.removal.name.len().next_multiple_of(16)
}

pub(super) struct Memory {
    pub searches: Semaphore,
    bytes: Cell<usize>,
    by_user: RefCell<BTreeMap<u32, usize>>,
}

impl Default for Memory {
    fn default() -> Self {
        Self { searches: Semaphore::new(SEARCHES_MAX), bytes: Cell::new(0), by_user: RefCell::default() }
    }
}

/// What one job holds.
pub(super) struct Share {
    memory: Rc<Memory>,
    uid: u32,
    bytes: usize,
}

impl Share {
    pub fn new(memory: &Rc<Memory>, uid: u32) -> Self {
        Self { memory: memory.clone(), uid, bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        let mut by_user = self.memory.by_user.borrow_mut();
        let own = by_user.entry(self.uid).or_default();
        let all = if self.uid == 0 { *own } else { self.memory.bytes.get() };
        if all + bytes > BYTES_MAX && *own + bytes > BYTES_ASSURED {
            return Err(Error::TooLarge);
        }
        *own += bytes;
        self.bytes += bytes;
        self.memory.bytes.update(|all| all + bytes);
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.memory.bytes.update(|all| all - self.bytes);
        let mut by_user = self.memory.by_user.borrow_mut();
        if let Some(left @ 1..) = by_user.remove(&self.uid).map(|own| own - self.bytes) {
            by_user.insert(self.uid, left);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_who_has_taken_all_shuts_nobody_out() {
        let memory = Rc::default();
        let [mut hog, mut user, mut root] = [1, 2, 0].map(|uid| Share::new(&memory, uid));
        assert!(hog.add(BYTES_MAX).is_ok() && hog.add(1).is_err());
        assert!(user.add(BYTES_ASSURED).is_ok() && user.add(1).is_err());
        assert!(root.add(BYTES_MAX).is_ok());
        drop((hog, root));
        assert!(user.add(1).is_ok());
    }
}
