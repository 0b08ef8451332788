//! Growing a mounted volume.
//!
//! No node may meet a block in a group, or a node in a slot, that it has not heard of. So a growth
//! takes two writes of the superblock: the first lays the new parts out, and the second opens them
//! once every member has read the first.
//!
//! Each write leaves a sound volume, and growing again finishes what a crash cut short. If the growing node
//! seems dead, its lock is withheld until it has been fenced. So it cannot wake up and blank the header of
//! a group that has since come into use.

use allmend_device::Disk;
use allmend_env::failpoint;
use allmend_format::{GroupId, Slot, Superblock};

use super::orders::Agent;
use crate::mkfs::format_tables;
use crate::peers::Channel;
use crate::{Fs, VolumeError};

impl Fs {
    /// Gives the volume `slots` in all, and whatever else there is of the disk for files.
    #[allmend_env::boxed]
    pub async fn grow(&self, slots: Option<u16>) -> Result<(), VolumeError> {
        self.change_superblock(self.grow_alone(slots)).await
    }

    pub(super) async fn grow_alone(&self, slots: Option<u16>) -> Result<(), VolumeError> {
        self.disk.raw().refresh_capacity().await?;
        if self.superblock.luns() > 1 {
            self.extend_luns(None, slots).await?;
        }
        let old: &Superblock = &self.superblock;
        let new = old.laid_out(self.disk.raw().capacity_bytes(), slots)?;

        failpoint("fs.grow.before_format").await;
        format_tables(self.disk.raw(), &new, Slot(old.slots), GroupId(old.groups)).await?;
        allmend_journal::format_slots(self.disk.raw(), &new, old.slots..new.slots).await?;
        failpoint("fs.grow.before_layout").await;
        self.publish(&new).await?;
        failpoint("fs.grow.before_opening").await;
        self.publish(&new.opened()).await?;
        allmend_env::reached("a growth was finished");
        tracing::info!("the volume has grown to {} slots and {} groups", new.slots, new.groups);
        Ok(())
    }

    /// Grows the volume when `allmend grow` asks.
    pub(crate) fn serve_growth(&self) {
        self.serve_orders(Channel::Grow, async |fs, slots| fs.grow(slots).await);
    }
}

/// Has a mounted node grow the volume. False if no node lives, and only then may the caller mount the volume to do it.
#[allmend_env::boxed]
pub async fn order_growth(disk: &Disk, slots: Option<u16>) -> Result<bool, VolumeError> {
    let Some(agent) = Agent::find(disk).await? else { return Ok(false) };
    tracing::info!("node {} ({}) is growing the volume", agent.slot.node(), agent.slot.name);
    agent.order(Channel::Grow, &slots).await.map(|()| true)
}
