//! Reading control sectors. They are changed in `bypass`.
//!
//! What can be read is not yet durable: a disk that loses its cache may take it back. So whatever
//! is acted on is read and then flushed, both in one session.

use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{reached, sleep};
use allmend_format::slot::Control;
use allmend_format::view::Roster;
use allmend_format::{InSector, SECTOR_BYTES, Sector, Slot, Superblock};
use futures::future::try_join_all;

use crate::{Error, READ_PATIENCE, Result, Stretch, read_sectors};

/// A read that overlaps a write may see a mix of both. A sector that fails to decode this often is damaged.
const READ_ATTEMPTS: u64 = 12;

/// What a read is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    /// It will be acted on.
    Durable,
    /// It is shown to a person, or checked again before anything depends on it.
    Hint,
}

/// Reads the sectors at `offsets` until `decode` accepts them. `None` if it never does. One that the disk fails is
/// tried for `patience`.
pub(crate) async fn read_decoded<T>(
    disk: &Disk,
    offsets: &[u64],
    how: Reading,
    patience: Duration,
    decode: impl Fn(&[Sector]) -> Option<T>,
) -> Result<Option<T>> {
    let mut failures = 0;
    while failures < READ_ATTEMPTS {
        let session = disk.session();
        let Stretch { bytes, unreadable } = read_sectors(disk, offsets, patience).await?;
        if let Some(offset) = unreadable.first() {
            return Err(Error::Unreadable(offset / SECTOR_BYTES as u64));
        }
        let Some(value) = decode(bytes.as_chunks().0) else {
            reached("a read of a coordinating sector overlapped a write");
            sleep(Duration::from_millis(failures * failures)).await;
            failures += 1;
            continue;
        };
        if how == Reading::Durable {
            disk.flush().await?;
            if disk.session() != session {
                reached("the disk restarted between a read and its flush");
                continue;
            }
        }
        return Ok(Some(value));
    }
    Ok(None)
}

/// Every slot's control sector, as a hint. `None` for one that is damaged, or unreadable for `patience`: such a slot
/// is not known to be free.
pub(crate) async fn read_all(
    disk: &Disk,
    superblock: &Superblock,
    patience: Duration,
) -> Result<Vec<(Slot, Option<Control>)>> {
    let offsets = Vec::from_iter(superblock.possible_slots().map(|slot| superblock.control_offset(slot)));
    let table = read_sectors(disk, &offsets, patience).await?.bytes;
    // Sectors are read again side by side: it takes half a second to give up on one, and all may be
    // damaged.
    let decode =
        async |(slot, sector): (Slot, &Sector)| match Control::decode(sector, superblock.volume, slot.0) {
            None => match read_one(disk, superblock, slot, Reading::Hint, Duration::ZERO).await {
                Err(Error::Unreadable(_)) => Ok((slot, None)),
                control => Ok((slot, control?)),
            },
            control => Ok((slot, control)),
        };
    try_join_all(superblock.possible_slots().zip(table.as_chunks().0).map(decode)).await
}

/// Adds to the control `sectors` what the view says in their place.
pub(crate) fn with_bypasses(
    roster: &Roster,
    sectors: Vec<(Slot, Option<Control>)>,
) -> Vec<(Slot, Option<Control>)> {
    sectors.into_iter().map(|(slot, sector)| (slot, sector.map(|it| roster.head.control(slot, it)))).collect()
}

/// The control sectors that one read shows whole, once they are durable.
pub(crate) async fn read_durably(disk: &Disk, superblock: &Superblock) -> Result<Vec<(Slot, Control)>> {
    let decode = |sectors: &[Sector]| {
        let one =
            |(slot, sector): (Slot, _)| Some((slot, Control::decode(sector, superblock.volume, slot.0)?));
        Some(superblock.possible_slots().zip(sectors).filter_map(one).collect())
    };
    let offsets =
        Vec::from_iter((0..superblock.open_slots).map(|slot| superblock.control_offset(Slot(slot))));
    match read_decoded(disk, &offsets, Reading::Durable, Duration::ZERO, decode).await {
        Err(Error::Unreadable(_)) => Ok(Vec::new()),
        controls => Ok(controls?.unwrap_or_default()),
    }
}

/// The slots whose control sectors are damaged or unreadable. It only reads, and the volume may be mounted.
#[allmend_env::boxed]
pub async fn damaged_slots(disk: &Disk, superblock: &Superblock) -> Result<Vec<Slot>> {
    let controls = read_all(disk, superblock, READ_PATIENCE).await?;
    Ok(controls.into_iter().filter(|(_, control)| control.is_none()).map(|(slot, _)| slot).collect())
}

pub(crate) async fn read_one(
    disk: &Disk,
    superblock: &Superblock,
    slot: Slot,
    how: Reading,
    patience: Duration,
) -> Result<Option<Control>> {
    let decode = |sectors: &[Sector]| Control::decode(&sectors[0], superblock.volume, slot.0);
    read_decoded(disk, &[superblock.control_offset(slot)], how, patience, decode).await
}
