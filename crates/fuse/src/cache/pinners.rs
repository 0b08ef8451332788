//! Threads that may have pinned a mapped file's pages, and have yet to store to them.
//!
//! A drop ignores pins, and what is then stored belongs to no file. No request says that a page is pinned, but there are
//! two signs, and a drop waits for the threads that have shown one:
//!
//! - a fill's thread is in `process_vm_writev`, which pins many pages before it copies to any;
//! - a ring keeps making a read again, because its buffer keeps losing pages (`calls/pinned.rs`).
//!
//! That wait ends. A copy that outlasts it is recorded as lost, so that no `fsync` confirms it.

use std::cell::RefCell;
use std::rc::Weak;
use std::time::Duration;

use allmend_env::{Instant, now, sleep};

use super::Cache;
use super::inodes::File;
use crate::kernel::Sight;

/// How long a drop waits for all of them.
const WAIT_MAX: Duration = Duration::from_secs(3);

/// How long a running thread is believed to be in the copy in which it was last seen.
const COPY_MAX: Duration = Duration::from_secs(2);

/// The same for one whose call could not be seen. A drop waits no longer than this for all of those.
const DOUBT_MAX: Duration = Duration::from_millis(100);

const POLL: Duration = Duration::from_millis(1);

/// Those of one file.
#[derive(Default)]
pub struct Pinners(RefCell<Vec<Pinner>>);

#[derive(Clone, Copy, PartialEq)]
struct Pinner {
    thread: u32,
    sign: Sign,
    until: Instant,
    /// For how long it had run its program when it was first looked at after its sign.
    user_ticks: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Copying,
    /// It was running when its fill came, and `/proc` shows the call only of a thread that sleeps.
    Doubtful,
    Reading,
}

impl Pinners {
    fn add(&self, thread: u32, sign: Sign, time: Duration) {
        self.remove(thread, sign);
        self.0.borrow_mut().push(Pinner { thread, sign, until: now() + time, user_ticks: None });
    }

    fn remove(&self, thread: u32, sign: Sign) {
        self.0.borrow_mut().retain(|it| (it.thread, it.sign) != (thread, sign) && now() < it.until);
    }

    /// Keeps the pages for this `time`, or until [`Pinners::end_read`].
    pub fn expect_read(&self, thread: u32, time: Duration) {
        self.add(thread, Sign::Reading, time);
    }

    pub fn end_read(&self, thread: u32) {
        self.remove(thread, Sign::Reading);
    }

    fn chosen(&self, is_chosen: impl Fn(Sign) -> bool) -> Vec<Pinner> {
        self.0.borrow().iter().filter(|it| now() < it.until && is_chosen(it.sign)).copied().collect()
    }

    /// Whether a recall that `began` then has any to wait for.
    pub(super) fn hold_up(&self, began: Instant) -> bool {
        !self.chosen(|sign| holds_up(sign, began)).is_empty()
    }
}

fn holds_up(sign: Sign, began: Instant) -> bool {
    sign != Sign::Doubtful || began.elapsed() < DOUBT_MAX
}

impl Cache {
    /// Looks at the `thread` of a fill of a mapped file. The result is to be called at the reply, which may come much later.
    pub async fn note_filler<'a>(&self, file: &'a File, thread: u32) -> impl Fn() + use<'a> {
        let is_copying = self.kernel.is_copying(thread, true).await;
        let note = move || match is_copying {
            Some(true) => file.pages().pinners.add(thread, Sign::Copying, COPY_MAX),
            Some(false) => {}
            None => file.pages().pinners.add(thread, Sign::Doubtful, DOUBT_MAX),
        };
        note();
        note
    }

    /// For a read on this node. It drops only its own pages, so nothing says that it spoils a copy which outlasts this.
    pub async fn outlast_copies(&self, file: &File) {
        self.outlast(file, now(), |sign| sign == Sign::Copying).await;
    }

    /// For a recall that `began` then, and that serves calls meanwhile. False if it must wait no longer.
    pub(super) async fn outlast_pinners(&self, file: &File, began: Instant) -> bool {
        if self.outlast(file, began, |sign| holds_up(sign, began)).await {
            return true;
        }
        if !file.pages().pinners.chosen(|sign| sign == Sign::Copying).is_empty()
            && let Some(adapter) = self.follower.get().and_then(Weak::upgrade)
        {
            adapter.record_lost_copy(file).await;
        }
        false
    }

    /// False if some are left.
    async fn outlast(&self, file: &File, began: Instant, is_chosen: impl Fn(Sign) -> bool) -> bool {
        let pinners = &file.pages().pinners;
        loop {
            for pinner in pinners.chosen(|sign| is_chosen(sign) && sign != Sign::Reading) {
                Box::pin(self.look_at_pinner(pinners, pinner)).await;
            }
            if pinners.chosen(&is_chosen).is_empty() {
                return true;
            } else if began.elapsed() >= WAIT_MAX {
                return false;
            }
            sleep(POLL).await;
        }
    }

    /// It has left its call once it sleeps in another, or has run its program for a whole tick.
    async fn look_at_pinner(&self, pinners: &Pinners, pinner: Pinner) {
        let user_ticks = match self.kernel.is_copying(pinner.thread, pinner.sign == Sign::Doubtful).await {
            Some(true) => return pinners.add(pinner.thread, Sign::Copying, COPY_MAX),
            Some(false) => None,
            None => match self.kernel.look_at(pinner.thread).await {
                Sight::Running { user_ticks } => Some(user_ticks),
                _ => return,
            },
        };
        let mut all = pinners.0.borrow_mut();
        // A fill may have given a newer sign meanwhile.
        let Some(index) = all.iter().position(|it| *it == pinner) else { return };
        if user_ticks.is_none_or(|ticks| ticks >= *all[index].user_ticks.get_or_insert(ticks) + 2) {
            all.swap_remove(index);
        }
    }
}
