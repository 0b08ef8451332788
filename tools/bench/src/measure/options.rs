//! What a measurement can be asked for.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::drill::Drill;

/// The cases of `--all`.
const ALL: [&str; 15] = [
    "farm",
    "farm --warm",
    "farm --warm --rate 40000",
    "farm --warm --rate 40000 --busy",
    "hotdir",
    "mixed",
    "parents",
    "mdtest",
    "renames",
    "private",
    "stream",
    "node",
    "tiles",
    "cold",
    "start",
];

/// What is done to the victims. Each is mounted again afterwards.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL.
    Kill,
    /// SIGSTOP, until it has been fenced: a silent death.
    Stop,
    /// An unmount.
    Leave,
}

/// What to measure.
pub enum System {
    /// This program's disk and nodes.
    Allmend(PathBuf),
    /// Somebody else's mounts, at `0`, `1` and so on in this directory.
    Mounts(PathBuf),
}

/// The options of `allmend measure`.
#[derive(Clone, clap::Args)]
pub struct Options {
    /// The allmend under test. [default: this one]
    #[arg(long, value_name = "[NAME=]PATH")]
    pub(crate) binary: Option<String>,
    /// Alternate with another allmend, or with a directory of another file system's mounts, named 0, 1 and so on.
    #[arg(long, value_name = "[NAME=]PATH")]
    pub(crate) against: Vec<String>,
    /// A workload and more options for the bench, such as "farm --warm". Give it once for each case.
    #[arg(long = "case", value_name = "WORKLOAD OPTIONS")]
    pub(crate) cases: Vec<String>,
    /// Run every workload, and farm under each condition.
    // It gains every row of a comparison. Off, since each case is a cluster and a run of its own; the total was not
    // measured. Turn it on before a release. It has no entry in the journal.
    #[arg(long, conflicts_with = "cases")]
    pub(crate) all: bool,
    /// In place of a case, time what befalls a whole farm at once. All of them, unless some are named.
    #[arg(
        long = "drill",
        value_name = "DRILL,...",
        value_delimiter = ',',
        num_args = 0..=1,
        default_missing_value = "kill-rack,stop-rack,blackout,costs,half",
        conflicts_with_all = ["cases", "all", "against", "driver", "fault", "fill"]
    )]
    pub(crate) drills: Vec<Drill>,
    /// How many times to run each case on each system.
    #[arg(long, default_value_t = 1)]
    pub(crate) runs: usize,
    /// Keep the logs, reports, timelines and comparison here. [default: only after a failure]
    #[arg(long, value_name = "DIR")]
    pub(crate) out: Option<PathBuf>,
    /// Run this program on the mounts, in place of the bench.
    #[arg(long, value_name = "PROGRAM")]
    pub(crate) driver: Option<PathBuf>,

    /// How many mounts to use.
    #[arg(long, default_value_t = 64, help_heading = "The cluster")]
    pub(crate) nodes: usize,
    /// The size of the volume.
    #[arg(long, default_value = "200T", help_heading = "The cluster")]
    pub(crate) size: String,
    /// The slots of the volume. [default: 256, or the nodes and a quarter if that is more]
    #[arg(long, help_heading = "The cluster")]
    pub(crate) slots: Option<usize>,
    /// The size of each journal.
    #[arg(long, value_name = "SIZE", default_value = "256M", help_heading = "The cluster")]
    pub(crate) journal_size: String,
    /// Where the disk's files and the mounts go.
    #[arg(long, default_value = "/dev/shm", help_heading = "The cluster")]
    pub(crate) dir: PathBuf,
    /// More options for `allmend disk serve`.
    #[arg(
        long,
        value_name = "ARGS",
        default_value = "",
        allow_hyphen_values = true,
        help_heading = "The cluster"
    )]
    pub(crate) disk_args: String,
    /// More options for `allmend mount`.
    #[arg(
        long,
        value_name = "ARGS",
        default_value = "",
        allow_hyphen_values = true,
        help_heading = "The cluster"
    )]
    pub(crate) mount_args: String,
    /// Mount with --rejoin. A victim's supervisor then replaces its node, at once after a kill.
    // It gains the shorter waits of nodes that are fenced early. Off, like the same flag of `allmend mount`. Turn it on
    // to measure what the systemd unit runs. See `journal/decisions/rejoining.md`.
    #[arg(long, help_heading = "The cluster")]
    pub(crate) rejoin: bool,
    /// Mount with --rack, so many nodes to a rack. [default: no racks, and a drill takes a sixteenth of the nodes for one]
    #[arg(long, value_name = "N", help_heading = "The cluster")]
    pub(crate) rack_size: Option<NonZeroUsize>,
    /// Add this much to every disk command and peer message.
    // It shows how many round trips a load waits for; `journal/checks/` has figures at 1 ms. Off, since it only
    // slows the cluster. Turn it on to predict a real network. See `journal/decisions/hot-directories.md`.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, help_heading = "The cluster")]
    pub(crate) latency: Option<Duration>,
    /// Let the disk serve only so many commands a second, while the bench is timed.
    // It shows what an overload does to useful work. Off, since it only slows the cluster. Turn it on after a change to
    // how nodes read or retry. See `journal/bugs/overload-collapsed-into-repeated-reads.md`.
    #[arg(long, value_name = "COMMANDS", conflicts_with = "drills", help_heading = "The cluster")]
    pub(crate) disk_cap: Option<NonZeroU32>,
    /// First preallocate this much of the volume.
    // It shows the speed of a nearly full volume; nothing else is gained. Off, since most volumes have room. Turn
    // it on after a change of allocation. It has no entry in the journal.
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u64).range(1..100), help_heading = "The cluster")]
    pub(crate) fill: Option<u64>,

    /// What to do to some nodes, again and again. Several kinds, as in kill,stop,leave, take turns.
    // It gains the waits that a death costs: about 0.7 s after a kill. Off, since they would hide the
    // steady rate. Turn it on after a change of recovery. See `journal/decisions/bench-driver.md`.
    #[arg(long, value_delimiter = ',', help_heading = "Faults")]
    pub(crate) fault: Vec<Fault>,
    /// How many nodes are hit at once. They are taken in turn.
    #[arg(long, value_name = "N", default_value_t = 2, help_heading = "Faults")]
    pub(crate) victims: usize,
    /// The time between faults. The first comes half this long into the measurement.
    #[arg(long, value_name = "SECONDS", default_value_t = 20, help_heading = "Faults")]
    pub(crate) every: u64,
    /// The time until the victims are mounted again. [default: kill 5, stop 10, leave 2]
    #[arg(long, value_name = "SECONDS", help_heading = "Faults")]
    pub(crate) down: Option<u64>,
    /// Have each victim first fill this much of its journal.
    // It gains the longest replay, 0.2 to 1 s for 256 MiB. Off, since nodes checkpoint long before that. Turn it on
    // after a change of replay. See `journal/decisions/redo-journal.md`.
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u64).range(1..100), help_heading = "Faults")]
    pub(crate) fill_journals: Option<u64>,

    /// Options for `allmend bench`, in every case.
    #[arg(last = true, value_name = "BENCH OPTIONS")]
    pub(crate) bench_args: Vec<String>,
}

impl Options {
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.nodes > 0 && self.runs > 0, "--nodes and --runs must be above zero");
        ensure!(self.fault.is_empty() || self.victims < self.nodes, "--victims must leave a node alive");
        ensure!(
            self.fill_journals.is_none() || !(self.fault.is_empty() || self.fault.contains(&Fault::Leave)),
            "--fill-journals needs --fault kill or --fault stop"
        );
        ensure!(
            self.drills.is_empty() || self.nodes >= 2 * self.nodes_in_a_rack(),
            "--drill needs at least two racks of nodes"
        );
        let only_ours = !self.drills.is_empty()
            || !self.fault.is_empty()
            || self.latency.is_some()
            || self.fill.is_some()
            || self.disk_cap.is_some();
        ensure!(
            !only_ours || self.systems()?.iter().all(|(_, system)| matches!(system, System::Allmend(_))),
            "--disk-cap, --drill, --fault, --latency and --fill cannot be applied to another file system's mounts"
        );
        Ok(())
    }

    pub(crate) fn nodes_in_a_rack(&self) -> usize {
        self.rack_size.map_or(self.nodes.div_ceil(16), NonZeroUsize::get)
    }

    /// Each with its name.
    pub(crate) fn systems(&self) -> Result<Vec<(String, System)>> {
        let this = format!("allmend={}", std::env::current_exe()?.display());
        let system = |text: &String| {
            let (name, path) = text.split_once('=').unwrap_or((text, text));
            let path = std::path::absolute(path)?;
            ensure!(
                path.exists(),
                "{} does not exist: name an allmend or a directory of mounts",
                path.display()
            );
            Ok((name.into(), if path.is_dir() { System::Mounts(path) } else { System::Allmend(path) }))
        };
        [self.binary.as_ref().unwrap_or(&this)].into_iter().chain(&self.against).map(system).collect()
    }

    /// An empty case leaves everything to the options that all cases share.
    pub(crate) fn cases(&self) -> Vec<String> {
        match self.cases.is_empty() {
            _ if self.all => ALL.map(String::from).into(),
            true => vec![String::new()],
            false => self.cases.clone(),
        }
    }
}
