//! The table of bad sectors, through which every other block is read (see `allmend_cluster::RemappedDisk`).

use allmend_format::remap::RemapTable;
use allmend_format::{Feature, InSector, SECTOR_BYTES};

use crate::volume::Volume;
use crate::{Options, Problem, Report, Result, Subject, mark, moving};

/// What the sector of the table, or of its copy, has come to.
struct Found {
    offset: u64,
    table: Option<RemapTable>,
    /// Its offset, if the disk cannot read it.
    unreadable: Vec<u64>,
    /// Whether the disk cannot read it or, in a repair, write it.
    is_failing: bool,
}

async fn read(volume: &Volume, offset: u64, was_written: bool, options: &Options) -> Result<Found> {
    let decode =
        |bytes: &[u8]| RemapTable::read_if(was_written, &bytes.as_chunks().0[0], volume.superblock.volume);
    let read = async |offset, len| volume.disk.raw().read(offset, len).await;
    let read = volume.unreadable.read(read, offset, SECTOR_BYTES, |bytes| decode(bytes).is_some()).await?;
    let is_failing = !read.unreadable.is_empty()
        || options.repair
            && !allmend_cluster::unwritable_sectors(volume.disk.raw(), &[offset]).await?.is_empty();
    Ok(Found {
        offset,
        table: decode(&read.bytes).filter(|_| read.unreadable.is_empty()),
        unreadable: read.unreadable,
        is_failing,
    })
}

/// Checks the table and its copies. A repair restores each from the others, or else empties them. False if there is none to go by.
pub(crate) async fn check_table(volume: &mut Volume, options: &Options, report: &mut Report) -> Result<bool> {
    let has_copy = volume.superblock.features.is_active(Feature::TableCopy);
    let own = read(volume, volume.superblock.remap_table_offset(), has_copy, options).await?;
    let first = read(volume, volume.superblock.remap_copy_offset(), has_copy, options).await?;
    // Some volumes never had a second. That is no flaw, but without it the first may be behind.
    let needs_second =
        volume.superblock.features.is_active(Feature::SeparateCopies) || has_copy && own.table.is_none();
    let second = read(volume, volume.superblock.remap_second_copy_offset(), needs_second, options).await?;
    let copies =
        Vec::from_iter([&first, &second].into_iter().filter_map(|it| it.table.clone().filter(|_| has_copy)));
    let is_copy_whole = copies.len() == 2;
    let state = if own.unreadable.is_empty() { "is damaged" } else { "cannot be read" };
    let flaw = match own.table {
        Some(_) if own.is_failing => Some("cannot be written".to_owned()),
        Some(_) if first.is_failing || second.is_failing => {
            Some("has its copy in a sector that the disk fails".to_owned())
        }
        Some(_) if has_copy && !is_copy_whole => Some("has a damaged copy".to_owned()),
        Some(_) => None,
        None if is_copy_whole => Some(format!("{state}; its copy has all that it held")),
        None => Some(format!("{state}; without it, what their spares held is lost")),
    };
    let is_known = own.table.is_some() || is_copy_whole;
    let table = own.table.clone().or(copies.into_iter().reduce(RemapTable::later)).unwrap_or_default();
    report.remapped_sectors = table.sectors();
    let Some(flaw) = flaw else { return Ok(true) };
    report.found.note(Problem::BadBlock, Subject::Volume, format_args!("the table of bad sectors {flaw}"));
    if !is_known {
        volume.unreadable.need(&own.unreadable);
        if has_copy {
            volume.unreadable.need(&[&first.unreadable[..], &second.unreadable].concat());
        }
    }
    if !options.repair {
        return Ok(is_known);
    }
    mark::before_changing(volume, options, &mut report.found).await?;
    let sector = table.encode(volume.superblock.volume, 0);
    for found in [own, first, second] {
        if found.table.as_ref() != Some(&table) || found.is_failing {
            moving::fill(volume, &[found.offset], &sector).await?;
        }
    }
    Ok(true)
}
