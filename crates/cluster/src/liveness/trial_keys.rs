//! The keys with which a disk is tried. A trial that is killed leaves them behind, perhaps in every place of the array's
//! table, so they are marked and whoever needs room takes it from them. That is no fence, and proves nothing.

use allmend_device::Disk;
use allmend_format::slot::ReservationKey;

use crate::Result;
use crate::liveness::registrant::{draw_key, our_keys};

pub(crate) fn draw() -> ReservationKey {
    draw_key(None).for_trials()
}

/// Those that are registered.
pub(crate) async fn registered(disk: &Disk) -> Result<Vec<ReservationKey>> {
    Ok(our_keys(disk).await?.into_iter().filter(|key| key.is_of_trials()).collect())
}

/// Registers `key`, if need be in the place of a trial's.
pub(crate) async fn register_over_them(disk: &Disk, key: ReservationKey) -> Result<()> {
    loop {
        match disk.register(key.0).await {
            Err(allmend_device::Error::TooManyRegistrations) if free_one(disk).await? => {}
            outcome => return Ok(outcome?),
        }
    }
}

async fn free_one(disk: &Disk) -> Result<bool> {
    for key in registered(disk).await? {
        if disk.free_registration(key.0).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Removes all but the caller's own.
pub(crate) async fn remove(disk: &Disk) -> Result<()> {
    for key in registered(disk).await?.into_iter().filter(|key| Some(key.0) != disk.registered_key()) {
        let _ = disk.preempt_and_abort(key.0).await?;
    }
    Ok(())
}
