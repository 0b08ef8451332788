//! Where the worker threads put what they observe, sharded so that they seldom share a cache line.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::aftermath::thin;
use crate::call::Call;
use crate::histogram::{Histogram, LiveHistogram, raise};
use crate::node::DirId;
use crate::record::{Counts, Outage, Record, SAMPLE_EVERY, SLOW_US, Sample, TICKS_PER_SECOND, Tick};

const SHARDS: usize = 32;
const EXAMPLES_KEPT: usize = 8;

/// So many samples are kept as they are, and so are those of the last while, in which an outage may yet become known.
const SAMPLES_FREELY: usize = 1 << 20;
const SETTLING: Duration = HUNG;

/// A call that takes longer than a dead node's recovery may is counted as hung.
pub const HUNG: Duration = Duration::from_secs(30);

/// One call. Its `wait` counts from when it was due, if that was before it began.
pub struct Observation {
    pub call: Call,
    pub directory: DirId,
    pub healthy: bool,
    pub began: Instant,
    pub ended: Instant,
    pub wait: Duration,
}

#[derive(Default)]
struct LiveTick {
    operations: AtomicU64,
    longest_us: AtomicU32,
    lost_us: AtomicU64,
}

impl LiveTick {
    fn load(&self) -> Tick {
        Tick {
            operations: self.operations.load(Relaxed),
            longest_us: self.longest_us.load(Relaxed),
            lost_us: self.lost_us.load(Relaxed),
        }
    }
}

#[repr(align(128))]
struct Shard {
    calls: [LiveHistogram; Call::ALL.len()],
    ticks: Box<[LiveTick]>,
    samples: Mutex<Vec<Sample>>,
    bytes_read: AtomicU64,
    bytes_written: AtomicU64,
}

pub struct Recorder {
    /// The end of the warm-up. Calls that end before it are checked but not timed.
    start: OnceLock<Instant>,
    length: Duration,
    shards: Vec<Shard>,
    tasks: Vec<(&'static str, LiveHistogram)>,
    unhealthy: LiveHistogram,
    thinned: Mutex<Vec<Sample>>,
    counts: Mutex<Counts>,
    examples: Mutex<Vec<String>>,
}

fn tick_at(elapsed: Duration) -> usize {
    (elapsed.as_millis() as u64 * TICKS_PER_SECOND / 1000) as usize
}

fn ticks_in(length: Duration) -> usize {
    (length.as_secs_f64() * TICKS_PER_SECOND as f64).ceil() as usize
}

impl Recorder {
    pub fn new(length: Duration, tasks: &[&'static str]) -> Recorder {
        let shard = |_| Shard {
            calls: std::array::from_fn(|_| LiveHistogram::new()),
            ticks: (0..ticks_in(length)).map(|_| Default::default()).collect(),
            samples: Mutex::default(),
            bytes_read: 0.into(),
            bytes_written: 0.into(),
        };
        Recorder {
            start: OnceLock::new(),
            length,
            shards: (0..SHARDS).map(shard).collect(),
            tasks: tasks.iter().map(|&name| (name, LiveHistogram::new())).collect(),
            unhealthy: LiveHistogram::new(),
            thinned: Mutex::default(),
            counts: Mutex::default(),
            examples: Mutex::default(),
        }
    }

    pub fn start_at(&self, start: Instant) {
        self.start.set(start).expect("a recorder starts once");
    }

    fn elapsed(&self, now: Instant) -> Option<Duration> {
        now.checked_duration_since(*self.start.get()?)
    }

    fn is_timed(&self, now: Instant) -> bool {
        self.elapsed(now).is_some_and(|elapsed| elapsed < self.length)
    }

    /// Records one call. `draw` is a random number, which decides whether a short wait is kept as a sample.
    pub fn observe(&self, worker: usize, draw: u64, observation: Observation) {
        let Observation { call, directory, healthy, began, ended, wait } = observation;
        let Some(elapsed) = self.elapsed(ended) else { return };
        let wait_us = wait.as_micros().try_into().unwrap_or(u32::MAX);
        if !healthy {
            return self.unhealthy.add(wait_us);
        }
        if ended - began > HUNG {
            self.count(|counts| counts.hung_calls += 1);
        }
        let shard = &self.shards[worker % SHARDS];
        shard.calls[call as usize].add(wait_us);
        if let Some(tick) = shard.ticks.get(tick_at(elapsed)) {
            tick.operations.fetch_add(call.is_operation().into(), Relaxed);
            raise(&tick.longest_us, wait_us);
        }
        if wait_us >= SLOW_US || draw.is_multiple_of(SAMPLE_EVERY.into()) {
            let (end_ms, directory) = (elapsed.as_millis() as u32, directory as u32);
            let calls = if wait_us >= SLOW_US { 1 } else { SAMPLE_EVERY };
            shard.samples.lock().push(Sample { calls, end_ms, wait_us, directory, effect: call.effect() });
        }
    }

    /// Keeps the samples few, if nearly every wait is long. The `outages` must be all that the report will have, up to now.
    pub fn thin_samples(&self, outages: impl FnOnce() -> Vec<Outage>) {
        let count: usize = self.shards.iter().map(|shard| shard.samples.lock().len()).sum();
        let settled = self.elapsed(Instant::now()).and_then(|elapsed| elapsed.checked_sub(SETTLING));
        let Some(settled) = settled.filter(|_| count > SAMPLES_FREELY) else { return };
        let mut old = Vec::new();
        for shard in &self.shards {
            old.extend(shard.samples.lock().extract_if(.., |it| u128::from(it.end_ms) < settled.as_millis()));
        }
        self.thinned.lock().extend(thin(old, &outages()));
    }

    /// Records a task that ends now.
    pub fn task_done(&self, name: &str, began: Instant) {
        let (_, times) = self.tasks.iter().find(|task| task.0 == name).expect("a workload lists its tasks");
        if self.is_timed(Instant::now()) {
            times.add(began.elapsed().as_micros().try_into().unwrap_or(u32::MAX));
        }
    }

    /// Counts a frame that has been published just now.
    pub fn frame_done(&self) {
        if self.is_timed(Instant::now()) {
            self.count(|counts| counts.frames += 1);
        }
    }

    /// Records that a job's step, which ends now, has put the job so much further behind.
    pub fn job_time_lost(&self, worker: usize, lost: Duration) {
        let ticks = &self.shards[worker % SHARDS].ticks;
        if let Some(elapsed) = self.elapsed(Instant::now()) {
            ticks[tick_at(elapsed).min(ticks.len() - 1)].lost_us.fetch_add(lost.as_micros() as u64, Relaxed);
        }
    }

    /// Counts the bytes of a read or a write.
    pub fn moved(&self, worker: usize, call: Call, bytes: usize, now: Instant) {
        if self.is_timed(now) {
            let shard = &self.shards[worker % SHARDS];
            let total = if call == Call::Read { &shard.bytes_read } else { &shard.bytes_written };
            total.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub fn count(&self, change: impl FnOnce(&mut Counts)) {
        change(&mut self.counts.lock());
    }

    pub fn counts(&self) -> Counts {
        *self.counts.lock()
    }

    pub fn wrong(&self, answer: String) {
        self.count(|counts| counts.wrong_answers += 1);
        self.example(answer);
    }

    pub fn example(&self, text: String) {
        let at = self.elapsed(Instant::now()).map(|at| format!("at {:.2} s, ", at.as_secs_f64()));
        let mut examples = self.examples.lock();
        if examples.len() < EXAMPLES_KEPT {
            examples.push(at.unwrap_or_default() + &text);
        }
    }

    pub fn examples(&self) -> Vec<String> {
        self.examples.lock().clone()
    }

    pub fn tick(&self, index: usize) -> Tick {
        let cells = self.shards.iter().filter_map(|shard| shard.ticks.get(index));
        cells.map(LiveTick::load).fold(Tick::default(), Tick::plus)
    }

    /// The timings of a run that lasted `length`. The caller fills in the rest of the record.
    pub fn timings(&self, length: Duration) -> Record {
        let mut record = Record {
            tasks: self.tasks.iter().map(|(name, times)| (name.to_string(), times.snapshot())).collect(),
            seconds: length.as_secs_f64(),
            calls: vec![Histogram::default(); Call::ALL.len()],
            unhealthy: self.unhealthy.snapshot(),
            ticks: (0..ticks_in(length)).map(|index| self.tick(index)).collect(),
            samples: std::mem::take(&mut self.thinned.lock()),
            ..Record::default()
        };
        for shard in &self.shards {
            record.calls.iter_mut().zip(&shard.calls).for_each(|(sum, live)| sum.merge(&live.snapshot()));
            record.samples.append(&mut shard.samples.lock());
            self.count(|counts| {
                counts.bytes_read += shard.bytes_read.swap(0, Relaxed);
                counts.bytes_written += shard.bytes_written.swap(0, Relaxed);
            });
        }
        record
    }
}
