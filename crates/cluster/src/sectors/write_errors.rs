//! Finding the coordinating sectors that the disk will not write, without changing any.

use allmend_device::Disk;
use allmend_format::{SECTOR_BYTES, Sector};
use futures::future::try_join_all;

use crate::{Result, read_sectors};

/// Those of the sectors at `offsets` that the disk reads and will not write. Each is swapped for itself, so this changes
/// nothing, even on a mounted volume.
#[allmend_env::boxed]
pub async fn unwritable_sectors(disk: &Disk, offsets: &[u64]) -> Result<Vec<u64>> {
    let read = read_sectors(disk, offsets, Default::default()).await?;
    let probe =
        async |(offset, sector): (&u64, &Sector)| match disk.compare_and_write(*offset, sector, sector).await
        {
            Err(allmend_device::Error::Medium(_)) => Ok(Some(*offset)),
            Ok(_) | Err(allmend_device::Error::NoSpace) => Ok(None),
            Err(error) => Err(error),
        };
    let sectors = offsets.iter().zip(read.bytes.as_chunks::<SECTOR_BYTES>().0);
    let probes = sectors.filter(|(offset, _)| !read.unreadable.contains(offset)).map(probe);
    Ok(try_join_all(probes).await?.into_iter().flatten().collect())
}
