//! The lease: for how long a node may answer from its caches without asking the disk.
//!
//! Fencing stops a node's writes, not its stale answers. So a node counts its lease from when it
//! *sent* its last heartbeat that succeeded, and the others count from when they first *saw* the
//! heartbeat that still stands after the fence. Seeing comes after sending, so with a margin for
//! the clocks' rates the others' count always ends later. No two clocks are ever compared.

use std::cell::Cell;

use allmend_env::{Bug, Instant, now, planted, reached, sleep_until};
use allmend_format::slot::Writer;
use tokio::sync::Notify;

use crate::registrant::Registrant;
use crate::silence::Silence;
use crate::{Fenced, Result, Timing};

/// This node's own lease.
#[derive(Default)]
pub(crate) struct Lease {
    end: Cell<Instant>,
    /// Set once the node has stopped or is leaving. No heartbeat renews the lease after that.
    is_over: Cell<bool>,
    renewal: Notify,
}

impl Lease {
    pub fn end(&self) -> Instant {
        if planted(Bug::NoLease) && !self.is_over.get() {
            return now() + Timing::LEASE;
        }
        self.end.get()
    }

    /// When the heartbeat that last renewed it was sent.
    pub fn renewed(&self) -> Instant {
        self.end.get() - Timing::LEASE
    }

    /// Notes that the heartbeat that was `sent` at that time has succeeded. True if the lease had run out.
    pub fn renew(&self, sent: Instant) -> bool {
        if self.is_over.get() {
            return false;
        }
        let before = self.end.replace(sent + Timing::LEASE);
        self.renewal.notify_waiters();
        before != Instant::ZERO && before <= now()
    }

    pub fn end_for_good(&self) {
        self.is_over.set(true);
        self.end.set(Instant::ZERO);
    }

    /// Waits until the lease is valid. A node whose lease has lapsed need not stop: the next heartbeat that
    /// succeeds proves that nobody has fenced it, so all that it holds is still its own.
    pub async fn valid(&self) {
        while self.end() <= now() {
            self.renewal.notified().await;
        }
    }
}

/// Waits until a fenced node can no longer answer from any cache.
pub(crate) async fn wait_out(me: &Registrant, fenced: &Fenced, mut silence: Silence) -> Result<()> {
    if planted(Bug::NoLease) {
        return Ok(());
    }
    let writer = Writer { key: fenced.key(), node: Some(fenced.node()) };
    match me.pulse(writer).await? {
        None => silence = Silence::new(me),
        pulse if silence.observe(me, &pulse) => reached("a heartbeat landed just before the fence"),
        Some(_) => {}
    }
    tokio::select! {
        biased;
        // Someone who began to watch earlier has counted it out already.
        () = me.views.wait_for(|roster| roster.is_over(fenced.node())) => {}
        () = sleep_until(silence.first_seen() + Timing::LEASE + Timing::LEASE_MARGIN) => {}
    }
    Ok(())
}
