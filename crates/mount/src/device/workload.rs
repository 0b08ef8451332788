//! When it is worth having other threads read requests.
//!
//! That is when the event loop spends much of its time on what they could do, and several callers wait for it. One caller
//! alone gains nothing, and calls about metadata lose a wake-up each. The costs here are rough: they decide only who works.

use std::time::Duration;

use allmend_env::{Instant, now};

/// A spell begins once such work has taken half of a time this long.
const PERIOD: Duration = Duration::from_millis(2);
/// During one, the savings are added up for this long.
pub const REVIEW: Duration = Duration::from_millis(20);
/// A thread that has made every request for this long is taken to be the only caller.
const ALONE_MIN: Duration = Duration::from_millis(10);

/// A smaller write takes longer to hand over than to copy.
const WRITE_BYTES_MIN: usize = 128 << 10;

/// The kernel pins and copies a page at a time (`fuse_copy_fill`).
fn cost_of_copy(bytes: usize) -> Duration {
    Duration::from_nanos(bytes as u64 / 4)
}

/// What it takes to answer a read of so many `bytes` from the cache.
pub fn cost_of_read(bytes: usize) -> Duration {
    Duration::from_micros(4) + cost_of_copy(bytes)
}

/// What such a read `took`, unless the event loop seems to have lost its processor meanwhile.
pub fn within_reason(took: Duration, bytes: usize) -> Duration {
    took.min(3 * cost_of_read(bytes))
}

/// What it takes to receive a request of so many `bytes`, if that is more than to have it handed over. It counts twice,
/// since every other call waits for the whole of it.
pub fn cost_of_write(bytes: usize) -> Duration {
    if bytes < WRITE_BYTES_MIN { Duration::ZERO } else { 2 * cost_of_copy(bytes) }
}

/// Whether a spell is to go on that has `saved` so much in the time of a review.
pub fn is_worth_keeping(saved: Duration) -> bool {
    saved >= REVIEW / 4
}

/// What the event loop has lately been asked.
#[derive(Default)]
pub struct Workload {
    /// The thread that made the last request, and since when it has made them all.
    caller: (u32, Instant),
    since: Instant,
    spent: Duration,
}

impl Workload {
    pub fn note_request(&mut self, thread: u32) {
        // The kernel's own, such as a `RELEASE`, name no thread.
        if thread != 0 && thread != self.caller.0 {
            self.caller = (thread, now());
        }
    }

    pub fn has_one_caller(&self) -> bool {
        self.caller.1.elapsed() >= ALONE_MIN
    }

    /// Notes work that a responder could have done. True if they are to take over.
    pub fn spend(&mut self, cost: Duration) -> bool {
        if cost.is_zero() || self.has_one_caller() {
            return false;
        }
        if self.since.elapsed() >= PERIOD {
            (self.since, self.spent) = (now(), Duration::ZERO);
        }
        self.spent += cost;
        // A caller that has merely followed another is still alone. Callers must take turns while the work is done.
        let take_turns = self.caller.1 > self.since;
        take_turns && self.spent >= PERIOD / 2 && !std::mem::take(&mut self.spent).is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begins_spell(threads: impl IntoIterator<Item = u32>) -> bool {
        let mut workload = Workload::default();
        workload.note_request(9);
        threads.into_iter().any(|thread| {
            workload.note_request(thread);
            workload.spend(PERIOD / 4)
        })
    }

    #[test]
    fn a_caller_that_follows_another_begins_no_spell_and_two_that_take_turns_do() {
        assert!(!begins_spell([1; 100]));
        assert!(begins_spell([1, 2].repeat(50)));
    }
}
