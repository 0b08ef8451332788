//! The sums that a file which is being overwritten has in memory, and not in its tree. See `data/sums/held.rs`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env::Instant;
use allmend_format::sums::Sums;

/// Each is right. A commit that changes the contents drops them all, unless it is a write-back's.
#[derive(Default)]
pub(crate) struct HeldSums {
    /// By their keys. Each has a place for every block under its key.
    pub items: BTreeMap<u64, Sums>,
    /// The task that waits for the file to fall idle watches this, and ends when it is dropped.
    pub last_used: Rc<Cell<Instant>>,
}
