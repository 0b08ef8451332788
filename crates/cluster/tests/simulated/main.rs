//! Real members and the real disk, in the deterministic simulator.
//!
//! `ALLMEND_SEEDS=1000` runs each test with more seeds, and `ALLMEND_SEED=7` repeats one.
//! `ALLMEND_SIM_LOG=info` prints the nodes' logs.

mod chaos;
mod copies;
mod crowds;
mod doorstep;
mod early_fences;
mod exclusive;
mod failovers;
mod farm;
mod fencers;
mod key_comes_back;
mod late_writes;
mod lio_restarts;
mod lost_reservation;
mod membership;
mod messages;
mod one_portal_group;
mod outages;
mod partitions;
mod recovery;
mod slowness;
mod status;
mod surveys;
mod sweep;
mod tenant;
mod terms;
mod unproved_fences;
mod unwritable;
mod void_leases;
mod weak_swaps;
mod wide;
