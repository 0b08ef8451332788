//! What lies behind the disk and outlasts its crashes.

mod files;
#[cfg(feature = "sim")]
mod memory;
mod record;
mod syncer;

use std::io;
use std::ops::Range;

pub(crate) use files::FileStore;
#[cfg(feature = "sim")]
pub(crate) use memory::MemoryStore;
use tokio::sync::oneshot;

/// No read, write or unmap of a store crosses a multiple of this.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

/// Sparse storage, in which what was never written reads as zeros.
pub(crate) trait Store: Send + Sync {
    fn capacity_bytes(&self) -> u64;

    /// What tells this disk from every other.
    fn serial(&self) -> u64;

    /// Whether making something durable takes long enough to be kept off an event loop.
    fn syncs_slowly(&self) -> bool;

    /// Fills a buffer that holds zeros.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    fn unmap(&self, range: Range<u64>) -> io::Result<()>;

    /// Starts making durable every change to the range that has returned.
    fn sync(&self, range: Range<u64>) -> Syncs;

    /// The last record saved; empty at first.
    fn load_record(&self) -> Vec<u8>;

    /// Replaces the one small record, atomically and durably, even when the host's disk is full.
    fn save_record(&self, record: &[u8]) -> io::Result<()>;
}

/// Syncs under way.
#[derive(Default)]
#[must_use]
pub(crate) struct Syncs(Vec<oneshot::Receiver<Result<(), io::ErrorKind>>>);

impl Syncs {
    pub async fn finish(self) -> io::Result<()> {
        for sync in self.0 {
            sync.await.map_err(io::Error::other)??;
        }
        Ok(())
    }
}

/// Cuts a range at every multiple of `step`.
pub(crate) fn pieces(range: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    let piece =
        move |start: u64| (start < range.end).then(|| start..range.end.min((start / step + 1) * step));
    std::iter::successors(piece(range.start), move |last| piece(last.end))
}

/// Where `piece` lies in a buffer that begins at `offset`.
pub(crate) fn within(offset: u64, piece: &Range<u64>) -> Range<usize> {
    (piece.start - offset) as usize..(piece.end - offset) as usize
}
