//! A model of what Linux does between a system call and a FUSE server, for the simulator.
//!
//! A [`Kernel`] is one mount. Simulated [`Process`]es make system calls on it, and a server speaks the FUSE
//! wire protocol to its [`Device`]. In between are the things that make a cluster file system's answers go wrong:
//!
//! - dentries and attributes with timeouts, and `attr_version`, by which the kernel discards a reply;
//! - `i_size`, which many paths trust without asking;
//! - the locks of directories, inodes and pages, behind which a notification blocks;
//! - pages that a mapping dirties without telling anyone;
//! - the retries after `ESTALE`;
//! - replies that take effect only when their caller next runs, which the seed may delay.
//!
//! Comments name the kernel function that each part stands for. `tests/real_kernel` runs the same programs
//! here and on a real mount, and compares the requests and the results.
//!
//! Left out are the following of symbolic links, the contents of ACLs, set-ID bits, advisory locks,
//! signals that do not kill, `READDIRPLUS` and the write-back cache. Some other calls are only `sketches`.

mod attributes;
mod dcache;
mod device;
mod inode;
mod kernel;
mod mapping;
mod names;
mod notify;
mod open;
mod pages;
mod permission;
mod process;
mod read;
mod readdir;
mod signals;
mod sketches;
mod wait;
mod walk;
pub mod wire;
mod write;
mod writeback;

pub use attributes::Change;
pub use device::Device;
pub use kernel::{Kernel, Release, Settings};
pub use mapping::{BusError, Mapping};
pub use open::File;
pub use process::{Call, Credentials, Found, Process, Step, Trail};
pub use readdir::Entry;
pub use walk::Path;

/// The size of a page, in bytes.
pub const PAGE: u64 = 4096;

/// How a system call or a request ends.
pub type Result<T, E = rustix::io::Errno> = std::result::Result<T, E>;
