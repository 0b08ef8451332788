//! A load driver for any shared file system: it takes one directory a node, makes only POSIX
//! calls, times each one and checks each answer. `tools/bench/README.md` defines what it reports.
//!
//! A [`workload`] turns ticket numbers into steps. The `pool` runs each step when it is due, or a
//! `sequence` runs them one after another, through a `client` that times its calls. A `ledger` says which
//! answers are right. [`run()`] returns a [`Record`]; the records of several machines merge, and a [`Report`] sums one up.
//!
//! Only [`measure`] knows Allmend: it starts a cluster, and runs the driver on that.

mod aftermath;
mod busy;
mod call;
mod canvas;
mod client;
mod config;
mod content;
mod counters;
mod figures;
mod file;
mod footprint;
mod handover;
mod histogram;
mod ledger;
mod listener;
mod load;
mod log;
mod marks;
pub mod measure;
mod news;
mod node;
mod pool;
mod random;
mod record;
mod recorder;
mod report;
mod run;
mod sequence;
mod shelf;
mod site;
mod svg;
mod table;
mod user;
pub mod workload;

pub use config::{Config, Part};
pub use figures::{Figure, Unit};
pub use record::Record;
pub use report::Report;
pub use run::{Progress, run};
