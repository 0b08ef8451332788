//! Rebuilding a damaged view from the control sectors, or a damaged control sector from the view.
//!
//! Either says enough to rebuild the other: a slot's generation, and whether it has a journal to replay.
//! While one is damaged nobody can be kept out in the usual way, so every registered key is fenced first.
//! One that reads and cannot be written is treated alike, and is rebuilt from itself.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::UNIX_EPOCH;

use allmend_device::{Disk, Swap};
use allmend_env::wall_clock;
use allmend_format::slot::{Control, Fencers, Heartbeat, ReservationKey, Tenant};
use allmend_format::view::{Entry, Roster, State};
use allmend_format::{InSector, Protocols, SECTOR_BYTES, Sector, Slot, Superblock};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::fence::fence_all_but;
use crate::full_table::register_among_the_dead;
use crate::mounted::refuse_if_anybody_lives;
use crate::registrant::withdraw;
use crate::slots::{self, Reading};
use crate::{Error, Exclusive, READ_PATIENCE, Result, Timing, mkfs, read_sectors, view_store};

/// A sector that was rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mended {
    /// The slot's control sector, from the view, or from nothing if that was damaged too.
    Control(Slot),
    /// The view, from the control sectors.
    View,
}

/// A registered key that is about to take the volume, and what it must rebuild first.
pub struct Mending {
    disk: Disk,
    key: ReservationKey,
    /// What the disk holds, if any of that is damaged. Everybody else is fenced then.
    damaged: Option<Examined>,
    /// Those of the sectors that can be read and not written, and where they are.
    unwritable: Vec<(Mended, u64)>,
}

/// The view and the control sectors. Each is `None` if it is damaged.
type Examined = (Option<Roster>, Vec<(Slot, Option<Control>)>);

impl Mending {
    /// Registers `disk` and looks for damage. If there is any it fences everybody, but rebuilds nothing yet.
    pub async fn begin(disk: &Disk, superblock: &Superblock) -> Result<Self> {
        let mut mending = Self {
            disk: disk.clone(),
            key: register_among_the_dead(disk, superblock, Timing::default()).await?,
            damaged: None,
            unwritable: Vec::new(),
        };
        let refusal = async {
            let (roster, controls) = examine(disk, superblock).await?;
            mending.unwritable = unwritable_places(disk, superblock).await?;
            let is_damaged = !mending.unwritable.is_empty()
                || roster.is_none()
                || controls.iter().any(|(_, control)| control.is_none());
            if is_damaged {
                refuse_if_anybody_lives(disk, superblock, Some(superblock)).await?;
            }
            Ok(is_damaged)
        };
        match refusal.await {
            Err(error) => return Err(withdraw(disk, error).await),
            Ok(false) => return Ok(mending),
            Ok(true) => {}
        }
        // From here on this key is the sentinel, and must stay whatever fails.
        mkfs::reserve(disk).await?;
        note_fences(disk, superblock).await?;
        fence_all_but(disk, &[mending.key]).await?;
        mending.damaged = Some(examine(disk, superblock).await?);
        Ok(mending)
    }

    /// What [`Self::finish`] will rebuild.
    pub fn plan(&self) -> Vec<Mended> {
        let Some((roster, controls)) = &self.damaged else { return Vec::new() };
        let controls = controls.iter().map(|(slot, control)| (Mended::Control(*slot), control.is_none()));
        let is_unwritable = |mended| self.unwritable.iter().any(|(it, _)| *it == mended);
        let all = controls.chain([(Mended::View, roster.is_none())]);
        all.filter(|(it, is_damaged)| *is_damaged || is_unwritable(*it)).map(|(it, _)| it).collect()
    }

    /// Where those of the sectors to be rebuilt are that the disk cannot read, or cannot write.
    pub async fn bad_sectors(&self, superblock: &Superblock) -> Result<Vec<u64>> {
        let places = |mended| match mended {
            Mended::Control(slot) => vec![superblock.control_offset(slot)],
            Mended::View => view_store::offsets(superblock),
        };
        let offsets = Vec::from_iter(self.plan().into_iter().flat_map(places));
        let unreadable = read_sectors(&self.disk, &offsets, Default::default()).await?.unreadable;
        let is_bad =
            |offset: &u64| unreadable.contains(offset) || self.unwritable.iter().any(|(_, it)| it == offset);
        Ok(offsets.into_iter().filter(is_bad).collect())
    }

    /// Rebuilds that, where `superblock` now has it, and takes the volume.
    pub async fn finish(self, superblock: &Superblock) -> Result<Exclusive> {
        let mended = self.plan();
        if let Some(examined) = self.damaged {
            rebuild(&self.disk, superblock, self.key, examined).await?;
        }
        Exclusive::take_as(&self.disk, superblock, self.key, mended).await
    }
}

/// Those of the sectors at `offsets` that the disk reads and will not write. Each is swapped for itself, so this changes
/// nothing, even on a mounted volume.
pub async fn unwritable_sectors(disk: &Disk, offsets: &[u64]) -> Result<Vec<u64>> {
    let read = read_sectors(disk, offsets, Default::default()).await?;
    let probe =
        async |(offset, sector): (&u64, &Sector)| match disk.compare_and_write(*offset, sector, sector).await
        {
            Err(allmend_device::Error::Medium(_)) => Ok(Some(*offset)),
            Ok(_) | Err(allmend_device::Error::NoSpace) => Ok(None),
            Err(error) => Err(error),
        };
    let sectors = offsets.iter().zip(read.bytes.as_chunks::<SECTOR_BYTES>().0);
    let probes = sectors.filter(|(offset, _)| !read.unreadable.contains(offset)).map(probe);
    Ok(try_join_all(probes).await?.into_iter().flatten().collect())
}

async fn unwritable_places(disk: &Disk, superblock: &Superblock) -> Result<Vec<(Mended, u64)>> {
    let view = view_store::offsets(superblock).into_iter().map(|offset| (Mended::View, offset));
    let controls =
        superblock.possible_slots().map(|slot| (Mended::Control(slot), superblock.control_offset(slot)));
    let mut places = Vec::from_iter(view.chain(controls));
    let unwritable =
        unwritable_sectors(disk, &Vec::from_iter(places.iter().map(|(_, offset)| *offset))).await?;
    places.retain(|(_, offset)| unwritable.contains(offset));
    Ok(places)
}

/// Leaves a fencer's note in each slot that is taken. A tenant that lost its key and found none might register again.
async fn note_fences(disk: &Disk, superblock: &Superblock) -> Result<()> {
    let is_unnoted = |tenant: &&mut Tenant| !tenant.fenced && tenant.fencers == Fencers::None;
    let mut is_done = false;
    while !std::mem::replace(&mut is_done, true) {
        for (slot, control) in slots::read_all(disk, superblock, Default::default()).await? {
            let Some(mut control) = control else { continue };
            let old = control.encode(superblock.volume, slot.0);
            let Some(tenant) = control.tenant.as_mut().filter(is_unnoted) else { continue };
            tenant.fencers = Fencers::Several;
            let key = tenant.key;
            let new = control.encode(superblock.volume, slot.0);
            match disk.compare_and_write(superblock.control_offset(slot), &old, &new).await {
                Err(allmend_device::Error::Medium(_)) => {
                    take_back_heartbeat(disk, superblock, slot, key).await?
                }
                swap => is_done &= swap? == Swap::Done,
            }
        }
    }
    Ok(())
}

/// Stops a tenant whose control sector will show no fence for ever, by its other witness.
async fn take_back_heartbeat(
    disk: &Disk,
    superblock: &Superblock,
    slot: Slot,
    key: ReservationKey,
) -> Result<()> {
    let first = Heartbeat { key, count: 0, reach: None, is_marked: false, view: 0, note: Vec::new() };
    let sector = first.encode(superblock.volume, slot.0);
    match disk.write(superblock.heartbeat_offset(slot), Bytes::copy_from_slice(&sector)).await {
        // A bad sector must not keep a repair from beginning.
        Err(allmend_device::Error::Medium(_)) => Ok(()),
        written => Ok(written?),
    }
}

/// Writes every control sector, and a view in which `key` is the sentinel.
async fn rebuild(
    disk: &Disk,
    superblock: &Superblock,
    key: ReservationKey,
    examined: Examined,
) -> Result<()> {
    let (old, controls) = examined;
    // Lost numbers must still go on rising, so they are taken from the time of day: no slot can have had
    // one tenant for each second since 1970, nor the volume one view for each microsecond.
    let age = wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
    let mut roster = Roster::empty(superblock, key);
    for ((slot, control), entry) in controls.into_iter().zip(&mut roster.entries) {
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
    roster.head.number = old.map_or(age.as_micros() as u64, |old| old.head.number + 1);
    roster.head.folded = roster.head.number;
    view_store::overwrite(disk, superblock, &roster).await
}

async fn examine(disk: &Disk, superblock: &Superblock) -> Result<Examined> {
    let roster = match view_store::read(disk, superblock, Reading::Hint, READ_PATIENCE).await {
        Err(Error::DamagedView | Error::Unreadable(_)) => None,
        found => Some(found?.0),
    };
    let mut controls = slots::read_all(disk, superblock, READ_PATIENCE).await?;
    // Of the two, the view has the later generation, which is the safe one to go on from.
    for (entry, (_, control)) in roster.iter().flat_map(|roster| &roster.entries).zip(&mut controls) {
        control.take_if(|control| entry.contradicts(control));
    }
    Ok((roster, controls))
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
