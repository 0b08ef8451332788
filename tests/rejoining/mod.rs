//! Mounts that outlive their nodes, with real processes for jobs. Needs root, `python3`, `ip` and `nft`.
//!
//! Node 0 is the one that is replaced, and node 1 acts meanwhile.

mod begun;
mod bystanders;
mod descriptors;
mod ends;
mod jobs;
mod locks;
mod losses;
mod names;
mod obstacles;
mod pages;
mod paths;
mod quotas;
mod refusals;
pub mod rig;
mod rolling;
mod shell_jobs;
mod shortages;
mod snapshots;
mod supervisor;
mod survivors;
mod timed;
mod transfers;
mod turns;
mod upgrades;
