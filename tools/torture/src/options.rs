//! What a run can be asked for.
//!
//! The faults and flags also decide which promises are out of a run's reach. It must observe all the others.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use allmend_rig::{BUFFERED, WRITABLE_MAPPINGS};
use anyhow::{Context, Result};
use clap::ValueEnum;

use crate::faults::Fault;
use crate::load::Repertoire;
use crate::promise::Promise;

const MIB: u64 = 1 << 20;
/// A larger volume takes too long to fill.
const FILLABLE_BYTES: u64 = 16 << 30;

/// The settings of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many nodes to run
    #[arg(long, default_value_t = 5, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(3..=500))]
    pub nodes: usize,
    /// How long to inject faults. The run goes on until it has had each kind once
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Calls a second, on all nodes together
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Add readers of a large tree of assets, who make up whatever the other clients fall short of --rate.
    /// The run then fails if it misses that rate, or a promised time
    // It gains the rate: on the code of that day, 64 nodes went from 11,500 calls a second to 34,800, and to 40,006
    // with a cheaper checker. Off, since a few nodes reach the default rate alone. Turn it on for a high --rate.
    // See `journal/decisions/torture-checker.md`.
    #[arg(long)]
    pub top_up: bool,
    /// Add clients that check permissions, moved directories and link counts through deep cached paths
    // Its first two minutes found a permission check that used an old mode. Off, to keep a plain run light. Turn it
    // on after a change of lookups or rights, and before a release. See `journal/decisions/torture-checker.md`.
    #[arg(long)]
    pub deep_paths: bool,
    /// Add clients that make the directories of those paths hot, one after another
    // It meets cached paths with changing owners; what it alone finds was not measured. Off, to keep a plain run
    // light. Turn it on after a change of directory owners, and before a release. See
    // `journal/bugs/a-stat-through-two-moved-directories-said-estale.md`.
    #[arg(long, requires = "deep_paths")]
    pub crowd: bool,
    /// Add clients that check inode numbers, files' permissions, byte-range locks, holes and extended
    /// attributes, and the faults `link`, `blip` and `fence`
    // It checks more promises; what it alone finds was not measured. Off, to keep a plain run short, which goes on
    // until it has had each fault. Turn it on before a release. It has no entry of its own in the journal: see
    // `tools/torture/README.md`.
    #[arg(long)]
    pub fine_print: bool,
    /// Add the faults `overrun` and `recount`, which set quotas. With --rejoin, put the jobs under a quota
    // Off, since `recount` gives the whole load a quota, and the usual run is of a volume without. Turn it on after a
    // change of allocation or of names. See `journal/decisions/quotas.md`.
    #[arg(long)]
    pub quotas: bool,
    /// Add the fault `undelete`, which restores a tree from the trash. With --rejoin, restore the jobs' work
    // Off, since the usual run is of a volume without a trash. Turn it on after a change of how names are removed or
    // orphans are freed. See `journal/decisions/trash.md`.
    #[arg(long)]
    pub trash: bool,
    /// Take a snapshot before each fault and another during it, and read the first afterwards on every node
    // Off, since the usual run is of a volume without snapshots. Turn it on after a change of transactions, of
    // write-backs or of the sweep. See `journal/decisions/snapshots.md`.
    #[arg(long, hide = true, conflicts_with = "rejoin")]
    pub snapshots: bool,
    /// Add clients that check times, former owners, capabilities, sendfile, flock, long names and files that
    /// have no name
    // It checks more promises; what it alone finds was not measured. Off, to keep a plain run light. Turn it on
    // after a change of `crates/fuse`, and before a release. It has no entry of its own in the journal: see
    // `tools/torture/README.md`.
    #[arg(long)]
    pub corners: bool,
    /// Add clients that race at the kernel's edge: io_uring, claims by rename, saves under a reader, users who
    /// fight over a file, and with --writable-mappings stores beside writes
    // It found zeros in the middle of a read, in 3 of 2,752 scripts on `31a40de` (`journal/checks/`). Off, to
    // keep a plain run light. Turn it on after a change of `crates/fuse`, and before a release. See
    // `journal/checks/outside-judges.md`.
    #[arg(long)]
    pub races: bool,
    /// Mount these nodes with --writable-mappings, and have their clients store to mappings. The others map
    /// files only to read them
    // Off, as it is for a mount. Turn it on after a change of `crates/fuse`, and before a release. See
    // `journal/decisions/writable-mappings.md`.
    #[arg(long, value_name = "NODES", default_value = "none", default_missing_value = "all", num_args = 0..=1)]
    pub writable_mappings: Nodes,
    /// Decides the faults, their victims and each client's choices
    #[arg(long, default_value_t = u64::from(rand::random::<u32>()), hide_default_value = true)]
    pub seed: u64,
    /// The faults to inject; with no value, none [default: all, but `full` only up to 16G, `link`, `blip`
    /// and `fence` only with --fine-print, and never `brim` or `grow`]
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub faults: Option<Vec<Fault>>,
    /// The size of the volume, such as 2G or 200T [default: 512M, and 32M and a journal for each slot]
    #[arg(long, value_parser = parse_size)]
    pub size: Option<u64>,
    /// The size of each node's journal
    #[arg(long, default_value = "8M", value_parser = parse_size)]
    pub journal_size: u64,
    /// Where to make the run's directory, which is removed if the run passes
    #[arg(long, default_value = "/dev/shm")]
    pub dir: PathBuf,
    /// Keep the history and logs even if the run passes
    // It gains a record for --recheck; there is nothing to measure. Off, since the record stays in memory, in
    // /dev/shm. Turn it on to work on the checker. It has no entry in the journal.
    #[arg(long)]
    pub keep: bool,
    /// The allmend program to test [default: this one]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// How many controllers the disk has. With several, the faults `failover`, `slow-failover` and
    /// `deadly-failover` are added
    // A second one gains the failovers, where bystanders have waited for up to 11.6 s. Off, to keep a plain run
    // short. Turn it on after a change of `crates/iscsi`, and before a release. See
    // `journal/bugs/a-hung-controller-held-up-bystanders.md`.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=4))]
    pub controllers: u16,
    /// On how many LUNs the volume lies, each a disk of its own. With several, the faults of the disk strike any one, the
    /// fault `held-write` is added, and the last LUN is added under load by `add-lun`
    // Off, to keep a plain run short. Turn it on after a change of `crates/luns` or of fencing, and before a release. See
    // `journal/decisions/several-luns.md`.
    #[arg(long, hide = true, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=8))]
    pub luns: u16,
    /// How the disk behaves between faults, as for `allmend disk serve --preset`
    #[arg(long, default_value = "nasty")]
    pub disk_preset: String,
    /// One more argument for `allmend disk serve`
    #[arg(long = "disk-arg", value_name = "ARG", allow_hyphen_values = true)]
    pub disk_args: Vec<String>,
    /// One more argument for each `allmend mount`
    #[arg(long = "mount-arg", value_name = "ARG", allow_hyphen_values = true)]
    pub mount_args: Vec<String>,
}

/// A choice among the nodes of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Nodes {
    /// No node
    None,
    /// Node 0, node 2 and so on
    Even,
    /// Every node
    All,
}

impl Nodes {
    pub(crate) fn contains(self, node: usize) -> bool {
        self == Self::All || self == Self::Even && node.is_multiple_of(2)
    }
}

impl Options {
    /// Adds what was asked for to the `command` that mounts `node`.
    pub(crate) fn adjust_mount(&self, node: usize, command: &mut Command) {
        command.env(WRITABLE_MAPPINGS, self.writable_mappings.contains(node).to_string());
        // A node that confirms every change has less to get wrong.
        command.env(BUFFERED, (node % 4 != 3).to_string());
        command.envs(allmend_rig::is_crowd(self.nodes).then_some((allmend_rig::ALLOW_NO_READ_GATE, "true")));
        command.args(&self.mount_args);
    }

    /// Whether stores to mappings are among the races.
    pub(crate) fn races_stores(&self) -> bool {
        self.races && self.writable_mappings != Nodes::None
    }

    /// Makes the run's directory.
    pub(crate) fn make_dir(&self) -> Result<PathBuf> {
        let dir = std::path::absolute(self.dir.join(format!(
            "allmend-torture-{}-{}",
            self.seed,
            std::process::id()
        )))?;
        fs::create_dir_all(&dir)
            .with_context(|| format!("cannot make {}; choose another --dir", dir.display()))?;
        Ok(dir)
    }

    /// Copies the program to `dir`, so that a build during the run does not change what is being tested.
    pub(crate) fn copy_program(&self, dir: &Path) -> Result<PathBuf> {
        let (source, binary) =
            (self.binary.clone().map_or_else(std::env::current_exe, Ok)?, dir.join("allmend"));
        fs::copy(&source, &binary)
            .with_context(|| format!("cannot copy {}; check --binary", source.display()))?;
        Ok(binary)
    }

    /// Leaves room for nodes that return before their old slots are free.
    pub(crate) fn slots(&self) -> u64 {
        self.nodes as u64 + 3
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.size.unwrap_or(512 * MIB + self.slots() * (32 * MIB + self.journal_size))
    }

    pub(crate) fn lun_bytes(&self) -> u64 {
        (self.size_bytes() / u64::from(self.luns)).next_multiple_of(4096).max(256 * MIB)
    }

    pub(crate) fn faults(&self) -> Vec<Fault> {
        let is_usual = |fault: &Fault| match fault {
            Fault::Full => self.size_bytes() <= FILLABLE_BYTES,
            Fault::Link | Fault::Blip | Fault::Fence => self.fine_print,
            Fault::Failover | Fault::SlowFailover | Fault::DeadlyFailover => self.controllers > 1,
            Fault::Overrun | Fault::Recount => self.quotas,
            Fault::AddLun | Fault::HeldWrite => self.luns > 1,
            Fault::Undelete => self.trash,
            Fault::Brim | Fault::Grow => false,
            _ => true,
        };
        self.faults
            .clone()
            .unwrap_or_else(|| Fault::value_variants().iter().copied().filter(is_usual).collect())
    }

    /// The promises that need a fault or a client which this run does not have.
    pub(crate) fn out_of_reach(&self) -> Vec<Promise> {
        let tested_by = |faults: &[Fault], promise: &Promise| {
            faults.iter().any(|fault| fault.promises_tested().contains(promise))
        };
        let faults = self.faults();
        let needs_another =
            |promise: &&Promise| tested_by(Fault::value_variants(), promise) && !tested_by(&faults, promise);
        let of_deep_paths = [Promise::FreshPermission, Promise::FreshPath, Promise::FreshLinkCount];
        let without_deep_paths = of_deep_paths.into_iter().filter(|_| !self.deep_paths);
        let without_crowd = (!self.crowd).then_some(Promise::FreshWhenHot);
        Promise::ALL
            .iter()
            .filter(needs_another)
            .copied()
            .chain(without_deep_paths)
            .chain((!self.snapshots).then_some(Promise::SnapshotStays))
            .chain(without_crowd)
            .chain(Repertoire::FinePrint.promises().filter(|_| !self.fine_print))
            .chain(Repertoire::Corners.promises().filter(|_| !self.corners))
            .chain(Repertoire::Races.promises().filter(|_| !self.races))
            .chain(Repertoire::Stores.promises().filter(|_| !self.races_stores()))
            .collect()
    }
}

fn parse_size(text: &str) -> Result<u64, String> {
    let digits = text.trim_end_matches(char::is_alphabetic);
    let power = ["", "K", "M", "G", "T", "P"]
        .iter()
        .position(|unit| unit.eq_ignore_ascii_case(&text[digits.len()..]));
    let bytes = power.and_then(|power| digits.parse::<u64>().ok()?.checked_mul(1 << (10 * power)));
    bytes.ok_or_else(|| "write a size as 512M, 2G or 200T".into())
}
