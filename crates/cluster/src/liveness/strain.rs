//! The *strain*: how much time several members have lately lost, as their heartbeats state it.
//!
//! It is the only measure of overload. It is read from the disk, so a guardian, a joiner and a tool find the same, and need no
//! past. One sick machine is no strain, whatever it states. Nothing here bears on safety.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::{Instant, now, random, reached};
use allmend_format::slot::ReservationKey;
use allmend_format::{NodeId, Slot};

use crate::liveness::clock::Moment;
use crate::liveness::fading::{Fading, HALF_LIFE, remainder_after};
use crate::liveness::heartbeat::Pulse;
use crate::liveness::registrant::Registrant;
use crate::liveness::ring::next_suspects;
use crate::liveness::terms::{lateness_of, patience_for};
use crate::{Result, Timing};

/// So many must state it.
const SEVERAL: usize = 3;
/// A look reads so many neighbouring slots, and the suspects whose guardian this node is likeliest to become.
const SAMPLED: usize = 64;
const SUSPECTS_SAMPLED: usize = 8;
/// Suspicion is never slower than this many times the usual.
pub(crate) const STRETCH_MAX: f64 = 16.0;

/// What one registrant has read of those that are late or suspected.
#[derive(Default)]
pub(crate) struct Strain {
    sightings: RefCell<BTreeMap<NodeId, Sighting>>,
    /// In seconds.
    level: Fading,
    next_look: Cell<Instant>,
}

/// One heartbeat.
struct Sighting {
    value: (ReservationKey, u64),
    late: Duration,
    first: Moment,
    last: Instant,
}

impl Registrant {
    /// It is zero in calm times.
    pub fn strain(&self) -> Duration {
        let level = Duration::from_secs_f64(self.strain.level.get());
        if level >= self.timing.beat { level } else { Duration::ZERO }
    }

    /// How long to wait for a peer's machine before calling again, where `usual` is enough in calm. A call that is given up too soon
    /// is work for both ends, which makes the next one slower still.
    pub fn time_for_a_call(&self, usual: Duration) -> Duration {
        usual.mul_f64(self.slowness())
    }

    /// How many times as long as usual things take, in real time.
    pub fn slowness(&self) -> f64 {
        let own = Some(self.clock.lateness()).filter(|late| *late >= self.timing.beat).unwrap_or_default();
        let needed = patience_for(&self.timing, self.strain().max(own));
        needed.div_duration_f64(self.timing.suspect_after).clamp(1.0, STRETCH_MAX)
    }

    pub fn is_calm(&self) -> bool {
        self.strain().is_zero()
    }

    /// What the short timeouts, of suspicions and surveys, are multiplied by. They count on the watch clock, so this is less
    /// by as much as that is slow.
    pub fn stretch(&self) -> f64 {
        let needed = patience_for(&self.timing, self.strain()).div_duration_f64(self.timing.suspect_after);
        (needed.min(STRETCH_MAX) * self.clock.rate()).max(1.0)
    }

    /// Whether `node` has stated that it is far later than this one.
    pub fn is_far_later(&self, node: NodeId) -> bool {
        let own = self.clock.lateness().max(self.clock.lost());
        self.strain.sightings.borrow().get(&node).is_some_and(|it| it.late >= (own + self.timing.beat) * 2)
    }

    /// When this registrant first saw the heartbeat of `node` that it has read last, if that was late or a suspect's.
    pub fn first_sighting(&self, node: NodeId) -> Option<Moment> {
        self.strain.sightings.borrow().get(&node).map(|it| it.first)
    }

    /// Reads some heartbeats, unless that was done lately.
    pub async fn look_for_strain(&self) -> Result<()> {
        if now() < self.strain.next_look.get() {
            return Ok(());
        }
        self.strain.next_look.set(now() + HALF_LIFE / 4);
        let roster = self.views.roster();
        let first = random() as usize % (roster.members().count().saturating_sub(SAMPLED) + 1);
        let mut nodes = Vec::from_iter(roster.members().map(|(node, _)| node).skip(first).take(SAMPLED));
        nodes.extend(self.node.get().into_iter().flat_map(|me| next_suspects(&roster, me, SUSPECTS_SAMPLED)));
        nodes.sort_unstable();
        nodes.dedup();
        self.pulses(&nodes).await.map(drop)
    }

    /// Takes in what has just been read of `nodes`, for whatever reason.
    pub(super) fn note_pulses(&self, nodes: &[NodeId], pulses: &BTreeMap<Slot, Pulse>) {
        let (roster, mut sightings) = (self.views.roster(), self.strain.sightings.borrow_mut());
        for node in nodes {
            let Some(heartbeat) = &pulses[&node.slot] else { continue };
            let (value, late) = ((heartbeat.key, heartbeat.count), lateness_of(heartbeat.terms));
            let earlier = sightings.remove(node).filter(|it| it.value == value);
            if late >= self.timing.beat || !roster.trusts(*node) {
                let first = earlier.map_or(self.clock.moment(), |it| it.first);
                sightings.insert(*node, Sighting { value, late, first, last: now() });
            }
        }
        sightings.retain(|node, _| !roster.is_over(*node));
        // A heartbeat that stands still counts, since the starved are silent too. But only while its own writer is waited for.
        let fresh = sightings.values().filter(|it| self.clock.age(it.first).working < Timing::CAP);
        let mut stated = Vec::from_iter(fresh.map(|it| it.late.mul_f64(remainder_after(it.last.elapsed()))));
        stated.sort_unstable_by_key(|late| Reverse(*late));
        self.strain.level.update(|_| stated.get(SEVERAL - 1).map_or(0.0, Duration::as_secs_f64));
        if !self.is_calm() {
            reached("a watcher found many heartbeats late");
        }
    }
}
