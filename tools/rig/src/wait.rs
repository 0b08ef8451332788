//! Waiting on a condition.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// Polls `done` until it holds or `limit` has passed, and returns whether it held. It polls often at first, so
/// that a short wait ends promptly and a long one costs little.
pub fn until(limit: Duration, mut done: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !done() {
        if start.elapsed() >= limit {
            return false;
        }
        sleep((start.elapsed() / 8).clamp(Duration::from_micros(200), Duration::from_millis(20)));
    }
    true
}
