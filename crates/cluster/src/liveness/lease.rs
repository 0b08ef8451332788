//! The lease: for how long a node may answer from its caches without asking the disk.
//!
//! Fencing stops a node's writes, not its stale answers. So a node counts its lease from when it
//! *sent* its last heartbeat that succeeded, and the others count from when they first *saw* the
//! heartbeat that still stands after the fence. Seeing comes after sending, so with a margin for
//! the clocks' rates the others' count always ends later. No two clocks are ever compared.
//!
//! Each heartbeat states how long its lease is, and that follows the disk's latency (see `terms`). Where it cannot, a lease
//! is over before its heartbeat returns. A call then waits for a heartbeat that was sent after it began to wait. That
//! proves that the node's locks were still its own at that moment, which is all that one answer needs. The kernel may
//! keep nothing of such an answer.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted};
use tokio::sync::Notify;

use crate::Timing;

type Observer = Box<dyn Fn(Instant)>;

/// This node's own lease.
#[derive(Default)]
pub(crate) struct Lease {
    end: Cell<Instant>,
    /// When the last heartbeat that succeeded was sent.
    last_beat: Cell<Instant>,
    /// How long the disk took over it.
    last_beat_took: Cell<Duration>,
    /// The end of the lease that it was sent for.
    last_beat_allows: Cell<Instant>,
    /// When the last heartbeat that renewed the lease was sent.
    renewed_from: Cell<Instant>,
    doubt: Cell<Doubt>,
    /// Set once the node has stopped or is leaving. No heartbeat renews the lease after that.
    is_over: Cell<bool>,
    renewal: Notify,
    /// Are told of each new end before anything can rely on it.
    pub observers: RefCell<Vec<Observer>>,
}

/// Whether the lease may have been declared void (see `void`). Heartbeats go on meanwhile, but renew nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Doubt {
    #[default]
    None,
    /// A heartbeat has replaced, or is about to replace, something that may be a mark.
    ViewUnread,
    /// The view has been read since. The doubt ends when it trusts this node.
    ViewRead,
}

impl Lease {
    pub fn end(&self) -> Instant {
        if planted(Bug::NoLease) && !self.is_over.get() {
            return now() + Timing::LEASE;
        }
        self.end.get()
    }

    pub fn last_beat(&self) -> Instant {
        self.last_beat.get()
    }

    pub fn last_beat_took(&self) -> Duration {
        self.last_beat_took.get()
    }

    /// Whether the lease of the last heartbeat that succeeded still runs. Nobody can have counted that one out, or marked it.
    pub fn is_last_beat_fresh(&self) -> bool {
        now() < self.last_beat_allows.get()
    }

    /// Notes that the heartbeat that was `sent` at that time has succeeded, and `allows` a lease until then.
    pub fn note_beat(&self, sent: Instant, allows: Instant) {
        if !self.is_over.get() {
            self.last_beat.set(sent);
            self.last_beat_took.set(sent.elapsed());
            self.last_beat_allows.set(allows);
        }
    }

    /// Notes that the next heartbeat may replace a mark.
    pub fn doubt(&self) {
        if !planted(Bug::RenewUnawares) {
            self.doubt.set(Doubt::ViewUnread);
        }
    }

    /// Ends what is left of the lease. If a mark is found while some is, this machine's clock has stood still.
    pub fn cut_short(&self) {
        self.set_end(self.end.get().min(now()));
    }

    pub fn needs_view(&self) -> bool {
        self.doubt.get() == Doubt::ViewUnread
    }

    /// Notes a read of the view that was sent after the last heartbeat had succeeded.
    pub fn note_view_read(&self) {
        self.doubt.set(Doubt::ViewRead);
    }

    /// Extends the lease as far as the last heartbeat allows, given whether this node's copy of the view
    /// trusts it. True if the lease had run out.
    pub fn renew(&self, is_trusted: bool) -> bool {
        if is_trusted && self.doubt.get() == Doubt::ViewRead {
            self.doubt.set(Doubt::None);
        }
        let (sent, before) = (self.last_beat.get(), self.end.get());
        if self.is_over.get() || self.doubt.get() != Doubt::None || sent <= self.renewed_from.get() {
            return false;
        }
        self.renewed_from.set(sent);
        self.set_end(self.last_beat_allows.get());
        self.renewal.notify_waiters();
        before != Instant::ZERO && before <= now()
    }

    pub fn end_for_good(&self) {
        self.is_over.set(true);
        self.set_end(Instant::ZERO);
        self.last_beat.set(Instant::ZERO);
    }

    fn set_end(&self, end: Instant) {
        self.observers.borrow().iter().for_each(|tell| tell(end));
        self.end.set(end);
    }

    /// Waits until the lease is valid, or has been renewed by a heartbeat that was sent after this call.
    ///
    /// A node whose lease has lapsed need not stop: the next heartbeat that succeeds proves that nobody has
    /// fenced it, and renews the lease once the node knows what is still its own.
    pub async fn confirmed(&self) {
        let began = now();
        while self.end() <= now() && self.renewed_from.get() <= began {
            self.renewal.notified().await;
        }
    }
}
