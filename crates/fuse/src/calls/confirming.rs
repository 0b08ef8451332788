//! What must be durable, or still true, before a call succeeds.
//!
//! **Every change is durable when it returns.** An `fsync` on any node covers it, and nothing could tell that one of a change
//! which has died with its node. Only [`Adapter::buffer_changes`] gives that up.
//!
//! If `confirm_within` is not zero, a mount that outlives its node makes exceptions of those that a close is sure to follow:
//! a write, a copy, and the making of a file that is opened for writing. So a program that has
//! exited has lost nothing, and it does not matter whose job it was a step of. Nobody looks at the close of a shell's
//! redirection, so a write to standard output or error is no exception.
//!
//! **On a mount that is not told of `sync` and `syncfs`, that holds with no exception.** Those calls succeed there without
//! a request, so nothing may be left for them to do.
//!
//! A handler whose reply the kernel keeps must fix that reply after its last wait. So it is the handler that calls
//! [`Adapter::confirm_change`], but no handler decides whether to.

use allmend_env::{failpoint, now};
use allmend_fs::{FileId, Unconfirmed, WRITE};
use rustix::io::Errno;

use super::copying::DECLINED;
use super::handles::{OpenFile, rights_for};
use super::{Adapter, Answer, errno};
use crate::cache::inodes::Inode;
use crate::protocol::abi::{NodeId, Opcode};

impl Adapter {
    /// Lets changes return before they are durable, unless the mount outlives its node or is not told of `sync`.
    pub fn buffer_changes(&self) {
        self.buffers_changes.set(true);
    }

    pub(super) fn confirms_everything(&self) -> bool {
        !(self.cache.features.tells_of_syncs || self.has_heard_a_sync()) || self.confirms_at_once()
    }

    fn has_heard_a_sync(&self) -> bool {
        self.counts[Opcode::Syncfs as usize].get() > 0
    }

    /// Makes a `syncfs` of the node's own, if to hear of it would let changes wait for a later one.
    pub async fn try_sync(&self) {
        if !self.confirms_at_once() {
            self.cache.kernel.send_dirty_pages().await;
        }
    }

    /// Whether such a change can succeed before it is durable.
    pub(super) fn may_leave_to_close(&self, opcode: Opcode) -> bool {
        use Opcode::*;
        matches!(opcode, Write | Copy | Create | Tmpfile) && !self.confirms_everything()
    }

    /// Whether a write to `inode` is to keep its file locked until it is durable. A job that saw it sooner would be killed with the
    /// node. It would wait for that commit anyway, but writes that may come several at a time must share theirs.
    pub(super) fn should_withhold(&self, inode: &Inode, is_direct: bool) -> bool {
        self.succession.get().is_some()
            && self.confirms_everything()
            && !is_direct
            && inode.size.lowering.has_one_write()
    }

    /// Must follow every change that no close will confirm, with all the `files` whose `ctime` it has changed.
    pub(super) async fn confirm_change(&self, files: impl IntoIterator<Item = FileId>) {
        let files = Vec::from_iter(files);
        if self.succession.get().is_none() && !self.confirms_everything() {
            return self.confirm_for_others(files).await;
        }
        failpoint("fuse.confirm.begin").await;
        // It fails only if the node has stopped, and then no success is let out.
        _ = self.fs.commit_change(&files).await;
        failpoint("fuse.confirm.end").await;
        self.confirm_for_others(files).await;
    }

    /// Confirms those of `files` that another node has open, since an `fsync` there would have to cover the change.
    async fn confirm_for_others(&self, files: impl IntoIterator<Item = FileId>) {
        for file in files.into_iter().filter(|file| self.fs.unconfirmed(*file).is_some()) {
            // It fails only if the file has gone or the node has stopped.
            _ = self.fs.confirm_if_open_elsewhere(file).await;
        }
    }

    /// [`Adapter::confirm_change`], for a `file` that an `open` with these `flags` has made, or has found and perhaps emptied.
    pub(super) async fn confirm_creation(&self, file: FileId, flags: u32) {
        match rights_for(flags) & WRITE == 0 || self.is_exported() || self.confirms_everything() {
            true => self.confirm_change([file]).await,
            false => self.confirm_for_others([file]).await,
        }
    }

    /// Waits for all that the refusal of a change to `inode` may rest on, and says whether that is durable.
    pub(super) async fn confirm_refusal(&self, opcode: Opcode, inode: NodeId, errno: Errno) -> bool {
        // These tell the program nothing. They have the kernel look again, which must follow soon, or make the copy by itself.
        if errno == Errno::STALE || opcode == Opcode::Copy {
            return errno == Errno::STALE || errno == DECLINED;
        }
        match self.file_of(inode).filter(|it| self.fs.unconfirmed(*it) == Some(Unconfirmed::Writes)) {
            Some(file) => self.confirms_at_once() && self.fs.confirm_writes(file).await.is_ok(),
            None => Box::pin(self.fs.commit_all()).await.is_ok(),
        }
    }

    /// Whether what `thread` writes through `open` must be confirmed at once, since a failed close would go unheard.
    pub(super) fn is_redirected(&self, open: &OpenFile, thread: u32) -> bool {
        let is = match open.output.get() {
            _ if self.succession.get().is_none() => return false,
            Some((last, is)) if is || last == thread => return is,
            _ => self.cache.kernel.has_as_output(thread, open.handle.file().block().0),
        };
        open.output.set(Some((thread, is)));
        is
    }

    /// Lets a success out only under the lease, so that a node which wakes fenced confirms nothing.
    pub(super) async fn under_lease(&self, opcode: Opcode, answer: Answer) -> Answer {
        // Not every close needs it, so `Adapter::flush` decides.
        if answer.is_ok() && !is_exempt(opcode) && opcode != Opcode::Flush {
            self.wait_for_lease().await?;
        }
        if answer.is_ok() && self.confirms_everything() && is_change(opcode) {
            self.fs.expect_not_stopped().map_err(errno)?;
        }
        answer
    }

    pub(super) async fn wait_for_lease(&self) -> Result<(), Errno> {
        if now() >= self.fs.cluster().lease_end() {
            Box::pin(self.fs.cluster().lease()).await.map_err(|stopped| errno(stopped.into()))?;
        }
        Ok(())
    }
}

/// Whether the answer to such a request is always fixed under a file's lock, which is good only under the lease. The kernel
/// keeps these answers, so no wait may come after them.
fn is_exempt(opcode: Opcode) -> bool {
    use Opcode::*;
    matches!(opcode, Lookup | Getattr | Statx | Getxattr | Open | Read | Lseek) || is_change(opcode)
}

fn is_change(opcode: Opcode) -> bool {
    use Opcode::*;
    matches!(opcode, Write | Copy | Setattr | Fallocate | Create | Tmpfile)
        || matches!(opcode, Mknod | Mkdir | Symlink | Link | Unlink | Rmdir | Rename | Rename2)
}
