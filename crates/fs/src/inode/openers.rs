//! Who else has a file open, as `data/size_notice.rs` has found.

use std::cell::{Cell, RefCell};

use allmend_format::NodeId;
use tokio::sync::watch;

/// The other nodes that may have a file open. None can be added while its lock stays here exclusively.
#[derive(Default)]
pub(crate) struct Openers {
    pub nodes: RefCell<Vec<NodeId>>,
    /// The size that all of them are known to have reached. It lags while an announcement is on its way, and
    /// after a call that extended the file has failed.
    pub size: Cell<u64>,
    /// How many calls have set out to extend the file while there were any.
    pub extensions: Cell<u64>,
    /// Of how many of those their kernels have heard.
    pub heard: watch::Sender<u64>,
}

impl Openers {
    pub fn have_heard(&self) -> bool {
        *self.heard.borrow() >= self.extensions.get()
    }

    pub fn note_heard(&self, extensions: u64) {
        self.heard.send_modify(|heard| *heard = extensions.max(*heard));
    }

    /// Waits until [`Openers::have_heard`].
    pub async fn heard_all(&self) {
        _ = self.heard.subscribe().wait_for(|heard| *heard >= self.extensions.get()).await;
    }
}
