//! Which of the dead have successors that have opened their files again.
//!
//! **Once all have, whatever is still [spared](super::spared) is garbage,** and a shortage takes it before the trash. Each successor
//! says so to all. It has not seen the deaths before its own start, so it goes by the answers of those that have.

use std::cell::RefCell;

use allmend_env::{Instant, now};
use allmend_format::NodeId;
use allmend_locks::REJOINING_TIME;
use futures::future::join_all;

use super::Allocator;
use crate::peers::{Channel, Question};

/// It names the asker's predecessors, and the answer is [`Allocator::awaited`].
const REOPENED: Question<Vec<NodeId>, Option<Vec<NodeId>>> = Question::new(Channel::Reopened).since(13);

#[derive(Default)]
pub(super) struct Returns {
    succeeded: RefCell<Vec<(NodeId, Instant)>>,
    /// Whom the others were waiting for when this node came, if any of them knew.
    hearsay: RefCell<Option<Vec<NodeId>>>,
}

impl Returns {
    fn note(&self, predecessors: &[NodeId]) {
        let mut succeeded = self.succeeded.borrow_mut();
        succeeded.retain(|(_, at)| at.elapsed() < REJOINING_TIME);
        succeeded.extend(predecessors.iter().map(|node| (*node, now())));
    }
}

impl Allocator {
    /// For a successor that has opened all that its mount's programs have, and that follows these `predecessors`.
    pub async fn tell_of_return(&self, predecessors: Vec<NodeId>) {
        self.orphans.returns.note(&predecessors);
        let others = self.members().into_iter().filter(|node| *node != self.cluster.me());
        let answers = join_all(others.map(|node| self.ask(node, REOPENED, &predecessors))).await;
        let known = answers.into_iter().flatten().flatten().reduce(|one, other| [one, other].concat());
        self.orphans.returns.hearsay.replace(known);
    }

    pub(crate) fn serve_returns(&self) {
        self.serve_from(self.this.clone(), REOPENED, async |allocator, _, predecessors| {
            allocator.orphans.returns.note(&predecessors);
            allocator.awaited()
        });
    }

    pub(super) fn are_all_back(&self) -> bool {
        self.awaited().is_some_and(|nodes| nodes.is_empty())
    }

    /// The dead whose successors may yet open a file again. `None` if this node cannot know.
    fn awaited(&self) -> Option<Vec<NodeId>> {
        let (returns, mut nodes) = (&self.orphans.returns, self.recent_deaths()?);
        // Its own stands for those that it has not seen.
        if nodes.contains(&self.cluster.me()) {
            nodes.retain(|node| *node != self.cluster.me());
            nodes.extend(returns.hearsay.borrow().as_ref()?);
        }
        nodes.retain(|node| returns.succeeded.borrow().iter().all(|(it, _)| it != node));
        nodes.sort_unstable();
        nodes.dedup();
        Some(nodes)
    }
}
