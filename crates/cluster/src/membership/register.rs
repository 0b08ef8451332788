//! The first step of joining, which the tools take too: becoming a registrant.

use allmend_device::Disk;
use allmend_env::failpoint;
use allmend_format::Superblock;
use allmend_format::slot::NAME_BYTES_MAX;

use crate::liveness::registrant::{Registrant, Running};
use crate::membership::full_table::register_among_the_dead;
use crate::{Error, Result, Timing};

/// Registers a new key and starts to beat.
pub(crate) async fn register(
    disk: &Disk,
    superblock: &Superblock,
    name: &str,
    timing: Timing,
) -> Result<Running> {
    if name.len() > NAME_BYTES_MAX {
        return Err(Error::NameTooLong);
    }
    let key = register_among_the_dead(disk, superblock, timing).await?;
    failpoint("cluster.join.after_register").await;
    Registrant::start(disk, superblock, name, timing, key).await
}
