//! A repair never discards what it merely could not read.
//!
//! A repair is run just when the array is in trouble, and what it cannot read now may be back in an hour. So each
//! unreadable sector that may hold the only copy of something is noted here. While there is one that the
//! administrator has not given up as lost, nothing is overwritten.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use allmend_cluster::{READ_PATIENCE, Stretch, read_around_errors, read_steadily};
use allmend_format::{BLOCK_BYTES, BlockAddr, SECTOR_BYTES};

use crate::{Error, Result};

const SECTOR: u64 = SECTOR_BYTES as u64;

/// The most unreadable sectors that one repair replaces by spares.
const SPARES_MAX: usize = 32;

/// Sectors of the disk by number, written as `80-87,4096`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sectors(pub Vec<RangeInclusive<u64>>);

impl Sectors {
    fn contains(&self, sector: u64) -> bool {
        self.0.iter().any(|range| range.contains(&sector))
    }
}

impl FromStr for Sectors {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            Ok(first.parse()?..=last.parse()?)
        };
        text.split(',').map(range).collect::<Result<_, _>>().map(Self)
    }
}

impl fmt::Display for Sectors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |range: &RangeInclusive<u64>| match (range.start(), range.end()) {
            (first, last) if first == last => first.to_string(),
            (first, last) => format!("{first}-{last}"),
        };
        f.write_str(&Vec::from_iter(self.0.iter().map(show)).join(","))
    }
}

/// What one run has been unable to read.
#[derive(Default)]
pub(crate) struct Unreadable {
    lost: Sectors,
    /// Every sector that has been given up on.
    met: RefCell<BTreeSet<u64>>,
    /// Those that may hold the only copy of something.
    needed: RefCell<BTreeSet<u64>>,
}

impl Unreadable {
    pub fn new(lost: Sectors) -> Self {
        Self { lost, ..Self::default() }
    }

    /// Reads until the bytes are sound or steady. Sectors that have been waited for once are not waited for again.
    pub async fn read(
        &self,
        read: impl AsyncFn(u64, usize) -> allmend_device::Result<bytes::Bytes>,
        offset: u64,
        len: usize,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Result<Stretch> {
        let is_known =
            |at: &u64| self.lost.contains(at / SECTOR) || self.met.borrow().contains(&(at / SECTOR));
        let once = async || match read_around_errors(&read, offset, len, Duration::ZERO).await? {
            stretch if stretch.unreadable.iter().all(is_known) => Ok(stretch),
            _ => read_around_errors(&read, offset, len, READ_PATIENCE).await,
        };
        let stretch = read_steadily(once, is_sound).await?;
        let stretch = stretch.ok_or(Error::Unsteady(BlockAddr(offset / BLOCK_BYTES as u64)))?;
        self.met.borrow_mut().extend(stretch.unreadable.iter().map(|at| at / SECTOR));
        Ok(stretch)
    }

    /// Whether the block at `addr` is one of a few that could not be read. Many speak for an array in trouble, which is
    /// no reason to use up the spares.
    pub fn deserves_spares(&self, addr: BlockAddr) -> bool {
        let met = self.met.borrow();
        met.len() <= SPARES_MAX
            && met.range(addr.offset() / SECTOR..(addr + 1).offset() / SECTOR).next().is_some()
    }

    /// Notes that nothing else on the volume says what the sectors at `offsets` hold.
    pub fn need(&self, offsets: &[u64]) {
        self.needed.borrow_mut().extend(offsets.iter().map(|at| at / SECTOR));
    }

    /// Fails unless all that is needed and could not be read has been given up as lost.
    pub fn check(&self) -> Result<()> {
        let needed = Vec::from_iter(self.needed.borrow().iter().copied());
        if needed.iter().all(|sector| self.lost.contains(*sector)) {
            return Ok(());
        }
        let runs = needed.chunk_by(|left, right| left + 1 == *right);
        Err(Error::Unreadable(Sectors(runs.map(|run| run[0]..=run[run.len() - 1]).collect())))
    }
}
