//! The record of every call and answer, by subject, and its check against the model once all is over.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use allmend_env::sim;

use crate::model::file::{self, File};
use crate::model::names::{self, Names};
use crate::model::rights::{self, Rights};
use crate::model::search::{self, Call, Tick};
use crate::model::{Ident, Outcome, Role, State};

/// How soon a change is durable unasked, if the disk is healthy; with a little for the clocks.
const DURABLE_WITHIN: Duration = Duration::from_millis(1020);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Plot(usize),
    File(Ident),
    Rights(Ident),
}

#[derive(Clone, Debug)]
pub enum Op {
    Names(usize, names::Op),
    File(Ident, file::Op),
    Rights(Ident, rights::Op),
}

impl Op {
    pub fn subject(&self) -> Subject {
        match self {
            Self::Names(plot, _) => Subject::Plot(*plot),
            Self::File(file, _) => Subject::File(*file),
            Self::Rights(file, _) => Subject::Rights(*file),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub tick: Tick,
    pub time: Duration,
}

pub struct Event {
    pub mount: usize,
    pub op: Op,
    pub began: Moment,
    pub ended: Option<Moment>,
    pub outcome: Outcome,
}

impl Event {
    pub fn role(&self) -> Role {
        match &self.op {
            Op::Names(_, op) => Names::role(op, &self.outcome),
            Op::File(_, op) => File::role(op, &self.outcome),
            Op::Rights(_, op) => Rights::role(op, &self.outcome),
        }
    }
}

/// How a mount that did not leave cleanly ended.
#[derive(Clone, Copy)]
pub struct Death {
    /// When another node first knew it to be recovered.
    pub buried: Moment,
    /// When it died, if it and the disk were in good health until then.
    pub suddenly_at: Option<Duration>,
}

/// An event, and the ends of the changes that it must follow.
type Entry = (Event, Vec<Tick>);

#[derive(Default)]
pub struct History {
    ticks: Cell<Tick>,
    /// `None` where a call was entered as unanswered, and then answered.
    events: RefCell<Vec<Option<Entry>>>,
}

impl History {
    pub fn now(&self) -> Moment {
        self.ticks.update(|ticks| ticks + 1);
        Moment { tick: self.ticks.get(), time: sim::elapsed() }
    }

    /// Returns the event's number.
    pub fn add(&self, event: Event) -> usize {
        self.add_after(event, Vec::new())
    }

    /// Adds an event that must take effect after the changes that ended at these ticks, whenever it began.
    pub fn add_after(&self, event: Event, follows: Vec<Tick>) -> usize {
        let mut events = self.events.borrow_mut();
        events.push(Some((event, follows)));
        events.len() - 1
    }

    pub fn withdraw(&self, number: usize) {
        self.events.borrow_mut()[number] = None;
    }

    pub fn check(&self, deaths: &[Option<Death>]) -> Result<(), String> {
        let events = self.events.borrow();
        let mut subjects = BTreeMap::<Subject, Vec<&Entry>>::new();
        for event in events.iter().flatten() {
            subjects.entry(event.0.op.subject()).or_default().push(event);
        }
        for (subject, events) in subjects {
            let checked = match subject {
                Subject::Plot(_) => check::<Names>(&events, deaths, |op| match op {
                    Op::Names(_, op) => op,
                    _ => unreachable!("it is about a plot"),
                }),
                Subject::File(_) => check::<File>(&events, deaths, |op| match op {
                    Op::File(_, op) => op,
                    _ => unreachable!("it is about a file"),
                }),
                Subject::Rights(_) => check::<Rights>(&events, deaths, |op| match op {
                    Op::Rights(_, op) => op,
                    _ => unreachable!("it is about rights"),
                }),
            };
            checked.map_err(|story| format!("wrong answer about {subject:?}: {story}"))?;
        }
        Ok(())
    }
}

fn check<S: State>(
    events: &[&Entry],
    deaths: &[Option<Death>],
    op_of: impl Fn(&Op) -> &S::Op,
) -> Result<(), String> {
    let calls = events.iter().map(|(event, follows)| {
        let death = deaths[event.mount];
        let died_at = death.and_then(|death| death.suddenly_at);
        Call {
            op: op_of(&event.op),
            outcome: &event.outcome,
            mount: event.mount,
            began: event.began.tick,
            ended: event.ended.map(|ended| ended.tick),
            follows,
            buried: death.map(|death| death.buried.tick),
            is_losable: S::may_linger(op_of(&event.op))
                || event.ended.zip(died_at).is_none_or(|(ended, died)| died < ended.time + DURABLE_WITHIN),
        }
    });
    let label = |index: usize| {
        let Event { mount, began, ended, .. } = &events[index].0;
        let seconds = |moment: &Moment| format!("{:.6}", moment.time.as_secs_f64());
        let fate = deaths[*mount].map(|death| format!(" (recovered by {})", seconds(&death.buried)));
        let ended = ended.as_ref().map_or("never".into(), seconds);
        format!("{:>10} to {ended:>10} mount {mount}{}", seconds(began), fate.unwrap_or_default())
    };
    search::check::<S>(&calls.collect::<Vec<_>>(), label)
}
