//! The verdict: a line for each promise, with the number of observations behind it.
//!
//! A promise that was within reach and never observed fails the run, as a broken one does.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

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

/// What a run showed. Times are in microseconds.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    seed: u64,
    load_time: Micros,
    answered: Answered,
    faults: BTreeMap<String, u64>,
    node_failures: usize,
    out_of_reach: Vec<Promise>,
    abandoned: Option<String>,
    promises: BTreeMap<Promise, Tally>,
    pub(crate) calls: u64,
    pub(crate) undecided: Vec<String>,
    /// The histories that had no order until their overtaken `RENAME_NOREPLACE`s were taken as two lookups.
    pub(crate) split_histories: u64,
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
        Self {
            seed: timeline.seed,
            load_time: timeline.load.1.saturating_sub(timeline.load.0),
            answered: timeline.answered,
            faults,
            node_failures: timeline.lives.iter().filter(|life| life.crashed).count(),
            out_of_reach: timeline.out_of_reach.clone(),
            abandoned: timeline.abandoned.clone(),
            ..Self::default()
        }
    }

    pub(crate) fn kept(&mut self, promise: Promise) {
        self.promises.entry(promise).or_default().kept += 1;
    }

    pub(crate) fn broken(&mut self, promise: Promise, at: Micros, what: String) {
        self.add(promise, Tally { kept: 0, broken: 1, earliest: vec![(at, what)] });
    }

    fn add(&mut self, promise: Promise, more: Tally) {
        let tally = self.promises.entry(promise).or_default();
        tally.kept += more.kept;
        tally.broken += more.broken;
        tally.earliest.extend(more.earliest);
        tally.earliest.sort();
        tally.earliest.truncate(EXPLAINED);
    }

    pub(crate) fn merge(&mut self, other: Report) {
        other.promises.into_iter().for_each(|(promise, tally)| self.add(promise, tally));
        self.calls += other.calls;
        self.split_histories += other.split_histories;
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

    /// The promises that the chosen faults should have put to the test, and did not.
    fn unobserved(&self) -> usize {
        let due = Promise::ALL.iter().filter(|promise| !self.out_of_reach.contains(promise));
        due.filter(|promise| !self.promises.contains_key(promise)).count()
    }

    /// Whether the run ended, and every promise within its reach was observed and never broken.
    pub fn passed(&self) -> bool {
        self.violated().is_empty()
            && self.unobserved() == 0
            && self.undecided.is_empty()
            && self.abandoned.is_none()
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
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, tally) in &self.promises {
            for (at, what) in &tally.earliest {
                writeln!(
                    f,
                    "BROKEN at {}: {}\n    {}\n",
                    Seconds(*at),
                    promise.text(),
                    what.replace('\n', "\n    ")
                )?;
            }
        }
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
        let rate = |calls: u64| calls * SECOND / self.load_time.max(1);
        let Answered { all, topped_up } = self.answered;
        writeln!(f, "{} calls a second were answered, {} of them to top up", rate(all), rate(topped_up))?;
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
            let rule = "in which a RENAME_NOREPLACE that lost its source to another node could say EEXIST";
            writeln!(f, "counted apart: {} histories {rule}", self.split_histories)?;
        }
        if let Some(why) = &self.abandoned {
            writeln!(f, "the run was abandoned: {why}")?;
        }
        match (self.passed(), self.violated().len(), self.unobserved()) {
            (true, ..) => write!(f, "PASSED with seed {}", self.seed),
            (_, broken, unobserved) => {
                write!(f, "FAILED with seed {}: {broken} promises broken, {unobserved} unobserved", self.seed)
            }
        }
    }
}
