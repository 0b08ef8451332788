//! Finding a file by its handle, for `open_by_handle_at` and NFS servers. [`allmend_fs::FileHandles`] says what is in one.
//!
//! A kernel that has no inode for a handle looks up `.` under the handle's node id. The inode that it gets is
//! *anonymous* until a lookup finds the file under some name. A directory is of no use without a name, so the
//! kernel goes on at once (`reconnect_path`): it looks up `..`, lists that parent, and looks up the name that it
//! finds there. That last lookup must give it the same inode again.

use allmend_fs::Error;
use rustix::io::Errno;

use super::names::in_directory;
use super::{Adapter, Answer};
use crate::cache::inodes::Inode;
use crate::cache::to_wire;
use crate::kernel::reply::{Reply, Timeout};
use crate::kernel::request::Request;

pub(super) fn is_dot_or_dot_dot(request: &Request) -> bool {
    request.peek() == Ok(*b".\0") || request.peek() == Ok(*b"..\0")
}

impl Adapter {
    /// The kernel turns `ENOENT` into `ESTALE`. It has checked that the caller may bypass permissions.
    pub(super) async fn look_up_handle(&self, request: &mut Request) -> Answer {
        let (id, thread) = (request.inode(), request.header.thread);
        // The kernel may have dropped an inode whose `FORGET` is still in the queue.
        self.cache.kernel.read_backlog().await;
        let (wanted, attr) = if request.take_name()? == "." {
            (Some(id), self.fs.find_by_node_id(id.0).await)
        } else {
            let dir = self.inode(id)?;
            let parent = self.fs.parent(dir.file.id).await.map_err(in_directory)?;
            self.cache.inodes.borrow_mut().note_reconnecting(id, thread);
            if let Some(parent) = self.cache.file(parent).filter(|_| dir.file.has_aliases()) {
                // The kernel would not ask about a name that it trusts to be another alias's.
                parent.pause_dentries();
                self.cache.outlast_dentries(&parent).await;
            }
            // The volume's root is its own parent. This mount shows a subdirectory, which `dir` is not in.
            (None, if parent == dir.file.id { Err(Error::Stale) } else { self.fs.getattr(parent).await })
        };
        let attr = attr.map_err(in_directory)?;
        let inode = self.cache.inodes.borrow_mut().for_handle(wanted, attr.file, to_wire(&attr));
        let inode = inode.ok_or(Errno::NOENT)?;
        Ok(Reply::Entry(inode.entry(Timeout::NONE, self.tell_promptly(&inode, attr, thread).await)))
    }

    /// Keeps a handle from opening a deleted file whose inode the kernel still has. One that is open here may be opened
    /// again, and so may one that a second try has just found by its name.
    pub(super) async fn expect_in_use(&self, inode: &Inode, request: &Request) -> Result<(), Errno> {
        // A last close does not wait for its `RELEASE`.
        self.cache.kernel.read_backlog().await;
        let is_held = self.retries.held_for(request).iter().any(|held| held.file() == inode.file.id);
        if is_held || inode.file.any_inode(|alias| alias.opens.get() > 0) {
            Ok(())
        } else {
            Err(Errno::STALE)
        }
    }
}
