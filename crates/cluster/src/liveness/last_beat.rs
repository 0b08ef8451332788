//! What tells a successor that the disk has been put back to a snapshot since its predecessor last wrote to it.

use allmend_device::Disk;
use allmend_format::slot::{Control, Heartbeat, ReservationKey};
use allmend_format::{InSector, NodeId, SECTOR_BYTES, Superblock};

/// A heartbeat that the disk has confirmed.
#[derive(Clone, Copy, Debug)]
pub struct LastBeat {
    /// Its writer.
    pub node: NodeId,
    /// That node's key.
    pub key: ReservationKey,
    /// Its count.
    pub count: u64,
}

impl LastBeat {
    /// Whether `disk` is in a state from before it. A sector that is damaged or has a later tenant proves nothing.
    #[allmend_env::boxed]
    pub async fn is_undone(self, disk: &Disk, superblock: &Superblock) -> bool {
        let (NodeId { slot, generation }, volume) = (self.node, superblock.volume);
        let read = async |offset| disk.read(offset, SECTOR_BYTES).await.ok()?.first_chunk().copied();
        let heartbeat = read(superblock.heartbeat_offset(slot))
            .await
            .and_then(|it| Heartbeat::decode(&it, volume, slot.0));
        let control =
            read(superblock.control_offset(slot)).await.and_then(|it| Control::decode(&it, volume, slot.0));
        heartbeat.is_some_and(|it| it.key == self.key && it.count < self.count)
            || control.is_some_and(|it| (it.generation, it.tenant.is_some()) < (generation, true))
    }
}
