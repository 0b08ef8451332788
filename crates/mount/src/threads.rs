//! The threads on which the node makes the calls that may block.
//!
//! **Their number is bounded,** whatever the number of files: work that finds a pool full waits in line.
//!
//! **A thread that cannot be started costs only time.** Each pool keeps a few from the mount on, and those work off the
//! line while the machine or the control group has no more to give. Tokio's `spawn_blocking` would panic.
//!
//! There is a pool for each kind of work, since one kind often waits for another.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use allmend_env::{Instant, now, timeout};
use tokio::sync::oneshot;

/// For notifications, which wait for pages and for the locks of directories.
pub static NOTIFICATIONS: Pool = Pool::new("invalidate");
/// For the node's calls on its own mount, which wait for its answers.
pub static OWN_CALLS: Pool = Pool::new("own call");
/// For the rest, above all the looks into `/proc`.
static ERRANDS: Pool = Pool::new("errand");

/// So many of a pool's threads never exit.
const THREADS_KEPT: usize = 2;
/// Up to this many are started as soon as a job finds none idle.
const THREADS_FREELY: usize = 6;
/// Up to this many are started, one by one, whenever the line has stood still for [`STUCK`].
const THREADS_MAX: usize = 128;
const STUCK: Duration = Duration::from_millis(2);

/// A full pool that has finished nothing for this long gets one more thread. Each of its jobs may be waiting for a
/// request which waits for a job that is still in line.
const DEADLOCKED: Duration = Duration::from_secs(1);

/// A thread that has been idle for this long exits.
const IDLE_MAX: Duration = Duration::from_secs(5);
const STACK_BYTES: usize = 512 << 10;

/// Threads that take jobs from one line, in order.
pub struct Pool {
    name: &'static str,
    line: Mutex<Line>,
    arrival: Condvar,
}

type Job = Box<dyn FnOnce() + Send>;

struct Line {
    jobs: VecDeque<Job>,
    /// How many have ever been taken from it.
    taken: u64,
    threads: usize,
    busy_threads: usize,
    /// When a job was last taken, or a thread started to take one.
    moved: Instant,
}

/// Starts the threads that the node can count on from now on.
pub fn reserve() -> io::Result<()> {
    for pool in [&NOTIFICATIONS, &OWN_CALLS, &ERRANDS] {
        let mut line = pool.line();
        while line.threads < THREADS_KEPT {
            pool.start_thread(&mut line).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("cannot start a thread ({error}); raise `ulimit -u` or TasksMax"),
                )
            })?;
        }
    }
    Ok(())
}

/// Whether `error` is a want of processes, threads, descriptors or memory, which may pass.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::OutOfMemory)
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS))
}

/// [`Pool::run`], for work that is neither a notification nor a call on the node's own mount.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    ERRANDS.run(work)
}

impl Pool {
    const fn new(name: &'static str) -> Self {
        let line =
            Line { jobs: VecDeque::new(), taken: 0, threads: 0, busy_threads: 0, moved: Instant::ZERO };
        Self { name, line: Mutex::new(line), arrival: Condvar::new() }
    }

    /// Puts `work` in line at once. It runs even if the future is dropped. The error means that it has panicked.
    pub fn run<T: Send + 'static>(
        &'static self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = io::Result<T>> {
        let (done, mut finished) = oneshot::channel();
        let number = {
            let mut line = self.line();
            line.jobs.push_back(Box::new(move || _ = done.send(work())));
            line.taken + line.jobs.len() as u64
        };
        self.arrival.notify_one();
        self.grow_if_stuck();
        async move {
            // Those far back in a long line look seldom, or their timers would fill the event loop.
            let place = || number.saturating_sub(self.line().taken).min(100) as u32;
            while let place @ 1.. = place() {
                match timeout(STUCK * place, &mut finished).await {
                    Ok(outcome) => return outcome.map_err(io::Error::other),
                    Err(_) => self.grow_if_stuck(),
                }
            }
            finished.await.map_err(io::Error::other)
        }
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("nothing panics with it")
    }

    fn grow_if_stuck(&'static self) {
        let mut line = self.line();
        let patience = match line.threads {
            ..THREADS_FREELY => Duration::ZERO,
            THREADS_FREELY..THREADS_MAX => STUCK,
            _ => DEADLOCKED,
        };
        if line.jobs.len() > line.threads - line.busy_threads && line.moved.elapsed() >= patience {
            // After a failure the jobs stay in line, and whoever waits for one comes here again.
            _ = self.start_thread(&mut line);
        }
    }

    fn start_thread(&'static self, line: &mut Line) -> io::Result<()> {
        line.moved = now();
        std::thread::Builder::new().name(self.name.into()).stack_size(STACK_BYTES).spawn(|| self.work())?;
        line.threads += 1;
        Ok(())
    }

    fn work(&self) {
        let mut line = self.line();
        loop {
            let wait = self.arrival.wait_timeout_while(line, IDLE_MAX, |line| line.jobs.is_empty());
            line = wait.expect("nothing panics with it").0;
            if let Some(job) = line.jobs.pop_front() {
                (line.taken, line.busy_threads, line.moved) = (line.taken + 1, line.busy_threads + 1, now());
                drop(line);
                _ = catch_unwind(AssertUnwindSafe(job));
                line = self.line();
                line.busy_threads -= 1;
            } else if line.threads > THREADS_KEPT {
                line.threads -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use allmend_env::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn a_full_pool_grows_only_slowly_and_so_ends_even_jobs_that_all_wait_for_each_other() {
        static POOL: Pool = Pool::new("test");
        const JOBS: usize = THREADS_MAX + 2;
        let (barrier, began) = (Arc::new(Barrier::new(JOBS)), now());
        let meet = |barrier: Arc<Barrier>| POOL.run(move || barrier.wait());
        block_on(async { join_all(std::iter::repeat_n(barrier, JOBS).map(meet)).await });
        assert!(began.elapsed() >= 2 * DEADLOCKED);
    }

    #[test]
    fn a_job_that_panics_takes_no_thread_along() {
        static POOL: Pool = Pool::new("test");
        block_on(async {
            for _ in 0..2 * THREADS_MAX {
                assert!(POOL.run(|| std::panic::resume_unwind(Box::new(()))).await.is_err());
            }
        });
        assert!(POOL.line().threads < THREADS_MAX);
    }
}
