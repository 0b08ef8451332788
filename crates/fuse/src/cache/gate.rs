//! Descriptors whose `read` uses the page cache.
//!
//! The kernel settles that at `open`, so such a descriptor must stay exact whatever happens to its file afterwards.
//! With `AUTO_INVAL_DATA`, each `read` first looks at the timeout of the attributes, and sends a `GETATTR` if it has
//! ended (`fuse_cache_read_iter`). That is the *gate*. No timeout outlasts the lease, so a silent node's reads wait.
//!
//! Past the gate, `filemap_read` takes pages and the size at different moments, and holds no lock. Hence the rule:
//!
//! **A file does not change, and its lock does not go, while a thread may be past the gate.** Fills are served meanwhile.
//!
//! - A thread that has asked is known, and counts as a truncator that clears nothing, until it has left its call.
//! - Under a timeout, threads pass *unseen*. Whoever wants to change the file ends the timeout, and then waits in the
//!   same way for every thread of the machine that is awake and has the file open. There is no new timeout until the
//!   file has been quiet again.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, Part, now, reached, sleep, timeout, uses};

use super::Cache;
use super::inodes::{File, Inode};

/// How long a file must have been left alone before it gets such a descriptor, and that a timeout.
const QUIET: Duration = Duration::from_secs(3);

pub fn quiet_time() -> Duration {
    if uses(Part::Eager) { Duration::ZERO } else { QUIET }
}

/// How long a change leaves the gate to the readers that came before it.
const ENTERING_MAX: Duration = Duration::from_millis(10);

/// Most files are closed again in less time than it takes to search the machine's threads.
const CLOSING_PATIENCE: Duration = Duration::from_millis(1);

const USERS_MAX: usize = 128;

/// One inode's such descriptors.
#[derive(Default)]
pub struct CachedReads {
    descriptors: Cell<u32>,
    may_be_unseen: Cell<bool>,
    /// The threads that have lately opened one, or asked through one.
    users: RefCell<VecDeque<u32>>,
    /// The threads that have lately waited for the `READ` of one page, and until when. Such a sleep looks like any other.
    sleepers: RefCell<Vec<(u32, Option<Instant>)>>,
}

/// One file's gate.
#[derive(Default)]
pub struct Gate {
    /// The unanswered requests that may change the file, and how many of them have begun to.
    changes: Cell<u32>,
    begun: Cell<u32>,
    /// The readers that have found it open, and have yet to be answered.
    entering: Cell<u32>,
    quiet_from: Cell<Instant>,
}

/// Held for as long as such a descriptor is open.
pub struct CachedDescriptor(Rc<Inode>);

impl Drop for CachedDescriptor {
    fn drop(&mut self) {
        let reads = &self.0.cached_reads;
        reads.descriptors.update(|count| count - 1);
        if reads.descriptors.get() == 0 {
            reads.may_be_unseen.set(false);
            reads.users.take();
            self.0.forget_readers();
            self.0.file.pages.get().inspect(|pages| pages.stir());
        }
    }
}

/// Held until a thread's `READ` of one page is answered.
pub struct Sleeper<'a>(&'a Inode, u32);

impl Drop for Sleeper<'_> {
    fn drop(&mut self) {
        let mut sleepers = self.0.cached_reads.sleepers.borrow_mut();
        sleepers
            .iter_mut()
            .filter(|(thread, _)| *thread == self.1)
            .for_each(|(_, until)| *until = Some(now()));
    }
}

/// A share in one of a gate's counts.
pub struct Share<'a>(&'a File, &'a Cell<u32>);

impl<'a> Share<'a> {
    fn new(file: &'a File, count: &'a Cell<u32>) -> Self {
        count.update(|count| count + 1);
        Self(file, count)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.1.update(|count| count - 1);
        self.0.pages.get().inspect(|pages| pages.stir());
    }
}

impl Inode {
    pub(super) fn has_cached_descriptors(&self) -> bool {
        self.cached_reads.descriptors.get() > 0 && uses(Part::Gate)
    }

    pub(super) fn may_have_unseen_readers(&self) -> bool {
        self.cached_reads.may_be_unseen.get()
    }

    /// Whether its attributes may have a timeout. If so, they are taken to have one.
    pub(super) fn allows_timeout(&self) -> bool {
        if !self.has_cached_descriptors() {
            return true;
        }
        let is_quiet = self.file.is_quiet();
        self.cached_reads.may_be_unseen.update(|may| may || is_quiet);
        is_quiet
    }

    /// Whether it is better to go without a timeout than to have the kernel drop its pages for a new time.
    pub(super) fn has_pages_to_spare(&self) -> bool {
        let has_pages = !self.filled.is_empty() || self.file.pages.get().is_some_and(|it| it.has_fills(self));
        self.opens.get() > 0 && has_pages && !(self.has_cached_descriptors() && self.file.is_quiet())
    }

    pub fn sleeper(&self, thread: u32) -> Sleeper<'_> {
        let mut sleepers = self.cached_reads.sleepers.borrow_mut();
        sleepers.retain(|(other, until)| *other != thread && until.is_none_or(|it| it.elapsed() < QUIET));
        sleepers.push((thread, None));
        Sleeper(self, thread)
    }

    /// The threads that may have been asleep inside a `read` at some time `since` then.
    pub(super) fn sleepers_since(&self, since: Instant) -> Vec<u32> {
        let sleepers = self.cached_reads.sleepers.borrow();
        sleepers
            .iter()
            .filter(|(_, until)| until.is_none_or(|it| it >= since))
            .map(|(thread, _)| *thread)
            .collect()
    }

    fn note_user(&self, thread: u32) {
        let mut users = self.cached_reads.users.borrow_mut();
        users.retain(|user| *user != thread);
        users.truncate(USERS_MAX - 1);
        users.push_front(thread);
    }
}

impl File {
    fn is_gate_open(&self) -> bool {
        self.gate.changes.get() == 0 && !self.pages().is_recalled()
    }

    fn is_quiet(&self) -> bool {
        self.is_gate_open() && !self.is_mapped() && self.gate.quiet_from.get() <= now()
    }

    /// For the whole of a request that may change it.
    pub async fn close_gate(&self) -> [Share<'_>; 2] {
        let change = Share::new(self, &self.gate.changes);
        if self.gate.entering.get() > 0 {
            _ = Box::pin(timeout(ENTERING_MAX, self.pages().until(|| self.gate.entering.get() == 0))).await;
        }
        self.note_unrest();
        [change, Share::new(self, &self.gate.begun)]
    }

    pub(super) fn note_unrest(&self) {
        if self.any_inode(Inode::has_cached_descriptors) {
            self.gate.quiet_from.set(now() + quiet_time());
        }
    }

    /// Waits until a reader may try to [pass](Cache::let_pass).
    pub async fn await_gate(&self) -> Share<'_> {
        self.pages().until(|| self.is_gate_open()).await;
        Share::new(self, &self.gate.entering)
    }

    pub fn admits_reader(&self) -> bool {
        self.gate.begun.get() == 0 && !self.pages().is_recalled()
    }
}

impl Cache {
    /// Counts a descriptor that `thread` is opening.
    pub fn add_cached_descriptor(&self, inode: &Rc<Inode>, thread: u32) -> CachedDescriptor {
        inode.cached_reads.descriptors.update(|count| count + 1);
        inode.note_user(thread);
        if inode.attributes.needs_expiry() && !inode.allows_timeout() {
            self.try_expire(inode);
        }
        CachedDescriptor(inode.clone())
    }

    /// Notes the reply with which `thread` goes on to read.
    pub fn let_pass(&self, inode: &Inode, thread: u32) {
        inode.note_user(thread);
        // A look that has found it asleep at the gate says nothing of this call.
        self.reads.heard_from(thread);
        // It may be a seek instead. One receipt does for both, or a raise would wait for the thread all over again.
        self.add_seek(inode, self.reads.expect(thread));
        if !inode.may_have_unseen_readers() || !inode.file.is_gate_open() {
            self.add_reader(inode, thread);
        }
    }

    /// Makes every reader of `inode` a known one.
    pub(super) async fn find_unseen_readers(&self, inode: &Inode) {
        reached("a change ended the timeout of cached reads");
        let _closed = Share::new(&inode.file, &inode.file.gate.changes);
        self.try_expire(inode);
        let users = inode.cached_reads.users.borrow().iter().copied().collect();
        let (began, are_closed) = (now(), || !inode.has_cached_descriptors());
        let search = async {
            sleep(CLOSING_PATIENCE).await;
            self.kernel.wakeful_holders(inode.file.id.block().0, users).await
        };
        let found = tokio::select! {
            biased;
            () = inode.file.pages().until(are_closed) => return,
            found = search => found,
        };
        self.hear_backlog().await;
        for thread in [found, inode.sleepers_since(began)].concat() {
            self.add_reader(inode, thread);
        }
        inode.file.note_unrest();
        inode.cached_reads.may_be_unseen.set(false);
    }
}
