//! Threads that only move bytes, for a node that has bulk to move.
//!
//! Each exists only while there is such work, so an idle node has none. Nothing depends on getting one: where none can be
//! had, the caller does the work itself. A simulation has none.

use std::collections::VecDeque;
use std::io;
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

/// A thread that has had nothing to move for this long exits.
pub const IDLE_MAX: Duration = Duration::from_secs(2);
const STACK_BYTES: usize = 512 << 10;

/// How many processors this process may use.
pub fn processors() -> usize {
    static PROCESSORS: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    *PROCESSORS
}

/// How many threads of one kind are worth having: one for each two processors, up to `most`.
pub fn worth_having(most: usize) -> usize {
    if crate::is_simulated() { most } else { most.min(processors() / 2) }
}

/// Starts a thread. If it panics, the process aborts, as for a task.
pub fn start(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    if crate::is_simulated() {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let work = || {
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort())
    };
    std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES).spawn(work).map(drop)
}

/// Runs `work`, and the tasks that it spawns, in an event loop on a new thread. In a simulation it is one more task.
pub fn start_event_loop(name: &str, work: impl AsyncFnOnce() + Send + 'static) -> io::Result<()> {
    if crate::is_simulated() {
        crate::spawn(async move { work().await });
        return Ok(());
    }
    start(name, || _ = crate::task::new_runtime().map(|runtime| runtime.block_on(work())))
}

/// Threads that take jobs from one line. No job may wait for another.
pub struct Crew {
    name: &'static str,
    threads_max: usize,
    line: Mutex<Line>,
    arrival: Condvar,
}

struct Line {
    jobs: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    idle_threads: usize,
}

impl Crew {
    /// It has no thread yet, and never more than are [worth having](worth_having).
    pub const fn new(name: &'static str, threads_max: usize) -> Self {
        let line = Line { jobs: VecDeque::new(), threads: 0, idle_threads: 0 };
        Self { name, threads_max, line: Mutex::new(line), arrival: Condvar::new() }
    }

    /// Has `job` run soon on one of the threads, or else runs it at once.
    pub fn run(&'static self, job: impl FnOnce() + Send + 'static) {
        self.offer(job, true).unwrap_or_else(|job| job());
    }

    /// The same, but the job waits behind no other.
    pub fn run_at_once(&'static self, job: impl FnOnce() + Send + 'static) {
        self.offer(job, false).unwrap_or_else(|job| job());
    }

    /// Has a thread begin `job`, which may be long. False if there is none for it.
    pub fn try_run(&'static self, job: impl FnOnce() + Send + 'static) -> bool {
        self.offer(job, false).is_ok()
    }

    fn offer<F: FnOnce() + Send + 'static>(&'static self, job: F, may_wait: bool) -> Result<(), F> {
        if crate::is_simulated() {
            return Err(job);
        }
        let mut line = self.line();
        let has_idle_thread = line.idle_threads > line.jobs.len();
        let has_new_thread = !has_idle_thread
            && line.threads < worth_having(self.threads_max)
            && start(self.name, || self.work()).is_ok();
        line.threads += usize::from(has_new_thread);
        if !(has_idle_thread || has_new_thread || may_wait && line.threads > 0) {
            return Err(job);
        }
        line.jobs.push_back(Box::new(job));
        drop(line);
        if has_idle_thread {
            self.arrival.notify_one();
        }
        Ok(())
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("nothing panics with it")
    }

    fn work(&self) {
        loop {
            let mut line = self.line();
            line.idle_threads += 1;
            let wait = self.arrival.wait_timeout_while(line, IDLE_MAX, |line| line.jobs.is_empty());
            let mut line = wait.expect("nothing panics with it").0;
            line.idle_threads -= 1;
            let Some(job) = line.jobs.pop_front() else {
                line.threads -= 1;
                return;
            };
            drop(line);
            job();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn a_crew_runs_every_job_on_few_threads_and_then_has_none() {
        static CREW: Crew = Crew::new("test", 2);
        for _ in 0..2 {
            let (done, finished) = mpsc::channel();
            for done in std::iter::repeat_n(done, 10_000) {
                CREW.run(move || done.send(thread::current().id()).unwrap());
            }
            let runners = Vec::from_iter(finished);
            assert_eq!(runners.len(), 10_000);
            assert!(HashSet::<_>::from_iter(runners).len() <= 2);
            let began = crate::now();
            while CREW.line().threads > 0 {
                assert!(began.elapsed() < 15 * IDLE_MAX, "an idle thread stays");
                thread::sleep(IDLE_MAX / 100);
            }
        }
    }

    #[test]
    fn a_crew_without_threads_has_its_caller_do_the_job() {
        static CREW: Crew = Crew::new("test", 0);
        let (done, finished) = mpsc::channel();
        CREW.run(move || done.send(thread::current().id()).unwrap());
        assert_eq!(finished.try_recv(), Ok(thread::current().id()));
    }
}
