//! Reading and writing what says which LUNs a volume has: the superblock, the table and the labels.

use allmend_device::{Disk, Error, Result};
use allmend_format::luns::{Label, Lun, LunTable, TABLE_BYTES};
use allmend_format::{BLOCK_BYTES, SECTOR_BYTES, Superblock, SuperblockError};
use bytes::Bytes;

use crate::first_of;

/// How often bytes that make no sense are read, since a bit may have flipped on the way.
const READS_MAX: usize = 4;

/// What `decode` makes of the bytes at `offset`. `None` if they are damaged or cannot be read.
pub(crate) async fn read_sound<T>(
    disk: &Disk,
    offset: u64,
    len: usize,
    decode: impl Fn(&[u8]) -> Option<T>,
) -> Result<Option<T>> {
    for _ in 0..READS_MAX {
        match disk.read(offset, len).await {
            Err(Error::Medium(_)) => break,
            bytes => {
                if let Some(value) = decode(&bytes?) {
                    return Ok(Some(value));
                }
            }
        }
    }
    Ok(None)
}

/// What the first LUN has to say of the others.
pub(crate) enum Found {
    Superblock(Superblock),
    /// Only the copy can be used, which may be a step ahead.
    Copy(Superblock),
    Label(Label),
    Nothing,
}

pub(crate) async fn find_superblock(first: &Disk) -> Result<Found> {
    let read = async |offset| {
        let decode = |bytes: &[u8]| match Superblock::decode(bytes) {
            Ok(superblock) => Some(Found::Superblock(superblock)),
            Err(SuperblockError::Labelled(label)) => Some(Found::Label(label)),
            Err(_) => None,
        };
        read_sound(first, offset, SECTOR_BYTES, decode).await
    };
    if let Some(found) = read(0).await? {
        return Ok(found);
    }
    let last = (first.capacity_bytes() / BLOCK_BYTES as u64).saturating_sub(1) * BLOCK_BYTES as u64;
    if last < Superblock::STAND_IN_OFFSET {
        return Ok(Found::Nothing);
    }
    Ok(match (read(Superblock::STAND_IN_OFFSET).await?, read(last).await?) {
        (Some(Found::Superblock(stand_in)), _) if stand_in.is_moved() => Found::Superblock(stand_in),
        (_, Some(Found::Superblock(copy))) if copy.copy_offset_on_first_lun() == last => Found::Copy(copy),
        _ => Found::Nothing,
    })
}

/// The table that counts by `superblock`, if the place at `offset` has it.
pub(crate) async fn read_table(
    first: &Disk,
    superblock: &Superblock,
    offset: u64,
) -> Result<Option<LunTable>> {
    read_sound(first, offset, TABLE_BYTES, |bytes| superblock.lun_table_in(bytes)).await
}

/// Puts `table` in the first or the second `place` of the volume on `disk`. The other must have the one that counts.
#[allmend_env::boxed]
pub async fn write_table(disk: &Disk, volume: &Superblock, place: usize, table: &LunTable) -> Result<()> {
    first_of(disk).write(volume.lun_table_offsets()[place], table.encode().into()).await
}

/// The label of `lun`, or else its copy.
#[allmend_env::boxed]
pub async fn read_label(lun: &Disk) -> Result<Option<Label>> {
    let decode = |bytes: &[u8]| match Superblock::decode(bytes) {
        Err(SuperblockError::Labelled(label)) => Some(Some(label)),
        // A volume of its own.
        Ok(_) => Some(None),
        Err(_) => None,
    };
    for offset in Label::OFFSETS {
        if let Some(label) = read_sound(lun, offset, SECTOR_BYTES, decode).await? {
            return Ok(label);
        }
    }
    Ok(None)
}

/// Writes the copy of the label, and then the label.
#[allmend_env::boxed]
pub async fn write_label(lun: &Disk, label: Label) -> Result<()> {
    for offset in Label::OFFSETS.into_iter().rev() {
        lun.write(offset, Bytes::copy_from_slice(&label.encode())).await?;
    }
    Ok(())
}

/// The table's entry for `lun`.
pub fn describe(lun: &Disk) -> Lun {
    Lun { url: lun.url(), name: lun.names().into_iter().next().unwrap_or_default(), former_url: None }
}
