//! More patience while suspicions keep proving wrong.
//!
//! Each change of the view is work for every node, which delays heartbeats. So on busy machines one wrong suspicion causes
//! the next. Here that loop gets its brake: each node that clears itself, and each survey that finds no cut, makes every member slower to suspect, to survey
//! and to fence. The dead never clear themselves, so deaths add nothing. Nothing here bears on safety.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use allmend_env::{Instant, now};
use allmend_format::NodeId;
use allmend_format::view::{Roster, State};

use crate::liveness::fading::{Fading, HALF_LIFE};

/// So many wrong suspicions of different nodes are ordinary bad luck.
const CALM_MAX: f64 = 2.0;
const STRETCH_MAX: f64 = 16.0;

/// So many nodes that join count as one that was wrongly suspected. A crowd that mounts is about to be an overload.
const JOINS: f64 = 32.0;

/// What one member has seen of false alarms lately.
pub(crate) struct Unrest {
    level: Fading,
    seen: RefCell<Rc<Roster>>,
    /// When each node was last counted. One sick node says nothing of the others, however often it is suspected.
    counted: RefCell<BTreeMap<NodeId, Instant>>,
}

impl Unrest {
    /// Begins at the view that this node found when it registered, so that it notices a crowd that it is part of.
    pub fn new(first: Rc<Roster>) -> Self {
        Self { level: Fading::default(), seen: RefCell::new(first), counted: RefCell::default() }
    }

    /// Takes in the latest view.
    pub fn observe(&self, roster: &Rc<Roster>) {
        let before = self.seen.replace(roster.clone());
        if before.head.number == roster.head.number {
            return;
        }
        let mut counted = self.counted.borrow_mut();
        counted.retain(|_, at| at.elapsed() < HALF_LIFE * 2);
        let mut alarms = 0.0;
        for (node, _) in roster.members().filter(|(_, state)| state.is_trusted()) {
            match before.state(node) {
                Some(State::Absent) => alarms += 1.0 / JOINS,
                Some(state) if state.is_suspected() && !counted.contains_key(&node) => {
                    counted.insert(node, now());
                    alarms += 1.0;
                }
                _ => {}
            }
        }
        let has_ended = before.head.survey.is_some() && before.head.survey != roster.head.survey;
        if has_ended
            && before
                .members()
                .all(|(node, _)| roster.state(node).is_some_and(|it| State::EVICTABLE.contains(&it)))
        {
            alarms += 1.0;
        }
        self.level.update(|level| (level + alarms).min(CALM_MAX * STRETCH_MAX));
    }

    /// What the timeouts are multiplied by just now. It is exactly 1 in calm times.
    pub fn stretch(&self) -> f64 {
        (self.level.get() / CALM_MAX).max(1.0)
    }
}
