//! The stand-in for a SAN: an iSCSI target that serves one thin disk, and is as unkind as a real one may be.
//!
//! It knows nothing of file systems, and offers initiators only standard commands. Faults are set from
//! the side, through [`control`]. From the wire down:
//!
//! ```text
//! server, simulated   a thread for each connection, or a task under the simulator
//! login, connection   iSCSI: sessions, numbering, moving data
//! controller, backend the ways in, and the writes that are past recall
//! scsi                commands, and the faults that befall them
//! nexus, reservations who may write, and the gate through which every write lands
//! medium              atomic sectors and the volatile cache
//! store               sparse files, or memory
//! ```

mod answers;
mod backend;
pub mod bench;
mod caller;
mod connection;
pub mod control;
mod controller;
mod counters;
mod faults;
#[cfg(feature = "sim")]
pub mod fuzz;
mod login;
mod medium;
mod nexus;
mod reservations;
mod scsi;
mod server;
#[cfg(feature = "sim")]
pub mod simulated;
mod store;
mod target;

pub use controller::ControllerState;
pub use counters::{Counters, InitiatorReport, Report};
pub use faults::{BadRange, Faults, SlowRange, StrayRange};
pub use server::{Server, Settings};

/// The name under which the disk is served, as LUN 0.
pub const TARGET_NAME: &str = "iqn.2026-01.org.allmend:disk";

const SECTOR: u64 = allmend_iscsi::SECTOR_BYTES as u64;

/// Unwraps a lock. It is poisoned only if a thread has panicked, and then the disk should stop.
fn held<T>(lock: std::sync::LockResult<T>) -> T {
    lock.unwrap_or_else(|_| panic!("another thread of the disk has panicked"))
}
