//! Moving one LUN of a volume that nobody has mounted to another, block for block.
//!
//! Until its last step a move changes nothing of the volume, which may be mounted again if the move is given up. The
//! target's label says how far the copy has come, and in which view. That counts only if nobody has had the volume since.
//!
//! A further LUN changes places in one write of the superblock. The first has the superblock itself, so the old one is
//! retired, and only then does the new one get that. In between neither mounts, and moving again finishes it.

use std::ops::Range;
use std::time::Duration;

use allmend_cluster::{Exclusive, READ_PATIENCE, RemappedDisk, read_around_errors};
use allmend_device::Disk;
use allmend_env::{failpoint, now};
use allmend_format::luns::{Label, Lun, LunTable, Role, STRIPE_BYTES, Tick};
use allmend_format::{BLOCK_BYTES, SECTOR_BYTES, Superblock, SuperblockError};
use allmend_luns::{Connect, Luns, describe, read_label, write_label, write_table};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::{is_lun, stage_table};
use crate::enlist::{self, Prospect};
use crate::mkfs::write_superblock;
use crate::replay::replayer;
use crate::{VolumeError, read_either_place, read_superblock};

const COPIES_AT_ONCE: usize = 16;

/// How often the target's label is told how far the copy has come.
const NOTE_PERIOD: Duration = Duration::from_secs(2);

/// Where the target of a first LUN has its superblock while the old one is retired.
const PENDING_OFFSET: u64 = SECTOR_BYTES as u64;

/// What `allmend lun move` is asked.
pub struct Move<'a> {
    /// Opens a session with a LUN of the volume as it is.
    pub connect: Connect,
    /// Opens one with the target.
    pub connect_to_target: Connect,
    /// The volume's first LUN.
    pub url: &'a str,
    /// The LUN to move.
    pub index: usize,
    /// Where to.
    pub target_url: &'a str,
    /// Whether to destroy what the target holds.
    pub force: bool,
    /// Whether to take nodes for dead that are silent there.
    pub assume_dead: bool,
    /// Whether to go on past sectors that cannot be read. The target gets zeros for them.
    pub skips_unreadable: bool,
    /// Told how many bytes have been copied, and how many there are.
    pub progress: &'a dyn Fn(u64, u64),
}

/// Carries out `order`, or finishes it. Gives the addresses of the sectors that were skipped.
#[allmend_env::boxed]
pub async fn move_lun(order: &Move<'_>) -> Result<Vec<u64>, VolumeError> {
    let (first, target) = ((order.connect)(0, order.url.to_owned()).await?, order.reach_target().await?);
    let skipped = match read_either_place(&first).await {
        Ok(_) => order.copy_and_switch(Luns::open(first, order.connect.clone()).await?, &target).await?,
        Err(error) if order.index == 0 => {
            order.finish_first(&first, &target, error).await?;
            Vec::new()
        }
        Err(error) => return Err(error),
    };
    failpoint("fs.luns.move.before_reopening").await;
    // The hold on the volume is cleared like that of a tool that has died, which also shows that the new LUN serves.
    let (index, others, own) = (order.index, order.connect.clone(), order.connect_to_target.clone());
    let connect: Connect =
        std::rc::Rc::new(move |lun, url| if lun == index { own(lun, url) } else { others(lun, url) });
    let first = connect(0, if index == 0 { order.target_url } else { order.url }.to_owned()).await?;
    let luns = Luns::open(first, connect).await?;
    let disk = luns.disk();
    match Exclusive::take(&disk, &read_superblock(&disk).await?).await {
        // A node has been quicker.
        Err(allmend_cluster::Error::Mounted(_) | allmend_cluster::Error::Exclusive) => {}
        hold => {
            let hold = hold?;
            luns.rewrite_copies().await?;
            hold.release().await?;
        }
    }
    Ok(skipped)
}

impl Move<'_> {
    async fn reach_target(&self) -> Result<Disk, VolumeError> {
        Ok((self.connect_to_target)(self.index, self.target_url.to_owned()).await?)
    }

    fn label(&self, volume: &Superblock, role: Role) -> Label {
        Label { volume: volume.volume, index: self.index as u16, role }
    }

    async fn copy_and_switch(&self, luns: Luns, target: &Disk) -> Result<Vec<u64>, VolumeError> {
        let (disk, index) = (&luns.disk(), self.index);
        let volume = &read_superblock(disk).await?;
        volume.features.check_writable()?;
        let table = &luns.table().unwrap_or_else(|| LunTable::of_one(volume, describe(disk)));
        let Some(lun) = table.luns.get(index) else {
            return Err(VolumeError::Lun(format!("the volume has LUNs 0 to {}", table.luns.len() - 1)));
        };
        match table.luns.iter().position(|lun| is_lun(target, lun)) {
            Some(own) if own == index && lun.former_url.is_some() && index > 0 => {
                return self.retire_further(volume, lun).await.map(|()| Vec::new());
            }
            Some(own) => return Err(VolumeError::Lun(format!("the target is the volume's LUN {own}"))),
            None => {}
        }
        let needed = table.bytes_needed_of(index);
        if target.capacity_bytes() < needed {
            return Err(VolumeError::Lun(format!("the target needs at least {needed} bytes")));
        }
        let mut next = table.clone();
        next.luns[index] = Lun { former_url: Some(lun.url.clone()), ..describe(target) };
        if index == 0 {
            next.first_lun_blocks = target.capacity_bytes() / BLOCK_BYTES as u64;
        }
        let moved = if volume.luns() > 1 { volume.on_luns(&next)? } else { volume.clone() };
        let prospect = Prospect::new(target.clone())?;
        // A label that the table does not lead to is from a move that has not got to its last step.
        let earlier = read_label(target)
            .await?
            .filter(|it| *it == self.label(volume, it.role) && matches!(it.role, Role::Incoming { .. }));
        let is_ours = earlier.is_some() || is_marked_as_target(target, volume).await?;
        prospect.check(self.force || is_ours, self.assume_dead || is_ours).await?;
        luns.reach_all().await?;

        let mut hold = Exclusive::take(disk, volume).await?;
        let resumed = match earlier.map(|label| label.role) {
            Some(Role::Incoming { view, copied }) if (view + 1..=view + 2).contains(&hold.view_number()) => {
                copied
            }
            _ => 0,
        };
        let copy = async {
            if read_superblock(disk).await? != *volume {
                return Err(VolumeError::Unfinished("the volume has just been changed".to_owned()));
            }
            hold.recover(replayer(disk.clone(), Default::default())).await?;
            disk.flush().await?;
            prospect.take(self.force || is_ours).await?;
            let note = |copied| self.label(volume, Role::Incoming { view: hold.view_number(), copied });
            if !is_ours {
                prospect.wipe_and_label(note(0)).await?;
            }
            self.copy(disk, volume, table, target, resumed, note).await
        };
        let skipped = match copy.await {
            Ok(skipped) => skipped,
            Err(error) => return hold.release().await.map_or_else(|it| Err(it.into()), |()| Err(error)),
        };

        failpoint("fs.luns.move.after_copy").await;
        let retired = self.label(volume, Role::Retired { view: hold.view_number() });
        let (old, sentinel) = (&luns.each()[index], hold.sentinel());
        enlist::add_sentinel(target, &self.reach_target().await?, sentinel).await?;
        if index == 0 {
            for place in (0..2).filter(|_| volume.luns() > 1) {
                write_table(target, volume, place, &next).await?;
            }
            target.write(moved.copy_offset_on_first_lun(), moved.encode()).await?;
            target.write(PENDING_OFFSET, moved.encode().slice(..SECTOR_BYTES)).await?;
            failpoint("fs.luns.move.before_retiring").await;
            self.switch_first(old, target, volume, &moved, retired).await?;
        } else {
            let read = async |at, len| old.read(at, len).await;
            let tick = read_around_errors(&read, Tick::OFFSET, SECTOR_BYTES, READ_PATIENCE);
            target.write(Tick::OFFSET, tick.await?.bytes).await?;
            mark_as_target(target, volume).await?;
            write_label(target, self.label(volume, Role::Member)).await?;
            stage_table(disk, volume, Some(table), &next).await?;
            write_superblock(disk, &moved).await?;
            failpoint("fs.luns.move.before_retiring").await;
            write_label(old, retired).await?;
        }
        target.unregister().await?;
        Ok(skipped)
    }

    /// Copies all that the LUN holds of the volume, but for what lies before the address `resumed`. Nodes that fail to
    /// mount write among the first LUN's tables, so those are always copied.
    async fn copy(
        &self,
        disk: &Disk,
        volume: &Superblock,
        table: &LunTable,
        target: &Disk,
        resumed: u64,
        note: impl Fn(u64) -> Label,
    ) -> Result<Vec<u64>, VolumeError> {
        let source = RemappedDisk::private(disk, volume);
        let write_note = async |copied| target.write(0, Bytes::copy_from_slice(&note(copied).encode())).await;
        write_note(resumed).await?;
        let own = || stretches(table, BLOCK_BYTES as u64..volume.copy_addr().offset(), self.index);
        let is_due = |(range, _): &(Range<u64>, u64)| {
            range.end > resumed || range.start <= volume.root().block().offset()
        };
        let bytes = |(range, _): (Range<u64>, u64)| range.end - range.start;
        let (total, mut done) = (own().map(bytes).sum(), own().filter(|it| !is_due(it)).map(bytes).sum());
        let copy = async |(range, offset): (Range<u64>, u64)| {
            let len = (range.end - range.start) as usize;
            let read = async |at, len| source.read_data(at, len).await;
            let (found, there) = tokio::join!(
                read_around_errors(&read, range.start, len, READ_PATIENCE),
                target.read_data(offset, len)
            );
            let found = found?;
            if let Some(at) = found.unreadable.first().filter(|_| !self.skips_unreadable) {
                return Err(VolumeError::Lun(format!(
                    "sector {} of the volume cannot be read; see to the disk, or give --skip-unreadable",
                    at / SECTOR_BYTES as u64
                )));
            }
            // What neither has ever been given takes no storage on a thin target.
            if there.ok().as_ref() != Some(&found.bytes) {
                target.write(offset, found.bytes).await?;
            }
            Ok((range, found.unreadable))
        };
        let mut copies = stream::iter(own().filter(is_due)).map(copy).buffered(COPIES_AT_ONCE);
        let (mut skipped, mut noted) = (Vec::new(), now());
        while let Some((range, unreadable)) = copies.try_next().await? {
            done += range.end - range.start;
            (self.progress)(done, total);
            skipped.extend(unreadable);
            // What was skipped must be told again, and what was found in place may only be in the target's cache.
            if skipped.is_empty() && noted.elapsed() >= NOTE_PERIOD {
                let session = target.session();
                target.flush().await?;
                if target.session() == session {
                    write_note(range.end.max(resumed)).await?;
                }
                noted = now();
            }
            failpoint("fs.luns.move.copying").await;
        }
        target.flush().await?;
        Ok(skipped)
    }

    /// Retires the `old` first LUN, which had `volume`, and has `target` be the first LUN of the volume as `moved`.
    async fn switch_first(
        &self,
        old: &Disk,
        target: &Disk,
        volume: &Superblock,
        moved: &Superblock,
        retired: Label,
    ) -> Result<(), VolumeError> {
        let retired = Bytes::copy_from_slice(&retired.encode());
        for (offset, _) in volume.writes() {
            match old.write(offset, retired.clone()).await {
                // A sector that has been given up may yet read, with the superblock.
                Err(allmend_device::Error::Medium(_)) if read_either_place(old).await.is_err() => {}
                written => written?,
            }
        }
        failpoint("fs.luns.move.after_retiring").await;
        match old.write(volume.copy_offset_on_first_lun(), retired).await {
            Err(allmend_device::Error::Medium(_)) => {}
            written => written?,
        }
        self.install(target, moved).await
    }

    async fn install(&self, target: &Disk, moved: &Superblock) -> Result<(), VolumeError> {
        for (offset, bytes) in moved.writes() {
            target.write(offset, bytes.slice(..SECTOR_BYTES)).await?;
        }
        Ok(())
    }

    /// Finishes the move of a first LUN that no longer has its superblock, as `error` says, if that is why.
    async fn finish_first(&self, old: &Disk, target: &Disk, error: VolumeError) -> Result<(), VolumeError> {
        let retired = match &error {
            VolumeError::Superblock(SuperblockError::Labelled(label)) => Some(*label),
            _ => Label::decode(&old.read(Superblock::STAND_IN_OFFSET, SECTOR_BYTES).await?),
        };
        let Some(Label { volume, index: 0, role: Role::Retired { view } }) = retired else {
            return Err(error);
        };
        if read_either_place(target).await.is_ok_and(|it| it.volume == volume) {
            return Ok(());
        }
        let is_successor = |it: Label| {
            it.volume == volume && matches!(it.role, Role::Incoming { view: own, .. } if own == view)
        };
        match Superblock::decode(&target.read(PENDING_OFFSET, SECTOR_BYTES).await?) {
            Ok(moved) if read_label(target).await?.is_some_and(is_successor) => {
                enlist::as_guest(target, self.install(target, &moved)).await
            }
            _ => Err(error),
        }
    }

    /// Retires the LUN from which `lun` was moved, if that is still there and has not been.
    async fn retire_further(&self, volume: &Superblock, lun: &Lun) -> Result<(), VolumeError> {
        let url = lun.former_url.clone().unwrap_or_default();
        match (self.connect)(self.index, url.clone()).await {
            Ok(old)
                if !is_lun(&old, lun)
                    && read_label(&old).await? == Some(self.label(volume, Role::Member)) =>
            {
                let retire =
                    async { Ok(write_label(&old, self.label(volume, Role::Retired { view: 0 })).await?) };
                enlist::as_guest(&old, retire).await
            }
            Ok(_) => Ok(()),
            Err(error) => {
                tracing::warn!("the old LUN keeps its label, but is no longer used: {error}");
                Ok(())
            }
        }
    }
}

/// Leaves a sign on a further LUN's `target`, by which it is known as such after it has been labelled as a member.
async fn mark_as_target(target: &Disk, volume: &Superblock) -> Result<(), VolumeError> {
    Ok(target.write(PENDING_OFFSET, target_mark(target, volume)).await?)
}

async fn is_marked_as_target(target: &Disk, volume: &Superblock) -> Result<bool, VolumeError> {
    Ok(target.read(PENDING_OFFSET, SECTOR_BYTES).await? == target_mark(target, volume))
}

/// It holds only while the volume has the same table, and for no copy of the target.
fn target_mark(target: &Disk, volume: &Superblock) -> Bytes {
    let mut mark =
        format!("{} {:?} {:?}", volume.volume, volume.lun_stamp(), describe(target).name).into_bytes();
    mark.resize(SECTOR_BYTES, 0);
    mark.into()
}

/// Those of `addresses` that lie on `lun`, at most a stripe at a time, and where each stretch begins there.
fn stretches(table: &LunTable, addresses: Range<u64>, lun: usize) -> impl Iterator<Item = (Range<u64>, u64)> {
    let mut next = addresses.start;
    let all = std::iter::from_fn(move || {
        let piece = table.locate(next, STRIPE_BYTES.min(addresses.end - next)).filter(|it| it.len > 0)?;
        next += piece.len;
        Some((next - piece.len..next, piece))
    });
    all.filter(move |(_, piece)| piece.lun == lun).map(|(range, piece)| (range, piece.offset))
}
