//! The overwritten blocks of a buffer that have space reserved for a new place (see `data/out_of_place.rs`).

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use allmend_format::item::Mapping;

use crate::space::Claim;

#[derive(Default)]
pub(crate) struct Moving {
    /// Their numbers in the file.
    pub blocks: BTreeSet<u64>,
    /// The places that some of them have already, instead of a reservation.
    pub places: RefCell<VecDeque<Claim>>,
}

impl Moving {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn join(&mut self, other: Self) {
        self.blocks.extend(other.blocks);
        self.places.get_mut().extend(other.places.into_inner());
    }

    /// The next place, for up to so many `blocks`.
    pub fn next_place(&self, blocks: u64) -> Option<Claim> {
        let mut places = self.places.borrow_mut();
        match places.front_mut()? {
            long if long.extent().blocks > blocks => Some(long.split_to(blocks)),
            _ => places.pop_front(),
        }
    }

    /// Whether the first block of `mapping` gets a new place.
    pub fn takes(&self, mapping: Mapping) -> bool {
        mapping.written && self.blocks.contains(&mapping.index)
    }

    /// The start of `mapping`, as far as its blocks fare alike.
    pub fn uniform_start(&self, mapping: Mapping) -> Mapping {
        let blocks = mapping.index..mapping.end();
        let end = match self.takes(mapping) {
            true => blocks.into_iter().find(|block| !self.blocks.contains(block)),
            false => self.blocks.range(blocks).next().copied().filter(|_| mapping.written),
        };
        end.and_then(|end| mapping.clip(mapping.index, end)).unwrap_or(mapping)
    }
}
