//! The drills that run under the bench's `farm` load, in which every answer is checked.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::Findings;
use crate::Report;
use crate::measure::Options;
use crate::measure::cluster::Cluster;
use crate::measure::faults::Marker;
use crate::measure::trial::{Outcome, Trial};

const RETURN_AIM: Duration = Duration::from_secs(120);
const COSTS_AIM: f64 = 1.5;

/// The cluster that costs are compared with, unless that is more than half of this one.
const SMALL_NODES: usize = 64;

/// So little that a thousand nodes and their load fit one machine.
const OPERATIONS_PER_NODE_SECOND: usize = 8;

pub fn half(cluster: &mut Cluster, trial: &Trial) -> Result<Findings> {
    let (leavers, mut findings) = (Vec::from_iter(0..cluster.nodes.len() / 2), Findings::default());
    let report = under_load(trial, &cluster.mounts.clone(), "45s", |is_measuring| {
        let (mut marker, began) = (Marker::open(&trial.logs.join("marks"))?, Instant::now());
        leavers.iter().try_for_each(|&node| marker.mark("leave", node))?;
        cluster.leave(&leavers)?;
        let left = began.elapsed();
        cluster.restart_all(&leavers)?;
        leavers.iter().try_for_each(|&node| marker.mark("up", node))?;
        findings.time(&format!("left in {left:.1?}, back after"), began.elapsed(), RETURN_AIM);
        ensure!(
            is_measuring(),
            "the load ended before all were back, after {:.0?}; give `-- -d 2m`",
            began.elapsed()
        );
        Ok(())
    })?;
    findings
        .figures
        .push(format!("p99 {:.0} ms, longest {:.0} ms", report.operations.p99_ms, report.longest_ms));
    Ok(findings)
}

pub fn costs(cluster: &Cluster, trial: &Trial, binary: &Path) -> Result<Findings> {
    let costs = |cluster: &Cluster, trial: &Trial| {
        let report = under_load(trial, &cluster.mounts, "10s", |_| Ok(()))?;
        Ok::<_, anyhow::Error>((report.costs.context("not every node gave its counters")?, report))
    };
    let (large, report) = costs(cluster, trial)?;
    let options =
        &Options { nodes: SMALL_NODES.min(cluster.nodes.len() / 2), slots: None, ..trial.options.clone() };
    let logs = &trial.logs.join("small");
    fs::create_dir_all(logs)?;
    let (small, _) = costs(&Cluster::start(options, binary, logs)?, &Trial { options, logs, ..*trial })?;

    let mut findings = Findings::default();
    findings.figures.push(format!("{:.0}/s, p99 {:.0} ms", report.rate, report.operations.p99_ms));
    for (what, large, small) in [
        ("messages", large.messages, small.messages),
        ("disk commands", large.disk_commands, small.disk_commands),
    ] {
        findings.judge(
            format!("{large:.2} {what} ({small:.2} at {})", options.nodes),
            large <= small * COSTS_AIM,
        );
    }
    Ok(findings)
}

/// Runs the load, and does `meanwhile`, which can ask whether the load is still being measured.
fn under_load(
    trial: &Trial,
    mounts: &[std::path::PathBuf],
    duration: &str,
    meanwhile: impl FnOnce(&mut dyn FnMut() -> bool) -> Result<()>,
) -> Result<Report> {
    let rate = (OPERATIONS_PER_NODE_SECOND * mounts.len()).to_string();
    let usual = ["--scale", "0.1", "--rate", &rate, "--duration", duration].map(String::from);
    let options =
        &Options { bench_args: [&usual[..], &trial.options.bench_args].concat(), ..trial.options.clone() };
    let (trial, mut outcome) = (Trial { options, ..*trial }, Outcome::default());
    let mut bench = trial.start_bench(mounts, true)?;
    bench.await_measuring();
    if bench.is_measuring() {
        meanwhile(&mut || bench.is_measuring())?;
    }
    bench.finish(&mut outcome);
    match outcome.troubles.pop() {
        Some(trouble) => bail!(trouble),
        None => outcome.report.context("the bench left no record"),
    }
}
