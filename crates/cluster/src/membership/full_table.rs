//! Getting a registration when the array's table of them is full.
//!
//! Only a registrant can fence, so a table that is full of the dead would keep everybody out for good. A newcomer
//! therefore takes one path's registration from a node that is plainly dead. Nothing here bears on safety: that node
//! is fenced later like any other, and a wrong guess costs it a path, or its mount.

use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{random, reached, sleep};
use allmend_format::slot::{Control, Heartbeat, ReservationKey};
use allmend_format::{InSector, SECTOR_BYTES, Slot, Superblock};
use futures::future::join_all;

use crate::detection::knock::{knock, patience};
use crate::detection::verdict::Evidence;
use crate::liveness::clock::Age;
use crate::liveness::registrant::register_key;
use crate::liveness::silence::Port;
use crate::liveness::strain::strain_of;
use crate::liveness::terms::lateness_of;
use crate::sectors::slots;
use crate::view::store;
use crate::{Error, Result, Timing};

/// How many registrations the sentinel keeps though a node needs one.
const SENTINELS_MIN: usize = 2;

/// Like [`register_key`], but it makes room if that can be done.
pub(crate) async fn register_among_the_dead(
    disk: &Disk,
    superblock: &Superblock,
    timing: Timing,
) -> Result<ReservationKey> {
    loop {
        match register_key(disk, timing).await {
            Err(Error::Disk(allmend_device::Error::TooManyRegistrations)) => {}
            outcome => return outcome,
        }
        if !make_room(disk, superblock, timing).await? && !thin_out_sentinel(disk, superblock).await? {
            // Somebody else may have fenced the dead meanwhile.
            let outcome = register_key(disk, timing).await;
            if outcome.is_err() {
                // Some of several LUNs may have taken it.
                _ = disk.unregister().await;
            }
            return outcome;
        }
    }
}

/// Takes back the registrations that the sentinel has taken because they were free. False if it has none.
async fn thin_out_sentinel(disk: &Disk, superblock: &Superblock) -> Result<bool> {
    let (roster, _) = store::read(disk, superblock, slots::Reading::Hint, crate::READ_PATIENCE).await?;
    let (key, mut has_freed) = (roster.head.sentinel.0, false);
    // A tool that has taken the reservation again writes under that key.
    while roster.head.exclusive.is_none()
        && disk.read_keys().await?.into_iter().filter(|it| *it == key).count() > SENTINELS_MIN
        && disk.free_registration(key).await?
    {
        has_freed = true;
    }
    Ok(has_freed)
}

/// Takes a registration from some dead tenant. False if none has one.
async fn make_room(disk: &Disk, superblock: &Superblock, timing: Timing) -> Result<bool> {
    let controls = slots::read_all(disk, superblock, crate::READ_PATIENCE).await?;
    let taken = controls.iter().filter(|(_, control)| control.as_ref().is_some_and(|it| it.tenant.is_some()));
    let heartbeats =
        async || join_all(taken.clone().map(|(slot, _)| heartbeat_in(disk, superblock, *slot))).await;
    let find_dead = async |strain| {
        let looks =
            taken.clone().cloned().map(|(slot, it)| key_if_dead(disk, superblock, timing, strain, slot, it));
        Vec::from_iter(join_all(looks).await.into_iter().flatten())
    };
    let before = heartbeats().await;
    let mut dead = find_dead(Duration::ZERO).await;
    // What the dead have stated will count when they are fenced. It must not be waited out twice.
    let count = |heartbeat: &Option<Heartbeat>| heartbeat.as_ref().map(|it| it.count);
    let living =
        heartbeats().await.into_iter().zip(&before).filter(|(now, before)| count(now) != count(before));
    let strain = strain_of(&timing, living.filter_map(|(now, _)| Some(lateness_of(now?.terms))).collect());
    if !dead.is_empty() && !strain.is_zero() {
        dead = find_dead(strain).await;
    }
    while !dead.is_empty() {
        // At random, since a whole farm may be starting at once.
        let key = dead.swap_remove(random() as usize % dead.len());
        if disk.free_registration(key.0).await? {
            reached("a registration was taken from a dead node");
            tracing::warn!(
                "the disk had no room for a registration; one of the dead key {key} has been given up"
            );
            return Ok(true);
        }
    }
    Ok(false)
}

async fn heartbeat_in(disk: &Disk, superblock: &Superblock, slot: Slot) -> Option<Heartbeat> {
    let bytes = disk.read(superblock.heartbeat_offset(slot), SECTOR_BYTES).await.ok()?;
    Heartbeat::decode(bytes.first_chunk()?, superblock.volume, slot.0)
}

/// The key of the slot's tenant, if that neither beats nor answers for as long as it would take to be fenced.
async fn key_if_dead(
    disk: &Disk,
    superblock: &Superblock,
    timing: Timing,
    strain: Duration,
    slot: Slot,
    control: Option<Control>,
) -> Option<ReservationKey> {
    let control = control?;
    let tenant = control.tenant.as_ref()?;
    // Its count, since a guardian's mark changes the sector too.
    let heartbeat = async || heartbeat_in(disk, superblock, slot).await.map(|it| (it.key, it.count));
    let port = async || knock(Some(superblock), control.node_in(slot), tenant.address).await;
    let first = port().await;
    let usual = match first {
        Port::Answers => return None,
        Port::Refuses => Timing::LEASE,
        Port::Silent => timing.fence_after.max(patience(tenant.key)),
    };
    let wait =
        Evidence { silence: Age::default(), port: first, usual, strain, is_disk_slow: false }.time_left();
    // The last write of a node that has just died may still land.
    sleep(Timing::LEASE).await;
    let before = heartbeat().await;
    sleep(wait).await;
    (heartbeat().await == before && port().await != Port::Answers).then_some(tenant.key)
}
