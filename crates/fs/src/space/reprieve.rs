//! Keeping the sweep from a removed file until it is known whether this node's kernel still uses it.
//!
//! The grace of an orphan is no protection, since a full quota or a shortage ends that at once.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::timeout;
use allmend_format::FileId;
use tokio::sync::Notify;

/// How long a sweep waits for the end of a reprieve, before it leaves the file to the next.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Reprieves {
    granted: RefCell<BTreeSet<(FileId, u64)>>,
    next_number: Cell<u64>,
    ended: Notify,
}

/// While it lives, this node does not free its file.
pub struct Reprieve(Rc<Reprieves>, (FileId, u64));

impl Reprieves {
    pub fn grant(self: &Rc<Self>, file: FileId) -> Reprieve {
        let key = (file, self.next_number.replace(self.next_number.get() + 1));
        self.granted.borrow_mut().insert(key);
        Reprieve(self.clone(), key)
    }

    pub fn cover(&self, file: FileId) -> bool {
        self.granted.borrow().range((file, 0)..=(file, u64::MAX)).next().is_some()
    }

    pub fn end_all(&self, file: FileId) {
        if self.granted.borrow_mut().extract_if((file, 0)..=(file, u64::MAX), |_| true).count() > 0 {
            self.ended.notify_waiters();
        }
    }

    /// Whether those of `file` end soon.
    pub(super) async fn outlast(&self, file: FileId) -> bool {
        let end = async {
            while self.cover(file) {
                self.ended.notified().await;
            }
        };
        timeout(PATIENCE, end).await.is_ok()
    }
}

impl Drop for Reprieve {
    fn drop(&mut self) {
        if self.0.granted.borrow_mut().remove(&self.1) {
            self.0.ended.notify_waiters();
        }
    }
}
