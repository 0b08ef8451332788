//! Everything that one driver observed, in a form that merges with other machines' records.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::call::{Call, Effect};
use crate::counters::Counters;
use crate::footprint::Contact;
use crate::histogram::Histogram;
use crate::listener::SILENT;

pub const TICKS_PER_SECOND: u64 = 10;

/// Every wait this long is kept as a [`Sample`].
pub const SLOW_US: u32 = 10_000;

/// Of the shorter waits, one in this many is kept.
pub const SAMPLE_EVERY: u32 = 64;

/// Drivers that start further apart than this did not run together.
const START_SPREAD_S: f64 = 10.0;

/// What a run's figures depend on, besides its workload and rate.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub ordinary_users: bool,
    pub sequential: bool,
    pub warm: bool,
    pub busy: bool,
}

/// The raw result of a run. Times count from the end of the warm-up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub(crate) workload: String,
    pub(crate) nodes: usize,
    pub(crate) conditions: Conditions,
    pub(crate) target_rate: Option<f64>,
    pub(crate) start_unix_s: f64,
    pub(crate) seconds: f64,
    /// Waits on healthy nodes, in the order of [`Call::ALL`].
    pub(crate) calls: Vec<Histogram>,
    /// How long each of the workload's tasks took.
    pub(crate) tasks: Vec<(String, Histogram)>,
    /// Waits of all calls that ended on a node marked as down.
    pub(crate) unhealthy: Histogram,
    pub(crate) ticks: Vec<Tick>,
    pub(crate) samples: Vec<Sample>,
    pub(crate) outages: Vec<Outage>,
    pub(crate) notes: Vec<(f64, String)>,
    pub(crate) counters: Counters,
    pub(crate) counts: Counts,
    /// The first few wrong answers and errors, in words.
    pub(crate) examples: Vec<String>,
}

/// The calls that ended in one tenth of a second.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tick {
    pub operations: u64,
    pub longest_us: u32,
    /// How much later than planned jobs that run in sequence could start their next steps.
    pub lost_us: u64,
}

impl Tick {
    pub fn plus(self, other: Tick) -> Tick {
        Tick {
            operations: self.operations + other.operations,
            longest_us: self.longest_us.max(other.longest_us),
            lost_us: self.lost_us + other.lost_us,
        }
    }
}

/// One call on a healthy node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sample {
    /// How many it stands for.
    pub calls: u32,
    pub end_ms: u32,
    pub wait_us: u32,
    pub directory: u32,
    pub effect: Effect,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Outage {
    pub node: usize,
    pub cause: String,
    pub at_s: f64,
    pub back_at_s: Option<f64>,
    /// What the node had done in each directory.
    pub contacts: Vec<Contact>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub wrong_answers: u64,
    /// Calls that failed on a mount that was alive.
    pub errors: u64,
    pub hung_calls: u64,
    /// Answers that were right only because a dead node may lose what nobody confirmed.
    pub excused_answers: u64,
    /// Answers that were held against a change made on another machine.
    pub answers_across_machines: u64,
    /// Steps not run because their node was down.
    pub steps_skipped: u64,
    /// Steps that were due but had not been started when the run ended.
    pub steps_behind: u64,
    /// The frames of `farm` that reached their names while it was timed.
    #[serde(default)]
    pub frames: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub peak_threads: u64,
    pub driver_cpu_ms: u64,
}

impl Counts {
    /// Whether no answer was wrong, no call failed on a live mount, and none hung.
    pub fn is_clean(&self) -> bool {
        self.wrong_answers + self.errors + self.hung_calls == 0
    }

    fn merge(&mut self, other: &Counts) {
        self.wrong_answers += other.wrong_answers;
        self.errors += other.errors;
        self.hung_calls += other.hung_calls;
        self.excused_answers += other.excused_answers;
        self.answers_across_machines += other.answers_across_machines;
        self.steps_skipped += other.steps_skipped;
        self.steps_behind += other.steps_behind;
        self.frames += other.frames;
        self.bytes_read += other.bytes_read;
        self.bytes_written += other.bytes_written;
        self.peak_threads += other.peak_threads;
        self.driver_cpu_ms += other.driver_cpu_ms;
    }
}

impl Record {
    /// Merges the records of drivers that ran side by side, lining them up by their wall clocks.
    pub fn merge(mut parts: Vec<Record>) -> Result<Record> {
        ensure!(
            parts.iter().all(|part| part.calls.len() == Call::ALL.len()),
            "a record is from another version of allmend: merge with the version that made it"
        );
        parts.sort_by(|a, b| a.start_unix_s.total_cmp(&b.start_unix_s));
        let mut parts = parts.into_iter();
        let mut whole = parts.next().context("nothing to merge: name the files written by --record")?;
        for part in parts {
            let late_s = part.start_unix_s - whole.start_unix_s;
            ensure!(
                part.workload == whole.workload
                    && part.conditions == whole.conditions
                    && late_s < START_SPREAD_S,
                "these records are not of one run: their workloads, options or start times differ"
            );
            whole.absorb(part, late_s);
        }
        // A witness's account of a node stands only if there is no other.
        let mut known: Vec<_> = whole.outages.iter().filter(|o| o.cause != SILENT).map(|o| o.node).collect();
        whole.outages.retain(|outage| {
            let stands = outage.cause != SILENT || !known.contains(&outage.node);
            known.push(outage.node);
            stands
        });
        whole.outages.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        Ok(whole)
    }

    fn absorb(&mut self, part: Record, late_s: f64) {
        self.nodes += part.nodes;
        self.calls.iter_mut().zip(&part.calls).for_each(|(whole, part)| whole.merge(part));
        self.unhealthy.merge(&part.unhealthy);
        self.tasks.iter_mut().zip(&part.tasks).for_each(|(whole, part)| whole.1.merge(&part.1));
        // The parts started together, and adding tick to tick keeps the total rate exact.
        self.seconds = self.seconds.max(part.seconds);
        self.ticks.resize(self.ticks.len().max(part.ticks.len()), Tick::default());
        self.ticks.iter_mut().zip(part.ticks).for_each(|(whole, part)| *whole = whole.plus(part));
        let late_ms = (late_s * 1e3) as u32;
        let delay = |sample: Sample| Sample { end_ms: sample.end_ms.saturating_add(late_ms), ..sample };
        self.samples.extend(part.samples.into_iter().map(delay));
        self.outages.extend(part.outages.into_iter().map(|outage| Outage {
            at_s: outage.at_s + late_s,
            back_at_s: outage.back_at_s.map(|at| at + late_s),
            ..outage
        }));
        self.notes.extend(part.notes.into_iter().map(|(at, text)| (at + late_s, text)));
        self.counters.merge(&part.counters);
        self.counts.merge(&part.counts);
        self.examples.extend(part.examples);
    }
}
