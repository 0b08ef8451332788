//! Writes that are past recall, as when a controller has passed them on to its partner or to its drives.
//!
//! Such a write lands even if its initiator has been preempted meanwhile. The key goes at once, but whatever
//! promises that commands have ended, be it the preemption, a reset or a new login, has to wait for it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::held;
use crate::reservations::Port;

const DRAIN_POLL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Backend(Mutex<Writes>);

#[derive(Default)]
struct Writes {
    /// Whose they are, by their numbers.
    pending: BTreeMap<u64, Port>,
    next_number: u64,
}

/// One write in the back end. It is over when this is dropped.
pub(crate) struct Accepted {
    backend: Arc<Backend>,
    number: u64,
}

impl Backend {
    pub fn accept(self: &Arc<Self>, port: &Port) -> Accepted {
        let Writes { pending, next_number } = &mut *held(self.0.lock());
        *next_number += 1;
        pending.insert(*next_number, port.clone());
        Accepted { backend: self.clone(), number: *next_number }
    }

    /// Waits for the writes of the `chosen` ports that have been accepted so far.
    pub async fn drain(&self, chosen: impl Fn(&Port) -> bool) {
        let last = held(self.0.lock()).next_number;
        while held(self.0.lock()).pending.range(..=last).any(|(_, port)| chosen(port)) {
            Box::pin(allmend_env::sleep(DRAIN_POLL)).await;
        }
    }

    /// Loses the writes of the `chosen` ports. They never land.
    pub fn lose(&self, chosen: impl Fn(&Port) -> bool) {
        held(self.0.lock()).pending.retain(|_, port| !chosen(port));
    }
}

impl Accepted {
    /// Makes a change to the medium, unless the write has been lost.
    pub fn land<T>(&self, change: impl FnOnce() -> T) -> Option<T> {
        held(self.backend.0.lock()).pending.contains_key(&self.number).then(change)
    }
}

impl Drop for Accepted {
    fn drop(&mut self) {
        held(self.backend.0.lock()).pending.remove(&self.number);
    }
}
