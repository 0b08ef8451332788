//! What a run can be asked for. Drivers that run together are given the same, but for their mounts and part.

use std::path::PathBuf;
use std::time::Duration;

use crate::workload::Kind;

/// Which of several drivers this is. Each has the same number of nodes.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    /// From 0.
    pub index: usize,
    /// How many drivers there are.
    pub count: usize,
}

/// What to run.
#[derive(Clone, Debug)]
pub struct Config {
    /// One directory a node, all showing the same files.
    pub mounts: Vec<PathBuf>,
    /// The directory to make and work in, under each of them.
    pub name: String,
    /// The shape of the load.
    pub workload: Kind,
    /// Metadata operations a second over all drivers; `None` for flat out.
    pub rate: Option<f64>,
    /// Whether, at a rate, each job waits for its last step before it starts the next. Flat out it always does.
    pub sequential: bool,
    /// How many jobs run at once on each node, if they run in sequence; `None` for the workload's default.
    pub threads_per_node: Option<usize>,
    /// Whether each node first reads what ten minutes of work would have left in its caches.
    pub warm: bool,
    /// Whether to keep every core busy meanwhile.
    pub busy: bool,
    /// Load that is checked but not timed.
    pub warm_up: Duration,
    /// How long to measure.
    pub duration: Duration,
    /// Whether to make every call as the caller, and not as the farm's ordinary users.
    pub one_user: bool,
    /// Multiplies the numbers of jobs and files.
    pub scale: f64,
    /// Decides all names, sizes and contents.
    pub seed: u64,
    /// This driver's share.
    pub part: Part,
    /// The name or address at which the other drivers reach this one.
    pub host: String,
    /// The UDP port for that, or 0 for a free one.
    pub port: u16,
    /// The file in which faults are announced.
    pub marks: Option<PathBuf>,
    /// Whether to leave the files behind. Several drivers always do.
    pub keep: bool,
}
