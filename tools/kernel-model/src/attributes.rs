//! `stat`, and the calls that change attributes (`fuse_update_get_attr` and `fuse_do_setattr`).

use std::rc::Rc;

use rustix::io::Errno;
use zerocopy::IntoBytes;

use crate::Result;
use crate::dcache::Dentry;
use crate::inode::{Inode, stale};
use crate::kernel::{Expiry, Release};
use crate::open::File;
use crate::pages::touched_by;
use crate::permission::MAY_WRITE;
use crate::process::Process;
use crate::walk::Path;
use crate::wire::{Attr, AttrOut, GETATTR_FH, GetattrIn, Opcode, SetattrIn, fattr, init};

/// A change of one attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// `chmod`.
    Mode(u32),
    /// `chown`, which leaves the group.
    Owner(u32),
    /// `truncate`.
    Size(u64),
    /// `utimensat` of the time of modification, in seconds.
    Modified(i64),
}

impl Process {
    /// `stat`.
    pub async fn stat(&self, path: Path<'_>) -> Result<Attr> {
        let stat = self.with_dentry(path, async |dentry| self.stat_inode(&dentry.positive()).await);
        self.shown_as(crate::Call::Stat, stat).await
    }

    /// `fstat`. Its request does not name the open file.
    pub async fn fstat(&self, file: &File) -> Result<Attr> {
        self.stat_inode(&file.0.inode).await
    }

    /// `open_by_handle_at` and `statx`, with `AT_STATX_FORCE_SYNC` or else `AT_STATX_DONT_SYNC`.
    pub async fn stat_by_handle(&self, nodeid: u64, forces: bool) -> Result<Attr> {
        let inode = self.find_by_handle(nodeid).await?.positive();
        let attr = if forces { self.getattr(&inode, None).await? } else { inode.attr() };
        self.kernel.preempt().await;
        Ok(attr)
    }

    /// `open_by_handle_at`, and an `lseek` to data, whose result is of no use.
    pub async fn lock_by_handle(&self, nodeid: u64) -> Result<()> {
        let file = self.open_existing(self.find_by_handle(nodeid).await?, libc::O_RDONLY).await?;
        let _exclusive = file.0.inode.lock.write().await;
        let arguments = [file.0.handle.fh, 0, libc::SEEK_DATA as u64];
        _ = self.send(Opcode::Lseek, nodeid, &[arguments.as_bytes()]).await;
        Ok(())
    }

    /// `lseek` to the end.
    pub async fn seek_end(&self, file: &File) -> Result<u64> {
        let _exclusive = file.0.inode.lock.write().await;
        self.update_attributes(file, stale::SIZE).await?;
        Ok(file.0.inode.size())
    }

    /// `chmod`, `chown`, `truncate` or `utimensat`.
    pub async fn change(&self, path: Path<'_>, change: Change) -> Result<()> {
        let call = self.with_dentry(path, async |dentry| {
            if let Change::Size(_) = change {
                if dentry.positive().is_directory() {
                    return Err(Errno::ISDIR);
                }
                self.permission(&dentry.positive(), MAY_WRITE).await?;
            }
            self.notify_change(dentry, change, None).await
        });
        let shown = if matches!(change, Change::Size(_)) { crate::Call::Other } else { crate::Call::Change };
        self.shown_as(shown, call).await
    }

    /// `fchmod`, `fchown`, `ftruncate` or `futimens`. Only a truncation names the open file.
    pub async fn change_open(&self, file: &File, change: Change) -> Result<()> {
        match change {
            Change::Size(_) if !file.is_writable() => Err(Errno::INVAL),
            Change::Size(_) => self.notify_change(&file.0.dentry, change, Some(file)).await,
            _ => self.notify_change(&file.0.dentry, change, None).await,
        }
    }

    /// A `stat` that has to ask returns what the reply says, whether or not the inode takes it.
    async fn stat_inode(&self, inode: &Rc<Inode>) -> Result<Attr> {
        self.kernel.preempt().await;
        if !self.is_stale(inode, stale::ALL) {
            return Ok(inode.attr());
        }
        let mut attr = self.getattr(inode, None).await?;
        if attr.size > inode.size() && !attr.is_directory() && self.kernel.since(Release(7, 3)) {
            // This is inferred from what that release does: it shows no size whose pages might be wrong.
            match inode.is_growing.get() {
                true => attr.size = inode.size(),
                false => self.kernel.invalidate_pages(inode, touched_by(inode.size()..attr.size)).await,
            }
        }
        Ok(attr)
    }

    pub(crate) fn is_stale(&self, inode: &Inode, wanted: u8) -> bool {
        let cached = inode.cached();
        cached.stale & wanted != 0 || self.kernel.has_passed(cached.expiry)
    }

    /// `fuse_update_attributes`. Its callers go on with what the inode has, even if the reply was discarded.
    pub(crate) async fn update_attributes(&self, file: &File, wanted: u8) -> Result<Option<Attr>> {
        let inode = &file.0.inode;
        if self.is_stale(inode, if self.kernel.since(Release(5, 16)) { wanted } else { !stale::ATIME }) {
            return self.getattr(inode, Some(file).filter(|_| !inode.is_directory())).await.map(Some);
        }
        Ok(None)
    }

    /// `fuse_do_getattr`.
    pub(crate) async fn getattr(&self, inode: &Rc<Inode>, file: Option<&File>) -> Result<Attr> {
        inode.acl.take();
        let (kernel, asked) = (&self.kernel, self.kernel.inodes.asking());
        let arguments = file.map(|file| GetattrIn { flags: GETATTR_FH, padding: 0, fh: file.0.handle.fh });
        let reply: AttrOut =
            self.ask(Opcode::Getattr, inode.nodeid, &[arguments.unwrap_or_default().as_bytes()]).await?;
        let expiry = kernel.expiry(reply.attr_valid, reply.attr_valid_nsec);
        kernel.change_attributes(inode, reply.attr, expiry, Some(asked)).await;
        Ok(reply.attr)
    }

    /// `notify_change` and `setattr_prepare`.
    pub(crate) async fn notify_change(
        &self,
        dentry: &Dentry,
        change: Change,
        file: Option<&File>,
    ) -> Result<()> {
        let inode = dentry.positive();
        if matches!(change, Change::Size(_)) && !inode.has_no_privileges.get() {
            self.look_for_privileges(&inode).await;
        }
        let _exclusive = inode.lock.write().await;
        if matches!(change, Change::Owner(_)) && !inode.is_directory() {
            self.look_for_privileges(&inode).await;
        }
        let is_allowed = match change {
            Change::Size(_) => true,
            Change::Mode(_) | Change::Modified(_) => self.owns(&inode),
            Change::Owner(uid) => {
                self.credentials().is_root() || (self.owns(&inode) && uid == inode.attr().uid)
            }
        };
        if !is_allowed && self.kernel.checks_permissions() {
            return Err(Errno::PERM);
        }
        self.setattr(&inode, change, file).await?;
        inode.acl.take();
        if inode.is_directory() && matches!(change, Change::Mode(_)) {
            dentry.expiry.set(Expiry::default());
        }
        Ok(())
    }

    /// `fuse_do_setattr`. The inode takes the reply's attributes however late that is.
    pub(crate) async fn setattr(&self, inode: &Rc<Inode>, change: Change, file: Option<&File>) -> Result<()> {
        let kernel = &self.kernel;
        let mut paused = None;
        if let Change::Size(size) = change {
            paused = Some(kernel.pause_writeback(inode).await);
            inode.size_is_unstable.set(true);
            inode.is_growing.set(size > inode.size());
        }
        let (asked, arguments) = (kernel.inodes.asking(), self.setattr_arguments(inode, change, file));
        let reply = self.ask::<AttrOut>(Opcode::Setattr, inode.nodeid, &[arguments.as_bytes()]).await;
        let old_size = inode.size();
        if let Ok(reply) = reply {
            let is_overtaken = inode.was_touched_since(asked) && kernel.since(Release(6, 16));
            let expiry = kernel.expiry(reply.attr_valid, reply.attr_valid_nsec);
            inode.note_told(reply.attr);
            inode.store(reply.attr, if is_overtaken { Expiry::default() } else { expiry });
        }
        if matches!(reply, Err(Errno::INTR)) {
            inode.invalidate(stale::ALL);
        }
        inode.is_growing.set(false);
        drop(paused);
        if !inode.is_directory() && old_size != inode.size() {
            let size = inode.size();
            kernel.preempt().await;
            kernel.clear_past_the_end(inode, old_size, size).await;
            kernel.truncate_pages(inode, size..u64::MAX).await;
            kernel.invalidate_pages(inode, 0..u64::MAX).await;
        }
        inode.size_is_unstable.set(false);
        reply.map(drop)
    }

    /// `iattr_to_fattr`.
    fn setattr_arguments(&self, inode: &Inode, change: Change, file: Option<&File>) -> SetattrIn {
        let kill = |applies| {
            if applies && self.kernel.has(init::HANDLE_KILLPRIV_V2) { fattr::KILL_SUIDGID } else { 0 }
        };
        let none = SetattrIn::default();
        match change {
            Change::Mode(mode) => {
                SetattrIn { valid: fattr::MODE, mode: mode | inode.attr().mode & libc::S_IFMT, ..none }
            }
            Change::Owner(uid) => SetattrIn { valid: fattr::UID | kill(!inode.is_directory()), uid, ..none },
            Change::Modified(mtime) => SetattrIn { valid: fattr::MTIME, mtime, ..none },
            Change::Size(size) => {
                let valid = fattr::SIZE | fattr::LOCKOWNER | kill(!self.credentials().is_root());
                let (valid, fh) = file.map_or((valid, 0), |file| (valid | fattr::FH, file.0.handle.fh));
                SetattrIn { valid, fh, size, lock_owner: self.lock_owner(), ..none }
            }
        }
    }
}
