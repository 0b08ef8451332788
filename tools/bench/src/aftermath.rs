//! What each fault cost the healthy nodes.
//!
//! A call *follows* a fault if it was waiting when the nodes went down, or fell due in the ten seconds
//! after. Such calls are sorted by their kind, and by their [`Contact`]: what the dead had done in the
//! directory that the call works in. Merely passing through the same upper directories is no contact.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::call::Effect;
use crate::footprint::Contact;
use crate::record::{Outage, Sample, TICKS_PER_SECOND, Tick};
use crate::report::milliseconds;

/// How long after a node goes down a wait may be put down to it.
const AFTERMATH_S: f64 = 10.0;

/// Nodes that go down within this time of each other, for the same cause, are one fault.
const AT_ONCE_S: f64 = 0.5;

#[derive(Serialize)]
pub struct Fault {
    pub cause: String,
    pub nodes: Vec<usize>,
    pub at_s: f64,
    /// When the last of the nodes was at work again.
    pub back_at_s: Option<f64>,
    /// The operations in the worst second that followed.
    pub lowest_rate: u64,
    /// Summed over all jobs on healthy nodes. Only jobs that run in sequence lose any.
    pub job_time_lost_s: f64,
    pub waits: BTreeMap<Contact, Class>,
}

/// The calls of one contact that follow a fault.
#[derive(Default, Serialize)]
pub struct Class {
    /// Estimated from a sample.
    pub calls: u64,
    /// Exact from 10 ms up; below that, the longest in the sample.
    pub longest_ms: BTreeMap<Effect, f64>,
}

impl Class {
    pub fn longest_of_all_ms(&self) -> f64 {
        self.longest_ms.values().copied().fold(0.0, f64::max)
    }
}

impl Sample {
    fn ends_before(&self, at_s: f64) -> bool {
        f64::from(self.end_ms) / 1e3 < at_s
    }

    fn is_due_long_after(&self, at_s: f64) -> bool {
        f64::from(self.end_ms) / 1e3 - f64::from(self.wait_us) / 1e6 >= at_s + AFTERMATH_S
    }

    fn follows(&self, at_s: f64) -> bool {
        !self.ends_before(at_s) && !self.is_due_long_after(at_s)
    }

    /// Which of the `outages` it follows. They must be in order of time.
    fn followed(&self, outages: &[Outage]) -> Range<usize> {
        let first = outages.partition_point(|outage| self.is_due_long_after(outage.at_s));
        first..outages.partition_point(|outage| !self.ends_before(outage.at_s))
    }

    pub fn tick(&self) -> usize {
        (u64::from(self.end_ms) * TICKS_PER_SECOND / 1000) as usize
    }

    /// The closest contact with any node whose outage this call follows.
    pub fn contact(&self, outages: &[Outage]) -> Contact {
        let followed = outages[self.followed(outages)].iter();
        let contacts = followed.filter_map(|outage| outage.contacts.get(self.directory as usize));
        contacts.copied().max().unwrap_or(Contact::Untouched)
    }
}

/// Lets the longest wait stand for all the `samples` that a report puts in the same places, so that the report stays the same.
pub fn thin(samples: Vec<Sample>, outages: &[Outage]) -> Vec<Sample> {
    let mut kept = FxHashMap::default();
    for sample in samples {
        let places =
            (sample.tick(), sample.followed(outages), sample.contact(outages) as u8, sample.effect as u8);
        let longest = kept.entry(places).or_insert(Sample { calls: 0, ..sample });
        let calls = longest.calls + sample.calls;
        *longest = Sample { calls, ..std::cmp::max_by_key(*longest, sample, |it| it.wait_us) };
    }
    kept.into_values().collect()
}

/// Joins the outages that came together into faults, and sums up each. They must be in order of time.
pub fn faults(outages: &[Outage], samples: &[Sample], ticks: &[Tick]) -> Vec<Fault> {
    let groups: Vec<_> = outages.chunk_by(|a, b| a.cause == b.cause && b.at_s - a.at_s < AT_ONCE_S).collect();
    let tick_at = |at_s: f64| ((at_s * TICKS_PER_SECOND as f64) as usize).min(ticks.len());
    let fault = |(index, group): (usize, &&[Outage])| {
        let at_s = group[0].at_s;
        let next_s = groups.get(index + 1).map_or(f64::MAX, |next| next[0].at_s);
        let ticks = &ticks[tick_at(at_s)..tick_at(next_s.min(at_s + AFTERMATH_S))];
        let seconds = ticks.windows(TICKS_PER_SECOND as usize);
        Fault {
            cause: group[0].cause.clone(),
            nodes: group.iter().map(|outage| outage.node).collect(),
            at_s,
            back_at_s: group.iter().try_fold(f64::MIN, |last, outage| Some(last.max(outage.back_at_s?))),
            lowest_rate: seconds.map(|second| second.iter().map(|t| t.operations).sum()).min().unwrap_or(0),
            job_time_lost_s: ticks.iter().map(|tick| tick.lost_us).sum::<u64>() as f64 / 1e6,
            waits: BTreeMap::new(),
        }
    };
    let mut faults: Vec<_> = groups.iter().enumerate().map(fault).collect();
    for sample in samples {
        if let Some(fault) = faults.iter_mut().rfind(|fault| sample.follows(fault.at_s)) {
            let class = fault.waits.entry(sample.contact(outages)).or_default();
            class.calls += u64::from(sample.calls);
            let longest_ms = class.longest_ms.entry(sample.effect).or_default();
            *longest_ms = longest_ms.max(milliseconds(sample.wait_us));
        }
    }
    faults
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::Call;
    use crate::random::Dice;
    use crate::record::Record;
    use crate::report::Report;
    use Contact::*;

    fn outage(at_s: f64) -> Outage {
        let contacts = vec![Untouched, Cached, Changed];
        Outage { node: 3, cause: "kill".into(), at_s, back_at_s: None, contacts }
    }

    #[test]
    fn a_wait_has_contact_only_in_a_dead_nodes_directory_and_soon_after_its_death() {
        let contact = |end_ms, directory| {
            let sample = Sample { calls: 1, end_ms, wait_us: 900_000, directory, effect: Effect::Read };
            sample.contact(&[outage(5.0)])
        };
        assert_eq!([0, 1, 2].map(|directory| contact(6_000, directory)), [Untouched, Cached, Changed]);
        assert_eq!(contact(4_000, 2), Untouched, "before the death");
        assert_eq!(contact(16_000, 2), Untouched, "long after it");
    }

    #[test]
    fn thinning_the_samples_of_a_backlog_changes_nothing_in_the_report() {
        let mut dice = Dice(1);
        let mut outages = Vec::from([3.0, 3.2, 9.0, 25.0].map(outage));
        outages[1].contacts.reverse();
        let mut draw = |bound| dice.below(bound) as u32;
        let samples = Vec::from_iter((0..200_000).map(|_| Sample {
            calls: 1 + draw(2),
            end_ms: draw(40_000),
            wait_us: draw(15_000_000),
            directory: draw(4),
            effect: [Call::Stat, Call::Rename][draw(2) as usize].effect(),
        }));
        let report = |samples| {
            let (ticks, outages) = (vec![Tick::default(); 400], outages.clone());
            let record = Record { seconds: 40.0, ticks, samples, outages, ..Record::default() };
            serde_json::to_string(&Report::new(&record)).unwrap()
        };
        let thinned = thin(samples.clone(), &outages);
        assert!(thinned.len() < samples.len() / 20, "{}", thinned.len());
        assert_eq!(report(thinned), report(samples));
    }

    #[test]
    fn lost_time_and_the_worst_second_go_to_the_fault_before_them() {
        let mut ticks = vec![Tick { operations: 100, ..Tick::default() }; 100];
        ticks[25..30].fill(Tick { lost_us: 200_000, ..Tick::default() });
        let faults = faults(&[outage(2.0), outage(6.0)], &[], &ticks);
        let costs: Vec<_> = faults.iter().map(|fault| (fault.lowest_rate, fault.job_time_lost_s)).collect();
        assert_eq!(costs, [(500, 1.0), (1000, 0.0)]);
    }
}
