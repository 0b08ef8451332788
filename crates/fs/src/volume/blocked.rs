//! Calls that need what cannot be had until somebody has seen to the disk.
//!
//! If a dead node cannot be recovered, its locks never come back. A call that waits for one fails, just as it would
//! if it had the lock and could not read the inode. The node goes on, and so do all other calls.

use allmend_cluster::{Blockage, Stopped};
use allmend_format::NodeId;
use allmend_locks::{Guard, Key, Mode};

use super::Volume;
use crate::{Error, Result};

impl Volume {
    /// Takes a lock for a caller that can fail here without harm.
    pub(crate) async fn take_lock(&self, key: Key, mode: Mode) -> Result<Guard> {
        match self.locks.lock_cached(key, mode) {
            Some(guard) => Ok(guard),
            None => Box::pin(self.unless_blocked(&[(key, mode)], self.locks.lock(key, mode))).await,
        }
    }

    /// Runs `asking`, which waits for an answer of `node` and can be dropped.
    pub(crate) async fn unless_unrecoverable<T>(
        &self,
        node: NodeId,
        asking: impl Future<Output = T>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            answer = asking => Ok(answer),
            () = self.cluster.until_blocked(|| self.cluster.is_blocked(Blockage::Recovery(node))) => Err(Error::Blocked),
        }
    }

    /// Waits until `node` has been recovered.
    pub(crate) async fn outlast(&self, node: NodeId) -> Result<()> {
        let mut views = self.cluster.views();
        let has_gone = async { views.wait_for(|view| view.standing(node).is_none()).await.is_ok() };
        if self.unless_unrecoverable(node, has_gone).await? { Ok(()) } else { Err(Error::Stopped) }
    }

    /// Runs `taking`, which waits for some of `locks` and can be dropped.
    pub(crate) async fn unless_blocked<T>(
        &self,
        locks: &[(Key, Mode)],
        taking: impl Future<Output = Result<T, Stopped>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            taken = taking => Ok(taken?),
            () = self.locks.until_blocked(locks) => Err(Error::Blocked),
        }
    }
}
