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

use std::cell::RefCell;

use allmend_fs::{Entry, FileId, FileKind};
use bytes::Bytes;
use hashlink::LruCache;
use rustix::io::Errno;

use super::Calls;
use super::retries::START_AGAIN;
use crate::cache::nodes::{Directory, Node};
use crate::kernel::caller::{Call, Invocation};
use crate::kernel::request::Request;

/// A rename that the kernel refuses by itself leaves its claim behind, so the oldest make way.
const CLAIMS_MAX: usize = 4096;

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

/// A lookup, and what it has found.
#[derive(Clone, Copy)]
pub struct Finding<'a> {
    pub request: &'a Request,
    pub parent: &'a Node,
    pub name: &'a Bytes,
    pub found: &'a Entry,
}

/// The file that each thread in a `RENAME_NOREPLACE` was last found to be after.
///
/// Its next lookup may meet that file again, and nothing else would show it: a stand-in leaves no trace on
/// the real inode, and the kernel forgets an inode that has been called absent before it asks a second time.
pub struct Claims(RefCell<LruCache<u32, FileId>>);

impl Claims {
    pub fn new() -> Self {
        Self(RefCell::new(LruCache::new(CLAIMS_MAX)))
    }

    fn note(&self, finding: Finding) {
        self.0.borrow_mut().insert(finding.request.header.thread, finding.found.file);
    }

    pub fn take(&self, request: &Request) -> Option<FileId> {
        self.0.borrow_mut().remove(&request.header.thread)
    }
}

impl Calls {
    /// Whether the kernel may have what was found under another name.
    pub(super) fn seems_moved(&self, Finding { parent, name, found, .. }: Finding) -> bool {
        self.cache.find(found.file).is_some_and(|node| node.naming().has_other_than(&node.name(parent, name)))
    }

    /// Whether what was found may be in the way of a `RENAME_NOREPLACE` whose source went before it came.
    pub(super) fn seems_late(&self, finding: Finding) -> bool {
        let Finding { request, parent, found, .. } = finding;
        let is_fresh = found.attr.is_none_or(|attr| attr.contended)
            && !parent.directory().is_some_and(Directory::is_quiet)
            // To call a directory absent would take its entry from under those who work in it.
            && (found.kind != FileKind::Directory || self.cache.find(found.file).is_none());
        self.claims.take(request) == Some(found.file)
            || is_fresh && self.callers.glance(request.header.thread) == Call::RenameToVacant
    }

    /// How to tell the caller of a file that seems to have moved or to have come late.
    pub(super) async fn judge_moved(&self, finding: Finding<'_>) -> Result<Tell, Errno> {
        let Finding { request, parent, name, found } = finding;
        let invocation = self.callers.invocation(request.header.thread).await;
        Ok(match Call::of(invocation) {
            Call::Rename => Tell::stand_in_if(self.seems_moved(finding)),
            Call::RenameToVacant => return self.judge_vacancy(finding).await,
            call if found.kind == FileKind::Directory && call.makes_a_name() => {
                Tell::stand_in_if(self.seems_moved(finding))
            }
            _ if found.kind == FileKind::Directory => self.judge_directory(finding, invocation).await,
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
    async fn judge_vacancy(&self, finding: Finding<'_>) -> Result<Tell, Errno> {
        let (step, is_moved) = (self.step_of_rename(finding).await, self.seems_moved(finding));
        if matches!(step, Some(Step::OldName | Step::NewName)) {
            self.claims.note(finding);
        }
        match step {
            Some(Step::NewName) => Ok(Tell::Absent),
            None if is_moved && self.retries.can_start_again(finding.request) => Err(START_AGAIN),
            Some(Step::OnTheWay | Step::OldName) | None => Ok(Tell::stand_in_if(is_moved)),
        }
    }

    /// Which of a rename's lookups this is, if that can be told.
    async fn step_of_rename(&self, Finding { request, name, found, .. }: Finding<'_>) -> Option<Step> {
        let may_lead_on = matches!(found.kind, FileKind::Directory | FileKind::Symlink);
        match self.callers.is_walking(request.header.thread) {
            Some(true) => return Some(Step::OnTheWay),
            None if may_lead_on => return None,
            Some(false) | None => {}
        }
        match self.callers.renamed_names(request.header.thread).await?.map(|last| last == *name) {
            [true, false] => Some(Step::OldName),
            [false, true] => Some(Step::NewName),
            _ => None,
        }
    }

    /// Each system call may try once to have the kernel move a directory's entry.
    async fn judge_directory(&self, finding: Finding<'_>, invocation: Option<Invocation>) -> Tell {
        // This may have overtaken a `FORGET`: that of its own first lookup, or one that would be taken for that.
        self.cache.hear_backlog().await;
        let may_tell = self.cache.find(finding.found.file).is_none_or(|directory| {
            let named = directory.name(finding.parent, finding.name);
            self.retries.may_risk_move(finding.request, invocation, directory, named)
        });
        Tell::stand_in_if(!may_tell && self.seems_moved(finding))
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

/// The lookups of a rename, in the kernel's order.
enum Step {
    OnTheWay,
    OldName,
    NewName,
}
