//! Drills: what befalls a whole farm at once, each timed against its aim.
//!
//! They run one after another on one cluster. A missed aim is only reported, since it depends on the machine. A wrong answer,
//! a call that fails or hangs, and the fence of a node that nothing was done to are troubles on any machine.

mod calls;
mod digest;
mod load;
mod rack;

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use rustix::process::Signal;

use self::calls::{Call, expect, put};
use self::digest::Logs;
use super::cluster::Cluster;
use super::meter::Meter;
use super::trial::Trial;

const START_AIM: Duration = Duration::from_secs(30);

/// What can be rehearsed. Every run begins with the start of all nodes.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Drill {
    /// All mount at once.
    Start,
    /// One rack is killed, while others want its files and their own.
    KillRack,
    /// The same, but it falls silent.
    StopRack,
    /// All are killed, and start again.
    Blackout,
    /// Half of the nodes leave and return under load.
    Half,
    /// The messages and disk commands of an operation, against those in a small cluster.
    Costs,
}

impl Display for Drill {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// What a drill has measured.
#[derive(Default)]
struct Findings {
    figures: Vec<String>,
    /// The nodes that it gave cause to fence, once each.
    victims: Vec<usize>,
}

impl Findings {
    fn time(&mut self, what: &str, took: Duration, aim: Duration) {
        self.judge(format!("{what} {took:.2?}"), took <= aim);
    }

    fn judge(&mut self, figure: String, is_met: bool) {
        self.figures.push(if is_met { figure } else { figure + " (MISSED)" });
    }
}

/// Runs the drills that the `trial` asks for on a new cluster of `binary`, and prints a line for each.
pub fn run(trial: &Trial, binary: &Path) -> Result<()> {
    let mut cluster = Cluster::prepare(trial.options, binary, trial.logs)?;
    let mut logs = Logs::default();
    let later = trial.options.drills.iter().copied().filter(|drill| *drill != Drill::Start);
    for (turn, drill) in [Drill::Start].into_iter().chain(later).enumerate() {
        trial.interrupt.check()?;
        let meter = Meter::start(&cluster);
        let findings = match drill {
            Drill::Start => start(&mut cluster),
            Drill::KillRack => rack::lose(&mut cluster, trial.options, turn, Signal::KILL),
            Drill::StopRack => rack::lose(&mut cluster, trial.options, turn, Signal::STOP),
            Drill::Blackout => blackout(&mut cluster, turn),
            Drill::Half => load::half(&mut cluster, trial),
            Drill::Costs => load::costs(&cluster, trial, binary),
        };
        let (used, digest) = (meter.read(&cluster), logs.read_on(&cluster)?);
        fs::write(trial.logs.join(format!("{turn}-{drill}.txt")), format!("{used}\n{digest}"))?;
        let Findings { figures, victims } = findings.context(drill)?;
        println!("{drill:<11}{}; {}", figures.join(", "), digest.alarms());
        let healthy = digest.fenced_but_for(&victims);
        ensure!(
            healthy.is_empty(),
            "{drill}: {} healthy nodes were fenced, such as {}",
            healthy.len(),
            healthy[0]
        );
    }
    match cluster.stop_and_check().into_iter().next() {
        Some(trouble) => bail!(trouble),
        None => println!("{:<11}clean, and no healthy node was fenced", "fsck"),
    }
    Ok(())
}

fn start(cluster: &mut Cluster) -> Result<Findings> {
    let (began, mut findings) = (Instant::now(), Findings::default());
    cluster.start_nodes()?;
    findings.time("all mounted in", began.elapsed(), START_AIM);
    Ok(findings)
}

/// Afterwards each node reads what another had closed just before, and writes.
fn blackout(cluster: &mut Cluster, turn: usize) -> Result<Findings> {
    let (all, mounts) = (Vec::from_iter(0..cluster.nodes.len()), cluster.mounts.clone());
    let dir = |on: usize, of: usize| mounts[on].join(format!("drill{turn}/{}", of % mounts.len()));
    let prepare = |&node: &usize| {
        let own = dir(node, node);
        Call::start(move || fs::create_dir_all(&own).and_then(|()| put(&own.join("before"))))
    };
    calls::longest(all.iter().map(prepare))?;

    cluster.nodes.iter().for_each(|node| node.signal(Signal::KILL));
    let began = Instant::now();
    cluster.restart_all(&all)?;
    let work = |&node: &usize| {
        let (own, others) = (dir(node, node), dir(node, node + 1));
        Call::start(move || expect(&others.join("before")).and_then(|()| put(&own.join("after"))))
    };
    calls::longest(all.iter().map(work))?;
    let mut findings = Findings { victims: all, ..Findings::default() };
    findings.time("each has written after", began.elapsed(), START_AIM);
    Ok(findings)
}
