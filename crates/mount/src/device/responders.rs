//! *Responders*: threads that read requests in the event loop's place, for a *spell*.
//!
//! They take two kinds of work off it: the copy of a large write, which the kernel makes inside the `read`, and reads that can
//! be answered from the node's cache (`Offers`). Nobody can tell beforehand what the next request is, so they pass all the
//! others on, in the kernel's order. That costs each of those a wake-up, and so a spell lasts only while it is worth that.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use allmend_env::now;
use allmend_env::threads::{self, Crew};
use allmend_fuse::protocol::abi::InHeader;
use allmend_fuse::{Offers, RESENT};
use bytes::Bytes;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;
use zerocopy::FromBytes;

use super::order::Order;
use super::requests::{make_room, read_into, take_request};
use super::senders::send_now;
use super::workload::{cost_of_read, cost_of_write};

static RESPONDERS: Crew = Crew::new("read request", Offers::THREADS_MAX);

/// A responder tells of the work that it has done in portions of this size, so that it seldom writes what others read.
const REPORTED_MIN: Duration = Duration::from_micros(100);

/// The watchdog is told of a request's number if that is so far ahead of the last. It allows for far more.
const NUMBERS_UNTOLD_MAX: u64 = 1024;

/// How long a responder polls before it sleeps, while there are processors to spare. To wake it costs more than an answer.
const POLLING: Duration = Duration::from_micros(30);

/// What the responders of a mount work with.
#[derive(Clone)]
pub struct Means {
    pub device: Arc<OwnedFd>,
    pub offers: Arc<Offers>,
    pub note_request: Arc<dyn Fn(u64) + Send + Sync>,
}

/// A time during which only responders read requests.
pub struct Spell {
    means: Means,
    pub order: Order,
    threads: AtomicUsize,
    /// Becomes readable when the spell has ended.
    end: OwnedFd,
    /// What the responders' work would have cost the event loop.
    saved_micros: AtomicU64,
    /// Whether there are processors to spare.
    pub may_poll: AtomicBool,
    /// Set if a responder cannot read, as when the file system is unmounted.
    has_failed: AtomicBool,
}

impl Spell {
    /// `None` if no thread can be had.
    pub fn begin(means: &Means) -> Option<Arc<Self>> {
        let (order, threads, saved_micros, may_poll, has_failed) = Default::default();
        let (means, end) = (means.clone(), eventfd(0, EventfdFlags::CLOEXEC).ok()?);
        let spell = Arc::new(Self { means, order, threads, end, saved_micros, may_poll, has_failed });
        spell.fill_up();
        Some(spell)
            .filter(|spell| spell.threads.load(Relaxed) > 0)
            .inspect(|spell| spell.means.offers.want(true))
    }

    /// Starts the responders that it lacks. Those of the last spell may not have been free at once.
    pub fn fill_up(self: &Arc<Self>) {
        for thread in self.threads.load(Relaxed)..threads::worth_having(Offers::THREADS_MAX) {
            let (Ok(waiter), spell) = (self.new_waiter(), self.clone()) else { return };
            if !RESPONDERS.try_run(move || spell.respond(thread, &waiter)) {
                return;
            }
            self.threads.store(thread + 1, Relaxed);
        }
    }

    /// Ends it, and moves every request that has been read and not answered to the end of `taken`.
    pub fn end(&self, taken: &mut VecDeque<Bytes>) {
        self.order.close(taken);
        self.means.offers.want(false);
        _ = rustix::io::write(&self.end, &1u64.to_ne_bytes());
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// How much of the event loop's time it has saved since this was last asked.
    pub fn take_savings(&self) -> Duration {
        Duration::from_micros(self.saved_micros.swap(0, Relaxed))
    }

    /// What one responder sleeps on. A request wakes only the first of those that sleep, so any that are not needed stay asleep.
    fn new_waiter(&self) -> io::Result<OwnedFd> {
        let (waiter, data) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, EventData::new_u64(0));
        epoll::add(
            &waiter,
            &self.means.device,
            data,
            EventFlags::IN | EventFlags::ET | EventFlags::EXCLUSIVE,
        )?;
        epoll::add(&waiter, &self.end, data, EventFlags::IN)?;
        Ok(waiter)
    }

    fn respond(&self, thread: usize, waiter: &OwnedFd) {
        let Means { device, offers, note_request } = &self.means;
        let (mut buffer, mut told, mut saved) = (Vec::new(), 0, Duration::ZERO);
        loop {
            make_room(&mut buffer);
            if !self.order.begin_read(thread) {
                return;
            }
            if let Err(errno) = read_into(device, &mut buffer) {
                self.order.end_read(thread, None);
                if errno != Errno::AGAIN {
                    // The event loop will meet the same error.
                    self.has_failed.store(true, Relaxed);
                    return self.order.arrival.notify_one();
                }
                self.wait(waiter);
                continue;
            }
            let (header, _) = InHeader::read_from_prefix(&buffer).expect("the kernel sends whole requests");
            if header.unique.abs_diff(told) > NUMBERS_UNTOLD_MAX {
                told = header.unique;
                note_request(told & !RESENT);
            }
            if let Some(pieces) = offers.answer(thread, &buffer) {
                self.order.end_read(thread, None);
                send_now(device, header.unique, &pieces);
                saved += cost_of_read(pieces.iter().map(Bytes::len).sum());
            } else {
                saved += cost_of_write(buffer.len());
                self.order.end_read(thread, Some(take_request(&mut buffer)));
            }
            if saved >= REPORTED_MIN {
                self.saved_micros.fetch_add(std::mem::take(&mut saved).as_micros() as u64, Relaxed);
            }
        }
    }

    /// Returns once a request may have come, or the spell has ended.
    fn wait(&self, waiter: &OwnedFd) {
        let wait = |limit: Option<&Timespec>| {
            !epoll::wait(waiter, &mut [MaybeUninit::uninit()], limit)
                .is_ok_and(|(events, _)| events.is_empty())
        };
        let until = now() + if self.may_poll.load(Relaxed) { POLLING } else { Duration::ZERO };
        while now() < until {
            if wait(Some(&Timespec::default())) {
                return;
            }
        }
        wait(None);
    }
}
