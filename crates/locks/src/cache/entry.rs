//! What a node knows of one lock, and which of its own callers may have it.
//!
//! Callers are admitted in order, as far as the lock covers them; one that it does not cover holds up
//! nobody. Once the lock is asked back, those who were already waiting still get their turn, so every
//! grant is used before it is given away.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::Waker;

use allmend_env::Instant;
use allmend_format::NodeId;
use bytes::Bytes;

use crate::key::{Level, Mode};
use crate::message::{Epoch, Grant, Obstacle, Recall, Request, Ticket, Urge};

#[derive(Default)]
pub(super) struct Entry {
    pub level: Level,
    /// The grant that `level` stems from.
    pub ticket: Ticket,
    pub epoch: Epoch,
    /// False for a key born here that no keeper has asked about.
    pub known_to_keepers: bool,
    pub pinned_elsewhere: bool,
    pub value: Option<Bytes>,
    pub sticky: bool,
    /// The keepers who were told of the sticky mark.
    pub sticky_told: Option<Epoch>,
    pub readers: u32,
    pub writer: bool,
    pub pins: u32,
    /// Identifies its place in the line for eviction, and says whether it was used since it got there.
    pub place: u32,
    pub used: bool,
    /// Absent for nearly all of the many locks that a node caches.
    pub traffic: Option<Box<Traffic>>,
}

#[derive(Default)]
pub(super) struct Traffic {
    pub waiters: VecDeque<Waiter>,
    pub asking: Option<Asking>,
    pub giving: Option<Giving>,
}

/// A caller on this node.
pub(super) struct Waiter {
    pub want: Want,
    pub since: Instant,
    pub reported: bool,
    /// It came before the lock was asked back.
    pub early: bool,
    pub promise: Rc<Promise>,
}

#[derive(Clone, Copy)]
pub(crate) struct Want {
    pub mode: Mode,
    pub urge: Urge,
    /// Whether to go on waiting once the obstacle is a silent node.
    pub patient: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// A guard is already counted for the caller.
    Admitted,
    Refused,
    Sticky(NodeId),
}

/// Where a waiter's outcome is left.
#[derive(Default)]
pub(crate) struct Promise {
    pub outcome: Cell<Option<Outcome>>,
    pub waker: Cell<Option<Waker>>,
}

impl Promise {
    fn keep(&self, outcome: Outcome) {
        self.outcome.set(Some(outcome));
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// The one request that is open for this key.
pub(super) struct Asking {
    pub request: Request,
    pub ticks: u32,
    pub obstacle: Obstacle,
    /// A keeper has spoken of it as granted, though the grant has not come.
    pub listed: bool,
    /// A recall that overtook the grant.
    pub recall: Option<(Epoch, Recall)>,
    /// A grant that came in the middle of a surrender, which has to end first.
    pub grant: Option<(Epoch, Grant)>,
}

/// The lock is on its way out.
pub(super) struct Giving {
    pub recall: Recall,
    /// The keepers who asked, if any did.
    pub asked_by: Option<Epoch>,
    pub evicted: bool,
    pub step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    /// Nothing is done yet. Those who have the lock may still mark it sticky.
    Deciding,
    /// Waiting for guards above this level to be dropped.
    Draining(Level),
    /// The holder is going down to this level.
    Surrendering(Level),
}

impl Entry {
    pub(super) fn giving(&self) -> Option<&Giving> {
        self.traffic.as_ref()?.giving.as_ref()
    }

    pub(super) fn asking(&self) -> Option<&Asking> {
        self.traffic.as_ref()?.asking.as_ref()
    }

    pub(super) fn asking_for(&mut self, ticket: Ticket) -> Option<&mut Asking> {
        self.traffic.as_mut()?.asking.as_mut().filter(|asking| asking.request.ticket == ticket)
    }

    pub(super) fn waiters(&self) -> impl Iterator<Item = &Waiter> {
        self.traffic.iter().flat_map(|traffic| &traffic.waiters)
    }

    pub(super) fn has_guards(&self) -> bool {
        self.writer || self.readers > 0
    }

    fn covers(&self, mode: Mode, early: bool) -> bool {
        let limit = self.giving().map_or(self.level, |giving| match giving.step {
            Step::Deciding | Step::Draining(_) if early => self.level,
            Step::Deciding => giving.recall.keep,
            Step::Draining(keep) | Step::Surrendering(keep) => keep,
        });
        limit.covers(mode)
    }

    pub(super) fn has_room_for(&self, mode: Mode) -> bool {
        !self.writer && (mode == Mode::Shared || self.readers == 0)
    }

    fn next_covered(&self) -> Option<(usize, Mode)> {
        let mut waiters = self.waiters().enumerate();
        let (place, waiter) = waiters.find(|(_, waiter)| self.covers(waiter.want.mode, waiter.early))?;
        Some((place, waiter.want.mode))
    }

    pub(super) fn count_guard(&mut self, mode: Mode) {
        match mode {
            Mode::Shared => self.readers += 1,
            Mode::Exclusive => self.writer = true,
        }
    }

    /// Whether a caller can have the lock without joining the queue.
    pub(super) fn admits_newcomer(&self, mode: Mode) -> bool {
        self.covers(mode, false) && self.has_room_for(mode) && self.next_covered().is_none()
    }

    pub(super) fn admit_waiters(&mut self) {
        while let Some((place, mode)) = self.next_covered()
            && self.has_room_for(mode)
            && let Some(waiter) = self.traffic.as_mut().and_then(|traffic| traffic.waiters.remove(place))
        {
            self.count_guard(mode);
            waiter.promise.keep(Outcome::Admitted);
        }
    }

    /// Ends the wait of those among `whom` that need more than the node has.
    pub(super) fn turn_away(&mut self, outcome: Outcome, whom: impl Fn(Want) -> bool) {
        let Some(traffic) = &mut self.traffic else { return };
        traffic.waiters.retain(|waiter| {
            let goes = !self.level.covers(waiter.want.mode) && whom(waiter.want);
            if goes {
                waiter.promise.keep(outcome);
            }
            !goes
        });
    }

    /// Promises all who wait now that they will be served before the lock goes.
    pub(super) fn favour_waiters(&mut self) {
        self.traffic
            .iter_mut()
            .flat_map(|traffic| &mut traffic.waiters)
            .for_each(|waiter| waiter.early = true);
    }

    /// Whether nothing above `keep` is in use, or promised.
    pub(super) fn is_drained_to(&self, keep: Level) -> bool {
        let promised =
            |waiter: &Waiter| !keep.covers(waiter.want.mode) && self.covers(waiter.want.mode, waiter.early);
        !self.writer && (keep.covers(Mode::Shared) || self.readers == 0) && !self.waiters().any(promised)
    }
}
