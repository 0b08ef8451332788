//! A thin disk that is full, though the volume is not.
//!
//! What has been committed must still be written, and the journals' reserves see to that (`reserve` in the journal's
//! crate). They last because nothing new is taken on meanwhile, and they fill again because whatever is deleted is
//! unmapped at once (`unmap`).
//!
//! A disk may keep a refused write in its volatile cache, and then fails every flush, without which no node joins, leaves
//! or is recovered. So a writer unmaps the place of such a write at once. If it dies first, the others' reserves make room.

use std::rc::Rc;

use allmend_device::Error as DiskError;
use allmend_format::{BLOCK_BYTES, Extent, NodeId, Protocols};
use bytes::Bytes;

use crate::peers::ROOM;
use crate::{Error, Fs, Result};

impl Fs {
    /// Fails while the disk is full. It comes before all work that would write where nothing has been written.
    pub(crate) fn expect_room_on_disk(&self) -> Result<()> {
        if self.journal.is_disk_full() { Err(Error::Disk(DiskError::NoSpace)) } else { Ok(()) }
    }

    /// Takes a write out of the disk's cache, if its `error` was that the disk is full. Nothing in `extent` may count as
    /// written, and it must be the caller's to write.
    pub(crate) async fn withdraw_if_refused(&self, error: &Error, extent: Extent) {
        if matches!(error, Error::Disk(DiskError::NoSpace)) {
            _ = self.disk.unmap(extent.start.offset(), extent.blocks * BLOCK_BYTES as u64).await;
        }
    }

    /// Has every node unmap a part of its reserve.
    pub(crate) fn ask_for_room_on_disk(&self) {
        self.journal.share_reserve();
        let can_help = |node: &NodeId| {
            *node != self.cluster.me()
                && self.cluster.protocol_with(*node).is_none_or(|it| it >= Protocols::RESERVES)
        };
        for node in self.members().into_iter().filter(can_help) {
            self.cluster.send(node, ROOM, Bytes::new());
        }
    }

    /// Has the journal keep a reserve and share it, and asks for the others' when it is used up. Runs for as long as the
    /// node does.
    pub(crate) async fn share_reserves(self: Rc<Self>) {
        self.journal.keep_reserve();
        let fs = self.this.clone();
        self.cluster.on_message(ROOM, move |_, _| _ = fs.upgrade().inspect(|fs| fs.journal.share_reserve()));
        tokio::select! {
            biased;
            _ = self.ask_while_starved() => {}
            _ = self.ask_for_flushes() => {}
        }
    }

    /// Asks for room whenever a flush waits for some. That may be in vain, so it stops short of what deletions need. The
    /// others' reserves shrink in step with this node's.
    async fn ask_for_flushes(&self) -> ! {
        loop {
            self.disk.raw().flush_lacks_room().await;
            if self.journal.has_reserve_to_spare() {
                self.ask_for_room_on_disk();
            }
        }
    }

    /// Asks for room whenever the journal waits for some.
    pub(crate) async fn ask_while_starved(&self) -> ! {
        loop {
            self.journal.starved().await;
            self.ask_for_room_on_disk();
        }
    }
}
