//! Threads that copy large replies to the kernel. They decide nothing: what they get is final, and cannot change.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::device::reply_with;

const THREADS_MAX: usize = 8;
const IDLE_MAX: Duration = Duration::from_secs(5);

pub struct Senders(Arc<Pool>);

struct Pool {
    device: Weak<OwnedFd>,
    threads_max: usize,
    queue: Mutex<Queue>,
    work: Condvar,
}

#[derive(Default)]
struct Queue {
    /// To drop the channel says that the reply has been written.
    jobs: VecDeque<(u64, Vec<Bytes>, oneshot::Sender<()>)>,
    threads: usize,
    idle_threads: usize,
}

impl Senders {
    pub fn new(device: &Arc<OwnedFd>) -> Self {
        let threads_max = (std::thread::available_parallelism().map_or(0, usize::from) / 3).min(THREADS_MAX);
        let (device, queue, work) = (Arc::downgrade(device), Mutex::default(), Condvar::new());
        Self(Arc::new(Pool { device, threads_max, queue, work }))
    }

    /// See [`Kernel::reply_apart`](super::Kernel::reply_apart).
    pub fn send(&self, unique: u64, pieces: Vec<Bytes>) -> impl Future<Output = ()> + use<> {
        let ((done, sent), mut queue) = (oneshot::channel(), self.0.queue());
        if queue.jobs.len() >= queue.idle_threads && queue.threads < self.0.threads_max {
            let pool = self.0.clone();
            let thread = std::thread::Builder::new().name("reply".into()).spawn(move || pool.work());
            queue.threads += usize::from(thread.is_ok());
        }
        if queue.threads == 0 {
            self.0.device.upgrade().inspect(|device| reply_with(device, unique, &pieces));
        } else {
            queue.jobs.push_back((unique, pieces, done));
            let has_idle_threads = queue.idle_threads > 0;
            drop(queue);
            if has_idle_threads {
                self.0.work.notify_one();
            }
        }
        async move { _ = sent.await }
    }
}

impl Pool {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no sender panics")
    }

    fn work(&self) -> Option<()> {
        loop {
            let mut queue = self.queue();
            queue.idle_threads += 1;
            let (mut queue, _) =
                self.work.wait_timeout_while(queue, IDLE_MAX, |it| it.jobs.is_empty()).ok()?;
            queue.idle_threads -= 1;
            queue.threads -= usize::from(queue.jobs.is_empty());
            let (unique, pieces, _done) = queue.jobs.pop_front()?;
            drop(queue);
            reply_with(&*self.device.upgrade()?, unique, &pieces);
        }
    }
}
