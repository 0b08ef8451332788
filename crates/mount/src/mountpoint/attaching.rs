//! The calls that mount and unmount.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use allmend_fuse::protocol::abi::READ_BYTES_MAX;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, MoveMountFlags, UnmountFlags};
use rustix::mount::{fsconfig_create, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, move_mount};
use rustix::process::getegid;

use super::backing::{as_path, with_block_device};
use crate::Options;
use crate::apart::apart;

/// The kernel's two types of FUSE mount.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Plain,
    /// On a [block device](super::backing). To let go of it waits for the node, unless the connection has ended.
    Block,
}

impl Kind {
    fn name(self) -> &'static str {
        match self {
            Self::Plain => "fuse",
            Self::Block => "fuseblk",
        }
    }

    /// Runs `mount` for this kind, or for a plain mount if the machine does not allow that.
    fn or_plain<T: Send>(
        self,
        options: &Options,
        mount: impl Fn(&Options, Self) -> io::Result<T> + Sync,
    ) -> io::Result<T> {
        if self == Self::Block {
            let options = &Options { source: as_path(&options.source), ..options.clone() };
            match with_block_device(&options.source, || mount(options, self)) {
                Ok(mounted) => return Ok(mounted),
                Err(error) => {
                    tracing::warn!(
                        "`sync` will not wait for this mount, so every change waits for the disk: it has no loop device ({error})"
                    )
                }
            }
        }
        mount(options, Self::Plain)
    }
}

pub fn mount(path: &Path, options: &Options, kind: Kind) -> io::Result<OwnedFd> {
    // Made so, only the mount is read-only and not its file system, in which the node can then give programs their new names.
    if options.read_only
        && let Ok((device, mount)) = kind.or_plain(options, mount_detached)
        && move_mount(&mount, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH).is_ok()
    {
        return Ok(device);
    }
    kind.or_plain(options, |options, kind| mount_directly(path, options, kind))
}

/// Opens a new connection, and returns it with the settings by which it is mounted. Without `max_read`, a read could be as
/// long as all the pages that the handshake asks for.
fn open_device(kind: Kind) -> io::Result<(OwnedFd, String)> {
    let device = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    let mut settings = format!(
        "fd={},rootmode=40000,max_read={READ_BYTES_MAX},user_id=0,group_id={},allow_other",
        device.as_raw_fd(),
        getegid().as_raw(),
    );
    if kind == Kind::Block {
        // As a plain mount has.
        settings += &format!(",blksize={}", rustix::param::page_size());
    }
    Ok((device, settings))
}

/// Mounts under the mount that is at `path`. It takes Linux 6.5.
pub fn mount_beneath(path: &Path, options: &Options, kind: Kind) -> io::Result<OwnedFd> {
    let (device, mount) = kind.or_plain(options, mount_detached)?;
    let beneath = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
    move_mount(&mount, "", CWD, path, beneath)?;
    Ok(device)
}

/// Makes a mount that no path leads to, and that ends when its root is closed. Returns its device and that root.
pub fn mount_nowhere() -> io::Result<(OwnedFd, OwnedFd)> {
    let options = Options { source: "probe".into(), ..Options::default() };
    // Containers often forbid the newer system calls.
    if let Ok(mounted) = mount_detached(&options, Kind::Plain) {
        return Ok(mounted);
    }
    let dir = tempfile::tempdir()?;
    let device = mount(dir.path(), &options, Kind::Plain)?;
    let root = rustix::fs::open(dir.path(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    unmount(dir.path())?;
    Ok((device, root?))
}

fn mount_detached(options: &Options, kind: Kind) -> io::Result<(OwnedFd, OwnedFd)> {
    let (device, settings) = open_device(kind)?;
    let context = fsopen(kind.name(), FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&context, "source", &options.source)?;
    fsconfig_set_string(&context, "subtype", "allmend")?;
    for setting in settings.split(',') {
        match setting.split_once('=') {
            Some((key, value)) => fsconfig_set_string(&context, key, value)?,
            None => fsconfig_set_flag(&context, setting)?,
        }
    }
    fsconfig_create(&context)?;
    let mut flags = MountAttrFlags::MOUNT_ATTR_NOATIME;
    flags.set(MountAttrFlags::MOUNT_ATTR_RDONLY, options.read_only);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOSUID, !options.suid);
    flags.set(MountAttrFlags::MOUNT_ATTR_NODEV, !options.devices);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, options.no_exec);
    Ok((device, fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, flags)?))
}

fn mount_directly(path: &Path, options: &Options, kind: Kind) -> io::Result<OwnedFd> {
    let (device, settings) = open_device(kind)?;
    let data = std::ffi::CString::new(settings)?;
    let mut flags = MountFlags::NOATIME;
    flags.set(MountFlags::RDONLY, options.read_only);
    flags.set(MountFlags::NOSUID, !options.suid);
    flags.set(MountFlags::NODEV, !options.devices);
    flags.set(MountFlags::NOEXEC, options.no_exec);
    rustix::mount::mount(&options.source, path, format!("{}.allmend", kind.name()), flags, &*data)?;
    Ok(device)
}

pub fn unmount(path: &Path) -> io::Result<()> {
    unmount_apart(path, UnmountFlags::DETACH)
}

pub fn unmount_unless_busy(path: &Path) -> io::Result<()> {
    unmount_apart(path, UnmountFlags::empty())
}

/// The last unmount of a block device waits for the node's own answer to `DESTROY` (`fuse_conn_destroy`).
#[allow(unsafe_code)]
fn unmount_apart(path: &Path, flags: UnmountFlags) -> io::Result<()> {
    // SAFETY: the call uses no descriptor.
    let outcome = unsafe { apart(None, || Some(()), || Some(rustix::mount::unmount(path, flags))) };
    Ok(outcome.expect("neither step gives up")?)
}
