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

/// A node whose timer of one tick takes so many has stood still.
const TICKS_OF_A_STALL: u32 = 4;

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
    let owed_for = || me.debts.oldest().map_or(Duration::ZERO, |since| since.elapsed());
    let (mut length, delay, stall) = (Duration::ZERO, Fading::default(), timing.tick() * TICKS_OF_A_STALL);
    while length < timing.fence_after * PATIENCE {
        if length.is_zero() && owed_for() < stall {
            if me.debts.oldest().is_none() {
                me.debts.until_incurred().await;
            }
            sleep(stall.saturating_sub(owed_for())).await;
            continue;
        }
        let (began, was_owing) = (now(), me.debts.oldest().is_some());
        sleep(timing.tick()).await;
        let slept = began.elapsed();
        delay.update(|worst| worst.max(slept.saturating_sub(timing.tick()).as_secs_f64()));
        // A caller may have to sit through dozens of hand-overs, of which none is overdue by itself.
        let has_stalled_in_debt = slept >= stall && (was_owing || me.debts.oldest().is_some());
        let is_starved =
            has_stalled_in_debt || owed_for() >= due && delay.get() >= timing.tick().as_secs_f64();
        let lags = is_starved && me.look_for_strain().await.is_ok() && me.stands_out(slept);
        let time = began.elapsed().min(step_max(timing));
        if !lags {
            length = length.saturating_sub(time);
        } else if !is_another_silent(&me, due) {
            // Otherwise what it owes may be waiting for that one.
            length += time;
        }
    }
    reached("a starved node gave way");
    me.stop(Stopped::Starved);
}

/// Whether another member is not trusted, unless it is a suspect that has written a heartbeat `within` so much time.
fn is_another_silent(me: &Registrant, within: Duration) -> bool {
    let beats = |node| me.first_sighting(node).is_some_and(|first| me.clock.age(first).working < within);
    let roster = me.views.roster();
    let mut others = roster.members().filter(|(node, _)| Some(*node) != me.node.get());
    others.any(|(node, state)| !(state.is_trusted() || state.is_suspected() && beats(node)))
}
