//! The kernel's edge: the FUSE wire format, the device, and the mount itself. Knows nothing of
//! the file system behind it. All of this crate's `unsafe` is here.

pub mod abi;
pub mod caller;
pub mod device;
pub mod mountpoint;
pub mod notifier;
pub mod request;
mod timeouts;
pub mod watchdog;
