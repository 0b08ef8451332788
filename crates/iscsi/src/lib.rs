//! iSCSI: the wire format that both ends share, and the initiator through which a node reaches its disk.
//!
//! [`connect`] gives a [`Disk`], which uses only commands that an ordinary array has, and hides every
//! failure that time can mend: a target that stalls, restarts or fails over delays its callers and nothing more.
//!
//! ```text
//! disk, reservations  the two traits, as SCSI commands
//! session, alua       which path a command takes, and which answers are final
//! refusals            when to stop trying a command that the disk turns away
//! lost_writes         making again what the disk has acknowledged and then lost
//! registrar, keys     which paths may write, and when a write on a lost one can no longer land
//! vetting             whether the volume shows a fence that the disk has forgotten
//! choice              which paths are used, and which are spares
//! path, identity      logging in again and again, and checking what answers
//! login, negotiation  one login
//! reinstate, vendor   ending another node's sessions, and what else proves that its writes have ended
//! listing             learning the names of those sessions, from a list that may be cut short
//! sentinel            keeping the reservation through restarts of the disk and its controllers
//! trials, settings    trying all that on a disk, before a volume relies on it
//! race                whether two compare-and-writes of one sector can both win
//! turns               keeping them apart ourselves, on a disk that does not
//! drain_mark          telling fencers that this node waits for a write on a lost path
//! connection, queue   one TCP stream, and whose turn it is there
//! bulk                threads for file data: further sessions that only read, and a pump for writes
//! ```

mod alua;
mod aside;
mod bulk;
mod choice;
mod connect;
mod connection;
mod disk;
mod drain_mark;
mod identity;
mod keys;
mod listing;
mod login;
mod lost_writes;
mod negotiation;
mod path;
mod probe;
mod queue;
mod race;
mod read_back;
mod refusals;
mod registrar;
mod reinstate;
mod reservations;
mod reset;
mod sentinel;
mod session;
mod settings;
mod trials;
mod turns;
mod url;
mod vendor;
mod vetting;
pub mod wire;

pub use allmend_device::{Disk, Error, Finding, Preempt, Result, SECTOR_BYTES, Stats, Swap, Verdict};
pub use connect::{Options, connect};
pub use keys::PATHS_MAX;
pub use url::{Address, Url};
pub use wire::chap::Chap;
pub use wire::scsi::ReservationKind;
