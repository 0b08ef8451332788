//! Keeping `ESTALE` from reaching a program.
//!
//! A call by path is a lookup and then a request, and another node can replace and free the file in between. On
//! `ESTALE` the kernel walks the path again, but only once (`retry_estale`). So whatever a thread looks up after
//! an `ESTALE` is held open for a moment, and its second try cannot lose. To hold every file that is looked up
//! would cost a message for each that is deleted.
//!
//! A thread counts as retrying until a request of its has been answered that can end a call. If it counts for
//! too long, that costs only a hold.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, sleep, spawn};
use allmend_fs::Handle;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::{Adapter, Answer};
use crate::cache::count;
use crate::cache::inodes::Name;
use crate::kernel::abi::{NodeId, Opcode};
use crate::kernel::request::Request;

/// A thread may wait this long in the kernel before its second try, for a directory that a recovery holds up.
const RETRY_MAX: Duration = Duration::from_secs(60);

/// How long a file is held for the request that follows its lookup.
const HOLD: Duration = Duration::from_secs(1);

/// A call names at most two files, and each may be looked up twice.
const HELD_MAX: usize = 4;

/// The threads that are retrying.
#[derive(Default)]
pub struct Retries {
    threads: RefCell<FxHashMap<u32, Retry>>,
    pub sent_back: Cell<u64>,
}

struct Retry {
    since: Instant,
    /// The name that it was about to change, if that is known, and whether it gets the inode of a directory under
    /// that name to itself. See `Adapter::doomed`.
    target: Option<(Name, bool)>,
    /// What it has looked up last.
    found: Vec<(NodeId, Weak<Handle>)>,
}

impl Retries {
    pub fn is_retrying(&self, request: &Request) -> bool {
        self.threads
            .borrow()
            .get(&request.header.thread)
            .is_some_and(|retry| retry.since.elapsed() < RETRY_MAX)
    }

    pub fn is_private(&self, request: &Request, name: &Name) -> bool {
        self.threads
            .borrow()
            .get(&request.header.thread)
            .is_some_and(|retry| matches!(&retry.target, Some((target, true)) if target == name))
    }

    /// Whether a call that changes `name` may be on its second try. A second try that ends with a failed lookup
    /// leaves its thread counting as retrying, so the next call is told from it by the name.
    pub fn may_have_retried(&self, request: &Request, name: &Name) -> bool {
        let is_same = |retry: &Retry| retry.target.as_ref().is_none_or(|(target, _)| target.1 == name.1);
        self.is_retrying(request) && self.threads.borrow().get(&request.header.thread).is_some_and(is_same)
    }

    /// Sends back a call that was about to change `target`, to find an inode of its own there if `is_private`.
    pub fn send_back(&self, request: &Request, target: Name, is_private: bool) -> Errno {
        let retry = Retry { since: now(), target: Some((target, is_private)), found: Vec::new() };
        self.threads.borrow_mut().insert(request.header.thread, retry);
        Errno::STALE
    }

    /// The files that must stay open for as long as `request` takes.
    pub fn held_for(&self, request: &Request) -> Vec<Rc<Handle>> {
        let threads = self.threads.borrow();
        let found = threads.get(&request.header.thread).into_iter().flat_map(|retry| &retry.found);
        found.filter_map(|(_, handle)| handle.upgrade()).collect()
    }

    /// Notes an answer, and returns what to send.
    pub fn answered(&self, opcode: Opcode, request: &Request, answer: Answer) -> Answer {
        let (mut threads, thread) = (self.threads.borrow_mut(), request.header.thread);
        let is_stale = matches!(answer, Err(Errno::STALE));
        // The threads outside our PID namespace all have the id 0, so one's answer says nothing of another.
        let may_end_call =
            thread != 0 && !matches!(opcode, Opcode::Lookup | Opcode::Readlink | Opcode::Getxattr);
        let ended = if may_end_call && !threads.is_empty() { threads.remove(&thread) } else { None };
        if !is_stale {
            return answer;
        }
        let target = ended.as_ref().and_then(|retry| retry.target.clone());
        // Only a directory whose lock is on another node can be freed although it was held.
        if ended.is_some_and(|retry| retry.found.iter().any(|(inode, _)| *inode == request.inode())) {
            return Err(Errno::NOENT);
        }
        count(&self.sent_back);
        if threads.len() == threads.capacity() {
            threads.retain(|_, retry| retry.since.elapsed() < RETRY_MAX);
        }
        threads.entry(thread).or_insert(Retry { since: now(), target, found: Vec::new() }).since = now();
        answer
    }
}

impl Adapter {
    /// Keeps `handle` open for the retrying sender of `request`, which is being told that it has found `inode`.
    pub(super) fn hold(&self, request: &Request, inode: NodeId, handle: Handle) {
        let (handle, cache) = (Rc::new(handle), self.cache.clone());
        if let Some(Retry { found, .. }) = self.retries.threads.borrow_mut().get_mut(&request.header.thread) {
            found.drain(..found.len().saturating_sub(HELD_MAX - 1));
            found.push((inode, Rc::downgrade(&handle)));
        }
        spawn(async move {
            sleep(HOLD).await;
            // This node may have been paused.
            cache.hear_backlog().await;
            drop(handle);
        });
    }
}
