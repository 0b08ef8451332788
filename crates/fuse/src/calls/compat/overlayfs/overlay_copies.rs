//! An overlay's copies of a file's size, mode and owner.
//!
//! It takes them from the kernel's inode when it finds a name, and again only after a change through that name
//! (`ovl_copyattr`). It checks its callers' rights by them, and the kernel ends a `copy_file_range` at that size.
//!
//! So the inode is brought up to date just before the first copy. A file's other names have inodes of their own, whose copies
//! nothing can reach. Where one of those may be old, the node checks again what the overlay has decided.

use allmend_fs::{Caller, Capability, READ};
use rustix::io::Errno;

use crate::cache::inodes::{File, Inode, OverlaysCopy};
use crate::calls::handles::{Counted, rights_for};
use crate::calls::{Adapter, errno};
use crate::protocol::abi::{Opcode, OpenIn, SetattrIn, XattrIn, set};
use crate::protocol::request::Request;

/// Whether an overlay asks for the attribute `name` of each file that it has found, before it takes its copies.
pub fn is_metacopy_mark(name: &[u8]) -> bool {
    matches!(name, b"trusted.overlay.metacopy" | b"user.overlay.metacopy")
}

fn is_copied_beside(inode: &Inode, other: &Inode) -> bool {
    other.id != inode.id && other.overlays_copy.get() != OverlaysCopy::Untaken
}

pub fn outdates_copies(opcode: Opcode, inode: &Inode) -> bool {
    use Opcode::*;
    matches!(opcode, Write | Copy | Fallocate | Setattr | Setxattr)
        && inode.file.any_inode(|other| is_copied_beside(inode, other))
}

/// Whether a request needs [`Adapter::check_overlays_caller`].
pub fn may_go_by_old_copy(opcode: Opcode, inode: &Inode) -> bool {
    matches!(inode.overlays_copy.get(), OverlaysCopy::Old(_))
        && matches!(opcode, Opcode::Open | Opcode::Setattr | Opcode::Setxattr)
}

impl Adapter {
    /// Gives the kernel's `inode` the file's mode and owner, and at least its size.
    pub(in crate::calls) async fn prepare_overlays_copy(&self, inode: &Inode) -> Result<(), Errno> {
        let inode = &self.inode(inode.id)?;
        // Only an open inode has its size kept.
        let counted = Counted::new(inode, READ);
        inode.note_overlays_copy(OverlaysCopy::Taken);
        let attr = self.fs.getattr_locked(inode.file.id, false).await.map_err(errno)?;
        // A write under another name may have begun already.
        if inode.file.any_inode(|other| other.id != inode.id && other.writers.get() > 0) {
            inode.note_overlays_copy(OverlaysCopy::Old(attr.size));
        }
        self.cache.raise_unless_current(&inode.file, attr.size).await;
        drop(counted);
        let attr = self.fs.getattr(inode.file.id).await.map_err(errno)?;
        let told = inode.attributes.told();
        if (told.mode & !libc::S_IFMT, told.uid, told.gid) != (attr.permissions, attr.uid, attr.gid) {
            self.cache.bring_mode(inode, &attr).await;
        }
        Ok(())
    }

    /// Must come before a change through `inode`, if [`outdates_copies`] says so.
    pub(in crate::calls) async fn outdate_copies(&self, inode: &Inode) -> Result<(), Errno> {
        let size = self.fs.getattr(inode.file.id).await.map_err(errno)?.size;
        inode.file.for_each_inode(|other| {
            if is_copied_beside(inode, other) {
                other.note_overlays_copy(OverlaysCopy::Old(size));
            }
        });
        Ok(())
    }

    /// Fails if `request` is an overlay's, whose own caller has no right to it. The request names the overlay's mounter.
    pub(in crate::calls) async fn check_overlays_caller(
        &self,
        opcode: Opcode,
        file: &File,
        request: &Request,
    ) -> Result<(), Errno> {
        let (kernel, thread) = (&self.cache.kernel, request.header.thread);
        if !kernel.is_within(thread, "ovl_").await || kernel.is_within(thread, "ovl_copy_up").await {
            return Ok(());
        }
        // After a copy-up, an overlay opens the file again for each old descriptor.
        if opcode == Opcode::Open && !kernel.is_within(thread, "path_openat").await {
            return Ok(());
        }
        let present = self.fs.permissions(file.id).await.map_err(errno)?;
        let caller = self.sender_itself(request).ok_or(Errno::ACCESS)?;
        let sets = |what| request.peek().is_ok_and(|asked: SetattrIn| asked.valid & what != 0);
        let name = || request.rest().get(size_of::<XattrIn>()..).unwrap_or_default();
        let checked = match opcode {
            Opcode::Open => present.check(&caller, rights_for(request.peek::<OpenIn>()?.flags)),
            Opcode::Setattr if sets(set::MODE) => present.check_owner(&caller),
            Opcode::Setattr if caller.is_capable(Capability::Chown, present.uid, present.gid) => Ok(()),
            Opcode::Setattr if sets(set::UID | set::GID) => present.check_owner(&caller),
            Opcode::Setxattr if name().starts_with(b"system.posix_acl_") => present.check_owner(&caller),
            _ => Ok(()),
        };
        checked.map_err(errno)
    }

    /// Fails if a copy from `source` may stop at `end` only because an overlay has that for the size. The next call would be
    /// told that the file has ended. After this error, `cp` and the like copy by `read`.
    pub(in crate::calls) async fn guard_overlays_copying(
        &self,
        source: &File,
        end: u64,
        thread: u32,
    ) -> Result<(), Errno> {
        let may_be_cut = end < self.fs.getattr(source.id).await.map_err(errno)?.size
            && self.cache.kernel.is_within(thread, "ovl_").await;
        if may_be_cut { Err(Errno::INVAL) } else { Ok(()) }
    }
}
