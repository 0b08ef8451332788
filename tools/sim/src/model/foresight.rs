//! Telling a choice that must end badly when it is made. This only leaves orders out, so it can pass no history.
//! And it leaves out none that could explain the history, so a search that has it is still complete.

use std::ops::Range;

use super::needs::Need;
use super::search::Call;
use super::{Role, State};

pub struct Foresight {
    /// For each call, the points at which it begins and is due.
    spans: Vec<Range<usize>>,
    needs: Vec<Need>,
    /// For each change, the needs that it spoils, perhaps for good.
    spoils: Vec<Vec<usize>>,
    /// For each change, whether its loss would show.
    is_sure: Vec<bool>,
}

impl Foresight {
    /// `None` if the state has nothing to go by.
    pub fn new<S: State>(calls: &[Call<'_, S::Op>], spans: Vec<Range<usize>>) -> Option<Self> {
        let mut needs = S::needs(&Vec::from_iter(calls.iter().map(|call| (call.op, call.outcome))))?;
        needs.retain(|need| calls[need.of].ended.is_some());
        let (mut spoils, mut is_sure) = (vec![Vec::new(); calls.len()], vec![false; calls.len()]);
        let comes_before_burial =
            |call: usize, of: usize| calls[call].ended.is_some_and(|it| Some(it) < calls[of].buried);
        for (number, need) in needs.iter_mut().enumerate() {
            let due = spans[need.of].end;
            need.sources.retain(|source| spans[*source].start < due);
            let last_source = need.sources.iter().map(|source| spans[*source].start).max().unwrap_or(0);
            for spoiler in &need.spoilers {
                if spans[*spoiler].start < due && last_source < spans[*spoiler].end {
                    spoils[*spoiler].push(number);
                }
            }
        }
        for (sync, call) in calls.iter().enumerate() {
            let covers = |change: &usize| match S::role(call.op, call.outcome) {
                Role::Confirmation => calls[*change].mount == call.mount,
                role => role == Role::Fsync,
            };
            for change in (0..calls.len()).filter(covers) {
                is_sure[change] |= spans[change].end < spans[sync].start && comes_before_burial(sync, change);
            }
        }
        Some(Self { spans, needs, spoils, is_sure })
    }

    pub fn span(&self, call: usize) -> &Range<usize> {
        &self.spans[call]
    }

    pub fn is_sure(&self, change: usize) -> bool {
        self.is_sure[change]
    }

    /// Whether `change` would spoil a need of a call that `is_waiting`, when no source `may_come`.
    pub fn is_ruinous(
        &self,
        change: usize,
        is_waiting: impl Fn(usize) -> bool,
        may_come: impl Fn(usize) -> bool,
    ) -> bool {
        let mut spoiled = self.spoils[change].iter().map(|number| &self.needs[*number]);
        spoiled.any(|need| is_waiting(need.of) && !need.sources.iter().rev().any(|source| may_come(*source)))
    }
}
