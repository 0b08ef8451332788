//! Who may do what to a file, by the rules of a local Linux file system.
//!
//! The kernel checks first, but another node can change the file before the request is served. So every check is
//! made again here, against [`Permissions`] that were read under the file's lock. What cannot be learned about a
//! caller counts against it.

use allmend_format::FileId;
use allmend_format::inode::{FileFlags, Inode as Fields};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::acl::{self, Acl};
use crate::inode::tree::Tree;
use crate::inode::{Inode, Shared};
use crate::{Error, Fs, Result};

/// The right to read a file or to list a directory.
pub const READ: u32 = 4;
/// The right to write a file or to change a directory's names.
pub const WRITE: u32 = 2;
/// The right to run a file or to search a directory.
pub const EXECUTE: u32 = 1;
/// Beside [`WRITE`], says of an open that it is only to append.
pub const TO_APPEND: u32 = 8;

/// Stands for the group of a file where that does not matter.
pub const ANY_GROUP: u32 = u32::MAX;
/// An owner that no user namespace maps. Only a caller in the first has capabilities over such a file.
const NO_USER: u32 = u32::MAX;

/// The credentials behind one call. Groups and capabilities may be costly to find, so they are asked for only
/// where they decide.
pub trait Caller {
    /// The user.
    fn uid(&self) -> u32;

    /// Whether it is a member of `gid`, or `None` if that cannot be told.
    fn is_in_group(&self, gid: u32) -> Option<bool>;

    /// Whether it surely has `capability` over a file of this owner and group.
    fn is_capable(&self, capability: Capability, uid: u32, gid: u32) -> bool;

    /// Whether the call may remove or replace the directory `victim`, or else rename onto a name that is free. A
    /// kernel marks as dead the directory that it has looked up, so that one must be the one to go.
    fn may_remove(&self, _victim: Option<FileId>) -> bool {
        true
    }

    /// The files from which alone its removal or rename may take the name, if it cares. With another it fails with
    /// [`Error::OtherFile`]. No owner could be told that, so such a call fetches its directories.
    fn means(&self) -> Option<&[FileId]> {
        None
    }

    /// Whether the call has the [`Turn`](crate::Turn), or needs none. If not, a rename that turns out to move a directory which
    /// other kernels may have, or a file that they have open, fails with [`Error::Displaced`] unless it gets its [`Caller::followers`].
    fn has_turn(&self) -> bool {
        true
    }

    /// Where such a rename is to gather the nodes that pledge to follow it, if it may do without the turn.
    fn followers(&self) -> Option<&std::rc::Rc<crate::Followers>> {
        None
    }

    /// Whether reads of a file wait while it writes there. The write then fails with [`Error::SilentPages`] instead of waiting.
    fn holds_up_reads(&self) -> bool {
        false
    }

    /// Whether its write must be durable before any other call of this node sees it.
    fn withholds_write(&self) -> bool {
        false
    }

    /// Whether each of its earlier changes was durable when it returned.
    fn has_left_nothing_unconfirmed(&self) -> bool {
        false
    }
}

/// The capabilities that bear on files, numbered as in Linux.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "see capabilities(7)")]
pub enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
    SysAdmin = 21,
    Setfcap = 31,
    LinuxImmutable = 9,
}

/// A caller with every capability.
pub struct Root;

impl Caller for Root {
    fn uid(&self) -> u32 {
        0
    }

    fn is_in_group(&self, gid: u32) -> Option<bool> {
        Some(gid == 0)
    }

    fn is_capable(&self, _: Capability, _: u32, _: u32) -> bool {
        true
    }
}

/// A caller with one user, one group and no capability.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "as in `struct cred`")]
pub struct User {
    pub uid: u32,
    pub gid: u32,
}

impl Caller for User {
    fn uid(&self) -> u32 {
        self.uid
    }

    fn is_in_group(&self, gid: u32) -> Option<bool> {
        Some(gid == self.gid)
    }

    fn is_capable(&self, _: Capability, _: u32, _: u32) -> bool {
        false
    }
}

/// All that decides who may use one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `struct stat`")]
#[serde(from = "Sent", into = "Sent")]
pub struct Permissions {
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    /// The access ACL, if it says more than the mode.
    pub acl: Option<Bytes>,
    pub flags: FileFlags,
}

/// [`Permissions`] between nodes. The flags lie above the mode.
type Sent = (u32, u32, u32, Option<Bytes>);

impl From<Permissions> for Sent {
    fn from(Permissions { mode, uid, gid, acl, flags }: Permissions) -> Self {
        (mode | flags.bits() << 16, uid, gid, acl)
    }
}

impl From<Sent> for Permissions {
    fn from((mode, uid, gid, acl): Sent) -> Self {
        Self { mode: mode & 0xffff, uid, gid, acl, flags: FileFlags::from_bits_truncate(mode >> 16) }
    }
}

impl Permissions {
    pub(crate) fn new(fields: &Fields, acl: Option<Bytes>) -> Self {
        Self {
            mode: fields.mode.get(),
            uid: fields.uid.get(),
            gid: fields.gid.get(),
            acl,
            flags: fields.file_flags(),
        }
    }

    /// Fails if the file has any of these `flags`. They bind every caller.
    pub(crate) fn expect_none_of(&self, flags: FileFlags) -> Result<()> {
        if self.flags.intersects(flags) { Err(Error::NotPermitted) } else { Ok(()) }
    }

    /// Fails unless `caller` may give the file these `flags` (`fileattr_set_prepare`).
    pub(crate) fn check_new_flags(&self, caller: &dyn Caller, flags: FileFlags) -> Result<()> {
        self.check_owner(caller)?;
        let is_allowed = !(self.flags ^ flags).intersects(FileFlags::PROTECTING)
            || caller.is_capable(Capability::LinuxImmutable, NO_USER, ANY_GROUP);
        if is_allowed { Ok(()) } else { Err(Error::NotPermitted) }
    }

    /// [`Self::check`] for an open, whose `rights` may have [`TO_APPEND`].
    pub(crate) fn check_open(&self, caller: &dyn Caller, rights: u32) -> Result<()> {
        self.check(caller, rights & !TO_APPEND)?;
        if rights & (WRITE | TO_APPEND) == WRITE {
            self.expect_none_of(FileFlags::APPEND_ONLY)
        } else {
            Ok(())
        }
    }

    /// Fails unless `caller` has all the `rights`, which are made of [`READ`], [`WRITE`] and [`EXECUTE`].
    pub fn check(&self, caller: &dyn Caller, rights: u32) -> Result<()> {
        if rights & WRITE != 0 {
            self.expect_none_of(FileFlags::IMMUTABLE)?;
        }
        let is_directory = self.mode & libc::S_IFMT == libc::S_IFDIR;
        let only_looks = if is_directory { rights & WRITE == 0 } else { rights == READ };
        let is_runnable = is_directory || rights & EXECUTE == 0 || self.mode & 0o111 != 0;
        let is_allowed = self.grants(caller, rights)
            || only_looks && self.yields_to(caller, Capability::DacReadSearch)
            || is_runnable && self.yields_to(caller, Capability::DacOverride);
        if is_allowed { Ok(()) } else { Err(Error::Denied) }
    }

    /// Fails unless `caller` owns the file, or may act as if it did.
    pub fn check_owner(&self, caller: &dyn Caller) -> Result<()> {
        // In a user namespace the file's group need not be mapped.
        self.check_owner_strictly(caller).or_else(|refusal| {
            if caller.is_capable(Capability::Fowner, self.uid, ANY_GROUP) { Ok(()) } else { Err(refusal) }
        })
    }

    /// The same for a sticky directory's check, for which it must be.
    fn check_owner_strictly(&self, caller: &dyn Caller) -> Result<()> {
        let is_allowed = caller.uid() == self.uid || self.yields_to(caller, Capability::Fowner);
        if is_allowed { Ok(()) } else { Err(Error::NotPermitted) }
    }

    /// Fails unless `caller` may add names to this directory, and remove those that no sticky bit protects.
    pub fn check_change(&self, caller: &dyn Caller) -> Result<()> {
        self.check(caller, WRITE | EXECUTE)
    }

    /// Fails unless `caller` may take a name of `victim` out of this directory.
    pub fn check_removal(&self, caller: &dyn Caller, victim: &Permissions) -> Result<()> {
        self.check_change(caller)?;
        self.expect_none_of(FileFlags::APPEND_ONLY)?;
        victim.expect_none_of(FileFlags::PROTECTING)?;
        if self.is_sticky() && caller.uid() != self.uid {
            victim.check_owner_strictly(caller)
        } else {
            Ok(())
        }
    }

    /// Fails unless `caller` may give the file another name. This is Linux's `protected_hardlinks`: nobody can
    /// keep a file of somebody else's alive that he could not have read and written.
    pub fn check_link(&self, caller: &dyn Caller) -> Result<()> {
        self.expect_none_of(FileFlags::PROTECTING)?;
        let is_plain = self.mode & libc::S_IFMT == libc::S_IFREG
            && self.mode & libc::S_ISUID == 0
            && !self.is_set_gid_program();
        self.check_owner(caller).or_else(|refusal| match is_plain {
            true => self.check(caller, READ | WRITE).or(Err(refusal)),
            false => Err(refusal),
        })
    }

    /// Whether the sticky bit is set.
    pub fn is_sticky(&self) -> bool {
        self.mode & libc::S_ISVTX != 0
    }

    /// Whether `caller` has `capability` over this file.
    pub fn yields_to(&self, caller: &dyn Caller, capability: Capability) -> bool {
        caller.is_capable(capability, self.uid, self.gid)
    }

    /// Whether `caller` may leave the set-group-ID bit on the file.
    pub fn may_keep_set_gid(&self, caller: &dyn Caller) -> bool {
        caller.is_in_group(self.gid) == Some(true) || self.yields_to(caller, Capability::Fsetid)
    }

    /// The mode once `caller` has changed the file's contents or its owner without the right to keep set-ID bits.
    pub fn mode_without_privileges(&self, caller: &dyn Caller) -> u32 {
        let loses_set_gid =
            self.mode & libc::S_ISGID != 0 && (self.is_set_gid_program() || !self.may_keep_set_gid(caller));
        self.mode & !(libc::S_ISUID | if loses_set_gid { libc::S_ISGID } else { 0 })
    }

    /// The mode once `caller` has changed the file's contents.
    pub(crate) fn mode_after_write(&self, caller: &dyn Caller) -> u32 {
        let has_privileges = self.mode & (libc::S_ISUID | libc::S_ISGID) != 0;
        match has_privileges && !caller.is_capable(Capability::Fsetid, NO_USER, ANY_GROUP) {
            true => self.mode_without_privileges(caller),
            false => self.mode,
        }
    }

    fn is_set_gid_program(&self) -> bool {
        self.mode & libc::S_ISGID != 0 && self.mode & libc::S_IXGRP != 0
    }

    /// Whether the mode and the ACL give `caller` the `rights`, without regard to its capabilities.
    fn grants(&self, caller: &dyn Caller, rights: u32) -> bool {
        let suffices = |bits: u32| bits & rights == rights;
        if caller.uid() == self.uid {
            return suffices(self.mode >> 6);
        }
        let by_group = |groups: &[(u32, bool)]| grants_by_group(caller, groups, suffices(self.mode));
        // Like `acl_permission_check`, this ignores an ACL whose mask is empty.
        let mask = self.mode >> 3 & 7;
        let acl = match self.acl.as_deref().filter(|_| mask != 0).map(Acl::parse) {
            None => return by_group(&[(self.gid, suffices(mask))]),
            Some(Err(_)) => return false,
            Some(Ok(acl)) => acl,
        };
        match acl.of_user(caller.uid()) {
            Some(bits) => suffices(bits & mask),
            None => by_group(&Vec::from_iter(
                acl.of_groups(self.gid).map(|(gid, bits)| (gid, suffices(bits & mask))),
            )),
        }
    }
}

/// A caller who is in any of the `groups` needs one that suffices. The rest count as `others`.
fn grants_by_group(caller: &dyn Caller, groups: &[(u32, bool)], others: bool) -> bool {
    let is_in = |gid, answer| caller.is_in_group(gid) == Some(answer);
    others && groups.iter().all(|&(gid, suffices)| suffices || is_in(gid, false))
        || groups.iter().any(|&(gid, suffices)| suffices && is_in(gid, true))
}

impl Inode {
    /// The file's permissions, if its ACL has been read since it last changed.
    pub fn known_permissions(&self) -> Option<Permissions> {
        let (fields, acl) = (self.fields(), self.acl.borrow().clone()?);
        Some(Permissions::new(&fields, acl))
    }
}

impl Shared {
    /// The file's permissions, which hold for as long as it stays locked.
    pub async fn permissions(&self, fs: &Fs) -> Result<Permissions> {
        if self.acl.borrow().is_none() {
            let acl = Box::pin(Tree::of(fs, self).xattr(acl::ACCESS)).await?;
            self.acl.replace(Some(acl.map(Bytes::from)));
        }
        Ok(self.known_permissions().expect("the ACL has just been read"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: User = User { uid: 10, gid: 99 };
    const MEMBER: User = User { uid: 11, gid: 20 };
    const STRANGER: User = User { uid: 12, gid: 99 };

    /// A caller of whom only the user is known.
    struct Unseen;

    impl Caller for Unseen {
        fn uid(&self) -> u32 {
            13
        }

        fn is_in_group(&self, _: u32) -> Option<bool> {
            None
        }

        fn is_capable(&self, _: Capability, _: u32, _: u32) -> bool {
            false
        }
    }

    fn file(mode: u32) -> Permissions {
        (libc::S_IFREG | mode, OWNER.uid, MEMBER.gid, None).into()
    }

    #[test]
    fn only_the_first_class_that_fits_counts() {
        let readers = |mode| [OWNER, MEMBER, STRANGER].map(|user| file(mode).check(&user, READ).is_ok());
        assert_eq!(readers(0o400), [true, false, false]);
        assert_eq!(readers(0o044), [false, true, true]);
        assert_eq!(readers(0o404), [true, false, true]);
    }

    #[test]
    fn a_caller_whose_groups_are_unknown_gets_only_what_it_would_get_either_way() {
        let may_read = |mode| file(mode).check(&Unseen, READ).is_ok();
        assert_eq!([0o644, 0o640, 0o604].map(may_read), [true, false, false]);
    }

    #[test]
    fn not_even_root_runs_a_file_that_nobody_may_run() {
        assert!(file(0o000).check(&Root, READ | WRITE).is_ok());
        assert!(file(0o666).check(&Root, EXECUTE).is_err());
        assert!(file(0o001).check(&Root, EXECUTE).is_ok());
    }

    #[test]
    fn set_group_id_survives_only_a_members_write_to_a_file_that_is_no_program() {
        let after = |mode, user: User| file(mode).mode_after_write(&user) & 0o7000;
        assert_eq!([after(0o6666, MEMBER), after(0o6666, STRANGER), after(0o6676, MEMBER)], [0o2000, 0, 0]);
        assert_eq!(file(0o6777).mode_after_write(&Root) & 0o7000, 0o6000);
    }
}
