//! iSCSI: the wire format that both ends share, and the initiator through which a node reaches its disk.
//!
//! [`connect`] gives a [`Disk`], which uses only commands that an ordinary array has, and hides every
//! failure that time can mend: a stalled or restarted target delays its callers and nothing more.

mod connection;
mod disk;
mod login;
mod probe;
mod queue;
mod reservations;
mod session;
mod url;
pub mod wire;

pub use allmend_device::{Disk, Error, Preempt, Result, SECTOR_BYTES, Stats, Swap};
pub use disk::{Options, connect};
pub use url::Url;
pub use wire::chap::Chap;
pub use wire::scsi::ReservationKind;
