//! A quantity that is forgotten gradually: evidence of overload, which must not count for ever.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{Instant, now};

/// Half of what was noted is forgotten in this time.
pub(crate) const HALF_LIFE: Duration = Duration::from_secs(2);

/// The share that is still remembered after `time`.
pub(crate) fn remainder_after(time: Duration) -> f64 {
    0.5_f64.powf(time.div_duration_f64(HALF_LIFE))
}

#[derive(Default)]
pub(crate) struct Fading {
    level: Cell<f64>,
    at: Cell<Instant>,
}

impl Fading {
    pub fn get(&self) -> f64 {
        self.level.get() * remainder_after(self.at.get().elapsed())
    }

    pub fn update(&self, change: impl FnOnce(f64) -> f64) {
        self.level.set(change(self.get()));
        self.at.set(now());
    }
}
