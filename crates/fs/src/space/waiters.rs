//! The calls on this node that wait for space.
//!
//! A waiter holds no lock and no blocks, so nobody is kept waiting by it. It is given all that it wants at
//! once, or an error.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use tokio::sync::{Notify, oneshot};

use super::Reservation;
use super::lock_waits::STUCK_ROUNDS;
use super::ration::{Share, Ticket, Want};
use crate::{Error, Result};

/// The queue of waiting calls.
#[derive(Default)]
pub(super) struct Waiters {
    /// Oldest first.
    queue: RefCell<BTreeMap<Ticket, Waiter>>,
    tickets_issued: Cell<u64>,
    /// Waiters with a lower ticket are *starving*: this node has searched for them, and found too little.
    starving_below: Cell<Ticket>,
    /// The number of the view in which the last ration came.
    view: Cell<u64>,
    /// Signalled when a waiter joins.
    pub came: Notify,
    /// Signalled when a search has left some waiters starving.
    pub starving: Notify,
}

struct Waiter {
    want: Want,
    /// How many complete rounds have found too little for it, since the last that was not complete, and in this view.
    shortfalls: u32,
    answer: oneshot::Sender<Result<Reservation>>,
}

impl Waiters {
    /// Queues a call that needs `blocks`, and returns where its answer will come.
    pub fn join(&self, blocks: u64) -> oneshot::Receiver<Result<Reservation>> {
        let ticket = self.next_ticket();
        self.tickets_issued.update(|count| count + 1);
        let (answer, answered) = oneshot::channel();
        let want = Want { ticket, blocks, rounds: 0, was_short: false };
        self.queue.borrow_mut().insert(ticket, Waiter { want, shortfalls: 0, answer });
        self.came.notify_one();
        answered
    }

    /// The ticket that the next waiter will get. All who wait now have a lower one.
    pub fn next_ticket(&self) -> Ticket {
        Ticket(self.tickets_issued.get())
    }

    pub fn is_empty(&self) -> bool {
        self.queue.borrow().is_empty()
    }

    /// Notes that a search for those below `ticket` has ended. True if it has left some waiting.
    pub fn searched_below(&self, ticket: Ticket) -> bool {
        self.starving_below.set(ticket);
        self.any_starving()
    }

    pub fn any_starving(&self) -> bool {
        self.queue.borrow().first_key_value().is_some_and(|(ticket, _)| *ticket < self.starving_below.get())
    }

    pub fn wants(&self) -> Vec<Want> {
        self.queue.borrow().values().map(|waiter| waiter.want).collect()
    }

    /// Answers those of the `chosen` waiters that `basket` and the pool have enough for, and returns how
    /// many more blocks the rest need. Whatever the pool has towards that is put in the basket, where no
    /// other call can take it.
    pub fn serve(&self, basket: &Reservation, chosen: impl Fn(Ticket) -> bool) -> u64 {
        let mut wanted = 0;
        for want in self.wants().into_iter().filter(|want| chosen(want.ticket)) {
            let is_abandoned = self.queue.borrow()[&want.ticket].answer.is_closed();
            if is_abandoned {
                self.queue.borrow_mut().remove(&want.ticket);
            } else if basket.ensure(want.blocks).is_ok() {
                self.answer(want.ticket, Ok(basket.split_off(want.blocks)));
            } else {
                wanted += want.blocks;
            }
        }
        basket.approach(wanted);
        wanted.saturating_sub(basket.blocks())
    }

    /// Starts the counts of shortfalls again if the view has changed since the last round. The waits for locks that were
    /// being sat out may have been given up then, or have died with their node, and their successors would pass for new.
    pub fn enter_view(&self, number: u64) {
        if self.view.replace(number) != number {
            self.queue.borrow_mut().values_mut().for_each(|waiter| waiter.shortfalls = 0);
        }
    }

    /// Notes what a round has decided for a waiter. One that is short for the second time is refused, but first sits out
    /// the waits for locks that had begun by then, unless it `may_hold_up_a_lock` itself (see `lock_waits`).
    pub fn note(
        &self,
        ticket: Ticket,
        share: Share,
        lock_wait_rounds: Option<u32>,
        may_hold_up_a_lock: bool,
    ) {
        let mut queue = self.queue.borrow_mut();
        let Some(Waiter { want, shortfalls, .. }) = queue.get_mut(&ticket) else { return };
        want.rounds = want.rounds.saturating_add(1);
        match share {
            Share::Granted | Share::Deferred => return,
            Share::Unknown => *shortfalls = 0,
            Share::Short => *shortfalls = shortfalls.saturating_add(1),
        }
        want.was_short = *shortfalls > 0;
        let Some(rounds_since_second) = shortfalls.checked_sub(2) else { return };
        let awaits_lock = lock_wait_rounds.is_some_and(|rounds| rounds >= rounds_since_second);
        if !awaits_lock || may_hold_up_a_lock && *shortfalls >= STUCK_ROUNDS {
            drop(queue);
            self.answer(ticket, Err(Error::NoSpace));
        }
    }

    pub fn fail_all(&self, error: &Error) {
        self.wants().into_iter().for_each(|want| self.answer(want.ticket, Err(error.clone())));
    }

    fn answer(&self, ticket: Ticket, answer: Result<Reservation>) {
        if let Some(waiter) = self.queue.borrow_mut().remove(&ticket) {
            _ = waiter.answer.send(answer);
        }
    }
}
