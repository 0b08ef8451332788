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

/// One lock that this node holds, has pinned or is asking for.
#[derive(Default)]
pub(super) struct Entry {
    pub level: Level,
    /// The grant that `level` stems from.
    pub ticket: Ticket,
    /// The epoch of that grant.
    pub epoch: Epoch,
    /// False for a key that was created here, until a keeper asks about it.
    pub known_to_keepers: bool,
    /// Set while the node holds it exclusively as its creator, under no grant.
    pub is_held_by_birth: bool,
    /// Whether its grant answered a request that would have waited, and not a mere try.
    pub was_needed: bool,
    /// Set from when it is lost with the lease until it has been downconverted.
    pub is_void: bool,
    /// The round in which it last had an exclusive guard, and that in which it may be found idle.
    pub written_in: u32,
    pub due_in: u32,
    /// Whether the grant said that another node may have the key pinned.
    pub pinned_elsewhere: bool,
    /// What came with the grant, until a guard takes it.
    pub value: Option<Bytes>,
    /// Whether its grant has asked for the value, or its creator has offered that unasked.
    pub is_offered: bool,
    pub sticky: bool,
    /// The epoch of the keepers that were told of the sticky mark.
    pub sticky_told: Option<Epoch>,
    /// The shared guards that are out.
    pub readers: u32,
    /// Whether an exclusive guard is out.
    pub writer: bool,
    pub pins: u32,
    /// Identifies its place in the line for eviction.
    pub place: u32,
    /// Whether it was used since it took that place.
    pub used: bool,
    /// What is going on with it. For nearly all of the many locks that a node caches, nothing is.
    pub traffic: Option<Box<Traffic>>,
}

/// Who waits for a lock here, and whether it is on its way in or out.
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
    /// Whether its wait has been logged as a long one.
    pub reported: bool,
    /// Whether it came before the lock was asked back, and so is served before the lock goes.
    pub early: bool,
    pub promise: Rc<Promise>,
}

/// What a caller asks for.
#[derive(Clone, Copy)]
pub(crate) struct Want {
    pub mode: Mode,
    pub urge: Urge,
    /// Whether to go on waiting once the obstacle is a silent node.
    pub patient: bool,
}

/// How a wait ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The caller has the lock, and its guard has been counted already.
    Admitted,
    /// The lock was not to be had on the caller's terms.
    Refused,
    /// That node has the lock, and has marked it sticky.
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
    /// How many ticks it has been open for.
    pub ticks: u32,
    pub obstacle: Obstacle,
    /// Those who were suspects when it was first stalled, and still are.
    pub first_suspects: Option<Vec<NodeId>>,
    /// Whether a keeper has spoken of it as granted, though the grant has not come.
    pub listed: bool,
    /// A recall that overtook the grant.
    pub recall: Option<(Epoch, Recall)>,
    /// A grant that came in the middle of a downconvert, which has to end first.
    pub grant: Option<(Epoch, Grant)>,
}

impl Asking {
    /// Whether it is a writer's that has outlasted the silent nodes that first stalled it, only to meet another.
    pub(super) fn is_overdue(&self) -> bool {
        self.obstacle.stalled && self.first_suspects.as_ref().is_some_and(Vec::is_empty)
    }
}

/// A lock's way out of this node.
pub(super) struct Giving {
    pub recall: Recall,
    /// The epoch of the keepers that asked for it, if any did.
    pub asked_by: Option<Epoch>,
    /// The first tick after they did.
    pub asked_at: Option<Instant>,
    /// Whether this node also wants to be rid of it.
    pub evicted: bool,
    pub step: Step,
}

/// How far the giving up of a lock has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    /// Nothing is done yet. Those who have the lock may still mark it sticky.
    Deciding,
    /// Waiting for guards above this level to be dropped.
    Draining(Level),
    /// The [`Holder`](crate::Holder) is making its changes durable, to go down to this level.
    Downconverting(Level),
    /// In the middle of that, the holder lets callers have the lock again, at its old level.
    Lending(Level),
    /// Waiting for the guards of those callers, before the downconvert goes on.
    Reclaiming(Level),
}

impl Step {
    /// Whether the holder has been asked to downconvert, and has not finished.
    pub(super) fn is_with_holder(self) -> bool {
        matches!(self, Self::Downconverting(_) | Self::Lending(_) | Self::Reclaiming(_))
    }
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

    /// Whether what the node has, and is not giving up, is enough for a caller that wants `mode`.
    fn covers(&self, mode: Mode, early: bool) -> bool {
        let limit = self.giving().map_or(self.level, |giving| match giving.step {
            Step::Deciding | Step::Draining(_) if early => self.level,
            Step::Deciding => giving.recall.keep,
            Step::Lending(_) => self.level,
            Step::Draining(keep) | Step::Downconverting(keep) | Step::Reclaiming(keep) => keep,
        });
        !self.is_void && limit.covers(mode)
    }

    /// Whether the guards that are out allow one more in `mode`.
    pub(super) fn has_room_for(&self, mode: Mode) -> bool {
        !self.writer && (mode == Mode::Shared || self.readers == 0)
    }

    /// The first waiter that the lock covers: its place in the queue, and the mode that it wants.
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

    /// Whether nothing above `keep` is in use, or promised to a waiter.
    pub(super) fn is_drained_to(&self, keep: Level) -> bool {
        let promised =
            |waiter: &Waiter| !keep.covers(waiter.want.mode) && self.covers(waiter.want.mode, waiter.early);
        !self.writer && (keep.covers(Mode::Shared) || self.readers == 0) && !self.waiters().any(promised)
    }
}
