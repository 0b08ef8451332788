//! Starts, faults and removes real clusters on this machine, for `allmend up`, `torture`, `measure` and the tests.
//!
//! A [`Cluster`] is a disk and nodes. Each is a [`Process`] with a log, which can be paused or killed, and a
//! [`network`] of their own lets any link between them be cut. None outlives whoever started it.
//!
//! This crate depends on no other part of Allmend. It knows only the command line, so it can run any version.

mod cluster;
pub mod network;
mod process;
mod wait;

pub use cluster::{Cluster, Launcher, MOUNTED, Program, clear_mounts, is_mounted};
pub use process::{Process, child_of, end_with_this_thread, find_nodes, tethered};
pub use wait::until;

/// The variable that lets a node mount a disk which asks for no secret. Unlike the flag, older releases ignore it.
pub const TRUST_LOCAL_USERS: &str = "ALLMEND_TRUST_LOCAL_USERS";

/// The variable for `--allow-no-read-gate`. Older releases ignore it, and always allow that.
pub const ALLOW_NO_READ_GATE: &str = "ALLMEND_ALLOW_NO_READ_GATE";

/// Whether so many `nodes` cannot all have a group of fanotify on this machine, with some to spare for those that restart.
pub fn is_crowd(nodes: usize) -> bool {
    let limit = std::fs::read_to_string("/proc/sys/fs/fanotify/max_user_groups").unwrap_or_default();
    nodes > limit.trim().parse().unwrap_or(128) * 3 / 4
}

/// The variable for `--buffered`. Older releases ignore it, and always buffer.
pub const BUFFERED: &str = "ALLMEND_BUFFERED";

/// The variable for `--writable-mappings`. Older releases ignore it, and always allow such mappings.
pub const WRITABLE_MAPPINGS: &str = "ALLMEND_WRITABLE_MAPPINGS";
