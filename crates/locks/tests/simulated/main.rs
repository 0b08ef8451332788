//! The locks on the real cluster and the real disk, in the simulator.

mod campaign;
mod detours;
mod failures;
mod farm;
mod sharing;
mod silent_holders;
mod truth;
