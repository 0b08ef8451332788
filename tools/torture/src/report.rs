//! The verdict: a line for each promise, with the number of observations behind it.
//!
//! A promise that was within reach and never observed fails the run, as a broken one does. A run that has missed
//! a [`Figure`] never says that it passed, and fails if it was to show a rate.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::figure::Figure;
use crate::promise::Promise;
use crate::timeline::{Answered, Micros, SECOND, Seconds, Timeline};

/// How many violations of one promise are explained. The earliest are the likeliest causes of the rest.
const EXPLAINED: usize = 3;

/// The evidence about one promise.
#[derive(Debug, Default, Serialize)]
struct Tally {
    kept: u64,
    broken: u64,
    earliest: Vec<(Micros, String)>,
}

impl Tally {
    fn of_breach(at: Micros, what: String) -> Self {
        Self { kept: 0, broken: 1, earliest: vec![(at, what)] }
    }

    fn add(&mut self, more: Tally) {
        self.kept += more.kept;
        self.broken += more.broken;
        self.earliest.extend(more.earliest);
        self.earliest.sort();
        self.earliest.truncate(EXPLAINED);
    }

    fn explain(&self, f: &mut fmt::Formatter<'_>, verdict: &str, text: &str) -> fmt::Result {
        self.earliest.iter().try_for_each(|(at, what)| {
            writeln!(f, "{verdict} at {}: {text}\n    {}\n", Seconds(*at), what.replace('\n', "\n    "))
        })
    }
}

/// What a run showed. Times are in microseconds.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    seed: u64,
    load_time: Micros,
    answered: Answered,
    due_rate: Option<u32>,
    faults: BTreeMap<String, u64>,
    node_failures: usize,
    out_of_reach: Vec<Promise>,
    abandoned: Option<String>,
    promises: BTreeMap<Promise, Tally>,
    missed: BTreeMap<Figure, Tally>,
    pub(crate) calls: u64,
    pub(crate) undecided: Vec<String>,
    /// The histories that had no order until their overtaken `RENAME_NOREPLACE`s were taken as two lookups.
    pub(crate) split_histories: u64,
    /// The syncs that said `EIO` since a node had died with their file mapped.
    pub(crate) syncs_beside_dead_mappers: u64,
    /// The walks that found no leaf in a tree that was exchanged and emptied meanwhile.
    pub(crate) walks_into_felled_trees: u64,
    pub(crate) longest_wait: Micros,
    pub(crate) longest_bystander_wait: Micros,
    pub(crate) longest_recovery: Micros,
    /// How long before a crash the oldest lost write had returned, when nothing else was wrong.
    pub(crate) oldest_loss: Micros,
}

impl Report {
    pub(crate) fn of(timeline: &Timeline) -> Self {
        let mut faults = BTreeMap::new();
        for (_, fault) in &timeline.faults {
            *faults.entry(fault.clone()).or_default() += 1;
        }
        let mut report = Self {
            seed: timeline.seed,
            load_time: timeline.load.1.saturating_sub(timeline.load.0),
            answered: timeline.answered,
            due_rate: timeline.due_rate,
            faults,
            node_failures: timeline.lives.iter().filter(|life| life.crashed).count(),
            out_of_reach: timeline.out_of_reach.clone(),
            abandoned: timeline.abandoned.clone(),
            ..Self::default()
        };
        let reached = report.rate_of(report.answered.all);
        if let Some(due) = report.due_rate.filter(|due| reached < u64::from(*due)) {
            report.missed(Figure::Rate, timeline.load.1, format!("{reached} of {due}"));
        }
        report
    }

    fn rate_of(&self, calls: u64) -> u64 {
        calls * SECOND / self.load_time.max(1)
    }

    pub(crate) fn kept(&mut self, promise: Promise) {
        self.promises.entry(promise).or_default().kept += 1;
    }

    pub(crate) fn broken(&mut self, promise: Promise, at: Micros, what: String) {
        self.promises.entry(promise).or_default().add(Tally::of_breach(at, what));
    }

    pub(crate) fn missed(&mut self, figure: Figure, at: Micros, what: String) {
        self.missed.entry(figure).or_default().add(Tally::of_breach(at, what));
    }

    pub(crate) fn merge(&mut self, other: Report) {
        other.promises.into_iter().for_each(|(it, tally)| self.promises.entry(it).or_default().add(tally));
        other.missed.into_iter().for_each(|(it, tally)| self.missed.entry(it).or_default().add(tally));
        self.calls += other.calls;
        self.split_histories += other.split_histories;
        self.syncs_beside_dead_mappers += other.syncs_beside_dead_mappers;
        self.walks_into_felled_trees += other.walks_into_felled_trees;
        self.undecided.extend(other.undecided);
        self.oldest_loss = self.oldest_loss.max(other.oldest_loss);
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.longest_bystander_wait = self.longest_bystander_wait.max(other.longest_bystander_wait);
    }

    /// How many observations agree with `promise`.
    pub fn observations(&self, promise: Promise) -> u64 {
        self.promises.get(&promise).map_or(0, |tally| tally.kept)
    }

    /// The promises that were seen broken.
    pub fn violated(&self) -> Vec<Promise> {
        self.promises.iter().filter(|(_, tally)| tally.broken > 0).map(|(promise, _)| *promise).collect()
    }

    #[cfg(test)]
    pub(crate) fn missed_figures(&self) -> Vec<Figure> {
        self.missed.keys().copied().collect()
    }

    /// The promises that the chosen faults should have put to the test, and did not.
    fn unobserved(&self) -> usize {
        let due = Promise::ALL.iter().filter(|promise| !self.out_of_reach.contains(promise));
        due.filter(|promise| !self.promises.contains_key(promise)).count()
    }

    /// Whether the run ended, and every promise within its reach was observed and never broken.
    /// A run that was to show a rate must have met every figure too.
    pub fn passed(&self) -> bool {
        self.violated().is_empty()
            && self.unobserved() == 0
            && self.undecided.is_empty()
            && self.abandoned.is_none()
            && (self.missed.is_empty() || self.due_rate.is_none())
    }

    fn table(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<10} {:>12} {:>7}  promise", "", "observations", "broken")?;
        for promise in Promise::ALL {
            let (kept, broken) =
                self.promises.get(promise).map_or((0, 0), |tally| (tally.kept, tally.broken));
            let verdict = match (kept, broken) {
                (0, 0) if self.out_of_reach.contains(promise) => "not tried",
                (0, 0) => "UNOBSERVED",
                (_, 0) => "kept",
                _ => "BROKEN",
            };
            writeln!(f, "{verdict:<10} {:>12} {broken:>7}  {}", kept + broken, promise.text())?;
        }
        for (figure, tally) in &self.missed {
            writeln!(f, "{:<23} {:>7}  {}", "MISSED", tally.broken, figure.text())?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.promises.iter().try_for_each(|(promise, tally)| tally.explain(f, "BROKEN", promise.text()))?;
        self.missed.iter().try_for_each(|(figure, tally)| tally.explain(f, "MISSED", figure.text()))?;
        for what in self.undecided.iter().take(EXPLAINED) {
            writeln!(f, "UNDECIDED, with too many possible orders: {what}\n")?;
        }
        self.table(f)?;
        let seconds = |time: Micros| time as f64 / SECOND as f64;
        let faults: Vec<_> = self.faults.iter().map(|(fault, count)| format!("{count} {fault}")).collect();
        writeln!(
            f,
            "\n{} calls in {:.0} s; {} node failures",
            self.calls,
            seconds(self.load_time),
            self.node_failures
        )?;
        let (rate, topped_up) = (self.rate_of(self.answered.all), self.rate_of(self.answered.topped_up));
        writeln!(f, "{rate} calls a second were answered, {topped_up} of them to top up")?;
        writeln!(f, "faults: {}", if faults.is_empty() { "none".into() } else { faults.join(", ") })?;
        writeln!(
            f,
            "longest recovery {:.2} s; longest wait {:.2} s, and {:.2} s on files that the dead never touched",
            seconds(self.longest_recovery),
            seconds(self.longest_wait),
            seconds(self.longest_bystander_wait)
        )?;
        writeln!(
            f,
            "the oldest unclosed write that a crash took back was {:.2} s old",
            seconds(self.oldest_loss)
        )?;
        if self.walks_into_felled_trees > 0 {
            let rule = "into a tree that was exchanged, removed and emptied while they ran";
            writeln!(f, "counted apart: {} walks {rule}", self.walks_into_felled_trees)?;
        }
        if self.split_histories > 0 {
            let rule = "in which a RENAME_NOREPLACE that lost its source to another node said EEXIST";
            writeln!(f, "KNOWN ISSUE: {} histories {rule}", self.split_histories)?;
        }
        if self.syncs_beside_dead_mappers > 0 {
            let rule =
                "said EIO after the death of a node that had their file mapped, which falls short of F1";
            writeln!(f, "KNOWN ISSUE: {} syncs {rule}", self.syncs_beside_dead_mappers)?;
        }
        if let Some(why) = &self.abandoned {
            writeln!(f, "the run was abandoned: {why}")?;
        }
        let run = format!("with seed {}, at {rate} calls a second", self.seed);
        let (broken, unobserved, missed) = (self.violated().len(), self.unobserved(), self.missed.len());
        let known_issues = self.split_histories + self.syncs_beside_dead_mappers;
        let verdict = match self.passed() {
            true if missed == 0 && known_issues == 0 => return write!(f, "PASSED {run}"),
            true => "FELL SHORT",
            false => "FAILED",
        };
        write!(
            f,
            "{verdict} {run}: {broken} promises broken, {unobserved} unobserved, {missed} figures missed"
        )
    }
}
