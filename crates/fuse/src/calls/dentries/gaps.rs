//! Making a gap in the calls that keep a dentry from being moved.
//!
//! `__d_unalias` only tries the mount's lock for renames and the lock of the old parent. The second try fails even while
//! somebody merely waits for that lock (`__down_read_trylock`). A few busy jobs leave it no moment at which to succeed.
//!
//! But a call checks its right to search a directory before it queues for either lock (`may_lookup`), and sends a `GETATTR`
//! for that. While a move is thwarted those are answered late, so the queue runs empty and the node's walk gets through.
//!
//! This only delays replies, so a wrong guess costs time and nothing else. And it delays them only while calls there keep
//! ending: if one slow call has the lock, no gap would help.
//!
//! A busy machine may take long over each walk. So no gap ends by the clock alone: the node must have had its tries.

use std::cell::RefCell;
use std::time::Duration;

use allmend_env::{Instant, now, reached, sleep};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::calls::{Adapter, Answer};
use crate::protocol::abi::{NodeId, Opcode};
use crate::protocol::reply::Reply;
use crate::protocol::request::Request;

/// How often the node walks while calls are held back, and how often those look whether they may go on.
pub const POLL: Duration = Duration::from_millis(2);

/// Calls are held back until none has ended for this long, beyond twice the time that the last one took.
const QUIET: Duration = Duration::from_millis(20);

/// A move may be thwarted for another reason. So gaps are made only at the start of each period, which costs jobs
/// a tenth of their time at worst.
const EFFORT: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_secs(10);

/// The first period's effort lasts for at least so many tries.
const EFFORT_TRIES: u32 = 100;

/// Of so many tries since a call ended, the last has begun after it.
const TRIES_IN_A_GAP: u32 = 2;

/// How long a gap waits for those. The walk may need a lock of the very call that is held back.
const TRIES_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gaps(RefCell<State>);

#[derive(Default)]
struct State {
    /// The inodes that the kernel has failed to move.
    thwarted: FxHashMap<NodeId, Thwarted>,
    /// The directories in which calls have been in their way.
    queues: FxHashMap<NodeId, Queue>,
    /// The threads that have no such lock at their next check: they have ended a call, or just reached the directory.
    outside: FxHashSet<u32>,
}

struct Thwarted {
    parent: NodeId,
    since: Instant,
    tries: u32,
}

impl Thwarted {
    fn deserves_gap(&self) -> bool {
        self.tries < EFFORT_TRIES || self.since.elapsed().as_secs() % PERIOD.as_secs() < EFFORT.as_secs()
    }
}

#[derive(Default)]
struct Queue {
    closed_until: Instant,
    /// The tries for which it stays closed after that.
    tries_due: u32,
    /// Whoever has last looked a name up there, and so probably has the lock.
    head: Option<u32>,
}

impl Queue {
    fn is_closed(&self) -> bool {
        now() < self.closed_until || self.tries_due > 0 && now() < self.closed_until + TRIES_WITHIN
    }
}

impl Gaps {
    /// Notes a try that has failed, and asks for a gap in which to move `inode` out of `parent`.
    pub fn want(&self, inode: NodeId, parent: NodeId) {
        let mut state = self.0.borrow_mut();
        let new = Thwarted { parent, since: now(), tries: 0 };
        let it = state.thwarted.entry(inode).or_insert(new);
        (it.parent, it.tries) = (parent, it.tries.saturating_add(1));
        state.queues.values_mut().for_each(|queue| queue.tries_due = queue.tries_due.saturating_sub(1));
    }

    /// Says that `inode` needs none any more.
    pub fn end(&self, inode: NodeId) {
        let mut state = self.0.borrow_mut();
        state.thwarted.remove(&inode);
        if state.thwarted.is_empty() {
            *state = State::default();
        }
    }

    pub fn are_wanted(&self) -> bool {
        !self.0.borrow().thwarted.is_empty()
    }

    /// Whether any calls are being held back.
    pub fn are_being_made(&self) -> bool {
        self.0.borrow().queues.values().any(Queue::is_closed)
    }

    fn track(&self, thread: u32, opcode: Opcode, answer: &Answer) {
        let mut state = self.0.borrow_mut();
        match (opcode, answer) {
            (Opcode::Getattr | Opcode::Getxattr, _) => {}
            (Opcode::Lookup, Ok(Reply::Entry(entry))) if state.queues.contains_key(&entry.inode()) => {
                state.outside.insert(thread);
            }
            (Opcode::Lookup, _) => _ = state.outside.remove(&thread),
            _ => _ = state.outside.insert(thread),
        }
    }

    /// Notes that `thread` checks `dir`. True if it has yet to queue for the lock.
    fn is_first_check(&self, dir: NodeId, thread: u32) -> bool {
        let mut state = self.0.borrow_mut();
        state.queues.contains_key(&dir) && state.outside.remove(&thread)
    }

    fn holds_back(&self, dir: NodeId, thread: u32) -> bool {
        let is_closed = |queue: &Queue| queue.is_closed() && queue.head != Some(thread);
        self.0.borrow().queues.get(&dir).is_some_and(is_closed)
    }
}

impl Adapter {
    /// [`Adapter::dispatch`], while gaps [are wanted](Gaps::are_wanted).
    pub(in crate::calls) async fn dispatch_with_gaps(&self, opcode: Opcode, request: &mut Request) -> Answer {
        let (dir, thread, began) = (request.inode(), request.header.thread, now());
        if opcode == Opcode::Getattr {
            self.leave_gap(dir, thread).await;
        }
        let changes_parent = matches!(opcode, Opcode::Rename | Opcode::Rename2)
            && request.peek().is_ok_and(|new_parent| NodeId(new_parent) != dir);
        let answer = self.dispatch(opcode, request).await;
        self.note_for_gap(opcode, dir, thread, began.elapsed(), changes_parent);
        self.following.gaps.track(thread, opcode, &answer);
        answer
    }

    /// Notes the answer to a request of `thread` about `dir`, which `took` so long. A rename that `changes_parent` has had
    /// the mount's lock.
    fn note_for_gap(&self, opcode: Opcode, dir: NodeId, thread: u32, took: Duration, changes_parent: bool) {
        use Opcode::{Create, Link, Lookup, Mkdir, Mknod, Rename, Rename2, Rmdir, Symlink, Unlink};
        if !matches!(
            opcode,
            Lookup | Create | Link | Mkdir | Mknod | Symlink | Rename | Rename2 | Rmdir | Unlink
        ) || self.following.is_walking(thread)
        {
            return;
        }
        let mut state = self.following.gaps.0.borrow_mut();
        if !state.thwarted.values().any(|it| (changes_parent || it.parent == dir) && it.deserves_gap()) {
            return;
        }
        let queue = state.queues.entry(dir).or_default();
        queue.closed_until = queue.closed_until.max(now() + QUIET + (2 * took).min(EFFORT));
        queue.tries_due = TRIES_IN_A_GAP;
        queue.head = (opcode == Lookup).then_some(thread);
        if opcode != Lookup {
            self.sightings.clear(thread);
        }
        // With timeouts the kernel would reach the directory and check it without asking.
        if let Ok(dir) = self.inode(dir)
            && dir.attributes.no_timeout_until.replace(queue.closed_until + TRIES_WITHIN) <= now()
        {
            self.cache.try_expire(&dir);
            self.cache.doubt_names_of(&dir.file, |_| true);
        }
    }

    /// Delays a `GETATTR` of `thread` if its call would next queue for a lock that the node is waiting to try.
    async fn leave_gap(&self, dir: NodeId, thread: u32) {
        if self.following.is_walking(thread) || self.cache.kernel.is_ours(thread) {
            return;
        }
        // The kernel checks once more with the lock held (`may_o_create`, `may_create`, `may_delete`).
        let gaps = &self.following.gaps;
        if gaps.is_first_check(dir, thread) {
            while gaps.holds_back(dir, thread) {
                reached("a call left a gap for a dentry's move");
                sleep(POLL).await;
            }
        } else if gaps.holds_back(dir, thread) && self.sightings.has_looked_in(thread, dir) {
            // A call that fails after its lookup ends without a request, so this may be the first check of the next.
            sleep(POLL).await;
        }
    }
}
