//! A caller's credentials, as far as they can travel.
//!
//! A [`Caller`] finds its groups and capabilities only when it is asked, and on its own machine. So a forwarded call
//! carries the answers that the asker expects to be needed. Any other question counts against the caller. If the
//! call is then refused, the owner sends those questions back, and the asker tries again with their answers.

use std::cell::RefCell;

use allmend_format::FileId;
use serde::{Deserialize, Serialize};

use crate::{Caller, Capability};

/// One of the things that a [`Caller`] can be asked.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Query {
    IsInGroup(u32),
    IsCapable(Capability, u32, u32),
    MayRemove(Option<FileId>),
    /// Since version 13 of the protocol. No owner sends it back, so it holds unless the asker denies it.
    HasTurn,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Credentials {
    uid: u32,
    answers: Vec<(Query, Option<bool>)>,
    #[serde(skip)]
    unanswered: RefCell<Vec<Query>>,
}

impl Credentials {
    pub fn of(caller: &dyn Caller) -> Self {
        Self { uid: caller.uid(), answers: Vec::new(), unanswered: RefCell::default() }
    }

    /// What it has been asked and could not tell, since the last call.
    pub fn take_unanswered(&self) -> Vec<Query> {
        self.unanswered.take()
    }

    pub fn learn(&mut self, caller: &dyn Caller, queries: impl IntoIterator<Item = Query>) {
        let ask = |query| match query {
            Query::IsInGroup(gid) => caller.is_in_group(gid),
            Query::IsCapable(capability, uid, gid) => Some(caller.is_capable(capability, uid, gid)),
            Query::MayRemove(victim) => Some(caller.may_remove(victim)),
            Query::HasTurn => Some(caller.has_turn()),
        };
        self.answers.extend(queries.into_iter().map(|query| (query, ask(query))));
    }

    /// Learns from `caller` what it takes to pass `check`, if it can pass.
    pub fn learn_for(&mut self, caller: &dyn Caller, check: impl Fn(&Self) -> bool) {
        while !check(self) && !self.unanswered.borrow().is_empty() {
            self.learn(caller, self.take_unanswered());
        }
    }

    fn answer(&self, query: Query) -> Option<bool> {
        let known = self.answers.iter().find(|(asked, _)| *asked == query);
        if known.is_none() {
            self.unanswered.borrow_mut().push(query);
        }
        known?.1
    }
}

impl Caller for Credentials {
    fn uid(&self) -> u32 {
        self.uid
    }

    fn is_in_group(&self, gid: u32) -> Option<bool> {
        self.answer(Query::IsInGroup(gid))
    }

    fn is_capable(&self, capability: Capability, uid: u32, gid: u32) -> bool {
        self.answer(Query::IsCapable(capability, uid, gid)) == Some(true)
    }

    fn has_turn(&self) -> bool {
        !self.answers.contains(&(Query::HasTurn, Some(false)))
    }

    fn may_remove(&self, victim: Option<FileId>) -> bool {
        self.answer(Query::MayRemove(victim)) == Some(true)
    }
}
