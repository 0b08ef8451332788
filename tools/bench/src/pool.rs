//! The threads that run steps on a schedule that never slips, so that a step that waits delays no other.
//!
//! Steps are numbered tickets, each due at a fixed time. A worker takes the next ticket, sleeps
//! until it is due and runs it: one wake-up a step, and no dispatcher. Before it starts, it calls
//! up another worker if few are left asleep with tickets, so there are as many threads as there
//! are stalled steps. Only when a great many are stalled do further steps for an already stalled
//! directory queue without a thread. They stay due, and steps for other directories pass them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::client::Worker;
use crate::load::{Crew, Load, STACK_BYTES};
use crate::workload::Workload;

/// How many workers should be asleep with a ticket: more are called up below, and retire above.
const READY_MIN: usize = 16;
const READY_MAX: usize = 64;

/// With this many steps running, a directory gets at most `CROWDED_STEPS_PER_DIRECTORY` more threads.
const CROWDED_STEPS: usize = 1024;
const CROWDED_STEPS_PER_DIRECTORY: usize = 4;

pub const THREADS_MAX: usize = 6000;

/// The allocator gives each thread a megabyte or two that it hardly touches. In huge pages that is all resident.
const THREADS_IN_HUGE_PAGES_MAX: usize = 512;

/// One directory's steps.
#[derive(Default)]
struct Lane {
    running: usize,
    queued: VecDeque<u64>,
}

pub struct Pool<W> {
    load: Load<W>,
    steps_per_second: f64,
    next_ticket: AtomicU64,
    lanes: Vec<Mutex<Lane>>,
    spares: Mutex<Vec<Thread>>,
    /// Workers that are neither spare nor in a step.
    ready: AtomicUsize,
    running: AtomicUsize,
    threads: AtomicUsize,
}

impl<W: Workload> Pool<W> {
    pub fn start(load: Load<W>, steps_per_second: f64) -> Arc<Self> {
        let pool = Arc::new(Pool {
            lanes: (0..load.workload.directories()).map(|_| Mutex::default()).collect(),
            load,
            steps_per_second,
            next_ticket: 0.into(),
            spares: Mutex::default(),
            ready: 0.into(),
            running: 0.into(),
            threads: 0.into(),
        });
        (0..READY_MAX).for_each(|_| pool.call_up());
        pool
    }

    fn due(&self, ticket: u64) -> Instant {
        self.load.start + Duration::from_secs_f64(ticket as f64 / self.steps_per_second)
    }

    /// Adds a ready worker: the spare that ran last, whose memory is warmest, or a new thread.
    fn call_up(self: &Arc<Self>) {
        self.ready.fetch_add(1, Relaxed);
        let spare = self.spares.lock().pop();
        if let Some(spare) = spare {
            return spare.unpark();
        }
        let (pool, number) = (self.clone(), self.threads.fetch_add(1, Relaxed));
        if number == THREADS_IN_HUGE_PAGES_MAX {
            let _only_saves_memory = rustix::thread::disable_transparent_huge_pages(true);
        }
        let builder = thread::Builder::new().name("bench".into()).stack_size(STACK_BYTES);
        if number >= THREADS_MAX || builder.spawn(move || pool.work(Worker::new(number))).is_err() {
            // Steps now start late, which their waits will show.
            self.threads.fetch_sub(1, Relaxed);
            self.ready.fetch_sub(1, Relaxed);
        }
    }

    fn work(self: Arc<Self>, mut worker: Worker) {
        let end = self.load.end;
        while Instant::now() < end {
            let ticket = self.next_ticket.fetch_add(1, Relaxed);
            if self.due(ticket) >= end {
                break;
            }
            thread::sleep(self.due(ticket).saturating_duration_since(Instant::now()));
            self.running.fetch_add(1, Relaxed);
            if self.ready.fetch_sub(1, Relaxed) <= READY_MIN {
                self.call_up();
            }
            self.run_in_lane(&mut worker, ticket);
            let surplus = self.ready.load(Relaxed) >= READY_MAX;
            if !surplus {
                self.ready.fetch_add(1, Relaxed);
            }
            self.running.fetch_sub(1, Relaxed);
            if surplus && !self.wait_as_spare() {
                return;
            }
        }
        self.ready.fetch_sub(1, Relaxed);
    }

    /// Returns true when called up, and false if the schedule ends first.
    fn wait_as_spare(&self) -> bool {
        let me = thread::current();
        self.spares.lock().push(me.clone());
        loop {
            let left = self.load.end.saturating_duration_since(Instant::now());
            thread::park_timeout(left);
            let mut spares = self.spares.lock();
            match spares.iter().rposition(|spare| spare.id() == me.id()) {
                None => return true,
                Some(place) if left.is_zero() => {
                    spares.swap_remove(place);
                    return false;
                }
                Some(_) => {}
            }
        }
    }

    fn run_in_lane(&self, worker: &mut Worker, ticket: u64) {
        let step = self.load.plan(ticket);
        let lane = &self.lanes[step.directory];
        {
            let mut lane = lane.lock();
            if lane.running >= CROWDED_STEPS_PER_DIRECTORY && self.running.load(Relaxed) > CROWDED_STEPS {
                return lane.queued.push_back(ticket);
            }
            lane.running += 1;
        }
        self.load.run(worker, ticket, step, Some(self.due(ticket)));
        loop {
            let mut lane = lane.lock();
            let Some(ticket) = lane.queued.pop_front() else { return lane.running -= 1 };
            drop(lane);
            if Instant::now() < self.load.end {
                self.load.run(worker, ticket, self.load.plan(ticket), Some(self.due(ticket)));
            } else {
                self.load.site.recorder.count(|counts| counts.steps_behind += 1);
            }
        }
    }
}

impl<W: Workload> Crew for Pool<W> {
    fn is_done(&self) -> bool {
        self.ready.load(Relaxed) == 0 && self.running.load(Relaxed) == 0
    }

    fn threads(&self) -> usize {
        self.threads.load(Relaxed)
    }

    fn steps_behind(&self) -> u64 {
        let due = self.steps_per_second * (self.load.end - self.load.start).as_secs_f64();
        (due as u64).saturating_sub(self.next_ticket.load(Relaxed))
    }
}
