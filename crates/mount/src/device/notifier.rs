//! The notifications that can block, sent from other threads than the event loop's.
//!
//! Dropping a page takes its lock, which an unanswered request may hold. Whenever the queue stands still it gets another
//! thread, so none waits for a blocked one. Threads that stay idle exit, so a quiet node has none.
//!
//! Each is sent [apart](crate::device::apart), through a clone of the device. So a kill closes the device itself even while one is
//! blocked, and that fails the requests which the node has read.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use allmend_env::{Instant, now, timeout};
use allmend_fuse::protocol::notification::Notification;
use rustix::fs::{Mode, OFlags};
use tokio::sync::oneshot;

use crate::device::apart::apart;
use crate::device::notify;

/// Up to this many threads are started as soon as a job finds none idle.
const THREADS_FREELY: usize = 4;
/// Further threads are started only once the queue has stood still for this long.
const STUCK: Duration = Duration::from_millis(2);
/// A thread that has been idle for this long exits.
const IDLE_MAX: Duration = Duration::from_secs(5);
const STACK_BYTES: usize = 128 << 10;

const FUSE_DEV_IOC_CLONE: libc::Ioctl = 0x8004_E500_u32 as _;

/// Sends notifications through a pool of threads.
pub struct Notifier(Arc<Pool>);

struct Pool {
    device: Arc<OwnedFd>,
    queue: Mutex<Queue>,
    work: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    threads: usize,
    idle_threads: usize,
    /// When a job was last taken, or a thread started to take one.
    moved: Option<Instant>,
}

struct Job {
    notification: Notification,
    done: oneshot::Sender<bool>,
}

impl Notifier {
    pub fn new(device: Arc<OwnedFd>) -> Self {
        let device = clone_of(&device).map_or(device, Arc::new);
        Self(Arc::new(Pool { device, queue: Mutex::default(), work: Condvar::new() }))
    }

    /// See [`Kernel::notify`](allmend_fuse::Kernel::notify).
    pub fn start(&self, notification: Notification) -> impl Future<Output = bool> + use<> {
        let (done, mut finished) = oneshot::channel();
        let pool = self.0.clone();
        pool.queue().jobs.push_back(Job { notification, done });
        pool.work.notify_one();
        pool.grow_if_stuck();
        async move {
            loop {
                match timeout(STUCK, &mut finished).await {
                    Ok(was_found) => return was_found.expect("the kernel refused a notification"),
                    Err(_) => pool.grow_if_stuck(),
                }
            }
        }
    }
}

/// Another descriptor of the same connection, with a list of requests of its own.
fn clone_of(device: &OwnedFd) -> Option<OwnedFd> {
    let clone = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let original = device.as_raw_fd() as u32;
    // SAFETY: the kernel reads one number, which outlives the call.
    (unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const original) } == 0).then_some(clone)
}

impl Pool {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no notifier panics")
    }

    fn grow_if_stuck(self: &Arc<Self>) {
        let mut queue = self.queue();
        let stuck =
            queue.threads < THREADS_FREELY || queue.moved.is_none_or(|moved| moved.elapsed() >= STUCK);
        if queue.jobs.len() > queue.idle_threads && stuck {
            queue.threads += 1;
            queue.moved = Some(now());
            drop(queue);
            let pool = self.clone();
            let builder = thread::Builder::new().name("invalidate".into()).stack_size(STACK_BYTES);
            builder.spawn(move || pool.work()).expect("a node that cannot invalidate must stop");
        }
    }

    fn work(&self) {
        while let Some(job) = self.next_job() {
            let send = || Some(notify(&*self.device, &job.notification));
            // SAFETY: it uses no other descriptor.
            let was_found = unsafe { apart(Some(&self.device), || Some(()), send) };
            let _ = job.done.send(was_found.expect("a node that cannot invalidate must stop"));
        }
    }

    fn next_job(&self) -> Option<Job> {
        let mut queue = self.queue();
        queue.idle_threads += 1;
        let (mut queue, _) =
            self.work.wait_timeout_while(queue, IDLE_MAX, |queue| queue.jobs.is_empty()).ok()?;
        queue.idle_threads -= 1;
        let job = queue.jobs.pop_front();
        match job {
            Some(_) => queue.moved = Some(now()),
            None => queue.threads -= 1,
        }
        job
    }
}
