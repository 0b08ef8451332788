//! Attaches a FUSE connection to a directory, and detaches it.
//!
//! Root mounts by itself; anyone else goes through `fusermount3`. Nothing here ever sends a
//! request to the mount, which nobody may be serving, and nothing unmounts a successor.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::process::{getegid, geteuid};

use crate::Options;

/// A directory with this node's connection mounted on it. Dropping it detaches the mount.
pub struct Mountpoint {
    path: PathBuf,
    connection: u32,
}

impl Mountpoint {
    /// Mounts, and returns the device that the requests will arrive on.
    pub fn attach(path: &Path, options: &Options) -> io::Result<(Self, OwnedFd)> {
        let path = std::fs::canonicalize(path)?;
        let device = match geteuid().is_root() {
            true => mount_directly(&path, options)?,
            false => mount_with_helper(&path, options)?,
        };
        Ok((Self { connection: connection_at(&path)?, path }, device))
    }

    /// The number by which the kernel's control files know this mount.
    pub fn connection(&self) -> u32 {
        self.connection
    }

    /// Lets the kernel read further ahead than `INIT` can ask for. Only root may.
    pub fn set_readahead(&self, bytes: usize) -> io::Result<()> {
        let file = format!("/sys/class/bdi/0:{}/read_ahead_kb", self.connection);
        std::fs::write(file, (bytes >> 10).to_string())
    }

    /// Takes the mount out of the directory tree. Files that are open stay usable.
    pub fn detach(&self) {
        if connection_at(&self.path).is_ok_and(|connection| connection == self.connection)
            && let Err(error) = unmount(&self.path)
        {
            tracing::warn!("cannot unmount {}: {error}", self.path.display());
        }
    }
}

impl Drop for Mountpoint {
    fn drop(&mut self) {
        self.detach();
    }
}

/// Detaches whatever mounts at `path` have lost their process. Returns whether there were any.
pub fn clear_dead(path: &Path) -> io::Result<bool> {
    let mut cleared = false;
    // Unlike `stat`, `statfs` is never answered from a cache.
    while matches!(rustix::fs::statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED)) {
        unmount(path)?;
        cleared = true;
    }
    Ok(cleared)
}

fn connection_at(path: &Path) -> io::Result<u32> {
    Ok(rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?.stx_dev_minor)
}

fn mount_directly(path: &Path, options: &Options) -> io::Result<OwnedFd> {
    let device = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    let data = std::ffi::CString::new(format!(
        "fd={},rootmode=40000,user_id=0,group_id={},default_permissions,allow_other",
        device.as_raw_fd(),
        getegid().as_raw(),
    ))?;
    let mut flags = MountFlags::NOATIME;
    flags.set(MountFlags::NOSUID, !options.suid);
    flags.set(MountFlags::NODEV, !options.devices);
    rustix::mount::mount(&options.source, path, "fuse.allmend", flags, &*data)?;
    Ok(device)
}

fn mount_with_helper(path: &Path, options: &Options) -> io::Result<OwnedFd> {
    let configuration = std::fs::read_to_string("/etc/fuse.conf").unwrap_or_default();
    let may_share = configuration.lines().any(|line| line.trim() == "user_allow_other");
    let settings = format!(
        "default_permissions,noatime,subtype=allmend,fsname={}{}",
        options.source.replace([',', '\\'], "_"),
        if may_share { ",allow_other" } else { "" },
    );
    // The helper sends the mounted device back over a socket, here its standard input.
    let (ours, theirs) = UnixStream::pair()?;
    let mut command = Command::new("fusermount3");
    command.env("_FUSE_COMMFD", "0").stdin(Stdio::from(OwnedFd::from(theirs)));
    run_helper(command.args(["-o", &settings, "--"]).arg(path))?;

    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    rustix::net::recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let device = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    device.ok_or_else(|| io::Error::other("fusermount3 sent no device"))
}

fn unmount(path: &Path) -> io::Result<()> {
    match geteuid().is_root() {
        true => Ok(rustix::mount::unmount(path, UnmountFlags::DETACH)?),
        false => run_helper(Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path)),
    }
}

fn run_helper(command: &mut Command) -> io::Result<()> {
    let output = command.output().map_err(|error| {
        io::Error::other(format!("cannot run fusermount3 ({error}): install fuse3, or mount as root"))
    })?;
    match output.status.success() {
        true => Ok(()),
        false => Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned())),
    }
}
