//! Finding the sides of a split, from a sample of its links. It reads and writes nothing.
//!
//! A node is evicted only for a link to a winner that is known to be cut. So in a clean split the side that wins stays
//! whole, however few of the links were tried.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use allmend_format::slot::{Maturity, Sample};
use allmend_format::{NodeId, Slot};

/// What is known of the links between some nodes, which are numbered in their order.
pub(super) struct Links<'a> {
    nodes: &'a [NodeId],
    /// For each node, the other end of each link that was tried, and whether it is whole.
    of: Vec<Vec<(usize, bool)>>,
    /// For each node, how many of its links were late and have turned out whole.
    troubles: Vec<usize>,
    /// The same, added up over earlier surveys.
    earlier_troubles: Vec<usize>,
}

/// Some nodes that mostly reach each other. For each node, whether it is one of them.
type Side = Vec<bool>;

impl<'a> Links<'a> {
    /// `nodes` must be sorted. A missing answer is a cut in a report that is at least this `mature`.
    pub fn new(nodes: &'a [NodeId], reports: &BTreeMap<NodeId, Sample>, mature: Maturity) -> Self {
        let index = |slot: &Slot| nodes.binary_search_by_key(slot, |node| node.slot).ok();
        let mut of = vec![Vec::new(); nodes.len()];
        for (from, report) in
            nodes.iter().enumerate().filter_map(|(from, node)| Some((from, reports.get(node)?)))
        {
            let unheard = if report.maturity >= mature { &report.unheard[..] } else { &[] };
            for (slots, is_whole) in [(&report.heard[..], true), (unheard, false)] {
                for to in slots.iter().filter_map(index).filter(|to| *to != from) {
                    of[from].push((to, is_whole));
                    of[to].push((from, is_whole));
                }
            }
        }
        // An answer has crossed the network both ways since the survey opened, so the word of either end is enough.
        for links in &mut of {
            links.sort_unstable_by_key(|(to, is_whole)| (*to, !is_whole));
            links.dedup_by_key(|(to, _)| *to);
        }
        Self { nodes, of, troubles: vec![0; nodes.len()], earlier_troubles: vec![0; nodes.len()] }
    }

    /// The same, but ties go against the ends of the `late` links. TCP gets most calls through a lossy port in the end, so
    /// the one that it has not says nothing of which end is to blame.
    ///
    /// Between the two ends of a link, those of `earlier` surveys count too.
    pub fn with_late<'b>(
        mut self,
        late: &BTreeSet<[Slot; 2]>,
        earlier: impl Iterator<Item = &'b BTreeSet<[Slot; 2]>> + Clone,
    ) -> Self {
        for (node, links) in self.of.iter().enumerate() {
            let ends = |other: usize| [self.nodes[node.min(other)].slot, self.nodes[node.max(other)].slot];
            let count = |late: &BTreeSet<_>| {
                links.iter().filter(|(other, is_whole)| *is_whole && late.contains(&ends(*other))).count()
            };
            self.earlier_troubles[node] = earlier.clone().map(count).sum();
            self.troubles[node] = count(late);
        }
        self
    }

    pub fn is_whole(&self) -> bool {
        self.of.iter().flatten().all(|(_, is_whole)| *is_whole)
    }

    /// Those who must go so that all the rest reach each other, or else so that the plain part of the split ends.
    ///
    /// In the turmoil of a split, an answer within the winning side may merely be late. So whoever reaches most of that
    /// side stays for now. If its cut is real, the next survey will have nothing else to judge.
    pub fn losers(&self) -> Vec<NodeId> {
        let winners = self.largest_side();
        let apart = self.select(|node| !winners[node] && self.count(node, &winners, false) > 0);
        if apart.is_empty() { self.cover_cuts() } else { apart }
    }

    /// Those of `losers` that reach none of the rest.
    pub fn out_of_reach(&self, losers: &[NodeId]) -> Vec<NodeId> {
        let stays = Vec::from_iter(self.nodes.iter().map(|node| !losers.contains(node)));
        self.select(|node| !stays[node] && self.count(node, &stays, true) == 0)
    }

    /// All but the largest side, if each of the others is known not to reach it.
    pub fn cut_off_cleanly(&self) -> Option<Vec<NodeId>> {
        let winners = self.largest_side();
        let others = self.select(|node| !winners[node]);
        let is_cut_off =
            |node| self.count(node, &winners, true) == 0 && self.count(node, &winners, false) > 0;
        let is_clean = (0..self.nodes.len()).all(|node| winners[node] || is_cut_off(node));
        (is_clean && !others.is_empty()).then_some(others)
    }

    /// Of equal sides with equal troubles, the one goes whose slots have seen the most mounts. Otherwise a machine with a bad link would take
    /// another with it each time that it came back.
    fn largest_side(&self) -> Side {
        let (mut is_placed, mut best) = (vec![false; self.nodes.len()], None);
        for seed in 0..self.nodes.len() {
            if is_placed[seed] {
                continue;
            }
            let side = self.side_of(seed);
            is_placed.iter_mut().zip(&side).for_each(|(is_placed, is_in)| *is_placed |= is_in);
            let mut mounts =
                Vec::from_iter(self.select(|node| side[node]).iter().map(|it| (it.generation, it.slot)));
            mounts.sort_unstable_by_key(|mount| Reverse(*mount));
            let troubles: usize =
                (0..side.len()).filter(|node| side[*node]).map(|node| self.troubles[node]).sum();
            best = best.max(Some((mounts.len(), Reverse((troubles, mounts)), side)));
        }
        best.map_or_else(Vec::new, |(_, _, side)| side)
    }

    /// Grows a side from `seed`, always by the node whose links to it are whole by the widest margin, and drops any whose
    /// links to it turn out to be mostly cut. So one node that reaches two sides does not make them one.
    fn side_of(&self, seed: usize) -> Side {
        let (mut side, mut margins) = (vec![false; self.nodes.len()], vec![0_i32; self.nodes.len()]);
        let mut next = Some(seed);
        // Each step raises the sum of the margins within the side, so this ends.
        while let Some(node) = next {
            side[node] = !side[node];
            for (other, is_whole) in &self.of[node] {
                margins[*other] += if *is_whole == side[node] { 1 } else { -1 };
            }
            let gain = |node: &usize| if side[*node] { -margins[*node] } else { margins[*node] };
            next = (0..self.nodes.len()).rev().max_by_key(gain).filter(|node| gain(node) > 0);
        }
        side
    }

    /// Takes out the node with the most cuts until none is left: the usual approximation to a problem that is NP-hard.
    fn cover_cuts(&self) -> Vec<NodeId> {
        let mut stays = vec![true; self.nodes.len()];
        let mut cuts = Vec::from_iter((0..self.nodes.len()).map(|node| self.count(node, &stays, false)));
        let rank = |cuts: &[usize], node: usize| {
            (cuts[node], self.troubles[node] + self.earlier_troubles[node], self.nodes[node].generation)
        };
        while let Some(worst) =
            (0..cuts.len()).max_by_key(|node| rank(&cuts, *node)).filter(|node| cuts[*node] > 0)
        {
            (stays[worst], cuts[worst]) = (false, 0);
            for (other, _) in self.of[worst].iter().filter(|(_, is_whole)| !is_whole) {
                cuts[*other] = cuts[*other].saturating_sub(1);
            }
        }
        self.select(|node| !stays[node])
    }

    /// How many links between `node` and `side` are `whole`, or else cut.
    fn count(&self, node: usize, side: &[bool], whole: bool) -> usize {
        self.of[node].iter().filter(|(other, is_whole)| side[*other] && *is_whole == whole).count()
    }

    fn select(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<NodeId> {
        (0..self.nodes.len()).filter(|node| is_wanted(*node)).map(|node| self.nodes[node]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn losers_of(
        nodes: &[NodeId],
        calls: impl Fn(u16) -> Vec<u16>,
        reaches: impl Fn(u16, u16) -> bool,
    ) -> Vec<u16> {
        let report = |node: &NodeId| {
            let (heard, unheard) =
                calls(node.slot.0).into_iter().map(Slot).partition(|b| reaches(node.slot.0, b.0));
            (*node, Sample { survey: 1, maturity: Maturity::Final, heard, unheard })
        };
        let links = Links::new(nodes, &nodes.iter().map(report).collect(), Maturity::Final);
        links.losers().iter().map(|node| node.slot.0).collect()
    }

    fn nodes(count: u16) -> Vec<NodeId> {
        (0..count).map(|slot| NodeId { slot: Slot(slot), generation: 1 }).collect()
    }

    fn losers_among(count: u16, reaches: impl Fn(u16, u16) -> bool) -> Vec<u16> {
        losers_of(&nodes(count), |_| (0..count).collect(), reaches)
    }

    #[test]
    fn the_largest_side_stays_whole() {
        assert_eq!(losers_among(8, |a, b| (a < 3) == (b < 3)), [0, 1, 2]);
        assert_eq!(losers_among(7, |a, b| a.min(4) / 2 == b.min(4) / 2), [0, 1, 2, 3]);
        assert_eq!(losers_among(5, |a, b| a != 0 && b != 0), [0]);
    }

    #[test]
    fn one_missing_answer_within_the_side_that_wins_a_split_costs_it_nobody() {
        assert_eq!(losers_among(9, |a, b| (a < 3) == (b < 3) && (a.min(b), a.max(b)) != (4, 7)), [0, 1, 2]);
    }

    #[test]
    fn of_two_equal_sides_exactly_one_stays() {
        assert_eq!(losers_among(6, |a, b| a % 2 == b % 2), [1, 3, 5]);
    }

    #[test]
    fn of_two_that_are_cut_off_from_each_other_the_one_that_keeps_coming_back_goes() {
        let [flapping, steady] =
            [(0, 3), (1, 1)].map(|(slot, generation)| NodeId { slot: Slot(slot), generation });
        assert_eq!(losers_of(&[flapping, steady], |_| vec![0, 1], |_, _| false), [0]);
    }

    #[test]
    fn one_cut_costs_one_node_and_a_whole_network_none() {
        assert_eq!(losers_among(5, |a, b| (a.min(b), a.max(b)) != (1, 3)), [3]);
        assert_eq!(losers_among(5, |a, b| a < b), []);
    }

    #[test]
    fn sixteen_links_each_find_the_larger_of_two_nearly_equal_sides_even_if_some_nodes_reach_both() {
        for salt in 0..20_u64 {
            let draw = |a: u16, n: u64| {
                let mixed = (u64::from(a) << 20 | n << 10 | salt).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 54) as u16
            };
            let is_small = |a: u16| a.is_multiple_of(2) && a >= 20;
            let is_bridge = |a: u16| u64::from(a) < salt;
            let reaches = |a, b| is_small(a) == is_small(b) || is_bridge(a) || is_bridge(b);
            let losers = losers_of(&nodes(1024), |a| (0..16).map(|n| draw(a, n)).collect(), reaches);
            assert_eq!(losers, Vec::from_iter((0..1024).filter(|a| is_small(*a))), "salt {salt}");
        }
    }
}
