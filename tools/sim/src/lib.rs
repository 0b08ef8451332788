//! Deterministic simulation of whole clusters: the real nodes and the real disk, in virtual time.
//!
//! One seed draws a `scenario`. In it, `client`s on every node call the file system while `faults`
//! strike, and a `kernel` repeats what it may cache. Every answer goes into the `history`, which
//! must be one that the `model` allows. `watch` checks locks and fences meanwhile, `space` judges
//! each `ENOSPC`, `excuses` each lost mount, and `run` sees to it that all calls end and that `fsck` is clean.
//!
//! With [`Options::syscalls`], programs take the clients' place, and make `syscalls` through a model of Linux and the
//! real FUSE adapter.

mod campaign;
mod client;
mod dice;
mod excuses;
mod farm;
mod faults;
mod history;
mod kernel;
mod luns;
mod model;
mod mount;
mod quotas;
mod registry;
mod rejoining;
mod run;
mod scenario;
mod scrubs;
mod setup;
mod snapshots;
mod space;
mod syscalls;
mod thin;
mod trash;
mod watch;
mod wear;

pub use campaign::Campaign;
pub use rejoining::backlog::files_per_second;
pub use rejoining::leaving::leaves_without_a_loss;
pub use rejoining::{run_rejoining, steps};
pub use run::{Kills, Options, Run, run};
