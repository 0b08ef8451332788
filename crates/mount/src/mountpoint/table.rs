//! The kernel's table of mounts. Reading it sends no request to any of them, so a stuck mount holds nobody up.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use procfs_core::process::{MountInfo, MountOptFields};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::Connection;

/// The types that a volume can have there.
const OUR_TYPES: [&str; 2] = ["fuse.allmend", "fuseblk.allmend"];

/// The mounts that one process sees, the oldest first.
#[derive(Default)]
pub struct MountTable(Vec<Mount>);

/// One line of a [`MountTable`].
pub struct Mount(MountInfo);

impl MountTable {
    /// That of this process.
    pub fn read() -> io::Result<Self> {
        Self::of("self")
    }

    pub(crate) fn of(thread: impl std::fmt::Display) -> io::Result<Self> {
        Ok(Self::parse(&std::fs::read(format!("/proc/{thread}/mountinfo"))?))
    }

    /// A line that another file system has garbled is left out, so that it cannot hide ours.
    pub(crate) fn parse(table: &[u8]) -> Self {
        let lines = table.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
        Self(lines.filter_map(|line| MountInfo::from_line(&escape_to_ascii(line)).ok()).map(Mount).collect())
    }

    /// Every mount, the oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Mount> {
        self.0.iter()
    }

    /// The mount that `path` is on.
    pub fn containing(&self, path: &Path) -> io::Result<Option<&Mount>> {
        let how = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        Ok(self.with_id(statx(CWD, path, how, StatxFlags::empty())?.stx_mnt_id))
    }

    pub(crate) fn with_id(&self, id: u64) -> Option<&Mount> {
        self.iter().find(|mount| mount.0.mnt_id as u64 == id)
    }

    /// The mount in which `mount` lies.
    pub(crate) fn parent_of(&self, mount: &Mount) -> Option<&Mount> {
        self.with_id(mount.0.pid as u64)
    }

    /// The mount on whose root `top` lies, if it does.
    pub(crate) fn covered_by(&self, top: &Mount) -> Option<&Mount> {
        self.parent_of(top).filter(|parent| parent.0.mount_point == top.0.mount_point)
    }
}

impl Mount {
    /// Where it is mounted.
    pub fn dir(&self) -> PathBuf {
        OsString::from_vec(unescape(&self.0.mount_point.to_string_lossy())).into()
    }

    /// Whether it shows its whole file system, and not one file or directory of it.
    pub(crate) fn is_whole(&self) -> bool {
        self.0.root == "/"
    }

    /// The URL of a volume's disk.
    pub fn url(&self) -> String {
        super::backing::as_url(&self.source())
    }

    /// What is mounted, as the table spells it.
    pub fn source(&self) -> String {
        String::from_utf8_lossy(&unescape(self.0.mount_source.as_deref().unwrap_or_default())).into_owned()
    }

    /// Whether it is an Allmend volume.
    pub fn is_ours(&self) -> bool {
        OUR_TYPES.contains(&self.0.fs_type.as_str())
    }

    /// Whether the kernel lets other users in than the one who has mounted it.
    pub fn admits_others(&self) -> bool {
        self.0.super_options.contains_key("allow_other")
    }

    /// The flags that the kernel keeps for it, such as `ro` and `nosuid`.
    pub fn flags(&self) -> impl Iterator<Item = &str> {
        self.0.mount_options.keys().map(String::as_str)
    }

    /// Whether what is mounted on it also appears in other mount namespaces.
    pub(crate) fn is_shared(&self) -> bool {
        self.0.opt_fields.iter().any(|field| matches!(field, MountOptFields::Shared(_)))
    }

    pub(crate) fn connection(&self) -> Connection {
        let (major, minor) = self.0.majmin.split_once(':').unwrap_or_default();
        Connection { major: major.parse().unwrap_or_default(), minor: minor.parse().unwrap_or_default() }
    }

    pub(crate) fn is_of(&self, connection: Connection) -> bool {
        self.0.majmin == connection.to_string()
    }
}

/// The parser takes only text, and a path can be any bytes. So they get the escapes that the kernel gives to spaces.
fn escape_to_ascii(line: &[u8]) -> String {
    line.iter().fold(String::new(), |mut text, byte| {
        match byte.is_ascii() {
            true => text.push(char::from(*byte)),
            false => text += &format!("\\{byte:03o}"),
        }
        text
    })
}

/// Undoes the escapes of `mangle_path`, which the parser leaves in.
fn unescape(text: &str) -> Vec<u8> {
    let mut pieces = text.split('\\');
    let mut bytes = Vec::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        match piece.get(..3).and_then(|octal| u8::from_str_radix(octal, 8).ok()) {
            Some(byte) => bytes.extend([byte].into_iter().chain(piece.bytes().skip(3))),
            None => bytes.extend("\\".bytes().chain(piece.bytes())),
        }
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn volumes_of_both_types_are_found_whatever_bytes_their_directories_have() {
        let table = MountTable::parse(
            b"1 0 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n\
              garbled\n\
              2 1 0:50 / /my\\040farm\\134040\xff ro,nosuid - fuse.allmend iscsi://a:1 rw,user_id=0\n\
              3 1 7:2 / /b rw - fuseblk.allmend iscsi://b:1 rw,user_id=0\n",
        );
        let ours = table.iter().filter(|it| it.is_ours());
        let found = Vec::from_iter(ours.map(|it| (it.dir().into_os_string().into_vec(), it.source())));
        assert_eq!(
            found,
            [(b"/my farm\\040\xff".into(), "iscsi://a:1".into()), (b"/b".into(), "iscsi://b:1".into())]
        );
    }
}
