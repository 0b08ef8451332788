//! The table of bad sectors, through which every other block is read (see `allmend_cluster::RemappedDisk`).

use allmend_format::remap::RemapTable;
use allmend_format::{InSector, SECTOR_BYTES};

use crate::volume::Volume;
use crate::{Options, Problem, Report, Result, Subject, mark, moving};

/// Checks the table, and empties a damaged one in a repair. False if it is left damaged.
pub(crate) async fn check_table(volume: &mut Volume, options: &Options, report: &mut Report) -> Result<bool> {
    let (disk, superblock) = (volume.disk.raw().clone(), volume.superblock.clone());
    let offset = superblock.remap_table_offset();
    let decode = |bytes: &[u8]| RemapTable::read(&bytes.as_chunks().0[0], superblock.volume);
    let read = async |offset, len| disk.read(offset, len).await;
    let read = volume.unreadable.read(read, offset, SECTOR_BYTES, |bytes| decode(bytes).is_some()).await?;
    let detail = match decode(&read.bytes) {
        _ if !read.unreadable.is_empty() => {
            "the disk cannot read the table of bad sectors; without it, what their spares held is lost"
        }
        Some(table) => {
            report.remapped_sectors = table.entries.iter().map(|remap| remap.sectors).sum();
            return Ok(true);
        }
        None => "the table of bad sectors is damaged; what their spares held is lost",
    };
    report.found.note(Problem::BadBlock, Subject::Volume, detail);
    volume.unreadable.need(&read.unreadable);
    if options.repair {
        mark::before_changing(volume, options, &mut report.found).await?;
        moving::blank(volume, &read.unreadable).await?;
        disk.write(
            volume.superblock.remap_table_offset(),
            RemapTable::default().encode(superblock.volume, 0).to_vec().into(),
        )
        .await?;
    }
    Ok(options.repair)
}
