//! Which nodes should keep which keys in a given view.
//!
//! Keys hash to partitions, and each partition ranks the slots by rendezvous hashing; its keepers are
//! the three best that are active. So all nodes agree given the same view, and a change of view moves
//! only the partitions of the nodes that came or went. The hashes are part of the protocol.
//!
//! A successor keeps nothing while its predecessor is retained. It is busy taking over, and the others are making up the calls
//! that have waited for the recovery, so that is the worst time to stop its partitions for a move.
//!
//! Where nodes have named racks, the best node of each rack comes before the second best of any. A node that has
//! named none is a rack by itself.

use std::cmp::Reverse;
use std::rc::Rc;

use allmend_cluster::{Member, Standing, View};
use allmend_env::{Instant, now};
use allmend_format::keepers::KEEPERS_MAX;
use allmend_format::{NodeId, Rack};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::lingering::REJOINING_TIME;

use crate::Key;

/// How many of one creator's serials in a row share a partition.
const SERIALS_TOGETHER: u32 = 128;

/// Whether both were created in a row, and so share a partition.
pub(crate) fn are_in_one_run(one: Key, other: Key) -> bool {
    let run = |key: Key| Some((key.space, key.born?, key.serial / SERIALS_TOGETHER));
    run(one).is_some() && run(one) == run(other)
}

/// A share of the keys. One from the network may be out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Partition(pub u16);

impl Partition {
    /// The partition of `key`. Keys that one node created in a row share one: they tend to be wanted
    /// together, and can then be had with one batch of messages.
    pub(crate) fn of(key: Key, partitions: usize) -> Self {
        let which = match key.born {
            Some(creator) => {
                mix((u64::from(creator.slot.0) << 32) | u64::from(creator.generation))
                    ^ u64::from(key.serial / SERIALS_TOGETHER)
            }
            None => key.id ^ u64::from(key.serial) << 24,
        };
        let hash = mix(which ^ u64::from(key.space) << 56);
        Self((((hash >> 32) * partitions as u64) >> 32) as u16)
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }

    fn rank(self, node: NodeId) -> (Reverse<u64>, NodeId) {
        (Reverse(mix(u64::from(self.0) << 16 | u64::from(node.slot.0))), node)
    }
}

/// The finaliser of SplitMix64.
fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

/// The keepers of a partition, in the order in which changes pass through them. The first decides.
pub(crate) type Keepers = SmallVec<[NodeId; KEEPERS_MAX]>;

/// How many nodes are ranked for each partition: its keepers, and two that can stand in for them (see `route`).
pub(crate) const CANDIDATES_MAX: usize = KEEPERS_MAX + 2;

type Candidates = SmallVec<[NodeId; CANDIDATES_MAX]>;

/// A view, worked out for looking things up.
pub(crate) struct Placement {
    pub view_number: u64,
    /// By slot.
    members: Vec<Option<Member>>,
    /// Whether any member is suspected or dead.
    pub has_silent: bool,
    /// See [`View::lingering`].
    pub lingering: Vec<NodeId>,
    /// See [`View::retained`].
    pub retained: Vec<NodeId>,
    /// The dead nodes that rejoin, and when each was seen to go. One is dropped with the first view after [`REJOINING_TIME`].
    pub rejoining: Vec<(NodeId, Instant)>,
    /// The members that may be keepers, sorted.
    eligible: Vec<NodeId>,
    candidates: Rc<[Candidates]>,
}

impl Placement {
    /// Before the first view.
    pub(crate) fn empty(partitions: u16) -> Self {
        Self {
            view_number: 0,
            members: Vec::new(),
            has_silent: false,
            lingering: Vec::new(),
            retained: Vec::new(),
            rejoining: Vec::new(),
            eligible: Vec::new(),
            candidates: vec![Candidates::new(); partitions.into()].into(),
        }
    }

    /// The placement for a later view. Partitions that lost no keeper need only consider the newcomers.
    pub(crate) fn next(&self, view: &View) -> Self {
        let mut members = vec![None; view.members.last().map_or(0, |last| usize::from(last.node.slot.0) + 1)];
        view.members.iter().for_each(|member| members[usize::from(member.node.slot.0)] = Some(*member));
        let mut next = Self {
            view_number: view.number,
            members,
            has_silent: view.members.iter().any(|member| member.standing.is_silent()),
            lingering: view.lingering.clone(),
            retained: view.retained.clone(),
            rejoining: self.rejoining.clone(),
            eligible: eligible_in(view),
            candidates: self.candidates.clone(),
        };
        next.rejoining.retain(|(_, since)| since.elapsed() < REJOINING_TIME);
        for Member { node, standing, traits } in self.members.iter().flatten() {
            if traits.rejoins() && *standing != Standing::Leaving && !next.is_member(*node) {
                next.rejoining.push((*node, now()));
            }
        }
        // Most views of a recovery change no keeper.
        if next.eligible == self.eligible {
            return next;
        }
        let with_rack = |node: &NodeId| (*node, next.member(*node).and_then(|member| member.traits.rack()));
        let eligible = Vec::from_iter(next.eligible.iter().map(with_rack));
        let newcomers = Vec::from_iter(eligible.iter().copied().filter(|(node, _)| !self.is_eligible(*node)));
        let candidates = self.partitions().map(|partition| match &self.candidates[partition.index()] {
            known if !known.iter().all(|node| next.is_eligible(*node)) => {
                best(partition, eligible.iter().copied())
            }
            known if newcomers.is_empty() => Candidates::from_slice(known),
            known => best(partition, known.iter().map(with_rack).chain(newcomers.iter().copied())),
        });
        Self { candidates: candidates.collect(), ..next }
    }

    pub(crate) fn partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        (0..self.candidates.len() as u16).map(Partition)
    }

    pub(crate) fn partition_of(&self, key: Key) -> Partition {
        Partition::of(key, self.candidates.len())
    }

    /// Empty while no member is active.
    pub(crate) fn keepers(&self, partition: Partition) -> &[NodeId] {
        let candidates = self.candidates(partition);
        &candidates[..candidates.len().min(KEEPERS_MAX)]
    }

    /// The keepers, and then their stand-ins.
    pub(crate) fn candidates(&self, partition: Partition) -> &[NodeId] {
        self.candidates.get(partition.index()).map_or(&[], |candidates| candidates)
    }

    pub(crate) fn first_keeper(&self, partition: Partition) -> Option<NodeId> {
        self.keepers(partition).first().copied()
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().flatten().map(|member| member.node)
    }

    /// `None` means gone for good: a node that we have heard of is in our view unless it has left it,
    /// because a message never arrives ahead of its sender's view.
    pub(crate) fn standing(&self, node: NodeId) -> Option<Standing> {
        self.member(node).map(|member| member.standing)
    }

    fn member(&self, node: NodeId) -> Option<Member> {
        self.members.get(usize::from(node.slot.0))?.filter(|member| member.node == node)
    }

    pub(crate) fn is_member(&self, node: NodeId) -> bool {
        self.member(node).is_some()
    }

    /// Whether the tables must go on listing what it holds, or held when it died.
    pub(crate) fn is_remembered(&self, node: NodeId) -> bool {
        self.is_member(node) || self.remembered_dead().any(|dead| dead == node)
    }

    /// Those that the view lists, so that every keeper remembers them.
    pub(crate) fn listed_dead(&self) -> impl Iterator<Item = NodeId> {
        self.lingering.iter().chain(&self.retained).copied()
    }

    pub(crate) fn remembered_dead(&self) -> impl Iterator<Item = NodeId> {
        self.listed_dead().chain(self.rejoining.iter().map(|(node, _)| *node))
    }

    pub(crate) fn is_active(&self, node: NodeId) -> bool {
        self.standing(node) == Some(Standing::Active)
    }

    fn is_eligible(&self, node: NodeId) -> bool {
        self.eligible.binary_search(&node).is_ok()
    }

    /// Whether it can be expected to answer soon.
    pub(crate) fn is_responsive(&self, node: NodeId) -> bool {
        matches!(self.standing(node), Some(Standing::Active | Standing::Leaving))
    }

    /// Whether its shared locks have ended with its lease, though it may come back.
    pub(crate) fn is_void(&self, node: NodeId) -> bool {
        self.standing(node) == Some(Standing::Void)
    }

    /// Whether it may still be using what it holds.
    pub(crate) fn may_be_alive(&self, node: NodeId) -> bool {
        self.standing(node).is_some_and(|standing| standing != Standing::Expired)
    }
}

/// The active members, without the successors that are still taking over if the others are most, and are enough.
fn eligible_in(view: &View) -> Vec<NodeId> {
    let retained = FxHashSet::from_iter(view.retained.iter().map(|node| node.slot));
    let active = Vec::from_iter(view.active());
    let settled = Vec::from_iter(active.iter().copied().filter(|node| !retained.contains(&node.slot)));
    if settled.len() >= CANDIDATES_MAX.max(active.len() / 2 + 1) { settled } else { active }
}

/// The `nodes` that come first for `partition`, in order. One that has dropped out of the list has five ahead of it
/// for good, and so has any of its rack that ranks lower. So no more than the list need be remembered.
fn best(partition: Partition, nodes: impl Iterator<Item = (NodeId, Option<Rack>)>) -> Candidates {
    // Each with the number of those in its rack that rank higher.
    let mut best = SmallVec::<[(usize, _, Option<Rack>); CANDIDATES_MAX + 1]>::new();
    // The hash that a node must reach to get in, even if it is the best of its rack. Nearly all fall short of it.
    let mut bar = Reverse(0);
    for (node, rack) in nodes {
        let (rank, is_mate) = (partition.rank(node), |other: Option<Rack>| rack.is_some() && other == rack);
        if rank.0 > bar {
            continue;
        }
        let ahead = best.iter().filter(|(_, other, its)| is_mate(*its) && *other < rank).count();
        if best.get(CANDIDATES_MAX - 1).is_some_and(|worst| (ahead, rank) > (worst.0, worst.1)) {
            continue;
        }
        best.iter_mut().filter(|(_, other, its)| is_mate(*its) && *other > rank).for_each(|it| it.0 += 1);
        best.push((ahead, rank, rack));
        best.sort_unstable_by_key(|(ahead, rank, _)| (*ahead, *rank));
        best.truncate(CANDIDATES_MAX);
        if let Some((0, (hash, _), _)) = best.get(CANDIDATES_MAX - 1) {
            bar = *hash;
        }
    }
    best.into_iter().map(|(_, (_, node), _)| node).collect()
}

#[cfg(test)]
mod tests {
    use allmend_format::{Slot, Traits};
    use proptest::prelude::*;

    use super::*;

    fn view(active: impl IntoIterator<Item = bool>) -> View {
        let member = |(slot, active)| Member {
            node: NodeId { slot: Slot(slot), generation: 1 },
            standing: if active { Standing::Active } else { Standing::Suspect },
            traits: Default::default(),
        };
        View { number: 1, members: (0..).zip(active).map(member).collect(), ..View::default() }
    }

    fn retaining(view: View, slots: impl IntoIterator<Item = bool>) -> View {
        let slots = (0..).zip(slots).filter(|(_, is_retained)| *is_retained);
        View { retained: slots.map(|(slot, _)| NodeId { slot: Slot(slot), generation: 0 }).collect(), ..view }
    }

    #[test]
    fn a_successor_moves_no_partition_until_it_has_taken_over_unless_it_is_needed() {
        let keepers = |view: View| Placement::empty(64).next(&view).candidates;
        let without_first = keepers(view((0..8).map(|slot| slot > 0)));
        assert_eq!(keepers(retaining(view([true; 8]), [true])), without_first);
        assert_eq!(keepers(retaining(view([true; 8]), [true; 4])), keepers(view([true; 8])));
        assert_eq!(keepers(retaining(view([true; 16]), [true; 8])), keepers(view([true; 16])));
    }

    proptest! {
        #[test]
        fn the_keepers_do_not_depend_on_which_views_were_skipped(views: [[bool; 8]; 3]) {
            let stepwise = views.iter().fold(Placement::empty(32), |before, active| before.next(&view(*active)));
            prop_assert_eq!(stepwise.candidates, Placement::empty(32).next(&view(views[2])).candidates);
        }

        #[test]
        fn nor_does_it_while_successors_are_left_out(views: [([bool; 16], [[bool; 2]; 16]); 3]) {
            let views = views.map(|(active, dice)| retaining(view(active), dice.map(|it| it == [true; 2])));
            let stepwise = views.iter().fold(Placement::empty(32), |before, view| before.next(view));
            prop_assert_eq!(stepwise.candidates, Placement::empty(32).next(&views[2]).candidates);
        }

        #[test]
        fn the_best_of_each_rack_come_first_whichever_views_were_skipped(
            views: [[bool; 16]; 3],
            racks in proptest::array::uniform16(proptest::option::weighted(0.9, 0..4u8)),
        ) {
            let in_racks = |active: [bool; 16]| {
                let mut view = view(active);
                for (member, rack) in view.members.iter_mut().zip(racks) {
                    member.traits = Traits::new(rack.map(|it| it.to_string()).as_deref(), false);
                }
                view
            };
            let placement = views.iter().fold(Placement::empty(32), |before, it| before.next(&in_racks(*it)));
            let rack = |node: &NodeId| racks[usize::from(node.slot.0)];
            for partition in placement.partitions() {
                let active = Vec::from_iter(in_racks(views[2]).active());
                let ahead = |node: &NodeId| {
                    let mates = active.iter().filter(|other| rack(node).is_some() && rack(other) == rack(node));
                    mates.filter(|other| partition.rank(**other) < partition.rank(*node)).count()
                };
                let mut expected = active.clone();
                expected.sort_by_key(|node| (ahead(node), partition.rank(*node)));
                expected.truncate(CANDIDATES_MAX);
                prop_assert_eq!(placement.candidates(partition), expected);
            }
        }
    }

    #[test]
    fn a_node_keeps_its_fair_share_and_only_that_moves_when_it_goes() {
        let all = Placement::empty(1024).next(&view([true; 64]));
        for node in all.members() {
            let rest = all.next(&view((0..64).map(|slot| slot != node.slot.0)));
            let moved = Vec::from_iter(all.partitions().filter(|it| all.keepers(*it) != rest.keepers(*it)));
            assert!(moved.iter().all(|partition| all.keepers(*partition).contains(&node)));
            assert!((24..=72).contains(&moved.len()), "{} of about 48", moved.len());
        }
    }
}
