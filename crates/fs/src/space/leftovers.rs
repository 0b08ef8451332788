//! The deleted files that a node has left in its ledger, until another knows their quotas.
//!
//! Any of them may have room that a call at a limit needs. So **no quota refuses while a ledger is still to be adopted, or an orphan
//! that has come with one is still to be looked at.**

use std::cell::{Cell, RefCell};

use allmend_format::FileId;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use super::Allocator;

#[derive(Default)]
pub(crate) struct Leftovers {
    /// The view in which this node last began to adopt, once that try has ended.
    pub(super) adopted_in: Cell<u64>,
    /// Signalled when a quota is waiting for the next.
    pub(super) wanted: Notify,
    unexamined: RefCell<FxHashSet<FileId>>,
}

impl Leftovers {
    pub(super) fn add(&self, file: FileId) {
        self.unexamined.borrow_mut().insert(file);
    }

    /// Notes that the sweep has looked at `file`. True if that has come with a ledger, and this is the first time.
    pub fn examine(&self, file: FileId) -> bool {
        self.unexamined.borrow_mut().remove(&file)
    }
}

impl Allocator {
    pub(super) fn is_behind_with_adoption(&self) -> bool {
        let view = self.cluster.view();
        view.active().next() == Some(self.cluster.me())
            && self.orphans.leftovers.adopted_in.get() < view.number
    }

    pub(super) fn has_unexamined_orphans(&self) -> bool {
        !self.orphans.leftovers.unexamined.borrow().is_empty()
    }
}
