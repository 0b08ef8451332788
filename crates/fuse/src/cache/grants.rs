//! The replies whose timeouts may have yet to start.
//!
//! The kernel counts a timeout from when the thread that asked next runs (`fuse_time_to_jiffies`), which can be after the
//! lease has ended. A node that runs waits for that thread, or has the reply discarded. For one that does not:
//!
//! 1. **Attributes get no timeout in the reply to a `LOOKUP`.** That may make the inode, so there would be nothing to expire.
//! 2. **The watchdog expires those in any other reply** when the lease ends. The kernel then discards it, and every gate stays closed.
//! 3. **A successor waits for the threads that may give a dentry a timeout,** and only then expires the names.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Cache;
use super::receipts::{Receipt, Receipts};
use crate::kernel::Posted;
use crate::protocol::abi::NodeId;
use crate::tables::grants::GrantRecord;

/// What a reply gives a timeout to.
pub enum Granted<'a> {
    Attributes(NodeId),
    Name,
    /// That of a name in a directory, for at most so long.
    Absence(NodeId, &'a Bytes, Duration),
}

#[derive(Default)]
pub struct Grants {
    /// Each thread's last.
    last: RefCell<FxHashMap<u32, Grant>>,
    /// The earlier ones that are not over.
    earlier: RefCell<Vec<Grant>>,
}

struct Grant {
    receipt: Rc<Receipt>,
    _posted: Option<Posted>,
    record: Option<GrantRecord>,
}

impl Grant {
    /// Whether its timeout has started. An absence is of concern for as long as that may run.
    fn is_over(&self) -> bool {
        let length = self.record.map_or(Duration::ZERO, GrantRecord::length);
        self.receipt.in_since().is_some_and(|start| start.elapsed() >= length)
    }
}

impl Cache {
    /// Notes a reply to `thread`, which must follow at once.
    pub(super) fn note_grant(&self, thread: u32, granted: Granted<'_>) {
        let record = |absence| Some(self.inodes.borrow().tables()?.add_grant(thread, absence));
        let (_posted, record) = match granted {
            Granted::Attributes(inode) => (self.kernel.post_grant(inode), None),
            Granted::Name => (None, record(None)),
            Granted::Absence(dir, name, length) => (None, record(Some((dir, name, length)))),
        };
        self.keep_grant(Grant { receipt: self.receipts.expect(thread), _posted, record });
    }

    fn keep_grant(&self, grant: Grant) {
        match self.grants.last.borrow_mut().insert(grant.receipt.thread(), grant) {
            Some(last) if last.is_over() => self.erase(&last),
            last => self.grants.earlier.borrow_mut().extend(last),
        }
    }

    fn erase(&self, grant: &Grant) {
        if let Some((tables, record)) = self.inodes.borrow().tables().zip(grant.record) {
            tables.remove_grant(record);
        }
    }

    /// Forgets those that are over.
    pub(super) fn sift_grants(&self) {
        self.grants.last.borrow_mut().extract_if(|_, it| it.is_over()).for_each(|(_, it)| self.erase(&it));
        self.grants.earlier.borrow_mut().extract_if(.., |it| it.is_over()).for_each(|it| self.erase(&it));
    }

    /// Rule 3. The absences among them are left in doubt, and the records stay in case this node ends too.
    pub async fn outlast_inherited_grants(&self) {
        let records = Vec::from_iter(self.inodes.borrow().tables().iter().flat_map(|it| it.grant_records()));
        let receipts = Receipts::default();
        for record in records {
            let receipt = self.receipts.expect(record.thread());
            if let Some((dir, name)) = record.absence()
                && let Some(dir) = self.inode(dir).filter(|it| it.file.id.is_directory())
            {
                dir.absences().inherit(name, receipt.clone(), record.length());
            }
            receipts.add(receipt.clone());
            self.keep_grant(Grant { receipt, _posted: None, record: Some(record) });
        }
        receipts.wait_together(&*self.kernel).await;
    }
}

#[cfg(test)]
mod tests;
