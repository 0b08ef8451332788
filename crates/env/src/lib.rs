//! The seam between the file system and the world: time, randomness, tasks and the network.
//!
//! Code that reaches these only through this crate runs unchanged in two places: on a single-threaded
//! tokio runtime ([`block_on`]), and, with the feature `sim`, in a deterministic simulator where one
//! seed decides everything. Which of the two answers a call depends on the calling thread.

mod alarm;
pub mod critical_path;
mod faults;
#[cfg(feature = "faults")]
mod known_bugs;
mod lobby;
pub mod net;
mod refusals;
#[cfg(feature = "sim")]
pub mod sim;
mod task;
pub mod threads;
mod time;
mod turns;

pub use alarm::{Alarm, sleep_until_exactly};
pub use allmend_boxed::boxed;
pub use faults::{Bug, HAS_FAULTS, failpoint, is_skipped, planted, reached};
#[cfg(feature = "faults")]
pub use known_bugs::{known_bug, known_race, skipped};
pub use lobby::Lobby;
pub use refusals::{alerts, raise_alert, refuse_unless_running};
pub use task::{Task, at_process_exit, block_on, spawn, yield_now};
pub use time::{Elapsed, Instant, now, pause_for, sleep, sleep_until, timeout, wall_clock};
pub use turns::{Crowd, Pace};

/// A random number: unguessable in a real process, drawn from the seed in the simulator.
pub fn random() -> u64 {
    #[cfg(feature = "sim")]
    if let Some(number) = sim::try_with(|world| world.random.next()) {
        return number;
    }
    rand::random()
}

/// Whether this thread runs a simulation. Other crates ask only to skip work that counts a [`reached`] path.
pub fn is_simulated() -> bool {
    #[cfg(feature = "sim")]
    if sim::is_running() {
        return true;
    }
    false
}
