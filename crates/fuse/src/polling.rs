//! When to poll for the kernel's next request instead of sleeping.
//!
//! A program such as `du` makes its calls one after another, and waking the node for each takes longer than
//! answering it. But polling takes a processor from others, perhaps from that very program. So it starts only after
//! a long run of short waits, ends with the first long one, and starts later next time if it has gained little.

use std::time::Duration;

/// A wait is short if it ends within this time.
pub const SHORT_WAIT: Duration = Duration::from_micros(120);

/// The bounds on how many short waits in a row start polling.
const STREAK_MIN: u32 = 16;
const STREAK_MAX: u32 = 4096;

pub struct Polling {
    streak: u32,
    starts_at: u32,
}

impl Polling {
    pub fn new() -> Self {
        Self { streak: 0, starts_at: STREAK_MIN }
    }

    pub fn is_on(&self) -> bool {
        self.streak >= self.starts_at
    }

    /// Notes how long the node has just waited for a request.
    pub fn waited(&mut self, wait: Duration) {
        if wait < SHORT_WAIT {
            self.streak = self.streak.saturating_add(1);
            return;
        }
        if let Some(polled) = std::mem::take(&mut self.streak).checked_sub(self.starts_at) {
            self.starts_at =
                if polled >= STREAK_MIN { STREAK_MIN } else { STREAK_MAX.min(2 * self.starts_at) };
        }
    }
}
