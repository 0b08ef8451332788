//! The values that exclusive holders sent along with their releases. Each is kept until its key is next
//! granted exclusively.
//!
//! Each spares every later reader a read from the disk. Those asked for least recently make room.

use bytes::Bytes;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Key;

/// How much is kept for each partition.
const BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Values {
    by_use: LinkedHashMap<Key, Bytes, FxBuildHasher>,
    bytes: usize,
}

impl Values {
    /// Keeps a copy, since `value` may be a small part of a large message.
    pub(super) fn insert(&mut self, key: Key, value: &[u8]) {
        self.remove(key);
        self.by_use.insert(key, Bytes::copy_from_slice(value));
        self.bytes += cost(value);
        while self.bytes > BYTES_MAX
            && let Some((_, oldest)) = self.by_use.pop_front()
        {
            self.bytes -= cost(&oldest);
        }
    }

    pub(super) fn get(&mut self, key: Key) -> Option<Bytes> {
        self.by_use.to_back(&key).cloned()
    }

    pub(super) fn remove(&mut self, key: Key) -> Option<Bytes> {
        self.by_use.remove(&key).inspect(|value| self.bytes -= cost(value))
    }
}

fn cost(value: &[u8]) -> usize {
    value.len() + size_of::<(Key, Bytes)>()
}
