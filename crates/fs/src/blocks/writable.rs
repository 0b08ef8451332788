//! The right to write some blocks. There are two ways to get it, and this module has both.

use allmend_format::Extent;
use allmend_format::item::Mapping;

use crate::inode::{Exclusive, Pledge};
use crate::space::Claim;

/// Blocks that this node may write. The claim, or the lock and the pledge, must stay until the write has ended.
pub(crate) struct Writable(Extent);

impl Writable {
    /// New blocks, which no file has yet.
    pub fn claimed(claim: &Claim) -> Self {
        Self(claim.extent())
    }

    /// Blocks that the locked file has already, written or not, and whose bytes no snapshot has.
    pub fn in_place(_locked: &Exclusive, mapping: Mapping, pledge: &Pledge) -> Self {
        assert!(!pledge.freezes(mapping), "a snapshot's blocks are never written");
        Self(mapping.extent)
    }

    pub fn extent(&self) -> Extent {
        self.0
    }
}
