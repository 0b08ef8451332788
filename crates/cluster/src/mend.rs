//! Rebuilding a damaged view from the control sectors, or a damaged control sector from the view.
//!
//! Either says enough to rebuild the other: a slot's generation, and whether it has a journal to replay.
//! While one is damaged nobody can be kept out in the usual way, so every registered key is fenced first.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::UNIX_EPOCH;

use allmend_device::Disk;
use allmend_env::{sleep, wall_clock};
use allmend_format::slot::{Control, Fencers, ReservationKey, Tenant};
use allmend_format::view::{Entry, Roster, State};
use allmend_format::{InSector, Protocols, Slot, Superblock};
use bytes::Bytes;

use crate::fence::fence_all_but;
use crate::slots::{self, Reading};
use crate::{Error, Result, Timing, mkfs, view_store};

/// A sector that was rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mended {
    /// The slot's control sector, from the view, or from nothing if that was damaged too.
    Control(Slot),
    /// The view, from the control sectors.
    View,
}

/// Mends what is damaged, and says what that was. If anything was, `key` becomes the sentinel.
pub(crate) async fn mend(disk: &Disk, superblock: &Superblock, key: ReservationKey) -> Result<Vec<Mended>> {
    let (roster, controls) = examine(disk, superblock).await?;
    if roster.is_some() && controls.iter().all(|(_, control)| control.is_some()) {
        return Ok(Vec::new());
    }
    fence_everyone(disk, superblock, key).await?;

    let (old, controls) = examine(disk, superblock).await?;
    // Lost numbers must still go on rising, so they are taken from the time of day: no slot can have had
    // one tenant for each second since 1970, nor the volume one view for each microsecond.
    let age = wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
    let mut mended = Vec::new();
    let mut roster = Roster::empty(superblock, key);
    for ((slot, control), entry) in controls.into_iter().zip(&mut roster.entries) {
        mended.extend(control.is_none().then_some(Mended::Control(slot)));
        let mut control = match (control, &old) {
            (Some(control), _) => control,
            (None, None) => {
                // Its journal, if it is open, still says whose it is, and `fsck` replays it.
                Control {
                    generation: age.as_secs().min(u64::from(u32::MAX) - 1_000_000) as u32,
                    ..Control::default()
                }
            }
            (None, Some(old)) => control_for(old.entries[usize::from(slot.0)]),
        };
        if let Some(tenant) = &mut control.tenant {
            (tenant.fenced, tenant.recoverer) = (true, None);
            entry.state = State::Evicted;
        }
        entry.generation = control.generation;
        let sector = control.encode(superblock.volume, slot.0);
        disk.write(superblock.control_offset(slot), Bytes::copy_from_slice(&sector)).await?;
    }
    if old.is_none() {
        mended.push(Mended::View);
    }
    roster.head.number = old.map_or(age.as_micros() as u64, |old| old.head.number + 1);
    roster.head.folded = roster.head.number;
    view_store::overwrite(disk, superblock, &roster).await?;
    Ok(mended)
}

/// Reads the view and the control sectors. Each is `None` if it is damaged.
async fn examine(
    disk: &Disk,
    superblock: &Superblock,
) -> Result<(Option<Roster>, Vec<(Slot, Option<Control>)>)> {
    let roster = match view_store::read(disk, superblock, Reading::Hint).await {
        Err(Error::DamagedView) => None,
        found => Some(found?.0),
    };
    let mut controls = slots::read_all(disk, superblock).await?;
    // Of the two, the view has the later generation, which is the safe one to go on from.
    for (entry, (_, control)) in roster.iter().flat_map(|roster| &roster.entries).zip(&mut controls) {
        control.take_if(|control| entry.contradicts(control));
    }
    Ok((roster, controls))
}

/// Fences every key but `own_key`. It refuses if anybody still writes a heartbeat.
async fn fence_everyone(disk: &Disk, superblock: &Superblock, own_key: ReservationKey) -> Result<()> {
    let heartbeats = async || -> Result<_> {
        let area = superblock.view_area();
        let lobby = disk.read(area.start, (area.end - area.start) as usize).await?;
        Ok((lobby, disk.read(superblock.heartbeat_offset(Slot(0)), superblock.sector_table_bytes()).await?))
    };
    // The last write of a node that has just died may still land.
    sleep(Timing::LEASE).await;
    let before = heartbeats().await?;
    sleep(Timing::default().fence_after).await;
    if heartbeats().await? != before {
        return Err(Error::Mounted("a node that still writes its heartbeat".to_owned()));
    }
    mkfs::reserve(disk).await?;
    fence_all_but(disk, &[own_key]).await
}

/// A control sector that agrees with the view's `entry`. Its tenant, if it has one, is marked as fenced.
fn control_for(entry: Entry) -> Control {
    let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    let tenant = Tenant {
        key: ReservationKey(0),
        address,
        protocols: Protocols::SPOKEN,
        fenced: true,
        recoverer: None,
        fencers: Fencers::None,
    };
    let tenant = (entry.state != State::Absent).then_some(tenant);
    Control { generation: entry.generation.max(1), tenant, ..Control::default() }
}
