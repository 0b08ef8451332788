//! The notifications that can block, sent from other threads than the event loop's.
//!
//! Dropping a name takes its directory's lock, and dropping a page takes the page's, either of
//! which an unanswered request may hold. Whenever the queue stands still it gets another
//! thread, so none waits for a blocked one. Threads that stay idle exit, so a quiet node has none.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use allmend_env::{Instant, now, timeout};
use rustix::io::Errno;
use tokio::sync::oneshot;
use zerocopy::IntoBytes;

use super::abi::{self, Inode, InvalidateEntryOut, InvalidateInodeOut, PruneOut, StoreOut};
use super::device::notify;

/// Up to this many threads are started as soon as a job finds none idle.
const THREADS_FREELY: usize = 4;
/// Further threads are started only once the queue has stood still for this long.
const STUCK: Duration = Duration::from_millis(2);
/// A thread that has been idle for this long exits.
const IDLE_MAX: Duration = Duration::from_secs(5);
const STACK_BYTES: usize = 128 << 10;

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
    code: i32,
    body: Vec<u8>,
    done: oneshot::Sender<()>,
}

impl Notifier {
    pub fn new(device: Arc<OwnedFd>) -> Self {
        Self(Arc::new(Pool { device, queue: Mutex::default(), work: Condvar::new() }))
    }

    /// Starts dropping a name. It is gone, and so is any that a reply in flight would have made,
    /// once the result is ready.
    pub fn drop_name(&self, directory: Inode, name: &[u8]) -> impl Future<Output = ()> + use<> {
        let head = InvalidateEntryOut { directory: directory.0, name_len: name.len() as u32, flags: 0 };
        self.start(abi::NOTIFY_INVALIDATE_ENTRY, [head.as_bytes(), name, &[0]].concat())
    }

    /// Starts unmapping and dropping the pages that `bytes` touches, writing back dirty ones first.
    pub fn drop_pages(&self, inode: Inode, bytes: Range<u64>) -> impl Future<Output = ()> + use<> {
        // A length of zero stands for "to the end".
        let len = if i64::try_from(bytes.end).is_ok() { (bytes.end - bytes.start) as i64 } else { 0 };
        let body = InvalidateInodeOut { node: inode.0, offset: bytes.start as i64, len };
        self.start(abi::NOTIFY_INVALIDATE_INODE, body.as_bytes().to_vec())
    }

    /// Starts raising the kernel's idea of a file's size to `size`, which must not be zero.
    ///
    /// No notification is meant for this. But storing a last byte raises the size first, and if
    /// the byte then cannot be read from our memory, nothing else changes.
    pub fn raise_size(&self, inode: Inode, size: u64) -> impl Future<Output = ()> + use<> {
        let body = StoreOut { node: inode.0, offset: size - 1, size: 1, ..Default::default() };
        self.start(abi::NOTIFY_STORE, body.as_bytes().to_vec())
    }

    /// Starts dropping those of `inodes` that are not in use. A kernel that is too old for this says
    /// `EINVAL`, and nobody waits for the outcome.
    pub fn prune(&self, inodes: &[Inode]) {
        let mut body = PruneOut { count: inodes.len() as u32, ..Default::default() }.as_bytes().to_vec();
        body.extend(inodes.iter().flat_map(|inode| inode.0.to_ne_bytes()));
        drop(self.start(abi::NOTIFY_PRUNE, body));
    }

    fn start(&self, code: i32, body: Vec<u8>) -> impl Future<Output = ()> + use<> {
        let (done, mut finished) = oneshot::channel();
        let pool = self.0.clone();
        pool.queue().jobs.push_back(Job { code, body, done });
        pool.work.notify_one();
        pool.grow_if_stuck();
        async move {
            while timeout(STUCK, &mut finished).await.is_err() {
                pool.grow_if_stuck();
            }
        }
    }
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
            let store = job.code == abi::NOTIFY_STORE;
            match notify(&*self.device, job.code, &job.body, store.into()) {
                Err(Errno::FAULT | Errno::NOMEM) if store => {}
                Err(_) if job.code == abi::NOTIFY_PRUNE => {}
                // Not cached, or nothing is because the file system is unmounted.
                Ok(()) | Err(Errno::NOENT | Errno::NODEV | Errno::NOTCONN) => {}
                // Newer kernels say this of any notification once the connection has ended.
                Err(Errno::INVAL) => {}
                Err(errno) => panic!("the kernel keeps what it must drop: {errno}"),
            }
            let _ = job.done.send(());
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
