//! Telling the keepers which new keys their creator no longer holds exclusively, without a message for each.
//!
//! A keeper that lists nobody for a born key must assume that its creator has it. If that creator is silent,
//! everything that it ever made would wait for its replay. So it publishes *watermarks* in its heartbeat: it
//! holds no key with a lower serial exclusively *by birth*, and will create none. That is a release like any
//! other, true for ever. A key that stays in use is asked for under a ticket, so that the watermark can pass.

use std::collections::{BTreeMap, BTreeSet};

use allmend_format::NodeId;
use serde::{Deserialize, Serialize};

use crate::Key;

/// From this serial on the watermark is withdrawn, long before the serials start again from zero.
const SERIAL_MAX: u32 = u32::MAX - (1 << 28);

/// The most spaces that get a watermark, so that all fit in a heartbeat.
const SPACES_MAX: usize = 6;

/// One creator's watermark for each space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    pub creator: NodeId,
    serials: Vec<(u8, u32)>,
}

impl Watermarks {
    pub(crate) fn cover(&self, key: Key) -> bool {
        key.born == Some(self.creator)
            && self.serials.iter().any(|(space, serial)| *space == key.space && key.serial < *serial)
    }
}

/// This node's own new keys, as space, serial and id.
#[derive(Default)]
pub(crate) struct Births {
    expected: BTreeSet<(u8, u32, u64)>,
    held: BTreeSet<(u8, u32, u64)>,
    /// For each space, the serial after the newest.
    next: BTreeMap<u8, u32>,
    published: Option<Watermarks>,
    /// For each space, the serial after the newest that has been evicted without ever having left the node.
    evicted: BTreeMap<u8, u32>,
    /// The keepers that are to be told of that (see `let_go`).
    pub recalled_in_vain: BTreeSet<NodeId>,
}

fn by_age(key: Key) -> (u8, u32, u64) {
    (key.space, key.serial, key.id)
}

impl Births {
    /// Keeps the watermark below `key`, which is about to be created.
    pub(crate) fn expect(&mut self, key: Key) {
        self.expected.insert(by_age(key));
    }

    pub(crate) fn stop_expecting(&mut self, key: Key) {
        self.expected.remove(&by_age(key));
    }

    pub(crate) fn hold(&mut self, key: Key) {
        assert!(!self.published.iter().any(|marks| marks.cover(key)), "{key} is created below the watermark");
        self.held.insert(by_age(key));
        let (next, after) = (self.next.entry(key.space).or_default(), key.serial.saturating_add(1));
        if *next < after || *next > SERIAL_MAX && after < SERIAL_MAX / 2 {
            *next = after;
        }
    }

    /// Notes that `key` is no longer held exclusively by birth.
    pub(crate) fn settle(&mut self, key: Key) {
        self.held.remove(&by_age(key));
    }

    pub(crate) fn note_eviction(&mut self, key: Key) {
        let evicted = self.evicted.entry(key.space).or_default();
        *evicted = key.serial.saturating_add(1).max(*evicted);
    }

    /// The keepers that have recalled this node in vain, and its watermarks as far as its evictions have come.
    pub(crate) fn take_let_go(&mut self) -> Option<(BTreeSet<NodeId>, Watermarks)> {
        let keepers = std::mem::take(&mut self.recalled_in_vain);
        let mut marks =
            self.published.as_ref().filter(|_| !keepers.is_empty() && !self.evicted.is_empty())?.clone();
        for (space, serial) in &mut marks.serials {
            *serial = self.evicted.get(space).map_or(0, |evicted| *evicted.min(serial));
        }
        Some((keepers, marks))
    }

    /// The watermarks as they stand, if they have changed since they were last taken.
    pub(crate) fn take_news(&mut self, creator: NodeId) -> Option<&Watermarks> {
        let watermark = |(&space, &next): (&u8, &u32)| {
            let open = || {
                [&self.expected, &self.held]
                    .map(|keys| keys.range((space, 0, 0)..=(space, u32::MAX, u64::MAX)))
            };
            let is_near_the_end =
                open().into_iter().filter_map(|mut keys| keys.next_back()).any(|key| key.1 > SERIAL_MAX);
            let lowest =
                open().into_iter().filter_map(|mut keys| keys.next()).map(|key| key.1).fold(next, u32::min);
            (space, if is_near_the_end || next > SERIAL_MAX { 0 } else { lowest })
        };
        let marks =
            Watermarks { creator, serials: self.next.iter().take(SPACES_MAX).map(watermark).collect() };
        (self.published.as_ref() != Some(&marks)).then(|| &*self.published.insert(marks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuzz::NODES;

    #[test]
    fn the_watermark_is_withdrawn_before_the_serials_wrap_and_then_rises_again() {
        let mut births = Births::default();
        let key = |serial| Key { space: 2, id: 0, serial, born: Some(NODES[0]) };
        let mut covers_first_after = |serial| {
            births.hold(key(serial));
            births.settle(key(serial));
            births.take_news(NODES[0]);
            births.published.as_ref().unwrap().cover(key(0))
        };
        assert_eq!([9, SERIAL_MAX + 9, u32::MAX, 1].map(&mut covers_first_after), [true, false, false, true]);
    }
}
