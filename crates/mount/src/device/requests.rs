//! The kernel's requests, in its order, whichever thread has read them.
//!
//! The event loop reads them itself, but for the spells in which `responders` do. Whoever needs to know what the kernel has
//! queued ends a spell first, and so finds things as if there had been none.

#![allow(unsafe_code)]

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allmend_env::{Instant, now, sleep_until};
use allmend_fuse::protocol::abi::{InHeader, Opcode, REQUEST_BYTES_MAX};
use allmend_fuse::tables::Tables;
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::event::PollFlags;
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use zerocopy::FromBytes;

use super::responders::{Means, Spell};
use super::workload::{self, REVIEW, Workload};
use crate::callers::procfs;

const INTEREST: Interest = Interest::READABLE.add(Interest::ERROR);

/// A request of this size keeps the memory that it was read into. A smaller one is copied out.
const KEPT_BYTES_MIN: usize = REQUEST_BYTES_MAX / 2;

pub struct Requests {
    device: Arc<OwnedFd>,
    /// `None` during a spell, or else each request would wake the event loop too.
    watched: RefCell<Option<Rc<AsyncFd<Arc<OwnedFd>>>>>,
    buffer: RefCell<Vec<u8>>,
    /// What responders have passed on. It comes before all that the kernel still has.
    taken: RefCell<VecDeque<Bytes>>,
    workload: RefCell<Workload>,
    /// The number of the last `READ` that was received, and when.
    last_read: Cell<(u64, Instant)>,
    /// Set if other threads may have requests and replies in hand.
    means: OnceCell<Means>,
    wants_spell: Cell<bool>,
    spell: RefCell<Option<Arc<Spell>>>,
    review_at: Cell<Instant>,
    /// Set if each request must be kept there until its reply.
    pub copies: OnceCell<Rc<Tables>>,
}

impl Requests {
    pub fn new(device: Arc<OwnedFd>) -> io::Result<Self> {
        let (buffer, taken, workload, last_read, means, wants_spell, spell, review_at) = Default::default();
        let watched = RefCell::default();
        let requests = Self {
            device,
            watched,
            buffer,
            taken,
            workload,
            last_read,
            means,
            wants_spell,
            spell,
            review_at,
            copies: OnceCell::new(),
        };
        requests.watched()?;
        Ok(requests)
    }

    pub fn allow_threads(&self, means: Means) {
        _ = self.means.set(means);
    }

    /// The next request, or `None` once the file system is unmounted.
    pub async fn receive(&self) -> io::Result<Option<Bytes>> {
        if self.wants_spell.take() && self.spell.borrow().is_none() {
            self.begin_spell();
        }
        loop {
            if let Some(request) = self.taken.borrow_mut().pop_front() {
                return Ok(Some(self.noted(request)));
            }
            if let Some(spell) = { self.spell.borrow().clone() } {
                self.take_from(&spell).await;
                continue;
            }
            let watched = self.watched()?;
            let mut ready = watched.ready(INTEREST).await?;
            match self.read() {
                Ok(request) => return Ok(Some(request)),
                Err(Errno::AGAIN) => ready.clear_ready(),
                Err(Errno::NODEV) => return Ok(None),
                Err(errno) => return Err(errno.into()),
            }
        }
    }

    /// The same, but `None` also if no request is waiting.
    pub fn try_receive(&self) -> Option<Bytes> {
        self.end_spell();
        if let Some(request) = self.taken.borrow_mut().pop_front() {
            return Some(self.noted(request));
        }
        match self.read() {
            Err(Errno::AGAIN | Errno::NODEV) => None,
            request => Some(request.expect("a mounted device can be read")),
        }
    }

    /// Whether a request is waiting to be received.
    pub fn has_any(&self) -> bool {
        self.end_spell();
        !self.taken.borrow().is_empty() || super::events(&self.device) == PollFlags::IN
    }

    /// Whether the event loop is to send even a large reply itself.
    pub fn needs_no_sender(&self) -> bool {
        self.means.get().is_none() || self.has_one_caller()
    }

    pub fn has_one_caller(&self) -> bool {
        self.workload.borrow().has_one_caller()
    }

    /// Notes that the event loop has itself sent so many `bytes` to the read with the number `unique`.
    pub fn note_read(&self, unique: u64, bytes: usize) {
        // One that has had to wait was not cached.
        let (last, received) = self.last_read.get();
        if unique == last {
            self.spend(workload::within_reason(received.elapsed(), bytes));
        }
    }

    /// Has the event loop be the only one to read requests, until it next finds that too much.
    pub fn end_spell(&self) {
        if let Some(spell) = self.spell.take() {
            spell.end(&mut self.taken.borrow_mut());
            spell.order.arrival.notify_one();
        }
    }

    fn begin_spell(&self) {
        let Some(spell) = self.means.get().and_then(Spell::begin) else { return };
        self.watched.take();
        self.review_at.set(now() + REVIEW);
        spell.may_poll.store(has_spare_processors(), Relaxed);
        self.spell.replace(Some(spell));
    }

    /// Waits until the `spell` has passed requests on, has been reviewed, or has ended.
    async fn take_from(&self, spell: &Arc<Spell>) {
        if now() >= self.review_at.get() {
            self.review_at.set(now() + REVIEW);
            if !workload::is_worth_keeping(spell.take_savings()) {
                return self.end_spell();
            }
            spell.fill_up();
            spell.may_poll.store(has_spare_processors(), Relaxed);
        }
        tokio::select! {
            biased;
            () = spell.order.arrival.notified() => {}
            () = sleep_until(self.review_at.get()) => {}
        }
        if spell.has_failed() {
            self.end_spell();
        } else if !spell.order.is_closed() {
            spell.order.take(&mut self.taken.borrow_mut());
        }
    }

    fn watched(&self) -> io::Result<Rc<AsyncFd<Arc<OwnedFd>>>> {
        Ok(match &mut *self.watched.borrow_mut() {
            Some(watched) => watched.clone(),
            none => {
                // SAFETY: an `Arc<OwnedFd>` keeps one and the same descriptor open for as long as it lives.
                let watched = unsafe { AsyncFd::register_with_interest(self.device.clone(), INTEREST) }?;
                none.insert(watched.into()).clone()
            }
        })
    }

    fn read(&self) -> Result<Bytes, Errno> {
        let buffer = &mut self.buffer.borrow_mut();
        make_room(buffer);
        let request = self.noted(match self.copies.get() {
            Some(tables) => super::copies::read_and_keep(&self.device, buffer, tables)?,
            None => read_into(&self.device, buffer).map(|()| take_request(buffer))?,
        });
        self.spend(workload::cost_of_write(request.len()));
        Ok(request)
    }

    fn noted(&self, request: Bytes) -> Bytes {
        if let Ok((header, _)) = InHeader::read_from_prefix(&request) {
            if header.opcode == Opcode::Read as u32 {
                self.last_read.set((header.unique, now()));
            }
            self.workload.borrow_mut().note_request(header.thread);
        }
        request
    }

    fn spend(&self, cost: Duration) {
        if self.workload.borrow_mut().spend(cost) {
            self.wants_spell.set(true);
        }
    }
}

impl Drop for Requests {
    fn drop(&mut self) {
        self.end_spell();
    }
}

fn has_spare_processors() -> bool {
    procfs::runnable_threads().is_some_and(|threads| threads < allmend_env::threads::processors())
}

/// Gives `buffer` room for any request. If that lies in fresh huge pages, they are cleared now, and not while others wait.
pub fn make_room(buffer: &mut Vec<u8>) {
    if buffer.capacity() == 0 {
        buffer.reserve_exact(REQUEST_BYTES_MAX);
        for end in [0, REQUEST_BYTES_MAX - 1] {
            std::hint::black_box(buffer.spare_capacity_mut()[end].write(0));
        }
    }
}

/// Replaces what `buffer` holds with the next request. It fails with `AGAIN` if none waits, and `NODEV` if none will come.
pub fn read_into(device: &OwnedFd, buffer: &mut Vec<u8>) -> Result<(), Errno> {
    buffer.clear();
    finish_read(|| rustix::io::read(device, spare_capacity(buffer))).map(drop)
}

/// Repeats a `read` of the device until it has an outcome.
pub fn finish_read(mut read: impl FnMut() -> Result<usize, Errno>) -> Result<usize, Errno> {
    loop {
        match read() {
            Err(Errno::INTR | Errno::NOENT) => {}
            Err(Errno::CONNABORTED) => return Err(Errno::NODEV),
            outcome => return outcome,
        }
    }
}

/// The request that `buffer` holds, in memory of its own.
pub fn take_request(buffer: &mut Vec<u8>) -> Bytes {
    match buffer.len() {
        ..KEPT_BYTES_MIN => Bytes::copy_from_slice(buffer),
        _ => std::mem::take(buffer).into(),
    }
}
