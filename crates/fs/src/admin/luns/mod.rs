//! Changing which LUNs a volume has. `crates/luns/README.md` has the design.

mod add;
mod locate;
mod moving;

use allmend_device::Disk;
use allmend_format::Superblock;
use allmend_format::luns::LunTable;
use allmend_luns::{Luns, write_table};

pub use self::add::{Newcomer, order_lun, prepare_lun};
pub use self::locate::locate_luns;
pub use self::moving::{Move, move_lun};
use crate::VolumeError;

fn luns_of(disk: &Disk) -> Result<&Luns, VolumeError> {
    Luns::of(disk).ok_or_else(|| VolumeError::Unfinished("this node has no way to further LUNs".to_owned()))
}

/// Writes the table `next` where it is found once a superblock says that it counts. Until then the `present` one stays.
async fn stage_table(
    disk: &Disk,
    volume: &Superblock,
    present: Option<&LunTable>,
    next: &LunTable,
) -> Result<(), VolumeError> {
    write_table(disk, volume, 1, present.unwrap_or(next)).await?;
    allmend_env::failpoint("fs.luns.between_tables").await;
    write_table(disk, volume, 0, next).await?;
    allmend_env::failpoint("fs.luns.before_superblock").await;
    Ok(())
}

/// Whether `disk` is the LUN that has this `name` and `url`. Without names, only the same URL shows that.
fn is_lun(disk: &Disk, allmend_format::luns::Lun { name, url, .. }: &allmend_format::luns::Lun) -> bool {
    if name.is_empty() { disk.url() == *url } else { disk.names().contains(name) }
}
