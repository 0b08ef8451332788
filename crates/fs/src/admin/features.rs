//! Turning features on while the volume is mounted.
//!
//! 1. It is refused unless every tenant that could still write knows them. So it is while a mount with `--rejoin` may be
//!    about to come back from a fence, since a free slot does not say which release that has.
//! 2. They are announced, and every member reads that or is fenced. Later joiners see it by themselves. An older node
//!    that has slipped in since the first step answers with an error, which ends the attempt.
//! 3. They are made active.
//!
//! So whoever finds a feature active knows that every member does its part. A crash leaves at worst an announcement,
//! on which nobody relies.

use std::time::{Duration, UNIX_EPOCH};

use allmend_cluster::{SlotState, SlotStatus, Timing};
use allmend_device::Disk;
use allmend_env::{failpoint, sleep, wall_clock};
use allmend_format::snapshot::VOLUME_BLOCKS_MAX;
use allmend_format::{Feature, Features, Protocols, Superblock};
use allmend_locks::REJOINING_TIME;

use super::orders::Agent;
use crate::peers::Channel;
use crate::{Error, Fs, VolumeError, read_superblock};

/// How often to look whether an older node that seems dead has been fenced, or an absent one is back. The looks are at least a lease apart.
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
        let mut slots = allmend_cluster::status(disk, &read_superblock(disk).await?).await?.slots;
        slots.retain(|slot| is_outdated(slot, protocol_of(features)));
        return Err(refusal(if slots.is_empty() { std::slice::from_ref(&agent.slot) } else { &slots }));
    }
    agent
        .order(Channel::Enable, &Vec::from_iter(features.iter().map(Feature::to_string)))
        .await
        .map(|()| true)
}

/// Fails if a tenant that is not fenced is too old for this `protocol`. If it seems dead, its fence is waited for.
/// So is the successor of a mount that may be too old.
pub(super) async fn refuse_older_nodes(
    disk: &Disk,
    superblock: &Superblock,
    protocol: u16,
) -> Result<(), VolumeError> {
    let (mut looks, shuts_out_a_release) = (0, protocol > oldest_admitted(superblock.features));
    loop {
        let slots = allmend_cluster::status(disk, superblock).await?.slots;
        let (outdated, mut absent): (Vec<_>, Vec<_>) =
            slots.into_iter().partition(|slot| is_outdated(slot, protocol));
        absent.retain(|slot| shuts_out_a_release && may_come_back(slot));
        looks += 1;
        if outdated.is_empty() && absent.is_empty() {
            return Ok(());
        } else if looks == LOOKS_MAX || outdated.iter().any(|slot| slot.state == SlotState::Active) {
            return Err(if outdated.is_empty() { deferral(&absent) } else { refusal(&outdated) });
        }
        sleep(Timing::LEASE).await;
    }
}

fn protocol_of(features: &[Feature]) -> u16 {
    features.iter().map(|feature| feature.about().protocol).max().unwrap_or(0)
}

/// The oldest version of the protocol whose speakers can use a volume with these `features`.
fn oldest_admitted(features: Features) -> u16 {
    let announced = Feature::ALL.iter().chain(Feature::ON_REQUEST).filter(|it| features.is_announced(**it));
    announced.map(|feature| feature.about().protocol).fold(Protocols::SPOKEN.oldest, u16::max)
}

/// Whether the slot's mount is without a node, and still has time to come back for its files.
fn may_come_back(slot: &SlotStatus) -> bool {
    let now = wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
    // The recoverer's clock may be ahead of this one.
    let is_recent = |unix_ms| now.abs_diff(Duration::from_millis(unix_ms)) < REJOINING_TIME;
    slot.awaits_successor
        && (slot.state != SlotState::Free
            || slot.last_recovery.as_ref().is_some_and(|it| is_recent(it.ended_unix_ms)))
}

/// Whether the slot has a tenant that may still write, and does not speak the `needed` version of the protocol.
fn is_outdated(slot: &SlotStatus, needed: u16) -> bool {
    slot.protocols.is_some_and(|spoken| spoken.newest < needed)
        && !matches!(slot.state, SlotState::Fenced | SlotState::Recovering)
}

fn deferral(absent: &[SlotStatus]) -> VolumeError {
    let names = Vec::from_iter(absent.iter().map(|slot| slot.name.as_str())).join(", ");
    VolumeError::Unfinished(format!(
        "{names} has lost its node, and may come back with an older release, whose calls would then wait for ever; \
         wait until it is back, or for {} s if it is gone for good",
        REJOINING_TIME.as_secs()
    ))
}

fn refusal(slots: &[SlotStatus]) -> VolumeError {
    VolumeError::Outdated(slots.iter().map(|slot| format!("node {} ({})", slot.node(), slot.name)).collect())
}
