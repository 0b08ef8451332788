//! Sharing out the last free space: from what all nodes have and want, who gets what.
//!
//! This is only arithmetic. Those who have waited longest come first, and what is owed to one of them goes
//! to nobody younger, so a large want is not outrun by small ones. Those for whom nothing is left do not
//! queue for what may be freed later: they are *short*, which keeps every wait to a few rounds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use allmend_format::GroupId;
use serde::{Deserialize, Serialize};

/// Names a waiting call on its node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Ticket(pub u64);

/// What a call waits for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Want {
    pub ticket: Ticket,
    pub blocks: u64,
    /// How many rounds it has been through. This is its age, measured without any machine's clock.
    pub rounds: u32,
    /// Whether a round has already found too little for it.
    pub was_short: bool,
}

/// What a node has and wants, once it has freed all that it can.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Report {
    /// The spare blocks in its pool, which it could still return to the groups.
    pub kept_blocks: u64,
    pub wants: Vec<Want>,
    /// Orphans that it could not free. Most are open somewhere.
    pub open_orphans: u64,
    /// Groups whose headers offer what it could not get.
    pub damaged_groups: Vec<GroupId>,
    /// For how many rounds it has been waiting for a file's lock, behind which there may be space.
    pub lock_wait_rounds: Option<u32>,
}

/// What a round decides for one want.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Share {
    /// The groups have enough for it.
    Granted,
    /// There is enough, but not in the groups yet.
    Deferred,
    /// The volume has too little.
    Short,
    /// Too little was found, but not everywhere was searched.
    Unknown,
}

/// What a node is told at the end of a round.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Ration {
    pub shares: Vec<(Ticket, Share)>,
    /// How many blocks it may take from which groups.
    pub lots: Vec<(GroupId, u64)>,
    /// Whether some wants go without. No node may then search the groups by itself.
    pub is_scarce: bool,
    /// The longest wait for a lock that any node has reported.
    pub lock_wait_rounds: Option<u32>,
}

/// What a round has to share out, besides what the nodes kept.
pub(super) struct Stock {
    pub groups: Vec<(GroupId, u64)>,
    /// Whether every pool and orphan is accounted for.
    pub is_complete: bool,
    /// The most that may be free, but owed to others, when a want is called short.
    pub owed_blocks_max: u64,
}

/// The outcome of a round. Both lists are in the order of the reports.
pub(super) struct Plan {
    pub rations: Vec<Ration>,
    /// Whether the node is to return its pool in the next round.
    pub donors: Vec<bool>,
}

/// Decides every want in `reports`: the oldest first, and of equal age the smallest.
pub(super) fn share_out(stock: &Stock, reports: &[Report]) -> Plan {
    let mut in_groups = sum(stock.groups.iter().map(|(_, blocks)| *blocks));
    let found = in_groups.saturating_add(sum(reports.iter().map(|report| report.kept_blocks)));
    // `unowed` is what no older want has a right to. `missing` is what the deferred wants need from the
    // pools.
    let (mut unowed, mut missing, mut is_scarce) = (found, 0, false);

    let of_nodes = reports.iter().enumerate();
    let mut wants: Vec<_> =
        of_nodes.flat_map(|(node, it)| it.wants.iter().map(move |want| (node, want))).collect();
    wants.sort_by_key(|(_, want)| (Reverse(want.rounds), want.blocks));
    let mut rations: Vec<_> = reports.iter().map(|_| Ration::default()).collect();
    let mut granted = vec![0; reports.len()];
    for (node, want) in wants {
        let share = if want.blocks <= in_groups {
            (in_groups, unowed) = (in_groups - want.blocks, unowed - want.blocks);
            granted[node] += want.blocks;
            Share::Granted
        } else if want.blocks <= unowed {
            missing += want.blocks - in_groups;
            (in_groups, unowed) = (0, unowed - want.blocks);
            Share::Deferred
        } else if want.blocks <= found.saturating_sub(stock.owed_blocks_max) {
            Share::Deferred
        } else if stock.is_complete {
            Share::Short
        } else {
            Share::Unknown
        };
        is_scarce |= share != Share::Granted;
        rations[node].shares.push((want.ticket, share));
    }

    let mut groups: BinaryHeap<_> = stock.groups.iter().map(|(id, blocks)| (*blocks, *id)).collect();
    // With enough for all, a taker is spared its next few trades: it may double what it was granted.
    let extra_max = if is_scarce { 0 } else { in_groups / reports.len().max(1) as u64 };
    let lock_wait_rounds = reports.iter().filter_map(|report| report.lock_wait_rounds).max();
    for (ration, blocks) in rations.iter_mut().zip(granted) {
        ration.lock_wait_rounds = lock_wait_rounds;
        (ration.lots, ration.is_scarce) = (draw(&mut groups, blocks + blocks.min(extra_max)), is_scarce);
    }
    Plan { rations, donors: richest(reports, missing.saturating_mul(2)) }
}

/// Takes `blocks` from `groups`, always from the one that has most left, which spreads the nodes over them.
fn draw(groups: &mut BinaryHeap<(u64, GroupId)>, mut blocks: u64) -> Vec<(GroupId, u64)> {
    let mut lots = Vec::new();
    while blocks > 0
        && let Some((free, id)) = groups.pop()
    {
        let lot = free.min(blocks);
        lots.push((id, lot));
        groups.extend((free > lot).then_some((free - lot, id)));
        blocks -= lot;
    }
    lots
}

/// The fewest nodes that have `blocks` between them.
fn richest(reports: &[Report], mut blocks: u64) -> Vec<bool> {
    let mut by_wealth: Vec<_> = reports.iter().map(|report| report.kept_blocks).zip(0..).collect();
    by_wealth.sort_unstable_by_key(|pair| Reverse(*pair));
    let mut chosen = vec![false; reports.len()];
    for (kept_blocks, node) in by_wealth {
        chosen[node] = blocks > 0 && kept_blocks > 0;
        blocks = blocks.saturating_sub(kept_blocks);
    }
    chosen
}

fn sum(blocks: impl Iterator<Item = u64>) -> u64 {
    blocks.fold(0, u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::Share::*;
    use super::*;

    /// Each node is what it kept, and what its one waiter wants. The first has waited longest.
    fn plan(in_groups: u64, owed_blocks_max: u64, nodes: &[(u64, u64)]) -> (Vec<Share>, Vec<bool>) {
        let report = |(&(kept_blocks, blocks), rounds)| {
            let wants = vec![Want { ticket: Ticket(0), blocks, rounds, was_short: false }];
            Report { kept_blocks, wants, ..Report::default() }
        };
        let reports: Vec<_> = nodes.iter().zip((0..99).rev()).map(report).collect();
        let stock = Stock { groups: vec![(GroupId(0), in_groups)], is_complete: true, owed_blocks_max };
        let Plan { rations, donors } = share_out(&stock, &reports);
        (rations.iter().map(|ration| ration.shares[0].1).collect(), donors)
    }

    #[test]
    fn crumbs_that_would_not_suffice_are_left_where_they_are() {
        assert_eq!(plan(1, 100, &[(3, 10), (5, 10)]), (vec![Short, Short], vec![false, false]));
    }

    #[test]
    fn a_small_want_does_not_get_what_is_owed_to_an_older_one() {
        assert_eq!(plan(8, 100, &[(0, 10), (9, 1)]), (vec![Deferred, Deferred], vec![false, true]));
    }

    #[test]
    fn nobody_is_short_while_much_is_free_though_others_will_get_it() {
        assert_eq!(plan(500, 1000, &[(0, 500), (0, 10)]).0, [Granted, Short]);
        assert_eq!(plan(500, 100, &[(0, 500), (0, 10)]).0, [Granted, Deferred]);
    }
}
