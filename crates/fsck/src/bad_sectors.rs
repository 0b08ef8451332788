//! The table of bad sectors, through which every other block is read (see `allmend_cluster::RemappedDisk`).

use allmend_format::remap::RemapTable;
use allmend_format::{Feature, InSector, SECTOR_BYTES};

use crate::volume::Volume;
use crate::{Options, Problem, Report, Result, Subject, mark, moving};

/// What the sector of the table, or of its copy, has come to.
struct Found {
    table: Option<RemapTable>,
    /// Its offset, if the disk cannot read it.
    unreadable: Vec<u64>,
}

async fn read(volume: &Volume, offset: u64) -> Result<Found> {
    let was_written = volume.superblock.features.is_active(Feature::TableCopy);
    let decode =
        |bytes: &[u8]| RemapTable::read_if(was_written, &bytes.as_chunks().0[0], volume.superblock.volume);
    let read = async |offset, len| volume.disk.raw().read(offset, len).await;
    let read = volume.unreadable.read(read, offset, SECTOR_BYTES, |bytes| decode(bytes).is_some()).await?;
    Ok(Found {
        table: decode(&read.bytes).filter(|_| read.unreadable.is_empty()),
        unreadable: read.unreadable,
    })
}

/// Checks the table and its copy. A repair restores either from the other, or else empties them. False if there is none to go by.
pub(crate) async fn check_table(volume: &mut Volume, options: &Options, report: &mut Report) -> Result<bool> {
    let (disk, copy_offset) = (volume.disk.raw().clone(), volume.superblock.remap_copy_offset());
    let has_copy = volume.superblock.features.is_active(Feature::TableCopy);
    let first = read(volume, volume.superblock.remap_table_offset()).await?;
    let Found { table: copy, unreadable: mut bad_copy } = read(volume, copy_offset).await?;
    if options.repair {
        bad_copy.extend(allmend_cluster::unwritable_sectors(&disk, &[copy_offset]).await?);
    }
    let state = if first.unreadable.is_empty() { "is damaged" } else { "cannot be read" };
    let flaw = match (&first.table, &copy) {
        (Some(_), _) if !bad_copy.is_empty() => {
            Some("has its copy in a sector that the disk fails".to_owned())
        }
        (Some(_), None) if has_copy => Some("has a damaged copy".to_owned()),
        (Some(_), _) => None,
        (None, Some(_)) if has_copy => Some(format!("{state}; its copy has all that it held")),
        (None, _) => Some(format!("{state}; without it, what their spares held is lost")),
    };
    let table = first.table.or(copy.filter(|_| has_copy));
    report.remapped_sectors = table.iter().flat_map(|table| &table.entries).map(|remap| remap.sectors).sum();
    let Some(flaw) = flaw else { return Ok(true) };
    report.found.note(Problem::BadBlock, Subject::Volume, format_args!("the table of bad sectors {flaw}"));
    volume.unreadable.need(&first.unreadable);
    if !options.repair {
        return Ok(table.is_some());
    }
    mark::before_changing(volume, options, &mut report.found).await?;
    moving::blank(volume, &[first.unreadable, bad_copy].concat()).await?;
    let sector = table.unwrap_or_default().encode(volume.superblock.volume, 0);
    for offset in [volume.superblock.remap_table_offset(), volume.superblock.remap_copy_offset()] {
        disk.write(offset, sector.to_vec().into()).await?;
    }
    Ok(true)
}
