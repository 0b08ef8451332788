//! Lookups that find a file which the kernel may have under another name.
//!
//! The kernel looks up both names of a rename before it sends it, and if both have one inode it reports
//! success and sends nothing: so of two nodes that claim a frame by the same rename, both could win.
//! And to learn a directory's new name it must move its one entry, which it cannot while a rename is under
//! way or the old parent is locked. It then starts the system call again, but only once.
//!
//! So a thread that is renaming, or has started again, is never told of one inode under a second name. It
//! gets a *stand-in*: another inode for the same file, with no validity.

use allmend_fs::{Entry, FileKind};
use bytes::Bytes;
use rustix::io::Errno;

use super::Calls;
use crate::cache::nodes::{Directory, Node};
use crate::kernel::caller::Call;
use crate::kernel::request::Request;

/// How to answer a lookup that has found such a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tell {
    Truth,
    StandIn,
    /// For the new name of a rename that must not replace, which the file system then judges.
    Absent,
}

impl Calls {
    /// Whether the kernel may have what was `found` under another name than `name` in `parent`.
    pub(super) fn seems_moved(&self, found: &Entry, parent: &Node, name: &Bytes) -> bool {
        self.cache.nodes.borrow().find(found.file).is_some_and(|node| node.may_have_other_name(parent, name))
    }

    /// Whether what was `found` may be in the way of a `RENAME_NOREPLACE` whose source went before it came.
    pub(super) fn seems_late(&self, found: &Entry, parent: &Node, request: &Request) -> bool {
        found.kind == FileKind::Regular
            && found.attr.is_none_or(|attr| attr.contended)
            && !parent.directory().is_some_and(Directory::is_quiet)
            && self.callers.glance(request.header.thread) == Call::RenameToVacant
    }

    /// How to tell the caller of `found`, which seems to have moved to `name` or to have come late.
    pub(super) async fn judge_moved(
        &self,
        found: &Entry,
        parent: &Node,
        name: &Bytes,
        request: &Request,
    ) -> Result<Tell, Errno> {
        let invocation = self.callers.invocation(request.header.thread).await;
        let apart = if self.seems_moved(found, parent, name) { Tell::StandIn } else { Tell::Truth };
        match Call::of(invocation) {
            Call::Rename => Ok(apart),
            // The kernel would say by itself that the new name exists, though the old one is gone.
            Call::RenameToVacant => match self.callers.renamed_names(request.header.thread).await {
                // Only a regular file is sure to be the end of a path.
                Some([old, new]) if old != new && found.kind == FileKind::Regular => {
                    Ok(if new == *name { Tell::Absent } else { apart })
                }
                _ if apart == Tell::StandIn
                    && self.retries.can_start_again(request)
                    && !self.retries.has_just_missed(request, name) =>
                {
                    Err(self.retries.ask_again(request))
                }
                _ => Ok(apart),
            },
            _ => {
                let directory =
                    self.cache.nodes.borrow().find(found.file).filter(|node| node.directory().is_some());
                let may_tell = directory.is_none_or(|directory| {
                    self.retries.may_risk_move(request, invocation, found.file, directory.name(parent, name))
                });
                Ok(if may_tell { Tell::Truth } else { apart })
            }
        }
    }

    /// A thread that asks about a directory straight after being told its new name has got the entry moved.
    pub(super) fn note_arrival(&self, node: &Node, request: &Request) {
        if node.directory().is_some()
            && node.has_other_names()
            && let Some(named) = self.retries.survived_move(request, node.file)
        {
            node.note_moved(named);
        }
    }
}
