//! Turning features on while the volume is mounted.
//!
//! 1. It is refused unless every tenant that could still write knows them.
//! 2. They are announced, and every member reads that or is fenced. Later joiners see it by themselves. An older node
//!    that has slipped in since the first step answers with an error, which ends the attempt.
//! 3. They are made active.
//!
//! So whoever finds a feature active knows that every member does its part. A crash leaves at worst an announcement,
//! on which nobody relies.

use allmend_cluster::{SlotState, SlotStatus, Timing};
use allmend_device::Disk;
use allmend_env::{failpoint, sleep};
use allmend_format::snapshot::VOLUME_BLOCKS_MAX;
use allmend_format::{Feature, Features, Superblock};

use super::orders::Agent;
use crate::peers::Channel;
use crate::{Error, Fs, VolumeError, read_superblock};

/// How often to look whether an older node that seems dead has been fenced. The looks are at least a lease apart.
const LOOKS_MAX: u32 = 30;

impl Fs {
    /// Gives the volume `features`. Releases that do not know them can no longer use it.
    #[allmend_env::boxed]
    pub async fn enable_features(&self, features: &[Feature]) -> Result<(), VolumeError> {
        self.change_superblock(async {
            self.check_all_know(features).await?;
            let mut next = Superblock::clone(&self.superblock);
            let before = next.features;
            if features.contains(&Feature::Snapshots) && next.blocks > VOLUME_BLOCKS_MAX {
                return Err(VolumeError::Unfinished("a volume of over 1 PiB cannot have snapshots".into()));
            }
            let is_new = |feature| features.contains(&feature) && !before.is_active(feature);
            let check_room = async || match is_new(Feature::SeparateCopies) {
                true => self.disk.check_room_for_copies().await,
                false => Ok(()),
            };
            check_room().await?;
            failpoint("fs.features.before_announcing").await;
            features.iter().for_each(|feature| next.features.announce(*feature));
            let announced = self.publish(&next).await;
            // This names a node that has slipped in, and outwaits one that has died before it could enter the view.
            self.check_all_know(features).await.and(announced)?;
            check_room().await?;
            if is_new(Feature::TableCopy) || is_new(Feature::SeparateCopies) {
                self.disk.write_both_tables().await?;
            }
            failpoint("fs.features.before_activating").await;
            features.iter().for_each(|feature| next.features.activate(*feature));
            self.publish(&next).await
        })
        .await?;
        features.iter().for_each(|feature| tracing::info!("the volume has the feature {feature}"));
        Ok(())
    }

    /// Has every member, and every later mount, look for what `feature` keeps on the disk. `allow` sets the flag for that.
    pub(super) async fn begin_to_use(&self, feature: Feature, allow: fn(&mut Features)) -> Result<(), Error> {
        if !self.superblock.features.is_active(feature) {
            return Err(Error::FeatureOff(feature));
        }
        let allowed = self.change_superblock(async {
            let mut next = Superblock::clone(&self.superblock);
            allow(&mut next.features);
            self.publish(&next).await
        });
        allowed.await.map_err(|error| {
            tracing::error!("cannot prepare the volume for its {feature}: {error}");
            Error::NotPublished
        })
    }

    async fn check_all_know(&self, features: &[Feature]) -> Result<(), VolumeError> {
        refuse_older_nodes(self.disk.raw(), &self.superblock, protocol_of(features)).await
    }

    /// Turns features on when `allmend features enable` asks. They travel by name, which no release changes.
    pub(crate) fn serve_features(&self) {
        self.serve_orders(Channel::Enable, async |fs, names: Vec<String>| {
            let features: Result<Vec<_>, _> = names.iter().map(|name| name.parse()).collect();
            fs.enable_features(&features.map_err(VolumeError::Unfinished)?).await
        });
    }
}

/// Has a mounted node turn `features` on. False if no node lives, and only then may the caller mount the volume to do it.
#[allmend_env::boxed]
pub async fn order_features(disk: &Disk, features: &[Feature]) -> Result<bool, VolumeError> {
    let Some(agent) = Agent::find(disk).await? else { return Ok(false) };
    if is_outdated(&agent.slot, protocol_of(features)) {
        let slots = outdated(disk, &read_superblock(disk).await?, protocol_of(features)).await?;
        return Err(refusal(if slots.is_empty() { std::slice::from_ref(&agent.slot) } else { &slots }));
    }
    agent
        .order(Channel::Enable, &Vec::from_iter(features.iter().map(Feature::to_string)))
        .await
        .map(|()| true)
}

/// Fails if a tenant that is not fenced is too old for this `protocol`. If it seems dead, its fence is waited for.
pub(super) async fn refuse_older_nodes(
    disk: &Disk,
    superblock: &Superblock,
    protocol: u16,
) -> Result<(), VolumeError> {
    let mut looks = 0;
    loop {
        let slots = outdated(disk, superblock, protocol).await?;
        looks += 1;
        if slots.is_empty() {
            return Ok(());
        } else if looks == LOOKS_MAX || slots.iter().any(|slot| slot.state == SlotState::Active) {
            return Err(refusal(&slots));
        }
        sleep(Timing::LEASE).await;
    }
}

fn protocol_of(features: &[Feature]) -> u16 {
    features.iter().map(|feature| feature.about().protocol).max().unwrap_or(0)
}

async fn outdated(
    disk: &Disk,
    superblock: &Superblock,
    protocol: u16,
) -> Result<Vec<SlotStatus>, VolumeError> {
    let mut slots = allmend_cluster::status(disk, superblock).await?.slots;
    slots.retain(|slot| is_outdated(slot, protocol));
    Ok(slots)
}

/// Whether the slot has a tenant that may still write, and does not speak the `needed` version of the protocol.
fn is_outdated(slot: &SlotStatus, needed: u16) -> bool {
    slot.protocols.is_some_and(|spoken| spoken.newest < needed)
        && !matches!(slot.state, SlotState::Fenced | SlotState::Recovering)
}

fn refusal(slots: &[SlotStatus]) -> VolumeError {
    VolumeError::Outdated(slots.iter().map(|slot| format!("node {} ({})", slot.node(), slot.name)).collect())
}
