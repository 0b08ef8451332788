//! Sparing a hot directory's owner the lookup of a name that its caller is about to make.
//!
//! An exclusive create and a rename look their new name up first. The owner checks it again when it makes the change, so if
//! the request that follows is sure to come, the node may *presume* the name absent. That shows to nobody: the reply has no
//! timeout, so any other call that finds its dentry asks again (`fuse_dentry_revalidate`).
//!
//! It all rests on telling which call a lookup belongs to. **While a directory's gate is closed, each call asks for its
//! attributes before it looks up a name there** (`may_lookup`). So a thread's lookups belong to the call that was seen at its
//! last check (`checks`). Within that call:
//!
//! 1. **A create** has come to its last name if its stack says so.
//! 2. **A rename** has come to its target if it has just found a regular file, from which no walk goes on.
//! 3. **Any call** that has had a dentry contradicted asks once more, and may have the same answer.
//!
//! The kernel must have no inode under the name, or it would take that for deleted.

use std::cell::RefCell;
use std::rc::Rc;

use allmend_env::{Bug, Instant, now, planted, reached};
use allmend_fs::{FileId, NewName, Permissions};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::cache::count;
use crate::cache::inodes::{Inode, Name};
use crate::calls::Adapter;
use crate::calls::dentries::sightings::make_room;
use crate::kernel::Check;
use crate::protocol::abi::NodeId;
use crate::protocol::request::Request;

/// What each thread has done in the hot directory that it has checked last.
#[derive(Default)]
pub struct Visits(RefCell<FxHashMap<u32, Visit>>);

#[derive(Clone)]
struct Visit {
    dir: NodeId,
    check: Check,
    checked_at: Instant,
    /// Whether that check came straight after another, as the one for the right to create does (`may_o_create`).
    is_second: bool,
    /// See [`Inode::closed_gate`].
    gate: Instant,
    is_at_target: bool,
    /// The last lookup since.
    last: Option<(Bytes, Outcome)>,
}

/// What a lookup has found.
#[derive(Clone, Copy)]
pub enum Outcome {
    File {
        links: u32,
    },
    /// Nothing, where the kernel had this inode.
    Contradiction(NodeId),
    Other,
}

impl Visits {
    /// For any request of `thread` for the attributes of a directory. Says whether its last was a check of `dir`, too.
    pub fn end(&self, thread: u32, dir: NodeId) -> bool {
        self.0.borrow_mut().remove(&thread).is_some_and(|visit| visit.dir == dir && visit.last.is_none())
    }

    /// Notes that this request is a `check`. It must not have been answered yet.
    pub fn begin(&self, thread: u32, dir: &Inode, check: Check, is_second: bool) {
        if let Some(gate) = dir.closed_gate().filter(|_| thread != 0) {
            let mut visits = self.0.borrow_mut();
            make_room(&mut visits, |visit| visit.checked_at);
            visits.insert(
                thread,
                Visit {
                    dir: dir.id,
                    check,
                    checked_at: now(),
                    is_second,
                    gate,
                    is_at_target: false,
                    last: None,
                },
            );
        }
    }

    pub fn looked_up(&self, thread: u32, (dir, name): &Name, outcome: impl FnOnce() -> Outcome) {
        if let Some(visit) = self.0.borrow_mut().get_mut(&thread) {
            visit.last = Some((name.clone(), if visit.dir == *dir { outcome() } else { Outcome::Other }));
        }
    }
}

impl Adapter {
    /// Whether the sender of `request` may be told that `dir` has no such `name`, without a lookup.
    pub(in crate::calls) async fn passes_for_absent(
        &self,
        dir: &Inode,
        name: &Name,
        request: &Request,
    ) -> bool {
        let (thread, file) = (request.header.thread, dir.file.id);
        let visit = self.visits.0.borrow().get(&thread).filter(|visit| visit.dir == dir.id).cloned();
        // A second try may have to find an obstacle, or a private inode.
        let is_usable =
            |visit: &Visit| dir.closed_gate() == Some(visit.gate) && !self.retries.is_retrying(request);
        let Some(visit) = visit.filter(is_usable) else { return false };
        match (visit.check, visit.last) {
            (_, Some((last, Outcome::Contradiction(inode)))) if last == name.1 => {
                self.known_as(name).is_none_or(|known| known.id == inode)
                    && (visit.is_at_target || self.fs.was_last_absent(file, &name.1))
            }
            (Check::OfCreate, None) if visit.is_second => self.is_new_name(file, name, request).await,
            // With another link it could be its own target, and the kernel must then move nothing. A security module
            // must see the target, to be asked for the right to remove it.
            (Check::OfRename, Some((last, Outcome::File { links: 1 })))
                if last != name.1 && !self.cache.kernel.has_security_labels() =>
            {
                self.visits.0.borrow_mut().entry(thread).and_modify(|visit| visit.is_at_target = true);
                Box::pin(self.is_unknown_target(file, name)).await
            }
            (Check::OfRename, None) if planted(Bug::SourcePresumedAbsent) => self.known_as(name).is_none(),
            (Check::OfRename | Check::OfRemoval, _) => {
                self.fs.expect_removal(file, &name.1);
                false
            }
            _ => false,
        }
    }

    /// The inode that the kernel may have under `name`.
    pub(in crate::calls) fn known_as(&self, name: &Name) -> Option<Rc<Inode>> {
        self.cache.inodes.borrow().called(name).cloned().or_else(|| self.trusted_under(name))
    }

    /// Rule 1.
    async fn is_new_name(&self, dir: FileId, name: &Name, request: &Request) -> bool {
        // Which error the kernel gives a caller that may not create depends on the name.
        let is_allowed = |rights: Permissions| rights.check_change(&self.sender(request)).is_ok();
        let is_new = self.fs.is_likely_absent(dir, &name.1, NewName::Created)
            && self.fs.remembered_permissions(dir).is_some_and(is_allowed)
            && !self.interrupts.is_abandoned(request)
            && self.cache.kernel.is_about_to_create(request.header.thread).await
            && self.known_as(name).is_none();
        is_new.then(|| self.presume_absent(dir, name)).is_some()
    }

    /// Rule 2. The kernel need not hear of a file that it would only see replaced.
    async fn is_unknown_target(&self, dir: FileId, name: &Name) -> bool {
        let known = self.known_as(name).map(|known| known.file.id);
        if known.is_none() && self.fs.is_likely_absent(dir, &name.1, NewName::Renamed) {
            self.presume_absent(dir, name);
            return true;
        }
        if known.is_some_and(FileId::is_directory) {
            return false;
        }
        let Some(found) = self.fs.find_target(dir, &name.1).await else { return false };
        found.is_none_or(|found| !found.is_directory() && Some(found) != known)
            && self.known_as(name).is_none_or(|now| Some(now.file.id) == known)
    }

    fn presume_absent(&self, dir: FileId, name: &Name) {
        reached("a new name was presumed absent");
        count(&self.cache.counters.absences_presumed);
        self.fs.presume_absent(dir, &name.1);
    }
}
