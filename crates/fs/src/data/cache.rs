//! Reading through the node's cache (`inode/contents.rs`), and filling it.
//!
//! The cache is only a short cut. Whenever it lacks room or its read of the disk fails, the caller reads just what it
//! wants without it, so a bad sector fails only the reads that include it.

use std::ops::Range;
use std::sync::Arc;

use allmend_env::{self as env, reached};
use allmend_format::inode::{FileKind, Flag};
use bytes::Bytes;

use super::read_ahead::{Sizes, Stream};
use super::{BLOCK, blocks_of};
use crate::blocks::Reason;
use crate::inode::tree::Tree;
use crate::inode::{Contents, Exclusive, Inode, Piece, Shared};
use crate::{Fs, Handle, Result};

/// A larger file takes longer to use than to wait for, so a walk does not prefetch it.
const PREFETCHED_BYTES_MAX: u64 = 64 << 10;

/// No stream is read ahead while this many runs are on their way. They would only queue before the reads that are waited for.
const AWAITED_RUNS_MAX: u64 = 32;

/// A write-back of at most this much is a record of a log or a database, and is kept whole.
const RECORD_BYTES_MAX: usize = 64 << 10;

/// Lets any thread answer reads through one handle from the cache. See [`Fs::cached_reader`].
#[derive(Clone)]
pub struct CachedReader {
    contents: Arc<Contents>,
    stream: Arc<Stream>,
    sizes: Sizes,
}

impl CachedReader {
    /// What [`Fs::read_pieces`] would return now. `None` if that must be called instead: the bytes are not here, more are
    /// to be read ahead, or the file may have changed.
    pub fn read(&self, offset: u64, length: usize) -> Option<Vec<Bytes>> {
        let mut state = self.contents.lock();
        let (size, _) = state.open.filter(|(_, until)| env::now() < *until)?;
        let bytes = offset..offset.saturating_add(length as u64).min(size);
        if bytes.is_empty() {
            return Some(Vec::new());
        }
        let length = self.stream.length_with(&bytes);
        if length > 0
            && state.first_gap(bytes.end..self.sizes.ahead_of(bytes.end, length).min(size)).is_some()
        {
            return None;
        }
        let pieces = state.read(bytes.clone())?;
        self.stream.advance(bytes.end, length);
        Some(pieces)
    }
}

impl Fs {
    /// A reader for other threads, if the file has cached bytes and nothing keeps them from being its contents. It works
    /// until the present lease ends, the lock is recalled or anybody here locks the file to change it. Another call renews it,
    /// unless the bytes have been dropped meanwhile. It knows nothing of stores to a mapping.
    pub fn cached_reader(&self, handle: &Handle) -> Option<CachedReader> {
        let locked = self.shared_at_once(handle.file()).filter(|it| is_cacheable(it))?;
        let contents = Arc::clone(locked.contents.borrow().as_ref()?);
        contents.lock().open = Some((locked.size(), self.valid_until(&locked)));
        Some(CachedReader { contents, stream: handle.stream.clone(), sizes: self.fetch_sizes() })
    }

    /// Whether the file is small enough to be prefetched, and none of it is cached.
    pub(crate) fn lacks_contents(&self, inode: &Inode) -> bool {
        inode.contents.borrow().is_none()
            && is_cacheable(inode)
            && (1..=PREFETCHED_BYTES_MAX.min(self.room_for_bytes() / 4)).contains(&inode.fields().size.get())
    }

    /// Reads the whole of a small file into the cache, for a walk that reads what it finds.
    pub(crate) async fn prefetch_contents(&self, locked: Shared) -> Result<()> {
        let size = locked.fields().size.get();
        if self.lacks_contents(&locked) {
            let contents = Arc::clone(&self.contents_of(&locked));
            self.start_reads(&locked, &contents, 0..size, Reason::Walk).await?;
            drop(locked);
            contents.arrived(&(0..size)).await;
        }
        Ok(())
    }

    /// The stored `bytes` of the file, if they are cached or on their way.
    pub(super) async fn read_if_cached(
        &self,
        locked: &Shared,
        bytes: Range<u64>,
    ) -> Result<Option<Vec<Bytes>>> {
        let Some(contents) = locked.contents.borrow().as_deref().cloned() else { return Ok(None) };
        contents.arrived(&bytes).await;
        self.expect_not_void(locked.id)?;
        Ok(contents.lock().read(bytes))
    }

    /// Caches what a write-back that needed old bytes has `written`, since the next one is likely to need the same.
    pub(super) fn keep_written(&self, locked: &Exclusive, written: Vec<(u64, Bytes)>) {
        if !written.is_empty() && is_cacheable(locked) {
            written.iter().for_each(|(index, data)| self.contents_of(locked).add(index * BLOCK, data));
            self.evict_bytes();
        }
    }

    /// Sends for the stored `bytes` of the file, and for what the next reads of `stream` are likely to want.
    pub(super) async fn fetch_for(&self, locked: &Shared, stream: &Stream, bytes: Range<u64>) {
        let (sizes, room) = (self.fetch_sizes(), self.room_for_bytes());
        if !is_cacheable(locked) || (bytes.end - bytes.start).max(sizes.tile) > room / 4 {
            return;
        }
        let (contents, mut length) = (Arc::clone(&self.contents_of(locked)), stream.length_with(&bytes));
        let is_miss = contents.lock().first_gap(bytes.clone()).is_some();
        if is_miss {
            // If it had been read ahead, that was further than the cache could keep.
            length = length.min((bytes.end - bytes.start).max(sizes.tile));
        } else {
            reached("a read was answered from the node's cache");
        }
        stream.advance(bytes.end, length);
        let is_busy = self.byte_cache.awaited_bytes.get() >= (AWAITED_RUNS_MAX * sizes.run).min(room / 4);
        let is_guess = length == 0 && is_miss && self.byte_cache.should_guess();
        let wanted = match length {
            0 if is_guess => sizes.around(&bytes),
            1.. if !is_busy => bytes.start..sizes.ahead_of(bytes.end, length),
            _ => bytes.clone(),
        };
        let wanted = wanted.start..wanted.end.min(locked.fields().size.get());
        let gap = Some(contents.lock())
            .filter(|state| !state.has_failed)
            .and_then(|it| it.first_gap(wanted.clone()));
        if let Some(gap) = gap {
            let is_guess = is_guess && blocks_of(wanted.clone()) != blocks_of(bytes);
            let reason = if is_guess { Reason::Guess } else { Reason::Wanted };
            // The tree may be damaged where the caller does not look. If it does look there, it finds out.
            _ = Box::pin(self.start_reads(locked, &contents, gap.start..wanted.end, reason)).await;
        }
    }

    /// Starts a read for each block of `bytes` that is neither cached nor on its way.
    async fn start_reads(
        &self,
        locked: &Shared,
        contents: &Arc<Contents>,
        bytes: Range<u64>,
        reason: Reason,
    ) -> Result<()> {
        let (blocks, run_bytes) = (blocks_of(bytes), self.fetch_sizes().run);
        let tree = Tree::of(self, locked);
        // The leaves of checksums follow those of the mappings, so a frame waits once for all of them.
        tree.read_ahead_on_miss(blocks.start).await?;
        let mut mappings = tree.mappings(blocks.clone()).await?;
        mappings.retain(|mapping| mapping.written);
        let (sums, size) = (self.expected_sums(locked, blocks.clone()).await?, locked.fields().size.get());
        let mut at = blocks.start * BLOCK;
        while let Some(gap) = { contents.lock().first_gap(at..blocks.end * BLOCK) } {
            let run = blocks_of(gap.start..gap.end.min((gap.start + 1).next_multiple_of(run_bytes)));
            let next = mappings.get(mappings.partition_point(|mapping| mapping.end() <= run.start));
            let next = next.and_then(|mapping| mapping.clip(run.start, run.end));
            let stored = next.filter(|mapping| mapping.index == run.start);
            at = BLOCK * stored.map_or(next.map_or(run.end, |next| next.index), |stored| stored.end());
            let place = self.byte_cache.expect(contents, gap.start..at, reason == Reason::Guess);
            let Some(stored) = stored else {
                place.fill_with_zeros();
                continue;
            };
            let (store, sums) = (self.store.clone(), sums.over(stored.index..stored.end()));
            env::spawn(async move {
                if let Ok(Ok(bytes)) = store.read(stored, sums, size, reason).await {
                    place.fill(bytes);
                }
            });
        }
        self.evict_bytes();
        Ok(())
    }

    fn fetch_sizes(&self) -> Sizes {
        Sizes::for_cache(self.byte_cache.total_bytes)
    }
}

/// What [`Fs::keep_written`] is to have of `pieces`, which are in order: a record, or else a last block that `size` leaves open.
pub(super) fn worth_keeping(pieces: &[Piece], size: u64) -> Vec<(u64, Bytes)> {
    if pieces.iter().map(|piece| piece.data.len()).sum::<usize>() <= RECORD_BYTES_MAX {
        return pieces.iter().map(|piece| (piece.mapping.index, piece.data.clone())).collect();
    }
    let last = pieces.last().filter(|piece| piece.mapping.end() * BLOCK > size);
    Vec::from_iter(last.map(|it| (it.mapping.end() - 1, it.data.slice(it.data.len() - BLOCK as usize..))))
}

/// Whether the file's bytes are just what its blocks hold. A commit that ends this drops what is cached.
fn is_cacheable(inode: &Inode) -> bool {
    let fields = inode.fields();
    fields.kind() == FileKind::Regular && !fields.has(Flag::Inline) && fields.unfinished_hole().is_none()
}
