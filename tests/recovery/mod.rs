//! Crash recovery, with real processes, real mounts and load running. Needs root, `ip` and `nft`.
//!
//! Faults are aimed with failpoints. Every test ends in [`rig::Rig::finish`]: all that was confirmed is read
//! back on another node, nothing has leaked, and `fsck` finds the volume clean.

mod book;
mod rig;
mod upgrades;
mod worker;

mod full_journal;
mod full_volume;
mod killing;
mod lost_reservation;
mod outages;
mod partitions;
mod pauses;
mod recoverer;
mod remount;
mod rolling;
mod steps;
mod streams;
mod threads;
mod void_leases;
mod walking;
