//! Looks at a journal without changing anything, for `inspect` and `fsck`.

use allmend_device::Disk;
use allmend_format::record::Record;
use allmend_format::{NodeId, Slot, Superblock};
use serde::Serialize;

use crate::Result;
use crate::reader::Reader;
use crate::ring::Ring;

/// What a journal holds between its tail and its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// The incarnation that has it open, or died so. `None` if it is closed, replayed or unused.
    pub writer: Option<NodeId>,
    /// The position of the oldest commit.
    pub tail: u64,
    /// How much of the ring is in use. If any is, the homes may be out of date.
    pub used_bytes: u64,
    /// Records that hold a whole block.
    pub images: u64,
    /// Records that hold a change to one.
    pub deltas: u64,
    /// Records of freed blocks.
    pub forgets: u64,
    /// Records of locks given away.
    pub releases: u64,
}

/// Shows `visit` each record in the journal of `slot`, with the position of its commit.
///
/// A journal that is being written may look damaged when it is not.
pub async fn scan(
    disk: &Disk,
    superblock: &Superblock,
    slot: Slot,
    mut visit: impl FnMut(u64, Record<'_>),
) -> Result<Summary> {
    let ring = Ring::private(disk, superblock, slot);
    let head = ring.read_head().await?;
    let Some(tail) = head.tail else { return Ok(Summary::default()) };
    let mut summary = Summary { writer: Some(head.stamp.node()), tail, ..Summary::default() };
    let count = |position, record: Record<'_>| {
        *match record {
            Record::Image { .. } => &mut summary.images,
            Record::Delta { .. } => &mut summary.deltas,
            Record::Forget { .. } => &mut summary.forgets,
            Record::Release { .. } => &mut summary.releases,
        } += 1;
        visit(position, record);
        Ok(())
    };
    let end = Reader::new(&ring, head.stamp, tail).read(count).await?.certain(&ring)?;
    Ok(Summary { used_bytes: end - tail, ..summary })
}
