//! Making a volume. The superblock is written last, so a disk holds a whole volume or none.

use std::time::Duration;

use allmend_cluster::{Exclusive, READ_PATIENCE, read_around_errors, read_steadily};
use allmend_device::Disk;
use allmend_env as env;
use allmend_format::inode::FileKind;
use allmend_format::{BLOCK_BYTES, Block, BlockKind, GroupId, Plan, SECTOR_BYTES, SealKey, Slot, Superblock};
use bytes::Bytes;

use crate::inode::now;
use crate::{VolumeError, occupant};

const WRITE_BLOCKS_MAX: usize = 256;

/// The superblock of the volume on `disk`.
#[allmend_env::boxed]
pub async fn read_superblock(disk: &Disk) -> Result<Superblock, VolumeError> {
    let superblock = read_either_place(disk).await?;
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
    let superblock = Superblock::plan(disk.capacity_bytes(), plan, env::random)?;
    let is_still_blank = async || match find_old(disk, &superblock, force).await {
        Ok(Some(_)) => Err(VolumeError::Overtaken),
        found => found.map(drop),
    };
    match find_old(disk, &superblock, force).await? {
        Some(_) if !force => return Err(VolumeError::Overtaken),
        Some(old) => {
            // It is dropped and not released, so its key stays, and becomes the new volume's sentinel.
            let hold = Exclusive::take_and_mend(disk, &old).await?;
            if let Err(error) = allmend_cluster::prove_can_fence(disk).await {
                hold.release().await?;
                return Err(error.into());
            }
        }
        None => allmend_cluster::take_blank_disk(disk, &superblock, is_still_blank).await?,
    }
    let sentinel = allmend_cluster::format_disk(disk, &superblock).await?;
    disk.write(0, vec![0; BLOCK_BYTES].into()).await?;
    match disk.write(Superblock::STAND_IN_OFFSET, vec![0; SECTOR_BYTES].into()).await {
        Err(allmend_device::Error::Medium(_)) => {}
        blanked => blanked?,
    }
    allmend_journal::format_disk(disk, &superblock).await?;

    format_tables(disk, &superblock, Slot(0), GroupId(0)).await?;
    disk.write(superblock.root().block().offset(), root(&superblock, owner).sealed(superblock.seal_key))
        .await?;
    write_superblock(disk, &superblock).await?;
    disk.spread_sentinel(sentinel.0).await?;
    disk.anchor_reservation(sentinel.0).await?;
    Ok(superblock)
}

/// See [`allmend_cluster::check_all_have_ended`]. The disk may hold anything.
#[allmend_env::boxed]
pub async fn refuse_silent_nodes(disk: &Disk) -> Result<(), VolumeError> {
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
async fn find_old(disk: &Disk, layout: &Superblock, force: bool) -> Result<Option<Superblock>, VolumeError> {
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
    disk.write(superblock.copy_addr().offset(), superblock.encode()).await?;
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
