//! Keeping the copies and digests of file data off the node's thread. See `journal/decisions/threads-for-bytes.md`.

mod pump;
mod readers;

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{Instant, now};

pub(crate) use self::pump::Outlet;
pub(crate) use self::readers::Readers;

/// A thread is worth starting once so many bytes have come in large commands within so short a time.
const DEMAND_BYTES_MIN: usize = 4 << 20;
const DEMAND_PERIOD: Duration = Duration::from_millis(250);

/// Tells a stream from a large command now and then.
#[derive(Default)]
struct Demand {
    since: Cell<Instant>,
    bytes: Cell<usize>,
}

impl Demand {
    fn note(&self, bytes: usize) {
        if self.since.get().elapsed() >= DEMAND_PERIOD {
            self.since.set(now());
            self.bytes.set(0);
        }
        self.bytes.update(|sum| sum + bytes);
    }

    /// True once for each time that it has become high.
    fn take_if_high(&self) -> bool {
        self.bytes.get() >= DEMAND_BYTES_MIN && self.bytes.take() > 0
    }
}
