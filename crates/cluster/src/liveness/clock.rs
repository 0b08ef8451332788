//! The clock on which silence is counted. It runs only while this node's own heartbeats work.
//!
//! If the disk stalls, or this process is paused or starved, everyone else seems to fall silent at
//! once. Counting on this clock, the node sees a moment pass and blames nobody. After an outage
//! the clock stands still a little longer, so that the others have time to reconnect.
//!
//! On a slow disk or a slow machine that clock crawls. So each long wait also has a limit in *working time*, which is real
//! time less the outages.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::{Instant, now, reached};

use crate::Timing;
use crate::liveness::fading::{Fading, remainder_after};

/// A wait for the disk this long counts as an outage, even if the connection survived it.
const OUTAGE: Duration = Duration::from_secs(2);
/// After a reconnection the clock is held for at most this many times as long as the heartbeat was late.
const GRACE_PER_GAP: u32 = 4;
/// Within that limit, it is held for as long as the gap lasted, but for no less and no more than these.
const GRACE_MIN: Duration = Duration::from_secs(1);
const GRACE_MAX: Duration = Duration::from_secs(3);
/// Outages that keep coming must not stop the clock for good. So while the disk works, the clock is held for at
/// most this much longer than it runs: enough for two outages in a row to get their whole grace.
const ALLOWANCE_MAX: Duration = Duration::from_secs(6);
/// A longer delay is remembered as this long. It is enough to bring back all of the usual patience.
pub(crate) const LATENESS_MAX: Duration = Duration::from_secs(1);

/// No more lost time than this is remembered.
pub(crate) const LOST_MAX: Duration = Duration::from_secs(5);

/// A reading of the watch clock and of the working time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment {
    pub watch: Duration,
    pub working: Duration,
}

/// The time between two of those.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Age {
    pub watch: Duration,
    pub working: Duration,
}

impl Moment {
    pub fn since(self, earlier: Self) -> Age {
        Age {
            watch: self.watch.saturating_sub(earlier.watch),
            working: self.working.saturating_sub(earlier.working),
        }
    }
}

impl Age {
    /// What is left of a wait of this `length`. However slow the watch clock, it ends at the `limit` in working time, unless that is less.
    pub fn left_of(self, length: Duration, limit: Duration) -> Duration {
        length.saturating_sub(self.watch).min(limit.max(length).saturating_sub(self.working))
    }
}

/// The *watch clock*. Its readings are durations since the node registered, less the times that it stood
/// still.
pub(crate) struct WatchClock {
    beat: Duration,
    /// The most by which a heartbeat has lately been late, in seconds.
    lateness: Fading,
    /// How far the clock may run past the last heartbeat.
    stride: Duration,
    /// The reading at the last heartbeat.
    counted: Cell<Duration>,
    /// The working time and the lost time then.
    worked: Cell<Duration>,
    lost: Cell<Duration>,
    last_beat: Cell<Instant>,
    /// How long that came after the one before.
    last_gap: Cell<Duration>,
    /// Until when the clock stands still, to let the others reconnect.
    held_until: Cell<Instant>,
    /// The disk session that took the last heartbeat.
    session: Cell<u64>,
    /// For how much longer it may be held. Holding it uses that up, and running it gives it back.
    allowance: Cell<Duration>,
}

impl WatchClock {
    pub fn new(timing: &Timing, session: u64) -> Self {
        Self {
            beat: timing.beat,
            lateness: Fading::default(),
            stride: timing.beat * 3 / 2,
            counted: Cell::default(),
            worked: Cell::default(),
            lost: Cell::default(),
            last_gap: Cell::default(),
            last_beat: Cell::new(now()),
            held_until: Cell::default(),
            session: Cell::new(session),
            allowance: Cell::new(ALLOWANCE_MAX),
        }
    }

    /// For how long, in all, this node has been fit to judge others.
    pub fn now(&self) -> Duration {
        let last_beat = self.last_beat.get();
        self.counted.get() + (now().min(last_beat + self.stride) - last_beat.max(self.held_until.get()))
    }

    /// How much has been counted since `earlier`.
    pub fn since(&self, earlier: Duration) -> Duration {
        self.now().saturating_sub(earlier)
    }

    pub fn moment(&self) -> Moment {
        Moment { watch: self.now(), working: self.worked.get() + self.last_beat.get().elapsed().min(OUTAGE) }
    }

    pub fn age(&self, earlier: Moment) -> Age {
        self.moment().since(earlier)
    }

    /// About how fast the watch clock has lately run, at worst.
    pub fn rate(&self) -> f64 {
        self.stride.div_duration_f64(self.beat + self.lateness()).min(1.0)
    }

    /// The time that this node has lately lost in waiting for its heartbeats. Stalls add up, and only the time between them makes
    /// it forget. A steady pace, however slow, counts once.
    pub fn lost(&self) -> Duration {
        let gap = self.last_beat.get().elapsed();
        let earlier = self.lost.get().mul_f64(remainder_after(gap.min(self.stride)));
        let stall = gap.saturating_sub(self.stride.max(self.last_gap.get() * 3 / 2));
        (earlier + stall).max(gap.saturating_sub(self.stride)).min(LOST_MAX)
    }

    /// The most by which this node's heartbeats have lately been late, the next one included. Others share its disk and
    /// its network, and often its troubles.
    pub fn lateness(&self) -> Duration {
        let of_next = self.last_beat.get().elapsed().saturating_sub(self.beat);
        Duration::from_secs_f64(self.lateness.get()).max(of_next.min(LATENESS_MAX))
    }

    /// What the next heartbeat is to state.
    pub fn to_state(&self) -> Duration {
        self.lateness().max(self.lost())
    }

    /// Notes that the disk took a heartbeat, in this `session`.
    pub fn beat(&self, session: u64) {
        let (reading, late) = (self.now(), self.lateness());
        self.lateness.update(|_| late.as_secs_f64());
        self.worked.set(self.moment().working);
        self.lost.set(self.lost());
        let run = reading.saturating_sub(self.counted.replace(reading));
        let gap = self.last_beat.replace(now()).elapsed();
        self.last_gap.set(gap);
        let held = gap.min(self.stride).saturating_sub(run);
        self.allowance.update(|left| (left + run).saturating_sub(held).min(ALLOWANCE_MAX));
        if self.session.replace(session) != session || gap >= OUTAGE {
            reached("a watcher allowed time to reconnect");
            // A connection that is back at once keeps nobody else away, and may break many times a second.
            let grace = gap.clamp(GRACE_MIN, GRACE_MAX).min(gap.saturating_sub(self.stride) * GRACE_PER_GAP);
            self.held_until.update(|until| until.max(now() + grace.min(self.allowance.get())));
        }
    }
}
