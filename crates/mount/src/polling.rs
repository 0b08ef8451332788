//! When to poll for the kernel's next request instead of sleeping.
//!
//! A program such as `du` makes its calls one after another, and waking the node for each takes longer than
//! answering it. But polling takes a processor from others, perhaps from that very program. So it starts only after
//! a run of short waits, ends unless long ones are rare, and is done only while no thread waits for a processor.

use std::time::Duration;

use crate::callers::procfs;

/// A wait is short if it ends within this time.
const SHORT_WAIT: Duration = Duration::from_micros(120);

/// The same for a thread that has the node to itself. It allows for processors that are slow to wake, as a virtual machine's
/// are, and for a round trip to the disk. Among many callers such waits would add up to polling all the time.
const SHORT_WAIT_ALONE: Duration = Duration::from_micros(500);

/// How many short waits in a row start polling.
const STREAK_MIN: u32 = 16;

/// After so many, a caller that is alone need not begin again because of one long wait. A stream of small writes has about one
/// for each MiB. See `journal/decisions/slow-writes.md`.
const STREAK_PROVEN: u32 = 80;

/// After how many short waits the machine's load is looked at again.
const LOAD_PERIOD: u32 = 256;

pub struct Polling {
    processors: usize,
    streak: u32,
    short_wait: Duration,
    is_on: bool,
}

impl Polling {
    pub fn new() -> Self {
        Self {
            processors: std::thread::available_parallelism().map_or(0, usize::from),
            streak: 0,
            short_wait: SHORT_WAIT,
            is_on: false,
        }
    }

    /// For how long to poll before sleeping.
    pub fn patience(&self) -> Duration {
        if self.is_on { self.short_wait } else { Duration::ZERO }
    }

    /// Notes how long the node has just waited for a request.
    pub fn waited(&mut self, wait: Duration, has_one_caller: bool) {
        self.short_wait = if has_one_caller { SHORT_WAIT_ALONE } else { SHORT_WAIT };
        if wait < self.short_wait {
            self.streak = self.streak.wrapping_add(1);
        } else if has_one_caller && self.streak >= STREAK_PROVEN {
            self.streak = STREAK_MIN;
        } else {
            (self.streak, self.is_on) = (0, false);
        }
        if self.streak % LOAD_PERIOD == STREAK_MIN {
            // The node and its caller need one each, even if the caller is asleep just now.
            self.is_on = procfs::runnable_threads().is_some_and(|threads| threads.max(2) <= self.processors);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_wake_ups_make_a_streak_only_for_a_caller_that_is_alone() {
        let streak = |has_one_caller| {
            let mut polling = Polling::new();
            (0..STREAK_MIN).for_each(|_| polling.waited(2 * SHORT_WAIT, has_one_caller));
            polling.streak
        };
        assert_eq!([false, true].map(streak), [0, STREAK_MIN]);
    }

    #[test]
    fn polling_outlasts_only_a_rare_long_wait_of_a_caller_that_is_alone() {
        let polls_after = |short_waits, long_waits, has_one_caller| {
            let mut polling = Polling { processors: usize::MAX, ..Polling::new() };
            (0..short_waits).for_each(|_| polling.waited(Duration::ZERO, has_one_caller));
            (0..long_waits).for_each(|_| polling.waited(SHORT_WAIT_ALONE, has_one_caller));
            !polling.patience().is_zero()
        };
        assert!(polls_after(STREAK_PROVEN, 1, true));
        assert!(!polls_after(STREAK_PROVEN, 2, true));
        assert!(!polls_after(STREAK_PROVEN - 1, 1, true));
        assert!(!polls_after(STREAK_PROVEN, 1, false));
    }
}
