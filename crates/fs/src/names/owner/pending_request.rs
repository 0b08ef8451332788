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
//! - It asks for a *confirmation*. That keeps the directory locked for a round trip.
//! - An update brings back a [`Reading`] of the owner's own clock, and is good for [`TERM`] from then. The asker keeps
//!   its caller for as long, unless the owner agrees to a *withdrawal* sooner. No two clocks are compared.
//!
//! Nothing can keep a caller after `umount -f` or a loss of power. But it was waiting at some moment after the reading,
//! and the change counts as made then if nobody has since read its names or the directory's times. Otherwise the update is confirmed. A forwarded
//! call, which takes whatever its names stand for by then, always is.
//!
//! A withdrawal cannot overtake its request. Both go over one link, which keeps their order through any reconnection,
//! and the owner lists a pending request in the very turn in which it gets it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use allmend_cluster::Channel;
use allmend_env::{Instant, now, reached, sleep_until, timeout};
use allmend_format::{FileId, NodeId, Slot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::inode::Exclusive;
use crate::{Error, Fs, Interrupt, Lock, Result, interrupt, peers};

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

/// What an owner's clock has shown. It ends a message, and an earlier release sends none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Reading(#[serde(deserialize_with = "unless_absent")] Option<u64>);

fn unless_absent<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or_default())
}

impl Reading {
    pub fn now() -> Self {
        Self(Some(now().as_nanos()))
    }

    fn is_recent(self) -> bool {
        self.0.is_some_and(|nanos| Instant::from_nanos(nanos).elapsed() < TERM)
    }
}

/// A pending request, as its owner knows it.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub asker: NodeId,
    pub pending_request: PendingRequest,
    pub reading: Reading,
}

#[derive(Default)]
pub struct PendingRequests {
    /// The changes that this node is making for others.
    served: RefCell<BTreeMap<(NodeId, PendingRequest), Interrupt>>,
    /// Those that others are making for it.
    sent: RefCell<BTreeMap<PendingRequest, Interrupt>>,
    /// Each owner's last reading, and when it came.
    readings: RefCell<BTreeMap<Slot, (NodeId, Reading, Instant)>>,
}

impl Fs {
    /// [`Fs::ask`], for a question whose answer may end with a reading.
    pub(super) async fn ask_and_read_clock<A: DeserializeOwned>(
        &self,
        owner: NodeId,
        channel: Channel,
        question: &impl Serialize,
    ) -> Option<A> {
        let (answer, reading): (A, Reading) = self.ask(owner, channel, question).await?;
        if reading.0.is_some() {
            self.directories
                .pending_requests
                .readings
                .borrow_mut()
                .insert(owner.slot, (owner, reading, now()));
        }
        Some(answer)
    }

    /// [`Fs::ask`], for a change. It fails, with nothing sent, if the running call has failed.
    pub(super) async fn send_pending_request<A: DeserializeOwned>(
        &self,
        (owner, pending_request): (NodeId, PendingRequest),
        channel: Channel,
        request: &impl Serialize,
    ) -> Result<Option<A>> {
        let pending_requests = &self.directories.pending_requests;
        let (reading, term_end) = match (pending_request, pending_requests.readings.borrow().get(&owner.slot))
        {
            (PendingRequest::Update(_), Some(&(node, reading, came))) if node == owner => {
                (reading, came + TERM + TERM_MARGIN)
            }
            _ => (Reading::default(), Instant::ZERO),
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
            answer = self.ask_and_read_clock(owner, channel, &request) => answer,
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
            _ = self.ask::<()>(owner, peers::WITHDRAW, &pending_request) => {}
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

    /// `order`, without its reading if any of the `names` that it changes in `dir`, which is locked, may have been read since.
    pub(super) fn unless_overtaken<'a>(
        &self,
        order: Order,
        dir: &Exclusive,
        mut names: impl Iterator<Item = &'a [u8]>,
    ) -> Order {
        let is_unread = |name| Some(self.directories.shown.last(dir.id, name).as_nanos()) <= order.reading.0;
        // The kernel answers a `stat` from what it has cached, without our knowing.
        let is_cached = dir.is_cached_above.get() && self.kernel_cache().is_some();
        match self.locks.is_sticky(Lock::File(dir.id).key()) && !is_cached && names.all(is_unread) {
            true => order,
            false => Order { reading: Reading::default(), ..order },
        }
    }

    /// Whether the caller of `order` is still waiting. The owner must hold every lock that the change takes.
    pub(super) async fn is_wanted(&self, Order { asker, pending_request, reading }: Order) -> bool {
        // If its process has ended, its caller has had an error. If not, it tries again.
        if !self.cluster.is_connected_to(asker) {
            return false;
        }
        if reading.is_recent() {
            return true;
        }
        reached("an owner asked for a confirmation");
        matches!(
            Box::pin(timeout(PATIENCE, self.ask(asker, peers::CONFIRM, &pending_request))).await,
            Ok(Some(true))
        )
    }

    pub(super) fn serve_pending_requests(&self) {
        self.serve(peers::WITHDRAW, async |fs, asker, pending_request: PendingRequest| {
            if let Some(interrupt) =
                fs.directories.pending_requests.served.borrow().get(&(asker, pending_request))
            {
                reached("a change was withdrawn");
                interrupt.raise();
            }
        });
        self.serve(peers::CONFIRM, async |fs, _, pending_request: PendingRequest| {
            let sent = fs.directories.pending_requests.sent.borrow();
            sent.get(&pending_request).is_some_and(|call| fs.keep_caller(call, Instant::ZERO))
        });
    }
}
