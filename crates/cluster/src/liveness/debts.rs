//! What other nodes are waiting for from this one: the answers to their calls, and the locks that they have asked back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use allmend_env::Instant;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Debts {
    open: RefCell<BTreeSet<(Instant, u64)>>,
    count: Cell<u64>,
    incurred: Notify,
}

/// Something that another node is waiting for, until this is dropped.
pub struct Debt {
    debts: Rc<Debts>,
    id: (Instant, u64),
}

impl Debts {
    pub fn incur(self: &Rc<Self>, since: Instant) -> Debt {
        self.count.update(|count| count + 1);
        let id = (since, self.count.get());
        self.open.borrow_mut().insert(id);
        self.incurred.notify_one();
        Debt { debts: self.clone(), id }
    }

    /// Since when the oldest has been owed.
    pub fn oldest(&self) -> Option<Instant> {
        self.open.borrow().first().map(|(since, _)| *since)
    }

    /// Returns once there has been one since this last returned.
    pub async fn until_incurred(&self) {
        self.incurred.notified().await;
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        self.debts.open.borrow_mut().remove(&self.id);
    }
}
