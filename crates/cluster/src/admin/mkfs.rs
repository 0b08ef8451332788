//! The cluster's part in making a volume: empty slots, an empty view, and the reservation.
//!
//! The reservation lets only registered keys write, and lasts while any key is registered. One
//! key, the sentinel, is never removed, so a fenced node stays fenced after the last unmount. If the
//! array loses that key, the next process to leave gives its own instead.

use allmend_device::Disk;
use allmend_format::remap::RemapTable;
use allmend_format::slot::{Control, ReservationKey};
use allmend_format::view::Roster;
use allmend_format::{InSector, SECTOR_BYTES, Slot, Superblock, TABLE_SLOTS, by_table};

use crate::admin::check_disk::prove_can_fence;
use crate::admin::mounted::refuse_if_anybody_lives;
use crate::liveness::luns::is_everywhere;
use crate::liveness::registrant::{our_keys, register_key, withdraw};
use crate::recovery::fence::{fence_all_but, fence_keys};
use crate::view::store;
use crate::{Error, Result, Timing};

/// Makes sure that a disk without a superblock gets none but from this session. Call it before [`format_disk`].
/// It refuses a disk that cannot fence.
///
/// Another `mkfs` may end, and nodes may mount, between any two steps here. But each registers before it lists the
/// keys, and fences those before it writes. So whoever is not in our list fences us first, and whoever is in it has
/// written all that it ever will once we have fenced it. `look` fails if a volume has appeared. It is asked before
/// the fence, which so never hits a node of that volume, and again afterwards.
pub async fn take_blank_disk<E: From<Error>>(
    disk: &Disk,
    layout: &Superblock,
    look: impl AsyncFn() -> Result<(), E>,
) -> Result<(), E> {
    check_nobody_beats(disk, layout).await?;
    let own = register_and_reserve(disk).await?;
    let mut others = our_keys(disk).await?;
    others.retain(|key| *key != own);
    let checks = async {
        look().await?;
        Ok(prove_can_fence(disk).await?)
    };
    if let Err(error) = checks.await {
        let _ = disk.unregister().await;
        return Err(error);
    }
    // From here on our key must stay whatever fails, since one of those may be a sentinel.
    fence_keys(disk, &others).await?;
    look().await
}

/// Fails if nodes are running on a volume whose superblock cannot be read.
///
/// The tables that they keep writing have the same place on every volume, so any `layout` will do.
#[allmend_env::boxed]
pub async fn check_nobody_beats(disk: &Disk, layout: &Superblock) -> Result<()> {
    // One is the sentinel. Further ones may only be those of nodes that died.
    if our_keys(disk).await?.len() <= 1 {
        return Ok(());
    }
    refuse_if_anybody_lives(disk, layout, None).await
}

/// Reserves the disk, fences whoever used it before, and writes the slots and the view. Gives the sentinel's key.
///
/// Call it before any other write, since only a registered session may write. The session's key
/// becomes the sentinel, so do not unregister it. If the session took an [`Exclusive`] on the old
/// volume, drop that and do not release it.
///
/// [`Exclusive`]: crate::Exclusive
#[allmend_env::boxed]
pub async fn format_disk(disk: &Disk, superblock: &Superblock) -> Result<ReservationKey> {
    let sentinel = register_and_reserve(disk).await?;
    fence_all_but(disk, &[sentinel]).await?;

    // On a thin disk that has filled, these could not be written for the first time.
    let (_, lobby) = allmend_format::view::lobby_sector(superblock, ReservationKey(0));
    disk.write(lobby, vec![0; (superblock.view_area().end - lobby) as usize].into()).await?;
    for slots in by_table(0..superblock.slots_max) {
        disk.write(
            superblock.heartbeat_offset(Slot(slots.start)),
            vec![0; slots.len() * SECTOR_BYTES].into(),
        )
        .await?;
    }
    let keepers = vec![0; usize::from(superblock.partitions()) * SECTOR_BYTES];
    disk.write(superblock.keepers_offset(0), keepers.into()).await?;
    for offset in [
        superblock.remap_table_offset(),
        superblock.remap_copy_offset(),
        superblock.remap_second_copy_offset(),
    ] {
        disk.write(offset, RemapTable::default().encode(superblock.volume, 0).to_vec().into()).await?;
    }

    // Generation 0 is left for files that no node made.
    let control = Control { generation: 1, ..Control::default() };
    // The old volume may have had more slots, and each of its nodes goes by its own control sector.
    let slots = superblock.slots_max.max(control_sectors_in_use(disk, superblock).await);
    for slots in by_table(0..slots) {
        let offset = superblock.control_offset(Slot(slots.start));
        disk.write(offset, slots.flat_map(|slot| control.encode(superblock.volume, slot)).collect()).await?;
    }
    // Or by a stand-in for it.
    for offset in superblock.stand_ins().step_by(SECTOR_BYTES) {
        match disk.write(offset, vec![0; SECTOR_BYTES].into()).await {
            Err(allmend_device::Error::Medium(_)) => {}
            written => written?,
        }
    }
    // Those in the upper slots of a wide volume go by the view too, and this one may have no room for their sectors.
    store::overwrite(disk, superblock, &Roster::empty(superblock, sentinel)).await?;
    // Until those writes, a node of the old volume could take the loss of its key for the array's doing.
    fence_all_but(disk, &[sentinel]).await?;
    store::overwrite(disk, superblock, &Roster::empty(superblock, sentinel)).await?;
    Ok(sentinel)
}

/// Gives the session's key, which is registered first if there is none yet.
async fn register_and_reserve(disk: &Disk) -> Result<ReservationKey> {
    let key = match disk.registered_key() {
        Some(key) => ReservationKey(key),
        None => register_key(disk, Timing::default()).await?,
    };
    if let Err(error) = reserve(disk).await {
        return Err(withdraw(disk, error).await);
    }
    Ok(key)
}

/// How far the first table of control sectors has been written, by any volume. A thin disk has no storage for the rest.
async fn control_sectors_in_use(disk: &Disk, layout: &Superblock) -> u16 {
    match disk.read(layout.control_offset(Slot(0)), usize::from(TABLE_SLOTS) * SECTOR_BYTES).await {
        Ok(table) => table.iter().rposition(|byte| *byte != 0).map_or(0, |at| (at / SECTOR_BYTES) as u16 + 1),
        Err(_) => TABLE_SLOTS,
    }
}

/// Takes the reservation, which lets only registered keys write.
pub(crate) async fn reserve(disk: &Disk) -> Result<()> {
    disk.reserve().await.map_err(|error| match error {
        allmend_device::Error::Fenced => Error::ReservedByOthers,
        error => error.into(),
    })
}

/// Whether the reservation stands, and will outlast the last unmount.
pub(crate) async fn is_reserved(disk: &Disk, sentinel: ReservationKey) -> Result<bool> {
    let stands = disk.is_reserved().await?;
    Ok(stands && is_everywhere(disk, sentinel).await?)
}
