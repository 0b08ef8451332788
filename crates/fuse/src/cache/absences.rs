//! The names that the kernel may take for absent without asking, as along a search path.
//!
//! An absence rests on its directory's lock, and lies behind the same gate as the [`names`](super::names) that exist. But a
//! negative dentry has no file handle, and a notification waits for the directory's lock, which the caller at the gate may hold.
//! So an absence lasts only as long as the directory's own long timeout, and can always be waited out.
//!
//! That takes up to a lease, and is needed only for a name that another node has made. One that is made through this kernel has
//! lost its negative dentry by that.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use allmend_env::{Bug, now, planted, reached, sleep};
use bytes::Bytes;

use super::grants::Granted;
use super::inodes::{File, Inode};
use super::receipts::Receipt;
use super::{Cache, count};
use crate::protocol::reply::Timeout;

/// So many are kept in one directory. After a change, its next caller waits some microseconds for each.
const ABSENCES_MAX: usize = 4096;

/// Those of one directory.
#[derive(Default)]
pub struct Absences {
    /// For each, the reply that starts its timeout, and for how long that runs at most.
    names: RefCell<BTreeMap<Bytes, (Rc<Receipt>, Duration)>>,
    are_doubted: Cell<bool>,
    /// Held while they are expired.
    settling: tokio::sync::Mutex<()>,
}

impl Absences {
    pub fn are_in_doubt(&self) -> bool {
        self.are_doubted.get()
    }

    fn names(&self) -> Vec<Bytes> {
        self.names.borrow().keys().cloned().collect()
    }

    /// Has whoever next asks at the gate wait for them.
    pub(super) fn doubt(&self) {
        self.drop_ended();
        self.are_doubted.set(!self.names.borrow().is_empty() && !planted(Bug::AbsenceOutlivesChange));
    }

    /// Doubts one that an earlier node has told of.
    pub(super) fn inherit(&self, name: Bytes, receipt: Rc<Receipt>, length: Duration) {
        self.names.borrow_mut().insert(name, (receipt, length));
        self.doubt();
    }

    pub(super) fn drop_ended(&self) {
        let has_ended =
            |receipt: &Receipt, length| receipt.in_since().is_some_and(|start| start + length <= now());
        self.names.borrow_mut().retain(|_, (receipt, length)| !has_ended(receipt, *length));
    }
}

impl Cache {
    /// The timeout for a reply that tells `thread` that `dir` has no `name`, and that must follow at once. The directory must
    /// have had its present [long timeout](Inode::long_timeout) since before the name was read.
    pub fn trust_absence(&self, dir: &Inode, name: &Bytes, thread: u32) -> Option<Timeout> {
        let (absences, (deadline, _)) = (dir.absences(), dir.long_timeout()?);
        let mut names = absences.names.borrow_mut();
        // A reply to another thread may still start a timeout for the same name.
        let is_free = names.get(name).map_or(names.len() < ABSENCES_MAX, |(last, _)| last.is_in());
        if !self.features.expires_dentries || absences.are_in_doubt() || !is_free {
            return None;
        }
        reached("the kernel was left to know that a name is absent");
        count(&self.counters.absences_trusted);
        let length = deadline.saturating_duration_since(now());
        let longest = names.get(name).map_or(length, |(_, last)| length.max(*last));
        names.insert(
            name.clone(),
            (self.receipts.expect(thread), longest.max(length + self.kernel.timeout_rounding())),
        );
        self.note_grant(thread, Granted::Absence(dir.id, name, length + self.kernel.timeout_rounding()));
        Some(Timeout { length, deadline })
    }

    /// Notes a reply on which `thread` gives `dir` a dentry for `name`. The reply must follow at once.
    pub fn end_absence(&self, dir: &Inode, name: &[u8], thread: u32) {
        if let Some(grant) = dir.absences().names.borrow_mut().get_mut(name) {
            *grant = (self.receipts.expect(thread), Duration::ZERO);
        }
    }

    /// The names that the kernel may still take for absent in `dir`, once it has acted on the replies so far.
    pub async fn absences_in(&self, dir: &Inode) -> Vec<Bytes> {
        let absences = dir.absences();
        let receipts = Vec::from_iter(absences.names.borrow().values().map(|(receipt, _)| receipt.clone()));
        for receipt in receipts {
            receipt.wait(&*self.kernel).await;
        }
        absences.drop_ended();
        absences.names()
    }

    /// For the `chosen` among the inodes of a directory that may gain a name behind the kernel's back. Their gates must be
    /// closed next.
    pub fn doubt_absences_in(&self, dir: &File, is_chosen: impl Fn(&Inode) -> bool) {
        if dir.id.is_directory() {
            dir.for_each_inode(|inode| {
                if is_chosen(inode) {
                    inode.absences().doubt();
                }
            });
        }
    }

    /// Returns once the absences that are in doubt have been expired, or have ended by themselves.
    pub async fn settle_absences(&self, dir: &Inode) {
        let absences = dir.absences();
        let _alone = absences.settling.lock().await;
        if !absences.are_in_doubt() {
            return;
        }
        let grants = Vec::from_iter(absences.names.borrow().values().cloned());
        for (receipt, _) in &grants {
            receipt.wait(&*self.kernel).await;
        }
        let left = |(receipt, length): &(Rc<Receipt>, Duration)| {
            (receipt.in_since().unwrap_or(now()) + *length).saturating_duration_since(now())
        };
        if let Some(left) = grants.iter().map(left).max().filter(|left| !left.is_zero()) {
            tokio::select! {
                biased;
                () = self.kernel.expire_dentries(dir.id, absences.names()) => {}
                () = sleep(left) => {
                    reached("an absence was waited out");
                    count(&self.counters.absences_waited_out);
                }
            }
        }
        absences.names.take();
        absences.are_doubted.set(false);
    }

    /// The same for all, since no other process can learn of them.
    pub async fn end_absences(&self) {
        let mut dirs = self.inodes.borrow().all();
        dirs.retain(|dir| dir.file.id.is_directory() && !dir.absences().names.borrow().is_empty());
        dirs.iter().for_each(|dir| dir.absences().doubt());
        futures::future::join_all(dirs.iter().map(|dir| self.settle_absences(dir))).await;
    }
}
