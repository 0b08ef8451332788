//! iSCSI: the wire format that both ends share, and the initiator through which a node reaches its disk.
//!
//! [`connect`] gives a [`Disk`], which uses only commands that an ordinary array has, and hides every
//! failure that time can mend: a target that stalls, restarts or fails over delays its callers and nothing more.
//!
//! ```text
//! disk, reservations  the two traits, as SCSI commands
//! session, alua       which path a command takes, and which answers are final
//! registrar, keys     which paths may write, and when a write on a lost one can no longer land
//! vetting             whether the volume shows a fence that the disk has forgotten
//! suspects            whether another node's key may be one that the disk has given back
//! choice              which paths are used, and which are spares
//! path, identity      logging in again and again, and checking what answers
//! login, negotiation  one login
//! connection, queue   one TCP stream, and whose turn it is there
//! ```

mod alua;
mod aside;
mod choice;
mod connect;
mod connection;
mod disk;
mod identity;
mod keys;
mod login;
mod negotiation;
mod path;
mod probe;
mod queue;
mod registrar;
mod reinstate;
mod reservations;
mod reset;
mod session;
mod suspects;
mod url;
mod vetting;
pub mod wire;

pub use allmend_device::{Disk, Error, Preempt, Result, SECTOR_BYTES, Stats, Swap};
pub use connect::{Options, connect};
pub use keys::PATHS_MAX;
pub use url::{Address, Url};
pub use wire::chap::Chap;
pub use wire::scsi::ReservationKind;
