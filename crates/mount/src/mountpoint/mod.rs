//! Attaches a FUSE connection to a directory, and detaches it.
//!
//! Nothing here waits for a mount that nobody is serving, and nothing unmounts a successor.
//!
//! A dead mount keeps programs out of the bare directory, so it goes only when its successor comes. One that is in use
//! when its node leaves goes only if the directory can be [sealed](crate::mountpoint::seal).

mod attaching;
mod backing;
mod connection;
pub mod everywhere;
pub mod forced;
pub mod seal;
mod table;

use std::ffi::OsString;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::Errno;

pub use self::attaching::{Kind, mount_nowhere};
use self::attaching::{mount, mount_beneath, unmount, unmount_unless_busy};
pub use self::backing::hold_namespace;
pub use self::connection::{Connection, open_abort_file};
pub use self::table::{Mount, MountTable};
use crate::Options;
use crate::mountpoint::seal::{seal, seal_while, unseal};

/// How long the kernel may take to free a file system that has been unmounted.
const FREEING_MAX: std::time::Duration = std::time::Duration::from_secs(5);

/// A directory with this node's connection mounted on it. Dropping it detaches the mount.
pub struct Mountpoint {
    path: PathBuf,
    connection: Connection,
    /// The inode of its [entry in `/sys`](Connection::presence_path), if that can be seen.
    presence: Option<u64>,
    /// The mount's id, which from Linux 6.8 is never used again.
    id: u64,
    /// It has taken a dead mount's place and has not served yet. If it is dropped now, it stays, dead in turn.
    stays: bool,
    /// See [`Options::seals`].
    seals: bool,
}

/// What a successor must know of a [`Mountpoint`].
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Attachment {
    path: OsString,
    connection: Connection,
    presence: Option<u64>,
    id: u64,
}

impl Attachment {
    pub fn connection(&self) -> Connection {
        self.connection
    }
}

impl Mountpoint {
    /// One that an earlier node has attached. It stays if it is dropped before it is ready.
    pub fn inherit(attachment: &Attachment, options: &Options) -> Self {
        let Attachment { path, connection, presence, id } = attachment.clone();
        Self { path: path.into(), connection, presence, id, stays: true, seals: options.seals }
    }

    /// What [`Mountpoint::inherit`] needs.
    pub fn attachment(&self) -> Attachment {
        let Self { connection, presence, id, .. } = *self;
        Attachment { path: self.path.clone().into(), connection, presence, id }
    }

    /// Mounts, in place of a dead mount if there is one, and returns the device that the requests will
    /// arrive on. It blocks while the kernel empties the dead mount's caches.
    pub fn attach(path: &Path, options: &Options, kind: Kind) -> io::Result<(Self, OwnedFd)> {
        // While this is open, a dead mount's caches stay, so emptying them cannot keep the directory bare.
        let (_place, path) = resolve(path)?;
        let _turn = await_turn(&path);
        // A crash in `replace_dead` leaves one on top of another.
        while is_dead(&path) && covers(&path, Mount::is_ours)? {
            unmount(&path)?;
        }
        let replaces = is_dead(&path);
        if !replaces
            && MountTable::read()?.containing(&path)?.is_some_and(|it| it.is_ours() && it.dir() == path)
        {
            return Err(io::Error::other("another node has just mounted there"));
        }
        let options =
            &Options { read_only: options.read_only || replaces && was_read_only(&path)?, ..options.clone() };
        let device =
            if replaces { replace_dead(&path, options, kind)? } else { mount(&path, options, kind)? };
        let (connection, id) = mount_at(&path)?;
        unseal(&path);
        Ok((
            Self {
                connection,
                presence: presence_of(connection),
                id,
                path,
                stays: replaces,
                seals: options.seals,
            },
            device,
        ))
    }

    /// Says that the mount is ready to serve.
    pub fn ready(mut self) -> Self {
        self.stays = false;
        self
    }

    /// How the kernel knows this mount.
    pub fn connection(&self) -> Connection {
        self.connection
    }

    /// Where it was attached.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Lets the kernel read further ahead than `INIT` can ask for.
    pub fn set_readahead(&self, bytes: usize) -> io::Result<()> {
        let file = format!("{}/read_ahead_kb", self.connection.bdi_path());
        std::fs::write(file, (bytes >> 10).to_string())
    }

    /// Whether the kernel keeps the file system though its connection has ended, as after `umount -f` of a busy mount.
    /// It may block for a moment, since an unmount ends the connection before it frees the rest.
    pub fn outlives_connection(&self) -> bool {
        let began = std::time::Instant::now();
        while self.is_kept() && began.elapsed() < FREEING_MAX && !self.is_attached() {
            std::thread::sleep(FREEING_MAX / 1000);
        }
        self.is_kept() || self.presence.is_none() && self.is_attached()
    }

    /// Whether the kernel may keep the file system, though its connection has ended.
    pub fn may_be_kept(&self) -> bool {
        self.is_kept() || self.is_attached()
    }

    /// Drops the ACL of the root, which the kernel shows without a descriptor.
    pub fn drop_root_acl(&self) {
        crate::mountpoint::forced::drop_acl(self.connection, &self.path);
    }

    /// Whether the kernel is seen to keep the file system.
    fn is_kept(&self) -> bool {
        self.presence.is_some() && presence_of(self.connection) == self.presence
    }

    /// The connection's number does not tell, since the kernel gives it to the next mount as soon as it is free.
    fn is_attached(&self) -> bool {
        mount_at(&self.path).is_ok_and(|(connection, id)| {
            connection == self.connection && (self.is_kept() || self.presence.is_none() && id == self.id)
        })
    }

    /// Takes the mount out of the directory tree, unless that would let its programs write to the bare directory.
    /// The node must be answering requests meanwhile, or the connection have ended.
    pub fn detach(&self) -> io::Result<()> {
        if !self.is_attached() || !self.seals && unmount_unless_busy(&self.path).is_ok() {
            return Ok(());
        }
        if covers(&self.path, |_| true)? {
            return Err(io::Error::other("it is the root of another mount"));
        }
        if self.seals {
            return seal(&self.path).and_then(|()| unmount(&self.path));
        }
        let presence = self.presence.ok_or_else(|| io::Error::other("/sys does not show it"))?;
        let entry = std::ffi::CString::new(self.connection.presence_path())?;
        seal_while(&self.path, presence, || rustix::fs::stat(&*entry).is_ok_and(|it| it.st_ino == presence))?;
        unmount(&self.path)
    }
}

impl Drop for Mountpoint {
    fn drop(&mut self) {
        if self.stays {
            return;
        }
        // Nobody is left to answer the requests with which a block device is unmounted.
        if self.connection.major != 0 && self.is_attached() {
            _ = open_abort_file(self.connection).map(|file| rustix::io::write(file, b"1"));
        }
        if let Err(error) = self.detach() {
            tracing::warn!(
                "cannot unmount {}: jobs may still use it, and the directory beneath cannot be made immutable \
                 ({error}); every call there fails until it is unmounted or mounted again",
                self.path.display()
            );
        }
    }
}

/// Whether a mount on `path` would also appear in other mount namespaces.
pub fn propagates(path: &Path) -> io::Result<bool> {
    Ok(MountTable::read()?.containing(path)?.is_some_and(Mount::is_shared))
}

/// Whether `path` is on a mount that has lost its process.
pub fn is_dead(path: &Path) -> bool {
    // Unlike `stat`, `statfs` is never answered from a cache.
    matches!(rustix::fs::statfs(path), Err(Errno::NOTCONN | Errno::CONNABORTED))
}

/// Keeps jobs out of the bare directory at `path` until a node has mounted there. Returns whether it is sealed.
///
/// One that has files is left alone: it may have been named by mistake, and the seal outlasts a mount that fails.
pub fn seal_if_empty(path: &Path) -> io::Result<bool> {
    let path = path.canonicalize()?;
    let is_bare = MountTable::read()?.containing(&path)?.is_none_or(|mount| mount.dir() != path);
    if !is_bare || path.read_dir()?.next().is_some() {
        return Ok(false);
    }
    seal(&path).map(|()| true)
}

/// Makes the bare directory at `path` immutable until an administrator undoes that. A volume may be mounted on it.
pub fn seal_for_good(path: &Path) -> io::Result<()> {
    let (_, path) = resolve(path)?;
    let is_covered = MountTable::read()?.containing(&path)?.is_some_and(Mount::is_ours);
    seal::for_good(&path, is_covered)
}

/// Keeps other nodes from mounting at `path` meanwhile. Any user could hold this lock, so it is not awaited for long.
fn await_turn(path: &Path) -> Option<UnixDatagram> {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(path);
    let name = SocketAddr::from_abstract_name(format!("allmend-mounting-{hash:x}")).ok()?;
    let pause = |_: &io::Error| std::thread::sleep(std::time::Duration::from_millis(10));
    (0..500).find_map(|_| UnixDatagram::bind_addr(&name).inspect_err(pause).ok())
}

/// The place that `path` leads to, and its true path. `realpath` can fail on a dead mount.
fn resolve(path: &Path) -> io::Result<(OwnedFd, PathBuf)> {
    let place = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let path = std::fs::read_link(format!("/proc/self/fd/{}", place.as_raw_fd()))?;
    Ok((place, path))
}

/// Detaches whatever mounts at `path` have lost their process, and leaves a directory that can be removed.
pub fn clear_dead(path: &Path) -> io::Result<()> {
    while is_dead(path) {
        unmount(path)?;
    }
    unseal(path);
    Ok(())
}

/// Whether our mount at `path` lies on the root of another, which `is_such`.
fn covers(path: &Path, is_such: fn(&Mount) -> bool) -> io::Result<bool> {
    let table = MountTable::read()?;
    let top = table.containing(path)?.filter(|top| top.is_ours());
    Ok(top.and_then(|top| table.covered_by(top)).is_some_and(is_such))
}

/// Whether the dead mount at `path` is read-only. Its successor must not undo what an administrator has done.
fn was_read_only(path: &Path) -> io::Result<bool> {
    let table = MountTable::read()?;
    let is_read_only = table.containing(path)?.is_some_and(|it| it.flags().any(|flag| flag == "ro"));
    if is_read_only {
        tracing::info!("{} stays read-only, as its last mount was", path.display());
    }
    Ok(is_read_only)
}

fn replace_dead(path: &Path, options: &Options, kind: Kind) -> io::Result<OwnedFd> {
    if !options.oldest_kernel {
        match mount_beneath(path, options, kind) {
            Ok(device) => return unmount(path).map(|()| device),
            Err(error) => tracing::info!("{} will be bare for an instant: {error}", path.display()),
        }
    }
    if options.seals {
        _ = seal(path).inspect_err(|error| tracing::warn!("cannot seal {}: {error}", path.display()));
    }
    unmount(path)?;
    mount(path, options, kind)
}

fn presence_of(connection: Connection) -> Option<u64> {
    Some(rustix::fs::stat(connection.presence_path()).ok()?.st_ino)
}

/// The connection that is mounted at `path`, and the id of that mount.
fn mount_at(path: &Path) -> io::Result<(Connection, u64)> {
    let unique_id = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT, unique_id)?;
    Ok((Connection::of(&found), found.stx_mnt_id))
}
