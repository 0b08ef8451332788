//! Who watches whom: each member the next few on a ring, so the cost for each stays the same
//! however large the cluster.
//!
//! The ring is in hashed order, so that the nodes of one rack, which have neighbouring slots and
//! die together, are watched and recovered by different survivors.

use allmend_format::NodeId;
use allmend_format::view::{Roster, State};

const WATCHERS: usize = 2;
const NEARBY: usize = 6;
const COVERED_MAX: usize = 16;

/// One member's neighbours and recovery tasks in one view.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ring {
    /// The number of that view.
    pub view: u64,
    /// The members that expect to hear from it.
    pub watchers: Vec<NodeId>,
    /// The members from which it expects to hear.
    pub watched: Vec<NodeId>,
    /// Those, and the next few. If they die together, nobody is left to miss the last of them.
    pub nearby: Vec<NodeId>,
    /// The suspects that it must fence and recover if they turn out to be dead. Each suspect has one such
    /// *guardian*: the last trusted member before it on the ring.
    pub wards: Vec<NodeId>,
    /// See [`Self::covering`].
    pub covered: Vec<NodeId>,
    /// The members whose leases are void.
    pub void: Vec<NodeId>,
    /// Whether it is the first trusted member, which does the chores that one does for all.
    pub is_first: bool,
}

impl Ring {
    pub fn new(roster: &Roster, me: NodeId) -> Self {
        let view = roster.head.number;
        if !roster.trusts(me) {
            return Self { view, ..Self::default() };
        }
        let others = after(roster, me);
        let trusted = || others.iter().filter(|(_, state)| state.is_trusted()).map(|(node, _)| *node);
        Self {
            view,
            watchers: trusted().rev().take(WATCHERS).collect(),
            watched: trusted().take(WATCHERS).collect(),
            nearby: trusted().take(NEARBY).collect(),
            wards: others
                .iter()
                .take_while(|(_, state)| !state.is_trusted())
                .map(|(node, _)| *node)
                .collect(),
            covered: Vec::new(),
            void: others.iter().filter(|(_, state)| *state == State::Void).map(|(node, _)| *node).collect(),
            is_first: trusted().all(|node| me < node),
        }
    }

    /// The same for a member that stands in for the slow ones after it. Their wards are its own too, and it reads the heartbeats
    /// up to the next that is not slow.
    pub fn covering(mut self, roster: &Roster, me: NodeId, is_slow: impl Fn(NodeId) -> bool) -> Self {
        if !roster.trusts(me) {
            return self;
        }
        for (node, state) in after(roster, me).into_iter().skip(self.wards.len()).take(COVERED_MAX) {
            if state.is_trusted() { &mut self.covered } else { &mut self.wards }.push(node);
            if state.is_trusted() && !is_slow(node) {
                break;
            }
        }
        self
    }
}

/// The member that has `suspect` as a ward.
pub(crate) fn guardian_of(roster: &Roster, suspect: NodeId) -> Option<NodeId> {
    let trusted = roster.members().filter(|(_, state)| state.is_trusted()).map(|(node, _)| node);
    trusted.min_by_key(|node| position(suspect).wrapping_sub(position(*node)))
}

/// The first `count` suspects after `me` on the ring.
pub(crate) fn next_suspects(roster: &Roster, me: NodeId, count: usize) -> Vec<NodeId> {
    let suspects = after(roster, me).into_iter().filter(|(_, state)| state.is_suspected());
    suspects.map(|(node, _)| node).take(count).collect()
}

/// The other members, in their order on the ring.
fn after(roster: &Roster, me: NodeId) -> Vec<(NodeId, State)> {
    let mut others: Vec<_> = roster.members().filter(|(node, _)| *node != me).collect();
    others.sort_unstable_by_key(|(node, _)| position(*node).wrapping_sub(position(me)));
    others
}

/// Where `node` is on the ring. Multiplying by the golden ratio puts consecutive slots as far apart as can
/// be.
fn position(node: NodeId) -> u32 {
    u32::from(node.slot.0).wrapping_mul(0x9e37_79b9)
}

#[cfg(test)]
mod tests {
    use allmend_format::slot::ReservationKey;
    use allmend_format::view::Entry;
    use allmend_format::{Plan, Superblock};

    use super::*;

    #[test]
    fn a_dead_rack_is_shared_out_one_suspect_to_a_guardian() {
        let superblock = Superblock::plan(1 << 40, Plan::default(), || 1).unwrap();
        let mut roster = Roster::empty(&superblock, ReservationKey(1));
        roster.entries.fill(Entry::new(1, State::Active, Default::default()));
        roster.entries[64..96].fill(Entry::new(1, State::Suspect, Default::default()));
        let rings: Vec<_> = roster.members().map(|(node, _)| (node, Ring::new(&roster, node))).collect();

        let mut wards: Vec<_> =
            rings.iter().flat_map(|(_, ring)| &ring.wards).map(|ward| ward.slot.0).collect();
        wards.sort_unstable();
        assert_eq!(wards, (64..96).collect::<Vec<_>>());
        assert!(rings.iter().all(|(_, ring)| ring.wards.len() <= 1));
        assert_eq!(rings.iter().filter(|(_, ring)| ring.is_first).count(), 1);
        for (node, ring) in &rings {
            assert!(ring.watched.iter().all(|it| rings[usize::from(it.slot.0)].1.watchers.contains(node)));
        }
    }
}
