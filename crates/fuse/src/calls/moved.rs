//! Lookups that find a file which the kernel still has under another name.
//!
//! The kernel looks up both names of a rename before it sends it, and settles two cases by itself.
//! If both names have one inode it reports success and sends nothing: so of two nodes that claim a
//! frame by the same rename, both could win. And it cannot move a directory's entry to where the
//! directory now is while any rename is under way, which gives `ESTALE`.
//!
//! So a renaming thread is told of a *stand-in*: a second inode for the same file, with no validity.
//! The rename then always reaches the file system, which judges it under the locks.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, timeout};
use allmend_format::FileId;
use allmend_fs::{Entry, FileKind};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::Calls;
use crate::cache::names::LATE_START_MAX;
use crate::cache::nodes::{Named, Node};
use crate::kernel::abi::Inode;
use crate::kernel::caller::{Call, call_of, renamed_names};
use crate::kernel::request::Request;

const THREADS_MAX: usize = 8192;

/// How long to wait for a directory's old entry to go. Somebody may hold its parent's lock.
const DROP_WAIT_MAX: Duration = Duration::from_millis(50);

/// How to answer a lookup that has found a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tell {
    Truth,
    StandIn,
    /// For the new name of a rename that must not replace, which the file system then judges.
    Absent,
}

/// What each thread has looked up lately.
#[derive(Default)]
pub struct Threads(RefCell<FxHashMap<u32, Thread>>);

#[derive(Default)]
struct Thread {
    /// What its latest lookups found. In a rename the source is among them, though the kernel looks
    /// the target up twice when it had an old entry for that name.
    last_found: [Option<(FileId, Inode, Bytes)>; 2],
    /// The files for which its rename has been given stand-ins.
    stood_in_for: Vec<FileId>,
}

impl Threads {
    pub fn found(&self, thread: u32, file: FileId, parent: Inode, name: Bytes) {
        let last_found = &mut self.get(thread).last_found;
        *last_found = [last_found[1].take(), Some((file, parent, name))];
    }

    pub fn stood_in(&self, thread: u32, file: FileId) {
        self.get(thread).stood_in_for.push(file);
    }

    fn get(&self, thread: u32) -> RefMut<'_, Thread> {
        let mut threads = self.0.borrow_mut();
        // Nothing tells us when a thread exits.
        if threads.len() == THREADS_MAX {
            threads.retain(|other, _| other.abs_diff(thread) < THREADS_MAX as u32 / 4);
        }
        RefMut::map(threads, |threads| threads.entry(thread).or_default())
    }
}

impl Calls {
    /// Whether `thread`, whose lookup `arrived` and has found `file`, may have met it under another name.
    pub(super) fn seems_moved(
        &self,
        file: FileId,
        parent: &Node,
        name: &[u8],
        thread: u32,
        arrived: Instant,
    ) -> bool {
        let elsewhere = |directory: Inode, other: &[u8]| directory != parent.inode || other != name;
        let is_cached_elsewhere = |node: Rc<Node>| {
            let still_cached =
                |named: &Named| node.directory().is_some() || arrived < named.until + LATE_START_MAX;
            node.named
                .borrow()
                .as_ref()
                .is_some_and(|named| elsewhere(named.parent, &named.name) && still_cached(named))
        };
        self.cache.nodes.borrow().find(file).is_some_and(is_cached_elsewhere)
            || self
                .threads
                .get(thread)
                .last_found
                .iter()
                .flatten()
                .any(|last| last.0 == file && elsewhere(last.1, &last.2))
    }

    /// The kernel expires the attributes that a rename changes, but only on the stand-ins.
    pub(super) async fn expire_behind_stand_ins(&self, thread: u32) {
        let files = std::mem::take(&mut self.threads.get(thread).stood_in_for);
        for file in files {
            let Some(node) = self.cache.nodes.borrow().find(file) else { continue };
            self.cache.expire_attributes(&node).await;
        }
    }

    /// Gets ready to tell the caller of `found`, which seems to have moved to `name`, and says how.
    pub(super) async fn prepare_for_moved(
        &self,
        found: &Entry,
        parent: &Node,
        name: &[u8],
        request: &Request,
    ) -> Result<Tell, Errno> {
        let (file, thread) = (found.file, request.header.thread);
        match call_of(thread).await {
            Call::Rename => return Ok(Tell::StandIn),
            // The kernel would say by itself that the new name exists, though the old one is gone.
            Call::RenameToVacant => {
                return match renamed_names(thread).await {
                    // A regular file can only be the end of a path.
                    Some([old, new]) if old != new && found.kind == FileKind::Regular => {
                        Ok(if new == name { Tell::Absent } else { Tell::StandIn })
                    }
                    _ if self.retries.can_start_again(request) => Err(self.retries.ask_again(request)),
                    _ => Ok(Tell::StandIn),
                };
            }
            _ => {}
        }
        // Another thread may be renaming. An entry that is gone need not be moved.
        let directory = self.cache.nodes.borrow().find(file).filter(|node| node.directory().is_some());
        let old = directory.and_then(|node| node.named.borrow().clone());
        if let Some(old) = old.filter(|old| old.parent != parent.inode) {
            let _ = timeout(DROP_WAIT_MAX, self.cache.notifier.drop_name(old.parent, &old.name)).await;
        }
        Ok(Tell::Truth)
    }
}
