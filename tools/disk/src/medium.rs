//! Sectors as initiators see them: the store, overlaid with a cache that dies with the process.
//!
//! Each sector is read, written or swapped whole; nothing larger is promised. Chunks are locked one at a
//! time, so initiators that work in different places never meet here.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, RwLock};

use allmend_iscsi::SECTOR_BYTES;

use crate::store::{CHUNK_BYTES, Store, pieces, within};
use crate::{SECTOR, held};

const SHARDS: u64 = 509;
/// A shard's cache is written out once it has more sectors than this. That bounds all caches together at
/// 256 MiB, plus one write for each shard.
const SHARD_SECTORS_MAX: usize = 1024;

/// Sectors newer than the store, by offset.
type Cache = BTreeMap<u64, Box<[u8; SECTOR_BYTES]>>;

/// The cache and the lock of some chunks. It is aligned so that two shards' locks never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Shard(RwLock<Cache>);

/// Where a write goes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Depth {
    /// Readable, but lost in a crash.
    Cache,
    /// Durable at the next sync.
    Store,
}

pub(crate) struct Medium {
    pub store: Arc<dyn Store>,
    shards: Vec<Shard>,
}

impl Medium {
    pub fn new(store: Arc<dyn Store>) -> Medium {
        Medium { store, shards: (0..SHARDS).map(|_| Shard::default()).collect() }
    }

    fn shard(&self, offset: u64) -> &RwLock<Cache> {
        &self.shards[(offset / CHUNK_BYTES % SHARDS) as usize].0
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut data = vec![0; (range.end - range.start) as usize];
        for piece in pieces(range.clone(), CHUNK_BYTES) {
            let cache = held(self.shard(piece.start).read());
            self.read_locked(&cache, piece.start, &mut data[within(range.start, &piece)])?;
        }
        Ok(data)
    }

    pub fn write(&self, offset: u64, data: &[u8], depth: Depth) -> io::Result<()> {
        pieces(offset..offset + data.len() as u64, CHUNK_BYTES).try_for_each(|piece| {
            let mut cache = held(self.shard(piece.start).write());
            self.write_locked(&mut cache, piece.start, &data[within(offset, &piece)], depth)
        })
    }

    /// Replaces one sector if it holds `expected`. If not, tells where the first difference is.
    pub fn swap(&self, offset: u64, expected: &[u8], new: &[u8], depth: Depth) -> io::Result<Option<usize>> {
        let mut cache = held(self.shard(offset).write());
        let mut present = [0; SECTOR_BYTES];
        self.read_locked(&cache, offset, &mut present)?;
        let difference = first_difference(&present, expected);
        if difference.is_none() {
            self.write_locked(&mut cache, offset, new, depth)?;
        }
        Ok(difference)
    }

    /// Makes part of one chunk read as zeros.
    pub fn unmap(&self, piece: Range<u64>) -> io::Result<()> {
        let mut cache = held(self.shard(piece.start).write());
        self.store.unmap(piece.clone())?;
        cache.extract_if(piece, |_, _| true).for_each(drop);
        Ok(())
    }

    /// Inverts one bit, counted from the lowest of the byte at `offset`.
    pub fn flip(&self, offset: u64, bit: u8) -> io::Result<()> {
        let mut cache = held(self.shard(offset).write());
        let (start, mut sector) = (offset - offset % SECTOR, [0; SECTOR_BYTES]);
        self.read_locked(&cache, start, &mut sector)?;
        sector[(offset - start) as usize] ^= 1 << (bit % 8);
        self.write_locked(&mut cache, start, &sector, Depth::Store)
    }

    /// Makes durable all that can now be read in the range.
    pub async fn persist(&self, range: Range<u64>) -> io::Result<()> {
        for piece in pieces(range.clone(), CHUNK_BYTES).take(self.shards.len()) {
            if !held(self.shard(piece.start).read()).is_empty() {
                let mut cache = held(self.shard(piece.start).write());
                self.destage(&mut cache, range.clone())?;
            }
        }
        self.store.sync(range).finish().await
    }

    /// How many sectors a crash would lose now.
    pub fn cached_sectors(&self) -> u64 {
        self.shards.iter().map(|shard| held(shard.0.read()).len() as u64).sum()
    }

    fn read_locked(&self, cache: &Cache, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.store.read(offset, buffer)?;
        for (&start, sector) in cache.range(offset..offset + buffer.len() as u64) {
            buffer[within(offset, &(start..start + SECTOR))].copy_from_slice(&sector[..]);
        }
        Ok(())
    }

    fn write_locked(&self, cache: &mut Cache, offset: u64, data: &[u8], depth: Depth) -> io::Result<()> {
        if depth == Depth::Store {
            self.store.write(offset, data)?;
            cache.extract_if(offset..offset + data.len() as u64, |_, _| true).for_each(drop);
            return Ok(());
        }
        if cache.len() > SHARD_SECTORS_MAX {
            self.destage(cache, 0..u64::MAX)?;
        }
        let sectors = data.as_chunks().0.iter().map(|&sector| Box::new(sector));
        cache.extend((offset..).step_by(SECTOR_BYTES).zip(sectors));
        Ok(())
    }

    /// Moves a range's cached sectors to the store, a run of neighbours at a time.
    fn destage(&self, cache: &mut Cache, range: Range<u64>) -> io::Result<()> {
        while let Some((&start, _)) = cache.range(range.clone()).next() {
            let end = range.end.min((start / CHUNK_BYTES + 1) * CHUNK_BYTES);
            let mut run = Vec::new();
            for (&offset, sector) in cache.range(start..end) {
                if offset != start + run.len() as u64 {
                    break;
                }
                run.extend_from_slice(&sector[..]);
            }
            self.write_locked(cache, start, &run, Depth::Store)?;
        }
        Ok(())
    }
}

pub(crate) fn first_difference(present: &[u8], expected: &[u8]) -> Option<usize> {
    present.iter().zip(expected).position(|(present, expected)| present != expected)
}
