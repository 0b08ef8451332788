//! Lookups that find a file which the kernel may have under another name.
//!
//! Three things go wrong when one inode has two names and another node changes them:
//!
//! - The kernel looks up both names of a rename before it sends it, and if both have one inode it reports
//!   success and sends nothing. Of two nodes that claim a frame by the same rename, both could win.
//! - When a name is removed it takes one off the count of links that it last heard of, and it refuses to link
//!   to an inode whose count is zero. `link` could fail with `ENOENT` for a file that exists.
//! - To learn a directory's new name it must move its one entry, which it cannot while a rename is under
//!   way or the old parent is locked. It then starts the system call again, at most once.
//!
//! So a thread that could meet one of these gets a *stand-in*: another inode for the same file, with no
//! validity. Links and removals use the real inode only through its original name, and every other name is
//! looked up afresh each time. If the original is removed under a `link`, `ENOENT` is true.

use allmend_fs::{Entry, FileKind};
use bytes::Bytes;
use rustix::io::Errno;

use super::Calls;
use super::retries::START_AGAIN;
use crate::cache::nodes::{Directory, Node};
use crate::kernel::caller::{Call, Invocation};
use crate::kernel::request::Request;

/// How to answer a lookup that has found such a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tell {
    Truth,
    StandIn,
    /// For the new name of a rename that must not replace, which the file system then judges.
    Absent,
}

impl Tell {
    fn stand_in_if(is_needed: bool) -> Self {
        if is_needed { Self::StandIn } else { Self::Truth }
    }
}

impl Calls {
    /// Whether the kernel may have what was `found` under another name than `name` in `parent`.
    pub(super) fn seems_moved(&self, found: &Entry, parent: &Node, name: &Bytes) -> bool {
        self.cache.find(found.file).is_some_and(|node| node.naming().has_other_than(&node.name(parent, name)))
    }

    /// Whether what was `found` may be in the way of a `RENAME_NOREPLACE` whose source went before it came.
    pub(super) fn seems_late(&self, found: &Entry, parent: &Node, request: &Request) -> bool {
        found.kind != FileKind::Directory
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
        Ok(match Call::of(invocation) {
            Call::Rename => Tell::stand_in_if(self.seems_moved(found, parent, name)),
            Call::RenameToVacant => return self.judge_vacancy(found, parent, name, request).await,
            call if found.kind == FileKind::Directory && call.makes_a_name() => {
                Tell::stand_in_if(self.seems_moved(found, parent, name))
            }
            _ if found.kind == FileKind::Directory => {
                self.judge_directory(found, parent, name, request, invocation).await
            }
            call @ (Call::Link | Call::Remove) => {
                let Some(node) = self.cache.find(found.file) else { return Ok(Tell::Truth) };
                let naming = node.naming();
                // Nobody links through this inode any more, and its watchers should see the file go.
                let is_last = call == Call::Remove
                    && naming.original().is_none()
                    && found.attr.is_some_and(|attr| attr.links == 1);
                Tell::stand_in_if(naming.is_alias(&node.name(parent, name)) && !is_last)
            }
            _ => Tell::Truth,
        })
    }

    /// The kernel would say by itself that a rename's new name exists, though the old one is gone.
    async fn judge_vacancy(
        &self,
        found: &Entry,
        parent: &Node,
        name: &Bytes,
        request: &Request,
    ) -> Result<Tell, Errno> {
        let paths = self.callers.renamed_paths(request.header.thread).await;
        let is_moved = self.seems_moved(found, parent, name);
        match paths.and_then(|paths| which_end(&paths, name, found.kind)) {
            Some(End::New) => Ok(Tell::Absent),
            Some(End::Old) => Ok(Tell::stand_in_if(is_moved)),
            None if is_moved && self.retries.can_start_again(request) => Err(START_AGAIN),
            None => Ok(Tell::stand_in_if(is_moved)),
        }
    }

    /// Each system call may try once to have the kernel move a directory's entry.
    async fn judge_directory(
        &self,
        found: &Entry,
        parent: &Node,
        name: &Bytes,
        request: &Request,
        invocation: Option<Invocation>,
    ) -> Tell {
        // This may have overtaken a `FORGET`: that of its own first lookup, or one that would be taken for that.
        self.cache.hear_backlog().await;
        let may_tell = self.cache.find(found.file).is_none_or(|directory| {
            let named = directory.name(parent, name);
            self.retries.may_risk_move(request, invocation, directory, named)
        });
        Tell::stand_in_if(!may_tell && self.seems_moved(found, parent, name))
    }

    /// A thread that asks about a directory straight after being told its new name has got the entry moved.
    pub(super) fn note_arrival(&self, node: &Node, request: &Request) {
        if node.is_moving()
            && let Some(named) = self.retries.survived_move(request, node)
        {
            node.naming().settled_at(&named);
        }
    }
}

/// One of the two names of a rename.
enum End {
    Old,
    New,
}

/// Which of a rename's `paths` ends in the `name` that has been found to be of `kind`, if that can be told.
fn which_end([old, new]: &[Vec<Vec<u8>>; 2], name: &[u8], kind: FileKind) -> Option<End> {
    let ((old, above_old), (new, above_new)) = (old.split_last()?, new.split_last()?);
    let may_lead_on = match kind {
        // Any symbolic link on the way may lead through it.
        FileKind::Directory => true,
        FileKind::Symlink => above_old.iter().chain(above_new).any(|above| above == name),
        _ => false,
    };
    match (old == name, new == name) {
        (true, false) if !may_lead_on => Some(End::Old),
        (false, true) if !may_lead_on => Some(End::New),
        _ => None,
    }
}
