//! What a repair does before it changes anything, so that an interruption hides nothing.
//!
//! It says what it has found, since a later run will no longer find a file that this one removes. And it marks
//! the superblock, since a half-repaired volume may offer a file's blocks as free: no node mounts until a repair
//! has run to its end, or has stopped between two rounds for want of storage (see `repair::storage`).

use allmend_format::Superblock;

use crate::volume::Volume;
use crate::{Findings, Options, Result};

/// Call it before each kind of change. It fails if the change could discard what is merely unreadable.
pub(crate) async fn before_changing(volume: &Volume, options: &Options, found: &mut Findings) -> Result<()> {
    announce(volume, options, found)?;
    set(volume).await
}

/// The same, short of the mark.
pub(crate) fn announce(volume: &Volume, options: &Options, found: &mut Findings) -> Result<()> {
    volume.unreadable.check()?;
    if let Some(announce) = &options.announce {
        found.announce(&**announce);
    }
    Ok(())
}

/// Keeps nodes from mounting.
pub(crate) async fn set(volume: &Volume) -> Result<()> {
    let mut marked = volume.superblock.clone();
    marked.features.set_unfinished_repair(true);
    write(volume, &marked).await
}

/// Lets nodes mount again.
pub(crate) async fn clear(volume: &Volume) -> Result<()> {
    write(volume, &volume.superblock).await
}

async fn write(volume: &Volume, superblock: &Superblock) -> Result<()> {
    for (offset, bytes) in superblock.writes() {
        volume.disk.raw().write(offset, bytes).await?;
    }
    Ok(())
}
