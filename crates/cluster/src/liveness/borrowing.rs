//! The slots that a registrant holds besides its own. `recovery::free_slots` borrows them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allmend_env::Instant;
use allmend_format::Slot;
use allmend_format::slot::Control;

/// A slot is not borrowed twice within this time, unless a node has died in it since.
const AGAIN_AFTER: Duration = Duration::from_secs(60);

/// What one registrant has borrowed.
#[derive(Default)]
pub(crate) struct Borrowing {
    /// The slots that it has now, or is about to have.
    pub held: RefCell<BTreeSet<Slot>>,
    /// When it last had each slot, and that slot's count of recoveries then.
    pub last: RefCell<BTreeMap<Slot, (Instant, u32)>>,
    /// Set whenever one of its replays has found no room.
    pub lacked_room: Cell<bool>,
}

impl Borrowing {
    pub fn holds(&self, slot: Slot) -> bool {
        self.held.borrow().contains(&slot)
    }

    pub fn is_due(&self, slot: Slot, control: &Control) -> bool {
        let is_stale = |(at, recoveries): &(Instant, u32)| {
            at.elapsed() >= AGAIN_AFTER || *recoveries != control.recoveries
        };
        control.tenant.is_none() && !self.holds(slot) && self.last.borrow().get(&slot).is_none_or(is_stale)
    }
}
