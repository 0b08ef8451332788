//! A store in memory, for the simulator. Whatever reaches it counts as durable.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use super::{Store, Syncs, pieces, within};
use crate::held;

const PAGE_BYTES: u64 = 4096;

pub(crate) struct MemoryStore {
    capacity_bytes: AtomicU64,
    /// How much storage there is behind it.
    backing_bytes: AtomicU64,
    serial: u64,
    pages: Mutex<BTreeMap<u64, Box<[u8]>>>,
    /// The pages whose storage a snapshot shares.
    shared: Mutex<BTreeSet<u64>>,
    record: Mutex<Vec<u8>>,
}

impl MemoryStore {
    pub fn new(capacity_bytes: u64, serial: u64) -> MemoryStore {
        MemoryStore {
            capacity_bytes: capacity_bytes.into(),
            backing_bytes: u64::MAX.into(),
            serial,
            pages: Mutex::default(),
            shared: Mutex::default(),
            record: Mutex::default(),
        }
    }

    pub fn mapped_bytes(&self) -> u64 {
        held(self.pages.lock()).len() as u64 * PAGE_BYTES
    }

    pub fn set_backing_bytes(&self, bytes: u64) {
        self.backing_bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn share_with_snapshot(&self, range: Range<u64>) {
        let pages = held(self.pages.lock());
        held(self.shared.lock()).extend(pages.range(range).map(|(start, _)| *start));
    }

    pub fn enlarge(&self, capacity_bytes: u64) {
        self.capacity_bytes.fetch_max(capacity_bytes, Ordering::Relaxed);
    }
}

/// Each page that the range touches, by its offset, and the part of the range that lies in it.
fn pages_of(range: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    pieces(range, PAGE_BYTES).map(|piece| (piece.start - piece.start % PAGE_BYTES, piece))
}

impl Store for MemoryStore {
    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    fn serial(&self) -> u64 {
        self.serial
    }

    fn syncs_slowly(&self) -> bool {
        false
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let pages = held(self.pages.lock());
        for (start, piece) in pages_of(offset..offset + buffer.len() as u64) {
            if let Some(page) = pages.get(&start) {
                buffer[within(offset, &piece)].copy_from_slice(&page[within(start, &piece)]);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut pages = held(self.pages.lock());
        for (start, piece) in pages_of(offset..offset + data.len() as u64) {
            let is_full = (pages.len() as u64 + 1) * PAGE_BYTES > self.backing_bytes.load(Ordering::Relaxed);
            let mut shared = held(self.shared.lock());
            if is_full && (!pages.contains_key(&start) || shared.contains(&start)) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            if shared.remove(&start) {
                self.backing_bytes.fetch_sub(PAGE_BYTES, Ordering::Relaxed);
            }
            let page = pages.entry(start).or_insert_with(|| vec![0; PAGE_BYTES as usize].into());
            page[within(start, &piece)].copy_from_slice(&data[within(offset, &piece)]);
        }
        Ok(())
    }

    fn unmap(&self, range: Range<u64>) -> io::Result<()> {
        let mut pages = held(self.pages.lock());
        for (start, piece) in pages_of(range) {
            if piece.end - piece.start == PAGE_BYTES {
                pages.remove(&start);
            } else if let Some(page) = pages.get_mut(&start) {
                page[within(start, &piece)].fill(0);
            }
        }
        Ok(())
    }

    fn sync(&self, _: Range<u64>) -> Syncs {
        Syncs::default()
    }

    fn load_record(&self) -> Vec<u8> {
        held(self.record.lock()).clone()
    }

    fn save_record(&self, record: &[u8]) -> io::Result<()> {
        *held(self.record.lock()) = record.to_vec();
        Ok(())
    }
}
