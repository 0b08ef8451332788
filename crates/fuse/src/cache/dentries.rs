//! The dentries that the kernel may use without asking.
//!
//! Only a subdirectory's gets a timeout, and only where the file system allows: in a parent that anyone may search
//! and that other nodes have left alone. Every other name is looked up at each use, so the kernel never has a false one. That
//! costs a request for the last component of a path, and saves those for the rest.
//!
//! **A name changes only when no kernel trusts it.** For another node's change, the dentry is expired. That takes
//! the parent's `i_rwsem`, which a call on this node may hold while it waits for the very lock that is going. The
//! timeout is then waited out, which is why it is short in a directory that has changed lately.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, Instant, now, planted, sleep_until, timeout};
use bytes::Bytes;
use futures::future::join_all;

use super::attributes::ROUNDING_MAX;
use super::inodes::{File, Inode};
use super::receipts::Receipt;
use super::{Cache, count};
use crate::kernel::abi::NodeId;
use crate::kernel::notification::Notification;
use crate::kernel::reply::Timeout;

/// A shorter timeout is not worth its record.
const TIMEOUT_MIN: Duration = Duration::from_millis(40);

/// How long a directory gives no timeouts after a call has been sent back from it.
const PAUSE: Duration = Duration::from_secs(1);

/// The timeouts that have been given to the names in one directory, oldest first.
#[derive(Default)]
pub struct Dentries {
    grants: RefCell<VecDeque<Rc<Grant>>>,
    /// The calls on this node that are changing the directory's names or permissions.
    changers: Cell<u32>,
    paused_until: Cell<Option<Instant>>,
}

struct Grant {
    parent: NodeId,
    name: Bytes,
    /// It starts when the reply takes effect. Zero once it has been ended.
    length: Cell<Duration>,
    receipt: Rc<Receipt>,
}

impl Grant {
    fn end(&self) -> Instant {
        self.receipt.due() + self.length.get()
    }

    fn is_running(&self) -> bool {
        now() < self.end()
    }
}

/// Held by a call on this node that changes a directory. No timeout is given there meanwhile.
pub struct Changing<'a>(&'a Dentries);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        self.0.changers.update(|count| count - 1);
    }
}

impl File {
    fn dentries(&self) -> &Dentries {
        self.dentries.get_or_init(Box::default)
    }

    /// The timeouts that are running in this directory, for the names that are `wanted`.
    fn running(&self, wanted: impl Fn(&Bytes) -> bool) -> Vec<Rc<Grant>> {
        let Some(dentries) = self.dentries.get() else { return Vec::new() };
        let grants = dentries.grants.borrow();
        grants.iter().filter(|grant| wanted(&grant.name) && grant.is_running()).cloned().collect()
    }

    /// Whether the kernel may use `name` in this directory without asking, or any name if none is given.
    pub fn has_trusted_dentry(&self, name: Option<&Bytes>) -> bool {
        !self.running(|other| name.is_none_or(|name| name == other)).is_empty()
    }

    pub fn changing(&self) -> Changing<'_> {
        self.dentries().changers.update(|count| count + 1);
        Changing(self.dentries())
    }

    /// Gives no timeouts for a while, so that a call which walks its path again leaves its names untrusted.
    pub fn pause_dentries(&self) {
        self.dentries().paused_until.set(Some(now() + PAUSE));
    }
}

impl Cache {
    /// The timeout for the reply to a lookup by `thread`, which has found a subdirectory.
    pub fn grant_dentry(&self, parent: &Inode, name: &Bytes, valid_until: Instant, thread: u32) -> Timeout {
        let (dentries, length) = (parent.file.dentries(), valid_until.saturating_duration_since(now()));
        if dentries.paused_until.get().is_some_and(|until| now() < until) {
            // This reply ends the timeouts that have started before it.
            let earlier = parent.file.running(|other| other == name);
            for grant in earlier.iter().filter(|grant| grant.parent == parent.id && grant.receipt.is_in()) {
                grant.length.set(Duration::ZERO);
            }
            return Timeout::NONE;
        }
        if length < TIMEOUT_MIN || dentries.changers.get() > 0 || thread == 0 {
            return Timeout::NONE;
        }
        let mut grants = dentries.grants.borrow_mut();
        while grants.pop_front_if(|grant| !grant.is_running()).is_some() {}
        let receipt = self.receipts.expect(thread);
        grants.push_back(Rc::new(Grant {
            parent: parent.id,
            name: name.clone(),
            length: (length + ROUNDING_MAX).into(),
            receipt,
        }));
        Timeout { length, deadline: valid_until }
    }

    /// Returns once the kernel trusts none of the `wanted` names in `dir`. It must be given no new timeouts meanwhile.
    pub(super) async fn expire_dentries(&self, dir: &File, wanted: impl Fn(&Bytes) -> bool) {
        let grants = dir.running(|name| wanted(name) && !planted(Bug::NameOutlivesChange));
        let Some(end) = self.end_of(&grants).await else { return };
        let names: BTreeSet<_> = grants.iter().map(|grant| (grant.parent.0, grant.name.clone())).collect();
        let expire = async {
            if !self.features.expires_dentries {
                // Dropping one instead would detach the mounts below it, and break `getcwd` in it.
                std::future::pending::<()>().await;
            }
            // One after another, since they all take the same lock.
            for (parent, name) in names {
                self.kernel.notify(Notification::ExpireDentry(NodeId(parent), name)).await;
                count(&self.counters.dentries_expired);
            }
        };
        if timeout(end.saturating_duration_since(now()), expire).await.is_err() {
            count(&self.counters.dentries_waited_out);
        }
        grants.iter().for_each(|grant| grant.length.set(Duration::ZERO));
    }

    /// The same for a call on this node. The kernel has the directory locked for it, so it can only wait.
    pub async fn outlast_dentries(&self, dir: &File, name: Option<&Bytes>) {
        let grants = dir.running(|other| name.is_none_or(|name| name == other));
        if let Some(end) = self.end_of(&grants).await {
            count(&self.counters.dentries_waited_out);
            sleep_until(end).await;
        }
    }

    /// Waits until all of `grants` have taken effect, and returns when the last of them ends.
    async fn end_of(&self, grants: &[Rc<Grant>]) -> Option<Instant> {
        let pending = grants.iter().filter(|grant| !grant.receipt.is_in());
        join_all(pending.map(|grant| grant.receipt.wait(&*self.kernel))).await;
        grants.iter().map(|grant| grant.end()).max()
    }
}
