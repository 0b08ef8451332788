//! The names that the kernel may use without asking.
//!
//! Before it uses any name in a directory, the kernel checks the right to search that, and for this it needs valid
//! attributes (`may_lookup`, `fuse_permission`). So a directory's attributes are the *gate* to its names:
//!
//! 1. **A name that was read under its directory's lock is trusted for good.** Only the gate has a lease.
//! 2. **When that lock goes, the gate is closed,** which cannot block, and the names are *in doubt*.
//! 3. **Nobody passes a gate while its names are in doubt** (`calls/gate.rs`). Each is first confirmed, or expired.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Instant, now, sleep, spawn};
use allmend_format::FileId;
use bytes::Bytes;

use super::inodes::{File, Inode};
use super::receipts::Receipts;
use super::{Cache, count};
use crate::kernel::abi::NodeId;
use crate::kernel::notification::Notification;
use crate::kernel::reply::Timeout;

/// A notification that takes longer than this may be waiting for a caller that waits at the gate.
const BLOCKED_AFTER: Duration = Duration::from_millis(1);

/// The trusted names in one of the kernel's directories.
#[derive(Default)]
pub struct Trusted {
    names: RefCell<BTreeMap<Bytes, Rc<Trust>>>,
    /// How often they have been doubted, and how many of those doubts have been settled.
    pub doubts: Cell<u64>,
    pub settled: Cell<u64>,
    pub settling: tokio::sync::Mutex<()>,
}

pub struct Trust {
    pub inode: NodeId,
    pub file: FileId,
    /// The replies that give its dentry a timeout, whenever their threads run.
    receipts: Receipts,
    /// Whether it is to be expired even if it is true.
    pub is_spent: Cell<bool>,
    /// It stays on record until no call can have the directory locked that has gone by it.
    is_expired: Cell<bool>,
}

impl Trusted {
    pub fn are_in_doubt(&self) -> bool {
        self.doubts.get() != self.settled.get()
    }

    pub fn get(&self, name: &[u8]) -> Option<Rc<Trust>> {
        self.names.borrow().get(name).cloned()
    }

    pub fn all(&self) -> Vec<(Bytes, Rc<Trust>)> {
        self.names.borrow().iter().map(|(name, trust)| (name.clone(), trust.clone())).collect()
    }

    /// The kernel has no dentry of `inode` under `name` any more.
    pub fn forget(&self, name: &[u8], inode: NodeId) {
        let mut names = self.names.borrow_mut();
        if names.get(name).is_some_and(|trust| trust.inode == inode) {
            names.remove(name);
        }
    }
}

/// Held by a call on this node that takes a name out of a directory. No name there gains trust meanwhile.
pub struct Changing<'a>(&'a File);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        self.0.changers.update(|count| count - 1);
    }
}

impl File {
    pub fn changing(&self) -> Changing<'_> {
        count(&self.name_changes);
        self.changers.update(|count| count + 1);
        Changing(self)
    }

    /// A mark that stays the same for as long as no name in this directory can have become false.
    pub fn names_version(&self) -> Option<u64> {
        (self.changers.get() == 0).then_some(self.name_changes.get())
    }
}

impl Cache {
    /// The dentry's timeout for a reply that gives `inode` to `thread`. The reply must follow at once.
    pub fn trust(&self, dir: &Inode, name: &Bytes, inode: &Inode, thread: u32) -> Timeout {
        let mut names = dir.trusted.names.borrow_mut();
        let trust = names.entry(name.clone()).or_insert_with(|| {
            let (receipts, is_spent, is_expired) = Default::default();
            Rc::new(Trust { inode: inode.id, file: inode.file.id, receipts, is_spent, is_expired })
        });
        if trust.inode != inode.id || trust.is_spent.get() {
            return Timeout::NONE;
        }
        let receipt = self.receipts.expect(thread);
        if inode.file.id.is_directory() {
            // Its dentry must not be moved before that, or it would be trusted under another name.
            inode.file.receipts.add(receipt.clone());
        }
        trust.receipts.add(receipt);
        Timeout::FOR_GOOD
    }

    /// Rule 2, for the `chosen` among the inodes of a directory.
    pub fn doubt_names(&self, dir: &File, is_chosen: impl Fn(&Inode) -> bool) {
        count(&dir.name_changes);
        if dir.any_inode(|inode| is_chosen(inode) && !inode.trusted.names.borrow().is_empty()) {
            dir.inodes().iter().filter(|inode| is_chosen(inode)).for_each(|inode| self.close_gate(inode));
        }
    }

    fn close_gate(&self, dir: &Inode) {
        count(&dir.trusted.doubts);
        self.try_expire(dir);
    }

    /// Has the next walk to any inode of `file` look its name up.
    pub fn distrust(&self, file: &File) {
        for inode in file.inodes() {
            if let Some((dir, name)) = inode.name()
                && let Some(dir) = self.inodes.borrow().get(dir)
                && let Some(trust) = dir.trusted.get(&name)
                && !trust.is_spent.replace(true)
            {
                self.close_gate(&dir);
            }
        }
    }

    /// Notes that `thread` is about to move a dentry that could not be expired to `name` in `dir`.
    pub fn carry_trust(&self, trust: Rc<Trust>, dir: &Inode, name: Bytes, thread: u32) {
        trust.receipts.add(self.receipts.expect(thread));
        dir.trusted.names.borrow_mut().insert(name, trust);
        self.close_gate(dir);
    }

    /// Returns once the kernel no longer trusts `name`, whoever has `dir` locked.
    pub async fn expire_name(&self, dir: &Rc<Inode>, name: &Bytes, trust: &Rc<Trust>) {
        trust.is_spent.set(true);
        if trust.is_expired.get() {
            return;
        }
        trust.receipts.wait(&*self.kernel).await;
        count(&self.counters.names_expired);
        if !self.features.expires_dentries && self.walk_to(dir, name, trust).await {
            return drop(spawn(self.notify_of(dir, name, trust)));
        }
        let mut notified = spawn(self.notify_of(dir, name, trust));
        tokio::select! {
            biased;
            () = &mut notified => {}
            true = async { sleep(BLOCKED_AFTER).await; self.walk_to(dir, name, trust).await } => {}
        }
    }

    /// Expires a name by a notification, and ends its record. That waits for the directory's `i_rwsem`.
    fn notify_of(
        &self,
        dir: &Rc<Inode>,
        name: &Bytes,
        trust: &Rc<Trust>,
    ) -> impl Future<Output = ()> + use<> {
        let notified = self.kernel.notify(match (self.features.expires_dentries, trust.is_expired.get()) {
            (true, _) => Notification::ExpireDentry(dir.id, name.clone()),
            // No dentry has this name, so it only waits.
            (false, true) => Notification::DropDentry(dir.id, Bytes::from_static(b"/")),
            (false, false) => Notification::DropDentry(dir.id, name.clone()),
        });
        let (dir, name, trust) = (dir.clone(), name.clone(), trust.clone());
        async move {
            notified.await;
            if dir.trusted.get(&name).is_some_and(|it| Rc::ptr_eq(&it, &trust)) {
                dir.trusted.forget(&name, trust.inode);
            }
        }
    }

    /// Expires a name by a walk of our own, which takes no lock. False if the mount is out of reach.
    pub async fn walk_to(&self, dir: &Inode, name: &Bytes, trust: &Trust) -> bool {
        trust.is_spent.set(true);
        trust.receipts.wait(&*self.kernel).await;
        if !trust.is_expired.get() {
            count(&self.counters.names_walked);
            // The walk is sent back at the gate, which nobody may open meanwhile.
            let _changing = dir.file.changing();
            self.try_expire(dir);
            if self.kernel.revalidate(dir.id, name.clone()).await {
                trust.is_expired.set(true);
            }
        }
        trust.is_expired.get()
    }

    /// For how long a reply may open the gate of `inode`, if the file system allows it until `valid_until`.
    pub(super) fn may_open_until(&self, inode: &Inode, valid_until: Instant) -> Instant {
        let is_shut = inode.trusted.are_in_doubt() || inode.file.changers.get() > 0 || valid_until <= now();
        if is_shut { Instant::ZERO } else { valid_until }
    }
}
