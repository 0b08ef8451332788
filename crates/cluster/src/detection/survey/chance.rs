//! Telling a cut from a shortage. It reads and writes nothing.
//!
//! On a network that is full, answers keep coming for as long as one waits, and some nodes lack all of theirs by chance. So if
//! any answer has taken half as long as a node's have been missed, **that node goes only if chance cannot explain what it lacks.**

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allmend_format::slot::Sample;
use allmend_format::{NodeId, Slot};

use crate::Timing;
use crate::liveness::strain::far_more_than;

/// At most one survey in so many may evict somebody for answers that were only late.
const ODDS: f64 = 100.0;

/// A newcomer has had to make all of its connections, so each of its answers takes this many round trips.
const ROUND_TRIPS_TO_CONNECT: u32 = 4;

/// Its ends, the lower first.
pub(super) type Link = [Slot; 2];

#[derive(Default)]
struct Answer {
    missed_since: Option<Duration>,
    /// The longest for which it was missed, and then came.
    took: Duration,
}

/// What one judge has seen of the answers in one survey. Times count from its first look.
#[derive(Default)]
pub(super) struct Answers(BTreeMap<Link, Answer>);

/// The same, at the moment of a verdict.
pub(super) struct Chance {
    time: Duration,
    links: Vec<Tried>,
    /// The lateness that each node has stated, and that which a quarter of them stay within.
    stated: BTreeMap<Slot, Duration>,
    usual: Duration,
}

struct Tried {
    ends: Link,
    /// That of its later end.
    lateness: Duration,
    /// For how long its answer was missed, or has been for each round trip that it needs.
    wait: Duration,
    /// In how many surveys in a row it has been missing, this one included.
    missed: i32,
}

impl Answers {
    pub fn note(&mut self, reports: &BTreeMap<NodeId, Sample>, time: Duration) {
        // The word of either end is enough. A link that has answered may be asked again, or get a new tenant at one end.
        let mut is_whole = BTreeMap::<Link, bool>::new();
        for (NodeId { slot, .. }, report) in reports {
            for (others, has_come) in [(&report.heard, true), (&report.unheard, false)] {
                for other in others {
                    *is_whole.entry([*slot.min(other), *slot.max(other)]).or_default() |= has_come;
                }
            }
        }
        for (link, is_whole) in is_whole {
            let answer = self.0.entry(link).or_default();
            if !is_whole {
                answer.missed_since.get_or_insert(time);
            } else if let Some(since) = answer.missed_since.take() {
                answer.took = answer.took.max(time.saturating_sub(since));
            }
        }
    }

    /// The links whose answers are missing.
    pub fn missing(&self) -> BTreeSet<Link> {
        self.0.iter().filter(|(_, it)| it.missed_since.is_some()).map(|(link, _)| *link).collect()
    }

    /// As of `time`, among the nodes that have `stated` their lateness. `earlier` is what the last surveys missed, newest first.
    pub fn chance<'a>(
        &self,
        time: Duration,
        stated: BTreeMap<Slot, Duration>,
        newcomers: &BTreeSet<Slot>,
        earlier: impl Iterator<Item = &'a BTreeSet<Link>> + Clone,
    ) -> Chance {
        let tried = |(ends, answer): (&Link, &Answer)| {
            let lateness = *stated.get(&ends[0])?.max(stated.get(&ends[1])?);
            let (wait, missed) = match answer.missed_since {
                None => (answer.took, 0),
                Some(since) => (
                    time.saturating_sub(since),
                    1 + earlier.clone().take_while(|it| it.contains(ends)).count(),
                ),
            };
            let wait = if missed > 0 && ends.iter().any(|end| newcomers.contains(end)) {
                wait / ROUND_TRIPS_TO_CONNECT
            } else {
                wait
            };
            Some(Tried { ends: *ends, lateness, wait, missed: missed as i32 })
        };
        let links = self.0.iter().filter_map(tried).collect();
        let mut all = Vec::from_iter(stated.values().copied());
        all.sort_unstable();
        Chance { time, links, usual: all.get(all.len() / 4).copied().unwrap_or_default(), stated }
    }
}

impl Chance {
    /// Whether lateness may be why `node` lacks its answers. Those who are `apart` seem to reach none of the rest.
    ///
    /// Its links are compared with the others whose ends are no worse off, since a node that stands still is late on any network.
    pub fn may_explain(&self, node: Slot, apart: &BTreeSet<Slot>, timing: &Timing) -> bool {
        let limit =
            far_more_than(timing, self.usual.max(self.stated.get(&node).copied().unwrap_or_default()));
        let is_lacked = |link: &Tried| link.missed > 0 && link.ends.contains(&node);
        let has_peers = self.links.iter().any(|link| link.lateness < limit && is_lacked(link));
        let alike = self.links.iter().filter(|link| link.lateness < limit || !has_peers);
        let (own, others): (Vec<_>, Vec<_>) = alike.partition(|link| link.ends.contains(&node));
        let wait = own.iter().filter(|link| link.missed > 0).map(|link| link.wait).max().unwrap_or(self.time);
        let is_slow = |link: &&Tried| link.missed == 0 && link.wait * 2 >= wait;
        if !others.iter().any(is_slow) {
            return false;
        }
        let crosses = |link: &Tried| apart.contains(&link.ends[0]) != apart.contains(&link.ends[1]);
        let others = Vec::from_iter(others.into_iter().filter(|link| !crosses(link)));
        let late = others.iter().filter(|link| is_slow(link) || link.missed > 0).count();
        let share = (late + 1) as f64 / (others.len() + 1) as f64;
        // Whoever has some of its answers could have lacked any of the others instead.
        let lacked = own.iter().filter(|link| link.missed > 0).count();
        let ways =
            (0..lacked).map(|index| (own.len() - index) as f64 / (lacked - index) as f64).product::<f64>();
        share.powi(own.iter().map(|link| link.missed).sum()) * ways * self.stated.len() as f64 * ODDS > 1.0
    }
}
