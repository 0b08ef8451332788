//! Faults on a schedule, each announced to the bench through its marks file.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use allmend_rig::until;
use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::cluster::Cluster;
use super::fill;
use super::options::{Fault, Options};

/// How soon a node that wakes to find itself fenced must stop of its own accord.
const FENCED_PATIENCE: Duration = Duration::from_secs(5);

/// The writing end of the bench's marks file.
pub struct Marker(File);

impl Marker {
    pub fn open(marks: &Path) -> Result<Self> {
        Ok(Self(File::options().append(true).create(true).open(marks)?))
    }

    pub fn mark(&mut self, event: &str, node: usize) -> Result<()> {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Ok(self.0.write_all(format!("{now_s} {event} {node}\n").as_bytes())?)
    }
}

/// Hits the nodes in turn for as long as `measuring`, and returns what the recoverers logged.
pub fn inject(
    cluster: &mut Cluster,
    options: &Options,
    marks: &Path,
    mut measuring: impl FnMut() -> bool,
) -> Result<Option<String>> {
    let (every, mut turns) = (Duration::from_secs(options.every), (0..options.nodes).cycle());
    let (mut due, mut least_bytes) = (Instant::now() + every / 2, 0);
    for &fault in options.fault.iter().cycle() {
        if !measuring() {
            break;
        }
        let victims: Vec<_> = turns.by_ref().take(options.victims).collect();
        if let Some(percent) = options.fill_journals {
            least_bytes = fill::journals(victims.iter().map(|&node| &cluster.mounts[node]), percent, due)?;
        }
        if until(due.saturating_duration_since(Instant::now()), || !measuring()) {
            break;
        }
        hit(cluster, &victims, fault, options.down, marks)?;
        due += every;
    }
    let has_deaths = options.fault.iter().any(|&fault| fault != Fault::Leave);
    has_deaths.then(|| replays(cluster, least_bytes)).transpose()
}

fn hit(
    cluster: &mut Cluster,
    victims: &[usize],
    fault: Fault,
    down_s: Option<u64>,
    marks: &Path,
) -> Result<()> {
    let mut marker = Marker::open(marks)?;
    let (event, signal, usual_down_s) = match fault {
        Fault::Kill => ("kill", Some(Signal::KILL), 5),
        Fault::Stop => ("stop", Some(Signal::STOP), 10),
        Fault::Leave => ("leave", None, 2),
    };
    let rejoins =
        fault != Fault::Leave && victims.iter().all(|&node| cluster.nodes[node].node_process().is_some());
    let lives = Vec::from_iter(victims.iter().map(|&node| cluster.lives(node)));
    for &node in victims {
        signal.inspect(|&signal| cluster.nodes[node].signal_node(signal));
        marker.mark(event, node)?;
    }
    if fault == Fault::Leave {
        cluster.leave(victims)?;
    }
    if rejoins {
        if fault == Fault::Stop {
            std::thread::sleep(Duration::from_secs(down_s.unwrap_or(usual_down_s)));
            victims.iter().for_each(|&node| cluster.nodes[node].signal_node(Signal::CONT));
        }
        return victims.iter().zip(lives).try_for_each(|(&node, lives)| {
            match fault {
                // A short pause need not cost the node its place.
                Fault::Stop => cluster.wait_for_service(node)?,
                _ => cluster.wait_for_successor(node, lives)?,
            }
            marker.mark("up", node)
        });
    }
    std::thread::sleep(Duration::from_secs(down_s.unwrap_or(usual_down_s)));
    for &node in victims {
        let process = &cluster.nodes[node];
        process.signal(Signal::CONT);
        ensure!(
            until(FENCED_PATIENCE, || process.exit_status().is_some()),
            "node {node} ran on after its pause"
        );
        cluster.restart(node)?;
    }
    victims.iter().try_for_each(|&node| {
        cluster.wait_for_mount(node)?;
        marker.mark("up", node)
    })
}

/// Sums up the replays in the nodes' logs. Fails if there was none, or a journal held under `least_bytes`.
fn replays(cluster: &Cluster, least_bytes: u64) -> Result<String> {
    let logs = (0..cluster.mounts.len()).map(|node| fs::read_to_string(cluster.log(node)));
    let logs = logs.collect::<Result<String, _>>()?;
    let numbers = |phrase: &str, after: &str| -> Vec<u64> {
        let number =
            |line: &str| line.split_whitespace().skip_while(|&word| word != after).nth(1)?.parse().ok();
        logs.lines().filter(|line| line.contains(phrase)).filter_map(number).collect()
    };
    let bytes = numbers(" bytes of journal into ", "replayed");
    let longest_ms = numbers(" is recovered: ", "replay").into_iter().max().unwrap_or(0);
    let (fewest, most) = (bytes.iter().min().unwrap_or(&0), bytes.iter().max().unwrap_or(&0));
    ensure!(!bytes.is_empty(), "no journal was replayed: is the run longer than half of --every?");
    ensure!(*fewest >= least_bytes, "a journal held {fewest} bytes, under what --fill-journals asks");
    Ok(format!("{} journals of {fewest} to {most} bytes, in at most {longest_ms} ms each", bytes.len()))
}
