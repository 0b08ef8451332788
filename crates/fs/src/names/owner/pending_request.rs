//! Pending requests: a change that an owner makes for another node must not take effect after its call has failed.
//!
//! A call fails when its program is killed, when its node is, or by `umount -f`. A successor then relies on what it
//! finds, while the request may still lie in the network, in a paused owner's socket, or behind a lock. So:
//!
//! **An owner commits only if, with all its locks held, it knows that the caller is still waiting.**
//!
//! From that moment nobody is shown the old state, so the change counts as made then, however long its commit takes.
//! An owner that dies leaves it behind its locks, until its journal has been replayed. It has two ways to know:
//!
//! - It asks for a *confirmation*. That keeps the directory locked for a round trip, which all who are waiting share (`batch`).
//! - An update brings a [`Reading`] of the owner's own clock, and is good for [`TERM`] from then. The asker keeps
//!   its caller for as long, unless the owner agrees to a *withdrawal* sooner.
//!
//! Nothing can keep a caller after `umount -f` or a loss of power. But it was waiting at some moment after the reading,
//! and the change counts as made then if nobody has since read its names or the directory's times. Otherwise the update is
//! *overtaken*, and the owner asks for a later such moment. It does that with nothing locked, and while pollers wait (`hush`).
//! A forwarded call, which takes whatever its names stand for by then, is always confirmed under its locks.
//!
//! A withdrawal cannot overtake its request. Both go over one link, which keeps their order through any reconnection,
//! and the owner lists a pending request in the very turn in which it gets it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use allmend_env::{Instant, failpoint, now, reached, sleep, sleep_until};
use allmend_format::{FileId, NodeId};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::CallId;
use super::reading::{Reading, Readings};
use crate::inode::Exclusive;
use crate::peers::{Channel, Question, SentAs};
use crate::{Error, Fs, Interrupt, Lock, Result, interrupt};

const WITHDRAW: Question<PendingRequest, ()> = Question::new(Channel::Withdraw);
const CONFIRM: Question<PendingRequest, bool> = Question::new(Channel::Confirm);

/// It outlasts the queue of a busy owner, and lets a killed caller end within a second.
const TERM: Duration = Duration::from_millis(400);

/// How much longer the asker waits, for clocks whose rates differ by up to 2%.
const TERM_MARGIN: Duration = Duration::from_millis(10);

/// How long an owner keeps its locks while it waits for a confirmation.
const PATIENCE: Duration = Duration::from_millis(200);

/// Tells a request from the others that its asker has under way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum PendingRequest {
    /// By its serial.
    Forwarded(u64),
    /// By the file of its first step, which the asker has locked.
    Update(FileId),
}

/// A pending request, as its owner knows it.
#[derive(Clone, Copy)]
pub struct Order {
    pub asker: NodeId,
    pub(super) pending_request: PendingRequest,
    /// Until when it needs no confirmation, unless it is overtaken.
    term_end: Instant,
    /// A moment after which its caller has been waiting.
    seen_waiting: Option<Instant>,
    pub(super) is_accepted: bool,
    /// For an update, the receipt that it is to leave.
    pub(super) receipt: Option<CallId>,
}

impl Order {
    pub(super) fn new(asker: NodeId, pending_request: PendingRequest, reading: Reading) -> Self {
        let seen_waiting = reading.moment();
        let term_end = seen_waiting.map_or(Instant::ZERO, |moment| moment + TERM);
        Self { asker, pending_request, term_end, seen_waiting, is_accepted: false, receipt: None }
    }

    pub fn forwarded(call: CallId) -> Self {
        Self::new(call.asker, PendingRequest::Forwarded(call.serial), Reading::default())
    }

    pub fn is_in_term(self) -> bool {
        now() < self.term_end
    }

    /// The same, to be confirmed under its locks.
    pub fn without_term(self) -> Self {
        Self { term_end: Instant::ZERO, ..self }
    }
}

#[derive(Default)]
pub struct PendingRequests {
    /// The changes that this node is making for others.
    served: RefCell<BTreeMap<(NodeId, PendingRequest), Interrupt>>,
    /// Those that others are making for it.
    sent: RefCell<BTreeMap<PendingRequest, Interrupt>>,
    readings: Readings,
}

impl PendingRequests {
    /// Whether no other node than `asker` is waiting for a change here.
    pub(super) fn are_all_from(&self, asker: NodeId) -> bool {
        self.served.borrow().keys().all(|(node, _)| *node == asker)
    }
}

impl Fs {
    /// [`Fs::ask`], for a question whose answer may end with a reading.
    pub(super) async fn ask_and_read_clock<Q, A: DeserializeOwned>(
        &self,
        owner: NodeId,
        question: Question<Q, (A, Reading)>,
        about: &impl SentAs<Q>,
    ) -> Option<A> {
        let (answer, reading): (A, Reading) = self.ask(owner, question, about).await.ok()?;
        self.directories.pending_requests.readings.note(owner, reading);
        Some(answer)
    }

    /// [`Fs::ask`], for a change. It fails, with nothing sent, if the running call has failed.
    pub(super) async fn send_pending_request<Q, R, A: DeserializeOwned>(
        &self,
        (owner, pending_request): (NodeId, PendingRequest),
        question: Question<Q, (A, Reading)>,
        request: R,
    ) -> Result<Option<A>>
    where
        (R, Reading): SentAs<Q>,
    {
        failpoint("fs.update.sending").await;
        let pending_requests = &self.directories.pending_requests;
        let (reading, term_end) = match pending_request {
            PendingRequest::Update(_) => (pending_requests.readings.of(owner), now() + TERM + TERM_MARGIN),
            PendingRequest::Forwarded(_) => (Reading::default(), Instant::ZERO),
        };
        let entrusted = interrupt::entrust()?;
        if !self.keep_caller(entrusted.interrupt(), term_end) {
            return Err(Error::Interrupted);
        }
        pending_requests.sent.borrow_mut().insert(pending_request, entrusted.interrupt().clone());
        let withdraw = async move {
            entrusted.interrupted().await;
            self.withdraw(owner, pending_request, term_end).await;
            drop(entrusted);
            pending().await
        };
        // An owner that cannot be fenced never counts as gone, and may even come back.
        let give_up = async {
            _ = self.unless_unrecoverable(owner, pending::<()>()).await;
            self.withdraw(owner, pending_request, term_end).await;
        };
        let request = (request, reading);
        // The request is polled first, and so is sent first.
        let answer = tokio::select! {
            biased;
            answer = self.ask_and_read_clock(owner, question, &request) => answer,
            never = withdraw => never,
            () = give_up => None,
        };
        pending_requests.sent.borrow_mut().remove(&pending_request);
        Ok(answer)
    }

    /// Returns once `owner` has decided on `pending_request`, or can only drop it.
    async fn withdraw(&self, owner: NodeId, pending_request: PendingRequest, term_end: Instant) {
        tokio::select! {
            biased;
            _ = self.ask(owner, WITHDRAW, &pending_request) => {}
            () = sleep_until(term_end) => {}
        }
    }

    /// Has the caller of `call` wait `until` then, should this node die. False if the call has failed already.
    fn keep_caller(&self, call: &Interrupt, until: Instant) -> bool {
        // A node that has been paused may hear from its peers before it notices that its mount has ended.
        if self.kernel_cache().is_some_and(|kernel| !kernel.keep_callers(until)) {
            call.raise();
        }
        !call.is_raised()
    }

    /// Does `work` so that `asker` can withdraw it. Nothing may be awaited between the request's arrival and this.
    pub(super) async fn run_pending_request<F: Future>(
        &self,
        asker: NodeId,
        pending_request: PendingRequest,
        work: F,
    ) -> F::Output {
        let (served, interrupt) = (&self.directories.pending_requests.served, Interrupt::default());
        served.borrow_mut().insert((asker, pending_request), interrupt.clone());
        let outcome = interrupt.scope(work).await;
        served.borrow_mut().remove(&(asker, pending_request));
        outcome
    }

    /// Whether any of the `names` that `order` changes in `dir`, which is locked, may have been read since its caller was seen.
    pub(super) fn is_overtaken<'a>(
        &self,
        order: Order,
        dir: FileId,
        mut names: impl Iterator<Item = &'a [u8]>,
    ) -> bool {
        names.any(|name| Some(self.directories.shown.last(dir, name)) > order.seen_waiting)
    }

    /// Whether `dir` may be read without our knowing. The kernel answers a `stat` from what it has cached.
    pub(super) fn may_be_read_unseen(&self, dir: &Exclusive) -> bool {
        !self.locks.is_sticky(Lock::File(dir.id).key())
            || dir.is_cached_above.get() && self.kernel_cache().is_some()
    }

    /// An `order` in `dir` that has been overtaken, if its caller is seen waiting once more. The owner holds no lock.
    pub(super) async fn renew(&self, order: Order, dir: FileId) -> Option<Order> {
        reached("an update was overtaken");
        let renewed = Order { seen_waiting: Some(now()), ..order };
        self.directories
            .hushes
            .during(dir, self.is_confirmed(order, sleep(PATIENCE)))
            .await
            .then_some(renewed)
    }

    /// The same `order`, if its asker may be served and its caller is still waiting. The owner must hold every lock that the
    /// change takes, with nothing of them cached above. For as long as it does, what it gets here is accepted again at once.
    pub(super) async fn accept(&self, order: Order) -> Option<Order> {
        self.accept_by(order, async { sleep(PATIENCE).await }).await
    }

    /// [`Self::accept`] for each of `orders`, side by side. Their confirmations queue up here, so the owner's patience begins
    /// anew with each.
    pub(super) async fn accept_all(&self, orders: Vec<Order>) -> Vec<Option<Order>> {
        let deadline = Cell::new(Instant::ZERO);
        let accept = async |order| {
            let silence = async {
                deadline.set(now() + PATIENCE);
                while now() < deadline.get() {
                    sleep_until(deadline.get()).await;
                }
            };
            self.accept_by(order, silence).await.inspect(|_| deadline.set(now() + PATIENCE))
        };
        join_all(orders.into_iter().map(accept)).await
    }

    async fn accept_by(&self, order: Order, give_up: impl Future<Output = ()>) -> Option<Order> {
        let may_serve = order.is_accepted || self.cluster.may_serve(order.asker).await.unwrap_or(false);
        // If its process has ended, its caller has had an error. If not, it tries again.
        let is_wanted = may_serve
            && self.cluster.is_connected_to(order.asker)
            && (order.is_accepted || order.is_in_term() || Box::pin(self.is_confirmed(order, give_up)).await);
        is_wanted.then_some(Order { is_accepted: true, ..order })
    }

    async fn is_confirmed(&self, order: Order, give_up: impl Future<Output = ()>) -> bool {
        reached("an owner asked for a confirmation");
        self.counters.confirmations.update(|count| count + 1);
        tokio::select! {
            biased;
            answer = self.ask(order.asker, CONFIRM, &order.pending_request) => matches!(answer, Ok(true)),
            () = give_up => false,
        }
    }

    pub(super) fn serve_pending_requests(&self) {
        self.serve(WITHDRAW, async |fs, asker, pending_request: PendingRequest| {
            if let Some(interrupt) =
                fs.directories.pending_requests.served.borrow().get(&(asker, pending_request))
            {
                reached("a change was withdrawn");
                interrupt.raise();
            }
        });
        self.serve(CONFIRM, async |fs, _, pending_request: PendingRequest| {
            let sent = fs.directories.pending_requests.sent.borrow();
            sent.get(&pending_request).is_some_and(|call| fs.keep_caller(call, Instant::ZERO))
        });
    }
}
