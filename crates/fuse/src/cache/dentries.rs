//! The dentries that the kernel may use without asking.
//!
//! Only a subdirectory's gets a timeout, and only where the file system allows: in a parent that anyone may search
//! and that other nodes have left alone. Every other name is looked up at each use, so the kernel never has a false one. That
//! costs a request for the last component of a path, and saves those for the rest. The exception is for `walks`.
//!
//! **A name changes only when no kernel trusts it.** For another node's change, the dentry is expired. That takes
//! the parent's `i_rwsem`, which a call on this node may hold while it waits for the very lock that is going. The
//! timeout is then waited out, which is why it is short in a directory that has changed lately.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, sleep_until, timeout};
use bytes::Bytes;
use futures::future::join_all;
use rustc_hash::FxHashSet;

use super::attributes::ROUNDING_MAX;
use super::inodes::{File, Inode};
use super::receipts::Receipt;
use super::{Cache, Unanswered, count};
use crate::kernel::abi::InodeId;
use crate::kernel::notification::Notification;
use crate::kernel::reply::Timeout;

/// A shorter timeout is not worth its record.
const TIMEOUT_MIN: Duration = Duration::from_millis(40);

/// How long a directory gives no timeouts after a call has been sent back from it.
const PAUSE: Duration = Duration::from_secs(1);

/// The timeouts that have been given to the names in one directory, or to the name of a regular file, oldest first.
#[derive(Default)]
pub struct Dentries {
    grants: RefCell<VecDeque<Rc<Grant>>>,
    /// The calls on this node that are changing the directory's names or permissions, or the file.
    changers: Cell<u32>,
    paused_until: Cell<Option<Instant>>,
}

struct Grant {
    parent: InodeId,
    name: Bytes,
    /// It starts when the reply takes effect. Zero once it has been ended.
    length: Cell<Duration>,
    receipt: Rc<Receipt>,
    /// That of a later reply, which gives the same dentry no timeout.
    revoked_by: OnceCell<Rc<Receipt>>,
}

impl Grant {
    fn end(&self) -> Instant {
        self.receipt.due() + self.length.get()
    }

    fn is_running(&self) -> bool {
        now() < self.end() && !self.revoked_by.get().is_some_and(|receipt| receipt.is_in())
    }
}

impl File {
    fn dentries(&self) -> &Dentries {
        self.dentries.get_or_init(Box::default)
    }

    /// The timeouts that are running in this directory, for the names that are `wanted`.
    fn running(&self, wanted: impl Fn(&Bytes) -> bool) -> Vec<Rc<Grant>> {
        let Some(dentries) = self.dentries.get() else { return Vec::new() };
        let mut grants = dentries.grants.borrow_mut();
        while grants.pop_front_if(|grant| !grant.is_running()).is_some() {}
        grants.iter().filter(|grant| wanted(&grant.name) && grant.is_running()).cloned().collect()
    }

    /// Whether the kernel may use `name` in this directory without asking, or any name if none is given.
    pub fn has_trusted_dentry(&self, name: Option<&Bytes>) -> bool {
        !self.running(|other| name.is_none_or(|name| name == other)).is_empty()
    }

    /// Held by a call on this node that changes a directory. No timeout is given there meanwhile.
    pub fn changing(&self) -> Unanswered<'_> {
        Unanswered::among(&self.dentries().changers)
    }

    pub(super) fn is_changing(&self) -> bool {
        self.dentries.get().is_some_and(|dentries| dentries.changers.get() > 0)
    }

    /// Whether `thread` may be given a timeout for a name in this directory that is `valid_until` then.
    pub(super) fn gives_timeouts(&self, valid_until: Instant, thread: u32) -> bool {
        let is_paused = self.dentries().paused_until.get().is_some_and(|until| now() < until);
        now() + TIMEOUT_MIN <= valid_until && !is_paused && !self.is_changing() && thread != 0
    }

    /// Notes that this regular file has lost a name, which the kernel is about to unhash.
    pub fn lost_name(&self) {
        self.dentries.get().filter(|_| !self.has_aliases()).inspect(|it| it.grants.borrow_mut().clear());
    }

    /// Gives no timeouts for a while, so that a call which walks its path again leaves its names untrusted.
    pub fn pause_dentries(&self) {
        self.dentries().paused_until.set(Some(now() + PAUSE));
    }
}

impl Cache {
    /// The timeout for the reply to a lookup by `thread`, which has found a subdirectory.
    pub fn grant_dentry(&self, parent: &Inode, name: &Bytes, valid_until: Instant, thread: u32) -> Timeout {
        if !parent.file.gives_timeouts(valid_until, thread) {
            return Timeout::NONE;
        }
        let length = valid_until.saturating_duration_since(now());
        self.record_grant(parent, name, length, thread, &[&parent.file]);
        Timeout { length, deadline: valid_until }
    }

    /// Notes the timeout that `thread` is being sent, with each file on whose lock it `rests`.
    pub(super) fn record_grant(
        &self,
        parent: &Inode,
        name: &Bytes,
        length: Duration,
        thread: u32,
        rests: &[&File],
    ) {
        let grant = Rc::new(Grant {
            parent: parent.id,
            name: name.clone(),
            length: (length + ROUNDING_MAX).into(),
            receipt: self.receipts.expect(thread),
            revoked_by: OnceCell::new(),
        });
        for mut grants in rests.iter().map(|file| file.dentries().grants.borrow_mut()) {
            while grants.pop_front_if(|grant| !grant.is_running()).is_some() {}
            grants.push_back(grant.clone());
        }
    }

    /// Notes that `thread` is being sent no timeout for `name`, whose dentry it has found no sooner than `since`. Once
    /// it has acted on that, the timeouts that had started by then have ended. A later one may be another dentry's.
    pub fn revoke_dentry(&self, (parent, name): (&Inode, &Bytes), thread: u32, since: Instant) {
        for grant in parent.file.running(|other| other == name) {
            if grant.parent == parent.id && grant.receipt.due() <= since && thread != 0 {
                grant.revoked_by.get_or_init(|| self.receipts.expect(thread));
            }
        }
    }

    /// Returns once the kernel trusts none of the `wanted` names in `dir`. It must be given no new timeouts meanwhile.
    pub async fn expire_dentries(&self, dir: &File, wanted: impl Fn(&Bytes) -> bool) {
        let grants = dir.running(|name| wanted(name) && !planted(Bug::NameOutlivesChange));
        let Some(end) = self.end_of(&grants).await else { return };
        let names: FxHashSet<_> = grants.iter().map(|grant| (grant.parent, grant.name.clone())).collect();
        let expire = async {
            if !self.features.expires_dentries {
                // Dropping one instead would detach the mounts below it, and break `getcwd` in it.
                std::future::pending::<()>().await;
            }
            // One after another, since they all take the same lock.
            for (parent, name) in names {
                self.kernel.notify(Notification::ExpireDentry(parent, name)).await;
                count(&self.counters.dentries_expired);
            }
        };
        if timeout(end.saturating_duration_since(now()), expire).await.is_err() {
            count(&self.counters.dentries_waited_out);
        }
        grants.iter().for_each(|grant| grant.length.set(Duration::ZERO));
    }

    /// The same for a call on this node. The kernel has the directory locked for it, so it can only wait.
    pub async fn outlast_dentries(&self, dir: &File) {
        self.outlast(dir.running(|_| true)).await;
    }

    /// [`Cache::outlast_dentries`] for one name. If that `is_removed`, the kernel unhashes the dentry that the call has
    /// come through, and a recall waits for that.
    pub async fn outlast_dentry(&self, (dir, name): (&Inode, &Bytes), is_removed: bool) {
        let mut grants = dir.file.running(|other| other == name);
        grants.retain(|grant| !is_removed || grant.parent != dir.id);
        self.outlast(grants).await;
    }

    /// Waits until the timeouts that rest on `file` have started.
    pub(super) async fn await_receipts(&self, file: &File) {
        self.end_of(&file.running(|_| true)).await;
    }

    async fn outlast(&self, grants: Vec<Rc<Grant>>) {
        if let Some(end) = self.end_of(&grants).await {
            count(&self.counters.dentries_waited_out);
            sleep_until(end).await;
        }
    }

    /// Waits until all of `grants` have taken effect, and returns when the last of them ends.
    async fn end_of(&self, grants: &[Rc<Grant>]) -> Option<Instant> {
        let pending = grants.iter().filter(|grant| !grant.receipt.is_in());
        join_all(pending.map(|grant| grant.receipt.wait())).await;
        grants.iter().map(|grant| grant.end()).max()
    }
}
