//! A real mount: all that lies between Linux and the adapter, and that a simulation replaces with a model.
//!
//! - `mountpoint` attaches the mount and replaces a dead one, once `probe` has tried the kernel's habits.
//! - `session` is the loop that takes `requests` from the `device`, on the node's main thread.
//! - On a busy node `readers` read them, `order` restores their order, `waiting` lets lookups go first, and
//!   `writers` write the replies.
//! - `timeouts` keeps a late reply from outlasting the lease, and `notifier` sends the notifications that can block.
//! - `procfs` tells what a request does not say of its sender.
//! - `watchdog` ends the connection of a node that was killed.

mod device;
mod mountpoint;
mod notifier;
mod order;
mod polling;
mod probe;
mod procfs;
mod readers;
mod requests;
mod session;
mod timeouts;
mod waiting;
mod watchdog;
mod writers;

pub use mountpoint::{clear_dead, is_dead};
pub use session::{Ending, Session};
pub use waiting::Waiting;

/// How to mount.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// What the table of mounts shows as the device.
    pub source: String,
    /// Whether set-user-ID and set-group-ID bits take effect.
    pub suid: bool,
    /// Whether device files can be opened.
    pub devices: bool,
    /// Whether this machine's programs are kept from changing anything.
    pub read_only: bool,
    /// The directory of the volume to show, if not its root.
    pub root: Option<allmend_fs::FileId>,
    /// Whether `statx` gives the time of birth. The kernel then makes a further request in most calls that ask for it.
    pub birth_times: bool,
    /// Whether the mount is used only from this PID namespace, even if it propagates.
    pub is_contained: bool,
    /// Whether to do without everything that is newer than Linux 5.14, in order to test that.
    pub oldest_kernel: bool,
    /// Whether any request is enough to have other threads read and reply, in order to test that.
    pub always_threaded: bool,
}
