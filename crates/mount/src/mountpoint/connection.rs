//! The device number of a mount, and the names that the kernel derives from it.

use std::fmt;

use rustix::fs::Statx;

/// Tells one FUSE connection from all others, for as long as the kernel keeps its file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    /// Zero, unless the mount is on a block device.
    pub major: u32,
    pub minor: u32,
}

impl Connection {
    /// That of the mount that a file is on.
    pub fn of(file: &Statx) -> Self {
        Self { major: file.stx_dev_major, minor: file.stx_dev_minor }
    }

    /// The name of its directory in `fusectl`: the device number as the kernel has it inside (`fuse_ctl_add_conn`).
    pub fn control_number(self) -> u32 {
        self.major << 20 | self.minor
    }

    /// A directory that is there for as long as the kernel keeps the file system. On a block device, `umount -f` takes
    /// the one in `bdi` away early (`retire_super`).
    pub fn presence_path(self) -> String {
        if self.major == 0 { self.bdi_path() } else { format!("/sys/dev/block/{self}/loop") }
    }

    /// Its directory in `/sys/class/bdi` (`fuse_bdi_init`).
    pub fn bdi_path(self) -> String {
        format!("/sys/class/bdi/{self}{}", if self.major == 0 { "" } else { "-fuseblk" })
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}:{}", self.major, self.minor)
    }
}
