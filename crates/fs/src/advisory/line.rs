//! Those who wait for one file's locks on this node, wherever their programs run.
//!
//! They stand in the order in which their waits began. One that nothing is in the way of any more is *called*, and
//! until it has had its try, its claim holds back those who would conflict with it. So a waiter on another node,
//! whose try takes messages, is not overtaken by the ones here.
//!
//! A waiter that is not called holds back nobody, as on Linux. If it did, a holder that wanted a second lock could
//! deadlock with it. And a try waits for no lock, so a call always ends.
//!
//! Waiters follow a lock to its next node one at a time, so several nodes can have lines for it. Each line therefore keeps its
//! node among those that are asked, and a waiter whose try finds an older one who is due goes to stand behind him.
//! A line stays open for one who is on his way to it, or he would come to a node that nobody asks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, Pace, now, pause_for};
use allmend_locks::Pin;
use tokio::sync::{Notify, oneshot};

use super::quota::Quota;
use super::table::{Claim, Locker, Origin, Table, Ticket};

/// When a wait began, and a number that tells it from the others.
type Rank = (Instant, Ticket);

/// [`Line::first_due`] looks at no more than so many who have been called, and as many who have not.
const ELDERS_MAX: usize = 32;

/// How long a line stays open for a caller on another node who has just been refused here.
const ARRIVAL_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Line {
    /// The pin on the file's turn, from the last lock that was held here.
    pub turn: Cell<Option<Rc<Pin>>>,
    /// Until when it stays, though it is empty.
    open_until: Cell<Instant>,
    waiters: RefCell<BTreeMap<Rank, Waiter>>,
    /// The claims of those who have been called, each under a locker of its own.
    called: RefCell<(Table, Quota)>,
    /// The same as they were made, by rank.
    trying: RefCell<BTreeMap<Rank, (Claim, Origin)>>,
    /// Whether something has changed since the last pass over the waiters began, and whether one is under way.
    is_stale: Cell<bool>,
    is_passing: Cell<bool>,
    changed: Notify,
}

struct Waiter {
    claim: Claim,
    origin: Origin,
    call: oneshot::Sender<()>,
}

/// One waiter's place. Dropping it ends the wait, or the call.
pub(super) struct Place {
    line: Rc<Line>,
    rank: Rank,
    call: oneshot::Receiver<()>,
}

/// Whether a lock that is held is in the way of a claim.
pub(super) trait IsBlocked: Fn(&Claim, Origin) -> bool {}
impl<F: Fn(&Claim, Origin) -> bool> IsBlocked for F {}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.waiters.borrow().is_empty() && self.called.borrow().0.is_empty()
    }

    pub fn expect_arrival(&self) {
        self.open_until.set(now() + ARRIVAL_MAX);
    }

    pub fn note_change(&self) {
        self.is_stale.set(true);
        self.changed.notify_one();
    }

    pub fn join(
        self: &Rc<Self>,
        rank: Rank,
        claim: Claim,
        origin: Origin,
        is_blocked: &impl IsBlocked,
    ) -> Place {
        let (call, called) = oneshot::channel();
        self.waiters.borrow_mut().insert(rank, Waiter { claim, origin, call });
        // Unless everybody else has been found blocked, older waiters must be looked at first.
        match self.is_stale.get() || self.is_passing.get() {
            true => self.note_change(),
            false => self.call_if_clear(rank, is_blocked),
        }
        Place { line: self.clone(), rank, call: called }
    }

    /// Calls the waiters as their ways clear, until the line is empty. One task does it all, so that however many
    /// wait, a change makes one task ready.
    pub async fn serve(&self, is_blocked: impl IsBlocked) {
        let pace = Pace::default();
        while !self.is_empty() || now() < self.open_until.get() {
            if !self.is_stale.take() {
                let rest = self.open_until.get().saturating_duration_since(now());
                match self.is_empty() {
                    true => pause_for(rest, self.changed.notified()).await,
                    false => self.changed.notified().await,
                }
                continue;
            }
            self.is_passing.set(true);
            let mut after = Bound::Unbounded;
            let next = |after| self.waiters.borrow().range((after, Bound::Unbounded)).next().map(|it| *it.0);
            while let Some(rank) = next(after) {
                self.call_if_clear(rank, &is_blocked);
                after = Bound::Excluded(rank);
                pace.step().await;
            }
            self.is_passing.set(false);
        }
    }

    /// The oldest waiter whom no lock here blocks, and whom `wanted` would: since when he has waited, and for what.
    pub fn first_due(&self, wanted: &Claim, is_blocked: impl IsBlocked) -> Option<(Instant, Claim)> {
        let (trying, waiters) = (self.trying.borrow(), self.waiters.borrow());
        let called = trying.iter().map(|(rank, (claim, origin))| (rank.0, claim, *origin));
        let others = waiters.iter().map(|(rank, waiter)| (rank.0, &waiter.claim, waiter.origin));
        (called.take(ELDERS_MAX).chain(others.take(ELDERS_MAX)))
            .filter(|&(_, claim, origin)| {
                claim != wanted && claim.clashes_with(wanted) && !is_blocked(claim, origin)
            })
            .min_by_key(|(began, ..)| *began)
            .map(|(began, claim, _)| (began, claim.clone()))
    }

    fn call_if_clear(&self, rank: Rank, is_blocked: &impl IsBlocked) {
        let (mut waiters, (called, quota)) = (self.waiters.borrow_mut(), &mut *self.called.borrow_mut());
        let Waiter { claim, origin, .. } = &waiters[&rank];
        if is_blocked(claim, *origin) || called.obstacle(claim, Origin::Elsewhere).is_some() {
            return;
        }
        let Waiter { claim, origin, call } = waiters.remove(&rank).expect("it has just been seen");
        self.trying.borrow_mut().insert(rank, (claim.clone(), origin));
        let locker = match claim.locker {
            Locker::Flock(_) => Locker::Flock(rank.1),
            Locker::Fcntl(_) => Locker::Fcntl(rank.1),
        };
        // A user with too many waiters has the rest race for their locks.
        _ = called.add(Claim { locker, ..claim }, rank.1, quota);
        _ = call.send(());
    }
}

impl Place {
    /// Waits to be called. It returns once.
    #[allmend_env::boxed]
    pub async fn called(&mut self) {
        _ = (&mut self.call).await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if self.line.waiters.borrow_mut().remove(&self.rank).is_some() {
            // It held back nobody, but may have been the last.
            return self.line.changed.notify_one();
        }
        self.line.trying.borrow_mut().remove(&self.rank);
        let (called, quota) = &mut *self.line.called.borrow_mut();
        called.close(self.rank.1, quota);
        self.line.note_change();
    }
}
