//! The values that holders have sent. Each is kept until its key is next granted exclusively.
//!
//! Each spares every later reader a read from the disk. Those asked for least recently make room, in whichever partition:
//! keys that were made in a row share one, so a few partitions have most of the values that are wanted.

use bytes::Bytes;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;

use crate::Key;

/// How much a node keeps.
const BYTES_MAX: usize = 16 << 20;

/// Names one arbiter of this node. A value is good only for the one that took it, since no other has seen every writer since.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Term(u64);

#[derive(Default)]
pub(crate) struct Values {
    by_use: LinkedHashMap<Key, (Term, Bytes), FxBuildHasher>,
    bytes: usize,
    last_term: Term,
}

impl Values {
    pub(super) fn begin_term(&mut self) -> Term {
        self.last_term.0 += 1;
        self.last_term
    }

    /// Keeps a copy, since `value` may be a small part of a large message.
    pub(super) fn insert(&mut self, term: Term, key: Key, value: &[u8]) {
        self.remove(term, key);
        self.by_use.insert(key, (term, Bytes::copy_from_slice(value)));
        self.bytes += cost(value);
        while self.bytes > BYTES_MAX
            && let Some((_, (_, oldest))) = self.by_use.pop_front()
        {
            self.bytes -= cost(&oldest);
        }
    }

    pub(super) fn get(&mut self, term: Term, key: Key) -> Option<Bytes> {
        self.by_use.to_back(&key).filter(|(its, _)| *its == term).map(|(_, value)| value.clone())
    }

    pub(super) fn remove(&mut self, term: Term, key: Key) -> Option<Bytes> {
        let (its, value) = self.by_use.remove(&key)?;
        self.bytes -= cost(&value);
        (its == term).then_some(value)
    }
}

fn cost(value: &[u8]) -> usize {
    value.len() + size_of::<(Key, Term, Bytes)>()
}
