//! Lookups that find a file which the kernel may have under another name.
//!
//! The kernel looks up both names of a rename before it sends it, and settles two cases by itself.
//! If both names have one inode it reports success and sends nothing: so of two nodes that claim a
//! frame by the same rename, both could win. And it cannot move a directory's entry to where the
//! directory now is while any rename is under way, which gives `ESTALE`.
//!
//! So a renaming thread is never told of one inode under a second name. It gets a *stand-in*: another
//! inode for the same file, with no validity. The rename then always reaches the file system, which
//! judges it under the locks.

use std::time::Duration;

use allmend_env::timeout;
use allmend_fs::{Entry, FileKind};
use rustix::io::Errno;

use super::Calls;
use crate::cache::nodes::{Directory, Node};
use crate::kernel::caller::Call;
use crate::kernel::request::Request;

/// How long to wait for a directory's old entry to go. Somebody may hold its parent's lock.
const DROP_WAIT_MAX: Duration = Duration::from_millis(50);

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
    pub(super) fn seems_moved(&self, found: &Entry, parent: &Node, name: &[u8]) -> bool {
        self.cache.nodes.borrow().find(found.file).is_some_and(|node| node.may_have_other_name(parent, name))
    }

    /// Whether what was `found` may be in the way of a `RENAME_NOREPLACE` whose source went before it came.
    pub(super) fn seems_late(&self, found: &Entry, parent: &Node, request: &Request) -> bool {
        let is_fresh = found.attr.is_none_or(|attr| attr.contended)
            && !parent.directory().is_some_and(Directory::is_quiet);
        is_fresh
            && found.kind == FileKind::Regular
            && self.callers.glance(request.header.thread) == Call::RenameToVacant
    }

    /// Gets ready to tell the caller of `found`, which seems to have moved to `name` or come late, and says how.
    pub(super) async fn prepare_for_moved(
        &self,
        found: &Entry,
        parent: &Node,
        name: &[u8],
        request: &Request,
    ) -> Result<Tell, Errno> {
        let other = if self.seems_moved(found, parent, name) { Tell::StandIn } else { Tell::Truth };
        match self.callers.call_of(request.header.thread).await {
            Call::Rename => Ok(other),
            // The kernel would say by itself that the new name exists, though the old one is gone.
            Call::RenameToVacant => match self.callers.renamed_names(request.header.thread).await {
                // Only a regular file is sure to be the end of a path.
                Some([old, new]) if old != new && found.kind == FileKind::Regular => {
                    Ok(if new == name { Tell::Absent } else { other })
                }
                _ if other == Tell::StandIn && self.retries.can_start_again(request) => {
                    Err(self.retries.ask_again(request))
                }
                _ => Ok(other),
            },
            _ => {
                // Another thread may be renaming. An entry that is gone need not be moved.
                let directory =
                    self.cache.nodes.borrow().find(found.file).filter(|node| node.directory().is_some());
                let old = directory.and_then(|node| node.named.borrow().clone());
                if let Some(old) = old.filter(|old| old.parent != parent.inode) {
                    let _ =
                        timeout(DROP_WAIT_MAX, self.cache.notifier.drop_name(old.parent, &old.name)).await;
                }
                Ok(Tell::Truth)
            }
        }
    }
}
