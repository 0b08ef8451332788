//! Finding a node that beats, but is much slower than the others.
//!
//! It is never silent for long enough to be fenced. Yet it keeps being suspected, and it gives up its
//! locks at a crawl, or not at all. It *lags* in one of two ways, and has the same time for both:
//!
//! - **Each heartbeat is late.** Its guardian sees that. The pace is measured on the watch clock, which slows down with the
//!   guardian's own heartbeats, so a disk that is slow for everybody makes nobody lag.
//! - **It is starved, and keeps others waiting.** A heartbeat takes one turn of its thread and a hand-over dozens, so only the node
//!   itself can tell. It stops, and the others find it dead like any whose process has ended.
//!
//! Nothing here bears on safety.

use std::rc::Rc;
use std::time::Duration;

use allmend_env::{now, reached, sleep};
use allmend_format::slot::Heartbeat;

use crate::liveness::fading::Fading;
use crate::liveness::registrant::Registrant;
use crate::{Stopped, Timing};

/// A node is fenced when it has lagged for this many times [`Timing::fence_after`].
const PATIENCE: u32 = 4;
/// It takes at least this many late heartbeats in a row. One long wait may be a failover, and is for `silence`.
const LATE_BEATS_MIN: u32 = 3;

/// One observer's record of one member's pace.
#[derive(Default)]
pub(crate) struct Lag {
    /// The count of the heartbeat that was seen last, and when it was first seen, on the watch clock.
    last: Option<(u64, Duration)>,
    /// For how long each of its heartbeats has come more than a lease after the one before.
    length: Duration,
}

impl Lag {
    /// Notes a heartbeat that was read at `watch_time`. The reads need not be regular.
    pub fn observe(&mut self, heartbeat: &Heartbeat, watch_time: Duration, timing: &Timing) {
        if self.last.is_some_and(|(count, _)| count == heartbeat.count) {
            return;
        }
        let Some((count, seen)) = self.last.replace((heartbeat.count, watch_time)) else { return };
        let beats = heartbeat.count.checked_sub(count).and_then(|beats| u32::try_from(beats).ok());
        let time = watch_time.saturating_sub(seen);
        self.length = match beats.is_some_and(|beats| time / beats >= Timing::LEASE) {
            // An average may hide one long hold and then a healthy pace, so it adds nothing.
            true if beats != Some(1) => self.length,
            true => self.length + time.min(step_max(timing)),
            false => Duration::ZERO,
        };
    }

    /// Whether it is more than a few heartbeats that were seen late.
    pub fn is_lasting(&self, timing: &Timing) -> bool {
        self.length >= timing.fence_after
    }

    pub fn is_hopeless(&self, timing: &Timing) -> bool {
        self.length >= timing.fence_after * PATIENCE
    }
}

/// The most that one wait adds to a lag.
fn step_max(timing: &Timing) -> Duration {
    timing.fence_after * PATIENCE / LATE_BEATS_MIN + timing.tick()
}

/// Stops this node once it has lagged by starvation for long enough. Any other time takes as much off that again.
///
/// Its timers show whether the processor is the cause, and not the disk. The others' heartbeats show whether they are any better off.
pub(crate) async fn give_way_when_starved(me: Rc<Registrant>) {
    // For so long a dark machine may keep others waiting.
    let (timing, due) = (&me.timing, me.timing.fence_after / 2);
    let is_overdue = || me.debts.oldest().is_some_and(|since| since.elapsed() >= due);
    let (mut length, delay) = (Duration::ZERO, Fading::default());
    while length < timing.fence_after * PATIENCE {
        if length.is_zero() && !is_overdue() {
            if me.debts.oldest().is_none() {
                me.debts.until_incurred().await;
            }
            sleep(due.saturating_sub(me.debts.oldest().map_or(Duration::ZERO, |it| it.elapsed()))).await;
            continue;
        }
        let began = now();
        sleep(timing.tick()).await;
        delay.update(|worst| worst.max(began.elapsed().saturating_sub(timing.tick()).as_secs_f64()));
        let is_starved = is_overdue() && delay.get() >= timing.tick().as_secs_f64();
        let lags = is_starved && me.look_for_strain().await.is_ok() && me.stands_out();
        let (time, roster) = (began.elapsed().min(step_max(timing)), me.views.roster());
        if !lags {
            length = length.saturating_sub(time);
        } else if roster.members().all(|(node, state)| state.is_trusted() || Some(node) == me.node.get()) {
            // Otherwise what it owes may be waiting for a silent node.
            length += time;
        }
    }
    reached("a starved node gave way");
    me.stop(Stopped::Starved);
}
