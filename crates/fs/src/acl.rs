//! POSIX ACLs: reading them, keeping them in step with the mode, and handing a directory's default down to
//! what is made in it. `permissions` enforces them.
//!
//! They are stored as Linux passes them: a version, then entries of tag, permissions and id.

use allmend_format::inode::FileKind;

use crate::inode::txn::Edit;
use crate::{Error, Result};

/// The extended attribute that holds a file's own ACL.
pub const ACCESS: &[u8] = allmend_format::item::ACCESS_ACL;
/// The extended attribute that holds the ACL which a directory hands down.
pub const DEFAULT: &[u8] = b"system.posix_acl_default";

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const ENTRY_BYTES: usize = 8;

/// The largest ACL. A new directory gets two copies of its parent's, and both must fit one transaction.
const BYTES_MAX: usize = 8192;

const OWNER: u8 = 0x01;
const NAMED_USER: u8 = 0x02;
const GROUP: u8 = 0x04;
const NAMED_GROUP: u8 = 0x08;
const MASK: u8 = 0x10;
const OTHERS: u8 = 0x20;

/// An ACL that is known to have the three entries which the mode mirrors.
pub struct Acl {
    bytes: Vec<u8>,
    /// Where in `bytes` the permissions of the owner, the group class and the others lie, in that order.
    classes: [usize; 3],
}

impl Acl {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let entries = bytes.strip_prefix(&VERSION).filter(|entries| entries.len() % ENTRY_BYTES == 0);
        let entries = entries.filter(|_| bytes.len() <= BYTES_MAX).ok_or(Error::Invalid)?;
        let find = |tag| {
            let index = entries.chunks(ENTRY_BYTES).position(|entry| entry[..2] == [tag, 0]);
            index.map(|index| VERSION.len() + index * ENTRY_BYTES + 2).ok_or(Error::Invalid)
        };
        Ok(Self {
            bytes: bytes.to_vec(),
            classes: [find(OWNER)?, find(MASK).or(find(GROUP))?, find(OTHERS)?],
        })
    }

    /// Checks what a caller has passed, as `posix_acl_valid` would. Before Linux 6.2 nothing else does.
    fn parse_new(bytes: &[u8]) -> Result<Self> {
        let acl = Self::parse(bytes)?;
        let tags: Vec<_> = acl.entries().map(|(tag, ..)| tag).collect();
        let is_named = |tag: &u8| [NAMED_USER, NAMED_GROUP].contains(tag);
        let is_valid = tags.is_sorted_by(|one, next| one < next || one == next && is_named(one))
            && acl.entries().all(|(tag, bits, _)| tag.is_power_of_two() && tag <= OTHERS && bits <= 7)
            && (tags.contains(&MASK) || !tags.iter().any(is_named));
        if is_valid { Ok(acl) } else { Err(Error::Invalid) }
    }

    /// The tag, the permissions and the id of each entry.
    fn entries(&self) -> impl Iterator<Item = (u8, u32, u32)> {
        let entries = self.bytes[VERSION.len()..].as_chunks::<ENTRY_BYTES>().0.iter();
        entries.map(|&[tag, _, low, high, id @ ..]| {
            (tag, u16::from_le_bytes([low, high]).into(), u32::from_le_bytes(id))
        })
    }

    /// The permissions of the entry that names `uid`, before the mask.
    pub fn of_user(&self, uid: u32) -> Option<u32> {
        self.entries().find(|&(tag, _, id)| tag == NAMED_USER && id == uid).map(|(_, bits, _)| bits)
    }

    /// Each group that has an entry, with its permissions before the mask. The file's group is `gid`.
    pub fn of_groups(&self, gid: u32) -> impl Iterator<Item = (u32, u32)> {
        self.entries().filter_map(move |(tag, bits, id)| match tag {
            GROUP => Some((gid, bits)),
            NAMED_GROUP => Some((id, bits)),
            _ => None,
        })
    }

    fn permissions(&self) -> u32 {
        self.classes.iter().fold(0, |permissions, at| permissions << 3 | u32::from(self.bytes[*at] & 7))
    }

    fn set_permissions(&mut self, permissions: u32) {
        for (at, shift) in self.classes.into_iter().zip([6, 3, 0]) {
            self.bytes[at] = (permissions >> shift & 7) as u8;
        }
    }

    /// Whether it says more than a mode can.
    fn is_extended(&self) -> bool {
        self.bytes.len() > VERSION.len() + self.classes.len() * ENTRY_BYTES
    }
}

impl Edit<'_> {
    /// Gives a file that has none the access ACL `bytes`, and the permissions that go with it.
    pub async fn set_access_acl(&mut self, bytes: &[u8]) -> Result<()> {
        if bytes.len() <= VERSION.len() {
            return Ok(());
        }
        let acl = Acl::parse_new(bytes)?;
        let special = self.fields().mode.get() & !0o777;
        self.set_permissions(special | acl.permissions());
        if acl.is_extended() { self.insert_xattr(ACCESS, bytes).await } else { Ok(()) }
    }

    /// Gives a directory that has none the default ACL `bytes`.
    pub async fn set_default_acl(&mut self, bytes: &[u8]) -> Result<()> {
        if bytes.len() <= VERSION.len() {
            return Ok(());
        }
        self.insert_xattr(DEFAULT, &Acl::parse_new(bytes)?.bytes).await
    }

    /// Brings the access ACL, if there is one, into line with permissions that have just changed.
    pub async fn fit_acl_to_mode(&mut self) -> Result<()> {
        let Some(bytes) = self.tree.xattr(ACCESS).await? else { return Ok(()) };
        let mut acl = Acl::parse(&bytes)?;
        acl.set_permissions(self.fields().mode.get());
        self.remove_xattr(ACCESS).await?;
        self.insert_xattr(ACCESS, &acl.bytes).await
    }

    /// Applies a directory's default ACL to this new file.
    pub async fn inherit_acl(&mut self, default: &[u8]) -> Result<()> {
        let mut acl = Acl::parse(default)?;
        acl.set_permissions(acl.permissions() & self.fields().mode.get());
        self.set_access_acl(&acl.bytes).await?;
        if self.fields().kind() == FileKind::Directory { self.set_default_acl(default).await } else { Ok(()) }
    }
}

/// The access ACL that says just what `mode` does.
pub fn acl_of_mode(mode: u32) -> bytes::Bytes {
    // The tags of the owner, the group and the others, after version 2.
    let entry = |(tag, shift): (u8, u32)| [tag, 0, (mode >> shift & 7) as u8, 0, 255, 255, 255, 255];
    [2, 0, 0, 0].into_iter().chain([(1, 6), (4, 3), (32, 0)].into_iter().flat_map(entry)).collect()
}
