//! The kernel's own checks of rights, which go by whatever attributes it has (`fuse_permission`).

use std::rc::Rc;

use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::Result;
use crate::inode::{Inode, stale};
use crate::kernel::Release;
use crate::process::Process;
use crate::walk::Path;
use crate::wire::{Opcode, ROOT, init, terminated};

pub const MAY_EXEC: u32 = 1;
pub const MAY_WRITE: u32 = 2;
pub const MAY_READ: u32 = 4;

/// What the kernel knows of an inode's ACL. No file has one here, but the kernel has to ask.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum CachedAcl {
    #[default]
    Unknown,
    /// The answer that this thread gets will be kept, unless it is forgotten meanwhile.
    BeingFetched(u32),
    Absent,
}

impl Process {
    /// `access`, with a mask of `R_OK`, `W_OK` and `X_OK`.
    pub async fn access(&self, path: Path<'_>, mask: u32) -> Result<()> {
        self.with_dentry(path, async |dentry| {
            let inode = dentry.positive();
            if self.kernel.checks_permissions() {
                return self.permission(&inode, mask).await;
            }
            if mask & MAY_EXEC != 0 && !inode.is_directory() && self.is_stale(&inode, stale::OWNER_AND_MODE) {
                self.getattr(&inode, None).await?;
            }
            self.send(Opcode::Access, inode.nodeid, &[[mask, 0].as_bytes()]).await.map(drop)
        })
        .await
    }

    /// It fetches attributes if they are stale, or before it refuses. It then judges by what the inode has, even
    /// if the reply was discarded.
    pub(crate) async fn permission(&self, inode: &Rc<Inode>, mask: u32) -> Result<()> {
        if !self.kernel.checks_permissions() {
            return Ok(());
        }
        if !self.is_stale(inode, stale::OWNER_AND_MODE) {
            match self.judge(inode, mask).await {
                Err(Errno::ACCESS) => {}
                verdict => return verdict,
            }
        }
        self.thread.is_checking.set(true);
        let fetched = self.getattr(inode, None).await;
        self.thread.is_checking.set(false);
        fetched?;
        self.judge(inode, mask).await
    }

    /// `generic_permission`.
    async fn judge(&self, inode: &Inode, mask: u32) -> Result<()> {
        let (attr, caller) = (inode.attr(), self.credentials());
        if attr.uid != caller.uid && attr.mode & 0o070 != 0 && self.kernel.has(init::POSIX_ACL) {
            self.fetch_acl(inode).await?;
        }
        let shift =
            [(attr.uid == caller.uid, 6), (attr.gid == caller.gid, 3)].into_iter().find(|class| class.0);
        let granted = attr.mode >> shift.map_or(0, |(_, shift)| shift);
        let overrides =
            caller.is_root() && (attr.is_directory() || mask & MAY_EXEC == 0 || attr.mode & 0o111 != 0);
        if mask & !granted == 0 || overrides { Ok(()) } else { Err(Errno::ACCESS) }
    }

    /// `get_inode_acl`.
    async fn fetch_acl(&self, inode: &Inode) -> Result<()> {
        let mine = CachedAcl::BeingFetched(self.pid());
        match inode.acl.get() {
            // The root is made before `INIT` has agreed on ACLs, and so never keeps one (`fuse_init_inode`).
            _ if inode.nodeid == ROOT && self.kernel.since(Release(6, 2)) => {}
            CachedAcl::Absent => return Ok(()),
            CachedAcl::Unknown => inode.acl.set(mine),
            CachedAcl::BeingFetched(_) => {}
        }
        let outcome = self.expect_no_xattr(inode, "system.posix_acl_access", 4096).await;
        if inode.acl.get() == mine {
            inode.acl.set(if outcome.is_ok() { CachedAcl::Absent } else { CachedAcl::Unknown });
        }
        outcome
    }

    /// `cap_inode_need_killpriv`, which ignores errors.
    pub(crate) async fn look_for_privileges(&self, inode: &Inode) {
        _ = self.expect_no_xattr(inode, "security.capability", 0).await;
    }

    /// `file_remove_privs`.
    pub(crate) async fn remove_privileges(&self, inode: &Inode) {
        if !inode.has_no_privileges.get() {
            self.look_for_privileges(inode).await;
            inode.has_no_privileges.set(self.kernel.has(init::HANDLE_KILLPRIV_V2));
        }
    }

    async fn expect_no_xattr(&self, inode: &Inode, name: &str, size: u32) -> Result<()> {
        match self.send(Opcode::Getxattr, inode.nodeid, &[[size, 0].as_bytes(), &terminated(name)]).await {
            Ok(_) => panic!("node {} has {name}, which nobody set", inode.nodeid),
            Err(Errno::NODATA | Errno::NOSYS) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    /// `inode_owner_or_capable`, which never asks the server.
    pub(crate) fn owns(&self, inode: &Inode) -> bool {
        self.credentials().is_root() || self.credentials().uid == inode.attr().uid
    }

    /// `may_create`.
    pub(crate) async fn may_create(&self, directory: &Rc<Inode>) -> Result<()> {
        if directory.is_dead.get() {
            return Err(Errno::NOENT);
        }
        self.permission(directory, MAY_WRITE | MAY_EXEC).await
    }

    /// `may_delete`.
    pub(crate) async fn may_delete(
        &self,
        directory: &Rc<Inode>,
        victim: &Inode,
        as_directory: bool,
    ) -> Result<()> {
        self.permission(directory, MAY_WRITE | MAY_EXEC).await?;
        let is_sticky = self.kernel.checks_permissions() && directory.attr().mode & libc::S_ISVTX != 0;
        match (as_directory, victim.is_directory()) {
            _ if is_sticky && !self.owns(victim) && !self.owns(directory) => Err(Errno::PERM),
            (true, false) => Err(Errno::NOTDIR),
            (false, true) => Err(Errno::ISDIR),
            _ if directory.is_dead.get() => Err(Errno::NOENT),
            _ => Ok(()),
        }
    }
}
