//! The newest superblock that this node knows. It changes when the volume grows, and never goes back.

use std::cell::OnceCell;
use std::ops::Deref;

use allmend_device::Disk;
use allmend_format::Superblock;
use tokio::sync::Mutex;

use crate::{VolumeError, read_superblock};

/// Dereferences to the newest superblock. The few older ones are kept, so that a reference to one can be
/// held across a wait.
pub(crate) struct Geometry {
    first: Version,
    /// Held from reading a superblock until it is known, so that a slow read cannot bring an old one back.
    learning: Mutex<()>,
}

/// A superblock, and the one that replaced it.
struct Version {
    superblock: Superblock,
    next: OnceCell<Box<Version>>,
}

impl Geometry {
    /// Catches up with the disk.
    pub(crate) async fn refresh(&self, disk: &Disk) -> Result<(), VolumeError> {
        let _alone = self.learning.lock().await;
        let superblock = read_durable(disk).await?;
        superblock.features.check_writable()?;
        if !self.leads_to(&superblock) {
            return Err(allmend_format::SuperblockError::Damaged.into());
        }
        if superblock != **self {
            self.newest().next.get_or_init(|| Box::new(Version { superblock, next: OnceCell::new() }));
        }
        Ok(())
    }

    fn newest(&self) -> &Version {
        let mut version = &self.first;
        while let Some(next) = version.next.get() {
            version = next;
        }
        version
    }
}

impl From<Superblock> for Geometry {
    fn from(superblock: Superblock) -> Self {
        Self { first: Version { superblock, next: OnceCell::new() }, learning: Mutex::default() }
    }
}

impl Deref for Geometry {
    type Target = Superblock;

    fn deref(&self) -> &Superblock {
        &self.newest().superblock
    }
}

/// Reads a superblock that the disk can no longer lose.
///
/// A write can be read before it is durable, so the read is followed by a flush. If the session changed in
/// between, the disk may have restarted and lost the write, and the read is repeated.
pub(crate) async fn read_durable(disk: &Disk) -> Result<Superblock, VolumeError> {
    loop {
        let session = disk.session();
        let superblock = read_superblock(disk).await?;
        disk.flush().await?;
        if disk.session() == session {
            return Ok(superblock);
        }
    }
}
