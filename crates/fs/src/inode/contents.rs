//! The bytes of one file that this node has read from the disk.
//!
//! They are the file's bytes as of its last transaction, without its buffer. They hang on the inode, so they go with the
//! lock. Every commit that changes the contents drops them, but a write-back that succeeds brings them up to date instead.
//!
//! The [fetches](super::fetch) that fill them hold no lock, and no recall waits for one. Each can only fill the place that was made for it
//! under the lock, and whatever would outdate its bytes removes that place first.
//!
//! Only the node's own thread adds or removes anything. Other threads may read while the contents are *open*.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use allmend_env::Instant;
use allmend_env::critical_path::{Step, Waiting};
use bytes::{Bytes, BytesMut};
use tokio::sync::Notify;

use super::overlay;

/// What one file has cached.
pub(crate) struct Contents {
    pub(super) id: u64,
    state: Mutex<State>,
    /// Signalled when a read of the disk ends.
    pub(super) arrival: Notify,
}

#[derive(Default)]
pub(crate) struct State {
    /// By the offset of their first byte. They are whole blocks, and do not overlap.
    pub(super) runs: BTreeMap<u64, Run>,
    /// The file's size, and until when other threads may answer from here.
    pub open: Option<(u64, Instant)>,
    /// Set once the disk has failed a read. From then on it is asked only for what a caller wants.
    pub has_failed: bool,
}

/// The outcome of one read of the disk, or a piece of a hole.
pub(super) struct Run {
    pub id: u64,
    pub end: u64,
    /// `None` while they are on their way.
    pub bytes: Option<Bytes>,
    pub usage: Usage,
}

/// What has been read of a run, which decides how long it stays.
#[derive(Default)]
pub(super) struct Usage {
    /// Whether it is larger than the scattered read that it was fetched for.
    pub is_guess: bool,
    pub reads: u8,
    /// The end of the furthest read. One that goes on from there is no sign that the run is wanted again.
    read_to: u64,
    /// How many more rounds of the queue it has earned.
    pub credit: u8,
}

/// The most rounds that a run survives unread.
const CREDIT_MAX: u8 = 3;

impl Contents {
    pub(super) fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, state: Mutex::default(), arrival: Notify::new() })
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the node")
    }

    /// Returns once none of `bytes` is on its way.
    pub async fn arrived(&self, bytes: &Range<u64>) {
        while self.lock().is_awaited(bytes) {
            let _step = Waiting::on(Step::DiskRead);
            self.arrival.notified().await;
        }
    }
}

impl State {
    /// The first stretch of `bytes` that is neither here nor on its way.
    pub fn first_gap(&self, bytes: Range<u64>) -> Option<Range<u64>> {
        let mut at = bytes.start;
        for (start, run) in self.runs.range(self.starts_within(&bytes)) {
            if at < *start {
                return Some(at..*start);
            }
            at = run.end;
        }
        (at < bytes.end).then_some(at..bytes.end)
    }

    fn is_awaited(&self, bytes: &Range<u64>) -> bool {
        self.runs.range(self.starts_within(bytes)).any(|(_, run)| run.bytes.is_none())
    }

    /// Reads `bytes` without a copy, if all are here.
    pub fn read(&mut self, bytes: Range<u64>) -> Option<Vec<Bytes>> {
        if self.first_gap(bytes.clone()).is_some() || self.is_awaited(&bytes) {
            return None;
        }
        let starts = self.starts_within(&bytes);
        let piece = |(start, run): (&u64, &mut Run)| {
            let (from, to) = (bytes.start.max(*start), bytes.end.min(run.end));
            run.usage.note(from..to);
            Some(run.bytes.as_ref()?.slice((from - start) as usize..(to - start) as usize))
        };
        self.runs.range_mut(starts).map(piece).collect()
    }

    /// Lays `data`, which has been stored at `offset`, over the runs. Returns where those start that are still on their
    /// way, and so may have either.
    pub(super) fn update(&mut self, offset: u64, data: &[u8]) -> Vec<u64> {
        let mut outdated = Vec::new();
        for (start, run) in self.runs.range_mut(self.starts_within(&(offset..offset + data.len() as u64))) {
            let Some(old) = run.bytes.take() else {
                outdated.push(*start);
                continue;
            };
            // This copies them only if a reply still has a piece.
            let mut bytes = BytesMut::from(old);
            overlay(&mut bytes, *start, data, offset);
            run.bytes = Some(bytes.freeze());
        }
        outdated
    }

    /// The keys of the runs that have any of `bytes`.
    fn starts_within(&self, bytes: &Range<u64>) -> Range<u64> {
        let first = self.runs.range(..=bytes.start).next_back().filter(|(_, run)| bytes.start < run.end);
        first.map_or(bytes.start, |(start, _)| *start)..bytes.end.max(bytes.start)
    }
}

impl Usage {
    fn note(&mut self, bytes: Range<u64>) {
        if bytes.start < self.read_to {
            self.credit = CREDIT_MAX.min(self.credit + 1);
        }
        self.reads = self.reads.saturating_add(1);
        self.read_to = self.read_to.max(bytes.end);
    }
}
