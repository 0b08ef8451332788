//! The table of bad sectors, through which every other block is read (see `allmend_cluster::RemappedDisk`).

use allmend_cluster::RemappedDisk;
use allmend_device::Disk;
use allmend_format::remap::RemapTable;
use allmend_format::{InSector, Superblock};

use crate::{Problem, Report, Result, Subject};

/// Checks the table, and empties a damaged one if asked to `repair`. False if it is left damaged.
pub(crate) async fn check_table(
    disk: &Disk,
    superblock: &Superblock,
    repair: bool,
    report: &mut Report,
) -> Result<bool> {
    if let Some(table) = RemappedDisk::private(disk, superblock).table().await? {
        report.remapped_sectors = table.entries.iter().map(|remap| remap.sectors).sum();
        return Ok(true);
    }
    let detail = "the table of bad sectors is damaged; what their spares held is lost";
    report.found.note(Problem::BadBlock, Subject::Volume, detail);
    if repair {
        let empty = RemapTable::default().encode(superblock.volume, 0);
        disk.write(superblock.remap_table_offset(), empty.to_vec().into()).await?;
    }
    Ok(repair)
}
