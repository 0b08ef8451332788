//! Deadlines: a request to change a directory is good only for as long as its sender's lease.
//!
//! A request can outlive whoever wanted it. It may lie in the socket of a paused owner while its node is recovered,
//! or while its caller is killed and the job is started again elsewhere. To make the change then would undo theirs.
//!
//! So every answer of an owner's carries a reading of the owner's clock. A request names the last such reading plus
//! what is left of the sender's lease, and the owner commits nothing after that. The reading is from the past, so the
//! deadline falls before the end of the lease, and no two clocks are compared. A recovery waits for that end, and so
//! does an [`Interrupt`].
//!
//! A forwarded call may have to wait for locks for longer than that. Its owner then asks for a new deadline, so that the
//! wait is not in vain.

use std::time::Duration;

use allmend_cluster::{Channel, Timing};
use allmend_env::{self as env, Instant};
use allmend_format::{FileId, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::CallId;
use super::access::Describe;
use crate::names::Directories;
use crate::{Interrupt, Result, peers};

/// An older reading would leave a request too little time, so the owner is asked for a new one.
const READING_AGE_MAX: Duration = Duration::from_millis(100);

/// How long an owner keeps a call's directories locked while it asks for a new deadline.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(100);

/// A time on an owner's clock. It means nothing on another node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OwnerTime(u64);

impl OwnerTime {
    /// For the owner to send.
    pub fn now() -> Self {
        Self(env::now().as_nanos())
    }
}

/// What an owner's clock showed, some time before this node heard of it.
#[derive(Clone, Copy)]
pub(super) struct ClockReading {
    time: OwnerTime,
    heard_at: Instant,
}

impl ClockReading {
    pub fn new(time: OwnerTime) -> Self {
        Self { time, heard_at: env::now() }
    }
}

/// Until when an owner may act on a request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Deadline(OwnerTime);

impl Deadline {
    /// For the owner to check, with everything locked that the change concerns. From then on nobody is shown the
    /// old state, so the change counts as made at that moment, however long its commit takes.
    pub(super) fn has_passed(self) -> bool {
        env::now().as_nanos() >= self.0.0
    }
}

impl Directories {
    /// A recent reading of the clock of `owner`. `None` if it has to be asked, and no longer owns `dir`.
    pub(super) async fn read_clock(&self, owner: NodeId, dir: FileId) -> Option<ClockReading> {
        let known = self.routes.clock(dir, owner);
        match known.filter(|reading| reading.heard_at.elapsed() < READING_AGE_MAX) {
            Some(reading) => Some(reading),
            None => Some(Box::pin(self.ask_owner_timed(owner, dir, &Describe)).await?.1),
        }
    }

    /// Sends `owner` a request that changes `dir`, unless the call has been interrupted. It is the only way to send
    /// one. `None` if the owner has gone without an answer, and may or may not have made the change.
    pub(super) async fn request_change<A: DeserializeOwned>(
        &self,
        (owner, reading): (NodeId, ClockReading),
        dir: FileId,
        channel: Channel,
        request: &impl Serialize,
    ) -> Result<Option<A>> {
        self.volume.cluster.lease().await?;
        let deadline = self.deadline_after(reading.time, &Interrupt::current())?;
        let answer = self.volume.ask::<(A, OwnerTime)>(owner, channel, &(deadline, request)).await;
        Ok(answer.map(|(answer, time)| {
            self.routes.note_clock(dir, owner, ClockReading::new(time));
            answer
        }))
    }

    /// The deadline for a call that heeds `interrupt`, at an owner whose clock has shown `time`.
    fn deadline_after(&self, time: OwnerTime, interrupt: &Interrupt) -> Result<Deadline> {
        let lease_end = self.volume.cluster.lease_end();
        // The owner's clock may be slower than ours by 2%.
        interrupt.bind_until(lease_end + Timing::LEASE / 50)?;
        let deadline = Instant::from_nanos(time.0) + (lease_end - env::now());
        Ok(Deadline(OwnerTime(deadline.as_nanos())))
    }

    /// `deadline`, or if that has passed, a later one from the requester of `call`, if it gives one at once.
    pub(super) async fn renew_if_passed(&self, call: CallId, deadline: Deadline) -> Deadline {
        if !deadline.has_passed() {
            return deadline;
        }
        env::reached("an owner asked for a new deadline");
        let request = (call, OwnerTime::now());
        let renewed =
            Box::pin(env::timeout(RENEWAL_TIMEOUT, self.volume.ask(call.requester, peers::RENEW, &request)));
        renewed.await.ok().flatten().flatten().unwrap_or(deadline)
    }

    pub(super) fn serve_renewals(&self) {
        self.volume.serve(
            self.this.clone(),
            peers::RENEW,
            async |dirs, _, (call, time): (CallId, OwnerTime)| {
                dirs.deadline_after(time, &dirs.tags.interrupt_of(call)?).ok()
            },
        );
    }
}
