//! Whether anything lives in the groups and slots that a growth has laid out past an old copy of the superblock.
//!
//! A block leaves a group only by a change of the group's header, which is in a journal or at its home. A slot is used
//! only by a change of its control sector. Whatever cannot be read, or is damaged, counts as used.

use allmend_cluster::RemappedDisk;
use allmend_device::{Disk, Error as DiskError};
use allmend_format::record::Record;
use allmend_format::slot::Control;
use allmend_format::{BLOCK_BYTES, Block, BlockKind, GroupId, InSector, SECTOR_BYTES, Slot, Superblock};
use allmend_journal::{Error as JournalError, scan};

use crate::Result;
use crate::volume::RUN_BLOCKS_MAX;

/// Whether all that `copy` does not know of is as a growth wrote it, or was never written.
pub(crate) async fn is_unused(disk: &Disk, copy: &Superblock) -> Result<bool> {
    let blank = |kind, addr, owner| Block::new(kind, copy.volume, addr, owner);
    let headers = (copy.groups..copy.groups_max)
        .map(GroupId)
        .map(|group| blank(BlockKind::Group, copy.group_header(group), group.into()));
    let ledgers = (copy.slots..copy.slots_max)
        .map(Slot)
        .map(|slot| blank(BlockKind::Ledger, copy.ledger_page(slot, 0), slot.into()));
    // The journals come before the homes, since a checkpoint moves changes that way.
    let is_unused = async {
        Ok(are_slots_unused(disk, copy).await?
            && do_journals_keep_within(disk, copy).await?
            && are_blank(disk, copy, headers).await?
            && are_blank(disk, copy, ledgers).await?)
    };
    match is_unused.await {
        Err(DiskError::Medium(_)) => Ok(false),
        is_unused => Ok(is_unused?),
    }
}

async fn are_slots_unused(disk: &Disk, copy: &Superblock) -> Result<bool, DiskError> {
    let unused = Control { generation: 1, ..Control::default() };
    for slot in copy.slots..copy.slots_max {
        if disk.read(copy.control_offset(Slot(slot)), SECTOR_BYTES).await?[..]
            != unused.encode(copy.volume, slot)
        {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn do_journals_keep_within(disk: &Disk, copy: &Superblock) -> Result<bool, DiskError> {
    let first = copy.group_header(GroupId(0));
    let further_headers = first + u64::from(copy.groups)..first + u64::from(copy.groups_max);
    let mut keep_within = true;
    for slot in copy.all_slots() {
        let visit = |_, record: Record<'_>| {
            if let Record::Image { addr, .. } | Record::Delta { addr, .. } = record {
                keep_within &= addr < copy.copy_addr() && !further_headers.contains(&addr);
            }
        };
        match scan(disk, copy, slot, visit).await {
            Ok(_) => {}
            Err(JournalError::Disk(error)) => return Err(error),
            Err(_) => return Ok(false),
        }
    }
    Ok(keep_within)
}

/// Whether the disk has the first so many of `blanks`, which lie one after another, and after those nothing of the volume.
async fn are_blank(
    disk: &Disk,
    copy: &Superblock,
    mut blanks: impl Iterator<Item = Block>,
) -> Result<bool, DiskError> {
    let (disk, mut has_ended) = (RemappedDisk::private(disk, copy), false);
    loop {
        let run = Vec::from_iter(blanks.by_ref().take(RUN_BLOCKS_MAX as usize));
        let Some(first) = run.first() else { return Ok(true) };
        let bytes = disk.read(first.addr().offset(), run.len() * BLOCK_BYTES).await?;
        for (blank, found) in run.iter().zip(bytes.chunks(BLOCK_BYTES)) {
            if !found[..SECTOR_BYTES].windows(copy.volume.0.len()).any(|it| it == copy.volume.0) {
                has_ended = true;
            } else if has_ended || blank.sealed(copy.seal_key) != found {
                return Ok(false);
            }
        }
    }
}
