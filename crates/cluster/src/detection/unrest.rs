//! More patience while suspicions keep proving wrong, or are about to.
//!
//! Each change of the view is work for every node, which delays heartbeats. So on busy machines one wrong suspicion causes
//! the next. Here that loop gets its brake. A member is slower to suspect, to survey and to fence when it sees nodes clear
//! themselves, surveys find no cut, a crowd join or leave, or many heartbeats say that they are late. The dead do none of that, so
//! deaths add nothing. Nothing here bears on safety.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, random, reached};
use allmend_format::NodeId;
use allmend_format::view::{Roster, State};

use crate::Result;
use crate::liveness::fading::{Fading, HALF_LIFE};
use crate::liveness::registrant::Registrant;
use crate::liveness::terms::{lateness_of, patience_for};

/// So many wrong suspicions of different nodes are ordinary bad luck.
const CALM_MAX: f64 = 2.0;
const STRETCH_MAX: f64 = 16.0;

/// So many nodes that join or begin to leave count as one that was wrongly suspected. Such a crowd is about to be an overload.
const JOINS: f64 = 32.0;

/// Overload is when several of so many neighbouring slots are late enough to call for timeouts that are so much longer.
const SAMPLED: usize = 64;
const SEVERAL: usize = 4;
const OVERLOAD_MIN: f64 = 2.0;

/// What one member has seen of false alarms lately.
pub(crate) struct Unrest {
    level: Fading,
    seen: RefCell<Rc<Roster>>,
    /// When each node was last counted. One sick node says nothing of the others, however often it is suspected.
    counted: RefCell<BTreeMap<NodeId, Instant>>,
    next_look: Cell<Instant>,
}

impl Unrest {
    /// Begins at the view that this node found when it registered, so that it notices a crowd that it is part of.
    pub fn new(first: Rc<Roster>) -> Self {
        Self {
            level: Fading::default(),
            seen: RefCell::new(first),
            counted: RefCell::default(),
            next_look: Cell::default(),
        }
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
        for (node, state) in roster.members().filter(|(_, state)| state.is_trusted()) {
            match before.state(node) {
                Some(State::Absent) => alarms += 1.0 / JOINS,
                Some(State::Active) if state == State::Leaving => alarms += 1.0 / JOINS,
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

    /// Reads some heartbeats, unless that was done lately. If several of them say that they come far later than this
    /// node's, it is not one sick machine, and the timeouts are stretched to suit those. A disk that is slow for everybody
    /// is left to the watch clock.
    pub async fn look_for_overload(&self, me: &Registrant) -> Result<()> {
        if now() < self.next_look.get() {
            return Ok(());
        }
        self.next_look.set(now() + HALF_LIFE / 4);
        let members = Vec::from_iter(me.views.roster().members().map(|(node, _)| node));
        let first = random() as usize % (members.len().saturating_sub(SAMPLED) + 1);
        let pulses = me.pulses(&members[first..members.len().min(first + SAMPLED)]).await?;
        let mut lateness =
            Vec::from_iter(pulses.values().flatten().map(|heartbeat| lateness_of(heartbeat.terms)));
        lateness.sort_unstable_by_key(|late| Reverse(*late));
        let excess = lateness
            .get(SEVERAL - 1)
            .map_or(Duration::ZERO, |late| late.saturating_sub(me.clock.lateness() * 2));
        let stretch = patience_for(&me.timing, excess).div_duration_f64(me.timing.suspect_after);
        if stretch > OVERLOAD_MIN {
            reached("a watcher found many heartbeats late");
            self.level.update(|level| level.max(CALM_MAX * stretch.min(STRETCH_MAX)));
        }
        Ok(())
    }

    /// What the timeouts are multiplied by just now. It is exactly 1 in calm times.
    pub fn stretch(&self) -> f64 {
        (self.level.get() / CALM_MAX).max(1.0)
    }
}
