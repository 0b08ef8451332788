//! Readable is not durable: read, flush, then act, all in one session.

use crate::{Disk, Result};

/// Brackets the reads of something that another node wrote, and that this node is about to act on.
#[must_use]
pub struct ReadBarrier<'a> {
    disk: &'a Disk,
    session: u64,
}

impl<'a> ReadBarrier<'a> {
    /// Call it before the first of the reads.
    pub fn open(disk: &'a Disk) -> Self {
        Self { disk, session: disk.session() }
    }

    /// Gives back what was `read`, once the disk can no longer lose it. `None` if the disk may have lost its
    /// cache since the barrier was opened, in which case the reads must be repeated.
    pub async fn make_durable<T>(self, read: T) -> Result<Option<T>> {
        self.disk.flush().await?;
        Ok((self.disk.session() == self.session).then_some(read))
    }
}
