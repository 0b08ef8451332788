//! Reading from a disk that fails or garbles some reads.
//!
//! An array in trouble fails reads for a while and then serves them again, and it fails a whole command for
//! one sector. So a read error is narrowed to its sectors, and those are tried again. What is left is named to
//! the caller, which must not take it for empty. The initiator logs each sector that fails.

use std::time::Duration;

use allmend_device::{Disk, Error, Result};
use allmend_env::{Instant, now, reached, sleep};
use allmend_format::SECTOR_BYTES;
use bytes::Bytes;
use futures::future::try_join_all;

/// For how long a sector is tried before it counts as unreadable.
pub const READ_PATIENCE: Duration = Duration::from_secs(10);

/// For how long a member does without a sector that all its work needs, before it stops.
pub(crate) const MEMBER_PATIENCE: Duration = Duration::from_secs(45);

/// The pause between two tries.
pub const READ_PAUSE: Duration = Duration::from_millis(200);

/// Into how many parts a read that has failed is cut.
const PARTS: usize = 16;

/// How often bytes that make no sense are read.
const READS_MIN: u32 = 3;
pub(crate) const READS_MAX: u32 = 16;

/// Sectors, as far as the disk could read them.
pub struct Stretch {
    /// Zeros stand in for those that it could not.
    pub bytes: Bytes,
    /// Where on the disk those are.
    pub unreadable: Vec<u64>,
}

/// Measures for how long something has failed.
///
/// A command outlasts an outage, and an array is apt to fail one as it goes down or comes back. The time in between
/// says nothing about a sector, so no one try counts for more than a third of the limit.
pub struct Patience {
    limit: Duration,
    spent: Duration,
    try_began: Instant,
}

impl Patience {
    /// The first try begins now.
    pub fn new(limit: Duration) -> Self {
        Self { limit, spent: Duration::ZERO, try_began: now() }
    }

    /// Notes that a try has failed, and says whether to give up.
    pub fn is_spent(&mut self) -> bool {
        self.spent += std::mem::replace(&mut self.try_began, now()).elapsed().min(self.limit / 3);
        self.spent >= self.limit
    }
}

/// Gets what can be had of the `len` bytes at `offset`. A sector that fails is tried for `patience`.
pub async fn read_around_errors(
    read: &impl AsyncFn(u64, usize) -> Result<Bytes>,
    offset: u64,
    len: usize,
    patience: Duration,
) -> Result<Stretch> {
    let mut tries = Patience::new(patience);
    loop {
        match read(offset, len).await {
            Err(Error::Medium(_)) if len > SECTOR_BYTES => break,
            Err(Error::Medium(_)) if !tries.is_spent() => sleep(READ_PAUSE).await,
            Err(Error::Medium(_)) => {
                return Ok(Stretch { bytes: vec![0; len].into(), unreadable: vec![offset] });
            }
            bytes => return Ok(Stretch { bytes: bytes?, unreadable: Vec::new() }),
        }
    }
    reached("a read error was narrowed to its sectors");
    let step = (len / SECTOR_BYTES).div_ceil(PARTS) * SECTOR_BYTES;
    let part = |skip: usize| {
        Box::pin(read_around_errors(read, offset + skip as u64, step.min(len - skip), patience))
    };
    Ok(join(try_join_all((0..len).step_by(step).map(part)).await?))
}

/// Like [`read_around_errors`], for the sectors at `offsets` in that order. Neighbours share a read.
#[allmend_env::boxed]
pub async fn read_sectors(disk: &Disk, offsets: &[u64], patience: Duration) -> Result<Stretch> {
    let read = async |offset, len| disk.read(offset, len).await;
    let runs = offsets.chunk_by(|left, right| left + SECTOR_BYTES as u64 == *right);
    let reads = runs.map(|run| read_around_errors(&read, run[0], run.len() * SECTOR_BYTES, patience));
    Ok(join(try_join_all(reads).await?))
}

fn join(mut parts: Vec<Stretch>) -> Stretch {
    if parts.len() == 1 {
        return parts.remove(0);
    }
    Stretch {
        bytes: parts.iter().flat_map(|part| part.bytes.iter().copied()).collect(),
        unreadable: parts.into_iter().flat_map(|part| part.unreadable).collect(),
    }
}

/// Repeats `read` until its bytes are sound, some are unreadable, or it has given the same twice in a row: a bit
/// that flipped on the way here is no damage. `None` if it gives something else every time.
pub async fn read_steadily(
    read: impl AsyncFn() -> Result<Stretch>,
    is_sound: impl Fn(&[u8]) -> bool,
) -> Result<Option<Stretch>> {
    let mut last = None;
    for reads in 1..=READS_MAX {
        let stretch = read().await?;
        let is_steady = last.replace(stretch.bytes.clone()).is_some_and(|last| last == stretch.bytes);
        if !stretch.unreadable.is_empty() || is_sound(&stretch.bytes) || (is_steady && reads >= READS_MIN) {
            return Ok(Some(stretch));
        }
    }
    Ok(None)
}
