//! The figures that a [`Record`] comes to, and the split of waits by what a dead node had touched.
//!
//! A call is *touched* if it was waiting when a node went down, or fell due in the ten seconds
//! after, and that node had, at any time since it mounted, made any call on a name in the same
//! directory. Every other call is *untouched*, including those that merely pass through
//! directories that the dead node also passed through.

use serde::Serialize;

use crate::call::Call;
use crate::histogram::Histogram;
use crate::node::UNPLANNED;
use crate::record::{Counts, Outage, Record, SAMPLE_EVERY, SLOW_US, Sample, TICKS_PER_SECOND};

/// How long after a node goes down a wait may be put down to it.
const AFTERMATH_S: f64 = 10.0;

/// Nodes that go down within this time of each other, for the same cause, are one fault.
const AT_ONCE_S: f64 = 0.5;

const MIB: f64 = (1 << 20) as f64;

/// A run's results. Waits are those on healthy nodes, unless the name says otherwise.
#[derive(Serialize)]
pub struct Report {
    pub(crate) workload: String,
    pub(crate) nodes: usize,
    pub(crate) ordinary_users: bool,
    pub(crate) seconds: f64,
    pub(crate) target_rate: Option<f64>,
    pub(crate) rate: f64,
    pub(crate) read_mib_s: f64,
    pub(crate) written_mib_s: f64,
    /// What the raw disk gives, reads and writes together, if the caller knows.
    pub raw_disk_mib_s: Option<f64>,
    pub(crate) operations: Waits,
    pub(crate) mutations: Waits,
    pub(crate) calls: Vec<CallWaits>,
    pub(crate) calls_on_down_nodes: Waits,
    /// Of any call, reads and writes included.
    pub(crate) longest_ms: f64,
    pub(crate) longest_untouched_ms: f64,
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

#[derive(Serialize)]
pub struct Fault {
    pub cause: String,
    pub nodes: Vec<usize>,
    pub at_s: f64,
    /// When the last of the nodes was at work again.
    pub back_at_s: Option<f64>,
    pub touched: Aftermath,
    pub untouched: Aftermath,
}

/// The calls of one kind in the ten seconds after a fault.
#[derive(Default, Serialize)]
pub struct Aftermath {
    /// Estimated from a sample.
    pub calls: u64,
    /// Exact from 10 ms up; below that, the longest in the sample.
    pub longest_ms: f64,
}

/// The calls that ended in one tenth of a second.
#[derive(Serialize)]
pub struct Moment {
    pub at_s: f64,
    pub rate: f64,
    pub longest_ms: f64,
    pub longest_untouched_ms: f64,
}

fn milliseconds(microseconds: u32) -> f64 {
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
        let mut report = Report {
            workload: record.workload.clone(),
            nodes: record.nodes,
            ordinary_users: record.ordinary_users,
            seconds: record.seconds,
            target_rate: record.target_rate,
            rate: record.ticks.iter().map(|tick| tick.operations).sum::<u64>() as f64 / record.seconds,
            read_mib_s: record.counts.bytes_read as f64 / MIB / record.seconds,
            written_mib_s: record.counts.bytes_written as f64 / MIB / record.seconds,
            raw_disk_mib_s: None,
            calls: Call::ALL
                .into_iter()
                .zip(&record.calls)
                .filter(|(_, h)| h.count() > 0)
                .map(call_waits)
                .collect(),
            operations,
            mutations: sum(Call::is_mutation),
            calls_on_down_nodes: (&record.unhealthy).into(),
            longest_ms: sum(|_| true).longest_ms,
            longest_untouched_ms: 0.0,
            faults: group(&record.outages),
            unplanned_outages: record.outages.iter().filter(|outage| outage.cause == UNPLANNED).count(),
            notes: record.notes.clone(),
            counts: record.counts,
            examples: record.examples.clone(),
            timeline: timeline.collect(),
        };
        record.samples.iter().for_each(|&sample| report.place(sample, &record.outages));
        if record.outages.is_empty() {
            report.longest_untouched_ms = report.longest_ms;
        }
        report
    }

    /// Whether no answer was wrong, no call failed on a live mount, and none hung.
    pub fn is_clean(&self) -> bool {
        self.counts.is_clean()
    }

    /// Counts a sample towards the fault that it follows, as touched or untouched.
    fn place(&mut self, Sample(end_ms, wait_us, directory): Sample, outages: &[Outage]) {
        let (end_s, wait_ms) = (f64::from(end_ms) / 1e3, milliseconds(wait_us));
        let follows = |at_s: f64| at_s <= end_s && end_s - wait_ms / 1e3 < at_s + AFTERMATH_S;
        let touched = outages.iter().any(|outage| follows(outage.at_s) && outage.touched(directory as usize));
        if let Some(fault) = self.faults.iter_mut().rfind(|fault| follows(fault.at_s)) {
            let aftermath = if touched { &mut fault.touched } else { &mut fault.untouched };
            aftermath.calls += if wait_us >= SLOW_US { 1 } else { SAMPLE_EVERY };
            aftermath.longest_ms = aftermath.longest_ms.max(wait_ms);
        }
        if !touched {
            self.longest_untouched_ms = self.longest_untouched_ms.max(wait_ms);
            if let Some(moment) =
                self.timeline.get_mut((u64::from(end_ms) * TICKS_PER_SECOND / 1000) as usize)
            {
                moment.longest_untouched_ms = moment.longest_untouched_ms.max(wait_ms);
            }
        }
    }
}

/// Joins the outages that came together into faults. They must be in order of time.
fn group(outages: &[Outage]) -> Vec<Fault> {
    let fault = |outages: &[Outage]| Fault {
        cause: outages[0].cause.clone(),
        nodes: outages.iter().map(|outage| outage.node).collect(),
        at_s: outages[0].at_s,
        back_at_s: outages.iter().try_fold(f64::MIN, |last, outage| Some(last.max(outage.back_at_s?))),
        touched: Aftermath::default(),
        untouched: Aftermath::default(),
    };
    outages.chunk_by(|a, b| a.cause == b.cause && b.at_s - a.at_s < AT_ONCE_S).map(fault).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_touched_only_in_a_dead_nodes_directory_and_soon_after_its_death() {
        let outage =
            Outage { node: 3, cause: "kill".into(), at_s: 5.0, back_at_s: None, touched: vec![0b10] };
        let untouched_ms = |sample| {
            let record = Record { outages: vec![outage.clone()], samples: vec![sample], ..Record::default() };
            Report::new(&record).longest_untouched_ms
        };
        assert_eq!(untouched_ms(Sample(6_000, 900_000, 1)), 0.0);
        assert_eq!(untouched_ms(Sample(6_000, 900_000, 0)), 900.0, "another directory");
        assert_eq!(untouched_ms(Sample(4_000, 900_000, 1)), 900.0, "before the death");
        assert_eq!(untouched_ms(Sample(16_000, 900_000, 1)), 900.0, "long after it");
    }
}
