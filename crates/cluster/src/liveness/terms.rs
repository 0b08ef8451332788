//! The terms that each heartbeat states: how long its lease is, how long the kernel's pages may outlast that, and for a node
//! that will rejoin, how soon it may be fenced.
//!
//! The others go by the one heartbeat that stands on the disk, and the node cannot know whether the one in flight has
//! landed. So **a heartbeat never states less than the node may still be relying on,** and the node relies on more only
//! once a heartbeat that states it has succeeded.

use std::cell::Cell;
use std::time::Duration;

use allmend_env::Instant;
use allmend_format::slot::{Terms, WatchdogContact};
use tokio::sync::Notify;

use crate::Timing;

/// A lease must last until the next heartbeat has returned, which is two of the disk's round trips after its own was
/// sent. The rest is slack.
const LEASE_PER_LATENCY: u32 = 4;

/// Delays on a busy machine have a long tail, so the worst of the last seconds is no bound on the next.
const PATIENCE_PER_LATENESS: u32 = 4;

/// How many heartbeats the disk's latency is judged by.
const LATENCIES: usize = 8;

/// Stated on top of the drop time, so that a program which is reading pages in seldom waits for a heartbeat.
const DROP_TIME_AHEAD: Duration = Duration::from_millis(500);

/// What must be assumed of a heartbeat that cannot be read.
pub(crate) const LONGEST: Terms = Terms {
    lease_ms: whole_ms(Timing::LEASE_MAX),
    drop_ms: whole_ms(Timing::DROP_TIME_MAX),
    watchdog: None,
    patience_ms: 0,
    late_ms: 0,
};

/// What a node that will rejoin asks for, in place of the usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Haste {
    patience: Duration,
    lease: Duration,
}

impl Haste {
    /// For a node whose heartbeats have lately come up to this much `late`. One that is starved thus asks for more time
    /// before it needs it, and its lease does not keep lapsing.
    pub fn new(timing: &Timing, late: Duration) -> Self {
        let patience = timing.short_patience().max(patience_for(timing, late).min(timing.fence_after));
        // The fence and the replay are done while the lease's margin runs out. And a lease outlasts one lost heartbeat.
        let lease =
            (timing.short_patience() - timing.beat).max(timing.beat * 5 / 2).max(timing.beat + late * 2);
        let lease = lease.min(Timing::LEASE);
        Self { patience: patience.min(from_ms(u16::MAX)), lease }
    }
}

/// The least patience that is fair where heartbeats come this much `late`.
pub(crate) fn patience_for(timing: &Timing, late: Duration) -> Duration {
    timing.beat + late * PATIENCE_PER_LATENESS
}

/// What this node has stated, and what it needs to.
#[derive(Default)]
pub(crate) struct OwnTerms {
    /// How long the last heartbeats took, newest first.
    latencies: Cell<[Duration; LATENCIES]>,
    /// For how many more heartbeats they count for nothing.
    beats_in_doubt: Cell<usize>,
    /// The latest end of any lease that a heartbeat has been sent for.
    lease_until: Cell<Instant>,
    /// Until when it asks for the usual patience, since its machine has stalled.
    pub shaky_until: Cell<Instant>,
    /// The heartbeat with which work ended for which it had asked for that patience. A stall in that says nothing of the machine.
    pub hold_ended: Cell<u64>,
    /// How long it would take to drop the kernel's pages now.
    drop_time: Cell<Duration>,
    /// The least that the disk may be saying of that.
    stated_drop_ms: Cell<u16>,
    pub watchdog: Cell<Option<WatchdogContact>>,
    /// Signalled when the next heartbeat is wanted at once.
    pub hurry: Notify,
    confirmation: Notify,
}

impl OwnTerms {
    /// The terms of a heartbeat that is being `sent`, and the end of the lease that it will give.
    pub fn state(&self, sent: Instant, haste: Option<Haste>) -> (Terms, Instant) {
        let length = self.lease_needed(haste.map_or(Timing::LEASE, |haste| haste.lease));
        let patience_ms = haste.map_or(0, |haste| whole_ms(haste.patience));
        self.lease_until.update(|until| until.max(sent + length));
        let lease_ms = whole_ms(self.lease_until.get() - sent);

        let drop_ms = match self.time_to_state() {
            Duration::ZERO => 0,
            time => whole_ms(Timing::DROP_TIME_MAX.min(time + DROP_TIME_AHEAD)),
        };
        self.stated_drop_ms.update(|stated| stated.min(drop_ms));
        (
            Terms { lease_ms, drop_ms, watchdog: self.watchdog.get(), patience_ms, late_ms: 0 },
            self.lease_until.get(),
        )
    }

    /// A long lease delays the recovery of this node, so it is only for a disk that stays slow. Stalls with quick
    /// heartbeats between them say nothing of the next one.
    fn lease_needed(&self, least: Duration) -> Duration {
        let mut needs = self.latencies.get().map(|latency| latency * LEASE_PER_LATENCY);
        let of_last_two = needs[0].min(needs[1]);
        needs.sort();
        let stays_slow = of_last_two > Timing::LEASE || self.is_disk_slow();
        match stays_slow && self.beats_in_doubt.get() == 0 {
            true => needs[LATENCIES - 2].min(Timing::LEASE_MAX),
            false => least,
        }
    }

    /// Whether half of the last heartbeats have taken too long for the usual lease. Single stalls do not make it so.
    pub fn is_disk_slow(&self) -> bool {
        let is_slow = |latency: &Duration| *latency * LEASE_PER_LATENCY > Timing::LEASE;
        self.latencies.get().into_iter().filter(is_slow).count() >= LATENCIES / 2
    }

    /// How long the quickest of them took.
    pub fn least_latency(&self) -> Duration {
        self.latencies.get().into_iter().min().unwrap_or_default()
    }

    /// Notes that the heartbeat with these `terms` has succeeded, and how long it `took`.
    pub fn confirm(&self, terms: Terms, took: Duration) {
        let mut latencies = self.latencies.get();
        latencies.rotate_right(1);
        latencies[0] = took;
        self.latencies.set(latencies);
        self.beats_in_doubt.update(|beats| beats.saturating_sub(1));
        self.stated_drop_ms.set(terms.drop_ms);
        self.confirmation.notify_waiters();
    }

    /// Notes that this node is a suspect. The disk is then faster for the others, so a longer lease would only make them wait
    /// for a node that lags.
    pub fn note_suspicion(&self) {
        self.beats_in_doubt.set(LATENCIES);
    }

    pub fn drop_time(&self) -> Duration {
        self.drop_time.get()
    }

    pub fn set_drop_time(&self, time: Duration) {
        self.drop_time.set(time);
    }

    /// Whether the others would wait for the drop time, whichever heartbeat they found.
    pub fn is_drop_time_stated(&self) -> bool {
        self.time_to_state() <= from_ms(self.stated_drop_ms.get())
    }

    /// How long they would wait at least, for as long as the drop time stays as it is.
    pub fn drop_time_granted(&self) -> Duration {
        self.time_to_state().min(from_ms(self.stated_drop_ms.get()))
    }

    fn time_to_state(&self) -> Duration {
        match self.drop_time.get() {
            time if time <= Timing::DROP_TIME_FREE => Duration::ZERO,
            time => Timing::DROP_TIME_MAX.min(time * Timing::DROP_SLACK),
        }
    }

    /// Has a heartbeat sent at once, and returns when one has succeeded.
    pub async fn restate(&self) {
        self.hurry.notify_one();
        self.confirmation.notified().await;
    }
}

/// The lease that `terms` state.
pub(crate) fn lease_of(terms: Terms) -> Duration {
    if terms.lease_ms == 0 { Timing::LEASE } else { from_ms(terms.lease_ms) }
}

/// The patience that they state, if their writer will rejoin.
pub(crate) fn patience_of(terms: Terms) -> Option<Duration> {
    (terms.patience_ms != 0).then(|| from_ms(terms.patience_ms))
}

/// How late they say that their writer's heartbeats have been.
pub(crate) fn lateness_of(terms: Terms) -> Duration {
    from_ms(terms.late_ms)
}

/// The time that they state for dropping pages.
pub(crate) fn drop_time_of(terms: Terms) -> Duration {
    from_ms(terms.drop_ms)
}

/// How long another node waits, to be sure that `length` has passed on the writer's clock. The margin covers the
/// clocks' rates over a usual lease, and each further second adds twice the 2% by which they may differ.
pub(crate) fn with_margin(length: Duration) -> Duration {
    length + Timing::LEASE_MARGIN + length.saturating_sub(Timing::LEASE) / 25
}

pub(crate) const fn whole_ms(time: Duration) -> u16 {
    let ms = time.as_nanos().div_ceil(1_000_000);
    assert!(ms <= u16::MAX as u128, "all terms are bounded");
    ms as u16
}

fn from_ms(ms: u16) -> Duration {
    Duration::from_millis(ms.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lease that is stated `at` that time, in a heartbeat which then `takes` so long.
    fn beat(own: &OwnTerms, at_ms: u16, takes_ms: u16) -> u16 {
        let (terms, _) = own.state(Instant::ZERO + from_ms(at_ms), None);
        own.confirm(terms, from_ms(takes_ms));
        terms.lease_ms
    }

    #[test]
    fn the_lease_grows_only_if_two_heartbeats_in_a_row_are_slow_or_half_of_all() {
        let lease_after = |latencies: &[u16]| {
            let (own, mut at) = (OwnTerms::default(), 0);
            for takes in latencies {
                beat(&own, at, *takes);
                at += takes;
            }
            beat(&own, at, 1)
        };
        assert_eq!(lease_after(&[5000]), 500);
        assert_eq!(lease_after(&[5000, 1, 600, 1, 600]), 500);
        assert_eq!(lease_after(&[5000, 600]), 2400);
        assert_eq!(lease_after(&[5000, 1, 600, 1, 600, 1, 600]), 2400);
    }

    #[test]
    fn a_lease_gets_shorter_only_as_fast_as_the_longer_one_runs_out() {
        let own = OwnTerms::default();
        beat(&own, 0, 1000);
        beat(&own, 1000, 1000);
        let ends = Vec::from_iter((2000..8000).step_by(100).map(|at| at + beat(&own, at, 1)));
        assert!(ends.is_sorted(), "{ends:?}");
        assert_eq!((ends[0], ends[ends.len() - 1]), (6000, 8400));
    }

    #[test]
    fn a_node_that_rejoins_asks_for_more_time_while_it_is_late_and_never_cuts_a_lease_short() {
        let own = OwnTerms::default();
        let state = |at_ms, late_ms| {
            let haste = Haste::new(&Timing::default(), from_ms(late_ms));
            let (terms, _) = own.state(Instant::ZERO + from_ms(at_ms), Some(haste));
            (terms.patience_ms, terms.lease_ms)
        };
        assert_eq!([state(0, 50), state(100, 200), state(200, 5000)], [(350, 250), (900, 500), (3000, 500)]);
        assert_eq!([state(300, 0), state(400, 0), state(500, 0)], [(350, 400), (350, 300), (350, 250)]);
    }

    #[test]
    fn a_drop_time_counts_from_its_confirmation_until_a_shorter_one_is_sent() {
        let own = OwnTerms::default();
        own.set_drop_time(Duration::from_secs(2));
        let (terms, _) = own.state(Instant::ZERO, None);
        assert!(!own.is_drop_time_stated());
        own.confirm(terms, Duration::ZERO);
        assert!(own.is_drop_time_stated());

        own.set_drop_time(Duration::ZERO);
        own.state(Instant::ZERO, None);
        own.set_drop_time(Duration::from_secs(2));
        assert!(!own.is_drop_time_stated());
    }
}
