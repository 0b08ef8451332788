//! Whether a node still has the volume mounted, which `fsck`, `mkfs` and `grow` must know before they fence it.
//!
//! A tool is in no hurry, and what it does next cannot be undone. So a node that answers on its port is mounted,
//! however long it has been without the disk. And a silent one gets the time that it was mounted with.
//!
//! An answer says nothing on a disk without a reservation. That is a snapshot, whose slots name the nodes of the
//! original, or else the array has lost it, which ends every mount.

use std::time::Duration;

use allmend_device::Disk;
use allmend_env::{now, sleep};
use allmend_format::slot::{Control, Tenant, Writer};
use allmend_format::{
    InSector, NodeId, SECTOR_BYTES, SLOTS_MAX, Sector, Slot, Superblock, TABLE_SLOTS, VolumeId,
};
use futures::future::join_all;

use crate::detection::knock::{KNOCK_TIME, knock, patience};
use crate::detection::unwatched::find_dead;
use crate::liveness::registrant::{Registrant, our_keys};
use crate::liveness::silence::Port;
use crate::sectors::slots;
use crate::{Error, Result, Timing, read_sectors};

const READS_MAX: usize = 16;

/// Fails if `slot` has a tenant that lives.
pub(crate) async fn refuse_if_alive(me: &Registrant, slot: Slot, control: &Control) -> Result<()> {
    let Some(tenant) = control.tenant.as_ref().filter(|tenant| !tenant.fenced) else { return Ok(()) };
    let (node, began) = (control.node_in(slot), now());
    let is_reserved = me.disk.is_reserved().await?;
    let port = async || knock(Some(&me.superblock), node, tenant.address).await;
    let answers = async {
        while port().await != Port::Answers {
            sleep(me.timing.beat).await;
        }
    };
    let is_dead = async {
        while find_dead(me, Writer { key: tenant.key, node: Some(node) }, None).await?.is_some() {
            if began.elapsed() >= patience(tenant.key) || port().await == Port::Refuses {
                return Result::<_>::Ok(true);
            }
            sleep(me.timing.beat).await;
        }
        Ok(false)
    };
    tokio::select! {
        biased;
        () = answers, if is_reserved => {}
        is_dead = is_dead => if is_dead? { return Ok(()) },
    }
    Err(mounted(node, control, tenant))
}

/// Fails with [`Error::Mounted`] if some slot has a tenant that lives. It only reads.
#[allmend_env::boxed]
pub async fn check_nobody_lives(disk: &Disk, superblock: &Superblock) -> Result<()> {
    let controls = slots::read_all(disk, superblock, Duration::ZERO).await?;
    let is_vacant = |control: &Control| control.tenant.as_ref().is_none_or(|tenant| tenant.fenced);
    if controls.iter().all(|(_, control)| control.as_ref().is_some_and(is_vacant)) {
        return Ok(());
    }
    refuse_if_anybody_lives(disk, superblock, Some(superblock)).await
}

/// Fails with [`Error::Silent`] if a node may still write, and nothing shows that it has ended: it may be paused, or out
/// of reach. That is enough for a fence, which loses nothing, but not for a tool that destroys or disturbs. It only reads.
#[allmend_env::boxed]
pub async fn check_all_have_ended(
    disk: &Disk,
    layout: &Superblock,
    superblock: Option<&Superblock>,
) -> Result<()> {
    let keys = our_keys(disk).await?;
    // One is the sentinel.
    if keys.len() <= 1 && superblock.is_none() {
        return Ok(());
    }
    let (mut tenants, known) = unfenced_tenants(disk, layout, superblock).await?;
    tenants.retain(|(.., tenant)| keys.contains(&tenant.key));
    for ((_, node, control, tenant), port) in tenants.iter().zip(knock_at_all(&tenants, known.as_ref()).await)
    {
        match port {
            Port::Refuses => {}
            Port::Answers => return Err(mounted(*node, control, tenant)),
            Port::Silent => return Err(Error::Silent(describe(*node, control, tenant))),
        }
    }
    Ok(())
}

type Tenancy = (VolumeId, NodeId, Control, Tenant);

fn slots() -> impl Iterator<Item = Slot> {
    (0..SLOTS_MAX).map(Slot)
}

/// Every tenant that is not fenced, and the superblock or else its copy.
async fn unfenced_tenants(
    disk: &Disk,
    layout: &Superblock,
    superblock: Option<&Superblock>,
) -> Result<(Vec<Tenancy>, Option<Superblock>)> {
    let read = async |offsets: Vec<u64>| read_each_twice_alike(disk, &offsets).await;
    let decode = |slot: Slot, sector: &Sector| {
        let volume = superblock.map_or_else(|| VolumeId::of_sector(sector), |it| it.volume);
        let control = Control::decode(sector, volume, slot.0)?;
        let tenant = control.tenant.clone().filter(|tenant| !tenant.fenced)?;
        Some((volume, control.node_in(slot), control, tenant))
    };
    let table = read(slots().map(|slot| layout.control_offset(slot)).collect()).await?;
    let mut tenants: Vec<_> =
        slots().zip(table.as_chunks().0).filter_map(|(slot, sector)| decode(slot, sector)).collect();
    let mut known = superblock.cloned();
    if superblock.is_none() {
        // Nothing says which control sectors a repair has moved.
        let moved = read(layout.stand_ins().step_by(SECTOR_BYTES).collect()).await?;
        tenants.extend(
            moved.as_chunks().0.iter().filter_map(|sector| slots().find_map(|slot| decode(slot, sector))),
        );
        known = Superblock::decode(&read(vec![layout.copy_addr().offset()]).await?).ok();
    }
    Ok((tenants, known))
}

async fn knock_at_all(tenants: &[Tenancy], known: Option<&Superblock>) -> Vec<Port> {
    let knocks = tenants.iter().map(|(volume, node, _, tenant)| {
        knock(known.filter(|it| it.volume == *volume), *node, tenant.address)
    });
    join_all(knocks).await
}

/// Fails if anybody beats or answers. It is for a volume that is too damaged to be joined, and `superblock` is
/// `None` if even that is lost. The tables have the same place on every volume, so any `layout` will do.
pub(crate) async fn refuse_if_anybody_lives(
    disk: &Disk,
    layout: &Superblock,
    superblock: Option<&Superblock>,
) -> Result<()> {
    let read = async |offsets: Vec<u64>| read_each_twice_alike(disk, &offsets).await;
    let (tenants, known) = unfenced_tenants(disk, layout, superblock).await?;

    // Unless the volume is wide, other things lie in the place of the upper tables.
    let is_wide = tenants.iter().any(|(_, node, ..)| node.slot.0 >= TABLE_SLOTS);
    let heartbeats = || {
        let (lobby, slots) = (
            layout.view_area().step_by(SECTOR_BYTES),
            slots().filter(|slot| is_wide || slot.0 < TABLE_SLOTS),
        );
        read(lobby.chain(slots.map(|slot| layout.heartbeat_offset(slot))).collect())
    };
    // The last write of a node that has just died may still land.
    sleep(Timing::LEASE).await;
    let (before, mut keys, began) = (heartbeats().await?, our_keys(disk).await?, now());
    let is_reserved = disk.is_reserved().await?;
    loop {
        for ((_, node, control, tenant), port) in
            tenants.iter().zip(knock_at_all(&tenants, known.as_ref()).await)
        {
            match port {
                Port::Answers if is_reserved => return Err(mounted(*node, control, tenant)),
                Port::Refuses => keys.retain(|key| *key != tenant.key),
                Port::Answers | Port::Silent => {}
            }
        }
        if began.elapsed() >= keys.iter().copied().map(patience).fold(Timing::default().fence_after, Ord::max)
        {
            break;
        }
        sleep(KNOCK_TIME).await;
    }
    match heartbeats().await? == before {
        true => Ok(()),
        false => Err(Error::Mounted("a node that still writes its heartbeat".to_owned())),
    }
}

/// Reads each sector until it gives the same twice in a row, since a bit that flipped on the way is no sign of life.
/// For one that never does, the last read counts.
async fn read_each_twice_alike(disk: &Disk, offsets: &[u64]) -> Result<Vec<u8>> {
    let read = async || Result::<_>::Ok(read_sectors(disk, offsets, Duration::ZERO).await?.bytes);
    let (mut sectors, mut unsettled) = (read().await?.to_vec(), Vec::from_iter(0..offsets.len()));
    for _ in 1..READS_MAX {
        let again = read().await?;
        let (old, new) = (sectors.as_chunks_mut::<SECTOR_BYTES>().0, again.as_chunks().0);
        unsettled.retain(|at| std::mem::replace(&mut old[*at], new[*at]) != new[*at]);
        if unsettled.is_empty() {
            break;
        }
    }
    Ok(sectors)
}

fn mounted(node: NodeId, control: &Control, tenant: &Tenant) -> Error {
    Error::Mounted(describe(node, control, tenant))
}

fn describe(node: NodeId, control: &Control, tenant: &Tenant) -> String {
    format!("node {node} ({}) at {}", control.name, tenant.address)
}
