//! One run of one case on one system.
//!
//! The bench is a process of its own, so that calls that hang cannot keep the cluster from being taken down.

use std::fmt::{self, Display, Formatter};
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use allmend_rig::{Process, until};
use anyhow::{Result, anyhow};

use super::cluster::Cluster;
use super::meter::Meter;
use super::options::{Options, System};
use super::{Interrupt, faults, fill};
use crate::{Record, Report};

/// A bench whose calls have hung reports them, but may be unable to exit.
const EXIT_PATIENCE: Duration = Duration::from_secs(30);
const TROUBLES_SHOWN: usize = 4;

pub struct Trial<'a> {
    pub options: &'a Options,
    pub case: &'a str,
    pub logs: &'a Path,
    pub interrupt: &'a Interrupt,
    /// Whether to show the bench's progress.
    pub echo: bool,
}

#[derive(Default)]
pub struct Outcome {
    pub report: Option<Report>,
    /// Lines to follow the report, each with its heading.
    remarks: Vec<(&'static str, String)>,
    pub troubles: Vec<anyhow::Error>,
}

impl Trial<'_> {
    /// Fails only if the system cannot be started. What goes wrong later is part of the outcome.
    pub fn run(&self, system: &System) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        match system {
            System::Allmend(binary) => self.run_on_cluster(binary, &mut outcome)?,
            System::Mounts(dir) => {
                let mounts: Vec<_> = (0..self.options.nodes).map(|node| dir.join(node.to_string())).collect();
                self.start_bench(&mounts, false)?.finish(&mut outcome);
            }
        }
        self.interrupt.check()?;
        Ok(outcome)
    }

    fn run_on_cluster(&self, binary: &Path, outcome: &mut Outcome) -> Result<()> {
        let (options, began) = (self.options, Instant::now());
        let load = fs::read_to_string("/proc/loadavg")?.split(' ').next().unwrap_or_default().to_owned();
        let mut cluster = Cluster::start(options, binary, self.logs)?;
        let (cores, mounted_s) = (std::thread::available_parallelism()?, began.elapsed().as_secs());
        options.fill.map(|percent| fill::volume(&cluster.mounts, percent)).transpose()?;

        let mut bench = self.start_bench(&cluster.mounts, true)?;
        bench.await_measuring();
        options.disk_cap.map(|cap| cluster.cap_disk(cap.get())).transpose()?;
        let meter = Meter::start(&cluster);
        let mut measuring = || bench.is_measuring();
        if !options.fault.is_empty() {
            match faults::inject(&mut cluster, options, &self.logs.join("marks"), &mut measuring) {
                Ok(replays) => outcome.remarks.extend(replays.map(|text| ("replayed", text))),
                Err(trouble) => outcome.troubles.push(trouble),
            }
        }
        until(Duration::MAX, || !measuring());
        outcome.remarks.push(("servers", meter.read(&cluster)));
        options.disk_cap.map(|_| cluster.cap_disk(0)).transpose()?;
        bench.finish(outcome);
        self.interrupt.check()?;

        let troubles = cluster.stop_and_check();
        let machine = format!("{cores} cores, load average {load} before; all mounted after {mounted_s} s");
        outcome.remarks.push(("machine", machine));
        outcome.remarks.extend(troubles.is_empty().then(|| ("fsck", "clean".into())));
        outcome.troubles.extend(troubles);
        Ok(())
    }

    pub fn start_bench(&self, mounts: &[PathBuf], keep: bool) -> Result<Bench<'_>> {
        let mut command = Command::new(self.options.driver.clone().map_or_else(std::env::current_exe, Ok)?);
        if self.options.driver.is_none() {
            command.arg("bench").args(keep.then_some("--keep"));
            for (option, file) in [
                ("--marks", "marks"),
                ("--record", "record.json"),
                ("--json", "report.json"),
                ("--svg", "timeline.svg"),
            ] {
                let _if_left_over = fs::remove_file(self.logs.join(file));
                command.arg(option).arg(self.logs.join(file));
            }
        }
        command.args(mounts).args(&self.options.bench_args);
        command.args((!self.case.is_empty()).then_some("--workload")).args(self.case.split_whitespace());
        let path = self.logs.join("bench.log");
        fs::write(&path, "")?;
        let (process, log) = (Process::start(&mut command, &path)?, File::open(&path)?);
        Ok(Bench { trial: self, process, log, unfinished_line: String::new(), stage: Stage::SettingUp })
    }
}

/// How far the bench has got, by what it has printed.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    SettingUp,
    Measuring,
    Checking,
    Reporting,
}

pub struct Bench<'a> {
    trial: &'a Trial<'a>,
    process: Process,
    log: File,
    unfinished_line: String,
    stage: Stage,
}

impl Bench<'_> {
    /// Waits until it has begun to measure, or has ended.
    pub fn await_measuring(&mut self) {
        until(Duration::MAX, || self.stage() > Stage::SettingUp);
    }

    pub fn is_measuring(&mut self) -> bool {
        self.stage() == Stage::Measuring
    }

    fn stage(&mut self) -> Stage {
        let over = self.process.exit_status().is_some() || self.trial.interrupt.has_come();
        let _none_yet = self.log.read_to_string(&mut self.unfinished_line);
        while let Some(end) = self.unfinished_line.find('\n') {
            let line: String = self.unfinished_line.drain(..=end).collect();
            self.stage = match line.split_whitespace().next() {
                Some("measuring") => Stage::Measuring,
                Some("checking") => Stage::Checking,
                Some("healthy" | "allmend:") => Stage::Reporting,
                _ => self.stage,
            };
            if self.trial.echo && self.stage < Stage::Reporting {
                eprint!("{line}");
            }
        }
        if over { Stage::Reporting } else { self.stage }
    }

    pub fn finish(mut self, outcome: &mut Outcome) {
        until(Duration::MAX, || self.stage() == Stage::Reporting);
        until(EXIT_PATIENCE, || self.process.exit_status().is_some() || self.trial.interrupt.has_come());
        let record = fs::read(self.trial.logs.join("record.json")).ok();
        let record = record.and_then(|text| serde_json::from_slice::<Record>(&text).ok());
        outcome.report = record.as_ref().map(Report::new);
        let succeeded = self.process.exit_status().is_some_and(|status| status.success());
        match &outcome.report {
            Some(report) if !report.is_clean() => {
                outcome.troubles.push(anyhow!(report.problems()));
            }
            report if succeeded && report.is_some() == self.trial.options.driver.is_none() => {}
            _ => outcome.troubles.push(anyhow!("the bench failed: {}", self.process.last_words())),
        }
    }
}

impl Outcome {
    /// In one line.
    pub fn summary(&self) -> String {
        let figure = self.report.iter().flat_map(Report::figures).take(1).map(|f| format!("{} {f}", f.name));
        let trouble = self.troubles.iter().take(1).map(|trouble| format!("TROUBLE: {trouble:#}"));
        figure.chain(trouble).collect::<Vec<_>>().join("; ")
    }
}

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.report.iter().try_for_each(|report| write!(f, "{report}"))?;
        self.remarks.iter().try_for_each(|(heading, text)| writeln!(f, "{heading:<14}{text}"))?;
        self.troubles
            .iter()
            .take(TROUBLES_SHOWN)
            .try_for_each(|trouble| writeln!(f, "TROUBLE       {trouble:#}"))
    }
}
