//! A command has a mounted node change the volume for it, and so needs no slot of its own.

use std::time::Duration;

use allmend_cluster::{Channel, SlotState, SlotStatus, Visit};
use allmend_device::Disk;
use allmend_env::timeout;
use allmend_format::{GrowthError, Superblock};
use futures::FutureExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::peers::encode;
use crate::{Fs, VolumeError, read_superblock};

/// How long to try to reach one node before turning to the next.
const CONNECT_PATIENCE: Duration = Duration::from_secs(3);

/// What a node tells the visitor that gave it an order.
#[derive(Serialize, Deserialize)]
enum Outcome {
    Done,
    Refused(GrowthError),
    Failed(String),
    Outdated(Vec<String>),
}

impl Fs {
    /// Has `carry_out` act on each order that a visitor gives on `channel`.
    pub(super) fn serve_orders<Order: DeserializeOwned + 'static>(
        &self,
        channel: Channel,
        carry_out: impl AsyncFn(&Fs, Order) -> Result<(), VolumeError> + Copy + 'static,
    ) {
        let fs = self.this.clone();
        self.cluster.serve_visitors(channel, move |question| {
            let asked = fs.upgrade().zip(postcard::from_bytes(&question).ok());
            async move {
                let Some((fs, order)) = asked else { return bytes::Bytes::new() };
                encode(&match carry_out(&fs, order).await {
                    Ok(()) => Outcome::Done,
                    Err(VolumeError::Growth(error)) => Outcome::Refused(error),
                    Err(VolumeError::Outdated(nodes)) => Outcome::Outdated(nodes),
                    Err(VolumeError::Unfinished(why)) => Outcome::Failed(why),
                    Err(error) => Outcome::Failed(error.to_string()),
                })
            }
            .boxed_local()
        });
    }
}

/// A connection to a node that is at work.
pub(super) struct Agent {
    pub slot: SlotStatus,
    visit: Visit,
}

impl Agent {
    /// `None` if no node lives, and only then may the caller mount the volume to do the work itself: it has neither the
    /// nodes' timeouts nor, perhaps, a way to them, so it would fence them or be fenced.
    pub async fn find(disk: &Disk) -> Result<Option<Self>, VolumeError> {
        let superblock = read_superblock(disk).await?;
        if let Some(agent) = Self::reach_any(disk, &superblock).await? {
            return Ok(Some(agent));
        }
        match allmend_cluster::check_nobody_lives(disk, &superblock).await {
            Ok(()) => Ok(None),
            // It may just have woken, or mounted.
            Err(allmend_cluster::Error::Mounted(node)) => {
                Self::reach_any(disk, &superblock).await?.map(Some).ok_or(VolumeError::OutOfReach(node))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn reach_any(disk: &Disk, superblock: &Superblock) -> Result<Option<Self>, VolumeError> {
        let status = allmend_cluster::status(disk, superblock).await?;
        for slot in status.slots.into_iter().filter(|slot| slot.state == SlotState::Active) {
            if let Some(address) = slot.address
                && let Ok(Ok(visit)) =
                    timeout(CONNECT_PATIENCE, Visit::open(superblock, slot.node(), address)).await
            {
                return Ok(Some(Self { slot, visit }));
            }
        }
        Ok(None)
    }

    /// Has the node carry out `order`, and waits for the outcome.
    pub async fn order(mut self, channel: Channel, order: &impl Serialize) -> Result<(), VolumeError> {
        let answer = self.visit.ask(channel, &encode(order)).await;
        match answer.ok().and_then(|answer| postcard::from_bytes(&answer).ok()) {
            Some(Outcome::Done) => Ok(()),
            Some(Outcome::Refused(error)) => Err(error.into()),
            Some(Outcome::Outdated(nodes)) => Err(VolumeError::Outdated(nodes)),
            Some(Outcome::Failed(why)) => Err(VolumeError::Unfinished(why)),
            None => Err(VolumeError::Unfinished(format!("node {} has gone", self.slot.node()))),
        }
    }
}
