//! Rebuilding a damaged view from the control sectors, or a damaged control sector from the view.
//!
//! Either says enough to rebuild the other: a slot's generation, and whether it has a journal to replay.
//! While one is damaged nobody can be kept out in the usual way, so every registered key is fenced first.
//! A sector that reads and cannot be written is treated alike, and is rebuilt from itself in another place.
//!
//! Whoever looks for his own fence in such a sector may only be paused, and in its old place it would tell him for ever
//! that he may write. So it is moved only on a volume with `Feature::SectorBypass`, where he reads the superblock too.

use std::time::UNIX_EPOCH;

use allmend_device::{Disk, Swap};
use allmend_env::wall_clock;
use allmend_format::slot::{Control, Fencers, ReservationKey, Tenant};
use allmend_format::view::{Entry, Head, Roster, State};
use allmend_format::{Feature, InSector, SECTOR_BYTES, Slot, Superblock};
use bytes::Bytes;

use crate::admin::mkfs;
use crate::admin::mounted::refuse_if_anybody_lives;
use crate::liveness::registrant::withdraw;
use crate::membership::full_table::register_among_the_dead;
use crate::recovery::fence::fence_all_but;
use crate::sectors::slots::{self, Reading};
use crate::sectors::write_errors::unwritable_sectors;
use crate::view::store;
use crate::{Error, Exclusive, READ_PATIENCE, Result, Timing, read_sectors};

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
    /// What the disk holds, if any of that is damaged.
    damaged: Option<Examined>,
    /// Where those of the view's sectors are that can be read and not written, and may be moved.
    unwritable: Vec<u64>,
    /// The slots whose control sectors are so.
    unwritable_slots: Vec<Slot>,
    /// The control sectors from before nobody was last found alive. Every mount changes one.
    tenancies: Bytes,
}

/// The view and the control sectors. Each is `None` if it is damaged.
type Examined = (Option<Roster>, Vec<(Slot, Option<Control>)>);

impl Mending {
    /// Registers `disk` and looks for damage. If there is any, it fails if a node lives. It changes nothing.
    #[allmend_env::boxed]
    pub async fn begin(disk: &Disk, superblock: &Superblock) -> Result<Self> {
        let key = register_among_the_dead(disk, superblock, Timing::default()).await?;
        let mut mending = Self {
            disk: disk.clone(),
            key,
            damaged: None,
            unwritable: Vec::new(),
            unwritable_slots: Vec::new(),
            tenancies: Bytes::new(),
        };
        let look = async {
            let (roster, controls) = examine(disk, superblock).await?;
            mending.unwritable = unwritable_in_view(disk, superblock).await?;
            if superblock.features.is_active(Feature::SectorBypass) {
                let in_use =
                    controls.iter().filter(|(slot, control)| must_be_written(&roster, *slot, control));
                let offsets = Vec::from_iter(in_use.map(|(slot, _)| superblock.control_offset(*slot)));
                let bad = unwritable_sectors(disk, &offsets).await?;
                mending.unwritable_slots = superblock
                    .possible_slots()
                    .filter(|slot| bad.contains(&superblock.control_offset(*slot)))
                    .collect();
            }
            if !mending.unwritable.is_empty()
                || !mending.unwritable_slots.is_empty()
                || roster.is_none()
                || controls.iter().any(|(_, control)| control.is_none())
            {
                mending.damaged = Some((roster, controls));
                mending.refuse_if_mounted(superblock).await?;
            }
            Ok(())
        };
        match look.await {
            Err(error) => Err(withdraw(disk, error).await),
            Ok(()) => Ok(mending),
        }
    }

    /// Fails if a node lives. It is quick if none has come since the last call.
    #[allmend_env::boxed]
    pub async fn refuse_if_mounted(&mut self, superblock: &Superblock) -> Result<()> {
        let offsets = Vec::from_iter(superblock.possible_slots().map(|slot| superblock.control_offset(slot)));
        let tenancies = read_sectors(&self.disk, &offsets, Default::default()).await?.bytes;
        if tenancies != self.tenancies {
            refuse_if_anybody_lives(&self.disk, superblock, Some(superblock)).await?;
            self.tenancies = tenancies;
        }
        Ok(())
    }

    /// If there is damage, fences everybody and looks again. It rebuilds nothing yet.
    #[allmend_env::boxed]
    pub async fn fence(&mut self, superblock: &Superblock) -> Result<()> {
        if self.damaged.is_some() {
            // From here on this key is the sentinel, and must stay whatever fails.
            mkfs::reserve(&self.disk).await?;
            note_fences(&self.disk, superblock).await?;
            fence_all_but(&self.disk, &[self.key]).await?;
            self.damaged = Some(examine(&self.disk, superblock).await?);
        }
        Ok(())
    }

    /// What [`Self::finish`] will rebuild.
    pub fn plan(&self) -> Vec<Mended> {
        let Some((roster, controls)) = &self.damaged else { return Vec::new() };
        let controls = controls
            .iter()
            .filter(|(slot, control)| control.is_none() || self.unwritable_slots.contains(slot));
        controls
            .map(|(slot, _)| Mended::Control(*slot))
            .chain((roster.is_none() || !self.unwritable.is_empty()).then_some(Mended::View))
            .collect()
    }

    /// Where those of the sectors to be rebuilt are that must be moved unless a write cures them.
    #[allmend_env::boxed]
    pub async fn bad_sectors(&self, superblock: &Superblock) -> Result<Vec<u64>> {
        let places = |mended| match mended {
            Mended::Control(slot) => vec![superblock.control_offset(slot)],
            Mended::View => store::offsets(superblock),
        };
        let offsets = Vec::from_iter(self.plan().into_iter().flat_map(places));
        let mut bad = read_sectors(&self.disk, &offsets, Default::default()).await?.unreadable;
        bad.extend(&self.unwritable);
        bad.extend(self.unwritable_slots.iter().map(|slot| superblock.control_offset(*slot)));
        Ok(offsets.into_iter().filter(|offset| bad.contains(offset)).collect())
    }

    /// Rebuilds that, where `superblock` now has it, and takes the volume. It comes after [`Self::fence`].
    #[allmend_env::boxed]
    pub async fn finish(self, superblock: &Superblock) -> Result<Exclusive> {
        let mended = self.plan();
        if let Some(examined) = self.damaged {
            if !self.unwritable_slots.is_empty() {
                // Until the move those tenants could find no note, and may have registered again.
                fence_all_but(&self.disk, &[self.key]).await?;
            }
            rebuild(&self.disk, superblock, self.key, examined).await?;
        }
        Exclusive::take_as(&self.disk, superblock, self.key, mended).await
    }
}

/// The view's sectors that cannot be written. A head that gives the volume to a tool is left out if that tool may go by
/// nothing else.
async fn unwritable_in_view(disk: &Disk, superblock: &Superblock) -> Result<Vec<u64>> {
    let mut unwritable = unwritable_sectors(disk, &store::offsets(superblock)).await?;
    let offset = superblock.view_offset(0);
    if unwritable.contains(&offset) && !superblock.features.is_active(Feature::SectorBypass) {
        let sector = disk.read(offset, SECTOR_BYTES).await?;
        let head = sector.first_chunk().and_then(|it| Head::decode(it, superblock.volume, 0));
        unwritable.retain(|it| *it != offset || head.as_ref().is_none_or(|head| head.exclusive.is_none()));
    }
    Ok(unwritable)
}

/// Whether a new view needs the control sector of `slot` to change. That of a free slot can stay as it is.
fn must_be_written(roster: &Option<Roster>, slot: Slot, control: &Option<Control>) -> bool {
    let mut bypasses = roster.iter().flat_map(|roster| &roster.head.bypasses);
    control.as_ref().is_none_or(|control| control.tenant.is_some()) || bypasses.any(|it| it.node.slot == slot)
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
            let new = control.encode(superblock.volume, slot.0);
            match disk.compare_and_write(superblock.control_offset(slot), &old, &new).await {
                // Then `rebuild` must write that sector, or nothing is replayed.
                Err(allmend_device::Error::Medium(_)) => {}
                swap => is_done &= swap? == Swap::Done,
            }
        }
    }
    Ok(())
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
        let is_unchanged = !must_be_written(&old, slot, &control);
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
        match disk.write(superblock.control_offset(slot), Bytes::copy_from_slice(&sector)).await {
            Err(allmend_device::Error::Medium(_)) if is_unchanged => {}
            written => written?,
        }
    }
    roster.head.number = old.map_or(age.as_micros() as u64, |old| old.head.number + 1);
    roster.head.folded = roster.head.number;
    store::overwrite(disk, superblock, &roster).await
}

async fn examine(disk: &Disk, superblock: &Superblock) -> Result<Examined> {
    let roster = match store::read(disk, superblock, Reading::Hint, READ_PATIENCE).await {
        Err(Error::DamagedView | Error::Unreadable(_)) => None,
        found => Some(found?.0),
    };
    let mut controls = slots::read_all(disk, superblock, READ_PATIENCE).await?;
    if let Some(roster) = &roster {
        controls = slots::with_bypasses(roster, controls);
    }
    // Of the two, the view has the later generation, which is the safe one to go on from.
    for (entry, (_, control)) in roster.iter().flat_map(|roster| &roster.entries).zip(&mut controls) {
        control.take_if(|control| entry.contradicts(control));
    }
    Ok((roster, controls))
}

/// A control sector that agrees with the view's `entry`. Its tenant, if it has one, is marked as fenced.
fn control_for(entry: Entry) -> Control {
    let tenant = (entry.state != State::Absent).then_some(Tenant::FENCED);
    Control { generation: entry.generation.max(1), tenant, ..Control::default() }
}
