//! The views that a node has seen, as far as they tell who was trusted after another node's end.
//!
//! A node may skip views, but each is seen at least by its writer. So the histories of all members together mostly have
//! every view. If one is missing, they prove nothing.

use std::collections::{BTreeSet, VecDeque};

use allmend_format::NodeId;
use serde::{Deserialize, Serialize};

use super::{Standing, View};

/// A node forgets all but this many views.
const VIEWS_MAX: usize = 4096;

/// What one node has seen, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History(VecDeque<Seen>);

/// One view, and how it differs from the next that the same node has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Seen {
    number: u64,
    /// The members that were trusted in it, and are silent or gone in the next.
    last_trusted: Vec<NodeId>,
    /// Those that had not expired in it, and have expired or gone in the next.
    last_unexpired: Vec<NodeId>,
}

/// What has followed a node's end.
#[derive(Debug, PartialEq, Eq)]
pub struct Aftermath {
    /// The last view in which that node had not expired.
    pub last_view: u64,
    /// Every node that was trusted in a later view, unless it has been so ever since.
    pub once_trusted: BTreeSet<NodeId>,
}

impl History {
    pub(crate) fn note(&mut self, view: &View, next: &View) {
        let mut seen = Seen { number: view.number, ..Seen::default() };
        for member in view.changed_in(next) {
            let later = next.standing(member.node).unwrap_or(Standing::Expired);
            if !member.standing.is_silent() && later.is_silent() {
                seen.last_trusted.push(member.node);
            }
            if member.standing != Standing::Expired && later == Standing::Expired {
                seen.last_unexpired.push(member.node);
            }
        }
        if self.0.len() == VIEWS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(seen);
    }

    /// The part from the end of `node` up to the `current` view.
    pub(crate) fn since_end_of(&self, node: NodeId, current: u64) -> Self {
        let start = self.0.iter().rposition(|it| it.last_unexpired.contains(&node)).unwrap_or(0);
        Self(self.0.range(start..).cloned().chain([Seen { number: current, ..Seen::default() }]).collect())
    }

    /// What has happened from the end of `node` up to the view `until`. `None` unless `histories` have each of those views.
    pub fn aftermath<'a>(
        histories: impl IntoIterator<Item = &'a Self>,
        node: NodeId,
        until: u64,
    ) -> Option<Aftermath> {
        let mut all = Vec::from_iter(histories.into_iter().flat_map(|it| &it.0));
        let last_view =
            all.iter().filter(|it| it.last_unexpired.contains(&node)).map(|it| it.number).max()?;
        all.retain(|it| last_view < it.number && it.number <= until);
        let count = BTreeSet::from_iter(all.iter().map(|it| it.number)).len() as u64;
        let once_trusted = all.iter().flat_map(|it| it.last_trusted.iter().copied()).collect();
        (until.checked_sub(last_view) == Some(count)).then_some(Aftermath { last_view, once_trusted })
    }
}

#[cfg(test)]
mod tests {
    use allmend_format::{Slot, Traits};

    use super::*;
    use crate::Member;

    /// How the nodes 0 and 1 stand in each view. Node 1 clears itself once after node 0 has expired.
    const VIEWS: [&str; 7] = ["aa", "ss", "es", "-s", "-a", "-s", "--"];

    fn node(slot: u16) -> NodeId {
        NodeId { slot: Slot(slot), generation: 1 }
    }

    fn history(numbers: &[u64]) -> History {
        let member = |(slot, letter)| {
            let standing = [Standing::Active, Standing::Suspect, Standing::Expired]["ase".find(letter)?];
            Some(Member { node: node(slot), standing, traits: Traits::default() })
        };
        let view = |number: u64| View {
            number,
            members: (0..).zip(VIEWS[number as usize].chars()).filter_map(member).collect(),
            ..View::default()
        };
        let mut history = History::default();
        numbers.windows(2).for_each(|pair| history.note(&view(pair[0]), &view(pair[1])));
        history.since_end_of(node(0), *numbers.last().unwrap())
    }

    #[test]
    fn a_node_that_was_silent_throughout_is_not_named() {
        let aftermath = History::aftermath([&history(&[0, 1, 2, 3])], node(0), 3);
        assert_eq!(aftermath, Some(Aftermath { last_view: 1, once_trusted: [].into() }));
    }

    #[test]
    fn a_view_that_all_have_skipped_proves_nothing() {
        let (first, second) = (history(&[0, 1, 2, 3, 5, 6]), history(&[0, 4, 6]));
        assert_eq!(History::aftermath([&first], node(0), 6), None);
        assert_eq!(History::aftermath([&history(&[2, 3])], node(0), 3), None);
        let aftermath = History::aftermath([&first, &second], node(0), 6);
        assert_eq!(aftermath, Some(Aftermath { last_view: 1, once_trusted: [node(1)].into() }));
    }
}
