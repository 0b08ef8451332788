//! Getting back coordinating sectors that the disk cannot read, or cannot write.
//!
//! Most disks can read a sector again once it has been written. If this one cannot, the sector is moved.

use allmend_cluster::read_around_errors;
use allmend_device::Error as DiskError;
use allmend_format::{SECTOR_BYTES, Sector, Superblock};

use crate::volume::Volume;
use crate::{Error, Findings, Options, Problem, Result, Subject, mark};

/// Has the sectors at `offsets` read as zeros, there or elsewhere. Everybody else is fenced, and the repair is marked.
pub(crate) async fn blank(volume: &mut Volume, offsets: &[u64]) -> Result<()> {
    fill(volume, offsets, &[0; SECTOR_BYTES]).await
}

/// The same with other contents, which a new place has before the superblock names it.
pub(crate) async fn fill(volume: &mut Volume, offsets: &[u64], sector: &Sector) -> Result<()> {
    let (disk, mut superblock) = (volume.disk.raw().clone(), volume.superblock.clone());
    let is_filled = async |offset| {
        match disk.write(offset, sector.to_vec().into()).await {
            Err(DiskError::Medium(_)) => return Result::<_>::Ok(false),
            written => written?,
        }
        let read = async |offset, len| disk.read(offset, len).await;
        Ok(read_around_errors(&read, offset, SECTOR_BYTES, Default::default()).await?.unreadable.is_empty())
    };
    for mut offset in offsets.iter().copied() {
        while !is_filled(offset).await? {
            offset = superblock.move_sector(offset).ok_or(Error::TooManyToMove)?;
        }
    }
    adopt(volume, &superblock).await
}

/// Has the superblock read from its stand-in, since sector 0 is unreadable though the repair's mark has been written there.
pub(crate) async fn move_superblock(volume: &mut Volume) -> Result<()> {
    let mut superblock = volume.superblock.clone();
    superblock.set_moved();
    adopt(volume, &superblock).await
}

async fn adopt(volume: &mut Volume, superblock: &Superblock) -> Result<()> {
    if *superblock != volume.superblock {
        let disk = volume.disk.raw().clone();
        *volume = Volume::new(&disk, superblock, volume.unreadable.clone());
        crate::superblock::write_copy(volume).await?;
        mark::set(volume).await?;
    }
    Ok(())
}

/// Checks that the keepers' records can be read, and in a repair written. That blanks the bad ones, which loses nothing while nobody is mounted.
pub(crate) async fn check_keepers(
    volume: &mut Volume,
    options: &Options,
    found: &mut Findings,
) -> Result<()> {
    let superblock = &volume.superblock;
    let mut offsets = Vec::from_iter((0..superblock.partitions()).map(|it| superblock.keepers_offset(it)));
    let patience = allmend_cluster::READ_PATIENCE;
    let mut bad = allmend_cluster::read_sectors(volume.disk.raw(), &offsets, patience).await?.unreadable;
    if options.repair {
        offsets.retain(|offset| !bad.contains(offset));
        bad.extend(allmend_cluster::unwritable_sectors(volume.disk.raw(), &offsets).await?);
    }
    for sector in bad.iter().map(|offset| offset / SECTOR_BYTES as u64) {
        let detail = format_args!("the disk fails sector {sector}, the record of a lock partition's keepers");
        found.note(Problem::Slot, Subject::Volume, detail);
    }
    if options.repair && !bad.is_empty() {
        mark::before_changing(volume, options, found).await?;
        blank(volume, &bad).await?;
    }
    Ok(())
}
