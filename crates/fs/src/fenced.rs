//! What an incarnation that has stopped can still tell of its losses. Nothing here touches the disk.

use allmend_journal::Lsn;

use crate::{Fs, Handle};

/// A point in one incarnation's journal.
#[derive(Clone, Copy)]
pub struct Mark(Lsn);

impl Fs {
    /// The point after every change so far.
    pub fn mark(&self) -> Mark {
        Mark(self.journal.last())
    }

    /// Whether the disk has confirmed every change before `mark`. A replay may find more than that.
    pub fn has_confirmed(&self, mark: Mark) -> bool {
        self.journal.is_durable(mark.0)
    }

    /// Whether a change of the file that has returned on this node is not known to be durable.
    pub fn may_lose_changes(&self, handle: &Handle) -> bool {
        let inode = self.inodes.borrow().get(&handle.file()).cloned();
        handle.has_unreported_failure()
            || inode.is_some_and(|it| it.has_unwritten() || !self.journal.is_durable(it.last_change.get()))
    }

    /// Ends the sessions of an incarnation that has stopped, and drops its caches and buffers.
    pub fn retire(&self) {
        assert!(self.cluster.why_stopped().is_some());
        self.cluster.disk().close();
        self.kernel.take();
        self.inodes.take();
        self.nodes.borrow_mut().clear();
    }
}
