//! A directory in the middle of a deep path, whose mode, owner or ACL decides whether a stranger may pass.
//!
//! To the checker a gate is one word, and is open when that word is odd.

use std::fs::File;
use std::io;

use rand::Rng;
use rustix::fs::{AtFlags, Mode, OFlags, Uid, XattrFlags};

use super::client::{Client, Step};
use super::posix::{open_at, stat_at};
use crate::history::{Answer, Call, Object, Stamp, Via};
use crate::sys;

/// A user and a group that own nothing else. It is odd, so a gate that it owns is open.
pub const STRANGER: u32 = 65_533;
pub const ACL: &str = "system.posix_acl_access";
/// Where the stranger's permissions are in [`acl`].
const ACL_STRANGER_AT: usize = 14;
/// What lies beyond each gate.
const BEYOND: &str = "d/e";

/// What opens and shuts a gate.
#[derive(Clone, Copy, PartialEq)]
pub enum Latch {
    Mode,
    Owner,
    Acl,
}

/// An ACL, as the kernel encodes it, that gives the stranger `permissions` and all but the owner nothing.
pub fn acl(permissions: u16) -> Vec<u8> {
    const NO_ID: u32 = u32::MAX;
    // The owner, one user, the group, the mask and the others.
    let entries = [(1, 7, NO_ID), (2, permissions, STRANGER), (4, 0, NO_ID), (16, 7, NO_ID), (32, 0, NO_ID)];
    let encode = |(tag, permissions, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    2u32.to_le_bytes().into_iter().chain(entries.into_iter().flat_map(encode)).collect()
}

impl Latch {
    /// The word that stands for a setting drawn from `stamp`.
    fn word(self, stamp: Stamp, open: bool) -> u32 {
        match (self, open) {
            (Self::Mode, _) => 0o600 | stamp << 1 & 0o066 | if open { 0o111 } else { 0 },
            (Self::Owner, true) => STRANGER,
            (Self::Owner, false) => stamp << 1,
            (Self::Acl, _) => stamp & 0o6 | u32::from(open),
        }
    }

    fn set(self, root: &File, path: &str, word: u32) -> io::Result<()> {
        Ok(match self {
            Self::Mode => rustix::fs::chmodat(root, path, Mode::from_raw_mode(word), AtFlags::empty()),
            Self::Owner => rustix::fs::chownat(root, path, Some(Uid::from_raw(word)), None, AtFlags::empty()),
            Self::Acl => {
                let dir = open_at(root, path, OFlags::RDONLY)?;
                rustix::fs::fsetxattr(dir, ACL, &acl(word as u16), XattrFlags::empty())
            }
        }?)
    }

    fn get(self, root: &File, path: &str) -> io::Result<u32> {
        Ok(match self {
            Self::Mode => stat_at(root, path)?.st_mode & 0o7777,
            Self::Owner => stat_at(root, path)?.st_uid,
            Self::Acl => {
                let mut value = acl(0);
                rustix::fs::fgetxattr(open_at(root, path, OFlags::RDONLY)?, ACL, &mut value[..])?;
                value[ACL_STRANGER_AT].into()
            }
        })
    }
}

impl Client {
    pub fn make_gate(&mut self, object: Object, latch: Latch, path: &str) -> Step {
        self.make_dirs(&format!("{path}/{BEYOND}"))?;
        self.set_mode(path, Mode::RWXU)?;
        self.set_gate(object, latch, path)?;
        self.sync_dir(path)
    }

    pub fn set_gate(&mut self, object: Object, latch: Latch, path: &str) -> Step {
        let (word, root) = (latch.word(self.load.stamp(), self.rng.random()), self.root.clone());
        self.call(object, Call::Set(word), || latch.set(&root, path, word).map(|()| Answer::Done)).map(drop)
    }

    /// Walks through the gate as a stranger, or looks at its setting.
    pub fn try_gate(&mut self, object: Object, latch: Latch, path: &str, way: u32) -> Step {
        let (root, beyond) = (self.root.clone(), format!("{path}/{BEYOND}"));
        if way.is_multiple_of(4) {
            let get = || latch.get(&root, path).map(Answer::Value);
            return self.call(object, Call::Get(Via::Stat), get).map(drop);
        }
        let walk = || match way % 4 {
            1 => open_at(&root, &beyond, OFlags::RDONLY).map(drop),
            _ => stat_at(&root, &beyond).map(drop),
        };
        let pass = || match sys::as_user(STRANGER, walk) {
            Err(error) if error.raw_os_error() == Some(libc::EACCES) => Ok(Answer::Denied),
            walked => walked.map(|()| Answer::Done),
        };
        self.call(object, Call::Pass, pass).map(drop)
    }
}
