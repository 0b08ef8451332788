//! Making a volume. The superblock is written last, so a disk holds a whole volume or none.

use std::collections::BTreeSet;
use std::time::Duration;

use allmend_cluster::{Exclusive, READ_PATIENCE, read_around_errors, read_steadily};
use allmend_device::Disk;
use allmend_env as env;
use allmend_format::inode::FileKind;
use allmend_format::luns::{Label, LunTable, Role};
use allmend_format::{BLOCK_BYTES, Block, BlockKind, GroupId, Plan, SECTOR_BYTES, SealKey, Slot, Superblock};
use allmend_luns::{Connect, Luns, describe, first_of, read_label, write_table};
use bytes::Bytes;

use crate::enlist::{Prospect, add_sentinel};
use crate::inode::now;
use crate::{VolumeError, occupant};

const WRITE_BLOCKS_MAX: usize = 256;

/// The superblock of the volume on `disk`.
#[allmend_env::boxed]
pub async fn read_superblock(disk: &Disk) -> Result<Superblock, VolumeError> {
    let superblock = read_either_place(disk).await?;
    if let Some(luns) = Luns::of(disk) {
        luns.follow(&superblock).await?;
    }
    let fits = || superblock.blocks <= disk.capacity_bytes() / BLOCK_BYTES as u64;
    if !fits() {
        disk.refresh_capacity().await?;
    }
    if fits() { Ok(superblock) } else { Err(VolumeError::Truncated) }
}

/// Reads the superblock from sector 0, or else from the stand-in that a repair has set up. The disk may be too small for it.
#[allmend_env::boxed]
pub async fn read_either_place(disk: &Disk) -> Result<Superblock, VolumeError> {
    // Twice, so that no mount has to outwait a sector that has been given up.
    for patience in [Duration::ZERO, READ_PATIENCE] {
        if let Some(first) = read_sector(disk, 0, patience).await? {
            return Ok(Superblock::decode(&first)?);
        }
        let stand_in = read_sector(disk, Superblock::STAND_IN_OFFSET, Duration::ZERO).await?;
        if let Some(moved) = stand_in.and_then(|it| Superblock::decode(&it).ok()).filter(Superblock::is_moved)
        {
            return Ok(moved);
        }
    }
    Err(unreadable_first_sector())
}

fn unreadable_first_sector() -> VolumeError {
    allmend_device::Error::Medium("it cannot read sector 0, the superblock".to_owned()).into()
}

/// Outlasts garbled reads, and read errors for `patience`.
async fn read_sector(disk: &Disk, offset: u64, patience: Duration) -> Result<Option<Bytes>, VolumeError> {
    let read = async |offset, len| disk.read(offset, len).await;
    let once = async || read_around_errors(&read, offset, SECTOR_BYTES, patience).await;
    let stretch = read_steadily(once, |bytes| Superblock::decode(bytes).is_ok()).await?;
    Ok(stretch.filter(|it| it.unreadable.is_empty()).map(|it| it.bytes))
}

/// Makes an empty volume on `disk`, which must be able to fence and must not be in use. Whatever
/// is there already is destroyed only if `force` is set.
#[allmend_env::boxed]
pub async fn mkfs(disk: &Disk, plan: Plan, force: bool) -> Result<Superblock, VolumeError> {
    mkfs_for(disk, plan, force, (0, 0)).await
}

/// Like [`mkfs`], but the root directory belongs to this user and group.
#[allmend_env::boxed]
pub async fn mkfs_for(
    disk: &Disk,
    plan: Plan,
    force: bool,
    owner: (u32, u32),
) -> Result<Superblock, VolumeError> {
    allmend_cluster::check_can_fence(disk).await?;
    let first =
        Prospect { disk: disk.clone(), layout: Superblock::plan(disk.capacity_bytes(), plan, env::random)? };
    // The session's key becomes the new volume's sentinel.
    first.take(force).await?;
    let sentinel = first.wipe().await?;
    format(disk, &first.layout, owner).await?;
    disk.spread_sentinel(sentinel.0).await?;
    disk.anchor_reservation(sentinel.0).await?;
    Ok(first.layout)
}

/// Like [`mkfs_for`], on the LUNs at `urls`, which are at least two. Nothing is written unless all of them can be taken.
/// Nodes that are silent on one are taken for dead only with `assume_dead`.
#[allmend_env::boxed]
pub async fn mkfs_on(
    connect: Connect,
    urls: &[String],
    plan: Plan,
    (force, assume_dead): (bool, bool),
    owner: (u32, u32),
) -> Result<Superblock, VolumeError> {
    let on = |index: usize| {
        move |error| VolumeError::OnLun { index, url: urls[index].clone(), error: Box::new(error) }
    };
    let mut prospects = Vec::<Prospect>::new();
    for (index, url) in urls.iter().enumerate() {
        let check = async {
            let prospect = Prospect::new(connect(index, url.clone()).await?)?;
            let is_same = |other: &Prospect| {
                other.disk.url() == *url
                    || other.disk.names().first().is_some_and(|it| prospect.disk.names().contains(it))
            };
            if let Some(other) = prospects.iter().position(is_same) {
                return Err(VolumeError::Lun(format!("it is the same as LUN {other}")));
            }
            prospect.check(force, assume_dead).await.map(|()| prospect)
        };
        prospects.push(check.await.map_err(on(index))?);
    }
    let disks = Vec::from_iter(prospects.iter().map(|prospect| prospect.disk.clone()));
    let sizes = Vec::from_iter(disks.iter().map(|disk| disk.capacity_bytes()));
    let (superblock, table) =
        LunTable::plan(disks.iter().map(describe).collect(), &sizes, plan, env::random)?;
    prospects[0].layout = superblock.clone();
    let mut holds = Vec::new();
    for (index, prospect) in prospects.iter().enumerate() {
        match prospect.take(force).await {
            Ok(hold) => holds.extend(hold),
            Err(error) => {
                futures::future::join_all(holds.into_iter().map(Exclusive::release)).await;
                return Err(on(index)(error));
            }
        }
    }
    drop(holds);

    let sentinel = prospects[0].wipe().await?;
    for (index, prospect) in prospects.iter().enumerate().skip(1) {
        let label = Label { volume: superblock.volume, index: index as u16, role: Role::Member };
        prospect.wipe_and_label(label).await.map_err(on(index))?;
        add_sentinel(&prospect.disk, &connect(index, urls[index].clone()).await?, sentinel).await?;
    }
    let luns = Luns::assemble(&superblock, &table, &disks);
    for place in 0..2 {
        write_table(&disks[0], &superblock, place, &table).await?;
    }
    luns.level().await?;
    format(&luns.disk(), &superblock, owner).await?;
    for further in &disks[1..] {
        further.unregister().await?;
    }
    disks[0].spread_sentinel(sentinel.0).await?;
    disks[0].anchor_reservation(sentinel.0).await?;
    Ok(superblock)
}

/// Writes all of a new volume that is not the cluster's, and last the superblock.
async fn format(disk: &Disk, superblock: &Superblock, owner: (u32, u32)) -> Result<(), VolumeError> {
    allmend_journal::format_disk(disk, superblock).await?;
    format_tables(disk, superblock, Slot(0), GroupId(0)).await?;
    disk.write(superblock.root().block().offset(), root(superblock, owner).sealed(superblock.seal_key))
        .await?;
    write_superblock(disk, superblock).await
}

/// See [`allmend_cluster::check_all_have_ended`]. The disk may hold anything.
#[allmend_env::boxed]
pub async fn refuse_silent_nodes(disk: &Disk) -> Result<(), VolumeError> {
    // A further LUN does not say who its nodes are. One key is the sentinel.
    if let Some(label) = read_label(disk).await?.filter(|label| label.role == Role::Member)
        && BTreeSet::from_iter(disk.read_keys().await?).len() > 1
    {
        return Err(VolumeError::Lun(format!(
            "the disk is {label}, and nodes are registered there; unmount them, or give --assume-dead if they are dead"
        )));
    }
    let superblock = read_either_place(disk).await.ok();
    let planned = || Superblock::plan(disk.capacity_bytes(), Plan::default(), env::random).ok();
    let Some(layout) = superblock.clone().or_else(planned) else { return Ok(()) };
    Ok(allmend_cluster::check_all_have_ended(disk, &layout, superblock.as_ref()).await?)
}

/// What `disk` holds that `mkfs` would destroy only by force, in words. It fails if nodes are running there.
#[allmend_env::boxed]
pub async fn find_occupant(disk: &Disk) -> Result<Option<&'static str>, VolumeError> {
    let layout = Superblock::plan(disk.capacity_bytes(), Plan::default(), env::random)?;
    allmend_cluster::check_nobody_beats(disk, &layout).await?;
    Ok(occupant::find(disk, &layout).await?)
}

/// The superblock in sector 0, if there is one. Without `force`, it fails if the disk holds anything that is known.
pub(crate) async fn find_old(
    disk: &Disk,
    layout: &Superblock,
    force: bool,
) -> Result<Option<Superblock>, VolumeError> {
    if !force && let Some(occupant) = occupant::find(disk, layout).await? {
        return Err(VolumeError::Occupied(occupant));
    }
    let first = read_sector(disk, 0, READ_PATIENCE).await?.ok_or_else(unreadable_first_sector)?;
    Ok(Superblock::decode(&first).ok())
}

/// Writes an empty ledger for each slot from `slot` on, and an empty header for each group from `group` on.
pub(crate) async fn format_tables(
    disk: &Disk,
    superblock: &Superblock,
    slot: Slot,
    group: GroupId,
) -> Result<(), VolumeError> {
    let empty = |kind, addr, owner| Block::new(kind, superblock.volume, addr, owner);
    let slots = superblock.all_slots().skip(slot.0.into());
    write_run(
        disk,
        superblock.seal_key,
        slots.map(|slot| empty(BlockKind::Ledger, superblock.ledger_page(slot, 0), slot.into())),
    )
    .await?;
    let groups = superblock.all_groups().skip(group.0 as usize);
    write_run(
        disk,
        superblock.seal_key,
        groups.map(|group| empty(BlockKind::Group, superblock.group_header(group), group.into())),
    )
    .await
}

/// Writes blocks that lie one after another, a few at a time, since a mounted node may be the writer.
async fn write_run(
    disk: &Disk,
    key: SealKey,
    mut blocks: impl Iterator<Item = Block>,
) -> Result<(), VolumeError> {
    while let Some(first) = blocks.next() {
        let mut bytes = Vec::new();
        first.seal_into(key, &mut bytes);
        blocks.by_ref().take(WRITE_BLOCKS_MAX - 1).for_each(|block| block.seal_into(key, &mut bytes));
        disk.write(first.addr().offset(), bytes.into()).await?;
    }
    Ok(())
}

/// Writes the copy first, so that it is never the older of the two.
pub(crate) async fn write_superblock(disk: &Disk, superblock: &Superblock) -> Result<(), VolumeError> {
    first_of(disk).write(superblock.copy_offset_on_first_lun(), superblock.encode()).await?;
    env::failpoint("fs.superblock.after_copy").await;
    for (offset, bytes) in superblock.writes() {
        disk.write(offset, bytes).await?;
    }
    Ok(())
}

fn root(superblock: &Superblock, (uid, gid): (u32, u32)) -> Block {
    let (root, time) = (superblock.root(), now());
    let mut block = Block::new(BlockKind::Inode, superblock.volume, root.block(), root.into());
    let fields = block.inode_mut();
    (fields.mode, fields.links, fields.parent) =
        ((FileKind::Directory.mode_bits() | 0o755).into(), 2.into(), root);
    (fields.uid, fields.gid) = (uid.into(), gid.into());
    (fields.born, fields.accessed, fields.modified, fields.changed) = (time, time, time, time);
    block
}
