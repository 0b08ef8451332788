//! Recovering a dead node: one function, for a survivor, a rebooted owner and `fsck` alike.
//!
//! Any number of them may run it at once for one dead incarnation, and any may die or pause at any
//! line. The journal is replayed by one at a time, the generation rises exactly once, and the dead
//! node leaves the view only after that, which is when its locks go to others.

pub(crate) mod abandoned;
pub(crate) mod blockage;
pub(crate) mod fence;
mod fencer;
pub(crate) mod free_slots;
pub(crate) mod lease;
pub(crate) mod notice;
pub(crate) mod retention;
pub(crate) mod slot_lock;
pub(crate) mod strays;
pub(crate) mod task;

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use allmend_env::{Instant, failpoint, now, sleep_until, wall_clock};
use allmend_format::NodeId;
use allmend_format::slot::Recovery;
use allmend_format::view::Roster;
use futures::future::LocalBoxFuture;

use crate::liveness::registrant::Registrant;
use crate::liveness::silence::Silence;
use crate::recovery::fence::fence;
use crate::recovery::retention::Retention;
use crate::recovery::slot_lock::Taking;
use crate::view::petition::Petition;
use crate::{Error, Fenced, Result, Timing};

/// Replays a fenced node's journal, durably. It takes no lock, and may be repeated from any point.
pub type Replay = Rc<dyn Fn(Fenced) -> LocalBoxFuture<'static, Result<(), String>>>;

/// Who did the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recovered {
    Here,
    Elsewhere,
    /// Another recoverer lives and is taking its time.
    NotYet,
}

/// Recovers `dead`, whose heartbeat the caller has watched stand still.
#[allmend_env::boxed]
pub(crate) async fn recover(
    me: &Rc<Registrant>,
    dead: NodeId,
    silence: Silence,
    replay: &Replay,
) -> Result<Recovered> {
    let mut stopwatch = Stopwatch::begin(me, dead, &silence);
    let retention = Retention::of(dead, &silence);

    // 1. Fence it, so that its journal and all that it wrote stand still.
    failpoint("cluster.recover.before_fence").await;
    let Some(fenced) = fence(me, dead).await? else { return dismiss(me, dead, Recovered::Elsewhere).await };
    stopwatch.record.fence_ms = stopwatch.lap();

    // 2. Take the slot lock, by comparing against the dead incarnation's generation.
    failpoint("cluster.recover.before_lock").await;
    let lock = match slot_lock::take(me, &fenced).await? {
        Taking::Taken(lock) => lock,
        Taking::Done => return dismiss(me, dead, Recovered::Elsewhere).await,
        Taking::Busy => return Ok(Recovered::NotYet),
    };
    stopwatch.locked(&lock.name);

    // 3. Replay. Meanwhile its lease runs out, and with it its shared locks.
    let is_replayed = Cell::new(false);
    let replaying = async {
        failpoint("cluster.recover.before_replay").await;
        let replayed =
            replay(fenced.for_replay_by(me)).await.map_err(|cause| Error::Replay { node: dead, cause });
        failpoint("cluster.recover.after_replay").await;
        stopwatch.record.replay_ms = stopwatch.lap();
        replayed.map(|()| is_replayed.set(true))
    };
    let (replayed, expired) = tokio::join!(biased; replaying, expire(me, &fenced, silence, &is_replayed));
    replayed.and(expired)?;

    // 4. Raise the generation and free the slot, in one write. Then its locks go to others, but for those
    //    that are retained for its successor.
    failpoint("cluster.recover.before_free").await;
    retention.count_down(me, lock.address);
    lock.free_slot(Some(stopwatch.end())).await?;
    stopwatch.log(me);
    failpoint("cluster.recover.before_dismiss").await;
    dismiss(me, dead, Recovered::Here).await

    // 5. Its orphans and pending frees stay on disk. The file system, seeing it gone from the view,
    //    works them off in ordinary transactions.
}

/// Returns once the fenced node's lease is out, and the view has distrusted it for [`Timing::NOTICE`]. If
/// its replay outlasts its lease, the view says meanwhile that it has expired.
async fn expire(me: &Registrant, fenced: &Fenced, silence: Silence, is_replayed: &Cell<bool>) -> Result<()> {
    let node = fenced.node();
    // Only the node itself could clear a suspicion, so one that stands after the fence stands for good.
    me.views.refresh().await?;
    me.petition(&[Petition::Distrust(node)]).await?;
    me.record_in_view(|roster| roster.distrust(node)).await?;
    let distrusted = me.views.distrusted_at(node);

    lease::wait_out(me, fenced, silence).await?;
    failpoint("cluster.recover.before_expire").await;
    let expire = |roster: &mut Roster| {
        if !is_replayed.get() {
            Petition::Expire(node).apply(roster);
        }
    };
    if !is_replayed.get() {
        me.petition(&[Petition::Expire(node)]).await?;
    }
    me.views.edit(expire).await?;
    sleep_until(distrusted + Timing::NOTICE).await;
    Ok(())
}

/// Takes out of the view an incarnation whose generation has risen.
#[allmend_env::boxed]
async fn dismiss(me: &Registrant, dead: NodeId, outcome: Recovered) -> Result<Recovered> {
    me.petition(&[Petition::Remove(dead)]).await?;
    me.record_in_view(|roster| roster.remove(dead)).await?;
    Ok(outcome)
}

/// Times the steps, for the log and for `allmend status`.
struct Stopwatch {
    dead: NodeId,
    record: Recovery,
    lap_start: Instant,
}

impl Stopwatch {
    fn begin(me: &Registrant, dead: NodeId, silence: &Silence) -> Self {
        let record = Recovery {
            generation: dead.generation,
            recoverer: me.name.clone(),
            silence_ms: milliseconds(silence.first_seen().elapsed()),
            ..Recovery::default()
        };
        Self { dead, record, lap_start: now() }
    }

    fn lap(&mut self) -> u32 {
        milliseconds(std::mem::replace(&mut self.lap_start, now()).elapsed())
    }

    fn locked(&mut self, name: &str) {
        self.record.lock_ms = self.lap();
        name.clone_into(&mut self.record.dead);
        tracing::info!("node {} ({name}) is fenced; replaying its journal", self.dead);
    }

    fn end(&mut self) -> &Recovery {
        self.record.lease_ms = self.lap();
        self.record.ended_unix_ms =
            wall_clock().duration_since(UNIX_EPOCH).map_or(0, |age| age.as_millis() as u64);
        &self.record
    }

    fn log(&self, me: &Registrant) {
        me.count(|stats| stats.recoveries += 1);
        let Recovery { dead: name, silence_ms, fence_ms, lock_ms, replay_ms, lease_ms, .. } = &self.record;
        tracing::info!(
            "node {} ({name}) is recovered: silence {silence_ms} ms, fence {fence_ms} ms, slot lock {lock_ms} ms, \
             replay {replay_ms} ms, rest of its lease {lease_ms} ms",
            self.dead
        );
    }
}

fn milliseconds(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}
