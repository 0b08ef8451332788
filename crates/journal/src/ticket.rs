//! Whether a transaction has outlasted its node.
//!
//! Commits count only in order, so one number answers that for all of a journal: the position at which its replay ended. The
//! replay leaves that in the slot's head, with the write that closes the journal, and each later tenant hands it on.

use allmend_cluster::RemappedDisk;
use allmend_device::Disk;
use allmend_format::record::Stamp;
use allmend_format::{NodeId, Slot, Superblock};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::reader::{Beyond, Reader};
use crate::ring::Ring;

/// Names one commit, among all of all journals. Its encoding passes between releases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub(crate) writer: NodeId,
    pub(crate) nonce: u64,
    pub(crate) position: u64,
}

impl Ticket {
    pub(crate) fn new(stamp: Stamp, position: u64) -> Self {
        Self { writer: stamp.node(), nonce: stamp.nonce(), position }
    }

    /// The node whose commit it is.
    pub fn writer(self) -> NodeId {
        self.writer
    }

    /// The first two words name the journal, and the last the commit in it.
    pub fn to_words(self) -> [u64; 3] {
        [self.nonce, u64::from(self.writer.generation) << 32 | u64::from(self.writer.slot.0), self.position]
    }

    /// The inverse of [`Ticket::to_words`].
    pub fn from_words([nonce, writer, position]: [u64; 3]) -> Self {
        let writer = NodeId { slot: Slot(writer as u16), generation: (writer >> 32) as u32 };
        Self { writer, nonce, position }
    }

    /// Whether `disk`, which has confirmed this commit, is seen to lack it. Its writer must have ended, and may be under replay.
    #[allmend_env::boxed]
    pub async fn is_undone(self, disk: &Disk, superblock: &Superblock) -> Result<bool> {
        let ring = Ring::private(disk, superblock, self.writer.slot);
        let mut head = ring.read_head().await?;
        if head.stamp.nonce() == self.nonce && head.tail.is_some_and(|tail| tail <= self.position) {
            let end = Reader::new(&ring, head.stamp, self.position).read(|_, _| Ok(())).await?;
            if end.position > self.position || !matches!(end.beyond, Beyond::Nothing) {
                return Ok(false);
            }
            // Its place may have been unmapped or used again, but only after the head had changed.
            if std::mem::replace(&mut head, ring.read_head().await?) == head {
                return Ok(true);
            }
        }
        Ok(head.ends.of(self.nonce).is_some_and(|end| end <= self.position))
    }
}

/// Whether the commit of `ticket` has been replayed. `None` if the head does not say: the replay is yet to come, an older
/// release or a repair has written the head since, or too many of the slot's later tenants have died.
#[allmend_env::boxed]
pub async fn look_up(disk: &RemappedDisk, superblock: &Superblock, ticket: Ticket) -> Result<Option<bool>> {
    let head = Ring::new(disk.clone(), superblock, ticket.writer.slot).read_head().await?;
    Ok(head.ends.of(ticket.nonce).map(|end| ticket.position < end))
}
