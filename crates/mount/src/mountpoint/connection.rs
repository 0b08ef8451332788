//! The device number of a mount, and the names that the kernel derives from it.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::{fmt, io};

use rustix::fs::{AtFlags, FileType, Mode, OFlags, Statx, StatxFlags, open, statx};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// Tells one FUSE connection from all others, for as long as the kernel keeps its file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Connection {
    /// Zero, unless the mount is on a block device.
    pub major: u32,
    pub minor: u32,
}

impl Connection {
    /// Where `path` leads, if that is one of its directories. With `O_DIRECTORY`, an automounter would mount there again.
    pub(crate) fn directory_at(self, path: &Path) -> Option<OwnedFd> {
        let dir = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let seen =
            statx(&dir, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
        (Self::of(&seen) == self && FileType::from_raw_mode(seen.stx_mode.into()).is_dir()).then_some(dir)
    }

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

/// The file in `fusectl` that ends the `connection` when it is written to.
pub fn open_abort_file(connection: Connection) -> io::Result<OwnedFd> {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    let path = format!("{}/abort", connection.control_number());
    if let Ok(file) = rustix::fs::open(format!("/sys/fs/fuse/connections/{path}"), flags, Mode::empty()) {
        return Ok(file);
    }
    // Containers seldom have the control file system mounted; this instance is attached nowhere.
    let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
    Ok(rustix::fs::openat(root, path, flags, Mode::empty())?)
}
