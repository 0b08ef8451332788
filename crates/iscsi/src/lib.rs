//! iSCSI: the wire format that both ends share, and the initiator through which a node reaches its disk.
//!
//! [`Disk`] is the whole interface. It uses only commands that an ordinary array has, and hides every
//! failure that time can mend: a stalled or restarted target delays its callers and nothing more.

mod connection;
mod disk;
mod error;
mod login;
mod probe;
mod queue;
mod reservations;
mod session;
mod url;
pub mod wire;

pub use disk::{Disk, Options, Swap};
pub use error::{Error, Result};
pub use reservations::{Capabilities, Preempt, Reservation};
pub use session::Stats;
pub use url::Url;
pub use wire::chap::Chap;
pub use wire::scsi::ReservationKind;

/// The unit of every offset and length, and the most that a disk writes atomically.
pub const SECTOR_BYTES: usize = 512;
