//! A node's mount on a real Linux kernel. The simulator replaces this crate, so the threads, the `unsafe` and the
//! reads of `/proc` are here, and none is in `allmend-fuse`.
//!
//! - `mountpoint` attaches a connection to a directory, and detaches it.
//! - `callers` looks at the programs that call.
//! - `watchdog` is a second process, which does for the kernel what a dead or paused node cannot.
//! - `device` is the connection: [`allmend_fuse::Kernel`] for Linux.
//! - `session` is the loop that ties them together, on the node's one thread.

mod apart;
mod callers;
mod device;
mod mountpoint;
mod polling;
mod session;
mod threads;
mod watchdog;

pub use mountpoint::audience::single_user_notice;
pub use mountpoint::{Mount, MountTable, clear_dead, is_dead, seal_if_empty};
pub use session::{Ending, Session};

/// How to mount.
// Each switch is off unless `allmend mount` turns it on. Its gain, and why it is off, are beside its flag in
// `crates/cli/src/mount.rs`.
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
    /// Whether a node that unmounts by itself leaves the bare directory immutable until the next mount, in use or not.
    pub seals: bool,
    /// The directory of the volume to show, if not its root.
    pub root: Option<allmend_fs::FileId>,
    /// Whether `statx` gives the time of birth. The kernel then makes a further request in most calls that ask for it.
    pub birth_times: bool,
    /// Whether to do without everything that is newer than Linux 5.14, in order to test that.
    pub oldest_kernel: bool,
}
