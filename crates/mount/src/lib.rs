//! A node's mount on a real Linux kernel. The simulator replaces this crate, so the threads, the `unsafe` and the
//! reads of `/proc` are here, and none is in `allmend-fuse`.
//!
//! - `mountpoint` attaches a connection to a directory, and detaches it.
//! - `callers` looks at the programs that call, and `looks` is the way into `/proc`.
//! - `watchdog` is a second process, which does for the kernel what a dead or paused node cannot.
//! - `device` is the connection: [`allmend_fuse::Kernel`] for Linux.
//! - `rejoin` lets a mount outlive its node.
//! - `session` is the loop that ties them together, on the node's one thread.

mod apart;
mod cachestat;
mod callers;
mod device;
mod eviction;
mod fanotify;
mod looks;
mod mountpoint;
mod polling;
mod privileges;
mod rejoin;
mod serving;
mod session;
mod survey;
mod threads;
mod watchdog;

use allmend_fuse::{Mappings, Terms};

pub use fanotify::GateGroup;
pub use mountpoint::{Mount, MountTable, clear_dead, is_dead, seal_for_good, seal_if_empty};
pub use privileges::expect_privileges;
pub use rejoin::heir::Heir;
pub use rejoin::link::{Care, Exit, Link};
pub use rejoin::supervisor::Supervisor;
pub use session::{Ending, Session, exit_after};
pub use survey::{Finding, survey};
pub use threads::is_shortage;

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
    /// Whether no program can be run from the mount.
    pub no_exec: bool,
    /// Whether this machine's programs are kept from changing anything.
    pub read_only: bool,
    /// Whether the node keeps them from that too, which no remount undoes. A successor goes by the mount that it finds.
    pub refuses_changes: bool,
    /// Whether a node that unmounts by itself leaves the bare directory immutable until the next mount, in use or not.
    pub seals: bool,
    /// The directory of the volume to show, if not its root.
    pub root: Option<allmend_fs::FileId>,
    /// The path by which that was asked for.
    pub subdir: Option<std::path::PathBuf>,
    /// Whether `statx` gives the time of birth. The kernel then makes a further request in most calls that ask for it.
    pub birth_times: bool,
    /// Whether to do without everything that is newer than Linux 5.14, in order to test that.
    pub oldest_kernel: bool,
    /// Whether files can be mapped shared and writable. A successor goes by the mount that it finds.
    pub writable_mappings: bool,
    /// Whether changes may return before they are durable, if the mount ends with its node.
    pub buffered: bool,
}

impl Options {
    /// What a new mount asks of its kernel.
    fn terms(&self) -> Terms {
        let mappings = if self.writable_mappings { Mappings::Writable } else { Mappings::ReadOnly };
        Terms { oldest_kernel: self.oldest_kernel, mappings }
    }

    /// The same for a successor. It is shown only what the mount's first node agreed to.
    fn inherited_terms(&self) -> Terms {
        Terms { mappings: Mappings::AsOffered, ..self.terms() }
    }

    /// The flags among those that are on which hold for as long as the kernel has the mount.
    fn fixed(&self) -> Vec<String> {
        let flags = [
            ("--read-only", self.read_only),
            ("--suid", self.suid),
            ("--dev", self.devices),
            ("--noexec", self.no_exec),
            ("--birth-times", self.birth_times),
            ("--oldest-kernel", self.oldest_kernel),
        ];
        let flags = flags.into_iter().filter(|(_, is_on)| *is_on).map(|(flag, _)| flag.to_owned());
        flags.chain(self.subdir.iter().map(|path| format!("--subdir={}", path.display()))).collect()
    }
}

/// The setting by which this machine ends a mount whose request has waited for too long, if there is one.
pub fn request_timeout_setting() -> Option<&'static str> {
    let value = |name: &str| std::fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/")));
    let names = ["fs.fuse.max_request_timeout", "fs.fuse.default_request_timeout"];
    names.into_iter().find(|name| value(name).is_ok_and(|it| it.trim() != "0"))
}

/// Does the work of one of a node's short-lived processes and gives the exit code, if this one was started for that. Every program
/// that mounts must begin with this.
pub fn main_of_helper() -> Option<std::process::ExitCode> {
    device::waker::main_of_waker().or_else(eviction::main_of_evictor)
}
