//! Detours: other keepers for one partition, within one view, because one or two of its own are slow.
//!
//! Any node may choose a detour. It is named by its epoch, from which everybody works out the same keepers, and a later
//! one replaces an earlier. So for its partition a detour is just what a new view is, and all that makes a change of
//! view safe makes this safe too. Nothing is written or broadcast for it. It travels ahead of each message about its
//! partition, and whoever sends one without it is told. The next view ends all detours.

use std::time::Duration;

use allmend_env::{Instant, now};
use allmend_format::NodeId;
use allmend_format::keepers::KEEPERS_MAX;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::message::Epoch;
use crate::placement::{CANDIDATES_MAX, Keepers, Partition, Placement};

/// The low bits of [`Epoch::detour`] say which of the partition's candidates are skipped. The rest count its detours.
const SKIPPED: u32 = (1 << CANDIDATES_MAX) - 1;

/// After so many detours of one partition in one view, the last is undone only once it has stood for so long.
///
/// A partition that a thousand nodes want keeps any keeper busy. If each of them could move it once, and all then asked again,
/// it would never be served.
const HASTY_DETOURS_MAX: u32 = 4;
const SETTLED: Duration = Duration::from_secs(5);

/// The detours that this node knows of in its view, and what it goes by in choosing more.
#[derive(Default)]
pub(crate) struct Detours {
    known: FxHashMap<Partition, (Epoch, Keepers)>,
    /// When this node learned of each.
    learned_at: FxHashMap<Partition, Instant>,
    /// The active members that do not answer this node (see `roll_call`).
    slow: Vec<NodeId>,
    /// The partitions in which this node has lately undone an earlier choice. Nodes that
    /// disagree on who is slow could otherwise take a partition from each other for ever.
    overruled: FxHashSet<Partition>,
}

impl Detours {
    pub(crate) fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    pub(crate) fn get(&self, partition: Partition) -> Option<&(Epoch, Keepers)> {
        self.known.get(&partition)
    }

    /// Ends them all, for a new view. Returns each one's first keeper.
    pub(crate) fn end(&mut self, placement: &Placement) -> Vec<(Partition, NodeId)> {
        self.slow.retain(|node| placement.is_active(*node));
        self.overruled.clear();
        self.learned_at.clear();
        self.known.drain().map(|(partition, (_, keepers))| (partition, keepers[0])).collect()
    }

    /// Takes up the detour that `epoch` names, if that is of this view and is news.
    pub(crate) fn learn(&mut self, placement: &Placement, partition: Partition, epoch: Epoch) -> bool {
        let is_news = epoch.view == placement.view_number
            && epoch.detour > self.get(partition).map_or(0, |(known, _)| known.detour);
        let keepers = is_news.then(|| keepers_without(placement.candidates(partition), epoch.detour));
        let Some(keepers) = keepers.flatten() else { return false };
        self.known.insert(partition, (epoch, keepers));
        self.learned_at.insert(partition, now());
        true
    }

    pub(crate) fn set_slow(&mut self, node: NodeId, is_slow: bool) {
        self.slow.retain(|other| *other != node);
        self.slow.extend(is_slow.then_some(node));
    }

    pub(crate) fn forget_quarrels(&mut self) {
        self.overruled.clear();
    }

    pub(crate) fn is_slow(&self, node: NodeId) -> bool {
        self.slow.contains(&node)
    }

    pub(crate) fn is_anybody_slow(&self) -> bool {
        !self.slow.is_empty()
    }

    /// The next detour, if one of the present keepers is slow and can be done without.
    pub(crate) fn choose(&mut self, placement: &Placement, partition: Partition) -> Option<Epoch> {
        let (last, keepers) = match self.get(partition) {
            Some((epoch, keepers)) => (epoch.detour, &keepers[..]),
            None => (0, placement.keepers(partition)),
        };
        if !keepers.iter().any(|keeper| self.slow.contains(keeper)) {
            return None;
        }
        let candidates = placement.candidates(partition);
        let bits =
            candidates.iter().zip(0..).map(|(node, place)| u32::from(self.slow.contains(node)) << place);
        let slow: u32 = bits.sum();
        let is_possible = |skipped| keepers_without(candidates, skipped).is_some();
        let is_settled = self.learned_at.get(&partition).is_some_and(|it| it.elapsed() >= SETTLED);
        let skipped = match slow | last & SKIPPED {
            // Whoever was slow that long ago must not use up the room for a second death.
            _ if is_settled && is_possible(slow) => slow,
            both if is_possible(both) => both,
            _ if last >> CANDIDATES_MAX >= HASTY_DETOURS_MAX => return None,
            _ if is_possible(slow) && self.overruled.insert(partition) => slow,
            _ => return None,
        };
        Some(Epoch { view: placement.view_number, detour: (last | SKIPPED).checked_add(1)? | skipped })
    }
}

/// The first three `candidates` that `detour` does not skip. There are never fewer: any two sets of three among five have
/// a node in common, so a node or two that are cut off cannot take a table with them.
fn keepers_without(candidates: &[NodeId], detour: u32) -> Option<Keepers> {
    let left = candidates.iter().zip(0..).filter(|(_, place)| detour >> place & 1 == 0);
    Some(Keepers::from_iter(left.map(|(node, _)| *node).take(KEEPERS_MAX)))
        .filter(|it| it.len() == KEEPERS_MAX)
}

#[cfg(test)]
mod tests {
    use allmend_cluster::{Member, Standing, View};
    use allmend_env::sim::Sim;
    use allmend_format::Slot;

    use super::*;

    fn placement() -> Placement {
        let member = |slot| Member {
            node: NodeId { slot: Slot(slot), generation: 1 },
            standing: Standing::Active,
            traits: Default::default(),
        };
        Placement::empty(1).next(&View {
            number: 1,
            members: (0..100).map(member).collect(),
            ..View::default()
        })
    }

    #[test]
    fn old_false_alarms_do_not_bar_the_way_round_two_deaths() {
        Sim::new(0).block_on(async {
            let (placement, partition, mut node) = (placement(), Partition(0), Detours::default());
            node.learn(
                &placement,
                partition,
                Epoch { view: 1, detour: HASTY_DETOURS_MAX << CANDIDATES_MAX | 0b100 },
            );
            allmend_env::sleep(SETTLED).await;
            let candidates = placement.candidates(partition);
            for dead in &candidates[..2] {
                node.set_slow(*dead, true);
                let epoch = node.choose(&placement, partition).expect("no detour");
                node.learn(&placement, partition, epoch);
            }
            assert_eq!(node.get(partition).unwrap().1[..], candidates[2..]);
        });
    }

    #[test]
    fn a_crowd_that_finds_every_keeper_busy_soon_leaves_the_partition_where_it_is() {
        Sim::new(0).block_on(async {
            let placement = placement();
            let (partition, mut epoch, mut node) =
                (Partition(0), Epoch { view: 1, detour: 0 }, Detours::default());
            for _ in 0..100 {
                node = Detours::default();
                node.learn(&placement, partition, epoch);
                node.set_slow(
                    keepers_without(placement.candidates(partition), epoch.detour).unwrap()[0],
                    true,
                );
                epoch = node.choose(&placement, partition).unwrap_or(epoch);
            }
            assert_eq!(epoch.detour >> CANDIDATES_MAX, HASTY_DETOURS_MAX);
            allmend_env::sleep(SETTLED).await;
            assert!(node.choose(&placement, partition).is_some());
        });
    }
}
