//! A dead node's advisory locks, while they are kept for its successor.
//!
//! **Nobody finds a lock free that a [retained](allmend_cluster::View::retained) node may have had in its way.** Only the
//! successor knows those locks. The keepers know in which files they were, by the pins on the turns, and in which of those
//! one may have been a write lock, by a second pin: the *mark*. So readers do not wait for readers.
//!
//! A caller that meets such a pin waits for the end of the retention, even if it has asked not to block, or only tests the
//! lock. To refuse it would claim a lock that may not exist. It lets the turn go meanwhile, since the successor needs that.

use allmend_env::reached;
use allmend_format::{FileId, NodeId};
use allmend_locks::{Mode, Pin};

use super::Claim;
use crate::{Error, Fs, Lock, Result};

impl Fs {
    /// Pins the mark of `file` if `claim` calls for it. That must come before the lock is added, and outlast it.
    pub(super) async fn mark_write_lock(&self, file: FileId, claim: &Claim) -> Result<Option<Pin>> {
        self.pin_mark(file, self.toward_other_nodes(file, claim).mode == Mode::Exclusive).await
    }

    /// Nobody ever takes a mark exclusively, so only a node's first write lock in a file sends a message for it.
    pub(super) async fn pin_mark(&self, file: FileId, writes: bool) -> Result<Option<Pin>> {
        if !writes || !self.cluster.retains() {
            return Ok(None);
        }
        Ok(Some(self.take_lock(Lock::WriteLocks(file.block()).key(), Mode::Shared).await?.pin()))
    }

    /// The retained nodes that may have had a lock in the way of `asked`. The caller has the turn, and has asked its pinners.
    /// So its view has the end of each node that it has not heard from.
    pub(super) async fn retained_in_way_of(&self, file: FileId, asked: &Claim) -> Result<Vec<NodeId>> {
        let mut nodes = self.locks.retained_holders(Lock::Advisory(file.block()).key()).await?;
        if !nodes.is_empty() && asked.mode == Mode::Shared {
            let writers = self.locks.retained_holders(Lock::WriteLocks(file.block()).key()).await?;
            nodes.retain(|node| writers.contains(node));
        }
        Ok(nodes)
    }

    /// Waits until none of these `nodes` is retained.
    pub(super) async fn outlast_retention(&self, file: FileId, nodes: &[NodeId]) -> Result<()> {
        reached("a caller waited for a retained lock");
        let file = self.describe_lock(Lock::File(file));
        tracing::info!("a lock of {file} waits for the successor of node {}", nodes[0]);
        self.outlast_retained(nodes).await
    }

    pub(crate) async fn outlast_retained(&self, nodes: &[NodeId]) -> Result<()> {
        let mut views = self.cluster.views();
        let released = views.wait_for(|view| !view.retained.iter().any(|node| nodes.contains(node)));
        self.unless_unrecoverable(nodes[0], released).await?.map(drop).map_err(|_| Error::Stopped)
    }
}
