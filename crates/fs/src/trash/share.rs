//! What all listings and restores of a node may have in memory together. Any user can start one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tokio::sync::Semaphore;

use crate::{Error, Result};

/// How many jobs may be reading the bins at once.
const SEARCHES_MAX: usize = 4;

/// How many records all jobs may hold. Each takes about 200 bytes. Root's may hold as many again.
const RECORDS_MAX: usize = 4_000_000;

/// How many each user's may hold whatever the others have taken.
const RECORDS_ASSURED: usize = 20_000;

pub(super) struct Memory {
    pub searches: Semaphore,
    records: Cell<usize>,
    by_user: RefCell<BTreeMap<u32, usize>>,
}

impl Default for Memory {
    fn default() -> Self {
        Self { searches: Semaphore::new(SEARCHES_MAX), records: Cell::new(0), by_user: RefCell::default() }
    }
}

/// One job's records.
pub(super) struct Share {
    memory: Rc<Memory>,
    uid: u32,
    records: usize,
}

impl Share {
    pub fn new(memory: &Rc<Memory>, uid: u32) -> Self {
        Self { memory: memory.clone(), uid, records: 0 }
    }

    pub fn add(&mut self, records: usize) -> Result<()> {
        let mut by_user = self.memory.by_user.borrow_mut();
        let own = by_user.entry(self.uid).or_default();
        let all = if self.uid == 0 { *own } else { self.memory.records.get() };
        if all + records > RECORDS_MAX && *own + records > RECORDS_ASSURED {
            return Err(Error::TooLarge);
        }
        *own += records;
        self.records += records;
        self.memory.records.update(|all| all + records);
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.memory.records.update(|all| all - self.records);
        let mut by_user = self.memory.by_user.borrow_mut();
        if let Some(left @ 1..) = by_user.remove(&self.uid).map(|own| own - self.records) {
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
        assert!(hog.add(RECORDS_MAX).is_ok() && hog.add(1).is_err());
        assert!(user.add(RECORDS_ASSURED).is_ok() && user.add(1).is_err());
        assert!(root.add(RECORDS_MAX).is_ok());
        drop((hog, root));
        assert!(user.add(1).is_ok());
    }
}
