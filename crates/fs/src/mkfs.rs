//! Making a volume. The superblock is written last, so a disk holds a whole volume or none.

use allmend_cluster::Exclusive;
use allmend_env as env;
use allmend_format::inode::FileKind;
use allmend_format::{BLOCK_BYTES, Block, BlockKind, Plan, Slot, Superblock, SuperblockError};
use allmend_iscsi::Disk;

use crate::VolumeError;
use crate::inode::now;

/// The superblock of the volume on `disk`.
pub async fn read_superblock(disk: &Disk) -> Result<Superblock, VolumeError> {
    let superblock = Superblock::decode(&disk.read(0, BLOCK_BYTES).await?)?;
    if superblock.blocks > disk.capacity_bytes() / BLOCK_BYTES as u64 {
        return Err(VolumeError::Truncated);
    }
    Ok(superblock)
}

/// Makes an empty volume on `disk`, which must be able to fence and must not be in use. A volume
/// that is there already is destroyed only if `force` is set.
pub async fn mkfs(disk: &Disk, plan: Plan, force: bool) -> Result<Superblock, VolumeError> {
    allmend_cluster::check_can_fence(disk).await?;
    let superblock = Superblock::plan(disk.capacity_bytes(), plan, env::random)?;
    match Superblock::decode(&disk.read(0, BLOCK_BYTES).await?) {
        Err(SuperblockError::NotAllmend) => {}
        _ if !force => return Err(VolumeError::Occupied),
        // Its key stays registered, and becomes the new volume's sentinel.
        Ok(old) => drop(Exclusive::take_and_mend(disk, &old).await?),
        Err(_) => {}
    }
    allmend_cluster::format_disk(disk, &superblock).await?;
    disk.write(0, vec![0; BLOCK_BYTES].into()).await?;
    allmend_journal::format_disk(disk, &superblock).await?;

    // These lie one after another.
    let mut table = Vec::new();
    let empty = |kind, addr, owner| Block::new(kind, superblock.volume, addr, owner);
    for slot in superblock.all_slots() {
        empty(BlockKind::Ledger, superblock.ledger_page(slot, 0), slot.into()).seal_into(&mut table);
    }
    for group in superblock.all_groups() {
        empty(BlockKind::Group, superblock.group_header(group), group.into()).seal_into(&mut table);
    }
    root(&superblock).seal_into(&mut table);
    disk.write(superblock.ledger_page(Slot(0), 0).offset(), table.into()).await?;

    disk.write(superblock.copy_addr().offset(), superblock.encode()).await?;
    disk.write(0, superblock.encode()).await?;
    Ok(superblock)
}

fn root(superblock: &Superblock) -> Block {
    let (root, time) = (superblock.root(), now());
    let mut block = Block::new(BlockKind::Inode, superblock.volume, root.block(), root.into());
    let fields = block.inode_mut();
    (fields.mode, fields.links, fields.parent) =
        ((FileKind::Directory.mode_bits() | 0o755).into(), 2.into(), root);
    (fields.born, fields.accessed, fields.modified, fields.changed) = (time, time, time, time);
    block
}
