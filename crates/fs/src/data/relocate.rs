//! Moving a block of a file away from a place that the disk will not write, and for which no spare is left.
//!
//! The bad block is *retired* in the transaction that takes it from the file: the ledger lists it for good, so that no
//! pool gets it again, nor does a repair free it. As a single free block it would be the best fit for the next inode,
//! and an inode that cannot be written stops its node.

use allmend_device::Error::Medium;
use allmend_format::Feature;
use allmend_format::item::Mapping;
use bytes::Bytes;

use crate::inode::Exclusive;
use crate::inode::txn::Edit;
use crate::{Error, Fs, Result};

impl Fs {
    /// Whether every member knows of retired blocks, and this node's ledger has room for another.
    pub(super) fn can_relocate(&self) -> bool {
        self.cluster.has_feature(Feature::RetiredBlocks) && self.ledger.borrow().may_retire()
    }

    /// Writes `data` to a new block, which takes the place of the one that `bad` maps. If the new one is bad too, the
    /// edit only retires that, and the caller tries again. Nothing else may be added to the edit.
    pub(super) async fn relocate(
        &self,
        edit: &mut Edit<'_>,
        locked: &Exclusive,
        bad: Mapping,
        data: Bytes,
    ) -> Result<()> {
        self.expect_room_on_disk()?;
        let claim = edit.space.claim_run(1, None)?;
        let new = claim.extent();
        let retired = match self.write_new(locked, &claim, data).await {
            Ok(()) => {
                edit.unmap_next(bad.index..bad.end()).await?;
                edit.map(Mapping { extent: new, ..bad }).await?;
                // A crash must not bring back the old block once the new one has been overwritten.
                edit.precedes_data = true;
                bad.extent.start
            }
            Err(Error::Disk(Medium(_))) => new.start,
            Err(error) => return Err(error),
        };
        edit.take(claim);
        edit.retire(retired);
        tracing::error!(
            "the disk cannot write block {retired}, so it is being taken out of use; see to the disk"
        );
        allmend_env::failpoint("fs.relocate.before_commit").await;
        Ok(())
    }
}
