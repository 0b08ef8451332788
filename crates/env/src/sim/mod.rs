//! A deterministic simulator: many hosts on one thread, in virtual time.
//!
//! One seed decides the order of ready tasks, every latency and every [`random`](crate::random) number,
//! so the same seed gives the same run. Time jumps from one event to the next; computing takes none,
//! unless a host is given a [`Processor`].
//! Each thread can run a simulation of its own.
//!
//! ```
//! use allmend_env::{sim, sleep};
//! use std::time::Duration;
//!
//! sim::Sim::new(7).block_on(async {
//!     let host = sim::Host::new("node", [10, 0, 0, 1].into());
//!     host.spawn(sleep(Duration::from_secs(60))).await;
//!     assert_eq!(sim::elapsed(), Duration::from_secs(60));
//! });
//! ```
//!
//! `ALLMEND_SIM_LOG=debug` (any `tracing` filter) prints the log, with virtual time and host on each line.
//! `ALLMEND_SIM_SHIFT=N` adds N to every seed, which shows whether a test passes only by the luck of its own.

mod executor;
mod host;
mod log;
mod network;
mod processor;
mod random;
pub(crate) mod socket;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use executor::{Join, Timer, spawn_here};
pub use host::{Fault, Host, on_failpoint};
pub(crate) use host::{at_exit, failpoint};
pub use network::{
    Network, break_connections, close_ports, cut, drop_large_packets, is_sound, mend, mend_all, narrow,
    reject_connections, set_link_delay, set_network,
};
pub use processor::Processor;
use world::{World, with};
pub(crate) use world::{is_running, try_with};

/// One simulation. While it exists, all that this thread asks of the crate is simulated.
pub struct Sim {
    // Also keeps the simulation on its thread.
    log: Option<tracing::subscriber::DefaultGuard>,
    _not_send: std::marker::PhantomData<*const ()>,
}

impl Sim {
    /// Starts a simulation. Panics if this thread already has one.
    pub fn new(seed: u64) -> Self {
        let shift = std::env::var("ALLMEND_SIM_SHIFT")
            .map_or(0, |shift| shift.parse().expect("ALLMEND_SIM_SHIFT must be a whole number"));
        world::install(World::new(seed.wrapping_add(shift)));
        Self { log: log::start(), _not_send: std::marker::PhantomData }
    }

    /// Prints what passes the `tracing` filter `filter`, unless `$ALLMEND_SIM_LOG` already names one.
    pub fn print_log(&mut self, filter: &str) {
        self.log.get_or_insert_with(|| log::start_with(filter));
    }

    /// Runs the simulation until `future` is done. The future has a host of its own, called `main`.
    ///
    /// Panics if any task does, if nothing is left that could wake it, or at the [time limit](set_time_limit).
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        executor::run(future)
    }

    /// See [`trace_hash`].
    pub fn trace_hash(&self) -> u64 {
        trace_hash()
    }

    /// See [`reached_counts`].
    pub fn reached_counts(&self) -> BTreeMap<&'static str, u64> {
        reached_counts()
    }
}

impl Drop for Sim {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let (seed, host) = with(|world| (world.seed, world.host().name.clone()));
            eprintln!("the simulation with seed {seed} failed after {:?}, on host {host}", elapsed());
        }
        host::end_all();
        world::uninstall();
    }
}

/// The true time since the simulation began, which no host's clock need agree with.
pub fn elapsed() -> Duration {
    Duration::from_nanos(with(|world| world.now))
}

/// Sets the virtual time at which the run is taken to hang. It is an hour unless set.
pub fn set_time_limit(limit: Duration) {
    with(|world| world.time_limit = crate::time::nanos(limit));
}

/// A digest of which task ran when, and of what was sent. Equal runs have equal hashes.
pub fn trace_hash() -> u64 {
    with(|world| world.trace)
}

/// Mixes something of the caller's, such as an answer, into the [`trace_hash`].
pub fn trace(value: u64) {
    with(|world| world.record(value));
}

/// How many times a task has been polled: the measure of a simulation's cost.
pub fn steps() -> u64 {
    with(|world| world.steps)
}

/// How often each path marked with [`reached`](crate::reached) has been taken.
pub fn reached_counts() -> BTreeMap<&'static str, u64> {
    with(|world| world.reached.clone())
}

/// Makes [`planted`](crate::planted) true for `bug` on every host.
pub fn plant(bug: impl std::fmt::Display) {
    with(|world| world.planted.push(bug.to_string()));
}
