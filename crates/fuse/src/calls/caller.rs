//! The sender of a request, for the file system to check once it has the file locked.
//!
//! A request names only a user and one group. Further groups and capabilities are looked up when they decide
//! something, once for each request. They are never remembered, since a thread may change them at any time.
//!
//! A thread outside our PID namespace cannot be looked up. But the kernel has let its call through, and that often
//! shows what its groups are. Where it does not, that verdict stands for as long as the file's permissions do.

use std::cell::OnceCell;

use allmend_fs::{ANY_GROUP, Caller, Capability, EXECUTE, FileId, Permissions, READ, WRITE};

use super::Adapter;
use crate::cache::inodes::Inode;
use crate::kernel::abi::{InHeader, Opcode};
use crate::kernel::request::Request;
use crate::kernel::{Credentials, Kernel};

pub struct Sender<'a> {
    kernel: &'a dyn Kernel,
    header: InHeader,
    credentials: OnceCell<Option<Credentials>>,
    /// The groups that the kernel's checks have shown it to be in, or not to be in.
    memberships: Vec<(u32, bool)>,
    /// The rights that those checks have allowed it, and by which permissions.
    verdicts: Vec<(u32, Permissions)>,
    /// Whether it has `CAP_FSETID`, if the request says so.
    pub keeps_set_id: Option<bool>,
    /// The directories of which the kernel may mark one dead if the call succeeds.
    pub doomed: Vec<FileId>,
}

impl Sender<'_> {
    /// The user and the group that the request names.
    pub fn ids(&self) -> (u32, u32) {
        (self.header.uid, self.header.gid)
    }

    pub fn thread(&self) -> u32 {
        self.header.thread
    }

    /// Root passes every check, so that shows nothing.
    fn is_unseen_user(&self) -> bool {
        self.header.thread == 0 && self.header.uid != 0
    }

    /// Notes that the kernel has allowed it these `rights` to `inode`, before it sent the request.
    pub fn has_passed(&mut self, inode: &Inode, rights: u32) {
        let (told, stored) = (inode.attributes.told(), &inode.attributes.rights);
        if self.is_unseen_user() && !stored.may_differ() {
            let judged_by = Permissions {
                mode: told.mode,
                uid: told.uid,
                gid: told.gid,
                acl: stored.acl.borrow().clone(),
            };
            self.memberships.extend(judged_by.memberships_needed(self.header.uid, self.header.gid, rights));
            // The kernel may have read a mode whose ACL has since been removed, and then found none.
            if judged_by.acl.is_some() || stored.last_change.get().is_none() {
                self.verdicts.push((rights, judged_by));
            }
        }
    }

    /// Notes that the kernel has let it give `inode` this `group`, and leave it set-group-ID (`setattr_prepare`).
    pub fn has_changed(&mut self, inode: &Inode, group: Option<u32>, is_set_gid: bool) {
        let (present, stored) = (inode.attributes.told().gid, &inode.attributes.rights);
        if !self.is_unseen_user() || stored.may_differ() {
            return;
        }
        // The kernel may have gone by the group from before the last change.
        let former = stored.last_change.get().map_or(present, |(_, gid)| gid);
        let shown = match group {
            Some(group) => (group != present && group != former).then_some(group),
            None => (is_set_gid && former == present).then_some(present),
        };
        self.memberships.extend(shown.map(|group| (group, true)));
    }

    fn credentials(&self) -> Option<&Credentials> {
        let InHeader { thread, uid, gid, .. } = self.header;
        self.credentials.get_or_init(|| self.kernel.credentials(thread, uid, gid)).as_ref()
    }
}

impl Caller for Sender<'_> {
    fn uid(&self) -> u32 {
        self.header.uid
    }

    fn is_in_group(&self, gid: u32) -> Option<bool> {
        if gid == self.header.gid {
            return Some(true);
        }
        let shown = || self.memberships.iter().find(|(group, _)| *group == gid).map(|(_, is_in)| *is_in);
        self.credentials().map(|known| known.groups.contains(&gid)).or_else(shown)
    }

    fn was_allowed(&self, permissions: &Permissions, rights: u32) -> bool {
        self.verdicts.iter().any(|(allowed, judged_by)| rights & !allowed == 0 && judged_by == permissions)
    }

    fn may_remove(&self, victim: Option<FileId>) -> bool {
        self.doomed.iter().all(|doomed| Some(*doomed) == victim)
    }

    fn is_capable(&self, capability: Capability, uid: u32, gid: u32) -> bool {
        // The request speaks only of the first user namespace.
        if let (Capability::Fsetid, Some(is_capable)) = (capability, self.keeps_set_id)
            && (is_capable || self.credentials().is_none_or(|known| known.mapped_ids.is_none()))
        {
            return is_capable;
        }
        // Where nothing more can be learned, only root is taken to be privileged.
        let Some(credentials) = self.credentials() else { return self.header.uid == 0 };
        let is_mapped = |ranges: &[std::ops::Range<u64>], id: u32| {
            capability != Capability::SysAdmin && ranges.iter().any(|range| range.contains(&id.into()))
        };
        credentials.capabilities >> capability as u32 & 1 != 0
            && credentials.mapped_ids.as_ref().is_none_or(|[users, groups]| {
                is_mapped(users, uid) && (gid == ANY_GROUP || is_mapped(groups, gid))
            })
    }
}

impl Adapter {
    pub(super) fn sender(&self, request: &Request) -> Sender<'_> {
        let mut sender = Sender {
            kernel: &*self.cache.kernel,
            header: request.header,
            credentials: OnceCell::new(),
            memberships: Vec::new(),
            verdicts: Vec::new(),
            keeps_set_id: None,
            doomed: Vec::new(),
        };
        let rights = match request.opcode() {
            Some(Opcode::Lookup) => EXECUTE,
            Some(Opcode::Opendir) => READ,
            Some(
                Opcode::Create
                | Opcode::Tmpfile
                | Opcode::Mknod
                | Opcode::Mkdir
                | Opcode::Symlink
                | Opcode::Link
                | Opcode::Unlink
                | Opcode::Rmdir
                | Opcode::Rename
                | Opcode::Rename2,
            ) => WRITE | EXECUTE,
            _ => 0,
        };
        if sender.is_unseen_user()
            && let Ok(inode) = self.inode(request.inode())
        {
            sender.has_passed(&inode, rights);
        }
        sender
    }
}
