//! Checks a whole cluster against its promises, from the outside.
//!
//! `rig` starts a disk and nodes as an administrator would, `load` makes POSIX calls on their mounts, and
//! `faults` kills, stops and cuts them off meanwhile. Every call goes into the `history` and every fault into
//! the `timeline`. Afterwards `check` holds the two against each `promise`.
//!
//! This crate depends on no part of the file system, and was written from the documents alone: it should share
//! none of its mistakes. `tools/torture/README.md` describes the checks.

pub mod calls;
mod check;
mod faults;
mod figure;
mod history;
mod load;
mod options;
mod pattern;
mod promise;
mod rejoining;
mod report;
mod rig;
mod run;
mod sys;
mod timeline;

pub use faults::Fault;
pub use options::{Nodes, Options};
pub use promise::Promise;
pub use rejoining::job::Job;
pub use rejoining::{Verdict, run as run_rejoining};
pub use report::Report;
pub use run::{recheck, run};
