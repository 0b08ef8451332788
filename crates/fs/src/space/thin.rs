//! A thin disk that is full, though the volume is not.
//!
//! What has been committed must still be written, and the journals' reserves see to that (`reserve` in the journal's
//! crate). They last because nothing new is taken on meanwhile, and they fill again because whatever is deleted is
//! unmapped at once (`unmap`).

use std::rc::Rc;

use allmend_device::Error as DiskError;
use allmend_format::{NodeId, Protocols};
use bytes::Bytes;

use crate::peers::ROOM;
use crate::{Error, Fs, Result};

impl Fs {
    /// Fails while the disk is full. It comes before all work that would write where nothing has been written.
    pub(crate) fn expect_room_on_disk(&self) -> Result<()> {
        if self.journal.is_disk_full() { Err(Error::Disk(DiskError::NoSpace)) } else { Ok(()) }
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
        self.ask_while_starved().await
    }

    /// Asks for room whenever the journal waits for some.
    pub(crate) async fn ask_while_starved(&self) -> ! {
        loop {
            self.journal.starved().await;
            self.ask_for_room_on_disk();
        }
    }
}
