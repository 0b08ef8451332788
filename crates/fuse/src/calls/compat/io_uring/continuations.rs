//! Ending a ring's short transfer, which the kernel would continue at the offset where it *began*.
//!
//! The request for the rest looks like any other. But before a ring tries again, it polls the file (`io_arm_poll_handler`).
//! A worker that is told *ready* then tries at once. Any other thread would queue the try behind other operations. So it
//! is told *not ready*, and woken. It then polls once more, for other events, directly before the try
//! (`io_poll_check_events`). Either way **that thread's next transfer is the rest.** It gets an error, in place of which
//! the ring returns the count so far (`io_fixup_rw_res`).

use std::cell::{Cell, RefCell};

use allmend_env::spawn;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::Asked;
use crate::calls::{Adapter, Answer};
use crate::protocol::abi::PollIn;
use crate::protocol::notification::Notification;
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

const READABLE: u32 = (libc::POLLIN | libc::POLLRDNORM) as u32;
const WRITABLE: u32 = (libc::POLLOUT | libc::POLLWRNORM) as u32;
/// What a ring adds once it has been woken (`IO_POLL_UNMASK`).
const ENDED: u32 = (libc::POLLHUP | libc::POLLNVAL) as u32;
/// Kernels differ in when they add these.
const IGNORED: u32 = (libc::POLLPRI | libc::POLLERR | libc::POLLRDHUP) as u32;

/// Why a ring polls.
#[derive(Clone, Copy)]
enum Poll {
    /// `io_file_supports_nowait`.
    BeforeTry,
    ToTryAgain {
        is_write: bool,
    },
    AfterWaking,
}

impl Poll {
    /// `None` for `poll`, `select` and `epoll`, which ask for other events.
    fn of(events: u32) -> Option<Self> {
        let wanted = events & !IGNORED;
        match wanted {
            _ if [libc::POLLIN as u32, libc::POLLOUT as u32].contains(&events) => Some(Self::BeforeTry),
            READABLE | WRITABLE => Some(Self::ToTryAgain { is_write: wanted == WRITABLE }),
            _ => matches!(wanted ^ ENDED, READABLE | WRITABLE).then_some(Self::AfterWaking),
        }
    }
}

/// Where a thread is in its operation on a descriptor.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has transferred nothing, so another try would be at the right place.
    Fresh,
    Transferred {
        is_write: bool,
        end: u64,
    },
    /// Its next transfer is a rest. If it polls before a second try, the first has sent no request.
    Continuing {
        has_polled: bool,
    },
}

/// The stages of one descriptor's threads.
#[derive(Default)]
pub(super) struct Tries {
    stages: RefCell<FxHashMap<u32, Stage>>,
    /// Set if an earlier node has served it: whether some thread was continuing.
    inherited: Cell<Option<bool>>,
    /// Whether any may have been put to sleep. Until then, a poll like that after waking is a program's own.
    may_have_slept: Cell<bool>,
}

impl Tries {
    pub fn inherit(&self, may_any_continue: bool) {
        self.inherited.set(Some(may_any_continue));
        self.may_have_slept.set(true);
    }

    pub fn may_any_continue(&self) -> bool {
        self.inherited.get() == Some(true)
            || self.stages.borrow().values().any(|it| matches!(it, Stage::Continuing { .. }))
    }

    /// Whether the last request of `thread` may have gone to an earlier node.
    pub fn may_have_missed(&self, thread: u32) -> bool {
        self.inherited.get().is_some() && self.stage(thread).is_none()
    }

    fn stage(&self, thread: u32) -> Option<Stage> {
        self.stages.borrow().get(&thread).copied()
    }

    fn enter(&self, thread: u32, stage: Stage) {
        self.stages.borrow_mut().insert(thread, stage);
    }

    pub fn note_transfer(
        &self,
        Asked { thread, is_write, transfer, .. }: Asked<'_>,
        moved: Result<u64, Errno>,
    ) {
        let may_be_later_piece = self.may_have_missed(thread)
            || self.stage(thread) == Some(Stage::Transferred { is_write, end: transfer.offset });
        let stage = match moved {
            Err(Errno::AGAIN) if !may_be_later_piece => Stage::Fresh,
            _ => Stage::Transferred { is_write, end: transfer.offset + moved.unwrap_or(0) },
        };
        self.enter(thread, stage);
    }

    /// Returns whether the thread must be put to sleep and woken.
    fn note_poll(&self, thread: u32, poll: Poll, is_worker: impl FnOnce() -> bool) -> bool {
        let stage = self.stage(thread);
        let may_have_begun = |is_write| {
            self.may_have_missed(thread)
                || matches!(stage, Some(Stage::Transferred { is_write: was, .. }) if was == is_write)
        };
        let (next, must_sleep) = match (poll, stage) {
            (Poll::BeforeTry, Some(Stage::Continuing { has_polled: false })) => {
                (Stage::Continuing { has_polled: true }, false)
            }
            (Poll::BeforeTry, None) if self.inherited.get() == Some(true) => {
                (Stage::Continuing { has_polled: true }, false)
            }
            (Poll::AfterWaking, _) if self.may_have_slept.get() => {
                (Stage::Continuing { has_polled: false }, false)
            }
            (Poll::ToTryAgain { is_write }, _) if may_have_begun(is_write) => match is_worker() {
                true => (Stage::Continuing { has_polled: true }, false),
                false => (Stage::Fresh, true),
            },
            _ => (Stage::Fresh, false),
        };
        self.enter(thread, next);
        self.may_have_slept.update(|may| may || must_sleep);
        must_sleep
    }
}

impl Adapter {
    /// A regular file is always ready. After `ENOSYS` the kernel says so by itself.
    pub(in crate::calls) async fn poll(&self, request: &mut Request) -> Answer {
        if ![0, libc::O_DIRECT as u32].into_iter().any(|flags| self.may_lose_position(flags)) {
            return Err(Errno::NOSYS);
        }
        let (PollIn { handle, waiter, events, .. }, thread) = (request.take()?, request.header.thread);
        let (open, kernel) = (self.handle(handle)?, &self.cache.kernel);
        if let Some(poll) = Poll::of(events) {
            open.ring.is_announced.set(true);
            open.offer.take();
            let must_sleep = open.ring.tries.note_poll(thread, poll, || kernel.is_ring_worker(thread));
            self.record_ring_use(handle);
            if must_sleep {
                // Before the reply, so that nobody is left asleep if this node ends.
                kernel.notify(Notification::WakePoller(waiter)).await;
                return Ok(Reply::small([0u32, 0]));
            }
        }
        Ok(Reply::small([READABLE | WRITABLE, 0]))
    }

    pub(super) async fn refuse_continuation(&self, asked: Asked<'_>) -> Result<(), Errno> {
        let (tries, thread, handle) = (&asked.open.ring.tries, asked.thread, asked.transfer.handle);
        let is_expected = tries
            .stage(thread)
            .map_or(tries.inherited.get() == Some(true), |it| matches!(it, Stage::Continuing { .. }));
        if !(is_expected && asked.can_be_continued() && self.cache.kernel.may_be_in_a_ring(thread).await) {
            return Ok(());
        }
        tries.enter(thread, Stage::Fresh);
        // In a later turn, since a successor would get this request again until it has been answered.
        let this = self.this.upgrade().expect("it is in use");
        spawn(async move { this.record_ring_use(handle) });
        Err(Errno::INTR)
    }
}
