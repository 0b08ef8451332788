//! The few figures of a report by which one file system is compared with another.

use std::fmt;

use crate::call::Call;
use crate::footprint::Contact;
use crate::report::Report;
use crate::table::{thousands, wait};
use crate::workload::Kind;

/// What a figure counts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unit {
    /// Things a second. More is better.
    Rate,
    /// A time. Less is better.
    Milliseconds,
    /// A count for each operation. It explains the other figures, and is not judged itself.
    Cost,
}

/// One number out of a report.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Figure {
    pub name: String,
    pub value: f64,
    pub unit: Unit,
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.unit {
            Unit::Rate => f.write_str(&thousands(self.value)),
            Unit::Milliseconds => f.write_str(&wait(self.value)),
            Unit::Cost => write!(f, "{:.1}", self.value),
        }
    }
}

impl Report {
    /// The figures that this run was made for, the most telling first.
    pub fn figures(&self) -> Vec<Figure> {
        let figure = |name: &str, value, unit| Figure { name: name.into(), value, unit };
        let rate = |name: &str, value| figure(name, value, Unit::Rate);
        let time = |name: &str, value| figure(name, value, Unit::Milliseconds);
        let calls = |call: Call| self.calls.iter().find(|row| row.call == call.name()).map(|row| &row.waits);
        let p99 = |call: Call| time(&format!("{} p99", call.name()), calls(call).map_or(0.0, |w| w.p99_ms));
        let each_second = |call| calls(call).map_or(0.0, |waits| waits.count as f64 / self.seconds);
        let data = [rate("MiB/s written", self.written_mib_s), rate("MiB/s read", self.read_mib_s)];

        if !self.faults.is_empty() {
            let mut figures = vec![
                time("longest wait", self.longest_ms),
                time("... only cached", self.longest_after_faults_ms(Contact::Cached)),
                time("... untouched", self.longest_untouched_ms),
                rate(
                    "worst second",
                    self.faults.iter().map(|fault| fault.lowest_rate).min().unwrap_or(0) as f64,
                ),
            ];
            let lost_ms = 1e3 * self.faults.iter().map(|fault| fault.job_time_lost_s).sum::<f64>();
            figures.extend(self.conditions.sequential.then(|| time("job time lost", lost_ms)));
            return figures;
        }
        let tasks = self.tasks.iter().map(|(name, task)| time(name, task.longest_ms));
        let mut figures = match self.workload.parse() {
            Ok(Kind::Tiles) => {
                let reads = [rate("reads/s", each_second(Call::Read)), p99(Call::Read)];
                return reads.into_iter().chain(tasks).collect();
            }
            _ if self.target_rate.is_some() => {
                vec![time("p99", self.operations.p99_ms), time("mutation p99", self.mutations.p99_ms)]
            }
            Ok(Kind::Cold) => return tasks.collect(),
            Ok(Kind::Start) => tasks.collect(),
            Ok(Kind::Stream) => return data.into(),
            Ok(Kind::Node) => {
                let small = [Call::FailedLookup, Call::CloseWritten].into_iter();
                let small = small
                    .flat_map(|call| [rate(&format!("{}/s", call.name()), each_second(call)), p99(call)]);
                return data.into_iter().chain(small).collect();
            }
            Ok(Kind::Renames) => {
                vec![time("rename p50", calls(Call::Rename).map_or(0.0, |waits| waits.p50_ms))]
            }
            _ => vec![rate("operations/s", self.rate)],
        };
        figures.extend(self.useful_rate.map(|useful| rate("useful work/s", useful)));
        if let Some(costs) = self.costs {
            figures.push(figure("FUSE calls", costs.fuse_calls, Unit::Cost));
            figures.push(figure("messages", costs.messages, Unit::Cost));
        }
        figures
    }

    /// What went wrong, in one line.
    pub fn problems(&self) -> String {
        let (counts, first) = (&self.counts, self.examples.first().map_or("", String::as_str));
        format!(
            "{} wrong, {} failed, {} hung; {first}",
            counts.wrong_answers, counts.errors, counts.hung_calls
        )
    }
}
