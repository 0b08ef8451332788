//! The threads that write a busy node's replies.
//!
//! Writing a reply copies its data and wakes its caller, which takes far longer than most answers do. See
//! [`Kernel::reply_soon`](allmend_fuse::Kernel::reply_soon) for what must wait for one that is queued here.
//! Threads start when the queue grows, and exit when they stay idle.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use allmend_env::{Instant, now};
use allmend_fuse::Reply;
use rustix::io::Errno;

use crate::device::{STACK_BYTES, write_reply};
use crate::timeouts::Timeouts;

/// A reply that has been unwritten for this long is stalled.
const STALL: Duration = Duration::from_millis(50);

const IDLE_MAX: Duration = Duration::from_secs(1);

/// How one queue of replies is served. Small replies have their own, so that none waits behind a large copy.
#[derive(Clone, Copy)]
pub struct Lane {
    pub threads_max: usize,
    /// Another thread is woken if each that is awake has more replies than this ahead of it.
    pub backlog_max: usize,
    /// How long the last thread that is awake looks out for another reply before it sleeps. Waking it would cost the
    /// event loop as much as writing a small reply.
    pub linger: Duration,
}

pub struct Writers {
    device: Arc<OwnedFd>,
    lane: Lane,
    /// How many replies have been queued. It changes only with the queue locked.
    count: AtomicU64,
    queue: Mutex<Queue>,
    work: Condvar,
    written: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// Oldest first.
    writing: Vec<Stamp>,
    last_stall: Instant,
    threads: usize,
    /// The threads that sleep, and that nobody has set out to wake.
    asleep: usize,
    /// The wake-ups that no thread has taken yet.
    wake_ups: usize,
    /// The threads that wait for `written`.
    waiters: usize,
}

struct Job {
    stamp: Stamp,
    unique: u64,
    reply: Result<Reply, Errno>,
}

/// A reply's place in the count, and when it was queued.
#[derive(Clone, Copy, PartialEq)]
struct Stamp(u64, Instant);

/// The replies that were queued up to some moment.
pub struct Earlier(Vec<(Arc<Writers>, u64)>);

impl Earlier {
    pub fn in_each<'a>(lanes: impl Iterator<Item = &'a Arc<Writers>>) -> Self {
        let unwritten = lanes.filter(|writers| writers.queue().oldest().is_some());
        Self(unwritten.map(|writers| (writers.clone(), writers.count.load(Relaxed))).collect())
    }

    /// Blocks until they have been written.
    pub fn wait(&self) {
        for (writers, count) in &self.0 {
            let is_unwritten = |queue: &mut Queue| queue.oldest().is_some_and(|oldest| oldest.0 < *count);
            let mut queue = writers.queue();
            queue.waiters += 1;
            writers.written.wait_while(queue, is_unwritten).expect("no writer panics").waiters -= 1;
        }
    }

    /// The same for the event loop.
    pub async fn written(self) {
        if !self.0.is_empty() {
            _ = tokio::task::spawn_blocking(move || self.wait()).await;
        }
    }
}

impl Writers {
    pub fn new(device: Arc<OwnedFd>, lane: Lane) -> Arc<Self> {
        let (count, queue, work, written) = Default::default();
        Arc::new(Self { device, lane, count, queue, work, written })
    }

    /// Queues a reply. If no thread can be had, it is written here, with `timeouts`.
    pub fn send(self: &Arc<Self>, unique: u64, reply: Result<Reply, Errno>, timeouts: &Timeouts) {
        let (given, mut queue) = (now(), self.queue());
        queue.jobs.push_back(Job { stamp: Stamp(self.count.fetch_add(1, Relaxed), given), unique, reply });
        // Those that are awake get help by themselves, unless they have lost their processors.
        if queue.is_behind(4 * self.lane.backlog_max) && !self.get_help(queue) {
            drop(self.write_all(self.queue(), timeouts));
        }
    }

    /// See [`Kernel::last_stall`](allmend_fuse::Kernel::last_stall).
    pub fn last_stall(&self) -> Instant {
        let mut queue = self.queue();
        queue.note_stall();
        queue.last_stall
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no writer panics")
    }

    /// Wakes another thread, or starts one if there may be more. False if that has failed.
    fn get_help(self: &Arc<Self>, mut queue: MutexGuard<'_, Queue>) -> bool {
        if queue.asleep > 0 {
            (queue.asleep, queue.wake_ups) = (queue.asleep - 1, queue.wake_ups + 1);
            drop(queue);
            self.work.notify_one();
        } else if queue.threads < self.lane.threads_max {
            queue.threads += 1;
            drop(queue);
            let (writers, builder) = (self.clone(), thread::Builder::new().name("fuse-reply".into()));
            if builder.stack_size(STACK_BYTES).spawn(move || writers.work()).is_err() {
                self.queue().threads -= 1;
                return false;
            }
        }
        true
    }

    fn work(self: &Arc<Self>) {
        let timeouts = Timeouts::new().unwrap_or_else(|_| Timeouts::granting_nothing());
        let mut queue = self.queue();
        loop {
            queue = self.write_all(queue, &timeouts);
            if queue.threads - queue.asleep == 1 {
                let (count, give_up) = (self.count.load(Relaxed), now() + self.lane.linger);
                drop(queue);
                while self.count.load(Relaxed) == count && now() < give_up {
                    thread::yield_now();
                }
                queue = self.queue();
                if !queue.jobs.is_empty() {
                    continue;
                }
            }
            queue.asleep += 1;
            let sleep = self.work.wait_timeout_while(queue, IDLE_MAX, |queue| queue.wake_ups == 0);
            queue = sleep.expect("no writer panics").0;
            if queue.wake_ups == 0 {
                (queue.asleep, queue.threads) = (queue.asleep - 1, queue.threads - 1);
                return;
            }
            queue.wake_ups -= 1;
        }
    }

    fn write_all<'a>(
        self: &'a Arc<Self>,
        mut queue: MutexGuard<'a, Queue>,
        timeouts: &Timeouts,
    ) -> MutexGuard<'a, Queue> {
        while let Some(Job { stamp, unique, reply }) = queue.jobs.pop_front() {
            queue.writing.push(stamp);
            match queue.is_behind(self.lane.backlog_max) {
                true => _ = self.get_help(queue),
                false => drop(queue),
            }
            write_reply(&self.device, unique, reply, timeouts, stamp.1.elapsed());
            queue = self.queue();
            queue.note_stall();
            queue.writing.retain(|other| *other != stamp);
            if queue.waiters > 0 {
                self.written.notify_all();
            }
        }
        queue
    }
}

impl Queue {
    /// Whether each thread that is awake has more than so many replies ahead of it.
    fn is_behind(&self, backlog_max: usize) -> bool {
        self.jobs.len() > backlog_max * (self.threads - self.asleep)
    }

    /// Of the replies that are unwritten.
    fn oldest(&self) -> Option<Stamp> {
        self.writing.first().copied().or(self.jobs.front().map(|job| job.stamp))
    }

    fn note_stall(&mut self) {
        if self.oldest().is_some_and(|oldest| oldest.1.elapsed() >= STALL) {
            self.last_stall = now();
        }
    }
}
