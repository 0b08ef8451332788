//! What the disk says of the slots and their tenants. It only reads, and needs no mount.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use allmend_device::{Disk, PathStatus};
use allmend_format::slot::{Control, Recovery, ReservationKey};
use allmend_format::view::{Roster, State, lobby_sector};
use allmend_format::{NodeId, Protocols, SECTOR_BYTES, Slot, Superblock};
use bytes::Bytes;
use serde::Serialize;

use crate::membership::join::may_await_successor;
use crate::sectors::slots::{self, Reading};
use crate::view::store;
use crate::{Result, Timing, read_sectors};

/// The state of a volume's cluster.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The volume's id.
    pub volume: String,
    /// The number of the current view.
    pub view: u64,
    /// The key that keeps the reservation in place.
    #[serde(skip)]
    pub sentinel: ReservationKey,
    /// Whether the reservation that keeps fenced nodes out stands.
    pub reserved: bool,
    /// How many keys are registered: one for each node, and the sentinel.
    pub keys: usize,
    /// How many registrations those take in the array's table: one for each path of each.
    pub registrations: usize,
    /// The ways to the disk from the machine that asks.
    pub paths: Vec<PathStatus>,
    /// Whether `fsck` or `mkfs` has the volume to itself.
    pub exclusive: bool,
    /// Whether that tool's heartbeat has stopped. The next mount or tool then takes the volume from it.
    pub exclusive_is_silent: bool,
    /// Every slot, in order.
    pub slots: Vec<SlotStatus>,
}

/// The state of one slot.
#[derive(Clone, Debug, Serialize)]
pub struct SlotStatus {
    /// Its number.
    pub slot: Slot,
    /// How its tenant stands.
    pub state: SlotState,
    /// Its recovery generation.
    pub generation: u32,
    /// The name of its tenant, or of its last one.
    pub name: String,
    /// Where the tenant listens.
    pub address: Option<SocketAddr>,
    /// The versions of the protocol that the tenant speaks.
    pub protocols: Option<Protocols>,
    /// The tenant's reservation key.
    pub key: Option<String>,
    /// On how many paths that key is registered.
    pub paths: usize,
    /// Who holds the slot lock.
    pub recoverer: Option<String>,
    /// How many of its incarnations ended in a recovery.
    pub recoveries: u32,
    /// The last of those.
    pub last_recovery: Option<Recovery>,
    /// Whether its tenant, or its last one, has died with `--rejoin`, and no successor has taken the slot.
    /// None is awaited once `fsck` has recovered it, since that is run on a volume that is unmounted everywhere.
    #[serde(skip)]
    pub awaits_successor: bool,
}

impl SlotStatus {
    /// The incarnation that has the slot, or that will have it next.
    pub fn node(&self) -> NodeId {
        NodeId { slot: self.slot, generation: self.generation }
    }
}

/// How the tenant of a slot stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SlotState {
    /// There is none.
    Free,
    /// It has yet to enter the view.
    Joining,
    /// It is at work.
    Active,
    /// It is unmounting.
    Leaving,
    /// The others suspect it.
    Suspect,
    /// Its heartbeat has stopped, and nobody has noticed, perhaps because no node is left.
    Silent,
    /// It is fenced, and its recovery has yet to start.
    Fenced,
    /// Its journal is being replayed.
    Recovering,
    /// The control sector cannot be read.
    Damaged,
}

/// Reads the state of the cluster. If any slot is taken this lasts a moment, to see who beats.
#[allmend_env::boxed]
pub async fn status(disk: &Disk, superblock: &Superblock) -> Result<Status> {
    let before = heartbeats(disk, superblock).await?;
    let mut controls = slots::read_all(disk, superblock, Duration::ZERO).await?;
    let mut is_beating = vec![false; controls.len()];
    let (timing, began) = (Timing::default(), allmend_env::now());
    let is_taken = |control: &Option<Control>| control.as_ref().is_some_and(|it| it.tenant.is_some());
    while began.elapsed() < Timing::LEASE
        && controls.iter().zip(&is_beating).any(|((_, control), beats)| is_taken(control) && !beats)
    {
        allmend_env::sleep(timing.tick()).await;
        let after = heartbeats(disk, superblock).await?;
        is_beating =
            before.chunks(SECTOR_BYTES).zip(after.chunks(SECTOR_BYTES)).map(|(a, b)| a != b).collect();
        controls = slots::read_all(disk, superblock, Duration::ZERO).await?;
    }
    let (roster, _) = store::read(disk, superblock, Reading::Hint, Duration::ZERO).await?;
    let controls = slots::with_bypasses(&roster, controls);
    let keys = disk.read_keys().await?;
    let describe = |((slot, control), beats)| describe(slot, control, &roster, &keys, beats);
    // The volume may have grown since the caller read its superblock.
    let exists = |it: &SlotStatus| it.slot.0 < superblock.open_slots || it.state != SlotState::Free;
    let tool = roster.head.exclusive.filter(|key| !key.is_for_a_successor());
    Ok(Status {
        volume: superblock.volume.to_string(),
        view: roster.head.number,
        sentinel: roster.head.sentinel,
        reserved: disk.is_reserved().await?,
        keys: BTreeSet::from_iter(&keys).len(),
        registrations: keys.len(),
        paths: disk.stats().paths,
        exclusive: tool.is_some(),
        exclusive_is_silent: match tool {
            Some(key) => !beats_in_lobby(disk, superblock, key).await?,
            None => false,
        },
        slots: controls.into_iter().zip(is_beating).map(describe).filter(exists).collect(),
    })
}

async fn beats_in_lobby(disk: &Disk, superblock: &Superblock, key: ReservationKey) -> Result<bool> {
    let read = async || read_sectors(disk, &[lobby_sector(superblock, key).1], Duration::ZERO).await;
    let (before, began) = (read().await?.bytes, allmend_env::now());
    while began.elapsed() < Timing::LEASE {
        allmend_env::sleep(Timing::default().tick()).await;
        if read().await?.bytes != before {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Every slot's heartbeat sector. One that cannot be read is given as zeros, and so looks silent.
async fn heartbeats(disk: &Disk, superblock: &Superblock) -> Result<Bytes> {
    let offsets = Vec::from_iter(superblock.possible_slots().map(|slot| superblock.heartbeat_offset(slot)));
    Ok(read_sectors(disk, &offsets, Duration::ZERO).await?.bytes)
}

fn describe(
    slot: Slot,
    control: Option<Control>,
    roster: &Roster,
    keys: &[u64],
    is_beating: bool,
) -> SlotStatus {
    let is_damaged = control.is_none();
    let control = control.unwrap_or_default();
    let is_after_fsck =
        control.last_recovery.as_ref().is_some_and(|it| it.recoverer == super::exclusive::NAME);
    let awaits_successor = control.tenant.as_ref().map_or(!is_after_fsck, |tenant| tenant.fenced)
        && may_await_successor(&control, control.traits, false);
    let Control { generation, name, tenant, recoveries, last_recovery, .. } = control;
    let state = match (&tenant, roster.state(NodeId { slot, generation })) {
        _ if is_damaged => SlotState::Damaged,
        (None, _) | (_, None) => SlotState::Free,
        (Some(tenant), _) if tenant.recoverer.is_some() => SlotState::Recovering,
        (Some(tenant), _) if tenant.fenced => SlotState::Fenced,
        (_, Some(State::Suspect | State::Void | State::Evicted | State::Expired)) => SlotState::Suspect,
        _ if !is_beating => SlotState::Silent,
        (_, Some(State::Absent)) => SlotState::Joining,
        (_, Some(State::Active)) => SlotState::Active,
        (_, Some(State::Leaving)) => SlotState::Leaving,
    };
    let recoverer = tenant.as_ref().and_then(|tenant| tenant.recoverer);
    SlotStatus {
        slot,
        state,
        generation,
        name,
        address: tenant.as_ref().map(|tenant| tenant.address),
        protocols: tenant.as_ref().map(|tenant| tenant.protocols),
        key: tenant.as_ref().map(|tenant| tenant.key.to_string()),
        paths: keys.iter().filter(|key| tenant.as_ref().is_some_and(|it| it.key.0 == **key)).count(),
        recoverer: recoverer
            .map(|it| it.node.map_or_else(|| format!("key {}", it.key), |node| format!("node {node}"))),
        recoveries,
        last_recovery,
        awaits_successor,
    }
}
