//! Growing a mounted volume.
//!
//! No node may meet a block in a group, or a node in a slot, that it has not heard of. So a growth
//! takes two writes of the superblock: the first lays the new parts out, and the second opens them
//! once every member has read the first. A node that joins reads the superblock after it has entered
//! the view, so it either is among those told or sees the first write by itself.
//!
//! Each write leaves a sound volume, and growing again finishes what a crash cut short. If the growing node
//! seems dead, its lock is withheld until it has been fenced. So it cannot wake up and blank the header of
//! a group that has since come into use.

use allmend_cluster::{SlotState, Visit};
use allmend_device::Disk;
use allmend_env::{failpoint, timeout};
use allmend_format::{GroupId, GrowthError, Slot, Superblock};
use allmend_locks::Mode;
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::mkfs::{format_tables, write_superblock};
use crate::peers::{GROW, GROWN, encode};
use crate::{Error, Fs, Lock, VolumeError, read_superblock};

/// How long to try to reach one node before turning to the next.
const CONNECT_PATIENCE: std::time::Duration = std::time::Duration::from_secs(3);

/// What a node tells the visitor that had it grow the volume.
#[derive(Serialize, Deserialize)]
enum Outcome {
    Done,
    Refused(GrowthError),
    Failed(String),
}

impl Fs {
    /// Gives the volume `slots` in all, and whatever else there is of the disk for files.
    pub async fn grow(&self, slots: Option<u16>) -> Result<(), VolumeError> {
        let _turn = self.background_turn().ok_or(Error::Stopped)?;
        tokio::select! {
            biased;
            grown = self.grow_alone(slots) => grown,
            _ = self.cluster.stopped() => Err(Error::Stopped.into()),
        }
    }

    /// Does the growing, under the lock that keeps other growers out.
    async fn grow_alone(&self, slots: Option<u16>) -> Result<(), VolumeError> {
        let _guard = self.locks.lock(Lock::Growth.key(), Mode::Exclusive).await.map_err(Error::from)?;
        self.superblock.refresh(self.disk.raw()).await?;
        self.disk.raw().refresh_capacity().await?;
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

    /// Writes `superblock`, and returns once every member has read it or has been fenced.
    async fn publish(&self, superblock: &Superblock) -> Result<(), VolumeError> {
        write_superblock(self.disk.raw(), superblock).await?;
        failpoint("fs.grow.before_telling").await;
        self.cluster.refresh_view(self.cluster.read_view_number().await?).await;
        let view = self.cluster.view();
        let told = view.members.iter().map(async |member| {
            let Ok(answer) = self.cluster.call(member.node, GROWN, encode(&())).await else { return Ok(()) };
            let read: Result<(), &str> = postcard::from_bytes(&answer).unwrap_or(Err("it is unmounting"));
            read.map_err(|why| VolumeError::Unfinished(format!("node {} cannot follow: {why}", member.node)))
        });
        join_all(told).await.into_iter().collect()
    }

    /// Follows a growth that another node makes, and makes one when `allmend grow` asks.
    pub(crate) fn serve_growth(&self) {
        self.serve(GROWN, async |fs, _, (): ()| {
            failpoint("fs.grow.before_learning").await;
            match fs.superblock.refresh(fs.disk.raw()).await {
                // The grower will hear that this node has gone.
                Err(VolumeError::Disk(allmend_device::Error::Fenced)) => fs.fall_silent().await,
                read => read.map_err(|error| error.to_string()),
            }
        });
        let fs = self.this.clone();
        self.cluster.serve_visitors(GROW, move |question| {
            let asked = fs.upgrade().zip(postcard::from_bytes(&question).ok());
            async move {
                let Some((fs, slots)) = asked else { return bytes::Bytes::new() };
                encode(&match fs.grow(slots).await {
                    Ok(()) => Outcome::Done,
                    Err(VolumeError::Growth(error)) => Outcome::Refused(error),
                    Err(VolumeError::Unfinished(why)) => Outcome::Failed(why),
                    Err(error) => Outcome::Failed(error.to_string()),
                })
            }
            .boxed_local()
        });
    }
}

/// Has a mounted node grow the volume, which needs no free slot. False if no node lives, and only then may the caller
/// mount the volume to do it: it has neither the nodes' timeouts nor, perhaps, a way to them, so it would fence them
/// or be fenced.
pub async fn order_growth(disk: &Disk, slots: Option<u16>) -> Result<bool, VolumeError> {
    let superblock = read_superblock(disk).await?;
    if ask_any_node(disk, &superblock, slots).await? {
        return Ok(true);
    }
    match allmend_cluster::check_nobody_lives(disk, &superblock).await {
        Ok(()) => Ok(false),
        // It may just have woken, or mounted.
        Err(allmend_cluster::Error::Mounted(node)) => match ask_any_node(disk, &superblock, slots).await? {
            true => Ok(true),
            false => Err(VolumeError::OutOfReach(node)),
        },
        Err(error) => Err(error.into()),
    }
}

/// False if no node that is at work can be reached.
async fn ask_any_node(disk: &Disk, superblock: &Superblock, slots: Option<u16>) -> Result<bool, VolumeError> {
    let status = allmend_cluster::status(disk, superblock).await?;
    for slot in status.slots.iter().filter(|slot| slot.state == SlotState::Active) {
        let (node, Some(address)) = (slot.node(), slot.address) else {
            continue;
        };
        let Ok(Ok(mut visit)) = timeout(CONNECT_PATIENCE, Visit::open(superblock, node, address)).await
        else {
            continue;
        };
        tracing::info!("node {node} ({}) is growing the volume", slot.name);
        let answer = visit.ask(GROW, &encode(&slots)).await;
        return match answer.ok().and_then(|answer| postcard::from_bytes(&answer).ok()) {
            Some(Outcome::Done) => Ok(true),
            Some(Outcome::Refused(error)) => Err(error.into()),
            Some(Outcome::Failed(why)) => Err(VolumeError::Unfinished(why)),
            None => Err(VolumeError::Unfinished(format!("node {node} has gone"))),
        };
    }
    Ok(false)
}
