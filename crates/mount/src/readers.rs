//! Reading requests, on any thread, and the threads that do it for a busy node.
//!
//! The kernel copies a write's data inside `read`, and nobody can tell beforehand what the next request is. So for a
//! *spell*, other threads do all the reading. One is enough for small requests; large ones bring more. They decide
//! nothing, and exit when the spell is not renewed. No `read` blocks, since the [`Order`] waits for each.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{io, thread};

use allmend_env::pool::{self, Pooled};
use allmend_env::{Instant, now};
use allmend_fuse::kernel::abi::InHeader;
use bytes::Bytes;
use rustix::event::epoll;
use rustix::io::Errno;
use zerocopy::FromBytes;

use crate::device::{LARGE_BYTES, REQUEST_BYTES_MAX, STACK_BYTES};
use crate::order::{Order, Ticket};
use crate::waiting::Waiting;

const SPELL: Duration = Duration::from_millis(100);

/// If the event loop finds this many requests waiting, it still has many callers, and the spell is renewed.
const CROWD_MIN: usize = 8;

/// A caller that has made this many requests in a row has the node to itself.
const ALONE_MIN: u32 = 8;

/// A request that fills half of its buffer is given the buffer. A smaller one is copied out.
const KEEPS_BUFFER_BYTES: usize = REQUEST_BYTES_MAX / 2 - 4096;

pub struct Readers {
    device: Arc<OwnedFd>,
    threads_max: usize,
    /// Each new request wakes one of the threads that wait here.
    epoll: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    order: Order,
    /// Every `read` from this one on has found a request, or is under way.
    busy_since: Ticket,
    spell_end: Instant,
    /// Until then there is work for more than one thread.
    large_until: Instant,
    threads: usize,
    reading: usize,
    /// The thread that made the last request, and how many it has made in a row.
    caller: (u32, u32),
    event_loop: Option<Waker>,
}

impl Readers {
    pub fn new(device: Arc<OwnedFd>, threads_max: usize) -> io::Result<Arc<Self>> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(&epoll, &device, epoll::EventData::new_u64(0), flags)?;
        Ok(Arc::new(Self { device, threads_max, epoll, state: Mutex::default() }))
    }

    /// Reads one request, to be [taken](Readers::poll_take) in its turn. A large one starts or renews a spell,
    /// unless its caller is alone: then the copy holds up nobody, and each change of thread would cost a wake-up.
    pub fn read(self: &Arc<Self>, buffer: &mut Pooled) -> Result<(), Errno> {
        let ticket = {
            let mut state = self.state();
            state.reading += 1;
            state.order.begin_read()
        };
        let outcome = read_into(&self.device, buffer);
        let mut state = self.state();
        let is_in_the_way =
            outcome.as_ref().is_ok_and(|request| !state.comes_alone(request) && is_large(request));
        let needs_thread = state.threads <= state.reading && is_in_the_way;
        state.reading -= 1;
        match &outcome {
            Ok(_) if is_in_the_way => (state.spell_end, state.large_until) = (now() + SPELL, now() + SPELL),
            Err(Errno::AGAIN) => state.busy_since = state.busy_since.max(Ticket(ticket.0 + 1)),
            _ => {}
        }
        let result = outcome.as_ref().map(drop).map_err(|errno| *errno);
        state.order.end_read(ticket, outcome.ok());
        let event_loop = if state.order.ready.is_empty() { None } else { state.event_loop.take() };
        drop(state);
        event_loop.into_iter().for_each(Waker::wake);
        if needs_thread {
            self.add_thread();
        }
        result
    }

    /// Moves the requests that are in order to `taken`.
    pub fn take(&self, taken: &mut Waiting<Ticket>) {
        self.state().take(taken);
    }

    /// The same, but it waits for some while there are threads, and says whether there are.
    pub fn poll_take(&self, context: &Context<'_>, taken: &mut Waiting<Ticket>) -> Poll<bool> {
        let mut state = self.state();
        if state.order.ready.is_empty() && state.threads > 0 {
            state.event_loop = Some(context.waker().clone());
            return Poll::Pending;
        }
        state.take(taken);
        Poll::Ready(state.threads > 0)
    }

    /// Whether one thread has made all the last requests.
    pub fn has_one_caller(&self) -> bool {
        self.state().caller.1 >= ALONE_MIN
    }

    pub fn begin_spell(self: &Arc<Self>) {
        self.state().spell_end = now() + SPELL;
        self.add_thread();
    }

    /// The next ticket, and the one from which on no `read` has found the kernel's queue empty.
    pub fn progress(&self) -> (Ticket, Ticket) {
        let state = self.state();
        (state.order.next_ticket(), state.busy_since)
    }

    /// See [`Order::has_any_before`].
    pub fn has_any_before(&self, ticket: Ticket) -> bool {
        self.state().order.has_any_before(ticket)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no reader panics")
    }

    /// If none can be had, the others do the work, or the event loop.
    fn add_thread(self: &Arc<Self>) {
        let mut state = self.state();
        if state.threads < self.threads_max {
            state.threads += 1;
            drop(state);
            let (readers, name) = (self.clone(), "fuse-request".into());
            if thread::Builder::new()
                .name(name)
                .stack_size(STACK_BYTES)
                .spawn(move || readers.work())
                .is_err()
            {
                Self::leave(self.state());
            }
        }
    }

    fn work(self: &Arc<Self>) {
        let mut buffer = pool::take();
        loop {
            match self.read(&mut buffer) {
                Ok(()) | Err(Errno::INTR | Errno::NOENT) => continue,
                Err(Errno::AGAIN) => {}
                // The event loop will meet the same error.
                Err(_) => return Self::leave(self.state()),
            }
            let state = self.state();
            let left = if state.threads > 1 { state.large_until } else { state.spell_end } - now();
            if left.is_zero() {
                return Self::leave(state);
            }
            drop(state);
            let left = left.try_into().expect("a spell is short");
            _ = epoll::wait(&self.epoll, &mut [MaybeUninit::uninit()], Some(&left));
        }
    }

    fn leave(mut state: MutexGuard<'_, State>) {
        state.threads -= 1;
        state.event_loop.take().into_iter().for_each(Waker::wake);
    }
}

impl State {
    fn take(&mut self, taken: &mut Waiting<Ticket>) {
        self.order.ready.drain(..).for_each(|(ticket, request)| taken.push(ticket, request));
        if taken.tags().nth(CROWD_MIN - 1).is_some() {
            self.spell_end = now() + SPELL;
        }
    }

    /// Notes who has sent `request`, and says whether nobody else has called lately.
    fn comes_alone(&mut self, request: &Bytes) -> bool {
        let thread = InHeader::read_from_prefix(request).map_or(0, |(header, _)| header.thread);
        self.caller = match self.caller {
            // The kernel's own, such as a `RELEASE`.
            _ if thread == 0 => return false,
            (last, count) if last == thread => (thread, count.saturating_add(1)),
            _ => (thread, 1),
        };
        self.caller.1 >= ALONE_MIN
    }
}

fn is_large(request: &Bytes) -> bool {
    request.len() >= LARGE_BYTES
}

fn read_into(device: &OwnedFd, buffer: &mut Pooled) -> Result<Bytes, Errno> {
    buffer.clear();
    let len = rustix::io::read(device, rustix::buffer::spare_capacity(buffer))?;
    Ok(if len < KEEPS_BUFFER_BYTES {
        Bytes::copy_from_slice(buffer)
    } else {
        std::mem::replace(buffer, pool::take()).freeze()
    })
}
