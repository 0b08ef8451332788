//! Reads a ring's commits in order, from the tail to the first gap.
//!
//! A gap is normally the end: a commit that was never written, or torn by the crash. But every commit says
//! how much had been acknowledged when it was sent. If one beyond the gap says that the missing one had
//! been, the disk has lost it, and that is an error. Damage to the very last commits, or a gap longer than
//! the longest commit, cannot be told from the end.
//!
//! A sector that the disk cannot read matters only if it lies in the gap's own commit, or where that would
//! begin. The commit may then have been acknowledged although no later one says so, and that is an error too.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use allmend_cluster::{READ_PATIENCE, Stretch};
use allmend_env::Task;
use allmend_format::SECTOR_BYTES;
use allmend_format::record::{COMMIT_BYTES_MAX, CommitHeader, Record, Stamp};
use bytes::{Buf, BytesMut};

use crate::ring::Ring;
use crate::{Error, Result};

/// How often to read a commit that fails its checksum, in case the fault lay on the way here.
const READ_ATTEMPTS: usize = 16;
const READ_BYTES: usize = 384 << 10;
/// Enough to see past the end of an almost empty journal in one round trip.
const READS_AHEAD_MIN: usize = 3;
const READS_AHEAD_MAX: usize = 12;
/// The reading node has work of its own, and heartbeats to send.
const YIELD_EVERY_BYTES: u64 = 64 << 10;

/// Where a ring's sound commits end.
pub(crate) struct End {
    pub position: u64,
    pub beyond: Beyond,
    /// The positions of the sectors in what is lost, or may be, that the disk cannot read.
    pub unreadable: Vec<u64>,
}

/// What follows the sound commits.
#[derive(Clone, Copy)]
pub(crate) enum Beyond {
    /// Nothing that the disk had acknowledged.
    Nothing,
    /// Sectors that the disk cannot read, which may hold a commit that it had acknowledged.
    Unreadable,
    /// A commit that is lost. The next one may begin at `resume`.
    Damage { problem: &'static str, resume: u64 },
}

impl End {
    /// The position, if nothing can have been lost beyond it.
    pub fn certain(self, ring: &Ring) -> Result<u64> {
        match self.beyond {
            Beyond::Nothing => Ok(self.position),
            Beyond::Unreadable => Err(ring.unreadable_end(self.position)),
            Beyond::Damage { problem, .. } => Err(ring.damaged(self.position, problem)),
        }
    }
}

/// One pass over a ring.
pub(crate) struct Reader<'a> {
    ring: &'a Ring,
    stamp: Stamp,
    tail: u64,
    /// The position of the buffer's first byte.
    position: u64,
    buffer: BytesMut,
    /// The positions of the sectors that the disk could not read. The buffer has zeros for them.
    unreadable: BTreeSet<u64>,
    /// The reads that are under way, in order.
    ahead: VecDeque<Task<Result<Stretch>>>,
    /// The position up to which reads have been started.
    requested: u64,
    /// How often the commit at `position` has been read again.
    rereads: usize,
    /// How far beyond a gap it looks for another commit.
    gap_bytes_max: u64,
}

impl<'a> Reader<'a> {
    pub fn new(ring: &'a Ring, stamp: Stamp, tail: u64) -> Self {
        Self {
            ring,
            stamp,
            tail,
            position: tail,
            buffer: BytesMut::new(),
            unreadable: BTreeSet::new(),
            ahead: VecDeque::new(),
            requested: tail,
            rereads: 0,
            gap_bytes_max: COMMIT_BYTES_MAX as u64,
        }
    }

    /// Has it look beyond a gap of any length. That takes too long for every replay to do it.
    pub fn searching_whole_ring(self) -> Self {
        Self { gap_bytes_max: u64::MAX, ..self }
    }

    /// Shows `visit` each record, with the position of its commit.
    pub async fn read(mut self, mut visit: impl FnMut(u64, Record<'_>) -> Result<()>) -> Result<End> {
        let mut yielded = self.position;
        let is_unreadable = loop {
            let header = self.header().await?;
            let bytes = header.map_or(SECTOR_BYTES, |header| header.commit_bytes());
            if !self.fill(bytes).await? {
                break false;
            }
            let Some(records) = header.and_then(|header| header.records(&self.buffer)) else {
                if self.reads_differently(bytes).await? {
                    continue;
                }
                if header.is_some() {
                    allmend_env::reached("a replay ended at a torn commit");
                }
                break self.unreadable.range(self.position..self.position + bytes as u64).next().is_some();
            };
            for record in records {
                let Ok(record) = record else {
                    let resume = self.position + bytes as u64;
                    let beyond = Beyond::Damage { problem: "a record is malformed", resume };
                    return Ok(End { position: self.position, beyond, unreadable: Vec::new() });
                };
                visit(self.position, record)?;
            }
            self.skip(bytes);
            self.rereads = 0;
            if self.position - yielded >= YIELD_EVERY_BYTES {
                yielded = self.position;
                allmend_env::yield_now().await;
            }
        };
        let position = self.position;
        let beyond = match self.search_beyond_gap().await? {
            Some(resume) => {
                Beyond::Damage { problem: "a commit is unreadable, and later ones rely on it", resume }
            }
            None if is_unreadable => Beyond::Unreadable,
            None => Beyond::Nothing,
        };
        let lost = match beyond {
            Beyond::Nothing => position..position,
            Beyond::Unreadable => position..u64::MAX,
            Beyond::Damage { resume, .. } => position..resume,
        };
        Ok(End { position, beyond, unreadable: self.unreadable.range(lost).copied().collect() })
    }

    /// Reads the next `bytes` again. Neither a bit that flipped on the way here nor a passing read error must
    /// pass for the end.
    async fn reads_differently(&mut self, bytes: usize) -> Result<bool> {
        self.rereads += 1;
        if self.rereads > READ_ATTEMPTS {
            return Err(Error::Unsteady(self.ring.slot));
        }
        self.unreadable.retain(|position| *position >= self.position + bytes as u64);
        let mut again = Vec::with_capacity(bytes);
        while again.len() < bytes {
            let (_, read) =
                self.ring.read(self.position + again.len() as u64, bytes - again.len(), READ_PATIENCE);
            let stretch = read.await?;
            again.extend_from_slice(&stretch.bytes);
            self.unreadable.extend(stretch.unreadable);
        }
        let differs = self.buffer[..bytes] != again;
        self.buffer[..bytes].copy_from_slice(&again);
        Ok(differs)
    }

    /// Looks past the gap for a commit that says the missing one had been acknowledged. If there is one, it
    /// returns the position of the first commit after the gap.
    async fn search_beyond_gap(&mut self) -> Result<Option<u64>> {
        let gap = self.position;
        let (mut first_seen, mut last_seen) = (None, gap);
        while self.position - last_seen <= self.gap_bytes_max && self.fill(SECTOR_BYTES).await? {
            if let Some(header) = self.header().await?.filter(|_| self.position > gap) {
                first_seen.get_or_insert(self.position);
                if header.acknowledged > gap {
                    return Ok(first_seen);
                }
                allmend_env::reached("a commit had overtaken one that was lost");
                last_seen = self.position;
            }
            self.skip(SECTOR_BYTES);
        }
        Ok(None)
    }

    async fn header(&mut self) -> Result<Option<CommitHeader>> {
        self.fill(SECTOR_BYTES).await?;
        Ok(CommitHeader::decode(&self.buffer, self.ring.seal_key, self.stamp, self.position))
    }

    fn skip(&mut self, bytes: usize) {
        self.buffer.advance(bytes);
        self.position += bytes as u64;
    }

    /// Gets `bytes` into the buffer, unless that would mean going round the ring a second time.
    async fn fill(&mut self, bytes: usize) -> Result<bool> {
        while self.buffer.len() < bytes {
            self.read_ahead();
            let Some(read) = self.ahead.pop_front() else { return Ok(false) };
            let stretch = read.await?;
            self.buffer.extend_from_slice(&stretch.bytes);
            self.unreadable.extend(stretch.unreadable);
        }
        Ok(true)
    }

    /// Starts further reads. The longer the journal turns out to be, the more are kept under way.
    fn read_ahead(&mut self) {
        let limit = self.tail + self.ring.capacity_bytes();
        let reads_done = (self.position - self.tail) as usize / READ_BYTES;
        let wanted =
            if self.ahead.is_empty() { READS_AHEAD_MIN } else { (reads_done / 2).min(READS_AHEAD_MAX) };
        while self.ahead.len() < wanted && self.requested < limit {
            // Only a sector that turns out to matter is waited for, by `reads_differently`.
            let bytes = READ_BYTES.min((limit - self.requested) as usize);
            let (bytes, read) = self.ring.read(self.requested, bytes, Duration::ZERO);
            self.requested += bytes as u64;
            self.ahead.push_back(allmend_env::spawn(read));
        }
    }
}
