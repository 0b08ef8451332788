//! Threads that keep every core busy, as renderers do, so that each wake-up has to win a core first.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::random::mix;

/// About a millisecond of arithmetic.
const ROUNDS_PER_BURST: u64 = 300_000;

/// The threads run at ordinary priority until this is dropped.
#[derive(Default)]
pub struct BusyCores(Arc<Shared>);

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    used_ns: AtomicU64,
}

impl BusyCores {
    pub fn start(&self) {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            let shared = self.0.clone();
            thread::spawn(move || {
                while !shared.stop.load(Relaxed) {
                    let before = cpu_time(ClockId::ThreadCPUTime);
                    std::hint::black_box((0..ROUNDS_PER_BURST).fold(0, mix));
                    let used = cpu_time(ClockId::ThreadCPUTime) - before;
                    shared.used_ns.fetch_add(used.as_nanos() as u64, Relaxed);
                }
            });
        }
    }

    /// The CPU time of all the other threads of this process.
    pub fn others_cpu_time(&self) -> Duration {
        cpu_time(ClockId::ProcessCPUTime).saturating_sub(Duration::from_nanos(self.0.used_ns.load(Relaxed)))
    }
}

impl Drop for BusyCores {
    fn drop(&mut self) {
        self.0.stop.store(true, Relaxed);
    }
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
