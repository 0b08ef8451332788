//! The overwritten blocks of a buffer that have space reserved for a new place (see `data/out_of_place.rs`).

use std::collections::BTreeSet;

use allmend_format::item::Mapping;

/// Their numbers in the file.
#[derive(Default)]
pub(crate) struct Moving(pub BTreeSet<u64>);

impl Moving {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn join(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Whether the first block of `mapping` gets a new place.
    pub fn takes(&self, mapping: Mapping) -> bool {
        mapping.written && self.0.contains(&mapping.index)
    }

    /// The start of `mapping`, as far as its blocks fare alike.
    pub fn uniform_start(&self, mapping: Mapping) -> Mapping {
        let blocks = mapping.index..mapping.end();
        let end = match self.takes(mapping) {
            true => blocks.into_iter().find(|block| !self.0.contains(block)),
            false => self.0.range(blocks).next().copied().filter(|_| mapping.written),
        };
        end.and_then(|end| mapping.clip(mapping.index, end)).unwrap_or(mapping)
    }
}
