//! Finding a node that beats, but much more slowly than this one.
//!
//! It is never silent for long enough to be fenced. Yet it keeps being suspected, and it gives up its
//! locks at a crawl, or not at all. Its pace is measured on the watch clock, which slows down with this node's own
//! heartbeats, so a disk that is slow for everybody makes nobody lag. Nothing here bears on safety.

use std::time::Duration;

use allmend_format::slot::Heartbeat;

use crate::Timing;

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
            true => self.length + time.min((timing.fence_after * PATIENCE) / LATE_BEATS_MIN + timing.tick()),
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
