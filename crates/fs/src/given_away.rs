//! Telling the other nodes that have a file open that it has another owner or group.
//!
//! Before a change through a descriptor, a kernel checks who owns the file, and never asks (`setattr_prepare`,
//! `set_posix_acl`). It would refuse the new owner. Only that depends on the news, so it is not waited for without end: the
//! former owner is refused under the lock.

use std::time::Duration;

use allmend_env::{failpoint, spawn, timeout};
use allmend_format::{FileId, NodeId, Protocols};
use futures::FutureExt;
use futures::future::join_all;

use crate::inode::Exclusive;
use crate::{Fs, Result, SetAttr, peers};

/// Long enough for a disk that stalls, and for a silent node to be fenced.
const PATIENCE: Duration = Duration::from_secs(30);

impl Fs {
    /// Whom to tell if `change` is made to `file`. It may repeat one that they have yet to hear of.
    pub(crate) async fn to_tell_of_new_owner(
        &self,
        file: &Exclusive,
        change: SetAttr,
    ) -> Result<Vec<NodeId>> {
        if change.uid.or(change.gid).is_none() || file.id.is_directory() {
            return Ok(Vec::new());
        }
        self.openers_from(file, Protocols::NEW_OWNERS).await
    }

    /// The caller must hold no lock, since those nodes will need the file's.
    pub(crate) async fn tell_of_new_owner(&self, nodes: Vec<NodeId>, file: FileId) {
        let Some(fs) = self.this.upgrade().filter(|_| !nodes.is_empty()) else { return };
        let tell = spawn(async move {
            join_all(nodes.into_iter().map(|node| fs.ask::<()>(node, peers::GIVEN_AWAY, &file))).await;
        });
        _ = self.await_telling(file, timeout(PATIENCE, tell).map(|_| Ok(()))).await;
    }

    pub(crate) fn serve_new_owners(&self) {
        self.serve(peers::GIVEN_AWAY, async |fs, _, file: FileId| {
            failpoint("fs.given_away.begin").await;
            if let Some(kernel) = fs.kernel_cache().filter(|_| fs.is_open(file))
                && let Ok(attr) = fs.getattr(file).await
            {
                kernel.given_away(attr).await;
            }
        });
    }
}
