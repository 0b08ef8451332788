//! A report as text for a person. The figures that matter most come last.

use std::fmt::{self, Display, Formatter};

use crate::aftermath::Class;
use crate::call::Effect;
use crate::counters::Costs;
use crate::footprint::{Contact, LATELY_S};
use crate::pool::THREADS_MAX;
use crate::record::Conditions;
use crate::report::{Report, Waits};

/// A wait in milliseconds, to about three figures.
pub fn wait(ms: f64) -> String {
    match ms {
        ..1.0 => format!("{:.0} us", ms * 1e3),
        ..10.0 => format!("{ms:.2} ms"),
        ..1000.0 => format!("{ms:.1} ms"),
        _ => format!("{:.2} s", ms / 1e3),
    }
}

/// A whole number with its thousands set apart.
pub fn thousands(number: f64) -> String {
    let digits = format!("{number:.0}");
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

fn row(f: &mut Formatter, name: &str, percent: Option<f64>, waits: &Waits) -> fmt::Result {
    let share = percent.map_or(String::new(), |percent| format!("{percent:.1}%"));
    let [p50, p99, p999, longest] = [waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.longest_ms].map(wait);
    let count = thousands(waits.count as f64);
    writeln!(f, "{name:<20}{count:>12}{share:>8}{p50:>10}{p99:>10}{p999:>10}{longest:>10}")
}

fn describe(contact: Contact) -> String {
    match contact {
        Contact::Untouched => "never been".into(),
        Contact::Cached => format!("changed nothing for {LATELY_S} s"),
        Contact::Changed => "just made changes".into(),
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.write_calls(f)?;
        self.write_in_a_row(f)?;
        self.write_faults(f)?;
        self.examples.iter().try_for_each(|example| writeln!(f, "{example}"))?;
        writeln!(f)?;
        self.write_summary(f)
    }
}

impl Report {
    pub(crate) fn title(&self) -> String {
        let pace =
            self.target_rate.map_or("flat out".into(), |rate| format!("at {} a second", thousands(rate)));
        let Conditions { ordinary_users, sequential, warm, busy } = self.conditions;
        let remarks = [
            (sequential, ", jobs in sequence"),
            (warm, ", warm"),
            (busy, ", every core busy"),
            (!ordinary_users, ", as one user who owns everything"),
        ];
        let remarks: String = remarks.into_iter().filter_map(|(holds, text)| holds.then_some(text)).collect();
        format!("{} on {} nodes, {pace}, for {:.0} s{remarks}", self.workload, self.nodes, self.seconds)
    }

    fn write_calls(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "healthy nodes              calls     mix       p50       p99     p99.9   longest")?;
        self.calls.iter().try_for_each(|call| row(f, call.call, call.percent, &call.waits))?;
        let share = 100.0 * self.mutations.count as f64 / self.operations.count.max(1) as f64;
        row(f, "mutations", Some(share), &self.mutations)?;
        row(f, "all operations", None, &self.operations)?;
        if self.calls_on_down_nodes.count > 0 {
            row(f, "on down nodes", None, &self.calls_on_down_nodes)?;
        }
        if !self.tasks.is_empty() {
            writeln!(f, "\ntasks")?;
        }
        self.tasks.iter().try_for_each(|(name, times)| row(f, name, None, times))
    }

    fn write_in_a_row(&self, f: &mut Formatter) -> fmt::Result {
        if !self.in_a_row.is_empty() {
            writeln!(f, "\nin a row, p50 / p99     requests   disk writes    disk reads   round trips")?;
        }
        self.in_a_row.iter().try_for_each(|row| {
            let pairs = [row.disk_writes.map(f64::from), row.disk_reads.map(f64::from), row.round_trips];
            let [writes, reads, trips] = pairs.map(|[p50, p99]| format!("{p50} / {p99}"));
            writeln!(
                f,
                "{:<20}{:>12}{writes:>14}{reads:>14}{trips:>14}",
                row.request,
                thousands(row.count as f64)
            )
        })
    }

    fn write_faults(&self, f: &mut Formatter) -> fmt::Result {
        for fault in &self.faults {
            let back = fault.back_at_s.map_or("never".into(), |at| format!("after {:.1} s", at - fault.at_s));
            write!(f, "\n{} {:?} at {:.1} s, back {back}", fault.cause, fault.nodes, fault.at_s)?;
            write!(f, "; worst second {} operations", thousands(fault.lowest_rate as f64))?;
            if self.conditions.sequential {
                write!(f, "; {:.1} s of job time lost", fault.job_time_lost_s)?;
            }
            writeln!(
                f,
                "\nlongest where the dead had     calls      read    create     write    rename    remove"
            )?;
            for (contact, class) in &fault.waits {
                write!(f, "  {:<24}{:>10}", describe(*contact), thousands(class.calls as f64))?;
                for effect in Effect::ALL {
                    write!(f, "{:>10}", class.longest_ms.get(&effect).map_or("-".into(), |&ms| wait(ms)))?;
                }
                writeln!(f)?;
            }
        }
        Ok(())
    }

    /// The longest wait after any fault, among the calls of one contact.
    pub(crate) fn longest_after_faults_ms(&self, contact: Contact) -> f64 {
        let classes = self.faults.iter().filter_map(|fault| fault.waits.get(&contact));
        classes.map(Class::longest_of_all_ms).fold(0.0, f64::max)
    }

    fn write_summary(&self, f: &mut Formatter) -> fmt::Result {
        let counts = &self.counts;
        writeln!(f, "{}", self.title())?;
        writeln!(f, "rate          {:.0} operations/s", self.rate)?;
        if let Some(useful) = self.useful_rate {
            let frames = counts.frames as f64 / self.seconds;
            writeln!(f, "useful work   {useful:.0} operations/s, in {frames:.1} finished frames/s")?;
        }
        writeln!(
            f,
            "p99           {} for all, {} for mutations",
            wait(self.operations.p99_ms),
            wait(self.mutations.p99_ms)
        )?;
        write!(f, "longest wait  {} on a healthy node", wait(self.longest_ms))?;
        if !self.faults.is_empty() {
            let untouched = wait(self.longest_untouched_ms);
            let cached = wait(self.longest_after_faults_ms(Contact::Cached));
            write!(f, ", {cached} for what the dead had only cached, {untouched} for untouched files")?;
        }
        if self.conditions.sequential {
            let (lost_s, jobs) = (self.job_time_lost_s, counts.peak_threads);
            write!(
                f,
                "\njob time lost {lost_s:.1} s in all, by {jobs} jobs, over {} faults",
                self.faults.len()
            )?;
        }
        write!(
            f,
            "\ndata          {:.0} MiB/s written, {:.0} MiB/s read",
            self.written_mib_s, self.read_mib_s
        )?;
        if let Some(raw) = self.raw_disk_mib_s {
            write!(
                f,
                ", {:.0}% of the raw disk's rate",
                100.0 * (self.written_mib_s + self.read_mib_s) / raw
            )?;
        }
        if let Some(Costs { fuse_calls, messages, disk_reads, disk_writes, .. }) = self.costs {
            write!(f, "\nan operation  {fuse_calls:.2} FUSE calls, {messages:.2} messages, ")?;
            write!(f, "{disk_reads:.2} disk reads, {disk_writes:.2} disk writes")?;
        }
        let cores = counts.driver_cpu_ms as f64 / 1e3 / self.seconds;
        writeln!(
            f,
            "\ndriver        {cores:.1} cores with its system calls, {} threads",
            counts.peak_threads
        )?;
        if counts.peak_threads >= THREADS_MAX as u64 {
            writeln!(
                f,
                "              it ran out of threads, so a stall may have spread to untouched files"
            )?;
        }
        if counts.steps_behind > 0 {
            writeln!(f, "behind        {} steps were due and never started", counts.steps_behind)?;
        }
        if self.unplanned_outages > 0 {
            writeln!(f, "unplanned     {} mounts died with no fault marked", self.unplanned_outages)?;
        }
        write!(
            f,
            "checks        {} wrong answers, {} errors, {} hung calls",
            counts.wrong_answers, counts.errors, counts.hung_calls
        )?;
        if counts.answers_across_machines > 0 {
            write!(f, "; {} answers held against other machines' changes", counts.answers_across_machines)?;
        }
        if counts.excused_answers > 0 {
            write!(f, " ({} answers lacked a dead node's unconfirmed change)", counts.excused_answers)?;
        }
        writeln!(f)
    }
}
