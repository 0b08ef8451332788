//! For how long the kernel may check a directory by itself. Its attributes are the gate to its [`names`](super::names).
//!
//! 1. **A quiet directory's attributes last until the lease ends.** Any other's last for a moment, since a change has to wait
//!    out a timeout that is running (`attributes`).
//! 2. **Such a *long* timeout is ended before a change returns.** A notification would leave it running. So the node has the
//!    old attributes stored once more, without one, by a `stat` of its own. If that fails, the timeout is waited out.
//! 3. **The kernel keeps a directory's ACL.** It forgets that whenever it asks for the attributes (`fuse_perm_getattr`), so no
//!    check goes by it for longer than by those.
//! 4. **The watchdog takes both back when the lease ends.** The kernel shows an ACL without a check, and a thread that has been
//!    slow to run has started its timeout late.
//! 5. **That can cross a lookup's reply which is making the inode anew,** and leave it with no rights for anybody (`fuse_iget`).
//!    So the node looks at such an inode before the next check.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, reached, sleep_until, timeout};

use super::attributes::MOMENT;
use super::inodes::{File, Inode};
use super::receipts::Receipts;
use super::{Cache, count};
use crate::kernel::Posted;
use crate::protocol::abi::{Attr, NodeId};
use crate::protocol::reply::Timeout;

/// A directory is *quiet* once its attributes have stood for this long.
const QUIET: Duration = Duration::from_millis(250);

/// The same for one that has had a long timeout ended.
const QUIET_AGAIN: Duration = Duration::from_secs(30);

/// How long a change waits for the node's own `stat`, and how often that is tried if notifications cross it.
const ENDING_MAX: Duration = Duration::from_millis(20);
const ENDING_TRIES: usize = 3;

/// The watchdog takes about a microsecond for each, out of the margin that follows a lease.
const POSTED_MAX: usize = 8 << 10;

/// What only a directory's inode has been granted.
#[derive(Default)]
pub struct Gate {
    /// The replies that have given it a timeout, and when the last was sent.
    grants: Receipts,
    granted_at: Cell<Instant>,
    /// Whether a long timeout has been granted since the last change, and whether one has ever been ended.
    is_long: Cell<bool>,
    was_long: Cell<bool>,
    /// The deadline of the last, and how often the attributes had been expired by then.
    last_long: Cell<(Instant, u64)>,
    /// Held while the node ends one.
    ending: tokio::sync::Mutex<()>,
    /// Whether the node's own `stat` has been answered for that.
    is_restored: Cell<bool>,
    is_posted: Cell<bool>,
    /// When a call on this node last changed the names in it.
    changed_at: Cell<Option<Instant>>,
}

impl Gate {
    /// Whether programs here are likely to change the names in it.
    pub fn is_being_changed(&self) -> bool {
        self.changed_at.get().is_some_and(|at| at.elapsed() < QUIET_AGAIN)
    }

    pub fn is_ending(&self) -> bool {
        self.ending.try_lock().is_err()
    }

    /// Lets the node's own `stat` take effect. The reply to any other would cross it.
    pub async fn outlast_ending(&self) {
        drop(self.ending.lock().await);
    }

    /// By how much its timeouts have started late at most, if that is known.
    pub(super) fn lateness(&self) -> Option<Duration> {
        Some(self.grants.in_since()?.saturating_duration_since(self.granted_at.get()))
    }
}

impl Inode {
    /// A mark that stays the same for as long as every check of this directory must send a request. `None` if some need not.
    pub fn closed_gate(&self) -> Option<Instant> {
        let (gate, end) = (self.gate(), self.attributes.timeout_end());
        let has_ended = end == Instant::ZERO || gate.lateness().is_some_and(|late| end + late <= now());
        (has_ended && gate.grants.are_in()).then(|| gate.granted_at.get())
    }

    /// The deadline of a directory's long timeout, with a mark that tells it from any after a change. `None` once the directory
    /// may have changed, or its lock have gone.
    pub fn long_timeout(&self) -> Option<(Instant, u64)> {
        let (gate, last @ (deadline, expiries)) = (self.gate(), self.gate().last_long.get());
        (gate.is_long.get() && expiries == self.attributes.expiries() && now() < deadline).then_some(last)
    }
}

/// What concerns the gates of the whole mount.
#[derive(Default)]
pub struct Gates {
    /// The directories that the watchdog knows of, oldest first.
    posted: RefCell<VecDeque<(NodeId, Posted)>>,
    /// When the last timeout ends.
    end: Cell<Instant>,
    lease_end: Cell<Instant>,
}

impl Cache {
    /// The timeout for a reply to `thread` with the attributes of `dir`, which the file system allows until `valid_until`.
    pub(super) fn open_gate(&self, dir: &Inode, valid_until: Instant, thread: u32) -> Timeout {
        let (gate, rounding) = (dir.gate(), self.kernel.timeout_rounding());
        if gate.is_ending() || dir.has_doubted_names() && !planted(Bug::GateOpensInDoubt) {
            return Timeout::NONE;
        }
        let quiet = if gate.was_long.get() { QUIET_AGAIN } else { QUIET };
        let is_quiet = dir.attributes.has_stood_for(quiet) || !self.kernel.awaits_quiet();
        let may_be_long = is_quiet && self.kernel.can_expire_names();
        let is_posted = (may_be_long || dir.entries().has_trusted()) && self.post(dir);
        let is_long = may_be_long && is_posted;
        let length = if is_long { valid_until.saturating_duration_since(now()) } else { MOMENT - rounding };
        if is_long {
            gate.is_long.set(true);
            gate.last_long.set((valid_until, dir.attributes.expiries()));
        }
        dir.absences().drop_ended();
        gate.grants.add(self.receipts.expect(thread));
        gate.granted_at.set(now());
        dir.attributes.note_timeout(now() + length + rounding);
        self.gates.end.update(|end| end.max(now() + length + rounding));
        Timeout { length, deadline: valid_until }
    }

    /// Lets the kernel keep the ACL in a reply that follows at once, if it `is_current` and rests on a lock that is here.
    pub fn keep_acl(&self, inode: &Inode, is_current: impl FnOnce() -> bool) -> bool {
        let is_wanted = inode.file.id.is_directory() && self.kernel.can_expire_names();
        // In this order, or a pause between the two would hide it from the watchdog.
        let is_kept = is_wanted && !inode.attributes.rights.may_differ() && self.post(inode) && is_current();
        if is_kept {
            inode.note_kept();
        }
        is_kept
    }

    /// Rule 4. False if there is no watchdog.
    fn post(&self, dir: &Inode) -> bool {
        if dir.gate().is_posted.get() {
            return true;
        }
        let Some(place) = self.kernel.post_gate(dir.id) else { return false };
        let mut posted = self.gates.posted.borrow_mut();
        posted.push_back((dir.id, place));
        if posted.len() > POSTED_MAX
            && let Some((oldest, _place)) = posted.pop_front()
            && let Some(oldest) = self.inode(oldest)
        {
            self.try_expire(&oldest);
            oldest.gate().is_posted.set(false);
        }
        dir.gate().is_posted.set(true);
        true
    }

    /// Rule 5, for a lease that is about to get a new `end`. No check has been answered since the old one.
    pub fn note_lease_end(&self, end: Instant) {
        let old_end = self.gates.lease_end.replace(end);
        if now() < old_end {
            return;
        }
        for dir in self.gates.posted.borrow().iter().filter_map(|(id, _)| self.inode(*id)) {
            if !dir.finders.are_in() || dir.finders.in_since().is_some_and(|since| since >= old_end) {
                dir.attributes.rights.may_be_blank.set(true);
            }
        }
    }

    /// For a call that has changed the names in `dir`, and whose reply the kernel will get. That marks the times invalid by
    /// itself (`fuse_dir_changed`), and from Linux 7.3 leaves the gate open. Only a reply that is on its way could undo it.
    pub async fn expire_times(&self, dir: &Inode) {
        dir.gate().changed_at.set(Some(now()));
        if dir.file.has_aliases() || dir.gate().is_long.get() || !dir.gate().grants.are_in() {
            self.expire_attributes(&dir.file).await;
        }
    }

    /// Rule 2, once the attributes of `file` have been expired. Unless the old ones `are_true` still, it is waited out.
    pub(super) async fn end_long_timeouts(&self, file: &File, are_true: bool) {
        if file.id.is_directory() && file.any_inode(|dir| dir.gate().is_long.get()) {
            for dir in file.inodes() {
                Box::pin(self.end_long_timeout(&dir, are_true)).await;
            }
        }
    }

    async fn end_long_timeout(&self, dir: &Inode, are_true: bool) {
        let (gate, state) = (dir.gate(), &dir.attributes);
        let _ending = gate.ending.lock().await;
        let is_needed = || are_true && gate.is_long.get() && state.outlasts_moment() && self.is_known(dir);
        for _ in (0..ENDING_TRIES).take_while(|_| is_needed() && !dir.has_doubted_names()) {
            reached("a long timeout was ended");
            count(&self.counters.timeouts_ended);
            gate.was_long.set(true);
            gate.is_restored.set(false);
            let expiries = state.expiries();
            let has_returned = timeout(ENDING_MAX, self.kernel.stat(dir.id)).await.is_ok();
            if !has_returned {
                // Its reply must not be stored once the change has returned.
                self.try_expire(dir);
                break;
            } else if state.expiries() == expiries {
                gate.is_restored.get().then(|| state.forget_timeout());
                break;
            }
        }
        gate.is_long.set(false);
    }

    /// The attributes for the node's own `stat`, if that is to end a long timeout.
    pub fn tell_to_end(&self, dir: &Inode) -> Option<(Attr, Timeout)> {
        let is_wanted = dir.file.id.is_directory() && dir.gate().is_ending() && !dir.has_doubted_names();
        is_wanted.then(|| {
            dir.gate().is_restored.set(true);
            (dir.attributes.told(), Timeout::NONE)
        })
    }

    /// Waits until every gate has closed by itself. After `umount -f` the kernel takes no notification, but goes on using them.
    pub async fn outlast_gates(&self) {
        sleep_until(self.gates.end.get()).await;
    }
}

#[cfg(test)]
mod tests;
