//! The *strain*: how much time several members have lately lost, as their heartbeats state it.
//!
//! It is the only measure of overload. It is read from the disk, so a guardian, a joiner and a tool find the same, and need no
//! past. One sick machine is no strain, whatever it states. Nothing here bears on safety.
//!
//! Three things cannot be stated, and count in the same measure. A writer of an earlier release, or on an old volume, states too
//! little, so a stall that this judge has seen to end counts as stated. A crowd that joins or leaves is about to lose time. And a
//! slow network delays no heartbeat, and shows only in the suspects that clear themselves.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, random, reached, sleep};
use allmend_format::slot::ReservationKey;
use allmend_format::view::{Roster, State};
use allmend_format::{Feature, NodeId, Slot};

use crate::liveness::clock::{LATENESS_MAX, LOST_MAX, Moment};
use crate::liveness::fading::{Fading, HALF_LIFE, remainder_after};
use crate::liveness::heartbeat::Pulse;
use crate::liveness::registrant::Registrant;
use crate::liveness::ring::next_suspects;
use crate::liveness::silence::Silence;
use crate::liveness::terms::{lateness_of, patience_for};
use crate::{Result, Timing};

/// So many must state it.
const SEVERAL: usize = 3;
/// If no more than one member in so many is late, that is their own trouble.
const FEW_ONE_IN: usize = 4;
/// A look reads so many neighbouring slots, and the suspects whose guardian this node is likeliest to become.
const SAMPLED: usize = 64;
const SUSPECTS_SAMPLED: usize = 8;
/// Suspicion is never slower than this many times the usual.
const STRETCH_MAX: f64 = 16.0;
/// So many nodes that have lately joined, or begun to leave, count as one heartbeat's time lost.
const CROWD: f64 = 64.0;
/// A suspect that clears itself counts as so many of them, so it takes several.
const JOINS_PER_FALSE_ALARM: f64 = CROWD / (SEVERAL - 1) as f64;
/// Earlier releases count on being borne this many times as long for what they state.
const UNDERSTATEMENT: u32 = 7;

/// For so long after a stall of its own, a node asks for no early fence.
const SHAKY_TIME: Duration = Duration::from_secs(300);
/// That is, unless it came within so many heartbeats of its start, or of work that may block it.
const BEATS_OF_REST: u64 = 10;

/// What one registrant has read of those that are late or suspected.
#[derive(Default)]
pub(crate) struct Strain {
    sightings: RefCell<BTreeMap<NodeId, Sighting>>,
    /// In seconds.
    level: Fading,
    next_look: Cell<Instant>,
    /// How many have joined or begun to leave, up to the view that was counted last.
    crowd: Fading,
    counted: RefCell<Option<Rc<Roster>>>,
    /// When each node was last counted for clearing itself. One sick node says nothing of the others, however often it does.
    cleared: RefCell<BTreeMap<NodeId, Instant>>,
    /// The view in which the last wave of fences began, and until when another would count as its sequel.
    wave: Cell<(u64, Instant)>,
}

/// One heartbeat.
struct Sighting {
    value: (ReservationKey, u64),
    /// The time that its writer has lost, as stated or as seen.
    late: Duration,
    /// What this judge has seen of that.
    seen: Duration,
    first: Moment,
    last: Instant,
    /// For how long it is known to have stood, on the watch clock.
    stood: Duration,
}

/// The strain that these statements of lost time amount to.
pub(crate) fn strain_of(timing: &Timing, mut stated: Vec<Duration>) -> Duration {
    stated.sort_unstable_by_key(|late| Reverse(*late));
    stated.get(SEVERAL - 1).copied().filter(|late| *late >= timing.beat).unwrap_or_default()
}

/// The least lateness that is far more than `late`.
pub(crate) fn far_more_than(timing: &Timing, late: Duration) -> Duration {
    (late + timing.beat) * 2
}

impl Registrant {
    /// It is zero in calm times.
    pub fn strain(&self) -> Duration {
        let of_crowd = self.timing.beat.mul_f64(self.strain.crowd.get() / CROWD);
        let level = Duration::from_secs_f64(self.strain.level.get()).max(of_crowd);
        if level > self.timing.beat { level } else { Duration::ZERO }
    }

    /// The same, for a verdict. On a volume that still admits earlier releases, a stated second may stand for many. A disk that
    /// is slow for this node too needs no such allowance.
    pub fn strain_at_worst(&self) -> Duration {
        let strain = self.strain();
        match self.features.get().is_active(Feature::RetainedLocks) {
            true => strain,
            false => strain.max(strain.saturating_sub(self.clock.lateness() * 2) * UNDERSTATEMENT),
        }
    }

    /// Whether heartbeats have lately shown any. A crowd is no reason to read them.
    pub fn has_read_of_strain(&self) -> bool {
        self.strain.level.get() >= self.timing.beat.as_secs_f64()
    }

    /// Whether a node lived to see several others fenced, and fell silent soon after. The work of their recovery may be why, or
    /// what had held them up. So it is not fenced early, and one wave starts no second.
    pub fn follows_a_wave(&self, silence: &Silence) -> bool {
        let (view, until) = self.strain.wave.get();
        silence.view() >= view && silence.first_seen() < until
    }

    /// Counts those that have joined, begun to leave, cleared themselves or been fenced since the last call.
    pub fn count_the_crowd(&self) {
        let roster = self.views.roster();
        let before = self.strain.counted.replace(Some(roster.clone()));
        let Some(before) = before.filter(|before| before.head.number != roster.head.number) else { return };
        let is_moving = |(node, state): &(NodeId, State)| match before.state(*node) {
            Some(State::Absent) => state.is_trusted(),
            was => was == Some(State::Active) && *state == State::Leaving,
        };
        let mut count = roster.members().filter(is_moving).count() as f64;
        let mut cleared = self.strain.cleared.borrow_mut();
        cleared.retain(|_, at| at.elapsed() < HALF_LIFE * 2);
        for (node, _) in before.members().filter(|(node, was)| was.is_suspected() && roster.trusts(*node)) {
            if let Entry::Vacant(entry) = cleared.entry(node) {
                entry.insert(now());
                count += JOINS_PER_FALSE_ALARM;
            }
        }
        self.strain.crowd.update(|lately| (lately + count).min(CROWD * STRETCH_MAX));

        let doubted = Vec::from_iter(before.members().filter(|(_, state)| !state.is_trusted()));
        if doubted.len() >= SEVERAL && doubted.iter().any(|(node, _)| roster.is_over(*node)) {
            let first = |(view, until)| if now() < until { view } else { roster.head.number };
            self.strain.wave.update(|last| (first(last), now() + Timing::default().fence_after));
        }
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
        let least = far_more_than(&self.timing, self.clock.to_state());
        self.strain.sightings.borrow().get(&node).is_some_and(|it| it.late >= least)
    }

    /// Whether this node, whose last tick has taken `slept`, is far later than the rest. At most two can be, or a few more if all
    /// the rest are punctual.
    pub fn stands_out(&self, slept: Duration) -> bool {
        let rest = if self.are_few_late() { Duration::ZERO } else { self.lateness_of_the_rest() };
        // Earlier releases state no more, however starved.
        self.clock.to_state().max(slept).min(LATENESS_MAX) >= far_more_than(&self.timing, rest)
    }

    /// Whether, with this node, at most a small share of the members are late. A sample counts as if it were all of them.
    fn are_few_late(&self) -> bool {
        let is_late = |it: &Sighting| it.late.mul_f64(remainder_after(it.last.elapsed())) >= self.timing.beat;
        let sightings = self.strain.sightings.borrow();
        let others = sightings.iter().filter(|(node, it)| Some(**node) != self.node.get() && is_late(it));
        (SEVERAL..=self.views.roster().members().take(SAMPLED).count() / FEW_ONE_IN)
            .contains(&(others.count() + 1))
    }

    /// The strain, or among too few for one, what the latest of the others has stated.
    fn lateness_of_the_rest(&self) -> Duration {
        let sightings = self.strain.sightings.borrow();
        let others = sightings.iter().filter(|(node, _)| Some(**node) != self.node.get());
        let are_few = self.views.roster().members().nth(SEVERAL).is_none();
        self.strain().max(others.map(|(_, it)| it.late).max().filter(|_| are_few).unwrap_or_default())
    }

    /// Follows a suspicion of this node. If it has stalled while the rest were punctual, its machine is likely to do that again.
    pub fn ask_for_time_if_shaky(self: &Rc<Self>) {
        let was_at_rest =
            self.is_hasty() && self.heartbeats_sent.get() - self.terms.hold_ended.get() >= BEATS_OF_REST;
        if was_at_rest && self.clock.lateness() >= self.timing.beat && self.is_calm() {
            self.spawn(self.clone(), async |me| {
                // By then those who have stalled with it have said so.
                sleep(HALF_LIFE / 4).await;
                if me.look_for_strain().await.is_ok() && me.lateness_of_the_rest() < me.timing.beat {
                    reached("a node that had stalled gave up its early fence");
                    me.terms.shaky_until.set(now() + SHAKY_TIME);
                }
            });
        }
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
            let value = (heartbeat.key, heartbeat.count);
            let (first, seen) = match sightings.remove(node) {
                Some(it) if it.value == value => (it.first, it.seen),
                Some(it) if it.value.0 == heartbeat.key => {
                    let stall = it.stood.saturating_sub(self.timing.beat * 2);
                    // Those who state anything add up their stalls themselves.
                    let seen =
                        if heartbeat.terms.late_ms == 0 { stall + it.seen } else { stall.max(it.seen) };
                    (self.clock.moment(), seen.min(LOST_MAX).mul_f64(remainder_after(it.last.elapsed())))
                }
                _ => (self.clock.moment(), Duration::ZERO),
            };
            let (late, stood) = (lateness_of(heartbeat.terms).max(seen), self.clock.since(first.watch));
            if late >= self.timing.beat || !roster.trusts(*node) {
                sightings.insert(*node, Sighting { value, late, seen, first, last: now(), stood });
            }
        }
        sightings.retain(|node, _| !roster.is_over(*node));
        // A heartbeat that stands still counts, since the starved are silent too. But only while its own writer is waited for.
        let fresh = sightings.values().filter(|it| self.clock.age(it.first).working < Timing::CAP);
        let stated = fresh.map(|it| it.late.mul_f64(remainder_after(it.last.elapsed()))).collect();
        self.strain.level.update(|_| strain_of(&self.timing, stated).as_secs_f64());
        if self.has_read_of_strain() {
            reached("a watcher found many heartbeats late");
        }
    }
}
