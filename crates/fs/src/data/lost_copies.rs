//! Having an `fsync` hear of what has been lost in other nodes' mappings.
//!
//! A kernel can copy into a page after that has been dropped, and so after the file's lock has gone. Only its own node
//! can notice that. Such a node has pinned the file's [`Lock::Presence`] since before it filled the page.

use allmend_format::FileId;
use futures::future::try_join_all;

use crate::volume::NoAnswer;
use crate::{Error, Fs, Lock, Result, peers};

impl Fs {
    /// Returns once the other nodes have recorded such losses in `file`. The caller must hold no lock.
    pub(crate) async fn call_for_lost_copies(&self, file: FileId) -> Result<()> {
        let openers = self.inodes.borrow().get(&file).and_then(|inode| inode.openers.borrow().clone());
        if openers.is_some_and(|it| it.nodes.borrow().is_empty())
            || self.locks.is_unheard_of(Lock::File(file).key())
        {
            return Ok(());
        }
        let nodes = self.locks.holders(Lock::Presence(file.block()).key()).await?;
        let ask = async |node| {
            let answer = self.ask(node, peers::LOST_COPIES, &file);
            match self.unless_unrecoverable(node, answer).await? {
                // Release 0.2.0 notices no such loss, so it has none to record.
                Ok(true) | Err(NoAnswer::Gone | NoAnswer::TooOld) => Ok(()),
                Ok(false) | Err(NoAnswer::Unserved | NoAnswer::Unreadable) => Err(Error::Unanswered),
            }
        };
        tokio::select! {
            biased;
            answers = try_join_all(nodes.into_iter().map(ask)) => answers.map(drop),
            stopped = self.cluster.stopped() => Err(stopped.into()),
        }
    }

    pub(crate) fn serve_lost_copies(&self) {
        self.serve(peers::LOST_COPIES, async |fs, _, file: FileId| {
            let Some(kernel) = fs.kernel_cache() else { return true };
            let is_recorded = kernel.record_lost_copies(file).await;
            // A node that has stopped says nothing: the asker learns that it has gone.
            if fs.expect_not_stopped().is_ok() { is_recorded } else { std::future::pending().await }
        });
    }
}
