//! The event loop's end of the requests. It reads them itself, until it has so many that it needs [`Readers`].

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use allmend_env::pool::{self, Pooled};
use allmend_env::{sleep, yield_now};
use bytes::Bytes;
use rustix::event::PollFlags;
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::device::events;
use crate::order::Ticket;
use crate::procfs;
use crate::readers::Readers;
use crate::waiting::Waiting;

/// After this many requests of several callers with no pause, threads take over, if there are processors for them.
const STREAK_MIN: u32 = 128;

/// Under a flood the kernel's queue is never empty, but what was in it has gone after this many reads.
const BACKLOG_READS_MAX: u64 = 1024;

/// A wait for the backlog yields this often, and then sleeps.
const BACKLOG_TURNS: u32 = 100;
const BACKLOG_POLL: Duration = Duration::from_millis(1);

pub struct Requests {
    device: Arc<OwnedFd>,
    readers: Arc<Readers>,
    processors: usize,
    always_threaded: bool,
    taken: RefCell<Waiting<Ticket>>,
    is_threaded: Cell<bool>,
}

/// What the event loop needs to read requests itself.
pub struct OwnReader {
    /// `None` while threads read, or else each request would wake the event loop too.
    watched: Option<AsyncFd<Arc<OwnedFd>>>,
    buffer: Pooled,
    streak: u32,
}

impl OwnReader {
    pub fn new() -> Self {
        Self { watched: None, buffer: pool::take(), streak: 0 }
    }
}

impl Requests {
    pub fn new(
        device: Arc<OwnedFd>,
        readers: Arc<Readers>,
        processors: usize,
        always_threaded: bool,
    ) -> Self {
        let (taken, is_threaded) = Default::default();
        Self { device, readers, processors, always_threaded, taken, is_threaded }
    }

    /// Whether other threads are reading, which is the sign of a busy node.
    pub fn is_threaded(&self) -> bool {
        self.is_threaded.get()
    }

    /// The next request, or `None` once the file system is unmounted.
    pub async fn receive(&self, own: &mut OwnReader) -> io::Result<Option<Bytes>> {
        loop {
            if self.taken.borrow().has_only_ordinary() {
                self.readers.take(&mut self.taken.borrow_mut());
            }
            if let Some(request) = self.taken.borrow_mut().pop() {
                return Ok(Some(request));
            }
            if self.is_threaded() {
                own.watched = None;
            } else if !self.read(own).await? {
                return Ok(None);
            }
            let take = poll_fn(|context| self.readers.poll_take(context, &mut self.taken.borrow_mut()));
            self.is_threaded.set(take.await);
        }
    }

    /// See [`Kernel::read_backlog`](allmend_fuse::Kernel::read_backlog).
    pub async fn read_backlog(&self) {
        let (began, _) = self.readers.progress();
        poll_until(|| {
            let (next, busy_since) = self.readers.progress();
            busy_since > began
                || next.0 - began.0 >= BACKLOG_READS_MAX
                || events(&self.device) != PollFlags::IN
        })
        .await;
        let (drained, _) = self.readers.progress();
        poll_until(|| !self.has_any_before(drained)).await;
    }

    fn has_any_before(&self, ticket: Ticket) -> bool {
        self.taken.borrow().tags().any(|other| *other < ticket) || self.readers.has_any_before(ticket)
    }

    /// Waits for one request, and reads it on this thread. False once the file system is unmounted.
    async fn read(&self, own: &mut OwnReader) -> io::Result<bool> {
        const INTEREST: Interest = Interest::READABLE.add(Interest::ERROR);
        let watched = match &mut own.watched {
            Some(watched) => watched,
            // SAFETY: an `Arc<OwnedFd>` keeps one and the same descriptor open for as long as it lives.
            #[allow(unsafe_code)]
            none => none.insert(unsafe { AsyncFd::register_with_interest(self.device.clone(), INTEREST) }?),
        };
        loop {
            let mut ready = watched.ready(INTEREST).await?;
            match self.readers.read(&mut own.buffer) {
                Ok(()) => break,
                Err(Errno::AGAIN) => {
                    own.streak = 0;
                    ready.clear_ready();
                }
                Err(Errno::INTR | Errno::NOENT) => {}
                Err(Errno::NODEV | Errno::CONNABORTED) => return Ok(false),
                Err(errno) => return Err(errno.into()),
            }
        }
        own.streak = (own.streak + 1) % STREAK_MIN;
        let has_room = || procfs::runnable_threads().is_some_and(|threads| threads + 2 <= self.processors);
        if self.always_threaded || own.streak == 0 && !self.readers.has_one_caller() && has_room() {
            self.readers.begin_spell();
        }
        Ok(true)
    }
}

async fn poll_until(condition: impl Fn() -> bool) {
    let mut turns = 0..BACKLOG_TURNS;
    while !condition() {
        match turns.next() {
            Some(_) => yield_now().await,
            None => sleep(BACKLOG_POLL).await,
        }
    }
}
