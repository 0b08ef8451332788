//! Threads that write to sockets, for an event loop that would otherwise spend most of its time doing so.
//!
//! A small write costs the writer the whole of TCP's way down, which is more than a directory's owner needs to work
//! out the answer. To pass a write on costs a wake-up too, so it pays only while the writes come in crowds. A node that
//! is never that busy never starts these threads.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::net::SendFlags;
use tokio::sync::oneshot;

/// A thread is busy while it makes more than [`BUSY_WRITES`] in each period of this length.
const PERIOD: Duration = Duration::from_millis(8);
const BUSY_WRITES: u32 = 56;

const THREADS_MAX: usize = 2;

/// The last thread to run out of work waits this long for more. To wake it would cost the event loop half a write.
const LINGER: Duration = Duration::from_micros(150);

/// One more thread is woken when more writes than this are waiting for each that is awake.
const BACKLOG_MAX: usize = 8;

static SENDERS: Mutex<Senders> =
    Mutex::new(Senders { writes: VecDeque::new(), started: 0, awake: 0, calls: 0 });
static WANTED: Condvar = Condvar::new();

struct Senders {
    writes: VecDeque<Write>,
    started: usize,
    /// How many of the threads are at work, or have been told to be.
    awake: usize,
    /// How many of those have yet to hear of it.
    calls: usize,
}

struct Write {
    socket: Arc<OwnedFd>,
    bytes: Vec<u8>,
    /// The buffer goes back as well, to be freed by the thread that allocated it.
    done: oneshot::Sender<(usize, Vec<u8>)>,
}

/// Counts a write of this thread's, and says whether to pass it on.
pub fn is_busy() -> bool {
    thread_local! {
        /// When the period began, its writes so far, and whether the one before it was busy.
        static METER: Cell<(Instant, u32, bool)> = Cell::new((Instant::now(), 0, false));
    }
    let (began, writes, was_busy) = METER.get();
    let meter = match began.elapsed() {
        elapsed if elapsed < PERIOD => (began, writes + 1, was_busy),
        elapsed => (began + elapsed, 1, writes > BUSY_WRITES && elapsed < 2 * PERIOD),
    };
    METER.set(meter);
    meter.2
}

/// Has as many of `bytes` written as `socket` takes at once, and says how many. An error counts as none: the caller
/// meets it when it writes the rest. The write happens even if the future is dropped.
pub fn write(socket: Arc<OwnedFd>, bytes: Vec<u8>) -> impl Future<Output = usize> {
    let (done, outcome) = oneshot::channel();
    let mut senders = senders();
    if senders.writes.len() >= senders.awake * BACKLOG_MAX {
        senders.add_one();
    }
    if senders.awake > 0 {
        senders.writes.push_back(Write { socket, bytes, done });
    }
    async { outcome.await.map_or(0, |(written, _)| written) }
}

fn senders() -> MutexGuard<'static, Senders> {
    SENDERS.lock().expect("nothing panics under this lock")
}

impl Senders {
    /// Wakes or starts one more thread, if it can.
    fn add_one(&mut self) {
        if self.awake < self.started {
            (self.awake, self.calls) = (self.awake + 1, self.calls + 1);
            WANTED.notify_one();
        } else if self.started < THREADS_MAX
            && std::thread::Builder::new().name("sender".into()).spawn(run).is_ok()
        {
            (self.started, self.awake) = (self.started + 1, self.awake + 1);
        }
    }
}

fn run() {
    loop {
        let Write { socket, bytes, done } = next_write();
        let written = rustix::net::send(&socket, &bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        drop(socket);
        _ = done.send((written.unwrap_or(0), bytes));
    }
}

fn next_write() -> Write {
    let idle_since = Instant::now();
    loop {
        let mut senders = senders();
        if let Some(write) = senders.writes.pop_front() {
            return write;
        }
        if senders.awake == 1 && idle_since.elapsed() < LINGER {
            drop(senders);
            std::thread::yield_now();
            continue;
        }
        senders.awake -= 1;
        senders = WANTED.wait_while(senders, |it| it.calls == 0).expect("nothing panics under this lock");
        senders.calls -= 1;
    }
}
