//! What a node's calls are waiting for. It is sampled, and only while somebody watches, so it costs a call nothing.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, sleep};
use allmend_fs::Fs;
use serde::{Deserialize, Serialize};

const PERIOD: Duration = Duration::from_millis(7);

/// For how long the sampling goes on after a report.
const WATCHED_FOR: Duration = Duration::from_secs(30);

/// Seconds that calls have waited, by cause. As a rate, each is the mean number of calls that wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Causes {
    pub disk: f64,
    pub peer: f64,
    pub lock: f64,
    pub processor: f64,
}

impl Causes {
    pub fn from_fn(mut of: impl FnMut(&'static str) -> f64) -> Self {
        Self { disk: of("disk"), peer: of("peer"), lock: of("lock"), processor: of("processor") }
    }

    pub fn get(&self, cause: &str) -> f64 {
        self.named().into_iter().find(|(name, _)| *name == cause).map_or(0.0, |(_, seconds)| seconds)
    }

    pub fn named(&self) -> [(&'static str, f64); 4] {
        [("disk", self.disk), ("peer", self.peer), ("lock", self.lock), ("processor", self.processor)]
    }

    /// Adds `seconds` at whose end `calls` were unanswered. The node's thread ran, or wanted to, for `busy` of them.
    ///
    /// Meanwhile every call waits for that thread. Otherwise, one that waits for no other node waits for the disk.
    fn add(&mut self, seconds: f64, busy: f64, calls: usize, lock_waiters: usize, questions: usize) {
        let (lock, busy) = (calls.min(lock_waiters), busy.min(seconds));
        let (peer, idle) = ((calls - lock).min(questions), seconds - busy);
        // A call that is answered in one go is never seen unanswered.
        self.processor += busy * calls.max(1) as f64;
        self.lock += idle * lock as f64;
        self.peer += idle * peer as f64;
        self.disk += idle * (calls - lock - peer) as f64;
    }
}

/// How many of the kernel's requests are unanswered, apart from waits for another program's lock.
pub(crate) type Calls = Box<dyn Fn() -> usize>;

pub(crate) struct Sampler {
    fs: Weak<Fs>,
    calls: Calls,
    causes: Cell<Causes>,
    /// `None` while it rests.
    until: Cell<Option<Instant>>,
}

impl Sampler {
    pub fn new(fs: &Rc<Fs>, calls: Calls) -> Rc<Self> {
        Rc::new(Self { fs: Rc::downgrade(fs), calls, causes: Cell::default(), until: Cell::default() })
    }

    /// The sums so far. They go on rising for a while.
    pub fn watch(self: &Rc<Self>) -> Causes {
        if self.until.replace(Some(now() + WATCHED_FOR)).is_none() {
            allmend_env::spawn(self.clone().sample());
        }
        self.causes.get()
    }

    async fn sample(self: Rc<Self>) {
        let mut last = (now(), busy_seconds());
        while Some(now()) < self.until.get() {
            sleep(PERIOD).await;
            let Some(fs) = self.fs.upgrade() else { break };
            let (at, busy) = std::mem::replace(&mut last, (now(), busy_seconds()));
            let (mut causes, calls) = (self.causes.get(), (self.calls)());
            let (lock_waiters, questions) = (fs.locks().waits().len(), fs.cluster().unanswered_calls());
            causes.add((last.0 - at).as_secs_f64(), last.1 - busy, calls, lock_waiters, questions);
            self.causes.set(causes);
        }
        self.until.set(None);
    }
}

/// For how long this thread has run, and has waited for a processor.
fn busy_seconds() -> f64 {
    let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    times.split(' ').take(2).filter_map(|nanoseconds| nanoseconds.parse::<f64>().ok()).sum::<f64>() / 1e9
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_call_counts_for_one_cause_at_a_time() {
        let after = |busy, calls, lock_waiters, questions| {
            let mut causes = Causes::default();
            causes.add(4.0, busy, calls, lock_waiters, questions);
            causes
        };
        assert_eq!(after(1.0, 6, 1, 2), Causes { disk: 9.0, peer: 6.0, lock: 3.0, processor: 6.0 });
        assert_eq!(after(5.0, 2, 1, 0), Causes { processor: 8.0, ..Causes::default() });
        // Work in the background is nobody's wait.
        assert_eq!(after(0.0, 0, 3, 3), Causes::default());
    }
}
