//! Which locks this node hands on most often, counted in bounded memory.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use crate::{Hot, Key};

const KEYS_MAX: usize = 512;
const SHOWN: usize = 10;

/// Handoffs by key. When the table is full, all counts are halved and the zeros dropped.
#[derive(Default)]
pub(super) struct Heat(FxHashMap<Key, u64>);

impl Heat {
    pub(super) fn count(&mut self, key: Key) {
        while self.0.len() >= KEYS_MAX {
            self.0.retain(|_, handoffs| {
                *handoffs /= 2;
                *handoffs > 0
            });
        }
        *self.0.entry(key).or_default() += 1;
    }

    pub(super) fn take_hottest(&mut self) -> Vec<Hot> {
        let mut all: Vec<_> = self.0.drain().map(|(key, handoffs)| Hot { key, handoffs }).collect();
        all.sort_by_key(|hot| (Reverse(hot.handoffs), hot.key));
        all.truncate(SHOWN);
        all
    }
}
