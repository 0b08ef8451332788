//! Keeping the writers of a file waiting for the successor of a node whose programs had it open to read.
//!
//! That node's kernel hears of no change until then, and keeps its pages if its whole machine stands still. A job there must fail if
//! it can have gone by old ones, or by an old size. So a node pins [`Lock::Tails`] for the files that stay open for reading. **While a
//! node with that pin is [retained](allmend_cluster::View::retained), no change of the file's contents begins (`silent`), and no
//! extension returns.** They hold no lock meanwhile.

use allmend_env::reached;
use allmend_format::FileId;

use crate::{Fs, ListPin, Lock, Result};

impl Fs {
    /// Pins [`Lock::Tails`] for `file`.
    #[allmend_env::boxed]
    pub async fn pin_tail(&self, file: FileId) -> Result<ListPin> {
        self.pin_list(Lock::Tails(file.block())).await
    }

    /// For a caller who has heard from the openers of `file` or has its lock, and so has a view with the end of all others.
    pub(crate) fn may_have_retained_tail(&self, file: FileId) -> bool {
        let retained = &self.cluster.view().retained;
        !(retained.is_empty()
            || self.untailed.covers(file, retained)
            || self.locks.is_unheard_of(Lock::File(file).key()))
    }

    /// Waits until none of the nodes that are retained now has that pin.
    pub(crate) async fn outlast_retained_tails(&self, file: FileId) -> Result<()> {
        if !self.may_have_retained_tail(file) {
            return Ok(());
        }
        let view = self.cluster.view();
        let nodes = self.locks.retained_holders(Lock::Tails(file.block()).key()).await?;
        if let Some(node) = nodes.first() {
            reached("a writer waited for the successor of a node that follows its file");
            let name = self.describe_lock(Lock::File(file));
            tracing::info!("a write to {name} waits for the successor of node {node}, which was reading it");
            self.outlast_retained(&nodes).await?;
        }
        self.untailed.add(file, &view.retained);
        Ok(())
    }
}
