//! The one kind of regular file whose names share an inode: one that an overlay has copied up.
//!
//! An overlay knows such a file by its lower inode, and says `ESTALE` for good if a second name leads to another upper one
//! (`ovl_verify_inode`, `ovl_matches_upper`). Aliases guard against what other nodes do to a file's names, and nobody else
//! may change an upper layer while it is in use.

use std::rc::Rc;

use allmend_fs::FileId;

use super::Adapter;
use crate::cache::inodes::{Inode, Name};

const MARKS: [&[u8]; 2] = [b"trusted.overlay.origin", b"user.overlay.origin"];

impl Adapter {
    /// Whether what has been `found` under `name` would become an alias of an inode that the kernel has.
    pub(super) fn would_be_alias(&self, name: &Name, found: &allmend_fs::Entry) -> bool {
        let inodes = self.cache.inodes.borrow();
        found.attr.as_ref().is_some_and(|attr| attr.links > 1)
            && !found.file.is_directory()
            && inodes.file(found.file).is_some()
            && inodes.find(name, found.file).is_none()
    }

    /// Whether `file` is such a copy. If so its name is trusted no longer, since an expiry reaches only one dentry of an inode.
    pub(super) async fn ready_copy_up(&self, file: FileId, thread: u32) -> bool {
        for mark in MARKS {
            if self.fs.getxattr(file, mark).await.is_ok() {
                for inode in self.cache.file(file).map(|file| file.inodes()).unwrap_or_default() {
                    if inode.trust.is_live() {
                        self.cache.kernel.note_waiter(thread);
                        self.cache.expire_name(&inode).await;
                    }
                }
                return true;
            }
        }
        false
    }

    /// The inode that a further name of such a copy is to have.
    pub(super) fn inode_of_copy_up(&self, file: FileId) -> Option<Rc<Inode>> {
        let inodes = self.cache.file(file)?.inodes().into_iter();
        inodes.filter(|it| !it.trust.is_live() && !it.is_forgotten()).max_by_key(|it| it.parent().is_some())
    }
}
