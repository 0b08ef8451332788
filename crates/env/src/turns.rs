//! Keeping each turn of the event loop short.
//!
//! A node's heartbeat shares one thread with every user's call, and an `await` on something that is cached
//! does not yield. So a loop whose length a user can choose needs a [`Pace`].

use std::cell::Cell;

/// Steps are taken to cost a few microseconds each.
const STEPS_IN_A_TURN: u32 = 512;

/// Lets the other tasks run now and then during long work. It counts steps and not time, so that a
/// simulation repeats.
#[derive(Default)]
pub struct Pace {
    steps: Cell<u32>,
}

impl Pace {
    /// Counts one step, and yields if the turn has had its share.
    pub async fn step(&self) {
        self.steps.update(|steps| (steps + 1) % STEPS_IN_A_TURN);
        if self.steps.get() == 0 {
            Box::pin(crate::yield_now()).await;
        }
    }
}

/// For tests: panics if a timer is ever kept waiting for more than `$ALLMEND_TURN_MAX_MS`, be it by one task
/// or by a crowd of them. Only this thread's own processor time counts, so neither a busy machine nor a
/// pause can set it off.
#[cfg(feature = "faults")]
pub(crate) fn forbid_long_turns() {
    use std::time::Duration;

    use rustix::time::{ClockId, clock_gettime};

    const PERIOD: Duration = Duration::from_millis(100);

    let Ok(limit) = std::env::var("ALLMEND_TURN_MAX_MS") else { return };
    let limit = Duration::from_millis(limit.parse().expect("ALLMEND_TURN_MAX_MS is a number"));
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is never negative");
    crate::spawn(async move {
        loop {
            let before = used();
            tokio::time::sleep(PERIOD).await;
            let held = (used() - before).saturating_sub(PERIOD);
            assert!(held <= limit, "the event loop was held for at least {held:?}");
        }
    });
}
