//! Readings of an owner's clock, by which an asker says when its caller was last seen waiting.
//!
//! **A reading never runs ahead of the clock that it was taken from.** The asker adds the time for which it has had it, less
//! what the two clocks' rates may differ by. So only lengths of time are compared, as for a lease.

use std::cell::RefCell;
use std::collections::BTreeMap;

use allmend_env::{Instant, now};
use allmend_format::{NodeId, Slot};
use serde::{Deserialize, Serialize};

/// One part in so many of the asker's time is not counted. Clocks' rates differ by up to 2%.
const DRIFT: u32 = 32;

/// What an owner's clock has shown.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Reading(Option<u64>);

impl Reading {
    pub fn now() -> Self {
        Self(Some(now().as_nanos()))
    }

    /// The moment that it stands for, on the owner. One that lies ahead is from a clock that has stood still, and proves nothing.
    pub fn moment(self) -> Option<Instant> {
        self.0.map(Instant::from_nanos).filter(|moment| *moment <= now())
    }

    /// What the clock shows at least, if this reading `came` then.
    fn advanced_since(self, came: Instant) -> Self {
        let passed = came.elapsed();
        Self(self.0.map(|nanos| nanos.saturating_add((passed - passed / DRIFT).as_nanos() as u64)))
    }
}

/// Each owner's best reading, and when it came. That is not always the last, which may have lain in a queue.
#[derive(Default)]
pub(super) struct Readings(RefCell<BTreeMap<Slot, (NodeId, Reading, Instant)>>);

impl Readings {
    /// What the clock of `owner` shows at least.
    pub fn of(&self, owner: NodeId) -> Reading {
        match self.0.borrow().get(&owner.slot) {
            Some(&(node, reading, came)) if node == owner => reading.advanced_since(came),
            _ => Reading::default(),
        }
    }

    /// Notes a `reading` that has just come.
    pub fn note(&self, owner: NodeId, reading: Reading) {
        if reading.0 > self.of(owner).0 {
            self.0.borrow_mut().insert(owner.slot, (owner, reading, now()));
        }
    }
}
