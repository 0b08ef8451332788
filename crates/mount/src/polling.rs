//! When to poll for the kernel's next request instead of sleeping.
//!
//! A program such as `du` makes its calls one after another, and waking the node for each takes longer than
//! answering it. But polling takes a processor from others, perhaps from that very program. So it starts only after
//! a long run of short waits, ends with the first long one, and is done only while no thread waits for a processor.

use std::time::Duration;

use crate::callers::procfs;

/// A wait is short if it ends within this time.
pub const SHORT_WAIT: Duration = Duration::from_micros(120);

/// How many short waits in a row start polling.
const STREAK_MIN: u32 = 16;

/// After how many more the machine's load is looked at again.
const LOAD_PERIOD: u32 = 256;

pub struct Polling {
    processors: usize,
    streak: u32,
    pub is_on: bool,
}

impl Polling {
    pub fn new() -> Self {
        Self {
            processors: std::thread::available_parallelism().map_or(0, usize::from),
            streak: 0,
            is_on: false,
        }
    }

    /// Notes how long the node has just waited for a request.
    pub fn waited(&mut self, wait: Duration) {
        if wait >= SHORT_WAIT {
            (self.streak, self.is_on) = (0, false);
            return;
        }
        self.streak = self.streak.wrapping_add(1);
        if self.streak % LOAD_PERIOD == STREAK_MIN {
            // The node and its caller need one each, even if the caller is asleep just now.
            self.is_on = procfs::runnable_threads().is_some_and(|threads| threads.max(2) <= self.processors);
        }
    }
}
