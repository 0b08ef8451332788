//! Keeping `ESTALE` from reaching a program.
//!
//! A call by path is a lookup and then a request, and another node can replace and free the file in between. On
//! `ESTALE` the kernel walks the path again, but only once (`retry_estale`). So whatever a thread looks up after
//! an `ESTALE` is held open for a moment, and its second try cannot lose. To hold every file that is looked up
//! would cost a message for each that is deleted.
//!
//! A thread counts as retrying until a request of its has been answered that can end a call, however long that takes:
//! its second try may have to wait for the disk. If it counts for too long, that costs only a hold.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use allmend_env::{Instant, now, sleep, spawn};
use allmend_fs::{FileId, Handle, Rename};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::{Adapter, Answer};
use crate::cache::count;
use crate::kernel::abi::{InodeId, Opcode};
use crate::kernel::request::Request;

/// Nothing shows when a thread outside our PID namespace has done, so they all count as retrying for this long.
const UNSEEN_RETRY_MAX: Duration = Duration::from_secs(600);

/// Nothing shows that a thread has gone either. Beyond this many, the older half is forgotten.
const THREADS_MAX: usize = 1 << 14;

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
    removal: Option<Removal>,
    /// What it has looked up last.
    found: Vec<(InodeId, Weak<Handle>)>,
}

/// A removal or a rename, as far as it takes to know it again.
#[derive(Clone)]
pub struct Removal {
    /// The old name and the rule, if it is a rename.
    pub source: Option<(Bytes, Rename)>,
    pub directory: FileId,
    pub target: Bytes,
}

impl Removal {
    /// Whether it takes its name from what the target stands for.
    pub fn replaces(&self) -> bool {
        self.source.as_ref().is_none_or(|(_, how)| *how == Rename::Replace)
    }
}

impl Retries {
    pub fn is_retrying(&self, request: &Request) -> bool {
        self.since(request).is_some()
    }

    /// When the sender was sent back, if it is retrying.
    pub fn since(&self, request: &Request) -> Option<Instant> {
        Some(self.threads.borrow().get(&request.header.thread)?.since)
            .filter(|since| request.header.thread != 0 || since.elapsed() < UNSEEN_RETRY_MAX)
    }

    fn was_sent_back(&self, request: &Request, is_so: impl Fn(&Removal) -> bool) -> bool {
        let threads = self.threads.borrow();
        let retry = threads.get(&request.header.thread).filter(|_| self.is_retrying(request));
        retry.and_then(|retry| retry.removal.as_ref()).is_some_and(is_so)
    }

    /// Whether the sender gets the inode of a directory under this name to itself. See `removals`.
    pub fn is_private(&self, request: &Request, directory: FileId, name: &Bytes) -> bool {
        self.was_sent_back(request, |it| it.replaces() && it.directory == directory && it.target == name)
    }

    /// A second try that the kernel ends by itself leaves its thread counting as retrying, so the next call is told
    /// from it by its names. Its paths may lead to other directories than before.
    pub fn may_be_second_try(&self, request: &Request, call: &Removal) -> bool {
        self.was_sent_back(request, |it| it.source == call.source && it.target == call.target)
    }

    pub fn send_back(&self, request: &Request, call: &Removal) -> Errno {
        self.begin(request.header.thread, Some(call.clone()));
        Errno::STALE
    }

    fn begin(&self, thread: u32, removal: Option<Removal>) {
        count(&self.sent_back);
        let mut threads = self.threads.borrow_mut();
        if threads.len() == THREADS_MAX {
            let mut times = Vec::from_iter(threads.values().map(|retry| retry.since));
            let median = *times.select_nth_unstable(THREADS_MAX / 2).1;
            threads.retain(|_, retry| retry.since > median);
        }
        threads.insert(thread, Retry { since: now(), removal, found: Vec::new() });
    }

    /// The files that must stay open for as long as `request` takes.
    pub fn held_for(&self, request: &Request) -> Vec<Rc<Handle>> {
        let threads = self.threads.borrow();
        let found = threads.get(&request.header.thread).into_iter().flat_map(|retry| &retry.found);
        found.filter_map(|(_, handle)| handle.upgrade()).collect()
    }

    /// Notes an answer, and returns what to send.
    pub fn answered(&self, opcode: Opcode, request: &Request, answer: Answer) -> Answer {
        use Opcode::{Getxattr, Lookup, Read, Readlink, Rename, Rename2, Rmdir};
        let thread = request.header.thread;
        let was_held = |retry: &Retry| retry.found.iter().any(|(inode, _)| *inode == request.inode());
        match (&answer, opcode) {
            (Err(Errno::STALE), Rmdir | Rename | Rename2) => {}
            // Only a directory whose lock is on another node can be freed although it was held.
            (Err(Errno::STALE), _) if self.threads.borrow().get(&thread).is_some_and(was_held) => {
                return self.answered(opcode, request, Err(Errno::NOENT));
            }
            (Err(Errno::STALE), _) => self.begin(thread, None),
            // A read-ahead may be answered during a later call.
            (_, Lookup | Readlink | Getxattr | Read) => {}
            // The threads outside our PID namespace all have the id 0, so one's answer says nothing of another.
            _ if thread == 0 => {}
            _ => _ = self.threads.borrow_mut().remove(&thread),
        }
        answer
    }
}

impl Adapter {
    /// Keeps `handle` open for the retrying sender of `request`, which is being told that it has found `inode`.
    pub(super) fn hold(&self, request: &Request, inode: InodeId, handle: Handle) {
        let (handle, cache) = (Rc::new(handle), self.cache.clone());
        if let Some(Retry { found, .. }) = self.retries.threads.borrow_mut().get_mut(&request.header.thread) {
            found.drain(..found.len().saturating_sub(HELD_MAX - 1));
            found.push((inode, Rc::downgrade(&handle)));
        }
        spawn(async move {
            sleep(HOLD).await;
            // This node may have been paused.
            cache.kernel.read_backlog().await;
            drop(handle);
        });
    }
}
