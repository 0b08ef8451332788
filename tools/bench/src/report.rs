//! The figures that a [`Record`] comes to.

use serde::Serialize;

use crate::aftermath::{Fault, faults};
use crate::call::Call;
use crate::counters::{Costs, InARow};
use crate::footprint::Contact;
use crate::histogram::Histogram;
use crate::node::UNPLANNED;
use crate::record::{Conditions, Counts, Outage, Record, Sample, TICKS_PER_SECOND};
use crate::workload::Kind;
use crate::workload::farm::operations_per_frame;

const MIB: f64 = (1 << 20) as f64;

/// A run's results. Waits are those on healthy nodes, unless the name says otherwise.
#[derive(Serialize)]
pub struct Report {
    pub(crate) workload: String,
    pub(crate) nodes: usize,
    #[serde(flatten)]
    pub(crate) conditions: Conditions,
    pub(crate) seconds: f64,
    pub(crate) target_rate: Option<f64>,
    pub(crate) rate: f64,
    /// For `farm`, as much of the rate as adds up to finished frames. Cached lookups go on even when none is made.
    pub(crate) useful_rate: Option<f64>,
    pub(crate) read_mib_s: f64,
    pub(crate) written_mib_s: f64,
    /// What the raw disk gives, reads and writes together, if the caller knows.
    pub raw_disk_mib_s: Option<f64>,
    pub(crate) operations: Waits,
    pub(crate) mutations: Waits,
    pub(crate) calls: Vec<CallWaits>,
    /// Only for Allmend, and only if no node went down and lost its counters.
    pub(crate) costs: Option<Costs>,
    /// Only for nodes that were mounted with `--count-waits`.
    pub(crate) in_a_row: Vec<InARow>,
    pub(crate) tasks: Vec<(String, Waits)>,
    pub(crate) calls_on_down_nodes: Waits,
    /// Of any call, reads and writes included.
    pub(crate) longest_ms: f64,
    pub(crate) longest_untouched_ms: f64,
    /// Over the whole run, by jobs that run in sequence at a rate.
    pub(crate) job_time_lost_s: f64,
    pub(crate) faults: Vec<Fault>,
    pub(crate) unplanned_outages: usize,
    pub(crate) notes: Vec<(f64, String)>,
    #[serde(flatten)]
    pub(crate) counts: Counts,
    pub(crate) examples: Vec<String>,
    pub(crate) timeline: Vec<Moment>,
}

#[derive(Serialize)]
pub struct Waits {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub longest_ms: f64,
}

#[derive(Serialize)]
pub struct CallWaits {
    pub call: &'static str,
    /// Of all operations; `None` for calls that are not counted as such.
    pub percent: Option<f64>,
    #[serde(flatten)]
    pub waits: Waits,
}

/// The calls that ended in one tenth of a second.
#[derive(Serialize)]
pub struct Moment {
    pub at_s: f64,
    pub rate: f64,
    pub longest_ms: f64,
    pub longest_untouched_ms: f64,
}

pub fn milliseconds(microseconds: u32) -> f64 {
    f64::from(microseconds) / 1e3
}

impl From<&Histogram> for Waits {
    fn from(histogram: &Histogram) -> Waits {
        let [p50_ms, p99_ms, p999_ms] = [0.5, 0.99, 0.999].map(|q| milliseconds(histogram.quantile_us(q)));
        Waits {
            count: histogram.count(),
            p50_ms,
            p99_ms,
            p999_ms,
            longest_ms: milliseconds(histogram.longest_us),
        }
    }
}

impl Report {
    /// Sums up a record.
    pub fn new(record: &Record) -> Report {
        let sum = |wanted: fn(Call) -> bool| {
            let mut sum = Histogram::default();
            let calls = Call::ALL.into_iter().zip(&record.calls).filter(|&(call, _)| wanted(call));
            calls.for_each(|(_, histogram)| sum.merge(histogram));
            Waits::from(&sum)
        };
        let operations = sum(Call::is_operation);
        let call_waits = |(call, histogram): (Call, &Histogram)| CallWaits {
            call: call.name(),
            percent: call.is_operation().then(|| 100.0 * histogram.count() as f64 / operations.count as f64),
            waits: histogram.into(),
        };
        let timeline = record.ticks.iter().enumerate().map(|(index, tick)| Moment {
            at_s: index as f64 / TICKS_PER_SECOND as f64,
            rate: (tick.operations * TICKS_PER_SECOND) as f64,
            longest_ms: milliseconds(tick.longest_us),
            longest_untouched_ms: 0.0,
        });
        let rate = record.ticks.iter().map(|tick| tick.operations).sum::<u64>() as f64 / record.seconds;
        let mut report = Report {
            workload: record.workload.clone(),
            nodes: record.nodes,
            conditions: record.conditions,
            seconds: record.seconds,
            target_rate: record.target_rate,
            rate,
            useful_rate: matches!(record.workload.parse(), Ok(Kind::Farm))
                .then(|| rate.min(record.counts.frames as f64 * operations_per_frame() / record.seconds)),
            read_mib_s: record.counts.bytes_read as f64 / MIB / record.seconds,
            written_mib_s: record.counts.bytes_written as f64 / MIB / record.seconds,
            raw_disk_mib_s: None,
            calls: Call::ALL
                .into_iter()
                .zip(&record.calls)
                .filter(|(_, h)| h.count() > 0)
                .map(call_waits)
                .collect(),
            costs: record.counters.costs(operations.count).filter(|_| record.outages.is_empty()),
            in_a_row: record.counters.in_a_row(),
            operations,
            mutations: sum(Call::is_mutation),
            calls_on_down_nodes: (&record.unhealthy).into(),
            longest_ms: sum(|_| true).longest_ms,
            longest_untouched_ms: 0.0,
            faults: faults(&record.outages, &record.samples, &record.ticks),
            job_time_lost_s: record.ticks.iter().map(|tick| tick.lost_us).sum::<u64>() as f64 / 1e6,
            tasks: record.tasks.iter().map(|(name, times)| (name.clone(), times.into())).collect(),
            unplanned_outages: record.outages.iter().filter(|outage| outage.cause == UNPLANNED).count(),
            notes: record.notes.clone(),
            counts: record.counts,
            examples: record.examples.clone(),
            timeline: timeline.collect(),
        };
        record.samples.iter().for_each(|sample| report.place(sample, &record.outages));
        if record.outages.is_empty() {
            report.longest_untouched_ms = report.longest_ms;
        }
        report
    }

    /// Whether no answer was wrong, no call failed on a live mount, and none hung.
    pub fn is_clean(&self) -> bool {
        self.counts.is_clean()
    }

    /// Counts a sample towards the longest waits for untouched files, if it is one.
    fn place(&mut self, sample: &Sample, outages: &[Outage]) {
        if sample.contact(outages) != Contact::Untouched {
            return;
        }
        let wait_ms = milliseconds(sample.wait_us);
        self.longest_untouched_ms = self.longest_untouched_ms.max(wait_ms);
        if let Some(moment) = self.timeline.get_mut(sample.tick()) {
            moment.longest_untouched_ms = moment.longest_untouched_ms.max(wait_ms);
        }
    }
}
