//! The kernel's overlays, which may have lower layers on the volume, but no upper layer.
//!
//! An overlay keeps copies of its files' attributes, and one dentry of ours for each of its own. Nothing can renew those, so
//! its layers must stand still. It tries `RENAME_WHITEOUT` on an upper layer, and does not mount if that fails
//! (`ovl_make_workdir`).
//!
//! An overlay acts with the capabilities of whoever has mounted it, which `/proc` does not show.

use std::cell::{Cell, RefCell};

use allmend_env::Pace;
use allmend_fs::READ;
use rustc_hash::FxHashSet;
use rustix::io::Errno;

use crate::cache::inodes::Inode;
use crate::calls::handles::Counted;
use crate::calls::{Adapter, errno};
use crate::protocol::abi::{Opcode, XattrIn};
use crate::protocol::request::Request;
use crate::tables::{Field, Tables};

const ADVICE: &str = "put upperdir and workdir on a local disk, or use fuse-overlayfs";

#[derive(Default)]
pub struct Overlays {
    /// Whether one has shown itself.
    is_met: Cell<bool>,
    /// Whether an earlier release has let one have its upper layer here.
    has_upper_layer: Cell<bool>,
    has_refused: Cell<bool>,
    /// The threads whose requests are an overlay's own.
    borrowers: RefCell<FxHashSet<u32>>,
}

/// While this lasts, a thread has the capabilities of an overlay's mounter.
pub struct Loan<'a>(&'a Overlays, u32);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.borrowers.borrow_mut().remove(&self.1);
    }
}

impl Overlays {
    pub fn is_met(&self) -> bool {
        self.is_met.get()
    }

    pub fn has_lent_to(&self, thread: u32) -> bool {
        self.borrowers.borrow().contains(&thread)
    }

    /// The answer to a `RENAME_WHITEOUT`.
    pub fn refuse_whiteout(&self) -> Errno {
        if !self.has_refused.replace(true) {
            tracing::warn!("refused: the volume cannot hold an overlay's upper layer; {ADVICE}");
        }
        // An overlay that is running passes the error on, and after this one `mv` copies.
        if self.has_upper_layer.get() { Errno::XDEV } else { Errno::INVAL }
    }
}

/// Whether an overlay asks for the attribute `name` of each file that it has found, before it takes its copies.
pub fn is_metacopy_mark(name: &[u8]) -> bool {
    matches!(name, b"trusted.overlay.metacopy" | b"user.overlay.metacopy")
}

impl Adapter {
    /// Learns of the overlays that are older than this process.
    pub async fn inherit_overlays(&self, tables: &Tables) {
        self.overlays.is_met.set(tables.header.get(Field::HasMetOverlay) != 0);
        if !self.cache.predates_refusals.get() {
            return;
        }
        let pace = Pace::default();
        for record in tables.inode_records() {
            pace.step().await;
            // An overlay makes such a directory beside its upper layer, and holds it.
            if record.told().mode & !libc::S_ISGID == libc::S_IFDIR
                && record.place().1.is_some_and(|it| it == "work")
            {
                self.overlays.is_met.set(true);
                self.overlays.has_upper_layer.set(true);
                return allmend_env::raise_alert(format!(
                    "an overlay may have its upper layer on the volume, where a user can gain root; {ADVICE}"
                ));
            }
        }
    }

    /// An overlay asks for its attributes for each directory that it finds.
    fn note_overlays_attribute(&self, name: &[u8]) {
        if name.starts_with(b"trusted.overlay.") || name.starts_with(b"user.overlay.") {
            self.overlays.is_met.set(true);
            self.succession.get().inspect(|it| it.note_overlay());
        }
    }

    /// Whether `request` may have more capabilities than its thread is seen to have.
    pub fn may_be_overlays_own(&self, opcode: Opcode, request: &Request) -> bool {
        use Opcode::*;
        if opcode == Getxattr {
            self.note_overlays_attribute(request.rest().get(size_of::<XattrIn>()..).unwrap_or_default());
        }
        if !self.overlays.is_met() {
            return false;
        }
        let has_upper_layer = self.overlays.has_upper_layer.get();
        let is_judged = match opcode {
            Open | Opendir | Getxattr => true,
            Lookup => {
                self.inode(request.inode()).is_ok_and(|dir| dir.attributes.told().mode & 0o111 != 0o111)
            }
            Create | Mkdir | Mknod | Symlink | Link | Rename | Rename2 | Unlink | Rmdir => has_upper_layer,
            Setattr | Setxattr | Removexattr => has_upper_layer,
            _ => false,
        };
        is_judged && (has_upper_layer || self.sender(request).may_have_loan())
    }

    /// `None` unless `thread` is at work in an overlay.
    pub async fn note_loan(&self, thread: u32) -> Option<Loan<'_>> {
        let is_lent = self.cache.kernel.is_within(thread, "ovl_").await;
        (is_lent && self.overlays.borrowers.borrow_mut().insert(thread)).then(|| Loan(&self.overlays, thread))
    }

    /// Gives the kernel's `inode` the file's mode and owner, and at least its size. An overlay is about to copy them, once for
    /// all (`ovl_copyattr`).
    pub async fn prepare_overlays_copy(&self, inode: &Inode) -> Result<(), Errno> {
        let inode = &self.inode(inode.id)?;
        // Only an open inode has its size kept.
        let counted = Counted::new(inode, READ);
        let attr = self.fs.getattr_locked(inode.file.id, false).await.map_err(errno)?;
        self.cache.raise_unless_current(&inode.file, attr.size).await;
        drop(counted);
        let attr = self.fs.getattr(inode.file.id).await.map_err(errno)?;
        let told = inode.attributes.told();
        if (told.mode & !libc::S_IFMT, told.uid, told.gid) != (attr.permissions, attr.uid, attr.gid) {
            self.cache.bring_mode(inode, &attr).await;
        }
        Ok(())
    }
}
